//! Promises 2, 3, 4 and 7: what ranks are told, held against a model of each file.
//!
//! The model takes from the catalog only the *order* of commits. What each image must hold it works
//! out by itself, from what the ranks declared. A call's result must fit some state that its file
//! was in between the first rank's entry and this rank's return.

mod directories;
mod drafts;
mod known;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_catalog::Snapshot;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, Checkpoint, Outcome, Report, RunId, SheafError, Status};

use self::directories::Directories;
use self::drafts::Draft;
use self::known::KnownToJobs;
use crate::Promise;
use crate::fault_log::{Ended, Span};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Damage, World};

/// A committed checkpoint, as it must read.
#[derive(Clone)]
pub struct Image {
    pub attempt: AttemptId,
    pub file: File,
    pub number: Checkpoint,
    pub bytes: Vec<u8>,
    /// The name of its one array, if it has that.
    pub array: Option<&'static str>,
    /// Which bytes its own ranks declared.
    declared: Vec<bool>,
}

impl Image {
    fn new(call: &Call, number: Checkpoint, base: Option<&Arc<Self>>) -> Self {
        let (plan, size) = (&call.plan, call.plan.size as usize);
        let (mut bytes, mut declared) =
            (base.map_or(vec![], |b| b.bytes.clone()), vec![false; size]);
        if let Some(cell) = plan.fill() {
            bytes = cell.repeat(size / cell.len());
        }
        bytes.resize(size, 0);
        for range in plan.ranges() {
            bytes[range.indices()]
                .iter_mut()
                .zip(plan.content(range))
                .for_each(|(old, new)| *old = new);
            declared[range.indices()].fill(true);
        }
        let array = plan.array();
        Self { attempt: call.attempt, file: plan.file.clone(), number, bytes, array, declared }
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// What a wrong byte breaks: `promise`, unless no rank declared it.
    pub fn wrong_byte(&self, offset: usize, promise: Promise) -> (Promise, String) {
        let is_declared = self.declared.get(offset) == Some(&true);
        let promise = if is_declared { promise } else { Promise::NoCollateralDamage };
        (promise, format!("the byte at {offset} is wrong"))
    }

    /// The first offset at which a rank's `buffer` differs from this.
    fn mismatch(&self, plan: &Plan, rank: usize, buffer: &[u8]) -> Option<usize> {
        let offsets = plan.layout[rank].iter().flat_map(|range| range.indices());
        offsets.zip(buffer).find(|(at, byte)| self.bytes.get(*at) != Some(byte)).map(|(at, _)| at)
    }
}

/// A file between two commits.
#[derive(Clone, Default)]
struct State {
    kept: Vec<Arc<Image>>,
    expired: BTreeSet<Checkpoint>,
    /// Those of `expired` that were never committed, which a folder may still know: the description
    /// that said so was lost only during the next save.
    known_unused: BTreeSet<Checkpoint>,
    /// The file was a draft, and so cannot be made again.
    is_gone: bool,
}

impl State {
    fn find(&self, number: Option<Checkpoint>) -> Result<&Arc<Image>, Status> {
        if self.is_gone {
            return Err(Status::PeerLost);
        }
        let found = self.kept.iter().rfind(|image| number.is_none_or(|n| n == image.number));
        let has_expired = number.is_some_and(|number| self.expired.contains(&number));
        found.ok_or(if has_expired { Status::Expired } else { Status::NotCommitted })
    }

    fn push(&mut self, image: Image, keep: u32) {
        self.kept.push(Arc::new(image));
        let excess = self.kept.len().saturating_sub(keep as usize);
        self.expired.extend(self.kept.drain(..excess).map(|image| image.number));
    }

