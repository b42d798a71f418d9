//! The driver: the order in which things happen, and what is inside the timed part.
//!
//! Every machine goes through the same steps. The first also looks after the cluster, and is the
//! only one that ends up with results.

use std::io;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sheaf::Format;
use sheaf_core::{Checkpoint, Rank, RunId};
use sheaf_local::{LocalCluster, NodeRanks};

use crate::Args;
use crate::baseline::{self, Attempts};
use crate::fault::{Fault, Victim};
use crate::load::Load;
use crate::machines::{Machines, notes_file};
use crate::observer::Observer;
use crate::orders::{Call, Method, Order, Plan};
use crate::rank_processes::RankProcesses;
use crate::results::{Memory, Series, Spread, Tally, Timing, Usage};

pub struct Driver<'a> {
    args: &'a Args,
    load: &'a Load,
    cluster: &'a LocalCluster,
    share: NodeRanks,
    machines: Machines,
    /// Only the first machine has this.
    observer: Option<Observer>,
}

/// The processes and results of one method.
struct Measurement {
    method: Method,
    rank_processes: RankProcesses,
    /// For a baseline, on the first machine.
    attempts: Option<Attempts>,
    calls: Vec<Timing>,
}

impl<'a> Driver<'a> {
    pub fn join(args: &'a Args, load: &'a Load, cluster: &'a LocalCluster) -> Result<Self> {
        let share = args.share(cluster.site().location(), load.ranks)?;
        let observer =
            (share.ranks.start == 0).then(|| Observer::new(cluster.site())).transpose()?;
        observer.iter().try_for_each(|observer| observer.remove(&notes_file(&share)))?;
        let machines = Machines::join(cluster.site().location(), &share)?;
        Ok(Self { args, load, cluster, share, machines, observer })
    }

    pub fn leave(self) -> Result<()> {
        self.machines.leave()?;
        self.observer.map_or(Ok(()), |observer| observer.remove(&notes_file(&self.share)))
    }

    /// Measures one method, with rank processes of its own.
    pub fn run(&mut self, method: Method) -> Result<Option<Series>> {
        let (mut measurement, joining) = self.begin(method)?;
        if self.args.read_only {
            let newest = self.observer.as_ref().map(|observer| observer.newest(&self.args.file));
            let newest = self.machines.broadcast(newest.transpose()?.unwrap_or_default())?;
            self.restart(&mut measurement, newest)?;
        } else {
            self.save_series(&mut measurement)?;
        }
        measurement.rank_processes.leave()?;
        if let (Some(attempts), Some(observer)) = (measurement.attempts, &self.observer) {
            attempts.end(observer)?;
        }
        let summarise = |observer| self.summarise(observer, method, joining, measurement.calls);
        Ok(self.observer.as_ref().map(summarise))
    }

    /// The format that is saved, if that is in a folder.
    fn format(&self) -> Option<Format> {
        self.cluster.site().cluster.folder.map(|options| options.format)
    }

    /// Starts the ranks, and says how long they took to join.
    fn begin(&mut self, method: Method) -> Result<(Measurement, Duration)> {
        let share = baseline::writers(method, &self.share);
        let plan = Plan {
            method,
            load: self.load.clone(),
            file: self.args.file.clone(),
            buffers: self.args.buffers.clone(),
            is_removed_between: self.args.remove_between,
            run: self.machines.broadcast(RunId(fastrand::u64(..)))?,
            rank: Rank::default(),
            size: share.size,
            neighbours: share.ranks.len() as u32,
        };
        let needs_attempts = method != Method::TwoPhase && self.format().is_none();
        let observer = self.observer.as_ref().filter(|_| needs_attempts);
        let attempts = observer.map(|observer| Attempts::begin(observer, &plan)).transpose()?;
        let mut rank_processes =
            RankProcesses::start(share.clone(), |rank| self.args.location_of(&share, rank))?;
        let started = Instant::now();
        rank_processes.join(&plan)?;
        Ok((Measurement { method, rank_processes, attempts, calls: Vec::new() }, started.elapsed()))
    }

    fn save_series(&mut self, measurement: &mut Measurement) -> Result<()> {
        let Args { saves, check_each, save_only, ref fault, .. } = *self.args;
        for number in 1..=saves {
            self.save(measurement, Checkpoint(number), None)?;
            let is_base = number == 1 && self.load.update.is_some();
            if !save_only && (check_each || number == saves || is_base) {
                self.restart(measurement, Checkpoint(number))?;
            }
        }
        let faults = if measurement.method == Method::TwoPhase { &fault[..] } else { &[] };
        let mut numbered = faults.iter().zip((saves + 1..).map(Checkpoint));
        numbered.try_for_each(|(fault, checkpoint)| {
            self.save_with_fault(measurement, *fault, checkpoint)
        })
    }

