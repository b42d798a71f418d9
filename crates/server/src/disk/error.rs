//! Errors of the disk, and what clients are told of them.

use std::io;

use sheaf_core::message::server::ServerError;
use sheaf_fs::is_full;

/// The error for bytes that are not what was written.
pub fn damage(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// The medium has refused a read. Another read of the same bytes may succeed.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct RefusedRead(io::Error);

/// The error for bytes that the medium does not give, for this `reason`.
pub fn refused_read(reason: io::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, RefusedRead(reason))
}

/// What a client is told of the disk's error.
pub fn server_error(error: &io::Error) -> ServerError {
    match error.kind() {
        _ if is_full(error) => ServerError::NoSpace,
        _ if error.get_ref().is_some_and(|inner| inner.is::<RefusedRead>()) => {
            ServerError::Unreadable(error.to_string())
        }
        io::ErrorKind::NotFound => ServerError::Missing,
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => ServerError::Damaged,
        _ => ServerError::Failed(format!("the disk failed: {error}")),
    }
}

/// Whether the process has run out of descriptors or memory, which is no fault of the disk.
pub fn is_exhaustion(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Turns the error for a missing file into `None`. Unlike [`sheaf_fs::if_present`], this does not
/// take a stale NFS handle for absence, because a server must not mistake that for an empty disk.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
