//! Why a stripe could not be read, and what that means for the call.

use crate::image::Group;
use crate::message::server::ServerError;
use crate::{ServerId, SheafError, Status};

/// Why the store could not get one stripe. The call fails only if parity cannot make up for it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StoreError {
    /// The stripe's server answered with an error.
    #[error("server {0}: {1}")]
    Server(ServerId, ServerError),
    /// The stripe's server gave no usable answer, for this reason.
    #[error("server {0}: {1}")]
    NoAnswer(ServerId, String),
    /// The stripe was rebuilt, and does not match its checksum.
    #[error("the parity does not add up")]
    WrongParity,
}

impl StoreError {
    /// Whether the stripe is known to be lost. After any other error it may still be there.
    fn is_loss(&self) -> bool {
        matches!(
            self,
            Self::Server(_, ServerError::Missing | ServerError::Damaged) | Self::WrongParity
        )
    }
}

/// The error of a read whose `stripe` could neither be rebuilt nor be fetched directly.
pub(super) fn unreadable(
    group: &Group,
    stripe: usize,
    rebuilding: &[StoreError],
    direct: &StoreError,
) -> SheafError {
    let errors = || rebuilding.iter().chain([direct]);
    let is_corrupt = errors().filter(|error| error.is_loss()).count() > group.parity();
    let reasons: Vec<_> = errors().map(StoreError::to_string).collect();
    (if is_corrupt { Status::Corrupt } else { Status::Unavailable }).because(format!(
        "a stripe of object {} can be neither read nor rebuilt ({})",
        group.stripes[stripe].object,
        reasons.join("; ")
    ))
}
