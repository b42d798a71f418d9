//! The work that a leader gives to ranks which are waiting in a call, so that their cores are of use.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::aggregator::TaskResult;
use super::share::SlotName;
use crate::codec::checked;
use crate::encoded::Compression;
use crate::extents::Extents;
use crate::image::{Entry, Segment};
use crate::roster::Roster;
use crate::strands::{Cores, Room};
use crate::{AttemptId, ByteRange, ObjectId, ServerId, SheafError, requests};

/// A rank says on which cores it can work in its calls from now on, or that it cannot.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OfferCores(pub Option<Cores>);

/// Has a rank move all that it holds of a range to or from storage. Withdrawing the request stops it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RunStrand {
    /// Names the strand, and the first segment that it writes. It has the epoch of the task's grant.
    pub id: ObjectId,
    /// The range.
    pub range: ByteRange,
    /// What to do with it.
    pub work: StrandWork,
    /// The directory that it writes or reads, in a folder.
    pub dir: String,
    /// The servers to do without.
    pub avoid: BTreeSet<ServerId>,
    /// The [checksum](crate::strands::servers_checksum) of the aggregator's list of servers.
    pub servers_checksum: u32,
    /// Which writer it is, of how many. Writers start at different servers.
    pub writer: (u32, u32),
    /// Whether the rank has other strands in the task.
    pub is_one_of_several: bool,
    /// The memory that the aggregator has reserved for it.
    pub room: Room,
}

checked! {
    /// It has room for some bytes, and its parity is one that a group can have.
    strand: RunStrand => strand.room.is_possible()
        && !matches!(strand.work, StrandWork::Save { parity: 0 | 3.., .. })
}

/// Which way a strand's bytes go.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum StrandWork {
    /// Into new segments. The fields are those of the task.
    #[allow(missing_docs)]
    Save {
        parity: u8,
        shared_domains: Roster,
        may_narrow: bool,
        restarting: BTreeSet<ServerId>,
        compression: Compression,
    },
    /// Out of these segments, in file order. The strand fails unless they hold just the rank's bytes.
    Load(Vec<Arc<Segment>>),
}

/// Asks how many bytes a running strand has moved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StrandProgress(pub ObjectId);

/// Where the bytes of a window are stored.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StoredAt {
    /// The checkpoint's directory.
    pub dir: String,
    /// The bytes of the file that the window has.
    pub wanted: Extents,
    /// The entries that have those, the oldest layer first. Each counts only within its range.
    pub entries: Vec<(Entry, ByteRange)>,
    /// Whether the entries are of one layer, so that no two have the same byte.
    pub is_one_layer: bool,
}

/// Has a rank read a window of a folder's checkpoint into shared memory. The reply is the bytes fetched.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FillWindow {
    /// The call that it is for.
    pub attempt: AttemptId,
    /// Where the window is to lie.
    pub slot: SlotName,
    /// Where it is stored.
    pub stored: StoredAt,
}

checked! {
    /// The window fills the slot.
    fill: FillWindow => fill.stored.wanted.bytes() == u64::from(fill.slot.length)
}

requests! {
    80: OfferCores => ();
    81: RunStrand => TaskResult;
    82: StrandProgress => u64;
    83: FillWindow => Result<u64, SheafError>;
}
