//! What the tests of a cluster and of a folder both ask of a range of seeds.

use clap::ValueEnum;
use sheaf_net::InjectedBug;
use sheaf_sim::{Promise, Scenario, simulate, sweep};

/// A seed that shows a bug which is still open, and is described in the README's known issues.
#[allow(dead_code, reason = "the list may be empty")]
struct ExpectedFailure {
    scenario: Scenario,
    seed: u64,
    /// The seed may break no other.
    promise: Promise,
    reason: &'static str,
}

/// Almost any change to Sheaf turns a seed into another run. One that then passes must be taken out, or
/// it could hide another bug.
const EXPECTED_FAILURES: &[ExpectedFailure] = &[
    ExpectedFailure {
        scenario: Scenario::Crawling,
        seed: 183,
        promise: Promise::Progress,
        reason: "a short stall of two disks refuses a call beside an aggregator that reaches no server",
    },
    ExpectedFailure {
        scenario: Scenario::OldRacks,
        seed: 861,
        promise: Promise::Progress,
        reason: "a crawling server that is a failure domain by itself draws out a refusal",
    },
];

/// Runs `seeds` of a scenario, which must keep every promise, and reach all that is `listed`.
pub fn holds(scenario: Scenario, seeds: u64, listed: &str) {
    // It does not stop at a failure, so that one run names all the seeds that fail.
    let mut sweep = sweep(scenario, 0..seeds, None, usize::MAX);
    println!("{sweep}");
    let mut problems = Vec::new();
    for expected in EXPECTED_FAILURES.iter().filter(|it| it.scenario == scenario) {
        let ExpectedFailure { seed, promise, reason, .. } = expected;
        match sweep.violations.remove(seed) {
            Some(violation) if violation.promise == *promise => {
                println!("seed {seed} is expected to fail: {reason}");
            }
            other => {
                problems.push(format!("seed {seed} should break {promise:?}, and gives {other:?}"))
            }
        }
    }
    for (seed, violation) in &sweep.violations {
        problems.push(format!("seed {seed}: {violation}"));
    }
    for what in listed.split(", ").filter(|what| !sweep.coverage.contains_key(*what)) {
        problems.push(format!("no seed reached: {what}"));
    }
    let name = scenario.to_possible_value().expect("every scenario has a name");
    let replay = format!("cargo run -p sheaf-sim -- --scenario {} --replay SEED", name.get_name());
    assert!(problems.is_empty(), "{}\nreplay with: {replay}", problems.join("\n"));
}

/// Some seed must break `promise` with the bug, do so again when replayed, and pass without the bug.
pub fn catches(scenario: Scenario, seeds: u64, bug: InjectedBug, promise: Promise) {
    // Whole batches, so that which seeds are run depends neither on the cores nor on their load.
    const BATCH: u64 = 64;
    let batch = |from: u64| sweep(scenario, from..seeds.min(from + BATCH), Some(bug), usize::MAX);
    let mut caught = (0..seeds).step_by(BATCH as usize).flat_map(|from| batch(from).violations);
    let found = caught.find(|(_, violation)| violation.promise == promise);
    let (seed, violation) = found.unwrap_or_else(|| panic!("{bug:?} never breaks {promise:?}"));
    println!("{bug:?}, {scenario:?}: seed {seed}: {violation}");
    assert_eq!(simulate(scenario, seed, Some(bug), None).violation, Some(violation));
    assert_eq!(simulate(scenario, seed, None, None).violation, None);
}
