//! What some ranks list in a save of arrays, in a form that merges on its way up the tree.
//!
//! A rank lists only what it has, and the checkpoint has all that any rank lists. So only the root
//! can know where an array lies. Each rank lays out its pieces by a guess, which is an
//! [`Arrangement`]. If any guess was wrong, the root saves nothing and hands the inventory back, and
//! the ranks call again.
//!
//! # Invariants
//!
//! 1. Ranks that list one array, attribute or set of dimensions agree on it, or the merge fails.
//! 2. Bytes are saved only if every rank has laid out its pieces by the arrangement that follows
//!    from the whole job's inventory. Otherwise cells would land in another array.
//! 3. An inventory's size is bounded, however many ranks and blocks there are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Arrangement, Array, Block, Cells, Contents, MAX_ARRAYS};
use crate::codec::{at_most, checked};
use crate::digest::Digest;
use crate::{Rank, SheafError, Status};

/// The most blocks that one call tells all ranks of.
pub(super) const SURVEY_PAGE: usize = 2048;

/// How the ranks that list an array hold it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Held {
    /// Each has all of it.
    Whole {
        /// A hash of the lowest rank's cells.
        value: u128,
        /// A rank whose cells are others.
        dissenter: Option<Rank>,
    },
    /// Each has blocks of it.
    InBlocks {
        /// The cells of all the blocks.
        cells: u64,
        /// Whether any is that of a map.
        is_mapped: bool,
        /// Whether a rank may hold more cells than its block says, so that a gap would be a loss.
        may_be_longer: bool,
    },
}

/// Who lists one array.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Holders {
    pub lowest: Rank,
    pub ranks: u32,
    pub held: Held,
}

impl Holders {
    fn merge(&mut self, mut other: Self, array: &Array) -> Result<(), String> {
        if other.lowest < self.lowest {
            std::mem::swap(self, &mut other);
        }
        self.ranks = self.ranks.saturating_add(other.ranks);
        let mixed = |whole: Rank, part: Rank| {
            Err(format!("rank {whole} has {array} replicated, but rank {part} has a block of it"))
        };
        match (&mut self.held, other.held) {
            (
                Held::Whole { value, dissenter },
                Held::Whole { value: theirs, dissenter: among_them },
            ) => {
                let found = if *value == theirs { among_them } else { Some(other.lowest) };
                *dissenter = dissenter.iter().copied().chain(found).min();
            }
            (
                Held::InBlocks { cells, is_mapped, may_be_longer },
                Held::InBlocks { cells: more, is_mapped: is_theirs_mapped, may_be_longer: theirs },
            ) => {
                *may_be_longer |= theirs;
                *is_mapped |= is_theirs_mapped;
                *cells = cells.saturating_add(more);
            }
            (Held::Whole { .. }, _) => return mixed(self.lowest, other.lowest),
            (Held::InBlocks { .. }, _) => return mixed(other.lowest, self.lowest),
        }
        Ok(())
    }
}

/// One rank's block of an array that has gaps.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SurveyedBlock {
    pub(super) cells: Cells,
}

/// The arrays and metadata that some ranks list, and how they hold them.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Inventory {
    lowest: Rank,
    pub(super) ranks: u32,
    pub(super) contents: Contents,
    /// One for each array.
    #[serde(deserialize_with = "at_most::<MAX_ARRAYS, _, _>")]
    pub(super) holders: Vec<Holders>,
    /// For messages: a rank that gives each item of metadata which the lowest rank does not give.
    givers: BTreeMap<[u8; 8], Rank>,
    /// The digest of the arrangement by which all these ranks have laid out their pieces, if there
    /// is one.
    guess: Option<Digest>,
    /// The first blocks, in order, of those that the ranks have yet to tell each other of.
    #[serde(deserialize_with = "at_most::<SURVEY_PAGE, _, _>")]
    pub(super) survey: Vec<SurveyedBlock>,
}

checked! {
    /// Each array has its holders.
    inventory: Inventory => inventory.holders.len() == inventory.contents.arrays.len()
}

impl Inventory {
    /// What `rank` lists. `contents` are those of its `blocks`, which are sound. `value_of` hashes
    /// the cells of the replicated block at an index.
    pub fn new(
        rank: Rank,
        contents: Contents,
        blocks: &[Block],
        value_of: impl Fn(usize) -> u128,
    ) -> Self {
        let held = Held::InBlocks { cells: 0, is_mapped: false, may_be_longer: false };
        let none = Holders { lowest: rank, ranks: 1, held };
        let mut holders = vec![none; contents.arrays.len()];
        for (index, block) in blocks.iter().enumerate() {
            let Ok(at) = contents.position(&block.array().name) else { continue };
            match &mut holders[at].held {
                // A further block of it overlaps the whole, and is refused for that.
                Held::Whole { .. } => {}
                held if block.is_replicated() => {
                    *held = Held::Whole { value: value_of(index), dissenter: None };
                }
                Held::InBlocks { cells, is_mapped, may_be_longer } => {
                    *may_be_longer |= block.may_be_longer;
                    *is_mapped |= block.is_mapped();
                    *cells = cells.saturating_add(block.saved_cells());
                }
            }
        }
        let givers = BTreeMap::new();
        Self { lowest: rank, ranks: 1, contents, holders, givers, guess: None, survey: Vec::new() }
    }

    /// The same, from a rank that has laid out its pieces by `arrangement`.
    pub fn laid_out_by(self, arrangement: &Arrangement) -> Self {
        Self { guess: Some(Digest::of_items([arrangement])), ..self }
    }

