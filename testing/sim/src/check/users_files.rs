//! The files that a person has put at `DIR/FILE`, which Sheaf must neither replace nor remove.
//!
//! One that Sheaf takes into `.sheaf` must come out again. A file system that cannot exchange two
//! names leaves one excuse: a rename onto the name was asked for straight after a look at it, and that
//! look found another file.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::folder::Stamp;

use super::flat::attempt_of;
use crate::Promise;
use crate::world::{Inode, Node, Process, ROOT, Tree, World};

#[derive(Default)]
pub struct UsersFiles(Mutex<State>);

#[derive(Default)]
struct State {
    /// The flat files whose names a person uses too.
    shared: BTreeSet<String>,
    /// The files whose bytes no checkpoint has.
    precious: BTreeSet<Inode>,
    /// Those that Sheaf has taken into its own directory, and has yet to give back.
    displaced: BTreeSet<Inode>,
    /// The last look of each process at one of those names.
    looks: BTreeMap<String, Look>,
}

#[derive(Clone)]
pub struct Look {
    path: String,
    found: Option<Stamp>,
    answered_at: Duration,
}

/// Whether another checkpoint has had all the bytes of `file`, as after a save that declares none.
fn is_saved_again(world: &World, tree: &Tree, file: Inode) -> bool {
    let own = &tree.nodes[file];
    let has_same_bytes = |other: &Node| {
        let is_same = |range| own.contents.read(range).ok() == other.contents.read(range).ok();
        let mut ranges = own.contents.written().chain(other.contents.written());
        own.contents.length == other.contents.length && ranges.all(is_same)
    };
    let is_other_checkpoint = |other: &&Node| {
        let attempt = attempt_of(other).filter(|attempt| Some(*attempt) != attempt_of(own));
        attempt.is_some_and(|attempt| world.history.commit_of(attempt).is_some())
    };
    tree.nodes.iter().filter(is_other_checkpoint).any(has_same_bytes)
}

impl UsersFiles {
    /// Notes that a person is about to do something to the flat file `name`.
    pub fn share(&self, name: &str) {
        self.0.lock().shared.insert(name.to_owned());
    }

    pub fn is_shared(&self, name: &str) -> bool {
        self.0.lock().shared.contains(name)
    }

    /// Notes that the person has taken all such files away.
    pub fn clear(&self) {
        *self.0.lock() = State::default();
    }

    pub fn treasure(&self, file: Inode) {
        self.0.lock().precious.insert(file);
    }

    pub fn is_precious(&self, file: Inode) -> bool {
        self.0.lock().precious.contains(&file)
    }

    /// Treasures `file` if it is an image of `name` that has expired.
    pub fn treasure_if_expired(&self, world: &World, name: &str, file: Inode) {
        let attempt = attempt_of(&world.folder.tree.lock().nodes[file]);
        let state_of = |attempt| world.history.commit_of(attempt).map(|(state, _)| state);
        let Some(own) = attempt.and_then(state_of) else { return };
        let oldest = world.history.kept(name).first().and_then(|image| state_of(image.attempt));
        if oldest.is_some_and(|oldest| oldest > own) {
            world.count("expired images put back");
            self.treasure(file);
        }
    }

    /// Notes what `process` has just been told about `path`.
    pub fn note_look(
        &self,
        world: &World,
        process: &Process,
        path: &str,
        told: &io::Result<Stamp>,
    ) {
        let is_answer = told.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::NotFound);
        if is_answer && world.is_watched(path) {
            let found = told.as_ref().ok().copied();
            let look = Look { path: path.to_owned(), found, answered_at: world.now() };
            self.0.lock().looks.insert(process.name.clone(), look);
        }
    }

    /// The look that `process` has had the answer to in this very instant.
    pub fn just_looked_at(&self, world: &World, process: &Process) -> Option<Look> {
        self.0.lock().looks.get(&process.name).filter(|it| it.answered_at == world.now()).cloned()
    }

    /// Notes that what had the name `path` has been moved to `name`.
    pub fn note_displaced(&self, world: &World, name: &(Inode, String), path: &str) {
        let tree = world.folder.tree.lock();
        let mut state = self.0.lock();
        let Some(file) = tree.at(name).filter(|file| state.precious.contains(file)) else { return };
        // An exchange of two names of one file has moved nothing.
        if state.shared.contains(path) && tree.find(path) != Some(file) {
            world.count("files of a person displaced");
            state.displaced.insert(file);
        }
    }

    /// Judges a change that Sheaf has made: each displaced file is still in a turn, or back in sight.
    pub fn check_displaced(&self, world: &World) {
        let tree = world.folder.tree.lock();
        let mut state = self.0.lock();
        if state.displaced.is_empty() {
            return;
        }
        let names = tree.walk(ROOT);
        let has_name = |file: Inode, fits: fn(&str) -> bool| {
            names.iter().any(|(path, inode)| *inode == file && fits(path))
        };
        let is_in_turn = |file: &Inode| has_name(*file, |path| path.contains("/displac"));
        let (in_turn, left): (BTreeSet<_>, _) =
            state.displaced.iter().copied().partition(is_in_turn);
        state.displaced = in_turn;
        drop(state);
        let is_lost = |file: &Inode| {
            !has_name(*file, |path| !path.contains(".sheaf/"))
                && !is_saved_again(world, &tree, *file)
        };
        if left.iter().any(is_lost) {
            world.violate(Promise::LookingOnly, "a person's own file was displaced, and destroyed");
        }
    }

    /// What would be lost without an excuse, by a rename onto `name` that has followed `look`.
    pub fn at_stake(
        &self,
        world: &World,
        name: &(Inode, String),
        path: &str,
        look: &Option<Look>,
    ) -> Option<String> {
        let tree = world.folder.tree.lock();
        let state = self.0.lock();
        let file = tree.at(name).filter(|file| state.precious.contains(file))?;
        let is_this = |found: Stamp| {
            found.inode == file as u64 && found.modified == tree.nodes[file].modified.into()
        };
        let is_excused = |look: &Look| {
            let found_another = look.path == path && look.found.is_some_and(|it| !is_this(it));
            found_another && !*world.folder.has_exchange.lock()
        };
        let is_lost = state.shared.contains(path)
            && !look.as_ref().is_some_and(is_excused)
            && !is_saved_again(world, &tree, file);
        is_lost.then(|| format!("DIR/{path} was a person's own file, and has been destroyed"))
    }
}
