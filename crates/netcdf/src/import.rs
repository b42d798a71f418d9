//! A netCDF file as a checkpoint's arrays.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use sheaf_core::ByteRange;
use sheaf_core::arrays::{Array, Contents, Element, MAX_AXES, Metadata, Order};

use crate::attributes::from_netcdf;
use crate::classic::{self, Place};
use crate::dataset::{Dataset, LeftOut, Variable, swap_bytes, unfit};
use crate::export::{BOOL_MARK, FORTRAN_MARK};
use crate::library::{self, LibraryFile};

/// So many of a file's first bytes tell its format.
pub const MAGIC_BYTES: usize = library::MAGIC.len();

/// Whether a file that has this `start` is in one of netCDF's formats.
pub fn is_netcdf(start: &[u8]) -> bool {
    start.starts_with(library::MAGIC)
        || matches!(start.strip_prefix(classic::MAGIC), Some([1 | 2 | 5, ..]))
}

/// A netCDF file that is open. Several threads may read it at once.
pub struct Import {
    /// Its variables, dimensions and attributes.
    pub contents: Contents,
    /// In the order of the checkpoint.
    arrays: Vec<Imported>,
    cells: Cells,
}

struct Imported {
    name: String,
    element: Element,
    /// Its bytes in the checkpoint.
    range: ByteRange,
    /// Its place among the dataset's variables.
    variable: usize,
}

enum Cells {
    Classic(File, Vec<Place>),
    Library(LibraryFile),
}

impl Import {
    /// Reads the description of `file`, which is at `path`. Its arrays get this `order`, or else the one that
    /// they were exported from, or else C's.
    pub fn open(
        file: File,
        path: &Path,
        order: Option<Order>,
        mut left_out: LeftOut,
    ) -> Result<Self> {
        let size = file.metadata()?.len();
        let mut start = vec![0; size.min(MAGIC_BYTES as u64) as usize];
        file.read_exact_at(&mut start, 0)?;
        ensure!(size > 0, "it is empty");
        let (dataset, cells) = if start.starts_with(classic::MAGIC) {
            let (dataset, places) = classic::read_header(&file, size)?;
            (dataset, Cells::Classic(file, places))
        } else if library::is_hdf5(&file, size)? {
            let (dataset, opened) = LibraryFile::open(path, &mut left_out)?;
            (dataset, Cells::Library(opened))
        } else {
            bail!(
                "it is no netCDF file, or its first bytes are damaged. They are \"{}\"",
                start.escape_ascii()
            );
        };

        let mut metadata = Metadata::default();
        metadata.attributes = from_netcdf("", &dataset.attributes, &mut left_out)?;
        let mut arrays = Vec::new();
        for (at, variable) in dataset.variables.iter().enumerate() {
            if !left_out.has(&variable.name) {
                arrays
                    .push((array_of(&dataset, variable, order, &mut metadata, &mut left_out)?, at));
            }
        }
        left_out.check_all_met()?;
        ensure!(!arrays.is_empty(), "it has no variables");
        arrays.sort_by(|a, b| a.0.name.cmp(&b.0.name));
        let contents = Contents::new(arrays.iter().map(|(array, _)| array.clone()));
        let contents =
            contents.and_then(|it| it.with_metadata(metadata)).map_err(|why| anyhow!(why))?;
        let arrays = contents.iter().zip(arrays).map(|((array, offset), (_, variable))| Imported {
            name: array.name.clone(),
            element: array.element,
            range: ByteRange::at(offset, array.bytes()),
            variable,
        });
        Ok(Self { arrays: arrays.collect(), contents, cells })
    }

