//! What one client remembers of lookups and listings, and answers from for a while.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use super::tree::{Inode, Name, Tree};
use crate::world::World;

/// How the clients of a folder cache.
#[derive(Debug, Clone, Copy, Default)]
pub struct Caching {
    /// The longest that an answer is remembered.
    pub lifetime: Duration,
    /// Whether a client learns nothing from a change that fails, as when a name is taken.
    pub ignores_refusals: bool,
}

/// Answers, each with the time at which it is forgotten.
#[derive(Default)]
pub struct Cache {
    lookups: BTreeMap<Name, (Option<Inode>, Duration)>,
    listings: BTreeMap<Inode, (Listing, Duration)>,
}

pub type Listing = Vec<(String, Inode)>;

/// What `answers` remembers for `key`, or else `fresh`.
fn recall<K: Ord, T: Clone>(
    world: &World,
    answers: &mut BTreeMap<K, (T, Duration)>,
    key: K,
    fresh: T,
) -> T {
    let lifetime = world.folder.caching().lifetime;
    if let Some((old, _)) = answers.get(&key).filter(|(_, until)| *until > world.now()) {
        return old.clone();
    }
    if !lifetime.is_zero() {
        let lifetime = if world.rng.one_in(2) { lifetime } else { world.rng.time(lifetime) };
        answers.insert(key, (fresh.clone(), world.now() + lifetime));
    }
    fresh
}

impl Cache {
    pub fn look_up(&mut self, world: &World, tree: &Tree, path: &str) -> io::Result<Inode> {
        let (root, parts) = tree.start_of(path).ok_or(ErrorKind::NotFound)?;
        let found = parts.into_iter().try_fold(root, |dir, part| {
            recall(world, &mut self.lookups, (dir, part.to_owned()), tree.child(dir, part))
        });
        match (found, tree.find(path)) {
            (None, Some(_)) => world.count("stale absences"),
            (Some(_), None) if world.rng.one_in(2) => {
                self.forget(tree, path);
                return Err(ErrorKind::StaleNetworkFileHandle.into());
            }
            (Some(_), None) => world.count("stale names"),
            _ => {}
        }
        found.ok_or(ErrorKind::NotFound.into())
    }

    pub fn remembers_absence(&self, world: &World, name: &Name) -> bool {
        self.lookups.get(name).is_some_and(|(old, until)| old.is_none() && *until > world.now())
    }

    pub fn list(&mut self, world: &World, tree: &Tree, dir: &str) -> io::Result<Listing> {
        let inode = self.look_up(world, tree, dir)?;
        if !tree.nodes[inode].is_dir {
            return Err(ErrorKind::NotADirectory.into());
        }
        let fresh: Listing = tree.list(inode).map(|(name, it)| (name.to_owned(), it)).collect();
        let mut names = recall(world, &mut self.listings, inode, fresh.clone());
        if names != fresh {
            world.count("stale listings");
        }
        world.rng.shuffle(&mut names);
        Ok(names)
    }

    /// Forgets the path to `dir` and the names in it, and nothing else.
    pub fn refresh(&mut self, tree: &Tree, dir: &str) {
        self.forget(tree, dir);
        if let Some(inode) = tree.find(dir) {
            self.listings.remove(&inode);
            self.lookups.retain(|(parent, _), _| *parent != inode);
        }
    }

    /// Notes that this client has changed `name`. Its listing of that directory may stay as it was.
    pub fn note_change(&mut self, world: &World, name: &Name) {
        self.lookups.remove(name);
        if !world.folder.caching().ignores_refusals {
            self.listings.remove(&name.0);
        }
    }

    /// Forgets each step of `path`, so that the next lookup goes the way that the server has.
    pub fn forget(&mut self, tree: &Tree, path: &str) {
        let Some((root, parts)) = tree.start_of(path) else { return };
        parts.into_iter().try_fold(root, |dir, part| {
            self.lookups.remove(&(dir, part.to_owned()));
            tree.child(dir, part)
        });
    }
}
