//! The failures that are expected while their bugs are open. Each has a line in `docs/bugs.md`.

use std::collections::BTreeMap;

use sheaf_sim::{Promise, Violation};

/// The judge says this only if the faults in its log bear it out.
pub const CRAWLING_AGGREGATOR: Failure =
    Failure(Promise::Progress, "too long, with no aggregator but one that crawls");

/// The same holds for this.
pub const LEADER_DIES_BEFORE_REFUSING: Failure =
    Failure(Promise::Progress, "too long, after its leader died just before the refusal");

/// And for these five, which have no scenarios of their own yet.
const REFUSAL_IN_A_FAILING_FOLDER: Failure =
    Failure(Promise::Progress, "too long, since the folder kept failing to record its refusal");

const ROOM_FOR_A_CHANGED_DRAFT: Failure =
    Failure(Promise::Progress, "too long, after a wait for room for a draft that had changed");

const REFUSAL_AFTER_A_PAUSE: Failure =
    Failure(Promise::Progress, "too long, since its refusal followed a long pause");
const UNVERIFIED_SMALL_CLUSTER: Failure = Failure(
    Promise::Progress,
    "after a recovered catalog of three servers has restarted beside a lost disk",
);
const STALL_TAKEN_FOR_SLOWNESS: Failure =
    Failure(Promise::Progress, "as if until a turn was recalled");

/// The open bugs that random faults meet now and then. The first two have tests that are expected to fail.
const OPEN_BUGS: [Failure; 7] = [
    CRAWLING_AGGREGATOR,
    LEADER_DIES_BEFORE_REFUSING,
    REFUSAL_IN_A_FAILING_FOLDER,
    ROOM_FOR_A_CHANGED_DRAFT,
    REFUSAL_AFTER_A_PAUSE,
    UNVERIFIED_SMALL_CLUSTER,
    STALL_TAKEN_FOR_SLOWNESS,
];
/// Besides the first, one seed in so many may meet those. If more do, something else has gone wrong.
const SEEDS_PER_OPEN_BUG: u64 = 1000;

/// How an open bug shows: the promise that it breaks, and some words of the description.
#[derive(Debug, Clone, Copy)]
pub struct Failure(pub Promise, pub &'static str);

impl Failure {
    pub fn matches(self, violation: &Violation) -> bool {
        violation.promise == self.0 && violation.description.contains(self.1)
    }
}

/// Describes the `violations` of so many `seeds`, but for those that an open bug explains.
pub fn surprises(seeds: u64, mut violations: BTreeMap<u64, Violation>) -> Vec<String> {
    let is_known = |violation: &Violation| OPEN_BUGS.iter().any(|bug| bug.matches(violation));
    let known = violations.values().filter(|violation| is_known(violation)).count() as u64;
    if known <= 1 + seeds / SEEDS_PER_OPEN_BUG {
        violations.retain(|_, violation| !is_known(violation));
    }
    violations.iter().map(|(seed, violation)| format!("seed {seed}: {violation}")).collect()
}
