//! A job's coordinator is cut off from the catalog for longer than its lease. The job must wait.

use std::sync::Arc;
use std::time::Duration;

use sheaf_net::Step;

use super::in_blocks;
use crate::Promise;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::world::{Condition, Site, Trigger, World};

const CUT: Duration = Duration::from_secs(100);

pub async fn play(world: &Arc<World>) {
    let (rng, root) = (&world.rng, Site::Node { lane: 0, node: 0 });
    // Only a job's own nodes can help if the servers are out of reach too, or if there are none.
    let (case, nodes, step, also_from) = match rng.below(3) {
        0 => ("one node", 1, rng.pick(&[Step::Opened, Step::Confirmed]), Vec::new()),
        1 => ("several nodes", 3, rng.pick(&[Step::Opened, Step::Written]), Vec::new()),
        _ => ("no servers either", rng.within(2..=4), Step::Confirmed, world.servers()),
    };
    world.count(case);
    let file = File::dense("climate", 4 * nodes * world.cluster.stripe);
    let job = Job::start(world, 0, Script::Fixed(vec![in_blocks(world, &file, 2 * nodes)]));
    world.triggers.wait_for(Trigger::Step(step), 0).await;
    let cut_from = |other| {
        world.fault_log.add_cut([root, other], world.now(), CUT);
        world.conditions.impose(Condition::Cut(Some(root), Some(other)))
    };
    let cuts: Vec<_> = also_from.into_iter().chain([Site::Catalog]).map(cut_from).collect();
    world.sleep(CUT).await;
    drop(cuts);
    job.ended().await;
    if job.statuses() != [Some(Ok(()))] {
        world.violate(Promise::Progress, format!("the save came to {:?}", job.statuses()));
    }
}
