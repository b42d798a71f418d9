//! What one client remembers of lookups and listings, and answers from for a while.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use sheaf_net::parent_dir;

use super::tree::{Inode, ROOT, Tree};
use crate::world::World;

/// How the clients of a folder cache.
#[derive(Debug, Clone, Copy, Default)]
pub struct Caching {
    /// The longest that an answer is remembered.
    pub lifetime: Duration,
    /// Whether a client learns nothing from a change that fails, as when a name is taken.
    pub ignores_refusals: bool,
}

/// Answers by path, each with the time at which it is forgotten.
#[derive(Default)]
pub struct Cache {
    lookups: BTreeMap<String, (Option<Inode>, Duration)>,
    listings: BTreeMap<String, (Vec<String>, Duration)>,
}

/// The path of each ancestor, and then `path` itself.
fn prefixes(path: &str) -> impl Iterator<Item = &str> {
    let ends = path.match_indices('/').map(|(end, _)| end).chain([path.len()]);
    ends.map(|end| &path[..end]).filter(|prefix| !prefix.is_empty())
}

/// What `answers` remembers for `path`, or else `fresh`.
fn recall<T: Clone + PartialEq>(
    world: &World,
    answers: &mut BTreeMap<String, (T, Duration)>,
    path: &str,
    fresh: T,
) -> T {
    let lifetime = world.folder.caching().lifetime;
    if let Some((old, _)) = answers.get(path).filter(|(_, until)| *until > world.now()) {
        return old.clone();
    }
    if !lifetime.is_zero() {
        let lifetime = if world.rng.one_in(2) { lifetime } else { world.rng.time(lifetime) };
        answers.insert(path.to_owned(), (fresh.clone(), world.now() + lifetime));
    }
    fresh
}

impl Cache {
    pub fn look_up(&mut self, world: &World, tree: &Tree, path: &str) -> io::Result<Inode> {
        let found = prefixes(path).try_fold(ROOT, |dir, prefix| {
            let name = prefix.rsplit('/').next().unwrap_or(prefix);
            recall(world, &mut self.lookups, prefix, tree.child(dir, name))
        });
        match (found, tree.find(path)) {
            (None, Some(_)) => world.count("stale absences"),
            (Some(_), None) if world.rng.one_in(2) => {
                self.forget(path);
                return Err(ErrorKind::StaleNetworkFileHandle.into());
            }
            (Some(_), None) => world.count("stale names"),
            _ => {}
        }
        found.ok_or(ErrorKind::NotFound.into())
    }

    pub fn list(&mut self, world: &World, tree: &Tree, dir: &str) -> io::Result<Vec<String>> {
        let inode = self.look_up(world, tree, dir)?;
        let fresh: Vec<_> = tree.list(inode).map(|(name, _)| name.to_owned()).collect();
        let mut names = recall(world, &mut self.listings, dir, fresh.clone());
        if names != fresh {
            world.count("stale listings");
        }
        world.rng.shuffle(&mut names);
        Ok(names)
    }

    /// Notes that this client has changed `path`. Its listing of that directory may stay as it was.
    pub fn note_change(&mut self, world: &World, path: &str) {
        self.forget(path);
        if !world.folder.caching().ignores_refusals {
            self.listings.remove(parent_dir(path));
        }
    }

    fn forget(&mut self, path: &str) {
        prefixes(path).for_each(|prefix| _ = self.lookups.remove(prefix));
    }
}
