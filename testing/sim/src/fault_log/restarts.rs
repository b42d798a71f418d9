//! When a cluster without slack may wait for a server that it could otherwise do without.
//!
//! A catalog that has just started may be a backup, and so may the disk of a server that has. If too
//! few servers have caught up, that cannot be told from a power cut, and the catalog must be refused
//! until more servers answer. Nothing here excuses a cluster that has slack.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::ServerId;
use sheaf_core::quorum::Quorums;

use super::{FaultLog, LONGEST_CALL, LoggedFault, SETTLING_TIME};
use crate::site::Site;

/// When programs have started, and when the catalog was verified.
#[derive(Default)]
pub struct Starts {
    starts: Vec<(Site, Duration)>,
    verifications: Vec<Duration>,
    verified: BTreeSet<u64>,
    /// The servers that forgotten faults had kept from catching up, and when those were forgotten.
    held_back: Vec<(Site, Duration)>,
    /// When servers have lost power with an object that was not sealed.
    unsealed: Vec<(Site, Duration)>,
}

impl Starts {
    fn last_start(&self, site: Site, moment: Duration) -> Duration {
        let earlier = self.starts.iter().rfind(|(other, at)| *other == site && *at <= moment);
        earlier.map_or(Duration::ZERO, |(_, at)| *at)
    }

    fn is_verified(&self, moment: Duration) -> bool {
        let since = self.last_start(Site::Catalog, moment);
        self.verifications.iter().any(|at| (since..=moment).contains(at))
    }
}

impl FaultLog {
    pub fn note_start(&self, site: Site, now: Duration) {
        self.starts.lock().starts.push((site, now));
    }

    pub fn note_unsealed_object(&self, site: Site, now: Duration) {
        self.starts.lock().unsealed.push((site, now));
    }

    /// As [`Self::forget`], and remembers the servers that the faults have given no time to catch up.
    pub fn forget_healed(&self, now: Duration) {
        let servers = || self.cluster.servers.iter().map(|server| server.id);
        let lacked_time = Vec::from_iter(servers().filter(|id| !self.has_had_time(*id, now)));
        self.forget();
        // The others have only just started, which is known without the faults.
        let held_back = lacked_time.into_iter().filter(|id| self.has_had_time(*id, now));
        let held_back = Vec::from_iter(held_back.map(|id| (Site::Server(id), now)));
        self.starts.lock().held_back.extend(held_back);
    }

    /// Notes which incarnation the catalog's head says is verified.
    pub fn note_verified(&self, verified: Option<u64>, now: Duration) {
        let mut starts = self.starts.lock();
        if verified.is_some_and(|incarnation| starts.verified.insert(incarnation)) {
            starts.verifications.push(now);
        }
    }

    /// Whether a commit that was sent just after it was `sealed` may have been lost with the catalog
    /// that got it. No later start of the catalog can say that it never took effect.
    pub fn may_have_lost_commit(&self, sealed: Duration) -> bool {
        let began_by = sealed + LONGEST_CALL;
        let stopped_it = |fault: &LoggedFault, start| {
            fault.site == Site::Catalog
                && fault.from <= began_by.min(start)
                && start <= fault.until + SETTLING_TIME
        };
        let starts = self.starts.lock().starts.clone();
        let mut later =
            starts.into_iter().filter(|(site, at)| *site == Site::Catalog && *at > sealed);
        later.any(|(_, start)| self.any(|fault| stopped_it(fault, start)))
    }

    /// Whether a draft that was begun `since` then may have lost more than parity covers. Only a close writes again
    /// what a server had not sealed when it lost power, so until then that is one of the losses. This is an
    /// open bug, which the scenario `unsealed-draft` shows.
    pub fn may_have_lost_draft(&self, since: Duration) -> bool {
        let mut domains = self.domains(|fault| fault.is_loss() && fault.has_effect_at(since));
        // Restarts alone must fail no call, however many there are.
        if domains.is_empty() {
            return false;
        }
        let unsealed = self.starts.lock().unsealed.clone();
        let restarted = unsealed.into_iter().filter(|(_, at)| *at > since);
        domains.extend(restarted.filter_map(|(site, _)| self.domain(site)));
        domains.len() > self.cluster.parity.into()
    }

    /// Whether, at some moment `since` then, the catalog was not verified and could not safely be.
    pub(super) fn awaits_absent_server(&self, since: Duration) -> bool {
        let quorums = Quorums::new(&self.cluster, self.cluster.parity);
        let starts = Vec::from_iter(self.starts.lock().starts.iter().map(|(_, at)| since.max(*at)));
        self.onsets(since).chain(starts).any(|at| self.awaits_absent_server_at(&quorums, at))
    }

