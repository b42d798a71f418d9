//! When an attempt is refused: once it has lacked what it needs for a set time, while its coordinator
//! was in touch with the catalog and with the job's nodes.
//!
//! A lack shows in one of two ways.
//!
//! - **Work keeps failing.** Each failure adds the time since the last one to all work that has failed and
//!   is still undone. The limit is [`timeouts::refuse_after`], which outlasts any cut that a job must
//!   survive. This finds what no server reports: rot, full disks, lost aggregators and a failing folder.
//! - **Servers stay out**, and the attempt needs them: see [`Supply`]. The limit is
//!   [`timeouts::longest_shortage`]. This finds what is slow to fail, or fails only now and then.
//!
//! Whatever those two excuse, one `deadline` bounds the sum of an attempt's waits.
//!
//! A coordinator that is out of touch may itself be what is cut off. It refuses nothing until it has
//! been back in touch for a while, and failures add no time meanwhile. The same holds for its own pause.
//! But servers that it had seen to be out for longer than a cut may last stay out, whatever follows.

mod deadline;
mod headway;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::deadline::Deadline;
pub use self::deadline::Sign;
pub use self::headway::Headway;
use crate::plan::Grant;
use crate::{Cluster, SheafError, Status, timeouts};

/// Something that is tried until it is done.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Work {
    /// A step that the coordinator takes itself, by name.
    Step(&'static str),
    /// Having all parts confirmed, in rounds that each rebuild what the last one found lacking.
    Rounds,
    /// A task that aggregators are granted, by number.
    Task(usize),
}

/// What is left of the servers, as the coordinator sees them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Supply {
    /// Parity covers those that are out.
    #[default]
    Enough,
    /// A save needs one that lags. That refuses nothing, but its time counts if it turns out to crawl.
    Lagging,
    /// Parity does not cover them, but the rest can take a save. An attempt needs more if it has failed and stands still.
    Short,
    /// The rest can take a save only with one that crawls. An attempt needs more if it has failed or waited long.
    Crawling,
    /// The rest cannot take a save. An attempt needs more if it has failed or stands still.
    TooFew,
}

impl Supply {
    /// The same for an attempt that only reads, and so may well succeed where no save could.
    pub fn for_reading(self) -> Self {
        if self == Self::TooFew { Self::Short } else { self }
    }
}

/// Why a try has failed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lack {
    /// Something did not answer, or answered with an error.
    #[default]
    Service,
    /// There was no room, and all servers were up.
    Room,
    /// There was no room, but a server that was down may have some.
    RoomInReach,
}

/// The settings of a [`RefusalClock`]. Each has its reason in [`timeouts`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Limits {
    failing: Duration,
    full: Duration,
    shortage: Duration,
    crawl_shown: Duration,
    one_try: Duration,
    settling: Duration,
    pause: Duration,
    spell: Duration,
}

/// Decides when one attempt is refused. All its steps share it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct RefusalClock {
    limits: Limits,
    /// The work that has failed and is still undone, and for how long failures have gone on since.
    failing: BTreeMap<Work, Duration>,
    /// The greatest lack among those failures.
    lack: Lack,
    /// Whether the last of them was for lack of room.
    is_making_room: bool,
    since_failure: Duration,
    since_progress: Duration,
    supply: Supply,
    /// For how long the supply has not been enough.
    short_for: Duration,
    /// Whether anything failed, or waited long for a slow server, before a crawl would have shown.
    has_shortage_hurt: bool,
    /// Whether the attempt has stood still for as long as work may fail, in this shortage.
    has_stood_still: bool,
    /// Whether this shortage has outlasted any cut of the coordinator's own, while that was in touch.
    is_shortage_certain: bool,
    /// For how much longer the coordinator must be in touch before it may refuse.
    unsettled_for: Duration,
    deadline: Deadline,
    is_in_folder: bool,
}

