//! A checkpoint that a command reads. The first rank holds it, and every rank reads it for itself.

use std::fmt;

use anyhow::Result;
use sheaf_coordinator::OpenCheckpoint;
use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::retry::may_pass;
use sheaf_core::{ByteRange, Checkpoint, FileName, SheafError, Status};
use sheaf_local::CommandClient;
use sheaf_net::{Budget, Step};

use super::Crew;
use crate::show;

/// How often to start again with the newest checkpoint, if it has gone in spite of its hold.
const TRIES: u32 = 4;
const BYTES_IN_TRANSIT: usize = 64 << 20;
/// Extents that are listed at a time.
const LISTED: usize = 1 << 16;

/// Whether so many `ranks` write a hold on a `checkpoint` in a folder. One rank reads a small one in a
/// moment, and leaves the folder as it is.
pub fn needs_written_hold(checkpoint: &KeptCheckpoint, ranks: u32) -> bool {
    ranks > 1 || checkpoint.size > 16 << 20
}

/// A file and perhaps one of its checkpoints, as a user has named them.
#[derive(Clone)]
pub struct Named {
    pub file: FileName,
    pub number: Option<Checkpoint>,
}

impl Named {
    /// The number 0 stands for the newest.
    pub fn new(file: FileName, number: Option<u64>) -> Self {
        Self { file, number: number.filter(|number| *number != 0).map(Checkpoint) }
    }

    /// Reads `FILE` or `FILE@N`.
    pub fn parse(text: &str) -> Result<Self, SheafError> {
        let is_number =
            |(_, number): &(&str, &str)| number.starts_with(|it: char| it.is_ascii_digit());
        let numbered = text.rsplit_once('@').filter(is_number);
        match numbered.and_then(|(file, number)| Some((file, number.parse().ok()?))) {
            Some((file, number)) => Ok(Self::new(FileName::new(file)?, Some(number))),
            None => Ok(Self::new(FileName::new(text)?, None)),
        }
    }
}

pub struct Source<'a> {
    client: &'a CommandClient,
    open: OpenCheckpoint,
    memory: Budget,
    pub file: FileName,
    pub kept: KeptCheckpoint,
    pub arrays: Contents,
}

/// Such as `ocean@60`.
impl fmt::Display for Source<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.file, self.kept.number)
    }
}

impl Drop for Source<'_> {
    fn drop(&mut self) {
        self.client.runtime.block_on(self.open.close());
    }
}

impl<'a> Source<'a> {
    /// Holds the `named` checkpoints, each in its client's store, while all ranks `read` them.
    pub fn with<T, const N: usize>(
        crew: &mut Crew,
        named: [(&'a CommandClient, &Named); N],
        mut read: impl FnMut(&mut Crew, &[Self; N]) -> Result<T>,
    ) -> Result<T> {
        let may_change = named.iter().any(|(_, named)| named.number.is_none());
        let mut tries = 1;
        loop {
            let sources: Result<Vec<_>> =
                named.iter().map(|(client, named)| Self::open(crew, client, named)).collect();
            let result = sources.and_then(|sources| {
                read(crew, sources.first_chunk().expect("there is one for each name"))
            });
            match crew.agree(result) {
                Err(error) if may_change && has_expired(&error) && tries < TRIES => tries += 1,
                result => return result,
            }
            crew.forget_error();
        }
    }

    fn open(crew: &mut Crew, client: &'a CommandClient, named: &Named) -> Result<Self> {
        let CommandClient { runtime, store, .. } = client;
        let ranks = crew.size();
        let held = crew.on_first("Opening", || {
            let file = client.stored_name(&named.file)?;
            let found = runtime.block_on(store.checkpoint(&file, named.number))?;
            let wanted = named.number.map(|_| (found.number, found.attempt));
            let open = match needs_written_hold(&found, ranks) {
                true => runtime.block_on(store.open_for_long(&file, wanted)),
                false => runtime.block_on(store.open(&file, wanted)),
            }?;
            show::remark_on_origin(client, &file, &found);
            let source = Self::new(client, open);
            // Opening has judged the newest.
            if named.number.is_some()
                && let Some(caution) =
                    runtime.block_on(store.judge_by_number(&file, &source.kept))?
            {
                show::remark(format_args!("{file}: {caution}"));
            }
            Ok(source)
        })?;
        let ticket = crew.lead("Opening", || Ok(held.as_ref().map(|held| held.open.ticket())))?;
        let beside = || ticket.map(|ticket| Self::new(client, store.open_beside(ticket)));
        let mut source = held.or_else(beside).expect("the first rank has given its ticket");
        runtime.block_on(runtime.host().step(Step::Held));
        source.arrays = source.explained(runtime.block_on(source.open.arrays()))?;
        Ok(source)
    }

    fn new(client: &'a CommandClient, open: OpenCheckpoint) -> Self {
        let (file, kept, memory) = (open.file(), open.record(), Budget::new(BYTES_IN_TRANSIT));
        Self { client, open, memory, file, kept, arrays: Contents::default() }
    }

    /// See [`OpenCheckpoint::cells_of_a_copy`].
    pub fn cells_of_a_copy(&self) -> Result<sheaf_core::fills::CopiedCells> {
        self.explained(self.client.runtime.block_on(self.open.cells_of_a_copy()))
    }

    /// See [`OpenCheckpoint::check_settled`].
    pub fn check_settled(&self) -> Result<()> {
        Ok(self.client.runtime.block_on(self.open.check_settled())?)
    }

    /// Fills `into` with the `wanted` extents, back to back.
    pub fn read(&self, wanted: &Extents, into: &mut [u8]) -> Result<()> {
        self.explained(self.client.runtime.block_on(self.open.read_extents(
            wanted,
            into,
            &self.memory,
        )))
    }

    /// Some of the first ranges within `range` that hold data, after the offset up to which there are no others.
    pub fn list(&self, range: ByteRange) -> Result<(u64, Vec<ByteRange>)> {
        self.unless_dense(range, self.open.list(range, LISTED))
    }

    /// As [`Self::list`], without the cells that have only their fill value.
    pub fn list_stored(&self, range: ByteRange) -> Result<(u64, Vec<ByteRange>)> {
        self.unless_dense(range, self.open.list_stored(range, LISTED))
    }

    fn unless_dense(
        &self,
        range: ByteRange,
        list: impl Future<Output = Result<(u64, Vec<ByteRange>), SheafError>>,
    ) -> Result<(u64, Vec<ByteRange>)> {
        let KeptCheckpoint { declared, size, lineage, .. } = &self.kept;
        // The pieces of one save never overlap. The writes to a draft may.
        if declared == size && lineage.is_none() {
            return Ok((range.end, vec![range]));
        }
        self.explained(self.client.runtime.block_on(list))
    }

    /// A hold lapses if the command is suspended, and a checkpoint that has gone meanwhile then seems damaged.
    fn explained<T>(&self, read: Result<T, SheafError>) -> Result<T> {
        let Self { client, file, kept, .. } = self;
        let blame =
            |error| match client.runtime.block_on(client.store.checkpoint(file, Some(kept.number)))
            {
                Ok(now) if now.attempt != kept.attempt => {
                    Status::Conflict.because(format!("{file} was replaced while it was read"))
                }
                Err(gone) if !may_pass(&gone) => gone,
                _ => error,
            };
        Ok(read.map_err(blame)?)
    }
}

fn has_expired(error: &anyhow::Error) -> bool {
    error.downcast_ref::<SheafError>().is_some_and(|error| error.status == Status::Expired)
}
