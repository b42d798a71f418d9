//! The generations through which the catalog's log has come.
//!
//! Nonces tell two histories apart only for as long as the log keeps them. But a copy of a cluster
//! begins a generation of its own when it starts, and that is remembered however much it goes on to save.

use serde::{Deserialize, Serialize};

use crate::catalog_log::LogPosition;
use crate::codec::at_most;

/// How many generations are remembered. Each start of a whole cluster begins one.
pub const KEPT_GENERATIONS: usize = 64;

/// Each of the latest generations that a log has left, with the index of its last change, the oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(
    #[serde(deserialize_with = "at_most::<KEPT_GENERATIONS, _, _>")] pub Vec<(u64, u64)>,
);

impl Ancestry {
    /// Notes that the log goes on in another generation after `last`.
    pub fn leave(&mut self, last: LogPosition) {
        self.0.push((last.generation, last.index));
        self.0.drain(..self.0.len().saturating_sub(KEPT_GENERATIONS));
    }

    /// Whether a log that is now in the generation `current` is known never to have been at `position`.
    pub fn rules_out(&self, current: u64, position: LogPosition) -> bool {
        let Some((oldest, _)) = self.0.first() else { return false };
        let has_it = |(it, end): &(u64, u64)| *it == position.generation && position.index <= *end;
        position.index > 0
            && (*oldest..current).contains(&position.generation)
            && !self.0.iter().any(has_it)
    }

    /// Whether `generation` is before all that are remembered, and some have been dropped. Nothing then shows
    /// that the log has come through it.
    pub fn has_forgotten(&self, generation: u64) -> bool {
        self.0.len() == KEPT_GENERATIONS && generation < self.0[0].0
    }

    /// The earliest of these generations that has the change with this `index`.
    pub fn generation_with(&self, index: u64) -> Option<u64> {
        self.0.iter().find(|(_, end)| index <= *end).map(|(generation, _)| *generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_in_another_generation_or_past_the_end_of_one_is_a_fork() {
        let ancestry = Ancestry(vec![(10, 5), (20, 9)]);
        let is_fork =
            |generation, index| ancestry.rules_out(30, LogPosition { generation, index, nonce: 0 });
        assert!(is_fork(10, 6) && is_fork(15, 7) && is_fork(25, 10));
        assert!(!is_fork(10, 5) && !is_fork(20, 6));
        // Nothing is known of these.
        assert!(!is_fork(5, 3) && !is_fork(30, 12));
    }
}
