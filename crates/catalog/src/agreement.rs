//! Telling that the catalog's members have come to differ.
//!
//! Each member judges a swap by its own database. One in which the head has rotted applies swaps that
//! the others refuse, or the reverse, and from then on it has a history of its own.

use sheaf_format::checked;

use crate::keys::Key;
use crate::{Item, Selector};

/// Why a catalog whose members differ gives no answer.
pub const SPLIT: &str = "its members differ. Once all three run, the damaged one is replaced";

/// What members are compared by. Every change to a file or a run rewrites it.
pub fn compared() -> [Selector; 1] {
    [Key::head().into()]
}

/// Whether `answers`, of which each is from another member, are all the same.
pub fn agree(answers: &[Vec<Item>]) -> bool {
    answers.windows(2).all(|pair| pair[0] == pair[1])
}

/// What counts of the `answers`. A rotten value does not, since no swap depends on it. Two sound ones
/// that differ do: a member that has missed a swap may have rotted to the very version of the others.
pub fn without_rot(mut answers: Vec<Vec<Item>>) -> Vec<Vec<Item>> {
    if answers.iter().flatten().any(|item| checked::unwrap(&item.key, &item.value).is_err()) {
        answers.iter_mut().flatten().for_each(|item| item.value.clear());
    }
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
    fn heads_of_one_version_differ_if_both_are_sound() {
        let head = |value| vec![Item { key: Key::head().0, value, version: Version(5) }];
        let sound = |value: &[u8]| checked::wrap(&Key::head().0, value);
        assert!(!agree(&without_rot(vec![head(sound(b"SH\x02a")), head(sound(b"SH\x02b"))])));
        let mut rotten = sound(b"SH\x02a");
        *rotten.last_mut().unwrap() ^= 1;
        assert!(agree(&without_rot(vec![head(sound(b"SH\x02a")), head(rotten)])));
    }

    #[test]
    fn only_a_difference_that_lasts_is_a_split() {
        assert!(are_split(&answers([5, 4, 5]), &answers([4, 5, 5])));
        assert!(!are_split(&answers([5, 4, 5]), &answers([5, 5, 5])));
        assert!(!are_split(&answers([5, 4, 5]), &answers([6, 7, 5])));
    }
}
