//! One attempt, from its opening in the catalog to its outcome.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use sheaf_catalog::{CatalogError, Opened};
use sheaf_core::arrays::Contents;
use sheaf_core::catalog_log::Policy;
use sheaf_core::folder::FilePolicy;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{
    AttemptId, Epoch, FileName, ObjectId, Outcome, Report, ServerId, SheafError, Status, timeouts,
};
use sheaf_format::Stored;
use sheaf_net::Step;

use crate::lease::Lease;
use crate::pool::AggregatorPool;
use crate::retry::RetryPolicy;
use crate::space::Cleanup;
use crate::{Context, events};

/// An attempt in the hands of its coordinator.
pub struct Attempt<'a> {
    pub context: &'a Context,
    pub pool: &'a AggregatorPool,
    pub id: AttemptId,
    /// How long a rank may be silent.
    pub silence: Duration,
    /// While this is set, only one task runs at a time.
    pub yielding: Option<&'a AtomicBool>,
    /// Raised to its call's number before it proposes any outcome to the catalog.
    pub proposed: Option<&'a AtomicU64>,
    /// Whether the catalog has opened it.
    pub is_open: bool,
    /// The cluster's policy. It is the cluster file's only until the attempt is opened.
    pub policy: Policy,
    /// The policy of its file, once it has been opened in a folder.
    pub file_policy: Option<FilePolicy>,
    pub last_epoch: Epoch,
    /// Servers that answer, but get no more writes because their syncs have failed or been late.
    pub avoided: BTreeSet<ServerId>,
    pub report: Report,
    pub retry: RetryPolicy<'a>,
    pub cleanup: Cleanup,
}

impl<'a> Attempt<'a> {
    pub fn new(
        context: &'a Context,
        pool: &'a AggregatorPool,
        id: AttemptId,
        silence: Duration,
    ) -> Self {
        let (yielding, last_epoch, avoided, report) = Default::default();
        let retry = RetryPolicy::new(context, silence);
        let (is_open, policy) = (false, Policy::of(&context.cluster));
        Self {
            context,
            pool,
            id,
            silence,
            is_open,
            policy,
            file_policy: None,
            yielding,
            proposed: None,
            last_epoch,
            avoided,
            report,
            retry,
            cleanup: Cleanup::new(context, id),
        }
    }

    /// Opens the attempt, and gives the checkpoints that it holds.
    pub async fn open(
        &mut self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let Context { host, cluster, folder, .. } = self.context;
        let Opened { holds, policy, file_policy } = self.open_with_quorum(file, purpose).await?;
        self.is_open = true;
        if let Some(folder) = folder {
            self.file_policy = cluster.folder.map(|asked| asked.policy_for(file, file_policy));
            let prepare = self.prepare(folder, file, purpose, &holds);
            self.lease().during(prepare).await?;
        } else {
            let unset = || Status::Unavailable.because("no server of this cluster has started yet");
            self.policy = policy.ok_or_else(unset)?;
        }
        host.step(Step::Opened).await;
        Ok(holds)
    }

    /// Waits for servers as patiently as any later step does.
    async fn open_with_quorum(
        &self,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Opened, SheafError> {
        let Context { host, ledger, .. } = self.context;
        let open = async {
            let mut tries = self.retry.start(1);
            loop {
                match ledger.open(self.id, file, purpose, timeouts::lease(self.silence)).await {
                    Err(failure) if failure == CatalogError::NoQuorum.into() => {
                        tries.wait_or_fail(failure).await?
                    }
                    opened => return opened,
                }
            }
        };
        // The catalog may have the attempt open all this while. If it has not, a renewal does nothing.
        let keep_renewing = async {
            loop {
                host.sleep(self.lease().every).await;
                self.retry.watch(ledger.renew(self.id, &BTreeSet::new())).await;
            }
        };
        tokio::select! {
            biased;
            opened = open => opened,
            never = keep_renewing => never,
        }
    }

    /// Records the outcome of a call that changes no file, unless it has one, and gives what it has.
    pub async fn decide(&self, outcome: Outcome) -> Outcome {
        self.note_proposal();
        match self.is_open {
            true => self.context.ledger.close(self.id, outcome).await,
            false => self.context.ledger.decide(self.id, outcome).await,
        }
    }

    fn note_proposal(&self) {
        self.proposed.inspect(|proposed| proposed.store(self.id.call.0, SeqCst));
    }

    /// What keeps the attempt open while work goes on.
    pub fn lease(&self) -> Lease<'a> {
        let every = timeouts::lease_renewal(&self.context.cluster, self.silence);
        let (first_due, retry) = (self.context.host.now() + every, self.retry.clone());
        Lease { context: self.context, id: self.id, every, first_due, retry }
    }

    /// How many checkpoints its file is to keep.
    pub fn keep(&self) -> u32 {
        self.file_policy.map_or(self.policy.keep, |policy| policy.keep.get())
    }

    /// Servers that nothing may be written to.
    pub fn servers_to_avoid(&self) -> BTreeSet<ServerId> {
        &self.context.servers.down() | &self.avoided
    }

    /// The name of an object that the coordinator writes itself, under an epoch of its own.
    pub fn new_object(&mut self) -> ObjectId {
        self.last_epoch.0 += 1;
        ObjectId { attempt: self.id, epoch: self.last_epoch, serial: 0 }
    }

    /// Reads a manifest, waiting a while for servers to return if that is what it takes.
    pub async fn manifest(&self, root: &Root) -> Result<Manifest, SheafError> {
        let (reader, mut tries) = (self.context.reader(), self.retry.start(1));
        loop {
            match reader.manifest(root).await {
                Ok(manifest) => return Ok(manifest),
                Err(failure) => tries.wait_or_fail(failure).await?,
            }
        }
    }

    /// Commits, unless the attempt is over. `apply` is told how many checkpoints to keep.
    pub async fn commit(
        &self,
        file: &FileName,
        apply: impl Fn(&mut File, u32) -> Result<(), SheafError> + Sync,
    ) -> Outcome {
        let apply = |record: &mut File, keep| apply(record, keep).map(|()| self.report.clone());
        self.note_proposal();
        self.context.ledger.commit(self.id, file, apply).await
    }

    /// Commits the checkpoint that the report describes, if `base` is still the newest of `file`.
    pub async fn commit_checkpoint(
        &self,
        file: &FileName,
        base: Option<&KeptCheckpoint>,
        root: Root,
        arrays: Contents,
    ) -> Outcome {
        let Report { checkpoint: number, file_size: size, bytes: declared, .. } = self.report;
        let (time, report) = (self.context.host.date(), self.report.clone());
        let new =
            KeptCheckpoint { number, attempt: self.id, size, declared, time, report, root, arrays };
        let base = base.map(|base| base.attempt);
        let add = |record: &mut File, keep| {
            let keep = self.file_policy.map_or(keep, |policy| policy.keep.get());
            record.policy = self.file_policy;
            record.commit(file, base, new.clone(), keep, File::stored_size)
        };
        let report = self.commit(file, add).await?;
        if let Some(folder) = self.flat_folder() {
            self.context.publish(folder, self.id, file).await;
        }
        events::committed(self.id, file, &report);
        Ok(report)
    }
}
