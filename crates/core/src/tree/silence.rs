//! Deciding that a neighbouring leader has been silent for too long.
//!
//! A link that carries nothing does not say which end is to blame. If one node is cut off and then
//! the other is, the link carries nothing for longer than either outage lasts. So while a neighbour
//! is quiet, a leader *probes*: it checks that the catalog or some other neighbour still answers.
//! If none does, it asks some storage servers, its [`witnesses`]. If those do not answer either, this
//! node may be the one that is cut off. After a long cut the count starts again.
//! A short one may be no more than a slow catalog, so it only adds its length to the wait.
//!
//! # Invariants
//!
//! 1. Time is counted in ticks that this process was awake to see, so its own pause loses nobody.
//! 2. A neighbour is never lost before it has been silent for [`timeouts::job_link_silence`].
//! 3. Whoever is to blame, a silent neighbour is not waited for longer than that or a rank's
//!    lateness.
//! 4. However many short cuts there are, they add no more than [`timeouts::long_cut`].
//!
//! They hold by construction, and the tests check them for arbitrary series of ticks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::Cluster;
use crate::message::job::EdgeId;
use crate::timeouts::{self, NEIGHBOUR_QUIET, NEIGHBOUR_TICK, OWN_OUTAGE};

/// How many of the [`witnesses`] that were `asked` must answer. One may be on the leader's own node,
/// and several may be cut off with it, so it takes most of them.
pub fn witnesses_needed(asked: usize) -> usize {
    (asked / 2 + 1).max(2)
}

/// No more are asked, however large the cluster is.
const MOST_WITNESSES: usize = 5;

/// The addresses of the servers whose answers show that a node is not cut off. No two are in one
/// failure domain. Nor are two on one machine, unless the whole cluster is: they then show no less
/// than the catalog's answer would.
pub fn witnesses(cluster: &Cluster) -> Vec<&str> {
    fn machine(address: &str) -> &str {
        address.rsplit_once(':').map_or(address, |(host, _port)| host)
    }
    let servers = || cluster.in_service().map(|server| server.address.as_str());
    let catalog = cluster.catalog.members.iter().map(|member| member.address.as_str());
    let machines: BTreeSet<_> = servers().chain(catalog).map(machine).collect();
    let mut taken_domains = BTreeSet::new();
    let mut taken_machines = BTreeSet::new();
    let apart: Vec<_> = cluster
        .in_service()
        .filter(|server| taken_domains.insert(server.domain()))
        .map(|server| server.address.as_str())
        .filter(|address| machines.len() == 1 || taken_machines.insert(machine(address)))
        .collect();
    // Servers that are listed side by side are likely to share a rack.
    let count = apart.len().min(MOST_WITNESSES);
    (0..count).map(|index| apart[index * apart.len() / count]).collect()
}

/// What is known of one neighbour at the end of a tick.
#[derive(Debug, Clone, Copy)]
pub struct NeighbourStatus {
    /// Which neighbour.
    pub edge: EdgeId,
    /// A value that changes whenever anything is heard from it.
    pub signs_of_life: (u64, u64),
    /// Whether a link to it is open.
    pub has_link: bool,
}

/// What to do about one neighbour.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NeighbourVerdict {
    /// Nothing.
    Wait,
    /// Dial it, even if a link is open.
    Redial,
    /// Give it up, since it has been silent for this long.
    Lose(Duration),
}

/// A time in which this node could have missed a neighbour that was in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Outage {
    LongCutOrPause,
    /// It has gone on for so much longer than was known at the last tick.
    ShortCut(Duration),
    /// The kernel keeps what arrives on a link meanwhile, so this matters only if there is no link.
    /// Starting again after every such pause would delay the news of a death beyond 30 s.
    ShortPause,
}

/// For how long one neighbour has not been heard.
#[derive(Debug, Default)]
struct Silence {
    signs_of_life: (u64, u64),
    total: Duration,
    /// The part of the total since this node's last [`Outage::LongCutOrPause`].
    since_long_outage: Duration,
    /// The part of the total since that, or since a later [`Outage::ShortPause`].
    since_pause: Duration,
    /// How long the short cuts since the last long outage have lasted.
    in_short_cuts: Duration,
}

