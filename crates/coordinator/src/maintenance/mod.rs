//! Looking after what was committed: repairing, reclaiming, and ending abandoned attempts.
//!
//! Every server runs a keeper, and one of them is on duty. Nothing rests on there being only one:
//! each change is a compare-and-swap in the catalog, or removes what can never be needed again.

mod dead_jobs;
mod draft;
mod draft_access;
mod duty;
mod extents;
mod flat_attempt;
mod folder;
mod forget;
mod open_checkpoint;
mod reclaim;
mod recover;
mod repair;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

pub use draft::Draft;
pub(crate) use draft_access::FIRST_RANK_EPOCH;
pub use draft_access::{Change, DraftAccess, DraftTicket};
pub use flat_attempt::{CheckedImage, FlatAttempt};
pub use folder::Backlog;
pub use open_checkpoint::OpenCheckpoint;
pub use recover::Recovered;
use sheaf_catalog::{Ledger, Snapshot, Unknown};
use sheaf_core::catalog_log::Policy;
use sheaf_core::image::{Part, Root};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, Call, Cluster, FileName, RunId, SheafError, Status};
use sheaf_net::Host;
pub use verify::Verdict;

use crate::Context;
use crate::attempt::Attempt;
use crate::pool::AggregatorPool;

/// The job name under which a keeper's own attempts are recorded.
const JOB: &str = "(keeper)";
/// Manifests are read side by side until there are this many, or they have this many bytes.
const MANIFESTS_AT_ONCE: usize = 64;
const MANIFEST_BYTES_AT_ONCE: u64 = 1 << 20;

/// Groups items, each given with the size of its manifests, into those to read side by side.
fn manifest_batches<T>(items: impl Iterator<Item = (T, u64)>) -> Vec<Vec<T>> {
    let (mut batches, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for (item, size) in items {
        match batches.last_mut() {
            Some(last) if last.len() < MANIFESTS_AT_ONCE && bytes < MANIFEST_BYTES_AT_ONCE => {
                last.push(item);
                bytes += size;
            }
            _ => {
                batches.push(vec![item]);
                bytes = size;
            }
        }
    }
    batches
}

/// Looks after a cluster, in the background or on command.
#[derive(Clone)]
pub struct Maintenance {
    context: Context,
    pool: Arc<AggregatorPool>,
    tell: Arc<dyn Fn(Option<u64>) + Send + Sync>,
}

impl Maintenance {
    /// A keeper that does nothing until it is asked.
    pub fn new(host: &Host, cluster: Arc<Cluster>, ledger: Ledger) -> Self {
        Self::within(Context::new(host, cluster, ledger))
    }

    pub(crate) fn within(context: Context) -> Self {
        let context = context.or_with_aggregators(Cluster::with_aggregators_in_servers);
        Self {
            pool: Arc::new(AggregatorPool::new(&context, Vec::new())),
            context,
            tell: Arc::new(|_| {}),
        }
    }

    /// Has `tell` given the degraded bytes that each round finds, and `None` while off duty.
    pub fn telling(self, tell: impl Fn(Option<u64>) + Send + Sync + 'static) -> Self {
        Self { tell: Arc::new(tell), ..self }
    }

    /// A keeper of the servers and aggregators that the cluster file has now.
    pub async fn up_to_date(&self) -> Self {
        self.context.renewed().await.map_or_else(|| self.clone(), Self::within)
    }

    /// Every file, with its kept checkpoints. Drafts are left out.
    pub async fn files(&self) -> Result<BTreeMap<FileName, File>, SheafError> {
        let mut files = self.snapshot().await?.files;
        files.retain(|name, _| name.draft_owner().is_none());
        Ok(files)
    }

    /// A file's record, which is empty if there is no such file.
    pub async fn file(&self, name: &FileName) -> Result<File, SheafError> {
        self.persistently(|| self.context.ledger.file(name)).await
    }

    /// Removes a file, and frees the space that no attempt in progress still needs.
    pub async fn remove(&self, name: &FileName) -> Result<(), SheafError> {
        let file = self.file(name).await?;
        if file.kept.is_empty() {
            if let Some(folder) = &self.context.folder {
                // A job may have died in the file's first save.
                self.reclaim_folder(folder, &BTreeSet::new()).await.ok();
            }
            // An earlier removal may have found no quorum, and a rollback would then undo it.
            self.persistently(|| self.context.ledger.require_durable()).await?;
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
        self.persistently(|| self.context.ledger.remove(name)).await.map_err(in_doubt)?;
        self.reclaim_under(&file).await
    }

    /// The cluster's policy, after setting how many checkpoints to `keep` if that is given.
    pub async fn policy(&self, keep: Option<NonZero<u32>>) -> Result<Policy, SheafError> {
        let change = |policy: Option<Policy>| {
            policy.map(|policy| Policy { keep: keep.map_or(policy.keep, u32::from), ..policy })
        };
        let policy = self.persistently(|| self.context.ledger.change_policy(change)).await?;
        policy.ok_or_else(|| Status::Unavailable.because("no server has started yet"))
    }

    /// The catalog's records, unless it has been rolled back.
    async fn snapshot(&self) -> Result<Snapshot, SheafError> {
        self.persistently(|| self.context.ledger.snapshot()).await
    }

    /// The parts that the manifest at `root` names, unless it cannot be read.
    async fn parts_under(&self, root: &Root) -> Option<BTreeSet<Part>> {
        self.context.reader().manifest(root).await.ok().map(|manifest| manifest.parts())
    }

    /// Asks the catalog for long enough to outlast an election.
    async fn persistently<T, F: Future<Output = Result<T, Unknown>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.context.ledger.ask_for(self.context.cluster.suspicion(), ask).await
    }

    /// How often the keeper looks around.
    fn tick(&self) -> Duration {
        self.context.cluster.suspicion() / 4
    }

    /// Starts a run of one attempt, and opens that. Gives it, and the checkpoints that it holds.
    async fn begin(
        &self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<(Attempt<'_>, Vec<KeptCheckpoint>), SheafError> {
        let id = AttemptId { run: RunId(self.context.host.random()), call: Call(1) };
        let (mut attempt, ledger) = (self.resume(id), &self.context.ledger);
        // This stands for a job's joining, and so outwaits a hiccup as that does.
        let patience = attempt.patience.length(Status::Unavailable);
        ledger.ask_for(patience, || ledger.start_run(JOB, id.run, None)).await?;
        match attempt.open(file, purpose).await {
            Ok(holds) => Ok((attempt, holds)),
            Err(failure) => self.end(id, Err(failure)).await,
        }
    }

    /// The attempt of such a run.
    fn resume(&self, id: AttemptId) -> Attempt<'_> {
        Attempt::new(&self.context, &self.pool, id, self.context.cluster.suspicion() * 5)
    }

    /// Ends such a run. Nobody else will ask for its outcome, so its record can go.
    async fn end<T>(&self, id: AttemptId, result: Result<T, SheafError>) -> Result<T, SheafError> {
        // If this fails, the attempt's lease will lapse instead.
        self.context.ledger.forget_run(JOB, id.run).await.ok();
        result
    }
}
