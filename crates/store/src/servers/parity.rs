//! Parity as RAID 6 has it. P is the XOR of the data stripes. Q, if there is a second parity stripe,
//! is the sum of 2^i times data stripe i, in the field GF(2^8).
//!
//! A stripe that is shorter than the others counts as padded with zeros. Each byte of parity depends
//! only on the bytes at the same offset, so any range of a stripe can be rebuilt by itself.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use multiversion::multiversion;
use sheaf_core::codec::checksum;
use sheaf_core::image::{Group, Stripe};
use sheaf_core::memory::NoMemory;
use sheaf_net::Buffer;

/// Small enough for a block of one stripe, of P and of Q to stay in the second-level cache. The CRC reads
/// a block as four streams, and in a smaller one each ends before the processor has begun to fetch ahead.
const BLOCK: usize = 32 << 10;

/// How much of a stripe is filled before it is summed. That stays in the second-level cache.
const STRETCH: usize = 128 << 10;

/// A stripe and its checksum, which serves both the index and the transport.
#[derive(Clone, PartialEq)]
pub struct ChecksummedStripe {
    pub bytes: Bytes,
    pub checksum: u32,
}

impl ChecksummedStripe {
    pub fn new(bytes: Bytes) -> Self {
        Self { checksum: checksum(&bytes), bytes }
    }
}

/// The shape of a group, or of the same range of each of its stripes.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    pub width: usize,
    pub parity: usize,
    pub length: usize,
}

impl Shape {
    /// The group of this shape that has `length` bytes of data in these `stripes`.
    pub fn group(self, length: usize, stripes: Vec<Stripe>) -> Group {
        Group { length: length as u32, stripe_length: self.length as u32, stripes }
    }

    /// The stripes of `data`, and then their parity. A group is larger than a core's cache, so
    /// parity and checksums are made in one pass.
    pub fn complete(self, mut data: Vec<Bytes>) -> Result<Vec<ChecksummedStripe>, NoMemory> {
        let mut digests = vec![Digest::new(CrcAlgorithm::Crc32Iscsi); self.width + self.parity];
        let visit = |stripe: usize, block: &[u8]| digests[stripe].update(block);
        let (p, q) = self.encode(&data, self.parity == 2, visit)?;
        data.extend([p].into_iter().chain(q).map(Buffer::freeze));
        let with_checksum = |(bytes, digest): (_, Digest)| ChecksummedStripe {
            bytes,
            checksum: digest.finalize() as u32,
        };
        Ok(data.into_iter().zip(digests).map(with_checksum).collect())
    }

    /// The stripe at `target`, from any `width` others with their places.
    pub fn rebuild(self, target: usize, others: &[(usize, Bytes)]) -> Result<Bytes, NoMemory> {
        let stripe = |at| others.iter().find(|(other, _)| *other == at).map(|(_, bytes)| bytes);
        let (p_at, q_at) = (self.width, self.width + 1);
        let unread = (0..q_at).find(|at| *at != target && stripe(*at).is_none()).unwrap_or(q_at);
        let data: Vec<_> = (0..p_at).map(|at| stripe(at).cloned().unwrap_or_default()).collect();

        // Once the known stripes are subtracted from P and Q, the rest is due to the two unknown ones.
        let (mut p, q) = self.encode(&data, unread != q_at, |_, _| ())?;
        stripe(p_at).inspect(|stored| add(&mut p, stored));
        let Some(mut q) = q else { return Ok(p.freeze()) };
        stripe(q_at).inspect(|stored| add(&mut q, stored));

        // Cramer's rule, for two equations in those two stripes.
        let ([a, b], [c, d]) = (self.weights(target), self.weights(unread));
        let inverse = power(multiply(a, d) ^ multiply(b, c), 254);
        let [of_p, of_q] = [d, c].map(|weight| products(multiply(weight, inverse)));
        for (p, q) in p.iter_mut().zip(&*q) {
            *p = of_p[usize::from(*p)] ^ of_q[usize::from(*q)];
        }
        Ok(p.freeze())
    }

    /// The factors of the stripe at `index` in the equations of P and of Q.
    fn weights(self, index: usize) -> [u8; 2] {
        match index.checked_sub(self.width) {
            None => [1, power(2, index)],
            Some(0) => [1, 0],
            Some(_) => [0, 1],
        }
    }

