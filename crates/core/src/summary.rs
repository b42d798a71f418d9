//! What ranks say as they enter a call, in a form that merges on its way up the tree.
//!
//! Ranks that disagree, or one with a bad argument, turn the summary into an error. So at the root
//! a call is either well formed for all ranks or invalid for all. A summary's size is bounded,
//! however many pieces there are.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::arrays::{Contents, Declaration};
use crate::codec::checked;
use crate::plan::Sketch;
use crate::table::Table;
use crate::{AttemptId, ByteRange, Checkpoint, FileName, MAX_FILE_SIZE, Rank, SheafError, Status};

/// The arguments of a call on which all ranks must agree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Intent {
    /// Save a checkpoint.
    Save {
        /// Of this file.
        file: FileName,
        /// Under this number.
        number: Checkpoint,
        /// With this size.
        size: u64,
        /// Whether undeclared bytes keep their values, or become zero.
        inherit: bool,
        /// The arrays that it consists of. They inherit only from a checkpoint of the same arrays.
        arrays: Contents,
        /// What earlier saves have done about their cells, if it is the copy of a checkpoint.
        copied: Option<Box<crate::fills::CopiedCells>>,
    },
    /// Save a checkpoint of the arrays in the summary's inventory.
    SaveArrays {
        /// Of this file.
        file: FileName,
        /// Under this number.
        number: Checkpoint,
    },
    /// Read a checkpoint.
    Load {
        /// Of this file.
        file: FileName,
        /// This one, or the newest.
        number: Option<Checkpoint>,
        /// The attempt that saved the checkpoint, if only that very checkpoint may be read.
        saved_by: Option<AttemptId>,
        /// Whether the call only finds the checkpoint, for a later one to read. That does not count
        /// as a read in `SHEAF_FROM`, since the later call may fail or never come.
        only_finds: bool,
    },
    /// Do nothing. It succeeds only if no rank has refused, so all learn that all have what they need.
    Barrier,
    /// Ask about a file's checkpoints, or change which of them it keeps.
    Manage {
        /// The file.
        file: FileName,
        /// What is to be done.
        request: Request,
    },
}

/// What a job may ask of a file without moving any of its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Give the numbers of its checkpoints.
    List,
    /// The same, for a job that has found the newest damaged, and will try the others in turn.
    ListToResume,
    /// Note that the job has resumed from the newest checkpoint, or from nothing.
    Resumed {
        /// Whether any rank has read any bytes.
        has_read: bool,
    },
    /// Note that the job has resumed from this one, since all later ones in its last list are damaged.
    PassedOverAllAfter(Checkpoint),
    /// Remove all checkpoints after this one.
    GoBack(Checkpoint),
    /// Pin this checkpoint.
    Pin(Checkpoint),
    /// Let this checkpoint expire like any other.
    Unpin(Checkpoint),
}

impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::List => write!(formatter, "lists the checkpoints of"),
            Self::ListToResume | Self::Resumed { .. } | Self::PassedOverAllAfter(_) => {
                write!(formatter, "resumes from")
            }
            Self::GoBack(number) => write!(formatter, "goes back to checkpoint {number} of"),
            Self::Pin(number) => write!(formatter, "pins checkpoint {number} of"),
            Self::Unpin(number) => write!(formatter, "unpins checkpoint {number} of"),
        }
    }
}

checked! {
    /// The file is no larger than any can be.
    intent: Intent => !matches!(intent, Self::Save { size, .. } if *size > MAX_FILE_SIZE)
        && !matches!(intent, Self::Save { copied: Some(cells), .. } if !cells.is_sound())
}

impl fmt::Display for Intent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Save { file, number, arrays, .. } if !arrays.is_empty() => {
                write!(formatter, "writes checkpoint {number} of {file} as pieces of {arrays}")
            }
            Self::Save { file, number, size, inherit, .. } => {
                let verb = if *inherit { "writes" } else { "replaces everything with" };
                write!(formatter, "{verb} checkpoint {number} of {file}, of {size} bytes")
            }
            Self::SaveArrays { file, number } => {
                write!(formatter, "saves arrays as checkpoint {number} of {file}")
            }
            Self::Load { file, number: Some(number), .. } => {
                write!(formatter, "reads checkpoint {number} of {file}")
            }
            Self::Load { file, number: None, .. } => {
                write!(formatter, "reads the newest checkpoint of {file}")
            }
            Self::Manage { file, request } => write!(formatter, "{request} {file}"),
            Self::Barrier => write!(formatter, "has only looked for a checkpoint"),
        }
    }
}

