//! One collective call, once every rank has entered it: open, plan, transfer, make durable, commit.

mod loading;

use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use sheaf_core::arrays::{Contents, Inventory, Unheld};
use sheaf_core::fingerprint::{Fingerprint, FingerprintKey};
use sheaf_core::folder::Format;
use sheaf_core::image::{Manifest, Root, Segment};
use sheaf_core::layers::stack;
use sheaf_core::message::aggregator::Done;
use sheaf_core::numbers::is_out_of_service;
use sheaf_core::overlap;
use sheaf_core::plan::Domains;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::summary::{CallSummary, Intent, SummaryResult};
use sheaf_core::{Checkpoint, FileName, Outcome, Report, SheafError, Status, timeouts};
use sheaf_net::Step;

use crate::attempt::Attempt;
use crate::backend::SaveIntent;
use crate::context::Context;
use crate::hold::Hold;
use crate::known_files::KnownFiles;
use crate::managing::PassedOver;
use crate::planner::{Moves, Planner, Rounds, SavePlan};
use crate::retry::RetryPolicy;
use crate::task::PlannedTask;
use crate::tree::JobTree;

/// Tells `retry` whenever a rank is slow to answer. Tasks that fail because a rank is silent must not
/// get the call refused for lack of aggregators. Watching the tree's links would not do, because a
/// link stays open for a long time if it is cut in one direction only.
async fn keep_pinging(context: &Context, tree: &dyn JobTree, retry: RetryPolicy<'_>) -> Infallible {
    loop {
        context.host.sleep(timeouts::tree_ping(&context.cluster)).await;
        retry.watch(tree.ping()).await;
    }
}

/// By how much the `declared` bytes have shrunk in their `segments`. Those also store what was compacted.
pub fn shrinkage_of(declared: u64, segments: impl Iterator<Item: AsRef<Segment>>) -> u64 {
    let mut plain = 0;
    let mut shrinkage = 0;
    for segment in segments {
        plain += u128::from(segment.as_ref().bytes);
        shrinkage += u128::from(segment.as_ref().shrinkage);
    }
    (shrinkage * u128::from(declared) / plain.max(1)) as u64
}

/// What a run keeps in order to recognise lists of pieces.
pub struct Fingerprints {
    /// Drawn when the run began, and the same in every call, so that nodes can reuse their census.
    pub key: FingerprintKey,
    /// The pieces of the last save that had no overlaps, so that a repeat need not be checked.
    pub checked: Option<Fingerprint>,
}

/// What a save is to commit.
struct NewCheckpoint {
    file: FileName,
    number: Checkpoint,
    size: u64,
    /// Whether undeclared bytes keep their values, or become zero.
    inherit: bool,
    arrays: Contents,
    unheld: Unheld,
}

/// A call that is in progress.
pub struct RunningCall<'a> {
    attempt: Attempt<'a>,
    tree: &'a dyn JobTree,
    domains: Domains,
    fingerprints: &'a mut Fingerprints,
    known_files: &'a mut KnownFiles,
    passed_over: &'a mut PassedOver,
    phase_began: Duration,
}

impl<'a> RunningCall<'a> {
    pub fn new(
        attempt: Attempt<'a>,
        tree: &'a dyn JobTree,
        domains: Domains,
        fingerprints: &'a mut Fingerprints,
        known_files: &'a mut KnownFiles,
        passed_over: &'a mut PassedOver,
    ) -> Self {
        let phase_began = attempt.context.host.now();
        Self { attempt, tree, domains, fingerprints, known_files, passed_over, phase_began }
    }

    /// Carries the call out, and gives the outcome that the catalog has recorded.
    pub async fn decide(&mut self, summary: SummaryResult) -> Outcome {
        let context = self.attempt.context;
        let pings = keep_pinging(context, self.tree, self.attempt.retry.clone());
        let result = tokio::select! {
            biased;
            result = self.run(summary) => result,
            never = pings => match never {},
        };
        match result {
            Ok(recorded) => recorded,
            Err(error) => self.attempt.decide(Err(context.servers.explain(error))).await,
        }
    }

