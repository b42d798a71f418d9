//! A log of the faults that were injected. [`excuses`] says which errors the promises then allow.
//!
//! No fault excuses a wrong byte, or ranks that disagree. A fault can only excuse a status.

mod excuses;
mod folder;
mod restarts;
mod time_limits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{AttemptId, Cluster, ServerId};

pub use self::time_limits::{Ended, LONGEST_CALL};
use crate::site::Site;

/// How long after a fault has ended other processes may still act as if it lasted. A dial that
/// began just before the end takes up to 4 s to fail, and the next one a moment to succeed.
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// A server that is cut off from the catalog for no longer than this keeps its lease.
const SHORTER_THAN_A_LEASE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// The site is stopped for a while.
    Paused,
    /// The site is out of reach or out of order for a while.
    Impaired,
    /// The site is a compute node, and cannot reach the catalog.
    CutFromCatalog,
    /// Each of the site's frames and disk calls takes up to this much longer.
    Slowed(Duration),
    Full,
    /// The site's client of the shared folder hangs, or delays calls.
    Waiting,
    /// The calls of the site's client of the shared folder fail.
    Failing,
    /// The folder's permissions forbid changes to its own names.
    Unwritable,
    /// A purge has taken a file of a save that was under way.
    Purged,
    /// The catalog has lost changes, and has not been recovered yet.
    Outdated,
    /// A rank has died.
    Fatal,
    /// A rank is too late or too silent.
    TooLate,
    /// A disk has lost what it had synced, which its server can tell.
    Lost,
    /// A disk's bytes have changed, which only reading them will show.
    Rotted,
}

#[derive(Clone)]
struct LoggedFault {
    site: Site,
    effect: Effect,
    from: Duration,
    until: Duration,
    /// The only lane that can notice it, if it is a cut from one of that lane's nodes.
    lane: Option<usize>,
    /// The compute node at the other end, if it is a cut from one.
    peer: Option<Site>,
    /// When it was seen to be repaired, if it is a loss.
    repaired_at: Option<Duration>,
}

/// A failure domain, by name.
pub type Domain = Option<String>;

pub struct FaultLog {
    cluster: Arc<Cluster>,
    all: Mutex<Vec<LoggedFault>>,
    /// How long a call may have to wait for other jobs' work. In most scenarios that is zero.
    queue: Mutex<Duration>,
    /// Whether a roll of restarts is under way that has been round all servers, and goes on.
    is_roll_endless: Mutex<bool>,
    /// When each node last asked the folder for a change that commits something.
    commits_asked: Mutex<BTreeMap<Site, Duration>>,
    starts: Mutex<restarts::Starts>,
    /// The disks that give nothing back just now, and since when.
    failed_disks: Mutex<BTreeMap<ServerId, Duration>>,
    /// A server for each bit that has flipped in its stamp.
    rotted_stamps: Mutex<Vec<Site>>,
    /// The node of each job's rank 0, by its lane and its beginning.
    roots: Mutex<BTreeMap<(usize, Duration), Site>>,
}

/// Up to when a save must have noticed the losses of its servers. A later loss is one of those that its
/// checkpoint must survive.
#[derive(Clone, Copy)]
pub struct Assured {
    /// For rot. A save reads what it inherits once, after its first round of syncs.
    pub read: Duration,
    /// The save, if it has just ended. It reads each of its own stripes once, after the first sync of that stripe.
    pub writer: Option<Writer>,
    /// For all else.
    pub sealed: Duration,
}

/// A save that reads back what it writes, and the lane of its job.
#[derive(Clone, Copy)]
pub struct Writer {
    pub attempt: AttemptId,
    pub lane: usize,
}

/// When one call and its job began, and in which lane.
#[derive(Clone, Copy)]
pub struct Span {
    pub lane: usize,
    pub job_began: Duration,
    pub call_began: Duration,
    /// Whether it is a join or the beginning of a draft, which alone may give up on the catalog.
    pub is_join: bool,
}

