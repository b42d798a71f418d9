//! What the catalog holds.

use serde::{Deserialize, Serialize};

use crate::image::Root;
use crate::{AttemptId, Checkpoint};

/// A committed checkpoint that is still kept.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// Its number.
    pub number: Checkpoint,
    /// The attempt that saved it. Unlike the number, this never recurs.
    pub attempt: AttemptId,
    /// The size of the file.
    pub size: u64,
    /// How many bytes its ranks declared.
    pub declared: u64,
    /// When it was committed, in seconds since 1970. Only ever shown.
    pub time: u64,
    /// Its manifest. Repair replaces this with one that describes the same bytes.
    pub root: Root,
}
