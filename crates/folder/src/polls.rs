//! Giving a [poll](sheaf_core::tree::Poll) one end, in the directory of its run.
//!
//! In a full folder a slot can take only one of two [spare](super::spare) records. So a poll has a slot for each end
//! but failure, which says yes or no. All fill those in the same order, and the first yes counts.

use sheaf_core::folder::run_dir;
use sheaf_core::tree::PollEnd;
use sheaf_core::{Report, RunId, SheafError};

use super::Folder;
use super::runs::Verdict;

const SLOTS: [(PollEnd, &str); 3] =
    [(PollEnd::Stop, "stop"), (PollEnd::Refused, "refused"), (PollEnd::GoOn, "go")];

impl Folder {
    /// Gives a `poll` of `run` the end that is `proposed`, unless it has one, and returns the one that it has.
    pub async fn end_poll(&self, run: RunId, poll: u64, proposed: PollEnd) -> PollEnd {
        self.persist(|| self.try_end_poll(run, poll, proposed)).await
    }

    async fn try_end_poll(
        &self,
        run: RunId,
        poll: u64,
        proposed: PollEnd,
    ) -> Result<PollEnd, SheafError> {
        for (end, name) in SLOTS {
            let path = format!("{}/poll-{poll}.{name}", run_dir(run));
            let answer = match end == proposed {
                true => Verdict::Decided(Ok(Report::default())),
                false => Verdict::Lost(String::new()),
            };
            let recorded = match self.fill(&path, answer.clone()).await {
                Err(error) => self.fill_with_spare(&path, run, &answer, error).await?,
                Ok(recorded) => recorded,
            };
            match recorded {
                Some(Verdict::Decided(_)) => return Ok(end),
                Some(_) => {}
                // The directory has gone, and others may have had the result that this rank was confirming.
                None => return Ok(proposed),
            }
        }
        Ok(PollEnd::Failed)
    }
}
