//! What the nodes of a run send each other while a restart is [scattered](crate::scatter).
//!
//! A *letter* is one small request from one node to another. Letters that go the same way share a
//! message. Any letter may arrive late, or more than once.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::aggregator::AggregatorError;
use super::job::Listing;
use super::share::{CopyResult, NotMoved, SlotName};
use crate::codec::{at_most, checked};
use crate::extents::Extents;
use crate::fills::{self, Fill};
use crate::scatter::{Marks, Page};
use crate::{AttemptId, ByteRange, NodeId, Rank, requests};

/// The most letters in one message.
pub const MAX_LETTERS: usize = 1 << 10;
/// The most pieces in the reply to one letter.
pub const MAX_REPLY_PIECES: u32 = 1 << 14;
/// The most [pieces](Content::pieces) in one message, unless it has only one letter.
pub const MAX_MESSAGE_PIECES: usize = 1 << 14;
/// The most fills in one [`Clearing`].
pub const MAX_CLEARING_FILLS: usize = 1 << 10;

/// One pass of a call. A rank takes none of its bytes once it has any of a later pass over the same range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Orders the passes whose ranges meet.
    pub number: u32,
    /// All its bytes are in this range of the file.
    pub range: ByteRange,
}

/// One request to one node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Letter {
    /// The node.
    pub to: NodeId,
    /// The request.
    pub content: Content,
}

/// What a letter asks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Content {
    /// For about so many pieces from the start of the node's lists in a range.
    List(ByteRange, u32),
    /// Who wants some bytes.
    Offer(Offer),
    /// That some ranks take bytes, which come as bulk.
    Paint(Paint),
    /// That every rank give its pieces the values that they have where no layer has any.
    Clear(Arc<Clearing>),
    /// That the node do without its link to this one, which has found that cut.
    Cut(NodeId),
}

impl Content {
    /// How many bytes come with it as bulk.
    pub fn bulk(&self) -> u64 {
        match self {
            Self::Paint(paint) => paint.length.into(),
            Self::List(..) | Self::Offer(_) | Self::Clear(_) | Self::Cut(_) => 0,
        }
    }

    /// About how many pieces it and its reply may list together.
    pub fn pieces(&self) -> usize {
        match self {
            Self::List(_, limit) => *limit as usize,
            Self::Offer(offer) => offer.extents.count() + offer.limit as usize,
            Self::Paint(paint) => paint.marks.count(),
            Self::Clear(clearing) => clearing.fills.len(),
            Self::Cut(_) => 0,
        }
    }
}

/// What ranks put under the layers, in some ranges of the file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Clearing {
    /// The pass, which comes before those of all layers.
    pub pass: Pass,
    /// The ranges and their values, zeros too. A rank leaves its other bytes alone.
    #[serde(deserialize_with = "at_most::<MAX_CLEARING_FILLS, _, _>")]
    pub fills: Vec<Fill>,
}

checked! {
    /// Its fills have patterns, and are in order.
    clearing: Clearing => fills::are_sound(&clearing.fills)
}

/// Asks the keeper of a page who wants some of its bytes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Offer {
    /// The page.
    pub page: Page,
    /// The bytes.
    pub extents: Extents,
    /// How many wants of the first extent have been given in earlier replies.
    pub skip: u32,
    /// The most wants to give.
    pub limit: u32,
}

/// The answer to an [`Offer`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Wanted {
    /// Bytes that one rank has asked for, by the offered extent in which they lie.
    pub wants: Marks<(NodeId, Rank)>,
    /// If there are more: the start of the extent with which to go on, and its `skip`.
    pub resume: Option<(u64, u32)>,
}

/// Some bytes for the ranks of one node, as one layer has them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Paint {
    /// The pass in which that layer is read.
    pub pass: Pass,
    /// How many bytes come as bulk. Several ranks may take the same ones.
    pub length: u32,
    /// What each rank takes, and from which position in those.
    pub marks: Marks<(Rank, u32)>,
}

/// Some of a rank's bytes, as one layer has them.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Stroke {
    /// The pass in which that layer is read.
    pub pass: Pass,
    /// The slot in which they lie, unless they come as bulk.
    pub slot: Option<SlotName>,
    /// Which bytes, and from which position in the slot or the bulk.
    pub marks: Marks<u32>,
}

impl Stroke {
    /// Whether all its bytes are among the first `length` of its slot or bulk.
    pub fn lies_within(&self, length: u64) -> bool {
        self.marks.iter().all(|(range, position)| u64::from(position) + range.len() <= length)
    }
}

checked! {
    /// It lies within its slot.
    stroke: Stroke => stroke.slot.is_none_or(|slot| stroke.lies_within(slot.length.into()))
}

/// A node's answer to a letter.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Reply {
    /// To [`Content::List`].
    Listed(Listing),
    /// To [`Content::Offer`]. It is an error if the keeper could not get every node's lists.
    Wanted(Result<Wanted, AggregatorError>),
    /// To any other: the ranks have taken so many bytes.
    Taken(u64),
}

/// The reply to one letter, or why there is none.
pub type Delivery = Result<Reply, AggregatorError>;

/// One for each letter of a [`Bundle`]. Each takes many times more room in memory than on the wire.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deliveries(
    #[serde(deserialize_with = "at_most::<MAX_LETTERS, _, _>")] pub Vec<Delivery>,
);

/// Letters that go the same way. Their bulk comes in the same order.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Bundle {
    /// The call that they are for.
    pub attempt: AttemptId,
    /// The letters.
    #[serde(deserialize_with = "at_most::<MAX_LETTERS, _, _>")]
    pub letters: Vec<Letter>,
}

/// Gives a node letters that are addressed to it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HandOver(pub Bundle);

/// Gives a node letters for the nodes of its group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Relay(pub Bundle);

/// A leader has a rank take the bytes of some strokes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PaintRank {
    /// The call that they are for.
    pub attempt: AttemptId,
    /// The strokes.
    #[serde(deserialize_with = "at_most::<MAX_LETTERS, _, _>")]
    pub strokes: Vec<Stroke>,
}

/// A leader has a rank clear some of its pieces. The reply is how many bytes that was, and
/// the offset from which to go on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClearRank {
    /// The call that it is for.
    pub attempt: AttemptId,
    /// Where, and with which values.
    pub clearing: Arc<Clearing>,
    /// The rank clears a few megabytes from this offset on.
    pub from: u64,
}

requests! {
    90: HandOver => Result<Deliveries, AggregatorError>;
    91: Relay => Result<Deliveries, AggregatorError>;
    92: PaintRank => Result<CopyResult, NotMoved>;
    93: ClearRank => Result<(u64, u64), NotMoved>;
}
