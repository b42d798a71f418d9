//! Whether a close through MPI-IO has left its file *in doubt*. Stored files and ordinary paths share this rule.
//!
//! A program may write one save in several opens, and nothing tells Sheaf which close is the last. So closes
//! are never added up to a whole save.
//!
//! Invariants:
//! - A close is *clean* if it writes something, and leaves no byte of an earlier close. Any other *marks* the
//!   file. The mark outlives jobs and deletes, until a job of several closes, all clean, is settled.
//! - Every close of a marked file leaves it in doubt. So does an error exit after a close that
//!   [may be cut short](Save::may_be_cut_short). Only the file's own job may open it then.
//! - Only a good end, the writing job's rename, or the user's choice *settles* the file.
//! - Until then the last version that was not in doubt is kept, and so is the likeliest whole save since. That
//!   second one is a guess, and so it never lets anybody open the file.

mod of_draft;
mod refusal;
#[cfg(test)]
mod tests;
mod written;

use serde::{Deserialize, Serialize};

pub use self::of_draft::{BeforeDeletion, DraftSave, Mark};
pub use self::refusal::{ONLY_LIKELY, notice, reason_for_doubt};
pub use self::written::{MOST_STORED_RANGES, Tally, Written};
use crate::comm::Comm;
use crate::{ByteRange, Checkpoint};

/// What an open has done to its file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edits {
    /// The bytes that it is known to have written.
    pub written: Written,
    /// Whether it may have written others too.
    pub has_unknown_writes: bool,
    /// The least size that it has set.
    pub cut: Option<u64>,
    /// Whether HDF5, netCDF or PnetCDF has made it. Their fill values make half a save as long as a whole one.
    pub is_by_library: bool,
}

impl Edits {
    /// Notes that the file has been given this `size`.
    pub fn resize(&mut self, size: u64) {
        self.cut = Some(self.cut.map_or(size, |least| least.min(size)));
    }

    /// Whether the open has written or resized the file.
    pub fn are_any(&self) -> bool {
        !self.written.is_empty() || self.has_unknown_writes || self.cut.is_some()
    }

    /// Whether the file is known to keep none of the bytes that it had before offset `end`.
    pub fn replace_all_before(&self, end: u64) -> bool {
        let uncut = ByteRange::new(0, self.cut.map_or(end, |cut| cut.min(end)));
        self.written.covers(&uncut.into())
    }

    /// Adds what another open has done.
    pub fn merge(&mut self, other: &Self) {
        self.written.merge(&other.written);
        self.has_unknown_writes |= other.has_unknown_writes;
        self.is_by_library |= other.is_by_library;
        other.cut.inspect(|size| self.resize(*size));
    }

    /// Collective. Gives rank zero what all the ranks have done.
    pub fn of_all(&self, comm: Comm) -> Self {
        // The largest complement is that of the least size.
        let not_cut = self.cut.map_or(0, |size| !size);
        let own = [not_cut, self.has_unknown_writes.into(), self.is_by_library.into()];
        let [not_cut, has_unknown_writes, is_by_library] = comm.max_each(own);
        Self {
            written: self.written.of_all(comm),
            has_unknown_writes: has_unknown_writes > 0,
            cut: (not_cut > 0).then_some(!not_cut),
            is_by_library: is_by_library > 0,
        }
    }
}

/// What a close leaves to the end of its job.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing.
    #[default]
    Whole,
    /// An error exit puts the file in doubt.
    MayBeCutShort,
    /// Only a good end takes the file out of doubt.
    InDoubt,
}

/// As what the version from just before a close is to be kept, in place of the one that was.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Keeps {
    /// As the last version that was not in doubt.
    pub as_undoubted: bool,
    /// As the likeliest whole save.
    pub as_likely: bool,
}

/// The checkpoints that a stored file keeps for a doubt. An ordinary file's have names instead.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earlier {
    /// The last that was not in doubt.
    pub undoubted: Option<Checkpoint>,
    /// The likeliest whole save.
    pub likely: Option<Checkpoint>,
}

