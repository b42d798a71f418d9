//! One parity stripe is the XOR of the data. Two are Reed-Solomon.
//!
//! A stripe that is shorter than the others counts as padded with zeros. Any band of the stripes
//! that starts and ends on a multiple of [`BAND`], or ends where they do, can be rebuilt by itself.

use std::borrow::Cow;

use bytes::Bytes;
use sheaf_net::Buffer;

/// Reed-Solomon mixes bytes within blocks of this size.
pub const BAND: u64 = 64;

/// The shape of a group, or of a band of one.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    pub width: usize,
    pub parity: usize,
    /// Even, if there are two parity stripes.
    pub length: usize,
}

impl Shape {
    /// The parity of `data`.
    pub fn encode(self, data: &[Bytes]) -> Vec<Bytes> {
        if self.parity == 1 {
            return vec![self.xor(data.iter())];
        }
        let data = data.iter().map(|stripe| self.padded(stripe));
        let parity = reed_solomon_simd::encode(self.width, self.parity, data);
        parity.expect("a writer makes only even shapes").into_iter().map(Bytes::from).collect()
    }

    /// The stripe at `target`, from any `width` others with their places.
    pub fn rebuild(self, target: usize, others: &[(usize, Bytes)]) -> Option<Bytes> {
        if self.parity == 1 {
            return Some(self.xor(others.iter().map(|(_, stripe)| stripe)));
        }
        let (data, parity): (Vec<_>, Vec<_>) = others.iter().partition(|(at, _)| *at < self.width);
        let known = data.iter().map(|(at, stripe)| (*at, self.padded(stripe)));
        let recovery = parity.iter().map(|(at, stripe)| (at - self.width, stripe));
        let mut found = reed_solomon_simd::decode(self.width, self.parity, known, recovery).ok()?;
        if target < self.width {
            return found.remove(&target).map(Bytes::from);
        }
        let stripe = |at| {
            let known = data.iter().find(|(other, _)| *other == at).map(|(_, bytes)| bytes.clone());
            known.or_else(|| found.remove(&at).map(Bytes::from))
        };
        let data: Vec<_> = (0..self.width).map(stripe).collect::<Option<_>>()?;
        self.encode(&data).into_iter().nth(target - self.width)
    }

    fn xor<'a>(self, stripes: impl Iterator<Item = &'a Bytes> + Clone) -> Bytes {
        /// Small enough for the sum to stay in the first-level cache.
        const BLOCK: usize = 4096;
        let mut sum = Buffer::new(self.length);
        for (start, block) in (0..).step_by(BLOCK).zip(sum.chunks_mut(BLOCK)) {
            block.fill(0);
            for stripe in stripes.clone() {
                let rest = stripe.get(start..).unwrap_or_default();
                block.iter_mut().zip(rest).for_each(|(sum, byte)| *sum ^= byte);
            }
        }
        sum.freeze()
    }

    fn padded(self, stripe: &[u8]) -> Cow<'_, [u8]> {
        let mut stripe = Cow::from(stripe);
        if stripe.len() < self.length {
            stripe.to_mut().resize(self.length, 0);
        }
        stripe
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_band_of_any_stripe_is_rebuilt_from_any_others(
            data in prop::collection::vec(any::<u8>(), 1..2000),
            width in 1..=8usize,
            parity in 1..=2usize,
            lost in prop::sample::subsequence((0..10usize).collect::<Vec<_>>(), 2).prop_shuffle(),
            blocks in (0..4usize, 1..4usize),
        ) {
            let length = data.len().div_ceil(width).next_multiple_of(2);
            let mut stripes: Vec<_> = data.chunks(length).map(Bytes::copy_from_slice).collect();
            let shape = Shape { width: stripes.len(), parity, length };
            stripes.extend(shape.encode(&stripes));

            let start = blocks.0 % length.div_ceil(64) * 64;
            let end = (start + blocks.1 * 64).min(length);
            let band = |stripe: &Bytes| stripe.slice(start.min(stripe.len())..end.min(stripe.len()));
            let lost: Vec<_> = lost[..parity].iter().map(|index| index % stripes.len()).collect();
            let others = stripes.iter().map(band).enumerate().filter(|(at, _)| !lost.contains(at));
            let others: Vec<_> = others.take(shape.width).collect();

            let shape = Shape { length: end - start, ..shape };
            let (rebuilt, expected) = (shape.rebuild(lost[0], &others).unwrap(), band(&stripes[lost[0]]));
            prop_assert_eq!(&rebuilt[..], &shape.padded(&expected)[..]);
        }
    }
}