    fn attempts(&self) -> Vec<AttemptId> {
        self.kept.iter().map(|image| image.attempt).collect()
    }
}

/// One collective call.
pub struct Call {
    pub attempt: AttemptId,
    pub plan: Plan,
    pub span: Span,
    pub last_entry: Mutex<Duration>,
    /// The number of the state that its file was in when it began.
    first_state: usize,
    told: Mutex<Option<Result<Report, Status>>>,
    /// The images that some rank's read does not match.
    ruled_out: Mutex<BTreeSet<AttemptId>>,
}

impl Call {
    pub fn status(&self) -> Option<Result<(), Status>> {
        self.told.lock().clone().map(|told| told.map(drop))
    }
}

#[derive(Default)]
pub struct History(Mutex<Model>);

#[derive(Default)]
struct Model {
    /// Every state that each file has been in.
    files: BTreeMap<String, Vec<State>>,
    calls: BTreeMap<AttemptId, Arc<Call>>,
    drafts: BTreeMap<RunId, Draft>,
    committed: BTreeSet<AttemptId>,
    /// The index in the catalog's log of each commit.
    log_indexes: BTreeMap<AttemptId, u64>,
    /// When the catalog first said of a commit that it was durable.
    known_durable: BTreeMap<AttemptId, Duration>,
    /// The commands to go back that have not taken effect yet. Each may do so once.
    going_back: Vec<(String, Checkpoint)>,
    known_to_jobs: KnownToJobs,
    ignores_catalog: bool,
    folder: Directories,
}

type Verdict<T = ()> = Result<T, (Promise, String)>;

impl History {
    pub fn begin(&self, attempt: AttemptId, plan: Plan, span: Span) -> Arc<Call> {
        let Plan { verb, file, size, defect, .. } = &plan;
        tracing::info!("call {attempt} begins: {verb:?} {file:?}, {size} bytes, defect {defect:?}");
        tracing::debug!("its layout is {:?}", plan.layout);
        let mut model = self.0.lock();
        let (first_state, (last_entry, told, ruled_out)) =
            (model.present(&file.name), Default::default());
        let call = Arc::new(Call { attempt, plan, span, last_entry, first_state, told, ruled_out });
        model.calls.insert(attempt, call.clone());
        call
    }

    /// The checkpoints that a file has now, the oldest first.
    pub fn kept(&self, file: &str) -> Vec<Arc<Image>> {
        let model = self.0.lock();
        model.files.get(file).and_then(|states| states.last()).map_or(vec![], |s| s.kept.clone())
    }

    /// Has the model ignore the catalog and go by what ranks are told, or heed the catalog again.
    pub fn ignore_catalog(&self, ignores_catalog: bool) {
        self.0.lock().ignores_catalog = ignores_catalog;
    }

    pub fn ignores_catalog(&self) -> bool {
        self.0.lock().ignores_catalog
    }

    /// Notes a removal that the model could not see.
    pub fn removed(&self, world: &World, file: &File) {
        world.count("removed files");
        self.0.lock().files.entry(file.name.clone()).or_default().push(State::default());
    }

    /// Notes that a command has begun to take `file` back to checkpoint `number`.
    pub fn may_go_back(&self, file: &File, number: Checkpoint) {
        self.0.lock().going_back.push((file.name.clone(), number));
    }

    /// Notes that `file` has gone back to checkpoint `number`, which the model could not see.
    pub fn went_back(&self, world: &World, file: &File, number: Checkpoint) {
        world.count("files gone back");
        let mut model = self.0.lock();
        let states = model.files.get_mut(&file.name).expect("it has a checkpoint");
        let mut next = states.last().expect("a file starts with a state").clone();
        next.kept.retain(|image| image.number <= number);
        states.push(next);
    }

    /// The catalog must have exactly the checkpoints that ranks were told of.
    pub fn require_reported(&self, world: &World, snapshot: &Snapshot) {
        for (name, states) in &self.0.lock().files {
            let record = snapshot.files.iter().find(|(other, _)| other.as_str() == name);
            let kept =
                record.iter().flat_map(|(_, file)| &file.checkpoints).map(|kept| kept.attempt);
            let (found, due): (Vec<_>, _) = (kept.collect(), states.last().map(State::attempts));
            if Some(&found) != due.as_ref() {
                world.violate(Promise::Recoverable, format!("{name} has {found:?}, not {due:?}"));
            }
        }
    }

