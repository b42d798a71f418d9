//! Files in the format netCDF-4, which is HDF5's, through the libraries of both.

#![allow(unsafe_code)]

mod calls;
mod hdf5;
mod inquiry;
mod unpacked;
mod windows;

use std::ffi::CString;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use sheaf_core::ByteRange;

use self::calls::{Calls, with_library};
use self::hdf5::{Handle, Storage};
use self::inquiry::{Description, describe};
use self::unpacked::{Kept, Place, Unpacked};
use self::windows::{Grid, Slab, cells_in, stretches};
use crate::dataset::{Dataset, LeftOut, fill_value, unfit};

pub const MAGIC: &[u8] = b"\x89HDF\r\n\x1a\n";
/// HDF5 makes a call for each row that it reads of a part of a chunk. For shorter rows it reads the chunk whole.
const SHORTEST_ROW: usize = 512;

/// Whether the `file` of this `size` is HDF5's, which may come after a block of its user's.
pub fn is_hdf5(file: &File, size: u64) -> Result<bool> {
    let starts = std::iter::once(0).chain((9..60).map(|power| 1 << power));
    for start in starts.take_while(|start| start + MAGIC.len() as u64 <= size) {
        let mut found = [0; MAGIC.len()];
        file.read_exact_at(&mut found, start)?;
        if found == MAGIC {
            return Ok(true);
        }
    }
    Ok(false)
}

pub struct LibraryFile {
    variables: Vec<Stored>,
    /// It is `None` only while this is dropped.
    file: Option<Handle>,
    windows: Mutex<Kept>,
}

struct Stored {
    link: CString,
    grid: Grid,
    /// The dataset's lengths. Along an unlimited dimension, it may be shorter than the variable.
    extent: Vec<usize>,
    /// The bytes of a chunk if HDF5 is to read those whole, and otherwise 0.
    chunk_bytes: usize,
    /// The value of a cell that nobody has written.
    fill: Vec<u8>,
}

impl LibraryFile {
    /// Opens the file at `path`, and gives all of it that is not `left_out`.
    pub fn open(path: &Path, left_out: &mut LeftOut) -> Result<(Dataset, Self)> {
        // The library would take a path such as `http://a/b` for an address.
        let path = CString::new(path.canonicalize()?.as_os_str().as_bytes())?;
        with_library(|calls| {
            let file = calls.open_file(&path)?;
            let (root, members) = (calls.member(&file, c"/")?, calls.members(&file)?);
            // The two libraries never have the file open at once, since they ask HDF5 for different settings.
            drop(file);
            let description = describe(calls, &path, &root, &members, left_out)?;
            let file = calls.open_file(&path)?;
            let stored =
                (0..description.links.len()).map(|at| Stored::of(calls, &file, &description, at));
            let variables = stored.collect::<Result<_>>()?;
            Ok((
                description.dataset,
                Self { variables, file: Some(file), windows: Mutex::default() },
            ))
        })
    }

    /// Fills `into` with the bytes of a `variable` from `offset` on. They lie in its `share`, which is all that this
    /// process is going to read of it.
    pub fn read(
        &self,
        variable: usize,
        share: ByteRange,
        offset: u64,
        mut into: &mut [u8],
    ) -> Result<()> {
        let (stored, file) =
            (&self.variables[variable], self.file.as_ref().context("it is closed")?);
        let (cell, mut offset) = (stored.fill.len(), offset as usize);
        let wanted = share.start as usize / cell..(share.end as usize).div_ceil(cell);
        let mut windows = self.windows.lock();
        while !into.is_empty() {
            let (window, first) = stored.grid.window_at(offset / cell, &wanted);
            let place = Place { variable, start: first * cell, length: cells_in(&window) * cell };
            let within = offset - place.start;
            let own =
                into.split_off_mut(..into.len().min(place.length - within)).unwrap_or_default();
            let unpack = || with_library(|calls| stored.unpack(calls, file, &window));
            windows.take(place, within, own, unpack)?;
            offset += own.len();
        }
        Ok(())
    }
}

impl Drop for LibraryFile {
    fn drop(&mut self) {
        let close = |_: &Calls| {
            drop(self.file.take());
            Ok(())
        };
        with_library(close).ok();
    }
}

impl Stored {
    /// How the variable at this place is stored. It is refused unless that agrees with its `description`.
    fn of(calls: &Calls, file: &Handle, description: &Description, at: usize) -> Result<Self> {
        let Description { dataset, links, unlimited } = description;
        let (variable, link) = (&dataset.variables[at], links[at].clone());
        let name = &variable.name;
        let storage = calls.open_dataset(file, &link, 0).and_then(|open| calls.storage(&open));
        let storage = storage.with_context(|| format!("cannot read {name}"))?;
        let Storage { extent, chunk, is_filtered, cell, fill } =
            storage.map_err(|why| unfit(name, why))?;
        let element = variable.element;
        let wrong_size = || format!("has cells of {cell} bytes, which netCDF takes for {element}");
        ensure!(cell as u64 == element.size(), unfit(name, wrong_size()));

        let shape = Vec::from_iter(dataset.shape(variable).into_iter().map(|it| it as usize));
        let fits = |axis: usize| {
            let may_be_short = unlimited.contains(&variable.dimensions[axis]);
            extent[axis] == shape[axis] || may_be_short && extent[axis] < shape[axis]
        };
        let wrong_shape = || format!("has {extent:?} cells, and its dimensions have {shape:?}");
        ensure!(
            extent.len() == shape.len() && (0..shape.len()).all(fits),
            unfit(name, wrong_shape())
        );
        let has_short_rows =
            |chunk: &[usize]| chunk.last().is_some_and(|row| row * cell < SHORTEST_ROW);
        let chunk = chunk.filter(|chunk| is_filtered || has_short_rows(chunk));
        Ok(Self {
            link,
            grid: Grid::new(&shape, cell, chunk.as_deref()),
            extent,
            chunk_bytes: chunk
                .map_or(0, |chunk| chunk.into_iter().fold(cell, usize::saturating_mul)),
            fill: fill.unwrap_or_else(|| fill_value(variable)),
        })
    }

    fn unpack(&self, calls: &Calls, file: &Handle, window: &Slab) -> Result<Unpacked> {
        let dataset = calls.open_dataset(file, &self.link, self.chunk_bytes)?;
        let read = |part: &Slab| -> Result<Vec<u8>> {
            // If the writer has switched filling off, HDF5 stores nothing for what was never written.
            let mut bytes = self.fill.repeat(cells_in(part));
            let within =
                part.iter().zip(&self.extent).map(|(range, end)| range.start..range.end.min(*end));
            let stored = Slab::from_iter(within);
            if cells_in(&stored) > 0 {
                calls.read(&dataset, part, &stored, &mut bytes)?;
            }
            Ok(bytes)
        };
        if self.chunk_bytes == 0 {
            return read(window).map(Unpacked::Memory);
        }
        let cell = self.fill.len();
        let mut unpacked = Unpacked::with_room_for(cells_in(window) * cell)?;
        for part in self.grid.reads(window) {
            let bytes = read(&part)?;
            let mut rest = &*bytes;
            unpacked.write(stretches(window, &part).map(|stretch| {
                (stretch.start * cell, rest.split_off(..stretch.len() * cell).unwrap_or_default())
            }))?;
        }
        Ok(unpacked)
    }
}
