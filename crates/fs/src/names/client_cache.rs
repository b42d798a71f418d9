//! What this machine's client of a file system remembers of names, and how to make it ask again.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::Path;

use nix::sys::statfs::{self, FUSE_SUPER_MAGIC, FsType, fstatfs};
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, FileType, OFlags, StatxFlags};
use sheaf_core::folder::CHECKPOINTS_SUFFIX;

use super::beneath::{Dir, FILE_MODE, device, file_type};

/// A file that exists for a moment, to change a directory.
const PROBE: &str = ".sheaf-probe";

const LUSTRE: FsType = FsType(0x0BD0_0BD0);
const GPFS: FsType = FsType(0x4750_4653);
const KERNEL_CEPH: FsType = FsType(0x00C3_6400);
const ZFS: FsType = FsType(0x2FC1_2FC1);
/// These are local, or their servers take back what a client remembers before it becomes wrong.
const COHERENT: [FsType; 9] = [
    statfs::EXT4_SUPER_MAGIC,
    statfs::XFS_SUPER_MAGIC,
    statfs::BTRFS_SUPER_MAGIC,
    statfs::TMPFS_MAGIC,
    statfs::OVERLAYFS_SUPER_MAGIC,
    ZFS,
    LUSTRE,
    GPFS,
    KERNEL_CEPH,
];

/// The type of each device that has been seen, since asking for that is a request to a server.
#[derive(Default)]
pub struct ClientCache(Mutex<Vec<(u64, FsType)>>);

