//! `sheaf export`: one checkpoint, as an ordinary file.
//!
//! Only the ranges that hold data are read or written, a batch at a time. The copy gets its name
//! when it is complete and synced, and is known to have come from a single checkpoint.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, mem};

use anyhow::{Context, Result};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::Serialize;
use sheaf::{Job, Piece};
use sheaf_coordinator::OpenCheckpoint;
use sheaf_core::arrays::Contents;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::retry::may_pass;
use sheaf_core::{ByteRange, Checkpoint, FileName, SheafError, Status};
use sheaf_fs::CheckedFile;
use sheaf_local::CommandClient;
use sheaf_local::options::LocationOption;
use sheaf_net::Budget;

use crate::export_target::refuse_stored_name;
use crate::files::file_name;
use crate::output::Output;
use crate::replacement::Replacement;
use crate::show::{self, Size};
use crate::{array_list, export_signals};

/// How often to start again with the newest checkpoint, if later saves make it expire meanwhile.
const TRIES: u32 = 4;
const BATCH_BYTES: u64 = 128 << 20;
const HELD_BYTES_IN_TRANSIT: usize = 32 << 20;
const BATCH_PIECES: usize = 1 << 16;
/// A file system cannot make a hole of less than this, so a smaller gap is read with its neighbours.
const BLOCK: u64 = 4096;

/// Copy a checkpoint to an ordinary file, which is sparse where the image is
///
/// If it has named arrays, their list is written to OUT.sheaf.json. Keep the two files together.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf export ocean ocean.bin
  sheaf export ocean ocean-40.bin --checkpoint 40")]
pub struct Args {
    /// The file in the folder or the cluster
    #[arg(value_parser = file_name)]
    file: FileName,
    /// The file to write or replace
    out: PathBuf,
    /// Which checkpoint [default: the newest]
    #[arg(long, value_name = "N")]
    checkpoint: Option<u64>,
    #[command(flatten)]
    location: LocationOption,
    #[command(flatten)]
    output: Output,
}

/// What an export or an import did.
#[derive(Serialize)]
pub struct Copied<'a> {
    pub file: &'a FileName,
    pub checkpoint: Checkpoint,
    pub size: u64,
    pub data_bytes: u64,
}

impl fmt::Display for Copied<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, checkpoint, size, data_bytes } = *self;
        let (size, data) = (Size(size), Size(data_bytes));
        write!(formatter, "checkpoint {checkpoint} of {file} ({size}, of which {data} is data)")
    }
}

impl Args {
    pub fn run(mut self) -> Result<()> {
        export_signals::watch()?;
        let client = self.location.connect()?;
        self.file = client.stored_name(&self.file)?;
        let wanted = self.checkpoint.filter(|number| *number != 0).map(Checkpoint);
        let mut tries = 1;
        loop {
            match self.export(&client, wanted) {
                Err(error) if wanted.is_none() && has_expired(&error) && tries < TRIES => {
                    tries += 1
                }
                result => return result,
            }
        }
    }

    fn export(&self, client: &CommandClient, wanted: Option<Checkpoint>) -> Result<()> {
        let found = self.find(client, wanted)?;
        let cannot_export = || format!("cannot export to {}", self.out.display());
        let held = self.hold(client, wanted.map(|_| &found)).with_context(cannot_export)?;
        let kept = held.as_ref().map_or(found, OpenCheckpoint::record);
        let written = self.write(client, &kept, held.as_ref());
        if let Some(held) = held {
            client.runtime.block_on(held.close());
        }
        let (image, arrays, data_bytes) = written.with_context(cannot_export)?;
        array_list::publish(image, &arrays).with_context(cannot_export)?;
        let copied =
            Copied { file: &self.file, checkpoint: kept.number, size: kept.size, data_bytes };
        self.output.print(&copied, format_args!("Exported {copied} to {}.", self.out.display()))
    }

