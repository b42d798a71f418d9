//! The servers are killed and started again, one at a time, while jobs save and load. None of these
//! faults is logged, so nothing excuses an error (promise 7).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::message::server::Probe;
use sheaf_core::{Cluster, ServerId};
use sheaf_net::Host;
use sheaf_store::Servers;

use super::{in_blocks, load, run, save};
use crate::Scenario;
use crate::after_faults::check_after_faults;
use crate::pattern::File;
use crate::rng::SharedRng;
use crate::world::{Condition, Death, Site, World, plain_cluster};

/// With these, a save without faults takes about three seconds.
const STRIPES_A_SERVER: u64 = 48;
const STRIPE_TIME: Duration = Duration::from_millis(50);
/// A roll that never ends must leave each server time to write something between two restarts.
const SHORTEST_ENDLESS_LAP: Duration = Duration::from_secs(6);

pub fn cluster(rng: &SharedRng) -> Cluster {
    let (servers, parity) = rng.pick(&[(3, 1), (4, 1), (6, 2), (12, 1), (24, 2)]);
    plain_cluster(servers, 2, parity, 1024)
}

/// Except in [`Scenario::OneRoll`], half of the rolls begin again after the last server.
pub async fn play(world: &Arc<World>, host: &Host, scenario: Scenario) {
    let roll = || roll(world, host, scenario);
    world.set_latency(Duration::from_micros(100));
    world.servers().into_iter().for_each(|site| world.throttle(site, STRIPE_TIME));
    let stripes = STRIPES_A_SERVER * world.cluster.servers.len() as u64;
    let file = File::dense("climate", stripes * world.cluster.stripe);
    during_a_roll(world, roll(), run(world, in_blocks(world, &file, 4))).await;
    during_a_roll(world, roll(), save(world, &file, 2)).await;
    during_a_roll(world, roll(), load(world, &file)).await;
    world.servers().into_iter().for_each(|site| world.throttle(site, Duration::ZERO));
    check_after_faults(world, host, &[file]).await;
}

async fn during_a_roll(
    world: &World,
    roll: impl Future<Output = Infallible>,
    job: impl Future<Output = ()>,
) {
    tokio::select! {
        biased;
        () = job => {}
        never = roll => match never {},
    }
    world.fault_log.set_roll_endless(false);
}

async fn roll(world: &World, host: &Host, scenario: Scenario) -> Infallible {
    let World { rng, cluster, .. } = world;
    let servers = Servers::new(host, cluster, 0, 1);
    let downtime = Duration::from_millis(rng.pick(&[0, 30, 300, 2000]));
    let is_endless = rng.one_in(2) && scenario != Scenario::OneRoll;
    world.count(if is_endless { "endless rolls" } else { "single rolls" });
    let gap = match is_endless {
        true => (SHORTEST_ENDLESS_LAP / cluster.servers.len() as u32).saturating_sub(downtime),
        false => Duration::from_millis(rng.pick(&[0, 0, 100, 1000])),
    };
    host.sleep(Duration::from_millis(rng.within(50..=3000))).await;
    loop {
        for server in &cluster.servers {
            restart(world, &servers, server.id, downtime).await;
            host.sleep(gap).await;
        }
        if !is_endless {
            return std::future::pending().await;
        }
        world.fault_log.set_roll_endless(scenario != Scenario::TimedRoll);
    }
}

/// Ends once the server answers again.
async fn restart(world: &World, servers: &Servers, id: ServerId, downtime: Duration) {
    let site = Site::Server(id);
    tracing::info!("restarting {site}");
    let down = world.conditions.impose(Condition::Down(site));
    let at_site = world.executor.living(|other| other == site);
    at_site.iter().for_each(|process| process.kill(Death::Killed));
    world.sleep(downtime).await;
    drop(down);
    while servers.ask(id, Probe).await.is_none() {
        world.sleep(Duration::from_millis(5)).await;
    }
}
