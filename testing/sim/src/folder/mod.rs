//! Jobs, drafts, commands and people on a shared folder, under faults. No other process runs.
//!
//! A simulation has one round of jobs or several. Between two rounds no job runs, and people do to the
//! folder what they may do then.

mod after_faults;
pub mod closed_after_commit;
mod commands;
pub mod distant;
pub mod expiring_goal;
pub mod failing_twice;
mod faults;
pub mod flat_user;
pub mod late_expiry;
pub mod late_going_back;
pub mod late_restart;
mod onlookers;
mod people;
pub mod privacy;
mod removals;
pub mod rivals;
pub mod rotten_restart;
pub mod short_outages;
pub mod stuck_target;
pub mod surroundings;
pub mod troubled_closes;
pub mod unrecorded;

use std::num::NonZero;
use std::sync::Arc;

use futures::future::join_all;
use sheaf_core::Cluster;
use sheaf_core::folder::{FolderOptions, Format};
use sheaf_net::Host;

use self::after_faults::check_after_faults;
pub use self::after_faults::check_kept_at_outcome;
pub use self::faults::FaultInjector;
pub use self::people::tidy;
use crate::fault_log::Effect;
use crate::lanes::{LANES, run_drafts, run_lane};
use crate::pattern::File;
use crate::phase::Phase;
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Caching, LONGEST_DELAY, Site, World};

/// The lanes of the jobs that follow a `sheaf rm`, of that command, and of those that only look.
const SUCCESSOR: usize = 6;
const REMOVER: usize = 7;
const ONLOOKER: usize = 8;

/// The settings of jobs that save to a folder in `format`.
pub fn draw_cluster(rng: &SharedRng, format: Format) -> Cluster {
    cluster_that_keeps(rng, format, rng.within(1..=3) as u32)
}

pub fn cluster_that_keeps(rng: &SharedRng, format: Format, keep: u32) -> Cluster {
    let options = FolderOptions { format, keep: NonZero::new(keep), ..FolderOptions::default() };
    Cluster { keep, stripe: 64 << rng.below(5), ..Cluster::of_folder(options) }
}

pub async fn drive(world: Arc<World>, host: Host) {
    let rng = &world.rng;
    start_folder(&world);
    let files = draw_files(&world);
    let rounds = rng.pick(&[1, 1, 2, 2, 3]);
    for round in 1..=rounds {
        let is_closed = round > 1 && rng.one_in(8);
        let closed = is_closed.then(|| {
            world.count("rounds in a closed folder");
            world.fault_log.add(Site::Catalog, Effect::Unwritable, world.now(), FOR_EVER);
            world.close_folder()
        });
        if host.timeout(FOR_EVER, run_round(&world, &host, &files)).await.is_none() {
            return world.report_hang();
        }
        drop(closed);
        if rng.one_in(16) {
            // The last calls of the dead have yet to land.
            people::delete_own_dir(&world);
        }
        // Wait until the last delayed call has reached the server.
        world.sleep(3 * LONGEST_DELAY).await;
        world.fault_log.forget();
        if round < rounds || rng.one_in(4) {
            people::between_jobs(&world, &files);
        }
        if round == 1 && rounds > 1 && rng.one_in(4) {
            world.count("starts from another folder");
            world.start_from_here();
        }
    }
    if let Some(lustre) = world.folder.lustre.get() {
        lustre.heal();
    }
    check_after_faults(&world, &host, &files).await;
}

fn draw_files(world: &World) -> Vec<File> {
    let rng = &world.rng;
    let is_flat = world.cluster.folder.is_some_and(|options| options.format == Format::Flat);
    let draw = |name: &&str| {
        let mut file = File::draw(rng, name, world.file_unit());
        world.watch_file(name);
        if is_flat {
            file.has_arrays = rng.one_in(3);
            world.folder.flat_files.watch(&file);
        }
        file
    };
    rng.pick(&[&["climate"][..], &["sea/ice"], &["climate", "sea/ice"]]).iter().map(draw).collect()
}

/// Draws how clients cache, and whose clock is wrong.
pub fn start_folder(world: &Arc<World>) {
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
    *world.folder.evictions.lock() = rng.pick(&[0, 1, 2]);
    // A file system that has the call is local, and so has no cache that could be stale.
    *world.folder.has_exchange.lock() = lifetime.is_zero();
    world.start_folder(caching);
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
        let removals = removals::remove_files(world, host, files);
        let onlookers = onlookers::look_on(world, files);
        tokio::join!(biased; lanes, removals, onlookers, people::meddle(world, host, files));
        injector.phase.enter(Phase::Healing);
    };
    tokio::join!(biased; injector.run(), work);
}