    /// Writes the ordinary file. Gives it with its arrays, and how many bytes of data it has.
    fn write(
        &self,
        client: &CommandClient,
        kept: &KeptCheckpoint,
        held: Option<&OpenCheckpoint>,
    ) -> Result<(Replacement, Contents, u64)> {
        refuse_stored_name(&self.out, &client.site.path)?;
        let image = Replacement::of(&self.out)?;
        let too_large = || format!("its file system cannot have a file of {}", Size(kept.size));
        let out = CheckedFile::new(image.file())?;
        out.set_length(kept.size).with_context(too_large)?;
        let arrays = client.runtime.block_on(client.store.arrays(&self.file, kept))?;
        let bytes = self.copy(client, kept, held, out)?;
        Ok((image, arrays, bytes))
    }

    fn find(&self, client: &CommandClient, wanted: Option<Checkpoint>) -> Result<KeptCheckpoint> {
        Ok(client.runtime.block_on(client.store.checkpoint(&self.file, wanted))?)
    }

    /// Holds the `wanted` checkpoint, or else the one that is the newest by now.
    ///
    /// Nothing holds a checkpoint in a folder but its open files, of which there may be too many.
    fn hold(
        &self,
        client: &CommandClient,
        wanted: Option<&KeptCheckpoint>,
    ) -> Result<Option<OpenCheckpoint>> {
        if client.site.cluster.folder.is_some() {
            return Ok(None);
        }
        let open = client.store.open(&self.file, wanted.map(|it| (it.number, it.attempt)));
        Ok(Some(client.runtime.block_on(open)?))
    }

    /// Fails unless the number of `kept` has stood for it until now. A number is used again if its file
    /// is removed and written anew. An attempt never is.
    async fn check_kept(
        &self,
        client: &CommandClient,
        kept: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        if client.store.checkpoint(&self.file, Some(kept.number)).await?.attempt == kept.attempt {
            return Ok(());
        }
        Err(Status::Conflict.because(format!("{} was replaced while it was read", self.file)))
    }

    /// What to report of an `error` in reading from a hold. That lapses if the command is suspended, and a
    /// checkpoint that has expired meanwhile then seems to be damaged.
    async fn explain(
        &self,
        client: &CommandClient,
        kept: &KeptCheckpoint,
        error: SheafError,
    ) -> SheafError {
        self.check_kept(client, kept).await.err().filter(|gone| !may_pass(gone)).unwrap_or(error)
    }

    /// As [`sheaf_coordinator::StoreClient::extents`], for a checkpoint that is `held`, and may have expired.
    async fn held_extents(
        &self,
        client: &CommandClient,
        held: &OpenCheckpoint,
        mut visit: impl AsyncFnMut(ByteRange) -> Result<(), SheafError>,
    ) -> Result<(), SheafError> {
        let mut rest = ByteRange::new(0, held.size());
        while !rest.is_empty() {
            let (until, ranges) = match held.list(rest, BATCH_PIECES).await {
                Ok(listed) => listed,
                Err(error) => return Err(self.explain(client, &held.record(), error).await),
            };
            for range in ranges {
                visit(range).await?;
            }
            rest.start = until;
        }
        Ok(())
    }

