//! What a writer does about servers that refuse stripes because they cannot reach the catalog.
//!
//! A server that is cut off from the catalog is left out for a while. But if the catalog itself is away, all
//! servers refuse, one after another. Leaving those out would put the rest of the segment on the few that were
//! asked last, in groups so narrow that it takes twice its room. So their stripes are sent to them again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Cluster, ServerId, timeouts};

/// The servers that have refused one writer for that reason, and have stored nothing since.
#[derive(Debug)]
pub struct OutOfTouch {
    servers: usize,
    lookup: Duration,
    shunning: Duration,
    refusals: BTreeMap<ServerId, Refusals>,
    has_stored: bool,
}

#[derive(Debug)]
struct Refusals {
    first: Duration,
    shunned_until: Duration,
}

impl OutOfTouch {
    /// The state of a new writer.
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            servers: cluster.in_service().count(),
            lookup: timeouts::fence_lookup(cluster),
            shunning: timeouts::out_of_touch_server(cluster),
            refusals: BTreeMap::new(),
            has_stored: false,
        }
    }

    /// Takes note that `server` has stored a stripe.
    pub fn stored(&mut self, server: ServerId) {
        self.refusals.remove(&server);
        self.has_stored = true;
    }

    /// Takes note of a refusal, and says whether to send the stripe to that `server` again. So many servers
    /// are `dispensable`.
    pub fn refused(&mut self, server: ServerId, dispensable: usize, now: Duration) -> bool {
        let first = self.refusals.get(&server).map_or(now, |earlier| earlier.first);
        self.refusals.insert(server, Refusals { first, shunned_until: now + self.shunning });
        // A writer that fails loses all that it has stored.
        let has_much_to_lose = self.has_stored && 2 * self.refusals.len() > self.servers;
        let patience = if has_much_to_lose { 2 * self.lookup } else { self.lookup };
        let sends_again = self.refusals.len() > dispensable && now < first + patience;
        if sends_again {
            let recent = self.refusals.values_mut().filter(|other| now < other.first + patience);
            recent.for_each(|other| other.shunned_until = now);
        }
        sends_again
    }

    /// Whether `server` is to be left out just now.
    pub fn shuns(&self, server: ServerId, now: Duration) -> bool {
        self.refusals.get(&server).is_some_and(|refusals| now < refusals.shunned_until)
    }

    /// Whether most servers are left out. The writer must then fail, and not make do with the rest.
    pub fn shuns_most(&self, now: Duration) -> bool {
        2 * self.refusals.keys().filter(|server| self.shuns(**server, now)).count() > self.servers
    }

    /// Lets `server` be tried again at once.
    pub fn forgive(&mut self, server: ServerId) {
        self.refusals.entry(server).and_modify(|refusals| refusals.shunned_until = Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn one_server_that_is_cut_off_is_left_out_but_not_for_good() {
        let mut servers = OutOfTouch::new(&cluster(10, 0));
        assert!(!servers.refused(ServerId(0), 1, SECOND));
        assert!(servers.shuns(ServerId(0), 2 * SECOND));
        assert!(!servers.shuns(ServerId(0), 20 * SECOND));
    }

    #[test]
    fn a_catalog_that_is_away_is_waited_for_but_not_for_ever() {
        let mut servers = OutOfTouch::new(&cluster(10, 0));
        servers.stored(ServerId(0));
        let mut all_refuse = |seconds| {
            let now = seconds * SECOND;
            let sent_again = (0..9).filter(|id| servers.refused(ServerId(*id), 1, now)).count();
            (sent_again, servers.shuns(ServerId(0), now), servers.shuns_most(now))
        };
        assert_eq!(all_refuse(4), (8, false, false));
        assert_eq!(all_refuse(8), (9, false, false));
        assert_eq!(all_refuse(12), (0, true, true));
    }
}
