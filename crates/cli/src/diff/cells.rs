//! Comparing the cells of the arrays that two checkpoints share.

use std::fmt;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use sheaf_core::arrays::{Array, Element};

use crate::cells::Number;
use crate::shared::{BLOCK, Crew, Part, Region, Source, scan};

/// A cell's offset in its array, and its bytes in each checkpoint.
type Place = (u64, [Vec<u8>; 2]);

/// What has been found in some of an array. Of two findings, that with the lesser number counts.
#[derive(Default, Clone)]
struct Found {
    differing: u64,
    /// Those in which either side is NaN, and which so have no distance.
    not_numbers: u64,
    first: Option<(u64, Place)>,
    /// Its number is the reverse of its distance.
    largest: Option<(u64, Place)>,
}

impl Found {
    /// Compares the `bytes` of whole cells, which start at this `offset` in their array.
    fn among(element: Element, offset: u64, bytes: [&[u8]; 2]) -> Self {
        // Each of these gets a loop of its own, which knows the size of a cell.
        match element {
            Element::Float64 => Self::among_such(Element::Float64, offset, bytes),
            Element::Float32 => Self::among_such(Element::Float32, offset, bytes),
            Element::Uint8 => Self::among_such(Element::Uint8, offset, bytes),
            _ => Self::among_such(element, offset, bytes),
        }
    }

    #[inline(always)]
    fn among_such(element: Element, offset: u64, bytes: [&[u8]; 2]) -> Self {
        let (size, block) = (element.size() as usize, BLOCK as usize);
        let (mut differing, mut not_numbers, mut first, mut largest) = (0, 0, None, (-1.0, 0));
        let blocks = bytes[0].chunks(block).zip(bytes[1].chunks(block));
        for (number, (a, b)) in blocks.enumerate().filter(|(_, (a, b))| a != b) {
            let cells = a.chunks_exact(size).zip(b.chunks_exact(size)).enumerate();
            for (cell, (a, b)) in cells.filter(|(_, (a, b))| a != b) {
                let at = number * block + cell * size;
                let distance = Number::of(element, a).distance(Number::of(element, b));
                differing += 1;
                not_numbers += u64::from(distance.is_nan());
                first.get_or_insert(at);
                if distance > largest.0 {
                    largest = (distance, at);
                }
            }
        }
        let place = |at: usize| (offset + at as u64, bytes.map(|side| side[at..][..size].to_vec()));
        let largest = (largest.0 >= 0.0).then(|| (!largest.0.to_bits(), place(largest.1)));
        Self {
            differing,
            not_numbers,
            first: first.map(|at| (offset + at as u64, place(at))),
            largest,
        }
    }

    fn add(&mut self, other: Self) {
        self.differing += other.differing;
        self.not_numbers += other.not_numbers;
        self.first = self.first.take().into_iter().chain(other.first).min();
        self.largest = self.largest.take().into_iter().chain(other.largest).min();
    }
}

#[derive(Serialize)]
pub struct DifferingArray {
    name: String,
    cells: u64,
    differing: u64,
    not_numbers: u64,
    first: DifferingCell,
    /// Absent if all that differ have NaN on either side.
    largest: Option<DifferingCell>,
}

#[derive(Serialize)]
struct DifferingCell {
    cell: Vec<u64>,
    values: [Number; 2],
    difference: Number,
}

impl DifferingCell {
    fn new(array: &Array, (offset, bytes): Place) -> Self {
        let values = bytes.map(|cell| Number::of(array.element, &cell));
        let difference = match values {
            [Number::Integer(a), Number::Integer(b)] => Number::Integer((a - b).abs()),
            [a, b] => Number::Real(a.distance(b)),
        };
        Self { cell: array.cell_at(offset), values, difference }
    }
}

impl fmt::Display for DifferingCell {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {} and {}", self.cell, self.values[0], self.values[1])
    }
}

impl fmt::Display for DifferingArray {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, cells, differing, not_numbers, first, largest } = self;
        write!(formatter, "{name}: {differing} of {cells} cells differ")?;
        if *not_numbers > 0 {
            write!(formatter, ", {not_numbers} of them with NaN")?;
        }
        write!(formatter, "\n  the first is {first}")?;
        largest.iter().try_for_each(|largest| {
            write!(formatter, "\n  the largest difference is {}, at {largest}", largest.difference)
        })
    }
}

/// Those of the arrays, which lie at these offsets in the two `sources`, whose cells differ.
pub fn compare(
    crew: &mut Crew,
    sources: [&Source; 2],
    arrays: &[(Array, [u64; 2])],
) -> Result<Vec<DifferingArray>> {
    let regions = Vec::from_iter(
        arrays.iter().map(|(it, offsets)| Region { length: it.bytes(), offsets: *offsets }),
    );
    let found = Mutex::new(vec![Found::default(); arrays.len()]);
    scan(crew, "Comparing", sources, &regions, |Part { region, range }, [a, b]| {
        let own = Found::among(arrays[region].0.element, range.start, [a, b]);
        found.lock()[region].add(own);
        Ok(())
    })?;
    let found = found.into_inner();
    let mut counts =
        Vec::from_iter(found.iter().flat_map(|it| [it.differing, it.not_numbers].map(u128::from)));
    crew.add_up(&mut counts)?;
    // A tally decides between equal numbers by their bytes. Of equal distances, the first cell is to count.
    let ranked = |finding: Option<(u64, Place)>| {
        finding.map(|(number, place)| (number, (place.0.to_be_bytes(), place)))
    };
    let places = crew.least(&Vec::from_iter(
        found.into_iter().flat_map(|it| [it.first, it.largest].map(ranked)),
    ))?;
    let findings = arrays.iter().zip(counts.as_chunks::<2>().0).zip(places.as_chunks::<2>().0);
    let differing = findings.filter_map(|(((array, _), [differing, not_numbers]), places)| {
        let [first, largest] =
            places.clone().map(|it| it.map(|(_, (_, place))| DifferingCell::new(array, place)));
        Some(DifferingArray {
            name: array.name.clone(),
            cells: array.bytes() / array.element.size(),
            differing: *differing as u64,
            not_numbers: *not_numbers as u64,
            first: first?,
            largest,
        })
    });
    Ok(differing.collect())
}
