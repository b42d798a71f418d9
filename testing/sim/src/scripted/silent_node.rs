//! One node is cut off from the aggregators for most of the time that a rank may be silent. They must
//! save the other nodes' bytes meanwhile, so that only its own are left when it is back.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Cluster;
use sheaf_net::{Host, Step};

use super::{in_blocks, next_seal, run};
use crate::Promise;
use crate::pattern::File;
use crate::rng::SharedRng;
use crate::world::{Condition, Site, Trigger, World, plain_cluster};

const NODES: u64 = 8;
/// With these, a save without a fault writes for eight seconds, or one for each node.
const STRIPES: u64 = 1024;
const FOR_A_STRIPE: Duration = Duration::from_millis(64);
const CUT: Duration = Duration::from_secs(18);
/// One second for the node's own bytes, two for an aggregator's longest back-off, and one to spare.
const AFTER_THE_CUT: Duration = Duration::from_secs(4);

pub fn cluster(rng: &SharedRng) -> Cluster {
    plain_cluster(10, rng.within(1..=3) as u16, 1, 2048)
}

pub async fn play(world: &Arc<World>, host: &Host) {
    world.set_latency(Duration::from_micros(100));
    world.servers().into_iter().for_each(|site| world.throttle(site, FOR_A_STRIPE));
    let file = File::dense("climate", STRIPES * world.cluster.stripe);
    let node = Site::Node { lane: 0, node: world.rng.within(1..=NODES - 1) as usize };
    let cut = async {
        world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
        let cut_from = |aggregator| {
            world.fault_log.add_cut([node, aggregator], world.now(), CUT);
            world.conditions.impose(Condition::Cut(Some(node), Some(aggregator)))
        };
        let _cuts: Vec<_> = world.aggregators().into_iter().map(cut_from).collect();
        host.sleep(CUT).await;
        world.now()
    };
    let save = async {
        run(world, in_blocks(world, &file, 2 * NODES)).await;
        world.now()
    };
    let (healed, sealed, ended) = tokio::join!(biased; cut, next_seal(world), save);
    let took = sealed.saturating_sub(healed);
    tracing::info!("TIMED: {took:.2?} after the cut");
    if took > AFTER_THE_CUT {
        world.violate(Promise::Progress, format!("the save was synced {took:?} after the cut"));
    }
    let reading = ended.saturating_sub(sealed);
    if took + reading > AFTER_THE_CUT {
        world.violate(Promise::Progress, format!("the save ended {reading:?} after its syncs"));
    }
}
