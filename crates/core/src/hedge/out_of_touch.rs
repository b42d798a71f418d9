//! What a writer does about servers that refuse stripes because they cannot reach the catalog.
//!
//! Leaving such a server out is costly. Each group that needs it is written again, and narrower, and what the
//! first try had stored takes room for as long as the checkpoint is kept. If the catalog itself is away, all
//! servers refuse, one after another, and it may come back at any moment. So neither the number of refusals nor
//! their age shows that a server is cut off.
//!
//! # Invariants
//!
//! 1. A server is left out only if it has gone on refusing well after another was found to be in touch.
//! 2. While none is, the stripe goes to the same server again. In the end the writer fails, and all its room is freed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Cluster, ServerId, timeouts};

/// The servers that have refused one writer for that reason, and have stored nothing since.
#[derive(Debug)]
pub struct OutOfTouch {
    servers: usize,
    lookup: Duration,
    catching_up: Duration,
    memory: Duration,
    refusals: BTreeMap<ServerId, Refusal>,
    has_stored: bool,
}

#[derive(Debug)]
struct Refusal {
    counts_until: Duration,
    is_cut_off: bool,
}

/// What has happened to one stripe that its server keeps refusing.
#[derive(Debug, Clone, Copy)]
pub struct RefusedStripe {
    /// When it was first refused.
    pub since: Duration,
    /// When another server was first found to be in touch after that.
    pub other_in_touch: Option<Duration>,
}

/// What to do with such a stripe.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AfterRefusal {
    /// Send it to the same server again.
    SendAgain,
    /// Its server is cut off from the catalog.
    GoElsewhere,
    /// No server reaches the catalog, so the writer fails.
    Fail,
}

impl OutOfTouch {
    /// The state of a new writer.
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            servers: cluster.in_service().count(),
            lookup: timeouts::fence_lookup(cluster),
            catching_up: timeouts::server_finds_catalog(cluster),
            memory: timeouts::out_of_touch_server(cluster),
            refusals: BTreeMap::new(),
            has_stored: false,
        }
    }

    /// Takes note that `server` has stored a stripe.
    pub fn stored(&mut self, server: ServerId) {
        self.refusals.remove(&server);
        self.has_stored = true;
    }

    /// Takes note that `server` has refused a `stripe`.
    pub fn refused(
        &mut self,
        server: ServerId,
        stripe: RefusedStripe,
        now: Duration,
    ) -> AfterRefusal {
        let stays_behind = stripe.other_in_touch.is_some_and(|at| now >= at + self.catching_up);
        let is_cut_off = stays_behind || self.shuns(server, now);
        self.refusals.insert(server, Refusal { counts_until: now + self.memory, is_cut_off });
        // A writer that fails loses all that it has stored.
        let patience = if self.has_stored { 2 * self.lookup } else { self.lookup };
        if is_cut_off {
            AfterRefusal::GoElsewhere
        } else if stripe.other_in_touch.is_some() || now < stripe.since + patience {
            AfterRefusal::SendAgain
        } else {
            AfterRefusal::Fail
        }
    }

    /// Whether `server` has lately refused a stripe. It then gets one only if a group needs it.
    pub fn doubts(&self, server: ServerId, now: Duration) -> bool {
        self.recent_refusal(server, now).is_some()
    }

    /// Whether `server` is to be left out just now.
    pub fn shuns(&self, server: ServerId, now: Duration) -> bool {
        self.recent_refusal(server, now).is_some_and(|refusal| refusal.is_cut_off)
    }

    fn recent_refusal(&self, server: ServerId, now: Duration) -> Option<&Refusal> {
        self.refusals.get(&server).filter(|refusal| now < refusal.counts_until)
    }

    /// Whether most servers are left out. The writer must then fail, and not make do with the rest.
    pub fn shuns_most(&self, now: Duration) -> bool {
        2 * self.refusals.keys().filter(|server| self.shuns(**server, now)).count() > self.servers
    }

    /// Lets `server` be tried again at once.
    pub fn forgive(&mut self, server: ServerId) {
        self.refusals.remove(&server);
    }
}

#[cfg(test)]
mod tests {
    use super::AfterRefusal::{Fail, GoElsewhere, SendAgain};
    use super::*;
    use crate::testing::cluster;

    const SECOND: Duration = Duration::from_secs(1);
    const SERVER: ServerId = ServerId(0);

    #[test]
    fn one_server_that_is_cut_off_is_left_out_but_not_for_good() {
        let mut servers = OutOfTouch::new(&cluster(10, 0));
        let stripe = RefusedStripe { since: SECOND, other_in_touch: Some(SECOND) };
        assert_eq!(servers.refused(SERVER, stripe, 5 * SECOND), GoElsewhere);
        assert!(servers.shuns(SERVER, 6 * SECOND));
        assert!(!servers.doubts(SERVER, 24 * SECOND));
    }

    #[test]
    fn a_writer_does_not_make_do_with_a_minority_of_the_servers() {
        let mut servers = OutOfTouch::new(&cluster(10, 0));
        let stripe = RefusedStripe { since: SECOND, other_in_touch: Some(SECOND) };
        for id in 0..9 {
            servers.refused(ServerId(id), stripe, 5 * SECOND);
            assert_eq!(servers.shuns_most(6 * SECOND), id >= 5);
        }
    }

    #[test]
    fn a_catalog_that_is_away_is_waited_for_but_not_for_ever() {
        let mut servers = OutOfTouch::new(&cluster(10, 0));
        servers.stored(SERVER);
        let stripe = RefusedStripe { since: 4 * SECOND, other_in_touch: None };
        for (seconds, expected) in [(4, SendAgain), (8, SendAgain), (12, Fail)] {
            assert_eq!(servers.refused(SERVER, stripe, seconds * SECOND), expected);
            assert!(!servers.shuns(SERVER, seconds * SECOND));
        }
    }

    #[test]
    fn a_refusal_that_crosses_the_catalogs_return_is_not_held_against_its_server() {
        let mut servers = OutOfTouch::new(&cluster(10, 0));
        let stripe = RefusedStripe { since: 4 * SECOND, other_in_touch: Some(12 * SECOND) };
        assert_eq!(servers.refused(SERVER, stripe, 13 * SECOND), SendAgain);
        assert!(!servers.shuns(SERVER, 13 * SECOND));
    }
}
