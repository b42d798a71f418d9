//! Judging when the last of some fetches that began together are late.

use std::time::Duration;

use crate::timeouts;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lateness {
    /// The fetches began at this time, and too few have ended to judge the rest.
    Unjudged(Duration),
    Timed,
    Late,
}

impl Lateness {
    pub fn since(now: Duration) -> Self {
        Self::Unjudged(now)
    }

    /// How much longer the rest may take, the first time that this can be said: when half of `all`
    /// are `done`, or at once if there is only one.
    pub fn start_timer(
        &mut self,
        done: usize,
        all: usize,
        lone_limit: Duration,
        now: Duration,
    ) -> Option<Duration> {
        let Self::Unjudged(began) = *self else { return None };
        let limit = match all {
            1 => lone_limit,
            _ if done >= all.div_ceil(2) => timeouts::straggler_hedge(now.saturating_sub(began)),
            _ => return None,
        };
        *self = Self::Timed;
        Some(limit)
    }

    pub fn expire(&mut self) {
        *self = Self::Late;
    }

    pub fn has_timer(self) -> bool {
        self == Self::Timed
    }

    pub fn is_late(self) -> bool {
        self == Self::Late
    }
}