    /// A save during which a process is killed or paused, and a restart while it is still out.
    fn save_with_fault(
        &mut self,
        measurement: &mut Measurement,
        fault: Fault,
        checkpoint: Checkpoint,
    ) -> Result<()> {
        let healthy = measurement.calls.iter().rfind(|call| call.is_healthy_save());
        let seconds = healthy.context("a fault must follow a healthy save")?.seconds;
        let after = Duration::from_secs_f64(seconds * self.args.fault_after);
        let (victim, earlier) = (Victim::choose(self.cluster, fault)?, measurement.calls.len());
        self.save(measurement, checkpoint, Some((&victim, after)))?;
        self.restart(measurement, checkpoint)?;
        measurement.calls[earlier..]
            .iter_mut()
            .for_each(|call| call.fault = Some(fault.to_string()));
        Ok(())
    }

    fn save(
        &mut self,
        measurement: &mut Measurement,
        checkpoint: Checkpoint,
        fault_to_inject: TimedFault,
    ) -> Result<()> {
        if let Some(observer) = &self.observer {
            if checkpoint.0 == 1 || self.args.remove_between {
                observer.remove(&self.args.file)?;
            }
            measurement.attempts.iter_mut().try_for_each(|all| all.open(observer, checkpoint))?;
        }
        self.time(measurement, Call::Save(checkpoint), fault_to_inject)
    }

    fn restart(&mut self, measurement: &mut Measurement, checkpoint: Checkpoint) -> Result<()> {
        if let Some(command) = &self.args.before_restart {
            let status = Command::new("sh").args(["-c", command]).stdout(io::stderr()).status()?;
            ensure!(status.success(), "--before-restart ended with {status}");
        }
        self.time(measurement, Call::Restart(checkpoint), None)?;
        measurement.rank_processes.order(Order::Check(checkpoint))?;
        // A machine that found a wrong byte does not come, and so fails the others.
        self.machines.meet()?;
        if let (Some(observer), Some(timing)) = (&self.observer, measurement.calls.last_mut()) {
            timing.stored = observer.stored();
        }
        Ok(())
    }

    fn time(
        &mut self,
        measurement: &mut Measurement,
        call: Call,
        fault_to_inject: TimedFault,
    ) -> Result<()> {
        measurement.rank_processes.order(Order::Prepare(call))?;
        self.observer.iter_mut().for_each(|observer| _ = observer.look());
        self.machines.meet()?;
        let tally = match fault_to_inject {
            Some((victim, after)) => {
                let (tally, was_injected) =
                    victim.inject_during(after, || measurement.rank_processes.enter(call))?;
                ensure!(was_injected, "{call} was over before the fault: lower --fault-after");
                tally?
            }
            None => measurement.rank_processes.enter(call)?,
        };
        if self.args.json && self.machines.count > 1 {
            eprintln!("{}", tally.span_of(call));
        }
        let tally = self.machines.gather(tally)?.into_iter().reduce(Tally::merge);
        if let (Some(observer), Some(mut tally)) = (&mut self.observer, tally) {
            if let (Some(attempts), Call::Save(_)) = (&measurement.attempts, call) {
                tally.prolong(attempts.sync(observer)?);
            }
            let timing = Timing::new(call, tally, observer.look());
            eprintln!("{}: {call} took {:.3} s", measurement.method, timing.seconds);
            measurement.calls.push(timing);
        }
        Ok(())
    }

    fn summarise(
        &self,
        observer: &Observer,
        method: Method,
        joining: Duration,
        calls: Vec<Timing>,
    ) -> Series {
        let cluster = &self.cluster.site().cluster;
        let update = self.load.update.filter(|_| method == Method::TwoPhase);
        let saves = calls.iter().filter(|call| call.is_healthy_save());
        let saves = saves.skip(update.is_some().into());
        let node = Usage::worst(calls.iter().map(|call| call.node_memory));
        let node_resident = calls.iter().filter_map(|call| call.node_resident).max();
        Series {
            method: method.to_string(),
            note: baseline::note(method, self.format().is_some()),
            content: self.load.content.caveat(),
            format: self.format(),
            load: self.load.name(),
            update,
            file_size: self.load.file_size(),
            ranks: self.share.size,
            nodes: self.share.nodes.len() as u32 * self.machines.count,
            machines: self.machines.count,
            servers: cluster.servers.len(),
            aggregators: cluster.aggregators.len(),
            model: cluster.model,
            mapped_buffers: self.args.buffers.is_some(),
            join_seconds: joining.as_secs_f64(),
            saves: Spread::of(saves.map(|call| call.seconds)),
            memory: Memory { node, node_resident, ..observer.memory },
            calls,
        }
    }
}

/// The process to kill or pause, and how long into the call.
type TimedFault<'a> = Option<(&'a Victim<'a>, Duration)>;
