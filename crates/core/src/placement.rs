//! Which servers take the stripes of a group.
//!
//! Each writer has its own *neighbourhood* of about nine more servers than a group needs. That
//! bounds its connections and the parts of a segment, and still leaves it a choice. Within it the
//! writer takes the servers that it expects to answer soonest, one from each failure domain.
//!
//! A failure domain is *late* once the writer has waited a while for it and for no other. Only the last
//! such domain is remembered, so that wrong guesses on a busy cluster never leave few to choose from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::codec::scramble;
use crate::roster::Roster;
use crate::{Cluster, ServerId, timeouts};

/// Servers in a neighbourhood beyond those of one group. Each adds a part to every segment.
const SPARE_SERVERS: usize = 9;
/// A pace is as good as forgotten after so many half-lives. To halve it further would underflow after some
/// idle hours, and that kills a program which traps floating-point exceptions.
const MOST_HALVINGS: f64 = 64.0;

/// One writer's knowledge of one server.
#[derive(Debug, Clone, Default)]
struct Candidate {
    id: ServerId,
    /// The server that stands for its failure domain.
    domain: ServerId,
    retired: bool,
    in_flight: u32,
    placed: u64,
    /// Seconds for each write that it had in flight, smoothed, and when that was last learned.
    pace: Option<(f64, Duration)>,
}

impl Candidate {
    fn pace(&self, now: Duration) -> Option<f64> {
        let (pace, since) = self.pace?;
        let halvings = now.saturating_sub(since).div_duration_f64(timeouts::SERVER_PACE_HALF_LIFE);
        Some(pace * 0.5f64.powf(halvings.min(MOST_HALVINGS)))
    }
}

/// A write that has been placed, to be given back to [`Placement::ended`].
#[derive(Debug, Clone, Copy)]
pub struct Ticket {
    /// The server to write to.
    pub server: ServerId,
    since: Duration,
    queued: u32,
}

/// One writer's view of all the servers.
#[derive(Debug)]
pub struct Placement {
    /// In this writer's order of preference.
    candidates: Vec<Candidate>,
    neighbourhood: usize,
    /// The only failure domain that has writes in flight, if there is just one, and since when.
    sole_busy: Option<(ServerId, Duration)>,
    /// The failure domain that was last found late, and when.
    late: Option<(ServerId, Duration)>,
}

impl Placement {
    /// The view of writer number `writer` of `writers`.
    ///
    /// All writers use the same scattered pattern of servers, each shifted to its own start. So
    /// every server has about as many writers, and shares groups with many other servers.
    pub fn new(cluster: &Cluster, writer: usize, writers: usize) -> Self {
        let (servers, writers) = (&cluster.servers, writers.max(1));
        let mut steps: Vec<_> = (0..servers.len()).collect();
        steps.sort_by_key(|step| scramble(*step as u64));
        let named = servers.iter().filter_map(|s| Some((s.failure_domain.as_ref()?, s.id)));
        let domains: BTreeMap<_, _> = named.collect();
        let candidates = steps.into_iter().map(|step| {
            let server = &servers[(writer * servers.len() / writers + step) % servers.len()];
            let domain = server.failure_domain.as_ref().map_or(server.id, |name| domains[name]);
            Candidate { id: server.id, domain, retired: server.retired, ..Candidate::default() }
        });
        let group = cluster.width() + usize::from(cluster.parity);
        Self {
            candidates: candidates.collect(),
            sole_busy: None,
            late: None,
            neighbourhood: (group + group.min(SPARE_SERVERS))
                .max(2 * (2 * servers.len() / writers)),
        }
    }

    /// Up to `count` `usable` servers, the best first, that share a failure domain neither with
    /// each other nor with any of `beside`.
    pub fn choose(
        &self,
        count: usize,
        beside: &[ServerId],
        usable: impl Fn(ServerId) -> bool,
        now: Duration,
    ) -> Vec<ServerId> {
        self.choose_by(&Roster::default(), count, beside, usable, now)
    }

