//! Storage servers, their disks, and the requests that clients send to them.

use std::time::Duration;

use super::suspect_after;
use crate::Cluster;
use crate::message::Request;
use crate::message::server::{Confirm, Fence, Probe, ReadBack, Scrub, Seal};

/// How long a server may trust what the catalog last told it about an attempt's fences. Whoever
/// fences an epoch waits this long for a server that does not answer.
pub fn fence_lease(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// How long a write waits for its server to learn the fences from the catalog. The write is then
/// refused, so that the writer can find out whether another server would do.
pub fn fence_lookup(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// How much longer than another a server may take to find a catalog that is back, before it counts as cut off.
/// It is less than a [`fence_lookup`], so that one further refusal shows it.
pub fn server_finds_catalog(cluster: &Cluster) -> Duration {
    fence_lookup(cluster) * 3 / 4
}

/// For how long a writer leaves out a server that is cut off from the catalog. Each further try may cost
/// it a [`fence_lookup`], but a segment may take minutes and must not stay narrow for all that time.
pub fn out_of_touch_server(cluster: &Cluster) -> Duration {
    fence_lookup(cluster) * 4
}

/// How many [`request_tick`]s there are in `suspect_after`.
pub const REQUEST_TICKS: u32 = 8;

/// How often a waiting request looks at its server. Waiting is counted in these ticks, so a process
/// that was paused does not blame a server for the time that it missed.
pub fn request_tick(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / REQUEST_TICKS
}

/// After this many ticks without an answer, the server is asked how its disk is. Most requests
/// are answered sooner, and so cost no probe.
pub const TICKS_BEFORE_PROBING: u32 = 2;

/// After this many ticks a request is given up, although its server answers pings and says that its
/// disk works. Silence and hung disks are noticed much sooner than this.
pub fn request_deadline_ticks<R: Request>() -> u32 {
    let times_suspect_after = match R::KIND {
        // These need no disk, but may queue in the socket behind writes.
        Probe::KIND | Fence::KIND => 10,
        // A commit waits for these, and may give them longer: see `commit_deadline_ticks`.
        Seal::KIND | Confirm::KIND => 10,
        // One request may read many gigabytes.
        Scrub::KIND | ReadBack::KIND => 1000,
        // A slow disk may have the stripes of every aggregator in its queue.
        _ => 30,
    };
    times_suspect_after * REQUEST_TICKS
}

/// The deadline of a seal or a confirmation, in a save that has `spent` so long on writing and
/// on its rounds so far.
///
/// Giving up means rebuilding the server's parts on the same disks, which may take that long again.
/// With a fixed deadline, disks that need longer would have their parts rebuilt round after round.
/// A server that is silent, or whose disk has hung or is idle, is given up as soon as ever.
pub fn commit_deadline_ticks<R: Request>(cluster: &Cluster, spent: Duration) -> u32 {
    let ticks_spent = spent.div_duration_f64(request_tick(cluster)) as u32;
    request_deadline_ticks::<R>().max(ticks_spent)
}

/// How long a question waits for a broken link to be dialled again. A server that has restarted
/// answers at once, and counting it as down would have all its parts rebuilt.
pub fn server_reconnect(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 16
}

/// How long a confirmation waits for a server that may be restarting, unless its parts are being rebuilt.
pub fn restart_patience(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// For how long after it has seen a server restart a writer expects others to, and has each segment sealed
/// as it ends. That costs a sync of each server's folder, which a save otherwise needs only once.
pub fn restart_memory(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 15
}

/// How often a server syncs what a save has written, and reads that back. A save ends with about this much unread.
pub fn read_back_round(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 8
}

/// How long a server that keeps restarting within one save waits before it reads that back unasked. A kill voids
/// what it has read, so it would otherwise spend each boot on the same stripes, and take few new ones.
pub fn reading_after_restarts(cluster: &Cluster) -> Duration {
    2 * restart_patience(cluster)
}

/// How long a server that is told to end may take to sync what it has.
pub fn winding_down(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// How often a server looks whether anybody can still want what its earlier boots left unsealed.
pub fn leftover_check(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// The same, while a draft needs some of that. A file may be open for hours, and each look reads all drafts.
pub fn leftover_check_for_drafts(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 8
}

/// How long a writer with too few servers waits for those that are down to be dialled again. One
/// may seem down only because it has restarted since its link was made.
pub fn too_few_servers(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// A server whose disk finishes nothing for this long is worked around, like one that is silent.
pub fn hung_disk(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// The same for a disk whose slow operations have lately taken as long as `pace`. One operation may move several
/// stripes, and taking that for a hang would have all the server's parts written again, on disks as slow.
pub fn hung_disk_at(cluster: &Cluster, pace: Duration) -> Duration {
    (hung_disk(cluster) + pace * 3).min(longest_shared_stall(cluster))
}

/// A stall this long shows a disk's pace once it has ended. A healthy disk has few of them.
pub fn slow_disk_operation(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 8
}

/// For how long such a stall counts. It outlasts the time for which a slow disk is idle between two steps of a save.
pub fn disk_pace_memory(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 75
}

/// A stall this long counts when judging whether many disks are stalling at once. It is well
/// below [`hung_disk`], so disks that stall together are all counted before the first is hung.
pub fn notable_stall(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// For how long a notable stall still counts after it has ended. A small save uses few servers,
/// so it meets disks that are all slow one after another.
pub fn stall_memory(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 5
}

/// A disk that stalls this long has hung, even if many others are stalled too. The refusal that may follow
/// must come within promise 7's minute, also if a rank is paused for a whole silence.
pub fn longest_shared_stall(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 8
}

/// A server that takes this long to answer a probe crawls. Its [`fence_lease`] may then run out before it
/// has been renewed, so that it refuses writes now and then.
pub fn crawling_answer(cluster: &Cluster) -> Duration {
    fence_lease(cluster)
}

/// A server that crawls has shown it, and has failed a try, within this time of its first lag. An attempt
/// that it has not held up by then is left to succeed.
pub fn crawl_shown(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 10
}

/// For how long one crawling answer counts. It outlasts [`crawl_shown`], by when a call is refused.
pub fn crawl_memory(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 12
}

/// A server that takes this long to answer lags. One that crawls does so nearly every time, which shows
/// when the crawl began.
pub fn lagging_answer(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 8
}

/// How much longer to wait for a group's last stripes before hedging, when the others took
/// `elapsed`. Healthy servers differ by less, and a hedge adds load.
pub fn straggler_hedge(elapsed: Duration) -> Duration {
    (elapsed * 2).max(Duration::from_millis(200))
}

/// How long a writer waits for one failure domain alone before hedging, in a group that has taken
/// `elapsed`. It has nothing else on its way, so the wait is pure loss, and the hedge delays nothing.
pub fn sole_straggler_hedge(elapsed: Duration) -> Duration {
    (elapsed / 16).max(Duration::from_millis(200))
}

/// A server that has answered nothing for this long gets a stripe only if a group needs it. One that
/// merely has a long queue has answered a probe by then.
pub fn quiet_server(cluster: &Cluster) -> Duration {
    request_tick(cluster) * (TICKS_BEFORE_PROBING + 1)
}

/// How long to wait before hedging, when no other stripe has arrived to compare with. Rebuilding a
/// stripe takes eight reads, so this is long enough that an ordinary queue does not cause it.
pub fn lone_stripe_hedge(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How long reads wait for a server that is down, while another job needs their aggregator. That is
/// time to dial a server that has come back, and to read a stripe.
pub fn last_resort_wait(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 8
}

/// How often there is such a wait. In between, the aggregator works off its queue.
pub fn last_resort_interval(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// What a writer has learned of a server's speed fades by half in this time, so that a server that
/// was slow gets another try.
pub const SERVER_PACE_HALF_LIFE: Duration = Duration::from_secs(15);

/// For how long the mount remembers that a read of an open file was refused. The kernel's further
/// tries, and those of a program that has got a short read, come within this time.
pub fn refusal_memory(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 4
}

/// How long each of those tries may take. It leaves time for a [`lone_stripe_hedge`].
pub fn read_after_refusal(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// How long a server that claims a number waits for the others. It must connect to each and ask it,
/// which takes up to four round trips, and each must do the same in return.
pub fn ballot(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 8
}

/// How often a server checks that its data folder is still there. If it is not, the server stops.
pub fn data_folder_check(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How often a server that takes no writes probes its disk. Each probe costs one small sync.
pub fn disk_probe(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// How long a server that has just started waits before it scrubs, so that it serves clients first.
pub fn first_scrub(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// How long a rank leaves an object of an open file unsealed. A server that restarts meanwhile loses its
/// part. A rank that writes steadily fills a segment sooner, and so makes no more objects for this.
pub fn unsealed_object(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 3 / 4
}