impl ClientCache {
    /// The type of the file system that `file` is on. A failure to learn it says nothing about the type.
    pub fn type_of(&self, file: &impl AsFd) -> io::Result<FsType> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let device = device(&fs::statx(file, "", flags, StatxFlags::empty())?);
        if let Some((_, known)) = self.0.lock().iter().find(|(seen, _)| *seen == device) {
            return Ok(*known);
        }
        let found = fstatfs(file)?.filesystem_type();
        self.0.lock().push((device, found));
        Ok(found)
    }

    pub fn is_lustre(&self, file: &impl AsFd) -> io::Result<bool> {
        Ok(self.type_of(file)? == LUSTRE)
    }

    /// Whether the file system is this machine's own, so that no request to it is ever sent again.
    pub fn is_local(&self, root: &Dir) -> io::Result<bool> {
        self.type_of(root).map(is_local)
    }

    /// Whether a file may be held open while it is replaced. NFS and FUSE would first move it aside,
    /// and so leave its name free for a moment.
    pub fn replaces_open_files(&self, root: &Dir) -> io::Result<bool> {
        Ok(COHERENT.contains(&self.type_of(root)?))
    }

    /// Overlayfs makes a new file of one from a lower layer when that is first changed, as by a rename.
    /// This has it do so now, by a change of nothing.
    pub fn copy_up(&self, root: &Dir, path: &str) -> io::Result<()> {
        if self.type_of(root)? != statfs::OVERLAYFS_SUPER_MAGIC {
            return Ok(());
        }
        let (dir, name) = root.parent_of(path)?;
        Ok(fs::chownat(&dir, name, None, None, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    /// Has the client ask its server about each directory from `root` down to `path`.
    pub fn refresh(&self, root: &Dir, path: &str) -> io::Result<()> {
        if COHERENT.contains(&self.type_of(root)?) {
            return Ok(());
        }
        match revalidate_path(root, path) {
            // A directory was replaced during the walk, and its successor has yet to be asked about.
            Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => {
                crate::if_present(revalidate_path(root, path)).map(drop)
            }
            result => result,
        }
    }

    /// Does a `rename` onto `path`, and keeps the other names of the file that it replaces in sight.
    ///
    /// When ceph-fuse renames a file over a hard link, it takes the replaced file's other names to be
    /// gone too, for as long as their directory does not change. Every flat file is replaced that way.
    /// The only known cure is to write, which a reader must not, so the renamer does.
    pub fn replacing(
        &self,
        root: &Dir,
        path: &str,
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let at_risk = if self.may_be_fuse(root) { dirs_that_share(root, path) } else { Vec::new() };
        // A rename that reports failure may have been made.
        let renamed = rename();
        at_risk.iter().for_each(|dir| self.find_lost_names(root, dir));
        renamed
    }

    /// Makes ceph-fuse ask for the names in `dir` again, by changing them and listing them.
    pub fn find_lost_names(&self, root: &Dir, dir: &str) {
        if self.may_be_fuse(root)
            && let Ok(dir) = root.subdir(dir)
        {
            dir.create(PROBE, OFlags::empty(), FILE_MODE).ok();
            fs::unlinkat(&dir, PROBE, AtFlags::empty()).ok();
            dir.list("").ok();
        }
    }

    fn may_be_fuse(&self, root: &Dir) -> bool {
        self.type_of(root).ok().is_none_or(|found| found == FUSE_SUPER_MAGIC)
    }
}

/// Whether only this machine's kernel has the files of such a file system open.
pub fn is_local(kind: FsType) -> bool {
    COHERENT.contains(&kind) && ![LUSTRE, GPFS, KERNEL_CEPH].contains(&kind)
}

/// As [`is_local`], for the file system that has `path`.
pub fn is_on_local_disk(path: &Path) -> io::Result<bool> {
    Ok(is_local(statfs::statfs(path)?.filesystem_type()))
}

/// Whether every node is known to see at once the names that another has changed in `dir`.
pub fn is_coherent(dir: &Path) -> io::Result<bool> {
    match statfs::statfs(dir)?.filesystem_type() {
        // A container may have no `/proc`, and so no way to tell.
        FUSE_SUPER_MAGIC => Ok(crate::if_present(is_ceph_fuse(dir))? == Some(true)),
        other => Ok(COHERENT.contains(&other)),
    }
}

fn is_ceph_fuse(dir: &Path) -> io::Result<bool> {
    let device = fs::stat(dir)?.st_dev;
    let device = format!("{}:{}", fs::major(device), fs::minor(device));
    let is_it = |mount: &str| {
        mount.split(' ').nth(2) == Some(&device) && mount.contains(" - fuse.ceph-fuse ")
    };
    Ok(std::fs::read_to_string("/proc/self/mountinfo")?.lines().any(is_it))
}

/// As [`ClientCache::find_lost_names`], for a directory that is in no store.
pub fn find_lost_names(dir: &Path) {
    if let Ok(dir) = Dir::open(dir) {
        ClientCache::default().find_lost_names(&dir, "");
    }
}

/// A client that finds a directory changed forgets its listing, and the lookups in it. So each
/// level is asked about before the next is looked up.
fn revalidate_path(root: &Dir, path: &str) -> io::Result<()> {
    let revalidate = |dir: &Dir| {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        fs::statx(dir, "", flags, StatxFlags::BASIC_STATS)
    };
    let mut dir = root.clone();
    revalidate(&dir)?;
    for name in path.split('/').filter(|name| !name.is_empty()) {
        dir = match dir.subdir(name) {
            // A file or a link has this name, and the client has just asked about that.
            Err(error) if is_no_directory(&error) => break,
            found => found?,
        };
        revalidate(&dir)?;
    }
    // Some clients ignore the flag, and ask only when a directory is opened.
    dir.open_dir("").map(drop)
}

fn is_no_directory(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotADirectory | ErrorKind::InvalidData)
}

/// The directories of checkpoints that have another name of the file at `path`.
fn dirs_that_share(root: &Dir, path: &str) -> Vec<String> {
    let found = root.stat(path, StatxFlags::INO | StatxFlags::NLINK).ok();
    let shared = found.filter(|it| file_type(it) == FileType::RegularFile && it.stx_nlink > 1);
    let Some(shared) = shared else { return Vec::new() };
    let subdirs = |parent: String| {
        let names = root.list_dirs(&parent).unwrap_or_default();
        names.into_iter().map(move |name| format!("{parent}/{name}"))
    };
    let has_it = |dir: &String| {
        let entries = root.list(dir).unwrap_or_default();
        entries.iter().any(|entry| entry.inode == shared.stx_ino)
    };
    let candidates = subdirs(format!("{path}{CHECKPOINTS_SUFFIX}"));
    candidates.filter(has_it).take(shared.stx_nlink as usize - 1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `sheaf rm` puts a flat file in the trash, which is refreshed before it is deleted.
    #[test]
    fn a_path_need_not_lead_to_a_directory() {
        let top = tempfile::tempdir().unwrap();
        std::fs::write(top.path().join("file"), "").unwrap();
        std::os::unix::fs::symlink("/", top.path().join("link")).unwrap();
        let root = Dir::open(top.path()).unwrap();
        for path in ["file", "file/below", "link"] {
            revalidate_path(&root, path).unwrap();
        }
    }
}
