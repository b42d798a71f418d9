//! A shared file system with one client on each node, as unhelpful as its trait allows.
//!
//! - `tree` is the server, and `cache` what a client remembers of it.
//! - `client` makes calls. Each runs in the server's process, and so outlives its caller.
//!
//! The history checker follows the catalog's log as its entries become *durable*. So whoever is
//! told of an entry that a loss of power could still take has been told of something that never was.

mod cache;
mod client;
mod tree;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sheaf_catalog::Swap;
use sheaf_core::ByteRange;
use sheaf_core::folder::CATALOG_DIR;
use sheaf_format::folder::FolderLogEntry;
use sheaf_net::Host;

use self::cache::Cache;
pub use self::cache::Caching;
pub use self::client::{Client, LONGEST_DELAY};
pub use self::tree::{Inode, Node, ROOT, Tree};
use super::{Process, Site, World};
use crate::Promise;
use crate::check::FlatFiles;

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
    /// Syncs fail, and lose what they should have written.
    FailingSyncs,
    /// Open files can be neither read nor written, while the catalog works.
    FailingData,
}

/// How much room the file system has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Room {
    #[default]
    Plenty,
    /// So many bytes in all.
    Limited(u64),
    /// Whatever is freed is taken by others, though not before the catalog can use it.
    OnlyForCatalog,
}

#[derive(Default)]
pub struct Folder {
    pub tree: Mutex<Tree>,
    pub room: Mutex<Room>,
    pub flat_files: FlatFiles,
    /// How far each lane's dates are from the truth, in seconds.
    pub skews: Mutex<BTreeMap<usize, i64>>,
    caching: OnceLock<Caching>,
    server: OnceLock<Arc<Process>>,
    caches: Mutex<BTreeMap<Site, Cache>>,
    /// How often each machine has lost power. The file system's server counts under
    /// [`Site::Driver`].
    boots: Mutex<BTreeMap<Site, u32>>,
    /// How many entries of the catalog's log are durable, with none missing.
    durable_entries: Mutex<u64>,
}

impl Folder {
    pub fn caching(&self) -> Caching {
        self.caching.get().copied().unwrap_or_default()
    }

    pub fn durable_entries(&self) -> u64 {
        *self.durable_entries.lock()
    }

    pub(super) fn skew(&self, site: Site) -> i64 {
        let Site::Node { lane, .. } = site else { return 0 };
        self.skews.lock().get(&lane).copied().unwrap_or(0)
    }

    fn boot(&self, site: Site) -> u32 {
        self.boots.lock().get(&site).copied().unwrap_or(0)
    }

    /// The client at `site` forgets its cache, and the writes that it has not sent.
    pub(super) fn switch_off(&self, site: Site) {
        self.caches.lock().remove(&site);
        *self.boots.lock().entry(site).or_default() += 1;
    }

    fn durable_entry(&self, number: u64) -> Option<FolderLogEntry> {
        let tree = self.tree.lock();
        let file = &tree.nodes[tree.find_durable(&format!("{CATALOG_DIR}/{number:012}"))?].synced;
        FolderLogEntry::from_file(&file.read(ByteRange::new(0, file.length)).ok()?).ok()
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
        self.follow_log();
        self.folder.flat_files.after_blackout(self);
    }

    /// A world of its own that has this folder as a loss of power would leave it, and whether any
    /// entry of the log has survived that was not yet durable.
    pub fn after_power_cut(&self) -> (Arc<Self>, bool) {
        let copy =
            Self::new(crate::rng::SharedRng::new(self.rng.any()), self.cluster.clone(), None);
        let mut tree = self.folder.tree.lock().clone();
        tree.lose_power(&copy.rng);
        *copy.folder.tree.lock() = tree;
        copy.start_folder(Caching::default());
        copy.history.ignore_catalog(true);
        let has_later_entry = copy.folder.durable_entry(self.folder.durable_entries()).is_some();
        (copy, has_later_entry)
    }

    /// Shows the checks each entry that has become durable.
    fn follow_log(self: &Arc<Self>) {
        while let Some(entry) = self.folder.durable_entry(self.folder.durable_entries()) {
            *self.folder.durable_entries.lock() += 1;
            let write: Vec<_> = entry.writes.into_iter().map(|it| (it.key, it.value)).collect();
            if !write.is_empty() {
                self.records.apply(&Swap { expect: Vec::new(), write });
                self.history.observe(self, &self.snapshot(&self.server_host()));
            }
        }
    }

    /// Judges a link that has been made at `path`.
    fn check_link(&self, path: &str) {
        let number = path.strip_prefix(CATALOG_DIR).and_then(|name| name[1..].parse::<u64>().ok());
        if number.is_some_and(|number| number < self.folder.durable_entries()) {
            self.violate(Promise::SameOutcome, format!("{path} has been won twice"));
        }
    }

    fn server(&self) -> &Arc<Process> {
        self.folder.server.get().expect("the folder has been started")
    }

    fn server_host(self: &Arc<Self>) -> Host {
        let (world, process) = (self.clone(), self.server().clone());
        Host::new(Arc::new(super::machine::Simulated { world, process }))
    }
}
