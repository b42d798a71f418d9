//! `process_vm_readv`. The leader keeps a copy of where each rank's pieces are, and reads them
//! without waking the rank. A leader that is paused here may read after the rank has returned.

use std::sync::Arc;

use libc::iovec;
use sheaf_core::message::job::{Expose, Share, Stale};

/// The most slices that the kernel takes in one call.
const MAX_SLICES: usize = 1024;

/// A piece's start and end in the file, and its position in memory.
pub type Row = [u64; 3];

pub struct Reach {
    pub exposed: Expose,
    rows: Arc<Vec<Row>>,
}

impl Reach {
    /// Reads the rank's rows, unless they are those of `last`.
    pub fn new(exposed: Expose, last: Option<Arc<Self>>) -> Option<Self> {
        if let Some(last) = last.filter(|_| exposed.is_repeated) {
            return Some(Self { exposed, rows: last.rows.clone() });
        }
        let mut rows = vec![Row::default(); exposed.count as usize];
        let into: &mut [u8] = bytemuck::cast_slice_mut(&mut rows);
        read(exposed.pid, &[slice(exposed.rows, into.len() as u64)], into).ok()?;
        Some(Self { exposed, rows: Arc::new(rows) })
    }

    pub fn read(&self, Share { range, .. }: &Share, mut into: &mut [u8]) -> Result<(), Stale> {
        let first = self.rows.partition_point(|[_, end, _]| *end <= range.start);
        let rows = self.rows[first..].iter().take_while(|[start, ..]| *start < range.end);
        let mut slices: Vec<iovec> = Vec::new();
        for [start, end, position] in rows {
            let (from, to) = (range.start.max(*start), range.end.min(*end));
            let next = slice(self.exposed.base + position + (from - start), to - from);
            match slices.last_mut() {
                Some(last) if last.iov_base.wrapping_add(last.iov_len) == next.iov_base => {
                    last.iov_len += next.iov_len;
                }
                _ => slices.push(next),
            }
        }
        for slices in slices.chunks(MAX_SLICES) {
            let length = slices.iter().map(|slice| slice.iov_len).sum();
            read(self.exposed.pid, slices, into.split_off_mut(..length).ok_or(Stale)?)?;
        }
        into.is_empty().then_some(()).ok_or(Stale)
    }
}

fn slice(address: u64, length: u64) -> iovec {
    iovec { iov_base: address as *mut _, iov_len: length as usize }
}

fn read(pid: u32, from: &[iovec], into: &mut [u8]) -> Result<(), Stale> {
    let local = iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
    // SAFETY: the call writes only to `into`.
    let read =
        unsafe { libc::process_vm_readv(pid as _, &local, 1, from.as_ptr(), from.len() as _, 0) };
    (read == into.len() as isize).then_some(()).ok_or(Stale)
}
