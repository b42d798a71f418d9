//! When a job in a folder may be taken for dead, although nothing runs there to watch it.
//!
//! Every change to a run's records records the date. A later job that finds an old date only
//! *suspects* the run, and records its own date. The run's next change clears that. The run is
//! given up when a third date is far from both. So no one clock, however wrong, ends a run that is
//! alive.

use std::time::Duration;

/// A run's last sign of life. Dates are in seconds since 1970, each by its writer's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LastSeen {
    /// When its records last changed.
    pub date: u64,
    /// When somebody first found that date old.
    pub suspected: Option<u64>,
}

/// What the dates say about a run, the liveliest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// The run has shown life recently, or has not been suspected for long enough.
    MayBeAlive,
    /// Its date is old, and the caller should record a suspicion.
    Suspect,
    /// Its date and the suspicion are both old.
    Dead,
}

impl LastSeen {
    /// Whether `today` is more than `slack` from its date, in either direction.
    pub fn is_old(&self, today: u64, slack: Duration) -> bool {
        self.date.abs_diff(today) > slack.as_secs()
    }

    /// A run that is alive must show life more often than once in `slack`.
    pub fn liveness(&self, today: u64, slack: Duration) -> Liveness {
        match self.suspected {
            _ if !self.is_old(today, slack) => Liveness::MayBeAlive,
            None => Liveness::Suspect,
            Some(since) if since.abs_diff(today) > slack.as_secs() => Liveness::Dead,
            Some(_) => Liveness::MayBeAlive,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLACK: Duration = Duration::from_secs(600);

    /// What the last of two later jobs decides, by the dates of the run and of each of them.
    fn is_given_up([date, first, second]: [u64; 3]) -> bool {
        let mut seen = LastSeen { date, suspected: None };
        seen.suspected = (seen.liveness(first, SLACK) == Liveness::Suspect).then_some(first);
        seen.liveness(second, SLACK) == Liveness::Dead
    }

    #[test]
    fn no_single_wrong_clock_ends_a_live_run() {
        for wrong in [0, 9_000, 11_000, u64::MAX] {
            for whose in 1..7 {
                let date = |index: u32| if whose >> index & 1 == 1 { wrong } else { 10_000 };
                assert!(!is_given_up([0, 1, 2].map(date)), "{wrong} {whose}");
            }
        }
    }

    #[test]
    fn a_dead_run_is_given_up_whatever_its_clock_said() {
        for date in [0, 10_000, u64::MAX] {
            assert!(is_given_up([date, 11_000, 12_000]));
        }
    }
}
