//! From each of MPI's constructors to a [`Layout`].

use crate::error::{Class, Result};
use crate::external::Signature;
use crate::layout::Layout;
use crate::mpi::{self, Constructor, Datatype, Description};

/// How data is stored in a file. `shim/core.h` has the same list.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(dead_code, reason = "the shim makes these")]
pub enum Representation {
    Native,
    External32,
    Unknown,
}

/// A datatype's bytes, and how far apart MPI puts copies of it.
#[derive(Clone)]
pub struct TypeLayout {
    pub layout: Layout,
    pub extent: i64,
}

impl TypeLayout {
    pub fn of(datatype: Datatype, representation: Representation) -> Result<Self> {
        match representation {
            Representation::Native => Self::native(datatype),
            Representation::External32 => Ok(External::of(datatype)?.element),
            Representation::Unknown => Err(Class::DATA_REPRESENTATION
                .because("the representations are native, internal and external32")),
        }
    }

    fn native(datatype: Datatype) -> Result<Self> {
        let description = datatype.describe();
        let parts = description.parts().iter().map(|part| Self::native(*part));
        let layout = construct(&description, &parts.collect::<Result<Vec<_>>>()?)?;
        // The MPIs differ on a distributed array that has several ranks along an undistributed axis.
        Class::TYPE.unless(
            layout.size() == description.size as u64,
            "a datatype has another size than its constructor's arguments give. In a darray, \
             an axis with MPI_DISTRIBUTE_NONE must have one rank",
        )?;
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

/// A datatype as it would be on a machine whose numbers had the sizes of `external32`, and needed
/// no alignment. MPI knows only a type's native bounds, so these are computed here.
struct External {
    element: TypeLayout,
    lower_bound: i64,
    /// Whether its lower and its upper bound were set. In a struct, those override the bounds of other parts.
    sets_bounds: [bool; 2],
}

impl External {
    fn of(datatype: Datatype) -> Result<Self> {
        let description = datatype.describe();
        if description.constructor == Constructor::Predefined {
            let size = Signature::predefined(description.fields)?.external;
            let element = TypeLayout { layout: Layout::dense(size), extent: size as i64 };
            return Ok(Self { element, lower_bound: 0, sets_bounds: description.marks_bounds });
        }
        if description.constructor == Constructor::DistributedArray {
            // Only the native layout can be compared with MPI's.
            TypeLayout::native(datatype)?;
        }
        let parts = description.parts().iter().map(|part| Self::of(*part));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let elements: Vec<_> = parts.iter().map(|part| part.element.clone()).collect();
        let layout = construct(&description, &elements)?;
        let numbers = description.numbers();
        let whole_array = |rank_at: usize| {
            let sizes = &numbers[rank_at + 1..][..numbers[rank_at] as usize];
            (0, sizes.iter().product::<i64>() * elements[0].extent, [true; 2])
        };
        let (lower_bound, extent, sets_bounds) = match description.constructor {
            Constructor::Resized => (numbers[0], numbers[1], [true; 2]),
            Constructor::Subarray => whole_array(0),
            Constructor::DistributedArray => whole_array(2),
            _ => Self::bounds(&description, &parts)?,
        };
        Ok(Self { element: TypeLayout { layout, extent }, lower_bound, sets_bounds })
    }

    /// The lower bound and extent of a derived type, and which bounds its parts have set. Each bound
    /// is found by applying the constructor to stand-ins for the parts, which have one byte at that bound.
    fn bounds(description: &Description, parts: &[Self]) -> Result<(i64, i64, [bool; 2])> {
        let outline = |side: usize, counts: &dyn Fn(&Self) -> bool| {
            let stand_in = |part: &Self| {
                let extent = part.element.extent;
                let bound = part.lower_bound + side as i64 * extent;
                TypeLayout { layout: Layout::dense(counts(part).into()).shift(bound), extent }
            };
            let stand_ins: Vec<_> = parts.iter().map(stand_in).collect();
            construct(description, &stand_ins).map(|layout| layout.outline())
        };
        let has_bounds = |part: &Self| part.element.extent > 0 || part.sets_bounds.contains(&true);
        let find = |side: usize| match outline(side, &|part| part.sets_bounds[side])? {
            None => outline(side, &has_bounds).map(|natural| (natural, false)),
            set => Ok((set, true)),
        };
        let (lower, sets_lower) = find(0)?;
        let (upper, sets_upper) = find(1)?;
        let lower = lower.map_or(0, |it| it.low);
        let upper = upper.map_or(0, |it| it.high - 1);
        Ok((lower, upper - lower, [sets_lower, sets_upper]))
    }
}

fn construct(description: &Description, parts: &[TypeLayout]) -> Result<Layout> {
    use Constructor::*;
    let constructor = description.constructor;
    let numbers = description.numbers();
    let counts_elements = matches!(constructor, Vector | Indexed | IndexedBlock);
    let unit = if counts_elements { parts[0].extent } else { 1 };
    Ok(match constructor {
        Unknown => return Err(Class::TYPE.because("a datatype is null, or of an unknown kind")),
        TooLarge => return Err(Class::NO_MEMORY.because(mpi::TOO_LARGE)),
        Predefined => predefined(description),
        Duplicate | Resized => parts[0].layout.clone(),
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

/// The layout of a predefined type. Only a pair such as `MPI_SHORT_INT` can have a gap, which is
/// before its `int`.
fn predefined(&Description { size, true_extent, .. }: &Description) -> Layout {
    let int = size.min(size_of::<std::ffi::c_int>() as i64);
    let last = Layout::dense(int as u64).shift(true_extent - int);
    Layout::sequence([Layout::dense((size - int) as u64), last])
}

/// The layout of part of an array with dimensions of `sizes`. `select` is given a dimension and the
/// type of one step along it, and returns the layout of the steps that belong to the part.
fn array(
    element: &TypeLayout,
    sizes: &[i64],
    order: i64,
    select: impl Fn(usize, &TypeLayout) -> Layout,
) -> Layout {
    let is_c = order == mpi::shim_order_c;
    let fastest_first = (0..sizes.len()).map(|n| if is_c { sizes.len() - 1 - n } else { n });
    let widen = |inner: TypeLayout, dimension| TypeLayout {
        layout: select(dimension, &inner),
        extent: inner.extent * sizes[dimension],
    };
    fastest_first.fold(element.clone(), widen).layout
}

fn subarray(element: &TypeLayout, numbers: &[i64]) -> Layout {
    let list = |index: usize| &numbers[1 + index * numbers[0] as usize..][..numbers[0] as usize];
    let [sizes, lengths, starts] = [0, 1, 2].map(list);
    let select =
        |dimension: usize, inner: &TypeLayout| inner.stretch(starts[dimension], lengths[dimension]);
    array(element, sizes, numbers[numbers.len() - 1], select)
}

/// The layout of `MPI_Type_create_darray`. Every distribution is treated as a cyclic one with a
/// suitable block size. The grid of ranks is always in C's order, whatever the array's order.
fn distributed_array(element: &TypeLayout, numbers: &[i64]) -> Layout {
    let list = |index: usize| &numbers[3 + index * numbers[2] as usize..][..numbers[2] as usize];
    let rank = numbers[1];
    let [sizes, kinds, blocks, grid] = [0, 1, 2, 3].map(list);
    array(element, sizes, numbers[numbers.len() - 1], |dimension, inner| {
        let size = sizes[dimension];
        let ranks = grid[dimension];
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
fn cyclic(element: &TypeLayout, size: i64, first: i64, block: i64, period: i64) -> Layout {
    let whole = (size - first - block + period).max(0) / period;
    let rest = first + whole * period;
    let blocks = element.stretch(first, block).repeat(whole, period * element.extent);
    Layout::sequence([blocks, element.stretch(rest, (size - rest).max(0))])
}