    /// Fills `into` with the checkpoint's bytes from `offset` on. Only chunks that have bytes of this process's
    /// `share` of the checkpoint are unpacked with them.
    pub fn read(&self, share: ByteRange, offset: u64, into: &mut [u8]) -> Result<()> {
        let wanted = ByteRange::at(offset, into.len() as u64);
        let first = self.arrays.partition_point(|array| array.range.end <= offset);
        for array in self.arrays[first..].iter().take_while(|array| array.range.start < wanted.end)
        {
            let Some(part) = array.range.intersect(wanted) else { continue };
            let into = &mut into[part.relative_to(offset).indices()];
            let start = array.range.start;
            let share = array.range.intersect(share.cover(part)).unwrap_or(part).relative_to(start);
            let read = match &self.cells {
                Cells::Classic(file, places) => read_classic(
                    file,
                    places[array.variable],
                    array.element,
                    part.start - start,
                    into,
                ),
                Cells::Library(file) => file.read(array.variable, share, part.start - start, into),
            };
            let read = read.and_then(|()| check_truths(array, into));
            read.with_context(|| format!("cannot read {}", array.name))?;
        }
        Ok(())
    }
}

/// Fills `rest` with a variable's bytes from `offset` on, which may start and end within a cell.
fn read_classic(
    file: &File,
    place: Place,
    element: Element,
    mut offset: u64,
    mut rest: &mut [u8],
) -> Result<()> {
    let read_cells = |offset: u64, into: &mut [u8]| -> Result<()> {
        let mut filled = 0;
        for range in place.ranges(ByteRange::at(offset, into.len() as u64)) {
            file.read_exact_at(
                &mut into[ByteRange::at(filled, range.len()).indices()],
                range.start,
            )?;
            filled += range.len();
        }
        swap_bytes(element, into);
        Ok(())
    };
    let size = element.size() as usize;
    while !rest.is_empty() {
        let within = offset as usize % size;
        let is_whole = within == 0 && rest.len() >= size;
        let length =
            if is_whole { rest.len() / size * size } else { rest.len().min(size - within) };
        let (part, after) = rest.split_at_mut(length);
        if is_whole {
            read_cells(offset, part)?;
        } else {
            let mut cell = vec![0; size];
            read_cells(offset - within as u64, &mut cell)?;
            part.copy_from_slice(&cell[within..][..length]);
        }
        (offset, rest) = (offset + length as u64, after);
    }
    Ok(())
}

fn check_truths(array: &Imported, cells: &[u8]) -> Result<()> {
    ensure!(
        array.element != Element::Bool || cells.iter().all(|cell| *cell <= 1),
        "it is marked as bool, and has a cell that is neither 0 nor 1. To take it as bytes, add \
         --without '{}:{}'",
        array.name,
        BOOL_MARK.0
    );
    Ok(())
}

/// The array that `variable` stands for. This adds its dimensions and attributes to the `metadata`.
fn array_of(
    dataset: &Dataset,
    variable: &Variable,
    order: Option<Order>,
    metadata: &mut Metadata,
    left_out: &mut LeftOut,
) -> Result<Array> {
    let Variable { name, dimensions, .. } = variable;
    if dimensions.len() > MAX_AXES {
        let why = format!("has {} axes, and an array may have {MAX_AXES}", dimensions.len());
        return Err(unfit(name, why));
    }
    let mut attributes = variable.attributes.clone();
    let mut take_mark = |(mark, text): (&str, &str)| {
        let found = attributes.iter().position(|it| it.name == mark && it.cells == text.as_bytes());
        found.map(|at| attributes.remove(at)).is_some() && !left_out.has(&format!("{name}:{mark}"))
    };
    let is_bool = variable.element == Element::Int8 && take_mark(BOOL_MARK);
    let marked = if take_mark(FORTRAN_MARK) { Order::Fortran } else { Order::C };
    let order = order.unwrap_or(marked);
    let mut axes = Vec::from_iter(dimensions.iter().map(|&at| &dataset.dimensions[at]));
    if order == Order::Fortran {
        axes.reverse();
    }
    let own = metadata.array_mut(name).dimensions(axes.iter().map(|axis| &axis.name));
    own.attributes = from_netcdf(name, &attributes, left_out)?;
    let element = if is_bool { Element::Bool } else { variable.element };
    let shape = axes.iter().map(|axis| axis.length).collect();
    Ok(Array { name: name.clone(), element, order, shape })
}
