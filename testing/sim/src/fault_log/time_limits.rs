//! How long promise 7 lets a call take, after the faults in the log.
//!
//! | a call | has |
//! | --- | --- |
//! | that the faults cannot fail | 30 s, however long a server or an aggregator is away |
//! | that they can | 60 s from its start, or from the fault that left too few servers |
//! | under a roll of restarts that is past its first lap | 90 s. Promise 7 says that it succeeds, and names no time |
//!
//! A further fault starts the 60 s again only if the call may have been on its way to success.
//!
//! A call may wait longer only for a late rank, for its own nodes and the catalog, and for a quorum of
//! servers if it may have committed. It then has 30 s from when that quorum is back. A call that is
//! not refused may also take as much longer as a server was slow, or an aggregator that no other could replace.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::{SheafError, Status};

use super::{Effect, FaultLog, LoggedFault, SETTLING_TIME, Span};
use crate::site::Site;
use crate::times::{OUTCOME_AFTER_DEATH, REFUSAL, SECOND, SILENCE};

/// Ample for working around all tolerable faults at once, and far less than a fault can last.
pub const LONGEST_CALL: Duration = Duration::from_secs(30);
/// With laps of 6 s, several slow disks are always busy with their servers' starts, and most groups wait for
/// one of those. The longest call that has been seen took 49 s. One that gets nowhere still breaks this limit.
const LONGEST_CALL_IN_ENDLESS_ROLL: Duration = Duration::from_secs(90);
/// What [`LONGEST_CALL`] has room for: an election in the catalog, and pauses of the job's ranks.
const ELECTION: Duration = Duration::from_secs(2);
const PAUSES: Duration = Duration::from_secs(18);
/// The most round trips in a row that a simulated call needs of an aggregator, with those of the calls before it.
const ROUND_TRIPS: u32 = 100;
/// With this much delay each way, the answer to a ping can come after its link has been given up.
const SILENCING_DELAY: Duration = Duration::from_millis(1500);
/// A refusal comes after about 40 s, and leaves this much of its 60 even beside a server that crawls.
const SPARE_AT_REFUSAL: Duration = Duration::from_secs(10);
/// The longest that a save may take at full size, by `docs/benchmarking.md`.
const CEILING: Duration = Duration::from_secs(240);

/// How a call has ended, as far as that decides how long it could take.
#[derive(Clone, Copy)]
pub enum Ended {
    /// It was refused for lack of servers, or of what they had stored.
    Refused,
    /// It may have committed, and until then the catalog did not say that this was durable.
    CommitInDoubtUntil(Duration),
    /// It was a save to a draft, which had changed or gone. That earns it no more time.
    DraftChanged,
    Otherwise,
}

impl Ended {
    fn with(error: &SheafError) -> Self {
        match error.status {
            Status::Unavailable | Status::NoSpace | Status::Corrupt => Self::Refused,
            Status::Conflict if error.message.contains("../drafts/") => Self::DraftChanged,
            _ => Self::Otherwise,
        }
    }
}

impl FaultLog {
    /// How a call in `span` has ended that fails `now` with `error`, if its process last `sealed` then.
    /// A commit that has lost its race must wait for a quorum if an earlier try at it may have won.
    /// So must one that a restored catalog knows nothing of, since an absent server may have its copy.
    pub fn ending_with(
        &self,
        error: &SheafError,
        span: Span,
        sealed: Duration,
        now: Duration,
    ) -> Ended {
        let is_forgotten = error.message.contains("restored or recovered during attempt");
        let may_answer_commit = error.status == Status::Conflict || is_forgotten;
        let has_sent_commit = may_answer_commit && sealed >= span.call_began;
        match has_sent_commit && self.may_have_lost_commit(sealed) {
            true => Ended::CommitInDoubtUntil(now),
            false => Ended::with(error),
        }
    }

