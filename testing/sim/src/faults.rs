//! What goes wrong, where, when and for how long.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::ServerId;
use sheaf_net::{DiskAccess, Step};

use crate::harm::Effect;
use crate::phase::{CurrentPhase, FAULT_COUNTS, Phase};
use crate::times::{SECOND, SILENCE};
use crate::world::{Condition, Cue, Death, Process, Site, World};

/// Longer than any call may wait, so in effect until the jobs are over.
const FOR_GOOD: Duration = Duration::from_secs(400);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Kill,
    PowerLoss,
    Blackout,
    Pause,
    Slow,
    Isolation,
    OneWayIsolation,
    Cut,
    /// Between a compute node and every server, or every aggregator.
    CutFromRole,
    Reset,
    Dithering,
    Disk(DiskFault),
    /// The same, on most of the servers.
    Epidemic(DiskFault),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum DiskFault {
    Wiped,
    Old,
    Rot,
    FailingSyncs,
    FailingWrites,
    Full,
    Hung,
    HungSyncs,
    HungReads,
}

const ANYWHERE: [Fault; 8] = {
    use Fault::*;
    [Kill, PowerLoss, Pause, Slow, Isolation, OneWayIsolation, Cut, Reset]
};
const OF_DISKS: [DiskFault; 10] = {
    use DiskFault::*;
    [Wiped, Wiped, Old, Rot, FailingSyncs, FailingWrites, Full, Hung, HungSyncs, HungReads]
};

/// How far a simulation's faults go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Temper {
    /// They spare the ranks, one aggregator and all servers but one, so every call must succeed.
    Gentle,
    /// They strike anywhere, but destroy no more than parity is there for.
    Rough,
    Reckless,
}

pub struct Nemesis {
    world: Arc<World>,
    temper: Temper,
    /// The one server that gentle faults strike.
    scapegoat: Site,
    pub phase: CurrentPhase,
}

impl Nemesis {
    pub fn new(world: &Arc<World>) -> Self {
        use Temper::*;
        let temper =
            world.dice.pick(&[Gentle, Gentle, Gentle, Rough, Rough, Rough, Rough, Reckless]);
        Self::with(world, temper)
    }

    /// One whose faults spare the ranks, and all servers but one.
    pub fn gentle(world: &Arc<World>) -> Self {
        Self::with(world, Temper::Gentle)
    }

    fn with(world: &Arc<World>, temper: Temper) -> Self {
        tracing::info!("the faults are {temper:?}");
        let (scapegoat, phase) = (world.dice.pick(&world.servers()), CurrentPhase::new());
        Self { world: world.clone(), temper, scapegoat, phase }
    }

    /// Ends when the last fault has healed.
    pub async fn run(&self) {
        let count = self.world.dice.pick(&FAULT_COUNTS);
        join_all((0..count).map(|_| self.ambush())).await;
    }

    /// Waits for a cue and strikes, perhaps again while the cluster is recovering.
    async fn ambush(&self) {
        let World { dice, cues, .. } = &*self.world;
        let (cue, skip) = self.draw_cue();
        let Some(Some(culprit)) =
            self.phase.before(Phase::Relenting, cues.wait_for(cue, skip)).await
        else {
            return;
        };
        self.world.count(format!("struck at {cue:?}"));
        let follow_up = async |delay| {
            if self.phase.before(Phase::Relenting, self.world.sleep(delay)).await.is_some() {
                self.strike(None).await;
            }
        };
        let later = (0..dice.pick(&[0, 0, 0, 1, 1, 2])).map(|_| follow_up(dice.time(8 * SECOND)));
        tokio::join!(biased; self.strike(Some(culprit)), join_all(later));
    }

    fn draw_cue(&self) -> (Cue, u64) {
        let dice = &self.world.dice;
        match (dice.below(8), dice.pick(&Step::ALL)) {
            (0, _) => (Cue::Success, dice.skewed(2)),
            (1 | 2, _) => (Cue::Frame, dice.skewed(4000)),
            (_, step @ (Step::RankCopying | Step::ServerWriting)) => {
                (Cue::Step(step), dice.skewed(200))
            }
            (_, step @ (Step::Written | Step::Sealed | Step::Confirmed | Step::Reclaiming)) => {
                (Cue::Step(step), dice.skewed(2))
            }
            (_, step @ (Step::Opened | Step::Decided)) => (Cue::Step(step), dice.skewed(4)),
            (_, step) => (Cue::Step(step), dice.skewed(24)),
        }
    }

