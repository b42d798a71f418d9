//! Copying a file's previous version.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{SeekFrom, ioctl_ficlone, seek};
use rustix::io::Errno;

use crate::ranks::Ranks;

/// How much goes through memory at a time. With the test for zeros, this is the smallest hole that
/// is kept on a file system that does not say where its holes are.
const STEP: u64 = 1 << 20;
/// Ranks share a copy in multiples of this, so that no two write to one stripe or object.
const LEAST_SHARE: u64 = 4 << 20;

/// Has `to` share all the blocks of `from`, if the file system can do that, as XFS and Btrfs can.
pub fn share_blocks(from: &File, to: &File) -> bool {
    ioctl_ficlone(to, from).is_ok()
}

/// This rank's part of the first `length` bytes. It is empty on most ranks of a large job.
pub fn share_of(length: u64, ranks: &dyn Ranks) -> Range<u64> {
    let each = length.div_ceil(ranks.count().into()).next_multiple_of(LEAST_SHARE);
    let start = each.saturating_mul(ranks.rank().into());
    start.min(length)..start.saturating_add(each).min(length)
}

/// Copies `range` to the same place in `to`, which must have only zeros there, and syncs it.
pub fn copy_range(from: &File, to: &File, mut range: Range<u64>) -> io::Result<()> {
    let mut buffer = vec![0; STEP as usize];
    while let Some(data) = next_data(from, range.clone()) {
        for offset in data.clone().step_by(STEP as usize) {
            let bytes = &mut buffer[..STEP.min(data.end - offset) as usize];
            from.read_exact_at(bytes, offset)?;
            if bytes.iter().any(|byte| *byte != 0) {
                to.write_all_at(bytes, offset)?;
            }
        }
        range.start = data.end;
    }
    // An error in writing back is reported only to descriptors that were open, so not to MPI's sync
    // on another node.
    to.sync_all()
}

/// The first part of `range` that is not known to be a hole.
fn next_data(file: &File, range: Range<u64>) -> Option<Range<u64>> {
    let start = match seek(file, SeekFrom::Data(range.start)) {
        Err(Errno::NXIO) => return None,
        found => found.unwrap_or(range.start),
    };
    let hole = seek(file, SeekFrom::Hole(start)).ok().filter(|hole| *hole > start);
    let end = hole.map_or(range.end, |hole| hole.min(range.end));
    (start < end).then_some(start..end)
}
