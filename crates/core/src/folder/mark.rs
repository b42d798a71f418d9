//! The mark on a flat image, by which `DIR/FILE` is known once its checkpoint's directory has gone.
//!
//! A mark is a list of facts, each stored as a short digest. A reader works out a fact for itself,
//! and looks for it. So a mark that is missing, damaged or of another version shows nothing.
//!
//! Marks are copied with their files, to other runs too. So a mark counts only if it shows both:
//!
//! 1. The file is the image itself, or a copy that has not been written to since.
//! 2. The image belongs with the checkpoints that are here now.

use crate::AttemptId;
use crate::digest::Digest;

/// What a file system says of a file or a directory, without reading it. Times are in nanoseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stamp {
    /// Its number, which a later file may have again.
    pub inode: u64,
    /// When it was made, or zero if the file system does not say.
    pub born: i128,
    /// Its length in bytes.
    pub length: u64,
    /// When it was last written to.
    pub modified: i128,
}

impl Stamp {
    /// Whether both are stamps of one file, which may have changed in between.
    pub fn is_same_file(self, other: Self) -> bool {
        self.inode == other.inode && self.born == other.born
    }
}

#[derive(Clone, Copy)]
enum Fact {
    /// It is this file. That stays true if a replaced writer is late, or somebody runs `touch`.
    File(Stamp),
    /// It was finished at this time. That stays true of a copy by `cp -a`.
    Finished(Stamp),
    SavedBy(AttemptId),
    BasedOn(AttemptId),
    /// It was saved to the `FILE.sheaf` that has this stamp.
    SavedTo(Stamp),
}

impl Fact {
    fn digest(self) -> [u8; 8] {
        let text = match self {
            Self::File(it) => format!("file {} {} {}", it.inode, it.born, it.length),
            Self::Finished(it) => format!("finished {} {}", it.modified, it.length),
            Self::SavedBy(attempt) => format!("saved by {attempt}"),
            Self::BasedOn(attempt) => format!("based on {attempt}"),
            Self::SavedTo(it) => format!("saved to {} {}", it.inode, it.born),
        };
        Digest::of_bytes(text.as_bytes()).short()
    }
}

/// A mark, as it is stored.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Mark(pub Vec<u8>);

impl Mark {
    /// The mark for a finished `image`, whose `home` is its `FILE.sheaf`.
    pub fn new(image: Stamp, home: Stamp, saved_by: AttemptId, base: Option<AttemptId>) -> Self {
        let mut facts = vec![Fact::File(image), Fact::Finished(image), Fact::SavedTo(home)];
        facts.push(Fact::SavedBy(saved_by));
        facts.extend(base.map(Fact::BasedOn));
        Self(facts.into_iter().flat_map(Fact::digest).collect())
    }

    fn has(&self, fact: Fact) -> bool {
        self.0.as_chunks().0.contains(&fact.digest())
    }

    /// Whether the marked `file` is an image that belongs with the checkpoints `kept` in `home`.
    pub fn vouches_for(&self, file: Stamp, home: Stamp, kept: &[AttemptId]) -> bool {
        let is_image = self.has(Fact::File(file)) || self.has(Fact::Finished(file));
        let is_related = |&kept: &AttemptId| self.is_of(kept) || self.has(Fact::BasedOn(kept));
        is_image && (self.has(Fact::SavedTo(home)) || kept.iter().any(is_related))
    }

    /// Whether it was made for the image of this `attempt`.
    pub fn is_of(&self, attempt: AttemptId) -> bool {
        self.has(Fact::SavedBy(attempt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, RunId};

    const IMAGE: Stamp = Stamp { inode: 7, born: 100, length: 4096, modified: 200 };
    const HOME: Stamp = Stamp { inode: 3, born: 50, length: 0, modified: 60 };

    fn attempt(call: u64) -> AttemptId {
        AttemptId { run: RunId(0xabc), call: Call(call) }
    }

    fn mark() -> Mark {
        Mark::new(IMAGE, HOME, attempt(3), Some(attempt(2)))
    }

    #[test]
    fn a_copy_is_vouched_for_only_until_it_is_written_to() {
        let copy = Stamp { born: 300, ..IMAGE };
        assert!(mark().vouches_for(copy, HOME, &[]));
        assert!(!mark().vouches_for(Stamp { modified: 400, ..copy }, HOME, &[]));
        assert!(mark().vouches_for(Stamp { modified: 400, ..IMAGE }, HOME, &[]));
        assert!(!mark().vouches_for(Stamp { length: 4097, ..IMAGE }, HOME, &[]));
    }

    #[test]
    fn in_another_folder_it_takes_its_own_checkpoint_or_its_base() {
        let elsewhere = Stamp { inode: 4, ..HOME };
        for (kept, is_vouched_for) in [(1, false), (2, true), (3, true)] {
            assert_eq!(mark().vouches_for(IMAGE, elsewhere, &[attempt(kept)]), is_vouched_for);
        }
    }

    #[test]
    fn marks_that_are_stored_keep_their_meaning() {
        let facts = [
            "file 7 100 4096",
            "finished 200 4096",
            "saved to 3 50",
            "saved by 0000000000000abc-3",
            "based on 0000000000000abc-2",
        ];
        let digests = facts.map(|fact| blake3::hash(fact.as_bytes()).as_bytes()[..8].to_vec());
        assert_eq!(mark().0, digests.concat());
    }
}
