//! One job's save: its coordinator, the aggregators that it grants its task to, and a rank that may
//! give up on it.
//!
//! No process is ever made to take a step, so the runs in which one dies or pauses are among those
//! explored. An aggregator never learns that it was replaced, and may write at any later time.

mod durability;
mod grants;

use std::collections::BTreeSet;

use sheaf_core::image::{Part, Root};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{
    AttemptId, Call, Checkpoint, Epoch, FileName, ObjectId, Outcome, Report, RunId, ServerId,
    Status,
};
use sheaf_format::Stored;
use sheaf_net::InjectedBug;

pub use self::durability::Remedy;
use self::durability::{Durability, Next};
pub use self::grants::GrantState;
use self::grants::{A_WHILE, Aggregator, Grants, Input};
use crate::catalog::CatalogState;
use crate::server::{SERVERS, Server};
use crate::world::Observation;
use crate::{Bug, Scenario};

/// What one of a job's processes does. An epoch names the aggregator that has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum JobStep {
    /// The coordinator makes its next request to the catalog or to a server.
    Proceed,
    /// The coordinator finds the last server's seal late, and begins to rebuild that server's part.
    Hedge,
    /// The coordinator makes a grant: a first one, a replacement or a rival.
    Grant,
    /// An aggregator writes to its next server.
    Write(Epoch),
    /// The coordinator hears that an aggregator has finished.
    Finish(Epoch),
    /// The coordinator stops waiting for an aggregator.
    Suspect(Epoch),
    /// The coordinator records a revoked epoch in the catalog.
    Record(Epoch),
    /// The coordinator has waited for the servers' leases to lapse.
    AwaitLeases(Epoch),
    /// A rank gives up, and asks the catalog what became of the call.
    GiveUp,
}

/// What the coordinator is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    Opening,
    Writing,
    /// With this many servers done.
    Sealing(usize),
    Confirming(usize),
    Committing,
    Failing(Status),
    Over,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Job {
    pub id: AttemptId,
    pub number: Checkpoint,
    inherits: bool,
    epochs: u32,
    pub stage: Stage,
    pub base: Option<AttemptId>,
    /// The parts that it inherits, until they are in a manifest.
    inherited: Vec<Part>,
    pub grants: Grants,
    /// Set once the save has been written.
    durability: Option<Durability>,
    /// Whether the state machine has reported that one of its invariants does not hold.
    pub broke_invariant: bool,
    /// What its ranks have returned. `None` is success.
    pub told: BTreeSet<Option<Status>>,
}

/// All that a job acts on.
pub struct JobContext<'a> {
    pub scenario: &'a Scenario,
    pub catalog: &'a mut CatalogState,
    pub servers: &'a mut [Server; SERVERS],
    pub observation: &'a mut Option<Observation>,
    /// Whether the call to the catalog gets no answer.
    pub strays: bool,
}

pub fn checkpoint_of(attempt: AttemptId, number: Checkpoint, root: Root) -> KeptCheckpoint {
    KeptCheckpoint {
        number,
        attempt,
        size: 1,
        declared: 1,
        time: 0,
        report: Default::default(),
        root,
        arrays: Default::default(),
        replaces: 0,
        lineage: None,
        save: None,
        mark: None,
        pin: None,
        descent: None,
    }
}

pub fn file() -> FileName {
    FileName::new("f").expect("it is a good name")
}

impl Job {
    /// A job that has joined, and is about to save checkpoint `number`.
    pub fn new(catalog: &mut CatalogState, number: u64, inherits: bool, epochs: u32) -> Self {
        let id = AttemptId { run: RunId(number), call: Call(1) };
        catalog.call(false, async |ledger| ledger.start_run("j", id.run, None).await);
        let (base, inherited, grants, durability, broke_invariant, told) = Default::default();
        let (number, stage) = (Checkpoint(number), Stage::Opening);
        Self {
            id,
            number,
            inherits,
            epochs,
            stage,
            base,
            inherited,
            grants,
            durability,
            broke_invariant,
            told,
        }
    }

