//! A file as HDF5 has it, beneath the netCDF library.
//!
//! That library passes over datasets and attributes whose types it lacks, misplaces the cells of a variable that is
//! shorter than its dimension, and may read a dimension in place of the variable of that name. So it only describes
//! the file. HDF5 says what the file has, and gives the cells.

use std::ffi::{CStr, CString, c_char, c_int, c_uint, c_void};
use std::ptr::{null, null_mut};

use anyhow::{Context, Result, bail, ensure};

use super::calls::{Calls, DAMAGED, Id, Visit};
use super::windows::{Slab, cells_in};

const DEFAULT: Id = 0;
const DATASET: c_int = 5;
const CHUNKED: c_int = 2;
const VIRTUAL: c_int = 3;
const FILL_OF_THE_USER: c_int = 2;
const BY_NAME: c_int = 0;
const ANY_ORDER: c_int = 2;
const MAX_RANK: usize = 32;
/// How netCDF marks a dataset that stands for a dimension, and has no cells.
const MERE_DIMENSION: &[u8] = b"This is a netCDF dimension but not a netCDF variable.";

/// Something that is open. It may be used and dropped only while the library is locked.
pub struct Handle {
    id: Id,
    release: unsafe extern "C" fn(Id) -> c_int,
}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: The call takes no pointer.
        unsafe { (self.release)(self.id) };
    }
}

/// Something that has a name in a file's outermost group.
pub struct Member {
    pub link: CString,
    pub attributes: Vec<String>,
    /// It is no group, type or mere dimension.
    pub has_cells: bool,
    /// It stands for a dimension.
    pub is_scale: bool,
}

/// How a dataset is stored.
pub struct Storage {
    pub extent: Vec<usize>,
    pub chunk: Option<Vec<usize>>,
    /// Whether its chunks are compressed or checked, and so can only be read whole.
    pub is_filtered: bool,
    /// The bytes that HDF5 stores for each cell that is read.
    pub cell: usize,
    pub fill: Option<Vec<u8>>,
}

fn succeeded(status: c_int) -> Result<usize> {
    usize::try_from(status).ok().context(DAMAGED)
}

/// The names that `iterate` hands to its visitor, which gets its second argument too.
fn names(iterate: impl FnOnce(Visit, *mut c_void) -> c_int) -> Result<Vec<CString>> {
    unsafe extern "C" fn add(
        _: Id,
        name: *const c_char,
        _: *const c_void,
        to: *mut c_void,
    ) -> c_int {
        // SAFETY: HDF5 gives a name that ends in a null character, and the list below.
        unsafe { (*to.cast::<Vec<CString>>()).push(CStr::from_ptr(name).to_owned()) };
        0
    }
    let mut names = Vec::<CString>::new();
    succeeded(iterate(add, (&raw mut names).cast()))?;
    Ok(names)
}

impl Calls {
    fn handle(&self, id: Id) -> Result<Handle> {
        ensure!(id >= 0, DAMAGED);
        Ok(Handle { id, release: self.H5Idec_ref })
    }

    pub fn open_file(&self, path: &CStr) -> Result<Handle> {
        // SAFETY: The path ends in a null character. The mode is that for reading.
        self.handle(unsafe { (self.H5Fopen)(path.as_ptr(), 0, DEFAULT) })
    }

    /// All that the outermost group has.
    pub fn members(&self, file: &Handle) -> Result<Vec<Member>> {
        // SAFETY: The visitor gets what it expects.
        let links = names(|visit, to| unsafe {
            (self.H5Literate2)(file.id, BY_NAME, ANY_ORDER, null_mut(), visit, to)
        })?;
        let described = |link: CString| {
            self.member(file, &link)
                .with_context(|| format!("cannot open {}", link.to_string_lossy()))
        };
        links.into_iter().map(described).collect()
    }

    pub fn member(&self, file: &Handle, link: &CStr) -> Result<Member> {
        let mut scale = [0_u8; 2 * MERE_DIMENSION.len()];
        // SAFETY: The name ends in a null character, the visitor gets what it expects, and `scale` has that length.
        unsafe {
            let object = self.handle((self.H5Oopen)(file.id, link.as_ptr(), DEFAULT))?;
            let attributes = names(|visit, to| {
                (self.H5Aiterate2)(object.id, BY_NAME, ANY_ORDER, null_mut(), visit, to)
            })?;
            let is_dataset = (self.H5Iget_type)(object.id) == DATASET;
            let is_scale = is_dataset && (self.H5DSis_scale)(object.id) > 0;
            if is_scale {
                (self.H5DSget_scale_name)(object.id, scale.as_mut_ptr().cast(), scale.len());
            }
            Ok(Member {
                link: link.to_owned(),
                attributes: attributes.iter().map(|it| it.to_string_lossy().into()).collect(),
                has_cells: is_dataset && !scale.starts_with(MERE_DIMENSION),
                is_scale,
            })
        }
    }

    /// Opens a dataset, of which HDF5 will keep the chunk that it read last, if that has at most `chunk_bytes`.
    pub fn open_dataset(&self, file: &Handle, link: &CStr, chunk_bytes: usize) -> Result<Handle> {
        // SAFETY: The name ends in a null character.
        unsafe {
            let open = |access| self.handle((self.H5Dopen2)(file.id, link.as_ptr(), access));
            let first = open(DEFAULT)?;
            let access = self.handle((self.H5Dget_access_plist)(first.id))?;
            // A dataset that is open already would keep its cache.
            drop(first);
            succeeded((self.H5Pset_chunk_cache)(access.id, 1, chunk_bytes, 0.0))?;
            open(access.id)
        }
    }

