//! Moving bytes to and from one file of a folder, in the way that suits its file system.
//!
//! - Large aligned transfers bypass the page cache on local disks.
//! - Places that lie close together are moved in one request, gaps included.
//! - What goes through the page cache starts for the disk at once, so that little is left to sync.
//!
//! Lustre drops the pages that it fails to write, and tells only the first process of the machine to
//! ask. That may be a forked child, or one in another container. So there a sync reads all back.
//!
//! journal/folder-speed.md has the measurements.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{OnceLock, Weak};

use bytes::Bytes;
use nix::errno::Errno;
use nix::sys::statfs::{EXT4_SUPER_MAGIC, FsType, NFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};
use nix::sys::uio::pwritev;
use rustix::fs::{AtFlags, FallocateFlags, OFlags, StatxFlags};
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_net::Buffer;

use crate::data::crowded::write_in_crowd;
use crate::names::beneath::{Dir, FILE_MODE};
use crate::names::client_cache::ClientCache;
use crate::names::marks;
use crate::sys;
use crate::{OpenMode, ReadBack};

/// Direct I/O needs addresses, offsets and lengths that are multiples of this.
const PAGE: usize = 4096;
/// A shorter transfer goes through the page cache, which gathers it with its neighbours.
const LEAST_DIRECT: usize = 256 << 10;
const PREFER_DIRECT: [FsType; 2] = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC];
/// A hole of this size stays a hole, even if the file system reports larger blocks. Distributed
/// ones report their stripe, and allocate far less at a time.
const LARGEST_BLOCK: u64 = 64 << 10;
/// Enough for any gap that has no whole block.
static ZEROS: [u8; 2 * LARGEST_BLOCK as usize] = [0; _];
/// With their gaps, these are as many buffers as one system call takes.
const PLACES_A_WRITE: usize = 512;
/// The most that is read at once for several places. Each thread that reads takes this much memory.
const JOINED_READ: u64 = 256 << 10;

/// One file, open through the page cache and, if that is worth it, past it.
pub struct FileIo {
    cached: File,
    direct: Option<File>,
    /// The size of the smallest hole that must stay one.
    block: u64,
    is_in_memory: bool,
    /// Whether it may be written through a mapping, and whether it is.
    may_map: bool,
    is_mapped: AtomicBool,
    read_back: ReadBack,
    /// NFS lets a write report that earlier ones were dropped, and the next sync then succeeds.
    writes_report_losses: bool,
    /// The error of such a write.
    reported_loss: OnceLock<i32>,
}

/// Fails unless `path` is the only name of the file that has been opened there, which has this `inode`.
/// Whoever may write the folder could otherwise have any file of this user's overwritten, by linking it.
fn check_only_name(dir: &Dir, path: &str, inode: u64) -> io::Result<()> {
    // By name and not by the descriptor, since a planted link can be taken away after the open.
    let named = dir.stat(path, StatxFlags::INO | StatxFlags::NLINK)?;
    if named.stx_ino == inode && named.stx_nlink <= 1 {
        return Ok(());
    }
    Err(io::Error::new(ErrorKind::InvalidData, "another program has linked or replaced it"))
}

/// As [`check_only_name`], but it allows for a backup by `cp -al`, which links a `file` that is being saved.
/// So a new file is marked with its name, which only one who may write it can do. Its seal replaces that mark.
fn check_is_own(dir: &Dir, path: &str, file: &File, found: &Metadata) -> io::Result<()> {
    let name = path.rsplit('/').next().unwrap_or(path).as_bytes();
    match check_only_name(dir, path, found.ino()) {
        Err(error) if error.kind() == ErrorKind::InvalidData && marks::get_from(file)? == name => {}
        // Without the mark, only such a backup fails the save.
        Ok(()) if found.len() == 0 => _ = marks::attach(file, name),
        checked => checked?,
    }
    Ok(())
}

