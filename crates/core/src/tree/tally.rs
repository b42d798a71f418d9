//! What the ranks of a command have found, in a form that merges on its way up the tree.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Its size follows its keys, and not the ranks. The order in which tallies merge makes no difference.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tally {
    /// Numbers that add up, modulo 2^128.
    pub sums: BTreeMap<u32, u128>,
    /// Findings, each with its rank among those of the same key. Only the least stays.
    pub least: BTreeMap<u32, (u64, Vec<u8>)>,
}

impl Tally {
    /// What two sets of ranks have found together.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        for (key, number) in other.sums {
            let sum = self.sums.entry(key).or_default();
            *sum = sum.wrapping_add(number);
        }
        for (key, finding) in other.least {
            let known = self.least.remove(&key);
            self.least.extend(known.into_iter().chain([finding]).min().map(|least| (key, least)));
        }
        self
    }
}
