//! How an aggregator inside a job reaches the node that it runs on: by direct calls, with no socket.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::TaskResult;
use sheaf_core::message::job::{
    CopyResult, Deliver, DeliverWindow, Direction, List, Listed, Node, NotMoved, PingRanks, Pull,
    PullWindow, Stale, WindowMap,
};
use sheaf_core::message::post::{PaintRank, Pass};
use sheaf_core::message::rank::{FillWindow, RunStrand};
use sheaf_core::strands::Crew;
use sheaf_core::{AttemptId, ObjectId, Rank};
use sheaf_net::{Buffer, SlotGuard};

use crate::post::Post;

/// The leader in whose process an aggregator runs. A method that is named after a request answers
/// as that does over a link. Each may be dropped at any `await`. The caller has made room for the bytes.
#[async_trait]
pub trait LocalNode: Send + Sync {
    /// The start of the ranks' piece lists in a range.
    async fn list(&self, request: List) -> Result<Listed, Stale>;

    /// The ranks' bytes, share after share.
    async fn pull(&self, request: Pull) -> Result<Bytes, NotMoved>;

    /// Gives the ranks `bytes`, share after share.
    async fn deliver(&self, request: Deliver, bytes: Bytes) -> Result<(), NotMoved>;

    /// Gives `rank` the `bytes` of some strokes.
    async fn paint(
        &self,
        rank: Rank,
        request: PaintRank,
        bytes: Vec<Bytes>,
    ) -> Result<(), NotMoved>;

    /// Has the ranks fill all their pieces with zeros, and gives how many bytes that is.
    async fn clear(&self, attempt: AttemptId, pass: Pass) -> Result<u64, Stale>;

    /// A buffer that the ranks can map, and a lease on it, if one is free now.
    fn shared_buffer(&self, length: usize) -> Option<(Buffer, SlotGuard)>;

    /// Has the ranks copy their bytes to or from their places in the buffer of `slot_guard`.
    async fn copy_shared(
        &self,
        map: WindowMap,
        direction: Direction,
        slot_guard: SlotGuard,
    ) -> Result<CopyResult, Stale>;

    /// The node's ranks, in the call of `attempt`.
    fn crew(&self, attempt: AttemptId) -> Result<Crew, Stale>;

    /// Gives back the memory that this process is not using, because its ranks are about to.
    fn release_idle_memory(&self);

    /// Has `rank` move a strand.
    async fn run_strand(&self, rank: Rank, request: &RunStrand) -> TaskResult;

    /// How many bytes `rank` has moved of the strand `id`.
    async fn strand_progress(&self, rank: Rank, id: ObjectId) -> u64;

    /// Whether the node has the ranks, and the slots, to fill more windows than usual at once.
    fn has_spare_fillers(&self) -> bool;

    /// Whether some rank could fill a window now.
    fn has_idle_filler(&self) -> bool;

    /// Has a rank fill the buffer of `slot_guard`, and gives the bytes that it has fetched. Gives `None`
    /// if the caller must fill it. After an error nobody may use the buffer.
    async fn fill_shared(
        &self,
        request: FillWindow,
        slot_guard: SlotGuard,
    ) -> Result<Option<u64>, Stale>;

    /// Ends once every rank of the node has answered.
    async fn ping_ranks(&self) -> Result<(), Stale>;

    /// Waits until the node has memory for one more [small](crate::Size::Small) aggregator with
    /// large tasks. That memory is reserved until the result is dropped.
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

/// A request to a leader, that a [`LocalNode`] can answer too.
pub trait NodeRequest: Request<Reply = Result<Self::Answer, Self::Refusal>> {
    type Answer;
    type Refusal: Into<NotMoved>;

    fn ask_directly(
        self,
        node: &dyn LocalNode,
        bulk: Vec<Bytes>,
    ) -> impl Future<Output = Result<(Self::Answer, Bytes), NotMoved>> + Send;
}

impl NodeRequest for List {
    type Answer = Listed;
    type Refusal = Stale;

    async fn ask_directly(
        self,
        node: &dyn LocalNode,
        _: Vec<Bytes>,
    ) -> Result<(Listed, Bytes), NotMoved> {
        Ok((node.list(self).await?, Bytes::new()))
    }
}

impl NodeRequest for Pull {
    type Answer = ();
    type Refusal = NotMoved;

    async fn ask_directly(
        self,
        node: &dyn LocalNode,
        _: Vec<Bytes>,
    ) -> Result<((), Bytes), NotMoved> {
        Ok(((), node.pull(self).await?))
    }
}

impl NodeRequest for Deliver {
    type Answer = ();
    type Refusal = NotMoved;

    async fn ask_directly(
        self,
        node: &dyn LocalNode,
        bulk: Vec<Bytes>,
    ) -> Result<((), Bytes), NotMoved> {
        let bytes = <[_; 1]>::try_from(bulk).map_or_else(|all| all.concat().into(), |[one]| one);
        Ok((node.deliver(self, bytes).await?, Bytes::new()))
    }
}

impl NodeRequest for PingRanks {
    type Answer = ();
    type Refusal = Stale;

    async fn ask_directly(
        self,
        node: &dyn LocalNode,
        _: Vec<Bytes>,
    ) -> Result<((), Bytes), NotMoved> {
        Ok((node.ping_ranks().await?, Bytes::new()))
    }
}

/// The leader in this process is asked to [`LocalNode::copy_shared`] instead.
impl NodeRequest for PullWindow {
    type Answer = CopyResult;
    type Refusal = Stale;

    async fn ask_directly(
        self,
        _: &dyn LocalNode,
        _: Vec<Bytes>,
    ) -> Result<(CopyResult, Bytes), NotMoved> {
        Ok((CopyResult::Unavailable, Bytes::new()))
    }
}

/// The leader in this process is asked to [`LocalNode::copy_shared`] instead.
impl NodeRequest for DeliverWindow {
    type Answer = CopyResult;
    type Refusal = Stale;

    async fn ask_directly(
        self,
        _: &dyn LocalNode,
        _: Vec<Bytes>,
    ) -> Result<(CopyResult, Bytes), NotMoved> {
        Ok((CopyResult::Unavailable, Bytes::new()))
    }
}
