//! What a caller is told about an error of the file system.

use std::io;

use crate::{SheafError, Status};

/// Linux's numbers for a lack of descriptors, in the system and in the process. They have no `ErrorKind`.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

/// What a caller is told when Sheaf could not `verb` the file that is shown as `path`.
pub fn file_error(verb: &str, path: &str, error: &io::Error) -> SheafError {
    use io::ErrorKind::*;
    if let Some(known) = error.get_ref().and_then(|inner| inner.downcast_ref::<SheafError>()) {
        return known.status.because(format!("cannot {verb} {path}: {}", known.message));
    }
    let (status, advice) = match error.kind() {
        StorageFull | QuotaExceeded => (Status::NoSpace, ""),
        FileTooLarge => (Status::NoSpace, "; this file system cannot hold so large a file"),
        // Only Sheaf's own buffers. The kernel's shortage may pass, as any other error may.
        OutOfMemory if error.raw_os_error().is_none() => (Status::NoMemory, ""),
        PermissionDenied | ReadOnlyFilesystem => (Status::Denied, ""),
        Unsupported | CrossesDevices => {
            (Status::Invalid, "; SHEAF_STORE must be on one file system with hard links")
        }
        NotADirectory | IsADirectory | InvalidFilename => (Status::Invalid, ""),
        NotFound | UnexpectedEof | InvalidData => (Status::Corrupt, ""),
        _ if error.raw_os_error() == Some(EMFILE) => (Status::Unavailable, "; raise `ulimit -n`"),
        _ if error.raw_os_error() == Some(ENFILE) => {
            (Status::Unavailable, "; raise the system's fs.file-max")
        }
        _ => (Status::Unavailable, ""),
    };
    status.because(format!("cannot {verb} {path}: {error}{advice}"))
}

/// What a caller is told when the folder itself, which is shown as `path`, cannot be looked at.
pub fn folder_error(path: &str, error: &io::Error) -> SheafError {
    match error.kind() {
        io::ErrorKind::NotFound => Status::Invalid.because(format!(
            "SHEAF_STORE names {path}, which does not exist; make it first, where all nodes see it"
        )),
        _ => file_error("use the folder", path, error),
    }
}