impl RefusalClock {
    /// The clock of an attempt in a run whose ranks may be silent for `silence`.
    pub fn new(cluster: &Cluster, silence: Duration) -> Self {
        let shortage = timeouts::longest_shortage(cluster, silence);
        let limits = Limits {
            failing: timeouts::refuse_after(cluster, silence, Status::Unavailable),
            full: timeouts::refuse_after(cluster, silence, Status::NoSpace),
            shortage,
            crawl_shown: timeouts::crawl_shown(cluster).max(shortage),
            one_try: timeouts::longest_failing_try(cluster),
            settling: timeouts::back_in_touch(cluster),
            pause: timeouts::overdue_answer(cluster),
            spell: timeouts::longest_spell(cluster, silence),
        };
        Self { limits, is_in_folder: cluster.folder.is_some(), ..Self::default() }
    }

    /// Lets time pass. The caller does so before each event, and every [`timeouts::stuck_attempt_tick`]
    /// while anything is tried. So much more than that has `elapsed` only if its process was paused.
    pub fn advance(&mut self, elapsed: Duration, is_in_touch: bool) {
        let Limits { failing, shortage, crawl_shown, one_try, settling, pause, .. } = self.limits;
        if self.supply != Supply::Enough {
            // Nothing fails during a pause, so the shortage must have time afterwards to show that it hurts.
            let most = if elapsed > pause { shortage.max(self.short_for) } else { crawl_shown };
            self.short_for = most.min(self.short_for + elapsed);
        }
        self.has_stood_still |=
            self.supply == Supply::Short && self.since_progress + elapsed >= failing;
        if !is_in_touch && self.unsettled_for.is_zero() {
            // It has taken this long to notice.
            self.failing.values_mut().for_each(|time| *time = time.saturating_sub(pause));
            self.deadline.doubt(pause);
        }
        self.deadline.advance(elapsed, is_in_touch && elapsed <= pause, &self.limits);
        if !is_in_touch || elapsed > pause {
            self.unsettled_for = settling;
            return;
        }
        self.unsettled_for = self.unsettled_for.saturating_sub(elapsed);
        self.is_shortage_certain |= self.short_for >= failing && self.unsettled_for.is_zero();
        // Longer times make no difference, and the model needs a finite number of states.
        let longest = failing.max(2 * one_try);
        self.since_failure = longest.min(self.since_failure + elapsed);
        self.since_progress = (longest + one_try).min(self.since_progress + elapsed);
    }

    /// Takes note of how the servers are now.
    pub fn observe(&mut self, supply: Supply) {
        self.supply = supply;
        if supply == Supply::Enough {
            self.short_for = Duration::ZERO;
            self.has_stood_still = false;
            self.is_shortage_certain = false;
        }
        let is_early = self.short_for < self.limits.crawl_shown;
        match supply {
            Supply::Lagging | Supply::Crawling if is_early => {
                self.has_shortage_hurt |= self.since_progress >= self.limits.one_try / 2;
            }
            // An attempt that has lived with a slow server for so long goes on while its work gets done.
            Supply::Enough | Supply::Lagging => self.has_shortage_hurt = false,
            _ => {}
        }
        if self.is_plainly_short() && self.since_progress >= self.limits.one_try / 2 {
            self.note_sign(Sign::Shortage);
        }
    }

    /// Takes note that `work` is done.
    pub fn done(&mut self, work: Work) {
        self.failing.remove(&work);
        self.since_progress = Duration::ZERO;
        if matches!(work, Work::Task(_)) {
            self.deadline.note_task_done();
        }
    }

    /// Takes note that a long task was making [`Headway`] so long `ago`. The time until then did not go into failing.
    pub fn moved(&mut self, ago: Duration) {
        self.since_progress = self.since_progress.min(ago);
        // Any try moves bytes before it finds the store full.
        if self.lack == Lack::Service && ago < self.since_failure {
            // A try counts for something all the same, or one that always fails at its end would go on for ever.
            self.since_failure = self.since_failure.min(ago + self.limits.one_try / 4);
            self.deadline.note_hope();
        }
    }

    /// Takes note that the last failure may be mended, so that the deadline waits for the next.
    pub fn note_hope(&mut self) {
        self.deadline.note_hope();
    }

