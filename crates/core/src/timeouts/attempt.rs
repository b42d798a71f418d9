//! An attempt: its lease, its retries, and the tasks that it grants to aggregators.

use std::time::Duration;

use super::{link_silence, longest_shared_stall, suspect_after};
use crate::{Cluster, Status};

/// An attempt whose lease is not renewed for this long is abandoned. The lease is longer than
/// `silence`, so that a run's own ranks are the first to give up on it.
pub fn lease(silence: Duration) -> Duration {
    silence * 3 / 2
}

/// Whether a job with this `silence` can lose its [`lease`] in a pause that a server or an
/// aggregator is allowed.
pub fn is_lease_too_short(cluster: &Cluster, silence: Duration) -> bool {
    cluster.traits.lapse_ends_run && lease(silence) < suspect_after(cluster)
}

/// The time between two renewals of a [`lease`]. Several in a row can fail before it lapses.
pub fn lease_renewal(cluster: &Cluster, silence: Duration) -> Duration {
    (lease(silence) / 6).min(suspect_after(cluster))
}

/// A coordinator asks the catalog a question this often, and waits this long for the answer. Without
/// one it has other processes renew its lease, which it would otherwise do every `renewal`.
pub fn proxy_check(renewal: Duration) -> Duration {
    renewal / 2
}

/// How long one round of asking those proxies may take. The next round asks others.
pub fn proxy_round(renewal: Duration) -> Duration {
    renewal * 2
}

/// How long one proxy has before the next is asked as well. Sixteen are asked within one `renewal`.
pub fn proxy_head_start(renewal: Duration) -> Duration {
    renewal / 16
}

/// How long nothing may work before an attempt is refused with `status`. A job must survive a cut
/// of up to `silence`, and after the cut has ended a dial that began during it may still fail.
/// Lack of space is no cut, so it only has to outlast a round of reclaiming.
pub fn refuse_after(cluster: &Cluster, silence: Duration, status: Status) -> Duration {
    let least = suspect_after(cluster) * 3;
    match status {
        Status::NoSpace => least,
        _ => least.max(silence + suspect_after(cluster)),
    }
}

/// The longest pause between two tries at one step of an attempt.
pub fn retry_pause(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// If the catalog or the job's nodes take longer than this to answer, some node may be cut off.
/// The attempt is then not refused, because the node will come back or be reported as lost.
pub fn overdue_answer(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// How often the coordinator pings the tree, to find an [`overdue_answer`] well before it refuses.
pub fn tree_ping(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// An attempt that is stuck asks the servers this often how they are.
pub fn stuck_attempt_tick(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// The longest that one try takes to fail for lack of servers. A read may wait `suspect_after` for
/// its turn, for a stripe, for the others to rebuild it from, and for that stripe once more.
pub fn longest_failing_try(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 4
}

/// How long servers that an attempt needs may be seen to be out before it is refused. Disks that stall
/// together get their whole time, and the attempt a moment more to do without them.
pub fn longest_shortage(cluster: &Cluster, silence: Duration) -> Duration {
    longest_shared_stall(cluster).max(refuse_after(cluster, silence, Status::Unavailable))
}

/// How long an attempt may lack one thing or another before it is refused. It is longer than any one
/// lack may last, and leaves time within promise 7's minute for a last slow try, and for the record.
pub fn longest_spell(cluster: &Cluster, silence: Duration) -> Duration {
    longest_shortage(cluster, silence) + suspect_after(cluster) * 2
}

/// A coordinator that was paused or out of touch refuses nothing for this long. A dial that began
/// meanwhile may still fail, and the next try must have time to succeed.
pub fn back_in_touch(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 2
}

/// How long an aggregator gets no task after its first failure. Each further failure doubles this.
pub const FIRST_AGGREGATOR_REST: Duration = Duration::from_millis(100);

/// The longest such rest. An aggregator that has recovered is tried again before an attempt is
/// refused.
pub const LONGEST_AGGREGATOR_REST: Duration = Duration::from_secs(2);

/// What a task gets on top of a multiple of the usual time, before another aggregator races it.
/// Without this, the jitter of very short tasks would start races.
pub const TASK_GRACE: Duration = Duration::from_millis(150);

/// A task is raced once it has stood still for this long, if none has finished yet to compare it with.
pub const FIRST_TASK_OVERDUE: Duration = Duration::from_secs(3);

/// A grant that has run for this long has work to lose. If it fails, its task comes back in instalments.
pub fn long_grant(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// A link that has lasted this long since it was given a task has carried that well, and for a [`long_grant`].
pub fn sound_task_link(cluster: &Cluster) -> Duration {
    link_silence(cluster) + long_grant(cluster)
}

/// How long a separate aggregator keeps a task whose coordinator seems to have hung up. A reset may look like that.
pub const HUNG_UP_GRANT: Duration = Duration::from_secs(1);

/// An aggregator counts a job's silence in ticks of this length, so that its own pause counts as
/// one tick at most.
pub fn job_stall_tick(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 32
}

/// A job whose nodes answer nothing for this long gives an aggregator's memory back, if another job
/// needs it. A job that is only busy gets some answer in that time.
pub fn job_stall(cluster: &Cluster) -> Duration {
    job_stall_tick(cluster) * 4
}

/// A job that has waited this long without a turn at an aggregator takes one from another job. That
/// is longer than [`job_stall`], so that a job which has stalled gives way before one that has not.
pub fn turn_wait(cluster: &Cluster) -> Duration {
    job_stall(cluster) * 2
}

/// The last server to sync gets at least this much longer than the others, before its stripes are
/// rebuilt elsewhere. Healthy syncs differ by less.
pub const LATE_SEAL_GRACE: Duration = Duration::from_millis(200);

/// However long a save is, a late server gets no more than this for the sake of a rebuild from the ranks. That
/// delays no answer, and all other machines are idle meanwhile.
pub fn longest_delay_of_mending(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How often a long save probes the servers while it writes.
pub fn loss_probe(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// A server that fails those probes for this long is rebuilt while the save still writes. A restart is over sooner.
pub fn lost_server(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 2
}

/// Such a rebuild begins only once half of the nodes have been done for this long. If all end together, it would
/// only delay the last of them, and be given up half done.
pub fn shortest_tail(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// A node counts as slow only if it ends a save at least this long after the median one.
pub fn slow_node(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// How often a coordinator probes a separate aggregator that has a task. Two such times without an answer
/// only start races.
pub fn aggregator_probe(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 16
}

/// How long an aggregator has to say that a task still moves, before that is raced. A task that is watched is
/// asked about this often.
pub fn progress_check(cluster: &Cluster) -> Duration {
    aggregator_probe(cluster) * 2
}

/// However much it costs to do without a late server, that begins after this long, or after as long
/// again as the others took. There is then time to finish within the 60 s of promise 7.
pub fn longest_hedge_delay(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 5
}
