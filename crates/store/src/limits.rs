//! The time limits of requests to servers. Most are multiples of the cluster's `suspect_after`.

use std::time::Duration;

use sheaf_core::Cluster;
use sheaf_core::message::Request;
use sheaf_core::message::server::{Confirm, Fence, Probe, Scrub, Seal};

/// A waiting request looks at its server this often in each `suspect_after`. Waiting is counted in
/// these ticks, so a process that was paused does not blame a server for the time that it missed.
pub const TICKS: u32 = 8;

/// After this many ticks without an answer, the server is asked how its disk is. Most requests
/// are answered sooner, and so cost no probe.
pub const TICKS_BEFORE_PROBING: u32 = 2;

/// The time between two looks at a server.
pub fn tick(cluster: &Cluster) -> Duration {
    cluster.suspicion() / TICKS
}

/// After how many times `suspect_after` a request is given up, although its server answers pings
/// and says that its disk works. Silence and hung disks are noticed much sooner than this.
pub fn deadline<R: Request>() -> u32 {
    match R::KIND {
        // These need no disk, but may queue in the socket behind writes.
        Probe::KIND | Fence::KIND => 10,
        // A commit waits for these. Beyond this it is quicker to rebuild the parts elsewhere.
        Seal::KIND | Confirm::KIND => 10,
        // One request may read many gigabytes.
        Scrub::KIND => 1000,
        // A slow disk may have the stripes of every aggregator in its queue.
        _ => 30,
    }
}

/// How long a question waits for a broken link to be dialled again. A server that has restarted
/// answers at once, and counting it as down would have all its parts rebuilt.
pub fn reconnecting(cluster: &Cluster) -> Duration {
    cluster.suspicion() / 16
}

/// A stall this long counts when judging whether many disks are stalling at once. It is well
/// below `suspect_after`, so disks that stall together are all counted before the first is hung.
pub fn notable_stall(cluster: &Cluster) -> Duration {
    cluster.suspicion() / 2
}

/// For how long a notable stall still counts after it has ended. A small save uses few servers,
/// so it meets disks that are all slow one after another.
pub fn stall_memory(cluster: &Cluster) -> Duration {
    cluster.suspicion() * 5
}

/// A disk that stalls this long has hung, even if many others are stalled too.
pub fn longest_shared_stall(cluster: &Cluster) -> Duration {
    cluster.suspicion() * 10
}

/// How much longer to wait for a group's last stripes, when the others took `elapsed`.
pub fn patience_for_stragglers(elapsed: Duration) -> Duration {
    (elapsed * 2).max(Duration::from_millis(200))
}

/// How long to wait for a single stripe, which has no others to be compared with. Rebuilding it
/// takes eight reads, so this is long enough that an ordinary queue does not set that off.
pub fn patience_for_one_stripe(cluster: &Cluster) -> Duration {
    cluster.suspicion() / 4
}
