//! What goes wrong with jobs that save to a folder, and with the file system under them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_net::{Host, Step};

use crate::fault_log::Effect;
use crate::phase::{CurrentPhase, FAULT_COUNTS, Phase};
use crate::times::{SECOND, SILENCE};
use crate::world::{
    ClientFault, Condition, Death, LONGEST_DELAY, Process, Room, Site, Trigger, World,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Kill,
    KillJob,
    Pause,
    PauseJob,
    /// One node loses power, and so does its client of the file system.
    PowerLoss,
    /// All nodes lose power, and so does the file system's server.
    Blackout,
    /// A node is cut off from the others, but not from the file system. Such a cut counts as an
    /// outage of the nodes at both ends.
    CutFromNodes,
    /// A node is cut off from the file system too. That counts as an outage of this node alone.
    Isolation,
    Client(ClientFault),
    AllClients(ClientFault),
    Full,
    /// The folder is unwritable, or sticky and another user's.
    Closed,
}

const CLIENT_FAULTS: [ClientFault; 8] = {
    use ClientFault::*;
    [Hung, Hung, Delayed, LostReplies, Failing(1), Failing(4), FailingSyncs, FailingData]
};
const OF_NODES: [Fault; 10] = {
    use Fault::*;
    [Kill, Kill, KillJob, Pause, Pause, PauseJob, PowerLoss, Blackout, CutFromNodes, Isolation]
};

pub struct FaultInjector {
    world: Arc<World>,
    /// Whether no process is killed or paused, and no call on the file system fails for long. Every
    /// collective call must then succeed.
    is_mild: bool,
    pub phase: CurrentPhase,
}

impl FaultInjector {
    pub fn new(world: &Arc<World>) -> Self {
        let (is_mild, phase) = (world.rng.one_in(4), CurrentPhase::new());
        Self { world: world.clone(), is_mild, phase }
    }

    /// Ends when the last fault has healed.
    pub async fn run(&self) {
        let count = self.world.rng.pick(&FAULT_COUNTS);
        join_all((0..count).map(|_| self.phase.before(Phase::Healing, self.inject_on_trigger())))
            .await;
        *self.world.folder.room.lock() = Room::Plenty;
    }

    /// Has one client or all fail every call for minutes, and perhaps harms a node as a call ends.
    pub async fn fail_for_long(&self, host: &Host) {
        const LENGTH: Duration = Duration::from_secs(150);
        let World { rng, triggers, .. } = &*self.world;
        let harm_a_node = async {
            let step = rng.pick(&[Step::Decided, Step::LeaderAnnouncing]);
            let ending = triggers.wait_for(Trigger::Step(step), rng.skewed(2));
            // One that is harmed earlier may miss the warning.
            let limit = if rng.one_in(3) { SECOND * rng.within(30..=50) as u32 } else { LENGTH };
            let ending = host.timeout(limit, ending).await.flatten();
            let others = self.world.executor.living(|site| site != Site::Driver);
            let victim = ending.or_else(|| (!others.is_empty()).then(|| rng.pick(&others)));
            if let Some(victim) = victim.filter(|_| !rng.one_in(3)) {
                self.apply(rng.pick(&OF_NODES), &victim, rng.time(60 * SECOND)).await;
            }
        };
        let inject = async {
            let skip = rng.within(0..=1000);
            let Some(caller) = triggers.wait_for(Trigger::FileCall, skip).await else { return };
            let site = rng.one_in(2).then_some(caller.site);
            tracing::info!("FAULT: every call fails at {site:?}");
            let fail = self.inject_client_fault(site, ClientFault::Failing(1), LENGTH);
            tokio::join!(biased; fail, harm_a_node);
        };
        self.phase.before(Phase::Healing, inject).await;
    }

    /// Waits for a trigger and injects a fault, and perhaps more while that one lasts.
    async fn inject_on_trigger(&self) {
        let World { rng, triggers, .. } = &*self.world;
        let (trigger, skip) = self.draw_trigger();
        let Some(triggering) = triggers.wait_for(trigger, skip).await else { return };
        self.world.count(format!("injected at {trigger:?}"));
        let follow_up = async |delay| {
            self.world.sleep(delay).await;
            let others = self.world.executor.living(|site| site != Site::Driver);
            if !others.is_empty() {
                self.inject(rng.pick(&others)).await;
            }
        };
        let later = (0..rng.pick(&[0, 0, 0, 1, 2])).map(|_| follow_up(rng.time(4 * SECOND)));
        tokio::join!(biased; self.inject(triggering), join_all(later));
    }

