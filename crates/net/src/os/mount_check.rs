//! Telling a name that is absent from a folder that is not there at all.
//!
//! While a file system is unmounted, every name in it seems to be absent. Sheaf would take that for
//! damage, or for a rename that somebody else has already made.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sheaf_core::folder::OWN_DIR;

/// Whether this process has ever found anything in Sheaf's own directory, which is never removed.
#[derive(Default)]
pub struct MountCheck(AtomicBool);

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
            Ok(_) if path.starts_with(&own_dir) => self.0.store(true, Relaxed),
            Err(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
                if self.0.load(Relaxed) && fs::metadata(&own_dir).is_err() =>
            {
                let why = "the folder has gone; its file system may be unmounted";
                return Err(io::Error::new(ErrorKind::NotConnected, why));
            }
            _ => {}
        }
        result
    }
}
