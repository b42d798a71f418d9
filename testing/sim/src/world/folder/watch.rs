//! Showing the checks each change to a folder, and who has made it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, DESCRIPTION, DRAFTS, Description, Ticket, parse_checkpoint,
    parse_draft_dir, parse_object, work_dir_around,
};
use sheaf_core::{AttemptId, ByteRange, Checkpoint, RunId, timeouts};
use sheaf_format::Stored;
use sheaf_format::folder::from_file;

use super::LONGEST_DELAY;
use super::tree::{Inode, Name, ROOT, Tree};
use crate::Promise;
use crate::fault_log::Effect;
use crate::world::{Process, Site, World};

/// Who changes the folder.
#[derive(Clone)]
pub enum Actor {
    Job,
    Remover(Arc<Removal>),
    Person,
    PowerCut,
}

/// One `sheaf rm`.
pub struct Removal {
    /// The checkpoint that it goes back to, unless it removes the whole file.
    pub after: Option<Checkpoint>,
    /// The file's name.
    pub file: String,
    /// The number of the state that its file was in when it first changed anything in the folder.
    pub began_in: OnceLock<usize>,
}

impl Removal {
    /// Whether it may remove the checkpoint whose commit began `state`. It may be slow, try again, or
    /// have its calls land after it has ended, but must not touch what was committed after its look.
    pub fn reaches(&self, state: usize) -> bool {
        self.began_in.get().is_some_and(|began_in| state <= *began_in)
    }
}

/// The worst that people and disks have done to a directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    None,
    /// One of its objects has a wrong byte, which only reading that byte shows.
    Bytes,
    /// One of its objects is missing.
    Object,
    /// Its description is missing, or has a wrong byte.
    Description,
}

/// One directory in `FILE.sheaf`.
pub struct Directory {
    pub number: Checkpoint,
    pub attempt: AttemptId,
    pub is_durable: bool,
    pub damage: Damage,
    /// Whether it has been without one of its files since before the newest directory got its number.
    pub has_old_loss: bool,
}

/// What the checks remember of the folder's past.
#[derive(Default)]
pub struct Watch {
    files: Vec<String>,
    /// The processes that are not jobs', by name.
    actors: BTreeMap<String, Actor>,
    /// The change that each attempt has begun.
    changes: BTreeMap<AttemptId, Change>,
    /// When each checkpoint's directory got its number.
    numbered: BTreeMap<Inode, Duration>,
    /// The last change to each name.
    changed: BTreeMap<Name, Naming>,
}

/// What an attempt has done in its file's directory of work.
struct Change {
    work: String,
    /// The process that prepares it.
    process: String,
    site: Site,
    /// When it first had the turn.
    turn: Option<Duration>,
    /// When it was committed or aborted.
    decided: Option<Duration>,
    /// Whether another process has done something in its turn.
    is_interrupted: bool,
}

/// A change to a name.
#[derive(Clone, Copy)]
pub struct Naming {
    pub at: Duration,
    /// Whether the process that asked for it was dead by then, or may have been told that it failed.
    pub is_unawaited: bool,
}

impl Watch {
    pub(super) fn forget_directories(&mut self) {
        self.numbered.clear();
        self.changed.clear();
    }
}

/// The attempt whose directory was made at `path`.
fn attempt_at(path: &str) -> Option<AttemptId> {
    let name = path.rsplit('/').next()?.strip_prefix("save-")?;
    Some(Ticket::parse(name.split('@').next()?)?.attempt)
}

impl Tree {
    /// What purges have taken from `dir`, of the files that it needs and has not been given again.
    fn losses_in(&self, dir: Inode) -> Vec<(String, Duration)> {
        let mut lost = self.nodes[dir].purged.clone();
        if lost.is_empty() {
            return lost;
        }
        let described =
            self.child(dir, DESCRIPTION).and_then(|file| self.decode::<Description>(file));
        let is_needed = |name: &str| {
            let needs = |it: &Description| {
                parse_object(name).is_some_and(|object| it.objects.contains_key(&object))
            };
            described.as_ref().is_none_or(needs)
        };
        lost.retain(|(name, _)| is_needed(name) && self.child(dir, name).is_none());
        lost
    }

    fn decode<T: Stored>(&self, file: Inode) -> Option<T> {
        let contents = &self.nodes[file].contents;
        from_file(&contents.read(ByteRange::new(0, contents.length)).ok()?).ok()
    }

