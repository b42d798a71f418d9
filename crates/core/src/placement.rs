//! Which servers take the stripes of a group.
//!
//! Each writer has its own *neighbourhood* of about nine more servers than a group needs. That
//! bounds its connections and the parts of a segment, and still leaves it a choice. Within it the
//! writer takes the servers that it expects to answer soonest, one from each failure domain. So all
//! queues take about equally long, and a slow server gets less.
//!
//! A second copy of a stripe takes a place in such a queue. It is sent only once the first has waited far
//! longer than the copy would.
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
/// The seconds by which paces differ for no reason. Servers that are hardly busy then count as equal, and fill evenly.
const PACE_NOISE: f64 = 0.005;
/// Paces are believed once so many groups have been written without a break. A short save ends sooner, and
/// spreads its stripes evenly.
const GROUPS_TO_BELIEVE: usize = 12;
/// Expected waits are compared in steps, of which the usual pace has so many.
const STEPS_IN_PACE: f64 = 4.0;
/// A stripe is copied to a server once it has waited this many times as long as the copy is expected to.
const WAITS_BEFORE_HEDGE: f64 = 3.0;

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
    /// Since when it has had writes in flight, and has answered none.
    silent_since: Duration,
    /// Whether its pace is of the queues that there are now, and rests on enough writes.
    is_pace_believed: bool,
}

impl Candidate {
    fn pace(&self, now: Duration) -> Option<f64> {
        let (pace, since) = self.pace?;
        let halvings = now.saturating_sub(since).div_duration_f64(timeouts::SERVER_PACE_HALF_LIFE);
        Some(pace * 0.5f64.powf(halvings.min(MOST_HALVINGS)))
    }

    /// The seconds that one more write is expected to take, among servers of the `usual` pace.
    fn wait(&self, usual: f64, now: Duration) -> f64 {
        let (pace, writes) = (self.pace(now).unwrap_or(usual), f64::from(self.in_flight + 1));
        if !self.is_pace_believed {
            // Differences of less than twice may be noise, and are left to the queue lengths to sort out.
            let slowness = (pace / usual.max(1e-6) / 2.0).max(1.0).powi(2);
            return (writes * slowness).floor() * (usual + PACE_NOISE);
        }
        let silence = now.saturating_sub(self.silent_since).as_secs_f64();
        let overdue = if self.in_flight > 0 { (silence - pace).max(0.0) } else { 0.0 };
        writes * (pace + PACE_NOISE) + overdue
    }
}

