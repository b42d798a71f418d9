//! The faults that the contract covers. Each function returns once its fault is wholly undone.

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

use super::Stage;
use crate::campaign::jobs::{Run, Slot};
use crate::campaign::network::{Direction, feed};
use crate::campaign::victim::{BREAK, Trap, crawl, pause, signal};
use crate::record::{Harm, now};

#[derive(Debug, Clone, Copy)]
enum Blow {
    Kill,
    Pause,
    Crawl,
    /// From the machines whose names start so.
    Cut(Direction, &'static str),
    KillAt(Step),
    PauseAt(Step),
}

#[derive(Debug, Clone, Copy)]
enum DiskBlow {
    Wiped,
    Old,
    Rot,
    /// One of the files by which a debug build's disk is told to misbehave.
    Marked(&'static str),
}

const SERVER_STEPS: &[Step] = &[Step::ServerWriting, Step::ServerSealing, Step::Reclaiming];
const AGGREGATOR_STEPS: &[Step] = &[Step::WindowFilled, Step::TaskDone];
const DISK_BLOWS: [DiskBlow; 10] = [
    DiskBlow::Wiped,
    DiskBlow::Old,
    DiskBlow::Rot,
    DiskBlow::Marked("fault.full"),
    DiskBlow::Marked("fault.fsync"),
    DiskBlow::Marked("fault.write"),
    DiskBlow::Marked("fault.slow"),
    DiskBlow::Marked("fault.hang"),
    DiskBlow::Marked("fault.hang-sync"),
    DiskBlow::Marked("fault.hang-read"),
];

impl Blow {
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

impl Stage {
    fn draw_cut(&self, random: &mut Rng) -> Blow {
        let direction = pick(random, &[Direction::Both, Direction::Inbound, Direction::Outbound]);
        let aggregator = if self.aggregates_in_jobs() { "job" } else { "aggregator" };
        Blow::Cut(
            direction,
            pick(random, &["", "", "", "", "job", "server", "catalog", aggregator]),
        )
    }

    /// A blow that this build and this network can deal.
    fn draw(&self, steps: &[Step], random: &mut Rng) -> Blow {
        let cut = self.draw_cut(random);
        let mut menu = vec![Blow::Kill, Blow::Pause, Blow::Crawl];
        if self.network.is_some() {
            menu.extend([cut; 2]);
        }
        if cfg!(debug_assertions) {
            menu.extend(steps.iter().flat_map(|&step| [Blow::KillAt(step), Blow::PauseAt(step)]));
        }
        pick(random, &menu)
    }

    /// Deals a blow that lasts for `length` to the first of `pids` or, if it is a trap, to those
    /// that walk into it. Gives those that were hit, and since when. The dead stay dead.
    fn deal(
        &self,
        blow: Blow,
        pids: &[u32],
        machine: &str,
        length: Duration,
    ) -> Result<(Vec<u32>, f64)> {
        let since = now();
        let hit = match blow {
            Blow::KillAt(step) => Trap::set(&self.traps(), pids, step, true)?.watch()?,
            Blow::PauseAt(step) => Trap::set(&self.traps(), pids, step, false)?.watch()?,
            _ => vec![pids[0]],
        };
        match (blow, &self.network) {
            (Blow::Kill, _) => signal(pids[0], Signal::SIGKILL),
            (Blow::Pause, _) => pause(pids[0], length),
            (Blow::Crawl, _) => crawl(pids[0], length),
            (Blow::PauseAt(_), _) if !hit.is_empty() => {
                sleep(length);
                hit.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
            }
            (Blow::Cut(direction, others), Some(network)) => {
                network.cut(machine, others, direction)?;
                sleep(length);
                network.heal(machine)?;
            }
            _ => {}
        }
        Ok((hit, since))
    }

    /// Attacks one process of `flock`.
    pub fn strike_process(&self, flock: &[Process], random: &mut Rng) -> Result<()> {
        sleep(self.suspicion().mul_f64(random.f64() / 2.0));
        let _floor = self.floor.read();
        let (process, length) = (pick(random, flock), around(self.suspicion() * 3 / 2, random));
        self.require_alive(process)?;
        let (steps, disk_blows) = match process.role {
            Role::Server => (SERVER_STEPS, if cfg!(debug_assertions) { 10 } else { 3 }),
            Role::Aggregator => (AGGREGATOR_STEPS, 0),
            Role::Catalog => (&[][..], 2),
        };
        if let Some(blow) = DISK_BLOWS[..disk_blows].get(random.usize(..7 + disk_blows.max(7))) {
            return self.strike_disk(process, *blow, length, random);
        }
        let blow = self.draw(steps, random);
        // Only the keeper reclaims, and any server may be it.
        let at_risk = match blow {
            Blow::KillAt(Step::Reclaiming) | Blow::PauseAt(Step::Reclaiming) => flock,
            _ => &[process],
        };
        self.weigh(process)?;
        let pids: Vec<_> = at_risk.iter().map(|one| self.pid(*one)).collect::<Result<_>>()?;
        let (hit, since) = self.deal(blow, &pids, &process.to_string(), length)?;
        let victims = at_risk.iter().zip(pids).filter(|(_, pid)| hit.contains(pid));
        for (&victim, _) in victims {
            if matches!(blow, Blow::Kill | Blow::KillAt(_)) {
                self.kill(&[victim])?;
                sleep(length);
                self.cluster.start(victim)?;
            }
            self.auditor.await_answer(victim)?;
            self.note(
                format!("{} {}", victim.role, blow.name()),
                victim.to_string(),
                since,
                None,
                Harm::Delay,
            )?;
        }
        Ok(())
    }

