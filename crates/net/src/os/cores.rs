//! Which cores a thread runs on.

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;
use sheaf_core::strands::Cores;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// The cores of the calling thread. It has none on a machine with more than a set has room for.
pub fn own_cores() -> Cores {
    let allowed = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    let cores = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true));
    Cores { first: cores.clone().next().unwrap_or(0) as u32, count: cores.count() as u32 }
}

/// Cores of the other ranks of this process's node.
#[derive(Default)]
pub struct BorrowedCores(Mutex<Vec<u32>>);

impl BorrowedCores {
    pub fn set(&self, cores: Vec<u32>) {
        *self.0.lock() = cores;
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
            let mut cores = self.0.lock();
            next.set(*cores.first()? as usize).ok()?;
            cores.rotate_left(1);
        }
        let home = sched_getaffinity(THIS_THREAD).ok()?;
        sched_setaffinity(THIS_THREAD, &next).ok().map(|()| home)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_moves_to_a_borrowed_core_if_it_can_and_the_thread_comes_back() {
        let home = own_cores();
        let borrowed = BorrowedCores::default();
        borrowed.set(vec![home.first, u32::MAX]);
        assert_eq!(borrowed.run(own_cores), Cores { first: home.first, count: 1 });
        assert_eq!(borrowed.run(own_cores), home);
    }
}
