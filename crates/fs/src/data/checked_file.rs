//! Writing an ordinary file outside any folder, so that a sync which succeeds has lost nothing.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;

use crate::ReadBack;
use crate::data::crowded::write_in_crowd;
use crate::names::client_cache::ClientCache;

/// A file whose sync reads its writes back, if its file system can lose one in silence.
pub struct CheckedFile {
    file: File,
    read_back: ReadBack,
    is_mapped: bool,
}

impl CheckedFile {
    /// Another descriptor of `file`, which must also be open for reading if [`Self::reads_back`].
    pub fn new(file: &File) -> io::Result<Self> {
        let read_back = ReadBack::new(Self::reads_back(file))?;
        Ok(Self { file: file.try_clone()?, read_back, is_mapped: false })
    }

    /// Says that a [crowd](crate::CROWD) on this machine is writing it. That only affects speed.
    pub fn expect_crowd(&mut self) {
        self.is_mapped = Self::is_in_memory(&self.file);
    }

    /// Whether a crowd writes `file` faster if it is open for reading too.
    pub fn is_in_memory(file: &File) -> bool {
        fstatfs(file).is_ok_and(|found| found.filesystem_type() == TMPFS_MAGIC)
    }

    /// Whether a sync of `file` would read it.
    pub fn reads_back(file: &File) -> io::Result<bool> {
        ClientCache::default().is_lustre(file)
    }

    /// Extends the file with a hole.
    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).inspect(|()| self.read_back.note_length(length))
    }

    /// Writes `bytes`, which lie back to back, to their `places`.
    pub fn write(&self, places: &Extents, bytes: &[u8]) -> io::Result<()> {
        let mut rest = bytes;
        for place in places.iter() {
            let own = rest.split_off(..place.len() as usize).ok_or(ErrorKind::InvalidInput)?;
            match self.is_mapped {
                true => write_in_crowd(&self.file, place.start, own)?,
                false => self.file.write_all_at(own, place.start)?,
            }
        }
        self.read_back.note(places, bytes);
        Ok(())
    }

    /// As [`Self::write`], for one place.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(&Extents::from_iter([ByteRange::at(offset, bytes.len() as u64)]), bytes)
    }

    /// Makes all that has been written durable. It must not be retried after a failure.
    pub fn sync(&self) -> io::Result<()> {
        self.read_back.sync(|| self.file.sync_all(), |places, buffer| self.read(places, buffer))
    }

    fn read(&self, places: &Extents, mut rest: &mut [u8]) -> io::Result<()> {
        for place in places.iter() {
            let own = rest.split_off_mut(..place.len() as usize).ok_or(ErrorKind::InvalidInput)?;
            self.file.read_exact_at(own, place.start)?;
        }
        Ok(())
    }
}
