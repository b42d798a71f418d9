//! Taking a commit back, once it has turned out that its close was a part of the program's failure.

use sheaf::Status;
use sheaf::drafts::{FileName, OpenFlags, RunId};
use sheaf_core::comm::Comm;
use sheaf_core::records::File;
use sheaf_core::timeouts;

use crate::Result;
use crate::draft::{LAST_COMMITTER, OpenDraft, OpenOptions};
use crate::incomplete::{MOST_TRIES, name_for};
use crate::session::session;

/// What any rank of a close needs for that.
pub struct Regret {
    name: FileName,
    job: u64,
    /// The run that has committed. A number would not do: a rival's checkpoint gets the same one
    /// once another rank has gone back.
    saver: RunId,
    /// The highest number that `NAME.incomplete` had at the close.
    last_incomplete: u64,
}

/// The file's record, which is empty if there is no such file.
fn record_of(name: &FileName) -> Result<File> {
    let session = session()?;
    match session.wait(session.store().file(name)) {
        Err(error) if error.status == Status::NotCommitted => Ok(File::default()),
        file => file,
    }
}

fn newest(name: &FileName) -> Result<u64> {
    Ok(record_of(name)?.checkpoints.last().map_or(0, |kept| kept.number.0))
}

impl Regret {
    /// Collective. Follows the close by which the `job` has committed the file, on the same thread.
    pub fn after_close(comm: Comm, name: FileName, job: u64) -> Result<Self> {
        // The store is not asked, since its newest checkpoint may be a rival's already.
        let find = || -> Result<_> { Ok([LAST_COMMITTER.get().0, newest(&name_for(&name)?)?]) };
        let [saver, last_incomplete] = comm.lead(find)?;
        Ok(Self { name, job, saver: RunId(saver), last_incomplete })
    }

    fn is_newest_in(&self, file: &File) -> bool {
        let Some(newest) = file.checkpoints.last() else { return false };
        let has_later = file.damaged.iter().any(|(number, _)| *number > newest.number);
        newest.attempt.run == self.saver && !has_later
    }

    /// Moves the checkpoint to `NAME.incomplete`, and gives what the user is to be told. Does nothing unless it is
    /// still the newest. Any number of ranks may do this at once.
    pub fn take_back(&self) -> Result<Option<String>> {
        let mut outcome = self.try_to_take_back();
        for _ in 1..MOST_TRIES {
            if outcome
                .as_ref()
                .err()
                .is_none_or(|it| matches!(it.status, Status::Expired | Status::Unavailable))
            {
                break;
            }
            std::thread::sleep(timeouts::INCOMPLETE_RETRY_PAUSE);
            outcome = self.try_to_take_back();
        }
        outcome.map_err(|error| {
            error.status.because(format!("{} stays: {}", self.name, error.message))
        })
    }

    fn try_to_take_back(&self) -> Result<Option<String>> {
        let (name, aside) = (&self.name, name_for(&self.name)?);
        let seen = record_of(name)?;
        if !self.is_newest_in(&seen) {
            return Ok(None);
        }
        // The program may have deleted an older file, and a restart would then have none.
        let previous = seen.checkpoints.iter().rev().nth(1);
        let previous =
            previous.ok_or_else(|| Status::Expired.because("it has no earlier checkpoint"))?;
        let check_is_newest = || match self.is_newest_in(&record_of(name)?) {
            true => Ok(()),
            false => Err(Status::Conflict.because("it has changed meanwhile")),
        };
        if newest(&aside)? <= self.last_incomplete {
            let options = OpenOptions {
                writes: false,
                flags: OpenFlags::default(),
                job: self.job,
                is_whole_job: false,
                is_update: false,
            };
            let mut snapshot = OpenDraft::open(Comm::ALONE, name, options)?;
            let saved = snapshot.commit_as(&aside, check_is_newest);
            snapshot.end(Comm::ALONE, false);
            saved?;
        }
        let session = session()?;
        // The store refuses this if a rival has committed since the file was `seen`.
        session.wait(session.store().go_back_from(name, &seen, previous.number))?;
        session.wait_for_closes(0);
        Ok(Some(format!("{name} is as it was before, and what was written is in the file {aside}")))
    }
}
