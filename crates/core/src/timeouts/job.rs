//! The ranks of a job, and the tree of its node leaders.

use std::time::Duration;

use super::suspect_after;
use crate::Cluster;

/// The default of `SHEAF_SILENCE`: a rank that is silent for this long counts as dead.
pub const DEFAULT_SILENCE: Duration = Duration::from_secs(20);

/// The default of `SHEAF_LATENESS`: how long the other ranks wait for one that is alive.
pub const DEFAULT_LATENESS: Duration = Duration::from_secs(600);

/// How long a link within a job may hear nothing. A rank that is cut off for just under `silence`
/// is unheard for longer than that: its last ping may be half a second old when the cut begins,
/// and TCP may take a second to retransmit when the cut ends.
pub fn job_link_silence(silence: Duration) -> Duration {
    silence.saturating_add(Duration::from_secs(2))
}

/// How long a link between leaders may hear nothing, or a dial may take, before the leader dials
/// again. A connection that is stuck is thus replaced long before the neighbour counts as lost.
pub fn leader_redial(silence: Duration) -> Duration {
    (job_link_silence(silence) / 4).min(Duration::from_secs(3))
}

/// How often a rank is asked how far its strand has come, and the strand is compared with others.
pub const STRAND_PROGRESS: Duration = Duration::from_millis(500);

/// No strand is late sooner than this. A sync may take as long on a busy disk.
pub const STRAND_GRACE: Duration = Duration::from_secs(2);

/// A strand whose file has not answered for this long is left to the leader, which writes new files.
pub const STRAND_STALL: Duration = Duration::from_secs(10);

/// How long the leader waits for the old files to be removed before it begins the new ones.
pub const STRAND_REMOVAL: Duration = Duration::from_secs(1);

/// How long a leader keeps a slot for an aggregator on its node. One that is later asks for the bytes again.
pub const SLOT_LOAN: Duration = Duration::from_secs(1);

/// A leader counts its neighbours' silence in ticks of this length, so that its own pause counts
/// as one tick at most.
pub const NEIGHBOUR_TICK: Duration = Duration::from_millis(250);

/// When a neighbour has been quiet for this long, a leader checks whether its own node is cut off.
/// Pings are at most a second apart, so a healthy neighbour is never so quiet.
pub const NEIGHBOUR_QUIET: Duration = Duration::from_millis(1500);

/// A node that nobody answers for this long is cut off, and one whose tick is this late was paused.
pub const OWN_OUTAGE: Duration = Duration::from_secs(1);

/// A leader that was paused for this long starts to count its neighbours' silence again. Doing so
/// after shorter pauses too would delay the news of a death beyond the promised 30 s.
pub fn long_pause(silence: Duration) -> Duration {
    job_link_silence(silence) / 3
}

/// The same for a leader that was cut off. Shorter cuts together delay that news by this much at most.
pub fn long_cut(silence: Duration) -> Duration {
    job_link_silence(silence) / 4
}

/// A listener that has had to turn connections away for this long fails the join. A rank that is
/// turned away keeps trying for one `silence`, so by then it has given up.
pub fn shut_out(silence: Duration) -> Duration {
    job_link_silence(silence) * 3 / 2
}

/// While ranks are missing, the root checks this often that the catalog still has its address.
pub const RENDEZVOUS_CHECK: Duration = Duration::from_millis(500);

/// After an outage of the catalog of this length, the root assumes that other nodes have given up
/// joining. They wait for [`job_link_silence`], and the root may have seen the outage late.
pub fn rendezvous_outage(silence: Duration) -> Duration {
    job_link_silence(silence).saturating_sub(2 * RENDEZVOUS_CHECK)
}

/// In a folder, the pause before a joining leader tries a write again that has failed.
pub fn job_file_retry(silence: Duration) -> Duration {
    silence / 4
}

/// How long the name of a node's leader may be taken, and yet refuse callers, before ranks pass it over.
/// A leader is in that state only for a moment, as it starts.
pub const NAME_REFUSES: Duration = Duration::from_secs(1);

/// After a rank has joined with bad settings, the rest get this long to arrive and be told.
pub const FAILED_JOIN_LINGER: Duration = Duration::from_secs(5);

/// A poll that has not ended after this long has its leader watch for silence. Most end sooner, and so
/// cost no pings.
pub const QUICK_POLL: Duration = Duration::from_millis(100);

/// A job stops if no more than this is left before its deadline. `work` is what it would have to do if
/// it went on, at the slowest pace so far, and may take half as long again.
///
/// A hundredth of the time that was `allotted` to it is for leaving, and for a first save, whose length
/// nobody knows. Four minutes are enough for the largest that Sheaf is made for.
pub fn time_to_stop(work: Duration, allotted: Duration) -> Duration {
    let reserve = (allotted / 100).clamp(Duration::from_secs(1), Duration::from_secs(240));
    work.saturating_add(work / 2).saturating_add(reserve)
}

/// How long leaving waits for the other ranks, so that the run's record can be removed.
pub const LEAVE: Duration = Duration::from_secs(5);

/// How long a leader tries alone to record that its run is lost. It then drops its neighbours,
/// which makes them try too, because they may reach a catalog that this node cannot.
pub fn record_loss_alone(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// How much longer a leader waits before it reports another leader as late. The leader next to
/// the late rank can name that rank, so it should report first.
pub fn late_leader_delay(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How long a job that holds a share of its node's memory may take to answer. After that it counts
/// as paused, and other jobs on the node stop waiting for it.
pub fn memory_holder_answer(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// A rank that enters a call this much later than the first is logged at once, since a call that fails
/// has no report.
pub const NOTABLE_LATENESS: Duration = Duration::from_secs(1);

/// A save's report names a server that has held it up for this long. Healthy servers differ by less.
pub const NOTABLE_SERVER_LATENESS: Duration = Duration::from_millis(500);
