//! For how long each server has been down, which decides when its parts are rebuilt elsewhere.
//!
//! Outages that follow each other closely add up, or a server in a crash loop would be waited for for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sheaf_core::ServerId;

/// A server must be up for so many seconds to make up for one in which it was down.
const UP_FOR_EACH_DOWN: u32 = 4;

#[derive(Default)]
struct Outage {
    /// What has not been made up for.
    total: Duration,
    /// How long it has been down without a break, if it is down.
    spell: Option<Duration>,
}

/// What the rounds of repair have seen of the servers.
#[derive(Default)]
pub struct Outages {
    servers: BTreeMap<ServerId, Outage>,
    grace_seconds: f64,
    looked_at: Duration,
}

impl Outages {
    /// Takes the servers that are `down` now. Each may be so for `grace_seconds`.
    pub fn note(&mut self, down: &BTreeSet<ServerId>, grace_seconds: f64, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        self.grace_seconds = grace_seconds;
        let grace = Duration::try_from_secs_f64(grace_seconds).unwrap_or(Duration::MAX);
        down.iter().for_each(|server| _ = self.servers.entry(*server).or_default());
        self.servers.retain(|server, Outage { total, spell }| {
            let is_down = down.contains(server);
            match *spell {
                // That was an ordinary outage, and repair has had its turn.
                Some(length) if !is_down && length >= grace => return false,
                // A round may be long, so a spell counts only up to the last look that shows it.
                Some(_) if is_down => *total = (*total + elapsed).min(grace.saturating_mul(2)),
                // But a server that is only ever down for one look must add up too.
                Some(_) => *total += elapsed.min(grace / 32),
                None => *total = total.saturating_sub(elapsed / UP_FOR_EACH_DOWN),
            }
            *spell = is_down.then(|| spell.map_or(Duration::ZERO, |length| length + elapsed));
            is_down || !total.is_zero()
        });
    }

    /// Whether `server` is down, and is still waited for.
    pub fn may_return(&self, server: ServerId) -> bool {
        let outage = self.servers.get(&server).filter(|outage| outage.spell.is_some());
        outage.is_some_and(|outage| outage.total.as_secs_f64() < self.grace_seconds)
    }

    /// Whether any server is.
    pub fn may_any_return(&self) -> bool {
        self.servers.keys().any(|server| self.may_return(*server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a server is given up that is `down` for so many seconds in each `period`.
    fn given_up_at(down: u64, period: u64) -> Option<u64> {
        let mut outages = Outages::default();
        (0..10_000).find(|second| {
            let is_down = second % period < down;
            let servers = BTreeSet::from_iter(is_down.then_some(ServerId(0)));
            outages.note(&servers, 30.0, Duration::from_secs(*second));
            is_down && !outages.may_return(ServerId(0))
        })
    }

    #[test]
    fn a_crash_loop_adds_up_and_a_restart_now_and_then_does_not() {
        assert_eq!(given_up_at(100, 100), Some(30));
        assert!(given_up_at(2, 3).is_some_and(|second| second < 60));
        assert_eq!(given_up_at(20, 200), None);
    }
}
