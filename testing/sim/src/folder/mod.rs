//! Jobs, drafts and commands on a shared folder, under faults. No other process runs.

mod after_faults;
mod faults;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use sheaf_coordinator::StoreClient;
use sheaf_core::folder::{FolderOptions, Format};
use sheaf_core::{Cluster, SheafError, Status};
use sheaf_net::{Host, Step};

use self::after_faults::check_after_faults;
use self::faults::FaultInjector;
use crate::Promise;
use crate::fault_log::{Effect, Span};
use crate::lanes::{LANES, run_drafts, run_lane};
use crate::pattern::File;
use crate::phase::Phase;
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Caching, Death, LONGEST_DELAY, Process, Site, Trigger, World};

/// The lanes of `sheaf rm` and of `sheaf ls`.
const REMOVER: usize = 7;
const LISTER: usize = 8;

/// The settings of jobs that save to a folder in `format`.
pub fn draw_cluster(rng: &SharedRng, format: Format) -> Cluster {
    let keep = rng.within(1..=3) as u32;
    let folder = Some(FolderOptions { format, keep: NonZero::new(keep) });
    Cluster { keep, folder, stripe: 64 << rng.below(5), ..Cluster::default() }
}

pub async fn drive(world: Arc<World>, host: Host) {
    let (rng, options) = (&world.rng, world.cluster.folder);
    start_folder(&world);
    let names = rng.pick(&[&["climate"][..], &["sea/ice"], &["climate", "sea/ice"]]);
    let files: Vec<_> = names.iter().map(|it| File::draw(rng, it, world.cluster.stripe)).collect();
    if options.is_some_and(|options| options.format == Format::Flat) {
        names.iter().for_each(|name| world.folder.flat_files.watch(name));
    }
    if host.timeout(FOR_EVER, run_round(&world, &host, &files)).await.is_none() {
        return world.report_hang();
    }
    // Wait until the last delayed call has reached the server, and the last cached answer has
    // expired.
    world.sleep(3 * LONGEST_DELAY + world.folder.caching().lifetime).await;
    check_after_faults(&world, &host, &files).await;
}

/// Draws how clients cache, and whose clock is wrong.
fn start_folder(world: &Arc<World>) {
    let rng = &world.rng;
    let lifetime = SECOND * rng.pick(&[0, 0, 1, 3, 30, 60]);
    let caching = Caching { lifetime, ignores_refusals: lifetime <= 3 * SECOND && rng.one_in(2) };
    let skew = rng.pick(&[0, 0, 700, 86_400, 1_000_000_000]) * rng.pick(&[-1, 1]);
    let lane = rng.pick(&[0, 1, REMOVER]);
    tracing::info!(
        "{:?} with {caching:?}; lane {lane}'s clock is off by {skew} s",
        world.cluster.folder
    );
    world.folder.skews.lock().insert(lane, skew);
    world.start_folder(caching);
    if !lifetime.is_zero() {
        // A client that ignores refusals waits for its cache after each race that it loses.
        world.fault_log.add_queue(lifetime * if caching.ignores_refusals { 40 } else { 2 });
        world.fault_log.add(Site::Catalog, Effect::Stale, Duration::ZERO, FOR_EVER);
    }
}

async fn run_round(world: &Arc<World>, host: &Host, files: &[File]) {
    let (rng, injector) = (&world.rng, FaultInjector::new(world));
    let run = async |lane| {
        for _ in 0..rng.pick(&[1, 1, 2]) {
            match rng.one_in(4) {
                true => run_drafts(world, lane, files).await,
                false => run_lane(world, lane, files).await,
            }
        }
    };
    let work = async {
        let lanes = join_all((0..rng.pick(&[1, 2, 2, LANES])).map(run));
        tokio::join!(biased; lanes, remove_files(world, host, files), list_files(world));
        injector.phase.enter(Phase::Healing);
    };
    tokio::join!(biased; injector.run(), work);
}

/// Runs a command on a node of its own. Returns `None` if its process dies.
async fn command<F: Future<Output = Result<(), SheafError>> + Send + 'static>(
    world: &Arc<World>,
    lane: usize,
    work: impl FnOnce(StoreClient) -> F,
) -> Option<Result<(), Status>> {
    let (site, began, (sender, result)) =
        (Site::Node { lane, node: 0 }, world.now(), oneshot::channel());
    world.launch(format!("command@{site}"), site, |host| {
        let work = work(StoreClient::new(&host, world.cluster.clone(), world.ledger(&host)));
        async move { _ = sender.send(work.await) }
    });
    let result = result.await.ok()?;
    tracing::info!("the command of lane {lane} gives {result:?}");
    let span = Span { lane, job_began: began, call_began: began, is_join: false };
    if let Err(error) = &result
        && error.status != Status::NotCommitted
        && !world.fault_log.excuse_command(error.status, span)
    {
        world.violate(Promise::Progress, format!("a command failed: {error:?}"));
    }
    Some(result.map_err(|error| error.status))
}

/// Sometimes removes files while the jobs run.
async fn remove_files(world: &Arc<World>, host: &Host, files: &[File]) {
    let World { rng, triggers, folder, history, .. } = &**world;
    for _ in 0..rng.pick(&[0, 0, 0, 0, 1, 1, 3]) {
        let trigger = rng.pick(&[Trigger::Success, Trigger::Step(Step::Publishing)]);
        let saver =
            host.timeout(5 * SECOND, triggers.wait_for(trigger, rng.skewed(2))).await.flatten();
        let file = rng.pick(files);
        let removal = async {
            let name = file.key();
            host.sleep(rng.time(SECOND)).await;
            folder.flat_files.removal_begins(&file.name);
            let remove = |client: StoreClient| async move { client.remove(&name).await };
            let result = command(world, REMOVER, remove).await;
            if matches!(result, Some(Ok(()) | Err(Status::NotCommitted))) {
                folder.flat_files.removal_is_over(&file.name, history.last_removal(&file.name));
            }
        };
        tokio::join!(biased; removal, interrupt_removal(world, host, saver));
    }
}

/// Sometimes pauses `saver` while a removal runs, and kills the removal part of the way through.
async fn interrupt_removal(world: &World, host: &Host, saver: Option<Arc<Process>>) {
    let Some(saver) = saver.filter(|_| world.rng.one_in(2)) else { return };
    world.fault_log.add(saver.site, Effect::Paused, world.now(), 3 * SECOND);
    saver.pause();
    let kill = async {
        world.triggers.wait_for(Trigger::Step(Step::EntryLinked), 0).await;
        world.triggers.wait_for(Trigger::FileCall, world.rng.within(0..=8)).await;
        let removers = world.executor.living(|site| site == Site::Node { lane: REMOVER, node: 0 });
        removers.iter().for_each(|process| process.kill(Death::Killed));
    };
    host.timeout(3 * SECOND, kill).await;
    saver.resume();
}

/// Each listing adds an entry to the log, so that it is compacted while others are held up.
async fn list_files(world: &Arc<World>) {
    let rng = &world.rng;
    for _ in 0..rng.pick(&[0, 0, 1, 2, 3]) {
        world.sleep(rng.time(10 * SECOND)).await;
        let (times, inside) = (rng.within(20..=100), world.clone());
        let list = |client: StoreClient| async move {
            for _ in 0..times {
                client.files().await?;
                inside.sleep(inside.rng.time(SECOND / 10)).await;
            }
            Ok(())
        };
        command(world, LISTER, list).await;
    }
}
