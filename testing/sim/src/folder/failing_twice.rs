//! A folder fails under a save for just less than a silence, answers until the save has written its data,
//! and fails as long again. Neither spell allows a refusal, so the save must outlast both.

use std::sync::Arc;

use sheaf_core::Checkpoint;
use sheaf_net::Step;

use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{SECOND, SILENCE};
use crate::world::{Caching, ClientFault, Condition, Site, Trigger, World};

pub async fn play(world: &Arc<World>) {
    let rng = &world.rng;
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    let verb = Verb::Save { number: Checkpoint(1), inherit: false };
    let plan = Plan::whole(rng, &file, verb, file.limit);
    let job = Job::start(world, 0, Script::Fixed(vec![plan]));
    let fail = async |fault| {
        let length = SILENCE - SECOND - rng.time(2 * SECOND);
        world.fault_log.add(Site::Catalog, Effect::Failing, world.now(), length);
        let _failing = world.impose(&[Condition::FileSystem(None, fault)]);
        world.sleep(length).await;
    };
    fail(ClientFault::FailingData).await;
    let healed = world.now();
    world.triggers.wait_for(Trigger::Step(Step::Sealed), 0).await;
    if world.now() > healed + SECOND {
        world.count("spells more than a second apart");
    }
    fail(ClientFault::Failing(1)).await;
    job.ended().await;
}
