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
use sheaf_core::folder::OWN_DIR;

#[derive(Default)]
pub struct MountCheck {
    /// The device and inode of the folder, once this process has found Sheaf's own directory in it.
    with_own_dir: OnceLock<(u64, u64)>,
    /// Where the folder was at the first call, unless it was empty. A reader may have no other sign.
    at_first: OnceLock<Option<Place>>,
}

struct Place {
    /// An old kernel tells only the device.
    mount: (u64, u32, u32),
    inode: u64,
}

fn place_of(root: &Path) -> Option<Place> {
    let found = statx(CWD, root, AtFlags::empty(), StatxFlags::INO | StatxFlags::MNT_ID).ok()?;
    let mount = (found.stx_mnt_id, found.stx_dev_major, found.stx_dev_minor);
    Some(Place { mount, inode: found.stx_ino })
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
        if self.at_first.get().is_none() {
            let place = place_of(root).filter(|_| own_dir.exists() || !is_empty(root));
            self.at_first.get_or_init(|| place);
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
        let Some(&known) = self.with_own_dir.get() else { return self.has_left_nothing(root) };
        !own_dir.exists() && identify(root) != Some(known)
    }

    /// Whether the folder is missing, or a bare mount point has its place. One that was only emptied,
    /// made anew or mounted again is believed.
    fn has_left_nothing(&self, root: &Path) -> bool {
        let Some(Some(first)) = self.at_first.get() else { return false };
        place_of(root).is_none_or(|now| {
            now.mount != first.mount && now.inode != first.inode && is_empty(root)
        })
    }
}