    /// Gives the outcome that the catalog has recorded, or else an error that has yet to be recorded.
    async fn run(&mut self, summary: SummaryResult) -> Result<Outcome, SheafError> {
        let mut summary = summary?;
        (self.attempt.report.bytes, self.attempt.report.pieces) = (summary.bytes, summary.pieces);
        match summary.intent.clone() {
            Intent::Save { file, number, size, inherit, arrays, copied } => {
                let mut unheld = Unheld::of_pieces(&arrays);
                self.attempt.is_copy = copied.is_some();
                unheld.copied = copied;
                let new = NewCheckpoint { file, number, size, inherit, arrays, unheld };
                self.save_and_commit(summary, new).await
            }
            Intent::SaveArrays { file, number } => {
                let unlisted =
                    || Status::Invalid.because("a save of arrays came without their list");
                let declaration = summary.declaration.take().ok_or_else(unlisted)?;
                let speaks_for_all = declaration.speaks_for_all();
                let inventory = declaration.into_inventory().ok_or_else(unlisted)?;
                if !speaks_for_all {
                    return Ok(self.hand_back(inventory).await);
                }
                inventory.check_replicated()?;
                if !inventory.is_settled() {
                    return Ok(self.hand_back(inventory).await);
                }
                let arrays = inventory.contents().clone();
                let size = arrays.file_size();
                let unheld = Unheld::of(&inventory);
                let inherit = !unheld.inherits_nothing;
                let new = NewCheckpoint { file, number, size, inherit, arrays, unheld };
                let saved = self.save_and_commit(summary, new).await;
                saved.map_err(|error| match overlap::shared_byte(&error) {
                    Some(offset) => inventory.contents().name_shared_cell(error, offset),
                    None => error,
                })
            }
            Intent::Load { file, number, saved_by, only_finds } => {
                self.attempt.only_finds = only_finds;
                self.load_and_decide(summary, &file, number, saved_by).await
            }
            Intent::Manage { file, request } => {
                let file = self.attempt.stored_name(&file).await?;
                let manage =
                    self.attempt.manage(&file, request, self.known_files, self.passed_over);
                Box::pin(manage).await
            }
            Intent::Barrier => Ok(self.attempt.decide(Ok(Report::default())).await),
        }
    }

    /// Ends a call that saves nothing, and tells the ranks what they list together.
    async fn hand_back(&self, inventory: Inventory) -> Outcome {
        // Only the tree carries the list. A rank that asks the catalog has given the run up, and needs none.
        let recorded = self.attempt.decide(Ok(Report::default())).await?;
        Ok(Report { inventory: Some(inventory.into()), ..recorded })
    }

    async fn save_and_commit(
        &mut self,
        summary: CallSummary,
        new: NewCheckpoint,
    ) -> Result<Outcome, SheafError> {
        let NewCheckpoint { file, number, size, inherit, arrays, unheld } = new;
        let lease = self.attempt.lease();
        let file = self.attempt.stored_name(&file).await?;
        // Pieces that add up to the whole file leave nothing to inherit, or else overlap.
        let inherits = inherit && summary.bytes < size;
        self.attempt.may_inherit = inherits;
        Box::pin(self.passed_over.set_aside(&self.attempt, &file, number)).await?;
        let base = self.attempt.open(&file, Purpose::Save(number)).await?.pop();
        self.attempt.lists = vec![sheaf_store::encode_list(&arrays)];
        if self.attempt.format() == Format::Flat && self.domains != Domains::Exchange {
            self.domains = Domains::Contiguous;
        }
        (self.attempt.report.checkpoint, self.attempt.report.file_size) = (number, size);
        self.attempt.report.saved_by = Some(self.attempt.id);
        let inherited = base.as_ref().filter(|_| inherits);
        let save = async {
            let intent = SaveIntent { file: &file, size, arrays: &arrays, inherits };
            self.attempt.context.backend.begin_save(&mut self.attempt, intent).await?;
            // Only now, since a base whose description is lost looks like none until that has reported it.
            if inherits {
                self.known_files.check(&file, inherited)?;
            }
            self.save_over(&file, summary, size, &arrays, &unheld, inherited).await
        };
        let mut root = match lease.during(save).await {
            Ok(root) => root,
            Err(error) => return Err(self.attempt.context.with_remark_on_pins(&file, error).await),
        };
        let saved = self.attempt.descendant_of(&file, base.as_ref());
        let base = base.map(|base| base.attempt);
        loop {
            match self.attempt.commit_checkpoint(&file, base, root.clone(), &saved).await {
                Err(refusal) if is_out_of_service(&refusal) => {
                    root = lease.during(self.attempt.confirm_anew(&root, refusal)).await?;
                }
                outcome => {
                    if outcome.is_ok() {
                        self.known_files.note_save(&file, self.attempt.id, saved);
                    }
                    return Ok(outcome);
                }
            }
        }
    }

