//! Giving a [poll](sheaf_core::tree::Poll) one end, in the directory of its run.
//!
//! In a full folder a slot can take only one of two [spare](super::spare) records. So a poll has a slot for each end
//! but failure, which says yes or no. All fill those in the same order, and the first yes counts.

use sheaf_core::folder::run_dir;
use sheaf_core::tree::PollEnd;
use sheaf_core::{Report, RunId, SheafError};

use super::Folder;
use super::runs::Verdict;

const PREFIX: &str = "poll-";
const SLOTS: [(PollEnd, &str); 3] =
    [(PollEnd::Stop, "stop"), (PollEnd::Refused, "refused"), (PollEnd::GoOn, "go")];

impl Folder {
    /// Gives a `poll` of `run` the end that is `proposed`, unless it has one, and returns the one that it has.
    pub async fn end_poll(&self, run: RunId, poll: u64, proposed: PollEnd) -> PollEnd {
        let end = self.persist(|| self.try_end_poll(run, poll, proposed)).await;
        if end.has_all_votes() {
            let folder = self.clone();
            self.in_background(async move { folder.remove_polls_before(run, poll).await });
        }
        end
    }

    async fn try_end_poll(
        &self,
        run: RunId,
        poll: u64,
        proposed: PollEnd,
    ) -> Result<PollEnd, SheafError> {
        for (end, name) in SLOTS {
            let path = format!("{}/{PREFIX}{poll}.{name}", run_dir(run));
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
                // Without a directory nobody can have been told anything else.
                None if proposed.has_all_votes() => return Ok(proposed),
                None => break,
            }
        }
        Ok(PollEnd::Failed)
    }

    async fn remove_polls_before(&self, run: RunId, poll: u64) -> Result<(), SheafError> {
        let dir = run_dir(run);
        let number = |name: &str| name.strip_prefix(PREFIX)?.split('.').next()?.parse::<u64>().ok();
        for name in self.list(&dir).await? {
            if number(&name).is_some_and(|number| number < poll) {
                self.files.remove(&format!("{dir}/{name}")).await.ok();
            }
        }
        Ok(())
    }
}