    fn damage_in(&self, dir: Inode) -> Damage {
        let of_name =
            |name: &str, other| if name == DESCRIPTION { Damage::Description } else { other };
        let lost = self.losses_in(dir).into_iter().map(|(name, _)| of_name(&name, Damage::Object));
        let rotted = self.walk(dir).into_iter().filter(|(_, file)| self.nodes[*file].is_rotted);
        let rotted = rotted.map(|(name, _)| of_name(&name, Damage::Bytes));
        lost.chain(rotted).max().unwrap_or(Damage::None)
    }

    /// The owners of the drafts that have a name for `file`.
    pub fn drafts_with(&self, file: Inode) -> Vec<RunId> {
        let names = self.walk(ROOT);
        let names = names.iter().filter(|(_, inode)| *inode == file);
        names.filter_map(|(path, _)| Some(path.split('/').find_map(parse_draft_dir)?.0)).collect()
    }

    /// The numbers in `FILE.sheaf`, the oldest first, each with its directory.
    pub fn checkpoints_of(&self, file: &str) -> Vec<(Checkpoint, Inode)> {
        let Some(dir) = self.find(&format!("{file}{CHECKPOINTS_SUFFIX}")) else { return vec![] };
        let named = self.list(dir).filter_map(|(name, it)| Some((parse_checkpoint(name)?, it)));
        Vec::from_iter(BTreeMap::from_iter(named))
    }
}

impl World {
    /// Has the checks follow the checkpoints of `file`.
    pub fn watch_file(&self, file: &str) {
        self.folder.watch.lock().files.push(file.to_owned());
    }

    pub fn is_watched(&self, file: &str) -> bool {
        self.folder.watch.lock().files.iter().any(|watched| watched == file)
    }

    /// Gives the name for a new process that is to carry out `removal`.
    pub fn name_remover(&self, removal: &Arc<Removal>) -> String {
        let actors = &mut self.folder.watch.lock().actors;
        let name = format!("rm{}", actors.len());
        actors.insert(name.clone(), Actor::Remover(removal.clone()));
        name
    }

    /// Judges a change that `process` has made to some names, each given with its path.
    pub(super) fn after_change(&self, process: &Process, names: &[(&Name, &str)]) {
        let since = self.now().saturating_sub(LONGEST_DELAY);
        let is_unawaited =
            process.death().is_some() || self.fault_log.has_fault_at(process.site, since);
        let naming = Naming { at: self.now(), is_unawaited };
        let changed = names.last().map(|(name, _)| ((*name).clone(), naming));
        self.folder.watch.lock().changed.extend(changed);
        let paths = &Vec::from_iter(names.iter().map(|(_, path)| *path))[..];
        let actor = self.folder.watch.lock().actors.get(&process.name).cloned();
        let actor = actor.unwrap_or(Actor::Job);
        if let Actor::Remover(removal) = &actor {
            removal.began_in.get_or_init(|| self.history.present_of(&removal.file));
        }
        paths.iter().take(1).for_each(|path| self.follow_changes(process, path));
        if let [from, to] = paths {
            self.follow_turns(process, from, to, &actor);
            self.follow_draft(to);
        }
        if paths.iter().any(|path| !path.starts_with(".sheaf/") && work_dir_around(path).is_none())
        {
            self.follow_checkpoints(&actor);
        }
        paths.iter().for_each(|path| self.folder.flat_files.changed(self, path, &actor));
    }

    /// Notes who prepares each change, and who else acts in its turn.
    fn follow_changes(&self, process: &Process, path: &str) {
        let changes = &mut self.folder.watch.lock().changes;
        if let Some(attempt) = attempt_at(path) {
            changes.entry(attempt).or_insert_with(|| Change {
                work: sheaf_fs::parent_dir(path).to_owned(),
                process: process.name.clone(),
                site: process.site,
                turn: None,
                decided: None,
                is_interrupted: false,
            });
        }
        let in_turn = path.split_once("/turn/").and_then(|(_, rest)| rest.split('/').next());
        let holder = in_turn.and_then(Ticket::parse).and_then(|it| changes.get_mut(&it.attempt));
        if let Some(holder) = holder {
            holder.is_interrupted |= holder.process != process.name;
        }
    }

