//! A server is retired while a save or a close stands still between its confirmations and its commit.
//! That excuses no error, and the checkpoint must have nothing on that server.

use std::collections::BTreeSet;
use std::sync::Arc;

use sheaf_coordinator::OpenFlags;
use sheaf_core::ServerId;
use sheaf_core::roster::Roster;
use sheaf_net::{Host, Step};
use sheaf_store::{Reader, SegmentReader, Servers};

use super::bearable::stop_catalog;
use super::{load, save};
use crate::Promise;
use crate::owner::{Ending, Owner};
use crate::pattern::File;
use crate::times::SECOND;
use crate::world::{Trigger, World};

const RETIRED: ServerId = ServerId(0);

/// If the commit `is_in_doubt`, it has been sent to a catalog that lost power before it applied it.
pub async fn play(world: &Arc<World>, host: &Host, file: &File, is_in_doubt: bool) {
    let retire = retire_before_commit(world, host, is_in_doubt);
    if world.rng.one_in(2) {
        tokio::join!(biased; retire, save(world, file, 1));
        world.count("saves");
    } else {
        let opening = OpenFlags { create: true, ..OpenFlags::default() };
        let owner =
            Owner::begin(world, 0, file.clone(), opening).await.expect("nothing has failed");
        save(world, &owner.draft, 2).await;
        tokio::join!(biased; retire, owner.end(Ending::Commit));
        world.count("closes");
    }
    if world.history.kept(&file.name).is_empty() {
        world.violate(Promise::Progress, "nothing was committed");
    }
    let reader = Reader::new(&Servers::new(host, &world.cluster, 0, 1), BTreeSet::new());
    for kept in world.snapshot(host).files.into_values().flat_map(|file| file.checkpoints) {
        let parts = reader.manifest(&kept.root).await.expect("nothing is lost").parts();
        if parts.iter().chain(&kept.root.parts).any(|part| part.server == RETIRED) {
            world.violate(Promise::Durable, "a commit has counted on a retired server");
        }
    }
    load(world, file).await;
}

async fn retire_before_commit(world: &World, host: &Host, is_in_doubt: bool) {
    let confirmed = world.triggers.wait_for(Trigger::Step(Step::Confirmed), 0);
    let Some(coordinator) = confirmed.await else { return };
    if is_in_doubt {
        world.triggers.wait_for(Trigger::FileSwap, 0).await;
    }
    coordinator.pause();
    if is_in_doubt {
        stop_catalog(world, SECOND / 10).await;
    }
    let mut cluster = (*world.cluster).clone();
    cluster.servers[usize::from(RETIRED.0)].retired = true;
    let cluster = Arc::new(cluster);
    world.servers().into_iter().for_each(|site| world.replace_copy(site, &cluster));
    while world.snapshot(host).head.policy.is_none_or(|it| it.roster != Roster::of(&cluster)) {
        host.sleep(SECOND / 10).await;
    }
    coordinator.resume();
}
