//! A large job leaves as soon as its last save has returned, and the expiry that follows that save is slow.
//! The job must still end with only as many checkpoints as it keeps.

use std::sync::Arc;

use sheaf_core::{ByteRange, Checkpoint, timeouts};
use sheaf_net::{Host, Step};

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Caching, ClientFault, Condition, Site, Trigger, World};

const RANKS: u64 = 48;

pub async fn play(world: &Arc<World>, host: &Host) {
    world.start_folder(Caching::default());
    let share = 64 * world.cluster.stripe;
    let file = File::dense("climate", RANKS * share);
    world.watch_file(&file.name);
    let save = |number| {
        let verb = Verb::Save { number: Checkpoint(number), inherit: false };
        let layout = (0..RANKS).map(|rank| vec![ByteRange::at(rank * share, share)]).collect();
        Plan { layout, ..Plan::whole(&world.rng, &file, verb, file.limit) }
    };
    let last = u64::from(world.cluster.keep) + 1;
    let job = Job::start(world, 0, Script::Fixed((1..=last).map(save).collect()));
    let slow_down = async {
        world.triggers.wait_for(Trigger::Step(Step::Expiring), 0).await;
        let length = timeouts::LEAVE + SECOND;
        world.fault_log.add(Site::Catalog, Effect::Waiting, world.now(), length);
        let _hung = world.impose(&[Condition::FileSystem(None, ClientFault::Hung)]);
        world.sleep(length).await;
    };
    if host.timeout(FOR_EVER, futures::future::join(job.ended(), slow_down)).await.is_none() {
        return world.report_hang();
    }
    let kept = Vec::from_iter(world.history.kept(&file.name).iter().map(|image| image.number.0));
    if kept != Vec::from_iter(2..=last) {
        world.violate(Promise::Progress, format!("the job has left checkpoints {kept:?}"));
    }
}
