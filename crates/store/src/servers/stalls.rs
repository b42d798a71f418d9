//! Which servers' disks count as hung, given the stalls that the servers report.
//!
//! A long sync cannot be told from a hung one until it ends. Working around a few servers is safe
//! either way, so a stall of `suspect_after` is enough for that. If many disks stall together,
//! they probably share a busy device or are all overloaded. Giving up on those would fail a call
//! that can still succeed, so they get much longer. They get that once between them, or a small
//! call would wait that long again for each further disk that it turns to.
//!
//! A disk that is slow all the time gets longer even if it stalls alone: see [`timeouts::hung_disk_at`].
//!
//! One of many slow disks is the last to have work, and then stalls alone. It stays excused for as long as
//! it keeps coming back, or a long request to it would never be answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{Cluster, ServerId, timeouts};

/// What one process has heard of all servers' disks.
pub struct Stalls {
    cluster: Arc<Cluster>,
    /// The stalls that were going on at each server's last report.
    current: BTreeMap<ServerId, Duration>,
    /// Each server's [pace](sheaf_core::message::server::Health::disk_pace), as of its last report.
    paces: BTreeMap<ServerId, Duration>,
    /// When each server last reported a notable stall.
    last_notable: BTreeMap<ServerId, Duration>,
    /// When each server last came back from a notable stall that was excused.
    last_return: BTreeMap<ServerId, Duration>,
}