impl FaultLog {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            all: Mutex::default(),
            queue: Mutex::default(),
            is_roll_endless: Mutex::default(),
            commits_asked: Mutex::default(),
            starts: Mutex::default(),
            failed_disks: Mutex::default(),
            rotted_stamps: Mutex::default(),
            roots: Mutex::default(),
        }
    }

    pub fn add_queue(&self, work: Duration) {
        *self.queue.lock() += work;
    }

    /// Says whether a roll is past its first lap. That gives calls more time, and excuses no error.
    pub fn set_roll_endless(&self, is_endless: bool) {
        *self.is_roll_endless.lock() = is_endless;
    }

    pub fn add(&self, site: Site, effect: Effect, from: Duration, length: Duration) {
        let until = from + length;
        let fault =
            LoggedFault { site, effect, from, until, lane: None, peer: None, repaired_at: None };
        self.all.lock().push(fault);
    }

    /// Moves the end of the latest fault that has this `effect`.
    pub fn set_end(&self, effect: Effect, until: Duration) {
        let mut all = self.all.lock();
        all.iter_mut().rfind(|fault| fault.effect == effect).expect("it was added").until = until;
    }

    /// Records a cut between two sites as a fault of the one that a call can do without.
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
        self.all.lock().push(LoggedFault {
            site,
            effect,
            from,
            until,
            lane,
            peer,
            repaired_at: None,
        });
    }

    pub fn note_disk_failed(&self, server: ServerId, now: Duration) {
        self.failed_disks.lock().entry(server).or_insert(now);
    }

    pub fn note_disk_works(&self, server: ServerId) {
        self.failed_disks.lock().remove(&server);
    }

    /// Whether the server's disk failed before `moment`, and has given nothing back since.
    pub fn has_disk_failed_before(&self, server: ServerId, moment: Duration) -> bool {
        self.failed_disks.lock().get(&server).is_some_and(|since| *since < moment)
    }

    pub fn was_any_server_out(&self, since: Duration) -> bool {
        self.any(|fault| matches!(fault.site, Site::Server(_)) && fault.has_effect_at(since))
    }

    pub fn has_unrepaired_loss(&self) -> bool {
        self.any(|fault| fault.is_loss() && fault.repaired_at.is_none())
    }

    /// Notes that every loss so far has been repaired.
    pub fn note_repaired(&self, now: Duration) {
        for loss in self.all.lock().iter_mut().filter(|fault| fault.is_loss()) {
            loss.repaired_at.get_or_insert(now);
        }
    }

    /// Empties the log, once all faults are over and repaired.
    pub fn forget(&self) {
        self.all.lock().clear();
    }

    pub fn domain(&self, site: Site) -> Option<Domain> {
        let Site::Server(id) = site else { return None };
        Some(self.cluster.server(id)?.failure_domain.clone())
    }

    fn domains(&self, pick: impl Fn(&LoggedFault) -> bool) -> BTreeSet<Domain> {
        self.all
            .lock()
            .iter()
            .filter(|fault| pick(fault))
            .filter_map(|h| self.domain(h.site))
            .collect()
    }

    fn any(&self, pick: impl Fn(&LoggedFault) -> bool) -> bool {
        self.all.lock().iter().any(pick)
    }

    pub fn has_rotted(&self, site: Site) -> bool {
        self.any(|fault| fault.site == site && fault.effect == Effect::Rotted)
    }

    /// Notes that a bit has flipped in the stamp of a server.
    pub fn note_rotted_stamp(&self, site: Site) {
        self.rotted_stamps.lock().push(site);
    }

    /// Notes the node whose leader coordinates the job that `began` in `lane`.
    pub fn note_root(&self, lane: usize, began: Duration, node: Site) {
        self.roots.lock().insert((lane, began), node);
    }

    /// Whether both copies of a server's stamp may have rotted, without which it does not start.
    pub fn may_lack_stamp(&self, site: Site) -> bool {
        self.rotted_stamps.lock().iter().filter(|other| **other == site).count() > 1
    }

    /// The failure domains that have lost anything.
    pub fn losses(&self) -> BTreeSet<Domain> {
        self.domains(LoggedFault::is_loss)
    }

    /// The failure domains that may have lost something of a checkpoint, although it was `assured`.
    pub fn losses_after(&self, assured: Assured) -> BTreeSet<Domain> {
        self.domains(|fault| match fault.effect {
            Effect::Rotted => fault.from >= assured.read,
            Effect::Lost => fault.from >= assured.sealed,
            _ => false,
        })
    }

    /// Whether more has been lost than parity covers.
    pub fn exceeds_parity(&self) -> bool {
        self.losses().len() > self.cluster.parity.into()
    }
}

impl LoggedFault {
    fn is_loss(&self) -> bool {
        matches!(self.effect, Effect::Lost | Effect::Rotted)
    }

    fn has_effect_at(&self, since: Duration) -> bool {
        let is_unrepaired = self.is_loss() && self.repaired_at.is_none_or(|at| at > since);
        is_unrepaired || self.until + SETTLING_TIME >= since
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