    /// Takes note that the tasks which have failed will be done in another way, as rebuilds are by saving again.
    /// Each failure may have been excused by another task. If nothing has got done for long, they show a lack together.
    pub fn tasks_given_up(&mut self) {
        let has_stood_still = self.since_progress >= self.limits.failing;
        let is_unnoted = self.lack == Lack::Service && self.deadline == Deadline::default();
        if self.is_any_task_failing() && has_stood_still && is_unnoted {
            self.note_failure(Lack::Service);
        }
        self.tasks_ended();
    }

    /// Takes note that no task is left to do.
    pub fn tasks_ended(&mut self) {
        self.failing.retain(|work, _| !matches!(work, Work::Task(_)));
    }

    /// Takes note that a try at `work` has failed, and says whether to try again.
    pub fn failed(&mut self, work: Work, lack: Lack) -> bool {
        // A folder may fail twice with a break between, and neither time for long enough to refuse.
        if !self.is_in_folder {
            self.note_failure(lack);
        }
        let was_making_room = std::mem::replace(&mut self.is_making_room, lack != Lack::Service);
        if was_making_room && lack == Lack::Service && self.since_failure > self.limits.pause {
            // The time that this took is no part of an outage that follows it.
            self.since_failure = Duration::ZERO;
        }
        let added = self.time_added_by(work);
        self.failing.values_mut().for_each(|time| *time += added);
        self.begin_failing(work);
        self.since_failure = Duration::ZERO;

        let Limits { failing, full, .. } = self.limits;
        let earlier = self.lack;
        self.lack = earlier.max(lack);
        let limit = if (lack, self.lack) == (Lack::Room, Lack::Room) { full } else { failing };
        // A cut may have used the time up, and the attempt has yet to make room.
        let is_newly_full = earlier == Lack::Service && lack != Lack::Service;
        let most = if is_newly_full { limit.saturating_sub(full) } else { failing };
        self.failing.values_mut().for_each(|time| *time = most.min(*time));
        !self.unsettled_for.is_zero() || self.failing.values().all(|time| *time < limit)
    }

    /// Has later failures count for `work` too, which is known to be unable to succeed just now.
    pub fn count_as_failing(&mut self, work: Work) {
        if self.failing.is_empty() {
            self.begin_failing(work);
        }
        self.failing.entry(work).or_default();
    }

    fn begin_failing(&mut self, work: Work) {
        if self.failing.is_empty() {
            self.lack = Lack::Service;
        }
        // One failure a while ago, as of an aggregator that is lost, is no part of the trouble that begins now.
        let was_alone =
            self.since_failure > self.limits.pause && self.failing.values().all(Duration::is_zero);
        if self.failing.is_empty() || was_alone {
            self.since_failure = Duration::ZERO;
        }
        self.failing.entry(work).or_default();
        self.note_hurt();
    }

    fn note_failure(&mut self, lack: Lack) {
        if lack != Lack::Service {
            self.note_sign(Sign::NoRoom);
        } else if self.is_plainly_short() {
            self.note_sign(Sign::Shortage);
        } else if !self.lives_with_slow_server() {
            self.note_sign(Sign::Failure);
        }
    }

    fn note_sign(&mut self, sign: Sign) {
        if self.unsettled_for.is_zero() {
            self.deadline.note(sign, self.since_progress, &self.limits);
        }
    }

    /// Whether too many servers have been out for longer than a restart or a slow sync explains.
    fn is_plainly_short(&self) -> bool {
        !matches!(self.supply, Supply::Enough | Supply::Lagging)
            && self.short_for >= self.limits.settling
            && !self.lives_with_slow_server()
    }

    /// Whether a refusal on account of a slow server would be late by now, so that a success is better.
    fn lives_with_slow_server(&self) -> bool {
        matches!(self.lasting_supply(), Supply::Lagging | Supply::Crawling)
    }

    /// The last sign of a lack, if the attempt is to be refused at once because its deadline has passed.
    pub fn overdue(&self) -> Option<Sign> {
        let may_refuse = !self.failing.is_empty() && self.unsettled_for.is_zero();
        self.deadline.passed(&self.limits).filter(|_| may_refuse)
    }

    fn note_hurt(&mut self) {
        self.has_shortage_hurt |= self.short_for < self.limits.crawl_shown;
    }