    /// P, and Q if it is wanted. Shows `visit` each stripe's number with each of its blocks, in
    /// order, while that block is in the cache.
    fn encode(
        self,
        data: &[Bytes],
        wants_q: bool,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(Buffer, Option<Buffer>), NoMemory> {
        let mut p = Buffer::new(self.length)?;
        let mut q = wants_q.then(|| Buffer::new(self.length)).transpose()?;
        let mut q_blocks = q.iter_mut().flat_map(|q| q.chunks_mut(BLOCK));
        for (index, p) in p.chunks_mut(BLOCK).enumerate() {
            let mut q = q_blocks.next();
            p.fill(0);
            q.iter_mut().for_each(|q| q.fill(0));
            for (number, stripe) in data.iter().enumerate().rev() {
                let block = stripe.chunks(BLOCK).nth(index).unwrap_or_default();
                visit(number, block);
                match &mut q {
                    Some(q) => add_to_both(p, q, block),
                    None => add(p, block),
                }
            }
            visit(self.width, p);
            q.inspect(|q| visit(self.width + 1, q));
        }
        Ok((p, q))
    }
}

/// The parity of a group whose data stripes are made one at a time, the last first.
pub struct RunningParity {
    p: Buffer,
    q: Option<Buffer>,
}

impl RunningParity {
    pub fn new(shape: Shape) -> Result<Self, NoMemory> {
        let zeros = || {
            let mut buffer = Buffer::new(shape.length)?;
            buffer.fill(0);
            Ok(buffer)
        };
        Ok(Self { p: zeros()?, q: (shape.parity == 2).then(zeros).transpose()? })
    }

    /// Makes the next stripe, and adds it. `fill` gives its bytes from some position on. Only the first to be
    /// added may be short, since Q is not doubled beyond a stripe's end.
    pub fn add<E: From<NoMemory>>(
        &mut self,
        length: usize,
        fill: impl Fn(usize, &mut [u8]) -> Result<(), E>,
    ) -> Result<ChecksummedStripe, E> {
        let mut stripe = Buffer::new(length)?;
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        for (index, stretch) in stripe.chunks_mut(STRETCH).enumerate() {
            let start = index * STRETCH;
            let range = start..start + stretch.len();
            fill(start, stretch)?;
            digest.update(stretch);
            match &mut self.q {
                Some(q) => add_to_both(&mut self.p[range.clone()], &mut q[range], stretch),
                None => add(&mut self.p[range], stretch),
            }
        }
        Ok(ChecksummedStripe { bytes: stripe.freeze(), checksum: digest.finalize() as u32 })
    }

