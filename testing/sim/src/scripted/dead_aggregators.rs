//! A hundred aggregators die at the same moment of a save. Their fences must not each be a change to
//! the catalog: at full size hundreds of such changes kept defeating one another for 100 s.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Epoch;
use sheaf_net::{Host, Step};

use super::save;
use crate::Promise;
use crate::after_faults::check_after_faults;
use crate::fault_log::Effect;
use crate::pattern::File;
use crate::world::{Death, Site, Trigger, World};

pub const AGGREGATORS: u16 = 100;

pub async fn play(world: &Arc<World>, host: &Host) {
    let file = File::dense("climate", world.cluster.group_bytes() * u64::from(AGGREGATORS));
    let dead_aggregators = async {
        world.triggers.wait_for(Trigger::Step(Step::WindowFilled), 0).await;
        for aggregator in &world.cluster.aggregators {
            let site = Site::Aggregator(aggregator.id);
            let at_site = world.executor.living(|other| other == site);
            at_site.iter().for_each(|process| process.kill(Death::Killed));
            world.fault_log.add(site, Effect::Impaired, world.now(), Duration::ZERO);
        }
        world.records.swaps_asked()
    };
    let (before, ()) = tokio::join!(biased; dead_aggregators, save(world, &file, 1));
    // The tasks that are granted again may be raced, and each race that ends needs a fence then.
    // A swap that was defeated counts whatever it was for.
    let for_later_grants = world.fences.batches_after(Epoch(AGGREGATORS.into()));
    let swaps = world.records.swaps_asked() - before - for_later_grants;
    if swaps > u64::from(AGGREGATORS) / 4 {
        world.violate(Promise::Progress, format!("the catalog was asked for {swaps} swaps"));
    }
    // This catches only a runaway. A loss of batching breaks the limit above.
    if for_later_grants >= u64::from(AGGREGATORS) {
        world.violate(Promise::Progress, format!("races took {for_later_grants} swaps to fence"));
    }
    check_after_faults(world, host, &[file]).await;
}
