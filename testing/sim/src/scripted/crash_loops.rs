//! Some servers crash again and again within one save. Each boot thus finds the files of several earlier ones,
//! some with receipts and some without. No disk is lost, so the save must succeed, and no server may deny
//! having a part of it afterwards, not even until repair has noticed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::message::server::ServerError;
use sheaf_net::Host;
use sheaf_store::{Reader, SegmentReader, Servers};

use super::{in_blocks, run, save};
use crate::Promise;
use crate::after_faults::check_after_faults;
use crate::fault_log::Effect;
use crate::pattern::File;
use crate::times::SECOND;
use crate::world::{Condition, Death, Site, Trigger, World};

/// With these, a save without faults takes about five seconds.
const STRIPES_A_SERVER: u64 = 96;
const STRIPE_TIME: Duration = Duration::from_millis(25);
/// A server tidies up after an attempt within a second or two.
const WATCH_TIME: Duration = Duration::from_secs(4);

pub async fn play(world: &Arc<World>, host: &Host) {
    world.set_latency(Duration::from_micros(100));
    let stripes = STRIPES_A_SERVER * world.cluster.servers.len() as u64;
    let file = File::dense("climate", stripes * world.cluster.stripe);
    for number in 1..=2 {
        world.servers().into_iter().for_each(|site| world.throttle(site, STRIPE_TIME));
        let count = world.rng.within(1..=world.cluster.parity.into());
        let loops = join_all((0..count).map(|_| crash_in_a_loop(world)));
        let job = async {
            match number {
                1 => run(world, in_blocks(world, &file, 4).incompressible()).await,
                _ => save(world, &file, number).await,
            }
            watch_parts(world, host, &file).await;
        };
        tokio::join!(biased; host.timeout(60 * SECOND, loops), job);
    }
    world.servers().into_iter().for_each(|site| world.throttle(site, Duration::ZERO));
    check_after_faults(world, host, &[file]).await;
}

async fn crash_in_a_loop(world: &World) {
    let rng = &world.rng;
    let skip = rng.skewed(world.cluster.servers.len() as u64 - 1);
    let Some(server) = world.triggers.wait_for(Trigger::NewObject, skip).await else { return };
    for _ in 0..rng.within(2..=4) {
        crash(world, server.site, Duration::from_millis(rng.pick(&[0, 30, 300]))).await;
        world.sleep(Duration::from_millis(rng.within(100..=1500))).await;
    }
}

async fn crash(world: &World, site: Site, downtime: Duration) {
    tracing::info!("FAULT: {site} crashes");
    world.fault_log.add(site, Effect::Impaired, world.now(), downtime);
    let _down = world.conditions.impose(Condition::Down(site));
    if world.rng.one_in(6) {
        world.count("fault PowerLoss");
        world.switch_off(site);
    }
    world.executor.living(|other| other == site).iter().for_each(|it| it.kill(Death::Killed));
    world.sleep(downtime).await;
}

/// Asks again and again for the parts of the checkpoint that has just been saved.
async fn watch_parts(world: &World, host: &Host, file: &File) {
    let newest = || world.snapshot(host).files.remove(&file.key())?.checkpoints.pop();
    let Some(saved) = newest() else { return };
    let servers = Servers::new(host, &world.cluster, 0, 1);
    let Ok(manifest) = Reader::new(&servers, BTreeSet::new()).manifest(&saved.root).await else {
        return;
    };
    let until = world.now() + WATCH_TIME;
    while world.now() < until {
        let lacking = servers.confirm(manifest.parts().into_iter()).await;
        // A repair frees the parts that it has replaced.
        if newest().is_none_or(|now| now.root != saved.root) {
            return;
        }
        if let Some((part, _)) = lacking.iter().find(|(_, why)| **why == Some(ServerError::Missing))
        {
            return world.violate(Promise::Durable, format!("{part:?} has been forgotten"));
        }
        world.sleep(SECOND / 10).await;
    }
    world.count("parts watched");
}
