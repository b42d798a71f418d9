//! Giving the disk no more writes than it needs in order to stay busy.
//!
//! A write that still waits here is dropped when its client sends the stripe elsewhere. One that
//! the disk has been given cannot be taken back, and the save's sync has to wait for it. If a disk
//! slows to 5 MiB/s, each such stripe costs 0.2 s.
//!
//! So the depth grows by a stripe when it was used up and a write was quick, and shrinks by one when
//! a write was slow. While a write is overdue, only the least depth applies.
//!
//! Reads make writes slow too, and share one queue with them. So that a restart cannot crowd out a
//! save, there may always be as many writes as there are reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sheaf_net::{Host, Watched};

use crate::disk::DISK_DEPTH;

/// Stripes that a disk may always have.
const LEAST_DEPTH: u64 = 4;
/// A write that takes less than this is never slow.
const QUICK: Duration = Duration::from_millis(25);
/// Nor is one within this factor of the quickest, since a distant disk needs a deep queue.
const SLOW_FACTOR: u32 = 4;
/// But one that takes longer than this always is.
const SLOW: Duration = Duration::from_millis(250);

/// The writes that one disk has been given.
pub struct WriteQueue {
    host: Host,
    /// Held by the first of those that wait, so that they go in order and only one is woken.
    first_in_line: tokio::sync::Mutex<()>,
    state: Watched<State>,
}

struct State {
    stripe: u64,
    /// In stripes.
    depth: u64,
    writes_begun: u64,
    /// When each write that is in progress began, by its number.
    running: BTreeMap<u64, Duration>,
    running_bytes: u64,
    quickest: Option<Duration>,
    /// Those that wait for the disk, and those that it has been given.
    reads: u64,
}

/// A write that counts as in progress until this is dropped.
pub struct Admitted {
    queue: Arc<WriteQueue>,
    number: u64,
    bytes: u64,
    is_written: bool,
}

/// A read that counts as in progress until this is dropped.
pub struct CountedRead(Arc<WriteQueue>);

impl WriteQueue {
    pub fn new(host: &Host, stripe: u64) -> Arc<Self> {
        let state = Watched::new(State::new(stripe));
        Arc::new(Self { host: host.clone(), first_in_line: Default::default(), state })
    }

    /// Waits until the disk should be given a write of `bytes`.
    pub async fn admit(self: &Arc<Self>, bytes: u64) -> Admitted {
        let _first = self.first_in_line.lock().await;
        let number = self.state.wait_for(|state| state.begin(bytes, self.host.now())).await;
        Admitted { queue: self.clone(), number, bytes, is_written: false }
    }

    pub fn count_read(self: &Arc<Self>) -> CountedRead {
        self.state.update(|state| state.reads += 1);
        CountedRead(self.clone())
    }
}

impl Drop for CountedRead {
    fn drop(&mut self) {
        self.0.state.update(|state| state.reads -= 1);
    }
}

impl Admitted {
    /// The time of a write that was refused or given up says nothing about the disk.
    pub fn note_outcome(&mut self, is_written: bool) {
        self.is_written = is_written;
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let written_at = self.is_written.then(|| self.queue.host.now());
        self.queue.state.update(|state| state.end(self.number, self.bytes, written_at));
    }
}

impl State {
    fn new(stripe: u64) -> Self {
        let (depth, running) = (LEAST_DEPTH, BTreeMap::new());
        Self { stripe, depth, writes_begun: 0, running, running_bytes: 0, quickest: None, reads: 0 }
    }

    fn is_slow(&self, elapsed: Duration) -> bool {
        elapsed > (self.quickest.unwrap_or_default() * SLOW_FACTOR).clamp(QUICK, SLOW)
    }

    fn begin(&mut self, bytes: u64, now: Duration) -> Option<u64> {
        let is_overdue = self.running.values().next().is_some_and(|at| self.is_slow(now - *at));
        let depth = if is_overdue { LEAST_DEPTH } else { self.depth };
        if self.running_bytes >= depth.max(self.reads) * self.stripe {
            return None;
        }
        self.writes_begun += 1;
        self.running_bytes += bytes;
        self.running.insert(self.writes_begun, now);
        Some(self.writes_begun)
    }

    fn end(&mut self, number: u64, bytes: u64, written_at: Option<Duration>) {
        if let (Some(began), Some(ended)) = (self.running.remove(&number), written_at) {
            self.adjust_depth(ended - began);
        }
        self.running_bytes -= bytes;
    }

    fn adjust_depth(&mut self, elapsed: Duration) {
        self.quickest = Some(self.quickest.map_or(elapsed, |it| it.min(elapsed)));
        if self.is_slow(elapsed) {
            self.depth = LEAST_DEPTH.max(self.depth - 1);
        } else if self.running_bytes >= self.depth * self.stripe {
            self.depth = (DISK_DEPTH as u64).min(self.depth + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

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
            while let Some(number) = state.begin(1, now) {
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
    fn writes_that_are_slow_behind_reads_get_as_many_places_as_those() {
        let mut state = State { reads: 96, ..State::new(1) };
        let given = (0..200).filter_map(|turn| state.begin(1, turn * 5 * MS));
        assert_eq!(given.count(), 96);
    }

    #[test]
    fn a_disk_that_stops_is_given_no_more_even_if_it_was_fast() {
        let mut state = State { depth: DISK_DEPTH as u64, ..State::new(1) };
        let given = (0..100).filter_map(|turn| state.begin(1, turn * 5 * MS));
        assert_eq!(given.count(), 6);
    }
}
