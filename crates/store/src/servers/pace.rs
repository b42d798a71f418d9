//! Whether a server lags or crawls, by the time that it takes to answer probes, and which one writers find late.

use std::time::Duration;

use sheaf_core::{Cluster, ServerId, timeouts};

use super::Servers;

/// A slow server gives a quick answer now and then. It takes this many in a row to show that it is well.
const ANSWERS_TO_RECOVER: u32 = 4;

/// What one process has seen of a server's answers.
#[derive(Debug, Clone, Copy, Default)]
pub struct Pace {
    quick_answers_owed: u32,
    crawls_until: Duration,
}

impl Pace {
    /// Takes note of an answer that comes `now`, and `took` so long.
    pub fn note_answer(&mut self, took: Duration, now: Duration, cluster: &Cluster) {
        if took > timeouts::crawling_answer(cluster) {
            self.crawls_until = now + timeouts::crawl_memory(cluster);
        }
        if took > timeouts::lagging_answer(cluster) {
            self.note_lag();
        } else {
            self.quick_answers_owed = self.quick_answers_owed.saturating_sub(1);
        }
        if !self.lags() {
            self.crawls_until = Duration::ZERO;
        }
    }

    /// Takes note that an answer is late.
    pub fn note_lag(&mut self) {
        self.quick_answers_owed = ANSWERS_TO_RECOVER;
    }

    pub fn lags(self) -> bool {
        self.quick_answers_owed > 0
    }

    /// A server that crawls also lags.
    pub fn crawls(self, now: Duration) -> bool {
        now < self.crawls_until
    }
}

impl Servers {
    /// The server that this process's writers go round, for having lately been late.
    pub fn late(&self) -> Option<ServerId> {
        self.placement.lock().late(self.host.now())
    }

    /// Takes another process's word that `server` is late.
    pub fn note_late(&self, server: ServerId) {
        self.placement.lock().note_late(server, self.host.now());
    }

    /// Whether `server` has lately been found late, by this process or by one whose word it has taken.
    pub fn was_late(&self, server: ServerId) -> bool {
        self.placement.lock().was_late(server, self.host.now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a server lags, and whether it crawls, after answers of so many milliseconds, one a second.
    fn pace_after(answers: &[u64]) -> (bool, bool) {
        let mut pace = Pace::default();
        let mut now = Duration::ZERO;
        for took in answers {
            now += Duration::from_secs(1);
            pace.note_answer(Duration::from_millis(*took), now, &Cluster::default());
        }
        (pace.lags(), pace.crawls(now))
    }

    #[test]
    fn a_few_quick_answers_do_not_hide_a_crawl() {
        assert_eq!(pace_after(&[2500, 1, 1, 1, 900, 1]), (true, true));
    }

    #[test]
    fn a_server_that_was_paused_is_soon_well_again() {
        assert_eq!(pace_after(&[3000, 1, 1, 1, 1]), (false, false));
    }

    #[test]
    fn a_server_that_is_only_far_away_does_not_crawl() {
        assert_eq!(pace_after(&[&[2500][..], &[1900; 60]].concat()), (true, false));
    }
}
