//! Telling a checkpoint that was committed where it lies from one that somebody has put there.
//!
//! A description says which two directories it was committed in: its own, and `FILE.sheaf`. A copy makes
//! a new directory, and a move to another folder leaves it in another `FILE.sheaf`. Renaming anything
//! above it changes neither. Device numbers differ between clients and mounts, so they are not used.
//!
//! A file system that renumbers its directories makes every checkpoint look copied, and so loses none.
//!
//! Whether a checkpoint is pinned follows from its own directory alone. So no pin lapses because `keep` has
//! changed, or because another checkpoint has gone.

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
    /// A digest of that directory's file handle, if it has no time of birth to tell it from a later one.
    pub handle: Option<u64>,
}

impl Place {
    /// Whether a checkpoint that was committed at this place can lie at the `other` without having been
    /// copied or moved there.
    pub fn may_be(self, other: Self) -> bool {
        let handles_differ = self.handle.zip(other.handle).is_some_and(|(one, other)| one != other);
        self.home.may_be(other.home) && self.dir.may_be(other.dir) && !handles_differ
    }
}

impl Description {
    /// The pin that this checkpoint counts as having, if it lies `here`.
    pub fn pin_at(&self, here: Place) -> Option<Pin> {
        let by_place = match self.place {
            None => Some(Pin::MayBeCopied),
            Some(was) => (!was.may_be(here)).then_some(Pin::Copied),
        };
        self.checkpoint.pin.or(by_place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_birth_counts_only_if_both_clients_report_it() {
        let dir = |inode, born| DirIdentity { inode, born };
        assert!(dir(7, 100).may_be(dir(7, 0)) && dir(7, 0).may_be(dir(7, 100)));
        assert!(!dir(7, 100).may_be(dir(7, 101)) && !dir(7, 0).may_be(dir(8, 0)));
    }
}
