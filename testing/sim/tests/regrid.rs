//! Restarts on other grids keep every promise when separate aggregators scatter them.

#[allow(dead_code, reason = "no bug is injected here")]
mod common;

use sheaf_sim::Scenario;

const SEEDS: u64 = 1000;

#[test]
fn every_promise_holds_when_separate_aggregators_scatter() {
    let listed = "\
        surveyed, scattered, updates scattered, cleared before scattering, letters relayed, revoked, \
        fault Cut, fault Kill, fault Pause, status Ok, status PeerLost, \
        injected at Step(RankCopying), injected at Step(WindowFilled)";
    common::holds(Scenario::SeparateRegrid, SEEDS, listed);
}
