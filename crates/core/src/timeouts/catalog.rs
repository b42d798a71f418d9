//! The catalog, and the servers' copies of it.

use std::time::Duration;

use super::suspect_after;
use crate::Cluster;

/// The longest that one call to the catalog takes. It leaves etcd time for an election.
pub const CATALOG_CALL: Duration = Duration::from_secs(5);

/// How long a connection to the catalog may take to open, or be silent. This is longer than a
/// call, so that a connection which is slow to open, because thousands open at once, is ready for
/// the next call instead of starting over.
pub const CATALOG_CONNECTION: Duration = Duration::from_secs(8);

/// How long one etcd member has to answer before the next is asked whether it could do better.
/// A paused member thus delays a call by much less than [`CATALOG_CALL`].
pub const ETCD_HEAD_START: Duration = Duration::from_millis(400);

/// How long one try at changing etcd's membership may take. The next try asks another member.
pub const ETCD_MEMBERSHIP_CHANGE: Duration = Duration::from_secs(3);

/// How long a catalog member has to say how it is. One that takes longer counts as away.
pub const CATALOG_MEMBER_PROBE: Duration = Duration::from_secs(2);

/// A folder's log that still seems to have a hole after this long is damaged. Until then the hole
/// may be a stale cache, since NFS caches a directory for a minute.
pub const FOLDER_LOG_STALE: Duration = Duration::from_secs(90);

/// How long a change to the catalog waits for silent servers to copy it.
pub fn replication(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// The same, when a run is declared lost. The lost rank's silence has already used most of the 30 s
/// in which the other ranks are promised an outcome.
pub fn replication_of_loss(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// While it declares a run lost, a leader looks this often whether the coordinator has ended it.
pub fn run_ended_poll(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 8
}

/// How often a server brings its copy up to date when nobody asks it to. This bounds how long a
/// catalog that was lost or rolled back goes unnoticed.
pub fn catalog_follow(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How long a server waits for the others to say how far their copies have got.
pub fn copy_position_answer(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How long a server waits for the catalog when it is asked to describe its copy. It must answer
/// while the catalog is down too, and before the asker gives up.
pub fn copy_description(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 5
}

/// The longest pause before a change to a draft is tried again, when another change came first.
pub fn draft_retry_pause(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 16
}
