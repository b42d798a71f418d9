//! One instance of a process, from its start to its death, told apart from every other that has or
//! had the same process id.
//!
//! A pid file is the process's own `/proc/self/stat`, followed by the id of the machine's boot.
//! The process writes it before it runs its program, so none runs unrecorded, whatever becomes of
//! the one that starts it.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// A killed process first finishes the disk operations that it has begun.
const DYING_LIMIT: Duration = Duration::from_secs(60);

/// A process of this machine, which may have ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Instance {
    pid: Pid,
    /// In ticks since the machine booted.
    started: u64,
}

/// How a process is, according to the kernel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProcessState {
    /// It runs, or waits for something to do.
    Running,
    /// A signal or a debugger has stopped it.
    Paused,
    /// It holds no port and no lock any more.
    Dead,
}

impl Instance {
    /// The instance in a pid file, unless there is none or the machine has booted since.
    pub(crate) fn recorded(pid_file: &Path) -> Option<Self> {
        let record = fs::read_to_string(pid_file).ok()?;
        Some(parse_stat(record.strip_suffix(&fs::read_to_string(BOOT_ID).ok()?)?)?.0)
    }

    /// As [`Self::recorded`], for a pid file in the cluster's folder `dir`. A copy of a folder has the
    /// pid files of the original, and another user's may name anything.
    pub(crate) fn started_in(dir: &Path, pid_file: &Path) -> Option<Self> {
        let instance = Self::recorded(pid_file)?;
        // Each process works in its cluster's folder.
        let found = (fs::metadata(format!("/proc/{}/cwd", instance.pid)), fs::metadata(dir));
        let is_elsewhere = match found {
            // One whose folder has been removed, and put back from a copy, still holds its ports.
            (Ok(home), Ok(dir)) => {
                home.nlink() > 0 && (home.dev(), home.ino()) != (dir.dev(), dir.ino())
            }
            _ => false,
        };
        (!is_elsewhere).then_some(instance)
    }

    /// The processes that work in the cluster's folder `dir`, with the arguments and the log of a role.
    pub(crate) fn logging_in(dir: &Path) -> io::Result<Vec<Self>> {
        let dir = dir.canonicalize()?;
        let started_here = |process: fs::DirEntry| {
            let place = process.path();
            let output = fs::read_link(place.join("fd/1")).ok()?;
            let log = output.strip_prefix(dir.join("log")).ok()?.to_str()?;
            let (role, id) = log.split_once(".log")?.0.split_once('-')?;
            let arguments = format!("\0{role}\0--id\0{id}\0--cluster\0");
            let is_ours = fs::read_to_string(place.join("cmdline")).ok()?.contains(&arguments)
                && fs::read_link(place.join("cwd")).ok()? == dir;
            let (instance, state) = parse_stat(&fs::read_to_string(place.join("stat")).ok()?)?;
            (is_ours && state != ProcessState::Dead).then_some(instance)
        };
        Ok(fs::read_dir("/proc")?.flatten().filter_map(started_here).collect())
    }

    /// A function that records its caller. It allocates nothing, so it may follow a `fork`.
    pub(crate) fn recorder(
        pid_file: &Path,
    ) -> io::Result<impl FnMut() -> io::Result<()> + Send + Sync + use<>> {
        // Overwritten in place, so that a process can be started again on a full disk.
        let mut options = File::options();
        options.create(true).write(true).truncate(false).custom_flags(libc::O_NOFOLLOW);
        let mut record = options.mode(0o644).open(pid_file)?;
        let boot = fs::read(BOOT_ID)?;
        Ok(move || {
            let mut stat = [0; 2048];
            let length = File::open("/proc/self/stat")?.read(&mut stat)?;
            record.write_all(&stat[..length])?;
            record.write_all(&boot)?;
            record.set_len((length + boot.len()) as u64)
        })
    }

    /// The living child that does its work, if it has one, as an etcd member has. Or else itself.
    pub(crate) fn worker(self) -> Self {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let lists =
            threads.filter_map(|task| fs::read_to_string(task.ok()?.path().join("children")).ok());
        let children: String = lists.collect();
        let living = |pid| {
            let (child, state) =
                parse_stat(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)?;
            (state != ProcessState::Dead).then_some(child)
        };
        children.split_whitespace().find_map(living).unwrap_or(self)
    }

