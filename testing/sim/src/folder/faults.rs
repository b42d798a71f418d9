//! What goes wrong with jobs that save to a folder, and with the file system under them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_net::Step;

use crate::harm::Effect;
use crate::phase::{CurrentPhase, FAULT_COUNTS, Phase};
use crate::times::{SECOND, SILENCE};
use crate::world::{Condition, Cue, Death, LONGEST_DELAY, Process, Room, Site, Trouble, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Kill,
    KillJob,
    Pause,
    PauseJob,
    /// Of one node, with its client.
    PowerLoss,
    /// Of all nodes, and of the file system's server.
    Blackout,
    /// From the other nodes, but not from the file system. A cut between two nodes counts for both.
    CutFromNodes,
    /// From the file system too, which counts only for this node.
    Isolation,
    Client(Trouble),
    AllClients(Trouble),
    Full,
}

const TROUBLES: [Trouble; 8] = {
    use Trouble::*;
    [Hung, Hung, Delayed, LostReplies, Failing(1), Failing(4), FailingSyncs, FailingData]
};
const OF_NODES: [Fault; 10] = {
    use Fault::*;
    [Kill, Kill, KillJob, Pause, Pause, PauseJob, PowerLoss, Blackout, CutFromNodes, Isolation]
};

pub struct Nemesis {
    world: Arc<World>,
    /// Whether no process is harmed, and no call fails for long. Every call must then succeed.
    is_gentle: bool,
    pub phase: CurrentPhase,
}

impl Nemesis {
    pub fn new(world: &Arc<World>) -> Self {
        let (is_gentle, phase) = (world.dice.one_in(4), CurrentPhase::new());
        Self { world: world.clone(), is_gentle, phase }
    }

    /// Ends when the last fault has healed.
    pub async fn run(&self) {
        let count = self.world.dice.pick(&FAULT_COUNTS);
        join_all((0..count).map(|_| self.phase.before(Phase::Healing, self.ambush()))).await;
        *self.world.folder.room.lock() = Room::Plenty;
    }

    /// Waits for a cue and strikes, perhaps again while that lasts.
    async fn ambush(&self) {
        let World { dice, cues, .. } = &*self.world;
        let (cue, skip) = self.draw_cue();
        let Some(culprit) = cues.wait_for(cue, skip).await else { return };
        self.world.count(format!("struck at {cue:?}"));
        let follow_up = async |delay| {
            self.world.sleep(delay).await;
            let others = self.world.executor.living(|site| site != Site::Director);
            if !others.is_empty() {
                self.strike(dice.pick(&others)).await;
            }
        };
        let later = (0..dice.pick(&[0, 0, 0, 1, 2])).map(|_| follow_up(dice.time(4 * SECOND)));
        tokio::join!(biased; self.strike(culprit), join_all(later));
    }

    fn draw_cue(&self) -> (Cue, u64) {
        let dice = &self.world.dice;
        match (dice.below(8), dice.pick(&Step::of_folders().collect::<Vec<_>>())) {
            (0, _) => (Cue::Success, dice.skewed(2)),
            (1..=3, _) => (Cue::FileCall, dice.skewed(2000)),
            (_, step @ (Step::RankCopying | Step::EntryStaged | Step::EntryLinked)) => {
                (Cue::Step(step), dice.within(0..=40))
            }
            (_, step @ (Step::RankEntering | Step::WindowFilled | Step::TaskDone)) => {
                (Cue::Step(step), dice.skewed(24))
            }
            (_, step) => (Cue::Step(step), dice.skewed(3)),
        }
    }

