//! The random faults on a cluster: what goes wrong, where, when and for how long.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::ServerId;
use sheaf_net::{DiskAccess, Step};
use sheaf_server::DiskFailure;

use crate::fault_log::Effect;
use crate::phase::{CurrentPhase, FAULT_COUNTS, Phase};
use crate::times::{SECOND, SILENCE};
use crate::world::{Condition, Death, Process, Site, Trigger, World};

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
    UnreliableCatalog,
    Disk(DiskFault),
    /// A disk fault on most of the servers at once.
    ManyDisks(DiskFault),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum DiskFault {
    Wiped,
    Old,
    Rot,
    FailingSyncs,
    FailingWrites,
    /// It gives back nothing that it stores, while `stat` still answers.
    Failed,
    Full,
    Hung,
    HungSyncs,
    HungReads,
}

const ANYWHERE: [Fault; 8] = {
    use Fault::*;
    [Kill, PowerLoss, Pause, Slow, Isolation, OneWayIsolation, Cut, Reset]
};
const OF_DISKS: [DiskFault; 11] = {
    use DiskFault::*;
    [Wiped, Wiped, Old, Rot, FailingSyncs, FailingWrites, Failed, Full, Hung, HungSyncs, HungReads]
};

/// How far a simulation's faults go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Severity {
    /// Faults spare the ranks, one aggregator and all servers but one, so every call must succeed.
    Mild,
    /// Faults hit anywhere, but destroy no more than parity covers.
    WithinParity,
    Unlimited,
    /// As `Unlimited`, where faults come in bursts, last long, and mostly hit servers and aggregators.
    PilingUp,
}

pub struct FaultInjector {
    world: Arc<World>,
    severity: Severity,
    /// The only server that mild faults may hit.
    target_server: Site,
    pub phase: CurrentPhase,
}

impl FaultInjector {
    pub fn new(world: &Arc<World>) -> Self {
        use Severity::*;
        let severity = world.rng.pick(&[
            Mild,
            Mild,
            Mild,
            WithinParity,
            WithinParity,
            WithinParity,
            WithinParity,
            Unlimited,
        ]);
        Self::with(world, severity)
    }

    /// An injector whose faults spare the ranks, and all servers but one.
    pub fn mild(world: &Arc<World>) -> Self {
        Self::with(world, Severity::Mild)
    }

    /// An injector whose faults leave most jobs too few servers, in many ways at once.
    pub fn piling_up(world: &Arc<World>) -> Self {
        Self::with(world, Severity::PilingUp)
    }

    fn piles_up(&self) -> bool {
        self.severity == Severity::PilingUp
    }

    fn with(world: &Arc<World>, severity: Severity) -> Self {
        tracing::info!("the faults are {severity:?}");
        let (target_server, phase) = (world.rng.pick(&world.servers()), CurrentPhase::new());
        Self { world: world.clone(), severity, target_server, phase }
    }

    /// Ends when the last fault has healed.
    pub async fn run(&self) {
        let counts: &[_] = if self.piles_up() { &[1, 2, 3] } else { &FAULT_COUNTS };
        let count = self.world.rng.pick(counts);
        join_all((0..count).map(|_| self.inject_on_trigger())).await;
    }

    /// Waits for a trigger and injects a fault, and perhaps more while the cluster is recovering.
    async fn inject_on_trigger(&self) {
        let World { rng, triggers, .. } = &*self.world;
        let (trigger, skip) = self.draw_trigger();
        let Some(Some(triggering)) =
            self.phase.before(Phase::Ending, triggers.wait_for(trigger, skip)).await
        else {
            return;
        };
        self.world.count(format!("injected at {trigger:?}"));
        let follow_up = async |delay| {
            if self.phase.before(Phase::Ending, self.world.sleep(delay)).await.is_some() {
                self.inject(None).await;
            }
        };
        let (count, within) = match self.piles_up() {
            true => (rng.within(1..=5), rng.pick(&[1, 1, 8, 40]) * SECOND),
            false => (rng.pick(&[0, 0, 0, 1, 1, 2]), 8 * SECOND),
        };
        let later = (0..count).map(|_| follow_up(rng.time(within)));
        tokio::join!(biased; self.inject(Some(triggering)), join_all(later));
    }

