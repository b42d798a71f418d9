//! The model in a folder, where a file's checkpoints are the directories in `FILE.sheaf`.
//!
//! The model follows every change to those names, and asks of each whether whoever made it had the
//! right to. A rival may lose to a commit as soon as it can be seen, but a commit counts for its own
//! ranks and for readers only once it is *durable*. So success that is reported too early is caught
//! at once, and no power cut has to hit the right moment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{AttemptId, Checkpoint, RunId, Status, records};

use super::{Call, History, Image, Model, State, Verdict};
use crate::Promise;
use crate::pattern::Verb;
use crate::world::{Actor, Damage, Directory, Removal, World};

#[derive(Default)]
pub struct Directories {
    /// Every checkpoint that has had a directory.
    known: BTreeMap<AttemptId, Known>,
    /// The saves that another change has aborted, and had the right to.
    overtaken: BTreeSet<AttemptId>,
    /// The saves from whose directories a purge has taken a file.
    purged: BTreeSet<AttemptId>,
    /// The drafts that have had a name for a file when one of its bytes changed.
    pub(super) rotted_drafts: BTreeSet<RunId>,
    /// Every record of each draft.
    pub(super) drafts: BTreeMap<RunId, Vec<records::File>>,
    /// The files of the folder that `SHEAF_FROM` names.
    elsewhere: BTreeMap<String, State>,
    /// The checkpoint there that each job has last read.
    read_elsewhere: BTreeMap<(RunId, String), Arc<Image>>,
}

struct Known {
    image: Arc<Image>,
    /// The numbers that were committed before it.
    earlier: BTreeSet<Checkpoint>,
    /// See [`State::known_unused`].
    known_unused: BTreeSet<Checkpoint>,
    description_lost_at: Option<Duration>,
    /// The number of the state that its commit began.
    since: usize,
    has_been_durable: bool,
    /// The worst that it has had.
    damage: Damage,
    /// Whether it lacks a file now. A write that lands late can bring back a purged one.
    is_incomplete: bool,
}

impl History {
    /// Follows a change by `actor`, after which the file `name` has the directories `found`.
    pub fn observe_folder(&self, world: &World, name: &str, found: &[Directory], actor: &Actor) {
        let followed = self.0.lock().follow_directories(world, name, found, actor);
        if let Err((promise, description)) = followed {
            world.violate(promise, description);
        }
    }

    /// Notes that a rival has aborted the save of `attempt`, and was allowed to.
    pub fn overtaken(&self, attempt: AttemptId) {
        self.0.lock().folder.overtaken.insert(attempt);
    }

    /// Notes that a purge has taken a file that the save of `attempt` had in its directory.
    pub fn purged_under(&self, attempt: AttemptId) {
        self.0.lock().folder.purged.insert(attempt);
    }

    /// Notes that a byte has changed in one of the files of the draft of `owner`.
    pub fn draft_has_rotted(&self, owner: RunId) {
        self.0.lock().folder.rotted_drafts.insert(owner);
    }

    /// Whether `attempt` is a job's save, or the close of a draft.
    pub fn is_save(&self, attempt: AttemptId) -> bool {
        let model = self.0.lock();
        let saves = |call: &Arc<Call>| matches!(call.plan.verb, Verb::Save { .. });
        model.calls.get(&attempt).is_some_and(saves) || model.drafts.contains_key(&attempt.run)
    }

    /// The worst that has happened to the directory of `attempt`.
    pub fn damage(&self, attempt: AttemptId) -> Damage {
        self.0.lock().folder.damage(attempt)
    }

    /// Whether the directory of `attempt` lacks a file now, or has a wrong byte in its description.
    pub fn is_incomplete(&self, attempt: AttemptId) -> bool {
        self.0.lock().folder.known.get(&attempt).is_some_and(|known| known.is_incomplete)
    }

    /// The checkpoint that `attempt` committed, and the number of the state that began then.
    pub fn commit_of(&self, attempt: AttemptId) -> Option<(usize, Arc<Image>)> {
        let model = self.0.lock();
        model.folder.known.get(&attempt).map(|known| (known.since, known.image.clone()))
    }