    /// How much of the time since the last failure went into failing, if `work` fails now.
    fn time_added_by(&self, work: Work) -> Duration {
        let Limits { failing, one_try, .. } = self.limits;
        // A still longer try may have waited for a folder that hung, which must only cost time.
        let is_slow_try = self.since_failure > one_try && self.since_failure < 2 * one_try;
        let is_second_slow_try = is_slow_try && self.since_progress > self.since_failure + one_try;
        // Tasks were at work for most of so long a gap, unless the attempt was making room.
        let is_long_gap = self.since_failure >= 2 * one_try;
        // So they were if work got done later than any try could have taken to fail.
        let has_recovered = self.since_failure > one_try + self.since_progress;
        let is_other_trouble = (is_long_gap || has_recovered) && self.lack == Lack::Service;
        let most = match (work, self.lasting_supply()) {
            // One more try would end too late.
            (Work::Step(_), _) if is_second_slow_try => return failing,
            (Work::Rounds, Supply::Short | Supply::TooFew) => return failing,
            // A slow server fails a try now and then. A refusal would be late by now, and a success is better.
            (_, Supply::Lagging | Supply::Crawling) => failing / TRIES_WITH_A_SLOW_SERVER,
            // Each round may have met another fault, and spent most of its time on mending that.
            (Work::Rounds, _) => failing / (LEAST_ROUNDS - 1),
            (Work::Task(_), _) if is_other_trouble => one_try / 4,
            // A try that took longer was at work for the rest of the time.
            _ => one_try,
        };
        self.since_failure.min(most)
    }

    /// The supply, if it has been as it is for so long that it is no longer expected to change.
    fn lasting_supply(&self) -> Supply {
        let limit = match self.supply {
            Supply::Lagging | Supply::Crawling => self.limits.crawl_shown,
            _ => self.limits.shortage,
        };
        if self.short_for >= limit { self.supply } else { Supply::Enough }
    }

    /// Whether some task has failed, and is still undone.
    pub fn is_any_task_failing(&self) -> bool {
        self.failing.keys().any(|work| matches!(work, Work::Task(_)))
    }

    /// Whether `work` has failed, and is still undone.
    pub fn is_failing(&self, work: Work) -> bool {
        self.failing.contains_key(&work)
    }

    /// Whether the coordinator has lately been paused or out of touch.
    pub fn is_unsettled(&self) -> bool {
        !self.unsettled_for.is_zero()
    }

    /// Whether servers are short, or some work has failed and is still undone.
    pub fn lacks_anything(&self) -> bool {
        self.supply != Supply::Enough || !self.failing.is_empty()
    }

    /// Whether the caller should ask the servers how they are. An attempt that gets on asks nothing.
    pub fn is_held_up(&self) -> bool {
        self.lacks_anything() || self.since_progress >= self.limits.pause / 2
    }

    /// Whether to refuse at once, because servers that the attempt needs have stayed out.
    pub fn lacks_servers(&self) -> bool {
        let stands_still = self.since_progress >= self.limits.failing;
        // When hung disks are given up, some work gets done without them. That must not earn the
        // rest its whole time anew.
        let fails_after_the_wait =
            self.has_stood_still && self.failing.values().any(|time| *time >= self.limits.pause);
        let needs_more = match self.supply {
            Supply::Enough | Supply::Lagging => false,
            Supply::Short => stands_still && !self.failing.is_empty() || fails_after_the_wait,
            Supply::Crawling => self.has_shortage_hurt,
            Supply::TooFew => stands_still || self.has_shortage_hurt,
        };
        let is_believed = self.is_shortage_certain || self.unsettled_for.is_zero();
        needs_more && self.short_for >= self.limits.shortage && is_believed
    }
}

/// While enough servers are left, this many [`Work::Rounds`] are tried, however long they take.
const LEAST_ROUNDS: u32 = 5;
/// If a slow server fails every other try, so many fail in a row once in 65,000 times.
const TRIES_WITH_A_SLOW_SERVER: u32 = 16;

