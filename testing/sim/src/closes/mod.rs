//! Promise 12: one job after another opens a file several times at once, and some are killed.
//!
//! A job has one *round* of opens or two. Most simulations are *calm*: jobs are killed whole, and
//! only such faults happen as may fail no close. The others have all manner of faults. When those have
//! healed, the last job opens the file again under its old name, and must succeed.

pub mod dead_jobs;
mod handle;
mod record;
mod removals;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::RunId;
use sheaf_core::records::KeptCheckpoint;
use sheaf_net::{Host, Watched};

use self::handle::{Handle, Role};
use self::record::{Record, check_newest, kept};
use crate::phase::{CurrentPhase, Phase};
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Death, LONGEST_DELAY, Mishap, Site, Trigger, World};
use crate::{Promise, faults, folder};

/// What may go wrong in a round.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Weather {
    Calm,
    CalmAfterAKill,
    Faulty,
}

/// What the opens of one round share.
struct Round {
    world: Arc<World>,
    record: Arc<Record>,
    job: RunId,
    /// Tells it from all other rounds.
    number: u64,
    began: Duration,
    /// The earliest that its draft can have begun. An earlier round may have left it.
    draft_began: Duration,
    /// Whether every call must succeed, unless a dead job's close may yet land.
    is_calm: bool,
    /// Whether its draft may have a killed member. That excuses `PeerLost`, and nothing else.
    follows_a_kill: bool,
    /// Whether its opens may go on, or must wait for each other.
    may_write: Watched<bool>,
    /// Whether a mishap has hit the sync of a write. That may have dropped its bytes, which the rank
    /// no longer has, so the draft must fail.
    has_lost_a_write: AtomicBool,
    /// Whether a close was in progress as that ended the draft.
    has_close_of_ended_draft: AtomicBool,
}

/// If it `has_removals`, the simulation is calm, and a person runs `sheaf rm` under the jobs.
pub async fn play(world: &Arc<World>, host: &Host, has_removals: bool) {
    // The model of the other scenarios knows only drafts that have one member.
    world.history.ignore_catalog(true);
    let rng = &world.rng;
    let record = Arc::new(Record::default());
    let is_calm = has_removals || !rng.one_in(3);
    let last_job = RunId(rng.any());
    let run_each_job = async |phase: &CurrentPhase| {
        for _ in 0..rng.within(1..=3) {
            let job = RunId(rng.any());
            tokio::select! {
                biased;
                () = run_job(world, host, &record, job, is_calm) => {}
                () = time_to_kill(world) => world.count("killed jobs"),
            }
            kill_job(world);
            if rng.one_in(4) {
                world.sleep(2 * LONGEST_DELAY).await;
            }
        }
        run_job(world, host, &record, last_job, is_calm).await;
        kill_job(world);
        phase.enter(Phase::Healing);
    };
    let run_jobs = async |phase: &CurrentPhase| {
        let removals = async {
            if has_removals {
                removals::run(world, host, &record, phase).await;
            }
        };
        tokio::join!(biased; run_each_job(phase), removals);
    };
    match (world.cluster.folder, is_calm) {
        (None, _) => {
            let draw =
                if is_calm { faults::FaultInjector::mild } else { faults::FaultInjector::new };
            let injector = draw(world);
            tokio::join!(biased; injector.run(), run_jobs(&injector.phase));
        }
        (Some(_), true) => {
            let phase = CurrentPhase::new();
            let mishaps = phase.before(Phase::Healing, cause_mishaps(world, &record));
            tokio::join!(biased; mishaps, folder::tidy(world, host), run_jobs(&phase));
        }
        (Some(_), false) => {
            let injector = folder::FaultInjector::new(world);
            tokio::join!(biased; injector.run(), folder::tidy(world, host), run_jobs(&injector.phase));
        }
    }
    if world.fault_log.exceeds_parity() {
        return;
    }
    // By then every late call has landed, and the leases of the dead have lapsed.
    world.sleep(3 * LONGEST_DELAY).await;
    record.end_doubt();
    // No job outlives a loss of power everywhere.
    let job = if world.folder.has_lost_power() { RunId(rng.any()) } else { last_job };
    if world.cluster.folder.is_some() && !record.is_certain_of(job, world.now()) {
        // Its draft may have a killed member, which cannot vouch for it. One close must then fail.
        run_round(world, host, &record, job, &[Role::Writer], Weather::CalmAfterAKill).await;
    }
    run_round(world, host, &record, job, &[Role::Writer, Role::Writer], Weather::Calm).await;
    if let Err(error) = check_newest(world, host, &record).await {
        world.violate(Promise::CloseCommits, format!("in the end the file gives {error:?}"));
    }
}

/// What the jobs do most often.
fn smallest_step(world: &World) -> Trigger {
    if world.cluster.folder.is_some() { Trigger::FileCall } else { Trigger::Frame }
}

async fn time_to_kill(world: &World) {
    let rng = &world.rng;
    let skip = if rng.one_in(4) { u64::MAX - 1 } else { rng.within(0..=1500) };
    world.triggers.wait_for(smallest_step(world), skip).await;
}