    pub fn has_been_durable(&self, attempt: AttemptId) -> bool {
        self.0.lock().folder.counts(attempt)
    }

    /// The number of the state that the file `name` is in.
    pub fn present_of(&self, name: &str) -> usize {
        self.0.lock().present(name)
    }

    /// The checkpoints that a file has had in each state from number `since` on.
    pub fn kept_since(&self, name: &str, since: usize) -> Vec<Vec<Arc<Image>>> {
        let model = self.0.lock();
        let states = model.files[name][since..].iter();
        states.map(|state| model.folder.or_elsewhere(name, state).kept.clone()).collect()
    }

    /// The checkpoints that a file has had in the store in every state from number `since` on.
    pub fn kept_throughout(&self, name: &str, since: usize) -> Vec<Arc<Image>> {
        let states = &self.0.lock().files[name][since..];
        let stays =
            |it: &&Arc<Image>| states.iter().all(|state| state.attempts().contains(&it.attempt));
        states[0].kept.iter().filter(stays).cloned().collect()
    }

    /// Whether a file has been without a checkpoint in the store, in state `since` or later.
    pub fn was_ever_empty(&self, name: &str, since: usize) -> bool {
        self.0.lock().files[name][since..].iter().any(|state| state.kept.is_empty())
    }

    /// The checkpoints that a job would find now, which may be in `SHEAF_FROM`.
    pub fn readable(&self, name: &str) -> Vec<Arc<Image>> {
        let present = self.0.lock().present(name);
        self.kept_since(name, present).remove(0)
    }

    /// Notes that the folder has become the one that `SHEAF_FROM` names, and that the store is empty.
    pub fn start_from_here(&self) {
        let Model { files, folder, .. } = &mut *self.0.lock();
        for (name, states) in files {
            folder.elsewhere.insert(name.clone(), states.last().cloned().unwrap_or_default());
            states.push(State::default());
        }
    }
}

impl Directories {
    /// Whether a rank may be told of the commit of `attempt`. On servers that is any commit.
    pub(super) fn counts(&self, attempt: AttemptId) -> bool {
        self.known.get(&attempt).is_none_or(|known| known.has_been_durable)
    }

    pub(super) fn damage(&self, attempt: AttemptId) -> Damage {
        self.known.get(&attempt).map_or(Damage::None, |known| known.damage)
    }

    pub(super) fn is_overtaken(&self, attempt: AttemptId) -> bool {
        self.overtaken.contains(&attempt)
    }

    pub(super) fn is_purged(&self, attempt: AttemptId) -> bool {
        self.purged.contains(&attempt)
    }

    /// `state`, unless the file has no checkpoint in it and is read from `SHEAF_FROM`.
    pub(super) fn or_elsewhere<'a>(&'a self, name: &str, state: &'a State) -> &'a State {
        self.elsewhere.get(name).filter(|_| state.kept.is_empty()).unwrap_or(state)
    }

    /// The checkpoint that a save by `run` follows, when its file is in `state`.
    pub(super) fn parent(&self, run: RunId, name: &str, state: &State) -> Option<Arc<Image>> {
        let read = self.read_elsewhere.get(&(run, name.to_owned()));
        let newest_elsewhere = || self.elsewhere.get(name)?.kept.last();
        state.kept.last().or(read).or_else(newest_elsewhere).cloned()
    }

    /// Notes that `call` has read the checkpoint that was `saved_by` an attempt.
    pub(super) fn note_read(&mut self, call: &Call, saved_by: Option<AttemptId>) {
        let name = &call.plan.file.name;
        let Some(state) = self.elsewhere.get(name) else { return };
        if let Some(image) = state.kept.iter().find(|image| Some(image.attempt) == saved_by) {
            self.read_elsewhere.insert((call.attempt.run, name.clone()), image.clone());
        }
    }

