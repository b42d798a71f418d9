//! An open bug: a call whose only aggregator crawls can be refused after minutes.

#[allow(dead_code, reason = "nothing here must hold yet")]
mod common;

use common::known::CRAWLING_AGGREGATOR;
use sheaf_sim::Scenario;

/// About one seed in 100 shows it.
#[test]
#[should_panic = "known issue"]
fn a_call_whose_only_aggregator_crawls_succeeds_or_is_refused_in_time() {
    common::holds_but_for(Scenario::CrawlingAggregator, 3000, CRAWLING_AGGREGATOR);
}