    async fn strike(&self, culprit: Option<Arc<Process>>) {
        let dice = &self.world.dice;
        let culprit = culprit.filter(|one| self.may_strike(one.site) && !dice.one_in(3));
        let site = culprit.as_ref().map_or_else(|| self.draw_site(), |culprit| culprit.site);
        let residents = self.world.executor.living(|other| other == site);
        let process = culprit.or_else(|| (!residents.is_empty()).then(|| dice.pick(&residents)));
        let fault = self.draw_fault(site);
        let length = match (self.temper, site) {
            (Temper::Gentle, Site::Catalog) => dice.time(SECOND),
            _ if dice.one_in(6) && self.is_expendable(site) => FOR_GOOD,
            (_, Site::Node { .. }) if dice.one_in(4) => SILENCE - dice.time(8 * SECOND),
            _ if dice.one_in(3) => Duration::from_millis(dice.within(1000..=40_000)),
            _ => dice.time(SECOND * dice.pick(&[1, 10, 100])),
        };
        let length = if fault == Fault::Blackout { length.min(40 * SECOND) } else { length };
        tracing::info!("FAULT: {fault:?} at {site}, for {length:?}");
        self.world.count(format!("fault {fault:?}"));
        self.inflict(fault, site, process, length).await;
        tracing::info!("HEALED: {fault:?} at {site}");
    }

    fn may_strike(&self, site: Site) -> bool {
        match site {
            Site::Director => false,
            _ if self.temper != Temper::Gentle => true,
            Site::Aggregator(id) => id.0 > 0,
            _ => site == self.scapegoat || site == Site::Catalog,
        }
    }

    /// Whether calls come to an end without it.
    fn is_expendable(&self, site: Site) -> bool {
        matches!(site, Site::Server(_) | Site::Aggregator(_))
    }

    fn nodes(&self) -> Vec<Site> {
        let ranks = self.world.executor.living(|site| matches!(site, Site::Node { .. }));
        ranks.iter().map(|rank| rank.site).collect()
    }

    /// Any machine at all, with each role about as likely as any other.
    fn any_site(&self) -> Site {
        let World { dice, .. } = &*self.world;
        let (servers, aggregators) = (self.world.servers(), self.world.aggregators());
        let sites = dice.pick(&[servers.clone(), servers, aggregators, self.nodes(), Vec::new()]);
        if sites.is_empty() { Site::Catalog } else { dice.pick(&sites) }
    }

    fn draw_site(&self) -> Site {
        match self.any_site() {
            site if self.may_strike(site) => site,
            Site::Server(_) => self.scapegoat,
            _ => self.draw_site(),
        }
    }

    fn draw_fault(&self, site: Site) -> Fault {
        let dice = &self.world.dice;
        match site {
            _ if self.temper != Temper::Gentle && dice.one_in(16) => Fault::Blackout,
            Site::Server(_) if self.temper != Temper::Gentle && dice.one_in(12) => {
                Fault::Epidemic(dice.pick(&OF_DISKS))
            }
            Site::Server(_) if dice.one_in(2) => Fault::Disk(dice.pick(&OF_DISKS)),
            Site::Catalog if dice.one_in(2) => Fault::Dithering,
            Site::Node { .. } if dice.one_in(10) => Fault::CutFromRole,
            _ => dice.pick(&ANYWHERE),
        }
    }

    async fn inflict(
        &self,
        fault: Fault,
        site: Site,
        process: Option<Arc<Process>>,
        length: Duration,
    ) {
        let (world, here) = (&self.world, Some(site));
        let [outward, inward] = [Condition::Cut(here, None), Condition::Cut(None, here)];
        match (fault, process, site) {
            (Fault::Kill, Some(process), _) => self.kill(&process, length).await,
            (Fault::Pause, Some(process), _) => {
                process.pause();
                self.suffer(site, Effect::Paused, &[], length).await;
                process.resume();
            }
            (Fault::PowerLoss, ..) => self.cut_power(site, length).await,
            (Fault::Blackout, ..) => {
                let sites =
                    [world.servers(), world.aggregators(), self.nodes(), vec![Site::Catalog]];
                join_all(sites.concat().into_iter().map(|site| self.cut_power(site, length))).await;
            }
            (Fault::Slow, ..) => {
                let delay = world.dice.time(3 * SECOND).min(length);
                let slow = Condition::Slow(site, delay);
                self.suffer(site, Effect::Slowed(delay), &[slow], length).await;
            }
            (Fault::Isolation, ..) => self.impair(site, &[outward, inward], length).await,
            (Fault::OneWayIsolation, ..) => {
                self.impair(site, &[world.dice.pick(&[outward, inward])], length).await;
            }
            (Fault::Cut, ..) => self.cut([site, self.any_site()], length).await,
            (Fault::CutFromRole, ..) => {
                let role = world.dice.pick(&[world.servers(), world.aggregators()]);
                join_all(role.into_iter().map(|other| self.cut([site, other], length))).await;
            }
            (Fault::Reset, ..) => {
                world.reset(site);
                self.impair(site, &[], Duration::ZERO).await;
            }
            (Fault::Dithering, ..) => self.impair(site, &[Condition::Dithering], length).await,
            (Fault::Disk(fault), _, Site::Server(id)) => self.harm_disk(fault, id, length).await,
            (Fault::Epidemic(fault), ..) => {
                let struck = world.cluster.servers.iter().filter(|_| !world.dice.one_in(4));
                join_all(struck.map(|server| self.harm_disk(fault, server.id, length))).await;
            }
            (Fault::Kill | Fault::Pause | Fault::Disk(_), ..) => {}
        }
    }

