//! Listing what the servers have set aside, and removing it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::message::server::{ListAside, ReleaseAside, SetAside};
use sheaf_core::{FileName, RunId, ServerId, SheafError, Status, timeouts};

use super::{JOB_NAME, StoreClient};
use crate::Context;

/// What the servers have set aside.
#[derive(Debug, Clone, Default)]
pub struct AsideSurvey {
    /// The servers that have anything.
    pub found: BTreeMap<ServerId, SetAside>,
    /// The servers that did not say.
    pub missing: BTreeSet<ServerId>,
    /// Where the catalog was.
    position: LogPosition,
}

impl StoreClient {
    /// How much room a purge would free on `server`, if that answers.
    pub async fn bytes_set_aside(&self, server: ServerId) -> Option<u64> {
        let answer = self.context.servers.ask(server, ListAside { with_checkpoints: false }).await;
        Some(answer?.ok()?.bytes)
    }

    /// Asks every server what it has set aside.
    ///
    /// # Errors
    /// If the catalog cannot be used. Nothing then says what would be lost.
    pub async fn survey_aside(&self) -> Result<AsideSurvey, SheafError> {
        let Context { cluster, servers, .. } = &self.context;
        let position = self.context.snapshot().await?.head.position;
        let ask = async |id| (id, servers.ask(id, ListAside { with_checkpoints: true }).await);
        let mut survey = AsideSurvey { position, ..AsideSurvey::default() };
        for (id, answer) in join_all(cluster.servers.iter().map(|server| ask(server.id))).await {
            match answer {
                Some(Ok(aside)) if aside == SetAside::default() => {}
                Some(Ok(aside)) => _ = survey.found.insert(id, aside),
                Some(Err(_)) | None => _ = survey.missing.insert(id),
            }
        }
        Ok(survey)
    }

    /// The files whose kept checkpoints lack parts on more servers than parity covers. What is set
    /// aside may be all that is left of them, even of a checkpoint that the catalog still names.
    ///
    /// # Errors
    /// If the catalog cannot be used.
    pub async fn files_beyond_parity(&self) -> Result<BTreeSet<FileName>, SheafError> {
        let Some(policy) = self.context.snapshot().await?.head.policy else {
            return Ok(BTreeSet::new());
        };
        let quorums = policy.quorums();
        let mut degraded = self.all_degraded_files().await?;
        degraded.retain(|_, file| !quorums.all(|quorums| quorums.can_lose(&file.servers)));
        Ok(degraded.into_keys().collect())
    }

    /// Removes what the `survey` has found, except what a kept checkpoint or a running call needs.
    ///
    /// # Errors
    /// If a server fails, or has set more aside since. It is always safe to try again.
    pub async fn purge(&self, survey: &AsideSurvey) -> Result<(), SheafError> {
        if !survey.found.is_empty() {
            self.until_holds_are_back().await?;
        }
        let release = async |(server, aside): (&ServerId, &SetAside)| {
            let request = ReleaseAside { copies: aside.copies.clone(), position: survey.position };
            let why = match self.context.servers.ask(*server, request).await {
                Some(Ok(())) => return Ok(()),
                Some(Err(error)) => error.to_string(),
                None => "it does not answer".to_owned(),
            };
            let message = format!("server {server} was not purged: {why}. Run `sheaf purge` again");
            Err(Status::Unavailable.because(message))
        };
        let released = join_all(survey.found.iter().map(release)).await;
        self.reclaim().await?;
        released.into_iter().collect()
    }

    /// A recovery ends every hold, and keeps the holder's run. A holder that is alive takes a new hold
    /// within a lease, and then ends that run.
    async fn until_holds_are_back(&self) -> Result<(), SheafError> {
        let Context { host, cluster, .. } = &self.context;
        let tick = timeouts::maintenance_tick(cluster);
        let mut patience = timeouts::lease(timeouts::silence_without_job(cluster));
        let mut awaited = self.runs_without_hold().await?;
        while !awaited.is_empty() && !patience.is_zero() {
            host.sleep(tick).await;
            patience = patience.saturating_sub(tick);
            awaited = &awaited & &self.runs_without_hold().await?;
        }
        Ok(())
    }

    /// The runs outside any job that have no attempt open, and are not known to be dead.
    async fn runs_without_hold(&self) -> Result<BTreeSet<RunId>, SheafError> {
        let ledger = &self.context.ledger;
        let mut runs = self.context.retry_catalog(|| ledger.runs()).await?;
        runs.retain(|(_, run)| run.job == JOB_NAME && run.outcomes.lost.is_none());
        let open = self.context.retry_catalog(|| ledger.open_attempts()).await?;
        let holding = BTreeSet::from_iter(open.iter().map(|attempt| attempt.id.run));
        Ok(runs.into_iter().map(|(id, _)| id).filter(|id| !holding.contains(id)).collect())
    }
}
