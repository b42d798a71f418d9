//! One cluster's campaign: the drills, then jobs and faults at random, and then the audit.
//!
//! Faults come in lanes that run side by side, each with one fault at a time and victims of its
//! own. Together they stay within what promise 7 covers: one server, one etcd member, and all
//! aggregators but one. An outage goes beyond that, so no other fault runs beside it.

mod drills;
mod faults;
mod load;
mod outages;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use fastrand::Rng;
use parking_lot::RwLock;
use sheaf_core::{Cluster, timeouts};
use sheaf_local::{ClusterShape, LocalCluster, Process, Role, describe};

use super::jobs::{self, Slot};
use super::lanes::{self, Lane};
use super::network::Network;
use super::plan::{Plan, RECORDS, STALL, TRAPS, sheaf};
use crate::audit::Auditor;
use crate::proc::peak_memory;
use crate::record::{Effect, Event, Fault, Promise, Recorder, Time};
use crate::work::STRIDE;

const SERVERS: u16 = 7;

pub struct ClusterCampaign {
    pub plan: Plan,
    pub cluster: LocalCluster,
    pub network: Option<Network>,
    pub auditor: Auditor,
    pub slots: Vec<Slot>,
    /// An ordinary fault holds this for reading, and an outage for writing.
    pub outage_lock: RwLock<()>,
    pub runs: AtomicU64,
    faults: AtomicU64,
    is_over: AtomicBool,
}

impl ClusterCampaign {
    pub fn new(plan: Plan, dir: &Path) -> Result<Self> {
        let shape = ClusterShape {
            servers: SERVERS,
            aggregators: plan.aggregators,
            catalog: plan.catalog,
            ..ClusterShape::default()
        };
        let processes = Process::all(&describe(shape, dir, |_| String::new()));
        let machines = processes.iter().map(Process::to_string).chain(jobs::machines());
        let network =
            (!plan.no_partitions).then(|| Network::new(machines.collect())).transpose()?;
        let cluster = LocalCluster::open_or_make(dir, || {
            describe_cluster(&plan, shape, dir, network.as_ref())
        })?;

        fs::create_dir(dir.join(TRAPS))?;
        let (launch_plan, launch_dir) = (plan.clone(), dir.to_owned());
        let launch = move |process: Process| sheaf(&launch_plan, &launch_dir, &process.to_string());
        let cluster = cluster.launching_with(launch);
        cluster.up()?;
        let auditor = Auditor::new(
            cluster.site().clone(),
            Recorder::create(&dir.join(RECORDS), "campaign")?,
        )?;
        let (outage_lock, runs, faults, is_over) = Default::default();
        Ok(Self {
            plan,
            cluster,
            network,
            auditor,
            slots: jobs::slots(),
            outage_lock,
            runs,
            faults,
            is_over,
        })
    }

    pub fn run(&self) -> Result<()> {
        let steps = || {
            self.drill()?;
            if self.plan.faults > 0 || self.plan.checkpoints > 0 {
                self.run_load_and_faults()?;
            }
            self.cluster
                .processes()
                .into_iter()
                .try_for_each(|process| self.require_alive(process))?;
            self.auditor.final_audit()?;
            self.slots.iter().try_for_each(|slot| self.read_back(slot))
        };
        self.auditor.recorder.note_violation(steps())
    }

    /// Runs the jobs and the lanes until the plan is fulfilled, or one of them fails.
    fn run_load_and_faults(&self) -> Result<()> {
        let mut lanes: Vec<Lane> = vec![Box::new(|random| self.cause_outage(random))];
        let (aggregators, members) = (self.all(Role::Aggregator), self.all(Role::Catalog));
        let mut groups = vec![self.all(Role::Server)];
        groups.extend(aggregators.chunks(aggregators.len().div_ceil(2).max(1)).map(Vec::from));
        groups.extend((members.len() > 1).then_some(members));
        for group in groups {
            lanes.push(Box::new(move |random| self.inject_into_process(&group, random)));
        }
        lanes.push(Box::new(|random| self.inject_into_rank(random)));
        if self.plan.only_rank_cuts {
            let lane = |slot| Box::new(move |random: &mut Rng| self.cut_rank(slot, random)) as Lane;
            lanes = self.slots.iter().map(lane).collect();
        }
        for slot in &self.slots {
            lanes.push(Box::new(|random| self.run_job(slot, random)));
        }

        let fenced_before = self.auditor.fenced_writes();
        lanes::run(lanes, self.plan.seed, &self.is_over, || self.watch())?;
        let fenced = self.auditor.fenced_writes() - fenced_before;
        self.auditor.recorder.count("writes refused as fenced, under faults at random", fenced)
    }