/// Whether direct I/O to `file` must be aligned to more than a page of 4 KiB.
pub fn has_large_sectors(file: &File) -> bool {
    let found = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    found.is_ok_and(|it| it.stx_dio_offset_align.max(it.stx_dio_mem_align) as usize > PAGE)
}

/// Calls `transfer` for each run of `places`. A run goes on while the next place `joins` it.
fn for_each_run(
    places: &Extents,
    joins: impl Fn(&[ByteRange], ByteRange) -> bool,
    mut transfer: impl FnMut(&[ByteRange]) -> io::Result<()>,
) -> io::Result<()> {
    let mut run = Vec::new();
    for place in places.iter() {
        if !run.is_empty() && !joins(&run, place) {
            transfer(&run)?;
            run.clear();
        }
        run.push(place);
    }
    if run.is_empty() { Ok(()) } else { transfer(&run) }
}

fn hull(run: &[ByteRange]) -> ByteRange {
    ByteRange::new(run[0].start, run[run.len() - 1].end)
}

fn bytes_in(run: &[ByteRange]) -> usize {
    run.iter().map(|place| place.len() as usize).sum()
}

impl FileIo {
    pub fn open(cache: &ClientCache, dir: &Dir, path: &str, mode: OpenMode) -> io::Result<Self> {
        if mode == OpenMode::CreateShared {
            dir.create(path, OFlags::empty(), FILE_MODE)?;
        }
        // Another file system may be mounted below the folder.
        let (parent, _) = dir.parent_of(path)?;
        let read_back = ReadBack::new(cache.is_lustre(&parent))?;
        let reads_back = mode != OpenMode::Read && read_back.is_needed();
        let file_system = cache.type_of(&parent)?;
        let prefers_direct = PREFER_DIRECT.contains(&file_system);
        let wants_map = file_system == TMPFS_MAGIC && mode == OpenMode::Write;
        let access = match mode {
            OpenMode::Read => OFlags::RDONLY,
            _ if reads_back || wants_map => OFlags::RDWR,
            _ => OFlags::WRONLY,
        };
        let (cached, found) = if mode == OpenMode::Create {
            let file = dir.create(path, access, FILE_MODE)?;
            let found = file.metadata()?;
            (file, found)
        } else {
            dir.open_file(path, access)?
        };
        match mode {
            OpenMode::Write => check_is_own(dir, path, &cached, &found)?,
            OpenMode::CreateShared => check_only_name(dir, path, found.ino())?,
            _ => {}
        }
        // An image that seems to have been read by another program is copied, which only takes time.
        let leaves_no_trace =
            (reads_back || wants_map) && rustix::fs::fcntl_setfl(&cached, OFlags::NOATIME).is_ok();
        let open_direct = || {
            let (direct, again) = dir.open_file(path, access | OFlags::DIRECT).ok()?;
            // The name may have been given to another file between the two calls.
            (again.ino() == found.ino() && !has_large_sectors(&direct)).then_some(direct)
        };
        let direct = prefers_direct.then(open_direct).flatten();
        let block = found.blksize().clamp(1, LARGEST_BLOCK);
        Ok(Self {
            cached,
            direct,
            block,
            is_in_memory: file_system == TMPFS_MAGIC,
            may_map: wants_map && leaves_no_trace,
            is_mapped: AtomicBool::new(false),
            read_back,
            writes_report_losses: file_system == NFS_SUPER_MAGIC,
            reported_loss: OnceLock::new(),
        })
    }

    pub fn bypasses_cache(&self) -> bool {
        self.direct.is_some()
    }

    pub fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    pub fn expect_crowd(&self) {
        self.is_mapped.store(self.may_map, Relaxed);
    }

    /// The descriptor for the start of a transfer of `bytes` at `offset`, and how many it takes.
    fn choose(&self, bytes: &[u8], offset: u64) -> (&File, usize) {
        let is_aligned = (bytes.as_ptr().addr() | offset as usize).is_multiple_of(PAGE);
        match &self.direct {
            Some(direct) if is_aligned && bytes.len() >= LEAST_DIRECT => {
                (direct, bytes.len() / PAGE * PAGE)
            }
            _ => (&self.cached, bytes.len()),
        }
    }

