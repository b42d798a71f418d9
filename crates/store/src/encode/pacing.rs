//! When `auto` compresses: while that spares storage more time than it takes, and only with processor time
//! that would otherwise be idle.
//!
//! The first test alone is not enough. Writes also take long where the processor is the limit, since they
//! wait for it, and in a save in the background the cores are the model's. So a window is compressed only with
//! *credit*, which is earned while the thread and its cores are idle and storage is busy.
//!
//! Each test is made only if the cheaper ones before it have passed. On fast storage that is one comparison
//! a window, and on bytes that do not shrink one block in many. journal/compression.md has the numbers.

use std::collections::BTreeMap;
use std::time::Duration;

use sheaf_core::encoded::IdleTime;

/// Storage that takes less than so many seconds a byte is faster than any field is compressed.
const FAST_STORAGE: f64 = 1e-9;
/// Compressing may take this many times what it spares storage, since the two overlap.
const OVERLAP: f64 = 3.0;
/// But it may take no more than this part of storage's whole time. Beyond that it delays the next write.
const MOST_OF_STORAGE: f64 = 0.6;
/// While it does not pay, one block is tried in so many stripes.
const STRIPES_BETWEEN_PROBES: u64 = 4;
/// The weight of the latest window in the means of its cost and gain.
const LATEST_WEIGHT: f64 = 0.25;
/// What storage did longer ago than about this counts half.
const STORAGE_MEMORY: Duration = Duration::from_secs(2);

/// The least time between two looks at a thread's idle time. The kernel counts it in hundredths of a second.
pub const LOOK_EVERY: Duration = Duration::from_millis(40);
/// The part of the time that a thread is to stay idle, so that it feeds storage promptly.
const RESERVE: f64 = 0.03;
/// The seconds of credit for a second of further idleness.
const EARNING: f64 = 8.0;
/// The most seconds of credit, and so the most that are lost once the processor has become the limit.
const MOST_CREDIT: f64 = 0.2;
/// More threads than ever encode side by side. A strand's thread ends with it.
const MOST_THREADS: usize = 64;

/// What to do with a window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Advice {
    /// Store it as it is.
    Skip,
    /// Try one block of it, [note](Pacing::note_encoded) the result, and ask again.
    Probe,
    /// [Note](Pacing::note_look) the thread's idle time, and ask again.
    Look,
    Encode,
}

/// What encoding has lately done, for each plain byte.
#[derive(Clone, Copy)]
struct Yield {
    seconds: f64,
    bytes_spared: f64,
}

/// One reading of a thread's clocks.
#[derive(Clone, Copy)]
struct Look {
    at: Duration,
    idle: IdleTime,
    storing: Duration,
}

/// What one process has learnt of its storage, its bytes and its cores. It outlasts a save.
#[derive(Default)]
pub struct Pacing {
    writes: u32,
    /// When `writes` last changed.
    changed_at: Duration,
    /// For how long in all some write has been on its way.
    storing: Duration,
    /// The same lately, and the bytes that were stored meanwhile.
    recent_storing: Duration,
    recent_bytes: u64,
    recent_yield: Option<Yield>,
    /// The plain bytes to pass over before the next probe.
    until_probe: u64,
    looks: BTreeMap<u64, Look>,
    /// Seconds for which it may encode.
    credit: f64,
}

