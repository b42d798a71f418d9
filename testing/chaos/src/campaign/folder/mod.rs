//! A campaign on a shared folder: rival jobs, faults at every step, and then the audit.
//!
//! - `faults`: what is done to ranks and to whole jobs. Each job has a lane of its own for that.
//! - `clients`: where each node finds the folder, and what is done to the file system's clients.
//! - `plain_reader`: a program that reads flat files without Sheaf.

mod clients;
mod faults;
mod plain_reader;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use parking_lot::Mutex;
use sheaf_coordinator::VerifyReport;
use sheaf_core::Status;
use sheaf_core::folder::{FolderOptions, Format};
use sheaf_local::NodeRanks;
use sheaf_net::os::Location;

use self::clients::Clients;
use self::faults::FaultKind;
use super::jobs::{self, NODES, Run, RunSpec, Slot};
use super::lanes::{self, Lane};
use super::plan::{Plan, RECORDS, STALL, TRAPS};
use crate::audit::{Auditor, eventually};
use crate::record::{self, Event, Fault, Promise, Recorder};
use crate::work::STRIDE;

pub struct FolderCampaign {
    plan: Plan,
    dir: PathBuf,
    options: FolderOptions,
    clients: Clients,
    auditor: Auditor,
    slots: Vec<Slot>,
    /// The faults that have yet to be tried, and how many have yet to hit.
    faults: Mutex<(Vec<FaultKind>, u64)>,
    is_over: AtomicBool,
}

impl FolderCampaign {
    pub fn new(plan: Plan, format: Format, dir: &Path) -> Result<Self> {
        let (options, clients) =
            (FolderOptions { format, ..Default::default() }, Clients::new(&plan, dir)?);
        [TRAPS, "log"].iter().try_for_each(|name| fs::create_dir(dir.join(name)))?;
        let site = sheaf_fs::open_site(&Location::Folder(clients.audit_store(), options, None))?;
        let auditor = Auditor::new(site, Recorder::create(&dir.join(RECORDS), "campaign")?)?;
        let faults = Mutex::new((faults::draw(&plan, format), plan.faults));
        let (dir, slots, is_over) = (dir.to_owned(), jobs::slots(), AtomicBool::new(false));
        Ok(Self { plan, dir, options, clients, auditor, slots, faults, is_over })
    }

    pub fn run(&self) -> Result<()> {
        self.auditor.recorder.note_violation(self.run_load_and_faults().and_then(|()| self.audit()))
    }

    /// Runs the jobs and the lanes until the plan is fulfilled, or one of them fails.
    fn run_load_and_faults(&self) -> Result<()> {
        let mut lanes: Vec<Lane> = Vec::new();
        for (index, slot) in self.slots.iter().enumerate() {
            lanes.push(Box::new(move |random| self.run_job(index, random)));
            lanes.push(Box::new(|random| self.inject_into_job(slot, random)));
        }
        if self.clients.can_be_hit() {
            lanes.push(Box::new(|random| self.inject_into_client(random)));
        }
        if self.options.format == Format::Flat {
            lanes.push(Box::new(|random| self.read_plainly(random)));
        }
        lanes::run(lanes, self.plan.seed, &self.is_over, || self.watch())
    }

    /// Waits until every fault has hit, there have been enough checkpoints, and the rivals have met.
    fn watch(&self) -> Result<()> {
        let (mut reached, mut advanced) = ((0, self.plan.faults), [Instant::now(); 2]);
        let is_done = |(checkpoints, faults)| {
            checkpoints >= self.plan.checkpoints && faults == 0 && self.clients.have_had_enough()
        };
        while !self.is_over() && !is_done(reached) {
            thread::sleep(Duration::from_millis(500));
            if let checkpoints = self.auditor.progress() / STRIDE
                && checkpoints > reached.0
            {
                (reached.0, advanced[0]) = (checkpoints, Instant::now());
            }
            let (waiting, left) = self.faults.lock().clone();
            if left == 0 || left < reached.1 {
                (reached.1, advanced[1]) = (left, Instant::now());
            }
            let stalled = Promise::Progress.broken("nothing is committed any more");
            ensure!(advanced[0].elapsed() < STALL, stalled);
            ensure!(advanced[1].elapsed() < STALL, "no job reaches the steps of {waiting:?}");
        }
        // Long pauses can keep one of the two out of the race for as long as the faults last.
        eventually(Promise::Progress, "a save lost to its rival", || {
            self.is_over() || self.has_had_a_conflict()
        })
    }

    fn has_had_a_conflict(&self) -> bool {
        let records = record::read_all(&self.dir.join(RECORDS)).unwrap_or_default();
        records.iter().flatten().any(|line| {
            matches!(&line.event, Event::Returned(Err(error)) if error.status == Status::Conflict)
        })
    }

    /// With no fault left: all reads back, and one more save frees whatever dead jobs have written.
    fn audit(&self) -> Result<()> {
        let mut random = Rng::with_seed(!self.plan.seed);
        let mut once =
            |slot, reads| self.start_run(slot, &RunSpec::once(reads), &mut random)?.finish();
        let writers = || (0..self.slots.len()).filter(|slot| !self.slots[*slot].reads);
        writers().try_for_each(|slot| once(slot, true))?;
        let verified = self.auditor.verify(VerifyReport::is_intact)?;
        self.auditor.recorder.count("checkpoints verified at the end", verified)?;
        writers().try_for_each(|slot| once(slot, false))?;
        // A job that is leaving gives its reclaiming only a few seconds.
        eventually(Promise::Progress, "jobs had reclaimed all leftovers", || {
            self.auditor.stray_attempts() == Some(0) || once(0, true).is_err()
        })?;
        ensure!(self.auditor.stray_attempts() == Some(0), "a job of the audit has failed");
        Ok(())
    }

    fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    fn note(&self, fault: Fault) -> Result<()> {
        self.auditor.recorder.note(Event::Fault(fault))
    }

    /// Starts one run of a job, and waits for its end.
    fn run_job(&self, index: usize, random: &mut Rng) -> Result<()> {
        let slot = &self.slots[index];
        let ranks = random.u32(1..=6);
        let nodes = random.u32(1..=ranks.min(NODES));
        let calls = random.u32(4..30);
        let spec = RunSpec { reads: slot.reads, ranks, nodes, calls, lacks_a_rank: false };
        let run = self.start_run(index, &spec, random)?;
        *slot.run.lock() = Some(run);
        slot.finish_run(Duration::from_millis(50), || self.is_over())
    }

    fn start_run(&self, index: usize, spec: &RunSpec, random: &mut Rng) -> Result<Run> {
        let (slot, number) = (&self.slots[index], random.u32(1..).into());
        let whole = NodeRanks::whole("", spec.ranks, spec.nodes);
        let share = NodeRanks { job: slot.name.into(), location: None, ..whole };
        slot.start_run(&self.plan, &self.dir, spec, number, share, |command, node| {
            let store = Location::Folder(self.clients.store(index + node), self.options, None);
            command.args(["--rest", "300"]).envs(store.to_variables());
        })
    }
}
