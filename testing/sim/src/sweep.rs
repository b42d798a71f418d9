//! Many seeds, on all cores.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use parking_lot::Mutex;
use sheaf_net::InjectedBug;

use crate::{Scenario, Violation, simulate};

/// The results of a range of seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many were run.
    pub seeds: u64,
    /// The seeds that broke a promise.
    pub violations: BTreeMap<u64, Violation>,
    /// How many seeds reached each situation.
    pub coverage: BTreeMap<String, u64>,
}

/// Runs `seeds` in order, but begins no more once `enough` have broken a promise.
pub fn sweep(
    scenario: Scenario,
    seeds: Range<u64>,
    bug: Option<InjectedBug>,
    enough: usize,
) -> Sweep {
    let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let next = || seeds.lock().next().filter(|_| sweep.lock().violations.len() < enough);
    let work = || {
        while let Some(seed) = next() {
            let record = simulate(scenario, seed, bug, None);
            let mut sweep = sweep.lock();
            sweep.seeds += 1;
            sweep.violations.extend(record.violation.map(|violation| (seed, violation)));
            record
                .reached
                .into_iter()
                .for_each(|what| *sweep.coverage.entry(what).or_default() += 1);
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    sweep.into_inner()
}

impl fmt::Display for Sweep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, seeds) in &self.coverage {
            writeln!(formatter, "{seeds:>9}  {what}")?;
        }
        for (seed, violation) in &self.violations {
            writeln!(formatter, "seed {seed}: {violation}")?;
        }
        write!(formatter, "{} of {} seeds broke a promise", self.violations.len(), self.seeds)
    }
}