impl Pacing {
    fn advance(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.changed_at);
        self.changed_at += elapsed;
        if self.writes > 0 {
            self.storing += elapsed;
            self.recent_storing += elapsed;
        }
    }

    /// A write or a sync has begun.
    pub fn begin_write(&mut self, now: Duration) {
        self.advance(now);
        self.writes += 1;
    }

    /// It has ended, or has been given up, and has stored so many `bytes`.
    pub fn end_write(&mut self, now: Duration, bytes: u64) {
        self.advance(now);
        self.writes -= 1;
        self.recent_bytes += bytes;
        if self.recent_storing > 2 * STORAGE_MEMORY {
            self.recent_storing /= 2;
            self.recent_bytes /= 2;
        }
    }

    /// What to do with a window of so many `bytes`, on this `thread`.
    pub fn advise(&mut self, now: Duration, thread: u64, bytes: u64) -> Advice {
        let storage = self.recent_storing.as_secs_f64() / self.recent_bytes as f64;
        if self.recent_bytes == 0 || storage < FAST_STORAGE {
            return Advice::Skip;
        }
        let pays =
            |it: Yield| it.seconds < storage * MOST_OF_STORAGE.min(OVERLAP * it.bytes_spared);
        if !self.recent_yield.is_some_and(pays) {
            if self.until_probe == 0 {
                return Advice::Probe;
            }
            self.until_probe = self.until_probe.saturating_sub(bytes);
            return Advice::Skip;
        }
        if self.looks.get(&thread).is_none_or(|last| now >= last.at + LOOK_EVERY) {
            return Advice::Look;
        }
        if self.credit > 0.0 { Advice::Encode } else { Advice::Skip }
    }

    /// Encoding has made `stored` bytes of `plain` ones in this `time`, where a stripe has so many.
    pub fn note_encoded(&mut self, plain: usize, stored: usize, time: Duration, stripe: u64) {
        let latest = Yield {
            seconds: time.as_secs_f64() / plain as f64,
            bytes_spared: 1.0 - stored as f64 / plain as f64,
        };
        let mean = |old: f64, new: f64| old + LATEST_WEIGHT * (new - old);
        self.recent_yield = Some(self.recent_yield.map_or(latest, |old| Yield {
            seconds: mean(old.seconds, latest.seconds),
            bytes_spared: mean(old.bytes_spared, latest.bytes_spared),
        }));
        self.until_probe = STRIPES_BETWEEN_PROBES * stripe;
        self.credit = (self.credit - time.as_secs_f64()).max(-MOST_CREDIT);
    }

    /// Takes a reading of the `idle` time of this `thread`.
    pub fn note_look(&mut self, now: Duration, thread: u64, idle: IdleTime) {
        self.advance(now);
        if self.looks.len() >= MOST_THREADS {
            self.looks.pop_first();
        }
        let look = Look { at: now, idle, storing: self.storing };
        let Some(last) = self.looks.insert(thread, look) else { return };
        let elapsed = now.saturating_sub(last.at);
        let storing = self.storing.saturating_sub(last.storing);
        // Most of that time was between two saves, and says nothing about either.
        if storing < elapsed / 4 || elapsed.is_zero() {
            return;
        }
        let of_thread =
            elapsed.saturating_sub(idle.thread_busy.saturating_sub(last.idle.thread_busy));
        let of_cores = idle.of_cores.saturating_sub(last.idle.of_cores);
        self.earn(of_thread.min(of_cores).min(storing), elapsed, MOST_CREDIT);
    }

    /// The cores were `idle` for so long during a sync that took the time `elapsed`. Where the page cache
    /// takes a whole save, storage shows only here, and so the credit must last through the next save.
    pub fn note_long_sync(&mut self, idle: Duration, elapsed: Duration) {
        self.earn(idle, elapsed, MOST_CREDIT.max(elapsed.as_secs_f64()));
    }

    fn earn(&mut self, idle: Duration, elapsed: Duration, most: f64) {
        let earned = EARNING * (idle.as_secs_f64() - RESERVE * elapsed.as_secs_f64());
        self.credit = (self.credit + earned).clamp(-MOST_CREDIT, most.max(self.credit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: u64 = 4 << 20;

    /// A thread that overlaps its work with storage's. All times are in nanoseconds a byte.
    #[derive(Clone, Copy)]
    struct Node {
        storage: f64,
        other_work: f64,
        encoding: f64,
        /// Stored bytes for each plain one.
        stored: f64,
        /// Whether something else keeps the cores busy.
        has_rival: bool,
    }

    const SLOW_STORAGE: Node =
        Node { storage: 4.0, other_work: 0.6, encoding: 1.4, stored: 0.6, has_rival: false };

    #[derive(Default)]
    struct Run {
        pacing: Pacing,
        now: Duration,
        idle: IdleTime,
        probes: u32,
    }

    impl Run {
        /// Saves 200 windows, and gives the part of them that were encoded.
        fn save(&mut self, node: Node) -> f64 {
            let time =
                |per_byte: f64, bytes: u64| Duration::from_secs_f64(per_byte * bytes as f64 / 1e9);
            let note = |pacing: &mut Pacing, bytes: u64| {
                let stored = (node.stored * bytes as f64) as usize;
                pacing.note_encoded(bytes as usize, stored, time(node.encoding, bytes), 1 << 20);
            };
            let mut encoded = 0;
            for _ in 0..200 {
                let is_encoded = loop {
                    match self.pacing.advise(self.now, 0, WINDOW) {
                        Advice::Probe => {
                            self.probes += 1;
                            note(&mut self.pacing, 64 << 10);
                        }
                        Advice::Look => self.pacing.note_look(self.now, 0, self.idle),
                        advice => break advice == Advice::Encode,
                    }
                };
                let (mut busy, mut stored) = (time(node.other_work, WINDOW), WINDOW);
                if is_encoded {
                    encoded += 1;
                    note(&mut self.pacing, WINDOW);
                    busy += time(node.encoding, WINDOW);
                    stored = (node.stored * WINDOW as f64) as u64;
                }
                let elapsed = busy.max(time(node.storage, stored));
                self.pacing.begin_write(self.now);
                self.now += elapsed;
                self.pacing.end_write(self.now, stored);
                self.idle.thread_busy += busy;
                self.idle.of_cores +=
                    if node.has_rival { Duration::ZERO } else { elapsed.saturating_sub(busy) };
            }
            f64::from(encoded) / 200.0
        }
    }

    #[test]
    fn fields_are_compressed_while_storage_is_the_limit() {
        assert!(Run::default().save(SLOW_STORAGE) > 0.9);
    }

    #[test]
    fn fast_storage_costs_not_even_a_probe() {
        let mut run = Run::default();
        assert_eq!(run.save(Node { storage: 0.5, ..SLOW_STORAGE }), 0.0);
        assert_eq!(run.probes, 0);
    }

    #[test]
    fn noise_is_only_probed() {
        let mut run = Run::default();
        assert_eq!(run.save(Node { stored: 1.0, encoding: 0.3, ..SLOW_STORAGE }), 0.0);
        assert!(run.probes <= 200 && run.pacing.looks.is_empty());
    }

    #[test]
    fn a_busy_thread_and_cores_that_a_model_uses_are_left_alone() {
        assert_eq!(Run::default().save(Node { other_work: 4.0, ..SLOW_STORAGE }), 0.0);
        assert_eq!(Run::default().save(Node { has_rival: true, ..SLOW_STORAGE }), 0.0);
    }

    #[test]
    fn it_changes_its_mind_with_the_cores_and_with_the_bytes() {
        let mut run = Run::default();
        for obstacle in
            [Node { has_rival: true, ..SLOW_STORAGE }, Node { stored: 1.0, ..SLOW_STORAGE }]
        {
            assert!(run.save(SLOW_STORAGE) > 0.9);
            assert!(run.save(obstacle) < 0.15);
        }
        assert!(run.save(SLOW_STORAGE) > 0.9);
    }
}
