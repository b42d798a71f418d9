//! Guessing a rank's next writes, so that it can [claim](super::Claims) many with one request.
//! A wrong guess costs another rank a recall, and never a byte.

use serde::{Deserialize, Serialize};

use crate::ByteRange;

/// A rank claims ahead so many times what it has written in its present series, up to these limits.
const AHEAD_FACTOR: u64 = 4;
const MOST_BYTES_AHEAD: u64 = 16 << 20;
const MOST_RUNS_AHEAD: u64 = 512;

/// Runs of one length that are evenly spaced.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvenRuns {
    /// The first of them.
    pub first: ByteRange,
    /// From the start of one to that of the next.
    pub stride: u64,
    /// How many there are.
    pub count: u64,
}

impl EvenRuns {
    /// Just `range`, or none if that is empty.
    pub fn only(range: ByteRange) -> Self {
        Self { first: range, stride: 0, count: (!range.is_empty()).into() }
    }

    /// Each run, as far as they lie within the largest file.
    pub fn iter(self) -> impl Iterator<Item = ByteRange> {
        let next = move |run: &ByteRange| {
            Some(ByteRange::at(run.start.saturating_add(self.stride), run.len()))
        };
        let endless = std::iter::successors(Some(self.first), next);
        endless.take(self.count as usize).take_while(|run| ByteRange::ALL.contains(*run))
    }

    /// Removes `range` if they begin with it, and says whether they did.
    pub fn take(&mut self, range: ByteRange) -> bool {
        match self.iter().nth(1) {
            Some(second) if range == self.first => {
                *self = Self { first: second, count: self.count - 1, ..*self }
            }
            None if self.count == 1
                && range.start == self.first.start
                && range.end <= self.first.end =>
            {
                *self = Self::only(ByteRange::new(range.end, self.first.end));
            }
            _ => return false,
        }
        true
    }
}

/// A rank's latest writes.
#[derive(Default)]
pub struct WritePattern {
    last: ByteRange,
    /// How many bytes have been written without a gap, up to the end of the last write.
    unbroken: u64,
    /// How many writes in a row have had one length and this `stride`.
    count: u64,
    stride: u64,
    /// How long the series before that was. The planes of a block all have the same number of rows.
    earlier_count: u64,
}

impl WritePattern {
    /// Notes a write of `range`.
    pub fn note(&mut self, range: ByteRange) {
        let before = if range.start == self.last.end { self.unbroken } else { 0 };
        self.unbroken = before + range.len();

        let stride = range.start.saturating_sub(self.last.start);
        let is_alike = range.len() == self.last.len() && stride > range.len();
        if is_alike && (self.count == 1 || stride == self.stride) {
            self.count += 1;
        } else {
            self.earlier_count = std::mem::replace(&mut self.count, 1);
        }
        self.stride = stride;
        self.last = range;
    }

    /// What is likely to follow the last write, in at most `most_runs`.
    pub fn expected(&self, most_runs: u64) -> EvenRuns {
        let limit = ByteRange::ALL.end;
        if self.count < 3 {
            let length = MOST_BYTES_AHEAD.min((self.unbroken - self.last.len()) * AHEAD_FACTOR);
            return EvenRuns::only(ByteRange::new(
                self.last.end,
                limit.min(self.last.end + length),
            ));
        }
        let count = self.earlier_count.checked_sub(self.count).unwrap_or(self.count * AHEAD_FACTOR);
        let count = count.min(MOST_RUNS_AHEAD).min(most_runs);
        let mut runs = EvenRuns { first: self.last, stride: self.stride, count: 1 + count };
        if runs.take(self.last) { runs } else { EvenRuns::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expected_after(starts: impl IntoIterator<Item = u64>) -> Vec<(u64, u64)> {
        let mut pattern = WritePattern::default();
        starts.into_iter().for_each(|start| pattern.note(ByteRange::at(start, 4)));
        pattern.expected(3).iter().map(|run| (run.start, run.end)).collect()
    }

    #[test]
    fn only_a_series_is_expected_to_go_on() {
        assert_eq!(expected_after([100, 104]), [(108, 124)]);
        assert_eq!(expected_after([10, 20, 30]), [(40, 44), (50, 54), (60, 64)]);
        assert_eq!(expected_after([10, 20, 35]), []);
        assert_eq!(expected_after([30, 20, 10]), []);
    }

    #[test]
    fn a_series_is_expected_to_be_as_long_as_the_one_before() {
        assert_eq!(expected_after([10, 20, 30, 40, 110, 120, 130]), [(140, 144)]);
    }

    #[test]
    fn nothing_is_expected_beyond_the_largest_file() {
        let end = ByteRange::ALL.end;
        assert_eq!(expected_after([end - 8, end - 4]), []);
        assert_eq!(expected_after([end - 24, end - 14, end - 4]), []);
    }
}
