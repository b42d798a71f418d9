//! Names and numbers, each with its own type so that they cannot be confused.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{SheafError, Status};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$doc])*
        #[derive(
            Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

numbers! {
    /// One process of a job, counted from zero.
    Rank(u32);
    /// One node of a job, numbered in the order of joining. The coordinator is on node zero.
    NodeId(u32);
    /// A storage server, as numbered in the cluster file.
    ServerId(u16);
    /// An aggregator, as numbered in the cluster file.
    AggregatorId(u16);
    /// The application's number for a checkpoint, from one.
    Checkpoint(u64);
    /// One run of a job, from joining to leaving. It is random, so that a job's name can be used
    /// again.
    RunId(u64);
    /// Counts the collective calls of a run, from one.
    Call(u64);
    /// Numbers the grants within an attempt. Every grant has a higher epoch than the last.
    Epoch(u32);
    /// One start of a server process. What the process had not synced is lost when it ends.
    Boot(u64);
}

/// One collective call. Every rank knows its name in advance, so any can ask for its outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// The run that makes the call.
    pub run: RunId,
    /// Which of its calls.
    pub call: Call,
}

impl fmt::Display for AttemptId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{}", self.run.0, self.call)
    }
}

/// Names the stripes that one writer puts on a server. A name is never used for other bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// The attempt that wrote it.
    pub attempt: AttemptId,
    /// The grant under which it was written, which is what a fence revokes.
    pub epoch: Epoch,
    /// Tells the objects of one epoch apart.
    pub serial: u32,
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.attempt, self.epoch, self.serial)
    }
}

/// The name of a checkpoint file. It is only ever a key in the catalog, never a path.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FileName(String);

impl FileName {
    /// The longest name, in bytes.
    pub const MAX_LENGTH: usize = 1024;
    /// How the name of a draft begins.
    pub const DRAFTS: &str = "../drafts/";

    /// Accepts any text that is safe to print and could not be taken for a way out of a folder.
    pub fn new(name: &str) -> Result<Self, SheafError> {
        let problem = if name.is_empty() {
            "is empty"
        } else if name.len() > Self::MAX_LENGTH {
            "is longer than 1024 bytes"
        } else if name.chars().any(char::is_control) {
            "contains a control character"
        } else if name.split('/').any(|part| part == "..") {
            "contains \"..\""
        } else {
            return Ok(Self(name.to_owned()));
        };
        let shown: String = name.chars().take(64).collect();
        Err(Status::Invalid.because(format!("the file name {shown:?} {problem}")))
    }

    /// The name of the draft that `owner` keeps. [`Self::new`] refuses it, so no application can.
    pub fn of_draft(owner: RunId) -> Self {
        Self(format!("{}{owner}", Self::DRAFTS))
    }

    /// The run that keeps this file, if it is a draft.
    pub fn draft_owner(&self) -> Option<RunId> {
        self.0.strip_prefix(Self::DRAFTS)?.parse().ok().map(RunId)
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for FileName {
    type Error = SheafError;

    fn try_from(name: String) -> Result<Self, SheafError> {
        let name = Self(name);
        name.draft_owner().map_or_else(|| Self::new(&name.0), |owner| Ok(Self::of_draft(owner)))
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
