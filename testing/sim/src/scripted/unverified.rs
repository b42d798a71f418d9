//! The catalog has started anew, and not all servers are there to verify it.

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::StoreClient;
use sheaf_core::records::Purpose;
use sheaf_core::{AttemptId, Call, Cluster, Report, RunId, ServerId, Status, timeouts};
use sheaf_net::{Host, Step};

use super::lost_changes::{A_CALL, SETTLING, isolate, returns, roll_back, stop};
use super::{in_blocks, save};
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::times::{OUTCOME_AFTER_DEATH, SECOND, SILENCE};
use crate::world::{Condition, Death, Site, Trigger, World, plain_cluster};

#[derive(Debug, Clone, Copy)]
enum Case {
    /// One server is alone in a generation that the catalog loses, and returns later.
    LostGeneration,
    /// One server is alone with a change that the catalog loses, and is without its disk for a while.
    ReturningDisk,
    /// All start together, and one server is slow.
    SlowServer,
    /// A job joins without a quorum, and then its coordinator dies.
    DeadCoordinator,
    /// The catalog starts without a quorum after a job has joined. The coordinator dies in its save.
    DeathInSave,
    /// As `DeathInSave`, but the coordinator dies before that call.
    DeathBeforeSave,
    /// As `DeathInSave`, but the catalog starts once more during that call.
    RestartInSave,
    /// A file is removed without a quorum, and the catalog loses that while it is removed again.
    SecondRemoval,
    /// The catalog loses the end of a call, and the job computes for longer than that call's lease.
    RevivedAttempt,
}

/// `drawn`, with so few servers that all must answer if they start together.
pub fn cluster(drawn: &Cluster) -> Cluster {
    let servers = plain_cluster(3, 0, 1, drawn.stripe).servers;
    Cluster { servers, parity: 1, ..drawn.clone() }
}

pub async fn play(world: &Arc<World>, host: &Host) {
    let cases = [
        Case::LostGeneration,
        Case::ReturningDisk,
        Case::SlowServer,
        Case::DeadCoordinator,
        Case::DeathInSave,
        Case::DeathBeforeSave,
        Case::RestartInSave,
        Case::SecondRemoval,
        Case::RevivedAttempt,
    ];
    let case = world.rng.pick(&cases);
    tracing::info!("the case is {case:?}");
    world.count(format!("case {case:?}"));
    world.history.ignore_catalog(true);
    let file = File::dense("climate", 12 * world.cluster.stripe);
    world.sleep(SETTLING).await;
    match case {
        Case::LostGeneration => lost_generation(world, host).await,
        Case::ReturningDisk => returning_disk(world, host).await,
        Case::SlowServer => slow_server(world, host).await,
        Case::DeadCoordinator => dead_coordinator(world, &file).await,
        Case::DeathInSave | Case::DeathBeforeSave | Case::RestartInSave => {
            death_after_restart(world, &file, case).await
        }
        Case::SecondRemoval => second_removal(world, host, &file).await,
        Case::RevivedAttempt => revived_attempt(world, host, &file).await,
    }
}

async fn lost_generation(world: &Arc<World>, host: &Host) {
    let servers = world.servers();
    let backup = world.records.back_up();
    let from_catalog = |&site: &Site| cut(world, Site::Catalog, site);
    // Server 1 helps server 0 to verify the catalog, but cannot follow it.
    let cuts = (from_catalog(&servers[1]), isolate(world, servers[2]));
    world.switch_off(Site::Catalog);
    world.sleep(A_CALL).await;
    let away = isolate(world, servers[0]);
    roll_back(world, &backup);
    drop(cuts);
    world.sleep(A_CALL).await;
    drop(away);
    world.sleep(A_CALL).await;
    require_catalog(world, host, "a server that was away has stopped the catalog").await;
}

async fn returning_disk(world: &Arc<World>, host: &Host) {
    let servers = world.servers();
    let disk = world.disk(ServerId(0));
    let backup = world.records.back_up();
    let cuts = [1, 2].map(|number| isolate(world, servers[number]));
    world.ledger(host).fresh_position().await.ok();
    world.sleep(SETTLING).await;
    let own_disk = disk.snapshot();
    disk.restore(&Default::default());
    let down = stop(world, &servers[..1]);
    let no_catalog = stop(world, &[Site::Catalog]);
    roll_back(world, &backup);
    drop((cuts, down));
    world.sleep(A_CALL).await;
    drop(no_catalog);
    world.sleep(A_CALL).await;
    disk.restore(&own_disk);
    world.switch_off(servers[0]);
    world.sleep(A_CALL).await;
    require_catalog(world, host, "a disk that was away has stopped the catalog").await;
}

