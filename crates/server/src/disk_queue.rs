//! Giving the disk no more stripes than it needs in order to stay busy, and sharing it between jobs.
//!
//! A request that still waits here is dropped when its client turns to another server. One that
//! the disk has been given cannot be taken back, and every sync has to wait for it. If a disk
//! slows to 5 MiB/s, each such stripe costs 0.2 s.
//!
//! So the depth grows by a stripe when it was used up and a request was quick, and shrinks by one when
//! a request was slow. While one is overdue, only the least depth applies.
//!
//! Reads have a lane of their own, since a disk whose writes hang may still be read. Each lane makes
//! the other slow, so a restart and a save end up with the same depth.
//!
//! - In each lane the attempts take turns, a request at a time, however many each has waiting.
//! - A short request does not wait at all, if its attempt has no other.
//! - A small save is about ten steps, each of which waits for all that the disk has been given. So for
//!   a while after a job has come to a disk that another is using, the least depth is one stripe.
//!   A step may be several calls to the disk, so at that depth the next stripe gives it a moment to end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::AttemptId;
use sheaf_net::{Host, Watched};

use crate::disk::DISK_DEPTH;

/// Stripes that a disk may always have, unless it is crowded.
const LEAST_DEPTH: u64 = 4;
/// A request that takes less than this is never slow.
const QUICK: Duration = Duration::from_millis(25);
/// Nor is one within this factor of the quickest, since a distant disk needs a deep queue.
const SLOW_FACTOR: u32 = 4;
/// But one that takes longer than this always is.
const SLOW: Duration = Duration::from_millis(250);
/// A disk counts as crowded for this long after a job has come. That is time for a small save.
const CROWDED_FOR: Duration = Duration::from_secs(2);
/// A request is short if a stripe holds this many.
const SHORT_IN_STRIPE: u64 = 8;
/// How many attempts are remembered, unless more have requests.
const USERS_KEPT: usize = 1024;

/// Whose request it is, and of what kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum User {
    /// An attempt that writes.
    Writer(AttemptId),
    /// Whoever reads what this attempt wrote. A read names no attempt of its own.
    Reader(AttemptId),
    /// The server itself, which checks what it holds.
    Scrub,
}

/// The writes and reads that one disk has been given.
pub struct DiskQueue {
    host: Host,
    stripe: u64,
    writes: Lane,
    reads: Lane,
    users: Mutex<BTreeMap<User, Usage>>,
    /// How many pieces of work the disk has, of any kind.
    work: Watched<usize>,
}

struct Lane {
    /// Held by the first of those that wait, so that they go in order and only one is woken.
    first_in_line: tokio::sync::Mutex<()>,
    state: Watched<State>,
}

#[derive(Default)]
struct Usage {
    /// Held by the one request of this user that is in its lane's line.
    in_line: Arc<tokio::sync::Mutex<()>>,
    /// Those that wait, and those that the disk has been given.
    requests: usize,
    /// When that count last left zero, or returned to it.
    since: Duration,
    /// For how long it has had requests, until then.
    busy: Duration,
}

struct State {
    stripe: u64,
    /// In stripes.
    depth: u64,
    crowded_until: Duration,
    requests_begun: u64,
    /// When each request that is in progress began, by its number.
    running: BTreeMap<u64, Duration>,
    running_bytes: u64,
    quickest: Option<Duration>,
}

/// A request that counts for its user until this is dropped.
struct Counted {
    queue: Arc<DiskQueue>,
    user: User,
}

/// A request that counts as in progress until this is dropped.
pub struct Admitted {
    counted: Counted,
    number: u64,
    bytes: u64,
    is_done: bool,
}

/// Work that counts as in progress until this is dropped.
pub struct CountedWork(Arc<DiskQueue>);

impl User {
    /// The number under which it borrows memory. All attempts of a run have the same.
    pub fn borrower(self) -> u64 {
        match self {
            Self::Writer(attempt) | Self::Reader(attempt) => attempt.run.0,
            Self::Scrub => 0,
        }
    }
}

