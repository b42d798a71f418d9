//! Closing a file that is open for writing.

use std::io::{self, ErrorKind};
use std::sync::Once;
use std::time::{Duration, Instant};

use super::draft::check_unreplaced;
use super::location::Location;
use super::opening::{Opened, Writer};
use super::state::Flag;
use super::{is_absence, job};
use crate::error::{Class, Error, Result};
use crate::mpi::Comm;

/// If copying what was not overwritten takes longer than this, the user is told why.
const SLOW_COPY: Duration = Duration::from_secs(10);

impl Opened {
    /// Leaves the draft, which this rank `has_changed`. If no other open has it, commits it.
    pub fn close(&mut self, comm: Comm, location: &Location, has_changed: bool) -> Result<()> {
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
        let copied = self.copy_rest(comm, location);
        comm.lead(|| {
            let Some(writer) = writer else { return Ok(()) };
            let replace =
                || writer.membership.replace(location, writer.old.as_ref(), &self.bytes.data.file);
            let losers =
                copied.and_then(|()| replace().map_err(|why| writer.explain(location, why)));
            writer.membership.end(losers.clone().unwrap_or_default());
            losers.map(drop)
        })
    }

    fn copy_rest(&mut self, comm: Comm, location: &Location) -> Result<()> {
        static TOLD: Once = Once::new();
        let (began, data) = (Instant::now(), &mut self.bytes.data);
        let Some(inherited) = &mut self.bytes.inherited else { return Ok(()) };
        let copied = inherited.copy_rest(data, comm, self.version.inherited);
        let copied = copied
            .and_then(|copied| if copied > 0 { data.flush().map(|()| copied) } else { Ok(0) });
        let megabytes = comm.sum(comm.agree(copied.map_err(location.failure("copy")))?) / 1_000_000;
        if comm.rank == 0 && megabytes > 0 && began.elapsed() > SLOW_COPY {
            let notice = format!(
                "closing {location} took {} s to copy the {megabytes} MB that were not \
                 overwritten. Keep such a file open, or leave it out of SHEAF_PATHS",
                began.elapsed().as_secs()
            );
            TOLD.call_once(|| Class::IO.because(notice).print());
        }
        Ok(())
    }

    /// Leaves the draft, and makes sure that no other open commits it.
    pub fn abandon(&mut self) {
        if let Some(Writer { membership, .. }) = self.writer.take() {
            membership.revoke();
            if membership.leave().unwrap_or(true) {
                membership.end(Vec::new());
            }
        }
    }
}

impl Writer {
    /// Leaves the draft, and says whether the caller is to commit it.
    fn leave(&mut self, has_changed: bool) -> io::Result<bool> {
        let flagged = if has_changed { self.state.raise(Flag::Changed) } else { Ok(()) };
        if flagged.is_err() {
            self.membership.revoke();
        }
        let is_last = self.membership.leave().inspect_err(|_| self.membership.revoke())?;
        if !is_last {
            return flagged.and_then(|()| self.check_left_to_others(has_changed)).map(|()| false);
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

    /// An open also finds that it is not the last if another job has removed the whole draft. That
    /// job revokes it first, whereas the last open raises its flag first.
    fn check_left_to_others(&mut self, has_changed: bool) -> io::Result<()> {
        let is_lost = has_changed
            && self.membership.is_revoked()
            && !self.state.has(Flag::Ending)?
            && !self.state.has(Flag::Deleted)?;
        if is_lost { Err(ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    /// Why the draft could not become the file.
    fn explain(&self, location: &Location, error: io::Error) -> Error {
        let is_replaced = || {
            let check = check_unreplaced(&location.target, self.old.as_ref());
            check.is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
        };
        if error.kind() == ErrorKind::AlreadyExists || (is_absence(&error) && is_replaced()) {
            return Class::FILE_IN_USE.because(format!(
                "another job or program has replaced {location} since this one opened it, \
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
        location.failure("replace")(error)
    }
}