    /// Follows one change to the catalog.
    pub fn observe(&self, world: &World, snapshot: &Snapshot) {
        let mut model = self.0.lock();
        let names: Vec<_> =
            model.files.keys().filter(|_| !model.ignores_catalog).cloned().collect();
        for name in names {
            let record = snapshot.files.iter().find(|(other, _)| other.as_str() == name);
            let kept = record.map_or(&[][..], |(_, file)| &file.checkpoints);
            if let Err((promise, description)) = model.follow(world, &name, kept) {
                world.violate(promise, description);
            }
        }
        snapshot.open.iter().for_each(|open| model.notice_draft(open));
        model.notice_copies(snapshot, world.now());
    }

    /// Since when the catalog alone can tell a rank that `attempt` has saved its checkpoint.
    pub fn known_durable_at(&self, attempt: AttemptId) -> Option<Duration> {
        self.0.lock().known_durable.get(&attempt).copied()
    }

    /// Judges what one rank got from a call.
    pub fn returned(
        &self,
        world: &World,
        call: &Call,
        rank: usize,
        outcome: &Outcome,
        buffer: &[u8],
    ) {
        let (mut model, told) = (self.0.lock(), outcome.clone().map_err(|error| error.status));
        if model.ignores_catalog && told.is_ok() && call.status().is_none() {
            model.commit_reported(world, call);
        }
        if call.status().is_none() {
            model.known_to_jobs.note(call, &told);
        }
        let first = call.told.lock().get_or_insert(told.clone()).clone();
        let verdict = match (outcome, call.plan.verb) {
            _ if first != told => {
                Err((Promise::SameOutcome, format!("{outcome:?}, but another rank got {first:?}")))
            }
            (Err(error), _) => model.judge_error(world, call, error),
            (Ok(report), Verb::Load(number)) => {
                model.folder.note_read(call, report.saved_by);
                model.judge_read(call, number, report, rank, buffer)
            }
            (Ok(_), _) if !model.folder.counts(call.attempt) => {
                Err((Promise::Durable, "it succeeded, and its commit is not durable".into()))
            }
            (Ok(_), _) if model.committed.contains(&call.attempt) => Ok(()),
            (Ok(_), _) => Err((Promise::Durable, "it succeeded, and is not committed".into())),
        };
        if let Err((promise, description)) = verdict {
            world.violate(promise, format!("rank {rank} in call {}: {description}", call.attempt));
        }
        match told {
            Ok(report) => count_recoveries(world, &report),
            Err(status) => world.count(format!("status {status:?}")),
        }
    }
}

/// Judges a call that returns now, and whose last caller `entered` then.
pub fn check_promptness(world: &World, span: Span, entered: Duration, ending: Ended) {
    let now = world.now();
    let deadline = world.fault_log.deadline(span, entered, ending, now);
    let paused = world.executor.running().filter(|process| process.was_paused());
    let has_just_woken = |deadline| {
        paused.as_ref().is_some_and(|it| world.fault_log.has_slept_through(it.site, deadline, now))
    };
    if let Some(deadline) =
        deadline.filter(|deadline| now > *deadline && !has_just_woken(*deadline))
    {
        let cause = if world.fault_log.is_late_for_crawling_aggregator(entered, deadline, now) {
            ", with no aggregator but one that crawls"
        } else if world.fault_log.is_late_for_death_before_refusal(span, ending, deadline, now) {
            ", after its leader died just before the refusal"
        } else if world.fault_log.is_late_for_failing_folder(span, ending, deadline, now) {
            ", since the folder kept failing to record its refusal"
        } else if world.fault_log.is_late_for_room_that_a_draft_cannot_use(entered, ending, now) {
            ", after a wait for room for a draft that had changed"
        } else if world.fault_log.is_late_for_long_pause(span, ending, deadline, now) {
            ", since its refusal followed a long pause"
        } else {
            ""
        };
        let description = format!(
            "a call took {:?}, {:?} too long{cause}",
            now.saturating_sub(entered),
            now.saturating_sub(deadline)
        );
        world.violate(Promise::Progress, description);
    }
}

fn excuse(world: &World, error: &SheafError, span: Span) -> Verdict {
    match world.fault_log.excuse(error.status, span) {
        true => Ok(()),
        false => Err((Promise::Progress, format!("nothing excuses {error:?}"))),
    }
}

fn count_recoveries(world: &World, report: &Report) {
    let recoveries = [(1, "status Ok"), (report.revoked, "revoked"), (report.rebuilt, "rebuilt")];
    recoveries.iter().filter(|(count, _)| *count > 0).for_each(|(_, name)| world.count(*name));
}

impl Model {
    /// The number of the state that a file is in.
    fn present(&mut self, name: &str) -> usize {
        self.files.entry(name.to_owned()).or_insert_with(|| vec![State::default()]).len() - 1
    }

