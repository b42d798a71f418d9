//! Users and groups that a user namespace does not map, as in a rootless container.
//!
//! They all show as one number there, root and strangers alike. That number proves nothing about a
//! file's owner. Nor may a file be given to it, since it may also be that of a subordinate user.

use std::fs::read_to_string;

const OVERFLOW_ID: u32 = 65534;

/// Whether the user or the group `id` of a file may stand for anybody.
pub fn is_unmapped(id: u32) -> bool {
    let all = u32::MAX.to_string();
    id == OVERFLOW_ID && read_to_string("/proc/self/uid_map").is_ok_and(|map| !map.contains(&all))
}

/// Whether a file of this `mode` gives its group and others just what this process's new files do.
///
/// No call tells two unmapped groups apart. If a file's rights are no more than the umask's doing, its
/// group is taken to be the one that new files get. Otherwise a team would lose each file that it shares.
pub fn follows_umask(mode: u32) -> bool {
    const READ_AND_WRITE: u32 = 0o066;
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    let umask = umask.and_then(|digits| u32::from_str_radix(digits.trim(), 8).ok());
    umask.is_some_and(|umask| mode & READ_AND_WRITE == !umask & READ_AND_WRITE)
}
