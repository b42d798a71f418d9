//! A value on disk that carries its own checksum, and is read from its end.
//!
//! ```text
//! │ zeros, to fill the alignment │ value │ length of value │ format version │ checksum of it all │
//! ```
//!
//! The three numbers are little-endian, of 32 bits, and will be in every version.

use std::io;

use sheaf_core::codec;

use crate::{FormatError, HOW_TO_UPGRADE, Stored};

/// The version of the folder's layout: its files, and this framing. Each value has a version too.
pub const FORMAT_VERSION: u32 = 2;
/// The layout that Sheaf 0.1 and 0.2 wrote.
const BEFORE_0_3: u32 = 1;
/// The bytes after the value.
pub const FOOTER: u64 = 12;

/// Why a record cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It is not what was written.
    #[error("it is damaged")]
    Damaged,
    /// Sheaf 0.2 wrote it.
    #[error("it has disk format {BEFORE_0_3}. {HOW_TO_UPGRADE}")]
    TooOld,
    /// A later version of Sheaf wrote it, in another layout.
    #[error("it has disk format {0}, and this program reads up to {FORMAT_VERSION}; upgrade Sheaf")]
    Incompatible(u32),
    /// A later version of Sheaf wrote the value in it.
    #[error(transparent)]
    TooNew(FormatError),
}

impl From<Unreadable> for io::Error {
    fn from(error: Unreadable) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// The record that holds `value`.
pub fn encode<T: Stored>(value: &T, alignment: u64) -> Vec<u8> {
    let value = value.encode();
    let bare = value.len() as u64 + FOOTER;
    let mut record = vec![0; (bare.next_multiple_of(alignment) - bare) as usize];
    record.extend(&value);
    record.extend((value.len() as u32).to_le_bytes());
    record.extend(FORMAT_VERSION.to_le_bytes());
    record.extend(codec::checksum(&record).to_le_bytes());
    record
}

/// The value that `record`, and nothing else, holds.
pub fn decode<T: Stored>(record: &[u8]) -> Result<T, Unreadable> {
    let (covered, checksum) = pop(record)?;
    if codec::checksum(covered) != checksum {
        return Err(Unreadable::Damaged);
    }
    let (rest, version) = pop(covered)?;
    match version {
        FORMAT_VERSION => {}
        BEFORE_0_3 => return Err(Unreadable::TooOld),
        _ => return Err(Unreadable::Incompatible(version)),
    }
    let (rest, length) = pop(rest)?;
    let start = rest.len().checked_sub(length as usize).ok_or(Unreadable::Damaged)?;
    T::decode(&rest[start..]).map_err(|error| match error {
        FormatError::TooNew { .. } => Unreadable::TooNew(error),
        _ => Unreadable::Damaged,
    })
}

/// How long the record that ends with `tail` claims to be.
pub fn length(tail: &[u8], alignment: u64) -> Result<u64, Unreadable> {
    let (_, length) = pop(pop(pop(tail)?.0)?.0)?;
    Ok((u64::from(length) + FOOTER).next_multiple_of(alignment))
}

fn pop(bytes: &[u8]) -> Result<(&[u8], u32), Unreadable> {
    let (rest, last) = bytes.split_last_chunk().ok_or(Unreadable::Damaged)?;
    Ok((rest, u32::from_le_bytes(*last)))
}
