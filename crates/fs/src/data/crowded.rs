//! Writing a file in memory from many cores at once.
//!
//! tmpfs lets one `write` at a time into a file, but any number of page faults. A fault costs twice the
//! processor time, so only a *crowd* gains by it. journal/flat-close.md has the measurements.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::sys;

/// So many writers on one machine, each with a core, are a crowd.
pub const CROWD: usize = 3;
/// A shorter write is not worth a mapping.
const LEAST_MAPPED: usize = 128 << 10;
/// What is mapped counts as the process's memory.
const MOST_MAPPED: usize = 1 << 20;

/// As [`FileExt::write_all_at`], without the lock of `file` if that is open for reading too.
pub fn write_in_crowd(file: &File, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
    // A mapping cannot make a file longer.
    if bytes.len() >= LEAST_MAPPED && offset + bytes.len() as u64 <= file.metadata()?.len() {
        while let Some(part) = bytes.chunks(MOST_MAPPED).next()
            && sys::write_through_mapping(file, offset, part)
        {
            offset += part.len() as u64;
            bytes = &bytes[part.len()..];
        }
    }
    // Whatever has stopped that, such as a lack of room, this gives its true error.
    file.write_all_at(bytes, offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_given_bytes_change_and_the_file_grows_if_it_must() {
        let bytes = Vec::from_iter((0..3_000_001).map(|at| (at % 251) as u8));
        for length in [4_000_000, 3_070_001, 3_070_000, 70_000] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, vec![0xff; length]).unwrap();
            write_in_crowd(file.as_file(), 70_000, &bytes).unwrap();
            let after = vec![0xff; length.saturating_sub(3_070_001)];
            assert!(
                std::fs::read(&file).unwrap() == [&[0xff; 70_000], &bytes[..], &after].concat()
            );
        }
    }

    #[test]
    fn a_page_that_cannot_be_had_is_a_failure_and_no_signal() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(1 << 20).unwrap();
        assert!(sys::write_through_mapping(&file, 5, &[1; 1 << 19]));
        assert!(!sys::write_through_mapping(&file, 3 << 18, &[1; 1 << 19]));
    }
}
