//! A process's own access to a store, outside any job's collective call.
//!
//! The command, the mount, MPI-IO and maintenance use it to list, read, verify and remove files, to
//! keep drafts, and to recover the catalog.

mod draft;
mod draft_access;
mod draft_segment;
mod endings;
mod enrolment;
mod exposed_writes;
mod extents;
mod folder_hold;
mod following;
mod history;
mod open_checkpoint;
mod purge;
mod recover;
mod redundancy;
#[cfg(test)]
mod tests;
mod verify;
mod vouching;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub use draft::{Departure, Draft};
pub use draft_access::{DraftAccess, DraftChange, DraftTicket};
pub use draft_segment::DraftSegment;
pub use enrolment::Enrolment;
pub(crate) use exposed_writes::require_no_exposed_writes;
pub use folder_hold::FolderHold;
pub use history::Recorder;
pub use open_checkpoint::{HoldTicket, OpenCheckpoint};
pub use purge::AsideSurvey;
pub use recover::RecoveryReport;
pub(crate) use redundancy::DegradedFile;
use sheaf_catalog::Ledger;
use sheaf_core::catalog_log::Policy;
use sheaf_core::expiry::Pin;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{
    AttemptId, Call, Checkpoint, Cluster, FileName, RunId, SheafError, Status, timeouts,
};
use sheaf_net::Host;
pub use verify::{Share, VerifyReport};
pub use vouching::Vouching;

use crate::Context;
use crate::attempt::Attempt;
use crate::pool::AggregatorPool;

/// The job name under which a client's own attempts are recorded. Catalogs have stored it, so it
/// keeps an earlier word for maintenance.
pub(crate) const JOB_NAME: &str = "(keeper)";

/// A client of a cluster or of a folder. Clones share their links.
#[derive(Clone)]
pub struct StoreClient {
    pub(crate) context: Context,
    pool: Arc<AggregatorPool>,
    /// See [`Self::counting_steps`].
    counting_steps: Arc<AtomicU64>,
    /// How much of each checkpoint it verifies.
    pub(crate) share: Share,
}

impl StoreClient {
    /// Nothing is dialled until it is needed.
    pub fn new(host: &Host, cluster: Arc<Cluster>, ledger: Ledger) -> Self {
        Self::within(Context::new(host, cluster, ledger))
    }

    pub(crate) fn within(context: Context) -> Self {
        let context = context.or_with_aggregators(Cluster::with_aggregators_in_servers);
        Self {
            pool: Arc::new(AggregatorPool::new(&context, Vec::new())),
            context,
            counting_steps: Arc::default(),
            share: Share::default(),
        }
    }

    /// As this one, but its writes take the room of files that MPI-IO has deleted, if they need it.
    #[must_use]
    pub fn freeing_deleted_files(self, site: Arc<sheaf_net::os::Site>) -> Self {
        Self::within(Context { frees_deleted_files: Some(site), ..self.context })
    }

    /// This client if any of its aggregators answers, and otherwise one that has the servers rebuild.
    pub(crate) async fn able_to_rebuild(&self) -> Self {
        if self.pool.any_answers().await {
            return self.clone();
        }
        let cluster = Arc::new(self.context.cluster.with_aggregators_in_servers());
        let context = Context { cluster, ..self.context.clone() };
        Self {
            pool: Arc::new(AggregatorPool::new(&context, Vec::new())),
            context,
            counting_steps: Arc::default(),
            share: Share::default(),
        }
    }

    /// A client of the servers and aggregators that the cluster file has now.
    pub async fn up_to_date(&self) -> Self {
        self.context.renewed().await.map_or_else(|| self.clone(), Self::within)
    }

    /// Every file, with its kept checkpoints. Drafts are left out.
    pub async fn files(&self) -> Result<BTreeMap<FileName, File>, SheafError> {
        self.context.backend.files(&self.context).await
    }

    /// Whether `path` is a directory that may hold files which [`Self::files`] leaves out.
    pub async fn may_hide_files(&self, path: &FileName) -> bool {
        self.context.backend.may_hide_files(path).await
    }

    /// A file's record, which is empty if there is no such file.
    pub async fn file(&self, name: &FileName) -> Result<File, SheafError> {
        self.context.backend.file(&self.context, name).await
    }

    /// As [`Self::file`], for a reader. It fails if an ordinary file is in the place of a missing one.
    pub async fn file_to_read(&self, name: &FileName) -> Result<File, SheafError> {
        let file = self.file(name).await?;
        if file == File::default() {
            self.context.backend.refuse_unimported(&self.context, name).await?;
        }
        Ok(file)
    }

    /// The checkpoint of a file that has this `number`, or else the newest. On servers, only the newest
    /// needs a quorum.
    pub async fn checkpoint(
        &self,
        name: &FileName,
        number: Option<Checkpoint>,
    ) -> Result<KeptCheckpoint, SheafError> {
        let file = match number {
            Some(number) => self.context.backend.file_with(&self.context, name, number).await?,
            None => self.file(name).await?,
        };
        if file == File::default() {
            self.context.backend.refuse_unimported(&self.context, name).await?;
        }
        let kept = file.begin(name, Purpose::Load(number))?.remove(0);
        if number.is_none() && kept.is_provisional() {
            // A folder's record lacks the marks, so only a read's open can tell whether it is settled.
            let (attempt, _) = self.begin_attempt(name, Purpose::Load(None)).await?;
            self.end_attempt(attempt.id, Ok(())).await?;
        }
        Ok(kept)
    }

