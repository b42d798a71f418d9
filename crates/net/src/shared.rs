//! Memory that several processes of one machine map.
//!
//! The compiler cannot see the other processes, so it is the protocol that keeps accesses apart:
//! see [`crate::Arena`]. Every bit pattern is a valid byte and the size is sealed, so a process that
//! breaks the protocol can spoil bytes, but cannot make an access leave the mapping.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, OnceLock, Weak};
use std::{io, process, ptr, slice};

use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_core::message::job::SharedName;

use crate::above_standard;
use crate::headroom::has_ample_room;
use crate::pages::HUGE_PAGE;

/// Linux 6.1 and later. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

/// What this process has made, so that its own rank does not map it a second time.
static CREATED: Mutex<Vec<Weak<Mapping>>> = Mutex::new(Vec::new());

static BEFORE_SHARING: OnceLock<fn()> = OnceLock::new();

/// Has `hook` called each time before this process takes on shared pages, and [after](after_unsharing) it
/// may have lost some. That is for measuring its memory:
/// the kernel keeps one peak for private and shared pages together. Only the first hook counts.
pub fn before_sharing(hook: fn()) {
    BEFORE_SHARING.get_or_init(|| hook);
}

/// Says that this process, or another, may just have discarded shared pages that this one had.
pub fn after_unsharing() {
    BEFORE_SHARING.get().inspect(|hook| hook());
}

/// A handle to shared bytes, which stay mapped until the last handle in this process is dropped.
#[derive(Clone)]
pub struct SharedMemory(Arc<Mapping>);

struct Mapping {
    name: SharedName,
    start: *mut u8,
    backing: Backing,
}

enum Backing {
    /// The address and the length to unmap, and the file if others may yet have to open it.
    Kernel {
        whole: (*mut libc::c_void, usize),
        _file: Option<File>,
    },
    Heap {
        _bytes: Vec<u8>,
    },
}

// SAFETY: the pointers are to bytes that belong to no thread.
unsafe impl Send for Mapping {}
// SAFETY: likewise.
unsafe impl Sync for Mapping {}

impl SharedMemory {
    /// Bytes on the heap, for a machine whose processes are all simulated in this one.
    pub fn simulated(name: SharedName) -> Self {
        let mut bytes = vec![0xa5; name.length as usize];
        let start = bytes.as_mut_ptr();
        Self(Arc::new(Mapping { name, start, backing: Backing::Heap { _bytes: bytes } }))
    }

