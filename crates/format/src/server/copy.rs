//! How the records of a server's copy of the catalog lie in its files. They are read from the start.
//!
//! ```text
//! │ checksum of the next two │ length of value │ value │ zeros, to fill the alignment │
//! ```
//!
//! The two numbers are little-endian, of 32 bits.

use prost::bytes::Bytes;
use sheaf_core::catalog_log::Changes;
use sheaf_core::codec::checksum;

use crate::{FormatError, decode_from};

const HEADER: usize = 8;

/// The whole catalog, or some changes to it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CopyRecord {
    /// The same for all that has been written to a file since it was last begun afresh.
    pub serial: u64,
    /// What it holds.
    pub changes: Changes,
}

impl CopyRecord {
    /// The bytes of a frame that [`Self::framed_length`] needs.
    pub const HEADER: usize = HEADER;

    /// The bytes to write.
    pub fn frame(&self, alignment: u64) -> Vec<u8> {
        let mut framed = self.encode_after(&[0; HEADER]);
        let length = (framed.len() - HEADER) as u32;
        framed[4..HEADER].copy_from_slice(&length.to_le_bytes());
        let checksum = checksum(&framed[4..]);
        framed[..4].copy_from_slice(&checksum.to_le_bytes());
        framed.resize(framed.len().next_multiple_of(alignment as usize), 0);
        framed
    }

    /// How many bytes the record at the start of `file` says that it takes there. Nothing is checked.
    pub fn framed_length(file: &[u8], alignment: u64) -> Option<u64> {
        let length = u32::from_le_bytes(*file.get(4..)?.first_chunk()?);
        Some((HEADER as u64 + u64::from(length)).next_multiple_of(alignment))
    }

    /// The records of a file, up to the first that is torn, damaged or absent. A record whose
    /// checksum is right is none of those. If it does not decode, another version of Sheaf wrote it,
    /// and that is an error: taken for the end, it would make a server forget its checkpoints.
    pub fn unframe(
        mut file: Bytes,
        alignment: u64,
    ) -> impl Iterator<Item = Result<Self, FormatError>> {
        std::iter::from_fn(move || Self::take_first(&mut file, alignment))
    }

    /// Takes the first of the records that [`Self::unframe`] would give off `file`.
    pub fn take_first(file: &mut Bytes, alignment: u64) -> Option<Result<Self, FormatError>> {
        let (sum, rest) = file.split_first_chunk::<4>()?;
        let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
        let covered = rest.get(..4 + length)?;
        (checksum(covered) == u32::from_le_bytes(*sum)).then_some(())?;
        let end = (HEADER + length).next_multiple_of(alignment as usize);
        let framed = (end <= file.len()).then(|| file.split_to(end))?;
        Some(decode_from(framed.slice(HEADER..HEADER + length)))
    }
}
