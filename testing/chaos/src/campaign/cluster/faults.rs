//! The faults that promise 7 covers. Each function returns once its fault is wholly undone.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use sheaf_core::{Rank, ServerId};
use sheaf_local::{Process, Role, Signal};
use sheaf_net::Step;

use super::ClusterCampaign;
use crate::campaign::jobs::{Run, Slot};
use crate::campaign::network::{Direction, feed};
use crate::campaign::victim::{BREAK, Trap, crawl, pause, signal};
use crate::record::{Effect, now};

#[derive(Debug, Clone, Copy)]
enum FaultKind {
    Kill,
    Pause,
    Crawl,
    /// The machine is cut off from those whose names have this prefix.
    Cut(Direction, &'static str),
    KillAt(Step),
    PauseAt(Step),
}

#[derive(Debug, Clone, Copy)]
enum DiskFault {
    Wiped,
    Old,
    Rot,
    /// One of the files by which a debug build's disk is told to misbehave.
    Marked(&'static str),
}

const SERVER_STEPS: &[Step] = &[Step::ServerWriting, Step::ServerSealing, Step::Reclaiming];
const AGGREGATOR_STEPS: &[Step] = &[Step::WindowFilled, Step::TaskDone];
const DISK_FAULTS: [DiskFault; 12] = [
    DiskFault::Wiped,
    DiskFault::Old,
    DiskFault::Rot,
    DiskFault::Marked("fault.full"),
    DiskFault::Marked("fault.fsync"),
    DiskFault::Marked("fault.write"),
    DiskFault::Marked("fault.read"),
    DiskFault::Marked("fault.dead"),
    DiskFault::Marked("fault.slow"),
    DiskFault::Marked("fault.hang"),
    DiskFault::Marked("fault.hang-sync"),
    DiskFault::Marked("fault.hang-read"),
];

impl FaultKind {
    fn name(self) -> String {
        match self {
            Self::Kill => "killed".into(),
            Self::Pause => "paused".into(),
            Self::Crawl => "crawling".into(),
            Self::Cut(Direction::Both, "") => "cut off".into(),
            Self::Cut(_, "") => "cut off one way".into(),
            Self::Cut(_, others) => format!("cut off from every {others}"),
            Self::KillAt(step) => format!("killed at {step:?}"),
            Self::PauseAt(step) => format!("paused at {step:?}"),
        }
    }
}

pub fn pick<T: Copy>(random: &mut Rng, choices: &[T]) -> T {
    choices[random.usize(..choices.len())]
}

/// Half the time well short of `limit`, and otherwise about as long or longer.
pub fn around(limit: Duration, random: &mut Rng) -> Duration {
    limit.mul_f64(if random.bool() { random.f64() / 4.0 } else { 0.8 + random.f64() })
}

impl ClusterCampaign {
    fn draw_cut(&self, random: &mut Rng) -> FaultKind {
        let direction = pick(random, &[Direction::Both, Direction::Inbound, Direction::Outbound]);
        let aggregator = if self.aggregates_in_jobs() { "job" } else { "aggregator" };
        FaultKind::Cut(
            direction,
            pick(random, &["", "", "", "", "job", "server", "catalog", aggregator]),
        )
    }

    /// Draws a fault that this build and this network can inject.
    fn draw(&self, steps: &[Step], random: &mut Rng) -> FaultKind {
        let cut = self.draw_cut(random);
        let mut choices = vec![FaultKind::Kill, FaultKind::Pause, FaultKind::Crawl];
        if self.network.is_some() {
            choices.extend([cut; 2]);
        }
        if cfg!(debug_assertions) {
            choices.extend(
                steps.iter().flat_map(|&step| [FaultKind::KillAt(step), FaultKind::PauseAt(step)]),
            );
        }
        pick(random, &choices)
    }

    /// Injects a fault that lasts for `length` into the first of `pids` or, if it is a trap, into
    /// those that reach its step. Returns the processes that were hit, and since when. It restarts
    /// none.
    fn inject(
        &self,
        kind: FaultKind,
        pids: &[u32],
        machine: &str,
        length: Duration,
    ) -> Result<(Vec<u32>, f64)> {
        let since = now();
        let hit = match kind {
            FaultKind::KillAt(step) => Trap::set(&self.traps(), pids, step, true)?.watch()?,
            FaultKind::PauseAt(step) => Trap::set(&self.traps(), pids, step, false)?.watch()?,
            _ => vec![pids[0]],
        };
        match (kind, &self.network) {
            (FaultKind::Kill, _) => signal(pids[0], Signal::SIGKILL),
            (FaultKind::Pause, _) => pause(pids[0], length),
            (FaultKind::Crawl, _) => crawl(pids[0], length),
            (FaultKind::PauseAt(_), _) if !hit.is_empty() => {
                sleep(length);
                hit.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
            }
            (FaultKind::Cut(direction, others), Some(network)) => {
                network.cut(machine, others, direction)?;
                sleep(length);
                network.heal(machine)?;
            }
            _ => {}
        }
        Ok((hit, since))
    }

