//! Telling a checkpoint that was committed where it lies from one that somebody has put there.
//!
//! A description says which two directories it was committed in: its own, and `FILE.sheaf`. A copy makes
//! a new directory, and a move to another folder leaves it in another `FILE.sheaf`. Renaming anything
//! above it changes neither. Device numbers differ between clients and mounts, so they are not used.
//!
//! A file system that renumbers its directories makes every checkpoint look copied, and so loses none.

use std::num::NonZero;

use super::{Description, Stamp};
use crate::expiry::Pin;

/// Tells a directory from all others, as far as its file system allows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DirIdentity {
    /// Its number, which a later directory may have again.
    pub inode: u64,
    /// When it was made, in nanoseconds since 1970, or zero if the file system does not say.
    pub born: u64,
}

impl From<Stamp> for DirIdentity {
    fn from(stamp: Stamp) -> Self {
        Self { inode: stamp.inode, born: stamp.born as u64 }
    }
}

impl DirIdentity {
    fn may_be(self, other: Self) -> bool {
        // Some clients of a file system report times of birth, and others do not.
        let births_differ = self.born != other.born && self.born != 0 && other.born != 0;
        self.inode == other.inode && !births_differ
    }
}

/// Where a checkpoint lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    /// Its `FILE.sheaf`.
    pub home: DirIdentity,
    /// Its own directory.
    pub dir: DirIdentity,
}

impl Place {
    /// Whether a checkpoint that was committed at this place can lie at the `other` without having been
    /// copied or moved there.
    pub fn may_be(self, other: Self) -> bool {
        self.home.may_be(other.home) && self.dir.may_be(other.dir)
    }
}

/// What one checkpoint shows of whether it may expire.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It may not.
    Pinned(Pin),
    /// It was committed where it lies.
    Own,
    /// Its description is of an older format, or cannot be read.
    Unplaced,
}

impl Standing {
    /// The standing of the checkpoint that has this `description`, and lies `here`.
    pub fn of(description: &Description, here: Place) -> Self {
        match (description.checkpoint.pin, description.place) {
            (Some(pin), _) => Self::Pinned(pin),
            (None, None) => Self::Unplaced,
            (None, Some(was)) if was.may_be(here) => Self::Own,
            (None, Some(_)) => Self::Pinned(Pin::Copied),
        }
    }

    /// The pin of each of a file's checkpoints, given the `standings` of all, and how many it is to `keep`.
    pub fn pins(standings: &[Self], keep: NonZero<u32>) -> Vec<Option<Pin>> {
        let counted = standings.iter().filter(|it| !matches!(it, Self::Pinned(_))).count();
        let has_too_many = counted > keep.get() as usize;
        let pin = |standing: &Self| match *standing {
            Self::Pinned(pin) => Some(pin),
            Self::Own => None,
            Self::Unplaced => has_too_many.then_some(Pin::MayBeCopied),
        };
        standings.iter().map(pin).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::*;
    use super::*;

    #[test]
    fn a_time_of_birth_counts_only_if_both_clients_report_it() {
        let dir = |inode, born| DirIdentity { inode, born };
        assert!(dir(7, 100).may_be(dir(7, 0)) && dir(7, 0).may_be(dir(7, 100)));
        assert!(!dir(7, 100).may_be(dir(7, 101)) && !dir(7, 0).may_be(dir(8, 0)));
    }

    #[test]
    fn checkpoints_of_an_older_format_are_pinned_only_in_a_file_that_has_too_many() {
        let pins = |standings: &[Standing]| Standing::pins(standings, NonZero::new(2).unwrap());
        assert_eq!(pins(&[Pinned(Pin::Copied), Unplaced, Own]), [Some(Pin::Copied), None, None]);
        assert_eq!(pins(&[Unplaced, Own, Own]), [Some(Pin::MayBeCopied), None, None]);
    }
}