    /// New memory. The `token` must be random.
    pub fn create(length: u32, token: u64) -> io::Result<Self> {
        let size = (length as usize).next_multiple_of(HUGE_PAGE) as u64;
        // Growing a file past this limit would raise a signal.
        if getrlimit(Resource::RLIMIT_FSIZE)?.0 < size {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let flags = MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING;
        let file = File::from(above_standard(|| Ok(memfd_create(label(token).as_str(), flags)?))?);
        file.set_len(size)?;
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_SEAL))?;
        let name = SharedName { pid: process::id(), descriptor: file.as_raw_fd(), token, length };
        let mapping = Arc::new(Mapping::new(name, file, true)?);
        let mut created = CREATED.lock();
        created.retain(|other| other.strong_count() > 0);
        created.push(Arc::downgrade(&mapping));
        Ok(Self(mapping))
    }

    /// Maps what another process has made.
    pub(crate) fn open(name: SharedName) -> io::Result<Self> {
        let own = CREATED.lock().iter().filter_map(Weak::upgrade).find(|own| own.name == name);
        if let Some(own) = own {
            return Ok(Self(own));
        }
        let file = open_file(name, File::options().read(true).write(true))?;
        Ok(Self(Arc::new(Mapping::new(name, file, false)?)))
    }

    /// Copies from `start` on out of what another process has made. No page of it becomes this one's.
    pub(crate) fn read(name: SharedName, start: u64, into: &mut [u8]) -> io::Result<()> {
        open_file(name, File::options().read(true))?.read_exact_at(into, start)
    }

    /// Copies its bytes from `start` on, whatever they are just now.
    pub(crate) fn copy_out(&self, start: usize, into: &mut [u8]) {
        // SAFETY: the range is mapped, and no reference to it is made.
        unsafe { ptr::copy(self.at(&(start..start + into.len())), into.as_mut_ptr(), into.len()) }
    }

    /// What another process needs in order to map it.
    pub fn name(&self) -> SharedName {
        self.0.name
    }

    /// Gives its pages back to the kernel, in every process. Nobody may be using its bytes.
    pub(crate) fn discard(&self) {
        self.0.advise(0..self.0.size(), libc::MADV_REMOVE);
        after_unsharing();
    }

    /// Gets new pages for those that were discarded, which is quicker than touching each.
    pub(crate) fn refill(&self) {
        self.0.populate(true);
    }

    /// Where `bytes` start in this memory, if they lie in it.
    pub(crate) fn position_of(&self, bytes: &[u8]) -> Option<usize> {
        let position = bytes.as_ptr().addr().checked_sub(self.0.start.addr())?;
        (position + bytes.len() <= self.0.name.length as usize).then_some(position)
    }

    /// The bytes in `range`.
    ///
    /// # Safety
    /// Nobody may write them while they are borrowed.
    pub unsafe fn bytes(&self, range: Range<usize>) -> &[u8] {
        // SAFETY: the range is mapped for as long as `self` lives.
        unsafe { slice::from_raw_parts(self.at(&range), range.len()) }
    }

    /// The bytes in `range`, to be written.
    ///
    /// # Safety
    /// Nobody else may read or write them while they are borrowed, through any handle.
    pub unsafe fn bytes_mut(&mut self, range: Range<usize>) -> &mut [u8] {
        // SAFETY: as for reading.
        unsafe { slice::from_raw_parts_mut(self.at(&range), range.len()) }
    }

    /// The bytes of each of `places`, which count from `start`.
    ///
    /// # Safety
    /// As for [`Self::bytes`].
    pub unsafe fn places<'a>(
        &'a self,
        start: usize,
        places: &'a Extents,
    ) -> impl Iterator<Item = &'a [u8]> {
        // SAFETY: the caller ensures it.
        places.iter().map(move |place| unsafe { self.bytes(shifted(place, start)) })
    }

    /// As [`Self::places`], to be written.
    ///
    /// # Safety
    /// As for [`Self::bytes_mut`].
    pub unsafe fn places_mut<'a>(
        &'a mut self,
        start: usize,
        places: &'a Extents,
    ) -> impl Iterator<Item = &'a mut [u8]> {
        let ranges = places.iter().map(move |place| shifted(place, start));
        // SAFETY: as for `bytes_mut`, and no two ranges of a list have the same byte.
        ranges.map(|range| unsafe { slice::from_raw_parts_mut(self.at(&range), range.len()) })
    }

    fn at(&self, range: &Range<usize>) -> *mut u8 {
        assert!(range.start <= range.end && range.end <= self.0.name.length as usize);
        self.0.start.wrapping_add(range.start)
    }
}

/// In another pid namespace the name may lead to any file, so that is opened for access only once its
/// token has been checked.
fn open_file(name: SharedName, options: &fs::OpenOptions) -> io::Result<File> {
    let theirs = format!("/proc/{}/fd/{}", name.pid, name.descriptor);
    let handle = File::options().read(true).custom_flags(libc::O_PATH).open(theirs)?;
    let ours = format!("/proc/self/fd/{}", handle.as_raw_fd());
    let expected = format!("/memfd:{} (deleted)", label(name.token));
    if fs::read_link(&ours)?.as_os_str() != expected.as_str()
        || handle.metadata()?.len() < name.length.into()
    {
        return Err(io::ErrorKind::NotFound.into());
    }
    above_standard(|| options.open(ours))
}

