//! Which cores a thread runs on, and how idle they are.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;
use parking_lot::Mutex;
use sheaf_core::encoded::IdleTime;
use sheaf_core::strands::Cores;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// The cores of the calling thread. It has none on a machine with more than a set has room for.
pub fn own_cores() -> Cores {
    let allowed = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    let cores = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true));
    Cores { first: cores.clone().next().unwrap_or(0) as u32, count: cores.count() as u32 }
}

/// See [`crate::Machine::idle_time`]. Cores of which the kernel says nothing count as idle up to `now`.
pub fn idle_time(now: Duration) -> IdleTime {
    let allowed = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    let table = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    IdleTime {
        thread_busy: ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default(),
        of_cores: mean_idle_time(&table, |core| allowed.is_set(core) == Ok(true)).unwrap_or(now),
    }
}

/// The mean over the cores that are `wanted`, by a `table` in the form of proc_stat(5).
fn mean_idle_time(table: &str, wanted: impl Fn(usize) -> bool) -> Option<Duration> {
    /// The unit of that table, on every machine that Sheaf is built for.
    const TICK_MILLISECONDS: u64 = 10;
    let idle_ticks = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|core| wanted(*core))?;
        // A core that waits for a disk is idle too, and has a column for that.
        fields.skip(3).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    let cores = Vec::from_iter(table.lines().filter_map(idle_ticks));
    // Some sandboxes show only zeros.
    let ticks = Some(cores.iter().sum::<u64>()).filter(|ticks| *ticks > 0)?;
    Some(Duration::from_millis(ticks * TICK_MILLISECONDS) / cores.len() as u32)
}

/// Cores of the other ranks of this process's node.
#[derive(Default)]
pub struct BorrowedCores {
    of_each_rank: Mutex<Vec<u32>>,
    /// Those to which a thread moves for one piece of work, the next first.
    in_turn: Mutex<Vec<u32>>,
}

impl BorrowedCores {
    /// Takes note of what the ranks have `offered` to a process that has its `own`.
    pub fn set(&self, own: Cores, offered: &[Cores]) {
        *self.of_each_rank.lock() = offered.iter().map(|cores| cores.first).collect();
        // With several cores of its own, the kernel finds an idle one.
        let others = offered.iter().filter(|cores| own.count == 1 && **cores != own);
        *self.in_turn.lock() = others.map(|cores| cores.first).collect();
    }

    /// One core of each rank that has offered any.
    pub fn of_each_rank(&self) -> Vec<u32> {
        self.of_each_rank.lock().clone()
    }

    /// Does `work` on the core whose turn it is, if there is one and this thread may move there.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        let home = self.move_to_next();
        let output = work();
        home.inspect(|home| _ = sched_setaffinity(THIS_THREAD, home));
        output
    }

    /// Gives the cores that the thread had before.
    fn move_to_next(&self) -> Option<CpuSet> {
        let mut next = CpuSet::new();
        {
            let mut cores = self.in_turn.lock();
            next.set(*cores.first()? as usize).ok()?;
            cores.rotate_left(1);
        }
        let home = sched_getaffinity(THIS_THREAD).ok()?;
        sched_setaffinity(THIS_THREAD, &next).ok().map(|()| home)
    }
}

thread_local! {
    /// The version that this thread last followed.
    static FOLLOWED: Cell<u64> = const { Cell::new(0) };
}

/// The cores on which the threads that follow it run. No thread is moved by another: each
/// [follows](Self::follow) when it next has work.
pub struct Spread {
    home: CpuSet,
    cores: Mutex<CpuSet>,
    /// How often `cores` has changed.
    version: AtomicU64,
}

impl Spread {
    /// Only the cores of the calling thread.
    pub fn at_home() -> Self {
        let home = sched_getaffinity(THIS_THREAD).unwrap_or_default();
        Self { home, cores: Mutex::new(home), version: AtomicU64::new(0) }
    }

    /// Makes it the home cores and these `others`. Gives how many that is.
    pub fn set(&self, others: &[u32]) -> usize {
        let mut wanted = self.home;
        others.iter().for_each(|core| _ = wanted.set(*core as usize));
        if std::mem::replace(&mut *self.cores.lock(), wanted) != wanted {
            self.version.fetch_add(1, Relaxed);
        }
        (0..CpuSet::count()).filter(|core| wanted.is_set(*core) == Ok(true)).count()
    }

    /// Moves the calling thread to the cores. The kernel leaves out those that its job may not use.
    pub fn follow(&self) {
        let version = self.version.load(Relaxed);
        if FOLLOWED.replace(version) != version {
            let cores = *self.cores.lock();
            _ = sched_setaffinity(THIS_THREAD, &cores);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_thread_follows_to_other_cores_and_back() {
        let all = sched_getaffinity(THIS_THREAD).unwrap();
        let all = Vec::from_iter((0..1024).filter(|core| all.is_set(*core as usize) == Ok(true)));
        let mut one = CpuSet::new();
        one.set(all[0] as usize).unwrap();
        sched_setaffinity(THIS_THREAD, &one).unwrap();
        let spread = Spread::at_home();
        for (others, count) in [(&all[1..], all.len()), (&[], 1)] {
            assert_eq!(spread.set(others), count);
            spread.follow();
            assert_eq!(own_cores().count as usize, count);
        }
    }

    #[test]
    fn idle_time_is_the_mean_of_the_wanted_cores_and_includes_waiting_for_disks() {
        let table =
            "cpu  9 9 9 9 9\ncpu0 1 1 1 100 20 5\ncpu1 1 1 1 7 7 5\ncpu2 1 1 1 80 0 5\nintr 4 4";
        assert_eq!(mean_idle_time(table, |core| core != 1), Some(Duration::from_secs(1)));
        assert_eq!(mean_idle_time("cpu0 0 0 0 0 0", |_| true), None);
    }

    #[test]
    fn work_moves_to_a_borrowed_core_if_it_can_and_the_thread_comes_back() {
        let home = own_cores();
        let borrowed = BorrowedCores::default();
        let one = |first| Cores { first, count: 1 };
        borrowed.set(one(u32::MAX - 1), &[one(u32::MAX - 1), one(home.first), one(u32::MAX)]);
        assert_eq!(borrowed.run(own_cores), Cores { first: home.first, count: 1 });
        assert_eq!(borrowed.run(own_cores), home);
    }
}
