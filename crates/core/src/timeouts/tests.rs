//! The orderings between the limits. Each message says what would go wrong without its ordering.

use std::time::Duration;

use super::*;
use crate::Status;
use crate::message::server::{Probe, Read, Seal, Write};

/// Settings from those of fast tests to those of a very slow site.
const SETTINGS: [(f64, f64); 5] =
    [(4.0, 20.0), (0.5, 5.0), (1.0, 20.0), (4.0, 120.0), (30.0, 60.0)];

fn for_all_settings(check: impl Fn(&Cluster, Duration)) {
    for (suspect_after, silence) in SETTINGS {
        check(&Cluster { suspect_after, ..Cluster::default() }, Duration::from_secs_f64(silence));
    }
}

#[track_caller]
fn shorter(first: Duration, second: Duration, otherwise: &str) {
    assert!(first < second, "{first:?} is not shorter than {second:?}, so {otherwise}");
}

fn deadline<R: crate::message::Request>(cluster: &Cluster) -> Duration {
    request_tick(cluster) * request_deadline_ticks::<R>()
}

#[test]
fn a_lease_outlasts_its_renewals() {
    for_all_settings(|cluster, silence| {
        let (lease, renewal) = (lease(silence), lease_renewal(cluster, silence));
        shorter(renewal * 5, lease, "a few failed renewals end an attempt");
        let by_proxy = proxy_check(renewal) * 2 + proxy_round(renewal);
        shorter(renewal + by_proxy, lease, "the lease lapses before a proxy has renewed it");
        shorter(silence + renewal, lease, "a pause that a job must survive ends its attempt");
        shorter(job_link_silence(silence), lease, "maintenance gives up before the ranks do");
        shorter(owner_renewal(cluster) * 2, owner_takeover(cluster), "one failure loses ownership");
    });
}

#[test]
fn a_lease_is_too_short_only_below_a_clusters_suspect_after() {
    for_all_settings(|cluster, silence| assert!(!is_lease_too_short(cluster, silence)));
    let cluster = Cluster { suspect_after: 3.0, ..Cluster::default() };
    assert!(!is_lease_too_short(&cluster, Duration::from_secs(2)));
    assert!(is_lease_too_short(&cluster, Duration::from_millis(1999)));
    let folder = Cluster { suspect_after: 3.0, ..Cluster::of_folder(Default::default()) };
    assert!(!is_lease_too_short(&folder, Duration::from_millis(1999)));
}

#[test]
fn a_cut_shorter_than_the_silence_only_delays_a_job() {
    for_all_settings(|cluster, silence| {
        let (limit, refusal) =
            (job_link_silence(silence), refuse_after(cluster, silence, Status::Unavailable));
        shorter(silence + link_tick(limit) * 2, limit, "an old ping makes a rank seem dead");
        shorter(silence, refusal, "the call is refused during the cut");
        shorter(tree_ping(cluster) + overdue_answer(cluster), refusal, "the cut is noticed late");
        shorter(leader_redial(silence) * 3, limit, "a stuck connection loses a node");
        shorter(NEIGHBOUR_QUIET + OWN_OUTAGE, limit, "a node that is cut off blames another");
        shorter(silence, rendezvous_outage(silence), "the root gives up during the cut");
        shorter(rendezvous_outage(silence), limit, "the root waits for nodes that have left");
        shorter(limit, shut_out(silence), "a join fails while ranks are still trying");
    });
}

#[test]
fn failures_are_worked_around_before_an_attempt_is_refused() {
    for_all_settings(|cluster, silence| {
        let refusal = refuse_after(cluster, silence, Status::NoSpace);
        shorter(link_silence(cluster), longest_failing_try(cluster), "silence counts too little");
        shorter(overdue_answer(cluster) * 2, refusal, "a pause refuses the attempt");
        shorter(stuck_attempt_tick(cluster), overdue_answer(cluster), "a tick seems a pause");
        shorter(link_silence(cluster), back_in_touch(cluster), "an old dial refuses the attempt");
        shorter(retry_pause(cluster) * 4, refusal, "there is time for too few tries");
        shorter(job_stall(cluster), link_silence(cluster), "a stalled job holds up others");
    });
}