async fn slow_server(world: &Arc<World>, host: &Host) {
    let servers = world.servers();
    let _slow = world.conditions.impose(Condition::Slow(servers[0], SECOND));
    servers.into_iter().chain([Site::Catalog]).for_each(|site| world.switch_off(site));
    world.sleep(SETTLING).await;
    require_catalog(world, host, "a slow server keeps the catalog from being verified").await;
}

async fn dead_coordinator(world: &Arc<World>, file: &File) {
    let _down = stop(world, &world.servers()[1..]);
    world.switch_off(Site::Catalog);
    world.sleep(SETTLING).await;
    let job = Job::start(world, 0, Script::Fixed(vec![in_blocks(world, file, 6)]));
    // By then the job has joined, and its save is waiting for servers.
    world.sleep(OUTCOME_AFTER_DEATH).await;
    let root = Site::Node { lane: 0, node: 0 };
    world.fault_log.add(root, Effect::Fatal, world.now(), Duration::ZERO);
    world.executor.living(|site| site == root).iter().for_each(|rank| rank.kill(Death::Killed));
    if !returns(world, &job).await {
        world.violate(Promise::Progress, "ranks wait for a quorum, with nothing committed");
    }
}

async fn death_after_restart(world: &Arc<World>, file: &File, case: Case) {
    let ranks = world.rng.pick(&[2, 4, 6]);
    let job = Job::start(world, 0, Script::Fixed(vec![in_blocks(world, file, ranks)]));
    job.set_computing(true);
    let announcing = world.triggers.wait_for(Trigger::Step(Step::LeaderAnnouncing), 0);
    let coordinator = announcing.await.expect("the root announces the join first");
    world.sleep(SETTLING).await;
    let _down = stop(world, &world.servers()[1..]);
    world.switch_off(Site::Catalog);
    world.sleep(SETTLING).await;
    if !matches!(case, Case::DeathBeforeSave) {
        job.set_computing(false);
        world.sleep(SECOND + world.rng.time(SETTLING)).await;
    }
    if matches!(case, Case::RestartInSave) {
        world.switch_off(Site::Catalog);
        world.sleep(world.rng.time(SETTLING)).await;
    }
    world.fault_log.add(coordinator.site, Effect::Fatal, world.now(), Duration::ZERO);
    coordinator.kill(Death::Killed);
    let died = world.now();
    world.sleep(SECOND).await;
    job.set_computing(false);
    if !returns(world, &job).await || world.now() > died + OUTCOME_AFTER_DEATH {
        world.violate(Promise::Progress, "ranks wait for a quorum that their save never had");
    }
}

async fn second_removal(world: &Arc<World>, host: &Host, file: &File) {
    save(world, file, 1).await;
    world.sleep(SETTLING).await;
    let down = stop(world, &world.servers());
    let backup = world.records.back_up();
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    let name = file.key();
    client.remove(&name).await.expect_err("no server is up");
    let lose_it = async {
        world.sleep(world.rng.time(3 * SETTLING)).await;
        roll_back(world, &backup);
        drop(down);
    };
    let (again, ()) = tokio::join!(biased; client.remove(&name), lose_it);
    if again.is_err_and(|error| error.status == Status::NotCommitted) {
        world.violate(Promise::Recoverable, "a file is said to be gone, and is there");
    }
}

/// The driver plays the coordinator, since a scripted job has no pause between its calls.
async fn revived_attempt(world: &Arc<World>, host: &Host, file: &File) {
    save(world, file, 1).await;
    let ledger = world.ledger(host);
    let name = file.key();
    let lease = timeouts::lease(SILENCE);
    let first = AttemptId { run: RunId(host.random()), call: Call(1) };
    ledger.start_run("reader", first.run, None).await.expect("the catalog is up");
    ledger.open(first, &name, Purpose::Load(None), lease).await.expect("all servers are up");
    world.sleep(SETTLING).await;
    let down = stop(world, &world.servers());
    let backup = world.records.back_up();
    ledger.close(first, Ok(Report::default())).await.expect("a read ends without copies");
    roll_back(world, &backup);
    drop(down);
    world.sleep(A_CALL + lease).await;
    if !world.snapshot(host).open.is_empty() {
        world.violate(Promise::Healing, "an attempt that nobody renews stays open");
    }
    let second = AttemptId { call: Call(2), ..first };
    if let Err(error) = ledger.open(second, &name, Purpose::Load(None), lease).await {
        return world.violate(Promise::Progress, format!("a job that is alive gets {error:?}"));
    }
    ledger.close(second, Ok(Report::default())).await.ok();
}

async fn require_catalog(world: &World, host: &Host, otherwise: &str) {
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    if let Err(error) = client.files().await {
        world.violate(Promise::Progress, format!("{otherwise}: {error}"));
    }
}

fn cut(world: &World, one: Site, other: Site) -> impl Sized {
    [(one, other), (other, one)]
        .map(|(from, to)| world.conditions.impose(Condition::Cut(Some(from), Some(to))))
}
