//! Telling a name that is absent from a folder that is not there at all.
//!
//! While a file system is unmounted, every name in it seems to be absent. Sheaf would take that for
//! damage, or for a rename that somebody else has already made.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use sheaf_core::folder::{CHECKPOINTS_SUFFIX, OWN_DIR};

#[derive(Default)]
pub struct MountCheck {
    /// The device and inode of the folder, once this process has found Sheaf's own directory in it.
    with_own_dir: OnceLock<(u64, u64)>,
    /// Where the folder was at the first call, unless it was empty. A reader may have no other sign.
    at_first: OnceLock<Option<Place>>,
}

/// Which directory a path has led to, and on which mount.
pub struct Place {
    /// An old kernel tells only the device.
    mount: (u64, u32, u32),
    inode: u64,
    /// The tops of two file systems often have one inode number.
    born: Option<(i64, u32)>,
}

impl Place {
    pub fn of(root: &Path) -> Option<Self> {
        let fields = StatxFlags::INO | StatxFlags::MNT_ID | StatxFlags::BTIME;
        let found = statx(CWD, root, AtFlags::empty(), fields).ok()?;
        let mount = (found.stx_mnt_id, found.stx_dev_major, found.stx_dev_minor);
        let has_birth = found.stx_mask & StatxFlags::BTIME.bits() != 0;
        let born = has_birth.then_some((found.stx_btime.tv_sec, found.stx_btime.tv_nsec));
        Some(Self { mount, inode: found.stx_ino, born })
    }

    /// Whether `root`, which led to this place, is missing or shows what a mount had covered.
    ///
    /// On the same mount, a folder is believed even if it was emptied or made anew. On another, it
    /// must hold something of Sheaf's, as a copy does, or be the same directory and hold anything.
    pub fn is_uncovered(&self, root: &Path) -> bool {
        let Some(now) = Self::of(root) else { return true };
        if now.mount == self.mount {
            return false;
        }
        let is_same_dir = now.inode == self.inode && now.born == self.born;
        let is_sign =
            |name: &str| name.ends_with(CHECKPOINTS_SUFFIX) || is_same_dir && name != "lost+found";
        // A folder that cannot be listed shows no sign, and is believed only if it is the same one.
        let Ok(entries) = fs::read_dir(root) else { return !is_same_dir };
        !entries.flatten().any(|entry| is_sign(&entry.file_name().to_string_lossy()))
    }
}

fn is_empty(root: &Path) -> bool {
    fs::read_dir(root).is_ok_and(|mut entries| entries.next().is_none())
}

fn identify(root: &Path) -> Option<(u64, u64)> {
    fs::metadata(root).ok().map(|found| (found.dev(), found.ino()))
}

impl MountCheck {
    /// Passes on the `result` of a call on `path`, unless it is an absence that proves nothing.
    pub fn check_absence<T>(
        &self,
        root: &Path,
        path: &Path,
        result: io::Result<T>,
    ) -> io::Result<T> {
        let own_dir = root.join(OWN_DIR);
        // A look that fails is made again at the next call, or one error would turn this check off for good.
        if self.at_first.get().is_none()
            && let Some(place) = Place::of(root)
        {
            let is_in_use = own_dir.exists() || !is_empty(root);
            self.at_first.get_or_init(|| is_in_use.then_some(place));
        }
        match result.as_ref().map_err(io::Error::kind) {
            // A refresh succeeds even if there is no such directory.
            Ok(_) if path.starts_with(&own_dir) && self.with_own_dir.get().is_none() => {
                if let Some(folder) = identify(root).filter(|_| own_dir.exists()) {
                    self.with_own_dir.get_or_init(|| folder);
                }
            }
            Err(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
                if self.has_gone(root, &own_dir) =>
            {
                let why = "the folder has gone; its file system may be unmounted";
                return Err(io::Error::new(ErrorKind::NotConnected, why));
            }
            _ => {}
        }
        result
    }

    /// Neither sign is enough alone. Sheaf's own directory may be tidied away while it is empty, and a
    /// file system that is mounted again may get another device.
    fn has_gone(&self, root: &Path, own_dir: &Path) -> bool {
        match (self.with_own_dir.get(), self.at_first.get()) {
            (Some(&known), _) => !own_dir.exists() && identify(root) != Some(known),
            (None, Some(Some(first))) => first.is_uncovered(root),
            (None, _) => false,
        }
    }
}
