//! The previous version of a file, from which a draft takes the bytes that it does not overwrite.

use std::io;
use std::ops::Range;

use super::data::DataFile;
use super::flat::PreviousCheckpoint;
use crate::mapped::MappedBuffer;

/// The most that is copied through memory at a time.
const COPY_STEP: u64 = 1 << 20;

pub enum PreviousVersion {
    File(DataFile),
    Checkpoint(Box<PreviousCheckpoint>),
}

impl PreviousVersion {
    /// Fills `into`. Another program may have cut a file short, and the rest is then zeros.
    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        match self {
            Self::File(file) => file.read_or_zeros(offset, into),
            Self::Checkpoint(checkpoint) => checkpoint.read(offset, into),
        }
    }

    /// The first part of `range` that is not a hole, if there is one.
    pub fn next_data(&mut self, range: Range<u64>) -> io::Result<Option<Range<u64>>> {
        match self {
            _ if range.is_empty() => Ok(None),
            Self::File(file) => Ok(file.next_data(range)),
            Self::Checkpoint(checkpoint) => checkpoint.next_data(range),
        }
    }

    /// Copies `range` to the same offsets in `new`, which must have only zeros there so far. Holes
    /// stay holes, and blocks are shared instead of copied if the file system can do that.
    pub fn copy_to(&mut self, new: &mut DataFile, mut range: Range<u64>) -> io::Result<()> {
        let mut buffer = MappedBuffer::default();
        while let Some(mut data) = self.next_data(range.clone())? {
            range.start = data.end;
            if let Self::File(file) = self {
                data = new.copy_in_kernel(file, data);
            }
            for offset in data.clone().step_by(COPY_STEP as usize) {
                buffer.resize(COPY_STEP.min(data.end - offset) as usize);
                self.read(offset, &mut buffer)?;
                // Some file systems do not say where their holes are.
                if buffer.iter().any(|byte| *byte != 0) {
                    new.write(offset, &buffer)?;
                }
            }
        }
        Ok(())
    }
}
