//! Reading and writing one ordinary file, in the way that suits its file system.
//!
//! No byte is ever written that the caller did not give, since another rank may be writing it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, FcntlArg, OFlag, copy_file_range, fallocate, fcntl};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::unistd::{Whence, lseek};

use super::file_system::FileSystemKind;
use super::sys;

/// Writeback to the disk is started each time that this many bytes have gone into the page cache.
const WRITEBACK_AFTER: u64 = 4 << 20;
/// Pieces that start at most this far apart on average are faster to write through a memory mapping
/// than with a system call each.
const MAPPED_SPACING: u64 = 1 << 10;
const LEAST_MAPPED_PIECES: u64 = 32;

pub struct DataFile {
    pub file: File,
    kind: FileSystemKind,
    /// Whether it is read and written past the page cache, which may be stale.
    is_direct: bool,
    /// The range that covers all writes since writeback was last started, and their total length.
    dirty: (Range<u64>, u64),
}

impl DataFile {
    pub fn open(path: &Path, writes: bool) -> io::Result<Self> {
        let file = File::options().read(true).write(writes).open(path)?;
        let kind = FileSystemKind::of(&file)?;
        if !writes {
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_SEQUENTIAL).ok();
        }
        Ok(Self { file, kind, is_direct: false, dirty: (0..0, 0) })
    }

    /// Opens a file that other nodes are writing, or whose bytes are copied into one.
    pub fn open_shared(path: &Path, writes: bool) -> io::Result<Self> {
        let mut opened = Self::open(path, writes)?;
        opened.is_direct = opened.kind.has_stale_pages();
        if opened.is_direct {
            fcntl(&opened.file, FcntlArg::F_SETFL(OFlag::O_DIRECT))?;
        }
        Ok(opened)
    }

    pub fn is_local(&self) -> bool {
        self.kind.is_local()
    }

    pub fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Lets other nodes read what this process has written, and reports any write that failed late.
    pub fn flush(&self) -> io::Result<()> {
        if self.is_local() { Ok(()) } else { self.file.sync_data() }
    }

    pub fn write(&mut self, mut offset: u64, bytes: &[u8]) -> io::Result<()> {
        for part in bytes.chunks(WRITEBACK_AFTER as usize) {
            self.file.write_all_at(part, offset)?;
            self.note_dirty(offset..offset + part.len() as u64);
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Writes `count` pieces, which ascend from the start of `hull` to its end.
    pub fn write_pieces<'a>(
        &mut self,
        hull: Range<u64>,
        count: u64,
        mut pieces: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> io::Result<()> {
        let length = hull.end - hull.start;
        let are_close = count >= LEAST_MAPPED_PIECES.max(length / MAPPED_SPACING);
        if are_close
            && self.kind.may_be_mapped()
            && fallocate(&self.file, FallocateFlags::empty(), hull.start as i64, length as i64)
                .is_ok()
            && sys::store_mapped(&self.file, hull, &mut pieces).is_ok()
        {
            return Ok(());
        }
        pieces.try_for_each(|(offset, bytes)| self.write(offset, bytes))
    }

    fn note_dirty(&mut self, written: Range<u64>) {
        let (hull, bytes) = &mut self.dirty;
        let before = if *bytes == 0 { written.clone() } else { hull.clone() };
        *hull = before.start.min(written.start)..before.end.max(written.end);
        *bytes += written.end - written.start;
        if *bytes >= WRITEBACK_AFTER {
            sys::start_writeback(&self.file, std::mem::take(&mut self.dirty).0);
        }
    }

    /// Fills `into` as far as the file goes, and says how far that was.
    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        if !self.is_direct {
            return self.read_until_end(offset, into);
        }
        // Linux may finish a short direct read through the page cache, and ceph-fuse keeps those
        // pages when another node overwrites them. So no read passes the end of the file. If one
        // does because the file has just shrunk, the pages are dropped.
        let length = self.size()?.saturating_sub(offset).min(into.len() as u64) as usize;
        let found = self.read_until_end(offset, &mut into[..length])?;
        if found < length {
            posix_fadvise(&self.file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).ok();
        }
        Ok(found)
    }

    fn read_until_end(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let mut done = 0;
        while done < into.len() {
            match self.file.read_at(&mut into[done..], offset + done as u64) {
                Ok(0) => break,
                Ok(more) => done += more,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(done)
    }

    pub fn read_or_zeros(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read(offset, into).map(|length| into[length..].fill(0))
    }

    /// The first part of `range` that is not a hole, if there is one.
    pub fn next_data(&self, range: Range<u64>) -> Option<Range<u64>> {
        let seek = |offset: u64, whence| lseek(&self.file, offset as i64, whence);
        let start = match seek(range.start, Whence::SeekData) {
            Err(Errno::ENXIO) => return None,
            found => found.map_or(range.start, |start| start as u64),
        };
        let end = seek(start, Whence::SeekHole).map_or(range.end, |end| range.end.min(end as u64));
        (start < end).then_some(start..end)
    }

    /// Copies `range` of `source` to the same offsets in this file, and returns the part that the
    /// kernel did not copy. Errors are ignored: the caller copies that part by reading and writing,
    /// which reports any real error.
    pub fn copy_in_kernel(&mut self, source: &Self, mut range: Range<u64>) -> Range<u64> {
        while self.kind.copies_well() && !range.is_empty() {
            let (mut from, mut to) = (range.start as i64, range.start as i64);
            let length = (range.end - range.start).min(4 * WRITEBACK_AFTER) as usize;
            match copy_file_range(&source.file, Some(&mut from), &self.file, Some(&mut to), length)
            {
                Ok(1..) => self.note_dirty(range.start..to as u64),
                _ => break,
            }
            range.start = to as u64;
        }
        range
    }
}