    /// P, and then Q if there is one.
    pub fn finish(self) -> Vec<ChecksummedStripe> {
        let parity = [self.p].into_iter().chain(self.q);
        parity.map(Buffer::freeze).map(ChecksummedStripe::new).collect()
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn add(sum: &mut [u8], block: &[u8]) {
    sum.iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
}

/// One step of Horner's rule for Q, so the stripes must come last first.
#[multiversion(targets("x86_64+avx2"))]
fn add_to_both(p: &mut [u8], q: &mut [u8], block: &[u8]) {
    let (q, padding) = q.split_at_mut(block.len());
    for ((p, q), byte) in p.iter_mut().zip(q).zip(block) {
        (*p, *q) = (*p ^ byte, double(*q) ^ byte);
    }
    padding.iter_mut().for_each(|q| *q = double(*q));
}

/// Modulo x^8 + x^4 + x^3 + x^2 + 1. It has no branch, so that loops over it are vectorised.
#[inline(always)]
fn double(byte: u8) -> u8 {
    (byte << 1) ^ ((byte.cast_signed() >> 7).cast_unsigned() & 0x1d)
}

fn multiply(a: u8, b: u8) -> u8 {
    (0..8).rev().fold(0, |product, bit| double(product) ^ (a * ((b >> bit) & 1)))
}

fn power(base: u8, exponent: usize) -> u8 {
    (0..exponent).fold(1, |product, _| multiply(product, base))
}

/// Every byte times `factor`.
fn products(factor: u8) -> [u8; 256] {
    std::array::from_fn(|byte| multiply(factor, byte as u8))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn checksums_made_along_with_parity_are_those_of_the_whole_stripes() {
        let data: Bytes = (0..120_001).map(|n| sheaf_core::codec::scramble(n) as u8).collect();
        let stripes: Vec<_> = data.chunks(50_000).map(Bytes::copy_from_slice).collect();
        for parity in 1..=2 {
            let group =
                Shape { width: 3, parity, length: 50_000 }.complete(stripes.clone()).unwrap();
            assert!(group.iter().all(|stripe| stripe.checksum == checksum(&stripe.bytes)));
            let sum_at =
                |at| group[..4].iter().filter_map(|s| s.bytes.get(at)).fold(0, |a, b| a ^ b);
            assert!(group.len() == 3 + parity && (0..50_000).all(|at: usize| sum_at(at) == 0));
        }
    }

    /// Parity is stored, so it must never change. The checksums come from another program, which
    /// follows the definition in docs/formats.md with tables of logarithms.
    #[test]
    fn double_parity_is_what_it_has_always_been() {
        let data: Bytes = (0..140_001u64).map(|n| (n * n / 7) as u8).collect();
        let stripes: Vec<_> = data.chunks(9000).map(Bytes::copy_from_slice).collect();
        let group = Shape { width: 16, parity: 2, length: 9000 }.complete(stripes).unwrap();
        assert_eq!([group[16].checksum, group[17].checksum], [3_232_746_816, 3_799_426_268]);
    }

    #[test]
    fn a_group_that_is_made_a_stripe_at_a_time_is_the_same() {
        let data: Bytes = (0..700_001).map(|n| sheaf_core::codec::scramble(n) as u8).collect();
        let stripes: Vec<_> = data.chunks(300_000).map(Bytes::copy_from_slice).collect();
        for parity in 1..=2 {
            let shape = Shape { width: 3, parity, length: 300_000 };
            let mut running = RunningParity::new(shape).unwrap();
            let mut group = Vec::new();
            for stripe in stripes.iter().rev() {
                let fill = |at: usize, into: &mut [u8]| {
                    into.copy_from_slice(&stripe[at..][..into.len()]);
                    Ok::<_, NoMemory>(())
                };
                group.insert(0, running.add(stripe.len(), fill).unwrap());
            }
            group.extend(running.finish());
            assert!(group == shape.complete(stripes.clone()).unwrap());
        }
    }

    #[test]
    fn any_two_stripes_of_the_widest_group_are_rebuilt() {
        let data: Bytes = (0..140_001).map(|n| sheaf_core::codec::scramble(n) as u8).collect();
        let shape = Shape { width: 16, parity: 2, length: 9000 };
        let group =
            shape.complete(data.chunks(9000).map(Bytes::copy_from_slice).collect()).unwrap();
        for (target, other) in (0..18).flat_map(|a| (0..18).map(move |b| (a, b))) {
            let others = (0..18).filter(|at| ![target, other].contains(at)).take(16);
            let others: Vec<_> = others.map(|at| (at, group[at].bytes.clone())).collect();
            assert!(shape.rebuild(target, &others).unwrap().starts_with(&group[target].bytes));
        }
    }

    #[test]
    fn every_byte_but_zero_has_an_inverse() {
        assert!((1..=255).all(|byte| multiply(byte, power(byte, 254)) == 1));
    }

    #[test]
    fn a_group_of_one_stripe_is_a_mirror() {
        let group =
            Shape { width: 1, parity: 2, length: 4 }.complete(vec![Bytes::from("abc")]).unwrap();
        assert!(group[1..].iter().all(|parity| parity.bytes == "abc\0"));
    }

    proptest! {
        #[test]
        fn any_range_of_any_stripe_is_rebuilt_from_any_others(
            data in prop::collection::vec(any::<u8>(), 1..2000),
            width in 1..=16usize,
            parity in 1..=2usize,
            lost in prop::sample::subsequence((0..18usize).collect::<Vec<_>>(), 2).prop_shuffle(),
            (start, range_length) in (0..2000usize, 1..200usize),
        ) {
            let length = data.len().div_ceil(width).next_multiple_of(2);
            let stripes: Vec<_> = data.chunks(length).map(Bytes::copy_from_slice).collect();
            let shape = Shape { width: stripes.len(), parity, length };
            let stripes: Vec<_> = shape.complete(stripes).unwrap().into_iter().map(|one| one.bytes).collect();

            let start = start % length;
            let end = (start + range_length).min(length);
            let cut = |stripe: &Bytes| stripe.slice(start.min(stripe.len())..end.min(stripe.len()));
            let lost: Vec<_> = lost[..parity].iter().map(|index| index % stripes.len()).collect();
            let others = stripes.iter().map(cut).enumerate().filter(|(at, _)| !lost.contains(at));
            let others: Vec<_> = others.take(shape.width).collect();

            let shape = Shape { length: end - start, ..shape };
            let mut expected = cut(&stripes[lost[0]]).to_vec();
            expected.resize(shape.length, 0);
            prop_assert_eq!(shape.rebuild(lost[0], &others).unwrap(), expected);
        }
    }
}
