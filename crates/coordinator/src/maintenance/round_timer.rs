//! When a round of repair or reclaiming does more than follow the catalog's changes.

use std::time::Duration;

/// Everything is checked again after this many ticks, although nothing seems to have changed.
const FULL_CHECK_TICKS: u32 = 60;
/// A full check also waits one tick for this many files, which bounds its cost for each second.
const FILES_A_TICK: usize = 10;
/// The pause before a retry grows by one tick for this many failed retries.
const RETRIES_A_TICK: u32 = 8;
/// The longest rest after a round.
const REST_TICKS: u32 = 4;

/// What one round is to do besides following the changes.
#[derive(Clone, Copy)]
pub struct Round {
    pub checks_everything: bool,
    /// Whether it tries again what earlier rounds could not finish.
    pub retries: bool,
    began: Duration,
}

/// The timing of one kind of round.
#[derive(Default)]
pub struct RoundTimer {
    tick: Duration,
    full_check_at: Duration,
    retry_at: Duration,
    /// Retries since the last round that left nothing to do.
    failed_retries: u32,
}

impl RoundTimer {
    pub fn new(tick: Duration) -> Self {
        Self { tick, ..Self::default() }
    }

    pub fn begin(&self, now: Duration) -> Round {
        let (checks_everything, retries) = (now >= self.full_check_at, now >= self.retry_at);
        Round { checks_everything, retries, began: now }
    }

    /// Ends a `round` that knew of so many `files`. Gives the time to rest, so that short rounds
    /// take at most half of the time.
    pub fn end(&mut self, round: Round, is_done: bool, files: usize, now: Duration) -> Duration {
        if is_done {
            (self.failed_retries, self.retry_at) = (0, now);
        } else if round.retries {
            self.failed_retries += 1;
            let ticks = (self.failed_retries / RETRIES_A_TICK).min(FULL_CHECK_TICKS);
            self.retry_at = now + self.tick * ticks;
        }
        if round.checks_everything {
            let ticks = FULL_CHECK_TICKS.max((files / FILES_A_TICK) as u32);
            self.full_check_at = now + self.tick * ticks;
        }
        now.saturating_sub(round.began).min(self.tick * REST_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_secs(1);

    /// Runs one instant round at each of these `ticks`, and gives each with its tick.
    fn rounds(
        timer: &mut RoundTimer,
        ticks: std::ops::Range<u32>,
        is_done: bool,
        files: usize,
    ) -> Vec<(u32, Round)> {
        let run = |tick| {
            let round = timer.begin(TICK * tick);
            timer.end(round, is_done, files, TICK * tick);
            (tick, round)
        };
        ticks.map(run).collect()
    }

    #[test]
    fn the_first_round_checks_everything_and_more_files_make_full_checks_rarer() {
        for (files, expected) in [(0, &[0, 60, 120, 180][..]), (1000, &[0, 100])] {
            let mut rounds = rounds(&mut RoundTimer::new(TICK), 0..200, true, files);
            rounds.retain(|(_, round)| round.checks_everything);
            assert_eq!(Vec::from_iter(rounds.iter().map(|(tick, _)| *tick)), expected);
        }
    }

    #[test]
    fn retries_that_keep_failing_slow_down_until_a_round_succeeds() {
        let mut timer = RoundTimer::new(TICK);
        let mut retries = |ticks, is_done| {
            rounds(&mut timer, ticks, is_done, 0).iter().filter(|(_, round)| round.retries).count()
        };
        assert_eq!(retries(0..16, false), 16);
        retries(16..20_000, false);
        assert_eq!(retries(20_000..20_600, false), 10, "but there is always one a minute");

        retries(20_600..20_601, true);
        assert_eq!(retries(20_601..20_617, false), 16);
    }

    #[test]
    fn a_rest_is_as_long_as_its_round_up_to_a_limit() {
        let mut timer = RoundTimer::new(TICK);
        let round = timer.begin(Duration::ZERO);
        assert_eq!(timer.end(round, true, 0, TICK / 2), TICK / 2);
        assert_eq!(timer.end(round, true, 0, TICK * 600), TICK * REST_TICKS);
    }
}
