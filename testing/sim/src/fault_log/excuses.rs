//! Which errors the promises in `docs/promises.md` allow after the faults in the log.
//!
//! | status | needs |
//! | --- | --- |
//! | `PEER_LOST` | a rank that died, came too late, or whose own node was silent for 20 s without a break |
//! | `UNAVAILABLE` | too few servers or aggregators at one moment; in a join, 20 s without a catalog |
//! | `UNAVAILABLE`, in a cluster without slack | a server that is out while the catalog and another have [just started](super::restarts) |
//! | `UNAVAILABLE`, for an attempt that the catalog lost | a catalog that was outdated during the call |
//! | `PEER_LOST`, for a job that the catalog lost | the same during the job, and no quorum between its join and that rollback |
//! | `NO_SPACE` | too few servers, of which one is full |
//! | `CORRUPT` | more lost, and not yet repaired, than parity covers |
//!
//! Any other fault of the job's nodes or of the catalog may only cost the time that it lasts.
//! No fault lets a call take for ever: see [`super::time_limits`].

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::quorum::{Copies, Quorums};
use sheaf_core::{SheafError, Status};

use super::{Effect, FaultLog, LoggedFault, Span};
use crate::site::Site;
use crate::times::SILENCE;

/// Two outages that are closer than this count as one. Pings are up to a second apart, so no
/// message need pass in a shorter gap.
const SHORTEST_BREAK: Duration = Duration::from_secs(1);
/// A server or an aggregator whose frames take longer than this can miss a deadline of 4 s, and so
/// counts as paused. One that is slowed less must be used.
const CRAWL: Duration = Duration::from_secs(1);

impl FaultLog {
    /// Whether the promises let a call in `span` fail with `status`, whatever it asked for.
    pub fn excuse(&self, status: Status, span: Span) -> bool {
        if self.cluster.folder.is_some() {
            return self.excuse_in_folder(status, span);
        }
        let is_full = |fault: &LoggedFault| {
            fault.effect == Effect::Full && fault.has_effect_at(span.call_began)
        };
        let is_lost = |fault: &LoggedFault| fault.is_loss() && fault.has_effect_at(span.call_began);
        match status {
            // A rank that gives up on the catalog never arrives.
            Status::PeerLost => self.may_lose_run(span) || self.finds_no_catalog(span),
            Status::Unavailable => {
                self.has_too_few(span)
                    || self.finds_no_catalog(span)
                    || self.awaits_absent_server(span.call_began)
            }
            Status::NoSpace => self.has_too_few(span) && self.any(is_full),
            Status::Corrupt => self.domains(is_lost).len() > self.cluster.parity.into(),
            _ => false,
        }
    }

    /// Whether `error` says that a rollback of the catalog lost its attempt, and there was one
    /// during the call. A rollback can lose a whole job only if no quorum was there to copy that
    /// job's record.
    pub fn excuse_by_rollback(&self, error: &SheafError, span: Span) -> bool {
        let is_rolled_back =
            |since| self.any(|fault| fault.effect == Effect::Outdated && fault.until >= since);
        error.message.contains("restored or recovered")
            && match error.status {
                Status::Unavailable => is_rolled_back(span.call_began),
                Status::PeerLost => self.may_forget_job(span.job_began),
                _ => false,
            }
    }

    /// Whether a quorum was lacking between a join at `began` and some rollback. If the catalog was
    /// outdated already at the join, the time until its recovery counts.
    fn may_forget_job(&self, began: Duration) -> bool {
        let quorums = Quorums::new(&self.cluster, self.cluster.parity);
        let lacks_quorum = |moment| {
            let up = quorums.servers().filter(|id| !self.is_out(Site::Server(*id), moment));
            quorums.copies(&up.collect()) < Copies::Durable
                || self.awaits_absent_server_at(&quorums, moment)
        };
        let mut rollbacks = self.all.lock().clone();
        rollbacks.retain(|fault| fault.effect == Effect::Outdated && fault.until >= began);
        rollbacks.iter().any(|rollback| {
            let end = if rollback.from >= began { rollback.from } else { rollback.until };
            self.onsets(began).filter(|moment| *moment <= end).any(lacks_quorum)
        })
    }

