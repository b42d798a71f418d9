//! The course of one simulation: jobs under faults, then healing, then the reckoning.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::{OpenFlags, StoreClient};
use sheaf_core::Cluster;
use sheaf_net::Host;

use crate::check::check_aftermath;
use crate::faults::{Nemesis, Phase};
use crate::job::{Job, Script};
use crate::owner::{Ending, Owner};
use crate::pattern::File;
use crate::scripted::{
    bystander, lost_server, no_catalog, no_quorum, outages, recovery, relapse, relay, silent_node,
    stampede, straggler,
};
use crate::world::{Cue, Site, World};
use crate::{Promise, Scenario};

/// Far longer than all the faults of a simulation, and all that is waited for after them, can last.
pub const FOR_EVER: Duration = Duration::from_secs(4000);
/// How long after the cluster's programs the first job starts.
pub const START_UP: Duration = Duration::from_millis(50);
/// The most lanes that an act has. Each may have a second beside it, for a draft's second writer.
pub const LANES: usize = 3;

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
        let waiting = world.executor.living(|site| matches!(site, Site::Node { .. }));
        let names: Vec<_> = waiting.iter().map(|process| &process.name).collect();
        world.violate(Promise::Progress, format!("it hangs, with these ranks alive: {names:?}"));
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
        nemesis.enter(Phase::Relenting);
        host.sleep(Duration::from_secs(dice.pick(&[0, 0, 0, 0, 0, 0, 5, 35]))).await;
        nemesis.enter(Phase::Healing);
    };
    tokio::join!(biased; nemesis.run(), work);
    check_aftermath(world, host, files).await;
}

/// One job after another, all with one name. Lanes run side by side, on the same files.
pub async fn run_lane(world: &Arc<World>, lane: usize, files: &[File]) {
    let (dice, mut jobs) = (&world.dice, Vec::new());
    let saves = if lane == 0 { 6 } else { dice.pick(&[0, 4, 7]) };
    for _ in 0..dice.pick(&[1, 1, 2]) {
        let calls = if dice.one_in(100) { 20 } else { 1 + dice.below(4) };
        let job = Job::start(world, lane, Script::Drawn(files.to_vec(), calls, saves));
        job.is_ending().await;
        jobs.push(job);
    }
    join_all(jobs.iter().map(|job| job.ended())).await;
}

/// One draft after another. Jobs work on each, in turn or side by side, and may outlive its owner.
pub async fn run_drafts(world: &Arc<World>, lane: usize, files: &[File]) {
    let dice = &world.dice;
    for _ in 0..dice.pick(&[1, 2, 2, 3]) {
        let (create, exclusive, truncate) = (!dice.one_in(8), dice.one_in(12), dice.one_in(5));
        let opening = OpenFlags { create, exclusive, truncate };
        let Some(owner) = Owner::begin(world, lane, dice.pick(files), opening).await else {
            continue;
        };
        let start = |lane: &usize| {
            Job::start(world, *lane, Script::Drawn(vec![owner.draft.clone()], 1 + dice.below(3), 6))
        };
        let lanes = &[lane, lane + LANES][..dice.pick(&[0, 1, 1, 1, 1, 2, 2])];
        let jobs: Vec<_> = lanes.iter().map(start).collect();
        let work = || join_all(jobs.iter().map(|job| job.ended()));
        if dice.one_in(8) {
            world.sleep(dice.time(Duration::from_secs(1))).await;
            owner.end(dice.pick(&[Ending::Discard, Ending::Abandon])).await;
        } else {
            work().await;
            let all_have_returned = jobs.iter().all(|job| !job.statuses().contains(&None));
            owner.end(if all_have_returned { Ending::Commit } else { Ending::Discard }).await;
        }
        work().await;
    }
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
