//! Choices drawn from a fuzzer's bytes. When those run out, every choice is zero, which is harmless.
//!
//! Random bytes seldom decode. So hostile values are honest ones with a few numbers changed: nearly
//! all of an encoding is varints, whether they are offsets, lengths, counts or variants.

use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sheaf_core::ByteRange;
use sheaf_core::codec::{decode, encode};
use sheaf_core::extents::Extents;

#[derive(Clone)]
pub struct Choices(Bytes);

impl Choices {
    pub fn new(input: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(input))
    }

    pub fn byte(&mut self) -> u8 {
        self.0.try_get_u8().unwrap_or(0)
    }

    pub fn flip(&mut self) -> bool {
        self.byte() & 1 == 1
    }

    /// A number under `limit`, or zero.
    pub fn below(&mut self, limit: usize) -> usize {
        let high = if limit > 256 { self.byte() } else { 0 };
        usize::from(u16::from_be_bytes([high, self.byte()])) % limit.max(1)
    }

    /// Up to `count` bytes.
    pub fn take(&mut self, count: usize) -> Bytes {
        self.0.split_to(count.min(self.0.len()))
    }

    /// Splits off separate choices, so that how many of them are drawn does not shift later ones.
    pub fn split(&mut self, count: usize) -> Self {
        Self(self.take(count))
    }

    /// A number next to a power of two, and most often one at which some limit lies.
    pub fn edge(&mut self) -> u64 {
        const POWERS: [u32; 12] = [0, 8, 16, 20, 31, 32, 40, 48, 60, 63, 64, 64];
        let power = POWERS.get(self.below(16)).copied().unwrap_or_else(|| self.below(64) as u32);
        1u64.unbounded_shl(power).wrapping_add(self.below(3) as u64).wrapping_sub(1)
    }

    /// Up to `count` ranges, with gaps and lengths of up to `scale`.
    pub fn extents(&mut self, count: usize, scale: usize) -> Extents {
        let mut end = 0;
        let ranges = (0..=self.below(count)).map(|_| {
            let range = ByteRange::at(end + self.below(scale) as u64, 1 + self.below(scale) as u64);
            end = range.end;
            range
        });
        ranges.collect()
    }

    /// Makes up to three changes to an encoding.
    pub fn mangle(&mut self, encoded: &[u8]) -> Vec<u8> {
        let mut words: Vec<_> =
            encoded.split_inclusive(|byte| *byte < 0x80).map(Vec::from).collect();
        for _ in 0..[0, 1, 1, 1, 1, 2, 2, 3][self.below(8)].min(words.len()) {
            let at = self.below(words.len());
            let number: u64 = decode(&words[at]).unwrap_or(0);
            words[at] = match self.below(12) {
                0..5 => encode(&self.edge()),
                5..7 => encode(&number.wrapping_add(self.below(5) as u64).wrapping_sub(2)),
                7 => vec![0],
                8 => encode(&self.byte()),
                9 => words[self.below(words.len())].clone(),
                10 => words[at..]
                    .iter()
                    .take(self.below(16))
                    .chain([&words[at]])
                    .flatten()
                    .copied()
                    .collect(),
                _ => {
                    let count = self.below(8);
                    self.take(count).into()
                }
            };
        }
        words.concat()
    }

    /// A mangled `honest`, if the decoder lets that through, and otherwise the honest one.
    pub fn corrupt<T: Serialize + DeserializeOwned>(&mut self, honest: &T) -> T {
        let encoded = encode(honest);
        let hostile = decode(&self.mangle(&encoded));
        hostile.or_else(|_| decode(&encoded)).expect("an honest value decodes")
    }
}
