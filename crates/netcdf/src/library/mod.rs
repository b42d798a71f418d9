//! Files in the format netCDF-4, which is HDF5's, through the netCDF library.

#![allow(unsafe_code)]

mod calls;

use std::collections::{BTreeMap, VecDeque};
use std::ffi::{CStr, CString, c_char, c_int};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::ptr::null_mut;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use sheaf_core::arrays::Element;

use self::calls::{Calls, with_library};
use crate::dataset::{Attribute, Dataset, Dimension, LeftOut, Variable, element_of, unfit};
use crate::slabs::slabs;

pub const MAGIC: &[u8] = b"\x89HDF\r\n\x1a\n";
const GLOBAL: c_int = -1;
const STRING: c_int = 12;
const CHUNKED: c_int = 0;
const MAX_NAME: usize = 256;
const MAX_VAR_DIMS: usize = 1024;
/// No checkpoint has longer attributes.
const MAX_ATTRIBUTE: usize = 16 << 20;
/// What the library may keep of the chunks that it has unpacked. It needs room for one, however large.
const CACHE: usize = 256 << 20;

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
    id: c_int,
    variables: Vec<Stored>,
    /// The variables that have a cache, the one that was read last at the back.
    cached: Mutex<VecDeque<usize>>,
}

struct Stored {
    id: c_int,
    cell: usize,
    shape: Vec<usize>,
    /// Its fastest unlimited axis, or 0. It may be shorter there than the dimension is. The library then misplaces
    /// cells and fill values, without an error, unless a slab has one cell along each slower axis.
    widest: usize,
    /// The bytes and the number of the chunks that a read in order comes back to.
    cache: (usize, usize),
}

impl LibraryFile {
    /// Opens the file at `path`, and gives all of it that is not `left_out`.
    pub fn open(path: &Path, left_out: &mut LeftOut) -> Result<(Dataset, Self)> {
        // The library would take a path such as `http://a/b` for an address.
        let path = CString::new(path.canonicalize()?.as_os_str().as_bytes())?;
        let mut id = 0;
        // SAFETY: Both pointers are valid. The mode is that for reading.
        with_library(|calls| calls.check(unsafe { (calls.nc_open)(path.as_ptr(), 0, &mut id) }))?;
        let mut file = Self { id, variables: Vec::new(), cached: Mutex::default() };
        let dataset = with_library(|calls| {
            let mut inquiry = Inquiry { calls, file: id, left_out, dimensions: BTreeMap::new() };
            inquiry.dataset(&mut file.variables)
        })?;
        Ok((dataset, file))
    }

    /// Fills `into` with whole cells of a `variable`, from its byte at `offset` on.
    pub fn read(&self, variable: usize, offset: u64, mut into: &mut [u8]) -> Result<()> {
        let Stored { id, cell, shape, widest, .. } = &self.variables[variable];
        let first = offset as usize / cell;
        with_library(|calls| {
            self.give_cache(calls, variable)?;
            for slab in slabs(shape, *widest, first..first + into.len() / cell) {
                let length = slab.count.iter().product::<usize>() * cell;
                let own = into.split_off_mut(..length).context("a slab is too long")?;
                // The library stores typed values, which need their alignment.
                let is_aligned = own.as_ptr().addr().is_multiple_of(*cell);
                let mut aligned = vec![0_u64; if is_aligned { 0 } else { length.div_ceil(8) }];
                let to = if is_aligned { own.as_mut_ptr() } else { aligned.as_mut_ptr().cast() };
                let (start, count) = (slab.start.as_ptr(), slab.count.as_ptr());
                // SAFETY: Both lists have a number for each axis, and `to` has room for the slab.
                let status = unsafe { (calls.nc_get_vara)(self.id, *id, start, count, to.cast()) };
                calls.check(status)?;
                own.iter_mut()
                    .zip(aligned.iter().flat_map(|it| it.to_ne_bytes()))
                    .for_each(|(to, byte)| *to = byte);
            }
            Ok(())
        })
    }

    /// The library has a cache for each variable, and would keep them all filled until the file is closed.
    fn give_cache(&self, calls: &Calls, variable: usize) -> Result<()> {
        let set = |at: usize, (bytes, chunks): (usize, usize)| {
            let (id, slots) = (self.variables[at].id, (chunks * 10) | 1);
            // SAFETY: The call takes no pointer.
            calls.check(unsafe { (calls.nc_set_var_chunk_cache)(self.id, id, bytes, slots, 1.0) })
        };
        let mut cached = self.cached.lock();
        if let Some(at) = cached.iter().position(|it| *it == variable) {
            cached.remove(at);
        } else if self.variables[variable].cache.0 > 0 {
            set(variable, self.variables[variable].cache)?;
        } else {
            return Ok(());
        }
        let bytes = |at: &usize| self.variables[*at].cache.0.max(CACHE / 64);
        while cached.iter().map(bytes).sum::<usize>() + bytes(&variable) > CACHE {
            let Some(oldest) = cached.pop_front() else { break };
            set(oldest, (1, 0))?;
        }
        cached.push_back(variable);
        Ok(())
    }
}

