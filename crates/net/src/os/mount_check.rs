//! Telling a name that is absent from a folder that is not there at all.
//!
//! While a file system is unmounted, every name in it seems to be absent. Sheaf would take that for
//! damage, or for a rename that somebody else has already made.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

use sheaf_core::folder::OWN_DIR;

/// The device and inode of the folder, once this process has found Sheaf's own directory in it.
#[derive(Default)]
pub struct MountCheck(OnceLock<(u64, u64)>);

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
        match result.as_ref().map_err(io::Error::kind) {
            // A refresh succeeds even if there is no such directory.
            Ok(_) if path.starts_with(&own_dir) && self.0.get().is_none() => {
                if let Some(folder) = identify(root).filter(|_| own_dir.exists()) {
                    self.0.get_or_init(|| folder);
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
        let Some(&known) = self.0.get() else { return false };
        !own_dir.exists() && identify(root) != Some(known)
    }
}
