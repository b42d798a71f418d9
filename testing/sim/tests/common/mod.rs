//! What the tests of a cluster and of a folder both ask of a range of seeds.

use clap::ValueEnum;
use sheaf_net::InjectedBug;
use sheaf_sim::{Promise, Scenario, simulate, sweep};

/// Runs `seeds` of a scenario, which must keep every promise, and reach all that is `listed`.
pub fn holds(scenario: Scenario, seeds: u64, listed: &str) {
    let sweep = sweep(scenario, 0..seeds, None, 10);
    println!("{sweep}");
    let name = scenario.to_possible_value().expect("every scenario has a name");
    let replay = format!("cargo run -p sheaf-sim -- --scenario {} --replay SEED", name.get_name());
    assert!(sweep.violations.is_empty(), "replay with: {replay}");
    for what in listed.split(", ") {
        assert!(sweep.coverage.contains_key(what), "no seed reached: {what}");
    }
}

/// Some seed must break `promise` with the bug, do so again when replayed, and pass without the bug.
pub fn catches(scenario: Scenario, seeds: u64, bug: InjectedBug, promise: Promise) {
    let caught = sweep(scenario, 0..seeds, Some(bug), 8).violations;
    let found = caught.iter().find(|(_, violation)| violation.promise == promise);
    let (seed, violation) = found.unwrap_or_else(|| panic!("{bug:?} gave only {caught:?}"));
    println!("{bug:?}, {scenario:?}: seed {seed}: {violation}");
    assert_eq!(simulate(scenario, *seed, Some(bug), None).violation.as_ref(), Some(violation));
    assert_eq!(simulate(scenario, *seed, None, None).violation, None);
}