impl Drop for LibraryFile {
    fn drop(&mut self) {
        // SAFETY: The call takes no pointer.
        with_library(|calls| calls.check(unsafe { (calls.nc_close)(self.id) })).ok();
    }
}

/// Asks the library what an open file has.
struct Inquiry<'a> {
    calls: &'a Calls,
    file: c_int,
    left_out: &'a mut LeftOut,
    /// The place in the dataset of each dimension, by the library's number.
    dimensions: BTreeMap<c_int, usize>,
}

impl Inquiry<'_> {
    /// The name that `ask` stores.
    fn name(&self, ask: impl FnOnce(*mut c_char) -> c_int) -> Result<String> {
        let mut name = [0_u8; MAX_NAME + 1];
        self.calls.check(ask(name.as_mut_ptr().cast()))?;
        let name = CStr::from_bytes_until_nul(&name)?;
        Ok(name.to_str().with_context(|| format!("the name {name:?} is not UTF-8"))?.to_owned())
    }

    fn dataset(&mut self, stored: &mut Vec<Stored>) -> Result<Dataset> {
        self.refuse_groups()?;
        let mut dataset =
            Dataset { attributes: self.attributes("", GLOBAL)?, ..Dataset::default() };
        let mut count = 0;
        // SAFETY: The pointer is valid.
        self.calls.check(unsafe { (self.calls.nc_inq_nvars)(self.file, &mut count) })?;
        let unlimited = self.unlimited_dimensions()?;
        for id in 0..count {
            let Some(variable) = self.variable(id, &mut dataset)? else { continue };
            let shape = Vec::from_iter(dataset.shape(&variable).into_iter().map(|it| it as usize));
            let cell = variable.element.size() as usize;
            let is_unlimited = |at| unlimited.iter().any(|it| self.dimensions.get(it) == Some(at));
            let widest = variable.dimensions.iter().rposition(is_unlimited).unwrap_or(0);
            let cache = self.cache_for(id, cell, &shape)?;
            stored.push(Stored { id, cell, shape, widest, cache });
            dataset.variables.push(variable);
        }
        Ok(dataset)
    }

    /// By the library's numbers.
    fn unlimited_dimensions(&self) -> Result<Vec<c_int>> {
        let (calls, mut count) = (self.calls, 0);
        // SAFETY: Without a list, the call only counts.
        calls.check(unsafe { (calls.nc_inq_unlimdims)(self.file, &mut count, null_mut()) })?;
        let mut ids = vec![0; usize::try_from(count)?];
        // SAFETY: The list has room for all.
        let status = unsafe { (calls.nc_inq_unlimdims)(self.file, &mut count, ids.as_mut_ptr()) };
        calls.check(status)?;
        Ok(ids)
    }

    fn refuse_groups(&mut self) -> Result<()> {
        let (calls, mut count) = (self.calls, 0);
        // SAFETY: Without a list, the call only counts.
        calls.check(unsafe { (calls.nc_inq_grps)(self.file, &mut count, null_mut()) })?;
        let mut groups = vec![0; usize::try_from(count)?];
        // SAFETY: The list has room for all.
        calls.check(unsafe { (calls.nc_inq_grps)(self.file, &mut count, groups.as_mut_ptr()) })?;
        for group in groups {
            // SAFETY: There is room for the longest name.
            let name = self.name(|name| unsafe { (calls.nc_inq_grpname)(group, name) })?;
            ensure!(
                self.left_out.has(&name),
                unfit(&name, "is a group, and a checkpoint has none")
            );
        }
        Ok(())
    }

    /// The variable of this `id`, unless it is left out. This adds its dimensions to the `dataset`.
    fn variable(&mut self, id: c_int, dataset: &mut Dataset) -> Result<Option<Variable>> {
        let (calls, file) = (self.calls, self.file);
        let (mut code, mut axes, mut ids) = (0, 0, [0; MAX_VAR_DIMS]);
        // SAFETY: There is room for the longest name, and for the most dimensions.
        let name = self.name(|name| unsafe {
            (calls.nc_inq_var)(file, id, name, &mut code, &mut axes, ids.as_mut_ptr(), null_mut())
        })?;
        if self.left_out.has(&name) {
            return Ok(None);
        }
        let element = element_of(code as u64).ok_or_else(|| unfit(&name, foreign_type(code)))?;
        let mut dimensions = Vec::new();
        for &id in ids.iter().take(usize::try_from(axes)?) {
            if !self.dimensions.contains_key(&id) {
                let mut length = 0;
                // SAFETY: There is room for the longest name.
                let name =
                    self.name(|name| unsafe { (calls.nc_inq_dim)(file, id, name, &mut length) })?;
                self.dimensions.insert(id, dataset.dimensions.len());
                dataset.dimensions.push(Dimension { name, length: length as u64 });
            }
            dimensions.push(self.dimensions[&id]);
        }
        let attributes = self.attributes(&name, id)?;
        Ok(Some(Variable { name, element, dimensions, attributes }))
    }

    fn attributes(&mut self, owner: &str, id: c_int) -> Result<Vec<Attribute>> {
        let (calls, file, mut count) = (self.calls, self.file, 0);
        // SAFETY: The pointer is valid.
        calls.check(unsafe { (calls.nc_inq_varnatts)(file, id, &mut count) })?;
        let mut attributes = Vec::new();
        for number in 0..count {
            // SAFETY: There is room for the longest name.
            let name =
                self.name(|name| unsafe { (calls.nc_inq_attname)(file, id, number, name) })?;
            let full_name = format!("{owner}:{name}");
            if !self.left_out.has(&full_name) {
                let (element, cells) = self.value(id, &CString::new(&*name)?, &full_name)?;
                attributes.push(Attribute { name, element, cells });
            }
        }
        Ok(attributes)
    }

    fn value(&self, id: c_int, name: &CStr, full_name: &str) -> Result<(Element, Vec<u8>)> {
        let (calls, file, name) = (self.calls, self.file, name.as_ptr());
        let (mut code, mut count) = (0, 0);
        // SAFETY: All pointers are valid.
        calls.check(unsafe { (calls.nc_inq_att)(file, id, name, &mut code, &mut count) })?;
        if code == STRING {
            let why = || format!("is a list of {count} texts, and an attribute may have one");
            ensure!(count == 1, unfit(full_name, why()));
            let mut text: *mut c_char = null_mut();
            // SAFETY: The library stores one pointer, to a text that it frees when it is asked to.
            return unsafe {
                calls.check((calls.nc_get_att)(file, id, name, (&raw mut text).cast()))?;
                let cells =
                    if text.is_null() { &[] } else { CStr::from_ptr(text).to_bytes() }.to_vec();
                (calls.nc_free_string)(1, &mut text);
                Ok((Element::Char, cells))
            };
        }
        let element =
            element_of(code as u64).ok_or_else(|| unfit(full_name, foreign_type(code)))?;
        let length = count.saturating_mul(element.size() as usize);
        ensure!(
            length <= MAX_ATTRIBUTE,
            unfit(full_name, format!("has {length} bytes, which is too many"))
        );
        let mut words = vec![0_u64; length / 8 + 1];
        // SAFETY: There is room for all its cells, which are aligned.
        calls.check(unsafe { (calls.nc_get_att)(file, id, name, words.as_mut_ptr().cast()) })?;
        Ok((element, words.into_iter().flat_map(u64::to_ne_bytes).take(length).collect()))
    }

    /// See [`Stored::cache`]. The chunks that it comes back to are all that share their place along the
    /// slowest axis on which a chunk has several cells.
    fn cache_for(&self, id: c_int, cell: usize, shape: &[usize]) -> Result<(usize, usize)> {
        let (calls, mut storage, mut chunk) = (self.calls, CHUNKED + 1, vec![1; shape.len()]);
        // SAFETY: The list has room for a number for each axis.
        calls.check(unsafe {
            (calls.nc_inq_var_chunking)(self.file, id, &mut storage, chunk.as_mut_ptr())
        })?;
        if storage != CHUNKED || chunk.contains(&0) {
            return Ok((0, 0));
        }
        let bytes = chunk.iter().copied().fold(cell, usize::saturating_mul);
        let faster = chunk.iter().zip(shape).skip_while(|(chunk, _)| **chunk == 1).skip(1);
        let count =
            faster.map(|(chunk, length)| length.div_ceil(*chunk)).fold(1, usize::saturating_mul);
        // Reads that follow each other may be made in either order, so two such rows are in use.
        let count = count.saturating_mul(2).min(CACHE / bytes).clamp(1, 1 << 16);
        Ok((bytes * count, count))
    }
}

fn foreign_type(code: c_int) -> &'static str {
    match code {
        STRING => "is of texts of any length, and an array's texts have one length",
        _ => "has a compound, enumerated, opaque or ragged type, which a checkpoint lacks",
    }
}
