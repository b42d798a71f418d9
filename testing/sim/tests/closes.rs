//! Promise 12 holds on servers and in both formats of a folder, and its checks can fail.

mod common;

use sheaf_net::InjectedBug;
use sheaf_sim::Promise;
use sheaf_sim::Scenario::{Closes, FlatCloses, RemovedCloses, SegmentsCloses};

const SEEDS: u64 = 1000;

const WORTH_REACHING: &str = "\
    killed jobs, deaths in a close, closes counted once, readers that follow, close Ok(())";
const IN_FOLDER: &str = "\
    mishap Stale, mishap DoneAndStale, mishap SentTwice, empty directories removed, \
    writes lost to a stale sync, close Err(PeerLost)";

#[test]
fn a_close_has_committed_on_servers() {
    common::holds(Closes, SEEDS, &format!("{WORTH_REACHING}, closes read after losses"));
}

#[test]
fn a_close_has_committed_in_a_folder() {
    for scenario in [SegmentsCloses, FlatCloses] {
        common::holds(scenario, 2 * SEEDS, &format!("{WORTH_REACHING}, {IN_FOLDER}"));
    }
}

#[test]
fn what_is_removed_under_an_open_file_stays_away_and_takes_no_later_close_along() {
    let listed = "closes removed, closes undone by going back, close Err(Conflict), close Ok(())";
    common::holds(RemovedCloses, SEEDS, listed);
}

#[test]
fn a_close_that_is_not_durable_on_servers_is_caught() {
    common::catches(Closes, SEEDS, InjectedBug::NoDataSync, Promise::Durable);
}

#[test]
fn every_injected_bug_is_caught_by_the_promise_that_it_breaks() {
    for bug in InjectedBug::IN_DRAFTS {
        let promise = match bug {
            InjectedBug::EveryCloseCounts => Promise::ClosesCountOnce,
            _ => Promise::CloseCommits,
        };
        for scenario in [Closes, SegmentsCloses, FlatCloses] {
            common::catches(scenario, SEEDS, bug, promise);
        }
    }
}

#[test]
fn a_close_does_not_wait_for_two_dead_jobs_in_turn() {
    common::holds(sheaf_sim::Scenario::TwoDeadJobs, 200, "close Ok(())");
}
