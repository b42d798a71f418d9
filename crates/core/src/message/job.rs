//! What the processes of a job ask each other, and what aggregators ask them.
//!
//! A job is a tree. Its leaves are ranks, and the rest are node leaders. The leader of
//! rank zero's node is the root, and runs the coordinator. Joining is call zero.
//!
//! A request from one leader to another may arrive more than once, and must then do no harm.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{at_most, checked};
use crate::encoded::Compression;
use crate::extents::Extents;
use crate::fingerprint::FingerprintKey;
use crate::memory::NoMemory;
use crate::plan::{Census, Domains};
use crate::records::RunOutcomes;
use crate::summary::SummaryResult;
use crate::{AttemptId, ByteRange, Call, NodeId, Outcome, Rank, RunId, SheafError, requests};

/// The most leaders that one leader has as children. The tree is filled level by level.
pub const FAN_IN: u32 = 32;
/// The most ranks that one node may have.
pub const MAX_NODE_RANKS: usize = 1 << 14;

/// A rank greets its node's leader, and learns which run it would be part of.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Greet(pub Rank, pub JobChoices);

/// The settings of which rank zero's count, whichever rank leads its node.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct JobChoices {
    /// How a call is split among aggregators.
    pub domains: Domains,
    /// Whether saves are compressed.
    pub compression: Compression,
}

/// A leader's answer to [`Greet`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Welcome {
    /// The run.
    pub run: RunId,
    /// The settings by which the leader finds and stores files, as they would be typed.
    pub file_settings: String,
}

/// A node's leader asks the root for a place in the tree.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JoinTree {
    /// The run that the leader has found in the catalog or the folder.
    pub run: RunId,
    /// The node.
    pub node: Node,
    /// Where its own children can attach.
    pub tree_address: String,
}

/// One node of a run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its name.
    pub name: String,
    /// Where its leader listens to aggregators.
    pub address: String,
}

/// A place in the tree.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TreePosition {
    /// The node's number.
    pub node: NodeId,
    /// Where it can attach to its parent.
    pub parent: String,
}

/// Names the edge of the tree between one leader and its parent. The child draws it at random.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EdgeId(pub u64);

/// A node's leader becomes the child of the one that it asks. Refused by any other run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Attach {
    /// The run.
    pub run: RunId,
    /// The name by which the two leaders will know each other.
    pub edge: EdgeId,
    /// The node's name.
    pub name: String,
    /// Where its parent can dial it.
    pub tree_address: String,
}

/// A parent or a child asks the other to use this link from now on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reattach(pub EdgeId);

/// Asks a neighbouring leader for an empty reply, to learn whether this node can reach anyone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PingLeader;

/// A rank has arrived. Passed up to the root, which counts them, and refuses one too many.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Arrive {
    /// The rank.
    pub rank: Rank,
    /// A random number, which tells a repeat of this request from a second process of that rank.
    pub ticket: u64,
    /// How many ranks it believes the job to have.
    pub size: u32,
    /// The most ranks on the node of any leader that has passed this request on.
    pub node_ranks: usize,
    /// The step of Slurm's that it is in, if all ranks of the job must be in one.
    pub slurm_step: Option<String>,
    /// What is wrong with the settings of a leader that has passed this request on.
    pub mistake: Option<SheafError>,
}

/// A rank gives its leader the next batch of its piece list.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Describe {
    /// Whether this starts a new list. If a rank sends no list for a call, its last one is used.
    pub first: bool,
    /// The batch, which may use the patterns of the list's earlier ones. It is an encoded
    /// [`Packed`](crate::extents::Packed), so that the one thread which reads all ranks' links need not check it.
    pub extents: bytes::Bytes,
}

/// Every rank below the asker has entered a call. The reply is the call's outcome.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Enter {
    /// The call.
    pub call: Call,
    /// What they ask for. There is none in joining.
    pub summary: Option<SentSummary>,
}

/// A summary, unless its list of arrays makes it too long to send unasked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SentSummary {
    /// The summary.
    Whole(Box<SummaryResult>),
    /// The length of its encoding, which the leader [fetches](FetchPage) once it has room.
    InPages(u32),
}

/// The answer to [`Enter`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SentOutcome {
    /// The outcome.
    pub outcome: Outcome,
    /// The length of its encoded [lists](crate::ReportLists), if they are left out and must be [fetched](FetchPage).
    pub lists_in_pages: Option<u32>,
}

/// Asks for a page of something that was too long for one message. The reply is `None` once the call is over.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FetchPage {
    /// What it is a page of.
    pub of: Paged,
    /// Where in the encoding it starts.
    pub offset: u32,
}

/// Something that is fetched in pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Paged {
    /// What a child asks for in this call.
    Summary(Call),
    /// The lists in the outcome of this call.
    Lists(Call),
}

