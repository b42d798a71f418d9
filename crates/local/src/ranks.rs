//! The ranks of a job, as children of this process.
//!
//! A rank costs its parent no thread and no descriptor. When one dies the others are left alone,
//! because each must learn the outcome of its call for itself.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::panic::resume_unwind;
use std::process::{Child, Command, ExitStatus};
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid, waitpid};
use nix::unistd::Pid;
use sheaf::{Interface, Location, Settings};
use sheaf_core::Rank;
use sheaf_net::os::variables::environment;
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

use crate::{sys, unless_nohup};

/// A name that no other job has.
pub fn fresh_job_name() -> String {
    format!("job-{}-{:016x}", std::process::id(), fastrand::u64(..))
}

/// The part of a job that runs on this machine.
#[derive(Debug, Clone)]
pub struct NodeRanks {
    /// The cluster file or the folder, unless the ranks are to find it by themselves.
    pub location: Option<Location>,
    /// The name that all shares of the job have in common.
    pub job: String,
    /// How many ranks all the shares have.
    pub size: u32,
    /// The ranks of this share.
    pub ranks: Range<u32>,
    /// The nodes that they fill, one after the other and as evenly as they can.
    pub nodes: Vec<String>,
}

impl NodeRanks {
    /// A whole job with a fresh name, on nodes `n0`, `n1` and so on.
    pub fn whole(location: impl Into<Location>, size: u32, nodes: u32) -> Self {
        let (job, nodes) = (fresh_job_name(), Self::numbered_nodes(0..nodes));
        Self { location: Some(location.into()), job, size, ranks: 0..size, nodes }
    }

    /// The usual names of nodes.
    pub fn numbered_nodes(numbers: Range<u32>) -> Vec<String> {
        numbers.map(|number| format!("n{number}")).collect()
    }

    /// Its ranks.
    pub fn each_rank(&self) -> impl Iterator<Item = Rank> + use<> {
        self.ranks.clone().map(Rank)
    }

    /// The node of one of its ranks.
    pub fn node(&self, rank: Rank) -> &str {
        &self.nodes[(rank.0 - self.ranks.start) as usize * self.nodes.len() / self.ranks.len()]
    }

    /// What one of its ranks would read from its environment.
    pub fn settings(&self, rank: Rank) -> Settings {
        let location = self.location.clone().unwrap_or_else(|| "".into());
        let node = self.node(rank).to_owned();
        let interface = self.needs_no_network().then(Interface::loopback);
        Settings { node, interface, ..Settings::new(location, &self.job, rank, self.size) }
    }

    /// Whether it is a whole job that saves to a folder.
    fn needs_no_network(&self) -> bool {
        self.ranks == (0..self.size) && matches!(self.location, Some(Location::Folder(..)))
    }

    /// Plays each rank on a thread of this process instead, and gives what each returned.
    pub fn in_threads<T: Send>(&self, rank: impl Fn(Settings) -> T + Sync) -> Vec<T> {
        let play = |number| rank(self.settings(number));
        thread::scope(|scope| {
            let threads: Vec<_> =
                self.each_rank().map(|one| scope.spawn(move || play(one))).collect();
            threads
                .into_iter()
                .map(|one| one.join().unwrap_or_else(|why| resume_unwind(why)))
                .collect()
        })
    }

    /// Tells one of its ranks who it is.
    fn introduce(&self, rank: Rank, command: &mut Command) {
        command.envs(self.location.iter().flat_map(Location::to_variables));
        command.env("SHEAF_JOB", &self.job).env("SHEAF_SIZE", self.size.to_string());
        command.env("SHEAF_RANK", rank.to_string()).env("SHEAF_NODE", self.node(rank));
        if self.needs_no_network() && environment("SHEAF_INTERFACE").is_none() {
            command.env("SHEAF_INTERFACE", Interface::loopback().to_string());
        }
    }