    pub fn pid(&self, process: Process) -> Result<u32> {
        self.require_alive(process)?;
        Ok(self.cluster.life(process).context("it has just died")?.pid())
    }

    fn strike_disk(
        &self,
        process: Process,
        blow: DiskBlow,
        length: Duration,
        random: &mut Rng,
    ) -> Result<()> {
        let (since, folder) = (now(), self.folder(process));
        let what = match blow {
            DiskBlow::Wiped => self.swap_disk(process, None).map(|()| "wiped"),
            DiskBlow::Old => self.age_disk(process, length).map(|()| "rolled back"),
            DiskBlow::Rot => {
                rot(&folder, random)?;
                sleep(length);
                self.auditor.scrub(ServerId(process.id)).map(|()| "rotten")
            }
            DiskBlow::Marked(marker) => self.mark(&[process], marker, length).map(|()| marker),
        }?;
        if process.role == Role::Server {
            self.auditor.await_redundancy()?;
        }
        self.note(
            format!("{} disk {what}", process.role),
            process.to_string(),
            since,
            None,
            Harm::Delay,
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

    /// Attacks a rank of one of the jobs.
    pub fn strike_rank(&self, random: &mut Rng) -> Result<()> {
        sleep(self.suspicion().mul_f64(random.f64() / 2.0));
        let _floor = self.floor.read();
        let mut run = self.slots[random.usize(..self.slots.len())].run.lock();
        let of_aggregators = if self.aggregates_in_jobs() { &[] } else { AGGREGATOR_STEPS };
        let elsewhere = [SERVER_STEPS, of_aggregators].concat();
        let steps: Vec<_> =
            Step::ALL.into_iter().filter(|step| !elsewhere.contains(step)).collect();
        // A few steps to a draw, or there would be little but traps.
        let some_steps = [pick(random, &steps), pick(random, &steps), pick(random, &steps)];
        let blow = self.draw(&some_steps, random);
        // A third of the lengths are just short of the silence, where a job is hardest to keep.
        let share =
            if random.u32(..3) == 0 { 1.0 - random.f64() / 8.0 } else { 1.6 * random.f64() };
        // A cut from the catalog matters only once it outlasts the lease, of 1.5 silences.
        let stretch = if matches!(blow, Blow::Cut(_, "catalog")) { 2.0 } else { 1.0 };
        let length = self.plan.silence().mul_f64(share * stretch);
        let struck = run.as_mut().map(|run| self.strike_run(run, blow, length, random.fork()));
        drop(run);
        sleep(BREAK);
        struck.unwrap_or(Ok(()))
    }

    /// Cuts off a node of the job in `slot`, for nearly as long as the job must survive.
    pub fn cut_rank(&self, slot: &Slot, random: &mut Rng) -> Result<()> {
        sleep(BREAK.mul_f64(1.0 + random.f64()));
        let blow = self.draw_cut(random);
        let length = self.plan.silence().mul_f64(0.999 - random.f64() / 10.0);
        let mut run = slot.run.lock();
        run.as_mut().map_or(Ok(()), |run| self.strike_run(run, blow, length, random.fork()))
    }

    fn strike_run(
        &self,
        run: &mut Run,
        blow: Blow,
        length: Duration,
        mut random: Rng,
    ) -> Result<()> {
        let mut living = run.living();
        random.shuffle(&mut living);
        let Some(&(first, _)) = living.first() else { return Ok(()) };
        // Which ranks lead is not known, so a trap for a leader is set for all.
        if let Blow::KillAt(step) | Blow::PauseAt(step) = blow
            && matches!(step, Step::RankEntering | Step::RankCopying)
        {
            living.truncate(1);
        }
        let pids: Vec<_> = living.iter().map(|(_, pid)| *pid).collect();
        let (hit, since) = self.deal(blow, &pids, &run.machine(first), length)?;
        living.retain(|(_, pid)| hit.contains(pid));
        let victims: Vec<Rank> = living.iter().map(|(rank, _)| *rank).collect();
        let coordinates = run.machine(first) == run.machine(Rank(0));
        let harm = match blow {
            _ if victims.is_empty() => return Ok(()),
            Blow::Kill | Blow::KillAt(_) => Harm::Death,
            Blow::Crawl => Harm::Delay,
            _ if length < self.plan.silence() => Harm::Delay,
            // The job has a catalog and too few of a role, which is when a call must be refused.
            Blow::Cut(_, "aggregator") => Harm::Isolation,
            Blow::Cut(_, "server") if coordinates => Harm::Isolation,
            Blow::Cut(_, "server") => Harm::Delay,
            Blow::Cut(_, "catalog") => Harm::NoCatalog,
            Blow::Cut(_, "") => Harm::Disconnection,
            _ => Harm::Silence,
        };
        let survivable = if harm == Harm::Delay { ", which it must survive" } else { "" };
        run.doomed.extend(victims.iter().filter(|_| harm == Harm::Death));
        self.note(
            format!("rank {}{survivable}", blow.name()),
            format!("{victims:?}"),
            since,
            Some(run.number),
            harm,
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