    /// A checkpoint expires only under `keep` newer ones that are whole and durable.
    fn check_expiry(&self, gone: &Image, left: &[Directory], keep: u32) -> Verdict {
        // Damage that comes after a directory has been looked at cannot be known to the job.
        let was_whole = |newer: &&Directory| newer.number > gone.number && !newer.has_old_loss;
        let newer = left.iter().filter(was_whole).filter(|newer| self.counts(newer.attempt));
        if newer.count() >= keep as usize {
            return Ok(());
        }
        let has_damage = left.iter().any(|other| other.has_old_loss);
        let promise = if has_damage { Promise::DamageStays } else { Promise::Durable };
        Err((promise, "has expired too early".into()))
    }

    fn check_removal(&self, gone: &Image, left: &[Directory], removal: &Removal) -> Verdict {
        let is_in_order = |other: &Directory| match removal.after {
            Some(after) => gone.number > after && gone.number > other.number,
            None => gone.number < other.number,
        };
        if !removal.reaches(self.known[&gone.attempt].since) {
            return Err((Promise::Durable, "is removed by a command that began before it".into()));
        }
        if !left.iter().all(is_in_order) || (removal.after.is_some() && left.is_empty()) {
            return Err((Promise::NoMixing, "is removed out of order".into()));
        }
        Ok(())
    }
}

impl Model {
    fn follow_directories(
        &mut self,
        world: &World,
        name: &str,
        found: &[Directory],
        actor: &Actor,
    ) -> Verdict {
        let present = self.present(name);
        let current = self.files[name][present].clone();
        for directory in found {
            if !self.folder.known.contains_key(&directory.attempt) {
                self.commit_directory(name, &current, directory)?;
            }
            let known = self.folder.known.get_mut(&directory.attempt).expect("it has committed");
            known.has_been_durable |= directory.is_durable;
            known.is_incomplete = directory.damage >= Damage::Object;
            known.damage = known.damage.max(directory.damage);
            if known.damage == Damage::Description {
                known.description_lost_at.get_or_insert(world.now());
            }
        }
        let attempts = Vec::from_iter(found.iter().map(|directory| directory.attempt));
        if current.attempts() == attempts {
            return Ok(());
        }
        let is_back = |attempt: &AttemptId| {
            self.folder.known[attempt].since <= present && !current.attempts().contains(attempt)
        };
        if attempts.iter().any(is_back) && !matches!(actor, Actor::PowerCut) {
            return Err((Promise::NoMixing, format!("a removed checkpoint of {name} is back")));
        }
        for gone in current.kept.iter().filter(|image| !attempts.contains(&image.attempt)) {
            let allowed = match actor {
                Actor::Job => self.folder.check_expiry(gone, found, world.cluster.keep),
                Actor::Remover(removal) => self.folder.check_removal(gone, found, removal),
                Actor::Person | Actor::PowerCut => Ok(()),
            };
            let number = gone.number;
            allowed.map_err(|(promise, why)| (promise, format!("{name} {number} {why}")))?;
        }
        if found.is_empty() {
            world.count("removed files");
        }
        tracing::info!("{name} now has {:?}", Vec::from_iter(found.iter().map(|it| it.number.0)));
        let known = Vec::from_iter(attempts.iter().map(|attempt| &self.folder.known[attempt]));
        let kept = known.iter().map(|known| known.image.clone()).collect();
        let expired = known.last().map(|newest| newest.earlier.clone()).unwrap_or_default();
        let known_unused = known.last().map(|it| it.known_unused.clone()).unwrap_or_default();
        let next = State { kept, expired, known_unused, ..State::default() };
        self.files.entry(name.to_owned()).or_default().push(next);
        Ok(())
    }