#[test]
fn a_slow_server_is_hedged_then_avoided_then_given_up() {
    for_all_settings(|cluster, _| {
        let probed = request_tick(cluster) * TICKS_BEFORE_PROBING;
        shorter(lone_stripe_hedge(cluster), hung_disk(cluster), "hedging never helps");
        shorter(probed, notable_stall(cluster), "stalls are reported late");
        shorter(notable_stall(cluster), hung_disk(cluster), "a shared stall is taken for a hang");
        shorter(hung_disk(cluster), stall_memory(cluster), "stalls in a row do not add up");
        shorter(hung_disk(cluster), deadline::<Probe>(cluster), "a hang is found by deadline");
        assert!(longest_shared_stall(cluster) <= deadline::<Seal>(cluster));
        shorter(longest_shared_stall(cluster), deadline::<Read>(cluster), "reads give up first");
        shorter(fence_lookup(cluster), deadline::<Write>(cluster), "writes give up first");
        shorter(fence_lease(cluster), link_silence(cluster), "fencing waits longer than needed");
        shorter(copy_description(cluster), link_silence(cluster), "the asker gives up first");
    });
}

#[test]
fn a_slow_save_waits_for_a_seal_as_long_as_it_has_worked() {
    let cluster = &Cluster::default();
    let wait = |spent| request_tick(cluster) * commit_deadline_ticks::<Seal>(cluster, spent);
    assert_eq!(wait(Duration::from_secs(1)), deadline::<Seal>(cluster));
    assert_eq!(wait(Duration::from_secs(700)), Duration::from_secs(700));
}

/// A server whose disk always has other syncs to do gets this whole deadline.
#[test]
#[should_panic = "known issue"]
fn a_long_save_gives_up_on_a_busy_server_that_never_confirms_within_a_minute() {
    let cluster = &Cluster::default();
    let ticks = commit_deadline_ticks::<Seal>(cluster, Duration::from_secs(700));
    shorter(request_tick(cluster) * ticks, Duration::from_secs(60), "known issue: it waits on");
}

#[test]
fn the_defaults_keep_the_promised_times() {
    let (cluster, silence) = (&Cluster::default(), DEFAULT_SILENCE);
    let noticed = job_link_silence(silence) + NEIGHBOUR_TICK;
    let outcome = noticed + replication_of_loss(cluster) + CATALOG_CALL;
    shorter(outcome, Duration::from_secs(30), "a dead rank's outcome comes too late (promise 7)");
    let outcome = noticed + long_cut(silence) + replication_of_loss(cluster);
    shorter(outcome, Duration::from_secs(30), "short cuts hide a death for too long (promise 7)");
    let takeover = owner_renewal(cluster) + owner_takeover(cluster) + maintenance_tick(cluster);
    shorter(takeover, Duration::from_secs(10), "repair starts too late");
    assert_eq!(silence_without_job(cluster), silence);
    assert_eq!(FOLDER_SAVE_SILENCE, DEFAULT_LATENESS);
    let refusal = refuse_after(cluster, silence, Status::Unavailable);
    let refused = longest_failing_try(cluster) * 2 + refusal;
    shorter(refused, Duration::from_secs(60), "a refusal comes too late (promise 7)");
    let refused = longest_shared_stall(cluster) + longest_failing_try(cluster);
    shorter(refused, Duration::from_secs(60), "many hung disks delay a refusal (promise 7)");
    let recording = repeated_replication(replication(cluster)) * 3;
    let refused = link_silence(cluster) + longest_shortage(cluster, silence) + recording;
    shorter(refused + silence, Duration::from_secs(60), "a pause delays a refusal (promise 7)");
    shorter(LONGEST_AGGREGATOR_REST, refusal, "an aggregator that is back is never tried");
    shorter(REDIAL_PAUSE, server_reconnect(cluster), "a restarted server counts as down");
}

#[test]
fn the_fixed_limits_nest() {
    shorter(ETCD_HEAD_START * 3, CATALOG_CALL, "a call cannot try all three members");
    let noticed = ETCD_CHECK + CATALOG_MEMBER_PROBE * 3;
    shorter(noticed, ETCD_THIRD_MEMBER, "two members go on without one that is running");
    shorter(ETCD_THIRD_MEMBER + CATALOG_CALL, DEFAULT_SILENCE, "a join gives up on two members");
    shorter(CATALOG_CALL, CATALOG_CONNECTION, "a slow connection starts over with each call");
    shorter(link_tick(Duration::MAX) * 2, NEIGHBOUR_QUIET, "a healthy neighbour seems quiet");
    shorter(NEIGHBOUR_TICK, OWN_OUTAGE, "every tick is taken for a pause");
    shorter(job_link_silence(DEFAULT_SILENCE), TCP_GIVE_UP, "the kernel judges silence");
    shorter(FOLDER_IDLE_RENEWAL, FOLDER_SAVE_SILENCE, "a save that has just begun is suspected");
    shorter(DEFAULT_LATENESS, FOLDER_IDLE_RUN.min(FORGET_RUN), "a late run is forgotten");
}
