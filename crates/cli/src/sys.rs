//! What the standard library does not manage: the allocator's settings, and signals.

#![allow(unsafe_code)]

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

/// Whether this process ignores `signal`, as it does under `nohup` or in the background of a script.
pub fn is_ignored(signal: i32) -> bool {
    // SAFETY: Zeros are a valid action, and without a new one the call only fills in the old.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