    fn draw_trigger(&self) -> (Trigger, u64) {
        let rng = &self.world.rng;
        match (rng.below(8), rng.pick(&Step::ALL)) {
            (0, _) => (Trigger::Success, rng.skewed(2)),
            (1 | 2, _) => (Trigger::Frame, rng.skewed(4000)),
            (_, step @ (Step::RankCopying | Step::ServerWriting)) => {
                (Trigger::Step(step), rng.skewed(200))
            }
            (_, step @ (Step::Written | Step::Sealed | Step::Confirmed | Step::Reclaiming)) => {
                (Trigger::Step(step), rng.skewed(2))
            }
            (_, step @ (Step::Opened | Step::Decided)) => (Trigger::Step(step), rng.skewed(4)),
            (_, step) => (Trigger::Step(step), rng.skewed(24)),
        }
    }

    async fn inject(&self, triggering: Option<Arc<Process>>) {
        let rng = &self.world.rng;
        let triggering = triggering.filter(|one| self.may_hit(one.site) && !rng.one_in(3));
        let site =
            triggering.as_ref().map_or_else(|| self.draw_site(), |triggering| triggering.site);
        let at_site = self.world.executor.living(|other| other == site);
        let process = triggering.or_else(|| (!at_site.is_empty()).then(|| rng.pick(&at_site)));
        let fault = self.draw_fault(site);
        let length = match (self.severity, site) {
            (Severity::Mild, Site::Catalog) => rng.time(SECOND),
            _ if self.piles_up() && self.is_expendable(site) && rng.one_in(2) => FOR_GOOD,
            _ if rng.one_in(6) && self.is_expendable(site) => FOR_GOOD,
            (_, Site::Node { .. }) if rng.one_in(4) => SILENCE.saturating_sub(rng.time(8 * SECOND)),
            _ if rng.one_in(3) => Duration::from_millis(rng.within(1000..=40_000)),
            _ => rng.time(SECOND * rng.pick(&[1, 10, 100])),
        };
        let length = if fault == Fault::Blackout { length.min(40 * SECOND) } else { length };
        tracing::info!("FAULT: {fault:?} at {site}, for {length:?}");
        self.world.count(format!("fault {fault:?}"));
        self.apply(fault, site, process, length).await;
        tracing::info!("HEALED: {fault:?} at {site}");
    }

    fn may_hit(&self, site: Site) -> bool {
        match site {
            Site::Driver => false,
            _ if self.piles_up() => self.is_expendable(site) || self.world.rng.one_in(8),
            _ if self.severity != Severity::Mild => true,
            Site::Aggregator(id) => id.0 > 0,
            _ => site == self.target_server || site == Site::Catalog,
        }
    }

    /// Whether calls can end while `site` is away.
    fn is_expendable(&self, site: Site) -> bool {
        matches!(site, Site::Server(_) | Site::Aggregator(_))
    }

    fn nodes(&self) -> Vec<Site> {
        let ranks = self.world.executor.living(|site| matches!(site, Site::Node { .. }));
        ranks.iter().map(|rank| rank.site).collect()
    }

    /// Any machine at all, with each role about as likely as any other.
    fn any_site(&self) -> Site {
        let World { rng, .. } = &*self.world;
        let (servers, aggregators) = (self.world.servers(), self.world.aggregators());
        let sites = rng.pick(&[servers.clone(), servers, aggregators, self.nodes(), Vec::new()]);
        if sites.is_empty() { Site::Catalog } else { rng.pick(&sites) }
    }

    fn draw_site(&self) -> Site {
        match self.any_site() {
            site if self.may_hit(site) => site,
            Site::Server(_) => self.target_server,
            _ => self.draw_site(),
        }
    }

