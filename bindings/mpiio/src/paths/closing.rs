//! Closing a file that is open for writing.

use std::io::{self, ErrorKind};
use std::sync::Once;
use std::time::{Duration, Instant};

use sheaf::drafts::FlatSave;

use super::data::DataFile;
use super::draft::{Base, Membership};
use super::flat::{IndexedSave, take_checksums};
use super::location::FileLocation;
use super::opening::{DraftWriter, OpenedPath};
use super::state::Flag;
use super::{Backoff, is_absence, job};
use crate::error::{Class, Error, Result};
use crate::mpi::Comm;

/// If copying what was not overwritten takes longer than this, the user is told why.
const SLOW_COPY: Duration = Duration::from_secs(10);

impl OpenedPath {
    /// Leaves the draft, and commits it if no other open is in it. `has_changed` says whether this
    /// rank has changed the draft.
    pub fn close(
        &mut self,
        comm: Comm,
        location: &FileLocation,
        has_changed: bool,
        declared: u64,
    ) -> Result<()> {
        let has_changed = comm.max(has_changed.into()) > 0 || self.version.inode == 0;
        let mut writer = self.writer.take();
        let is_last = comm.lead(|| {
            let left = writer
                .as_mut()
                .map(|it| it.leave(has_changed).map_err(|why| it.explain(location, why)));
            left.unwrap_or(Ok(false)).map(u8::from)
        })?;
        if is_last == 0 {
            return Ok(());
        }
        let save = self.copy_rest(comm, location).and_then(|()| {
            let Some(_) = location.flat else { return Ok(None) };
            let begin = |draft: &DataFile| {
                let writer = writer.as_ref().expect("rank zero has the writer");
                writer.begin_save(draft).map_err(|why| writer.explain(location, why))
            };
            take_checksums(comm, location, begin, &mut self.bytes.data).map(Some)
        });
        comm.lead(|| {
            let Some(writer) = writer else { return Ok(()) };
            let commit = |save| writer.commit(location, &self.bytes.data, declared, save);
            let losers = match save {
                Ok(save) => commit(save).map_err(|why| writer.explain(location, why)),
                Err(error) => Err(error),
            };
            writer.membership.end(losers.clone().unwrap_or_default());
            losers.map(drop)
        })
    }

    fn copy_rest(&mut self, comm: Comm, location: &FileLocation) -> Result<()> {
        static TOLD: Once = Once::new();
        if self.bytes.inherited.is_none() {
            return Ok(());
        }
        let (began, copied) = (Instant::now(), self.bytes.copy_rest(comm, self.version.inherited));
        let megabytes = comm.sum(comm.agree(copied.map_err(location.cannot("copy")))?) / 1_000_000;
        if comm.rank == 0 && megabytes > 0 && began.elapsed() > SLOW_COPY {
            let notice = format!(
                "closing {location} took {} s to copy the {megabytes} MB that were not \
                 overwritten. It is faster to keep such a file open",
                began.elapsed().as_secs()
            );
            TOLD.call_once(|| Class::IO.because(notice).print());
        }
        Ok(())
    }

    /// Leaves the draft, and makes sure that no other open commits it.
    pub fn abandon(&mut self) {
        if let Some(DraftWriter { membership, .. }) = self.writer.take() {
            membership.revoke();
            if membership.leave().unwrap_or(true) {
                membership.end(Vec::new());
            }
        }
    }
}

impl DraftWriter {
    /// Begins the save of the finished `draft` of a flat file.
    fn begin_save(&self, draft: &DataFile) -> io::Result<FlatSave> {
        let Membership { dir, label, .. } = &self.membership;
        let Base::Checkpoint(attempt) = &self.base else { unreachable!("the file is flat") };
        attempt.begin_save(&dir.data(label.id), draft)
    }

    /// Makes the finished `draft` the file. Gives the other drafts, which can then never be
    /// committed.
    fn commit(
        &self,
        location: &FileLocation,
        draft: &DataFile,
        declared: u64,
        save: Option<IndexedSave>,
    ) -> io::Result<Vec<u64>> {
        if let Base::File(Some(old)) = &self.base
            && self.state.inherits()?
        {
            self.membership.check_unchanged(old)?;
        }
        // Handles that go on reading need nothing of the old version any more.
        self.state.drop_chunks(0)?;
        match &self.base {
            Base::File(old) => self.membership.replace(location, old.as_ref(), &draft.file),
            Base::Checkpoint(attempt) => {
                let losers = self.membership.dir.drafts();
                attempt.commit(save.expect("a flat file has a save"), declared).map(|()| losers)
            }
        }
    }

    /// Leaves the draft, and says whether the caller is to commit it.
    fn leave(&mut self, has_changed: bool) -> io::Result<bool> {
        let flagged = if has_changed { self.state.raise(Flag::Changed) } else { Ok(()) };
        if flagged.is_err() {
            self.membership.revoke();
        }
        let is_last = self.membership.leave().inspect_err(|_| self.membership.revoke())?;
        if !is_last {
            return flagged.and_then(|()| self.check_left_to_others()).map(|()| false);
        }
        let is_wanted = flagged.and_then(|()| {
            let is_changed = self.state.has(Flag::Changed)?;
            if is_changed {
                self.state.raise(Flag::Ending)?;
            }
            Ok(is_changed && !self.state.has(Flag::Deleted)?)
        });
        if !matches!(is_wanted, Ok(true)) {
            self.membership.end(Vec::new());
        }
        is_wanted
    }

    /// Checks, for an open that was not the last to leave, that its writes have not been dropped.
    /// They have not if another open is still in the draft. If none is, this waits until either the
    /// last open raises [`Flag::Ending`] in order to commit, or the draft is revoked, which is an
    /// error unless the job has deleted the file.
    fn check_left_to_others(&mut self) -> io::Result<()> {
        let mut backoff = Backoff::default();
        while self.state.has(Flag::Changed)? {
            let is_revoked = self.membership.is_revoked();
            if !(is_revoked || self.membership.is_ending())
                || self.state.has(Flag::Ending)?
                || self.state.has(Flag::Deleted)?
            {
                break;
            }
            if is_revoked {
                return Err(ErrorKind::NotFound.into());
            }
            backoff.wait();
        }
        Ok(())
    }

    /// Why the draft could not become the file.
    fn explain(&self, location: &FileLocation, error: io::Error) -> Error {
        let is_replaced = || location.inode().is_ok_and(|now| now != 0 && now != self.inode);
        if error.kind() == ErrorKind::AlreadyExists || (is_absence(&error) && is_replaced()) {
            return Class::FILE_IN_USE.because(format!(
                "another job or program has replaced or changed {location} since this one opened it, \
                 so what this one wrote is dropped{}",
                job::advice()
            ));
        }
        if is_absence(&error) {
            return Class::IO.because(format!(
                "what was written to {location} is lost, and the file is as it was: another handle \
                 on it has failed, or another job has taken this one for dead"
            ));
        }
        location.cannot("replace")(error)
    }
}