    /// Copies the checkpoint durably, and returns how many bytes of data it had.
    fn copy(
        &self,
        client: &CommandClient,
        kept: &KeptCheckpoint,
        held: Option<&OpenCheckpoint>,
        out: CheckedFile,
    ) -> Result<u64> {
        let job = client.join_alone(|options| options.only_looks = true)?;
        let copier =
            Copier { job, file: self.file.clone(), number: kept.number, out, buffer: Vec::new() };
        let (copier, host) = (Arc::new(Mutex::new(copier)), client.runtime.host());
        let copy = async |batch: Batch| {
            let (reader, pieces) = (copier.clone(), batch.clone());
            let read = host.blocking(move || reader.lock().read(&pieces)).await;
            let is_kept = OptionFuture::from(held.map(|_| self.check_kept(client, kept))).await;
            let is_job_lost = read.as_ref().is_err_and(|error| error.status == Status::PeerLost);
            match held.zip(is_kept) {
                // A job reads by number, which is quicker, but only the hold outlasts that number.
                Some((held, is_kept))
                    if is_job_lost || is_kept.as_ref().is_err_and(|gone| !may_pass(gone)) =>
                {
                    let buffer = mem::take(&mut copier.lock().buffer);
                    match batch.read_from(held, buffer).await {
                        Ok(filled) => copier.lock().buffer = filled,
                        Err(error) => return Err(self.explain(client, kept, error).await),
                    }
                }
                Some((_, is_kept)) => read.and(is_kept)?,
                None => read?,
            }
            let writer = copier.clone();
            host.blocking(move || writer.lock().write(&batch)).await
        };
        let (mut batch, mut bytes, bar) = (Batch::default(), 0, show::bar("Exporting", kept.size));
        let visit = async |mut range: ByteRange| {
            bytes += range.len();
            while let Some(full) = batch.fill_from(&mut range) {
                copy(full).await?;
                bar.set_position(range.start);
            }
            Ok(())
        };
        match held {
            Some(held) => client.runtime.block_on(self.held_extents(client, held, visit)),
            None => {
                client.runtime.block_on(client.store.extents(&self.file, Some(kept.number), visit))
            }
        }?;
        client.runtime.block_on(copy(batch))?;
        copier.lock().out.sync()?;
        if held.is_none() {
            client.runtime.block_on(self.check_kept(client, kept))?;
        }
        Ok(bytes)
    }
}

fn has_expired(error: &anyhow::Error) -> bool {
    error.downcast_ref::<SheafError>().is_some_and(|error| error.status == Status::Expired)
}

/// Pieces that are read in one call.
#[derive(Default, Clone)]
struct Batch {
    pieces: Vec<Piece>,
    bytes: u64,
}

impl Batch {
    /// Fills `buffer`, which has its length, from a checkpoint that is `held`.
    async fn read_from(
        &self,
        held: &OpenCheckpoint,
        mut buffer: Vec<u8>,
    ) -> Result<Vec<u8>, SheafError> {
        let memory = Budget::new(HELD_BYTES_IN_TRANSIT);
        let mut filled = 0;
        for piece in &self.pieces {
            let place = ByteRange::at(filled, piece.length);
            held.read(piece.offset, &mut buffer[place.indices()], &memory).await?;
            filled = place.end;
        }
        Ok(buffer)
    }

    /// Takes as much of `range` as there is room for. Returns the batch if that has filled it.
    fn fill_from(&mut self, range: &mut ByteRange) -> Option<Self> {
        if range.is_empty() {
            return None;
        }
        let taken = ByteRange::at(range.start, range.len().min(BATCH_BYTES - self.bytes));
        let is_near = |last: &mut Piece| taken.start < last.offset + last.length + BLOCK;
        let last = self.pieces.pop_if(is_near).unwrap_or(Piece { offset: taken.start, length: 0 });
        let grown = Piece { offset: last.offset, length: taken.end - last.offset };
        self.pieces.push(grown);
        self.bytes += grown.length - last.length;
        range.start = taken.end;
        (self.bytes >= BATCH_BYTES || self.pieces.len() == BATCH_PIECES).then(|| mem::take(self))
    }
}

struct Copier {
    job: Job,
    file: FileName,
    number: Checkpoint,
    out: CheckedFile,
    buffer: Vec<u8>,
}

impl Copier {
    fn read(&mut self, batch: &Batch) -> Result<(), SheafError> {
        self.buffer.resize(batch.bytes as usize, 0);
        self.job.read_all(
            self.file.as_str(),
            Some(self.number),
            &batch.pieces,
            &mut self.buffer,
        )?;
        Ok(())
    }

    fn write(&self, batch: &Batch) -> Result<(), SheafError> {
        let places = batch.pieces.iter().map(|piece| ByteRange::at(piece.offset, piece.length));
        let written = self.out.write(&places.collect(), &self.buffer);
        written.map_err(|error| Status::NoSpace.because(error.to_string()))
    }
}
