//! The ranks and leaders of a job keep their promises in every state, and each deliberate bug
//! breaks one.

use sheaf_model::tree::{
    FROM_THE_CATALOG, PROGRESS, RECORD_KEPT, SAME_OUTCOME, TreeBug, TreeScenario,
};
use stateright::Checker;

/// Three levels of leaders with a rank each, so that news has to be passed on.
const CHAIN: TreeScenario = TreeScenario {
    parents: &[None, Some(0), Some(1)],
    ranks: &[0, 1, 2],
    calls: 2,
    faults: 1,
    bug: None,
};
/// Two leaders that hear of each other only through the root.
const FORK: TreeScenario = TreeScenario { parents: &[None, Some(0), Some(0)], calls: 1, ..CHAIN };
/// Two nodes, of which one has two ranks.
const PAIR: TreeScenario = TreeScenario { parents: &[None, Some(0)], ranks: &[0, 1, 1], ..CHAIN };

fn holds(scenario: TreeScenario) {
    let checker = scenario.explore(2);
    println!("{} states of {scenario:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(bug: TreeBug, promise: &'static str) {
    let run = TreeScenario { bug: Some(bug), calls: 1, ..CHAIN }.counterexample(promise);
    let run = run.unwrap_or_else(|| panic!("{bug:?} does not break \"{promise}\""));
    println!("{bug:?} breaks \"{promise}\" in {} steps: {run:?}", run.len());
}

#[test]
fn promises_hold_in_a_tree_of_three_levels() {
    holds(CHAIN);
}

#[test]
fn promises_hold_between_two_branches() {
    holds(FORK);
}

#[test]
fn promises_hold_under_two_faults() {
    holds(TreeScenario { calls: 1, faults: 2, ..PAIR });
}

#[test]
fn guessing_an_outcome_is_caught() {
    breaks(TreeBug::RankGuesses, SAME_OUTCOME);
    breaks(TreeBug::LeaderGuesses, SAME_OUTCOME);
    breaks(TreeBug::IgnoresProposal, FROM_THE_CATALOG);
}

#[test]
fn keeping_news_from_the_neighbours_is_caught() {
    breaks(TreeBug::NoAnnouncement, PROGRESS);
    breaks(TreeBug::KeepsLossToItself, PROGRESS);
}

#[test]
fn forgetting_a_run_too_soon_is_caught() {
    breaks(TreeBug::ForgetsTooSoon, RECORD_KEPT);
}
