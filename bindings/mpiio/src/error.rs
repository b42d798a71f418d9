//! Why a call fails, in MPI's terms.

use std::io::Write;

use sheaf::{SheafError, Status};
use sheaf_file::Failure;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error class of MPI's. `shim/errors.c` has the number of each, in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Class(pub u8);

impl Class {
    pub const ARGUMENT: Self = Self(1);
    pub const COUNT: Self = Self(2);
    pub const TYPE: Self = Self(3);
    pub const MODE: Self = Self(4);
    pub const BAD_FILE: Self = Self(5);
    pub const NO_SUCH_FILE: Self = Self(6);
    pub const FILE_EXISTS: Self = Self(7);
    pub const FILE_IN_USE: Self = Self(8);
    pub const ACCESS: Self = Self(9);
    pub const READ_ONLY: Self = Self(10);
    pub const NO_SPACE: Self = Self(11);
    pub const IO: Self = Self(12);
    pub const DATA_REPRESENTATION: Self = Self(13);
    pub const INTERNAL: Self = Self(14);
    pub const UNSUPPORTED: Self = Self(15);
    pub const NO_MEMORY: Self = Self(16);

    pub fn because(self, message: impl Into<String>) -> Error {
        Error { class: self, message: Some(message.into()) }
    }

    /// An error that another rank explains, or that needs no explaining.
    pub fn quietly(self) -> Error {
        Error { class: self, message: None }
    }

    pub fn unless(self, holds: bool, message: &str) -> Result<()> {
        if holds { Ok(()) } else { Err(self.because(message)) }
    }
}

#[derive(Debug, Clone)]
pub struct Error {
    pub class: Class,
    pub message: Option<String>,
}

impl Error {
    /// Gives the reason on standard error, unless another rank does.
    pub fn print(&self) {
        if let Some(message) = &self.message {
            std::io::stderr().write_all(format!("sheaf: {message}\n").as_bytes()).ok();
        }
    }
}

impl Failure for Error {
    fn code(&self) -> u8 {
        self.class.0
    }

    fn from_code(code: u8) -> Self {
        Class(code).quietly()
    }
}

impl From<SheafError> for Error {
    fn from(SheafError { status, message }: SheafError) -> Self {
        let class = match status {
            // Libraries open a file in order to learn whether it exists.
            Status::NotCommitted => return Class::NO_SUCH_FILE.quietly(),
            Status::Invalid => Class::ARGUMENT,
            Status::Conflict => Class::FILE_IN_USE,
            Status::Denied => Class::ACCESS,
            Status::NoSpace => Class::NO_SPACE,
            Status::NoMemory => Class::NO_MEMORY,
            Status::Expired | Status::PeerLost | Status::Unavailable | Status::Corrupt => Class::IO,
        };
        // Another rank explains an error that has no message.
        if message.is_empty() { class.quietly() } else { class.because(message) }
    }
}
