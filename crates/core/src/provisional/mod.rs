//! Whether a close through MPI-IO has left one whole save in its file.
//!
//! A program may write one save in several opens, and nothing tells Sheaf which close is the last. So a
//! close that leaves bytes of the previous save is *provisional*. Stored files and ordinary paths share this rule.
//!
//! Invariants:
//! - A file is whole only after a close that has emptied it, or has completed the rewriting of every byte of
//!   the previous save. Where that cannot be shown, it is provisional.
//! - Closes that add bytes may end one save or begin the next, so it cannot be shown after those. It can again
//!   once one close has written everything, or if the file began empty and the next save repeats those very closes.
//! - While it is provisional, one version from before is kept, and only its own job may open it.
//! - The end of that job *settles* the file, if all its ranks finalize and exit with 0. So can the user.

mod of_draft;
#[cfg(test)]
mod tests;
mod written;

use serde::{Deserialize, Serialize};

pub use self::of_draft::{DraftSave, Mark};
pub use self::written::{MOST_STORED_RANGES, Tally, Written};
use crate::ByteRange;
use crate::comm::Comm;

/// What an open has done to its file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edits {
    /// The bytes that it is known to have written.
    pub written: Written,
    /// Whether it may have written others too.
    pub has_unknown_writes: bool,
    /// The least size that it has set.
    pub cut: Option<u64>,
    /// Whether its job is known not to have changed the file before. A stored file's record shows that by itself.
    pub is_jobs_first: bool,
}

impl Edits {
    /// Notes that the file has been given this `size`.
    pub fn resize(&mut self, size: u64) {
        self.cut = Some(self.cut.map_or(size, |least| least.min(size)));
    }

    /// Adds what another open has done.
    pub fn merge(&mut self, other: &Self) {
        self.written.merge(&other.written);
        self.has_unknown_writes |= other.has_unknown_writes;
        self.is_jobs_first |= other.is_jobs_first;
        other.cut.inspect(|size| self.resize(*size));
    }

    /// Collective. Gives rank zero what all the ranks have done.
    pub fn of_all(&self, comm: Comm) -> Self {
        // The largest complement is that of the least size.
        let own = [self.cut.map_or(0, |size| !size), self.has_unknown_writes.into()];
        let [not_cut, has_unknown_writes] = comm.max_each(own);
        Self {
            written: self.written.of_all(comm),
            has_unknown_writes: has_unknown_writes > 0,
            cut: (not_cut > 0).then_some(!not_cut),
            is_jobs_first: self.is_jobs_first,
        }
    }
}

/// How far a job has got with saving one file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The file is whole, and this job has not written it.
    #[default]
    Found,
    /// A close has left it whole, as far as anybody could tell.
    Whole,
    /// Every close since then has added bytes, so that one may have been only the first of its save.
    /// Otherwise the next save's first close would seem to rewrite everything.
    Adding,
    /// Closes are rewriting the previous save.
    Rewriting,
}

/// What a close has made of its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It has begun the file afresh. The version from just before it is the previous save.
    Emptied,
    /// Nothing of the previous save is left.
    Whole,
    /// The version from just before this close is the last whole one.
    ProvisionalAfterWhole,
    /// The last whole version is the one that is being kept already.
    StillProvisional,
}

/// The saves that one job makes of one file. The default is for a file that is new.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    /// How far the job has got.
    pub phase: Phase,
    /// The bytes of the last save that may be whole. A gap that it has left need not be written.
    pub previous: Written,
    /// What the closes have written since they began to rewrite those.
    pub rewritten: Written,
    /// Whether this job has begun `previous` in an empty file.
    pub began_empty: bool,
    /// Whether a close that added bytes has also overwritten some that an earlier save may have left.
    pub may_be_mixed: bool,
    /// How many closes in a row have been provisional.
    pub closes: u64,
    /// Whether a close has added bytes to `previous`, since the file was last known to be whole.
    pub has_grown: bool,
    /// If it `began_empty`, a digest of the closes that have written `previous`, in their order.
    pub order: u64,
    /// The same of those that have written `rewritten`.
    pub new_order: u64,
}

impl Save {
    /// For a file of this `size`, of which nothing else is known.
    pub fn of_size(phase: Phase, size: u64) -> Self {
        Self { phase, previous: Written::from(ByteRange::new(0, size)), ..Self::default() }
    }

