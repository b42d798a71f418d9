//! `sheaf export`: one checkpoint, as an ordinary file.
//!
//! Only the ranges that hold data are read or written, a batch at a time. The copy gets its name
//! when it is complete and synced, and is known to have come from a single checkpoint.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io, mem};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use sheaf::{Job, Piece};
use sheaf_core::folder::Format;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::{ByteRange, Checkpoint, FileName, SheafError, Status};
use sheaf_fs::CheckedFile;
use sheaf_local::CommandClient;
use sheaf_local::options::LocationOption;

use crate::array_list;
use crate::files::file_name;
use crate::output::Output;
use crate::replacement::Replacement;
use crate::show::{self, Size};

/// How often to start again with the newest checkpoint, if later saves make it expire meanwhile.
const TRIES: u32 = 4;
const BATCH_BYTES: u64 = 128 << 20;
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
        let kept = self.find(client, wanted)?;
        let cannot_export = || format!("cannot export to {}", self.out.display());
        let data_bytes = self.write(client, &kept).with_context(cannot_export)?;
        let copied =
            Copied { file: &self.file, checkpoint: kept.number, size: kept.size, data_bytes };
        self.output.print(&copied, format_args!("Exported {copied} to {}.", self.out.display()))
    }

    /// Writes the ordinary file and its list of arrays, and returns how many bytes of data it has.
    fn write(&self, client: &CommandClient, kept: &KeptCheckpoint) -> Result<u64> {
        let image = Replacement::of(&self.out)?;
        self.refuse_flat_name(client, image.path())?;
        let too_large = || format!("its file system cannot have a file of {}", Size(kept.size));
        let out = CheckedFile::new(image.file())?;
        out.set_length(kept.size).with_context(too_large)?;
        let arrays = client.runtime.block_on(client.store.arrays(&self.file, kept))?;
        let bytes = self.copy(client, kept, out)?;
        // A number is used again if its file is removed and written anew. An attempt never is.
        let now = self.find(client, Some(kept.number))?;
        ensure!(now.attempt == kept.attempt, "{} was replaced while it was read", self.file);
        array_list::publish(image, &arrays)?;
        Ok(bytes)
    }

    /// A copy at the path of the flat file would pass for Sheaf's own, and go with the checkpoints.
    fn refuse_flat_name(&self, client: &CommandClient, out: &Path) -> Result<()> {
        let flat = client.site.path.join(self.file.as_str());
        if !is_same_name(&flat, out)? {
            return Ok(());
        }
        let policy = client.file(&self.file)?.policy;
        ensure!(
            policy.is_none_or(|policy| policy.format != Format::Flat),
            "that is the flat file itself, which saves replace and `sheaf rm` removes. Choose another name"
        );
        Ok(())
    }

    fn find(&self, client: &CommandClient, wanted: Option<Checkpoint>) -> Result<KeptCheckpoint> {
        let file = client.runtime.block_on(client.store.file_to_read(&self.file))?;
        Ok(file.begin(&self.file, Purpose::Load(wanted))?.remove(0))
    }

    /// Copies the checkpoint durably, and returns how many bytes of data it had.
    fn copy(&self, client: &CommandClient, kept: &KeptCheckpoint, out: CheckedFile) -> Result<u64> {
        let job = client.join_alone(|options| options.only_looks = true)?;
        let copier =
            Copier { job, file: self.file.clone(), number: kept.number, out, buffer: Vec::new() };
        let (copier, host) = (Arc::new(Mutex::new(copier)), client.runtime.host());
        let (mut batch, mut bytes, bar) = (Batch::default(), 0, show::bar("Exporting", kept.size));
        let visit = async |mut range: ByteRange| {
            bytes += range.len();
            while let Some(full) = batch.fill_from(&mut range) {
                let copier = copier.clone();
                host.blocking(move || copier.lock().copy(&full)).await?;
                bar.set_position(range.start);
            }
            Ok(())
        };
        client.runtime.block_on(client.store.extents(&self.file, Some(kept.number), visit))?;
        let mut copier = copier.lock();
        copier.copy(&batch)?;
        copier.out.sync()?;
        Ok(bytes)
    }
}

/// Whether `flat`, whose directory need not exist, is the same name in the same directory as `out`.
fn is_same_name(flat: &Path, out: &Path) -> io::Result<bool> {
    use io::ErrorKind::{NotADirectory, NotFound};
    if flat.file_name() != out.file_name() {
        return Ok(false);
    }
    let dir_of =
        |path: &Path| path.with_file_name(".").metadata().map(|dir| (dir.dev(), dir.ino()));
    match dir_of(flat) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
        found => Ok(found? == dir_of(out)?),
    }
}

fn has_expired(error: &anyhow::Error) -> bool {
    error.downcast_ref::<SheafError>().is_some_and(|error| error.status == Status::Expired)
}

/// Pieces that are read in one call.
#[derive(Default)]
struct Batch {
    pieces: Vec<Piece>,
    bytes: u64,
}

impl Batch {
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
    fn copy(&mut self, batch: &Batch) -> Result<(), SheafError> {
        self.buffer.resize(batch.bytes as usize, 0);
        self.job.read_all(
            self.file.as_str(),
            Some(self.number),
            &batch.pieces,
            &mut self.buffer,
        )?;
        let places = batch.pieces.iter().map(|piece| ByteRange::at(piece.offset, piece.length));
        let written = self.out.write(&places.collect(), &self.buffer);
        written.map_err(|error| Status::NoSpace.because(error.to_string()))
    }
}
