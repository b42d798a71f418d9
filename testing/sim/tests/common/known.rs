//! The failures that are expected while their bugs are open. Each has a line in `docs/bugs.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use sheaf_sim::{Promise, Scenario, Violation};

/// The seeds that meet an open bug, in scenarios that otherwise hold.
pub const KNOWN_SEEDS: &[KnownSeed] = &[
    KnownSeed(Scenario::Drafts, 1666, Failure(Promise::Progress, "a call took 32.")),
    KnownSeed(Scenario::StuckLongTasks, 6, Failure(Promise::Progress, "it hangs")),
];

/// How an open bug shows: the promise that it breaks, and some words of the description.
#[derive(Debug, Clone, Copy)]
pub struct Failure(pub Promise, pub &'static str);

/// A seed of a scenario, which must fail in just this way.
pub struct KnownSeed(pub Scenario, pub u64, pub Failure);

impl Failure {
    pub fn matches(self, violation: &Violation) -> bool {
        violation.promise == self.0 && violation.description.contains(self.1)
    }
}

/// Describes each way in which the `violations` of some `seeds` differ from those that are `known`.
pub fn surprises(
    known: &[KnownSeed],
    scenario: Scenario,
    seeds: Range<u64>,
    mut violations: BTreeMap<u64, Violation>,
) -> Vec<String> {
    let mut surprises = Vec::new();
    let was_run = |known: &&KnownSeed| known.0 == scenario && seeds.contains(&known.1);
    for KnownSeed(_, seed, failure) in known.iter().filter(was_run) {
        if violations.get(seed).is_some_and(|violation| failure.matches(violation)) {
            violations.remove(seed);
        } else {
            surprises.push(format!("seed {seed} is in KNOWN_SEEDS, but did not show {failure:?}"));
        }
    }
    let describe = |(seed, violation)| format!("seed {seed}: {violation}");
    surprises.extend(violations.iter().map(describe));
    surprises
}
