//! Pieces and their content, both made from a seed so that the checker can make them again.
//!
//! Every save has a seed of its own, and content depends on that and on the offset. So a byte
//! shows if it is stale, misplaced, or from an attempt that failed. Every save declares the file's
//! first eight bytes, and every rank of a load reads them: they are the save's *signature*.

use std::ops::RangeInclusive;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::scramble;
use sheaf_core::{Piece, Rank};

pub const SIGNATURE: Piece = Piece { offset: 0, length: 8 };
const KIB: u64 = 1 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pattern {
    /// Everything, in pieces of 4 to 64 KiB.
    Scattered,
    /// Everything, in pieces that span stripes.
    Blocks,
    /// About three fifths.
    Holes,
    /// About a fiftieth.
    Sprinkled,
    /// One stretch.
    Patch,
    /// Pieces of at most 16 bytes, in one stretch.
    Tiny,
    /// The signature alone.
    SignatureOnly,
}

impl Pattern {
    pub const ALL: [Self; 7] = [
        Self::Scattered,
        Self::Blocks,
        Self::Holes,
        Self::Sprinkled,
        Self::Patch,
        Self::Tiny,
        Self::SignatureOnly,
    ];

    pub fn is_whole(self) -> bool {
        matches!(self, Self::Scattered | Self::Blocks)
    }

    /// How much of `span` it reaches over, its pieces' lengths, and the longest gap between them.
    fn measures(self, span: u64) -> (u64, RangeInclusive<u64>, u64) {
        match self {
            Self::Scattered => (span, 4 * KIB..=64 * KIB, 0),
            Self::Blocks => (span, 256 * KIB..=3072 * KIB, 0),
            Self::Holes => (span, 1..=96 * KIB, 64 * KIB),
            Self::Sprinkled => (span, 1..=4 * KIB, 200 * KIB),
            Self::Patch => (span / 3, 64 * KIB..=512 * KIB, 0),
            Self::Tiny => (span.min(256 * KIB), 0..=16, 4),
            Self::SignatureOnly => (0, 1..=1, 0),
        }
    }
}

/// The pieces of all the ranks of one call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub pattern: Pattern,
    /// No piece reaches past this.
    pub span: u64,
    pub seed: u64,
}

impl Layout {
    /// Every piece but the signature, in file order, with a number that decides whose it is.
    fn walk(self) -> impl Iterator<Item = (Piece, f64)> {
        let (mut random, room) = (Rng::with_seed(self.seed), self.span - SIGNATURE.length);
        let (reach, lengths, gap) = self.pattern.measures(room);
        let mut offset = SIGNATURE.length + random.u64(..=room - reach);
        // The higher it is, the more the first ranks hold, until some have nothing.
        let (end, skew) = (offset + reach, random.i32(1..=3));
        std::iter::from_fn(move || {
            let left = end.checked_sub(offset).filter(|left| *left > 0)?;
            let piece = Piece { offset, length: random.u64(lengths.clone()).min(left) };
            offset += piece.length + random.u64(..=gap);
            Some((piece, random.f64().powi(skew)))
        })
    }

    fn share(self, rank: Rank, size: u32) -> Vec<Piece> {
        let is_own = |(_, owner): &(Piece, f64)| (owner * f64::from(size)) as u32 == rank.0;
        let mut pieces: Vec<_> = self.walk().filter(is_own).map(|(piece, _)| piece).collect();
        Rng::with_seed(self.seed).shuffle(&mut pieces);
        pieces
    }

    /// What `rank` of `size` saves.
    pub fn to_save(self, rank: Rank, size: u32) -> Vec<Piece> {
        let mut pieces = self.share(rank, size);
        pieces.extend((rank == Rank(0)).then_some(SIGNATURE));
        pieces
    }

    /// What `rank` of `size` loads: the signature first, and one piece twice.
    pub fn to_load(self, rank: Rank, size: u32) -> Vec<Piece> {
        let share = self.share(rank, size);
        [SIGNATURE].iter().chain(&share).chain(share.first()).copied().collect()
    }

    /// Makes `image` what it is after a save of this layout.
    pub fn apply(self, image: &mut Vec<u8>) {
        image.resize(self.span as usize, 0);
        for Piece { offset, length } in self.walk().map(|(piece, _)| piece).chain([SIGNATURE]) {
            self.fill(offset, &mut image[offset as usize..][..length as usize]);
        }
    }

    pub fn signature(self) -> u64 {
        self.word(0)
    }

    fn word(self, index: u64) -> u64 {
        scramble(self.seed.wrapping_add(index))
    }

    /// The content from `offset` on.
    pub fn fill(self, offset: u64, bytes: &mut [u8]) {
        let lead = (offset % 8) as usize;
        let (head, rest) = bytes.split_at_mut(bytes.len().min(8 - lead));
        head.copy_from_slice(&self.word(offset / 8).to_le_bytes()[lead..][..head.len()]);
        for (index, chunk) in (offset / 8 + 1..).zip(rest.chunks_mut(8)) {
            chunk.copy_from_slice(&self.word(index).to_le_bytes()[..chunk.len()]);
        }
    }
}
