//! From each of MPI's constructors to a [`Layout`].

use crate::error::{Class, Result};
use crate::layout::Layout;
use crate::mpi::{self, Constructor, Datatype, Description};

/// A datatype's bytes, and how far apart MPI puts copies of it.
#[derive(Clone)]
pub struct Element {
    pub layout: Layout,
    pub extent: i64,
}

impl Element {
    pub fn of(datatype: Datatype) -> Result<Self> {
        let description = datatype.describe();
        let parts = description.parts().iter().map(|part| Self::of(*part));
        let layout = construct(&description, &parts.collect::<Result<Vec<_>>>()?)?;
        Ok(Self { layout, extent: description.extent })
    }

    pub fn times(&self, count: i64) -> Layout {
        self.layout.repeat(count, self.extent)
    }

    /// `count` copies, after a gap that would hold `first`.
    fn stretch(&self, first: i64, count: i64) -> Layout {
        self.times(count).shift(first * self.extent)
    }
}

fn construct(description: &Description, parts: &[Element]) -> Result<Layout> {
    use Constructor::*;
    let (constructor, numbers) = (description.constructor, description.numbers());
    let counts_elements = matches!(constructor, Vector | Indexed | IndexedBlock);
    let unit = if counts_elements { parts[0].extent } else { 1 };
    Ok(match constructor {
        Unknown => return Err(Class::TYPE.because("a datatype is null, or of an unknown kind")),
        Predefined => predefined(description),
        Same => parts[0].layout.clone(),
        Contiguous => parts[0].times(numbers[0]),
        Vector | ByteVector => parts[0].times(numbers[1]).repeat(numbers[0], numbers[2] * unit),
        Indexed | ByteIndexed | Struct => {
            let (lengths, places) = numbers[1..].split_at(numbers[0] as usize);
            let blocks = parts.iter().cycle().zip(lengths).zip(places);
            Layout::sequence(
                blocks.map(|((part, length), at)| part.times(*length).shift(at * unit)),
            )
        }
        IndexedBlock | ByteIndexedBlock => {
            let block = parts[0].times(numbers[1]);
            Layout::sequence(numbers[2..].iter().map(|at| block.clone().shift(at * unit)))
        }
        Subarray => subarray(&parts[0], numbers),
        DistributedArray => distributed_array(&parts[0], numbers),
    })
}

/// Only a pair such as `MPI_SHORT_INT` can have a gap, which is before its `int`.
fn predefined(&Description { size, true_extent, .. }: &Description) -> Layout {
    let int = size.min(size_of::<std::ffi::c_int>() as i64);
    let last = Layout::dense(int as u64).shift(true_extent - int);
    Layout::sequence([Layout::dense((size - int) as u64), last])
}

/// Part of an array of `sizes`. Given a dimension and its element, `select` gives the part of it.
fn array(
    element: &Element,
    sizes: &[i64],
    order: i64,
    select: impl Fn(usize, &Element) -> Layout,
) -> Layout {
    let is_c = order == mpi::shim_order_c;
    let fastest_first = (0..sizes.len()).map(|n| if is_c { sizes.len() - 1 - n } else { n });
    let widen = |inner: Element, dimension| Element {
        layout: select(dimension, &inner),
        extent: inner.extent * sizes[dimension],
    };
    fastest_first.fold(element.clone(), widen).layout
}

fn subarray(element: &Element, numbers: &[i64]) -> Layout {
    let list = |index: usize| &numbers[1 + index * numbers[0] as usize..][..numbers[0] as usize];
    let (sizes, lengths, starts) = (list(0), list(1), list(2));
    let select =
        |dimension: usize, inner: &Element| inner.stretch(starts[dimension], lengths[dimension]);
    array(element, sizes, numbers[numbers.len() - 1], select)
}

/// Every distribution is a cyclic one, with the right block. Ranks are always in C's order.
fn distributed_array(element: &Element, numbers: &[i64]) -> Layout {
    let list = |index: usize| &numbers[3 + index * numbers[2] as usize..][..numbers[2] as usize];
    let (rank, sizes, kinds, blocks, grid) = (numbers[1], list(0), list(1), list(2), list(3));
    array(element, sizes, numbers[numbers.len() - 1], |dimension, inner| {
        let (size, ranks) = (sizes[dimension], grid[dimension]);
        let block = match kinds[dimension] {
            kind if kind == mpi::shim_distribute_none => return inner.times(size),
            _ if blocks[dimension] > 0 => blocks[dimension],
            kind if kind == mpi::shim_distribute_block => (size + ranks - 1) / ranks,
            _ => 1,
        };
        let place = rank / grid[dimension + 1..].iter().product::<i64>() % ranks;
        cyclic(inner, size, place * block, block, ranks * block)
    })
}

/// Of `size` elements, a `block` in every `period` from the `first`. The last may be cut short.
fn cyclic(element: &Element, size: i64, first: i64, block: i64, period: i64) -> Layout {
    let whole = (size - first - block + period).max(0) / period;
    let rest = first + whole * period;
    let blocks = element.stretch(first, block).repeat(whole, period * element.extent);
    Layout::sequence([blocks, element.stretch(rest, (size - rest).max(0))])
}
