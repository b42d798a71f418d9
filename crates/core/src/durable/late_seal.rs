//! When to hedge a late seal: a save does not wait for the last server if it can do without it.
//!
//! A server whose sync is much later than all others may be dead, cut off, or on a slow disk. There
//! is no need to find out which. Its new stripes are rebuilt on other servers while its seal stays
//! outstanding, and whichever succeeds first counts.
//!
//! - Hedging decides only where stripes lie. What was rebuilt is sealed and confirmed in a new round.
//! - A hedge that would make groups narrower is never begun. So few hedges can win in one save.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::UnconfirmedParts;
use crate::cluster::ServerConfig;
use crate::image::{LostParts, Part};
use crate::{Cluster, ServerId, timeouts};

/// One seal, while the servers' answers come in.
pub struct SealProgress<'a> {
    cluster: &'a Cluster,
    parity: u8,
    parts: &'a [&'a Part],
    /// How long it took to write the parts.
    transfer_time: Duration,
    total_bytes: u64,
    /// The bytes of the parts on each server that has yet to answer.
    awaited: BTreeMap<ServerId, u64>,
    lacking: UnconfirmedParts,
}

impl<'a> SealProgress<'a> {
    /// A seal of `parts`, which were written with `parity` in `transfer_time`.
    pub fn new(
        cluster: &'a Cluster,
        parity: u8,
        parts: &'a [&'a Part],
        transfer_time: Duration,
    ) -> Self {
        let mut awaited = BTreeMap::<_, u64>::new();
        for part in parts {
            let bytes = awaited.entry(part.server).or_default();
            *bytes = bytes.saturating_add(part.bytes);
        }
        let (total_bytes, lacking) = (sum(&awaited), UnconfirmedParts::new());
        Self { cluster, parity, parts, transfer_time, total_bytes, awaited, lacking }
    }

    /// Notes that `server` has sealed all its parts but those that are `lacking`.
    pub fn answered(&mut self, server: ServerId, lacking: UnconfirmedParts) {
        self.awaited.remove(&server);
        self.lacking.extend(lacking);
    }

    /// How long to wait for the next answer before hedging, when the seal has taken `elapsed` so
    /// far. `None` means that there is to be no hedge. A hedge cannot write to `unusable` servers.
    pub fn hedge_after(
        &self,
        elapsed: Duration,
        unusable: impl FnOnce() -> BTreeSet<ServerId>,
    ) -> Option<Duration> {
        if !self.lacking.is_empty() || !self.can_do_without_awaited(unusable) {
            return None;
        }
        // A rebuild loads the whole cluster, so the more it would have to read, the later it begins.
        let width = self.cluster.width_with(self.parity) as f64;
        let share_to_read = width * sum(&self.awaited) as f64 / self.total_bytes.max(1) as f64;
        let rebuild_time = self.transfer_time.mul_f64(share_to_read.min(1.0));
        Some(elapsed.max(timeouts::LATE_SEAL_GRACE) + rebuild_time / 2)
    }

    /// Whether parity covers the servers that are awaited, and the others can take full groups.
    fn can_do_without_awaited(&self, unusable: impl FnOnce() -> BTreeSet<ServerId>) -> bool {
        let (cluster, parity) = (self.cluster, usize::from(self.parity));
        let is_late = |server: &&ServerConfig| self.awaited.contains_key(&server.id);
        let late: BTreeSet<_> =
            cluster.servers.iter().filter(is_late).map(ServerConfig::domain).collect();
        if !(1..=parity).contains(&late.len()) {
            return false;
        }
        let unusable = unusable();
        let usable = cluster.in_service().filter(|it| !is_late(it) && !unusable.contains(&it.id));
        let others: BTreeSet<_> = usable.map(ServerConfig::domain).collect();
        others.len() >= cluster.width_with(self.parity) + parity
    }

    /// The servers that have yet to answer.
    pub fn awaited_servers(&self) -> Vec<ServerId> {
        self.awaited.keys().copied().collect()
    }

    /// The parts on the servers that have yet to answer.
    pub fn awaited_parts(&self) -> LostParts {
        let awaited = self.parts.iter().filter(|part| self.awaited.contains_key(&part.server));
        awaited.map(|part| (part.server, part.object)).collect()
    }

    /// The parts that the answers so far have named as not sealed.
    pub fn into_lacking(self) -> UnconfirmedParts {
        self.lacking
    }
}

fn sum(bytes: &BTreeMap<ServerId, u64>) -> u64 {
    bytes.values().copied().fold(0, u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Boot;
    use crate::testing::{cluster, segment};

    const SECOND: Duration = Duration::from_secs(1);

    /// Parts of equal size on the first `servers`.
    fn parts(servers: u16) -> Vec<Part> {
        let object = segment(0, Default::default(), 0).id;
        (0..servers)
            .map(|id| Part { server: ServerId(id), object, boot: Boot(0), bytes: 9 })
            .collect()
    }

    /// The wait in a cluster of 16 servers and groups of 8+1, once all but `late` have answered.
    fn wait(late: u16, unusable: u16, elapsed: Duration, transfer: Duration) -> Option<Duration> {
        let (cluster, parts) = (cluster(16, 1), parts(16));
        let parts: Vec<_> = parts.iter().collect();
        let mut seal = SealProgress::new(&cluster, 1, &parts, transfer);
        (late..16).for_each(|id| seal.answered(ServerId(id), UnconfirmedParts::new()));
        assert_eq!(seal.awaited_parts().len(), late.into());
        seal.hedge_after(elapsed, || (16 - unusable..16).map(ServerId).collect())
    }

    #[test]
    fn the_last_server_gets_as_long_again_as_the_others_and_half_the_time_of_a_rebuild() {
        assert_eq!(wait(1, 0, SECOND, Duration::ZERO), Some(SECOND));
        assert_eq!(wait(1, 0, SECOND, 8 * SECOND), Some(3 * SECOND));
        assert_eq!(wait(1, 0, Duration::ZERO, Duration::ZERO), Some(timeouts::LATE_SEAL_GRACE));
    }

    #[test]
    fn more_late_servers_than_parity_covers_are_waited_for() {
        assert_eq!(wait(2, 0, SECOND, SECOND), None);
    }

    #[test]
    fn a_hedge_that_would_make_groups_narrower_is_not_begun() {
        assert!(wait(1, 6, SECOND, SECOND).is_some());
        assert_eq!(wait(1, 7, SECOND, SECOND), None);
    }

    #[test]
    fn there_is_no_hedge_once_another_part_is_lacking() {
        let (cluster, parts) = (cluster(16, 1), parts(2));
        let parts: Vec<_> = parts.iter().collect();
        let mut seal = SealProgress::new(&cluster, 1, &parts, SECOND);
        seal.answered(ServerId(0), [((ServerId(0), parts[0].object), None)].into());
        assert_eq!(seal.hedge_after(SECOND, BTreeSet::new), None);
        assert_eq!(seal.into_lacking().len(), 1);
    }
}
