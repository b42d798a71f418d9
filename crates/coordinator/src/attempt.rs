//! One attempt, from its opening in the catalog to its outcome.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::records::{File, Kept, Purpose};
use sheaf_core::{AttemptId, Epoch, Failure, FileName, Outcome, Report, ServerId, Status};
use sheaf_net::{Backoff, Step};

use crate::Context;
use crate::crew::Crew;

/// An attempt in the hands of its coordinator.
pub struct Attempt<'a> {
    pub context: &'a Context,
    pub crew: &'a Crew,
    pub id: AttemptId,
    /// How long a rank may be silent.
    pub silence: Duration,
    /// While this is set, only one task runs at a time.
    pub yielding: Option<&'a AtomicBool>,
    pub last_epoch: Epoch,
    /// Servers that answer, but have kept failing to make this attempt's objects durable.
    pub shunned: BTreeSet<ServerId>,
    pub report: Report,
    /// Until when the catalog last seemed to be out of reach.
    pub cut_off_until: Arc<Mutex<Duration>>,
}

impl<'a> Attempt<'a> {
    pub fn new(context: &'a Context, crew: &'a Crew, id: AttemptId, silence: Duration) -> Self {
        let (last_epoch, shunned, report, cut_off_until) = Default::default();
        Self {
            context,
            crew,
            id,
            silence,
            yielding: None,
            last_epoch,
            shunned,
            report,
            cut_off_until,
        }
    }

    /// Longer than the silence, so that a run's own ranks are the first to give up on it.
    fn lease(&self) -> Duration {
        self.silence * 3 / 2
    }

    /// How long trouble with servers or aggregators may last before the attempt is refused.
    pub fn patience(&self) -> Duration {
        self.context.cluster.suspicion() * 3
    }

    /// Whether trouble that has outlasted the patience is the cluster's. If the catalog has lately
    /// been out of reach too, it may be this node that is cut off, which is for the job to judge.
    pub fn may_refuse(&self) -> bool {
        self.context.host.now() >= self.cut_off_until.lock().saturating_add(self.patience())
    }

    /// Opens the attempt, and gives the checkpoints that it holds.
    pub async fn open(&self, file: &FileName, purpose: Purpose) -> Result<Vec<Kept>, Failure> {
        let Context { host, ledger, servers, .. } = self.context;
        let holds =
            ledger.open(self.id, file, purpose, self.lease(), servers.roll_call().await).await?;
        host.step(Step::Opened).await;
        Ok(holds)
    }

    /// What keeps the attempt open while work goes on.
    pub fn lease_holder(&self) -> Lease<'a> {
        let cut_off_until = self.cut_off_until.clone();
        Lease { context: self.context, id: self.id, every: self.lease() / 6, cut_off_until }
    }

    /// Servers that nothing may be written to.
    pub fn avoid(&self) -> BTreeSet<ServerId> {
        &self.context.servers.down() | &self.shunned
    }

    /// Reads a manifest, waiting a while for servers to return if that is what it takes.
    pub async fn manifest(&self, root: &Root) -> Result<Manifest, Failure> {
        let (host, reader) = (&self.context.host, self.context.reader());
        let (deadline, mut backoff) =
            (host.now() + self.patience(), Backoff::up_to(self.patience() / 12));
        loop {
            let is_last_try = host.now() >= deadline && self.may_refuse();
            match reader.manifest(root).await {
                Err(failure) if failure.status == Status::Unavailable && !is_last_try => {
                    backoff.wait(host).await
                }
                result => return result,
            }
        }
    }

    /// What to try after `failure` in using a checkpoint. One that seems to have lost too much may
    /// have been repaired since it was held, between one loss and the next.
    pub async fn repaired(
        &self,
        file: &FileName,
        held: &Kept,
        failure: Failure,
    ) -> Result<Kept, Failure> {
        if !matches!(failure.status, Status::Corrupt | Status::Unavailable) {
            return Err(failure);
        }
        match self.context.ledger.hold_anew(self.id, file, held).await {
            Some(now) if now.root != held.root => Ok(now),
            _ => Err(failure),
        }
    }

    /// Commits, unless the attempt is over, and has the servers witness it before anyone is told.
    pub async fn commit(
        &self,
        file: &FileName,
        apply: impl Fn(&mut File) -> Result<(), Failure> + Sync,
    ) -> Outcome {
        let Context { ledger, servers, .. } = self.context;
        let apply = |record: &mut File| apply(record).map(|()| self.report.clone());
        let (outcome, commits) = ledger.commit(self.id, file, servers.witnessed(), apply).await;
        servers.witness(commits, Some(self.id)).await;
        outcome
    }
}

/// Keeps an attempt open.
pub struct Lease<'a> {
    context: &'a Context,
    id: AttemptId,
    every: Duration,
    cut_off_until: Arc<Mutex<Duration>>,
}

impl Lease<'_> {
    /// Does `work`, unless the attempt is found to be over first.
    pub async fn during<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        tokio::select! {
            biased;
            result = work => result,
            Err(over) = self.renew() => Err(over),
        }
    }

    async fn renew(&self) -> Result<Infallible, Failure> {
        let (Context { host, cluster, ledger, .. }, no_fences) = (self.context, BTreeSet::new());
        loop {
            host.sleep(self.every.min(cluster.suspicion())).await;
            let mut renewal = pin!(ledger.renew(self.id, &no_fences));
            let is_open = match host.timeout(cluster.suspicion(), &mut renewal).await {
                Some(is_open) => is_open,
                None => {
                    *self.cut_off_until.lock() = Duration::MAX;
                    let is_open = renewal.await;
                    *self.cut_off_until.lock() = host.now();
                    is_open
                }
            };
            if !is_open {
                return Err(Status::PeerLost.because(format!("attempt {} was given up", self.id)));
            }
        }
    }
}