impl Stalls {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        let (current, paces, last_notable, last_return) = Default::default();
        Self { cluster: cluster.clone(), current, paces, last_notable, last_return }
    }

    /// Takes a server's report.
    pub fn report(&mut self, server: ServerId, stall: Duration, now: Duration) {
        let notable = timeouts::notable_stall(&self.cluster);
        let earlier = self.current.insert(server, stall).unwrap_or_default();
        if earlier >= notable && stall < notable && self.is_excused(server, now) {
            self.last_return.insert(server, now);
        }
        if stall >= notable {
            self.last_notable.insert(server, now);
        }
    }

    /// Takes the pace in a server's report.
    pub fn report_pace(&mut self, server: ServerId, pace: Duration) {
        self.paces.insert(server, pace);
    }

    /// How much longer `server` may stall before its pace no longer explains that. `None` if it is past that.
    pub fn time_left(&self, server: ServerId) -> Option<Duration> {
        let pace = self.paces.get(&server).copied().unwrap_or_default();
        let left = timeouts::hung_disk_at(&self.cluster, pace).saturating_sub(self.stall(server));
        (!left.is_zero()).then_some(left)
    }

    /// The stall that `server` last reported.
    pub fn stall(&self, server: ServerId) -> Duration {
        self.current.get(&server).copied().unwrap_or_default()
    }

    /// Whether `server` is to be worked around.
    pub fn is_hung(&self, server: ServerId, now: Duration) -> bool {
        let stall = self.stall(server);
        stall >= timeouts::longest_shared_stall(&self.cluster)
            || (self.time_left(server).is_none()
                && (!self.is_excused(server, now) || self.have_many_hung()))
    }

    fn is_excused(&self, server: ServerId, now: Duration) -> bool {
        let memory = timeouts::stall_memory(&self.cluster);
        self.last_return.get(&server).is_some_and(|at| now <= *at + memory)
            || self.are_many_stalling(now)
    }

    /// Whether more failure domains than parity covers have stalled for longer than any slow disk.
    fn have_many_hung(&self) -> bool {
        let limit = timeouts::longest_shared_stall(&self.cluster);
        let hung = self.cluster.servers.iter().filter(|server| self.stall(server.id) >= limit);
        let domains = hung.map(|server| server.failure_domain.as_ref().ok_or(server.id));
        domains.collect::<BTreeSet<_>>().len() > self.cluster.parity.into()
    }

    /// Whether the failure domains that have stalled recently outnumber the parity stripes by more
    /// than one, or are so many that the rest cannot hold a group.
    fn are_many_stalling(&self, now: Duration) -> bool {
        let memory = timeouts::stall_memory(&self.cluster);
        let (mut stalling, mut working) = (BTreeSet::new(), BTreeSet::new());
        for server in &self.cluster.servers {
            let domain = server.failure_domain.as_ref().ok_or(server.id);
            if self.last_notable.get(&server.id).is_some_and(|at| now <= *at + memory) {
                stalling.insert(domain);
            } else if !server.retired {
                working.insert(domain);
            }
        }
        let smallest_group = usize::from(self.cluster.parity) + 1;
        stalling.len() > smallest_group || working.len() < smallest_group
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::cluster::ServerConfig;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Servers with one parity stripe, of which the first `stalled` report a stall of 5 s.
    fn stalls(servers: u16, per_domain: u16, stalled: u16) -> Stalls {
        let server = |id| ServerConfig {
            id: ServerId(id),
            address: String::new(),
            dir: Default::default(),
            failure_domain: Some(format!("rack{}", id / per_domain)),
            retired: false,
        };
        let servers = (0..servers).map(server).collect();
        let mut stalls = Stalls::new(&Arc::new(Cluster { servers, ..Cluster::default() }));
        (0..stalled).for_each(|id| stalls.report(ServerId(id), 5 * SECOND, Duration::ZERO));
        stalls
    }

    #[test]
    fn a_few_stalled_disks_are_hung_and_many_are_waited_for() {
        let is_hung = |stalls: Stalls| stalls.is_hung(ServerId(0), Duration::ZERO);
        assert!(is_hung(stalls(10, 1, 2)));
        assert!(!is_hung(stalls(10, 1, 3)));
        assert!(is_hung(stalls(12, 3, 3)), "they are all in one failure domain");
        assert!(!is_hung(stalls(2, 1, 1)), "the other server cannot hold a group alone");
    }

    #[test]
    fn a_disk_that_is_always_slow_gets_longer_although_it_stalls_alone() {
        let mut stalls = stalls(10, 1, 1);
        stalls.report_pace(ServerId(0), 2 * SECOND);
        assert!(!stalls.is_hung(ServerId(0), Duration::ZERO));
        stalls.report(ServerId(0), 10 * SECOND, 5 * SECOND);
        assert!(stalls.is_hung(ServerId(0), 5 * SECOND));
    }

    #[test]
    fn once_many_disks_have_hung_no_further_one_is_waited_for() {
        let mut stalls = stalls(10, 1, 5);
        (1..3).for_each(|id| stalls.report(ServerId(id), 41 * SECOND, Duration::ZERO));
        assert!(stalls.is_hung(ServerId(0), Duration::ZERO));
    }

    #[test]
    fn the_last_of_many_slow_disks_is_excused_until_it_stops_coming_back() {
        let mut stalls = stalls(10, 1, 5);
        for now in (0..=100).step_by(5).map(|seconds| seconds * SECOND) {
            stalls.report(ServerId(0), 5 * SECOND, now);
            assert!(!stalls.is_hung(ServerId(0), now));
            stalls.report(ServerId(0), Duration::ZERO, now);
        }
        stalls.report(ServerId(0), 21 * SECOND, 121 * SECOND);
        assert!(stalls.is_hung(ServerId(0), 121 * SECOND));
    }

    #[test]
    fn a_shared_stall_excuses_a_disk_only_for_a_while() {
        let mut stalls = stalls(10, 1, 5);
        stalls.report(ServerId(1), 40 * SECOND, Duration::ZERO);
        assert!(stalls.is_hung(ServerId(1), Duration::ZERO));
        assert!(!stalls.is_hung(ServerId(0), 20 * SECOND));
        assert!(stalls.is_hung(ServerId(0), 21 * SECOND));
        stalls.report(ServerId(0), Duration::ZERO, 21 * SECOND);
        assert!(!stalls.is_hung(ServerId(0), 21 * SECOND));
    }
}