    fn notice_copies(&mut self, snapshot: &Snapshot, now: Duration) {
        for &attempt in &self.committed {
            let index = *self.log_indexes.entry(attempt).or_insert(snapshot.head.position.index);
            if index <= snapshot.head.copied {
                self.known_durable.entry(attempt).or_insert(now);
            }
        }
    }

    fn follow(&mut self, world: &World, name: &str, kept: &[KeptCheckpoint]) -> Verdict {
        let attempts: Vec<_> = kept.iter().map(|kept| kept.attempt).collect();
        let current = self.files[name].last().expect("a file starts with a state");
        if current.attempts() == attempts {
            return Ok(());
        }
        let mut next = current.clone();
        match attempts.last() {
            Some(_) if next.is_gone => return Err((Promise::NoMixing, format!("{name} is back"))),
            Some(_) if next.attempts().starts_with(&attempts) => {
                next.kept.truncate(attempts.len());
                self.use_going_back(name, next.kept[attempts.len() - 1].number)?;
                world.count("files gone back");
            }
            Some(newest) => {
                let image = self.commit(name, &next, *newest)?;
                // In a folder this is a draft, which keeps only its newest.
                next.push(
                    image,
                    if world.cluster.folder.is_some() { 1 } else { world.cluster.keep },
                );
            }
            None => {
                let is_gone = next.kept[0].file.key().draft_owner().is_some();
                world.count(if is_gone { "removed drafts" } else { "removed files" });
                next = State { is_gone, ..State::default() };
            }
        }
        let is_as_recorded = |(image, kept): (&Arc<Image>, &KeptCheckpoint)| {
            (image.number, image.file.size(image.size())) == (kept.number, kept.size)
        };
        if next.attempts() != attempts || !next.kept.iter().zip(kept).all(is_as_recorded) {
            return Err((Promise::NoMixing, format!("{name} keeps the wrong checkpoints")));
        }
        tracing::info!("{name} now has {:?}", kept.iter().map(|k| k.number.0).collect::<Vec<_>>());
        self.files.entry(name.to_owned()).or_default().push(next);
        Ok(())
    }

    /// Fails unless a command is still to take the file `name` back to checkpoint `number`.
    fn use_going_back(&mut self, name: &str, number: Checkpoint) -> Verdict {
        let asked = self.going_back.iter().position(|(file, to)| file == name && *to == number);
        let unasked = || (Promise::NoMixing, format!("{name} has gone back to {number} unasked"));
        self.going_back.remove(asked.ok_or_else(unasked)?);
        Ok(())
    }

    /// Adds a save that a rank has seen succeed to the model, without asking the catalog.
    fn commit_reported(&mut self, world: &World, call: &Call) {
        let (name, Verb::Save { .. }) = (&call.plan.file.name, call.plan.verb) else { return };
        let mut next = self.files[name].last().expect("a file starts with a state").clone();
        match self.commit(name, &next, call.attempt) {
            Ok(image) => next.push(image, world.cluster.keep),
            Err((promise, description)) => world.violate(promise, description),
        }
        self.files.entry(name.clone()).or_default().push(next);
    }

    /// The image that `attempt` adds to the file `name`, which is in `state`.
    fn commit(&mut self, name: &str, state: &State, attempt: AttemptId) -> Verdict<Image> {
        let newest = self.folder.parent(attempt.run, name, state);
        let newest = newest.as_ref();
        self.known_to_jobs.note_commit(attempt, newest);
        if self.drafts.contains_key(&attempt.run) {
            return self.commit_draft(name, state, attempt);
        }
        let wrong = |why| Err((Promise::SameOutcome, format!("{attempt} is committed, {why}")));
        let Some(call) = self.calls.get(&attempt) else { return wrong("and was never made") };
        let Verb::Save { number, inherit } = call.plan.verb else { return wrong("and is a read") };
        if call.status().is_some() || call.plan.defect.is_some() {
            return wrong("although it failed, or should have");
        }
        if !self.committed.insert(attempt) || newest.is_some_and(|old| old.number >= number) {
            return wrong("out of order");
        }
        if self.known_to_jobs.forbids(call, newest) {
            let why = format!("{attempt} inherits from before what its job last saved or read");
            return Err((Promise::NoCollateralDamage, why));
        }
        Ok(Image::new(call, number, newest.filter(|_| inherit)))
    }

