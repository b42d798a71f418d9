//! What a successful call tells every rank.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::arrays::{Contents, Inventory};
use crate::{AttemptId, Checkpoint, Rank, ServerId, SheafError, timeouts};

/// How a collective call ended. It is the same on every rank.
pub type Outcome = Result<Report, SheafError>;

/// What a call did, and where its time went.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// The checkpoint that was saved or read.
    pub checkpoint: Checkpoint,
    /// The size of the file in that checkpoint.
    pub file_size: u64,
    /// The attempt that saved it. Unlike its number, this never recurs.
    pub saved_by: Option<AttemptId>,
    /// Its arrays, if the call only looked for the checkpoint. They are never stored with the report.
    pub arrays: Contents,
    /// The numbers of the file's checkpoints, if the call asked for them. They are never stored either.
    #[doc(hidden)]
    pub kept: Vec<Checkpoint>,
    /// Whether the call has found any [`Self::arrays`], attributes or [`Self::kept`]. A rank that learns the outcome from
    /// the catalog has only this.
    #[doc(hidden)]
    pub has_list: bool,
    /// Whether any rank that has looked for the checkpoint will load into copies. It is never stored.
    #[doc(hidden)]
    pub has_copies: bool,
    /// Bytes moved from or to the ranks.
    pub bytes: u64,
    /// How many fewer bytes a save has stored than it was given, by compressing them.
    pub shrinkage: u64,
    /// In how many pieces, once each rank had merged its own.
    pub pieces: u64,
    /// Time by phase, from the last rank's entry until just before the outcome was recorded.
    pub phases: Phases,
    /// Bytes on the wire.
    pub traffic: Traffic,
    /// Grants that were revoked, because an aggregator failed or was overtaken. In the close of a flat
    /// file, the tries at copying that failed.
    pub revoked: u32,
    /// Segments that were rebuilt, because a server had lost a part of them.
    pub rebuilt: u32,
    /// The node of the aggregator that worked at the lowest rate, and that rate in bytes a second.
    pub slowest: Option<(String, u64)>,
    /// The last rank to enter the call, and for how long the first had then been waiting. That time is in
    /// none of the [`Self::phases`].
    pub last_rank: Option<(Rank, Duration)>,
    /// The server that held a save up for longest, and about how long, if any was notably late.
    pub late_server: Option<(ServerId, Duration)>,
    /// The same for a file in a folder, which was then given up for a new one.
    pub late_file: Option<(String, Duration)>,
    /// What the whole job lists, if a save of arrays must be called again. The library does that, so
    /// no application sees this. It is never stored.
    #[doc(hidden)]
    pub inventory: Option<Arc<Inventory>>,
}

/// The parts of a report that may be too long for one message.
pub type ReportLists = (Contents, Option<Arc<Inventory>>, Vec<Checkpoint>);

impl Report {
    /// What a save's [bytes](Self::bytes) take in storage, without parity.
    pub fn stored_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.shrinkage)
    }

    /// Leaves it without its lists.
    #[doc(hidden)]
    pub fn take_lists(&mut self) -> ReportLists {
        (std::mem::take(&mut self.arrays), self.inventory.take(), std::mem::take(&mut self.kept))
    }

    /// Whether the call has found lists which have not reached this process.
    #[doc(hidden)]
    pub fn lacks_list(&self) -> bool {
        self.has_list && self.arrays == Contents::default() && self.kept.is_empty()
    }
}

impl Report {
    /// Notes that the call has `waited` so long for `server` alone, or has spent that on doing without it.
    pub fn note_late_server(&mut self, server: ServerId, waited: Duration) {
        match &mut self.late_server {
            Some((known, so_far)) if *known == server => *so_far += waited,
            Some((_, so_far)) if *so_far >= waited => {}
            late if waited >= timeouts::NOTABLE_SERVER_LATENESS => *late = Some((server, waited)),
            _ => {}
        }
    }

    /// Notes that the call has `waited` so long for one write or sync of the file at `path`.
    pub fn note_late_file(&mut self, path: &str, waited: Duration) {
        if self.late_file.as_ref().is_none_or(|(_, so_far)| *so_far < waited) {
            self.late_file = Some((path.to_owned(), waited));
        }
    }
}

/// Time by phase, as the coordinator saw it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Phases {
    /// Opening the attempt, and splitting the file into domains.
    pub plan: Duration,
    /// The exchange, and the writing or reading that overlaps it.
    pub transfer: Duration,
    /// Writing the manifest, syncing, rebuilding and confirming.
    pub sync: Duration,
}

/// Bulk data and piece lists that crossed the network, for the work that counted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Traffic {
    /// Between aggregators and nodes other than their own.
    pub exchange: u64,
    /// Between aggregators and servers.
    pub storage: u64,
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.exchange += other.exchange;
        self.storage += other.storage;
    }
}
