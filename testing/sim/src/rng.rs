//! The one source of chance in a simulation.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;

/// A random number generator that all parts of one simulation share.
pub struct SharedRng {
    pub seed: u64,
    state: Mutex<fastrand::Rng>,
}

impl SharedRng {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            state: Mutex::new(fastrand::Rng::with_seed(sheaf_core::codec::scramble(seed))),
        }
    }

    pub fn any(&self) -> u64 {
        self.state.lock().u64(..)
    }

    pub fn within(&self, range: RangeInclusive<u64>) -> u64 {
        self.state.lock().u64(range)
    }

    pub fn below(&self, limit: usize) -> usize {
        self.within(0..=limit as u64 - 1) as usize
    }

    pub fn one_in(&self, count: usize) -> bool {
        self.below(count) == 0
    }

    /// At most `limit`, with every order of magnitude about as likely as any other.
    pub fn skewed(&self, limit: u64) -> u64 {
        let shift = self.within(0..=limit.max(1).ilog2().into());
        self.within(0..=limit >> shift)
    }

    /// From a thousandth of `limit` up to `limit`, distributed as [`Self::skewed`] is.
    pub fn time(&self, limit: Duration) -> Duration {
        limit * (1 + self.skewed(999) as u32) / 1000
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        (1..items.len()).for_each(|last| items.swap(last, self.below(last + 1)));
    }
}