    /// By when a call in `span` had to return, if its last caller `entered` then.
    pub fn deadline(
        &self,
        span: Span,
        entered: Duration,
        ending: Ended,
        now: Duration,
    ) -> Option<Duration> {
        if self.cluster.folder.is_some() {
            return Some(entered + self.time_allowed_in_folder(span));
        }
        let working = match ending {
            Ended::Refused => LONGEST_CALL,
            _ if *self.is_roll_endless.lock() => LONGEST_CALL_IN_ENDLESS_ROLL,
            _ => CEILING.min(LONGEST_CALL + self.time_slowed(entered, now)),
        };
        let waiting = self.waiting(span) + *self.queue.lock();
        let may_lose_ranks = self.excuse(Status::PeerLost, span);
        if !may_lose_ranks && !self.excuse(Status::Unavailable, span) {
            return Some(entered + working + waiting);
        }
        let quorum_back = match ending {
            Ended::CommitInDoubtUntil(end) => {
                self.last_without_quorum(end).max(self.last_unverifiable(now))
            }
            // A rank that has lost its coordinator must learn from the catalog what the others were
            // told, by promise 2. One that has just started may have lost a success.
            _ if may_lose_ranks => self.last_unverifiable(now),
            _ => None,
        };
        let told_by = quorum_back.map(|back| back + working).unwrap_or_default();
        let after =
            |short_since: Duration| told_by.max(short_since + working.max(REFUSAL)) + waiting;
        let mut short_since = None;
        for onset in self.shortages(span, now) {
            // A fault does not excuse a call that was overdue already.
            let is_overdue = onset > after(short_since.unwrap_or(entered));
            // Nor does it excuse a late refusal, unless the call could have succeeded until then.
            let is_hopeless = |since: Duration| {
                let hope = self.last_return(onset).max(since);
                onset > hope + LONGEST_CALL + self.time_slowed(entered, now) + waiting
            };
            let is_refused = matches!(ending, Ended::Refused);
            if is_overdue || is_refused && short_since.is_some_and(is_hopeless) {
                continue;
            }
            short_since = Some(onset.max(entered));
        }
        Some(after(short_since.unwrap_or(entered)))
    }

    /// Whether a pause at `site` that no job need survive began before `deadline`, and has ended just `now`.
    /// The rank that was paused could not have returned sooner. All others must do without it.
    pub fn has_slept_through(&self, site: Site, deadline: Duration, now: Duration) -> bool {
        self.any(|fault| {
            (fault.site, fault.effect) == (site, Effect::Paused)
                && fault.until.saturating_sub(fault.from) >= SILENCE
                && (fault.from..=fault.until).contains(&deadline)
                && now <= fault.until + SECOND
        })
    }

    /// Whether a call had to use an aggregator that was so slow that its links fell silent, and for at least the
    /// time by which it has missed its `deadline`. This excuses nothing. It only names an open bug.
    pub fn is_late_for_crawling_aggregator(
        &self,
        entered: Duration,
        deadline: Duration,
        now: Duration,
    ) -> bool {
        let crawls = |fault: &LoggedFault| {
            matches!(fault.site, Site::Aggregator(_))
                && fault.delay() >= SILENCING_DELAY
                && fault.until > entered
        };
        // The time that a delay explains has a limit, and the time for which links keep falling silent has none.
        let crawls_throughout =
            |it: &LoggedFault| crawls(it) && it.from <= entered && it.until >= now;
        let is_explained =
            self.time_with_only_slow_aggregators(entered, now) >= now.saturating_sub(deadline);
        self.any(crawls) && is_explained
            || self.cluster.aggregators.len() == 1 && self.any(crawls_throughout)
    }

    /// Whether a call in `span` was refused, and has missed its `deadline` only by waiting for its root's node.
    /// That must have died in the call, while too few servers were left, and before the refusal was due.
    /// This excuses nothing. It only names an open bug.
    pub fn is_late_for_death_before_refusal(
        &self,
        span: Span,
        ending: Ended,
        deadline: Duration,
        now: Duration,
    ) -> bool {
        let root = self.roots.lock().get(&(span.lane, span.job_began)).copied();
        let is_death = |it: &&LoggedFault| it.effect == Effect::Fatal && Some(it.site) == root;
        let deaths = Vec::from_iter(self.all.lock().iter().filter(is_death).map(|it| it.from));
        deaths.into_iter().any(|death| {
            matches!(ending, Ended::Refused)
                && death >= span.call_began
                && death + SPARE_AT_REFUSAL <= deadline
                && now <= death + OUTCOME_AFTER_DEATH
                && self.is_short_at(death, Some(span.lane))
        })
    }

