//! The course of one simulation: jobs under faults, then healing, then the reckoning.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::StoreClient;
use sheaf_core::Cluster;
use sheaf_net::Host;

use crate::Scenario;
use crate::after_faults::check_aftermath;
use crate::faults::Nemesis;
use crate::lanes::{LANES, run_drafts, run_lane};
use crate::pattern::File;
use crate::phase::Phase;
use crate::scripted::{
    bystander, lost_server, no_catalog, no_quorum, outages, recovery, relapse, relay, silent_node,
    stampede, straggler,
};
use crate::times::{FOR_EVER, START_UP};
use crate::world::{Cue, Site, World};

pub async fn direct(world: Arc<World>, host: Host, scenario: Scenario) {
    if world.cluster.folder.is_some() {
        return crate::folder::direct(world, host).await;
    }
    let Cluster { servers, aggregators, parity, stripe, keep, .. } = &*world.cluster;
    let (servers, aggregators, width) = (servers.len(), aggregators.len(), world.cluster.width());
    tracing::info!(servers, aggregators, width, parity, stripe, keep, "the cluster");
    world.start_cluster(&host);
    // That scenario also strikes while the cluster starts.
    if scenario != Scenario::OldDisk {
        host.sleep(START_UP).await;
    }
    if host.timeout(FOR_EVER, tell(&world, &host, scenario)).await.is_none() {
        world.report_hang();
    }
}

async fn tell(world: &Arc<World>, host: &Host, scenario: Scenario) {
    let dice = &world.dice;
    let names = dice.pick(&[&["climate"][..], &["climate"], &["climate", "ocean"]]);
    // Groups that are twice as wide need files that are twice as long.
    let unit = world.cluster.stripe * if scenario == Scenario::Wide { 2 } else { 1 };
    let files: Vec<_> = names.iter().map(|name| File::draw(dice, name, unit)).collect();
    match scenario {
        Scenario::Relay => return relay::tell(world, host, &files[0]).await,
        Scenario::Relapse => return relapse::tell(world, host, &files[0]).await,
        Scenario::Bystander => return bystander::tell(world, host, &files[0]).await,
        Scenario::Stampede => return stampede::tell(world, host).await,
        Scenario::Straggler => return straggler::tell(world, host).await,
        Scenario::Recovery | Scenario::Partition | Scenario::OldDisk => {
            return recovery::tell(world, host, scenario).await;
        }
        Scenario::LostServer => return lost_server::tell(world, host).await,
        Scenario::SilentNode => return silent_node::tell(world, host).await,
        Scenario::Outages => return outages::tell(world).await,
        Scenario::NoQuorum => return no_quorum::tell(world).await,
        Scenario::NoCatalog => return no_catalog::tell(world).await,
        _ => act(world, host, &files, scenario).await,
    }
    // What has been repaired must stand up to fresh losses.
    while !world.harms.is_ruinous() && dice.one_in(8) {
        world.count("second acts");
        act(world, host, &files, scenario).await;
    }
}

async fn act(world: &Arc<World>, host: &Host, files: &[File], scenario: Scenario) {
    let (dice, nemesis) = (&world.dice, Nemesis::new(world));
    let work = async {
        let has_drafts = |lane| match scenario {
            Scenario::Drafts => lane == 0 || dice.one_in(2),
            Scenario::Retiring | Scenario::Wide => dice.one_in(4),
            _ => false,
        };
        let run = async |lane| match has_drafts(lane) {
            true => run_drafts(world, lane, files).await,
            false => run_lane(world, lane, files).await,
        };
        let lanes = join_all((0..dice.pick(&[1, 1, 2, 2, LANES])).map(run));
        tokio::join!(biased; lanes, remove_a_file(world, host, files), borrow_retired_servers(world));
        // The keeper goes on working, and can be struck as well.
        host.sleep(dice.time(Duration::from_secs(8))).await;
        nemesis.phase.enter(Phase::Relenting);
        host.sleep(Duration::from_secs(dice.pick(&[0, 0, 0, 0, 0, 0, 5, 35]))).await;
        nemesis.phase.enter(Phase::Healing);
    };
    tokio::join!(biased; nemesis.run(), work);
    check_aftermath(world, host, files).await;
}

/// Now and then, in the midst of the jobs. It may fail: the model follows what the catalog does.
async fn remove_a_file(world: &Arc<World>, host: &Host, files: &[File]) {
    let World { dice, cues, cluster, .. } = &**world;
    let success = host.timeout(Duration::from_secs(5), cues.wait_for(Cue::Success, 0));
    if dice.one_in(8) && success.await.is_some() {
        host.sleep(dice.time(Duration::from_millis(200))).await;
        let name = dice.pick(files).key();
        let removed =
            StoreClient::new(host, cluster.clone(), world.ledger(host)).remove(&name).await;
        tracing::info!("removing {name}: {removed:?}");
    }
}

/// Puts the retired servers, if there are any, into service for a while.
async fn borrow_retired_servers(world: &World) {
    let mut enlarged = (*world.cluster).clone();
    enlarged.servers.iter_mut().for_each(|server| server.retired = false);
    if enlarged != *world.cluster {
        for cluster in [Arc::new(enlarged), world.cluster.clone()] {
            world.sleep(world.dice.time(Duration::from_secs(4))).await;
            distribute(world, &cluster).await;
        }
    }
}

/// Copies a cluster file to all machines, each in its own time.
async fn distribute(world: &World, cluster: &Arc<Cluster>) {
    let spread = world.dice.time(Duration::from_secs(2));
    let copy = async |site| {
        world.sleep(world.dice.time(spread)).await;
        tracing::info!("{site} gets a new cluster file");
        world.replace_copy(site, cluster);
    };
    let sites = [world.servers(), world.aggregators(), vec![Site::Director]].concat();
    join_all(sites.into_iter().map(copy)).await;
}
