//! A set of checkpoints' numbers, which is small if they are evenly spaced.

use super::ExpiredSeries;
use crate::Checkpoint;

/// Its series rise, and do not overlap.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Numbers(pub Vec<ExpiredSeries>);

impl Numbers {
    /// The set of these `numbers`, which must rise.
    pub fn of(numbers: impl IntoIterator<Item = Checkpoint>) -> Self {
        let mut set = Self::default();
        numbers.into_iter().for_each(|number| push(&mut set.0, number.0));
        set
    }

    /// Whether it has this number.
    pub fn contains(&self, Checkpoint(number): Checkpoint) -> bool {
        let at = self.0.partition_point(|series| series.last < number);
        self.0.get(at).is_some_and(|series| series.contains(number))
    }
}

/// Adds a `number` that is above all in these `series`.
pub(super) fn push(series: &mut Vec<ExpiredSeries>, number: u64) {
    match series.last_mut() {
        Some(series) if series.first == series.last || number - series.last == series.step => {
            (series.step, series.last) = (number - series.last, number);
        }
        _ => series.push(ExpiredSeries { first: number, last: number, step: 1 }),
    }
}
