//! `SEEK_DATA` and `SEEK_HOLE`, with which `cp` and `tar` pass over what was never written.

use sheaf_coordinator::OpenCheckpoint;
use sheaf_core::{ByteRange, SheafError};

/// A shorter hole is reported as data, since reading it costs less than asking where it ends.
const SHORTEST_HOLE: u64 = 64 << 10;
/// A search lists few ranges at first, and more each time that it has to go on.
const FIRST_BATCH: usize = 16;
const LARGEST_BATCH: usize = 1 << 14;

/// The first byte of data at or after `offset`.
pub async fn next_data(file: &OpenCheckpoint, mut offset: u64) -> Result<Option<u64>, SheafError> {
    while offset < file.size() {
        let (until, data) = file.list(ByteRange::new(offset, file.size()), FIRST_BATCH).await?;
        if let Some(first) = data.first() {
            return Ok(Some(first.start));
        }
        offset = until;
    }
    Ok(None)
}

/// The first byte of a hole at or after `offset`. The end of the file counts as one.
pub async fn next_hole(file: &OpenCheckpoint, offset: u64) -> Result<Option<u64>, SheafError> {
    let (size, mut batch) = (file.size(), FIRST_BATCH);
    let (mut listed, mut data_end) = (offset, offset);
    while listed < size {
        let (until, data) = file.list(ByteRange::new(listed, size), batch).await?;
        for range in data {
            if range.start - data_end >= SHORTEST_HOLE {
                return Ok(Some(data_end));
            }
            data_end = range.end;
        }
        if until - data_end >= SHORTEST_HOLE {
            return Ok(Some(data_end));
        }
        (listed, batch) = (until, LARGEST_BATCH.min(batch * 4));
    }
    Ok((offset < size).then_some(size))
}