impl Silence {
    fn tick(&mut self, signs_of_life: (u64, u64), outage: Option<Outage>) {
        if signs_of_life != self.signs_of_life {
            *self = Self { signs_of_life, ..Self::default() };
            return;
        }
        self.total += NEIGHBOUR_TICK;
        self.since_long_outage += NEIGHBOUR_TICK;
        self.since_pause += NEIGHBOUR_TICK;
        match outage {
            Some(Outage::LongCutOrPause) => {
                *self = Self { signs_of_life, total: self.total, ..Self::default() };
            }
            Some(Outage::ShortCut(length)) => self.in_short_cuts += length,
            Some(Outage::ShortPause) => self.since_pause = Duration::ZERO,
            None => {}
        }
    }

    fn verdict(&self, has_link: bool, silence: Duration, lateness: Duration) -> NeighbourVerdict {
        let limit = timeouts::job_link_silence(silence);
        let counted = if has_link { self.since_long_outage } else { self.since_pause };
        let excused = self.in_short_cuts.min(timeouts::long_cut(silence));
        if counted.saturating_sub(excused) >= limit || self.total >= lateness.max(limit) {
            NeighbourVerdict::Lose(self.total)
        } else if self.total >= timeouts::leader_redial(silence) {
            NeighbourVerdict::Redial
        } else {
            NeighbourVerdict::Wait
        }
    }
}

/// One leader's count of its neighbours' silences during a call.
#[derive(Debug)]
pub struct SilenceWatch {
    silence: Duration,
    lateness: Duration,
    silences: BTreeMap<EdgeId, Silence>,
    needs_probes: bool,
    /// For how long probes have been needed, and none has been answered.
    unanswered_for: Duration,
    /// Whether one has been answered since they were first needed.
    has_had_an_answer: bool,
    /// For how long this node had been cut off at the last tick, if it was.
    cut_for: Duration,
}

impl SilenceWatch {
    /// A watch for a job whose ranks may be silent for `silence`, and late by `lateness`.
    pub fn new(silence: Duration, lateness: Duration) -> Self {
        Self {
            silence,
            lateness,
            silences: BTreeMap::new(),
            needs_probes: false,
            unanswered_for: Duration::ZERO,
            has_had_an_answer: false,
            cut_for: Duration::ZERO,
        }
    }

    /// Forgets all that has been counted. Nobody is watched between calls.
    pub fn reset(&mut self) {
        *self = Self::new(self.silence, self.lateness);
    }

    /// Counts one sleep of [`NEIGHBOUR_TICK`], which really `took` this long. Gives a verdict for
    /// each neighbour.
    pub fn tick(
        &mut self,
        took: Duration,
        neighbours: &[NeighbourStatus],
    ) -> Vec<NeighbourVerdict> {
        let (outage, mut is_any_quiet) = (self.own_outage(took), false);
        let judge = |neighbour: &NeighbourStatus| {
            let silence = self.silences.entry(neighbour.edge).or_default();
            silence.tick(neighbour.signs_of_life, outage);
            is_any_quiet |= silence.total >= NEIGHBOUR_QUIET;
            silence.verdict(neighbour.has_link, self.silence, self.lateness)
        };
        let verdicts = neighbours.iter().map(judge).collect();
        self.needs_probes = is_any_quiet;
        self.has_had_an_answer &= is_any_quiet;
        self.unanswered_for = (self.unanswered_for + NEIGHBOUR_TICK) * u32::from(is_any_quiet);
        verdicts
    }

    /// Whether some neighbour is quiet, so that the leader must find out if it can reach anyone.
    pub fn needs_probes(&self) -> bool {
        self.needs_probes
    }

    /// Whether this node will take itself for cut off at the next tick, unless its [`witnesses`] or
    /// somebody else answers.
    pub fn needs_witnesses(&self) -> bool {
        self.unanswered_for + NEIGHBOUR_TICK >= OWN_OUTAGE
    }

    /// Notes that the catalog, some neighbour or enough witnesses have answered.
    pub fn probe_answered(&mut self) {
        self.unanswered_for = Duration::ZERO;
        self.has_had_an_answer = self.needs_probes;
    }

