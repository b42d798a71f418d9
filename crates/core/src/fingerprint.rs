//! Telling whether two lists of pieces cover the same bytes, without comparing them.
//!
//! A range counts as the fraction `(key + end) / (key + start)`, and a list as the product of its
//! ranges, modulo a prime. Where one range ends and the next begins, the two factors cancel. So the
//! product does not depend on the order of the pieces, on where they were cut, or on who holds
//! them, but only on how often each byte is covered.
//!
//! **The bound.** Take two lists that differ in that, with `n` pieces between them. Cleared of
//! their denominators, their products are two different polynomials in the key, of degree `n`. Those
//! agree for at most `n` of the 2^126 keys. So under a random key, lists have one fingerprint by a
//! chance of at most `n / 2^126`, however they were crafted: 2^-96 for a billion pieces.
//!
//! Fingerprints are stored in manifests, so this arithmetic must never change.

use serde::{Deserialize, Serialize};

use crate::ByteRange;

/// The modulus. It is one less than a power of two, so reducing takes a shift and an addition.
const PRIME: u128 = (1 << 127) - 1;

/// What fingerprints are taken under. It must be drawn at random, since whoever knows it before
/// choosing the pieces can make lists collide.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FingerprintKey(pub [u8; 16]);

impl FingerprintKey {
    /// A key made of two draws from `random`.
    pub fn draw(random: impl Fn() -> u64) -> Self {
        Self((u128::from(random()) << 64 | u128::from(random())).to_le_bytes())
    }

    /// The fingerprint of these `ranges`.
    pub fn fingerprint(self, ranges: impl IntoIterator<Item = ByteRange>) -> Fingerprint {
        // From 1 to 2^126, so that no offset can make a factor zero, which would hide all others.
        let point = (u128::from_le_bytes(self.0) >> 2) + 1;
        let mut ends = 1;
        let mut starts = 1;
        ranges.into_iter().for_each(|range| {
            ends = multiply_roughly(ends, point + u128::from(range.end));
            starts = multiply_roughly(starts, point + u128::from(range.start));
        });
        let (ends, starts) = (reduce(ends), reduce(starts));
        Fingerprint { key: self, product: multiply(ends, invert(starts)).to_le_bytes() }
    }
}

/// Stands for some bytes of a file, each as often as it is covered.
///
/// It carries its key, so fingerprints that were taken under different keys are never equal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    /// What it was taken under. A list is compared with it by taking another under the same key.
    pub key: FingerprintKey,
    /// The product, in little-endian order.
    pub product: [u8; 16],
}

impl Fingerprint {
    /// The fingerprint of all these lists together. There is none if there is no list, or if their
    /// keys differ.
    pub fn of_all(lists: impl IntoIterator<Item = Self>) -> Option<Self> {
        let mut lists = lists.into_iter();
        let first = lists.next()?;
        lists.try_fold(first, |all, one| {
            let product = multiply(all.value(), one.value()).to_le_bytes();
            (one.key == all.key).then_some(Self { key: all.key, product })
        })
    }

    /// It may have come from a disk or the network, so it is not trusted to be below the prime.
    fn value(&self) -> u128 {
        reduce(u128::from_le_bytes(self.product))
    }
}

/// `value` modulo the prime.
fn reduce(value: u128) -> u128 {
    let folded = (value & PRIME) + (value >> 127);
    if folded >= PRIME { folded - PRIME } else { folded }
}

/// The product modulo the prime, of two numbers below 2^127.
fn multiply(a: u128, b: u128) -> u128 {
    reduce(multiply_roughly(a, b))
}

/// As [`multiply`], but the result may be the prime itself, in place of zero. That takes no comparison.
#[inline(always)]
fn multiply_roughly(a: u128, b: u128) -> u128 {
    let halves = |value: u128| (u128::from((value >> 64) as u64), u128::from(value as u64));
    let (a_high, a_low) = halves(a);
    let (b_high, b_low) = halves(b);
    let middle = a_high * b_low + a_low * b_high;
    let (low, carry) = (a_low * b_low).overflowing_add(middle << 64);
    let high = a_high * b_high + (middle >> 64) + u128::from(carry);
    // The whole product is `high * 2^128 + low`, and 2^127 counts as one.
    let folded = (high << 1 | low >> 127) + (low & PRIME);
    (folded & PRIME) + (folded >> 127)
}

/// One over `value`, which by Fermat's little theorem is `value` to the power of the prime less two.
fn invert(value: u128) -> u128 {
    (0..127).rev().fold(1, |power, bit| {
        let squared = multiply(power, power);
        if (PRIME - 2) >> bit & 1 == 1 { multiply(squared, value) } else { squared }
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::KEY;

    fn under(key: FingerprintKey, ranges: &[(u64, u64)]) -> Fingerprint {
        key.fingerprint(ranges.iter().map(|&(start, end)| ByteRange::new(start, end)))
    }

    fn of(ranges: &[(u64, u64)]) -> Fingerprint {
        under(KEY, ranges)
    }

    #[test]
    fn it_depends_only_on_how_often_each_byte_is_covered() {
        assert_eq!(of(&[(7, 9), (0, 3), (3, 7)]), of(&[(0, 9)]));
        assert_eq!(
            Fingerprint::of_all([of(&[(7, 9), (0, 3)]), of(&[(3, 7)])]),
            Some(of(&[(0, 9)]))
        );
        assert_ne!(of(&[(0, 3), (4, 9)]), of(&[(0, 9)]));
        // As many bytes as the file has, with one twice and one not at all.
        assert_ne!(of(&[(0, 4), (3, 8)]), of(&[(0, 9)]));
        assert_ne!(of(&[(0, 9), (0, 9)]), of(&[(0, 9)]));
    }

    #[test]
    fn lists_that_were_made_to_collide_under_one_key_differ_under_another() {
        // Under the least key, these are 2/1 and 6/3.
        let least = FingerprintKey([0; 16]);
        assert_eq!(under(least, &[(0, 1)]), under(least, &[(2, 5)]));
        assert_ne!(of(&[(0, 1)]), of(&[(2, 5)]));
    }

    #[test]
    fn fingerprints_under_different_keys_are_neither_equal_nor_combined() {
        let other = under(FingerprintKey([0; 16]), &[]);
        assert_ne!(of(&[]), other);
        assert_eq!(Fingerprint::of_all([of(&[]), other]), None);
    }

    /// The expected value was worked out apart, with integers of unlimited size.
    #[test]
    fn the_arithmetic_is_the_one_that_stored_checkpoints_have() {
        assert_eq!(of(&[(4096, 1 << 40)]).value(), 82776536831331933452988558980504249848);
    }

    proptest! {
        #[test]
        fn multiplying_is_repeated_doubling(a in factor(), b in factor()) {
            let doubled = (0..127).rev().fold(0, |sum, bit| {
                (sum * 2 % PRIME + a * (b >> bit & 1)) % PRIME
            });
            prop_assert_eq!(multiply(a, b), doubled);
        }
    }

    /// Carries are lost, if anywhere, near the ends of the range and of a word.
    fn factor() -> impl Strategy<Value = u128> {
        prop_oneof![0..PRIME, 0..4u128, PRIME - 4..=PRIME, (1u128 << 64) - 4..(1 << 64) + 4]
    }
}