    fn draw_trigger(&self) -> (Trigger, u64) {
        let rng = &self.world.rng;
        match (rng.below(8), rng.pick(&Step::of_folders().collect::<Vec<_>>())) {
            (0, _) => (Trigger::Success, rng.skewed(2)),
            (1..=3, _) => (Trigger::FileCall, rng.skewed(2000)),
            (_, step @ (Step::RankCopying | Step::Proposed)) => {
                (Trigger::Step(step), rng.within(0..=40))
            }
            (_, step @ (Step::RankEntering | Step::WindowFilled | Step::TaskDone)) => {
                (Trigger::Step(step), rng.skewed(24))
            }
            (_, step) => (Trigger::Step(step), rng.skewed(3)),
        }
    }

    async fn inject(&self, victim: Arc<Process>) {
        let rng = &self.world.rng;
        let fault = match rng.below(if self.is_mild { 6 } else { 16 }) {
            0..5 => Fault::Client(rng.pick(&CLIENT_FAULTS)),
            5 => Fault::AllClients(rng.pick(&CLIENT_FAULTS)),
            6 if rng.one_in(4) => Fault::Closed,
            6 => Fault::Full,
            _ => rng.pick(&OF_NODES),
        };
        let length = match fault {
            Fault::Client(ClientFault::Hung) if rng.one_in(3) => {
                SECOND * rng.within(30..=200) as u32
            }
            _ if self.is_mild => rng.time(8 * SECOND),
            Fault::AllClients(ClientFault::FailingData) if rng.one_in(2) => 2 * SILENCE,
            _ if rng.one_in(4) => SILENCE.saturating_sub(rng.time(8 * SECOND)),
            _ => rng.time(SECOND * rng.pick(&[1, 10, 100])),
        };
        tracing::info!("FAULT: {fault:?} at {}, for {length:?}", victim.name);
        self.world.count(format!("fault {fault:?}"));
        self.apply(fault, &victim, length).await;
        tracing::info!("HEALED: {fault:?} at {}", victim.name);
    }

    async fn apply(&self, fault: Fault, victim: &Arc<Process>, length: Duration) {
        let (world, site) = (&self.world, victim.site);
        let lane_of = |site| if let Site::Node { lane, .. } = site { Some(lane) } else { None };
        let victims = match fault {
            Fault::Kill | Fault::Pause => vec![victim.clone()],
            Fault::PowerLoss | Fault::Isolation => world.executor.living(|other| other == site),
            Fault::Blackout => world.executor.living(|other| other != Site::Driver),
            _ => world.executor.living(|other| lane_of(other) == lane_of(site)),
        };
        let record = |effect, length| {
            victims.iter().for_each(|it| world.fault_log.add(it.site, effect, world.now(), length));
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
                world.fault_log.add(site, Effect::Fatal, world.now(), Duration::ZERO);
                world.switch_off(site);
            }
            Fault::Blackout => {
                record(Effect::Fatal, Duration::ZERO);
                world.black_out_folder();
            }
            Fault::Isolation => {
                world.fault_log.add(site, Effect::Impaired, world.now(), length);
                let hung = Condition::FileSystem(Some(site), ClientFault::Hung);
                self.impose(&[cuts[0], cuts[1], hung], length).await;
            }
            Fault::CutFromNodes => {
                let nodes = BTreeSet::from_iter(victims.iter().map(|it| it.site).chain([site]));
                nodes
                    .into_iter()
                    .for_each(|it| world.fault_log.add(it, Effect::Impaired, world.now(), length));
                self.impose(&cuts, length).await;
            }
            Fault::Client(fault) => self.inject_client_fault(Some(site), fault, length).await,
            Fault::AllClients(fault) => self.inject_client_fault(None, fault, length).await,
            Fault::Full => self.fill(length).await,
            Fault::Closed => {
                world.fault_log.add(Site::Catalog, Effect::Unwritable, world.now(), length);
                let _closed = world.close_folder();
                world.sleep(length).await;
            }
        }
    }

    async fn impose(&self, conditions: &[Condition], length: Duration) {
        let _imposed = self.world.impose(conditions);
        self.world.sleep(length).await;
    }

    async fn inject_client_fault(&self, site: Option<Site>, fault: ClientFault, length: Duration) {
        let (effect, effective_length) = match fault {
            ClientFault::Hung => (Effect::Waiting, length),
            ClientFault::Delayed => (Effect::Waiting, length + LONGEST_DELAY),
            _ => (Effect::Failing, length),
        };
        self.world.fault_log.add(
            site.unwrap_or(Site::Catalog),
            effect,
            self.world.now(),
            effective_length,
        );
        self.impose(&[Condition::FileSystem(site, fault)], length).await;
    }

    async fn fill(&self, length: Duration) {
        let World { rng, folder, fault_log, .. } = &*self.world;
        let limit = folder.tree.lock().used() + rng.skewed(4096);
        *folder.room.lock() =
            rng.pick(&[Room::Limited(limit), Room::OnlyForRecords, Room::OverQuota]);
        fault_log.add(Site::Catalog, Effect::Full, self.world.now(), length);
        self.world.sleep(length).await;
        *folder.room.lock() = Room::Plenty;
    }
}
