//! What a save that inherits nothing needs to know of the checkpoint before it.
//!
//! A description is a file, and so it may be on a storage target that is stuck. Its outline is in the
//! *mark* of its directory, which the metadata server holds. No reader uses it, and a copy may lack it.

use std::num::NonZero;

use serde::{Deserialize, Serialize};

use super::{Description, FilePolicy, Format};
use crate::codec::{decode, encode};
use crate::records::ExpiredSeries;
use crate::{Checkpoint, ObjectId};

/// A file system keeps only a few kilobytes of marks for each directory.
const MOST_SERIES: usize = 24;

/// The outline of a checkpoint in `segments`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The file that has its manifest. Its name tells the attempt that has saved the checkpoint.
    pub manifest: ObjectId,
    /// How many checkpoints its file keeps.
    keep: NonZero<u32>,
    /// See [`Description::earlier`].
    pub earlier: Vec<ExpiredSeries>,
    /// See [`Description::keep_lost_with`].
    pub keep_lost_with: Option<Checkpoint>,
    /// Whether the oldest series count as one without gaps. A mark shows that by how many it has.
    #[serde(skip)]
    is_abridged: bool,
}

impl Outline {
    /// The outline for the mark of the checkpoint that has this `description`.
    pub fn of(description: &Description) -> Option<Self> {
        Self::exact(description).map(Self::abridged)
    }

    /// A flat checkpoint has none. Its image is on many targets, so its successor needs them anyway.
    pub fn exact(description: &Description) -> Option<Self> {
        let FilePolicy { format: Format::Segments, keep } = description.policy else { return None };
        let mut parts = description.checkpoint.root.parts.iter().map(|part| part.object);
        let manifest = parts.find(|object| object.attempt == description.checkpoint.attempt)?;
        let (earlier, keep_lost_with) = (description.earlier.clone(), description.keep_lost_with);
        Some(Self { manifest, keep, earlier, keep_lost_with, is_abridged: false })
    }

    /// The same outline, in so few bytes that it fits in a mark.
    pub fn abridged(self) -> Self {
        let all = &self.earlier;
        let (oldest, newest) = all.split_at(all.len().saturating_sub(MOST_SERIES));
        let merged = (oldest.first().zip(oldest.last())).map(|(first, last)| ExpiredSeries {
            first: first.first,
            last: last.last,
            step: 1,
        });
        let earlier = merged.into_iter().chain(newest.iter().copied()).collect();
        Self { earlier, is_abridged: merged.is_some(), ..self }
    }

    /// Whether it has all that the description of the next checkpoint takes over.
    pub fn is_exact(&self) -> bool {
        !self.is_abridged
    }

    /// The policy of its file.
    pub fn policy(&self) -> FilePolicy {
        FilePolicy { format: Format::Segments, keep: self.keep }
    }

    /// Whether its series are in order, and below `number`. Anybody who may write a directory can mark it.
    fn may_precede(&self, Checkpoint(number): Checkpoint) -> bool {
        let is_sound = |it: &ExpiredSeries| it.first <= it.last && it.last < number && it.step > 0;
        self.earlier.iter().all(is_sound) && self.earlier.is_sorted_by(|a, b| a.last < b.first)
    }
}

/// The mark of a checkpoint's directory.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct DirMark {
    /// No checkpoint below this number was there when this one was committed. Zero says nothing.
    pub lowest: Checkpoint,
    /// Earlier versions wrote none.
    pub outline: Option<Outline>,
}

impl DirMark {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let outline = self.outline.iter().flat_map(encode);
        self.lowest.0.to_be_bytes().into_iter().chain(outline).collect()
    }

    /// What the `bytes` say that were found on the directory of checkpoint `number`.
    pub fn decode(bytes: &[u8], number: Checkpoint) -> Self {
        let Some((lowest, rest)) = bytes.split_first_chunk() else { return Self::default() };
        let outline = decode::<Outline>(rest).ok().filter(|outline| outline.may_precede(number));
        let outline = outline.map(Outline::abridged);
        Self { lowest: Checkpoint(u64::from_be_bytes(*lowest)), outline }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Epoch;
    use crate::image::Part;

    fn description(earlier: impl Iterator<Item = ExpiredSeries>) -> Description {
        let mut checkpoint = crate::testing::checkpoint(u64::MAX, &[]);
        let manifest = ObjectId { attempt: checkpoint.attempt, epoch: Epoch(9), serial: 0 };
        checkpoint.root.parts = vec![Part::in_folder(manifest, 1)];
        Description {
            checkpoint,
            policy: FilePolicy { format: Format::Segments, keep: NonZero::<u32>::MIN },
            earlier: earlier.collect(),
            objects: BTreeMap::new(),
            origin: None,
            keep_lost_with: None,
            place: None,
            pinned_before: Default::default(),
        }
    }

    #[test]
    fn a_long_history_fits_in_a_mark_and_loses_no_number() {
        let series = |at: u64| ExpiredSeries { first: at << 50, last: (at << 50) + 6, step: 3 };
        let description = description((1..1000).map(series));
        let mark = DirMark { lowest: Checkpoint(7), outline: Outline::of(&description) };
        assert!(mark.encode().len() <= 1024);
        assert_eq!(DirMark::decode(&mark.encode(), description.checkpoint.number), mark);
        let earlier = mark.outline.unwrap().earlier;
        let is_known = |number| earlier.iter().any(|series| series.contains(number));
        assert!(description.earlier.iter().all(|it| is_known(it.first) && is_known(it.last)));
        assert!(!is_known((999 << 50) + 1));
    }

    #[test]
    fn a_mark_says_whether_its_history_is_exact() {
        let series = |at: u64| ExpiredSeries { first: at * 100, last: at * 100 + 6, step: 3 };
        for count in 0..2 * MOST_SERIES {
            let description = description((1..=count as u64).map(series));
            let mark = DirMark { outline: Outline::of(&description), ..DirMark::default() };
            let read = DirMark::decode(&mark.encode(), Checkpoint(u64::MAX)).outline.unwrap();
            assert_eq!(read.is_exact(), read.earlier == description.earlier, "{count}");
        }
    }

    #[test]
    fn the_mark_of_an_earlier_version_has_only_its_number() {
        let expected = DirMark { lowest: Checkpoint(7), outline: None };
        assert_eq!(DirMark::decode(&7_u64.to_be_bytes(), Checkpoint(9)), expected);
    }

    #[test]
    fn an_outline_with_numbers_from_its_own_on_is_not_believed() {
        let description = description([ExpiredSeries { first: 1, last: 9, step: 1 }].into_iter());
        let mark = DirMark { outline: Outline::of(&description), ..DirMark::default() };
        assert_eq!(DirMark::decode(&mark.encode(), Checkpoint(9)).outline, None);
    }
}