    /// The same, from a rank that tells the others of these `blocks`.
    pub fn surveying(self, blocks: Vec<SurveyedBlock>) -> Self {
        Self { survey: blocks, ..self }
    }

    /// All the arrays and metadata that the ranks list.
    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// How many ranks it is of.
    pub fn ranks(&self) -> u32 {
        self.ranks
    }

    /// For each array, the cells of the ranks' blocks.
    pub(super) fn cell_counts(&self) -> Vec<u64> {
        let count = |holders: &Holders| match holders.held {
            Held::Whole { .. } => 0,
            Held::InBlocks { cells, .. } => cells,
        };
        self.holders.iter().map(count).collect()
    }

    /// Adds the [`Self::cell_counts`] of ranks that list the same arrays.
    pub(super) fn add_cells(&mut self, counts: &[u64]) {
        for (holders, more) in self.holders.iter_mut().zip(counts) {
            if let Held::InBlocks { cells, .. } = &mut holders.held {
                *cells = cells.saturating_add(*more);
            }
        }
    }

    /// A digest of one rank's inventory, which leaves out its blocks.
    pub(super) fn likeness(&self) -> Digest {
        let value = |holders: &Holders| match holders.held {
            Held::Whole { value, .. } => (Some(value), false, None),
            // Only the ranks' whole inventories show whether such an array is covered, so no two are alike.
            Held::InBlocks { is_mapped, may_be_longer, .. } => {
                (None, is_mapped, may_be_longer.then_some(self.lowest))
            }
        };
        let values = Vec::from_iter(self.holders.iter().map(value));
        Digest::of_items([(&self.contents, values, self.guess, &self.survey)])
    }

    /// Whether the ranks' pieces may be saved, if this is the whole job's inventory.
    pub fn is_settled(&self) -> bool {
        let arrangement = Arrangement::of(self);
        self.guess == Some(Digest::of_items([&arrangement])) && arrangement.can_be_saved()
    }

    /// Refuses a save whose ranks give one replicated array different cells. A restart would give
    /// some of them a value that they never had.
    pub fn check_replicated(&self) -> Result<(), SheafError> {
        self.iter().try_for_each(|(array, Holders { lowest, held, .. })| match held {
            Held::Whole { dissenter: Some(other), .. } => Err(Status::Invalid.because(format!(
                "ranks disagree: rank {lowest} and rank {other} give different values for {array}, \
                 of which a checkpoint has one. If only one rank's value counts, list it on that \
                 rank alone. If each rank's does, give each a block of a larger array"
            ))),
            _ => Ok(()),
        })
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&Array, &Holders)> {
        self.contents.arrays.iter().zip(&self.holders)
    }

    /// What two sets of ranks list together.
    ///
    /// # Errors
    /// Says how they disagree, or which limit they pass together.
    pub fn merge(self, other: Self) -> Result<Self, String> {
        let (mut low, high) =
            if self.lowest <= other.lowest { (self, other) } else { (other, self) };
        low.add_arrays_of(&high)?;
        low.add_metadata_of(&high)?;
        low.ranks = low.ranks.saturating_add(high.ranks);
        low.guess = low.guess.filter(|guess| high.guess == Some(*guess));
        low.survey.extend(high.survey);
        low.survey.sort();
        low.survey.truncate(SURVEY_PAGE);
        Ok(low)
    }

    fn add_arrays_of(&mut self, other: &Self) -> Result<(), String> {
        let mut all = Vec::new();
        for (array, holders) in other.iter() {
            let Ok(at) = self.contents.position(&array.name) else {
                all.push((array.clone(), holders.clone()));
                continue;
            };
            let known = &self.contents.arrays[at];
            if known != array {
                let ranks = [self.holders[at].lowest, holders.lowest];
                return Err(disagreement(ranks, [known, array].map(Array::to_string)));
            }
            let merged = self.holders[at].merge(holders.clone(), array);
            merged.map_err(|how| format!("ranks disagree: {how}"))?;
        }
        if all.is_empty() {
            return Ok(());
        }
        all.extend(self.iter().map(|(array, holders)| (array.clone(), holders.clone())));
        all.sort_by(|a, b| a.0.name.cmp(&b.0.name));
        let (arrays, holders): (Vec<_>, _) = all.into_iter().unzip();
        self.contents.arrays = arrays.into();
        self.holders = holders;
        self.contents.check().map_err(together)
    }

    fn add_metadata_of(&mut self, other: &Self) -> Result<(), String> {
        if self.contents.metadata == other.contents.metadata {
            return Ok(());
        }
        let mut metadata = self.contents.metadata().clone();
        for item in other.contents.metadata().items() {
            let subject = item.subject();
            match self.contents.metadata().counterpart(item) {
                Some(known) if known == item => {}
                Some(known) => {
                    let ranks = [self.giver_of(subject), other.giver_of(subject)];
                    return Err(disagreement(ranks, [known.to_string(), item.to_string()]));
                }
                None => {
                    metadata.add(item);
                    self.givers.insert(subject, other.giver_of(subject));
                }
            }
        }
        self.contents = self.contents.layout().with_metadata(metadata).map_err(together)?;
        Ok(())
    }

    fn giver_of(&self, subject: [u8; 8]) -> Rank {
        self.givers.get(&subject).copied().unwrap_or(self.lowest)
    }
}

fn disagreement([one, other]: [Rank; 2], [ours, theirs]: [String; 2]) -> String {
    // The message must not depend on the order in which the ranks arrived.
    if other < one {
        return disagreement([other, one], [theirs, ours]);
    }
    format!("ranks disagree: rank {one} has {ours}, but rank {other} has {theirs}")
}

fn together(problem: String) -> String {
    format!("the checkpoint, with what all ranks list: {problem}")
}
