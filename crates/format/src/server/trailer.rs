//! Where an object's bytes are, and what they should be.

use std::collections::BTreeMap;

use sheaf_core::codec::{RunningSums, carry_on};
use sheaf_core::{Boot, ByteRange, ObjectId};

use super::{Unreadable, record};

/// The sizes of things, in bytes. Each is a multiple of the alignment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Geometry {
    /// The disk's unit.
    pub alignment: u64,
    /// The least that can be checked, and so read.
    pub block: u64,
    /// The distance between slots.
    pub stripe: u64,
}

impl Geometry {
    /// The most stripes that an object has.
    pub const MAX_SLOTS: u64 = 1 << 16;

    /// Sixteen blocks to a stripe, unless those would be hardly larger than their checksums.
    pub fn new(stripe: u64, alignment: u64) -> Option<Self> {
        let block = (stripe / 16).max(16).next_multiple_of(alignment);
        (stripe > 0 && stripe.is_multiple_of(alignment)).then_some(Self {
            alignment,
            block,
            stripe,
        })
    }

    /// The slot that `offset` is in, and the offset within it.
    pub fn locate(self, offset: u64) -> Option<(u32, u64)> {
        let slot = offset / self.stripe;
        (slot < Self::MAX_SLOTS).then_some((slot as u32, offset % self.stripe))
    }

    /// Where `slot` starts.
    pub fn offset(self, slot: u32) -> u64 {
        u64::from(slot) * self.stripe
    }

    /// The whole blocks that `range` touches.
    pub fn blocks(self, range: ByteRange) -> ByteRange {
        let start = range.start - range.start % self.block;
        ByteRange::new(start, range.end.next_multiple_of(self.block))
    }
}

/// The length of one stripe, and its CRC-32C as far as the end of each block.
///
/// So one pass gives them all, the last is that of the whole stripe, and any run of blocks can be
/// checked by carrying on from the one before.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Checksums {
    pub(super) length: u64,
    pub(super) running: Vec<u32>,
}

impl Checksums {
    /// The checksums of `stripe`.
    pub fn of(stripe: &[u8], geometry: Geometry) -> Self {
        let mut sums = RunningSums::every(geometry.block as usize);
        sums.add(stripe);
        Self::summed(sums)
    }

    /// The checksums of a stripe that has been summed already, in the blocks of its geometry.
    pub fn summed(sums: RunningSums) -> Self {
        let (length, running) = sums.finish();
        Self { length: length as u64, running }
    }

    /// Bytes in the stripe.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The checksum of the whole stripe.
    pub fn whole(&self) -> u32 {
        self.running.last().copied().unwrap_or(0)
    }

    /// Whether `blocks` are what the stripe has from `start` on.
    pub fn accept(&self, start: u64, blocks: &[u8], geometry: Geometry) -> bool {
        let up_to = |offset: u64| match offset.div_ceil(geometry.block).checked_sub(1) {
            Some(block) => self.running.get(block as usize).copied(),
            None => Some(0),
        };
        let ends = up_to(start).zip(up_to(start + blocks.len() as u64));
        ends.is_some_and(|(before, after)| carry_on(before, blocks) == after)
    }
}

/// What an object holds. It is in memory while the object is open, and then ends its file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Trailer {
    /// Its name, so that a file under another's name fails.
    pub object: ObjectId,
    /// The boot of the server that took all its writes.
    pub boot: Boot,
    /// How many bytes those had, even if some overwrote others.
    pub taken: u64,
    /// By slot.
    pub stripes: BTreeMap<u32, Checksums>,
}

impl Trailer {
    /// No trailer is longer: a stripe has 32 blocks at most, and a checksum takes four bytes.
    pub const MAX_LENGTH: u64 = Geometry::MAX_SLOTS * 192;

    /// Reads a trailer whose stripes fit `geometry`.
    pub fn from_record(record: &[u8], geometry: Geometry) -> Result<Self, Unreadable> {
        let trailer: Self = record::decode(record)?;
        if trailer.fits(geometry) { Ok(trailer) } else { Err(Unreadable::Damaged) }
    }

    /// Whether an object can have its stripes.
    pub fn fits(&self, geometry: Geometry) -> bool {
        let fits = |(slot, stripe): (&u32, &Checksums)| {
            u64::from(*slot) < Geometry::MAX_SLOTS && stripe.length <= geometry.stripe
        };
        self.stripes.iter().all(fits)
    }

    /// Where it goes in the file: just after the last stripe.
    pub fn offset(&self, geometry: Geometry) -> u64 {
        let last = self.stripes.last_key_value();
        let end = last.map_or(0, |(slot, stripe)| geometry.offset(*slot) + stripe.length);
        end.next_multiple_of(geometry.alignment)
    }
}
