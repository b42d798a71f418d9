//! One parity stripe is the XOR of the data. Two are Reed-Solomon.
//!
//! A stripe that is shorter than the others counts as padded with zeros. Any band of the stripes
//! that starts and ends on a multiple of [`BAND`], or ends where they do, can be rebuilt by itself.

use std::borrow::Cow;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use sheaf_core::codec::checksum;
use sheaf_net::Buffer;

/// Reed-Solomon mixes bytes within blocks of this size.
pub const BAND: u64 = 64;

/// A stripe and its checksum, which serves both the index and the transport.
#[derive(Clone)]
pub struct Summed {
    pub bytes: Bytes,
    pub checksum: u32,
}

impl Summed {
    pub fn new(bytes: Bytes) -> Self {
        Self { checksum: checksum(&bytes), bytes }
    }
}

/// The shape of a group, or of a band of one.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    pub width: usize,
    pub parity: usize,
    /// Even, if there are two parity stripes.
    pub length: usize,
}

impl Shape {
    /// The stripes of `data`, and then their parity. A group is larger than a core's cache, so
    /// with one parity stripe the checksums are made in the same pass.
    pub fn complete(self, data: Vec<Bytes>) -> Vec<Summed> {
        if self.parity != 1 {
            let parity = self.reed_solomon(&data);
            return data.into_iter().chain(parity).map(Summed::new).collect();
        }
        let mut digests = vec![Digest::new(CrcAlgorithm::Crc32Iscsi); data.len()];
        let parity = self.xor(data.iter(), |stripe, block| digests[stripe].update(block));
        let checksums = digests.iter().map(|digest| digest.finalize() as u32);
        let data = data.into_iter().zip(checksums);
        data.map(|(bytes, checksum)| Summed { bytes, checksum })
            .chain([Summed::new(parity)])
            .collect()
    }

    fn reed_solomon(self, data: &[Bytes]) -> Vec<Bytes> {
        let data = data.iter().map(|stripe| self.padded(stripe));
        let parity = reed_solomon_simd::encode(self.width, self.parity, data);
        parity.expect("a writer makes only even shapes").into_iter().map(Bytes::from).collect()
    }

    /// The stripe at `target`, from any `width` others with their places.
    pub fn rebuild(self, target: usize, others: &[(usize, Bytes)]) -> Option<Bytes> {
        if self.parity == 1 {
            return Some(self.xor(others.iter().map(|(_, stripe)| stripe), |_, _| ()));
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
        self.reed_solomon(&data).into_iter().nth(target - self.width)
    }

    /// Shows `visit` each stripe's number with each of its blocks, in order, as it is added.
    fn xor<'a>(
        self,
        stripes: impl Iterator<Item = &'a Bytes> + Clone,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Bytes {
        /// Small enough for a block and its sum to stay in the first-level cache.
        const BLOCK: usize = 16 << 10;
        let mut sum = Buffer::new(self.length);
        for (index, total) in sum.chunks_mut(BLOCK).enumerate() {
            total.fill(0);
            for (number, stripe) in stripes.clone().enumerate() {
                let Some(block) = stripe.chunks(BLOCK).nth(index) else { continue };
                visit(number, block);
                total.iter_mut().zip(block).for_each(|(total, byte)| *total ^= byte);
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

    #[test]
    fn checksums_made_along_with_parity_are_those_of_the_whole_stripes() {
        let data: Bytes = (0..120_001).map(|n| sheaf_core::codec::scramble(n) as u8).collect();
        let stripes: Vec<_> = data.chunks(50_000).map(Bytes::copy_from_slice).collect();
        let group = Shape { width: 3, parity: 1, length: 50_000 }.complete(stripes);
        assert!(group.iter().all(|stripe| stripe.checksum == checksum(&stripe.bytes)));
        let sum_at = |at| group.iter().filter_map(|one| one.bytes.get(at)).fold(0, |a, b| a ^ b);
        assert!(group.len() == 4 && (0..50_000).all(|at: usize| sum_at(at) == 0));
    }

    /// Parity is stored, so a new version of the library that computes it must give the same bytes.
    #[test]
    fn double_parity_is_what_it_has_always_been() {
        let data: Bytes = (0..1000).map(|n| sheaf_core::codec::scramble(n) as u8).collect();
        let stripes: Vec<_> = data.chunks(130).map(Bytes::copy_from_slice).collect();
        let group = Shape { width: 8, parity: 2, length: 130 }.complete(stripes);
        assert_eq!([group[8].checksum, group[9].checksum], [3_966_848_484, 2_372_395_228]);
    }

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
            let stripes: Vec<_> = data.chunks(length).map(Bytes::copy_from_slice).collect();
            let shape = Shape { width: stripes.len(), parity, length };
            let stripes: Vec<_> = shape.complete(stripes).into_iter().map(|one| one.bytes).collect();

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
