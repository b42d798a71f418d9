//! `DIR/FILE`, as a program that knows nothing of Sheaf would find it at any moment.
//!
//! It is one whole committed checkpoint. It is at least the last that any rank saw succeed, and it
//! never goes back to an older one. It is missing only while a `sheaf rm` is unfinished, or after one.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::folder::{DATA_DIR, parse_attempt};
use sheaf_core::{AttemptId, ByteRange};

use super::history::Image;
use crate::Promise;
use crate::world::{Inode, Node, Tree, World};

#[derive(Default)]
pub struct FlatFiles(Mutex<BTreeMap<String, Watched>>);

/// One flat file. Checkpoints are known by the number of the model's state that they began.
#[derive(Default)]
struct Watched {
    /// The newest checkpoint that has had the file's name.
    published: usize,
    /// The newest checkpoint that any rank has seen succeed.
    succeeded: usize,
    /// Removals that have begun and have not succeeded. Their calls may land at any time.
    unfinished_removals: usize,
    /// The file's state when a removal last succeeded.
    removed: usize,
}

type Verdict<T = ()> = Result<T, (Promise, String)>;

/// The checkpoint that `node` is, which it must match in every byte.
fn identify(world: &World, name: &str, node: &Node) -> Verdict<usize> {
    let dir = node.origin.strip_prefix(DATA_DIR).and_then(|rest| rest.split('/').nth(1));
    let commit = dir.and_then(parse_attempt).and_then(|it| world.history.commit_of(name, it));
    let uncommitted = || (Promise::SameOutcome, format!("is {}, and not committed", node.origin));
    let (state, image) = commit.ok_or_else(uncommitted)?;
    compare(node, &image).map(|()| state)
}

fn compare(Node { contents, .. }: &Node, image: &Arc<Image>) -> Verdict {
    let extents = image.file.extents(image.size());
    let is_within =
        |range: ByteRange| extents.within(range).map(|it| it.len()).sum::<u64>() == range.len();
    if contents.length != image.file.size(image.size()) || !contents.written().all(is_within) {
        return Err((
            Promise::NoCollateralDamage,
            "has the wrong length, or bytes in a hole".into(),
        ));
    }
    let bytes = extents.iter().flat_map(|range| contents.read(range).unwrap_or_default());
    let wrong = bytes.zip(&image.bytes).position(|(found, due)| found != *due);
    wrong.map_or(Ok(()), |offset| Err(image.wrong_byte(offset, Promise::NoMixing)))
}

impl Watched {
    /// Judges the file as `tree` has it, and gives its checkpoint.
    fn judge(
        &self,
        world: &World,
        tree: &Tree,
        name: &str,
        least: usize,
    ) -> Verdict<Option<usize>> {
        let Some(inode) = tree.find(name) else {
            let may_be_missing = self.unfinished_removals > 0 || self.removed >= least;
            return may_be_missing.then_some(None).ok_or((Promise::Durable, "is missing".into()));
        };
        match identify(world, name, &tree.nodes[inode])? {
            state if state >= least => Ok(Some(state)),
            _ if least == self.succeeded && least > self.published => {
                Err((Promise::Durable, "is older than a checkpoint that has succeeded".into()))
            }
            _ => Err((Promise::NoMixing, "has gone back to an older checkpoint".into())),
        }
    }
}

impl FlatFiles {
    pub fn watch(&self, name: &str) {
        self.0.lock().entry(name.to_owned()).or_default();
    }

    fn update(&self, name: &str, change: impl FnOnce(&mut Watched)) {
        self.0.lock().get_mut(name).map(change);
    }

    pub fn removal_begins(&self, name: &str) {
        self.update(name, |file| file.unfinished_removals += 1);
    }

    /// Notes that a removal has succeeded, and has left the model's file in `state`.
    pub fn removal_is_over(&self, name: &str, state: usize) {
        self.update(name, |file| {
            (file.unfinished_removals, file.removed) = (file.unfinished_removals - 1, state);
        });
    }

    /// Judges whatever has the name `path`, if that is a flat file's.
    pub fn check_name(&self, world: &World, path: &str) {
        self.update(path, |file| {
            let least = file.published.max(file.succeeded);
            match file.judge(world, &world.folder.tree.lock(), path, least) {
                Ok(state) => file.published = state.unwrap_or(file.published),
                Err((promise, description)) => {
                    world.violate(promise, format!("DIR/{path} {description}"))
                }
            }
        });
    }

    /// Judges a flat file that has just been written to, if `inode` is one.
    pub fn check_edit(&self, world: &World, inode: Inode) {
        let is_it = |name: &&String| world.folder.tree.lock().find(name) == Some(inode);
        let name = self.0.lock().keys().find(is_it).cloned();
        if let Some(name) = name {
            world.count("late writes to a published file");
            self.check_name(world, &name);
        }
    }

    /// Judges a file whose save a rank has just seen succeed, as it is and after a loss of power.
    pub fn check_success(&self, world: &World, name: &str, attempt: AttemptId, after_cut: &Tree) {
        let Some((state, _)) = world.history.commit_of(name, attempt) else { return };
        self.update(name, |file| file.succeeded = file.succeeded.max(state));
        self.check_name(world, name);
        self.update(name, |file| {
            if let Err((_, description)) = file.judge(world, after_cut, name, state) {
                world.violate(
                    Promise::Durable,
                    format!("after a power cut, DIR/{name} {description}"),
                );
            }
        });
    }

    /// A rename that nobody has been told of may have been lost.
    pub fn after_blackout(&self, world: &World) {
        let names: Vec<_> = self.0.lock().keys().cloned().collect();
        for name in names {
            self.update(&name, |file| file.published = 0);
            self.check_name(world, &name);
        }
    }

    /// Once all is quiet and the file has been read, it is the newest checkpoint, if there is one.
    pub fn check_settled(&self, world: &World, name: &str) {
        match world
            .history
            .kept(name)
            .last()
            .and_then(|it| world.history.commit_of(name, it.attempt))
        {
            Some((state, _)) => self.update(name, |file| file.succeeded = state),
            None if world.folder.tree.lock().find(name).is_some() => {
                world.violate(Promise::Healing, format!("DIR/{name} has outlived its removal"));
            }
            None => {}
        }
        self.check_name(world, name);
    }
}
