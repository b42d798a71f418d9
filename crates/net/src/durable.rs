//! What makes names and bytes durable where a sync alone does not, which is on Lustre.
//!
//! - Since 2.16, the sync of a directory sends nothing. The first sync of a new file has that file's
//!   metadata server commit all its changes so far, and a directory may span several such servers.
//! - A client that is evicted drops the writes that its server has yet to commit, and the sync that
//!   follows may still succeed.
//!
//! The kernel's files and the simulator's both follow the rules here. Asking for a file system's type
//! can fail, as it does on Lustre while a metadata server restarts. Such a failure is never an answer.
//!
//! See journal/lustre.md.

use std::io;

use parking_lot::Mutex;
use sheaf_core::codec::checksum;
use sheaf_core::extents::Extents;

use crate::Buffer;

/// The calls on one directory that [`make_names_durable`] needs.
pub trait DirCalls {
    /// What names a metadata server.
    type Server;

    /// Whether the directory is on Lustre.
    fn is_lustre(&self) -> io::Result<bool>;
    /// Syncs the directory itself.
    fn sync(&self) -> io::Result<()>;
    /// The metadata servers that hold its names.
    fn servers(&self) -> io::Result<Vec<Self::Server>>;
    /// Creates a file on `server`, and syncs it. The file keeps no name.
    fn sync_new_file(&self, server: Self::Server) -> io::Result<()>;
}

/// Makes every change so far to the names in `dir` durable. It may be repeated after a failure.
pub fn make_names_durable(dir: &impl DirCalls) -> io::Result<()> {
    // Lustre before 2.16 honours this, even for a user who may not create files there.
    dir.sync()?;
    if !dir.is_lustre()? {
        return Ok(());
    }
    dir.servers()?.into_iter().try_for_each(|server| dir.sync_new_file(server))
}

/// The writes to one file that its next sync must read back.
pub struct ReadBack {
    /// The places and the checksum of each. `None` where a sync reports every loss by itself.
    unconfirmed: Option<Mutex<Vec<(Extents, u32)>>>,
}

impl ReadBack {
    /// For a file that has yet to be written, given what came of asking whether it is on Lustre.
    pub fn new(is_lustre: io::Result<bool>) -> io::Result<Self> {
        Ok(Self { unconfirmed: is_lustre?.then(Mutex::default) })
    }

    /// Whether a sync reads the file, which must then be open for reading too.
    pub fn is_needed(&self) -> bool {
        self.unconfirmed.is_some()
    }

    /// Notes that `bytes`, which lie back to back, have been written to their `places`.
    pub fn note(&self, places: &Extents, bytes: &[u8]) {
        if let Some(unconfirmed) = &self.unconfirmed {
            let write = (places.clone(), checksum(bytes));
            unconfirmed.lock().push(write);
        }
    }

    /// Calls `sync`, and then fails unless `read` finds every write that was noted before.
    pub fn sync(
        &self,
        sync: impl FnOnce() -> io::Result<()>,
        read: impl Fn(&Extents, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        // A write that is noted during the sync could be read from the cache, and be lost afterwards.
        let unconfirmed = self.unconfirmed.as_ref().map(|it| std::mem::take(&mut *it.lock()));
        sync()?;
        for (places, sum) in unconfirmed.unwrap_or_default() {
            let mut found = Buffer::new(places.bytes() as usize)?;
            read(&places, &mut found)?;
            if checksum(&found) != sum {
                return Err(lost_write());
            }
        }
        Ok(())
    }
}

pub(crate) fn lost_write() -> io::Error {
    io::Error::other("the file system has lost a write without an error")
}
