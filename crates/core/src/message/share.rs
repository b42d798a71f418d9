//! Moving what one node holds of a window: between an aggregator and that node's leader, and between the
//! leader and its ranks.
//!
//! An aggregator says only which bytes go where in one buffer. Whether the ranks reach that buffer through
//! shared memory or through their sockets is for the leader to decide.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::job::{MAX_NODE_RANKS, SharedName, Stale};
use crate::codec::{at_most, checked};
use crate::extents::Extents;
use crate::memory::NoMemory;
use crate::{AttemptId, ByteRange, Cluster, Rank, SheafError, requests};

/// A list of places pays for being sent only if the mean piece is at least this part of a stripe. That
/// also bounds the list.
const PIECES_IN_STRIPE: u64 = 4096;

/// All that one rank holds in a range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankRanges {
    /// The rank.
    pub rank: Rank,
    /// The range.
    pub range: ByteRange,
    /// How many bytes the rank must have in that range.
    pub bytes: u32,
}

/// One rank's bytes of a buffer, and where they lie in it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RankPlaces {
    /// The bytes.
    pub ranges: RankRanges,
    /// Their positions in the buffer, in the same order.
    pub places: Arc<Extents>,
}

checked! {
    /// Every byte has a place.
    rank: RankPlaces => rank.places.bytes() == u64::from(rank.ranges.bytes)
}

/// What the ranks of one node hold of a buffer.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Share {
    /// The call that it is for.
    pub attempt: AttemptId,
    /// The buffer's length.
    pub length: u32,
    /// Each rank that has any bytes in it, in order.
    #[serde(deserialize_with = "at_most::<MAX_NODE_RANKS, _, _>")]
    pub ranks: Vec<RankPlaces>,
}

checked! {
    /// It is no longer than a window, and every place is in it. No rank is named twice, so one request to a
    /// leader cannot become a flood on a rank's link.
    share: Share => u64::from(share.length) <= Cluster::MAX_STRIPE * Cluster::MAX_WIDTH as u64
        && share.ranks.is_sorted_by(|a, b| a.ranges.rank < b.ranges.rank)
        && share.ranks.iter().all(|rank| rank.places.hull().end <= share.length.into())
}

impl Share {
    /// The share of a buffer in which the bytes of these `ranks` lie back to back.
    pub fn packed(attempt: AttemptId, ranks: &[RankRanges]) -> Self {
        let mut length = 0;
        let place = |ranges: &RankRanges| {
            let place = ByteRange::at(u64::from(length), ranges.bytes.into());
            length += ranges.bytes;
            RankPlaces { ranges: *ranges, places: Arc::new(Extents::from_iter([place])) }
        };
        let ranks = ranks.iter().map(place).collect();
        Self { attempt, length, ranks }
    }

    /// How many bytes the ranks copy. In a load, several may copy the same one.
    pub fn bytes(&self) -> usize {
        self.ranks.iter().map(|rank| rank.ranges.bytes as usize).sum()
    }

    /// Whether its places are so short that they had better not be sent to another process.
    pub fn has_tiny_places(&self, stripe: u64) -> bool {
        let further = |rank: &RankPlaces| rank.places.count().saturating_sub(1) as u64;
        let places: u64 = self.ranks.iter().map(further).sum();
        (self.bytes() as u64) < places * (stripe / PIECES_IN_STRIPE)
    }
}

/// Asks a node for a buffer of which its ranks hold every byte. The buffer comes as bulk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pull(pub Share);

/// The reverse of [`Pull`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deliver(pub Share);

/// As [`Pull`], for an aggregator on the same machine, which copies the buffer out of the leader's slot.
/// The reply is `None` if the leader has no slot for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BorrowSlot(pub Share);

/// A slot that holds what was asked for, until it is returned or its time is up.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LentSlot {
    /// The slot.
    pub slot: SlotName,
    /// What [`ReturnSlot`] names.
    pub ticket: u64,
}

/// Ends the loan of a slot. The reply says whether that still lasted. Only then is a copy good.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReturnSlot {
    /// Which loan.
    pub ticket: u64,
    /// Whether the borrower could read the slot. If not, the bytes come as bulk.
    pub is_copied: bool,
}

/// Where a process can find a buffer that another on its machine shares.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SlotName {
    /// The memory that it lies in.
    pub memory: SharedName,
    /// Where in that memory it starts.
    pub start: u32,
    /// How many bytes it has.
    pub length: u32,
}

checked! {
    /// It lies within its memory.
    slot: SlotName => u64::from(slot.start) + u64::from(slot.length) <= slot.memory.length.into()
}

impl SlotName {
    /// Which bytes of its memory it has.
    pub fn indices(self) -> Range<usize> {
        ByteRange::at(self.start.into(), self.length.into()).indices()
    }
}

/// Which way a rank copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// Out of its own memory, in a save.
    Take,
    /// Into it, in a load.
    Give,
}

/// A leader asks a rank to copy between its own memory and a slot.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct CopyShared {
    /// The call that it is for.
    pub attempt: AttemptId,
    /// Which way.
    pub direction: Direction,
    /// The slot.
    pub slot: SlotName,
    /// Which bytes.
    pub rank_places: RankPlaces,
}

checked! {
    /// Every place is in the slot.
    copy: CopyShared => copy.rank_places.places.hull().end <= copy.slot.length.into()
}

/// A leader asks a rank to copy its bytes out of a [sheet](crate::sheets).
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct CopySheet {
    /// The call that it is for.
    pub attempt: AttemptId,
    /// The slot that has the sheet.
    pub slot: SlotName,
    /// The sheet's range, and what the rank has there.
    pub ranges: RankRanges,
}

checked! {
    /// The slot has all of the range.
    copy: CopySheet => copy.ranges.range.len() == u64::from(copy.slot.length)
}

/// Whether a rank has copied its bytes through a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyResult {
    /// It has.
    Copied,
    /// It cannot map the slot.
    Unavailable,
}

/// A leader asks a rank for a *packet*: some of its bytes, back to back, as bulk through its socket.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TakePacket {
    /// The call that it is for.
    pub attempt: AttemptId,
    /// Which bytes.
    pub ranges: RankRanges,
}

checked! {
    /// It is no longer than a stripe.
    packet: TakePacket => u64::from(packet.ranges.bytes) <= Cluster::MAX_STRIPE
}

/// The reverse of [`TakePacket`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GivePacket(pub TakePacket);

/// Why a node or a rank did not give or take bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotMoved {
    /// The request does not fit the call.
    #[error(transparent)]
    Stale(#[from] Stale),
    /// It has no buffer for them, which fails the call.
    #[error(transparent)]
    NoMemory(#[from] NoMemory),
    /// A copy to or from a rank's own memory has failed for this reason, which fails the call.
    #[error("cannot copy its bytes: {0}")]
    Failed(String),
}

impl From<NotMoved> for SheafError {
    fn from(refusal: NotMoved) -> Self {
        match refusal {
            NotMoved::Stale(stale) => stale.into(),
            NotMoved::NoMemory(error) => error.into(),
            NotMoved::Failed(_) => crate::Status::Invalid.because(refusal.to_string()),
        }
    }
}

requests! {
    49: Pull => Result<(), NotMoved>;
    50: Deliver => Result<(), NotMoved>;
    52: BorrowSlot => Result<Option<LentSlot>, NotMoved>;
    53: ReturnSlot => Result<bool, Stale>;
    55: CopySheet => Result<CopyResult, NotMoved>;
    56: TakePacket => Result<(), NotMoved>;
    57: GivePacket => Result<(), NotMoved>;
    58: CopyShared => Result<CopyResult, NotMoved>;
}
