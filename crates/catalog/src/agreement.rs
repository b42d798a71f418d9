//! Telling that the catalog's members have come to differ.
//!
//! Each member judges a swap by its own database. One in which the head has rotted applies swaps that
//! the others refuse, or the reverse, and from then on it has a history of its own.

use crate::keys::Key;
use crate::{Item, Selector};

/// What members are compared by. Every change to a file or a run rewrites it.
pub fn compared() -> [Selector; 1] {
    [Key::head().into()]
}

/// Whether `answers`, of which each is from another member, are all the same.
pub fn agree(answers: &[Vec<Item>]) -> bool {
    answers.windows(2).all(|pair| pair[0] == pair[1])
}

/// The `answers` without their values, on which no swap depends.
pub fn versions_in(mut answers: Vec<Vec<Item>>) -> Vec<Vec<Item>> {
    answers.iter_mut().flatten().for_each(|item| item.value.clear());
    answers
}

/// Whether two members differ, by their answers to a `first` read and a `second` after it.
///
/// A swap may come between two members' answers. But no version recurs, so an answer that is given
/// in both rounds was true in the moment between them, and two that differ cannot both have been.
pub fn are_split(first: &[Vec<Item>], second: &[Vec<Item>]) -> bool {
    let lasting = Vec::from_iter(first.iter().filter(|answer| second.contains(answer)).cloned());
    !agree(&lasting)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Version;

    fn answers(versions: [u64; 3]) -> [Vec<Item>; 3] {
        let head = |version| Item { key: Key::head().0, value: Vec::new(), version };
        versions.map(|version| vec![head(Version(version))])
    }

    #[test]
    fn only_a_difference_that_lasts_is_a_split() {
        assert!(are_split(&answers([5, 4, 5]), &answers([4, 5, 5])));
        assert!(!are_split(&answers([5, 4, 5]), &answers([5, 5, 5])));
        assert!(!are_split(&answers([5, 4, 5]), &answers([6, 7, 5])));
    }
}
