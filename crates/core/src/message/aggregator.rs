//! What a coordinator asks of an aggregator.
//!
//! A task may be given to several aggregators, or to one several times. Each grant writes under an
//! epoch of its own, so the results never mix.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::job::Node;
use super::post::{Clearing, Pass};
use crate::codec::{at_most, checked};
use crate::encoded::Compression;
use crate::folder::Format;
use crate::image::{LostParts, Manifest, Part, Segment};
use crate::memory::NoMemory;
use crate::plan::{Instalment, NodeSet};
use crate::roster::Roster;
use crate::scatter::{Pages, Portion};
use crate::table::MAX_BUFFER;
use crate::{
    AggregatorId, AttemptId, ByteRange, Epoch, NodeId, ObjectId, ServerId, SheafError, Status,
    Traffic, requests,
};

/// The most nodes that a run may have.
pub const MAX_NODES: usize = 1 << 17;

/// The nodes of a run, by number. The aggregator remembers them for as long as the link lasts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Introduce(#[serde(deserialize_with = "at_most::<MAX_NODES, _, _>")] pub Vec<Node>);

/// Grants one task to an aggregator. Withdrawing the request stops the task.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RunTask {
    /// The attempt that it is for.
    pub attempt: AttemptId,
    /// The epoch of the grant, which names all that the task writes.
    pub epoch: Epoch,
    /// Servers that the task must not write to, because they are down or have failed to sync.
    pub avoid: BTreeSet<ServerId>,
    /// Those of them that may only be restarting. They are tried if no group can do without them.
    pub restarting: BTreeSet<ServerId>,
    /// Parity stripes in each group that it writes, whatever the aggregator's cluster file says.
    pub parity: u8,
    /// Servers that can fail together, whatever that file says.
    pub shared_domains: Roster,
    /// Whether full servers may be worked around with narrower groups, which take more space.
    /// Otherwise the task fails, and the coordinator first frees what it can.
    pub may_narrow: bool,
    /// Whether a storage target may be stuck, so that each new file is tried before it gets a window.
    pub tries_files: bool,
    /// How it writes, if it writes to a folder.
    pub format: Format,
    /// Whether it compresses what it saves.
    pub compression: Compression,
    /// In a folder, the directory of the checkpoint that it reads.
    pub source: String,
    /// In a folder, the directory in which it writes.
    pub target: String,
    /// What to do.
    pub task: Arc<Task>,
    /// The bytes of all the attempt's tasks of this kind. This is used to show progress, and to tell
    /// a small call from a large one.
    pub goal: u64,
    /// For how long the task outlives a broken link. Unless this is zero, the request may be sent again on
    /// another link, and is then answered by the task that is running.
    pub patience: Duration,
    /// Whether this is such a repeat, to a process that may have been restarted. It must then begin nothing.
    pub must_have_begun: bool,
    /// When the task waits as long for a node that it cannot reach.
    pub node_wait: NodeWait,
    /// How much of the task this grant is for.
    pub instalment: Instalment,
}

/// When a task waits for a node that it cannot reach. Otherwise it fails, and so makes way for others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeWait {
    /// It does not.
    Never,
    /// If it has work to lose, and no other job needs its memory.
    OnceItHasMoved,
    /// From its start.
    Always,
}

checked! {
    /// Its parity is one that a group can have, and it compresses nothing into a flat image.
    request: RunTask => matches!(request.parity, 1 | 2)
        && (request.format != Format::Flat || request.compression == Compression::Off)
}

impl RunTask {
    /// The name of one of the segments that the task writes.
    pub fn object(&self, serial: u32) -> ObjectId {
        ObjectId { attempt: self.attempt, epoch: self.epoch, serial }
    }
}

/// Makes a leader a deputy of the root, which gives this introduction to the nodes that it passes tasks on to.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Appoint(pub Introduce);

/// Has a deputy tell the run's nodes to the aggregator of one of them. The reply is whether it could.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct IntroduceMember(pub NodeId);

/// Has a deputy give a task to the aggregator of a node. Withdrawing the request stops the task.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PassOn(pub NodeId, pub RunTask);

/// Has a deputy ask the aggregator of a node about a grant. The reply is `None` if that does not answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CheckMembersGrant(pub NodeId, pub CheckGrant);

/// Why a deputy has no answer from an aggregator.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum NotPassedOn {
    /// The deputy has not sent the task, and never will.
    NotSent,
    /// Its link failed for this reason after it had sent the task, which may still be running.
    NotAnswered(String),
}

/// Something that any aggregator can do, any number of times.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Task {
    /// Write what the ranks hold of a cell, over what the cell's image holds, as new segments.
    Save(Cell),
    /// Give the ranks what they ask for of a cell.
    Load(Cell),
    /// Only look for pieces in a cell that overlap.
    Check(Cell),
    /// Make a segment with the same bytes and full redundancy, that uses no lost part. If there is a
    /// cell, it is what the segment was saved from, and lost stripes are taken from there again.
    Rebuild(Arc<Segment>, LostParts, Option<Cell>),
    /// Send what the segments of a cell's image hold within some pages to the ranks that ask for it.
    Scatter(Cell, Pass, Pages),
    /// Find out who wants most of what such a task would send, in portions of at least so many bytes.
    Survey(Cell, u64, Pages),
    /// Have the ranks of a cell's nodes clear their pieces.
    Clear(Cell, Arc<Clearing>),
    /// In a folder, link segments that a save inherits into its directory, read them and sync them. The result
    /// has those that must be copied.
    Inherit(Vec<Arc<Segment>>),
    /// In a folder, read segments that a save has written and synced.
    ReadBack(Vec<Arc<Segment>>),
}

