//! A process's own access to a store, outside any job's collective call.
//!
//! The command, the mount, MPI-IO and maintenance use it to list, read, verify and remove files, to
//! keep drafts, and to recover the catalog.

mod draft;
mod draft_access;
mod extents;
mod flat_attempt;
mod open_checkpoint;
mod recover;
mod redundancy;
mod verify;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;

pub use draft::Draft;
pub use draft_access::{DraftAccess, DraftChange, DraftTicket};
pub use flat_attempt::{CheckedImage, FlatAttempt};
use futures::FutureExt;
pub use open_checkpoint::OpenCheckpoint;
pub use recover::RecoveryReport;
pub(crate) use redundancy::DegradedFile;
use sheaf_catalog::Ledger;
use sheaf_core::catalog_log::Policy;
use sheaf_core::folder::Format;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, Call, Cluster, FileName, RunId, SheafError, Status, timeouts};
use sheaf_net::{Host, Step};
use sheaf_store::Folder;
pub use verify::VerifyReport;

use crate::Context;
use crate::attempt::Attempt;
use crate::pool::AggregatorPool;

/// The job name under which a client's own attempts are recorded. Catalogs have stored it, so it
/// keeps an earlier word for maintenance.
const JOB_NAME: &str = "(keeper)";

/// A client of a cluster or of a folder. Clones share their links.
#[derive(Clone)]
pub struct StoreClient {
    pub(crate) context: Context,
    pool: Arc<AggregatorPool>,
}

impl StoreClient {
    /// Nothing is dialled until it is needed.
    pub fn new(host: &Host, cluster: Arc<Cluster>, ledger: Ledger) -> Self {
        Self::within(Context::new(host, cluster, ledger))
    }

    pub(crate) fn within(context: Context) -> Self {
        let context = context.or_with_aggregators(Cluster::with_aggregators_in_servers);
        Self { pool: Arc::new(AggregatorPool::new(&context, Vec::new())), context }
    }

    /// A client of the servers and aggregators that the cluster file has now.
    pub async fn up_to_date(&self) -> Self {
        self.context.renewed().await.map_or_else(|| self.clone(), Self::within)
    }

    /// Every file, with its kept checkpoints. Drafts are left out.
    pub async fn files(&self) -> Result<BTreeMap<FileName, File>, SheafError> {
        let mut files = self.context.snapshot().await?.files;
        files.retain(|name, _| name.draft_owner().is_none());
        Ok(files)
    }

    /// A file's record, which is empty if there is no such file.
    pub async fn file(&self, name: &FileName) -> Result<File, SheafError> {
        self.context.retry_catalog(|| self.context.ledger.file(name)).await
    }

    /// Removes a file, and frees the space that no attempt in progress still needs.
    pub async fn remove(&self, name: &FileName) -> Result<(), SheafError> {
        let file = self.file(name).await?;
        if file.checkpoints.is_empty() {
            // In a folder, a job may have died in the file's first save.
            self.context.reclaim_folder([]).await.ok();
            // An earlier removal may have found no quorum, and a rollback would then undo it.
            self.context.retry_catalog(|| self.context.ledger.require_durable()).await?;
            return Err(Status::NotCommitted.because(format!("there is no file {name}")));
        }
        if let Some(folder) = &self.context.folder {
            return self.remove_from(folder, name, file).await;
        }
        let in_doubt = |SheafError { status, message }| {
            status.because(format!(
                "{message}. {name} may have been removed all the same, and then its space is freed \
                 later: see `sheaf ls`"
            ))
        };
        self.context.retry_catalog(|| self.context.ledger.remove(name)).await.map_err(in_doubt)?;
        self.context.reclaim_removed(&file).await
    }

    /// Removes a file from a folder. A flat file's ordinary name goes before its record. If a save
    /// commits in between, its checkpoint is removed as well.
    async fn remove_from(
        &self,
        folder: &Folder,
        name: &FileName,
        mut file: File,
    ) -> Result<(), SheafError> {
        while let Some(newest) = file.checkpoints.last().map(|checkpoint| checkpoint.attempt) {
            if file.format() == Format::Flat {
                folder.unpublish(newest, name).await?;
                self.context.host.step(Step::Unpublished).await;
            }
            file = self
                .context
                .retry_catalog(|| self.context.ledger.remove_if_newest(name, newest))
                .await?;
        }
        self.context.reclaim_folder([]).await
    }

    /// Deletes every object that nothing needs any more.
    pub async fn reclaim(&self) -> Result<(), SheafError> {
        self.context.reclaim_all().await
    }

    /// The cluster's policy, after setting how many checkpoints to `keep` if that is given.
    pub async fn policy(&self, keep: Option<NonZero<u32>>) -> Result<Policy, SheafError> {
        let change = |policy: Option<Policy>| {
            policy.map(|policy| Policy { keep: keep.map_or(policy.keep, u32::from), ..policy })
        };
        let policy =
            self.context.retry_catalog(|| self.context.ledger.change_policy(change)).await?;
        policy.ok_or_else(|| Status::Unavailable.because("no server has started yet"))
    }

    /// Starts a run that will have only one attempt, and opens the attempt. Also gives the
    /// checkpoints that the attempt holds.
    pub(crate) async fn begin_attempt(
        &self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<(Attempt<'_>, Vec<KeptCheckpoint>), SheafError> {
        let id = AttemptId { run: RunId(self.context.host.random()), call: Call(1) };
        let (mut attempt, ledger) = (self.resume_attempt(id), &self.context.ledger);
        // This takes the place of a job's joining, so it waits as long for the catalog.
        let timeout = attempt.retry.timeout(Status::Unavailable);
        ledger.retry_for(timeout, || ledger.start_run(JOB_NAME, id.run, None)).await?;
        match attempt.open(file, purpose).await {
            Ok(holds) => Ok((attempt, holds)),
            Err(error) => self.end_attempt(id, Err(error)).await,
        }
    }

    /// An attempt that [`Self::begin_attempt`] has opened, perhaps in another process.
    fn resume_attempt(&self, id: AttemptId) -> Attempt<'_> {
        Attempt::new(
            &self.context,
            &self.pool,
            id,
            timeouts::silence_without_job(&self.context.cluster),
        )
    }

    /// Renews the attempt's lease, through a server if need be. Returns only if the attempt is
    /// over.
    async fn keep_lease(&self, id: AttemptId) -> Result<(), SheafError> {
        let lease = self.resume_attempt(id).lease();
        let by_proxy = self.context.renew_by_proxy(id, lease.every, None);
        lease.during(by_proxy.map(|never| match never {})).await
    }

    /// Ends an attempt and its run, and passes `result` on. Nobody else will ask for the outcome,
    /// so the run's record can go.
    pub(crate) async fn end_attempt<T>(
        &self,
        id: AttemptId,
        result: Result<T, SheafError>,
    ) -> Result<T, SheafError> {
        // If this fails, the attempt's lease will lapse instead.
        self.context.ledger.forget_run(JOB_NAME, id.run).await.ok();
        result
    }
}
