//! Memory that the standard library does not manage: the allocator's settings, and mappings.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use memmap2::{Mmap, MmapOptions, UncheckedAdvice};
use sheaf_core::Piece;

/// Makes resident size follow what is in use. Left alone, glibc gives each thread an arena, and
/// after one large allocation keeps up to 64 MB free in each.
///
/// What is freed between live allocations stays in its arena. So with several `arenas`, work that moves
/// between threads takes its memory once in each.
pub fn return_freed_memory(arenas: i32) {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, arenas),
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ] {
        // SAFETY: The call takes no pointer, and no other thread has been started.
        unsafe { libc::mallopt(setting, value) };
    }
}

pub fn page_size() -> u64 {
    // SAFETY: The call takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as u64 }
}

/// From now on a mapped file that shrinks, or whose disk fails, ends the command with an error.
pub fn fail_on_lost_pages() {
    extern "C" fn fail(_: libc::c_int) {
        let line =
            "sheaf: cannot read the input: it has shrunk meanwhile, or its disk has failed\n";
        // SAFETY: Both calls are allowed in a signal's handler, and `line` has that length.
        unsafe {
            libc::write(libc::STDERR_FILENO, line.as_ptr().cast(), line.len());
            libc::_exit(1);
        }
    }
    // SAFETY: The handler touches no state, and never returns.
    unsafe { libc::signal(libc::SIGBUS, fail as *const () as libc::sighandler_t) };
}

/// Pieces of a file, side by side in memory. The file must not change while this lives.
pub struct Mapping(Mmap);

impl Mapping {
    /// Every piece starts on a page, and every piece but the last ends on one.
    pub fn join(file: &File, pieces: &[Piece]) -> io::Result<Self> {
        let length = pieces.iter().map(|piece| piece.length as usize).sum();
        // SAFETY: Nothing here writes the file, and the user is told that nobody else may.
        let whole = unsafe { MmapOptions::new().len(length).map(file)? };
        let mut rest: &[u8] = &whole;
        for piece in pieces {
            let (place, after) = rest.split_at(piece.length as usize);
            let (at, offset) = (place.as_ptr().cast_mut().cast(), piece.offset.cast_signed());
            let flags = libc::MAP_SHARED | libc::MAP_FIXED;
            // SAFETY: This replaces pages that belong to `whole`, which nothing has read yet.
            let mapped = unsafe {
                libc::mmap(at, place.len(), libc::PROT_READ, flags, file.as_raw_fd(), offset)
            };
            if mapped == libc::MAP_FAILED {
                return Err(io::Error::last_os_error());
            }
            rest = after;
        }
        Ok(Self(whole))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Takes the pages out of this process's resident size.
    pub fn release_pages(&self) {
        // SAFETY: The mapping is shared and read-only, so the next touch finds the same bytes.
        unsafe { self.0.unchecked_advise(UncheckedAdvice::DontNeed).ok() };
    }
}

/// Whether this process ignores `signal`, as it does under `nohup` or in the background of a script.
pub fn is_ignored(signal: i32) -> bool {
    // SAFETY: Zeros are a valid action, and without a new one the call only fills in the old.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
