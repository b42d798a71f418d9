//! One collective call, once every rank has entered it: plan, transfer, secure, decide.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::folder::Format;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::layers::stack;
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::job::Node;
use sheaf_core::plan::Domains;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::summary::{CallSummary, Intent, SummaryResult};
use sheaf_core::{
    AttemptId, ByteRange, Call, Checkpoint, FileName, Outcome, SheafError, Status, timeouts,
};
use sheaf_net::Step;

use crate::attempt::Attempt;
use crate::hold::Hold;
use crate::planner::{Planner, SavePlan};
use crate::pool::AggregatorPool;
use crate::retry::RetryPolicy;
use crate::task::PlannedTask;
use crate::tree::JobTree;
use crate::{Context, events};

/// Conducts the calls of one run.
pub struct Coordinator {
    context: Context,
    pool: AggregatorPool,
    silence: Duration,
    domains: Domains,
    /// The pieces of the last save that had no overlaps, so that a repeat need not be checked.
    checked: Option<Fingerprint>,
    /// The number of the last call for which an outcome has been proposed. Joining is call 0.
    proposed: AtomicU64,
}

impl Coordinator {
    /// The coordinator of a run on `nodes`, whose ranks may be silent for `silence`.
    pub fn new(context: Context, nodes: Vec<Node>, silence: Duration, domains: Domains) -> Self {
        let context = context.or_with_aggregators(|cluster| {
            cluster.with_aggregators_on(nodes.iter().map(|it| (&*it.name, &*it.address)))
        });
        let pool = AggregatorPool::new(&context, nodes);
        Self { context, pool, silence, domains, checked: None, proposed: AtomicU64::new(0) }
    }

    /// Whether it has proposed an outcome for `call`, the latest call, which any catalog may then have.
    pub fn has_proposed(&self, call: Call) -> bool {
        self.proposed.load(SeqCst) >= call.0
    }

    /// Brings a call to an outcome that the catalog has recorded.
    pub async fn run_call(
        &mut self,
        id: AttemptId,
        summary: SummaryResult,
        tree: &dyn JobTree,
    ) -> Outcome {
        self.follow_cluster_file().await;
        let host = &self.context.host;
        self.pool.dial_all();
        let mut attempt = Attempt::new(&self.context, &self.pool, id, self.silence);
        attempt.proposed = Some(&self.proposed);
        let to_reclaim = summary.as_ref().ok().and_then(|demand| match &demand.intent {
            Intent::Save { file, .. } => Some(file.clone()),
            // A restart is the first chance to clear up after the run that crashed.
            Intent::Load { file, .. } => Some(file.clone()).filter(|_| id.call == Call(1)),
        });
        let every = attempt.lease().every;
        let mut call = Conduct {
            attempt,
            tree,
            domains: self.domains,
            checked: &mut self.checked,
            phase_began: host.now(),
        };
        let outcome = tokio::select! {
            biased;
            outcome = call.decide(summary) => outcome,
            never = self.context.renew_by_proxy(id, every, Some(tree)) => match never {},
        };
        host.step(Step::Decided).await;
        to_reclaim.into_iter().for_each(|file| self.context.reclaim_soon(file));
        outcome.inspect_err(|failure| events::refused(id, failure))
    }

    /// A call has one list of servers and aggregators throughout: that in the file as it begins.
    async fn follow_cluster_file(&mut self) {
        if let Some(context) = self.context.renewed().await {
            *self = Self::new(context, self.pool.nodes(), self.silence, self.domains);
        }
    }
}

/// Tasks that fail because a rank is silent must not get the call refused for lack of aggregators.
/// The tree's links are no guide: a node that hears nothing may still be heard for a long time.
async fn keep_pinging(context: &Context, tree: &dyn JobTree, retry: RetryPolicy<'_>) -> Infallible {
    loop {
        context.host.sleep(timeouts::tree_ping(&context.cluster)).await;
        retry.watch(tree.ping()).await;
    }
}

struct Conduct<'a> {
    attempt: Attempt<'a>,
    tree: &'a dyn JobTree,
    domains: Domains,
    checked: &'a mut Option<Fingerprint>,
    phase_began: Duration,
}

impl<'a> Conduct<'a> {
    /// Gives an outcome that is on record.
    async fn decide(&mut self, summary: SummaryResult) -> Outcome {
        let context = self.attempt.context;
        let pings = keep_pinging(context, self.tree, self.attempt.retry.clone());
        let result = tokio::select! {
            biased;
            result = self.run(summary) => result,
            never = pings => match never {},
        };
        match result {
            Ok(recorded) => recorded,
            Err(failure) => self.attempt.decide(Err(context.servers.explain(failure))).await,
        }
    }

