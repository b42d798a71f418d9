//! A shared file system with one client on each node, as unhelpful as its trait allows.
//!
//! - `tree` is the server, and `cache` what a client remembers of it.
//! - `access` says who may do what, and `people` is what they do to a folder behind Sheaf's back.
//! - `client` makes calls. Each runs in the server's process, and so outlives its caller.
//!   `rights` has those that keep other users out.
//! - `lustre` is what that file system does otherwise, and `stuck` a storage target that has stopped.
//! - `watch` shows each change to the checks.

mod access;
mod cache;
mod client;
mod lustre;
mod people;
mod rights;
mod stuck;
#[cfg(test)]
mod tests;
mod tree;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

pub use self::access::{User, Writers};
use self::cache::Cache;
pub use self::cache::Caching;
use self::client::Dirty;
pub use self::client::{Client, LONGEST_DELAY};
pub use self::lustre::Lustre;
pub use self::people::Copying;
pub use self::stuck::{STUCK, StuckTarget};
pub use self::tree::{Inode, Node, ROOT, Tree, has_whole_block};
use self::watch::Watch;
pub use self::watch::{Actor, Damage, Directory, Removal};
use super::{Process, Site, World};
use crate::check::{FlatFiles, UsersFiles};
use crate::rng::SharedRng;

/// What a client has yet to write of one file, for each descriptor.
type Descriptors = Vec<Weak<Dirty>>;

/// What can be wrong with a client.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClientFault {
    /// No call reaches the server, and no reply comes back.
    Hung,
    /// Some calls take very long to reach the server.
    Delayed,
    /// Replies are lost, so some changes are sent again, and report what came of the second time.
    LostReplies,
    /// One call in so many fails. It may have been done, or be done later.
    Failing(usize),
    /// Syncs and closes fail. As on Lustre, the client then loses all that it had yet to write of
    /// that file, through any descriptor, and tells nobody else.
    FailingSyncs,
    /// Open files can be neither read nor written, while names and small files work.
    FailingData,
    /// The files on the folder's [`StuckTarget`] do not answer.
    StuckTarget,
}

/// What goes wrong with one call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mishap {
    /// It gets `ESTALE`, and is not done.
    Stale,
    /// It is done, and gets `ESTALE`.
    DoneAndStale,
    /// It is sent again, and reports what came of the second time.
    SentTwice,
}

/// How much room the file system has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Room {
    #[default]
    Plenty,
    /// So many bytes in all.
    Limited(u64),
    /// Whatever is freed is taken by others, though not before the record of a run can use it.
    OnlyForRecords,
    /// As that, but writes succeed, and only a sync or a close says so, as with a quota on NFS.
    OverQuota,
}

#[derive(Default)]
pub struct Folder {
    pub tree: Mutex<Tree>,
    pub room: Mutex<Room>,
    /// What happens to the next call, or to the next change if only a change can suffer it.
    pub mishap: Mutex<Option<Mishap>>,
    pub flat_files: FlatFiles,
    pub users_files: UsersFiles,
    /// How far each lane's dates are from the truth, in seconds.
    pub skews: Mutex<BTreeMap<usize, i64>>,
    /// Who runs the processes of each site, where that is not the folder's owner.
    pub users: Mutex<BTreeMap<Site, User>>,
    /// How many more times a client may be evicted while it has several writers of one file.
    pub evictions: Mutex<u32>,
    /// Whether the file system can exchange two names.
    pub has_exchange: Mutex<bool>,
    /// Set if the file system is Lustre.
    pub lustre: OnceLock<Lustre>,
    /// Set once a storage target has stopped.
    pub stuck_target: OnceLock<StuckTarget>,
    /// The sites whose processes must not even try to write.
    pub onlookers: Mutex<BTreeSet<Site>>,
    /// The node on which the folder that `SHEAF_FROM` names is not mounted.
    pub without_from: OnceLock<Site>,
    /// The files that other programs have read, in order.
    pub read_by_others: Mutex<Vec<tree::Name>>,
    caching: OnceLock<Caching>,
    server: OnceLock<Arc<Process>>,
    dirty: Mutex<BTreeMap<(Site, Inode), Descriptors>>,
    caches: Mutex<BTreeMap<Site, Cache>>,
    /// How often each machine has lost power. The file system's server counts under
    /// [`Site::Driver`].
    boots: Mutex<BTreeMap<Site, u32>>,
    watch: Mutex<Watch>,
}