    /// The same file, as the next job finds it once it is settled.
    pub fn for_next_job(&self) -> Self {
        let mut previous = self.previous.clone();
        previous.merge(&self.rewritten);
        previous.shorten();
        Self { previous, ..Self::default() }
    }

    /// Whether the file may hold parts of two saves, or only a part of one.
    pub fn is_provisional(&self) -> bool {
        matches!(self.phase, Phase::Adding | Phase::Rewriting)
    }

    /// Whether its saves may have ended at other closes than they seem to, so that no version is known to be whole.
    pub fn may_be_out_of_step(&self) -> bool {
        self.has_grown && !self.began_empty
    }

    /// Counts a close that has made these `edits`, and has left a file of this `size`.
    pub fn close(&mut self, edits: &Edits, size: u64) -> Verdict {
        let mut written = edits.written.clone();
        written.cut(size);
        if let Some(least) = edits.cut {
            self.previous.cut(least);
            self.rewritten.cut(least);
        }
        let mut rewritten = self.rewritten.clone();
        rewritten.merge(&written);
        let verdict = if rewritten.covers(&self.previous) {
            self.complete(&written, rewritten)
        } else if self.is_added_to_by(&written) {
            self.add(&written)
        } else {
            self.new_order = written.after(self.new_order);
            self.rewrite(rewritten)
        };
        if edits.has_unknown_writes && self.phase != Phase::Rewriting {
            self.previous = Written::from(ByteRange::new(0, size));
        }
        self.previous.shorten();
        self.rewritten.shorten();
        verdict
    }

    /// Follows a close with whose `written` bytes all of the previous save has been `rewritten`.
    fn complete(&mut self, written: &Written, rewritten: Written) -> Verdict {
        let began_empty = self.previous.is_empty();
        let is_alone = written.covers(&self.previous) && written.covers(&self.rewritten);
        let is_steady = self.began_empty && written.after(self.new_order) == self.order;
        let is_whole = !self.has_grown || began_empty || is_alone || is_steady;
        let next = Self { previous: rewritten, ..Self::default() };
        if !is_whole {
            // It is still the likeliest end of a save, so the next rewriting keeps this version.
            *self = Self { phase: Phase::Adding, has_grown: true, closes: self.closes, ..next };
            return self.count_provisional(false);
        }
        let order = if began_empty { written.after(0) } else { 0 };
        *self = Self { phase: Phase::Whole, began_empty, order, ..next };
        if began_empty { Verdict::Emptied } else { Verdict::Whole }
    }

    fn is_added_to_by(&self, written: &Written) -> bool {
        let is_own = matches!(self.phase, Phase::Whole | Phase::Adding);
        is_own && (written.is_empty() || written.may_reach_outside(&self.previous))
    }

    fn add(&mut self, written: &Written) -> Verdict {
        let follows_whole = self.phase == Phase::Whole;
        self.may_be_mixed |= !self.began_empty && written.may_overlap(&self.previous);
        self.previous.merge(written);
        self.has_grown |= !written.is_empty();
        self.order = written.after(self.order);
        self.phase = Phase::Adding;
        self.count_provisional(follows_whole)
    }

    fn rewrite(&mut self, rewritten: Written) -> Verdict {
        // The additions are over, so the save that they belonged to was whole before this close.
        let follows_whole = self.phase != Phase::Rewriting && !self.may_be_mixed;
        self.rewritten = rewritten;
        self.phase = Phase::Rewriting;
        self.count_provisional(follows_whole)
    }

    fn count_provisional(&mut self, follows_whole: bool) -> Verdict {
        self.closes += 1;
        if follows_whole { Verdict::ProvisionalAfterWhole } else { Verdict::StillProvisional }
    }
}

/// What a job says at its first provisional close of `file`.
pub fn notice(file: impl std::fmt::Display) -> String {
    format!(
        "this close has left bytes of the previous save in {file}. Until the job has rewritten them all, \
         empties the file or ends well, the last whole version is kept, and other jobs cannot open the file. \
         If each close stands by itself, as in a history file, list the file in SHEAF_UPDATES"
    )
}

/// What a refusal adds, if its file's saves [may be out of step](Save::may_be_out_of_step).
pub const OUT_OF_STEP: &str = " That job made the file larger by a close of its own, so Sheaf cannot tell at which closes \
     its saves ended. The file may be whole as it is, and the version that is kept may not be: check the one that you choose.";