    fn states_during(&self, call: &Call) -> &[State] {
        &self.files[&call.plan.file.name][call.first_state..]
    }

    fn judge_read(
        &self,
        call: &Call,
        number: Option<Checkpoint>,
        report: &Report,
        rank: usize,
        buffer: &[u8],
    ) -> Verdict {
        let mut ruled_out = call.ruled_out.lock();
        let is_reported = |image: &&Arc<Image>| {
            (image.number, image.file.size(image.size())) == (report.checkpoint, report.file_size)
        };
        let states = self.states_during(call).iter();
        let states = states.map(|state| self.folder.or_elsewhere(&call.plan.file.name, state));
        let images = states.filter_map(|state| state.find(number).ok());
        let images = images.filter(|image| self.folder.counts(image.attempt));
        let mut verdict = Err((Promise::NoMixing, format!("it cannot have been {report:?}")));
        for image in images.filter(is_reported) {
            let Some(offset) = image.mismatch(&call.plan, rank, buffer) else {
                verdict = if ruled_out.contains(&image.attempt) { verdict } else { Ok(()) };
                continue;
            };
            ruled_out.insert(image.attempt);
            verdict = verdict.map_err(|_| image.wrong_byte(offset, Promise::NoMixing));
        }
        verdict
    }

    fn judge_error(&self, world: &World, call: &Call, error: &SheafError) -> Verdict {
        if self.committed.contains(&call.attempt) && !self.was_discarded(world, call, error) {
            return Err((Promise::SameOutcome, format!("{error:?}, but it is committed")));
        }
        let is_interrupted = world.fault_log.excuse_by_rollback(error, call.span);
        let follows = match world.cluster.folder {
            Some(_) => self.follows_in_folder(call, error.status),
            None => self.follows_from_request(call, error.status),
        };
        let is_in_the_way = error.status == Status::Conflict
            && error.message.contains("sheaf import")
            && world.folder.users_files.is_shared(&call.plan.file.name);
        let has_gone_back = error.status == Status::Conflict
            && self.states_during(call).iter().any(|state| {
                let base = self.folder.parent(call.attempt.run, &call.plan.file.name, state);
                let is_lost = |attempt| self.folder.damage(attempt) == Damage::Description;
                let is_hidden = |base: &Image| self.known_to_jobs.is_hidden(call, base, is_lost);
                self.known_to_jobs.forbids(call, base.as_ref())
                    || (error.message.contains("gone back")
                        && base.as_deref().is_some_and(is_hidden))
            });
        if is_interrupted || follows || is_in_the_way || has_gone_back {
            Ok(())
        } else {
            excuse(world, error, call.span)
        }
    }

    /// Whether what a call asked for could fail with `status` if nothing else were wrong.
    fn follows_from_request(&self, call: &Call, status: Status) -> bool {
        let (plan, states) = (&call.plan, self.states_during(call));
        match (plan.verb, status) {
            (_, Status::PeerLost) => states.iter().any(|state| state.is_gone),
            (Verb::Save { .. }, Status::Invalid) => plan.defect.is_some(),
            (Verb::Save { number, .. }, Status::Conflict) => {
                states.len() > 1 || states[0].find(None).is_ok_and(|newest| newest.number >= number)
            }
            (Verb::Save { .. }, _) => false,
            (Verb::Load(number), _) => states.iter().any(|state| match state.find(number) {
                Ok(image) => {
                    status == Status::Invalid && plan.ranges().any(|r| r.end > image.size())
                }
                Err(deserved) => status == deserved,
            }),
        }
    }
}
