//! What `sheaf top` and the metrics ask. Each request is answered from memory, and no outcome
//! depends on the answers.
//!
//! A server's counterpart is [`super::server::Probe`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::{AttemptId, requests};

/// The most entries of [`Activity::attempts`] that an aggregator remembers.
pub const MAX_ATTEMPTS: usize = 64;

/// Asks an aggregator what it is doing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProbeAggregator;

/// What an aggregator has done since it started, in total and for recent attempts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// The totals of each [`TaskKind`], in the order of [`TaskKind::ALL`].
    pub totals: [Totals; 3],
    /// The recent attempts. Some may be over.
    #[serde(deserialize_with = "at_most::<MAX_ATTEMPTS, _, _>")]
    pub attempts: Vec<AttemptActivity>,
}

/// The kinds of task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TaskKind {
    /// From ranks to servers.
    Save,
    /// From servers to ranks.
    Load,
    /// From servers to other servers.
    Rebuild,
}

impl TaskKind {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Save, Self::Load, Self::Rebuild];
}

/// An aggregator's tasks of one kind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Bytes taken from ranks, given to them, or in rebuilt segments. Tasks that did not succeed
    /// count too.
    pub bytes: u64,
    /// Tasks that are running.
    pub running: u64,
    /// Tasks done.
    pub done: u64,
    /// Tasks that failed.
    pub failed: u64,
    /// Tasks that the coordinator took back.
    pub withdrawn: u64,
}

/// One aggregator's tasks of one kind for one attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptActivity {
    /// The attempt.
    pub attempt: AttemptId,
    /// The kind of task.
    pub kind: TaskKind,
    /// The bytes that all the aggregators together are to move.
    pub goal: u64,
    /// The bytes of this aggregator's tasks that are done or running.
    pub bytes: u64,
    /// Tasks that are running.
    pub running: u64,
    /// For how long this aggregator has had any such task.
    pub busy: Duration,
}

/// Asks the embedded catalog what it has done.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProbeCatalog;

/// What the embedded catalog has done since it started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogUsage {
    /// Reads.
    pub reads: u64,
    /// Swaps that were applied.
    pub applied: u64,
    /// Swaps that found other versions than they expected.
    pub conflicts: u64,
    /// Swaps that the disk failed.
    pub failed: u64,
    /// The time that all those swaps took, syncing included.
    pub swapping: Duration,
}

requests! {
    2: ProbeAggregator => Activity;
    3: ProbeCatalog => CatalogUsage;
}
