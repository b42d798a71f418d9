//! Promise 12 holds on servers and in both formats of a folder, and its checks can fail.

mod common;

use sheaf_net::InjectedBug;
use sheaf_sim::Promise;
use sheaf_sim::Scenario::{Closes, FlatCloses, SegmentsCloses};

const SEEDS: u64 = 1000;

const WORTH_REACHING: &str = "\
    killed jobs, deaths in a close, closes counted once, readers that follow, close Ok(())";
const IN_FOLDER: &str = "\
    mishap Stale, mishap DoneAndStale, mishap SentTwice, empty directories removed, \
    writes lost to a stale sync, close Err(PeerLost)";

#[test]
fn a_close_has_committed_on_servers() {
    common::holds(Closes, SEEDS, WORTH_REACHING);
}

#[test]
fn a_close_has_committed_in_a_folder() {
    for scenario in [SegmentsCloses, FlatCloses] {
        common::holds(scenario, SEEDS, &format!("{WORTH_REACHING}, {IN_FOLDER}"));
    }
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
