//! Connections and links.

use std::time::Duration;

use super::suspect_after;
use crate::Cluster;

/// A link to or from a server or an aggregator closes when it has heard nothing for this long.
pub fn link_silence(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// A link whose other end has gone gets this long to take in what had arrived. It closes as soon as
/// it has, so this matters only to one that has stopped reading for lack of memory.
pub const LINK_DRAIN: Duration = Duration::from_secs(1);

/// How long part of a frame's bulk data may lie in a socket, while its reader sleeps until the rest has come.
/// A link that may hear nothing for `limit` then still hears something in each tick. It is no shorter, since a
/// server that many share takes in each stripe over hundreds of milliseconds, and pays for each waking.
pub fn unread_bulk(limit: Duration) -> Duration {
    link_tick(limit) / 2
}

/// How often a link that may hear nothing for `limit` looks whether it has heard anything, and
/// sends a ping. The link may close up to one tick before its limit, or one tick after it.
pub fn link_tick(limit: Duration) -> Duration {
    (limit / 8).min(Duration::from_millis(500))
}

/// How often the keeper of a page looks whether its call has ended, and the page's memory can be freed.
pub const PAGE_EXPIRY: Duration = Duration::from_secs(1);

/// The pause between tries to reach a peer that is down.
pub const REDIAL_PAUSE: Duration = Duration::from_millis(100);

/// How long one socket tries to connect before a new one is tried. The kernel waits longer and
/// longer between its own tries, so it would be slow to notice that a cut has ended.
pub const CONNECT_PER_SOCKET: Duration = Duration::from_secs(2);

/// How long a local listener's backlog may stay full before that counts as a refusal. It is less than
/// [`CONNECT_PER_SOCKET`], after which the wait would begin again.
pub const FULL_BACKLOG: Duration = Duration::from_millis(1500);

/// How long an accepted connection may take to prove that it has the key. This is long because
/// thousands of ranks may connect at once.
pub const HANDSHAKE: Duration = Duration::from_secs(30);

/// The kernel probes an idle connection this often, so that one to a host that has gone is freed.
pub const TCP_KEEPALIVE: Duration = Duration::from_secs(60);

/// When the kernel gives up on a host. This is long because links judge silence themselves. Left
/// alone, a kernel that retransmits every second would give up in a quarter of a minute.
pub const TCP_GIVE_UP: Duration = Duration::from_secs(600);

/// How often a long-lived process looks whether the cluster file has changed.
pub fn cluster_file_poll(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// How long a process waits to read the cluster file again. The file may be on a shared file
/// system, and a call must not hang because that does.
pub const CLUSTER_FILE_READ: Duration = Duration::from_secs(1);
