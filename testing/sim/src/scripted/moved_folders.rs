//! Servers are moved by copying their folders, and nobody syncs the copies. Once those servers are back, the
//! power may fail at any time. That loses no disk, so it excuses no loss.

use std::sync::Arc;

use sheaf_core::ServerId;
use sheaf_core::message::server::Probe;
use sheaf_net::Host;
use sheaf_store::Servers;

use super::{load, save};
use crate::after_faults::check_after_faults;
use crate::fault_log::Effect;
use crate::pattern::File;
use crate::times::SECOND;
use crate::world::{Death, Site, World};

pub async fn play(world: &Arc<World>, host: &Host) {
    let World { rng, cluster, .. } = &**world;
    let file = File::dense("climate", 48 * cluster.stripe);
    save(world, &file, 1).await;
    let mut moved = Vec::from_iter(cluster.servers.iter().map(|server| server.id));
    rng.shuffle(&mut moved);
    moved.truncate(rng.within(1..=moved.len() as u64) as usize);
    let servers = Servers::new(host, cluster, 0, 1);
    for &id in &moved {
        move_folder(world, &servers, id).await;
    }
    if rng.one_in(2) {
        world.count("inherited from moved folders");
        save(world, &file, 2).await;
    }
    tracing::info!("FAULT: the moved servers lose power");
    for site in moved.into_iter().map(Site::Server) {
        world.fault_log.add(site, Effect::Impaired, world.now(), SECOND);
        world.switch_off(site);
    }
    world.sleep(10 * SECOND).await;
    load(world, &file).await;
    check_after_faults(world, host, &[file]).await;
}

/// Ends once the server answers again.
async fn move_folder(world: &World, servers: &Servers, id: ServerId) {
    let site = Site::Server(id);
    tracing::info!("FAULT: {site} is moved");
    world.fault_log.add(site, Effect::Impaired, world.now(), SECOND);
    world.executor.living(|other| other == site).iter().for_each(|it| it.kill(Death::Killed));
    world.disk(id).move_without_sync();
    while servers.ask(id, Probe).await.is_none() {
        world.sleep(SECOND / 100).await;
    }
}
