//! What the tests of a cluster and of a folder both ask of a range of seeds.
//!
//! Almost any change to Sheaf turns a seed into another run. So each test should pass from any first
//! seed, and an open bug gets a scenario of its own.

use std::ops::Range;

use clap::ValueEnum;
use sheaf_net::InjectedBug;
use sheaf_sim::{Promise, Scenario, simulate, sweep};

/// The number in an environment variable, if that is set.
fn setting(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} must be a whole number, not {text:?}")))
}

/// So many seeds, from `SHEAF_TEST_FIRST_SEED` on.
pub fn seeds(count: u64) -> Range<u64> {
    let first = setting("SHEAF_TEST_FIRST_SEED").unwrap_or(0);
    first..first + count
}

/// Runs `count` seeds of a scenario, which must keep every promise, and reach all that is `listed`.
///
/// `SHEAF_TEST_SEED_PERCENT` scales the count. Fewer seeds need not reach everything.
pub fn holds(scenario: Scenario, count: u64, listed: &str) {
    let percent = setting("SHEAF_TEST_SEED_PERCENT").unwrap_or(100);
    assert!(percent > 0, "SHEAF_TEST_SEED_PERCENT must be at least 1");
    // It does not stop at a failure, so that one run names all the seeds that fail.
    let sweep = sweep(scenario, seeds((count * percent).div_ceil(100)), None, usize::MAX);
    println!("{sweep}");
    let describe = |(seed, violation)| format!("seed {seed}: {violation}");
    let mut problems = Vec::from_iter(sweep.violations.iter().map(describe));
    let is_missed = |what: &&str| percent >= 100 && !sweep.coverage.contains_key(*what);
    for what in listed.split(", ").filter(is_missed) {
        problems.push(format!("no seed reached: {what}"));
    }
    let name = scenario.to_possible_value().expect("every scenario has a name");
    let replay = format!("cargo run -p sheaf-sim -- --scenario {} --replay SEED", name.get_name());
    assert!(problems.is_empty(), "{}\nreplay with: {replay}", problems.join("\n"));
}

/// Some seed must break `promise` with the bug, do so again when replayed, and pass without the bug.
pub fn catches(scenario: Scenario, count: u64, bug: InjectedBug, promise: Promise) {
    // Whole batches, so that which seeds are run depends neither on the cores nor on their load.
    const BATCH: u64 = 64;
    let end = seeds(count).end;
    let batch = |from: u64| sweep(scenario, from..end.min(from + BATCH), Some(bug), usize::MAX);
    let mut caught = seeds(count).step_by(BATCH as usize).flat_map(|from| batch(from).violations);
    let found = caught.find(|(_, violation)| violation.promise == promise);
    let (seed, violation) = found.unwrap_or_else(|| panic!("{bug:?} never breaks {promise:?}"));
    println!("{bug:?}, {scenario:?}: seed {seed}: {violation}");
    assert_eq!(simulate(scenario, seed, Some(bug), None).violation, Some(violation));
    assert_eq!(simulate(scenario, seed, None, None).violation, None);
}
