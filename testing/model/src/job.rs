//! One job's save: its coordinator, the aggregators that it grants work to, and a rank that doubts.
//!
//! Nobody is ever made to take a step, so every run in which a process dies or pauses is among
//! those explored. An aggregator never learns that it was replaced, and writes whenever it likes.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::image::{Part, Root};
use sheaf_core::plan::{Grant, Schedule};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{
    AttemptId, Boot, Call, Checkpoint, Epoch, FileName, ObjectId, Outcome, Report, RunId, ServerId,
    Status,
};
use sheaf_format::Stored;
use sheaf_net::InjectedBug;

use crate::catalog::Store;
use crate::server::{SERVERS, Server};
use crate::world::Sight;
use crate::{Bug, Scenario};

/// Longer than any rest, and than any grant is left without a rival.
const A_WHILE: Duration = Duration::from_secs(3600);

/// What one of a job's processes does. An epoch names the aggregator that has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Move {
    /// The coordinator takes its next step that is not a matter for the schedule.
    Proceed,
    /// It makes a grant: a first one, a replacement or a rival.
    Grant,
    /// An aggregator writes to its next server.
    Write(Epoch),
    /// The coordinator hears that an aggregator has finished.
    Finish(Epoch),
    /// It stops waiting for one.
    Suspect(Epoch),
    /// It records a revoked epoch in the catalog.
    Record(Epoch),
    /// It has waited for the servers' leases to lapse.
    Outwait(Epoch),
    /// A rank gives up, and asks the catalog what became of the call.
    GiveUp,
}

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

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    Running,
    Finished,
    Revoked,
    Recorded,
    Fenced,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Aggregator {
    pub standing: Standing,
    /// The servers that have taken its writes, by the life that each was in.
    boots: Vec<Boot>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Job {
    pub id: AttemptId,
    pub number: Checkpoint,
    inherits: bool,
    epochs: u32,
    pub stage: Stage,
    pub base: Option<AttemptId>,
    manifest: BTreeSet<Part>,
    lacking: BTreeSet<ObjectId>,
    /// By epoch, from one.
    pub aggregators: Vec<Aggregator>,
    /// The epoch before the round of work in progress, and what its schedule has been told since.
    round: (Epoch, Vec<Move>),
    /// What its ranks have returned. `None` is success.
    pub told: BTreeSet<Option<Status>>,
}

/// All that a job acts on.
pub struct Cluster<'a> {
    pub scenario: &'a Scenario,
    pub catalog: &'a mut Store,
    pub servers: &'a mut [Server; SERVERS],
    pub sight: &'a mut Option<Sight>,
    /// Whether the call to the catalog gets no answer.
    pub strays: bool,
}

fn file() -> FileName {
    FileName::new("f").expect("it is a good name")
}

impl Job {
    /// A job that has joined, and is about to save checkpoint `number`.
    pub fn new(catalog: &mut Store, number: u64, inherits: bool, epochs: u32) -> Self {
        let id = AttemptId { run: RunId(number), call: Call(1) };
        catalog.call(false, async |ledger| ledger.start_run("j", id.run, None).await);
        let (base, manifest, lacking, aggregators, round, told) = Default::default();
        let (number, stage) = (Checkpoint(number), Stage::Opening);
        Self {
            id,
            number,
            inherits,
            epochs,
            stage,
            base,
            manifest,
            lacking,
            aggregators,
            round,
            told,
        }
    }

