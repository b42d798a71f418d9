//! The bytes of an open file: those of one ordinary file and, if that is a draft, those that it
//! still inherits from the previous version.

use std::io::{self, ErrorKind};
use std::ops::Range;

use sheaf_core::timeouts;

use super::Backoff;
use super::data::DataFile;
use super::hidden::HiddenDir;
use super::inherited::Inherited;
use crate::exchange::ExchangeFile;
use crate::mpi::Comm;

pub struct FileBytes {
    pub data: DataFile,
    pub inherited: Option<Inherited>,
    /// The draft's directory and id, which [`Self::making_room`] needs. `None` if this is not a
    /// draft, or if making room has timed out once and is not to be tried again.
    pub draft: Option<(HiddenDir, u64)>,
}

impl ExchangeFile for FileBytes {
    type Error = io::Error;

    fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.inherited {
            Some(inherited) => inherited.read(&mut self.data, offset, into),
            None => self.data.read(offset, into),
        }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let range = offset..offset + bytes.len() as u64;
        self.prepare_write(range.clone(), range)?;
        self.making_room(|it| it.data.write(offset, bytes))
    }

    fn write_pieces<'a>(
        &mut self,
        hull: Range<u64>,
        count: u64,
        pieces: impl Iterator<Item = (u64, &'a [u8])> + Clone,
    ) -> io::Result<()> {
        let overwritten = if count == 1 { hull.clone() } else { hull.end..hull.end };
        self.prepare_write(hull.clone(), overwritten)?;
        self.making_room(|it| it.data.write_pieces(hull.clone(), count, pieces.clone()))
    }
}

impl FileBytes {
    fn prepare_write(&mut self, hull: Range<u64>, overwritten: Range<u64>) -> io::Result<()> {
        self.making_room(|Self { data, inherited, .. }| match inherited {
            Some(inherited) => inherited.prepare_write(data, hull.clone(), overwritten.clone()),
            None => Ok(()),
        })
    }

    /// Copies this rank's share of what is still inherited from the old file, which had `length`
    /// bytes. Says how many bytes that was.
    pub fn copy_rest(&mut self, comm: Comm, length: u64) -> io::Result<u64> {
        self.making_room(|Self { data, inherited, .. }| {
            let copied = inherited.as_mut().map_or(Ok(0), |it| it.copy_rest(data, comm, length))?;
            if copied > 0 { data.flush().map(|()| copied) } else { Ok(0) }
        })
    }

    /// If `write` finds the file system full, removes dead jobs' drafts and tries again. It keeps
    /// trying for a while, because another rank may be removing a draft whose space is not free
    /// yet.
    fn making_room<T>(
        &mut self,
        mut write: impl FnMut(&mut Self) -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut written, mut backoff) = (write(self), Backoff::default());
        while written.as_ref().is_err_and(is_full)
            && let Some((dir, id)) = &self.draft
        {
            if backoff.total.is_zero() {
                dir.remove_dead_neighbours(*id, timeouts::PATH_DRAFT_SILENCE_WHEN_FULL);
            }
            backoff.wait();
            self.draft.take_if(|_| backoff.total > timeouts::PATH_SPACE_FREED);
            written = write(self);
        }
        written
    }

    pub fn resize(&mut self, size: u64) -> io::Result<()> {
        if let Some(inherited) = &mut self.inherited {
            inherited.cut(&mut self.data, size)?;
        }
        self.data.file.set_len(size)
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
