//! The mark on a flat image, by which `DIR/FILE` is known once its checkpoint's directory has gone.
//!
//! A mark is a list of facts, each stored as a short digest. A reader works out a fact for itself,
//! and looks for it. So a mark that is missing, damaged or of another version shows nothing.
//!
//! Marks are copied with their files, to other runs too, and people edit those files and move them
//! back. So it is never enough that Sheaf once wrote a file.

use crate::digest::Digest;
use crate::{AttemptId, Checkpoint};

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

/// The [identity](super::Found::identity) of a checkpoint's directory.
type Identity = (Checkpoint, Option<AttemptId>);

#[derive(Clone, Copy)]
enum Fact {
    /// It was finished at this time. That stays true of a copy by `cp -a`, and of no edited file.
    Finished(Stamp),
    SavedBy(AttemptId),
    /// It was saved to the `FILE.sheaf` that has this stamp.
    SavedTo(Stamp),
    /// This checkpoint was kept when it was saved.
    Follows(AttemptId),
    /// It has this number, or follows a directory that had.
    Reaches(Checkpoint),
    /// This very file was `DIR/FILE` when it was saved.
    Replaces(Stamp),
    /// It has this length, and its mark says what it holds.
    Summed(u64),
    /// Its bytes have this checksum.
    Holds(u64),
}

impl Fact {
    fn digest(self) -> [u8; 8] {
        let text = match self {
            Self::Finished(it) => format!("finished {} {}", it.modified, it.length),
            Self::SavedBy(attempt) => format!("saved by {attempt}"),
            Self::SavedTo(it) => format!("saved to {} {}", it.inode, it.born),
            Self::Follows(attempt) => format!("follows {attempt}"),
            Self::Reaches(number) => format!("reaches {number}"),
            Self::Summed(length) => format!("summed {length}"),
            Self::Holds(sum) => format!("holds {sum}"),
            Self::Replaces(it) => {
                format!("replaces {} {} {} {}", it.inode, it.born, it.modified, it.length)
            }
        };
        Digest::of_bytes(text.as_bytes()).short()
    }
}

/// A mark, as it is stored.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Mark(pub Vec<u8>);

impl Mark {
    /// How many directories a mark names at most, its own included. An attribute has little room.
    pub const MOST_NAMED: usize = 32;

    /// The mark for a finished `image`, whose `home` is its `FILE.sheaf`. It `replaces` what is now
    /// `DIR/FILE`. Its `line` is the directories that are kept, the oldest first, and then its own.
    pub fn new(image: Stamp, home: Stamp, replaces: Option<Stamp>, line: &[Identity]) -> Self {
        let mut facts = vec![Fact::Finished(image), Fact::SavedTo(home)];
        facts.extend(replaces.map(Fact::Replaces));
        for (age, &(number, attempt)) in line.iter().rev().take(Self::MOST_NAMED).enumerate() {
            facts.push(Fact::Reaches(number));
            facts.extend(attempt.map(if age == 0 { Fact::SavedBy } else { Fact::Follows }));
        }
        Self(facts.into_iter().flat_map(Fact::digest).collect())
    }

    /// Adds the `bytes` at `offset` to the `sum` of those before. Zeros count as the holes that they may be.
    pub fn add_to_sum(sum: u64, offset: u64, bytes: &[u8]) -> u64 {
        if bytes.iter().all(|byte| *byte == 0) {
            return sum;
        }
        let parts = [sum.to_le_bytes(), offset.to_le_bytes(), Digest::of_bytes(bytes).short()];
        u64::from_le_bytes(Digest::of_bytes(&parts.concat()).short())
    }

    /// Records the `sum` of an `image` whose time a late write may yet change.
    pub fn record_sum(&mut self, image: Stamp, sum: u64) {
        self.0.extend(Fact::Summed(image.length).digest());
        self.0.extend(Fact::Holds(sum).digest());
    }

    /// Whether only its sum can tell if the marked `file` is unchanged.
    pub fn needs_sum(&self, file: Stamp) -> bool {
        !self.has(Fact::Finished(file)) && self.has(Fact::Summed(file.length))
    }

    /// Takes the marked `file` for unchanged from now on, if its `sum` is the one that was recorded.
    pub fn compare_sum(&mut self, file: Stamp, sum: u64) {
        if self.has(Fact::Holds(sum)) {
            self.0.extend(Fact::Finished(file).digest());
        }
    }

