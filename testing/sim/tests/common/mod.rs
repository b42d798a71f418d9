//! What the tests of a cluster and of a folder both ask of a range of seeds.
//!
//! Almost any change to Sheaf turns a seed into another run. So each test should pass from any first
//! seed, and an open bug gets a scenario of its own. If other scenarios meet it too, [`known`] lists its evidence.

pub mod known;

use std::ops::Range;

use clap::ValueEnum;
use sheaf_net::InjectedBug;
use sheaf_sim::{Promise, Scenario, simulate, sweep};

use self::known::{Failure, surprises};

/// What fewer seeds reach may be missed by chance once they are drawn anew. It needs more seeds, or a scenario.
const SAFELY_REACHED: u64 = 10;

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
    let seeds = seeds((count * percent).div_ceil(100));
    // It does not stop at a failure, so that one run names all the seeds that fail.
    let sweep = sweep(scenario, seeds, None, usize::MAX);
    println!("{sweep}");
    let mut problems = surprises(sweep.seeds, sweep.violations);
    let is_missed = |what: &&str| percent >= 100 && !sweep.coverage.contains_key(*what);
    for what in listed.split(", ").filter(is_missed) {
        problems.push(format!("no seed reached: {what}"));
    }
    for what in listed.split(", ") {
        let reached = sweep.coverage.get(what).copied().unwrap_or_default();
        if percent >= 100 && reached < SAFELY_REACHED {
            println!("{scenario:?}: only {reached} seeds reached: {what}");
        }
    }
    let name = scenario.to_possible_value().expect("every scenario has a name");
    let replay = format!("cargo run -p sheaf-sim -- --scenario {} --replay SEED", name.get_name());
    assert!(problems.is_empty(), "{}\nreplay with: {replay}", problems.join("\n"));
}

/// Runs up to `count` seeds of an open bug's scenario. It panics with "known issue" only if some fail,
/// and every one of those fails in the `known` way.
#[allow(dead_code, reason = "not every file of tests has an open bug")]
pub fn holds_but_for(scenario: Scenario, count: u64, known: Failure) {
    for batch in batches(count, 500) {
        let violations = sweep(scenario, batch, None, usize::MAX).violations;
        let others = Vec::from_iter(violations.iter().filter(|(_, it)| !known.matches(it)));
        assert!(others.is_empty(), "these seeds fail in another way than {known:?}: {others:?}");
        assert!(violations.is_empty(), "known issue: {violations:?}");
    }
}

/// A test that may stop early runs whole batches, so that its seeds depend neither on the cores nor on their load.
fn batches(count: u64, size: u64) -> impl Iterator<Item = Range<u64>> {
    let end = seeds(count).end;
    seeds(count).step_by(size as usize).map(move |from| from..end.min(from + size))
}

/// Some seed must break `promise` with the bug, do so again when replayed, and pass without the bug.
pub fn catches(scenario: Scenario, count: u64, bug: InjectedBug, promise: Promise) {
    let run = |batch| sweep(scenario, batch, Some(bug), usize::MAX).violations;
    let mut caught = batches(count, 64).flat_map(run);
    let found = caught.find(|(_, violation)| violation.promise == promise);
    let (seed, violation) = found.unwrap_or_else(|| panic!("{bug:?} never breaks {promise:?}"));
    println!("{bug:?}, {scenario:?}: seed {seed}: {violation}");
    assert_eq!(simulate(scenario, seed, Some(bug), None).violation, Some(violation));
    assert_eq!(simulate(scenario, seed, None, None).violation, None);
}
