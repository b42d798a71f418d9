//! Faults at the worst moments. They are played one by one before the load starts, so that no
//! campaign misses them.

use std::{fs, thread};

use anyhow::Result;
use sheaf_core::Rank;
use sheaf_local::{Role, Signal};
use sheaf_net::Step;

use super::ClusterCampaign;
use crate::audit::eventually;
use crate::campaign::jobs::{Run, RunSpec};
use crate::campaign::network::Direction;
use crate::campaign::victim::{Trap, signal};
use crate::record::{Effect, Promise, now};

impl ClusterCampaign {
    pub fn drill(&self) -> Result<()> {
        let wake = if self.aggregates_in_jobs() {
            Self::pause_a_leader
        } else {
            Self::resume_replaced_aggregators
        };
        let (lose, outwait) = (Self::lose_everything_after_a_success, Self::outwait_the_lease);
        for drill in [lose, Self::kill_the_coordinator_after_its_commit, wake, outwait] {
            drill(self)?;
            self.read_back(&self.slots[0])?;
        }
        self.auditor.try_fences(|| self.restart_servers())?;
        self.outwait_the_refusal()?;
        self.read_back(&self.slots[0])
    }

    fn start_saving(&self) -> Result<Run> {
        self.start_extra_run(&self.slots[0], &RunSpec::once(false))
    }

    fn restart_servers(&self) -> Result<()> {
        let servers = self.all(Role::Server);
        self.kill(&servers)?;
        self.revive(&servers)
    }

    fn note_drill(&self, what: &str, since: f64, run: Option<u64>, effect: Effect) -> Result<()> {
        self.note(format!("drill, {what}"), String::new(), since, run, effect)
    }

    /// Promise 1. A server dies with parts that it has not synced. Once the save has succeeded
    /// nonetheless, every process is killed, and another server's disk is lost.
    fn lose_everything_after_a_success(&self) -> Result<()> {
        let (since, servers) = (now(), self.all(Role::Server));
        let trap = Trap::set(&self.traps(), &[self.pid(servers[1])?], Step::ServerSealing, true)?;
        self.start_saving()?.finish()?;
        trap.lift()?;
        self.kill(&self.cluster.processes())?;
        fs::remove_dir_all(self.folder(servers[2]))?;
        self.revive(&self.cluster.processes())?;
        self.read_back(&self.slots[0])?;
        self.note_drill("all killed and a disk lost after a success", since, None, Effect::Delay)?;
        self.auditor.verify(|verdict| verdict.unreadable.is_none())?;
        self.auditor.await_redundancy()
    }

    /// Promise 2. The coordinator dies when it alone knows that the save is committed.
    fn kill_the_coordinator_after_its_commit(&self) -> Result<()> {
        let mut run = self.start_saving()?;
        let pids: Vec<_> = run.living().iter().map(|(_, pid)| *pid).collect();
        // Loads are decided too, but only a save is confirmed.
        let trap = Trap::set(&self.traps(), &pids, Step::Confirmed, false)?;
        eventually(Promise::Progress, "the save was confirmed", || {
            trap.has_sprung() || run.has_ended()
        })?;
        let coordinator = trap.lift()?;
        let (since, number) = (now(), run.number);
        let trap = Trap::set(&self.traps(), &coordinator, Step::Decided, true)?;
        coordinator.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
        run.may_be_killed.extend(run.share.each_rank());
        run.finish()?;
        match trap.lift()?[..] {
            [] => Ok(()),
            _ => self.note_drill(
                "coordinator killed after its commit",
                since,
                Some(number),
                Effect::Death,
            ),
        }
    }

    /// Promise 2. The coordinator alone has no catalog for longer than its lease, and must wait.
    fn outwait_the_lease(&self) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let mut run = self.start_saving()?;
        let pids: Vec<_> = run.living().iter().map(|(_, pid)| *pid).collect();
        let trap = Trap::set(&self.traps(), &pids, Step::Written, false)?;
        eventually(Promise::Progress, "the save was written", || {
            trap.has_sprung() || run.has_ended()
        })?;
        let (coordinator, machine) = (trap.lift()?, run.machine(Rank(0)));
        if coordinator.is_empty() {
            return run.finish();
        }
        let (since, number) = (now(), run.number);
        network.cut(&machine, "catalog", Direction::Both)?;
        coordinator.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
        thread::sleep(self.plan.silence() * 2);
        network.heal(&machine)?;
        run.finish()?;
        self.note_drill("coordinator without a catalog", since, Some(number), Effect::NoCatalog)
    }

    /// Promise 7. All servers but one die under a save, and stay away until it has been refused. The outages
    /// at random are too short to show a refusal that comes late.
    fn outwait_the_refusal(&self) -> Result<()> {
        let mut run = self.start_saving()?;
        let pids: Vec<_> = run.living().iter().map(|(_, pid)| *pid).collect();
        let trap = Trap::set(&self.traps(), &pids, Step::Written, false)?;
        eventually(Promise::Progress, "the save was written", || {
            trap.has_sprung() || run.has_ended()
        })?;
        let coordinator = trap.lift()?;
        if coordinator.is_empty() {
            return run.finish();
        }
        let (since, victims) = (now(), self.all(Role::Server).split_off(1));
        self.kill(&victims)?;
        coordinator.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
        // The record shows how long the call has waited.
        run.finish()?;
        self.revive(&victims)?;
        self.auditor.await_redundancy()?;
        self.note_drill("too few servers until a refusal", since, None, Effect::Outage)
    }

    /// Promises 5 and 7. A leader stops with a full window for long enough that its cells are
    /// granted again, and the job must survive that.
    fn pause_a_leader(&self) -> Result<()> {
        let (since, mut run) = (now(), self.start_saving()?);
        let mut ranks = run.living();
        ranks.retain(|(rank, _)| run.machine(*rank) != run.machine(Rank(0)));
        let pids: Vec<_> = ranks.iter().map(|(_, pid)| *pid).collect();
        let trap = Trap::set(&self.traps(), &pids, Step::WindowFilled, false)?;
        eventually(Promise::Progress, "a window was filled", || {
            trap.has_sprung() || run.has_ended()
        })?;
        let (paused, number) = (trap.lift()?, run.number);
        if paused.is_empty() {
            return run.finish();
        }
        thread::sleep(self.suspicion() * 2);
        paused.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
        run.finish()?;
        self.note_drill(
            "a leader resumed after its replacement",
            since,
            Some(number),
            Effect::Delay,
        )
    }

    /// Promise 5. Aggregators stop with full windows, and go on when the save is long over.
    fn resume_replaced_aggregators(&self) -> Result<()> {
        let (since, aggregators) = (now(), self.all(Role::Aggregator));
        let pids = aggregators[1..].iter().map(|one| self.pid(*one)).collect::<Result<Vec<_>>>()?;
        let trap = Trap::set(&self.traps(), &pids, Step::WindowFilled, false)?;
        self.start_saving()?.finish()?;
        let (paused, before) = (trap.lift()?, self.auditor.fenced_writes());
        paused.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
        aggregators.iter().try_for_each(|one| self.auditor.await_answer(*one))?;
        self.auditor.await_redundancy()?;
        let refused = self.auditor.fenced_writes() - before;
        self.auditor.recorder.count("writes refused as fenced, in the drill", refused)?;
        match paused[..] {
            [] => Ok(()),
            _ => self.note_drill(
                "aggregators resumed after their replacement",
                since,
                None,
                Effect::Delay,
            ),
        }
    }
}
