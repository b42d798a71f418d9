//! Restarts on other grids keep every promise when separate aggregators scatter them, and go round a cut link.

#[allow(dead_code, reason = "no bug is injected here")]
mod common;

use common::known::Failure;
use sheaf_sim::{Promise, Scenario};

const SEEDS: u64 = 1000;

#[test]
fn every_promise_holds_when_separate_aggregators_scatter() {
    let listed = "\
        surveyed, scattered, updates scattered, cleared before scattering, letters relayed, revoked, \
        cleared with fills, read by both routes, many rounds, \
        fault Cut, fault Kill, fault Pause, status Ok, status PeerLost, \
        injected at Step(RankCopying), injected at Step(WindowFilled)";
    common::holds(Scenario::SeparateRegrid, SEEDS, listed);
}

/// An open bug remains: an aggregator that dies loses all the windows on their way. Here one may take over 30 s,
/// which is most of an aggregator's life. So a call is refused if none gets done for 24 s, and a partial save is
/// late, since its windows are read before they are written.
#[test]
fn long_tasks_keep_their_work_among_short_faults_that_never_cease() {
    let mut sweep = sheaf_sim::sweep(Scenario::LongTasks, common::seeds(24), None, usize::MAX);
    let lost_aggregators = Failure(Promise::Progress, "Unavailable, message: \"aggregator ");
    let lost_windows = Failure(Promise::Progress, "with Restarts, the update took");
    sweep.violations.retain(|_, it| !lost_aggregators.matches(it) && !lost_windows.matches(it));
    assert!(sweep.violations.is_empty(), "{:?}", sweep.violations);
    for what in ["case Resets", "case Pauses", "case Restarts", "scattered"] {
        assert!(sweep.coverage.contains_key(what), "no seed reached: {what}");
    }
}

#[test]
fn the_servers_have_work_throughout_a_restart_of_many_rounds() {
    common::holds(Scenario::Waves, 6, "timed");
}

#[test]
#[should_panic(expected = "known issue")]
fn one_cut_link_adds_five_seconds_at_most() {
    common::holds_but_for(Scenario::CutLink, 100, Failure(Promise::Progress, "twice"));
}
