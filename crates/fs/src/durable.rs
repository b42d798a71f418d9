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
use sheaf_core::ByteRange;
use sheaf_core::codec::checksum;
use sheaf_core::extents::Extents;
use sheaf_net::Buffer;

use crate::is_full;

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

/// As [`make_names_durable`], for a reader. Gives false if that needs a file which it cannot create.
pub fn make_names_durable_to_read(
    dir: &impl DirCalls,
    may_create: impl FnOnce() -> bool,
) -> io::Result<bool> {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, Unsupported};
    match dir.sync() {
        // Nothing has been changed through such a mount.
        Err(error)
            if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | Unsupported) => {}
        synced => synced?,
    }
    if !dir.is_lustre()? {
        return Ok(true);
    }
    if !may_create() {
        return Ok(false);
    }
    match dir.servers()?.into_iter().try_for_each(|server| dir.sync_new_file(server)) {
        Err(error) if is_full(&error) => Ok(false),
        synced => synced.map(|()| true),
    }
}

/// The writes to one file that its next sync must read back.
pub struct ReadBack {
    /// `None` where a sync reports every loss by itself.
    unconfirmed: Option<Mutex<Vec<Expected>>>,
}

/// What a file must hold.
struct Expected {
    places: Extents,
    /// `None` if the places need only exist.
    checksum: Option<u32>,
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
            let write = Expected { places: places.clone(), checksum: Some(checksum(bytes)) };
            unconfirmed.lock().push(write);
        }
    }

    /// Notes that the file has been extended to `length`, which can be lost as a write can.
    pub fn note_length(&self, length: u64) {
        if let Some(unconfirmed) = &self.unconfirmed
            && length > 0
        {
            let last_byte = Extents::from_iter([ByteRange::new(length - 1, length)]);
            unconfirmed.lock().push(Expected { places: last_byte, checksum: None });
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
        for expected in unconfirmed.unwrap_or_default() {
            let mut found = Buffer::new(expected.places.bytes() as usize)?;
            let is_there = match read(&expected.places, &mut found) {
                // This must not pass for damage to a checkpoint, since writing again mends it.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
                read => {
                    read.map(|()| expected.checksum.is_none_or(|sum| sum == checksum(&found)))?
                }
            };
            if !is_there {
                return Err(lost_write());
            }
        }
        Ok(())
    }
}

pub(crate) fn lost_write() -> io::Error {
    io::Error::other("the file system has lost a write without an error")
}
