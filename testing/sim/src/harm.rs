//! A record of all harm done. [`excuses`] says what the contract then lets go wrong.
//!
//! No harm excuses a wrong byte, or ranks that disagree. Harm can only excuse a status.

mod excuses;
mod folder;
mod restarts;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::Cluster;

pub use self::excuses::LONGEST_CALL;
use crate::site::Site;

/// How long after a fault has ended others may still believe in it: a dial that began just before
/// the end takes up to 4 s to fail, and the next one a moment to succeed.
const AFTERMATH: Duration = Duration::from_secs(5);
/// A server does not miss the catalog for this long.
const SHORTER_THAN_A_LEASE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// It is stopped for a while.
    Paused,
    /// It is out of reach or out of order for a while.
    Impaired,
    /// It is a compute node, and cannot reach the catalog.
    CutFromCatalog,
    /// Each of its frames and disk calls takes up to this much longer.
    Slowed(Duration),
    Full,
    /// Its client of the shared folder hangs, or delays calls.
    Waiting,
    /// Its client's calls fail.
    Failing,
    /// Clients answer from caches.
    Stale,
    /// The catalog has lost changes, and has not been recovered yet.
    Outdated,
    /// A rank has died.
    Fatal,
    /// A rank is too late or too silent.
    Severed,
    /// A disk has lost what it had synced, which its server can tell.
    Lost,
    /// The same, but only reading it will tell.
    Rotted,
}

#[derive(Clone)]
struct Harm {
    site: Site,
    effect: Effect,
    from: Duration,
    until: Duration,
    /// The only lane that can notice it, if it is a cut from one of that lane's nodes.
    lane: Option<usize>,
    /// The compute node at the other end, if it is a cut from one.
    peer: Option<Site>,
}

/// A failure domain, by name.
pub type Domain = Option<String>;

pub struct Harms {
    cluster: Arc<Cluster>,
    all: Mutex<Vec<Harm>>,
    /// How long a call may have to wait for other jobs' work. Most stories have next to none.
    queue: Mutex<Duration>,
    starts: Mutex<restarts::Starts>,
}

/// The time of one call of one job.
#[derive(Clone, Copy)]
pub struct Span {
    pub lane: usize,
    pub job_began: Duration,
    pub call_began: Duration,
    /// Whether it is a join or the beginning of a draft, which alone may give up on the catalog.
    pub is_join: bool,
}

impl Harms {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, all: Mutex::default(), queue: Mutex::default(), starts: Mutex::default() }
    }

    pub fn add_queue(&self, work: Duration) {
        *self.queue.lock() += work;
    }

    pub fn add(&self, site: Site, effect: Effect, from: Duration, length: Duration) {
        let (until, lane, peer) = (from + length, None, None);
        self.all.lock().push(Harm { site, effect, from, until, lane, peer });
    }

    /// Moves the end of the latest harm that has this `effect`.
    pub fn set_end(&self, effect: Effect, until: Duration) {
        let mut all = self.all.lock();
        all.iter_mut().rfind(|harm| harm.effect == effect).expect("it was added").until = until;
    }

    /// Records a cut between two sites as harm to the one that a call can do without.
    pub fn add_cut(&self, ends: [Site; 2], from: Duration, length: Duration) {
        use Site::{Aggregator, Catalog, Node, Server};
        let (site, lane) = match ends {
            [one, other] if one == other => return,
            [Node { lane, .. }, Node { lane: other, .. }] if lane != other => return,
            [node @ Node { .. }, Catalog] | [Catalog, node @ Node { .. }] => {
                return self.add(node, Effect::CutFromCatalog, from, length);
            }
            [node @ Node { .. }, Node { .. }] => (node, None),
            [Node { lane, .. }, site] | [site, Node { lane, .. }] => (site, Some(lane)),
            [Catalog, Aggregator(_)] | [Aggregator(_), Catalog] => return,
            // A server takes no writes once its lease on the fences has run out.
            [Catalog, server @ Server(_)] if length > SHORTER_THAN_A_LEASE => (server, None),
            [Catalog, Server(_)] => return,
            [site, _] => (site, None),
        };
        let (effect, until) = (Effect::Impaired, from + length);
        let peer = ends.into_iter().find(|end| *end != site && matches!(end, Node { .. }));
        self.all.lock().push(Harm { site, effect, from, until, lane, peer });
    }

    /// From now on, all harm is over and made good.
    pub fn forget(&self) {
        self.all.lock().clear();
    }

    pub fn domain(&self, site: Site) -> Option<Domain> {
        let Site::Server(id) = site else { return None };
        Some(self.cluster.server(id)?.failure_domain.clone())
    }

    fn domains(&self, pick: impl Fn(&Harm) -> bool) -> BTreeSet<Domain> {
        self.all
            .lock()
            .iter()
            .filter(|harm| pick(harm))
            .filter_map(|h| self.domain(h.site))
            .collect()
    }

    fn any(&self, pick: impl Fn(&Harm) -> bool) -> bool {
        self.all.lock().iter().any(pick)
    }

    pub fn has_rotted(&self, site: Site) -> bool {
        self.any(|harm| harm.site == site && harm.effect == Effect::Rotted)
    }

    /// The domains that may lack what their servers confirmed `since`.
    pub fn losses(&self, since: Duration) -> BTreeSet<Domain> {
        self.domains(|h| {
            h.effect == Effect::Rotted || (h.effect == Effect::Lost && h.from >= since)
        })
    }

    /// Whether more has been lost than parity is there for.
    pub fn is_ruinous(&self) -> bool {
        self.losses(Duration::ZERO).len() > self.cluster.parity.into()
    }
}

impl Harm {
    fn is_felt(&self, since: Duration) -> bool {
        matches!(self.effect, Effect::Lost | Effect::Rotted) || self.until + AFTERMATH >= since
    }
}

impl Span {
    fn has(&self, site: Site) -> bool {
        matches!(site, Site::Node { lane, .. } if lane == self.lane)
    }

    fn is_near(&self, site: Site) -> bool {
        self.has(site) || site == Site::Catalog
    }
}
