//! The file system fails every call for minutes, so that no outcome can be recorded. Calls must be
//! refused in time, and the ranks must agree although one of them is lost as the refusal spreads.

use std::sync::Arc;

use sheaf_net::Host;

use super::after_faults::check_after_faults;
use super::{FaultInjector, draw_files, start_folder};
use crate::lanes::{run_drafts, run_lane};
use crate::phase::Phase;
use crate::times::FOR_EVER;
use crate::world::{LONGEST_DELAY, World};

pub async fn play(world: &Arc<World>, host: &Host) {
    start_folder(world);
    let files = draw_files(world);
    let injector = FaultInjector::new(world);
    let work = async {
        match world.rng.one_in(4) {
            true => run_drafts(world, 0, &files).await,
            false => run_lane(world, 0, &files).await,
        }
        injector.phase.enter(Phase::Healing);
    };
    let round = async { tokio::join!(biased; injector.fail_for_long(host), work) };
    if host.timeout(FOR_EVER, round).await.is_none() {
        return world.report_hang();
    }
    // Wait until the last delayed call has reached the server.
    world.sleep(3 * LONGEST_DELAY).await;
    world.fault_log.forget();
    check_after_faults(world, host, &files).await;
}
