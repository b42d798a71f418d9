//! Measuring how long the disk has been stalled, for clients to judge whether it has hung.
//!
//! - The disk is stalled for as long as its *oldest* operation in progress stays the oldest. So a long
//!   queue that moves is no stall, and one sync that is stuck is, whatever overtakes it.
//! - But operations that begin together reach the disk in any order. So the stall also ends with one that
//!   began together with the oldest, and has queued beside it. There are only so many of those.
//! - Only time in which this process was awake counts, so a pause is not blamed on the disk.
//! - The stalls that have ended show the disk's *pace*. A disk that is slow all the time gets longer before
//!   it counts as hung, and one that has merely hung once or twice does not.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{Cluster, ServerId, timeouts};
use sheaf_net::{DiskAccess, Host};

/// The stall is brought up to date this often in each `suspect_after`.
const TICKS: u32 = 8;
/// So many stalls are remembered.
const STALLS_KEPT: usize = 32;
/// So many of those, the longest, do not count towards the pace. They may have been hangs.
const OUTLIERS: usize = 2;

pub struct StallTimer {
    host: Host,
    cluster: Arc<Cluster>,
    limit: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    operations_begun: u64,
    running: BTreeMap<u64, Running>,
    /// The length of the stall at the time `counted_at`.
    stall: Duration,
    counted_at: Duration,
    /// The latest stalls that were slow, oldest first.
    ended: VecDeque<EndedStall>,
}

struct EndedStall {
    at: Duration,
    length: Duration,
}

struct Running {
    access: DiskAccess,
    began: Duration,
}

/// An operation that is in progress on the disk until this is dropped.
pub struct DiskOperation {
    timer: Arc<StallTimer>,
    number: u64,
}

impl StallTimer {
    pub fn new(host: &Host, cluster: &Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            cluster: cluster.clone(),
            limit: timeouts::hung_disk(cluster),
            state: Mutex::default(),
        })
    }

    pub fn begin(self: &Arc<Self>, access: DiskAccess) -> DiskOperation {
        let mut state = self.state.lock();
        if state.running.is_empty() {
            self.restart(&mut state);
        }
        state.operations_begun += 1;
        let number = state.operations_begun;
        state.running.insert(number, Running { access, began: self.host.now() });
        DiskOperation { timer: self.clone(), number }
    }

    /// An operation that makes thousands of calls to the disk must say so after each of them.
    /// That excuses only its own kind, or each listing of the folder would hide a stuck sync.
    pub fn note_progress(&self, access: DiskAccess) {
        let mut state = self.state.lock();
        if state.running.values().next().is_some_and(|oldest| oldest.access == access) {
            self.end_stall(&mut state);
        }
    }

    /// Whether the disk may have had an operation that has just `ended` ahead of the `oldest`, in one queue.
    fn was_queued_ahead(&self, ended: &Running, oldest: &Running) -> bool {
        let together = 2 * self.limit / TICKS;
        ended.access == oldest.access
            && ended.began < oldest.began + together
            && self.host.now() >= ended.began + together
    }

    fn restart(&self, state: &mut State) {
        (state.stall, state.counted_at) = (Duration::ZERO, self.host.now());
    }

    /// The disk has finished something.
    fn end_stall(&self, state: &mut State) {
        let length = self.count(state);
        if length >= timeouts::slow_disk_operation(&self.cluster) {
            state.ended.push_back(EndedStall { at: state.counted_at, length });
        }
        if state.ended.len() > STALLS_KEPT {
            state.ended.pop_front();
        }
        state.stall = Duration::ZERO;
    }

    /// See [`Health::disk_pace`](sheaf_core::message::server::Health::disk_pace).
    pub fn pace(&self) -> Duration {
        let since = self.host.now().saturating_sub(timeouts::disk_pace_memory(&self.cluster));
        let state = self.state.lock();
        let recent = state.ended.iter().filter(|stall| stall.at >= since);
        let mut lengths = Vec::from_iter(recent.map(|stall| stall.length));
        lengths.sort_unstable();
        lengths.into_iter().nth_back(OUTLIERS).unwrap_or_default()
    }

    /// How long the disk has been stalled.
    pub fn stall(&self) -> Duration {
        let mut state = self.state.lock();
        if state.running.is_empty() {
            return Duration::ZERO;
        }
        self.count(&mut state)
    }

    /// Brings the stall up to date, and gives it.
    fn count(&self, state: &mut State) -> Duration {
        let now = self.host.now();
        let elapsed = now.saturating_sub(std::mem::replace(&mut state.counted_at, now));
        // A gap much longer than a tick means that the process was not running.
        state.stall += elapsed.min(2 * self.limit / TICKS);
        state.stall
    }

    /// Keeps the count going, and logs when the disk hangs and when it recovers.
    pub async fn run(&self, server: ServerId) -> Infallible {
        let (server, mut was_hung) = (server.0, false);
        loop {
            self.host.sleep(self.limit / TICKS).await;
            let is_hung = self.stall() >= timeouts::hung_disk_at(&self.cluster, self.pace());
            match (std::mem::replace(&mut was_hung, is_hung), is_hung) {
                (false, true) => tracing::warn!(event = "disk_hung", server, "the disk has hung"),
                (true, false) => tracing::info!(event = "disk_back", server, "the disk is back"),
                _ => {}
            }
        }
    }
}