    /// Whether a call in `span` was refused soon after its `deadline`, in a folder whose calls had been failing since
    /// before that refusal was due. This excuses nothing. It only names an open bug.
    pub fn is_late_for_failing_folder(
        &self,
        span: Span,
        ending: Ended,
        deadline: Duration,
        now: Duration,
    ) -> bool {
        let kept_failing = |fault: &LoggedFault| {
            fault.effect == Effect::Failing
                && span.is_near(fault.site)
                && fault.from + SILENCE <= deadline
                && fault.until >= deadline
        };
        matches!(ending, Ended::Refused) && now <= deadline + SILENCE && self.any(kept_failing)
    }

    /// Whether a save to a draft has learnt that this had changed only once it had waited beside a full server, for
    /// as long as a silent job's room is waited for. This excuses nothing. It only names an open bug.
    pub fn is_late_for_room_that_a_draft_cannot_use(
        &self,
        entered: Duration,
        ending: Ended,
        now: Duration,
    ) -> bool {
        let is_full = |fault: &LoggedFault| {
            fault.effect == Effect::Full
                && matches!(fault.site, Site::Server(_))
                && (fault.from..fault.until).contains(&(entered + LONGEST_CALL / 2))
        };
        matches!(ending, Ended::DraftChanged)
            && now <= entered + LONGEST_CALL + SPARE_AT_REFUSAL
            && self.any(is_full)
    }

    /// Whether a call in `span` was refused just after its `deadline`, and one of its nodes had been paused within it
    /// for nearly a silence. This excuses nothing. It only names an open bug.
    pub fn is_late_for_long_pause(
        &self,
        span: Span,
        ending: Ended,
        deadline: Duration,
        now: Duration,
    ) -> bool {
        let is_long_pause = |fault: &LoggedFault| {
            fault.effect == Effect::Paused
                && span.has(fault.site)
                && fault.from >= span.call_began
                && fault.until.min(now) >= fault.from + PAUSES
        };
        matches!(ending, Ended::Refused) && now <= deadline + ELECTION && self.any(is_long_pause)
    }

    /// Whether a cluster of three servers has had its catalog rolled back, has then lost a disk, and has then had
    /// a fault of its catalog again. This excuses nothing. It only names an open bug.
    pub fn has_restarted_small_catalog_beside_lost_disk(&self) -> bool {
        let all = self.all.lock();
        let first = |after: Duration, pick: &dyn Fn(&LoggedFault) -> bool| {
            all.iter().filter(|it| it.from >= after && pick(it)).map(|it| it.from).min()
        };
        self.cluster.servers.len() == 3
            && first(Duration::ZERO, &|it| it.effect == Effect::Outdated)
                .and_then(|rollback| first(rollback, &|it| it.effect == Effect::Lost))
                .and_then(|loss| first(loss, &|it| it.site == Site::Catalog))
                .is_some()
    }

    /// For how long a call between two moments had to use something that was slow.
    fn time_slowed(&self, from: Duration, until: Duration) -> Duration {
        self.time_with_slow_servers(from, until) + self.time_with_only_slow_aggregators(from, until)
    }

    /// For how long some aggregator was slow and none was in order, as far as the delay explains that.
    fn time_with_only_slow_aggregators(&self, from: Duration, until: Duration) -> Duration {
        let mut faults = self.all.lock().clone();
        faults.retain(|fault| matches!(fault.site, Site::Aggregator(_)) && fault.lane.is_none());
        let ends = faults.iter().flat_map(|fault| [fault.from, fault.until]);
        let moments = BTreeSet::from_iter(ends.map(|end| end.clamp(from, until)));
        let has_no_choice = |moment: &Duration| {
            let lasting = || faults.iter().filter(|it| (it.from..it.until).contains(moment));
            let is_hit = |site| lasting().any(|fault| fault.site == site);
            lasting().any(|fault| !fault.delay().is_zero())
                && self.cluster.aggregators.iter().all(|one| is_hit(Site::Aggregator(one.id)))
        };
        let stretches = moments.iter().zip(moments.iter().skip(1));
        let slowed = stretches.filter(|(start, _)| has_no_choice(start));
        let longest_delay = faults.iter().map(LoggedFault::delay).max().unwrap_or_default();
        (longest_delay * ROUND_TRIPS)
            .min(slowed.map(|(start, end)| end.saturating_sub(*start)).sum())
    }

