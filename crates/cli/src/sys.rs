//! The allocator's settings.

#![allow(unsafe_code)]

/// Makes resident size follow what is in use. Left alone, glibc gives each thread an arena, and
/// after one large allocation keeps up to 64 MB free in each.
pub fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, 4),
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ] {
        // SAFETY: The call takes no pointer, and no other thread has been started.
        unsafe { libc::mallopt(setting, value) };
    }
}