/// What some ranks ask for, all of which have the same intent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallSummary {
    /// The lowest of the ranks.
    pub rank: Rank,
    /// What they ask for.
    pub intent: Intent,
    /// The piece that ends last, and whose it is.
    pub furthest: Option<(ByteRange, Rank)>,
    /// Which of them entered the call last.
    pub last_entry: LastEntry,
    /// Their bytes.
    pub bytes: u64,
    /// Their pieces.
    pub pieces: u64,
    /// Roughly where in the file those pieces lie.
    pub sketch: Sketch,
    /// What they list, in [`Intent::SaveArrays`].
    pub declaration: Option<Box<Declaration>>,
    /// Whether any of them loads into copies, which it must then hand over to its application.
    pub has_copies: bool,
}

/// The last of some ranks to enter a call. Nodes share no clock, so only the wait travels up the tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastEntry {
    /// Which rank it was.
    pub rank: Rank,
    /// For how long the first of them had then been waiting.
    pub waited: Duration,
    /// When the leader that has this heard of it, by its own clock.
    #[serde(skip)]
    pub heard_at: Duration,
}

impl LastEntry {
    fn merge(self, other: Self) -> Self {
        let (early, late) =
            if self.heard_at <= other.heard_at { (self, other) } else { (other, self) };
        let waited = early.waited.saturating_add(late.heard_at.saturating_sub(early.heard_at));
        Self { waited: waited.max(late.waited), ..late }
    }
}

/// A summary, or the first thing found wrong with it.
pub type SummaryResult = Result<CallSummary, SheafError>;

impl CallSummary {
    /// What one rank asks for.
    pub fn new(rank: Rank, intent: Intent, table: &Table, stripe: u64) -> Self {
        let (bytes, pieces) = table.totals();
        let sketch = Sketch::of_extents(table.extents(), stripe / 4, rank.0.into());
        Self {
            rank,
            intent,
            furthest: table.furthest().map(|range| (range, rank)),
            last_entry: LastEntry { rank, waited: Duration::ZERO, heard_at: Duration::ZERO },
            bytes,
            pieces,
            sketch,
            declaration: None,
            has_copies: false,
        }
    }

    /// What two sets of ranks ask for together.
    pub fn merge(self, other: Self) -> SummaryResult {
        let (mut low, high) = if self.rank <= other.rank { (self, other) } else { (other, self) };
        if low.intent != high.intent {
            return Err(Status::Invalid.because(format!(
                "ranks disagree: rank {} {}, but rank {} {}",
                low.rank, low.intent, high.rank, high.intent
            )));
        }
        if let Some((ours, theirs)) = low.declaration.take().zip(high.declaration) {
            let merged = ours.merge(*theirs).map_err(|why| Status::Invalid.because(why))?;
            low.declaration = Some(Box::new(merged));
        }
        low.furthest =
            low.furthest.into_iter().chain(high.furthest).max_by_key(|(range, _)| range.end);
        low.last_entry = low.last_entry.merge(high.last_entry);
        low.bytes = low.bytes.saturating_add(high.bytes);
        low.pieces = low.pieces.saturating_add(high.pieces);
        low.has_copies |= high.has_copies;
        low.sketch.merge(high.sketch);
        Ok(low)
    }

    /// Refuses a piece past the end of a file of `size` bytes.
    pub fn check_size(&self, size: u64) -> Result<(), SheafError> {
        match self.furthest {
            Some((range, rank)) if range.end > size => Err(Status::Invalid.because(format!(
                "rank {rank}'s piece at {range} ends past the file's size of {size}"
            ))),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(rank: u32, waited: u64, heard_at: u64) -> LastEntry {
        let [waited, heard_at] = [waited, heard_at].map(Duration::from_secs);
        LastEntry { rank: Rank(rank), waited, heard_at }
    }

    #[test]
    fn the_wait_runs_from_the_first_entry_on_any_node_to_the_last() {
        assert_eq!(entry(1, 2, 10).merge(entry(7, 0, 15)), entry(7, 7, 15));
        assert_eq!(entry(7, 9, 15).merge(entry(1, 2, 10)), entry(7, 9, 15));
    }
}