    /// A save may get a conflict although the newest checkpoint has not changed only if it has had
    /// the turn for too long, and another save of its file or a `sheaf rm` was waiting.
    fn follow_turns(&self, process: &Process, from: &str, to: &str, actor: &Actor) {
        let changes = &mut self.folder.watch.lock().changes;
        let taker = from.strip_suffix("/turn").and_then(attempt_at);
        if let Some(taker) = taker.and_then(|attempt| changes.get_mut(&attempt)) {
            taker.turn.get_or_insert(self.now());
        }
        let Some(attempt) = attempt_at(from) else { return };
        changes.entry(attempt).and_modify(|change| change.decided = Some(self.now()));
        if !to.contains("/trash-") {
            return;
        }
        let aborted = &changes[&attempt];
        let waited_for = |since: Duration| {
            let is_rival = |(other, change): (&AttemptId, &Change)| {
                *other != attempt
                    && change.work == aborted.work
                    && change.process == process.name
                    && change.decided.is_none_or(|at| at >= since)
                    && (matches!(actor, Actor::Remover(_)) || self.history.is_save(*other))
            };
            self.now() >= since + timeouts::FOLDER_TURN && changes.iter().any(is_rival)
        };
        if aborted.turn.is_some_and(waited_for) {
            self.count("overtaken changes");
            self.history.overtaken(attempt);
        }
    }

    /// Notes that a purge has taken the file at `path` from a save that is under way.
    pub fn purged_under(&self, path: &str) {
        let attempt = attempt_at(sheaf_fs::parent_dir(path)).expect("it is in a save's directory");
        let site = self.folder.watch.lock().changes[&attempt].site;
        self.history.purged_under(attempt);
        self.fault_log.add(site, Effect::Purged, self.now(), Duration::ZERO);
    }

    /// Whether another process has acted in the turn of `attempt`, and so may have ended it early.
    pub fn is_interrupted(&self, attempt: AttemptId) -> bool {
        self.folder.watch.lock().changes.get(&attempt).is_some_and(|it| it.is_interrupted)
    }

    /// Shows the model the record of a draft, if one has just been given the name `path`.
    fn follow_draft(&self, path: &str) {
        let parts = Vec::from_iter(path.split('/'));
        let [.., DRAFTS, draft, "records", name] = parts[..] else { return };
        if name.starts_with("answer-") {
            return;
        }
        let record = {
            let tree = self.folder.tree.lock();
            let Some(inode) = tree.find(path) else { return };
            tree.decode(inode)
        };
        match parse_draft_dir(draft).zip(record) {
            Some(((draft, _), record)) => self.history.observe_draft(self, draft, record),
            None => self.violate(Promise::NoMixing, format!("DIR/{path} is no draft's record")),
        }
    }

    /// The last change that a job or a command made to the name at `path`.
    pub fn last_naming(&self, path: &str) -> Option<Naming> {
        let name = self.folder.tree.lock().name(path).ok()?;
        self.folder.watch.lock().changed.get(&name).copied()
    }

    /// Shows the model what `actor` has made of each file's directories.
    pub fn follow_checkpoints(&self, actor: &Actor) {
        let files = self.folder.watch.lock().files.clone();
        for file in files {
            match self.directories_of(&file) {
                Some(found) => self.history.observe_folder(self, &file, &found, actor),
                None => self.violate(Promise::SameOutcome, format!("no save has made {file}")),
            }
        }
    }

    fn directories_of(&self, file: &str) -> Option<Vec<Directory>> {
        let tree = self.folder.tree.lock();
        let numbered = &mut self.folder.watch.lock().numbered;
        let found = tree.checkpoints_of(file);
        let last_commit = found.iter().map(|(_, dir)| *numbered.entry(*dir).or_insert(self.now()));
        let last_commit = last_commit.max().unwrap_or_default();
        let describe = |&(number, dir): &(Checkpoint, Inode)| {
            let path = format!("{file}{CHECKPOINTS_SUFFIX}/{number}");
            let node = &tree.nodes[dir];
            let is_older = numbered[&dir] < last_commit;
            Some(Directory {
                number,
                attempt: attempt_at(&node.origin)?,
                is_durable: tree.find_durable(&path) == Some(dir),
                damage: tree.damage_in(dir),
                has_old_loss: is_older
                    && tree.losses_in(dir).iter().any(|(_, at)| *at < last_commit),
            })
        };
        found.iter().map(describe).collect()
    }
}
