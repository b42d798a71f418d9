//! Agreeing whether the job should stop.

use std::time::SystemTime;

use sheaf_core::SheafError;
use sheaf_core::message::job::Ballot;

use super::Job;
use crate::exiting::block_on;

impl Job {
    /// Whether to save and end now. That is so if any rank's `flag` is set, or if the time until the
    /// job's [deadline](crate::Settings::deadline) allows only one more save and one more gap between
    /// these calls. All ranks call this, and get the same answer. It does not wait for a save in the background.
    ///
    /// # Errors
    /// If a rank is lost or late, which is final for the job. All others get the error from the same call.
    pub fn should_stop(&mut self, flag: bool) -> Result<bool, SheafError> {
        let is_late = self.pace.must_stop(SystemTime::now(), self.is_saving());
        self.vote(if flag || is_late { Ballot::Stop } else { Ballot::GoOn })
    }

    /// Takes part in [`Self::should_stop`], and makes it fail on all ranks, as invalid.
    pub fn refuse_should_stop(&mut self, why: &str) -> Result<bool, SheafError> {
        self.vote(Ballot::Refused(format!("rank {}: {why}", self.rank())))
    }

    fn is_saving(&self) -> bool {
        self.saving().is_some_and(|saving| !saving.has_ended())
    }

    fn vote(&mut self, ballot: Ballot) -> Result<bool, SheafError> {
        self.poll(ballot).map(|result| result == Ballot::Stop)
    }

    pub(super) fn poll(&mut self, ballot: Ballot) -> Result<Ballot, SheafError> {
        let is_saving = self.is_saving();
        let vote = || block_on(&self.runtime, self.voter.vote(ballot));
        // That save has freed the spare memory, which must stay free until it ends.
        if is_saving { vote() } else { self.spare.free_during(vote) }
    }
}
