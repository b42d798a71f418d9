//! The part of a file that a rank sees, and the spans that one access through it makes.

mod access;

use sheaf::drafts::MAX_FILE_SIZE;

pub use self::access::ViewAccess;
use crate::datatype::{Representation, TypeLayout};
use crate::error::{Class, Result};
use crate::layout::{Layout, Outline, RunOrder};
use crate::mpi::Datatype;

/// The arguments of `MPI_File_set_view`.
#[repr(C)]
pub struct ViewArguments {
    pub displacement: i64,
    pub is_at_shared_pointer: bool,
    elementary: Datatype,
    tile: Datatype,
    representation: Representation,
}

pub struct FileView {
    /// The file type, repeated to beyond the end of any file.
    tiles: Layout,
    /// The size of the elementary type, in which offsets are counted.
    unit: u64,
    /// The size of the file type, if copies of it overlap, so that an access must keep within one.
    /// Programs set such views, and then use only the first copy.
    lone_tile: Option<u64>,
    /// Whether each byte of an access lies after the one before. Only a read-only view can differ.
    ascends: bool,
    pub representation: Representation,
}

impl FileView {
    /// The whole file, in bytes.
    pub fn whole() -> Self {
        let tiles = Layout::dense(2 * MAX_FILE_SIZE);
        Self {
            tiles,
            unit: 1,
            lone_tile: None,
            ascends: true,
            representation: Representation::Native,
        }
    }

    /// Checks and builds a view. It may contain a byte of the file twice only if it is not
    /// `writable`.
    pub fn new(displacement: i64, wanted: &ViewArguments, writable: bool) -> Result<Self> {
        let representation = wanted.representation;
        let elementary = TypeLayout::of(wanted.elementary, representation)?;
        let tile = TypeLayout::of(wanted.tile, representation)?;
        let unit = elementary.layout.size();
        let size = tile.layout.size();
        let is_within = (0..=MAX_FILE_SIZE as i64).contains(&displacement);
        Class::ARGUMENT.unless(is_within, "a view's displacement must be from 0 to 2^60")?;
        let is_whole = size.is_multiple_of(unit);
        Class::TYPE.unless(is_whole, "a file type must be made of whole elementary types")?;

        let loosest = if writable { RunOrder::Ascending } else { RunOrder::Overlapping };
        let outline = tile.layout.outline();
        [elementary.layout.outline(), outline]
            .iter()
            .flatten()
            .try_for_each(|it| check(it, loosest))?;
        let order_of_copies = outline.map(|it| it.followed_by(it.shift(tile.extent)).order);
        let overlaps = order_of_copies > Some(loosest);
        let order_in_access = if overlaps { outline.map(|it| it.order) } else { order_of_copies };
        let ascends = order_in_access <= Some(RunOrder::Ascending);
        let count = 2 * MAX_FILE_SIZE / size.max(tile.extent.unsigned_abs()).max(1);
        let tiles = tile.times(count as i64).shift(displacement);
        Ok(Self {
            tiles,
            unit: unit.max(1),
            lone_tile: overlaps.then_some(size),
            ascends,
            representation,
        })
    }

    /// Whether the view contains every byte of the file.
    pub fn is_whole(&self) -> bool {
        self.tiles.size() > 0 && matches!(self.tiles.run_at(0), (0, MAX_FILE_SIZE..))
    }

    /// How many elementary types there are in the `bytes` of one access.
    pub fn whole_units(&self, bytes: u64) -> Result<u64> {
        let why = "only a whole number of elementary types can be read or written";
        Class::IO.unless(bytes.is_multiple_of(self.unit), why).map(|()| bytes / self.unit)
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
        let mut low = 0;
        let mut high = self.units(self.tiles.size());
        while low < high {
            let middle = low.midpoint(high);
            match self.byte_offset(middle) {
                Ok(byte) if byte < size => low = middle + 1,
                _ => high = middle,
            }
        }
        low
    }

    /// An access to the view from `offset` on, with as many bytes as `memory` has. If the view has
    /// no bytes, the access is empty.
    pub fn access(&self, offset: i64, memory: Layout) -> Result<ViewAccess> {
        let start = self.position(offset)?;
        let length = if self.tiles.size() == 0 { 0 } else { memory.size() };
        if length > 0 {
            self.locate(start)?;
            self.locate(start.saturating_add(length - 1))?;
            let fits = self.lone_tile.is_none_or(|size| start % size + length <= size);
            Class::IO
                .unless(fits, "an access spans copies of a file type whose extent is too small")?;
        }
        let is_converted = self.representation != Representation::Native;
        Ok(ViewAccess {
            file: self.tiles.clone(),
            start,
            memory,
            length,
            ascends: self.ascends,
            is_converted,
        })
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

/// Checks the order of a datatype's displacements. MPI names no error class for these mistakes, so
/// this uses the class that ROMIO does.
fn check(outline: &Outline, loosest: RunOrder) -> Result<()> {
    let is_ordered = outline.low >= 0 && outline.order < RunOrder::Descending;
    Class::IO
        .unless(is_ordered, "the displacements in a view must not be negative, nor decrease")?;
    Class::IO
        .unless(outline.order <= loosest, "the view of a writable file must not overlap itself")
}