    /// Gives an outcome that is on record, or a failure that has yet to be.
    async fn run(&mut self, summary: SummaryResult) -> Result<Outcome, SheafError> {
        let demand = summary?;
        (self.attempt.report.bytes, self.attempt.report.pieces) = (demand.bytes, demand.pieces);
        let lease = self.attempt.lease();
        match demand.intent.clone() {
            Intent::Save { file, number, size, inherit, arrays, .. } => {
                let base = self.attempt.open(&file, Purpose::Save(number)).await?.pop();
                arrays.check_room(self.attempt.keep())?;
                if self.attempt.format() == Format::Flat && self.domains != Domains::Exchange {
                    self.domains = Domains::Contiguous;
                }
                (self.attempt.report.checkpoint, self.attempt.report.file_size) = (number, size);
                self.attempt.report.saved_by = Some(self.attempt.id);
                // Pieces that add up to the whole file leave nothing to inherit, or else overlap.
                let inherited = base.as_ref().filter(|_| inherit && demand.bytes < size);
                let inherited = inherited
                    .filter(|base| arrays.is_empty() || base.arrays.layout() == arrays.layout());
                let save = async {
                    self.attempt.create_image(&file, size, base.as_ref(), &arrays).await?;
                    self.save_over(&file, demand, size, inherited).await
                };
                let root = lease.during(save).await?;
                Ok(self.attempt.commit_checkpoint(&file, base.as_ref(), root, arrays).await)
            }
            Intent::Load { file, number, saved_by } => {
                let mut hold = self.hold(&file, number, saved_by).await?;
                let load = hold
                    .with_checkpoint(self, |call, kept| call.load(demand.clone(), kept).boxed());
                lease.during(load).await?;
                let outcome = self.attempt.decide(Ok(self.attempt.report.clone())).await;
                Ok(outcome.inspect(|report| events::loaded(self.attempt.id, &file, report)))
            }
        }
    }

    async fn save_over(
        &mut self,
        file: &FileName,
        demand: CallSummary,
        size: u64,
        base: Option<&KeptCheckpoint>,
    ) -> Result<Root, SheafError> {
        let Some(base) = base else { return self.save(demand, size, None).await };
        let mut hold = Hold::new(&self.attempt, file, base.clone());
        hold.with_checkpoint(self, |call, base| call.save(demand.clone(), size, Some(base)).boxed())
            .await
    }

    async fn save(
        &mut self,
        demand: CallSummary,
        size: u64,
        base: Option<&KeptCheckpoint>,
    ) -> Result<Root, SheafError> {
        let old = match base {
            Some(base) => self.attempt.manifest(&base.root).await?.cut_to(ByteRange::new(0, size)),
            None => Manifest::default(),
        };
        let SavePlan { tasks, old, folds, fingerprint } = match self.attempt.flat_folder() {
            None => self.planner().save(demand.sketch, size, old, *self.checked).await,
            Some(folder) => {
                let stripe = folder.image_stripe(self.attempt.id).await;
                self.planner().save_flat(demand.sketch, size, old, stripe).await
            }
        };
        let done = self.transfer(&tasks).await?;
        *self.checked = fingerprint;
        self.attempt.context.host.step(Step::Written).await;

        let saved = tasks.iter().zip(done).filter_map(|(task, done)| Some((task.cell()?, done)));
        let written: Vec<_> = saved.flat_map(|(cell, done)| cell.slices(done)).collect();
        // If nothing was written, the top layer is an old one, and no chore can make it again.
        let redoable = if written.is_empty() { &[] } else { &tasks[..] };
        let manifest = stack(&old, &folds, written.into_iter());
        drop((old, folds));
        let root = self.attempt.make_durable(manifest, redoable).await?;
        self.attempt.report.phases.sync = self.end_phase();
        self.attempt.context.host.step(Step::Confirmed).await;
        Ok(root)
    }

    /// Opens a read. A checkpoint that is known by its attempt was committed once, so if it is
    /// missing, or another has its number, it has expired.
    async fn hold(
        &mut self,
        file: &FileName,
        number: Option<Checkpoint>,
        saved_by: Option<AttemptId>,
    ) -> Result<Hold<'a>, SheafError> {
        let found = self.attempt.open(file, Purpose::Load(number)).await;
        let found = found.map(|mut holds| holds.remove(0));
        let is_gone = |saved_by| match &found {
            Ok(kept) => kept.attempt != saved_by,
            Err(failure) => failure.status == Status::NotCommitted,
        };
        if saved_by.is_some_and(is_gone) {
            return Err(Status::Expired.because(format!("{file} was removed while it was read")));
        }
        Ok(Hold::new(&self.attempt, file, found?))
    }

    async fn load(&mut self, demand: CallSummary, kept: &KeptCheckpoint) -> Result<(), SheafError> {
        (self.attempt.report.checkpoint, self.attempt.report.file_size) = (kept.number, kept.size);
        self.attempt.report.saved_by = Some(kept.attempt);
        demand.check_size(kept.size)?;
        if demand.bytes == 0 {
            self.attempt.report.arrays = kept.arrays.clone();
            return Ok(());
        }
        let image = self.attempt.manifest(&kept.root).await?;
        let tasks = self.planner().load(demand.sketch, kept.size, image).await;
        self.transfer(&tasks).await.map(drop)
    }

    fn planner(&self) -> Planner<'_> {
        let Self { attempt, tree, domains, .. } = self;
        Planner { cluster: &attempt.context.cluster, tree: *tree, domains: *domains }
    }

    /// Has the chores done, and checks that what was moved adds up to what was declared.
    async fn transfer(&mut self, tasks: &[PlannedTask]) -> Result<Vec<Done>, SheafError> {
        self.attempt.report.phases.plan = self.end_phase();
        let results = self.attempt.dispatch(tasks, self.domains).await?;
        let done: Vec<_> = results.into_iter().collect::<Result<_, _>>()?;
        self.attempt.report.phases.transfer = self.end_phase();
        let (moved, declared) =
            (done.iter().map(|done| done.bytes).sum::<u64>(), self.attempt.report.bytes);
        if moved != declared {
            return Err(Status::Corrupt
                .because(format!("{declared} bytes were declared, but {moved} were moved")));
        }
        Ok(done)
    }

    fn end_phase(&mut self) -> Duration {
        let now = self.attempt.context.host.now();
        now - std::mem::replace(&mut self.phase_began, now)
    }
}
