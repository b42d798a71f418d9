//! A storage target that does not answer. Every call on the bytes or the length of its files waits, and no call on a name.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sheaf_core::codec::scramble;

use super::tree::Inode;
use super::{Client, ClientFault};
use crate::Promise;
use crate::world::{Condition, World};

/// While this is imposed, the folder's [`StuckTarget`] is stuck.
pub const STUCK: Condition = Condition::FileSystem(None, ClientFault::StuckTarget);

/// One new file in so many is on the target.
const TARGETS: u64 = 8;
/// A save's two first looks at a description are side by side, and an expiry makes its own at the lengths.
const MOST_CALLS_ON_AN_OLD_FILE: u32 = 2;

pub struct StuckTarget {
    salt: u64,
    /// The files below this were there when it stopped.
    first_new: Inode,
    /// One of those in so many is on it.
    old_odds: u64,
    /// How many calls of each process are waiting for each of those.
    waiting: Mutex<BTreeMap<(String, Inode), u32>>,
}

impl StuckTarget {
    pub fn draw(world: &World) -> Self {
        Self {
            salt: world.rng.any(),
            first_new: world.folder.tree.lock().nodes.len(),
            old_odds: world.rng.pick(&[1, 2, TARGETS]),
            waiting: Mutex::default(),
        }
    }

    fn holds(&self, file: Inode) -> bool {
        let odds = if file < self.first_new { self.old_odds } else { TARGETS };
        scramble(self.salt ^ file as u64).is_multiple_of(odds)
    }
}

impl Client {
    /// Waits until the target of `file` answers.
    pub(super) async fn reach(&self, file: Inode) {
        let world = &self.world;
        let Some(target) = world.folder.stuck_target.get().filter(|it| it.holds(file)) else {
            return;
        };
        if !world.conditions.has(STUCK) || world.folder.tree.lock().nodes[file].is_dir {
            return;
        }
        if file < target.first_new {
            self.count_call_on_old(target, file);
        }
        world.conditions.until_lifted(STUCK).await;
    }

    /// As [`Self::reach`], for the file at `path`, if there is one.
    pub(super) async fn reach_path(&self, path: &str) {
        let file = self.world.folder.tree.lock().find(path);
        if let Some(file) = file {
            self.reach(file).await;
        }
    }

    /// Each call that waits keeps a thread, so a job must not add one with every save.
    fn count_call_on_old(&self, target: &StuckTarget, file: Inode) {
        let world = &self.world;
        world.count("stuck calls on old files");
        let mut waiting = target.waiting.lock();
        let calls = waiting.entry((self.process.name.clone(), file)).or_default();
        *calls += 1;
        if *calls > MOST_CALLS_ON_AN_OLD_FILE {
            let origin = world.folder.tree.lock().nodes[file].origin.clone();
            world.violate(Promise::Progress, format!("{calls} calls are waiting for {origin}"));
        }
    }
}
