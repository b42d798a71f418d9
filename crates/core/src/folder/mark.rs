//! The mark on a flat image, by which `DIR/FILE` is known once its checkpoint's directory has gone.
//!
//! A mark is a list of facts, each stored as a short digest. A reader works out a fact for itself,
//! and looks for it. So a mark that is missing, damaged or of another version shows nothing.
//!
//! Marks are copied with their files, to other runs too, and people edit those files and move them
//! back. So it is never enough that Sheaf once wrote a file.

use crate::digest::Digest;
use crate::{AttemptId, Checkpoint, FileName};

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
    /// When it was last written to, moved, or given other rights.
    pub changed: i128,
    /// When it was last read, as far as the file system records that.
    pub accessed: i128,
    /// The user who owns it.
    pub owner: u32,
    /// Whether it is a directory in which not every writer may replace every name, or a closed image.
    pub is_sticky: bool,
}

impl Stamp {
    /// The owner of a file that may be anybody's, as far as this process can see.
    pub const UNKNOWN_OWNER: u32 = u32::MAX;

    /// Whether both are stamps of one file, which may have changed in between.
    pub fn is_same_file(self, other: Self) -> bool {
        self.inode == other.inode && self.born == other.born
    }

    /// Whether both are stamps of one file, which nobody has written to in between.
    pub fn is_same_version(self, other: Self) -> bool {
        self.is_same_file(other) && self.length == other.length && self.modified == other.modified
    }

    /// A short word of letters and digits, which is equal for stamps [of one version](Self::is_same_version).
    pub fn version(self) -> String {
        format!("{:016x}", u64::from_be_bytes(Fact::Replaces(self).digest()))
    }

    /// Whether the owner of this file could replace `file`, given the right to write its directory `dir`.
    pub fn owner_may_replace(self, file: Self, dir: Self) -> bool {
        !dir.is_sticky || self.owner_rules(file, dir)
    }

    /// Whether the owner of this file is root, or owns `file` or the directory `dir` above that.
    fn owner_rules(self, file: Self, dir: Self) -> bool {
        const ROOT: u32 = 0;
        self.owner != Self::UNKNOWN_OWNER && [ROOT, file.owner, dir.owner].contains(&self.owner)
    }
}

/// The [identity](super::Found::identity) of a checkpoint's directory.
type Identity = (Checkpoint, Option<AttemptId>);

#[derive(Clone, Copy)]
enum Fact {
    /// It was finished at this time. That stays true of a copy by `cp -a`, and of no edited file.
    Finished(Stamp),
    SavedBy(AttemptId),
    /// It is this very file and no copy, and was saved to the `FILE.sheaf` that has the second stamp.
    SavedAs(Stamp, Stamp),
    /// What older marks say in place of that.
    SavedTo(Stamp),
    /// This checkpoint was kept when it was saved.
    Follows(AttemptId),
    /// It has this number, or follows a directory that had.
    Reaches(Checkpoint),
    /// This very file was `DIR/FILE` when it was saved.
    Replaces(Stamp),
    /// It has yet to take that file's place.
    Pending,
    /// `sheaf rm` has removed its checkpoint, and has put an older image in its place.
    Removed,
    /// `sheaf rm` has gone back to it or to a later one, and could not [note](GoneBack) that.
    Outlives,
    /// It has been read at this stamp, and was whole. Only expiry goes by this.
    Compared(Stamp),
    /// No image has this. In [`GoneBack`] it goes with the latest time that the flat file has had.
    Dated,
    /// The name of its file follows, up to a zero byte.
    Named,
}