impl Folder {
    pub fn caching(&self) -> Caching {
        self.caching.get().copied().unwrap_or_default()
    }

    pub(super) fn skew(&self, site: Site) -> i64 {
        let Site::Node { lane, .. } = site else { return 0 };
        self.skews.lock().get(&lane).copied().unwrap_or(0)
    }

    pub fn has_lost_power(&self) -> bool {
        self.boot(Site::Driver) > 0
    }

    fn boot(&self, site: Site) -> u32 {
        self.boots.lock().get(&site).copied().unwrap_or(0)
    }

    /// The client at `site` forgets its cache, and the writes that it has not sent.
    pub(super) fn switch_off(&self, site: Site) {
        self.caches.lock().remove(&site);
        *self.boots.lock().entry(site).or_default() += 1;
    }
}

/// Gives the folder back to its owner when it is dropped.
pub struct Closed<'a>(&'a World);

impl Drop for Closed<'_> {
    fn drop(&mut self) {
        self.0.folder.tree.lock().hand_over(User::default(), Writers::Everyone);
    }
}

impl World {
    pub fn start_folder(self: &Arc<Self>, caching: Caching) {
        let server = self.launch("file server".into(), Site::Driver, |_| std::future::pending());
        self.folder.caching.get_or_init(|| caching);
        self.folder.server.get_or_init(|| server);
    }

    /// Cuts the power of the server, and of every client.
    pub fn black_out_folder(self: &Arc<Self>) {
        let clients: Vec<_> = self.folder.caches.lock().keys().copied().collect();
        let ranks = self.executor.living(|site| site != Site::Driver);
        clients
            .into_iter()
            .chain(ranks.iter().map(|it| it.site))
            .for_each(|it| self.switch_off(it));
        self.folder.switch_off(Site::Driver);
        self.folder.tree.lock().lose_power(&self.rng);
        self.follow_checkpoints(&Actor::PowerCut);
        self.folder.flat_files.all_changed(self, &Actor::PowerCut);
    }

    /// Makes the folder the one that `SHEAF_FROM` names, and gives the jobs an empty store.
    pub fn start_from_here(&self) {
        let mut tree = Tree::default();
        tree.start_from(&self.folder.tree.lock());
        *self.folder.tree.lock() = tree;
        self.folder.caches.lock().clear();
        self.folder.dirty.lock().clear();
        self.folder.watch.lock().forget_directories();
        self.history.start_from_here();
        self.folder.flat_files.all_changed(self, &Actor::Person);
    }

    /// Until the result is dropped, the jobs' user may not write the folder, or else may not replace
    /// the files in it, because it is sticky and they are another user's.
    pub fn close_folder(&self) -> Closed<'_> {
        let writers = self.rng.pick(&[Writers::Nobody, Writers::Sticky]);
        self.folder.tree.lock().hand_over(User(1), writers);
        Closed(self)
    }

    /// The folder as a loss of power would leave it now.
    pub fn after_power_cut(&self) -> Tree {
        let mut tree = self.folder.tree.lock().clone();
        tree.lose_power(&self.rng);
        tree
    }

    /// A world of its own, with this cluster and no faults, whose folder is `tree`.
    pub fn with_folder(&self, tree: Tree) -> Arc<Self> {
        let other = Self::new(SharedRng::new(self.rng.any()), self.cluster.clone(), None);
        *other.folder.tree.lock() = tree;
        other.start_folder(Caching::default());
        other
    }

    fn server(&self) -> &Arc<Process> {
        self.folder.server.get().expect("the folder has been started")
    }
}