/// Whether a step that has failed with `error` may succeed later.
pub fn may_pass(error: &SheafError) -> bool {
    matches!(error.status, Status::Unavailable | Status::NoSpace) && !error.is_broken_invariant()
}

/// Keeps from the clock those failures of tasks that may be their aggregator's own fault. One that is dead,
/// or cut off from the servers, fails again and again while the others get the work done.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct TaskTries {
    /// For each aggregator that has answered, how many of its latest answers were failures.
    failures_in_a_row: BTreeMap<usize, u8>,
    /// The aggregators that the servers have failed since they last worked.
    failed_by_servers: BTreeSet<usize>,
}

/// Any aggregator may fail once. One that has failed so often in a row is no longer waited for.
const FAILURES_TO_LOSE_HOPE: u8 = 2;
/// A task that is slow to fail always has a newer rival. That gives no hope once so many aggregators fail.
const MANY_AGGREGATORS: usize = 3;

impl TaskTries {
    /// Takes note that `aggregator` has done a task, or has had no room for one.
    pub fn works(&mut self, aggregator: usize) {
        self.failures_in_a_row.insert(aggregator, 0);
        self.failed_by_servers.remove(&aggregator);
    }

    /// Takes note that `aggregator` is alive, and puts the failure that is noted next down to the servers.
    pub fn blames_servers(&mut self, aggregator: usize) {
        self.failed_by_servers.insert(aggregator);
    }

    /// Takes note that `grant` has failed, and says whether to go on. `running` are the other grants.
    pub fn failed(
        &mut self,
        grant: Grant,
        lack: Lack,
        running: impl Iterator<Item = Grant>,
        clock: &mut RefusalClock,
    ) -> bool {
        let running: Vec<Grant> = running.collect();
        let task = Work::Task(grant.task);
        let failures = self.failures_in_a_row.entry(grant.aggregator).or_default();
        let is_suspect = *failures > 0;
        *failures = FAILURES_TO_LOSE_HOPE.min(*failures + 1);
        let is_excused = if lack != Lack::Service {
            false
        } else if is_suspect {
            self.may_another_succeed(grant, running.iter().copied())
        } else if clock.failing.contains_key(&task) {
            running.iter().any(|other| other.task == grant.task && other.epoch < grant.epoch)
        } else {
            // Neither had failed before, so this does not show that earlier trouble has lasted.
            clock.begin_failing(task);
            true
        };
        clock.note_hurt();
        if self.is_hopeless(grant, &running) {
            clock.note_failure(lack);
            // The only aggregator that reaches the servers may fail once, and then take long over a task.
            let may_work = |it: &Grant| {
                self.failures_in_a_row.get(&it.aggregator) < Some(&FAILURES_TO_LOSE_HOPE)
            };
            if running.iter().chain([&grant]).any(may_work) {
                clock.deadline.note_hope();
            }
        }
        (is_excused || clock.failed(task, lack)) && clock.overdue().is_none()
    }

    /// Whether the servers have failed many aggregators, and no other one works. Tries that are slow to
    /// fail overlap, so that each is excused by another. They count towards the deadline all the same.
    fn is_hopeless(&self, failed: Grant, running: &[Grant]) -> bool {
        let is_untried = |other: &Grant| !self.failures_in_a_row.contains_key(&other.aggregator);
        self.failed_by_servers.len() >= MANY_AGGREGATORS
            && self.failed_by_servers.contains(&failed.aggregator)
            && self.failures_in_a_row.values().all(|count| *count > 0)
            && !running.iter().any(is_untried)
    }

    fn may_another_succeed(&self, failed: Grant, mut running: impl Iterator<Item = Grant>) -> bool {
        let failing = self.failures_in_a_row.values().filter(|count| **count > 0).count();
        let gives_hope = |other: Grant| {
            let failures = self.failures_in_a_row.get(&other.aggregator);
            let is_doomed = other.task == failed.task && failing >= MANY_AGGREGATORS;
            other.epoch < failed.epoch || (failures != Some(&FAILURES_TO_LOSE_HOPE) && !is_doomed)
        };
        failing < self.failures_in_a_row.len() || running.any(gives_hope)
    }
}

#[cfg(test)]
mod tests;