    /// The type in which this machine holds a cell of `dataset`, and its bytes.
    fn native_type(&self, dataset: &Handle) -> Result<(Handle, usize)> {
        // SAFETY: The calls take no pointers.
        unsafe {
            let stored = self.handle((self.H5Dget_type)(dataset.id))?;
            let native = self.handle((self.H5Tget_native_type)(stored.id, 0))?;
            let bytes = (self.H5Tget_size)(native.id);
            Ok((native, bytes))
        }
    }

    fn extent(&self, space: &Handle) -> Result<Vec<usize>> {
        let mut lengths = [0; MAX_RANK];
        // SAFETY: Without a list the call only counts, and the list has room for that many.
        unsafe {
            let rank =
                succeeded((self.H5Sget_simple_extent_dims)(space.id, null_mut(), null_mut()))?;
            ensure!(rank <= MAX_RANK, DAMAGED);
            succeeded((self.H5Sget_simple_extent_dims)(
                space.id,
                lengths.as_mut_ptr(),
                null_mut(),
            ))?;
            Ok(lengths[..rank].iter().map(|length| *length as usize).collect())
        }
    }

    /// The inner error says why the cells of `dataset` cannot be had, and follows its name.
    pub fn storage(&self, dataset: &Handle) -> Result<Result<Storage, String>> {
        let (native, cell) = self.native_type(dataset)?;
        // SAFETY: `lengths` has the room that the call is told, and `value` has room for a cell of that type.
        unsafe {
            let extent = self.extent(&self.handle((self.H5Dget_space)(dataset.id))?)?;
            let creation = self.handle((self.H5Dget_create_plist)(dataset.id))?;
            let chunk = match (self.H5Pget_layout)(creation.id) {
                // HDF5 gives fill values for a source that is missing.
                VIRTUAL => {
                    return Ok(Err("is a virtual dataset, whose cells lie elsewhere".into()));
                }
                CHUNKED => {
                    let mut lengths = [0; MAX_RANK];
                    let rank =
                        (self.H5Pget_chunk)(creation.id, MAX_RANK as c_int, lengths.as_mut_ptr());
                    let chunk = &lengths[..extent.len()];
                    ensure!(succeeded(rank)? == extent.len() && !chunk.contains(&0), DAMAGED);
                    Some(chunk.iter().map(|length| *length as usize).collect())
                }
                _ => None,
            };
            if let Some(filter) = self.missing_filter(&creation)? {
                let why = format!("needs the filter {filter}, which is not in HDF5_PLUGIN_PATH");
                return Ok(Err(why));
            }
            let (mut kind, mut fill) = (0, None);
            succeeded((self.H5Pfill_value_defined)(creation.id, &mut kind))?;
            if kind == FILL_OF_THE_USER && cell <= size_of::<u64>() {
                let mut value = 0_u64;
                succeeded((self.H5Pget_fill_value)(
                    creation.id,
                    native.id,
                    (&raw mut value).cast(),
                ))?;
                fill = Some(value.to_ne_bytes()[..cell].to_vec());
            }
            let is_filtered = (self.H5Pget_nfilters)(creation.id) != 0;
            Ok(Ok(Storage { extent, chunk, is_filtered, cell, fill }))
        }
    }

    fn missing_filter(&self, creation: &Handle) -> Result<Option<c_int>> {
        // SAFETY: The calls store nothing where they are given no pointer.
        unsafe {
            let count = succeeded((self.H5Pget_nfilters)(creation.id))? as c_uint;
            let mut filters = (0..count).map(|at| {
                let none = null_mut();
                (self.H5Pget_filter2)(creation.id, at, none, null_mut(), none, 0, null_mut(), none)
            });
            Ok(filters.find(|filter| (self.H5Zfilter_avail)(*filter) <= 0))
        }
    }

    /// Reads the `part` of a box `all` of `dataset` to its place in `into`, which has that whole box.
    pub fn read(&self, dataset: &Handle, all: &Slab, part: &Slab, into: &mut [u8]) -> Result<()> {
        let (native, cell) = self.native_type(dataset)?;
        let lengths = |slab: &Slab| Vec::from_iter(slab.iter().map(|range| range.len() as u64));
        let count = lengths(part);
        let in_file = Vec::from_iter(part.iter().map(|range| range.start as u64));
        let from_start = |(at, range): (&u64, &std::ops::Range<usize>)| at - range.start as u64;
        let in_memory = Vec::from_iter(in_file.iter().zip(all).map(from_start));
        // SAFETY: Each list has a number for each axis. HDF5 stores only within `memory`, which is as large as `into`.
        unsafe {
            let file = self.handle((self.H5Dget_space)(dataset.id))?;
            let rank = self.extent(&file)?.len();
            if rank != all.len() || cells_in(all).checked_mul(cell) != Some(into.len()) {
                bail!("the input has changed while it was read");
            }
            let memory = (self.H5Screate_simple)(rank as c_int, lengths(all).as_ptr(), null());
            let memory = self.handle(memory)?;
            // A scalar has no parts.
            for (space, start) in
                [(&file, in_file), (&memory, in_memory)].iter().filter(|_| rank > 0)
            {
                let select = self.H5Sselect_hyperslab;
                succeeded(select(space.id, 0, start.as_ptr(), null(), count.as_ptr(), null()))?;
            }
            let to = into.as_mut_ptr().cast();
            succeeded((self.H5Dread)(dataset.id, native.id, memory.id, file.id, DEFAULT, to))?;
        }
        Ok(())
    }
}
