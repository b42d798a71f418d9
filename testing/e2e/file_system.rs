//! The distributed file system that `make test-ceph` starts, with a client for each node.
//!
//! If `SHEAF_FS_DIR` is set, every test's folder is on that file system, and the nodes of a job
//! use different mounts of it. Otherwise nothing here has any effect.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, thread};

use sheaf::{Location, Settings};

/// How many clients there are.
pub const COUNT: usize = 4;

pub fn file_system() -> Option<PathBuf> {
    env::var_os("SHEAF_FS_DIR").map(PathBuf::from)
}

pub fn mount(client: usize) -> Option<PathBuf> {
    file_system().map(|dir| dir.join(format!("n{}", client % COUNT)))
}

/// Where a test makes its folder.
pub fn scratch() -> PathBuf {
    mount(0).unwrap_or(env!("CARGO_TARGET_TMPDIR").into())
}

/// Has node `n0` use client `first`, node `n1` the next, and so on.
pub fn through_own_client(mut settings: Settings, first: usize) -> Settings {
    let node = settings.node.trim_start_matches('n').parse().unwrap_or(0);
    if let (Some(mount), Location::Folder(path, ..)) = (mount(first + node), &mut settings.location)
    {
        *path = mount.join(path.strip_prefix(scratch()).unwrap());
    }
    settings
}

/// Waits until a program that is not Sheaf sees what other clients have done. Ceph's clients see
/// that at once, and Gluster's trust their caches for a second.
pub fn outwait_caches() {
    if env::var("SHEAF_FS_SCRIPT").is_ok_and(|script| script.ends_with("glusterfs")) {
        thread::sleep(Duration::from_millis(2500));
    }
}
