//! How an aggregator inside a job reaches the node that it runs on: by direct calls, with no socket.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::listing::NodeLists;
use sheaf_core::memory::NoMemory;
use sheaf_core::message::aggregator::TaskResult;
use sheaf_core::message::job::{List, Listed, Node, Stale};
use sheaf_core::message::post::{Clearing, Pass};
use sheaf_core::message::rank::{RunStrand, StrandBytes};
use sheaf_core::message::share::{NotMoved, Share};
use sheaf_core::scatter::Marks;
use sheaf_core::strands::Crew;
use sheaf_core::{AttemptId, ObjectId, Rank};
use sheaf_net::Buffer;

use crate::post::Post;

/// Bytes of one pass of a scattered restart, which have reached the node of their ranks.
pub struct Coat {
    /// The pass.
    pub pass: Pass,
    /// The bytes.
    pub bytes: Bytes,
    /// What each rank takes, and from which position in those.
    pub ranks: BTreeMap<Rank, Marks<u32>>,
}

/// The leader in whose process an aggregator runs. A method that is named after a request answers
/// as that does over a link. Each may be dropped at any `await`. The caller has made room for the bytes.
///
/// A buffer that ranks may touch is passed by value, so that nothing here can reach it meanwhile.
#[async_trait]
pub trait LocalNode: Send + Sync {
    /// The start of the ranks' piece lists in a range.
    async fn list(&self, request: List) -> Result<Listed, Stale>;

    /// A buffer for a window of which the ranks hold this `share`.
    fn buffer(&self, length: usize, share: Option<&Share>) -> Result<Buffer, NoMemory>;

    /// Has the ranks copy their `share` to its places in `buffer`.
    async fn take(&self, share: Share, buffer: Buffer) -> Result<Buffer, NotMoved>;

    /// The reverse of [`Self::take`].
    async fn give(&self, share: Share, bytes: Bytes) -> Result<(), NotMoved>;

    /// Gives the ranks that have these `lists` their bytes of a [sheet](sheaf_core::sheets), which begins at the
    /// offset `start`.
    async fn deal(
        &self,
        attempt: AttemptId,
        lists: &NodeLists,
        start: u64,
        sheet: Bytes,
    ) -> Result<(), NotMoved>;

    /// A buffer of which the ranks are to copy so many `shared` bytes.
    fn slot(&self, length: usize, shared: usize) -> Result<Buffer, NoMemory>;

    /// Has the ranks take their bytes of the `coats`.
    async fn paint(&self, attempt: AttemptId, coats: Vec<Coat>) -> Result<(), NotMoved>;

    /// Has the ranks clear their pieces, and gives how many bytes that is.
    async fn clear(&self, attempt: AttemptId, clearing: Arc<Clearing>) -> Result<u64, NotMoved>;

    /// The node's ranks, in the call of `attempt`.
    fn crew(&self, attempt: AttemptId) -> Result<Crew, Stale>;

    /// Gives back the memory that this process is not using, because its ranks are about to.
    fn release_idle_memory(&self);

    /// Has `rank` move a strand.
    async fn run_strand(&self, rank: Rank, request: &RunStrand) -> TaskResult;

    /// How many bytes `rank` has moved of the strand `id`.
    async fn strand_progress(&self, rank: Rank, id: ObjectId) -> StrandBytes;

    /// Ends once every rank of the node has answered.
    async fn ping_ranks(&self) -> Result<(), Stale>;

    /// Waits until the node has memory for one more aggregator with large tasks, of those that share its
    /// limit. That memory is reserved until the result is dropped.
    async fn wait_for_memory(&self) -> Box<dyn Send + Sync>;
}

/// The node that an aggregator runs on.
#[derive(Clone, Default)]
pub struct HomeNode {
    pub name: String,
    /// The leader in this process, if there is one, as its run lists it.
    pub local: Option<(Node, Arc<dyn LocalNode>)>,
    /// That leader's post.
    pub post: Option<Arc<Post>>,
}

impl HomeNode {
    /// The leader of `node`, if it is in this process.
    pub fn local_node(&self, node: &Node) -> Option<Arc<dyn LocalNode>> {
        self.local.as_ref().filter(|(own, _)| own == node).map(|(_, local)| local.clone())
    }
}
