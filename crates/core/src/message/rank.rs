//! The work that a leader gives to ranks which are waiting in a call, so that their cores are of use.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::aggregator::TaskResult;
use crate::codec::checked;
use crate::encoded::Compression;
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::image::Segment;
use crate::roster::Roster;
use crate::strands::{Cores, Room};
use crate::{AttemptId, ByteRange, ObjectId, ServerId, requests};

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

/// Asks how far a running strand has come.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StrandProgress(pub ObjectId);

/// The bytes of a running strand.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct StrandBytes {
    /// Those that it has taken from its rank, or given to it.
    pub moved: u64,
    /// Those that storage has taken. This grows in smaller steps, and after the last window has begun.
    pub stored: u64,
}

/// Has a rank take the fingerprint of its pieces, on its own core.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TakeFingerprint(pub AttemptId, pub FingerprintKey);

requests! {
    80: OfferCores => ();
    81: RunStrand => TaskResult;
    82: StrandProgress => StrandBytes;
    83: TakeFingerprint => Option<Fingerprint>;
}
