//! When to do without a late server: a save does not wait for the last answer if it need not.
//!
//! A server that answers much later than all others may be dead, restarting, cut off, or on a slow disk.
//! There is no need to find out which. Its stripes are rebuilt on other servers while the question stays
//! open, and whichever succeeds first counts.
//!
//! - Hedging decides only where stripes lie. What was rebuilt is sealed and confirmed in a new round.
//! - Narrower groups take more space for good, so a hedge that needs them begins much later.
//! - What a save inherits may be far more than the others have room for, so that is asked first.
//! - A server that has been overtaken is not used again, so few hedges can win in one save.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::UnconfirmedParts;
use crate::cluster::ServerConfig;
use crate::image::Part;
use crate::{Cluster, ServerId, timeouts};

/// A hedge may take one part in so many of a server's room. The rest is for writes that are needed.
const ROOM_TO_HEDGE: u64 = 2;
/// The last one in so many servers to answer is late.
const LATE_SHARE: usize = 8;

/// What it takes to do without a server, which decides for how long that is waited for first.
#[derive(Debug, Clone, Copy)]
pub struct HedgeCost {
    /// How long it took to write the new parts.
    pub transfer_time: Duration,
    /// Whether the ranks still have the bytes, so that nothing need be read.
    pub is_from_ranks: bool,
    /// Healthy servers differ by less than this.
    pub grace: Duration,
}

/// One question to all servers about their parts, while the answers come in.
#[derive(Clone)]
pub struct Answers<'a> {
    cluster: &'a Cluster,
    parity: u8,
    parts: &'a [&'a Part],
    /// The bytes of the parts on each server.
    bytes: BTreeMap<ServerId, u64>,
    /// The servers that have yet to answer.
    awaited: BTreeSet<ServerId>,
    /// The servers that could not be reached, and may be restarting. They are to be asked again.
    away: BTreeSet<ServerId>,
    lacking: UnconfirmedParts,
}