    /// Whether the job's nodes and the catalog have had no fault but the deaths of ranks.
    pub fn has_only_deaths(&self, span: Span) -> bool {
        let is_death =
            |fault: &LoggedFault| fault.effect == Effect::Fatal && fault.from > span.job_began;
        !self.any(|fault| {
            span.is_near(fault.site) && fault.has_effect_at(span.job_began) && !is_death(fault)
        })
    }

    /// The last moment, up to `now`, at which too few servers were in order to copy a commit.
    pub fn last_without_quorum(&self, now: Duration) -> Option<Duration> {
        let quorums = Quorums::new(&self.cluster, self.cluster.parity);
        let is_missing = |moment: &Duration| {
            let is_out = |fault: &LoggedFault| {
                matches!(fault.effect, Effect::Paused | Effect::Impaired | Effect::Full)
                    && fault.lane.is_none()
                    && (fault.from..=fault.until).contains(moment)
            };
            let is_up =
                |id: &_| !self.any(|fault| fault.site == Site::Server(*id) && is_out(fault));
            quorums.copies(&quorums.servers().filter(is_up).collect()) < Copies::Durable
        };
        let ends: Vec<_> = self.all.lock().iter().map(|fault| fault.until.min(now)).collect();
        ends.into_iter().filter(is_missing).max().filter(|_| self.cluster.folder.is_none())
    }

    fn may_lose_run(&self, span: Span) -> bool {
        let is_fatal =
            |fault: &LoggedFault| matches!(fault.effect, Effect::Fatal | Effect::TooLate);
        self.any(|fault| span.has(fault.site) && is_fatal(fault) && fault.from >= span.job_began)
            || self
                .has_silent_node(span, |fault| span.has(fault.site) && self.silences(fault, span))
    }

    /// Whether `fault` counts toward a node's silence. A node without the catalog is silent only if it
    /// reaches no server either, since it may then have no way to renew a lease.
    fn silences(&self, fault: &LoggedFault, span: Span) -> bool {
        let has_no_server = |moment| {
            let mut servers = self.cluster.servers.iter().filter(|server| !server.retired);
            let is_out = |fault: &LoggedFault| fault.is_out_at(moment, Some(span.lane));
            servers.all(|server| self.any(|h| h.site == Site::Server(server.id) && is_out(h)))
        };
        fault.effect != Effect::CutFromCatalog
            || self.onsets(fault.from).filter(|onset| *onset <= fault.until).any(has_no_server)
    }

    fn finds_no_catalog(&self, span: Span) -> bool {
        span.is_join && self.has_silent_node(span, |fault| span.is_near(fault.site))
    }

    /// Cuts from the job's own nodes count only if they last for 20 s.
    fn has_too_few(&self, span: Span) -> bool {
        let is_own = |fault: &LoggedFault| {
            (span.has(fault.site) && self.silences(fault, span)) || fault.lane == Some(span.lane)
        };
        self.is_ever_short(span, self.has_silent_node(span, is_own))
    }

    /// Whether the call was short of servers or aggregators at some moment.
    pub(super) fn is_ever_short(&self, span: Span, counts_own_cuts: bool) -> bool {
        let lane = counts_own_cuts.then_some(span.lane);
        self.onsets(span.call_began).any(|moment| self.is_short_at(moment, lane))
    }