    async fn strike(&self, victim: Arc<Process>) {
        let dice = &self.world.dice;
        let fault = match dice.below(if self.is_gentle { 6 } else { 16 }) {
            0..5 => Fault::Client(dice.pick(&TROUBLES)),
            5 => Fault::AllClients(dice.pick(&TROUBLES)),
            6 => Fault::Full,
            _ => dice.pick(&OF_NODES),
        };
        let length = match fault {
            Fault::Client(Trouble::Hung) if dice.one_in(3) => SECOND * dice.within(30..=200) as u32,
            _ if self.is_gentle => dice.time(8 * SECOND),
            Fault::AllClients(Trouble::FailingData) if dice.one_in(2) => 2 * SILENCE,
            _ if dice.one_in(4) => SILENCE - dice.time(8 * SECOND),
            _ => dice.time(SECOND * dice.pick(&[1, 10, 100])),
        };
        tracing::info!("FAULT: {fault:?} at {}, for {length:?}", victim.name);
        self.world.count(format!("fault {fault:?}"));
        self.inflict(fault, &victim, length).await;
        tracing::info!("HEALED: {fault:?} at {}", victim.name);
    }

    async fn inflict(&self, fault: Fault, victim: &Arc<Process>, length: Duration) {
        let (world, site) = (&self.world, victim.site);
        let lane_of = |site| if let Site::Node { lane, .. } = site { Some(lane) } else { None };
        let victims = match fault {
            Fault::Kill | Fault::Pause => vec![victim.clone()],
            Fault::PowerLoss | Fault::Isolation => world.executor.living(|other| other == site),
            Fault::Blackout => world.executor.living(|other| other != Site::Director),
            _ => world.executor.living(|other| lane_of(other) == lane_of(site)),
        };
        let record = |effect, length| {
            victims.iter().for_each(|it| world.harms.add(it.site, effect, world.now(), length));
        };
        let cuts = [Condition::Cut(Some(site), None), Condition::Cut(None, Some(site))];
        match fault {
            Fault::Kill | Fault::KillJob => {
                record(Effect::Fatal, Duration::ZERO);
                victims.iter().for_each(|process| process.kill(Death::Killed));
            }
            Fault::Pause | Fault::PauseJob => {
                record(Effect::Paused, length);
                victims.iter().for_each(|process| process.pause());
                world.sleep(length).await;
                victims.iter().for_each(|process| process.resume());
            }
            Fault::PowerLoss => {
                world.harms.add(site, Effect::Fatal, world.now(), Duration::ZERO);
                world.switch_off(site);
            }
            Fault::Blackout => {
                record(Effect::Fatal, Duration::ZERO);
                world.black_out_folder();
            }
            Fault::Isolation => {
                world.harms.add(site, Effect::Impaired, world.now(), length);
                let hung = Condition::FileSystem(Some(site), Trouble::Hung);
                self.impose(&[cuts[0], cuts[1], hung], length).await;
            }
            Fault::CutFromNodes => {
                let nodes = BTreeSet::from_iter(victims.iter().map(|it| it.site).chain([site]));
                nodes
                    .into_iter()
                    .for_each(|it| world.harms.add(it, Effect::Impaired, world.now(), length));
                self.impose(&cuts, length).await;
            }
            Fault::Client(trouble) => self.trouble(Some(site), trouble, length).await,
            Fault::AllClients(trouble) => self.trouble(None, trouble, length).await,
            Fault::Full => self.fill(length).await,
        }
    }

    async fn impose(&self, conditions: &[Condition], length: Duration) {
        let _imposed = self.world.impose(conditions);
        self.world.sleep(length).await;
    }

    async fn trouble(&self, site: Option<Site>, trouble: Trouble, length: Duration) {
        let (effect, felt) = match trouble {
            Trouble::Hung => (Effect::Waiting, length),
            Trouble::Delayed => (Effect::Waiting, length + LONGEST_DELAY),
            _ => (Effect::Failing, length),
        };
        self.world.harms.add(site.unwrap_or(Site::Catalog), effect, self.world.now(), felt);
        self.impose(&[Condition::FileSystem(site, trouble)], length).await;
    }

    async fn fill(&self, length: Duration) {
        let World { dice, folder, harms, .. } = &*self.world;
        let limit = folder.tree.lock().used() + dice.skewed(4096);
        *folder.room.lock() = dice.pick(&[Room::Limited(limit), Room::OnlyForCatalog]);
        harms.add(Site::Catalog, Effect::Full, self.world.now(), length);
        self.world.sleep(length).await;
        *folder.room.lock() = Room::Plenty;
    }
}