impl DiskQueue {
    pub fn new(host: &Host, stripe: u64) -> Arc<Self> {
        let lane =
            || Lane { first_in_line: Default::default(), state: Watched::new(State::new(stripe)) };
        let (users, work) = Default::default();
        Arc::new(Self { host: host.clone(), stripe, writes: lane(), reads: lane(), users, work })
    }

    fn lane_of(&self, user: User) -> &Lane {
        if matches!(user, User::Writer(_)) { &self.writes } else { &self.reads }
    }

    /// Waits until the disk should be given a request of `user` for so many `bytes`.
    pub async fn admit(self: &Arc<Self>, user: User, bytes: u64) -> Admitted {
        let (in_line, is_only_request) = self.count(user);
        let counted = Counted { queue: self.clone(), user };
        let Lane { first_in_line, state } = self.lane_of(user);
        let number = if is_only_request && bytes * SHORT_IN_STRIPE <= self.stripe {
            state.update(|state| state.begin(bytes, self.host.now()))
        } else {
            let _in_line = in_line.lock().await;
            let _first = first_in_line.lock().await;
            state.wait_until(|state| state.has_room(self.host.now())).await;
            if state.read(|state| state.depth_at(self.host.now()) == 1) {
                self.host.timeout(QUICK, self.work.wait_until(|work| *work == 0)).await;
            }
            state.update(|state| state.begin(bytes, self.host.now()))
        };
        Admitted { counted, number, bytes, is_done: false }
    }

    /// Counts a request of `user`. Gives that user's place in line, and whether it has no other request.
    fn count(&self, user: User) -> (Arc<tokio::sync::Mutex<()>>, bool) {
        let now = self.host.now();
        let mut users = self.users.lock();
        let is_new = users.get(&user).is_none_or(|usage| usage.is_absent(now));
        let is_rival = |(other, usage): (&User, &Usage)| {
            usage.requests > 0 && other.borrower() != user.borrower()
        };
        if is_new && user != User::Scrub && users.iter().any(is_rival) {
            for lane in [&self.writes, &self.reads] {
                lane.state.update(|state| state.crowded_until = now + CROWDED_FOR);
            }
        }
        if is_new && users.len() >= USERS_KEPT {
            let idle = users.iter().filter(|(other, usage)| usage.requests == 0 && **other != user);
            let oldest = idle.min_by_key(|(_, usage)| usage.since).map(|(other, _)| *other);
            oldest.map(|oldest| users.remove(&oldest));
        }
        let usage = users.entry(user).or_default();
        if usage.requests == 0 {
            usage.since = now;
        }
        usage.requests += 1;
        (usage.in_line.clone(), usage.requests == 1)
    }

    /// For how long `attempt` has had writes here, not counting any spell that is still going on.
    pub fn time_of(&self, attempt: AttemptId) -> Duration {
        self.users.lock().get(&User::Writer(attempt)).map_or(Duration::ZERO, |usage| usage.busy)
    }

    /// Whether any attempt has had a request here in the last so much `time`.
    pub fn has_served_calls_within(&self, time: Duration) -> bool {
        let is_recent = |it: &Usage| it.requests > 0 || self.host.now() < it.since + time;
        self.users.lock().iter().any(|(user, usage)| *user != User::Scrub && is_recent(usage))
    }

    /// Whether all the disk's work is reads and writes of clients.
    pub fn only_moves_stripes(&self) -> bool {
        let running = |lane: &Lane| lane.state.read(|state| state.running.len());
        let is_scrubbing = self.users.lock().get(&User::Scrub).is_some_and(|it| it.requests > 0);
        !is_scrubbing
            && self.work.read(|work| *work) <= running(&self.writes) + running(&self.reads)
    }

    pub fn count_work(self: &Arc<Self>) -> CountedWork {
        self.work.update(|work| *work += 1);
        CountedWork(self.clone())
    }
}