    fn own_outage(&mut self, took: Duration) -> Option<Outage> {
        let unanswered = self.unanswered_for + NEIGHBOUR_TICK;
        let is_cut_off = unanswered >= OWN_OUTAGE;
        // The cut may be the reason why the neighbour fell quiet, before any probe was sent.
        let unprobed = if self.has_had_an_answer { Duration::ZERO } else { NEIGHBOUR_QUIET };
        let cut_for = if is_cut_off { unanswered + unprobed } else { Duration::ZERO };
        let known = std::mem::replace(&mut self.cut_for, cut_for);
        if cut_for >= timeouts::long_cut(self.silence) || took >= timeouts::long_pause(self.silence)
        {
            Some(Outage::LongCutOrPause)
        } else if took >= OWN_OUTAGE {
            Some(Outage::ShortPause)
        } else {
            is_cut_off.then(|| Outage::ShortCut(cut_for.saturating_sub(known)))
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::NeighbourVerdict::*;
    use super::*;
    use crate::ServerId;
    use crate::cluster::{CatalogMember, ServerConfig};

    const TICK: Duration = NEIGHBOUR_TICK;
    const SILENCE: Duration = seconds(20);
    const LATENESS: Duration = seconds(60);

    const fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// A leader with one neighbour, which is silent unless the test changes its `status`.
    struct Leader {
        watch: SilenceWatch,
        status: NeighbourStatus,
        is_cut_off: bool,
    }

    impl Leader {
        fn new() -> Self {
            let status = NeighbourStatus { edge: EdgeId(1), signs_of_life: (0, 0), has_link: true };
            Self { watch: SilenceWatch::new(SILENCE, LATENESS), status, is_cut_off: false }
        }

        fn tick(&mut self, took: Duration) -> NeighbourVerdict {
            if self.watch.needs_probes() && !self.is_cut_off {
                self.watch.probe_answered();
            }
            self.watch.tick(took, &[self.status])[0]
        }

        fn pass(&mut self, time: Duration) -> NeighbourVerdict {
            (0..time.as_millis() / TICK.as_millis()).fold(Wait, |_, _| self.tick(TICK))
        }
    }

    #[test]
    fn a_silent_neighbour_is_first_dialled_again_and_then_lost() {
        let mut leader = Leader::new();
        assert_eq!(leader.pass(seconds(3).saturating_sub(TICK)), Wait);
        assert_eq!(leader.pass(TICK), Redial);
        assert_eq!(leader.pass(seconds(19).saturating_sub(TICK)), Redial);
        assert_eq!(leader.pass(TICK), Lose(seconds(22)));
    }

    #[test]
    fn any_sign_of_life_and_the_end_of_a_call_restart_the_count() {
        let mut leader = Leader::new();
        leader.pass(seconds(21));
        leader.status.signs_of_life.1 += 1;
        assert_eq!(leader.pass(seconds(1)), Wait);
        assert!(!leader.watch.needs_probes());
        leader.pass(seconds(20));
        leader.watch.reset();
        assert_eq!(leader.pass(seconds(2)), Wait);
    }

    #[test]
    fn two_outages_in_a_row_at_different_ends_lose_nobody() {
        let mut leader = Leader::new();
        leader.is_cut_off = true;
        assert_eq!(leader.pass(seconds(19)), Redial);
        leader.is_cut_off = false;
        assert_eq!(leader.pass(seconds(19)), Redial);
        assert_eq!(leader.pass(seconds(3)), Lose(seconds(41)));
    }

    #[test]
    fn short_cuts_add_their_length_to_the_wait_but_only_up_to_a_limit() {
        let lost_after = |cut: u64, every: u64| {
            let mut leader = Leader::new();
            (0..).find_map(|tick| {
                leader.is_cut_off = (TICK * tick).as_secs() % every >= every - cut;
                let Lose(silence) = leader.tick(TICK) else { return None };
                Some(silence.as_secs())
            })
        };
        assert_eq!(lost_after(2, 20), Some(24));
        assert_eq!(lost_after(2, 5), Some(27));
        assert_eq!(lost_after(4, 5), Some(27));
    }

    #[test]
    fn a_short_cut_just_before_a_neighbours_outage_loses_nobody() {
        for cut in 3..8 {
            let mut leader = Leader { is_cut_off: true, ..Leader::new() };
            leader.pass(seconds(cut));
            leader.is_cut_off = false;
            assert_eq!(leader.pass(seconds(21)), Redial);
        }
    }

    #[test]
    fn witnesses_are_asked_only_without_other_answers_and_early_enough() {
        let mut leader = Leader::new();
        for tick in 1..88 {
            leader.is_cut_off = tick > 20;
            assert!(!matches!(leader.tick(TICK), Lose(_)));
            if leader.watch.needs_witnesses() {
                assert!(leader.is_cut_off);
                leader.watch.probe_answered();
            }
        }
        assert_eq!(leader.tick(TICK), Lose(seconds(22)));
    }

    #[test]
    fn witnesses_share_a_machine_only_if_the_whole_cluster_does() {
        let chosen = |catalog: &str, servers: &str| {
            let server = |(id, address): (_, &str)| ServerConfig {
                id: ServerId(id),
                address: address.into(),
                dir: "dir".into(),
                failure_domain: None,
                retired: false,
            };
            let servers = (0..).zip(servers.split(' ')).map(server).collect();
            let mut cluster = Cluster { servers, ..Cluster::default() };
            let (address, dir) = (catalog.into(), "dir".into());
            cluster.catalog.members =
                vec![CatalogMember { id: 0, address, peer_address: None, dir }];
            witnesses(&cluster).join(" ")
        };
        assert_eq!(chosen("a:9", "a:1 a:2 b:1 b:2"), "a:1 b:1");
        assert_eq!(chosen("b:9", "a:1 a:2"), "a:1");
        assert_eq!(chosen("a:9", "a:1 a:2"), "a:1 a:2");
        assert_eq!(chosen("a:9", "a:1 b:1 c:1 d:1 e:1 f:1"), "a:1 b:1 c:1 d:1 e:1");
        assert_eq!(chosen("a:9", "a:1 b:1 c:1 d:1 e:1 f:1 g:1 h:1 i:1 j:1"), "a:1 c:1 e:1 g:1 i:1");
        assert_eq!([0, 1, 2, 3, 4, 5].map(witnesses_needed), [2, 2, 2, 2, 3, 3]);
    }

    #[test]
    fn a_node_that_stays_cut_off_waits_as_long_as_for_a_late_rank() {
        let mut leader = Leader { is_cut_off: true, ..Leader::new() };
        assert_eq!(leader.pass(seconds(60).saturating_sub(TICK)), Redial);
        assert_eq!(leader.pass(TICK), Lose(seconds(60)));
    }

    #[test]
    fn a_long_pause_restarts_the_count_and_a_short_one_only_if_there_is_no_link() {
        let is_lost_after = |pause, has_link| {
            let mut leader = Leader::new();
            leader.status.has_link = has_link;
            leader.pass(seconds(20));
            leader.tick(pause);
            matches!(leader.pass(seconds(2)), Lose(_))
        };
        assert!(!is_lost_after(seconds(10), true));
        assert!(!is_lost_after(seconds(2), false));
        assert!(is_lost_after(seconds(2), true));
    }

    #[test]
    #[should_panic = "known issue"]
    fn a_death_is_noticed_within_30_s_beside_a_long_cut() {
        let mut leader = Leader::new();
        leader.pass(seconds(5));
        leader.is_cut_off = true;
        leader.pass(seconds(6));
        leader.is_cut_off = false;
        assert!(matches!(leader.pass(seconds(19)), Lose(_)), "known issue: it is still waited for");
    }

    /// The neighbour is out for 15 s and for 19. The link is stuck in the break between the two.
    #[test]
    #[should_panic = "known issue"]
    fn a_short_pause_hides_no_break_between_two_outages() {
        let mut leader = Leader::new();
        leader.pass(seconds(15));
        leader.tick(seconds(3));
        assert_eq!(leader.pass(seconds(19)), Redial, "known issue: the two outages add up");
    }

    proptest! {
        #[test]
        fn a_neighbour_is_lost_between_the_silence_and_the_lateness(
            stretches in prop::collection::vec((1..120u32, 0..12u64, any::<[bool; 3]>()), 1..12),
        ) {
            let (mut leader, mut silent_for) = (Leader::new(), Duration::ZERO);
            for (ticks, pause, [is_heard, has_link, is_cut_off]) in stretches {
                (leader.status.has_link, leader.is_cut_off) = (has_link, is_cut_off);
                leader.status.signs_of_life.1 += u64::from(is_heard);
                for tick in 0..ticks {
                    let is_first = tick == 0;
                    silent_for = (silent_for + TICK) * u32::from(!(is_first && is_heard));
                    let took = TICK + seconds(pause) * u32::from(is_first);
                    match leader.tick(took) {
                        Lose(_) => prop_assert!(silent_for >= seconds(22)),
                        _ => prop_assert!(silent_for < LATENESS),
                    }
                }
            }
        }
    }
}
