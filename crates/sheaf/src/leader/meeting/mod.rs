//! Where the root leaves its address, and the other leaders find it.

mod catalog;
mod folder;

use async_trait::async_trait;
use sheaf_core::message::job::TreePosition;
use sheaf_core::{RunId, SheafError};
use sheaf_folder::JobFiles;
use sheaf_net::Host;

use self::catalog::InCatalog;
use self::folder::InFolder;
use super::state::Leader;

/// The meeting of `job` in the store that `host` was opened for.
pub(super) fn open(host: &Host, stripe: u64, job: &str) -> Box<dyn Meeting> {
    match JobFiles::of(host, stripe, job) {
        Some(files) => Box::new(InFolder::new(files)),
        None => Box::new(InCatalog::default()),
    }
}

/// One leader's part in bringing a job's leaders together.
#[async_trait]
pub(super) trait Meeting: Send + Sync {
    /// Fails if no leader could use the store. Every leader asks this first.
    async fn check_store(&self, leader: &Leader) -> Result<(), SheafError>;

    /// As the root, records a new run and leaves its address.
    async fn start_run(&self, root: &Leader, run: RunId) -> Result<(), SheafError>;

    /// Keeps the root's address there. Ends only with an error that other nodes may have met too.
    async fn stay_published(&self, root: &Leader, run: RunId) -> SheafError;

    /// Says that the root's address is needed no longer. This may be repeated.
    async fn withdraw(&self);

    /// As the root, fails if the run must not begin although its ranks have arrived.
    async fn check_run(&self, root: &Leader) -> Result<(), SheafError>;

    /// As any other leader, gets a position in the tree from the root.
    async fn join_tree(&self, leader: &Leader) -> Result<(RunId, TreePosition), SheafError>;

    /// How this node's settings differ from those of the root that has taken it, if that matters.
    fn disagreement(&self, _leader: &Leader) -> Option<SheafError> {
        None
    }

    /// What to add to a message that says that ranks have not arrived.
    fn advice(&self, leader: &Leader) -> String;
}
