//! Opening an attempt.

use std::sync::Once;

use sheaf_catalog::{CatalogError, Opened};
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::{FileName, SheafError, Status, timeouts};
use sheaf_net::Step;

use crate::StoreClient;
use crate::attempt::Attempt;
use crate::context::Context;

impl Context {
    /// Fails unless a reader may have the checkpoint of `file` that it has `opened`, however it has come by that.
    pub(crate) async fn judge(
        &self,
        file: &FileName,
        opened: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        if file.draft_owner().is_some() || !opened.is_provisional() {
            return Ok(());
        }
        let opened = self.with_mark(opened.clone()).await?;
        if !opened.is_in_doubt() {
            return Ok(());
        }
        // The advice that goes with the newest would remove later saves.
        match self.newest_for_readers(file).await?.filter(|it| it.attempt == opened.attempt) {
            Some(_) => opened.check_settled(file),
            None => opened.check_settled_as_older(file),
        }
    }

    /// The newest checkpoint of `file`, which may be in `SHEAF_FROM`, unless its description cannot be read.
    async fn newest_for_readers(
        &self,
        file: &FileName,
    ) -> Result<Option<KeptCheckpoint>, SheafError> {
        let record = self.backend.file(self, file).await?;
        let Ok(Some(newest)) = record.newest() else { return Ok(None) };
        self.with_mark(newest.clone()).await.map(Some)
    }

    /// On servers a mark is part of the record. In a folder it lies beside the description.
    async fn with_mark(&self, mut kept: KeptCheckpoint) -> Result<KeptCheckpoint, SheafError> {
        if let Some(folder) = self.folder() {
            kept.mark = folder.mark_of(&kept).await?.map(Box::new);
        }
        Ok(kept)
    }
}

impl StoreClient {
    /// Fails unless a person may look at the checkpoint of `file` that they have `opened` by its number. One
    /// that is in doubt passes only if the file's refusal names it, and then this gives its caution.
    pub async fn judge_by_number(
        &self,
        file: &FileName,
        opened: &KeptCheckpoint,
    ) -> Result<Option<String>, SheafError> {
        let refusal = match self.context.judge(file, opened).await {
            Err(refusal) if refusal.status == Status::Conflict => refusal,
            judged => return judged.map(|()| None),
        };
        let newest = self.context.newest_for_readers(file).await?;
        newest.and_then(|newest| newest.caution_for(opened.number)).map(Some).ok_or(refusal)
    }
}

impl Attempt<'_> {
    /// Opens the attempt, and gives the checkpoints that it holds.
    pub async fn open(
        &mut self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let holds = self.context.backend.open(self, file, purpose).await?;
        if purpose == Purpose::Load(None) {
            for newest in &holds {
                self.retrying(|| self.context.judge(file, newest)).await?;
            }
        }
        self.source = holds.last().map(|held| held.root.dir.clone()).unwrap_or_default();
        self.context.host.step(Step::Opened).await;
        Ok(holds)
    }

    /// As [`Self::open`], on servers.
    pub async fn open_in_catalog(
        &mut self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let Opened { holds, policy, mut record } = self.open_with_quorum(file, purpose).await?;
        self.is_open = true;
        if matches!(purpose, Purpose::Load(_)) {
            self.retry.note_only_reads();
        }
        let is_save = matches!(purpose, Purpose::Save(_));
        self.only_revises = purpose.only_revises(file);
        if is_save && !self.only_revises {
            self.inherits_from =
                holds.iter().flat_map(|held| &held.root.attempts).copied().collect();
        }
        let unset = || Status::Unavailable.because("no server of this cluster has started yet");
        self.policy = policy.ok_or_else(unset)?;
        record.settle_keep(self.context.cluster.asked_keep, self.policy.keep);
        self.file_policy = record.policy;
        let cluster = &self.context.cluster;
        let warnings = [self.policy.ignored_parity(cluster), cluster.ignored_encrypt()];
        if warnings.iter().any(Option::is_some) {
            // Once in a process, and not at every call.
            static WARNED: Once = Once::new();
            WARNED.call_once(|| warnings.iter().flatten().for_each(|it| tracing::warn!("{it}")));
        }
        Ok(holds)
    }

    /// Retries while too few servers confirm the catalog, for as long as any later step would.
    async fn open_with_quorum(
        &self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Opened, SheafError> {
        let Context { host, ledger, .. } = self.context;
        let open = async {
            let mut retries = self.retry.start("open");
            loop {
                let opening = ledger.open(self.id, file, purpose, timeouts::lease(self.silence));
                // No lease is renewed yet, so nothing else shows that this node is what is cut off.
                let answer = self.retry.watch_change(opening).await;
                // Otherwise the wait for aggregators would begin only after this one for servers.
                self.retry.note_aggregators_down(self.pool.are_all_down());
                match answer {
                    Err(error) if CatalogError::is_no_quorum(&error) => {
                        retries.wait_or_fail(error).await?
                    }
                    Ok(opened) => match self.check_failure_domains(&opened, purpose) {
                        // The cluster's list follows an edit of the files within seconds.
                        Err(error) => retries.wait_or_fail(error).await?,
                        Ok(()) => return Ok(opened),
                    },
                    Err(error) => return Err(error),
                }
            }
        };
        // The catalog may have the attempt open all this while. If it has not, a renewal does nothing.
        let keep_renewing = async {
            loop {
                host.sleep(self.lease().every).await;
                self.retry.watch_change(self.context.backend.renew(self.context, self.id)).await?;
            }
        };
        tokio::select! {
            biased;
            opened = open => opened,
            denied = keep_renewing => denied,
        }
    }

    /// Refuses to write by a cluster file that could put two stripes of a group in one failure domain.
    fn check_failure_domains(&self, opened: &Opened, purpose: Purpose) -> Result<(), SheafError> {
        let policy = opened.policy.as_ref().filter(|_| !matches!(purpose, Purpose::Load(_)));
        match policy.and_then(|policy| policy.roster.split_by(&self.context.cluster)) {
            Some((one, other)) => Err(Status::Unavailable.because(format!(
                "servers {one} and {other} share a failure domain, but not in this host's cluster \
                 file. Copy the servers' file to this host, or a new one to all of them"
            ))),
            None => Ok(()),
        }
    }
}