impl Drop for DiskOperation {
    fn drop(&mut self) {
        let mut state = self.timer.state.lock();
        let Some(ended) = state.running.remove(&self.number) else { return };
        let has_queue_moved = state.running.first_key_value().is_none_or(|(number, oldest)| {
            self.number < *number || self.timer.was_queued_ahead(&ended, oldest)
        });
        if has_queue_moved {
            self.timer.end_stall(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use sheaf_net::testing::TestMachine;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_listing_does_not_hide_a_stuck_sync() {
        let host = Host::new(TestMachine::new(0));
        let timer = StallTimer::new(&host, &Arc::default());
        let _sync = timer.begin(DiskAccess::Sync);
        let _listing = timer.begin(DiskAccess::Other);
        host.sleep(Duration::from_secs(1)).await;
        timer.note_progress(DiskAccess::Other);
        assert_eq!(timer.stall(), Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_moves_in_another_order_is_no_stall_but_later_work_hides_nothing() {
        let host = Host::new(TestMachine::new(0));
        let each = Duration::from_secs(1);
        let timer = StallTimer::new(&host, &Arc::default());
        let _oldest = timer.begin(DiskAccess::Other);
        for operation in Vec::from_iter((0..4).map(|_| timer.begin(DiskAccess::Other))) {
            host.sleep(each).await;
            assert_eq!(timer.stall(), each);
            drop(operation);
        }
        for count in 1..5 {
            let _later = timer.begin(DiskAccess::Other);
            host.sleep(each).await;
            assert_eq!(timer.stall(), count * each);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_stalls_that_keep_coming_show_a_pace_and_only_for_a_while() {
        let host = Host::new(TestMachine::new(0));
        let timer = StallTimer::new(&host, &Arc::default());
        let slow = Duration::from_secs(1);
        for _ in 0..=OUTLIERS {
            assert_eq!(timer.pace(), Duration::ZERO);
            let _operation = timer.begin(DiskAccess::Read);
            host.sleep(slow).await;
        }
        assert_eq!(timer.pace(), slow);
        host.sleep(timeouts::disk_pace_memory(&timer.cluster)).await;
        assert_eq!(timer.pace(), Duration::ZERO);
    }

    /// At 5 MiB/s, the last of 32 stripes waits for longer than `suspect_after`.
    #[tokio::test(start_paused = true)]
    async fn a_long_queue_that_moves_is_no_stall() {
        let (host, each) = (Host::new(TestMachine::new(0)), Duration::from_millis(200));
        let timer = StallTimer::new(&host, &Arc::default());
        for operation in Vec::from_iter((0..32).map(|_| timer.begin(DiskAccess::Other))) {
            host.sleep(each).await;
            assert_eq!(timer.stall(), each);
            drop(operation);
        }
    }
}
