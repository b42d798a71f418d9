//! What the catalog's head says of all the records of files together.
//!
//! Every change to such a record changes the tally in the same swap. It serves twice:
//!
//! - Servers, maintenance and recovery read all these records at once. So a commit is refused
//!   before they outgrow a server's memory, or one answer.
//! - A record's own checksum cannot show that the record is missing, or that an older one has its
//!   place. The digest does.

use crate::codec::{checksum, scramble};
use crate::{FileName, SheafError, Status};

/// Beyond this many bytes no checkpoint is added. A server holds them several times over, and
/// must keep to its 512 MB.
pub const MAX_RECORDS: u64 = 64 << 20;
/// Up to this many, a checkpoint may still take the place of a smaller one. So the jobs that are
/// running go on saving, and their files are still repaired.
const MAX_GROWTH: u64 = 80 << 20;
/// While the records of runs take more than this, maintenance forgets the oldest that are idle.
pub const MANY_RUN_BYTES: u64 = 32 << 20;
/// While they take more than this, no job may join.
const MAX_RUN_BYTES: u64 = 64 << 20;
/// What a record counts for beyond its bytes, which bounds their number too.
const RECORD_OVERHEAD: u64 = 256;

/// The size and the digest of some records. The order in which they were added does not matter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    /// Their size.
    pub bytes: u64,
    /// The sum of a hash of each.
    pub digest: u64,
}

/// How large a file's record is.
#[derive(Debug, Clone, Copy)]
pub struct RecordSize {
    /// How many checkpoints it has.
    pub checkpoints: usize,
    /// How many bytes.
    pub bytes: usize,
}

impl Tally {
    /// That of one record with `length` bytes, which its `label` tells from others under the `key`.
    pub fn of(key: &str, label: &[u8], length: usize) -> Self {
        let both = u64::from(checksum(key.as_bytes())) << 32 | u64::from(checksum(label));
        Self { bytes: record_bytes(key, length), digest: scramble(both) }
    }

    /// With these records too.
    pub fn with(self, other: Self) -> Self {
        let bytes = self.bytes.wrapping_add(other.bytes);
        Self { bytes, digest: self.digest.wrapping_add(other.digest) }
    }

    /// Without these records.
    pub fn without(self, other: Self) -> Self {
        let bytes = self.bytes.wrapping_sub(other.bytes);
        Self { bytes, digest: self.digest.wrapping_sub(other.digest) }
    }

    /// Judges a commit that takes the record of `file` from one size to another.
    ///
    /// # Errors
    /// If it grows, and the catalog is full.
    pub fn check_room(
        self,
        file: &FileName,
        before: RecordSize,
        after: RecordSize,
    ) -> Result<(), SheafError> {
        let limit = if after.checkpoints > before.checkpoints { MAX_RECORDS } else { MAX_GROWTH };
        let growth = after.bytes.saturating_sub(before.bytes) as u64;
        if growth == 0 || self.bytes.saturating_add(growth) <= limit {
            return Ok(());
        }
        Err(Status::NoSpace.because(format!(
            "the catalog has no room for {file}: the records of all files may take {} MiB. Remove \
             files with `sheaf rm`, or keep fewer checkpoints with `sheaf keep`",
            MAX_RECORDS >> 20
        )))
    }
}

/// What a record of `length` bytes counts for.
pub fn record_bytes(key: &str, length: usize) -> u64 {
    (key.len() + length) as u64 + RECORD_OVERHEAD
}

/// Judges a join, while the records of all runs take `run_bytes`. They are read together with those of
/// the files, and a job that ends without leaving leaves its own behind.
///
/// # Errors
/// If they have filled their share of the catalog.
pub fn check_room_for_run(run_bytes: u64) -> Result<(), SheafError> {
    if run_bytes <= MAX_RUN_BYTES {
        return Ok(());
    }
    Err(Status::NoSpace.because(
        "the catalog is full of the records of jobs that have not left. It forgets the oldest within \
         about ten minutes: try again then, and have programs call sheaf_leave",
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fits(total: u64, before: (usize, usize), after: (usize, usize)) -> bool {
        let size = |(checkpoints, bytes)| RecordSize { checkpoints, bytes };
        let tally = Tally { bytes: total, digest: 0 };
        tally.check_room(&FileName::new("f").unwrap(), size(before), size(after)).is_ok()
    }

    #[test]
    fn a_full_catalog_takes_no_further_checkpoint_but_lets_one_be_replaced() {
        assert!(fits(MAX_RECORDS - 500, (0, 0), (1, 500)));
        assert!(!fits(MAX_RECORDS - 499, (0, 0), (1, 500)));
        assert!(fits(MAX_RECORDS, (2, 1000), (2, 1010)));
        assert!(!fits(MAX_GROWTH, (2, 1000), (2, 1010)));
        assert!(fits(2 * MAX_GROWTH, (2, 1000), (2, 1000)));
    }

    #[test]
    fn the_digest_tells_a_record_from_an_older_one_and_from_another_key() {
        let record = Tally::of("files/f", b"new", 9);
        assert_ne!(record, Tally::of("files/f", b"old", 9));
        assert_ne!(record, Tally::of("files/g", b"new", 9));
        assert_eq!(record.with(record).without(record), record);
    }
}