/// Zero if there are no `seconds`.
fn median(seconds: impl Iterator<Item = f64>) -> f64 {
    let mut sorted = Vec::from_iter(seconds);
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() / 2).copied().unwrap_or(0.0)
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
    /// The stripes in a group.
    group: usize,
    /// How many writes have ended since none was in flight.
    ended_since_idle: usize,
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
            group,
            ended_since_idle: 0,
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
        let usual = median(ranked[..near].iter().filter_map(|it| it.pace(now)));
        let step = (usual + PACE_NOISE) / STEPS_IN_PACE;
        let delay = |candidate: &Candidate| (candidate.wait(usual, now) / step).round() as u64;
        let late = self.late(now);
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

    /// Whether `server` has time for a second copy of a stripe whose group `began` then. One that has none of
    /// this writer's stripes may have many of others', so it is taken to be no quicker than most.
    pub fn has_time(&self, server: ServerId, began: Duration, now: Duration) -> bool {
        let known = || self.candidates.iter().filter(|it| it.is_pace_believed);
        let usual = median(known().filter_map(|it| it.pace(now)));
        let of_most = median(known().map(|it| it.wait(usual, now)));
        let own = known().find(|it| it.id == server).map_or(0.0, |it| it.wait(usual, now));
        own.max(of_most) * WAITS_BEFORE_HEDGE <= now.saturating_sub(began).as_secs_f64()
    }

    /// A write to `server` begins.
    pub fn started(&mut self, server: ServerId, now: Duration) -> Ticket {
        let queued = self.find(server).map_or(1, |candidate| {
            if candidate.in_flight == 0 {
                candidate.silent_since = now;
            }
            candidate.in_flight += 1;
            candidate.placed += 1;
            candidate.in_flight
        });
        self.note_busy(now);
        Ticket { server, since: now, queued }
    }

    /// The write was answered, or was abandoned, in which case it would have taken longer still.
    pub fn ended(&mut self, ticket: Ticket, answered: bool, now: Duration) {
        self.ended_since_idle += 1;
        let is_under_way = self.ended_since_idle >= GROUPS_TO_BELIEVE * self.group;
        let Some(candidate) = self.find(ticket.server) else { return };
        candidate.in_flight -= 1;
        let sample = now.saturating_sub(ticket.since).as_secs_f64() / f64::from(ticket.queued);
        let known = candidate.pace(now).unwrap_or(sample);
        let pace = if answered { 0.75 * known + 0.25 * sample } else { known.max(sample) };
        if answered {
            candidate.silent_since = now;
        }
        candidate.pace = Some((pace, now));
        candidate.is_pace_believed = is_under_way;
        if self.candidates.iter().all(|it| it.in_flight == 0) {
            self.become_idle();
        }
        self.note_busy(now);
    }

    /// Servers go on taking turns, but none is owed more than one stripe. All writers would otherwise prefer a
    /// server that has been away, and the next save would wait for it.
    fn become_idle(&mut self) {
        self.ended_since_idle = 0;
        let most = self.candidates.iter().map(|it| it.placed).max().unwrap_or(0);
        for candidate in &mut self.candidates {
            candidate.is_pace_believed = false;
            candidate.placed = candidate.placed.max(most.saturating_sub(1));
        }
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
        let late = self.late(now);
        self.candidates
            .iter()
            .any(|candidate| candidate.id == server && late == Some(candidate.domain))
    }

    /// A server of the failure domain that is ranked last for having been late.
    pub fn late(&self, now: Duration) -> Option<ServerId> {
        self.late_since(now.saturating_sub(timeouts::SERVER_PACE_HALF_LIFE))
    }

    /// A server of the failure domain that has last been found late, if that was `since` then.
    fn late_since(&self, since: Duration) -> Option<ServerId> {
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

    /// Has each of 25 servers answer enough writes, in so many milliseconds as `took` says. The last has one more.
    fn after_answers(took: impl Fn(u16) -> u64) -> (Placement, Ticket) {
        let mut placement = Placement::new(&Cluster { parity: 2, ..cluster(25, 1) }, 0, 1);
        let other = placement.started(ServerId(24), START);
        for server in (0..25).cycle().take(25 * GROUPS_TO_BELIEVE) {
            let ticket = Ticket { queued: 1, ..placement.started(ServerId(server), START) };
            placement.ended(ticket, true, Duration::from_millis(took(server)));
        }
        (placement, other)
    }

    /// How many stripes of five groups each server gets.
    fn shares(mut placement: Placement, now: Duration) -> Vec<u32> {
        let mut shares = vec![0; 25];
        for _ in 0..5 {
            for server in placement.choose(18, &[], |_| true, now) {
                placement.started(server, now);
                shares[usize::from(server.0)] += 1;
            }
        }
        shares
    }

    #[test]
    fn busy_servers_get_stripes_by_their_speed_and_idle_ones_get_equal_shares() {
        let now = Duration::from_millis(200);
        let busy = shares(after_answers(|server| if server < 10 { 180 } else { 100 }).0, now);
        assert!(busy[..10].iter().all(|share| *share <= 3), "{busy:?}");
        assert!(busy[10..24].iter().all(|share| *share >= 4), "{busy:?}");
        let idle = shares(after_answers(|server| if server < 10 { 2 } else { 1 }).0, now);
        assert!(idle[..24].iter().all(|share| (3..=4).contains(share)), "{idle:?}");
    }

    #[test]
    fn small_differences_are_forgotten_once_the_writer_has_been_idle() {
        let now = Duration::from_millis(200);
        let (mut placement, last) = after_answers(|server| if server < 10 { 180 } else { 100 });
        placement.ended(last, true, now);
        let shares = shares(placement, now);
        assert!(shares.iter().all(|share| (3..=4).contains(share)), "{shares:?}");
        assert!(shares[..10].contains(&4), "{shares:?}");
    }

    #[test]
    fn a_server_that_has_stopped_answering_gets_no_more() {
        assert_eq!(shares(after_answers(|_| 100).0, Duration::from_millis(700))[24], 0);
    }

    #[test]
    fn no_server_has_time_for_a_hedge_while_most_have_long_queues() {
        let (mut placement, at) = (after_answers(|_| 100).0, Duration::from_millis);
        assert!(placement.has_time(ServerId(23), at(100), at(500)));
        for server in (0..18).cycle().take(18 * 4) {
            placement.started(ServerId(server), at(500));
        }
        assert!(!placement.has_time(ServerId(23), at(100), at(500)));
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
    fn a_server_that_has_been_away_is_not_preferred_in_the_next_save() {
        let mut placement = Placement::new(&cluster(10, 1), 0, 1);
        let mut write_a_group = |usable: fn(ServerId) -> bool| {
            let chosen = placement.choose(5, &[], usable, START);
            let tickets = Vec::from_iter(chosen.iter().map(|it| placement.started(*it, START)));
            tickets.into_iter().for_each(|ticket| placement.ended(ticket, true, START));
            chosen
        };
        (0..18).for_each(|_| drop(write_a_group(|server| server != ServerId(0))));
        let next = (0..10).flat_map(|_| write_a_group(|_| true));
        assert!((5..=6).contains(&next.filter(|server| *server == ServerId(0)).count()));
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
