//! What can be assumed of each kind of file system.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::sys::statfs::{self, FsType, fstatfs};

const LUSTRE: FsType = FsType(0x0BD0_0BD0);
const GPFS: FsType = FsType(0x4750_4653);
const CEPH: FsType = FsType(0x00C3_6400);
const ZFS: FsType = FsType(0x2FC1_2FC1);

#[derive(Clone, Copy)]
pub struct FileSystemKind(FsType);

impl FileSystemKind {
    pub fn of(file: &File) -> io::Result<Self> {
        Ok(Self(fstatfs(file)?.filesystem_type()))
    }

    /// Whether all the processes that have a file open share one page cache.
    pub fn is_local(self) -> bool {
        self.may_be_mapped()
            || [statfs::BTRFS_SUPER_MAGIC, statfs::OVERLAYFS_SUPER_MAGIC, ZFS].contains(&self.0)
    }

    /// Whether writing through a mapping is safe. On other file systems a mapping may not be
    /// coherent between nodes, or a full disk may kill the process with a signal.
    pub fn may_be_mapped(self) -> bool {
        [statfs::EXT4_SUPER_MAGIC, statfs::XFS_SUPER_MAGIC, statfs::TMPFS_MAGIC].contains(&self.0)
    }

    pub fn is_fuse(self) -> bool {
        self.0 == statfs::FUSE_SUPER_MAGIC
    }

    /// Whether `copy_file_range` is fast. Other file systems lock the whole file for it, or copy a
    /// few pages at a time.
    pub fn copies_well(self) -> bool {
        self.is_local() || self.0 == statfs::NFS_SUPER_MAGIC
    }

    /// Whether the page cache may go on showing bytes that other nodes have overwritten. The caller
    /// then uses direct I/O, which needs no alignment on these file systems.
    pub fn has_stale_pages(self) -> bool {
        [statfs::NFS_SUPER_MAGIC, statfs::FUSE_SUPER_MAGIC].contains(&self.0)
    }
}

/// Whether every node is known to see at once the sizes and names that another has changed in
/// `dir`.
pub fn is_coherent(dir: &Path) -> bool {
    let Ok(dir) = File::open(dir) else { return false };
    FileSystemKind::of(&dir).is_ok_and(|kind| match kind.0 {
        statfs::FUSE_SUPER_MAGIC => is_ceph_fuse(&dir).unwrap_or(false),
        other => kind.is_local() || [LUSTRE, GPFS, CEPH].contains(&other),
    })
}

fn is_ceph_fuse(dir: &File) -> io::Result<bool> {
    let device = dir.metadata()?.dev();
    let device = format!("{}:{}", libc::major(device), libc::minor(device));
    let is_it = |mount: &str| {
        mount.split(' ').nth(2) == Some(&device) && mount.contains(" - fuse.ceph-fuse ")
    };
    Ok(fs::read_to_string("/proc/self/mountinfo")?.lines().any(is_it))
}