    /// Samples memory and counters, until there have been enough faults and checkpoints.
    fn watch(&self) -> Result<()> {
        let (drilled, mut checkpoints) = (self.faults.load(Relaxed), 0);
        let mut advanced = Instant::now();
        let wants_faults = || self.faults.load(Relaxed) - drilled < self.plan.faults;
        while !self.is_over() && (wants_faults() || checkpoints < self.plan.checkpoints) {
            thread::sleep(Duration::from_millis(500));
            self.cluster
                .processes()
                .into_iter()
                .try_for_each(|process| self.note_memory(process))?;
            self.auditor.fenced_writes();
            if let now = self.auditor.progress() / STRIDE
                && now > checkpoints
            {
                (checkpoints, advanced) = (now, Instant::now());
            }
            ensure!(
                advanced.elapsed() < STALL,
                Promise::Progress.broken("nothing is committed any more")
            );
        }
        Ok(())
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    pub fn all(&self, role: Role) -> Vec<Process> {
        self.cluster.processes().into_iter().filter(|process| process.role == role).collect()
    }

    /// Whether the jobs run their own aggregators.
    pub fn aggregates_in_jobs(&self) -> bool {
        self.plan.aggregators == 0
    }

    pub fn suspicion(&self) -> Duration {
        timeouts::suspect_after(&self.cluster.site().cluster)
    }

    pub fn traps(&self) -> PathBuf {
        self.cluster.dir().join(TRAPS)
    }

    pub fn folder(&self, process: Process) -> PathBuf {
        process.dir(self.cluster.site()).expect("only those with a disk have it attacked")
    }

    /// Records a fault that is now over.
    pub fn note(
        &self,
        what: String,
        victim: String,
        since: Time,
        run: Option<u64>,
        effect: Effect,
    ) -> Result<()> {
        self.faults.fetch_add(1, Relaxed);
        self.auditor.recorder.note(Event::Fault(Fault { what, victim, since, run, effect }))
    }

    pub fn note_memory(&self, process: Process) -> Result<()> {
        self.auditor.note_memory(
            process,
            self.cluster.instance(process).map_or(0, |instance| peak_memory(instance.pid())),
        )
    }

    pub fn require_alive(&self, process: Process) -> Result<()> {
        let how = format!("{process} ended by itself");
        ensure!(self.cluster.instance(process).is_some(), Promise::Progress.broken(how));
        Ok(())
    }

    /// Kills them all as nearly at once as can be.
    pub fn kill(&self, processes: &[Process]) -> Result<()> {
        processes.iter().try_for_each(|process| self.note_memory(*process))?;
        let mut instances = processes.iter().filter_map(|process| self.cluster.instance(*process));
        instances.try_for_each(|instance| instance.signal(sheaf_local::Signal::SIGKILL))?;
        processes.iter().try_for_each(|process| self.cluster.kill(*process))
    }

    /// Starts processes that are dead, and waits until they answer.
    pub fn revive(&self, processes: &[Process]) -> Result<()> {
        processes.iter().try_for_each(|process| self.cluster.start(*process))?;
        processes.iter().try_for_each(|process| self.auditor.await_answer(*process))
    }
}

fn describe_cluster(
    plan: &Plan,
    shape: ClusterShape,
    dir: &Path,
    network: Option<&Network>,
) -> Result<Cluster> {
    let mut port = 7000;
    let mut cluster = match network {
        None => shape.on_loopback(dir)?,
        Some(network) => describe(shape, "data".as_ref(), |process| {
            port += 1;
            format!("{}:{port}", network.ip(&process.to_string()))
        }),
    };
    cluster.suspect_after /= f64::from(plan.speed_up);
    cluster.repair_after /= f64::from(plan.speed_up);
    Ok(cluster)
}
