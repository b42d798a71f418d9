//! Writing one file in memory from many cores at once.
//!
//! On tmpfs a write holds its file's lock, so all the cores of a node together are no faster than one. Copying
//! into a mapping takes no such lock, but costs a fault for each page. So that is done only while another core
//! has the lock. See journal/flat-speed.md.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use nix::sched::sched_getcpu;
use parking_lot::Mutex;

use crate::sys;

/// The most that a thread has mapped at once. Those pages count as the process's memory.
const MAPPED_AT_ONCE: usize = 2 << 20;

/// The cores of this process's ordinary writes that are under way.
static WRITING: Mutex<Vec<usize>> = Mutex::new(Vec::new());

/// Writes `bytes` at `offset`. They must lie within `file`, which must be open for reading too.
pub fn write(file: &File, mut offset: u64, bytes: &[u8]) -> io::Result<()> {
    for chunk in bytes.chunks(MAPPED_AT_ONCE) {
        let core = sched_getcpu().unwrap_or(0);
        let is_locked = WRITING.lock().iter().any(|other| *other != core);
        // Only an ordinary write tells why it fails, as for lack of room.
        if !(is_locked && sys::write_through_mapping(file, offset, chunk)) {
            write_under_lock(file, offset, chunk, core)?;
        }
        offset += chunk.len() as u64;
    }
    Ok(())
}

fn write_under_lock(file: &File, offset: u64, bytes: &[u8], core: usize) -> io::Result<()> {
    WRITING.lock().push(core);
    let written = file.write_all_at(bytes, offset);
    let mut writing = WRITING.lock();
    if let Some(place) = writing.iter().position(|other| *other == core) {
        writing.swap_remove(place);
    }
    written
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file_of(length: u64) -> File {
        let file = tempfile::tempfile().unwrap();
        file.set_len(length).map(|()| file).unwrap()
    }

    #[test]
    fn a_mapping_gets_the_bytes_at_any_offset_and_no_others() {
        let file = file_of(30_000);
        assert!(sys::write_through_mapping(&file, 5000, &[7; 20_000]));
        let mut found = vec![1; 30_000];
        file.read_exact_at(&mut found, 0).unwrap();
        assert!(found == [&[0; 5000][..], &[7; 20_000], &[0; 5000]].concat());
    }

    #[test]
    fn a_file_that_has_been_cut_short_raises_no_signal() {
        assert!(!sys::write_through_mapping(&file_of(10), 0, &[7; 1 << 20]));
    }
}