    /// The last moment, up to `now`, at which a fault ended that kept the catalog from being verified.
    pub(super) fn last_unverifiable(&self, now: Duration) -> Option<Duration> {
        let quorums = Quorums::new(&self.cluster, self.cluster.parity);
        let is_unverifiable = |end: &Duration| {
            let is_verified = self.starts.lock().is_verified(*end);
            self.awaits_absent_server_at(&quorums, *end)
                || !is_verified && self.last_without_quorum(*end) == Some(*end)
        };
        let ends: Vec<_> = self.all.lock().iter().map(|fault| fault.until.min(now)).collect();
        ends.into_iter().filter(is_unverifiable).max()
    }

    pub(super) fn awaits_absent_server_at(&self, quorums: &Quorums, moment: Duration) -> bool {
        if quorums.has_slack() || self.starts.lock().is_verified(moment) {
            return false;
        }
        let is_up = |id: &ServerId| !self.is_out(Site::Server(*id), moment);
        let up: BTreeSet<_> = quorums.servers().filter(is_up).collect();
        let caught_up = up.iter().copied().filter(|id| self.has_had_time(*id, moment)).collect();
        !quorums.have_heard_enough(&up, &caught_up)
    }

    /// Whether a server must have caught up by `moment`: since it started, it has been in order for a
    /// while together with a verified catalog.
    fn has_had_time(&self, id: ServerId, moment: Duration) -> bool {
        let (site, starts) = (Site::Server(id), self.starts.lock());
        let held_back = starts.held_back.iter().filter(|(it, at)| *it == site && *at <= moment);
        let started = held_back.map(|(_, at)| *at).fold(starts.last_start(site, moment), Ord::max);
        let ends: Vec<_> = self.all.lock().iter().map(|fault| fault.until).collect();
        let is_enough = |from: Duration| {
            let until = from + SETTLING_TIME + Duration::from_millis(1);
            until <= moment
                && starts.is_verified(from)
                && starts.last_start(Site::Catalog, until) <= from
                && ![site, Site::Catalog].iter().any(|site| self.is_out(*site, until))
        };
        let moments = ends.into_iter().chain(starts.verifications.iter().copied());
        moments.map(|at| at.max(started)).any(is_enough)
    }

    /// Whether `site` is unusable at `moment`. Cuts from compute nodes do not count.
    pub(super) fn is_out(&self, site: Site, moment: Duration) -> bool {
        self.any(|fault: &LoggedFault| fault.site == site && fault.is_out_at(moment, None))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::fault_log::Effect;
    use crate::times::SECOND;
    use crate::world::plain_cluster;

    /// Under a parity of one, and for a draft that was begun after two seconds.
    fn may_have_lost_draft(lost: &[u16], restarts: &[(u16, u32)]) -> bool {
        let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
        for id in lost {
            log.add(Site::Server(ServerId(*id)), Effect::Lost, 3 * SECOND, SECOND);
        }
        // A restart that finds everything sealed excuses nothing.
        log.note_start(Site::Server(ServerId(7)), 3 * SECOND);
        for (id, seconds) in restarts {
            log.note_unsealed_object(Site::Server(ServerId(*id)), *seconds * SECOND);
        }
        log.may_have_lost_draft(2 * SECOND)
    }

    /// Whether a server that has run for 40 s must have caught up, if its disk failed after so many `seconds`.
    fn has_had_time_with_failed_disk(seconds: u32) -> bool {
        let log = FaultLog::new(Arc::new(plain_cluster(3, 1, 1, 64)));
        log.note_verified(Some(1), Duration::ZERO);
        log.add(Site::Server(ServerId(0)), Effect::Impaired, seconds * SECOND, 400 * SECOND);
        log.forget_healed(40 * SECOND);
        assert!(log.has_had_time(ServerId(1), 41 * SECOND));
        assert!(log.has_had_time(ServerId(0), 46 * SECOND));
        log.has_had_time(ServerId(0), 41 * SECOND)
    }

    #[test]
    fn a_server_that_was_never_in_order_has_not_caught_up_when_its_faults_are_forgotten() {
        assert!(!has_had_time_with_failed_disk(0));
        assert!(has_had_time_with_failed_disk(10));
    }

    #[test]
    fn only_a_loss_beside_another_servers_restart_under_the_draft_excuses_it() {
        assert!(may_have_lost_draft(&[0], &[(1, 3)]));
        assert!(!may_have_lost_draft(&[0], &[(0, 4)]));
        assert!(!may_have_lost_draft(&[0], &[(1, 1)]));
        assert!(!may_have_lost_draft(&[], &[(1, 3), (2, 3), (3, 3)]));
    }
}