    /// Two that were both slow count twice.
    fn time_with_slow_servers(&self, from: Duration, until: Duration) -> Duration {
        let all = self.all.lock();
        let slow =
            all.iter().filter(|it| matches!(it.site, Site::Server(_)) && !it.delay().is_zero());
        slow.map(|fault| fault.until.min(until).saturating_sub(fault.from.max(from))).sum()
    }

    /// How long a call may wait for its own nodes and for the catalog.
    fn waiting(&self, span: Span) -> Duration {
        let since = span.call_began;
        let is_pause = |fault: &LoggedFault| fault.effect == Effect::Paused;
        let is_stranded = self.is_ever_short(span, true);
        self.total(since, |fault| fault.site == Site::Catalog).saturating_sub(ELECTION)
            + self.total(since, |it| span.has(it.site) && is_pause(it)).saturating_sub(PAUSES)
            + self.total(since, |it| span.has(it.site) && !is_pause(it))
            + self.total(since, |it| is_stranded && it.lane == Some(span.lane))
    }

    /// When the effect of a fault has last ended, up to `moment`.
    fn last_return(&self, moment: Duration) -> Duration {
        let all = self.all.lock();
        let ends = all.iter().map(|fault| fault.repaired_at.unwrap_or(fault.until));
        ends.filter(|end| *end <= moment).map(|end| end + SETTLING_TIME).max().unwrap_or_default()
    }

