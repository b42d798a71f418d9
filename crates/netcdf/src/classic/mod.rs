//! The classic formats, CDF-1, CDF-2 and CDF-5: a header, and then each variable's cells with the high byte first.
//!
//! Variables along the unlimited dimension come last, and take turns: each has one slice in every *record*.

mod read;
mod write;

use anyhow::{Context, Result};
use sheaf_core::{ByteRange, MAX_FILE_SIZE};

pub use self::read::read_header;
pub use self::write::write_header;
use crate::dataset::{Dataset, Variable};

pub const MAGIC: &[u8] = b"CDF";
const DIMENSIONS_TAG: u32 = 10;
const VARIABLES_TAG: u32 = 11;
const ATTRIBUTES_TAG: u32 = 12;
/// Names, attributes and slices are padded to a multiple of this.
const WORD: u64 = 4;

/// Where a variable's cells lie in a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    begin: u64,
    /// The bytes that lie together: those of one record, or else all.
    slice: u64,
    /// From the start of one slice to that of the next.
    stride: u64,
}

impl Place {
    /// The ranges of the file that have this `range` of the variable's bytes, in order.
    pub fn ranges(self, mut range: ByteRange) -> impl Iterator<Item = ByteRange> {
        std::iter::from_fn(move || {
            let (record, within) = (range.start.checked_div(self.slice)?, range.start % self.slice);
            let length = match self.stride == self.slice {
                true => range.len(),
                false => range.len().min(self.slice - within),
            };
            range.start += length;
            (length > 0).then(|| ByteRange::at(self.begin + record * self.stride + within, length))
        })
    }
}

/// The place of each variable, but for its beginning.
fn unplaced(dataset: &Dataset) -> Result<Vec<Place>> {
    let fits = |bytes: &u64| *bytes <= MAX_FILE_SIZE;
    let slice_of = |variable: &Variable| {
        let mut axes =
            dataset.shape(variable).into_iter().skip(dataset.has_records(variable).into());
        let bytes = axes.try_fold(variable.element.size(), u64::checked_mul).filter(fits);
        bytes.with_context(|| format!("{} would have more than 2^60 bytes", variable.name))
    };
    let slices: Vec<_> = dataset.variables.iter().map(slice_of).collect::<Result<_>>()?;
    let sized = || dataset.variables.iter().zip(slices.iter().copied());
    let in_record =
        Vec::from_iter(sized().filter(|(it, _)| dataset.has_records(it)).map(|it| it.1));
    let record = match in_record[..] {
        // The format pads no slice of a variable that has the records to itself.
        [only] => only,
        _ => in_record.iter().map(|it| it.next_multiple_of(WORD)).fold(0, u64::saturating_add),
    };
    let place = |(variable, slice)| Place {
        begin: 0,
        slice,
        stride: if dataset.has_records(variable) { record } else { slice },
    };
    Ok(sized().map(place).collect())
}

fn record_count(dataset: &Dataset) -> u64 {
    dataset.unlimited.map_or(0, |at| dataset.dimensions[at].length)
}

/// The places among the variables, in the order in which their cells lie in a file.
fn in_stored_order(dataset: &Dataset) -> Vec<usize> {
    let mut order = Vec::from_iter(0..dataset.variables.len());
    order.sort_by_key(|&at| dataset.has_records(&dataset.variables[at]));
    order
}