fn kill_job(world: &World) {
    let processes = world.executor.living(|site| matches!(site, Site::Node { .. }));
    processes.iter().for_each(|process| process.kill(Death::Killed));
}

async fn cause_mishaps(world: &World, record: &Record) {
    let rng = &world.rng;
    for _ in 0..rng.pick(&[0, 4, 30]) {
        world.triggers.wait_for(Trigger::FileCall, rng.within(0..=300)).await;
        let mishap = rng.pick(&[Mishap::Stale, Mishap::DoneAndStale, Mishap::SentTwice]);
        tracing::info!("FAULT: {mishap:?}");
        world.count(format!("mishap {mishap:?}"));
        record.note_mishap();
        *world.folder.mishap.lock() = Some(mishap);
    }
}

async fn run_job(world: &Arc<World>, host: &Host, record: &Arc<Record>, job: RunId, is_calm: bool) {
    let rng = &world.rng;
    let rounds = rng.within(1..=2);
    for round in 1..=rounds {
        let mut roles = vec![Role::Writer; 1 + rng.below(4)];
        if round == rounds && rng.one_in(3) {
            roles.insert(0, Role::NeverCloses);
        }
        if rng.one_in(2) {
            roles.push(Role::Reader);
        }
        let weather = if is_calm { Weather::Calm } else { Weather::Faulty };
        run_round(world, host, record, job, &roles, weather).await;
    }
}

async fn run_round(
    world: &Arc<World>,
    host: &Host,
    record: &Arc<Record>,
    job: RunId,
    roles: &[Role],
    weather: Weather,
) {
    let is_calm = weather != Weather::Faulty;
    let rng = &world.rng;
    // Otherwise a whole draft may begin and end between two opens.
    let all_overlap = !rng.one_in(3);
    let was_certain = record.is_certain_of(job, world.now());
    let round = Arc::new(Round {
        world: world.clone(),
        record: record.clone(),
        job,
        number: rng.any(),
        began: world.now(),
        draft_began: if was_certain { world.now() } else { Duration::ZERO },
        is_calm,
        follows_a_kill: weather == Weather::CalmAfterAKill,
        may_write: Watched::default(),
        has_lost_a_write: AtomicBool::new(false),
        has_close_of_ended_draft: AtomicBool::new(false),
    });
    round.may_write.update(|may_write| *may_write = !all_overlap);
    let before = kept(world, host);
    let start = |(node, role): (usize, &Role)| {
        let delay = if all_overlap { SECOND / 100 } else { SECOND * rng.pick(&[1, 4]) / 4 };
        Handle::start(&round, node, *role, rng.time(delay))
    };
    let mut handles = Vec::from_iter(roles.iter().enumerate().map(start));
    join_all(handles.iter_mut().map(Handle::has_opened)).await;
    round.may_write.update(|may_write| *may_write = true);
    let endings = join_all(handles.into_iter().map(Handle::has_succeeded)).await;
    if endings.contains(&false) || roles.contains(&Role::NeverCloses) {
        record.note_unfinished(job);
    }
    if all_overlap && was_certain && !endings.contains(&false) && !round.may_meet_removal() {
        let may_be_untidy = world.cluster.folder.is_some() && !(is_calm && record.is_tidy());
        check_keep(world, &before, &kept(world, host), may_be_untidy);
    }
}

/// Judges what is kept `after` a round whose opens all overlapped. If a job has died or met an error,
/// the folder `may_be_untidy`: it may keep more than it must.
fn check_keep(
    world: &World,
    before: &[KeptCheckpoint],
    after: &[KeptCheckpoint],
    may_be_untidy: bool,
) {
    let numbers = |kept: &[KeptCheckpoint]| Vec::from_iter(kept.iter().map(|it| it.number.0));
    let is_replaced = |old: &KeptCheckpoint| {
        before.iter().any(|new| (new.first_number()..new.number).contains(&old.number))
    };
    let counted = before.iter().rev().filter(|old| !is_replaced(old));
    let due = Vec::from_iter(counted.take(world.cluster.keep as usize - 1));
    let is_kept = |old: &&KeptCheckpoint| after.iter().any(|it| it.attempt == old.attempt);
    if !due.iter().all(is_kept) || (!may_be_untidy && after.len() != due.len() + 1) {
        let change = format!("{:?} has become {:?}", numbers(before), numbers(after));
        world.violate(Promise::ClosesCountOnce, change);
    }
    if !due.is_empty() && after.last().is_some_and(|newest| newest.replaces > 0) {
        world.count("closes counted once");
    }
}

impl Round {
    fn may_meet_removal(&self) -> bool {
        self.record.has_removal_since(self.draft_began)
    }

    /// For how long a close that was cut short may yet commit.
    fn doubt(&self) -> Duration {
        if self.is_calm { LONGEST_DELAY + 10 * SECOND } else { FOR_EVER }
    }
}