    /// The one name of the file that a user has spelt as `given`. The other methods take only that.
    pub async fn stored_name(&self, given: &FileName) -> Result<FileName, SheafError> {
        let patience = timeouts::maintenance_catalog_retry(&self.context.cluster);
        self.context.backend.stored_name(&self.new_attempt(), given, Some(patience)).await
    }

    /// As [`Self::stored_name`], but it waits for the catalog as long as opening a draft does.
    pub async fn stored_name_for_draft(&self, given: &FileName) -> Result<FileName, SheafError> {
        let attempt = self.new_attempt();
        let patience = attempt.patience();
        self.context.backend.stored_name(&attempt, given, Some(patience)).await
    }

    /// Removes a file, and frees the space that no attempt in progress still needs.
    pub async fn remove(&self, name: &FileName) -> Result<(), SheafError> {
        self.context.backend.remove(&self.context, name, None, None).await
    }

    /// Removes the checkpoints of a file that are above `number`, which must be kept. They then
    /// count as never committed.
    pub async fn go_back(&self, name: &FileName, number: Checkpoint) -> Result<(), SheafError> {
        self.context.backend.remove(&self.context, name, Some(number), None).await
    }

    /// Removes checkpoint `number` of a file, which must not be the newest. It then counts as expired.
    pub async fn remove_one(&self, name: &FileName, number: Checkpoint) -> Result<(), SheafError> {
        self.context.backend.remove_one(&self.context, name, number).await
    }

    /// Gives checkpoint `number` of a file a `pin`. Without one, it expires like any other.
    pub async fn set_pin(
        &self,
        name: &FileName,
        number: Checkpoint,
        pin: Option<Pin>,
    ) -> Result<(), SheafError> {
        self.context.backend.set_pin(&self.context, name, number, pin).await
    }

    /// Deletes every object that nothing needs any more.
    pub async fn reclaim(&self) -> Result<(), SheafError> {
        self.context.backend.reclaim(&self.context).await
    }

    /// The cluster's policy, after setting how many checkpoints to `keep` if that is given. After an
    /// error, the number is as it was.
    pub async fn policy(&self, keep: Option<NonZero<u32>>) -> Result<Policy, SheafError> {
        let Context { ledger, catalog_patience, .. } = &self.context;
        let mut policy = self.context.retry_catalog(|| ledger.change_policy(|same| same)).await?;
        let is_new = |keep: &u32| policy.as_ref().is_some_and(|policy| policy.keep != *keep);
        if let Some(keep) = keep.map(u32::from).filter(is_new) {
            let change = || ledger.change_policy(|now| now.map(|now| Policy { keep, ..now }));
            policy = ledger.change_for_certain(*catalog_patience, change).await?;
        }
        policy.ok_or_else(|| Status::Unavailable.because("no server has started yet"))
    }

    /// Has one file of a cluster `keep` so many checkpoints, from its next save on. After an error,
    /// the number is as it was.
    pub async fn set_keep(&self, given: &FileName, keep: NonZero<u32>) -> Result<(), SheafError> {
        let Context { ledger, catalog_patience, .. } = &self.context;
        let name = self.stored_name(given).await?;
        let change = || ledger.set_keep(&name, keep);
        let exists = ledger.change_for_certain(*catalog_patience, change).await?;
        exists
            .then_some(())
            .ok_or_else(|| Status::NotCommitted.because(format!("{name} has no checkpoint")))
    }

    /// Starts a run that will have only one attempt, and opens the attempt. Also gives the
    /// checkpoints that the attempt holds.
    pub(crate) async fn begin_attempt(
        &self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<(Attempt<'_>, Vec<KeptCheckpoint>), SheafError> {
        self.open_attempt(self.new_attempt(), file, purpose).await
    }

    /// As [`Self::begin_attempt`], for a [new](Self::new_attempt) `attempt`.
    async fn open_attempt<'a>(
        &self,
        mut attempt: Attempt<'a>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<(Attempt<'a>, Vec<KeptCheckpoint>), SheafError> {
        let id = attempt.id;
        match self.context.backend.open_alone(&mut attempt, file, purpose).await {
            Ok(holds) => Ok((attempt, holds)),
            Err(error) => self.end_attempt(id, Err(error)).await,
        }
    }

    /// The first attempt of a run that has yet to start.
    fn new_attempt(&self) -> Attempt<'_> {
        self.resume_attempt(AttemptId { run: RunId(self.context.host.random()), call: Call(1) })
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
        tokio::select! {
            biased;
            never = by_proxy => match never {},
            over = lease.until_over() => Err(over),
        }
    }

    /// Ends an attempt and its run, and passes `result` on. Nobody else will ask for the outcome,
    /// so the run's record can go.
    pub(crate) async fn end_attempt<T>(
        &self,
        id: AttemptId,
        result: Result<T, SheafError>,
    ) -> Result<T, SheafError> {
        self.context.forget_run(JOB_NAME, id.run).await;
        result
    }
}