    /// Starts each rank with what `command` gives. A rank is killed if the calling thread ends.
    pub fn start(&self, mut command: impl FnMut(Rank) -> Command) -> Result<Ranks> {
        ensure!(!self.ranks.is_empty() && !self.nodes.is_empty(), "a job needs a rank and a node");
        let (last, size) = (self.ranks.end - 1, self.size);
        ensure!(last < size, "a job of {size} ranks has no rank {last}");
        let mut ranks = Ranks::default();
        for rank in self.each_rank() {
            let mut command = command(rank);
            self.introduce(rank, &mut command);
            sys::tether(&mut command);
            let child = command.spawn().with_context(|| {
                format!("cannot start {} as rank {rank}", command.get_program().display())
            })?;
            ranks.children.insert(rank, child);
        }
        Ok(ranks)
    }

    /// Starts the ranks, passes on the signals that this process gets, and tells `ended` of each
    /// rank's end at once. For a program with no other children: it installs signal handlers.
    pub fn supervise(
        &self,
        command: impl FnMut(Rank) -> Command,
        mut ended: impl FnMut(Rank, u8),
    ) -> Result<()> {
        let watched = [SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];
        let mut signals = SignalsInfo::<WithRawSiginfo>::new(unless_nohup(&watched))?;
        let mut ranks = self.start(command)?;
        let mut living: BTreeMap<_, _> =
            ranks.children.iter().map(|(rank, child)| (pid(child), *rank)).collect();
        let mut unsent: Vec<_> = signals.pending().collect();
        loop {
            for signal in unsent.iter().filter(|signal| signal.si_signo != SIGCHLD) {
                let signal = Signal::try_from(signal.si_signo)?;
                living.keys().try_for_each(|pid| kill(*pid, signal))?;
            }
            ranks.reap(&mut living, &mut ended)?;
            if living.is_empty() {
                return Ok(());
            }
            // Now that all ranks exist, what the terminal sends reaches them by itself.
            unsent = signals.wait().filter(|signal| signal.si_code != libc::SI_KERNEL).collect();
        }
    }
}

/// Ranks that have been started. Dropping this kills those that have not ended.
#[derive(Default)]
pub struct Ranks {
    children: BTreeMap<Rank, Child>,
}

impl Ranks {
    /// The process of each rank.
    pub fn children(&mut self) -> &mut BTreeMap<Rank, Child> {
        &mut self.children
    }

    /// Sends a signal to a rank, unless it has ended.
    pub fn signal(&mut self, rank: Rank, signal: Signal) -> Result<()> {
        let child = self.children.get_mut(&rank).context("no such rank")?;
        if child.try_wait()?.is_none() {
            kill(pid(child), signal)?;
        }
        Ok(())
    }

    /// Waits for them all.
    pub fn wait(&mut self) -> Result<BTreeMap<Rank, ExitStatus>> {
        self.children.iter_mut().map(|(rank, child)| Ok((*rank, child.wait()?))).collect()
    }

    /// Tells `ended` of those that have ended, with their status as a shell would give it.
    fn reap(
        &mut self,
        living: &mut BTreeMap<Pid, Rank>,
        ended: &mut impl FnMut(Rank, u8),
    ) -> Result<()> {
        while let Some(zombie) = next_zombie() {
            let Some(rank) = living.remove(&zombie) else {
                // This child was left to this process by the program that it replaced.
                waitpid(zombie, None)?;
                continue;
            };
            let status = self.children.get_mut(&rank).context("no such rank")?.wait()?;
            ended(rank, status.code().or(status.signal().map(|s| 128 + s)).unwrap_or(1) as u8);
        }
        Ok(())
    }
}

impl Drop for Ranks {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            child.kill().ok();
        }
        self.wait().ok();
    }
}

fn pid(child: &Child) -> Pid {
    Pid::from_raw(child.id().cast_signed())
}

/// A child that has ended, left for the caller to wait for.
fn next_zombie() -> Option<Pid> {
    let peek = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
    waitid(Id::All, peek).ok()?.pid()
}