impl Task {
    /// Whether the task needs lists or bytes from `node`.
    pub fn needs(&self, node: NodeId) -> bool {
        self.cell().is_some_and(|cell| cell.nodes.contains(node))
    }

    /// Whether the task sends [letters](super::post), and so needs the leaders to know each other.
    pub fn uses_pages(&self) -> bool {
        matches!(self, Self::Scatter(..) | Self::Survey(..))
    }

    /// Its cell. A rebuild from the servers alone has none.
    pub fn cell(&self) -> Option<&Cell> {
        match self {
            Self::Save(cell) | Self::Load(cell) | Self::Check(cell) => Some(cell),
            Self::Scatter(cell, ..) | Self::Survey(cell, ..) | Self::Clear(cell, _) => Some(cell),
            Self::Inherit(_) | Self::ReadBack(_) => None,
            Self::Rebuild(.., cell) => cell.as_ref(),
        }
    }
}

/// A range of the file, and where its bytes are.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Cell {
    /// The range.
    pub range: ByteRange,
    /// The nodes that have pieces in it.
    pub nodes: NodeSet,
    /// The layers to read from.
    pub image: Manifest,
    /// Whether its one node may move it in [strands](crate::strands), which look for no overlaps.
    pub in_strands: bool,
}

/// What a task has done.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Done {
    /// What it wrote, in file order.
    pub segments: Vec<Arc<Segment>>,
    /// The parts that it has had sealed itself. No other is durable yet.
    pub sealed: Vec<Part>,
    /// What it has found, if it is a survey. No message has room for as many real portions as this allows.
    #[serde(deserialize_with = "at_most::<{ 1 << 19 }, _, _>")]
    pub portions: Vec<Portion>,
    /// A server for which alone its aggregator has lately had to wait.
    pub late_server: Option<ServerId>,
    /// Bytes taken from or given to ranks.
    pub bytes: u64,
    /// What crossed the network.
    pub traffic: Traffic,
    /// Where the next [`Instalment`] is to begin, unless this was the last.
    pub rest: Option<u64>,
}

checked! {
    /// Its counts can be added up.
    done: Done => done.bytes.max(done.traffic.exchange).max(done.traffic.storage) <= MAX_BUFFER
}

/// The result of a task. Only a rebuild can fail without failing the tasks beside it.
pub type TaskResult = Result<Done, SheafError>;

/// Why a task has no result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AggregatorError {
    /// The aggregator could not get what it needed from a node.
    #[error("{0}")]
    Node(String),
    /// Anything else. Only [`Status::Unavailable`] and [`Status::NoSpace`] may pass with time.
    #[error(transparent)]
    Failed(#[from] SheafError),
    /// The run's nodes were not answering, and another job needed the memory.
    #[error("its nodes stalled, so it made way for another job")]
    Preempted,
    /// The aggregator's link to this node failed. Its other tasks may still succeed.
    #[error("{1}")]
    Unreachable(NodeId, String),
    /// A node had no memory for its bytes. No other aggregator would fare better.
    #[error("{0}")]
    NodeHasNoMemory(String),
    /// The aggregator had no room for this task, or has ended it to give another job a turn. The
    /// run's other tasks go on.
    #[error("the aggregator is busy with other tasks")]
    Busy,
    /// The coordinator's link failed before the task was sent, so there is nothing to fence. This
    /// is never sent itself: only the coordinator can know it.
    #[serde(skip)]
    #[error("aggregator {0}: {1}")]
    NotSent(AggregatorId, String),
    /// The coordinator's link failed after the task was sent, so the task may still be running.
    #[serde(skip)]
    #[error("aggregator {0}: {1}")]
    NotAnswered(AggregatorId, String),
}

impl From<NoMemory> for AggregatorError {
    fn from(error: NoMemory) -> Self {
        Self::Failed(error.into())
    }
}

impl AggregatorError {
    /// Whether a process of the job has run out of memory, which fails the call at once.
    pub fn is_out_of_memory(&self) -> bool {
        matches!(
            self,
            Self::NodeHasNoMemory(_) | Self::Failed(SheafError { status: Status::NoMemory, .. })
        )
    }

    /// What the ranks are told if retrying does not help.
    pub fn into_sheaf_error(self) -> SheafError {
        match self {
            Self::Failed(error) => error,
            Self::NodeHasNoMemory(why) => Status::NoMemory.because(why),
            other => Status::Unavailable.because(other.to_string()),
        }
    }
}

/// Asks how a grant is getting on. The reply is `None` if its task is not running.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CheckGrant {
    /// The attempt.
    pub attempt: AttemptId,
    /// The grant.
    pub epoch: Epoch,
}

/// How a running task is getting on.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct GrantStatus {
    /// How long ago it last moved any bytes, if it ever has.
    pub last_move: Option<Duration>,
    /// How many it has dealt with.
    pub bytes: u64,
    /// Which of its files has waited longest for the file system, and how long, if any is waiting.
    pub late_file: Option<(ObjectId, Duration)>,
}

requests! {
    64: Introduce => ();
    65: RunTask => Result<Done, AggregatorError>;
    75: CheckGrant => Option<GrantStatus>;
    94: Appoint => ();
    95: IntroduceMember => bool;
    96: PassOn => Result<Result<Done, AggregatorError>, NotPassedOn>;
    97: CheckMembersGrant => <CheckGrant as super::Request>::Reply;
}
