//! Files in the format netCDF-4, which is HDF5's, through the libraries of both.

#![allow(unsafe_code)]

mod calls;
mod hdf5;
mod inquiry;
mod windows;

use std::ffi::CString;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use self::calls::{Calls, with_library};
use self::hdf5::{Handle, Storage};
use self::inquiry::{Description, describe};
use self::windows::{Grid, Kept, Slab, cells_in};
use crate::dataset::{Dataset, LeftOut, fill_value, unfit};

pub const MAGIC: &[u8] = b"\x89HDF\r\n\x1a\n";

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
    reader: Mutex<Option<Reader>>,
}

struct Stored {
    link: CString,
    grid: Grid,
    /// The dataset's lengths. Along an unlimited dimension, it may be shorter than the variable.
    extent: Vec<usize>,
    chunk_bytes: usize,
    /// The value of a cell that nobody has written.
    fill: Vec<u8>,
}

struct Reader {
    windows: Kept,
    /// The dataset that was read last, and its place among the variables.
    dataset: Option<(usize, Handle)>,
    file: Handle,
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
            let reader = Reader { windows: Kept::default(), dataset: None, file };
            Ok((description.dataset, Self { variables, reader: Mutex::new(Some(reader)) }))
        })
    }

    /// Fills `into` with the bytes of a `variable` from `offset` on.
    pub fn read(&self, variable: usize, offset: u64, mut into: &mut [u8]) -> Result<()> {
        let stored = &self.variables[variable];
        let (cell, mut offset) = (stored.fill.len(), offset as usize);
        let mut reader = self.reader.lock();
        let Reader { windows, dataset, file } = reader.as_mut().context("the file is closed")?;
        while !into.is_empty() {
            let (window, first) = stored.grid.window_at(offset / cell);
            let read = |calls: &Calls| {
                let open = match dataset.take().filter(|(known, _)| *known == variable) {
                    Some((_, open)) => open,
                    None => calls.open_dataset(file, &stored.link, stored.chunk_bytes)?,
                };
                stored.read(calls, &dataset.insert((variable, open)).1, &window)
            };
            let bytes =
                windows.get((variable, first), cells_in(&window) * cell, || with_library(read))?;
            let bytes = &bytes[offset - first * cell..];
            let own = into.split_off_mut(..bytes.len().min(into.len())).unwrap_or_default();
            own.copy_from_slice(&bytes[..own.len()]);
            offset += own.len();
        }
        Ok(())
    }
}

impl Drop for LibraryFile {
    fn drop(&mut self) {
        let close = |_: &Calls| {
            drop(self.reader.get_mut().take());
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
        let Storage { extent, chunk, cell, fill } = storage.map_err(|why| unfit(name, why))?;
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
        Ok(Self {
            link,
            grid: Grid::new(&shape, cell, chunk.as_deref()),
            extent,
            chunk_bytes: chunk.into_iter().flatten().fold(cell, usize::saturating_mul),
            fill: fill.unwrap_or_else(|| fill_value(variable)),
        })
    }

    fn read(&self, calls: &Calls, dataset: &Handle, window: &Slab) -> Result<Vec<u8>> {
        // If the writer has switched filling off, HDF5 stores nothing for what was never written.
        let mut bytes = self.fill.repeat(cells_in(window));
        let within =
            window.iter().zip(&self.extent).map(|(range, end)| range.start..range.end.min(*end));
        for part in self.grid.reads(&within.collect()) {
            calls.read(dataset, window, &part, &mut bytes)?;
        }
        Ok(bytes)
    }
}