impl Usage {
    fn is_absent(&self, now: Duration) -> bool {
        self.requests == 0 && now > self.since + CROWDED_FOR
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut users = self.queue.users.lock();
        let Some(usage) = users.get_mut(&self.user) else { return };
        usage.requests -= 1;
        if usage.requests == 0 {
            let now = self.queue.host.now();
            usage.busy += now.saturating_sub(std::mem::replace(&mut usage.since, now));
        }
    }
}

impl Drop for CountedWork {
    fn drop(&mut self) {
        self.0.work.update(|work| *work -= 1);
    }
}

impl Admitted {
    /// The time of a request that was refused or given up says nothing about the disk.
    pub fn note_outcome(&mut self, is_done: bool) {
        self.is_done = is_done;
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let Counted { queue, user } = &self.counted;
        let done_at = self.is_done.then(|| queue.host.now());
        queue.lane_of(*user).state.update(|state| state.end(self.number, self.bytes, done_at));
    }
}

impl State {
    fn new(stripe: u64) -> Self {
        Self {
            stripe,
            depth: LEAST_DEPTH,
            crowded_until: Duration::ZERO,
            requests_begun: 0,
            running: BTreeMap::new(),
            running_bytes: 0,
            quickest: None,
        }
    }

    fn is_slow(&self, elapsed: Duration) -> bool {
        elapsed > (self.quickest.unwrap_or_default() * SLOW_FACTOR).clamp(QUICK, SLOW)
    }

    fn least_depth(&self, now: Duration) -> u64 {
        if now < self.crowded_until { 1 } else { LEAST_DEPTH }
    }

    fn depth_at(&self, now: Duration) -> u64 {
        let is_overdue =
            self.running.values().next().is_some_and(|at| self.is_slow(now.saturating_sub(*at)));
        let least = self.least_depth(now);
        if is_overdue { least } else { self.depth.max(least) }
    }

    fn has_room(&self, now: Duration) -> bool {
        self.running_bytes < self.depth_at(now) * self.stripe
    }

    fn begin(&mut self, bytes: u64, now: Duration) -> u64 {
        self.requests_begun += 1;
        self.running_bytes += bytes;
        self.running.insert(self.requests_begun, now);
        self.requests_begun
    }

    fn end(&mut self, number: u64, bytes: u64, done_at: Option<Duration>) {
        if let (Some(began), Some(ended)) = (self.running.remove(&number), done_at) {
            self.adjust_depth(ended.saturating_sub(began), ended);
        }
        self.running_bytes -= bytes;
    }