    pub fn write(&self, places: &Extents, mut bytes: &[u8]) -> io::Result<()> {
        let all = bytes;
        let joins = |run: &[ByteRange], next: ByteRange| {
            let first_block_end = hull(run).end.next_multiple_of(self.block) + self.block;
            run.len() < PLACES_A_WRITE && next.start < first_block_end
        };
        for_each_run(places, joins, |run| {
            let bytes = bytes.split_off(..bytes_in(run)).ok_or(ErrorKind::InvalidInput)?;
            match run {
                [place] => self.write_one(place.start, bytes),
                _ => self.write_with_gaps(run, bytes),
            }
        })
        .inspect_err(|error| self.note_failed_write(error))?;
        sys::start_writeback(&self.cached, places.hull());
        self.read_back.note(places, all);
        Ok(())
    }

    /// Writes bytes that stay their owner's. It has no hold on them while it waits for the file system.
    pub fn write_unheld(&self, offset: u64, source: &Weak<Bytes>) -> io::Result<()> {
        let mut done = 0;
        let place = loop {
            let bytes = source.upgrade().ok_or(ErrorKind::Interrupted)?;
            if done == bytes.len() {
                let place = ByteRange::at(offset, done as u64);
                self.read_back.note(&[place].into_iter().collect(), &bytes);
                break place;
            }
            let at = offset + done as u64;
            let (file, length) = self.choose(&bytes[done..], at);
            let address = bytes[done..].as_ptr();
            drop(bytes);
            done += match sys::write_from(file, address, length, at) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Err(Errno::EINTR) => 0,
                written => written.inspect_err(|&error| self.note_failed_write(&error.into()))?,
            };
        };
        sys::start_writeback(&self.cached, place);
        Ok(())
    }

    fn note_failed_write(&self, error: &io::Error) {
        if let Some(code) = error.raw_os_error().filter(|_| self.writes_report_losses) {
            self.reported_loss.get_or_init(|| code);
        }
    }

    fn write_one(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_mapped.load(Relaxed) {
            return write_in_crowd(&self.cached, offset, bytes);
        }
        let (file, length) = self.choose(bytes, offset);
        file.write_all_at(&bytes[..length], offset)?;
        self.cached.write_all_at(&bytes[length..], offset + length as u64)
    }

    fn write_with_gaps(&self, run: &[ByteRange], mut bytes: &[u8]) -> io::Result<()> {
        let (mut buffers, mut end) = (Vec::with_capacity(2 * run.len()), run[0].start);
        for place in run {
            let (own, rest) = bytes.split_at(place.len() as usize);
            buffers.extend([&ZEROS[..(place.start - end) as usize], own].map(IoSlice::new));
            (bytes, end) = (rest, place.end);
        }
        let (mut unwritten, mut offset) = (&mut buffers[..], run[0].start);
        while offset < end {
            let written = match pwritev(&self.cached, unwritten, offset.cast_signed()) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Err(Errno::EINTR) => 0,
                written => written?,
            };
            IoSlice::advance_slices(&mut unwritten, written);
            offset += written as u64;
        }
        Ok(())
    }

    pub fn read(&self, places: &Extents, mut buffer: &mut [u8]) -> io::Result<()> {
        let joins = |run: &[ByteRange], next: ByteRange| next.end - run[0].start <= JOINED_READ;
        for_each_run(places, joins, |run| {
            let buffer = buffer.split_off_mut(..bytes_in(run)).ok_or(ErrorKind::InvalidInput)?;
            match run {
                [place] => self.read_one(place.start, buffer),
                _ => self.read_with_gaps(run, buffer),
            }
        })
    }

    pub fn skip_holes(&self, from: u64) -> u64 {
        match rustix::fs::seek(&self.cached, rustix::fs::SeekFrom::Data(from)) {
            Ok(data) => data,
            Err(rustix::io::Errno::NXIO) => u64::MAX,
            // A file system that cannot tell is simply read.
            Err(_) => from,
        }
    }

    fn read_one(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (file, length) = self.choose(buffer, offset);
        file.read_exact_at(&mut buffer[..length], offset)?;
        self.cached.read_exact_at(&mut buffer[length..], offset + length as u64)
    }

    fn read_with_gaps(&self, run: &[ByteRange], mut buffer: &mut [u8]) -> io::Result<()> {
        let hull = hull(run);
        let mut whole = Buffer::new(hull.len() as usize)?;
        self.cached.read_exact_at(&mut whole, hull.start)?;
        for place in run {
            let (own, rest) = buffer.split_at_mut(place.len() as usize);
            own.copy_from_slice(&whole[place.relative_to(hull.start).indices()]);
            buffer = rest;
        }
        Ok(())
    }

    pub fn clone_range(&self, source: &File, range: ByteRange) -> io::Result<()> {
        Ok(sys::clone_range(source, &self.cached, range)?)
    }

    pub fn free(&self, place: ByteRange) {
        // A block at either end may be shared with a write that is under way.
        let start = place.start.next_multiple_of(self.block);
        let end = place.end - place.end % self.block;
        if start < end {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(&self.cached, flags, start, end - start).ok();
        }
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.cached.set_len(length).inspect(|()| self.read_back.note_length(length))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.read_back
            .sync(|| self.cached.sync_all(), |places, buffer| self.read(places, buffer))?;
        self.reported_loss.get().map_or(Ok(()), |&code| Err(io::Error::from_raw_os_error(code)))
    }

    pub fn close(self) -> io::Result<()> {
        let direct = self.direct.map_or(Ok(()), nix::unistd::close);
        Ok(nix::unistd::close(self.cached).and(direct)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes `count` places of `length` bytes with gaps of `gap`, inside a file of other bytes.
    fn round_trip(count: u64, length: u64, gap: u64) -> Vec<u8> {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        std::fs::write(&path, vec![0xff; (count * (length + gap) + 7) as usize]).unwrap();
        let place = |index| ByteRange::at(7 + index * (length + gap), length);
        let places: Extents = (0..count).map(place).collect();
        let bytes: Vec<_> = (0..places.bytes()).map(|at| (at % 251) as u8 + 1).collect();
        let root = Dir::open(dir.path()).unwrap();
        let cache = ClientCache::default();
        let open =
            |mode| FileIo { block: 4096, ..FileIo::open(&cache, &root, "file", mode).unwrap() };
        open(OpenMode::Write).write(&places, &bytes).unwrap();

        let mut read = vec![0; bytes.len()];
        open(OpenMode::Read).read(&places, &mut read).unwrap();
        let file = std::fs::read(path).unwrap();
        assert!(read == bytes);
        assert!(places.iter().flat_map(|place| &file[place.indices()]).eq(&bytes));
        let hull = places.hull().indices();
        assert!(file[..hull.start].iter().chain(&file[hull.end..]).all(|byte| *byte == 0xff));
        file
    }

    #[test]
    fn a_file_that_has_another_name_is_not_written() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("precious"), "mine").unwrap();
        std::fs::hard_link(dir.path().join("precious"), dir.path().join("image")).unwrap();
        let root = Dir::open(dir.path()).unwrap();
        let opened = FileIo::open(&ClientCache::default(), &root, "image", OpenMode::Write);
        assert_eq!(opened.err().map(|error| error.kind()), Some(ErrorKind::InvalidData));
    }

    #[test]
    fn short_gaps_are_filled_and_nothing_outside_the_places_is() {
        assert!(round_trip(3000, 100, 50).contains(&0));
        assert!(round_trip(3, 300_000, 4000).contains(&0));
    }

    #[test]
    fn a_gap_with_a_whole_block_is_not_written() {
        assert!(!round_trip(50, 100, 8191).contains(&0));
        assert!(!round_trip(2, 4096 - 7, 4096).contains(&0));
        assert!(round_trip(2, 4096 - 7, 4095).contains(&0));
    }
}