impl Fact {
    fn digest(self) -> [u8; 8] {
        let text = match self {
            Self::Finished(it) => format!("finished {} {}", it.modified, it.length),
            Self::SavedBy(attempt) => format!("saved by {attempt}"),
            Self::SavedTo(it) => format!("saved to {} {}", it.inode, it.born),
            Self::SavedAs(it, home) => {
                format!("saved as {} {} to {} {}", it.inode, it.born, home.inode, home.born)
            }
            Self::Follows(attempt) => format!("follows {attempt}"),
            Self::Reaches(number) => format!("reaches {number}"),
            Self::Pending => "pending".into(),
            Self::Dated => "dated".into(),
            Self::Named => "named".into(),
            Self::Removed => "removed".into(),
            Self::Outlives => "outlives".into(),
            Self::Compared(it) => format!("compared {}", it.version()),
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

    /// The mark for a finished `image`, whose `home` is its `FILE.sheaf`. It claims the `DIR/FILE`
    /// that it `replaces`. Its `line` is the directories that are kept, the oldest first, and then its own.
    pub fn new(image: Stamp, home: Stamp, replaces: Option<Stamp>, line: &[Identity]) -> Self {
        let mut facts = vec![Fact::Finished(image), Fact::SavedAs(image, home)];
        facts.extend(replaces.into_iter().flat_map(|file| [Fact::Replaces(file), Fact::Pending]));
        for (age, &(number, attempt)) in line.iter().rev().take(Self::MOST_NAMED).enumerate() {
            facts.push(Fact::Reaches(number));
            facts.extend(attempt.map(if age == 0 { Fact::SavedBy } else { Fact::Follows }));
        }
        Self(facts.into_iter().flat_map(Fact::digest).collect())
    }

    /// This mark with the name of the image's `file`, if there is room. It leads from a renamed image to its checkpoint.
    #[must_use]
    pub fn naming(mut self, file: &FileName) -> Self {
        const LONGEST_NAME: usize = 400;
        if file.as_str().len() <= LONGEST_NAME {
            self.0.extend(Fact::Named.digest());
            self.0.extend(file.as_str().bytes());
            self.0.resize((self.0.len() + 1).next_multiple_of(8), 0);
        }
        self
    }

    /// The file that it is [naming](Self::naming).
    pub fn file(&self) -> Option<FileName> {
        let label = self.0.as_chunks().0.iter().position(|fact| *fact == Fact::Named.digest())?;
        let name = self.0[8 * (label + 1)..].split(|byte| *byte == 0).next()?;
        FileName::new(str::from_utf8(name).ok()?).ok()
    }

    /// Whether there is no mark at all, as on a file system that keeps none.
    pub fn is_missing(&self) -> bool {
        self.0.is_empty()
    }

    fn has(&self, fact: Fact) -> bool {
        self.0.as_chunks().0.contains(&fact.digest())
    }

    /// Whether the marked `file` is the image of this `attempt`, unchanged.
    pub fn is_image_of(&self, file: Stamp, attempt: AttemptId) -> bool {
        self.has(Fact::Finished(file)) && self.is_saved_by(attempt)
    }

    /// Whether this `attempt` has saved the marked file, whatever has been done to it since.
    pub fn is_saved_by(&self, attempt: AttemptId) -> bool {
        self.has(Fact::SavedBy(attempt))
    }

    /// Whether the marked `file` is unchanged, and was saved to `home` after what is now its `newest`
    /// directory. If that has lost its description, the file may also be its own image.
    pub fn is_successor(&self, file: Stamp, home: Stamp, newest: Identity) -> bool {
        let follows = match newest {
            // A number may have been used again since, so it counts only for want of an attempt.
            (_, Some(attempt)) => Fact::Follows(attempt),
            (number, None) => Fact::Reaches(number),
        };
        let is_at_home = self.has(Fact::SavedAs(file, home)) || self.has(Fact::SavedTo(home));
        self.has(Fact::Finished(file))
            && is_at_home
            && self.has(follows)
            && !self.has(Fact::Removed)
    }

    /// This mark for an image that is no successor of any checkpoint, unless there is none to change.
    pub fn as_removed(&self) -> Option<Self> {
        self.with(Fact::Removed)
    }

    /// This mark for an `image` that has been read and found whole, unless it must be left alone.
    pub fn as_compared(&self, image: Stamp) -> Option<Self> {
        // The caller has no turn, and must not bring back a claim that is being withdrawn.
        let is_settled = !self.has(Fact::Pending);
        is_settled.then(|| Self([&self.0[..], &Fact::Compared(image).digest()].concat()))
    }

    /// Whether the marked `image` is unchanged since it was read and found whole.
    pub fn was_compared(&self, image: Stamp) -> bool {
        self.has(Fact::Compared(image))
    }

    /// This mark for an image that has outlived later ones, unless there is none to change.
    pub fn as_outliving(&self) -> Option<Self> {
        self.with(Fact::Outlives)
    }

    /// Whether a file that follows the marked image may be one that `sheaf rm` has removed.
    pub fn has_outlived_others(&self) -> bool {
        self.has(Fact::Outlives)
    }

    fn with(&self, fact: Fact) -> Option<Self> {
        let is_due = !self.is_missing() && !self.has(fact);
        // It takes the place of the second fact, the home, since a longer mark may find no room.
        let (first, rest) = (self.0.get(..8)?, self.0.get(16..)?);
        is_due.then(|| Self([first, &fact.digest(), rest].concat()))
    }

    /// Whether the marked image has yet to take the place of `file`, as that is now.
    pub fn claims(&self, file: Stamp) -> bool {
        self.has(Fact::Pending) && self.has(Fact::Replaces(file))
    }

    /// This mark without its claim, if it has one.
    pub fn without_claim(&self) -> Option<Self> {
        let pending = Fact::Pending.digest();
        let others = self.0.as_chunks().0.iter().filter(|fact| **fact != pending);
        self.has(Fact::Pending).then(|| Self(others.flatten().copied().collect()))
    }
}

/// The mark on a `FILE.sheaf`, which says when its file has gone back, and to which checkpoints.
///
/// Going back also [marks the images](Mark::as_removed) that it removes, but cannot reach one whose
/// name in Sheaf's directories has gone. Each entry is a fact's digest and a time, the oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GoneBack(pub Vec<u8>);

impl GoneBack {
    const ENTRY: usize = 8 + size_of::<i128>();
    /// An attribute has little room.
    const MOST_ENTRIES: usize = 33;
    const MOST_SPARED: usize = 4;
    /// In place of a time, this says that the entry names a save which is [spared](Self::sparing).
    const SPARED: i128 = i128::MIN;

    fn entries(&self) -> impl Iterator<Item = ([u8; 8], i128)> {
        self.0.as_chunks::<{ Self::ENTRY }>().0.iter().filter_map(|entry| {
            Some((*entry.first_chunk()?, i128::from_be_bytes(*entry.last_chunk()?)))
        })
    }

    /// This record, once the file has gone back to the checkpoint of `attempt` at this `time`.
    #[must_use]
    pub fn and_to(&self, attempt: AttemptId, time: i128) -> Self {
        self.with(Fact::Follows(attempt), time)
    }

    /// This record, once a flat file that was last written at this `time` has gone back.
    #[must_use]
    pub fn and_dated(&self, time: i128) -> Self {
        self.with(Fact::Dated, time)
    }

    /// The latest time that the flat file had before it went back. No new image may have that second.
    pub fn latest_date(&self) -> Option<i128> {
        self.entries().find(|(fact, _)| *fact == Fact::Dated.digest()).map(|(_, time)| time)
    }

    fn with(&self, fact: Fact, time: i128) -> Self {
        let fact = fact.digest();
        // A save that was spared the last time may have committed since, and be removed now.
        let earlier = self.entries().filter(|(_, time)| *time != Self::SPARED);
        let (same, mut entries): (Vec<_>, Vec<_>) = earlier.partition(|it| it.0 == fact);
        entries.push((fact, same.iter().fold(time, |last, it| last.max(it.1))));
        let latest = entries.iter().skip(entries.len().saturating_sub(Self::MOST_ENTRIES));
        Self(latest.flat_map(|(fact, time)| [&fact[..], &time.to_be_bytes()].concat()).collect())
    }

    /// This record, if the `saves` were under way as the file last went back. Their images may be older
    /// than that, but can only be committed after it.
    #[must_use]
    pub fn sparing(mut self, saves: &[AttemptId]) -> Self {
        for &save in saves.iter().take(Self::MOST_SPARED) {
            self.0.extend(Fact::SavedBy(save).digest());
            self.0.extend(Self::SPARED.to_be_bytes());
        }
        self
    }

    /// Whether the file has gone back past the `image` that has this `mark`, since that was written.
    pub fn has_passed(&self, image: Stamp, mark: &Mark) -> bool {
        let facts = mark.0.as_chunks().0;
        let times =
            || self.entries().filter(|(fact, _)| facts.contains(fact)).map(|(_, time)| time);
        // After quick saves, an image's time of last write lies ahead of the clock.
        let written = if image.born == 0 { image.modified } else { image.modified.min(image.born) };
        times().any(|time| written < time) && times().all(|time| time != Self::SPARED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, RunId};

    const IMAGE: Stamp = stamp(7, 100, 4096, 200);
    const BEFORE: Stamp = stamp(6, 70, 512, 80);
    const HOME: Stamp = stamp(3, 50, 0, 60);

    const fn stamp(inode: u64, born: i128, length: u64, modified: i128) -> Stamp {
        let (changed, accessed) = (0, 0);
        Stamp { inode, born, length, modified, changed, accessed, owner: 1000, is_sticky: false }
    }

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
        assert!(mark().claims(BEFORE));
        assert!(!mark().claims(Stamp { modified: 400, ..BEFORE }));
    }

    #[test]
    fn a_claim_can_be_withdrawn_and_the_rest_stands() {
        let mark = mark().without_claim().unwrap();
        assert!(!mark.claims(BEFORE));
        assert!(mark.is_image_of(IMAGE, attempt(3)));
        assert_eq!(mark.without_claim(), None);
    }

    #[test]
    fn only_a_sticky_directory_keeps_a_stranger_from_a_file() {
        let stranger = Stamp { owner: 1001, ..IMAGE };
        let sticky = Stamp { is_sticky: true, ..HOME };
        assert!(stranger.owner_may_replace(BEFORE, HOME));
        assert!(!stranger.owner_may_replace(BEFORE, sticky));
        assert!(IMAGE.owner_may_replace(BEFORE, sticky));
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
    fn neither_a_copy_nor_a_removed_image_is_a_successor() {
        assert!(!mark().is_successor(Stamp { inode: 8, ..IMAGE }, HOME, saved(2)));
        assert!(!mark().as_removed().unwrap().is_successor(IMAGE, HOME, saved(2)));
        assert_eq!(Mark::default().as_removed(), None);
    }

    #[test]
    fn going_back_does_not_pass_a_save_that_was_under_way_until_it_is_done_again() {
        let beside = |save| GoneBack::default().and_to(attempt(2), 250).sparing(&[attempt(save)]);
        assert!(!beside(3).has_passed(IMAGE, &mark()));
        assert!(beside(4).has_passed(IMAGE, &mark()));
        assert!(beside(3).and_to(attempt(2), 300).has_passed(IMAGE, &mark()));
    }

    #[test]
    fn going_back_passes_only_the_later_images_that_had_been_written() {
        let has_passed = |record: &GoneBack| record.has_passed(IMAGE, &mark());
        let never = GoneBack::default();
        assert!(!has_passed(&never));
        assert!(!has_passed(&never.and_to(attempt(2), 50)));
        // Its time of last write may have been set ahead, and counts only for want of one of birth.
        let between = never.and_to(attempt(2), 150);
        assert!(has_passed(&between) && !between.has_passed(Stamp { born: 0, ..IMAGE }, &mark()));
        assert!(!has_passed(&never.and_to(attempt(3), 250)));
        let once = never.and_to(attempt(2), 250);
        assert!(has_passed(&once));
        assert!(has_passed(&once.and_to(attempt(2), 150).and_to(attempt(9), 300)));
        assert_eq!(once.0[..8], stored(&["follows 0000000000000abc-2"]).0);
        assert_eq!(once.0[8..], 250i128.to_be_bytes());
    }

    fn stored(facts: &[&str]) -> Mark {
        let digest = |fact: &&str| blake3::hash(fact.as_bytes()).as_bytes()[..8].to_vec();
        Mark(facts.iter().flat_map(digest).collect())
    }

    #[test]
    fn marks_that_are_stored_keep_their_meaning() {
        let facts = [
            "finished 200 4096",
            "saved as 7 100 to 3 50",
            "replaces 6 70 80 512",
            "pending",
            "reaches 3",
            "saved by 0000000000000abc-3",
            "reaches 2",
            "follows 0000000000000abc-2",
        ];
        assert_eq!(mark(), stored(&facts));
        let removed = [&facts[..1], &["removed"], &facts[2..]].concat();
        assert_eq!(mark().as_removed(), Some(stored(&removed)));
        let outliving = stored(&[&facts[..1], &["outlives"], &facts[2..]].concat());
        assert!(outliving.has_outlived_others() && outliving.is_image_of(IMAGE, attempt(3)));
        assert_eq!(mark().as_outliving(), Some(outliving));
        let longer = stored(&[&facts[..], &["removed"]].concat());
        assert!(!longer.is_successor(IMAGE, HOME, saved(2)));

        let older = stored(&["finished 200 4096", "saved to 3 50", "follows 0000000000000abc-2"]);
        assert!(older.is_successor(IMAGE, HOME, saved(2)));
    }
}