    /// As [`Self::choose`], and they share none in the cluster's own `roster` either. This writer's
    /// cluster file may be too old to say that two servers can fail together.
    pub fn choose_by(
        &self,
        roster: &Roster,
        count: usize,
        beside: &[ServerId],
        usable: impl Fn(ServerId) -> bool,
        now: Duration,
    ) -> Vec<ServerId> {
        let mut ranked: Vec<_> =
            self.candidates.iter().filter(|c| !c.retired && usable(c.id)).collect();
        let near = self.neighbourhood.min(ranked.len());
        let mut paces: Vec<_> = ranked[..near].iter().filter_map(|c| c.pace(now)).collect();
        paces.sort_by(f64::total_cmp);
        let usual = paces.get(paces.len() / 2).copied().unwrap_or(0.0).max(1e-6);
        // Differences of less than twice are noise, and are left to the queue lengths to sort out.
        let delay = |candidate: &Candidate| {
            let slowness =
                candidate.pace(now).map_or(1.0, |pace| (pace / usual / 2.0).max(1.0).powi(2));
            (f64::from(candidate.in_flight + 1) * slowness) as u64
        };
        let late = self.late_since(now.saturating_sub(timeouts::SERVER_PACE_HALF_LIFE));
        ranked[..near].sort_by_cached_key(|it| (late == Some(it.domain), delay(it), it.placed));

        let neighbours = self.candidates.iter().filter(|candidate| beside.contains(&candidate.id));
        let mut taken: BTreeSet<_> = neighbours.map(|candidate| candidate.domain).collect();
        let mut taken_in_roster: BTreeSet<_> =
            beside.iter().map(|server| roster.domain_of(*server)).collect();
        let takes_domain = |candidate: &&Candidate| {
            !taken.contains(&candidate.domain)
                && taken_in_roster.insert(roster.domain_of(candidate.id))
                && taken.insert(candidate.domain)
        };
        ranked.into_iter().filter(takes_domain).map(|c| c.id).take(count).collect()
    }

    /// A write to `server` begins.
    pub fn started(&mut self, server: ServerId, now: Duration) -> Ticket {
        let queued = self.find(server).map_or(1, |candidate| {
            candidate.in_flight += 1;
            candidate.placed += 1;
            candidate.in_flight
        });
        self.note_busy(now);
        Ticket { server, since: now, queued }
    }

    /// The write was answered, or was abandoned, in which case it would have taken longer still.
    pub fn ended(&mut self, ticket: Ticket, answered: bool, now: Duration) {
        let Some(candidate) = self.find(ticket.server) else { return };
        candidate.in_flight -= 1;
        let sample = now.saturating_sub(ticket.since).as_secs_f64() / f64::from(ticket.queued);
        let known = candidate.pace(now).unwrap_or(sample);
        let pace = if answered { 0.75 * known + 0.25 * sample } else { known.max(sample) };
        candidate.pace = Some((pace, now));
        self.note_busy(now);
    }

    fn note_busy(&mut self, now: Duration) {
        let mut busy = self.candidates.iter().filter(|it| it.in_flight > 0).map(|it| it.domain);
        let sole = busy.next().filter(|first| busy.all(|other| other == *first));
        if sole != self.sole_busy.map(|(domain, _)| domain) {
            self.sole_busy = sole.map(|domain| (domain, now));
        }
    }

    /// Whether `server` is late with its stripe of a group that `began` then.
    pub fn is_late(&mut self, server: ServerId, began: Duration, now: Duration) -> bool {
        // This is remembered, because the first group that hedges makes another domain busy.
        if let Some((domain, since)) = self.sole_busy
            && now >= since + timeouts::sole_straggler_hedge(now.saturating_sub(began))
        {
            self.late = Some((domain, now));
        }
        let late = self.late_since(began);
        self.find(server).is_some_and(|candidate| late == Some(candidate.domain))
    }

    /// Takes another writer's word that `server` is late.
    pub fn note_late(&mut self, server: ServerId, now: Duration) {
        self.late = self.find(server).map(|candidate| (candidate.domain, now)).or(self.late);
    }

