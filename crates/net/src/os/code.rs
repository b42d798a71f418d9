//! Keeps code that a process does not run out of its resident size.
//!
//! All the ranks of a node share one copy of the library's code, but each is charged for every page
//! of it that it has mapped, and batch systems add those charges up. A plain rank runs little of
//! the code. Yet Linux maps at least 64 KiB around every page that is touched, and so nearly all.
//!
//! Nothing here can change a byte, and whatever fails only leaves the figure higher.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use nix::unistd::{SysconfVar, sysconf};

/// The most stretches that the file is divided into, of which a fault maps one. Making each takes
/// a lock that all the node's ranks share, and about 200 bytes in the kernel.
const STRETCHES: usize = 1024;

/// Runs `start`, and leaves none of the code that only it needs mapped. From then on code is mapped
/// as it is used. This covers the whole file that this crate is linked into.
pub fn start_lean<T>(start: impl FnOnce() -> T) -> T {
    let Ok(Some(page)) = sysconf(SysconfVar::PAGE_SIZE) else { return start() };
    let page = page as usize;
    let mut mappings = own_constant_mappings().unwrap_or_default();
    mappings.retain(|mapping| is_as_in_the_file(mapping, page));
    let pages = mappings.iter().map(|mapping| mapping.len() / page).sum::<usize>();
    for mapping in &mappings {
        divide(mapping, pages.div_ceil(STRETCHES).max(2) * page);
        unmap_pages(mapping, page);
    }
    let started = start();
    mappings.iter().for_each(|mapping| unmap_pages(mapping, page));
    started
}

/// The addresses of all that is mapped read-only from the file that holds this function.
fn own_constant_mappings() -> Option<Vec<Range<usize>>> {
    let maps = fs::read_to_string("/proc/self/maps").ok()?;
    let constant: Vec<_> = maps.lines().filter_map(constant_mapping).collect();
    let here = (own_constant_mappings as *const ()).addr();
    let (_, own_file) = constant.iter().find(|(addresses, _)| addresses.contains(&here))?;
    let own = constant.iter().filter(|(_, file)| file == own_file);
    Some(own.map(|(addresses, _)| addresses.clone()).collect())
}

/// The addresses, device and inode in a line of proc_pid_maps(5), if it maps a file read-only.
fn constant_mapping(line: &str) -> Option<(Range<usize>, [&str; 2])> {
    let fields: Vec<_> = line.split(' ').collect();
    let [addresses, "r--p" | "r-xp", _, device, inode, ..] = fields[..] else { return None };
    let (start, end) = addresses.split_once('-')?;
    let address = |hex| usize::from_str_radix(hex, 16).ok();
    (inode != "0").then_some((address(start)?..address(end)?, [device, inode]))
}

/// Whether no page has been written to, as the loader does to relocate and a debugger to stop.
fn is_as_in_the_file(mapping: &Range<usize>, page: usize) -> bool {
    // See proc_pid_pagemap(5).
    const PRESENT_OR_SWAPPED: u64 = 0b11 << 62;
    const OF_A_FILE: u64 = 1 << 61;
    let mut entries = vec![[0; 8]; mapping.len() / page];
    let first = (mapping.start / page * 8) as u64;
    let read = File::open("/proc/self/pagemap")
        .and_then(|pagemap| pagemap.read_exact_at(entries.as_flattened_mut(), first));
    let is_unchanged = |entry| entry & PRESENT_OR_SWAPPED == 0 || entry & OF_A_FILE != 0;
    read.is_ok() && entries.into_iter().map(u64::from_ne_bytes).all(is_unchanged)
}

/// A fault maps nothing beyond its own mapping, and stretches that differ in their advice are
/// separate mappings. This advice says only whether a core dump has them, and of a file a dump has
/// only the first page.
fn divide(mapping: &Range<usize>, stretch: usize) {
    for start in (mapping.start + stretch..mapping.end).step_by(2 * stretch) {
        // SAFETY: The addresses are mapped, and their contents stay as they are.
        unsafe { libc::madvise(start as _, stretch.min(mapping.end - start), libc::MADV_DONTDUMP) };
    }
}

fn unmap_pages(mapping: &Range<usize>, page: usize) {
    if is_as_in_the_file(mapping, page) {
        // SAFETY: Nothing writes to these pages, so the next touch finds the same bytes in the
        // file.
        unsafe { libc::madvise(mapping.start as _, mapping.len(), libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_are_mapped_read_only_count() {
        let code = constant_mapping("7f00-9f00 r-xp 00262000 fe:00 4711    /a b/libsheaf.so");
        assert_eq!(code, Some((0x7f00..0x9f00, ["fe:00", "4711"])));
        assert_eq!(constant_mapping("7f00-9f00 rw-p 00262000 fe:00 4711    /libsheaf.so"), None);
        assert_eq!(constant_mapping("7f00-9f00 r-xp 00000000 00:00 0 "), None);
    }

    #[test]
    fn what_the_loader_has_relocated_is_left_alone() {
        static RELOCATED: [&str; 2] = ["still", "there"];
        start_lean(|| ());
        assert_eq!(std::hint::black_box(&RELOCATED).concat(), "stillthere");
    }
}
