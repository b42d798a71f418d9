//! A reference to one particular checkpoint.

use sheaf_core::arrays::Contents;
use sheaf_core::codec::{decode, encode};
use sheaf_core::{AttemptId, Checkpoint, SheafError, Status};

/// One checkpoint, which cannot be mistaken for another that comes to have its name and number.
/// It does not keep the checkpoint from being reclaimed: reads then fail as [`Status::Expired`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pinned {
    /// The file.
    pub file: String,
    /// The checkpoint's number.
    pub number: Checkpoint,
    /// The size of the file in it.
    pub size: u64,
    /// Its arrays, with their dimension names and attributes.
    pub arrays: Contents,
    pub(crate) saved_by: Option<AttemptId>,
}

impl Pinned {
    /// Bytes from which another process with the same version of Sheaf can restore this reference.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { file, number, size, arrays, saved_by } = self;
        encode(&(file, number, size, arrays, saved_by))
    }

    /// The reverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SheafError> {
        let foreign =
            |_| Status::Invalid.because("this version of Sheaf did not pin that checkpoint");
        let (file, number, size, arrays, saved_by) = decode(bytes).map_err(foreign)?;
        Ok(Self { file, number, size, arrays, saved_by })
    }
}
