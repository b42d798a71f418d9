//! An open bug: a call whose only aggregator crawls can be refused after minutes.

use sheaf_sim::{Promise, Scenario, sweep};

/// About one seed in 200 shows it, and the sweep ends at the first.
#[test]
#[should_panic = "known issue"]
fn a_call_whose_only_aggregator_crawls_succeeds_or_is_refused_in_time() {
    let late = sweep(Scenario::CrawlingAggregator, 0..3000, None, 1).violations;
    assert!(late.values().all(|violation| violation.promise == Promise::Progress), "{late:?}");
    assert!(late.is_empty(), "known issue: {late:?}");
}