    fn draw_fault(&self, site: Site) -> Fault {
        let rng = &self.world.rng;
        match site {
            // What is slow is the hardest to judge.
            _ if self.piles_up() && rng.one_in(6) => Fault::Slow,
            _ if self.severity != Severity::Mild && rng.one_in(16) => Fault::Blackout,
            Site::Server(_) if self.severity != Severity::Mild && rng.one_in(12) => {
                Fault::ManyDisks(rng.pick(&OF_DISKS))
            }
            Site::Server(_) if rng.one_in(2) => Fault::Disk(rng.pick(&OF_DISKS)),
            Site::Catalog if rng.one_in(2) => Fault::UnreliableCatalog,
            Site::Node { .. } if rng.one_in(10) => Fault::CutFromRole,
            _ => rng.pick(&ANYWHERE),
        }
    }

    async fn apply(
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
                self.log_and_impose(site, Effect::Paused, &[], length).await;
                process.resume();
            }
            (Fault::PowerLoss, ..) => self.cut_power(site, length).await,
            (Fault::Blackout, ..) => {
                let sites =
                    [world.servers(), world.aggregators(), self.nodes(), vec![Site::Catalog]];
                join_all(sites.concat().into_iter().map(|site| self.cut_power(site, length))).await;
            }
            (Fault::Slow, ..) => {
                let delay = world.rng.time(3 * SECOND).min(length);
                let slow = Condition::Slow(site, delay);
                self.log_and_impose(site, Effect::Slowed(delay), &[slow], length).await;
            }
            (Fault::Isolation, ..) => self.impair(site, &[outward, inward], length).await,
            (Fault::OneWayIsolation, ..) => {
                self.impair(site, &[world.rng.pick(&[outward, inward])], length).await;
            }
            (Fault::Cut, ..) => self.cut([site, self.any_site()], length).await,
            (Fault::CutFromRole, ..) => {
                let role = world.rng.pick(&[world.servers(), world.aggregators()]);
                join_all(role.into_iter().map(|other| self.cut([site, other], length))).await;
            }
            (Fault::Reset, ..) => {
                world.reset(site);
                self.impair(site, &[], Duration::ZERO).await;
            }
            (Fault::UnreliableCatalog, ..) => {
                self.impair(site, &[Condition::UnreliableCatalog], length).await
            }
            (Fault::Disk(fault), _, Site::Server(id)) => {
                self.inject_disk_fault(fault, id, length).await
            }
            (Fault::ManyDisks(fault), ..) => {
                let hit = world.cluster.servers.iter().filter(|_| !world.rng.one_in(4));
                join_all(hit.map(|server| self.inject_disk_fault(fault, server.id, length))).await;
            }
            (Fault::Kill | Fault::Pause | Fault::Disk(_), ..) => {}
        }
    }

    async fn log_and_impose(
        &self,
        site: Site,
        effect: Effect,
        conditions: &[Condition],
        length: Duration,
    ) {
        self.world.fault_log.add(site, effect, self.world.now(), length);
        self.impose(conditions, length).await;
    }

    async fn impose(&self, conditions: &[Condition], length: Duration) {
        let _imposed = self.world.impose(conditions);
        self.phase.before(Phase::Healing, self.world.sleep(length)).await;
    }

    async fn impair(&self, site: Site, conditions: &[Condition], length: Duration) {
        self.log_and_impose(site, Effect::Impaired, conditions, length).await;
    }

    /// Cuts two sites off from each other, in one direction or both.
    async fn cut(&self, ends: [Site; 2], length: Duration) {
        let [here, there] = ends.map(Some);
        let cuts = [Condition::Cut(here, there), Condition::Cut(there, here)];
        let ways = self.world.rng.pick(&[0..1, 1..2, 0..2]);
        self.world.fault_log.add_cut(ends, self.world.now(), length);
        self.impose(&cuts[ways], length).await;
    }

    async fn kill(&self, process: &Process, length: Duration) {
        process.kill(Death::Killed);
        match process.site {
            site @ Site::Node { .. } => {
                self.log_and_impose(site, Effect::Fatal, &[], Duration::ZERO).await
            }
            site => self.impair(site, &[Condition::Down(site)], length).await,
        }
    }

    async fn cut_power(&self, site: Site, length: Duration) {
        self.world.switch_off(site);
        let dark = [Condition::Down(site), Condition::Cut(Some(site), None)];
        let is_node = matches!(site, Site::Node { .. });
        self.log_and_impose(
            site,
            if is_node { Effect::Fatal } else { Effect::Impaired },
            &dark,
            length,
        )
        .await;
    }

    async fn inject_disk_fault(&self, fault: DiskFault, id: ServerId, length: Duration) {
        let (World { rng, triggers, .. }, site) = (&*self.world, Site::Server(id));
        let (disk, old) = (self.world.disk(id), self.world.disk(id).snapshot());
        if fault == DiskFault::Old {
            self.phase
                .before(Phase::Ending, triggers.wait_for(Trigger::Success, rng.skewed(1)))
                .await;
        }
        let count = rng.pick(&[1, 2, u32::MAX]);
        match fault {
            DiskFault::Wiped | DiskFault::Old if self.log_loss(site, Effect::Lost) => {
                disk.restore(&if fault == DiskFault::Old { old } else { Default::default() });
                return self.cut_power(site, length).await;
            }
            DiskFault::Rot if self.log_loss(site, Effect::Rotted) => {
                (0..=rng.skewed(16)).for_each(|_| self.world.rot.strike(&self.world, id));
                return;
            }
            DiskFault::Wiped | DiskFault::Old | DiskFault::Rot => return,
            DiskFault::Failed => return self.fail_disk(id, length).await,
            DiskFault::Hung => return self.hang(site, None, length).await,
            DiskFault::HungSyncs => return self.hang(site, Some(DiskAccess::Sync), length).await,
            DiskFault::HungReads => return self.hang(site, Some(DiskAccess::Read), length).await,
            DiskFault::FailingSyncs => disk.fail_syncs(count),
            DiskFault::FailingWrites => disk.fail_writes(count),
            DiskFault::Full => disk.limit(Some(disk.used() + rng.skewed(4096))),
        }
        let effect = if fault == DiskFault::Full { Effect::Full } else { Effect::Impaired };
        self.log_and_impose(site, effect, &[], length).await;
        disk.fail_syncs(0);
        disk.fail_writes(0);
        disk.limit(None);
    }

    /// The disk keeps what it has, so this excuses no loss.
    async fn fail_disk(&self, id: ServerId, length: Duration) {
        use DiskFailure::{Dead, Unreadable, WrongBytes};
        let world = &self.world;
        world.disk(id).fail(Some(world.rng.pick(&[Dead, Dead, Unreadable, WrongBytes])));
        world.fault_log.note_disk_failed(id, world.now());
        self.impair(Site::Server(id), &[], length).await;
        world.fault_log.note_disk_works(id);
        world.disk(id).fail(None);
    }

    /// Promise 7 counts a server whose disk hangs as paused.
    async fn hang(&self, site: Site, access: Option<DiskAccess>, length: Duration) {
        self.log_and_impose(site, Effect::Paused, &[Condition::Hung(site, access)], length).await;
    }

    /// Records a loss of data and returns true, unless the severity allows no further loss.
    fn log_loss(&self, site: Site, effect: Effect) -> bool {
        let World { fault_log, cluster, .. } = &*self.world;
        let mut losses = fault_log.losses();
        losses.extend(fault_log.domain(site));
        let is_allowed =
            losses.len() <= cluster.parity.into() || self.severity == Severity::Unlimited;
        is_allowed.then(|| fault_log.add(site, effect, self.world.now(), Duration::ZERO)).is_some()
    }
}
