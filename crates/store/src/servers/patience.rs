//! Whether a stripe that has fallen behind its group is worth rebuilding, given what other reads have taken.
//!
//! Where all servers are busy, some stripe of most groups falls behind. A rebuild would then join the same
//! queues, with up to 16 more reads, and lengthen them for everyone. So a read is hedged only if its server
//! stands out. Among quick servers any that falls behind does. See journal/hedging-busy-servers.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{Cluster, ServerId, timeouts};

/// This part of the failure domains may be slow without setting the standard, or as many as parity covers.
const OUTLIERS: usize = 16;
/// A read stands out once it has taken this many times the [ordinary](Patience::ordinary) wait.
const TO_STAND_OUT: u32 = 3;
/// The server's next reads then stand out at once. This is less, or each slight rise of the ordinary wait
/// would have a dead server waited for again.
const TO_STAY_OUT: f64 = 2.25;

/// What one process has seen of the servers' answers to its reads.
pub struct Patience {
    cluster: Arc<Cluster>,
    servers: BTreeMap<ServerId, Waits>,
}

#[derive(Default)]
struct Waits {
    /// How long its last answer took, or how long a read had waited that has stood out since.
    latest: Duration,
    /// The longest that a read has lately waited for it.
    longest: Duration,
    longest_counts_until: Duration,
}

impl Patience {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), servers: BTreeMap::new() }
    }

    /// Takes note that `server` has answered a read, which `took` so long.
    pub fn note_answer(&mut self, server: ServerId, took: Duration, now: Duration) {
        self.note_wait(server, took, now).latest = took;
    }

    /// How much longer to wait for a read that has fallen behind its group, and has `waited` so long for `server`.
    pub fn time_left(&mut self, server: ServerId, waited: Duration, now: Duration) -> Duration {
        let ordinary = self.ordinary(now);
        // A read that is hedged is withdrawn, so its answer would never show how long the queues are.
        let waits = self.note_wait(server, waited, now);
        let has_stood_out = waits.latest > ordinary.mul_f64(TO_STAY_OUT);
        let left = (ordinary * TO_STAND_OUT).saturating_sub(waited);
        if left.is_zero() {
            waits.latest = waits.latest.max(waited);
        }
        if has_stood_out { Duration::ZERO } else { left }
    }

    fn note_wait(&mut self, server: ServerId, waited: Duration, now: Duration) -> &mut Waits {
        let waits = self.servers.entry(server).or_default();
        // A longer wait shows a fault or a pause, perhaps of this process, and not a queue.
        let is_evidence = waited <= timeouts::crawling_answer(&self.cluster);
        if is_evidence && (waited >= waits.longest || now >= waits.longest_counts_until) {
            waits.longest = waited;
            waits.longest_counts_until = now + timeouts::stall_memory(&self.cluster);
        }
        waits
    }

    /// The longest that a read has lately waited, apart from those of the slowest few failure domains. It is
    /// bounded, so that a read which crawls stands out among any others.
    fn ordinary(&self, now: Duration) -> Duration {
        let mut domains = BTreeMap::<_, Duration>::new();
        for server in &self.cluster.servers {
            let waits = self.servers.get(&server.id).filter(|it| now < it.longest_counts_until);
            if let Some(waits) = waits {
                let longest = domains.entry(server.domain()).or_default();
                *longest = waits.longest.max(*longest);
            }
        }
        let mut longest = Vec::from_iter(domains.into_values());
        longest.sort_unstable();
        let outliers = (longest.len() / OUTLIERS).max(self.cluster.parity.into());
        let ordinary = longest.into_iter().rev().nth(outliers).unwrap_or_default();
        ordinary.min(timeouts::crawling_answer(&self.cluster) / TO_STAND_OUT)
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::testing::cluster;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Twelve servers in racks of three, with one parity stripe. The first `slow` ones have `taken` so many
    /// milliseconds for a read, and the others ten.
    fn patience(slow: u16, taken: u32) -> Patience {
        let mut cluster = Cluster { parity: 1, ..cluster(12, 0) };
        for server in &mut cluster.servers {
            server.failure_domain = Some(format!("rack{}", server.id.0 / 3));
        }
        let mut patience = Patience::new(&Arc::new(cluster));
        for id in 0..12 {
            let took = MILLISECOND * if id < slow { taken } else { 10 };
            patience.note_answer(ServerId(id), took, Duration::ZERO);
        }
        patience
    }

    fn milliseconds_left(patience: &mut Patience, waited: u32, second: u64) -> u128 {
        let now = Duration::from_secs(second);
        patience.time_left(ServerId(0), MILLISECOND * waited, now).as_millis()
    }

    #[test]
    fn a_read_is_waited_for_only_if_more_racks_than_parity_covers_have_lately_been_slow() {
        assert_eq!(milliseconds_left(&mut patience(3, 400), 200, 1), 0);
        assert_eq!(milliseconds_left(&mut patience(4, 400), 200, 1), 1000);
        assert_eq!(milliseconds_left(&mut patience(4, 400), 200, 21), 0);
    }

    #[test]
    fn no_queue_hides_a_crawl_and_a_pause_counts_as_no_queue() {
        assert_eq!(milliseconds_left(&mut patience(12, 1400), 2000, 1), 0);
        assert_eq!(milliseconds_left(&mut patience(12, 6000), 200, 1), 0);
    }

    #[test]
    fn a_server_that_has_stood_out_is_not_waited_for_again_until_it_answers() {
        let mut patience = patience(12, 400);
        assert_eq!(milliseconds_left(&mut patience, 1200, 2), 0);
        patience.note_answer(ServerId(11), MILLISECOND * 450, Duration::from_secs(2));
        assert_eq!(milliseconds_left(&mut patience, 200, 3), 0);
        patience.note_answer(ServerId(0), MILLISECOND * 100, Duration::from_secs(3));
        assert_eq!(milliseconds_left(&mut patience, 200, 3), 1150);
    }
}