    /// Injects a fault into one process of `group`.
    pub fn inject_into_process(&self, group: &[Process], random: &mut Rng) -> Result<()> {
        sleep(self.suspicion().mul_f64(random.f64() / 2.0));
        let _guard = self.outage_lock.read();
        let (process, length) = (pick(random, group), around(self.suspicion() * 3 / 2, random));
        self.require_alive(process)?;
        let (steps, disk_faults) = match process.role {
            Role::Server => {
                (SERVER_STEPS, if cfg!(debug_assertions) { DISK_FAULTS.len() } else { 3 })
            }
            Role::Aggregator => (AGGREGATOR_STEPS, 0),
            Role::Catalog => (&[][..], 2),
        };
        if let Some(kind) = DISK_FAULTS[..disk_faults].get(random.usize(..7 + disk_faults.max(7))) {
            return self.inject_into_disk(process, *kind, length, random);
        }
        let kind = self.draw(steps, random);
        // Only the maintenance server reclaims, and that may be any server.
        let at_risk = match kind {
            FaultKind::KillAt(Step::Reclaiming) | FaultKind::PauseAt(Step::Reclaiming) => group,
            _ => &[process],
        };
        self.note_memory(process)?;
        let pids: Vec<_> = at_risk.iter().map(|one| self.pid(*one)).collect::<Result<_>>()?;
        let (hit, since) = self.inject(kind, &pids, &process.to_string(), length)?;
        let victims = at_risk.iter().zip(pids).filter(|(_, pid)| hit.contains(pid));
        for (&victim, _) in victims {
            if matches!(kind, FaultKind::Kill | FaultKind::KillAt(_)) {
                self.kill(&[victim])?;
                sleep(length);
                self.cluster.start(victim)?;
            }
            self.auditor.await_answer(victim)?;
            self.note(
                format!("{} {}", victim.role, kind.name()),
                victim.to_string(),
                since,
                None,
                Effect::Delay,
            )?;
        }
        Ok(())
    }

    pub fn pid(&self, process: Process) -> Result<u32> {
        self.require_alive(process)?;
        Ok(self.cluster.instance(process).context("it has just died")?.pid())
    }

    fn inject_into_disk(
        &self,
        process: Process,
        kind: DiskFault,
        length: Duration,
        random: &mut Rng,
    ) -> Result<()> {
        let (since, folder) = (now(), self.folder(process));
        let what = match kind {
            DiskFault::Wiped => self.swap_disk(process, None).map(|()| "wiped"),
            DiskFault::Old => self.age_disk(process, length).map(|()| "rolled back"),
            DiskFault::Rot => {
                rot(&folder, random)?;
                sleep(length);
                self.auditor.scrub(ServerId(process.id)).map(|()| "rotten")
            }
            DiskFault::Marked(marker) => self.mark(&[process], marker, length).map(|()| marker),
        }?;
        if process.role == Role::Server {
            self.auditor.await_redundancy()?;
        }
        self.note(
            format!("{} disk {what}", process.role),
            process.to_string(),
            since,
            None,
            Effect::Delay,
        )
    }

    /// Restarts a process with another folder, or with none.
    fn swap_disk(&self, process: Process, other: Option<&Path>) -> Result<()> {
        self.kill(&[process])?;
        fs::remove_dir_all(self.folder(process))?;
        other.map_or(Ok(()), |other| fs::rename(other, self.folder(process)))?;
        self.revive(&[process])
    }

    /// Lets a process work for `length`, and then gives it back the disk that it had before.
    fn age_disk(&self, process: Process, length: Duration) -> Result<()> {
        let (folder, copy) = (self.folder(process), self.folder(process).with_extension("old"));
        self.kill(&[process])?;
        feed(Command::new("cp").args(["-a", "--sparse=always"]).args([&folder, &copy]), "")?;
        self.revive(&[process])?;
        sleep(length);
        self.swap_disk(process, Some(&copy))
    }

    /// Has the disks of `servers` misbehave for a while.
    pub fn mark(&self, servers: &[Process], marker: &str, length: Duration) -> Result<()> {
        let markers = || servers.iter().map(|server| self.folder(*server).join(marker));
        markers().try_for_each(|marker| fs::write(marker, ""))?;
        sleep(length);
        Ok(markers().try_for_each(fs::remove_file)?)
    }