    /// Whether it has a file of that name open, which is no longer the one at `path`. One that is only
    /// starting, or whose files cannot be seen, has not.
    pub(crate) fn holds_former(self, path: &Path) -> bool {
        let inode = |path: &Path| fs::metadata(path).map(|found| (found.dev(), found.ino()));
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let has_name = |descriptor: &Path| {
            let target = fs::read_link(descriptor).unwrap_or_default();
            let found = target.file_name().unwrap_or_default().to_string_lossy();
            found.trim_end_matches(" (deleted)") == name
        };
        let descriptors = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten();
        let named = descriptors.flatten().map(|entry| entry.path()).filter(|one| has_name(one));
        // The descriptor may be closed at any moment, and its number be given to another file.
        let held = named.filter_map(|one| inode(&one).ok().filter(|_| has_name(&one)));
        let held = Vec::from_iter(held);
        !held.is_empty()
            && match inode(path) {
                Ok(current) => !held.contains(&current),
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            }
    }

    /// Its process id.
    pub fn pid(self) -> u32 {
        self.pid.as_raw().unsigned_abs()
    }

    /// How it is now.
    pub fn state(self) -> ProcessState {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap_or_default();
        let Some((_, state)) = parse_stat(&stat).filter(|(instance, _)| *instance == self) else {
            return ProcessState::Dead;
        };
        if state == ProcessState::Dead {
            // If this process started it, nobody else can clear the zombie away.
            waitpid(self.pid, Some(WaitPidFlag::WNOHANG)).ok();
        }
        state
    }

    /// Sends it a signal, unless it is dead.
    pub fn signal(self, signal: Signal) -> io::Result<()> {
        match self.state() {
            ProcessState::Dead => Ok(()),
            _ => match kill(self.pid, signal) {
                Ok(()) | Err(nix::Error::ESRCH) => Ok(()),
                Err(error) => Err(error.into()),
            },
        }
    }

    /// Kills them all, paused or not, and waits until they are dead.
    ///
    /// No role has a gentler way to stop: each must survive a crash anyway.
    pub(crate) fn end_all(instances: &[Self]) -> anyhow::Result<()> {
        // A worker dies with its parent, but may hold its ports a moment longer.
        let instances = Vec::from_iter(instances.iter().flat_map(|one| [*one, one.worker()]));
        instances.iter().try_for_each(|instance| instance.signal(Signal::SIGKILL))?;
        let deadline = Instant::now() + DYING_LIMIT;
        for instance in instances {
            while instance.state() != ProcessState::Dead {
                ensure!(
                    Instant::now() < deadline,
                    "process {} is stuck in the kernel",
                    instance.pid
                );
                thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
    }
}

/// See proc_pid_stat(5). The program's name, in brackets, may contain anything.
fn parse_stat(stat: &str) -> Option<(Instance, ProcessState)> {
    let pid = Pid::from_raw(stat.split(' ').next()?.parse().ok()?);
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    let state = match (state, threads) {
        // The first thread is a zombie while the others are still closing the descriptors.
        ("Z" | "X", "0" | "1") => ProcessState::Dead,
        ("T" | "t", _) => ProcessState::Paused,
        _ => ProcessState::Running,
    };
    Some((Instance { pid, started: started.parse().ok()? }, state))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_held_open_shows_that_its_folder_was_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (pid_file, path) = (folder.path().join("pid"), folder.path().join("held"));
        Instance::recorder(&pid_file).unwrap()().unwrap();
        let this = Instance::recorded(&pid_file).unwrap();
        assert!(!this.holds_former(&path));
        let _held = File::create(&path).unwrap();
        assert!(!this.holds_former(&path));
        fs::remove_file(&path).unwrap();
        assert!(this.holds_former(&path));
        fs::write(&path, "").unwrap();
        assert!(this.holds_former(&path));
    }

    #[test]
    fn a_later_owner_of_the_same_id_is_not_the_recorded_process() {
        let folder = tempfile::tempdir().unwrap();
        let pid_file = folder.path().join("pid");
        Instance::recorder(&pid_file).unwrap()().unwrap();
        let this = Instance::recorded(&pid_file).unwrap();
        assert_eq!((this.pid(), this.state()), (std::process::id(), ProcessState::Running));

        let earlier = Instance { started: this.started - 1, ..this };
        assert_eq!(earlier.state(), ProcessState::Dead);
        earlier.signal(Signal::SIGKILL).unwrap();

        let record = fs::read_to_string(&pid_file).unwrap();
        fs::write(&pid_file, format!("{}\nanother boot\n", record.lines().next().unwrap()))
            .unwrap();
        assert_eq!(Instance::recorded(&pid_file), None);
    }
}