    /// Whether there was no aggregator at `moment`, or servers were out of order in more failure
    /// domains than parity covers, or too few domains were left for a group. Of the cuts from compute
    /// nodes, only those from the nodes of `lane` count.
    pub(super) fn is_short_at(&self, moment: Duration, lane: Option<usize>) -> bool {
        let parity = usize::from(self.cluster.parity);
        let is_out = |fault: &LoggedFault| fault.is_out_at(moment, lane);
        let is_gone = |site| self.any(|fault| fault.site == site && is_out(fault));
        let left = self.cluster.in_service().filter(|one| !is_gone(Site::Server(one.id)));
        let domains_left: BTreeSet<_> = left.map(|server| server.domain()).collect();
        // A job that runs its own aggregators never lacks one.
        let listed = &self.cluster.aggregators;
        self.domains(is_out).len() > parity
            || domains_left.len() <= parity
            || !listed.is_empty() && listed.iter().all(|one| is_gone(Site::Aggregator(one.id)))
    }

    /// The moments, from `since` on, at which a fault began. Only then can things have become
    /// worse.
    pub(super) fn onsets(&self, since: Duration) -> impl Iterator<Item = Duration> {
        self.all.lock().iter().map(|fault| fault.from.max(since)).collect::<Vec<_>>().into_iter()
    }

    /// Whether the outages that `pick` picks have lasted for a silence at any one node of the job.
    /// An outage of the catalog counts at every node, and so does any slowing.
    fn has_silent_node(&self, span: Span, pick: impl Fn(&LoggedFault) -> bool) -> bool {
        let ends = |fault: &LoggedFault| [Some(fault.site), fault.peer].into_iter().flatten();
        let sites: BTreeSet<_> = self.all.lock().iter().flat_map(ends).collect();
        sites.into_iter().filter(|site| span.is_near(*site)).any(|node| {
            let is_at_node = |fault: &LoggedFault| {
                ends(fault).any(|end| end == node || end == Site::Catalog)
                    || !fault.delay().is_zero()
            };
            self.longest_silence(span.job_began, |fault| pick(fault) && is_at_node(fault))
                >= SILENCE
        })
    }

    /// The longest time after `since` that the pauses and cuts which `pick` picks have lasted
    /// without a break. Where a site is slowed, a round trip is added to each outage, and to each
    /// break.
    pub(super) fn longest_silence(
        &self,
        since: Duration,
        pick: impl Fn(&LoggedFault) -> bool,
    ) -> Duration {
        let mut faults = self.all.lock().clone();
        faults.retain(|fault| pick(fault) && fault.until > since);
        faults.sort_by_key(|fault| fault.from);
        let (mut longest, mut stretch) = (Duration::ZERO, since..since);
        for outage in faults.iter().filter(|fault| fault.delay().is_zero()) {
            let slow =
                faults.iter().filter(|h| h.from <= outage.until && h.has_effect_at(outage.from));
            let round_trip = 2 * slow.map(|fault| fault.delay()).max().unwrap_or_default();
            if stretch.is_empty() || outage.from > stretch.end + SHORTEST_BREAK + round_trip {
                stretch.start = outage.from.max(since);
            }
            stretch.end = stretch.end.max(outage.until);
            longest = longest.max(stretch.end.saturating_sub(stretch.start) + round_trip);
        }
        longest
    }

    /// The total length of the faults that `pick` picks and that still have an effect at `since`.
    pub(super) fn total(&self, since: Duration, pick: impl Fn(&LoggedFault) -> bool) -> Duration {
        let all = self.all.lock();
        let faults = all.iter().filter(|fault| pick(fault) && fault.has_effect_at(since));
        faults.map(|fault| fault.until.saturating_sub(fault.from)).sum()
    }
}

impl LoggedFault {
    /// Whether this fault keeps its site from being used at `moment`. Of the cuts from compute
    /// nodes, only those from the nodes of `lane` count.
    pub(super) fn is_out_at(&self, moment: Duration, lane: Option<usize>) -> bool {
        let is_usable = matches!(self.effect, Effect::Slowed(delay) if delay <= CRAWL);
        let is_noticed = self.lane.is_none() || self.lane == lane;
        self.from <= moment && self.has_effect_at(moment) && is_noticed && !is_usable
    }

    pub(super) fn delay(&self) -> Duration {
        if let Effect::Slowed(delay) = self.effect { delay } else { Duration::ZERO }
    }
}