    fn has(&self, fact: Fact) -> bool {
        self.0.as_chunks().0.contains(&fact.digest())
    }

    /// Whether the marked `file` is the image of this `attempt`, unchanged.
    pub fn is_image_of(&self, file: Stamp, attempt: AttemptId) -> bool {
        self.has(Fact::Finished(file)) && self.has(Fact::SavedBy(attempt))
    }

    /// Whether the marked `file` is unchanged, and was saved to `home` after what is now its `newest`
    /// directory. If that has lost its description, the file may also be its own image.
    pub fn is_successor(&self, file: Stamp, home: Stamp, newest: Identity) -> bool {
        let follows = match newest {
            // A number may have been used again since, so it counts only for want of an attempt.
            (_, Some(attempt)) => Fact::Follows(attempt),
            (number, None) => Fact::Reaches(number),
        };
        self.has(Fact::Finished(file)) && self.has(Fact::SavedTo(home)) && self.has(follows)
    }

    /// Whether the marked image was saved to take the place of `file`, as that is now.
    pub fn replaces(&self, file: Stamp) -> bool {
        self.has(Fact::Replaces(file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, RunId};

    const IMAGE: Stamp = Stamp { inode: 7, born: 100, length: 4096, modified: 200 };
    const BEFORE: Stamp = Stamp { inode: 6, born: 70, length: 512, modified: 80 };
    const HOME: Stamp = Stamp { inode: 3, born: 50, length: 0, modified: 60 };

    fn attempt(call: u64) -> AttemptId {
        AttemptId { run: RunId(0xabc), call: Call(call) }
    }

    fn saved(number: u64) -> Identity {
        (Checkpoint(number), Some(attempt(number)))
    }

    fn mark() -> Mark {
        Mark::new(IMAGE, HOME, Some(BEFORE), &[saved(2), saved(3)])
    }

    #[test]
    fn a_file_is_known_only_until_it_is_written_to() {
        assert!(mark().is_image_of(Stamp { born: 300, ..IMAGE }, attempt(3)));
        let edited = Stamp { modified: 400, ..IMAGE };
        assert!(!mark().is_image_of(edited, attempt(3)));
        assert!(!mark().is_successor(edited, HOME, saved(2)));
        assert!(mark().replaces(BEFORE));
        assert!(!mark().replaces(Stamp { modified: 400, ..BEFORE }));
    }

    #[test]
    fn a_sum_tells_a_late_write_from_an_edit() {
        let mut mark = mark();
        mark.record_sum(IMAGE, Mark::add_to_sum(0, 0, b"saved"));
        let written = Stamp { modified: 400, ..IMAGE };
        assert!(mark.needs_sum(written));
        mark.compare_sum(written, Mark::add_to_sum(0, 0, b"edits"));
        assert!(!mark.is_image_of(written, attempt(3)));
        mark.compare_sum(written, Mark::add_to_sum(0, 0, b"saved"));
        assert!(mark.is_image_of(written, attempt(3)));
    }

    #[test]
    fn a_successor_follows_the_newest_checkpoint_of_its_own_home() {
        assert!(mark().is_successor(IMAGE, HOME, saved(2)));
        assert!(!mark().is_successor(IMAGE, Stamp { inode: 4, ..HOME }, saved(2)));
        assert!(!mark().is_successor(IMAGE, HOME, saved(4)));
        assert!(!mark().is_successor(IMAGE, HOME, (Checkpoint(2), Some(attempt(9)))));
        assert!(mark().is_successor(IMAGE, HOME, (Checkpoint(3), None)));
        assert!(!mark().is_successor(IMAGE, HOME, (Checkpoint(4), None)));
    }

    #[test]
    fn marks_that_are_stored_keep_their_meaning() {
        let facts = [
            "finished 200 4096",
            "saved to 3 50",
            "replaces 6 70 80 512",
            "reaches 3",
            "saved by 0000000000000abc-3",
            "reaches 2",
            "follows 0000000000000abc-2",
        ];
        let digests = facts.map(|fact| blake3::hash(fact.as_bytes()).as_bytes()[..8].to_vec());
        assert_eq!(mark().0, digests.concat());
    }
}
