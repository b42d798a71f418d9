//! Open bugs that only single seeds are known to show. A change that draws the seeds anew hides
//! them, and they then need other seeds, or scenarios of their own.

use sheaf_sim::{Promise, Scenario, simulate};

/// Panics with "known issue" if a call is late in that seed, and otherwise if anything else is wrong.
fn is_in_time(scenario: Scenario, seed: u64) {
    let Some(violation) = simulate(scenario, seed, None, None).violation else { return };
    let is_late =
        violation.promise == Promise::Progress && violation.description.starts_with("a call took");
    assert!(is_late, "it fails in another way: {violation}");
    panic!("known issue: {violation}");
}

#[test]
#[should_panic = "known issue"]
fn a_close_does_not_wait_for_two_dead_jobs_in_turn() {
    is_in_time(Scenario::FlatCloses, 230_111_786);
}

#[test]
#[should_panic = "known issue"]
fn a_save_that_has_lost_to_a_rival_does_not_wait_for_a_dead_jobs_room() {
    is_in_time(Scenario::Jobs, 230_119_271);
}
