//! Telling whether two lists of pieces cover the same bytes, without comparing them.
//!
//! A range counts as `hash(end) - hash(start)`, and a list as the sum of its ranges. Where one range
//! ends and the next begins, the two hashes cancel. So the sum does not depend on the order of the
//! pieces, on where they were cut, or on who holds them, but only on how often each byte is covered.
//!
//! Fingerprints are stored in manifests, so the hash must never change.

use std::iter::Sum;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::ByteRange;

/// Stands for some bytes of a file, each as often as it is covered. The default is none.
///
/// Lists that differ have the same fingerprint by a chance of about one in 2^128.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Fingerprint(pub [u8; 16]);

impl Fingerprint {
    /// The fingerprint of one range.
    pub fn of(range: ByteRange) -> Self {
        let hash = |offset: u64| xxh3_128(&offset.to_le_bytes());
        Self(hash(range.end).wrapping_sub(hash(range.start)).to_le_bytes())
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        Self(all.fold(0, |sum, one| u128::from_le_bytes(one.0).wrapping_add(sum)).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(ranges: &[(u64, u64)]) -> Fingerprint {
        ranges.iter().map(|&(start, end)| Fingerprint::of(ByteRange::new(start, end))).sum()
    }

    #[test]
    fn it_depends_only_on_how_often_each_byte_is_covered() {
        assert_eq!(of(&[(7, 9), (0, 3), (3, 7)]), of(&[(0, 9)]));
        assert_ne!(of(&[(0, 3), (4, 9)]), of(&[(0, 9)]));
        // As many bytes as the file has, with one twice and one not at all.
        assert_ne!(of(&[(0, 4), (3, 8)]), of(&[(0, 9)]));
        assert_ne!(of(&[(0, 9), (0, 9)]), of(&[(0, 9)]));
    }

    #[test]
    fn the_hash_is_the_one_that_stored_checkpoints_have() {
        assert_eq!(
            u128::from_le_bytes(of(&[(4096, 1 << 40)]).0),
            25005949269938379380607950849346912172
        );
    }
}