/// Some rank has entered a call, so from now on every leader must watch its neighbours for silence.
/// Each leader passes this on to its neighbours.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CallStarted(pub Call);

/// Asks a leader for a census over all the nodes below it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeCensus {
    /// The cells to count.
    pub cells: Vec<ByteRange>,
    /// The key under which each node takes the fingerprint of its pieces.
    pub key: FingerprintKey,
}

/// The run is lost, and this is the catalog's record of it. Each leader passes this on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunLost(pub RunOutcomes);

/// What the ranks below the asker say in a [poll](crate::tree::Poll). The reply is what all ranks have said.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Vote {
    /// The poll's number. They count from zero, apart from the calls.
    pub poll: u64,
    /// What they say.
    pub ballot: Ballot,
}

/// Whether the job should stop. Of several ballots, the greatest counts.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ballot {
    /// It can go on.
    #[default]
    GoOn,
    /// It should save, and end.
    Stop,
    /// The ranks are a command's, and have found this. Tallies merge.
    Tally(crate::tree::Tally),
    /// A rank has this mistake in its arguments.
    Refused(String),
    /// A rank is lost or late, so no poll can end any more.
    Failed(String),
}

/// Every rank below the asker has left the job.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Leave;

/// An aggregator asks a node for the start of its piece lists in a range.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct List {
    /// The call that it works for.
    pub attempt: AttemptId,
    /// The range.
    pub range: ByteRange,
    /// About how many pieces it has room for.
    pub limit: u32,
    /// The version of the node's lists for which the aggregator has the answer already, if any.
    pub known: Option<ListVersion>,
}

/// How often the piece lists of one node have changed in one run. They never change during a call.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListVersion(pub u64);

/// A node's answer to [`List`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Listed {
    /// Its lists are still of the known version.
    Unchanged,
    /// They are of this version, and start like this.
    Changed(ListVersion, Listing),
}

/// All that a node's ranks hold, from the start of the range in [`List`] up to some offset.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Listing {
    /// That offset, which is past the start of the range.
    pub until: u64,
    /// The ranks that hold anything there, in order.
    #[serde(deserialize_with = "at_most::<MAX_NODE_RANKS, _, _>")]
    pub ranks: Vec<(Rank, Extents)>,
}

checked! {
    /// No rank is named twice, so no rank's pieces overlap its own.
    listing: Listing => listing.ranks.is_sorted_by(|a, b| a.0 < b.0)
}

impl Listing {
    /// Whether it reaches past the start of `range`, and has at most one piece a rank beyond
    /// `limit`.
    pub fn answers(&self, range: ByteRange, limit: usize) -> bool {
        let pieces: usize = self.ranks.iter().map(|(_, extents)| extents.count()).sum();
        self.until > range.start && pieces <= limit + self.ranks.len()
    }
}

/// Where a process can find memory that another on its machine shares.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedName {
    /// The process that made it.
    pub pid: u32,
    /// That process's descriptor for it.
    pub descriptor: i32,
    /// A random number that identifies the memory, in case the process id or descriptor is reused.
    pub token: u64,
    /// How many bytes it has.
    pub length: u32,
}

/// Asks a leader to reply once each of its ranks has replied to the same. If this comes down the
/// tree, it goes on to the leaders below as well.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PingRanks;

/// Asks a leader to reply once every rank below it has, which only those do that have not given
/// up. [`Attendance`](crate::tree::Attendance) has the rules.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// The call that the coordinator is about to decide.
    pub call: Call,
    /// The incarnation of the catalog in which it will do so. A folder has none, and there this is the
    /// status with which the call is about to be refused.
    pub incarnation: u64,
    /// Whether the outcome may be given before the servers have copied it.
    pub is_warning: bool,
}

/// The node or rank is not in that call, or holds other bytes than it was asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("it is no longer in the call")]
pub struct Stale;

impl From<Stale> for SheafError {
    fn from(stale: Stale) -> Self {
        crate::Status::PeerLost.because(stale.to_string())
    }
}

requests! {
    32: Greet => Result<Welcome, SheafError>;
    33: JoinTree => Option<TreePosition>;
    34: Attach => bool;
    35: Arrive => bool;
    36: Describe => Result<(), NoMemory>;
    37: Enter => SentOutcome;
    38: CallStarted => ();
    39: TakeCensus => Result<Census, Stale>;
    40: RunLost => ();
    41: Leave => ();
    42: Reattach => bool;
    43: PingLeader => ();
    45: RollCall => Result<(), Stale>;
    46: FetchPage => Option<Bytes>;
    47: Vote => Ballot;
    48: List => Result<Listed, Stale>;
    51: PingRanks => Result<(), Stale>;
}