    async fn save_over(
        &mut self,
        file: &FileName,
        summary: CallSummary,
        size: u64,
        arrays: &Contents,
        unheld: &Unheld,
        base: Option<&KeptCheckpoint>,
    ) -> Result<Root, SheafError> {
        let Some(base) = base else { return self.save(summary, size, unheld, None).await };
        let mut hold = Hold::new(&self.attempt, file, base.clone());
        hold.with_checkpoint(self, |call, base| {
            let summary = summary.clone();
            let layout = arrays.layout();
            let unheld = unheld.clone();
            async move {
                // In another layout, inherited bytes would land in the wrong array.
                let fits =
                    layout.is_empty() || call.attempt.arrays(base).await?.is_laid_out_like(&layout);
                call.save(summary, size, &unheld, fits.then_some(base)).await
            }
            .boxed()
        })
        .await
    }

    async fn save(
        &mut self,
        summary: CallSummary,
        size: u64,
        unheld: &Unheld,
        base: Option<&KeptCheckpoint>,
    ) -> Result<Root, SheafError> {
        let old = match base {
            Some(base) => Some(self.attempt.manifest(&base.root).await?),
            None => None,
        };
        let is_flat = self.attempt.format() == Format::Flat;
        let (mut old, cells) = unheld.inherited(old, (summary.bytes, size), is_flat)?;
        let SavePlan { tasks, old, compactions, fingerprint } = match self.attempt.copies_inherited
        {
            None => self.planner().save(summary.sketch, size, old, self.fingerprints.checked).await,
            Some(stripe) => {
                // In segments only the layers are copied, and the fills stay fills.
                let fills = if is_flat { Vec::new() } else { std::mem::take(&mut old.fills) };
                let plan = self.planner().save_flat(summary.sketch, size, old, stripe).await;
                SavePlan { old: Manifest { fills, ..plan.old }, ..plan }
            }
        };
        let ahead = self.attempt.context.backend.while_writing(self.attempt.id, &old);
        let (done, ()) = try_join(self.transfer(&tasks, None), ahead.map(Ok)).await?;
        self.fingerprints.checked = fingerprint;
        let segments = done.iter().flat_map(|done| &done.segments);
        self.attempt.report.shrinkage = shrinkage_of(self.attempt.report.bytes, segments);
        self.attempt.context.host.step(Step::Written).await;

        let saved = tasks.iter().zip(done).filter_map(|(task, done)| Some((task.cell()?, done)));
        let written: Vec<_> = saved.flat_map(|(cell, done)| cell.bands(done)).collect();
        // If nothing was written, the top layer is an old one, and no task can write it again.
        let redoable = if written.is_empty() { &[] } else { &tasks[..] };
        let manifest = Manifest { cells, ..stack(&old, &compactions, written.into_iter()) };
        drop((old, compactions));
        let root = self.attempt.make_durable(manifest, redoable).await?;
        self.attempt.report.phases.sync = self.end_phase();
        self.attempt.context.host.step(Step::Confirmed).await;
        Ok(root)
    }

    fn planner(&self) -> Planner<'_> {
        let Self { attempt, tree, domains, .. } = self;
        let key = self.fingerprints.key;
        Planner { cluster: &attempt.context.cluster, tree: *tree, domains: *domains, key }
    }

    /// Has the `tasks` done, and those of any `rounds`, and checks that what was moved adds up to what was declared.
    async fn transfer(
        &mut self,
        tasks: &[PlannedTask],
        rounds: Option<Rounds>,
    ) -> Result<Vec<Done>, SheafError> {
        self.attempt.report.phases.plan = self.end_phase();
        let scattered = rounds.as_ref().map_or(0, |rounds| rounds.bytes);
        let results = self.attempt.dispatch_beside(tasks, self.domains, rounds).await?;
        let done: Vec<_> = results.into_iter().take(tasks.len()).collect::<Result<_, _>>()?;
        self.attempt.report.phases.transfer = self.end_phase();
        let moved: u64 = done.iter().map(|done| done.bytes).sum();
        Moves::All.check(moved + scattered, self.attempt.report.bytes)?;
        Ok(done)
    }

    fn end_phase(&mut self) -> Duration {
        let now = self.attempt.context.host.now();
        now.saturating_sub(std::mem::replace(&mut self.phase_began, now))
    }
}
