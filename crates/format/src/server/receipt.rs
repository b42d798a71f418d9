//! What a server notes of a call in progress, so that its next boot can carry on with that call.
//!
//! The file of an attempt is a row of receipts, each a [record](super::record) after its length. It is read
//! up to the first that is not whole. Nothing that is committed depends on it.

use sheaf_core::{AttemptId, Boot, Epoch, ObjectId};

use super::{Kind, Trailer, record};

const PREFIX: &str = "receipts.";

/// One thing that a server has done.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Receipt {
    /// It has written stripes into an open object.
    Wrote {
        /// The object's [`Trailer::boot`] and [`Trailer::taken`] before that, unless it was new.
        after: Option<(Boot, u64)>,
        /// Its trailer now, with only those stripes.
        added: Trailer,
    },
    /// It has sealed the object, and the sync of that name has succeeded.
    Sealed(ObjectId),
    /// It has read these slots of the object from the disk, after a sync that covered them.
    Read(ObjectId, Vec<u32>),
    /// It has so read all of a sealed object.
    ReadAll(ObjectId),
    /// It is ending in order, with a disk that works. The reads that follow are those that still count.
    WindsDown,
}

impl Receipt {
    /// The name of the file with the receipts of `attempt`.
    pub fn file_of(attempt: AttemptId) -> String {
        format!("{PREFIX}{attempt}")
    }

    /// The reverse of [`Self::file_of`].
    pub fn attempt_of(file: &str) -> Option<AttemptId> {
        let (object, _) = Kind::parse(&format!("{}-0-0.open", file.strip_prefix(PREFIX)?))?;
        (object.epoch == Epoch(0)).then_some(object.attempt)
    }

    /// Adds it to the end of `file`.
    pub fn append_to(&self, file: &mut Vec<u8>) {
        let record = record::encode(self, 1);
        file.extend((record.len() as u32).to_le_bytes());
        file.extend(record);
    }

    /// The receipts in `file`, as far as it is whole.
    pub fn all_in(mut file: &[u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (length, rest) = file.split_first_chunk()?;
            let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let receipt = record::decode(record).ok()?;
            file = rest;
            Some(receipt)
        })
    }
}
