//! What a coordinator asks of its job's tree of node leaders.

use futures::future::BoxFuture;
use sheaf_core::AttemptId;
use sheaf_core::message::job::TakeCensus;
use sheaf_core::plan::Census;

/// A request that another process renew an attempt. It is sent when it is awaited, and gives
/// whether the catalog answered that process.
pub type Proxy<'a> = BoxFuture<'a, bool>;

/// The job's tree, as far as the coordinator needs it.
pub trait JobTree: Sync {
    /// How much of each cell the ranks hold. Never ends if a node has been lost.
    fn census(&self, request: TakeCensus) -> BoxFuture<'_, Census>;

    /// Ends once every rank has answered, and so never if one has been lost.
    fn ping(&self) -> BoxFuture<'_, ()>;

    /// Whether the leaders have memory to relay bytes and to keep pages. Those of MPI-IO's jobs have
    /// memory only while they run tasks.
    fn has_memory_to_scatter(&self) -> bool;

    /// For each leader below the root, a request to renew `id`.
    fn renewers(&self, id: AttemptId) -> Vec<Proxy<'_>>;
}
