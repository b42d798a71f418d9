//! The fault budget: a record of all harm done, and of what the contract then lets go wrong.
//!
//! No harm excuses a wrong byte, or ranks that disagree. Harm can only excuse a status.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{Cluster, Status};

use crate::world::Site;

/// How long after a fault has ended others may still believe in it.
const AFTERMATH: Duration = Duration::from_secs(5);
/// An outage of the catalog that stands for the loss of one of three members.
const ELECTION: Duration = Duration::from_secs(2);
/// Ranks, or the catalog, that are out of action for less than this in all must not lose a run.
const HICCUP: Duration = Duration::from_secs(10);
/// The same for pauses, which cannot make a join give up on the catalog. The contract's 20 s count
/// from the last thing that was heard, a moment before the pause.
const NEARLY_A_SILENCE: Duration = Duration::from_secs(18);
/// Ample for working around all tolerable faults at once, and far less than a fault can last.
pub const LONGEST_CALL: Duration = Duration::from_secs(30);
/// The contract's limit, which is all that holds while a server crawls: its syncs are waited for.
const CEILING: Duration = Duration::from_secs(240);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// It is stopped for a while.
    Paused,
    /// It is out of reach or out of order for a while.
    Impaired,
    Slowed,
    Full,
    /// A rank has died.
    Fatal,
    /// A connection between two ranks may have been broken, or a rank is too late or too silent.
    Severed,
    /// A disk has lost what it had synced, which its server can tell.
    Lost,
    /// The same, but only reading it will tell.
    Rotted,
}

struct Harm {
    site: Site,
    effect: Effect,
    from: Duration,
    until: Duration,
}

/// A failure domain, by name.
pub type Domain = Option<String>;

pub struct Harms {
    cluster: Arc<Cluster>,
    all: Mutex<Vec<Harm>>,
}

/// The time of one call of one job.
#[derive(Clone, Copy)]
pub struct Span {
    pub lane: usize,
    pub job_began: Duration,
    pub call_began: Duration,
}

impl Harms {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, all: Mutex::default() }
    }

    pub fn add(&self, site: Site, effect: Effect, from: Duration, length: Duration) {
        self.all.lock().push(Harm { site, effect, from, until: from + length });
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

    /// How long, in all, those harms last that `pick` picks and that are felt `since`.
    fn total(&self, since: Duration, pick: impl Fn(&Harm) -> bool) -> Duration {
        let all = self.all.lock();
        let harms = all.iter().filter(|harm| pick(harm) && harm.is_felt(since));
        harms.map(|harm| harm.until - harm.from).sum()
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

    /// Whether the contract lets a call in `span` fail with `status`, whatever it asked for.
    pub fn excuse(&self, status: Status, span: Span) -> bool {
        let since = span.call_began;
        match status {
            Status::PeerLost => self.may_lose_run(span),
            Status::Unavailable => self.may_refuse(span),
            Status::NoSpace => {
                self.may_refuse(span) && self.any(|h| h.effect == Effect::Full && h.is_felt(since))
            }
            Status::Corrupt => self.is_ruinous(),
            _ => false,
        }
    }

    /// How long a call in `span` may take, if it must succeed without waiting for anything to heal.
    pub fn time_allowed(&self, span: Span) -> Option<Duration> {
        let is_crawling =
            |harm: &Harm| harm.effect == Effect::Slowed && harm.is_felt(span.call_began);
        let allowed = if self.domains(is_crawling).is_empty() { LONGEST_CALL } else { CEILING };
        (!self.may_lose_run(span) && !self.may_refuse(span)).then_some(allowed)
    }

    fn may_lose_run(&self, span: Span) -> bool {
        let is_fatal = |harm: &Harm| matches!(harm.effect, Effect::Fatal | Effect::Severed);
        let is_outage = |harm: &Harm| span.is_near(harm.site) && harm.effect != Effect::Paused;
        self.any(|harm| span.has(harm.site) && is_fatal(harm) && harm.from >= span.job_began)
            || self.total(span.job_began, |harm| span.is_near(harm.site)) > NEARLY_A_SILENCE
            || self.total(span.job_began, is_outage) > HICCUP
    }

    fn may_refuse(&self, span: Span) -> bool {
        let (since, parity) = (span.call_began, usize::from(self.cluster.parity));
        let in_service = self.cluster.servers.iter().filter(|server| !server.retired);
        let domains: BTreeSet<_> = in_service.map(|s| &s.failure_domain).collect();
        let is_out_of_reach =
            |harm: &Harm| matches!(harm.effect, Effect::Impaired | Effect::Slowed);
        // A job that starts on such a node finds no catalog. A pause excuses no refusal.
        let is_dark = |harm: &Harm| span.has(harm.site) && harm.effect == Effect::Fatal;
        let is_harmed = |site| self.any(|harm| harm.site == site && harm.is_felt(since));
        self.domains(|harm| harm.is_felt(since)).len() > parity.min(domains.len() - parity - 1)
            || self.cluster.aggregators.iter().all(|one| is_harmed(Site::Aggregator(one.id)))
            || self.total(since, |harm| harm.site == Site::Catalog) > ELECTION
            || self.total(since, is_dark) > HICCUP
            || self.any(|harm| span.has(harm.site) && is_out_of_reach(harm) && harm.is_felt(since))
    }

    /// Whether nothing but deaths has come between the job's ranks and the catalog.
    pub fn has_only_deaths(&self, span: Span) -> bool {
        let is_death = |harm: &Harm| harm.effect == Effect::Fatal && harm.from > span.job_began;
        !self.any(|harm| span.is_near(harm.site) && harm.is_felt(span.job_began) && !is_death(harm))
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
