//! Why a call fails.

use std::{io, thread};

use sheaf_core::comm::Failure;
use sheaf_core::timeouts;

/// The result of a call.
pub type Result<T> = std::result::Result<T, Error>;

/// What a program can tell apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// None of the others.
    Io = 1,
    /// The disk or the quota is full.
    NoSpace,
    /// The user may not do that.
    Denied,
    /// Another job or program has replaced or changed the file.
    Conflict,
}

impl ErrorKind {
    pub(crate) fn because(self, message: impl Into<String>) -> Error {
        Error { kind: self, message: Some(message.into()) }
    }
}

/// An error that all the ranks of a call have.
#[derive(Debug, Clone)]
pub struct Error {
    /// The same on all ranks.
    pub kind: ErrorKind,
    /// Only one rank has it, so that it is printed once.
    pub message: Option<String>,
}

impl Error {
    /// Rewrites the message, on the rank that has it.
    pub(crate) fn explained(self, explain: impl FnOnce(String) -> String) -> Self {
        Self { kind: self.kind, message: self.message.map(explain) }
    }
}

impl Failure for Error {
    fn code(&self) -> u8 {
        self.kind as u8
    }

    fn from_code(code: u8) -> Self {
        let kinds = [ErrorKind::NoSpace, ErrorKind::Denied, ErrorKind::Conflict];
        let kind = kinds.into_iter().find(|kind| *kind as u8 == code);
        Self { kind: kind.unwrap_or(ErrorKind::Io), message: None }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        let kind = match error.kind() {
            StorageFull | QuotaExceeded => ErrorKind::NoSpace,
            PermissionDenied | ReadOnlyFilesystem => ErrorKind::Denied,
            _ => ErrorKind::Io,
        };
        kind.because(error.to_string())
    }
}

/// A server of Lustre that crashes may forget a change to a directory, and a later sync succeeds. So a
/// change on which a promise rests is looked at again after its sync. This is the error if it has gone.
pub(crate) fn undone() -> io::Error {
    io::Error::other("the file system has undone a change to its directory")
}

/// Turns "there is no such file" into `None`. Nothing else counts as absence: `ESTALE` may only mean
/// that the client's handle of a directory is old.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Makes a call that is safe to repeat, up to three times.
pub(crate) fn insist<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    call().or_else(|_| call()).or_else(|_| call())
}

/// Asks about a file. Gives `None` if there is none, or this user can never be told. A fault stays an error.
pub(crate) fn look<T>(mut ask: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    match insist(|| if_present(ask())) {
        Err(error) if !may_pass(&error) => Ok(None),
        answer => answer,
    }
}

/// Makes a call that is safe to repeat until it succeeds, or a fault has lasted for 20 s.
pub(crate) fn outlast_faults<T>(mut call: impl FnMut() -> Result<T>) -> Result<T> {
    for pause in timeouts::PATH_OUTAGE_PAUSES {
        match call() {
            Err(Error { kind: ErrorKind::Io | ErrorKind::NoSpace, .. }) => thread::sleep(pause),
            outcome => return outcome,
        }
    }
    call()
}

/// Whether the error shows that this user can keep nothing beside the file.
pub(crate) fn is_unusable_place(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidFilename, NotADirectory, PermissionDenied};
    matches!(error.kind(), InvalidFilename | NotADirectory | PermissionDenied)
}

/// False if the error comes of how the directory, the file system or the user's rights are.
pub(crate) fn may_pass(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    let lasting = [
        CrossesDevices,
        InvalidFilename,
        InvalidInput,
        NotADirectory,
        PermissionDenied,
        QuotaExceeded,
        ReadOnlyFilesystem,
        StorageFull,
        TooManyLinks,
        Unsupported,
    ];
    !lasting.contains(&error.kind())
}