    /// All that may be possible now. [`Self::make`] is the judge.
    pub fn moves(&self) -> impl Iterator<Item = Move> + '_ {
        let of_one = |(epoch, aggregator): (u32, &Aggregator)| {
            let (epoch, has_written) = (Epoch(epoch), aggregator.boots.len() == SERVERS);
            let next = match aggregator.standing {
                Standing::Running if self.stage == Stage::Writing => Some(Move::Suspect(epoch)),
                Standing::Revoked => Some(Move::Record(epoch)),
                Standing::Recorded => Some(Move::Outwait(epoch)),
                _ => None,
            };
            [if has_written { Move::Finish(epoch) } else { Move::Write(epoch) }]
                .into_iter()
                .chain(next)
        };
        let own = [Move::Proceed, Move::Grant, Move::GiveUp];
        own.into_iter().chain((1..).zip(&self.aggregators).flat_map(of_one))
    }

    /// Whether a move is a call to the catalog.
    pub fn calls_catalog(&self, step: Move) -> bool {
        let decides = matches!(self.stage, Stage::Opening | Stage::Committing | Stage::Failing(_));
        matches!(step, Move::Record(_) | Move::GiveUp) || (step == Move::Proceed && decides)
    }

    /// Makes a move, if it is possible.
    pub fn make(&mut self, step: Move, cluster: &mut Cluster<'_>) -> Option<()> {
        match step {
            Move::Proceed => self.proceed(cluster)?,
            Move::Grant => self.grant()?,
            Move::Write(epoch) => self.write(epoch, cluster),
            Move::Finish(epoch) => self.finish(epoch, cluster.scenario)?,
            Move::Suspect(_) => self.tell_schedule(step),
            Move::Record(epoch) => self.record(epoch, cluster),
            Move::Outwait(epoch) => self.outwait(epoch, cluster),
            Move::GiveUp => self.give_up(cluster),
        }
        Some(())
    }

    fn object(&self, epoch: Epoch) -> ObjectId {
        ObjectId { attempt: self.id, epoch, serial: 0 }
    }

    fn aggregator(&mut self, epoch: Epoch) -> &mut Aggregator {
        &mut self.aggregators[epoch.0 as usize - 1]
    }

    /// A schedule can be neither copied nor hashed, so the state has its history instead. Gives
    /// the grants that `step` makes or revokes after that, or `None` if the schedule will not have it.
    fn ask_schedule(&self, step: Move) -> Option<Vec<Grant>> {
        let (before, history) = &self.round;
        let mut schedule = Schedule::new(&[1], vec![vec![0], Vec::new()], 1, *before);
        let (mut grants, mut answer) = (Vec::<Grant>::new(), None);
        for (now, step) in (1..).map(|count| A_WHILE * count).zip(history.iter().chain([&step])) {
            answer = match *step {
                Move::Grant => {
                    schedule.grant(now).inspect(|new| grants.push(*new)).map(|new| vec![new])
                }
                Move::Finish(epoch) => schedule.finished(epoch, now),
                Move::Suspect(epoch) => Some(schedule.failed(epoch, now)),
                _ => {
                    let fenced = grants.iter().find(|grant| *step == Move::Outwait(grant.epoch));
                    fenced.map(|grant| schedule.fenced(*grant)).map(|()| Vec::new())
                }
            };
        }
        answer
    }

    fn tell_schedule(&mut self, step: Move) {
        let Some(revoked) = self.ask_schedule(step) else { return };
        revoked.iter().for_each(|grant| self.aggregator(grant.epoch).standing = Standing::Revoked);
        self.round.1.push(step);
    }

    fn has_epochs_left(&self) -> bool {
        self.aggregators.len() < self.epochs as usize
    }

    fn grant(&mut self) -> Option<()> {
        (self.stage == Stage::Writing && self.has_epochs_left()).then_some(())?;
        self.ask_schedule(Move::Grant)?;
        self.round.1.push(Move::Grant);
        self.aggregators.push(Aggregator { standing: Standing::Running, boots: Vec::new() });
        Some(())
    }

    fn write(&mut self, epoch: Epoch, cluster: &mut Cluster<'_>) {
        let (object, aggregator) = (self.object(epoch), self.aggregator(epoch));
        let server = &mut cluster.servers[aggregator.boots.len()];
        let taken = server.write(object, cluster.catalog, cluster.scenario);
        aggregator.boots.extend(taken);
        *cluster.sight = match (aggregator.standing, taken) {
            (Standing::Fenced, Some(_)) => Some(Sight::FencedWriteTaken),
            (Standing::Fenced, None) => Some(Sight::FencedWriteRefused),
            (Standing::Recorded, Some(_)) => Some(Sight::WriteUnderOldLease),
            _ => None,
        };
    }

    /// The new object takes the place of all that was lacking.
    fn finish(&mut self, epoch: Epoch, scenario: &Scenario) -> Option<()> {
        (self.stage == Stage::Writing).then_some(())?;
        if self.ask_schedule(Move::Finish(epoch)).is_some() {
            self.tell_schedule(Move::Finish(epoch));
            self.aggregator(epoch).standing = Standing::Finished;
        } else if !scenario.has(Bug::HeedsRevoked) {
            return None;
        }
        let (object, boots) = (self.object(epoch), self.aggregator(epoch).boots.clone());
        let part = |(server, boot)| Part { server: ServerId(server), object, boot, bytes: 1 };
        let lacking = std::mem::take(&mut self.lacking);
        self.manifest.retain(|part| !lacking.contains(&part.object));
        self.manifest.extend((0..).zip(boots).map(part));
        let in_haste = scenario.is_flawed(InjectedBug::CommitBeforeSync);
        self.enter(if in_haste { Stage::Committing } else { Stage::Sealing(0) });
        Some(())
    }

    fn enter(&mut self, stage: Stage) {
        (self.stage, self.round) = (stage, (Epoch(self.aggregators.len() as u32), Vec::new()));
    }

    fn record(&mut self, epoch: Epoch, cluster: &mut Cluster<'_>) {
        let renew =
            async |ledger: &sheaf_catalog::Ledger| ledger.renew(self.id, &[epoch].into()).await;
        if cluster.catalog.call(cluster.strays, renew).is_some() {
            self.aggregator(epoch).standing = Standing::Recorded;
        }
    }

    fn outwait(&mut self, epoch: Epoch, cluster: &mut Cluster<'_>) {
        if !cluster.scenario.has(Bug::NoLeaseWait) {
            cluster.servers.iter_mut().for_each(|server| server.outwait(self.object(epoch)));
        }
        self.aggregator(epoch).standing = Standing::Fenced;
        self.tell_schedule(Move::Outwait(epoch));
    }

    fn proceed(&mut self, cluster: &mut Cluster<'_>) -> Option<()> {
        let on =
            |server: usize| self.manifest.iter().filter(move |part| part.server.0 == server as u16);
        match self.stage {
            Stage::Opening => self.open(cluster),
            Stage::Writing if self.has_epochs_left() => return None,
            Stage::Writing => self.enter(Stage::Failing(Status::Unavailable)),
            Stage::Sealing(server) => {
                on(server).for_each(|part| cluster.servers[server].seal(part, cluster.scenario));
                let next = server + 1;
                self.stage =
                    if next < SERVERS { Stage::Sealing(next) } else { Stage::Confirming(0) };
            }
            Stage::Confirming(server) => {
                let lacking = on(server).filter(|part| !cluster.servers[server].confirms(part));
                self.lacking.extend(lacking.map(|part| part.object));
                self.stage = self.after_confirming(server, cluster.scenario);
            }
            Stage::Committing => self.commit(cluster),
            Stage::Failing(status) => {
                let (id, failure) = (self.id, Err(status.because("")));
                let decide =
                    async |ledger: &sheaf_catalog::Ledger| ledger.decide(id, failure).await;
                cluster
                    .catalog
                    .call(cluster.strays, decide)
                    .inspect(|outcome| self.announce(outcome));
            }
            Stage::Over => return None,
        }
        Some(())
    }

    fn after_confirming(&self, server: usize, scenario: &Scenario) -> Stage {
        if server + 1 < SERVERS {
            Stage::Confirming(server + 1)
        } else if self.lacking.is_empty() || scenario.is_flawed(InjectedBug::NoRewrite) {
            Stage::Committing
        } else {
            Stage::Writing
        }
    }

    fn open(&mut self, cluster: &mut Cluster<'_>) {
        let (id, purpose) = (self.id, Purpose::Save(self.number));
        let opened = cluster
            .catalog
            .call(cluster.strays, async |ledger| ledger.open(id, &file(), purpose, A_WHILE).await);
        match opened {
            Some(Ok(sheaf_catalog::Opened { holds, .. })) => {
                let inherited = holds.iter().filter(|_| self.inherits);
                self.manifest.extend(inherited.flat_map(|base| &base.root.parts));
                (self.base, self.stage) = (holds.last().map(|base| base.attempt), Stage::Writing);
            }
            Some(Err(failure)) => self.stage = Stage::Failing(failure.status),
            None => {}
        }
    }

    fn commit(&mut self, cluster: &mut Cluster<'_>) {
        let (id, number, name) = (self.id, self.number, file());
        let root = Root { parts: self.manifest.iter().copied().collect(), ..Root::default() };
        let new = KeptCheckpoint {
            number,
            attempt: id,
            size: 1,
            declared: 1,
            time: 0,
            report: Default::default(),
            root,
            arrays: Default::default(),
        };
        let (base, any_base) = (self.base, cluster.scenario.has(Bug::AnyBase));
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
        match cluster.catalog.call(cluster.strays, commit) {
            Some(outcome) => self.announce(&outcome),
            None if cluster.scenario.has(Bug::UnknownIsFailure) => {
                self.announce(&Err(Status::Unavailable.because("")));
            }
            None => {}
        }
    }

    fn announce(&mut self, outcome: &Outcome) {
        self.tell(outcome);
        self.stage = Stage::Over;
    }

    fn tell(&mut self, outcome: &Outcome) {
        self.told.insert(outcome.as_ref().err().map(|failure| failure.status));
    }

    fn give_up(&mut self, cluster: &mut Cluster<'_>) {
        if cluster.scenario.is_flawed(InjectedBug::RankGuesses) {
            return self.tell(&Err(Status::PeerLost.because("")));
        }
        let id = self.id;
        let asked = cluster.catalog.call(cluster.strays, async |ledger| {
            let fate = ledger.give_up(id, "").await.expect("the run is known");
            fate.outcome(id.call).expect("every call of a lost run has an outcome")
        });
        if let Some(outcome) = asked {
            *cluster.sight = outcome.is_ok().then_some(Sight::DoubterSucceeded);
            self.tell(&outcome);
        }
    }
}
