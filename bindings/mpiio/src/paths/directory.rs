//! Changes to directories that several nodes are looking at.
//!
//! CephFS may keep a directory locked until a change to it is in the server's journal, which can
//! take 5 s. Syncing the directory ends that wait, but opening it would wait for the same lock. So
//! on FUSE the directory is opened before each change, and synced after it. That sync is only for
//! speed, and its errors are ignored.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::file_system::FileSystemKind;

/// Makes a `change` to the name `path`.
pub fn change<T>(path: &Path, change: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let dir = path.parent().and_then(|dir| File::open(dir).ok());
    let dir = dir.filter(|dir| FileSystemKind::of(dir).is_ok_and(FileSystemKind::is_fuse));
    change(path).inspect(|_| _ = dir.map(|dir| dir.sync_all()))
}

/// Makes an empty file, which must not exist.
pub fn create_file(path: &Path) -> io::Result<()> {
    change(path, |path| File::create_new(path).map(drop))
}

pub fn create_dir(path: &Path) -> io::Result<()> {
    change(path, |path| fs::create_dir(path))
}

pub fn remove_file(path: &Path) -> io::Result<()> {
    change(path, |path| fs::remove_file(path))
}

pub fn remove_dir(path: &Path) -> io::Result<()> {
    change(path, |path| fs::remove_dir(path))
}

pub fn remove_tree(path: &Path) -> io::Result<()> {
    change(path, |path| fs::remove_dir_all(path))
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    change(to, |to| fs::rename(from, to))
}