    fn adjust_depth(&mut self, elapsed: Duration, now: Duration) {
        self.quickest = Some(self.quickest.map_or(elapsed, |it| it.min(elapsed)));
        if self.is_slow(elapsed) {
            self.depth = self.least_depth(now).max(self.depth - 1);
        } else if self.running_bytes >= self.depth * self.stripe {
            self.depth = (DISK_DEPTH as u64).min(self.depth + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::future::join_all;
    use sheaf_core::{Call, RunId};
    use sheaf_net::testing::TestMachine;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn begin_if_room(state: &mut State, now: Duration) -> Option<u64> {
        state.has_room(now).then(|| state.begin(1, now))
    }

    /// The depth that a disk ends up with if there are always more writes. It takes `transfer` for
    /// each, one at a time, and answers after a further `distance`.
    fn settled_depth(transfer: Duration, distance: Duration) -> usize {
        let (mut state, mut given) = (State::new(1), VecDeque::new());
        let (mut now, mut free_at) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..1000 {
            if let Some((number, done_at)) = given.pop_front() {
                now = done_at;
                state.end(number, 1, Some(now));
            }
            while let Some(number) = begin_if_room(&mut state, now) {
                free_at = free_at.max(now) + transfer;
                given.push_back((number, free_at + distance));
            }
        }
        given.len()
    }

    #[test]
    fn a_slow_disk_is_given_little() {
        assert!(settled_depth(200 * MS, Duration::ZERO) <= 5);
        assert!(settled_depth(3 * MS, Duration::ZERO) <= 14);
    }

    #[test]
    fn a_fast_or_distant_disk_is_given_all_that_it_can_take() {
        assert_eq!(settled_depth(MS / 4, Duration::ZERO), DISK_DEPTH);
        assert_eq!(settled_depth(MS, 50 * MS), DISK_DEPTH);
    }

    #[test]
    fn a_disk_that_stops_is_given_no_more_even_if_it_was_fast() {
        let mut state = State { depth: DISK_DEPTH as u64, ..State::new(1) };
        let given = (0..100).filter_map(|turn| begin_if_room(&mut state, turn * 5 * MS));
        assert_eq!(given.count(), 6);
    }

    const STRIPE: u64 = 1 << 20;
    const STRIPE_TIME: Duration = Duration::from_millis(50);

    fn attempt(run: u64) -> AttemptId {
        AttemptId { run: RunId(run), call: Call(1) }
    }

    /// A disk that moves one stripe at a time, and its queue.
    struct SlowDisk {
        host: Host,
        queue: Arc<DiskQueue>,
        arm: tokio::sync::Mutex<()>,
    }

    impl SlowDisk {
        fn new() -> Self {
            let host = Host::new(TestMachine::new(0));
            Self { queue: DiskQueue::new(&host, STRIPE), host, arm: Default::default() }
        }

        /// One piece of work, which makes `calls` of so many `bytes`.
        async fn work(&self, calls: usize, bytes: u64) {
            let _counted = self.queue.count_work();
            for _ in 0..calls {
                let _arm = self.arm.lock().await;
                self.host.sleep(STRIPE_TIME.mul_f64(bytes as f64 / STRIPE as f64)).await;
            }
        }

        async fn request(&self, user: User, bytes: u64) {
            let mut admitted = self.queue.admit(user, bytes).await;
            self.work(1, bytes).await;
            admitted.note_outcome(true);
        }

        /// How many stripes' time `small` takes, beside a `large` user that has hundreds of them waiting.
        async fn beside(&self, large: User, small: impl Future<Output = ()>) -> u32 {
            // A request that shows the disk not to be distant.
            self.request(large, 1).await;
            let timed = async {
                self.host.sleep(CROWDED_FOR * 2).await;
                let began = self.host.now();
                small.await;
                self.host.now().saturating_sub(began).div_duration_f64(STRIPE_TIME) as u32
            };
            tokio::join!(biased; timed, join_all((0..400).map(|_| self.request(large, STRIPE)))).0
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_step_of_a_small_save_waits_for_about_one_stripe_of_a_large_call() {
        for large in [User::Writer(attempt(1)), User::Reader(attempt(1))] {
            let disk = SlowDisk::new();
            let small = async {
                for _ in 0..5 {
                    disk.request(User::Writer(attempt(2)), STRIPE / 16).await;
                    disk.host.sleep(MS).await;
                    disk.work(3, STRIPE / 50).await;
                    disk.host.sleep(MS).await;
                }
            };
            let stripes = disk.beside(large, small).await;
            assert!(stripes <= 16, "{stripes}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_is_busy_with_stripes_says_whether_other_work_waits_for_it() {
        let disk = SlowDisk::new();
        let look = async {
            assert!(disk.queue.only_moves_stripes());
            let _seal = disk.queue.count_work();
            assert!(!disk.queue.only_moves_stripes());
        };
        disk.beside(User::Writer(attempt(1)), look).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_save_gets_half_of_a_disk_beside_a_much_larger_save_or_restart() {
        for large in [User::Writer(attempt(1)), User::Reader(attempt(1))] {
            let disk = SlowDisk::new();
            disk.request(User::Writer(attempt(3)), 1).await;
            let writes = (0..60).map(|_| disk.request(User::Writer(attempt(2)), STRIPE));
            let stripes = disk.beside(large, async { drop(join_all(writes).await) }).await;
            assert!((110..=130).contains(&stripes), "{stripes}");
        }
    }
}