    /// When a server or an aggregator has failed and left too few. More than the first may count, because
    /// some calls can do with fewer servers than parity covers.
    fn shortages(&self, span: Span, now: Duration) -> BTreeSet<Duration> {
        let mut faults = self.all.lock().clone();
        faults.retain(|fault| matches!(fault.site, Site::Server(_) | Site::Aggregator(_)));
        let onsets = faults.iter().map(|fault| fault.from).filter(|onset| *onset <= now);
        onsets.filter(|onset| self.is_short_at(*onset, Some(span.lane))).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sheaf_core::{AggregatorId, ServerId};

    use super::*;
    use crate::times::FOR_EVER;
    use crate::world::plain_cluster;

    /// The deadline of a call that begins as two servers fail, if a third fails after so many `seconds`.
    fn deadline(ending: Ended, seconds: u32) -> Option<Duration> {
        let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
        for (id, from) in [(0, 0), (1, 0), (2, seconds)] {
            log.add(Site::Server(ServerId(id)), Effect::Impaired, from * SECOND, FOR_EVER);
        }
        let began = Duration::ZERO;
        let span = Span { lane: 0, job_began: began, call_began: began, is_join: false };
        log.deadline(span, began, ending, 200 * SECOND)
    }

    /// The deadline of a call whose first of two aggregators is slow, if the other is down for some `seconds`.
    fn deadline_with_slow_aggregator(ending: Ended, seconds: u32) -> Option<Duration> {
        let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
        let began = Duration::ZERO;
        log.add(Site::Aggregator(AggregatorId(0)), Effect::Slowed(SECOND), began, FOR_EVER);
        log.add(Site::Aggregator(AggregatorId(1)), Effect::Impaired, began, seconds * SECOND);
        let span = Span { lane: 0, job_began: began, call_began: began, is_join: false };
        log.deadline(span, began, ending, 200 * SECOND)
    }

    #[test]
    fn a_slow_aggregator_gives_time_only_while_it_must_be_used_and_none_to_a_refusal() {
        assert_eq!(deadline_with_slow_aggregator(Ended::Otherwise, 0), Some(LONGEST_CALL));
        assert_eq!(deadline_with_slow_aggregator(Ended::Otherwise, 50), Some(80 * SECOND));
        assert_eq!(deadline_with_slow_aggregator(Ended::Otherwise, 190), Some(130 * SECOND));
        assert_eq!(deadline_with_slow_aggregator(Ended::Refused, 50), Some(LONGEST_CALL));
    }

    #[test]
    fn only_an_aggregator_that_crawls_and_must_be_used_is_named_for_a_late_call() {
        let is_named = |delay, other_down_for: u32| {
            let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
            let began = Duration::ZERO;
            log.add(Site::Aggregator(AggregatorId(0)), Effect::Slowed(delay), began, FOR_EVER);
            log.add(
                Site::Aggregator(AggregatorId(1)),
                Effect::Impaired,
                began,
                other_down_for * SECOND,
            );
            log.is_late_for_crawling_aggregator(began, REFUSAL, 80 * SECOND)
        };
        assert!(is_named(2 * SECOND, 20));
        assert!(!is_named(2 * SECOND, 19));
        assert!(!is_named(SECOND, 80));
    }

    #[test]
    fn only_a_death_that_explains_a_late_refusal_is_named_for_it() {
        let is_named_if = |node, ending, failed_servers: u16, death: u32, now: u32| {
            let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
            let began = Duration::ZERO;
            for id in 0..failed_servers {
                log.add(Site::Server(ServerId(id)), Effect::Impaired, began, FOR_EVER);
            }
            log.note_root(0, began, Site::Node { lane: 0, node: 0 });
            log.add(Site::Node { lane: 0, node }, Effect::Fatal, death * SECOND, began);
            let span = Span { lane: 0, job_began: began, call_began: began, is_join: false };
            log.is_late_for_death_before_refusal(span, ending, REFUSAL, now * SECOND)
        };
        let is_named = |servers, death, now| is_named_if(0, Ended::Refused, servers, death, now);
        assert!(!is_named_if(1, Ended::Refused, 2, 38, 61), "it was not the root's node");
        assert!(!is_named_if(0, Ended::Otherwise, 2, 38, 61), "the call was not refused");
        assert!(is_named(2, 38, 61));
        assert!(!is_named(1, 38, 61), "enough servers were left");
        assert!(!is_named(2, 38, 69), "the death does not explain so long a wait");
        assert!(!is_named(2, 52, 74), "the refusal was overdue before it");
    }

    #[test]
    fn an_endless_roll_gives_more_time_only_while_it_lasts_and_not_to_a_refusal() {
        let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
        let began = Duration::ZERO;
        let span = Span { lane: 0, job_began: began, call_began: began, is_join: false };
        let deadline = |ending| log.deadline(span, began, ending, 200 * SECOND);
        log.set_roll_endless(true);
        assert_eq!(deadline(Ended::Otherwise), Some(LONGEST_CALL_IN_ENDLESS_ROLL));
        assert_eq!(deadline(Ended::Refused), Some(LONGEST_CALL));
        assert!(!log.excuse(Status::Unavailable, span));
        log.set_roll_endless(false);
        assert_eq!(deadline(Ended::Otherwise), Some(LONGEST_CALL));
    }

    #[test]
    fn only_a_long_pause_across_the_deadline_excuses_a_rank_and_only_until_it_wakes() {
        let node = Site::Node { lane: 0, node: 0 };
        let is_excused = |from: u32, length: u32, now: u32| {
            let log = FaultLog::new(Arc::new(plain_cluster(8, 2, 1, 64)));
            log.add(node, Effect::Paused, from * SECOND, length * SECOND);
            log.has_slept_through(node, REFUSAL, now * SECOND)
        };
        assert!(is_excused(44, 36, 80));
        assert!(!is_excused(44, 36, 82));
        assert!(!is_excused(61, 36, 97));
        assert!(!is_excused(44, 19, 63));
    }

    #[test]
    fn a_further_fault_excuses_only_a_call_that_could_have_succeeded() {
        assert_eq!(deadline(Ended::Refused, 20), Some(80 * SECOND));
        assert_eq!(deadline(Ended::Refused, 45), Some(REFUSAL));
        assert_eq!(deadline(Ended::Otherwise, 70), Some(REFUSAL));
    }
}
