//! The servers' disks are copied while the cluster is down. After those checkpoints have been dropped,
//! any number of the copies are put back, and the servers start in any order.
//!
//! No object of the backup may be deleted until the operator purges, and then all must go.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::StoreClient;
use sheaf_core::{ObjectId, ServerId};
use sheaf_net::Host;
use sheaf_server::format::Kind;

use super::save;
use crate::Promise;
use crate::operator::{has_set_aside, purge, recover};
use crate::pattern::File;
use crate::times::SECOND;
use crate::world::{Condition, Site, World};

/// Long enough for every server to have caught up, and for reclaiming to have looked at each.
const SETTLING: Duration = Duration::from_secs(60);

pub async fn play(world: &Arc<World>, host: &Host, file: &File) {
    let rng = &world.rng;
    let client = || StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    let mut restored = Vec::from_iter(world.cluster.servers.iter().map(|server| server.id));
    rng.shuffle(&mut restored);
    restored.truncate(1 + rng.below(restored.len()));

    save(world, file, 1).await;
    host.sleep(SETTLING).await;
    let back_up = || {
        let disks = Vec::from_iter(restored.iter().map(|id| world.disk(*id).snapshot()));
        (disks, sealed_on(world, &restored))
    };
    let (backup, objects) = while_down(world, back_up).await;
    client().remove(&file.key()).await.expect("nothing is wrong");

    world.history.ignore_catalog(true);
    let loses_catalog = rng.one_in(2);
    world.count(if loses_catalog { "lost catalogs" } else { "newer catalogs" });
    while_down(world, || {
        tracing::info!("FAULT: servers {restored:?} go back to the backup");
        restored.iter().zip(&backup).for_each(|(id, disk)| world.disk(*id).restore(disk));
        if loses_catalog {
            world.records.restore(&[]);
        }
    })
    .await;
    recover(world, host).await;
    // If the recovery has brought the file back, this drops it again.
    client().remove(&file.key()).await.ok();
    client().reclaim().await.expect("nothing is wrong");

    for (id, object) in &objects {
        let aside = format!("aside.{}", Kind::Sealed.name(*object));
        if !world.disk(*id).names().contains(&aside) {
            world.violate(Promise::Recoverable, format!("server {id} has no {aside}"));
        }
    }
    let purged = purge(world, host).await;
    let left = sealed_on(world, &restored);
    if purged.is_err() || has_set_aside(world) || !left.is_empty() {
        world.violate(Promise::Healing, format!("the purge gave {purged:?}, and left {left:?}"));
    }
}

fn sealed_on(world: &World, servers: &[ServerId]) -> BTreeSet<(ServerId, ObjectId)> {
    let on_one = |&id: &ServerId| {
        let files = world.disk(id).names().into_iter().filter_map(|name| Kind::parse(&name));
        files.filter(|(_, kind)| *kind == Kind::Sealed).map(move |(object, _)| (id, object))
    };
    servers.iter().flat_map(on_one).collect()
}

/// Stops the servers and the catalog, does the `work`, and starts each in its own time.
async fn while_down<T>(world: &World, work: impl FnOnce() -> T) -> T {
    let sites = [world.servers(), vec![Site::Catalog]].concat();
    let stop = |site: &Site| {
        let down = world.conditions.impose(Condition::Down(*site));
        world.switch_off(*site);
        down
    };
    let outages = Vec::from_iter(sites.iter().map(stop));
    let output = work();
    let spread = world.rng.pick(&[SECOND / 100, 20 * SECOND]);
    let start = async |down| {
        world.sleep(SECOND + world.rng.time(spread)).await;
        drop(down);
    };
    join_all(outages.into_iter().map(start)).await;
    world.sleep(SETTLING).await;
    output
}
