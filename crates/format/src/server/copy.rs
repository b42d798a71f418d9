//! How the records of a server's copy of the catalog lie in its files. They are read from the start.
//!
//! ```text
//! │ checksum of the next two │ length of value │ value │ zeros, to fill the alignment │
//! ```
//!
//! The two numbers are little-endian, of 32 bits.

use sheaf_core::catalog_log::Changes;
use sheaf_core::codec::checksum;

use crate::{FormatError, Stored};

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
    /// The bytes to write.
    pub fn frame(&self, alignment: u64) -> Vec<u8> {
        let value = self.encode();
        let mut framed = [&[0; 4], &(value.len() as u32).to_le_bytes()[..], &value].concat();
        let checksum = checksum(&framed[4..]);
        framed[..4].copy_from_slice(&checksum.to_le_bytes());
        framed.resize(framed.len().next_multiple_of(alignment as usize), 0);
        framed
    }

    /// The records of a file, up to the first that is torn, damaged or absent. A record whose
    /// checksum is right is none of those. If it does not decode, another version of Sheaf wrote it,
    /// and that is an error: taken for the end, it would make a server forget its checkpoints.
    pub fn unframe(
        mut file: &[u8],
        alignment: u64,
    ) -> impl Iterator<Item = Result<Self, FormatError>> {
        std::iter::from_fn(move || {
            let (sum, rest) = file.split_first_chunk::<4>()?;
            let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
            let covered = rest.get(..4 + length)?;
            (checksum(covered) == u32::from_le_bytes(*sum)).then_some(())?;
            file = file.get((HEADER + length).next_multiple_of(alignment as usize)..)?;
            Some(Self::decode(&covered[4..]))
        })
    }
}
