//! Taking a commit back, once it has turned out that its close was a part of the program's failure.

use sheaf::Status;
use sheaf::drafts::{FileName, OpenFlags};
use sheaf_core::comm::Comm;
use sheaf_core::{Checkpoint, timeouts};

use crate::Result;
use crate::draft::{OpenDraft, OpenOptions};
use crate::incomplete::{MOST_TRIES, name_for};
use crate::session::session;

/// What any rank of a close needs for that.
pub struct Regret {
    name: FileName,
    job: u64,
    saved: Checkpoint,
    /// The highest number that `NAME.incomplete` had at the close.
    last_incomplete: u64,
}

/// The numbers of a file's checkpoints, in order.
fn numbers(name: &FileName) -> Result<Vec<Checkpoint>> {
    let session = session()?;
    match session.wait(session.store().file(name)) {
        Err(error) if error.status == Status::NotCommitted => Ok(Vec::new()),
        file => Ok(file?.checkpoints.iter().map(|it| it.number).collect()),
    }
}

fn newest(name: &FileName) -> Result<u64> {
    Ok(numbers(name)?.last().map_or(0, |number| number.0))
}

impl Regret {
    /// Collective. Follows the close by which the `job` has committed the file.
    pub fn after_close(comm: Comm, name: FileName, job: u64) -> Result<Self> {
        let find = || -> Result<_> { Ok([newest(&name)?, newest(&name_for(&name)?)?]) };
        let [saved, last_incomplete] = comm.lead(find)?;
        Ok(Self { name, job, saved: Checkpoint(saved), last_incomplete })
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
        let mut kept = numbers(name)?;
        if kept.pop() != Some(self.saved) {
            return Ok(None);
        }
        // The program may have deleted an older file, and a restart would then have none.
        let previous =
            kept.pop().ok_or_else(|| Status::Expired.because("it has no earlier checkpoint"))?;
        let check_is_newest = || match newest(name)? == self.saved.0 {
            true => Ok(()),
            false => Err(Status::Conflict.because("it has changed meanwhile")),
        };
        if newest(&aside)? <= self.last_incomplete {
            let options = OpenOptions {
                writes: false,
                flags: OpenFlags::default(),
                job: self.job,
                is_whole_job: false,
            };
            let mut snapshot = OpenDraft::open(Comm::ALONE, name, options)?;
            let saved = snapshot.commit_as(&aside, check_is_newest);
            snapshot.end(Comm::ALONE, false);
            saved?;
        }
        check_is_newest()?;
        let session = session()?;
        session.wait(session.store().go_back(name, previous))?;
        session.wait_for_closes(0);
        Ok(Some(format!("{name} is as it was before, and what was written is in the file {aside}")))
    }
}
