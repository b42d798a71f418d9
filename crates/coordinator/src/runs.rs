//! What the leaders of a job ask of its store, apart from its calls.

use sheaf_core::tree::PollEnd;
use sheaf_core::{AttemptId, Outcome, RunId, SheafError};

use crate::Context;

impl Context {
    /// Records a run of so many `ranks`, which need no help in finding each other. This tries once.
    pub async fn start_run(&self, job: &str, run: RunId, ranks: u32) -> Result<(), SheafError> {
        self.backend.start_run(self, job, run, ranks == 1).await
    }

    /// Gives the joining of a run its `outcome`, unless it has one, and returns the one that it has.
    pub async fn decide_joining(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        self.backend.decide(self, id, false, outcome).await
    }

    /// Gives a `poll` of `run` the end that is `proposed`, unless it has one, and returns the one that it has.
    pub async fn end_poll(&self, run: RunId, poll: u64, proposed: PollEnd) -> PollEnd {
        self.backend.end_poll(self, run, poll, proposed).await
    }

    /// Renews the lease of another process's attempt, and says whether the store has answered.
    pub async fn renew_for_another(&self, id: AttemptId) -> bool {
        self.backend.try_renew(self, id).await.is_ok()
    }

    /// Why a run is lost, if someone has said so. An outcome must come from [`Self::give_up`].
    pub async fn peek_loss(&self, run: RunId) -> Result<Option<String>, SheafError> {
        self.backend.peek_loss(self, run).await
    }

    /// Whether the store has any checkpoint.
    pub async fn has_files(&self) -> Result<bool, SheafError> {
        Ok(!self.backend.files(self).await?.is_empty())
    }

    /// Waits for the space that this process has begun to free in the background.
    pub async fn finish_reclaiming(&self) {
        self.backend.finish_reclaiming().await;
    }

    /// Waits for the old checkpoints that this process lets expire after a save's outcome.
    pub async fn finish_expiries(&self) {
        self.backend.finish_expiries().await;
    }

    /// Forgets a run. None of its ranks may ask for an outcome again.
    pub async fn forget_run(&self, job: &str, run: RunId) {
        self.backend.forget_run(self, job, run).await;
    }
}
