//! Killing or pausing a process of a local cluster in the middle of a save.

use std::fmt;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use sheaf_local::{Instance, LocalCluster, Process, Role, Signal};

/// What happens to which process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    KillAggregator,
    PauseAggregator,
    KillServer,
    PauseServer,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().ok_or(fmt::Error)?.get_name().fmt(formatter)
    }
}

/// A process that is to be killed or paused. Dropping this brings it back.
pub struct Victim<'a> {
    cluster: &'a LocalCluster,
    instance: Instance,
    signal: Signal,
}

impl<'a> Victim<'a> {
    /// The first process of its role: the first aggregator is on a node of every job.
    pub fn choose(cluster: &'a LocalCluster, fault: Fault) -> Result<Self> {
        let (role, signal) = match fault {
            Fault::KillAggregator => (Role::Aggregator, Signal::SIGKILL),
            Fault::PauseAggregator => (Role::Aggregator, Signal::SIGSTOP),
            Fault::KillServer => (Role::Server, Signal::SIGKILL),
            Fault::PauseServer => (Role::Server, Signal::SIGSTOP),
        };
        ensure!(
            role != Role::Aggregator || !cluster.site().cluster.aggregators.is_empty(),
            "--fault {fault} needs separate aggregators: one inside the job shares a rank's process"
        );
        let instance = cluster.instance(Process { role, id: 0 });
        let instance =
            instance.context("--fault needs a temporary cluster, or one made by `sheaf up`")?;
        Ok(Self { cluster, instance, signal })
    }

    /// Injects the fault `after` the start of `work`, unless the work has ended by then, and says
    /// which happened.
    pub fn inject_during<T>(&self, after: Duration, work: impl FnOnce() -> T) -> Result<(T, bool)> {
        let (instance, signal) = (self.instance, self.signal);
        if after.is_zero() {
            instance.signal(signal)?;
            return Ok((work(), true));
        }
        let (working, ended) = mpsc::channel::<()>();
        let injector = thread::spawn(move || match ended.recv_timeout(after) {
            Err(RecvTimeoutError::Timeout) => instance.signal(signal).map(|()| true),
            _ => Ok(false),
        });
        let output = work();
        drop(working);
        Ok((output, injector.join().map_err(|_| anyhow!("injecting the fault panicked"))??))
    }
}

impl Drop for Victim<'_> {
    fn drop(&mut self) {
        self.instance.signal(Signal::SIGCONT).ok();
        if let Err(error) = self.cluster.up() {
            eprintln!("cannot restore the cluster: {error:#}");
        }
    }
}