fn shifted(place: ByteRange, by: usize) -> Range<usize> {
    place.start as usize + by..place.end as usize + by
}

fn label(token: u64) -> String {
    format!("sheaf-{token:016x}")
}

impl Mapping {
    /// Maps `file` at the start of a huge page, and faults all of it in with one call.
    fn new(name: SharedName, file: File, is_creator: bool) -> io::Result<Self> {
        let size = (name.length as usize).next_multiple_of(HUGE_PAGE);
        let (reserved, private) = (size + HUGE_PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // It stays mapped until the job ends, and sockets can do without it.
        if !has_ample_room(reserved) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        // SAFETY: a new anonymous mapping overlaps nothing.
        let whole = unsafe { libc::mmap(ptr::null_mut(), reserved, 0, private, -1, 0) };
        if whole == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let start = whole.map_addr(|address| address.next_multiple_of(HUGE_PAGE));
        let (access, kind) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_FIXED);
        // SAFETY: it replaces only some of what was just reserved.
        let mapped = unsafe { libc::mmap(start, size, access, kind, file.as_raw_fd(), 0) };
        let error = (mapped == libc::MAP_FAILED).then(io::Error::last_os_error);
        let backing =
            Backing::Kernel { whole: (whole, reserved), _file: is_creator.then_some(file) };
        let mapping = Self { name, start: start.cast(), backing };
        if let Some(error) = error {
            return Err(error);
        }
        mapping.advise(0..size, libc::MADV_DONTFORK);
        mapping.populate(is_creator);
        Ok(mapping)
    }

    /// What the kernel has mapped, which is nothing in a simulation.
    fn size(&self) -> usize {
        match self.backing {
            Backing::Kernel { .. } => (self.name.length as usize).next_multiple_of(HUGE_PAGE),
            Backing::Heap { .. } => 0,
        }
    }

    fn populate(&self, is_empty: bool) {
        BEFORE_SHARING.get().inspect(|hook| hook());
        let size = self.size();
        if is_empty {
            // Most systems give shared memory no huge pages unless asked, and the kernel collapses
            // only a range that has a page already.
            for page in (0..size).step_by(HUGE_PAGE) {
                self.advise(page..page + 1, libc::MADV_POPULATE_WRITE);
            }
            self.advise(0..size, MADV_COLLAPSE);
        }
        // A read fault maps many pages at once, and maps them writable. A write fault maps one.
        self.advise(0..size, libc::MADV_POPULATE_READ);
    }

    /// Advice that an old kernel does not know costs only time.
    fn advise(&self, range: Range<usize>, advice: libc::c_int) {
        // SAFETY: the range is mapped. Only removal changes bytes, and nobody is using them then.
        unsafe { libc::madvise(self.start.wrapping_add(range.start).cast(), range.len(), advice) };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if let Backing::Kernel { whole: (start, length), .. } = self.backing {
            // SAFETY: the last handle is gone, and with it every borrow.
            unsafe { libc::munmap(start, length) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_mapping_has_the_same_bytes_and_needs_the_token() {
        let mut created = SharedMemory::create(5000, 17).unwrap();
        // With another length it is not taken for the one that this process has already.
        let name = SharedName { length: 4000, ..created.name() };
        let opened = SharedMemory::open(name).unwrap();
        // SAFETY: the write has ended before anything is read.
        unsafe {
            created.bytes_mut(3998..4000).copy_from_slice(b"ab");
            assert_eq!(opened.bytes(3998..4000), b"ab");
            assert_eq!(opened.position_of(created.bytes(0..1)), None);
        }
        assert!(SharedMemory::open(SharedName { token: 18, ..name }).is_err());
        assert!(SharedMemory::open(SharedName { descriptor: 2, ..name }).is_err());
        assert!(SharedMemory::open(SharedName { length: 1 << 30, ..name }).is_err());
    }
}
