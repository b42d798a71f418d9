//! A value on disk that vouches for itself, and is read from its end.
//!
//! ```text
//! │ zeros, to fill the alignment │ value │ length of value │ format version │ checksum of it all │
//! ```
//!
//! The three numbers are little-endian, of 32 bits, and will be in every version.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sheaf_core::codec;

/// Raised whenever anything in the folder changes its form.
pub const FORMAT_VERSION: u32 = 1;
/// The bytes after the value.
pub const FOOTER: u64 = 12;

/// Why a record cannot be used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It is not what was written.
    #[error("it is damaged")]
    Damaged,
    /// Another version of Sheaf wrote it.
    #[error("it has disk format {0}, and this program knows only format {FORMAT_VERSION}")]
    Incompatible(u32),
}

impl From<Unreadable> for io::Error {
    fn from(error: Unreadable) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// The record that holds `value`.
pub fn encode<T: Serialize>(value: &T, alignment: u64) -> Vec<u8> {
    let value = codec::encode(value);
    let bare = value.len() as u64 + FOOTER;
    let mut record = vec![0; (bare.next_multiple_of(alignment) - bare) as usize];
    record.extend(&value);
    record.extend((value.len() as u32).to_le_bytes());
    record.extend(FORMAT_VERSION.to_le_bytes());
    record.extend(codec::checksum(&record).to_le_bytes());
    record
}

/// The value that `record`, and nothing else, holds.
pub fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T, Unreadable> {
    let (covered, checksum) = pop(record)?;
    if codec::checksum(covered) != checksum {
        return Err(Unreadable::Damaged);
    }
    let (rest, version) = pop(covered)?;
    if version != FORMAT_VERSION {
        return Err(Unreadable::Incompatible(version));
    }
    let (rest, length) = pop(rest)?;
    let start = rest.len().checked_sub(length as usize).ok_or(Unreadable::Damaged)?;
    codec::decode(&rest[start..]).map_err(|_| Unreadable::Damaged)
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
