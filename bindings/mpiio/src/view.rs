//! The part of a file that a rank sees, and the spans that one access through it makes.

use sheaf::Piece;
use sheaf::drafts::{MAX_FILE_SIZE, Span};

use crate::datatype::Element;
use crate::error::{Class, Result};
use crate::layout::Layout;

pub struct View {
    /// The file type, repeated to beyond the end of any file.
    tiles: Layout,
    /// The size of the elementary type, in which offsets are counted.
    unit: u64,
}

/// Bytes of a view, paired with bytes of memory.
pub struct Access {
    file: Layout,
    start: u64,
    /// Its displacements are addresses.
    memory: Layout,
    pub length: u64,
}

impl View {
    /// The whole file, in bytes.
    pub fn whole() -> Self {
        Self { tiles: Layout::dense(2 * MAX_FILE_SIZE), unit: 1 }
    }

    pub fn new(displacement: i64, elementary: &Element, tile: &Element) -> Result<Self> {
        let (unit, size) = (elementary.layout.size(), tile.layout.size());
        let is_within = (0..=MAX_FILE_SIZE as i64).contains(&displacement);
        Class::ARGUMENT.unless(is_within, "a view must start between 0 and 2^60")?;
        let is_whole = unit > 0 && size.is_multiple_of(unit);
        Class::TYPE.unless(is_whole, "a file type must be made of whole elementary types")?;
        let count = 2 * MAX_FILE_SIZE / size.max(tile.extent.unsigned_abs()).max(1);
        Ok(Self { tiles: tile.times(count as i64).shift(displacement), unit })
    }

    /// How many whole elementary types there are in `bytes`.
    pub fn units(&self, bytes: u64) -> i64 {
        (bytes / self.unit) as i64
    }

    /// Where in the file an `offset` of the view is.
    pub fn byte_offset(&self, offset: i64) -> Result<u64> {
        self.locate(self.position(offset)?)
    }

    /// The first offset of the view that is not within a file of `size` bytes.
    pub fn end(&self, size: u64) -> i64 {
        let (mut low, mut high) = (0, self.units(self.tiles.size()));
        while low < high {
            let middle = low.midpoint(high);
            match self.byte_offset(middle) {
                Ok(byte) if byte < size => low = middle + 1,
                _ => high = middle,
            }
        }
        low
    }

    /// As many bytes from `offset` on as `memory` has. A view with no bytes moves none.
    pub fn access(&self, offset: i64, memory: Layout) -> Result<Access> {
        let start = self.position(offset)?;
        let length = if self.tiles.size() == 0 { 0 } else { memory.size() };
        if length > 0 {
            self.locate(start)?;
            self.locate(start.saturating_add(length - 1))?;
        }
        Ok(Access { file: self.tiles.clone(), start, memory, length })
    }

    fn position(&self, offset: i64) -> Result<u64> {
        Class::ARGUMENT.unless(offset >= 0, "an offset is negative")?;
        Ok((offset as u64).saturating_mul(self.unit))
    }

    fn locate(&self, position: u64) -> Result<u64> {
        let byte = (position < self.tiles.size()).then(|| self.tiles.run_at(position).0 as u64);
        let byte = byte.filter(|byte| *byte < MAX_FILE_SIZE);
        byte.ok_or_else(|| Class::ARGUMENT.because("an offset is outside the view, or past 2^60"))
    }
}

impl Access {
    /// The runs that are contiguous both in the file and in memory, each with its address.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        let mut done = 0;
        std::iter::from_fn(move || {
            (done < self.length).then(|| {
                let (offset, in_file) = self.file.run_at(self.start + done);
                let (address, in_memory) = self.memory.run_at(done);
                let length = in_file.min(in_memory);
                done += length;
                (Piece { offset: offset as u64, length }, address as u64)
            })
        })
    }
}
