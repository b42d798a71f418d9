//! Keeping the folder's stamp readable while the server runs.
//!
//! A server whose stamp has rotted in both copies never starts again, so all that it holds is one restart
//! from being lost. Only the running server still knows whose folder it is. So it reads the stamp
//! in every confirmation, probe and scrub, and confirms nothing unless the stamp is whole on the disk.

use std::io;

use parking_lot::Mutex;
use sheaf_core::message::server::ServerError;

use crate::disk::Disk;
use crate::folder::{is_stamp_whole, rewrite_stamp};
use crate::format::Stamp;
use crate::server::Server;

/// The stamp of a folder that this boot has claimed.
pub struct OwnStamp {
    stamp: Stamp,
    /// Whether a repair has failed. The stamp may then read well from a cache, and be rotten on the disk.
    is_half_mended: Mutex<bool>,
}

impl OwnStamp {
    pub fn new(stamp: Stamp) -> Self {
        Self { stamp, is_half_mended: Mutex::new(false) }
    }

    /// Writes the stamp afresh if it has rotted. This blocks.
    pub fn mend(&self, disk: &dyn Disk) -> io::Result<()> {
        // The lock is not held for the read, so that confirmations do not queue for it.
        if is_stamp_whole(disk, &self.stamp) && !*self.is_half_mended.lock() {
            return Ok(());
        }
        let mut is_half_mended = self.is_half_mended.lock();
        let written = rewrite_stamp(disk, &self.stamp);
        *is_half_mended = written.is_err();
        written
    }
}

impl Server {
    /// Succeeds if the server could start again from its disk. This blocks.
    pub(crate) fn mend_stamp(&self) -> Result<(), ServerError> {
        self.require_working_disk()?;
        self.stamp.mend(&*self.disk).map_err(|error| {
            tracing::warn!(server = %self.id, "cannot repair the folder's stamp: {error}");
            self.handle_other_error(&error)
        })
    }
}
