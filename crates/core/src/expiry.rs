//! Which checkpoints expire after a commit, in a folder and on servers.
//!
//! - A checkpoint expires only under enough newer ones that are whole, or under a whole one that
//!   [replaces](KeptCheckpoint::replaces) it.
//! - The versions that are kept for [a doubt](crate::provisional) stay, however few are to be kept.
//! - One that is [pinned](Pin) neither expires nor counts as one of those that are kept.

use std::fmt;
use std::num::NonZero;

use serde::{Deserialize, Serialize};

use crate::Checkpoint;
use crate::provisional::Earlier;
use crate::records::KeptCheckpoint;

/// Why a checkpoint does not expire.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pin {
    /// A user or a job has pinned it. Nobody may go back past it.
    ByHand,
    /// Its number is a multiple of the `SHEAF_KEEP_EVERY` that it was saved with.
    KeepEvery,
    /// It was not committed where it lies now. This is worked out, and never stored.
    Copied,
    /// Its format does not say where it was committed. This is never stored either.
    MayBeCopied,
}

impl Pin {
    /// The pin that checkpoint `number` gets from a job with this `SHEAF_KEEP_EVERY`.
    pub fn at_save(number: Checkpoint, keep_every: Option<NonZero<u64>>) -> Option<Self> {
        keep_every.filter(|every| number.0 % *every == 0).map(|_| Self::KeepEvery)
    }
}

impl fmt::Display for Pin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ByHand => "pinned by hand",
            Self::KeepEvery => "pinned by SHEAF_KEEP_EVERY",
            Self::Copied => "pinned, since it was copied here",
            Self::MayBeCopied => "pinned, since it may have been copied here",
        })
    }
}

/// What an expiry knows of a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    /// It has its description, and every file that this names, at full length. It stands for all the
    /// numbers from its [first](KeptCheckpoint::first_number) on.
    Whole(Checkpoint),
    /// It has its description, but a file is missing, cut short, or otherwise in doubt.
    Incomplete,
    /// It lacks even its description. It may be somebody else's directory, or a later version's.
    Unknown,
    /// It has a [`Pin`], whatever is left of it.
    Pinned,
}

/// Decides which checkpoints expire after a commit. It is told of each in turn, the newest first.
#[derive(Debug)]
pub struct Expiry {
    /// How many more are to be kept that are whole.
    wanted: u32,
    /// The numbers from this one on have been replaced by a checkpoint that is whole.
    replaced_from: Checkpoint,
    /// These stay in any case.
    spared: Earlier,
}

impl Expiry {
    /// The rule for a file that is to `keep` so many. It holds only if the checkpoint just `committed` is whole.
    pub fn new(keep: u32, committed: &KeptCheckpoint) -> Self {
        let counted = u32::from(committed.pin.is_none());
        Self {
            wanted: keep.saturating_sub(counted),
            replaced_from: committed.first_number(),
            spared: committed.spares(),
        }
    }

    /// Whether enough are kept, so that all older ones expire unless they are pinned, spared or unknown.
    pub fn has_enough(&self) -> bool {
        self.wanted == 0
    }

    /// Whether the next older checkpoint, which has this `number`, expires.
    pub fn expires(&mut self, number: Checkpoint, condition: Condition) -> bool {
        match condition {
            Condition::Unknown | Condition::Pinned => false,
            _ if self.has_enough() || number >= self.replaced_from => !self.spared.has(number),
            Condition::Incomplete => false,
            Condition::Whole(first) => {
                self.wanted -= 1;
                self.replaced_from = first;
                false
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Condition::*;
    use super::*;
    use crate::testing::checkpoint;

    /// Which of the checkpoints 9, 8, 7 and so on expire under the one that is `committed`.
    fn expiring_under(committed: KeptCheckpoint, keep: u32, older: &[Condition]) -> Vec<bool> {
        let mut expiry = Expiry::new(keep, &committed);
        let numbered = older.iter().zip((1..10).rev().map(Checkpoint));
        numbered.map(|(condition, number)| expiry.expires(number, *condition)).collect()
    }

    /// The same under checkpoint 10, which `replaces` some.
    fn expiring(keep: u32, replaces: u64, older: &[Condition]) -> Vec<bool> {
        expiring_under(KeptCheckpoint { replaces, ..checkpoint(10, &[]) }, keep, older)
    }

    fn from(first: u64) -> Condition {
        Whole(Checkpoint(first))
    }

    #[test]
    fn a_damaged_checkpoint_does_not_count_as_one_of_those_that_are_kept() {
        assert_eq!(expiring(2, 0, &[from(9), from(8)]), [false, true]);
        let older = [Incomplete, Unknown, from(7), from(6)];
        assert_eq!(expiring(2, 0, &older), [false, false, false, true]);
    }

    #[test]
    fn the_closes_of_one_draft_count_once() {
        assert_eq!(expiring(2, 1, &[from(9), from(8), from(7)]), [true, false, true]);
        // A job has died between the commit of 9 and the removal of 8.
        assert_eq!(expiring(3, 0, &[from(8), from(8), from(7)]), [false, true, false]);
    }

    #[test]
    fn a_directory_without_a_description_never_expires() {
        assert_eq!(expiring(1, 0, &[Unknown, Incomplete, from(7)]), [false, true, true]);
    }

    #[test]
    fn a_pinned_checkpoint_neither_expires_nor_counts() {
        assert_eq!(
            expiring(2, 0, &[Pinned, from(8), Pinned, from(6)]),
            [false, false, false, true]
        );
        assert_eq!(expiring(2, 2, &[Pinned, from(8), from(7)]), [false, true, false]);
        let pinned = KeptCheckpoint { pin: Some(Pin::KeepEvery), ..checkpoint(10, &[]) };
        assert_eq!(expiring_under(pinned, 1, &[from(9), from(8)]), [false, true]);
    }
}
