//! The system calls that have no safe wrapper.

#![allow(unsafe_code)]

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use memmap2::{Advice, MmapOptions};

/// The most that Linux allows for the value of an extended attribute, or for a list of their names.
const LARGEST_ATTRIBUTE: usize = 64 << 10;
const ACCESS_LIST: &CStr = c"system.posix_acl_access";

/// Starts to write the dirty pages of `range` to the disk, and does not wait for that.
pub fn start_writeback(file: &File, range: Range<u64>) {
    let (start, length) = (range.start as i64, (range.end - range.start) as i64);
    // SAFETY: The call takes no pointer. An error in writing is reported by the next `fsync`.
    unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Writes `pieces` through a memory mapping of `hull`, a range of the file that contains them all.
/// No other byte is touched. If the pages cannot all be given space first, nothing is written.
pub fn store_mapped<'a>(
    file: &File,
    hull: Range<u64>,
    pieces: impl Iterator<Item = (u64, &'a [u8])>,
) -> io::Result<()> {
    let length = (hull.end - hull.start) as usize;
    let pages = MmapOptions::new().offset(hull.start).len(length).map_raw(file)?;
    pages.advise(Advice::PopulateWrite)?;
    for (offset, bytes) in pieces {
        assert!(hull.start <= offset && offset + bytes.len() as u64 <= hull.end);
        // SAFETY: That is within the mapping, to which no reference is ever made.
        unsafe {
            let place = pages.as_mut_ptr().add((offset - hull.start) as usize);
            place.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        }
    }
    Ok(())
}

/// Copies the access control list and the user attributes of `from` to `to`. Those that cannot be
/// read or set are skipped.
pub fn copy_attributes(from: &File, to: &File) {
    let (from, to) = (from.as_raw_fd(), to.as_raw_fd());
    let (mut names, mut value) = (vec![0u8; LARGEST_ATTRIBUTE], vec![0u8; LARGEST_ATTRIBUTE]);
    // SAFETY: The name is terminated, and the buffer has the length that is given.
    let listed = unsafe {
        libc::fremovexattr(to, ACCESS_LIST.as_ptr());
        libc::flistxattr(from, names.as_mut_ptr().cast(), names.len())
    };
    let names = names[..listed.max(0) as usize].split_inclusive(|byte| *byte == 0);
    let is_copied = |name: &&CStr| {
        [&b"user."[..], b"system."].iter().any(|kind| name.to_bytes().starts_with(kind))
    };
    for name in names.filter_map(|name| CStr::from_bytes_with_nul(name).ok()).filter(is_copied) {
        // SAFETY: As above.
        unsafe {
            let got = libc::fgetxattr(from, name.as_ptr(), value.as_mut_ptr().cast(), value.len());
            if got >= 0 {
                libc::fsetxattr(to, name.as_ptr(), value.as_ptr().cast(), got as usize, 0);
            }
        }
    }
}