impl Earlier {
    /// Whether checkpoint `number` is one of them.
    pub fn has(self, number: Checkpoint) -> bool {
        [self.undoubted, self.likely].contains(&Some(number))
    }
}

/// What is known of one job's closes of one file. The default is for a file that is new.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    /// The bytes that closes have left in the file. A gap need not be written.
    pub filled: Written,
    /// How many distinct bytes the last close wrote.
    pub last_bytes: u64,
    /// Whether the file has the mark.
    pub is_marked: bool,
    /// Whether the last close has left the file in doubt.
    pub is_in_doubt: bool,
    /// Whether that close may have been an exception's, in the middle of a save.
    pub may_be_cut_short: bool,
    /// How many closes the job has made.
    pub closes: u64,
    /// Whether any of them was not clean.
    pub has_unclean_close: bool,
    /// Whether the job has emptied or deleted a file that had bytes.
    pub has_emptied: bool,
    /// A digest of what its first close wrote.
    pub first_close: u64,
    /// Whether the last version that was not in doubt is from before the job. One of the job's own may be
    /// only the first close of a save.
    pub is_undoubted_certain: bool,
    /// Where a stored file has its kept versions.
    pub earlier: Earlier,
    /// Whether `SHEAF_KEEP_EVERY` is to pin a stored file's checkpoint once that is settled.
    pub is_pin_due: bool,
}

impl Save {
    /// For a file of this `size`, of which nothing else is known.
    pub fn of_size(size: u64) -> Self {
        let mut save = Self::default();
        save.fill(size);
        save
    }

    /// Takes the file to be one close's, of this `size` and without gaps.
    pub fn fill(&mut self, size: u64) {
        self.filled = ByteRange::new(0, size).into();
        self.last_bytes = size;
    }

    /// Whether settling the file takes its mark off. One clean close may be only a tool's, between two jobs.
    pub fn clears_mark(&self) -> bool {
        self.closes > 1 && !self.has_unclean_close
    }

    /// What the last close leaves to the end of the job.
    pub fn verdict(&self) -> Verdict {
        match (self.is_in_doubt, self.may_be_cut_short) {
            (true, _) => Verdict::InDoubt,
            (false, true) => Verdict::MayBeCutShort,
            (false, false) => Verdict::Whole,
        }
    }

    /// Counts a close that has made these `edits`, and has left a file of this `size`.
    pub fn close(&mut self, edits: &Edits, size: u64) -> Keeps {
        let mut written = edits.written.clone();
        written.cut(size);
        let empties = edits.cut == Some(0) && !self.filled.is_empty();
        self.has_emptied |= empties;
        if self.closes == 0 {
            self.first_close = written.digest();
        }
        // A file that is emptied twice in one save must not have the empty version take the last save's place.
        let begins_save =
            if self.has_emptied { empties } else { written.digest() == self.first_close };
        let keeps = Keeps { as_undoubted: !self.is_in_doubt, as_likely: begins_save };
        if keeps.as_undoubted {
            self.is_undoubted_certain = self.closes == 0;
        }

        edits.cut.inspect(|least| self.filled.cut(*least));
        let has_written = !written.is_empty() || edits.has_unknown_writes;
        let is_clean = has_written && written.covers(&self.filled);
        self.closes += 1;
        self.has_unclean_close |= !is_clean;
        self.is_marked |= !is_clean;
        // A doubt from an error exit outlasts a deletion, and so do the versions that are kept for it.
        self.is_in_doubt |= self.is_marked;

        let bytes_before = std::mem::replace(&mut self.last_bytes, written.bytes());
        if edits.has_unknown_writes {
            self.fill(size);
        } else if is_clean {
            // To merge them would tally each byte twice.
            self.filled = written;
        } else {
            self.filled.merge(&written);
        }
        self.filled.shorten();
        self.may_be_cut_short = edits.is_by_library || self.last_bytes < bytes_before;
        keeps
    }
}
