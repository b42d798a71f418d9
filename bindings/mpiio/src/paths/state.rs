//! A draft's state file, through which all the handles on the draft share its flags and which
//! chunks it [inherits](super::inherited).
//!
//! It starts with a byte for each [`Flag`]. From [`CHUNKS_AT`] on it has a byte for each chunk of
//! the old file, which is zero while the draft still inherits that chunk. Chunks past its end are
//! not inherited. Only whole bytes are written, so two writers never undo each other.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::data::DataFile;

const CHUNKS_AT: u64 = 8;

#[derive(Clone, Copy)]
pub enum Flag {
    /// A handle that has changed the draft has been closed.
    Changed,
    /// The job has deleted the file, so nobody wants the draft.
    Deleted,
    /// The last open has left, and that open will report whether the commit succeeds.
    Ending,
    /// A handle could not remove a lock that it held, so nobody may wait for a lock any more.
    LockStuck,
}

pub struct StateFile(DataFile);

impl StateFile {
    pub fn create(path: &Path, chunks: u64) -> io::Result<()> {
        File::create_new(path)?.set_len(CHUNKS_AT + chunks)
    }

    pub fn open(path: &Path, writes: bool) -> io::Result<Self> {
        DataFile::open_shared(path, writes).map(Self)
    }

    pub fn raise(&self, flag: Flag) -> io::Result<()> {
        self.put(flag as u64, &[1])
    }

    pub fn has(&mut self, flag: Flag) -> io::Result<bool> {
        let mut byte = [0];
        self.0.read(flag as u64, &mut byte).map(|_| byte != [0])
    }

    /// Reads the state byte of each chunk from `first` on. Returns how many it read, which is fewer
    /// than were asked for if the state file ends first.
    pub fn chunks(&mut self, first: u64, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(CHUNKS_AT + first, into)
    }

    pub fn set_chunks(&self, first: u64, bytes: &[u8]) -> io::Result<()> {
        self.put(CHUNKS_AT + first, bytes)
    }

    /// Whether the draft may have bytes of the old file. It has none once it has been emptied.
    pub fn inherits(&self) -> io::Result<bool> {
        Ok(self.0.size()? > CHUNKS_AT)
    }

    /// Stops the draft from inheriting chunk `first` and all later chunks.
    pub fn drop_chunks(&self, first: u64) -> io::Result<()> {
        match self.0.size()? > CHUNKS_AT + first {
            true => self.0.file.set_len(CHUNKS_AT + first),
            false => Ok(()),
        }
    }

    fn put(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.file.write_all_at(bytes, offset)?;
        self.0.flush()
    }
}