impl<'a> Answers<'a> {
    /// A question about `parts`, in a save with `parity`.
    pub fn new(cluster: &'a Cluster, parity: u8, parts: &'a [&'a Part]) -> Self {
        let mut bytes = BTreeMap::<_, u64>::new();
        for part in parts {
            let held = bytes.entry(part.server).or_default();
            *held = held.saturating_add(part.bytes);
        }
        let awaited = bytes.keys().copied().collect();
        let away = BTreeSet::new();
        Self { cluster, parity, parts, bytes, awaited, away, lacking: UnconfirmedParts::new() }
    }

    /// Notes parts that their server has said it lacks.
    pub fn note_lacking(&mut self, lacking: UnconfirmedParts) {
        self.lacking.extend(lacking);
    }

    /// Notes that `server` has answered for all its parts.
    pub fn answered(&mut self, server: ServerId) {
        self.awaited.remove(&server);
        self.away.remove(&server);
    }

    /// Notes that `server` is not waited for any longer, so that all its parts are lacking.
    pub fn given_up(&mut self, server: ServerId) {
        self.answered(server);
        let own = self.parts.iter().filter(|part| part.server == server);
        self.lacking.extend(own.map(|part| ((server, part.object), None)));
    }

    /// Notes that `server` can be reached again.
    pub fn found_back(&mut self, server: ServerId) {
        self.away.remove(&server);
        self.awaited.insert(server);
    }

    /// Notes that `server` has broken or refused its connection.
    pub fn found_away(&mut self, server: ServerId) {
        self.awaited.remove(&server);
        self.away.insert(server);
    }

    /// The servers that have yet to answer, and whose connections are in order.
    pub fn awaited(&self) -> &BTreeSet<ServerId> {
        &self.awaited
    }

    /// The servers that were [found away](Self::found_away) when they were last asked.
    pub fn away(&self) -> &BTreeSet<ServerId> {
        &self.away
    }

    /// The servers that are awaited or away.
    pub fn late(&self) -> BTreeSet<ServerId> {
        &self.awaited | &self.away
    }

    /// Whether so many parts are lacking that to rebuild the late servers' too would not add much.
    pub fn is_much_lacking(&self) -> bool {
        !self.lacking.is_empty() && 2 * self.lacking.len() >= self.unconfirmed().len()
    }

    /// One of the late servers, if there are at most so `few`.
    pub fn one_of_last(&self, few: usize) -> Option<ServerId> {
        let are_few = self.awaited.len() + self.away.len() <= few;
        self.awaited.first().or(self.away.first()).copied().filter(|_| are_few)
    }

    /// Whether some servers are late, parity covers them, and the others can take full groups. A hedge
    /// cannot write to `unusable` servers.
    pub fn can_do_without_late(&self, unusable: impl FnOnce() -> BTreeSet<ServerId>) -> bool {
        self.width_without_late(unusable) >= self.cluster.width_with(self.parity)
    }

    /// As [`Self::hedge_after`], for a hedge that may make groups narrower. Gives `None` if the others can
    /// take no group at all. Nor is that done for a server that is away, which is soon back or given up.
    pub fn narrowing_hedge_after(
        &self,
        elapsed: Duration,
        unusable: impl FnOnce() -> BTreeSet<ServerId>,
    ) -> Option<Duration> {
        let is_possible = self.away.is_empty() && self.width_without_late(unusable) > 0;
        is_possible.then(|| elapsed.max(timeouts::longest_hedge_delay(self.cluster)))
    }

    /// How many data stripes a group could have without the late servers, or zero unless parity covers some.
    fn width_without_late(&self, unusable: impl FnOnce() -> BTreeSet<ServerId>) -> usize {
        let (cluster, parity) = (self.cluster, usize::from(self.parity));
        let is_late = |server: &&ServerConfig| {
            self.awaited.contains(&server.id) || self.away.contains(&server.id)
        };
        let late: BTreeSet<_> =
            cluster.servers.iter().filter(is_late).map(ServerConfig::domain).collect();
        if !(1..=parity).contains(&late.len()) {
            return 0;
        }
        let unusable = unusable();
        let usable = cluster.in_service().filter(|it| !is_late(it) && !unusable.contains(&it.id));
        let others: BTreeSet<_> = usable.map(ServerConfig::domain).collect();
        others.len().saturating_sub(parity)
    }

    /// The servers that a hedge would write to, and the room that each must have for it.
    pub fn room_for_hedge(&self, unusable: BTreeSet<ServerId>) -> (BTreeSet<ServerId>, u64) {
        let late = self.late();
        let in_service = self.cluster.in_service().map(|server| server.id);
        let takers = &BTreeSet::from_iter(in_service) - &(&late | &unusable);
        let mut bytes = late.iter().map(|server| self.bytes[server]).fold(0, u64::saturating_add);
        let width = self.cluster.width_with(self.parity) as u64;
        let width_left = self.width_without_late(|| unusable).max(1) as u64;
        if width_left < width {
            // The late servers' groups are written again in full, with more parity.
            let data = bytes.saturating_mul(width);
            bytes = data.saturating_mul(width_left + u64::from(self.parity)) / width_left;
        }
        let each = bytes.saturating_mul(ROOM_TO_HEDGE) / takers.len().max(1) as u64;
        (takers, each)
    }

    /// Whether `server` has been given under three quarters of the usual share. One that has taken more has kept up.
    pub fn has_small_share(&self, server: ServerId) -> bool {
        self.share_of(server) < 0.75
    }

    /// What `server` has been given, over the usual share.
    fn share_of(&self, server: ServerId) -> f64 {
        let all: f64 = self.bytes.values().map(|bytes| *bytes as f64).sum();
        self.bytes.get(&server).map_or(0.0, |own| *own as f64 * self.bytes.len() as f64 / all)
    }

    /// The question as if all had answered but the servers that are *far behind*: each `was_late` with its
    /// writes, and has under half of the usual share. Gives `None` if anything else is amiss.
    pub fn of_those_far_behind(&self, was_late: impl Fn(ServerId) -> bool) -> Option<Self> {
        let is_behind = |server: &ServerId| was_late(*server) && self.share_of(*server) < 0.5;
        let awaited = BTreeSet::from_iter(self.awaited.iter().copied().filter(is_behind));
        (!awaited.is_empty() && self.away.is_empty() && self.lacking.is_empty())
            .then(|| Self { awaited, ..self.clone() })
    }

    /// Whether so many have answered that the rest are late, and say nothing of how long an answer takes.
    pub fn have_most_answered(&self) -> bool {
        let few = (self.bytes.len() / LATE_SHARE).max(self.parity.into());
        self.awaited.len() + self.away.len() <= few
    }

    /// How long to wait before hedging, once [most have answered](Self::have_most_answered) in the time `elapsed`.
    pub fn hedge_after(&self, elapsed: Duration, cost: HedgeCost) -> Duration {
        elapsed.max(cost.grace) + self.half_a_rebuild(cost)
    }

    /// The same, for servers that writers have waited for already.
    pub fn hedge_of_known_after(&self, cost: HedgeCost) -> Duration {
        cost.grace / 4 + self.half_a_rebuild(cost).saturating_sub(cost.grace)
    }

    /// Half the time that it would take to do without the late servers. Any of them gets that long.
    fn half_a_rebuild(&self, cost: HedgeCost) -> Duration {
        let width = self.cluster.width_with(self.parity) as f64;
        let all: f64 = self.bytes.values().map(|bytes| *bytes as f64).sum();
        let late: f64 = self.late().iter().map(|server| self.bytes[server] as f64).sum();
        let share_of_transfer = match cost.is_from_ranks {
            // A writer has at most one stripe of each group on the late server.
            true => 1.0 / width,
            // This loads the whole cluster, so the more it would have to read, the later it begins.
            false => (width * late / all.max(1.0)).min(1.0),
        };
        let for_rebuild = cost.transfer_time.mul_f64(share_of_transfer) / 2;
        let longest = timeouts::longest_hedge_delay(self.cluster);
        // Of two late servers, one is often just the last of many, and would double the work.
        let for_mending =
            timeouts::longest_delay_of_mending(self.cluster) * self.late().len() as u32;
        for_rebuild.min(if cost.is_from_ranks { for_mending.min(longest) } else { longest })
    }

    /// The parts that the answers so far have named as lacking, and all those of the late servers.
    pub fn unconfirmed(&self) -> UnconfirmedParts {
        let late = self.late();
        let unanswered = self.parts.iter().filter(|part| late.contains(&part.server));
        let unanswered = unanswered.map(|part| ((part.server, part.object), None));
        self.lacking.clone().into_iter().chain(unanswered).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Boot;
    use crate::testing::{cluster, object};

    const SECOND: Duration = Duration::from_secs(1);
    const FROM_PARITY: HedgeCost = HedgeCost {
        transfer_time: Duration::from_secs(8),
        is_from_ranks: false,
        grace: Duration::from_millis(200),
    };

    /// Shows `check` a question to 16 servers with groups of 8+1, once all but `late` have answered.
    fn with_late(late: u16, check: impl FnOnce(Answers)) {
        let cluster = cluster(16, 1);
        let part =
            |id| Part { server: ServerId(id), object: object(1, 1), boot: Boot(0), bytes: 9 };
        let parts: Vec<_> = (0..16).map(part).collect();
        let parts: Vec<_> = parts.iter().collect();
        let mut answers = Answers::new(&cluster, 1, &parts);
        (late..16).for_each(|id| answers.answered(ServerId(id)));
        assert_eq!(answers.unconfirmed().len(), late.into());
        check(answers);
    }

    #[test]
    fn only_a_server_that_has_fallen_behind_has_a_small_share() {
        let part =
            |(id, bytes)| Part { server: ServerId(id), object: object(1, 1), boot: Boot(0), bytes };
        let parts = [(0, 18), (1, 58), (2, 62), (3, 66)].map(part);
        let (cluster, parts) = (cluster(4, 1), parts.each_ref());
        let answers = Answers::new(&cluster, 1, &parts);
        assert_eq!([0, 1].map(|id| answers.has_small_share(ServerId(id))), [true, false]);
    }

    #[test]
    fn a_late_server_with_few_parts_is_done_without_before_the_others_have_answered() {
        let part = |id| {
            let bytes = if id < 2 { 10 } else { 60 };
            Part { server: ServerId(id), object: object(1, 1), boot: Boot(0), bytes }
        };
        let (cluster, parts) = (cluster(16, 1), Vec::from_iter((0..16).map(part)));
        let parts = Vec::from_iter(&parts);
        let mut answers = Answers::new(&cluster, 1, &parts);
        let was_late = |server: ServerId| [1, 2].contains(&server.0);
        let few = answers.of_those_far_behind(was_late).unwrap();
        assert_eq!(Vec::from_iter(few.unconfirmed().into_keys()), [(ServerId(1), object(1, 1))]);
        assert!(few.can_do_without_late(BTreeSet::new));
        assert!(!answers.can_do_without_late(BTreeSet::new));
        answers.found_away(ServerId(9));
        assert!(answers.of_those_far_behind(was_late).is_none());
    }

    #[test]
    fn the_last_server_gets_as_long_again_as_the_others_and_half_the_time_of_a_rebuild() {
        with_late(1, |answers| {
            let instant = HedgeCost { transfer_time: Duration::ZERO, ..FROM_PARITY };
            assert_eq!(answers.hedge_after(SECOND, instant), SECOND);
            assert_eq!(answers.hedge_after(Duration::ZERO, instant), instant.grace);
            assert_eq!(answers.hedge_after(SECOND, FROM_PARITY), 3 * SECOND);
            let from_ranks = HedgeCost { is_from_ranks: true, ..FROM_PARITY };
            assert_eq!(answers.hedge_after(SECOND, from_ranks), 3 * SECOND / 2);
        });
    }

    #[test]
    fn a_long_save_begins_to_mend_from_the_ranks_within_seconds() {
        let long = HedgeCost { transfer_time: 700 * SECOND, is_from_ranks: true, ..FROM_PARITY };
        with_late(1, |answers| assert_eq!(answers.hedge_after(SECOND, long), 2 * SECOND));
        with_late(2, |answers| assert!(answers.have_most_answered()));
        with_late(3, |answers| assert!(!answers.have_most_answered()));
    }

    #[test]
    fn a_long_save_begins_to_do_without_a_server_within_half_a_minute() {
        with_late(1, |answers| {
            let long = HedgeCost { transfer_time: 700 * SECOND, ..FROM_PARITY };
            assert_eq!(answers.hedge_after(SECOND, long), 21 * SECOND);
            let all_but = |others: u16| move || (1 + others..16).map(ServerId).collect();
            assert_eq!(answers.narrowing_hedge_after(SECOND, all_but(2)), Some(20 * SECOND));
            assert_eq!(answers.narrowing_hedge_after(SECOND, all_but(1)), None);
        });
    }

    #[test]
    fn more_late_servers_than_parity_covers_are_waited_for() {
        with_late(2, |mut answers| {
            assert!(!answers.can_do_without_late(BTreeSet::new));
            answers.found_away(ServerId(1));
            assert!(!answers.can_do_without_late(BTreeSet::new));
        });
    }

    #[test]
    fn a_hedge_that_would_make_groups_narrower_is_not_begun() {
        let last = |count: u16| move || (16 - count..16).map(ServerId).collect();
        with_late(1, |answers| {
            assert!(answers.can_do_without_late(last(6)));
            assert!(!answers.can_do_without_late(last(7)));
        });
    }

    #[test]
    fn a_hedge_that_makes_groups_narrower_needs_room_for_all_their_stripes() {
        with_late(1, |answers| {
            let with_others = |others: u16| {
                let (takers, each) =
                    answers.room_for_hedge((1 + others..16).map(ServerId).collect());
                assert_eq!(takers, (1..=others).map(ServerId).collect());
                each
            };
            assert_eq!(with_others(9), 2);
            // Eight stripes of 9 bytes, each with a copy, on two servers.
            assert_eq!(with_others(2), 144);
        });
    }

    #[test]
    fn one_lacking_part_does_not_have_all_those_of_late_servers_rebuilt() {
        for (late, is_much) in [(1, true), (2, false)] {
            with_late(late, |mut answers| {
                answers.note_lacking([((ServerId(9), object(1, 1)), None)].into());
                assert_eq!(answers.is_much_lacking(), is_much);
            });
        }
    }

    #[test]
    fn a_server_that_is_given_up_lacks_all_its_parts() {
        with_late(1, |mut answers| {
            answers.given_up(ServerId(0));
            assert!(answers.late().is_empty());
            assert_eq!(Vec::from_iter(answers.unconfirmed().into_values()), [None]);
        });
    }

    #[test]
    fn a_server_that_was_away_lacks_nothing_once_it_has_answered() {
        with_late(1, |mut answers| {
            answers.found_away(ServerId(0));
            assert_eq!((answers.unconfirmed().len(), answers.is_much_lacking()), (1, false));
            answers.found_back(ServerId(0));
            answers.answered(ServerId(0));
            assert!(answers.unconfirmed().is_empty() && answers.late().is_empty());
        });
    }
}