    async fn suffer(&self, site: Site, effect: Effect, conditions: &[Condition], length: Duration) {
        self.world.harms.add(site, effect, self.world.now(), length);
        self.impose(conditions, length).await;
    }

    async fn impose(&self, conditions: &[Condition], length: Duration) {
        let _imposed = self.world.impose(conditions);
        self.phase.before(Phase::Healing, self.world.sleep(length)).await;
    }

    async fn impair(&self, site: Site, conditions: &[Condition], length: Duration) {
        self.suffer(site, Effect::Impaired, conditions, length).await;
    }

    /// Cuts two sites off from each other, in one direction or both.
    async fn cut(&self, ends: [Site; 2], length: Duration) {
        let [here, there] = ends.map(Some);
        let cuts = [Condition::Cut(here, there), Condition::Cut(there, here)];
        let ways = self.world.dice.pick(&[0..1, 1..2, 0..2]);
        self.world.harms.add_cut(ends, self.world.now(), length);
        self.impose(&cuts[ways], length).await;
    }

    async fn kill(&self, process: &Process, length: Duration) {
        process.kill(Death::Killed);
        match process.site {
            site @ Site::Node { .. } => self.suffer(site, Effect::Fatal, &[], Duration::ZERO).await,
            site => self.impair(site, &[Condition::Down(site)], length).await,
        }
    }

    async fn cut_power(&self, site: Site, length: Duration) {
        self.world.switch_off(site);
        let dark = [Condition::Down(site), Condition::Cut(Some(site), None)];
        let is_node = matches!(site, Site::Node { .. });
        self.suffer(site, if is_node { Effect::Fatal } else { Effect::Impaired }, &dark, length)
            .await;
    }

    async fn harm_disk(&self, fault: DiskFault, id: ServerId, length: Duration) {
        let (World { dice, cues, .. }, site) = (&*self.world, Site::Server(id));
        let (disk, old) = (self.world.disk(id), self.world.disk(id).snapshot());
        if fault == DiskFault::Old {
            self.phase.before(Phase::Relenting, cues.wait_for(Cue::Success, dice.skewed(1))).await;
        }
        let count = dice.pick(&[1, 2, u32::MAX]);
        match fault {
            DiskFault::Wiped | DiskFault::Old if self.spend(site, Effect::Lost) => {
                disk.restore(&if fault == DiskFault::Old { old } else { Default::default() });
                return self.cut_power(site, length).await;
            }
            DiskFault::Rot if self.spend(site, Effect::Rotted) => {
                return (0..=dice.skewed(16)).for_each(|_| _ = disk.rot(dice.any()));
            }
            DiskFault::Wiped | DiskFault::Old | DiskFault::Rot => return,
            DiskFault::Hung => return self.hang(site, None, length).await,
            DiskFault::HungSyncs => return self.hang(site, Some(DiskAccess::Sync), length).await,
            DiskFault::HungReads => return self.hang(site, Some(DiskAccess::Read), length).await,
            DiskFault::FailingSyncs => disk.fail_syncs(count),
            DiskFault::FailingWrites => disk.fail_writes(count),
            DiskFault::Full => disk.limit(Some(disk.used() + dice.skewed(4096))),
        }
        let effect = if fault == DiskFault::Full { Effect::Full } else { Effect::Impaired };
        self.suffer(site, effect, &[], length).await;
        disk.fail_syncs(0);
        disk.fail_writes(0);
        disk.limit(None);
    }

    /// The contract counts a server whose disk hangs as paused.
    async fn hang(&self, site: Site, access: Option<DiskAccess>, length: Duration) {
        self.suffer(site, Effect::Paused, &[Condition::Hung(site, access)], length).await;
    }

    /// Records a loss of data, unless the temper does not run to it.
    fn spend(&self, site: Site, effect: Effect) -> bool {
        let World { harms, cluster, .. } = &*self.world;
        let mut losses = harms.losses(Duration::ZERO);
        losses.extend(harms.domain(site));
        let is_allowed = losses.len() <= cluster.parity.into() || self.temper == Temper::Reckless;
        is_allowed.then(|| harms.add(site, effect, self.world.now(), Duration::ZERO)).is_some()
    }
}