    /// Injects a fault into a rank of one of the jobs.
    pub fn inject_into_rank(&self, random: &mut Rng) -> Result<()> {
        sleep(self.suspicion().mul_f64(random.f64() / 2.0));
        let _guard = self.outage_lock.read();
        let mut run = self.slots[random.usize(..self.slots.len())].run.lock();
        let of_aggregators = if self.aggregates_in_jobs() { &[] } else { AGGREGATOR_STEPS };
        let elsewhere = [SERVER_STEPS, of_aggregators].concat();
        let steps: Vec<_> =
            Step::ALL.into_iter().filter(|step| !elsewhere.contains(step)).collect();
        // Offer only a few steps to each draw, or nearly every fault would be a trap.
        let some_steps = [pick(random, &steps), pick(random, &steps), pick(random, &steps)];
        let kind = self.draw(&some_steps, random);
        // A third of the lengths are just short of the silence, where a job is hardest to keep.
        let share =
            if random.u32(..3) == 0 { 1.0 - random.f64() / 8.0 } else { 1.6 * random.f64() };
        // A cut from the catalog matters only once it outlasts the lease, of 1.5 silences.
        let stretch = if matches!(kind, FaultKind::Cut(_, "catalog")) { 2.0 } else { 1.0 };
        let length = self.plan.silence().mul_f64(share * stretch);
        let injected =
            run.as_mut().map(|run| self.inject_into_run(run, kind, length, random.fork()));
        drop(run);
        sleep(BREAK);
        injected.unwrap_or(Ok(()))
    }

    /// Cuts off a node of the job in `slot`, for nearly as long as the job must survive.
    pub fn cut_rank(&self, slot: &Slot, random: &mut Rng) -> Result<()> {
        sleep(BREAK.mul_f64(1.0 + random.f64()));
        let kind = self.draw_cut(random);
        let length = self.plan.silence().mul_f64(0.999 - random.f64() / 10.0);
        let mut run = slot.run.lock();
        run.as_mut().map_or(Ok(()), |run| self.inject_into_run(run, kind, length, random.fork()))
    }

    fn inject_into_run(
        &self,
        run: &mut Run,
        kind: FaultKind,
        length: Duration,
        mut random: Rng,
    ) -> Result<()> {
        let mut living = run.living();
        random.shuffle(&mut living);
        let Some(&(first, _)) = living.first() else { return Ok(()) };
        // Which ranks lead is not known, so a trap for a leader is set for all.
        if let FaultKind::KillAt(step) | FaultKind::PauseAt(step) = kind
            && matches!(step, Step::RankEntering | Step::RankCopying)
        {
            living.truncate(1);
        }
        let pids: Vec<_> = living.iter().map(|(_, pid)| *pid).collect();
        let (hit, since) = self.inject(kind, &pids, &run.machine(first), length)?;
        living.retain(|(_, pid)| hit.contains(pid));
        let victims: Vec<Rank> = living.iter().map(|(rank, _)| *rank).collect();
        let coordinates = run.machine(first) == run.machine(Rank(0));
        let effect = match kind {
            _ if victims.is_empty() => return Ok(()),
            FaultKind::Kill | FaultKind::KillAt(_) => Effect::Death,
            FaultKind::Crawl => Effect::Delay,
            _ if length < self.plan.silence() => Effect::Delay,
            // The job has a catalog and too few of a role, which is when a call must be refused.
            FaultKind::Cut(_, "aggregator") => Effect::Isolation,
            FaultKind::Cut(_, "server") if coordinates => Effect::Isolation,
            FaultKind::Cut(_, "server") => Effect::Delay,
            FaultKind::Cut(_, "catalog") => Effect::NoCatalog,
            FaultKind::Cut(_, "") => Effect::Disconnection,
            _ => Effect::Silence,
        };
        let survivable = if effect == Effect::Delay { ", which it must survive" } else { "" };
        run.may_be_killed.extend(victims.iter().filter(|_| effect == Effect::Death));
        self.note(
            format!("rank {}{survivable}", kind.name()),
            format!("{victims:?}"),
            since,
            Some(run.number),
            effect,
        )
    }
}

/// Flips a bit in about half of a server's objects, and leaves no other trace.
fn rot(folder: &Path, random: &mut Rng) -> Result<()> {
    let mut flip = |path: &Path| {
        let file = File::options().read(true).write(true).open(path)?;
        let (before, mut byte) = (file.metadata()?, [0]);
        let offset = random.u64(..before.len().max(1));
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1], offset)?;
        file.set_modified(before.modified()?)?;
        file.sync_all()
    };
    let paths = fs::read_dir(folder)?.flatten().map(|entry| entry.path());
    let sealed = paths.filter(|path| path.extension().is_some_and(|kind| kind == "sealed"));
    // Any of them may be reclaimed meanwhile.
    sealed.step_by(2).for_each(|path| _ = flip(&path));
    Ok(())
}
