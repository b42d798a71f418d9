//! A folder fails under a save for just less than a silence, answers until the save has written its data,
//! and fails as long again. Neither spell allows a refusal, so the save must outlast both.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{Checkpoint, Status};
use sheaf_net::Step;

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{SECOND, SILENCE};
use crate::world::{Caching, ClientFault, Condition, Site, Trigger, World};

const BREAK: Duration = Duration::from_secs(2);

pub async fn play(world: &Arc<World>) {
    let rng = &world.rng;
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    let verb = Verb::Save { number: Checkpoint(1), inherit: false };
    let start = |lane| {
        let plan = Plan::whole(rng, &file, verb, file.limit);
        Job::start(world, lane, Script::Fixed(vec![plan]))
    };
    let job = start(0);
    let fail = async |fault| {
        let length = SILENCE.saturating_sub(SECOND + rng.time(2 * SECOND));
        world.fault_log.add(Site::Catalog, Effect::Failing, world.now(), length);
        let _failing = world.impose(&[Condition::FileSystem(None, fault)]);
        world.sleep(length).await;
    };
    fail(ClientFault::FailingData).await;
    let sealed = world.triggers.wait_for(Trigger::Step(Step::Sealed), 0);
    let saver = sealed.await.expect("the save goes on");
    world.fault_log.add(saver.site, Effect::Paused, world.now(), BREAK);
    saver.pause();
    // A rival wins, since a save that may have committed can wait for the folder in any case.
    let rival = start(1);
    tokio::join!(biased; rival.ended(), world.sleep(BREAK));
    saver.resume();
    fail(ClientFault::Failing(1)).await;
    job.ended().await;
}

/// The break lasts only until a save that has lost to a rival records that. It has written in that time, so
/// it must know that the second spell is another outage, and wait for its end.
pub async fn miss_break(world: &Arc<World>) {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    let verb = Verb::Save { number: Checkpoint(1), inherit: false };
    let start = |lane| {
        let plan = Plan::whole(&world.rng, &file, verb, file.limit);
        Job::start(world, lane, Script::Fixed(vec![plan]))
    };
    let fail = async |length| {
        world.fault_log.add(Site::Catalog, Effect::Failing, world.now(), length);
        let _failing = world.impose(&[Condition::FileSystem(None, ClientFault::Failing(1))]);
        world.sleep(length).await;
    };
    let job = start(0);
    // It has no directory yet, which the rival would take away.
    let opened = world.triggers.wait_for(Trigger::Step(Step::Opened), 0);
    let saver = opened.await.expect("nothing has failed");
    world.fault_log.add(saver.site, Effect::Paused, world.now(), BREAK);
    saver.pause();
    start(1).ended().await;
    saver.resume();
    // The lease is renewed at 16 s and at 20 s.
    fail(17 * SECOND).await;
    let records_conflict = async {
        world.triggers.wait_for(Trigger::Step(Step::TurnTaken), 0).await;
        world.triggers.wait_for(Trigger::Step(Step::Proposed), 0).await;
    };
    tokio::select! {
        biased;
        () = job.has_returned() => return,
        () = records_conflict => fail(19 * SECOND).await,
    }
    world.count("second spells");
    job.ended().await;
    if job.statuses() != [Some(Err(Status::Conflict))] {
        world.violate(Promise::Progress, format!("the save came to {:?}", job.statuses()));
    }
}