    /// Whether the failure domain of `server` is still ranked last for having been late.
    pub fn was_late(&self, server: ServerId, now: Duration) -> bool {
        let late = self.late_since(now.saturating_sub(timeouts::SERVER_PACE_HALF_LIFE));
        self.candidates
            .iter()
            .any(|candidate| candidate.id == server && late == Some(candidate.domain))
    }

    /// A server of the failure domain that has last been found late, if that was `since` then.
    pub fn late_since(&self, since: Duration) -> Option<ServerId> {
        self.late.filter(|(_, at)| *at >= since).map(|(domain, _)| domain)
    }

    fn find(&mut self, server: ServerId) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.id == server)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    const START: Duration = Duration::ZERO;

    #[test]
    fn a_writer_whose_file_lacks_the_racks_goes_by_the_roster() {
        let rack = |first: u16| (first..first + 3).map(ServerId).collect();
        let roster = Roster([0, 3, 6, 9].map(rack).into());
        let placement = Placement::new(&cluster(12, 1), 0, 1);
        let chosen = placement.choose_by(&roster, 9, &[ServerId(4)], |_| true, START);
        let mut racks: Vec<_> = chosen.iter().map(|server| server.0 / 3).collect();
        racks.sort_unstable();
        assert_eq!(racks, [0, 2, 3]);
    }

    #[test]
    fn a_pace_does_not_underflow_in_an_idle_job() {
        let candidate = Candidate { pace: Some((1e-9, START)), ..Candidate::default() };
        for hours in 0..1000 {
            let pace = candidate.pace(Duration::from_secs(3600 * hours));
            assert!(pace.is_some_and(f64::is_normal), "{pace:?} after {hours} hours");
        }
    }

    #[test]
    fn no_two_stripes_share_a_failure_domain() {
        let mut racks = cluster(12, 1);
        for (index, server) in racks.servers.iter_mut().enumerate() {
            server.failure_domain = Some(format!("rack{}", index / 3));
        }
        let chosen = Placement::new(&racks, 0, 1).choose(9, &[ServerId(4)], |_| true, START);
        let mut racks: Vec<_> = chosen.iter().map(|server| server.0 / 3).collect();
        racks.sort_unstable();
        assert_eq!(racks, [0, 2, 3]);
    }

    #[test]
    fn a_slow_server_is_passed_over_and_later_tried_again() {
        let mut placement = Placement::new(&cluster(10, 1), 0, 1);
        let answer_all = |placement: &mut Placement, servers: std::ops::Range<u16>, now| {
            for server in servers {
                let ticket = placement.started(ServerId(server), now);
                placement.ended(
                    ticket,
                    true,
                    now + Duration::from_millis(if server == 0 { 100 } else { 10 }),
                );
            }
        };
        answer_all(&mut placement, 0..10, START);
        assert!(!placement.choose(9, &[], |_| true, Duration::from_secs(1)).contains(&ServerId(0)));
        let later = Duration::from_secs(120);
        answer_all(&mut placement, 1..10, later);
        assert!(placement.choose(9, &[], |_| true, later).contains(&ServerId(0)));
    }

    #[test]
    fn a_server_that_another_writer_found_late_is_ranked_last_for_a_while() {
        let mut placement = Placement::new(&cluster(10, 1), 0, 1);
        let first = placement.choose(1, &[], |_| true, START)[0];
        placement.note_late(first, START);
        assert_eq!(placement.choose(10, &[], |_| true, START).last(), Some(&first));
        assert!(placement.was_late(first, START));
        assert!(!placement.was_late(first, 2 * timeouts::SERVER_PACE_HALF_LIFE));
    }

    #[test]
    fn writers_together_use_every_server_equally() {
        let (cluster, mut load) = (cluster(64, 64), [0; 64]);
        for writer in 0..64 {
            let chosen = Placement::new(&cluster, writer, 64).choose(9, &[], |_| true, START);
            chosen.iter().for_each(|server| load[usize::from(server.0)] += 1);
        }
        assert_eq!(load, [9; 64]);
    }
}
