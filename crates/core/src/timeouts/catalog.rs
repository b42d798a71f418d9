//! The catalog, and the servers' copies of it.

use std::time::Duration;

use super::suspect_after;
use crate::Cluster;

/// The longest that one call to the catalog takes. It leaves etcd time for an election.
pub const CATALOG_CALL: Duration = Duration::from_secs(5);

/// A change to the catalog that has lost to others for this long claims the next turn. The others
/// wait this long for it, which is several round trips to all but a very distant catalog.
pub const CLAIM_WAIT: Duration = Duration::from_secs(1);

/// A claimant whose tries are slow may ask for up to this long. If it dies, all others are held up
/// for so long, once.
pub const LONGEST_CLAIM_WAIT: Duration = Duration::from_secs(3);

/// A change that has lost to others for this long no longer waits until it may claim a turn. A save
/// makes two changes, so in a crowd one from afar takes a little over twice as long.
pub const STARVED_CHANGE: Duration = Duration::from_secs(5);

/// While a call's outcome keeps losing to other changes or waits for servers, its lease is renewed this often.
pub const DECIDING_RENEWAL: Duration = Duration::from_secs(2);

/// How long a connection to the catalog may take to open, or be silent. This is longer than a
/// call, so that a connection which is slow to open, because thousands open at once, is ready for
/// the next call instead of starting over.
pub const CATALOG_CONNECTION: Duration = Duration::from_secs(8);

/// How long a blank member gives its partner to replay its log, before each try at joining it.
pub const ETCD_PARTNER_REPLAY: Duration = Duration::from_secs(1);

/// How long a read waits for another etcd member to second its head. Most of [`CATALOG_CALL`] is left for the read.
pub const ETCD_SECONDING: Duration = Duration::from_secs(1);

/// After such a wait in vain, how long a process goes by the one member that it reaches.
pub const ETCD_UNSECONDED: Duration = Duration::from_secs(20);

/// When every etcd member is read, how long the last is waited for once the others have answered.
pub const ETCD_LAST_MEMBER: Duration = Duration::from_secs(2);

/// How long one etcd member has to answer before the next is asked whether it could do better.
/// A paused member thus delays a call by much less than [`CATALOG_CALL`].
pub const ETCD_HEAD_START: Duration = Duration::from_millis(400);

/// How long one try at changing etcd's membership may take. The next try asks another member.
pub const ETCD_MEMBERSHIP_CHANGE: Duration = Duration::from_secs(3);

/// How long a catalog member has to say how it is. One that takes longer counts as away.
pub const CATALOG_MEMBER_PROBE: Duration = Duration::from_secs(2);

/// How long two etcd members that could start wait for the third, whose disk may be the only one
/// with the newest changes. Going on without it can cost a recovery, but never a wrong answer. A
/// job that is started together with them must still find a catalog in time.
pub const ETCD_THIRD_MEMBER: Duration = Duration::from_secs(10);

/// How often a member looks at its etcd, and at the other members. If both of those have restarted,
/// it must join them well within [`ETCD_THIRD_MEMBER`].
pub const ETCD_CHECK: Duration = Duration::from_millis(500);

/// How often a member compares its etcd with the other two. Calls wait while they differ, so a job
/// that is started together with a damaged member must still find a catalog in time.
pub const ETCD_COMPARISON: Duration = Duration::from_secs(1);

/// How long a member waits for its etcd to drop old records, before it asks again. They may be gigabytes.
pub const ETCD_COMPACTION: Duration = Duration::from_secs(60);

/// An etcd that has no leader for this long is started again, since the others may have gone on
/// without it. That is time for many elections.
pub const ETCD_LEADERLESS: Duration = Duration::from_secs(10);

/// The same for an etcd that has yet to serve. It doubles with each try, in case the disk is slow.
pub const ETCD_FIRST_LEADER: Duration = Duration::from_secs(20);

/// How long an etcd that leads and commits nothing is paused. That is time for two elections.
pub const ETCD_GIVING_WAY: Duration = Duration::from_secs(4);

/// An etcd member lags if it takes longer than this to say how it is. TCP takes longer to repeat a
/// packet that was lost.
pub const ETCD_LAG: Duration = Duration::from_millis(125);

/// How long a leader tries to hand over, which is etcd's election timeout.
pub const ETCD_HAND_OVER: Duration = Duration::from_secs(1);

/// How soon a member notices that its etcd has ended, and ends too.
pub const ETCD_EXIT_POLL: Duration = Duration::from_millis(20);

/// How long a member waits for its folder, or its port. The etcd of one that was killed holds them
/// until it has finished dying, which may take a sync.
pub const ETCD_DYING: Duration = Duration::from_secs(5);

/// How long a change to the catalog waits for silent servers to copy it.
pub fn replication(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// The same, when a run is declared lost. The lost rank's silence has already used most of the 30 s
/// in which the other ranks are promised an outcome.
pub fn replication_of_loss(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 2
}

/// The same, for an outcome that needs no copies, when the silent servers have just been waited for.
/// A refusal has little of its 60 s left by then.
pub fn repeated_replication(replication: Duration) -> Duration {
    replication / 4
}

/// For how long a `look` for a quorum that took so long is trusted, and how long an outcome that saves
/// nothing then waits for its copies. If the quorum goes in that time and a rank dies too, the others wait.
pub fn copies_after_look(look: Duration) -> Duration {
    look * 4 + Duration::from_millis(250)
}

/// How long a change to a draft waits for a quorum of servers, if one try waits for `replication`.
/// By default this is as long as an attempt waits for servers.
pub fn quorum_wait(replication: Duration) -> Duration {
    replication * 6
}

/// The same, for a commit that cannot succeed, in an attempt that has already `lacked` something for so
/// long. Its refusal would be late after the whole wait. A slow server still gets a second try.
pub fn quorum_wait_after(replication: Duration, lacked: Duration) -> Duration {
    quorum_wait(replication).saturating_sub(lacked).max(replication / 2)
}

/// How long one try at opening an attempt waits for the servers, in all. They go on copying, so the
/// next try has less to wait for. By default three tries fit in the 60 s of promise 7.
pub fn quorum_try(replication: Duration) -> Duration {
    replication * 4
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

/// The same, if too few have answered in that time. Connecting to a server and asking it takes up to
/// four round trips, and it is not suspected unless one of them takes [`suspect_after`].
pub fn slow_copy_position_answer(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 4
}

/// How long a server waits for the catalog when it is asked to describe its copy. It must answer
/// while the catalog is down too, and before the asker gives up.
pub fn copy_description(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 5
}

/// How long a recovery waits for the servers to find its mark. That is time for them to connect to a
/// slow catalog, and to ask it.
pub fn recovery_mark(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 3
}

/// The longest pause before a change to a draft is tried again, when another change came first.
pub fn draft_retry_pause(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 16
}
