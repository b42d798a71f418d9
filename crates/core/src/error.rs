//! Why a call fails: a status for the program, and a message for whoever has to fix it.

use serde::{Deserialize, Serialize};

/// The ways in which a call can fail. The values are those of the C interface.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Status {
    /// An overlap, a piece past the file's size, ranks that disagree, or bad settings.
    Invalid = 1,
    /// No such checkpoint was committed.
    NotCommitted = 2,
    /// The checkpoint was committed, and has since been reclaimed.
    Expired = 3,
    /// A rank died, or did not arrive in time. Final for the job.
    PeerLost = 4,
    /// Too few servers or aggregators or, when joining, no catalog.
    Unavailable = 5,
    /// The servers' disks are full.
    NoSpace = 6,
    /// Damaged beyond what redundancy can mend.
    Corrupt = 7,
    /// The number is not above the newest, or another job committed first.
    Conflict = 8,
    /// A wrong or missing key.
    Denied = 9,
}

impl Status {
    /// A failure with this status.
    pub fn because(self, message: impl Into<String>) -> SheafError {
        SheafError { status: self, message: message.into() }
    }
}

/// A status, with what failed and where.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct SheafError {
    /// What a program should act on.
    pub status: Status,
    /// What a person should read.
    pub message: String,
}