    /// The steps that may be possible now. [`Self::make`] decides which of them are.
    pub fn steps(&self) -> impl Iterator<Item = JobStep> + '_ {
        let of_one = |(epoch, aggregator): (u32, &Aggregator)| {
            let (epoch, has_written) = (Epoch(epoch), aggregator.boots.len() == SERVERS);
            let next = match aggregator.state {
                GrantState::Running if self.stage == Stage::Writing => {
                    Some(JobStep::Suspect(epoch))
                }
                GrantState::Revoked => Some(JobStep::Record(epoch)),
                GrantState::Recorded => Some(JobStep::AwaitLeases(epoch)),
                _ => None,
            };
            [if has_written { JobStep::Finish(epoch) } else { JobStep::Write(epoch) }]
                .into_iter()
                .chain(next)
        };
        let own = [JobStep::Proceed, JobStep::Grant, JobStep::GiveUp];
        let hedge = (self.stage == Stage::Sealing(SERVERS - 1)).then_some(JobStep::Hedge);
        own.into_iter().chain(hedge).chain((1..).zip(&self.grants.aggregators).flat_map(of_one))
    }

    /// Whether a step is a call to the catalog.
    pub fn calls_catalog(&self, step: JobStep) -> bool {
        let decides = matches!(self.stage, Stage::Opening | Stage::Committing | Stage::Failing(_));
        matches!(step, JobStep::Record(_) | JobStep::GiveUp)
            || (step == JobStep::Proceed && decides)
    }

    /// Takes a step, if it is possible.
    pub fn make(&mut self, step: JobStep, context: &mut JobContext<'_>) -> Option<()> {
        match step {
            JobStep::Proceed => self.proceed(context)?,
            JobStep::Hedge => self.hedge()?,
            JobStep::Grant => self.grant()?,
            JobStep::Write(epoch) => self.write(epoch, context),
            JobStep::Finish(epoch) => self.finish(epoch, context.scenario)?,
            JobStep::Suspect(epoch) => self.grants.tell(Input::Failed(epoch))?,
            JobStep::Record(epoch) => self.record(epoch, context),
            JobStep::AwaitLeases(epoch) => self.await_leases(epoch, context),
            JobStep::GiveUp => self.give_up(context),
        }
        Some(())
    }

    fn object(&self, epoch: Epoch) -> ObjectId {
        ObjectId { attempt: self.id, epoch, serial: 0 }
    }

    /// How the job last made up for parts that were lost or late.
    pub fn remedy(&self) -> Option<Remedy> {
        self.durability.as_ref()?.remedy
    }

    fn has_epochs_left(&self) -> bool {
        self.grants.aggregators.len() < self.epochs as usize
    }

    fn grant(&mut self) -> Option<()> {
        (self.stage == Stage::Writing && self.has_epochs_left()).then_some(())?;
        self.grants.tell(Input::Grant)
    }

    fn may_hedge(&self) -> bool {
        self.durability.as_ref().is_some_and(Durability::may_hedge)
    }

    fn hedge(&mut self) -> Option<()> {
        (self.has_epochs_left() && self.may_hedge()).then_some(())?;
        self.enter(Stage::Writing);
        self.grant()
    }

    fn write(&mut self, epoch: Epoch, context: &mut JobContext<'_>) {
        let (object, aggregator) = (self.object(epoch), self.grants.of(epoch));
        let server = &mut context.servers[aggregator.boots.len()];
        let taken = server.write(object, context.catalog, context.scenario);
        aggregator.boots.extend(taken);
        *context.observation = match (aggregator.state, taken) {
            (GrantState::Fenced, Some(_)) => Some(Observation::FencedWriteTaken),
            (GrantState::Fenced, None) => Some(Observation::FencedWriteRefused),
            (GrantState::Recorded, Some(_)) => Some(Observation::WriteUnderOldLease),
            _ => None,
        };
    }

    fn finish(&mut self, epoch: Epoch, scenario: &Scenario) -> Option<()> {
        (self.stage == Stage::Writing).then_some(())?;
        if self.grants.tell(Input::Finished(epoch)).is_none() && !scenario.has(Bug::HeedsRevoked) {
            return None;
        }
        let object = self.object(epoch);
        let part =
            |(id, boot): (_, &_)| Part { server: ServerId(id), object, boot: *boot, bytes: 1 };
        let written: Vec<_> = (0..).zip(&self.grants.of(epoch).boots).map(part).collect();
        let next = match &mut self.durability {
            Some(durability) => durability.written(&written, scenario)?,
            None => {
                let inherited = std::mem::take(&mut self.inherited);
                let (durability, next) = Durability::start(self.id, &written, &inherited, scenario);
                self.durability = Some(durability);
                next
            }
        };
        self.follow(next);
        Some(())
    }

    fn follow(&mut self, next: Next) {
        let stage = match next {
            Next::Write => Stage::Writing,
            Next::Seal(server) => Stage::Sealing(server),
            Next::Confirm(server) => Stage::Confirming(server),
            Next::Commit => Stage::Committing,
            Next::Fail(error) => {
                self.broke_invariant |= error.is_broken_invariant();
                Stage::Failing(error.status)
            }
        };
        self.enter(stage);
    }

    fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        self.grants.end_round();
    }

    fn record(&mut self, epoch: Epoch, context: &mut JobContext<'_>) {
        let renew =
            async |ledger: &sheaf_catalog::Ledger| ledger.renew(self.id, &[epoch].into()).await;
        if context.catalog.call(context.strays, renew).is_some() {
            self.grants.of(epoch).state = GrantState::Recorded;
        }
    }

    fn await_leases(&mut self, epoch: Epoch, context: &mut JobContext<'_>) {
        if !context.scenario.has(Bug::NoLeaseWait) {
            context.servers.iter_mut().for_each(|server| server.expire_lease(self.object(epoch)));
        }
        self.grants.of(epoch).state = GrantState::Fenced;
        self.grants.tell(Input::Fenced(epoch));
    }

    fn proceed(&mut self, context: &mut JobContext<'_>) -> Option<()> {
        match self.stage {
            Stage::Opening => self.open(context),
            // The late seal is answered after all, so the hedge is abandoned.
            Stage::Writing if self.may_hedge() => self.enter(Stage::Sealing(SERVERS - 1)),
            Stage::Writing if self.has_epochs_left() => return None,
            Stage::Writing => self.enter(Stage::Failing(Status::Unavailable)),
            Stage::Sealing(index) | Stage::Confirming(index) => {
                let server = &mut context.servers[index];
                let next = self.durability.as_mut()?.ask(index, server, context.scenario)?;
                self.follow(next);
            }
            Stage::Committing => self.commit(context)?,
            Stage::Failing(status) => {
                let (id, error) = (self.id, Err(status.because("")));
                let decide = async |ledger: &sheaf_catalog::Ledger| ledger.decide(id, error).await;
                context
                    .catalog
                    .call(context.strays, decide)
                    .inspect(|outcome| self.announce(outcome));
            }
            Stage::Over => return None,
        }
        Some(())
    }

    fn open(&mut self, context: &mut JobContext<'_>) {
        let (id, purpose) = (self.id, Purpose::Save(self.number));
        let opened = context
            .catalog
            .call(context.strays, async |ledger| ledger.open(id, &file(), purpose, A_WHILE).await);
        match opened {
            Some(Ok(sheaf_catalog::Opened { holds, .. })) => {
                let inherited = holds.iter().filter(|_| self.inherits);
                self.inherited.extend(inherited.flat_map(|base| &base.root.parts));
                (self.base, self.stage) = (holds.last().map(|base| base.attempt), Stage::Writing);
            }
            Some(Err(error)) => self.stage = Stage::Failing(error.status),
            None => {}
        }
    }

    fn commit(&mut self, context: &mut JobContext<'_>) -> Option<()> {
        let (id, number, name) = (self.id, self.number, file());
        let root = self.durability.as_ref()?.root()?;
        let new = checkpoint_of(id, number, root);
        let (base, any_base) = (self.base, context.scenario.has(Bug::AnyBase));
        let apply = |record: &mut File, _keep| {
            // Even this bug keeps the numbers in order, since no other record would decode.
            let newest =
                record.checkpoints.last().filter(|newest| any_base && newest.number < number);
            let base = newest.map(|newest| newest.attempt).or(base);
            record
                .commit(&name, base, new.clone(), 1, File::stored_size)
                .map(|()| Report::default())
        };
        let commit = async |ledger: &sheaf_catalog::Ledger| ledger.commit(id, &name, apply).await;
        match context.catalog.call(context.strays, commit) {
            Some(outcome) => self.announce(&outcome),
            None if context.scenario.has(Bug::UnknownIsFailure) => {
                self.announce(&Err(Status::Unavailable.because("")));
            }
            None => {}
        }
        Some(())
    }

    fn announce(&mut self, outcome: &Outcome) {
        self.tell(outcome);
        self.stage = Stage::Over;
    }

    fn tell(&mut self, outcome: &Outcome) {
        self.told.insert(outcome.as_ref().err().map(|error| error.status));
    }

    fn give_up(&mut self, context: &mut JobContext<'_>) {
        if context.scenario.has_injected(InjectedBug::RankGuesses) {
            return self.tell(&Err(Status::PeerLost.because("")));
        }
        let id = self.id;
        let asked = context.catalog.call(context.strays, async |ledger| {
            let outcomes = ledger.give_up(id, "").await.expect("the run is known");
            outcomes.outcome(id.call).expect("every call of a lost run has an outcome")
        });
        if let Some(outcome) = asked {
            *context.observation = outcome.is_ok().then_some(Observation::GivingUpFoundSuccess);
            self.tell(&outcome);
        }
    }
}