    fn commit_directory(&mut self, name: &str, state: &State, new: &Directory) -> Verdict {
        let image = Arc::new(self.commit(name, state, new.attempt)?);
        if image.number != new.number {
            return Err((Promise::NoMixing, format!("{} has the wrong number", new.attempt)));
        }
        let mut earlier = state.expired.clone();
        let mut known_unused = state.known_unused.clone();
        if let Some(base) = state.kept.last() {
            earlier.insert(base.number);
            // Nobody knows any more what came before a description that is lost.
            if let Some(lost_at) = self.folder.known[&base.attempt].description_lost_at {
                let below = (1..base.number.0).map(Checkpoint);
                // But a save that had begun by then may have read it.
                if self.calls.get(&new.attempt).is_some_and(|call| call.span.call_began < lost_at) {
                    known_unused.extend(below.clone().filter(|number| !earlier.contains(number)));
                } else {
                    known_unused.clear();
                }
                earlier.extend(below);
            }
        }
        let since = self.files[name].len();
        let known = Known {
            image,
            earlier,
            known_unused,
            description_lost_at: None,
            since,
            has_been_durable: false,
            damage: Damage::None,
            is_incomplete: false,
        };
        self.folder.known.insert(new.attempt, known);
        Ok(())
    }

    /// Whether a call in a folder could fail with `status` if no process or client had a fault.
    pub(super) fn follows_in_folder(&self, call: &Call, status: Status) -> bool {
        let (plan, folder) = (&call.plan, &self.folder);
        if let Some(owner) = plan.file.key().draft_owner() {
            return self.follows_from_request(call, status)
                || (status == Status::Corrupt && self.drafts[&owner].has_damage(folder));
        }
        let states = self.states_during(call);
        let newest = |state: &State| state.kept.last().map(|image| image.attempt);
        let parents =
            || states.iter().filter_map(|it| folder.parent(call.attempt.run, &plan.file.name, it));
        match (plan.verb, status) {
            (Verb::Save { .. }, Status::Invalid) => plan.defect.is_some(),
            (Verb::Save { number, .. }, Status::Conflict) => {
                states.iter().any(|state| newest(state) != newest(&states[0]))
                    || parents().any(|parent| parent.number >= number)
                    || folder.is_overtaken(call.attempt)
            }
            (Verb::Save { inherit, .. }, Status::Corrupt) => {
                inherit && parents().any(|parent| folder.damage(parent.attempt) != Damage::None)
            }
            (Verb::Save { .. }, Status::Unavailable) => folder.is_purged(call.attempt),
            (Verb::Save { .. }, _) => false,
            (Verb::Load(number), _) => {
                let is_too_short = |image: &Image| plan.ranges().any(|it| it.end > image.size());
                self.read_may_fail(&plan.file.name, call.first_state, number, status, is_too_short)
            }
        }
    }

    /// Whether a read that began in state number `since` could fail with `status`.
    fn read_may_fail(
        &self,
        name: &str,
        since: usize,
        number: Option<Checkpoint>,
        status: Status,
        is_too_short: impl Fn(&Image) -> bool,
    ) -> bool {
        let states = self.files[name][since..].iter();
        let states = Vec::from_iter(states.map(|state| self.folder.or_elsewhere(name, state)));
        let deserves = |(index, state): (usize, &&State)| match (state.find(number), status) {
            (Ok(image), Status::Invalid) => is_too_short(image),
            (Ok(image), Status::Corrupt) => self.folder.damage(image.attempt) != Damage::None,
            // Nothing holds a checkpoint for its readers.
            (Ok(image), Status::Expired) => {
                states[index..].iter().any(|later| !later.attempts().contains(&image.attempt))
            }
            (Ok(_), _) => false,
            (Err(deserved), _) => {
                let is_unknown = |newest: &Arc<Image>| {
                    self.folder.damage(newest.attempt) == Damage::Description
                        && number < Some(newest.number)
                };
                let is_unused = number.is_some_and(|number| state.known_unused.contains(&number));
                status == deserved
                    || (status == Status::NotCommitted && is_unused)
                    || (status == Status::Expired && state.kept.last().is_some_and(is_unknown))
            }
        };
        states.iter().enumerate().any(deserves)
    }
}

impl History {
    /// Whether opening and reading the newest checkpoint, from state `since` on, could give `status`.
    pub fn open_may_fail(&self, name: &str, since: usize, status: Status) -> bool {
        self.0.lock().read_may_fail(name, since, None, status, |_| false)
    }
}
