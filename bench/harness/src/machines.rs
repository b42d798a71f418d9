//! The drivers of all machines, which have no channel between them but Sheaf.
//!
//! They are the ranks of a job of their own, and pass notes by saving and reading a small file.
//! A driver that is alone makes no call at all.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sheaf::{Job, Location, Settings};
use sheaf_core::{Checkpoint, Piece, Rank};
use sheaf_local::NodeRanks;

use crate::orders::{framed, unframe};

/// Each machine has this much of the file. What its note does not fill is a hole.
const SLOT: u64 = 1024;

/// It must not exist when the drivers join.
pub fn notes_file(share: &NodeRanks) -> String {
    format!("{}.drivers", share.job)
}

pub struct Machines {
    job: Option<Job>,
    file: String,
    saved: Checkpoint,
    index: u32,
    pub count: u32,
}

impl Machines {
    /// Waits for the others.
    pub fn join(location: Location, share: &NodeRanks) -> Result<Self> {
        let ranks = share.ranks.len() as u32;
        let (index, count) = (share.ranks.start / ranks, share.size / ranks);
        let settings = Settings {
            node: share.nodes[0].clone(),
            silence: Duration::from_secs(60),
            // Another machine may still be in a save that this one had little part in.
            lateness: Duration::from_secs(3600),
            ..Settings::new(location, &notes_file(share), Rank(index), count)
        };
        let job = (count > 1).then(|| Job::join_with(&settings)).transpose()?;
        Ok(Self { job, file: settings.job, saved: Checkpoint(0), index, count })
    }

    /// Returns once all have called it, on all at about the same time.
    pub fn meet(&mut self) -> Result<()> {
        self.exchange((), 0).map(drop)
    }

    /// The first machine's note.
    pub fn broadcast<T: Serialize + DeserializeOwned>(&mut self, note: T) -> Result<T> {
        Ok(self.exchange(note, 1)?.remove(0))
    }

    /// All notes on the first machine, and none on the others.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, note: T) -> Result<Vec<T>> {
        self.exchange(note, if self.index == 0 { self.count } else { 0 })
    }

    /// Posts a note, and reads those of the first `wanted` machines.
    fn exchange<T: Serialize + DeserializeOwned>(
        &mut self,
        note: T,
        wanted: u32,
    ) -> Result<Vec<T>> {
        let Some(job) = &mut self.job else { return Ok(vec![note]) };
        let (note, [slots, index, wanted]) =
            (framed(&note), [self.count, self.index, wanted].map(|slots| u64::from(slots) * SLOT));
        self.saved.0 += 1;
        let own = Piece { offset: index, length: note.len() as u64 };
        job.write_all(&self.file, self.saved, slots, &[own], &note)?;
        let mut notes = vec![0; wanted as usize];
        let theirs = Piece { offset: 0, length: wanted };
        job.read_all(&self.file, Some(self.saved), &[theirs], &mut notes)?;
        Ok(notes.chunks(SLOT as usize).map(unframe).collect::<Result<_, _>>()?)
    }

    pub fn leave(self) -> Result<(), sheaf::SheafError> {
        self.job.map_or(Ok(()), Job::leave)
    }
}
