//! Once all faults have healed: redundancy returns, leftovers go, and everything still reads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::{Snapshot, Swap};
use sheaf_coordinator::{StoreClient, VerifyReport};
use sheaf_core::message::server::Scrub;
use sheaf_core::{Checkpoint, ObjectId, ServerId, timeouts};
use sheaf_net::Host;
use sheaf_server::format::Kind;
use sheaf_store::{Reader, SegmentReader, Servers};

use crate::Promise;
use crate::check::{Image, check_durability};
use crate::fault_log::Assured;
use crate::job::{Job, Script};
use crate::operator::{has_set_aside, purge, recover, while_outdated};
use crate::pattern::{File, Plan, Verb};
use crate::world::World;

/// How long the cluster has to restore its redundancy and reclaim all leftovers.
const HEALING_TIMEOUT: Duration = Duration::from_secs(150);
/// The [lane](crate::lanes) of the jobs that are started here. Any number will do that the random
/// load does not use.
pub const LANE: usize = 9;

pub async fn check_after_faults(world: &Arc<World>, host: &Host, files: &[File]) {
    let exceeds_parity = world.fault_log.exceeds_parity();
    let images: Vec<_> = files.iter().flat_map(|file| world.history.kept(&file.name)).collect();
    if exceeds_parity {
        world.count("more lost than parity covers");
    } else {
        wait_until_healthy(world, host).await;
        world.fault_log.forget_healed(world.now());
        if let Some(oldest) = images.first() {
            let assured = Assured { read: world.now(), writer: None, sealed: world.now() };
            check_durability(world, host, &oldest.file, oldest.attempt, assured);
        }
    }
    let read = |image: &Arc<Image>| {
        Plan::whole(&world.rng, &image.file, Verb::Load(Some(image.number)), image.size())
    };
    Job::start(world, LANE, Script::Fixed(images.iter().map(read).collect())).ended().await;
    if !exceeds_parity && world.rng.one_in(16) {
        roll_back(world, host, &files[0]).await;
    }
}

async fn wait_until_healthy(world: &World, host: &Host) {
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    let (deadline, mut rest) = (world.now() + HEALING_TIMEOUT, Duration::from_secs(1));
    loop {
        host.sleep(rest).await;
        rest += rest / 4;
        match examine(world, host, &client).await {
            Ok(()) => return,
            Err(problem) if world.now() > deadline => {
                return world.violate(Promise::Healing, problem.to_string());
            }
            Err(problem) => tracing::info!("not healthy yet: {problem}"),
        }
    }
}

async fn examine(
    world: &World,
    host: &Host,
    client: &StoreClient,
) -> Result<(), Box<dyn std::error::Error>> {
    let (servers, snapshot) = (Servers::new(host, &world.cluster, 0, 1), world.snapshot(host));
    require_nothing_open(&snapshot)?;
    let degraded = client.degraded_bytes().await?;
    if degraded > 0 {
        world.count("repaired");
        return Err(format!("{degraded} bytes are degraded").into());
    }
    let (reader, mut needed) = (Reader::new(&servers, BTreeSet::new()), BTreeSet::new());
    for root in snapshot.files.values().flat_map(|file| &file.checkpoints).map(|kept| &kept.root) {
        let parts = reader.manifest(root).await?.parts();
        needed.extend(parts.iter().chain(&root.parts).map(|part| (part.server, part.object)));
    }
    // Also before the purge, which reclaims, and would hide that maintenance does not.
    require_only(world, &needed)?;
    purge(world, host).await?;
    if has_set_aside(world) {
        return Err("something is still set aside after a purge".into());
    }
    require_only(world, &needed)?;
    // Rot is found only by reading, and the servers' own scrubs take a day.
    let has_rot = world.servers().into_iter().any(|site| world.fault_log.has_rotted(site));
    for name in snapshot.files.keys().filter(|_| has_rot) {
        let verdicts = client.verify(name, |_, _| {}).await?;
        if !verdicts.iter().all(VerifyReport::is_intact) {
            return Err(format!("{name} is damaged: {verdicts:?}").into());
        }
    }
    for server in &world.cluster.servers {
        servers.ask(server.id, Scrub(Vec::new())).await.ok_or("a server is down")?;
    }
    Ok(())
}

/// Fails if a server has any object that is neither `needed` nor set aside.
fn require_only(world: &World, needed: &BTreeSet<(ServerId, ObjectId)>) -> Result<(), String> {
    for id in world.cluster.servers.iter().map(|server| server.id) {
        let objects = world.disk(id).names().into_iter().filter_map(|name| Kind::parse(&name));
        if let Some(leftover) = { objects }.find(|(object, _)| !needed.contains(&(id, *object))) {
            return Err(format!("server {id} still has {} {:?}", leftover.0, leftover.1));
        }
    }
    Ok(())
}

/// Fails if the catalog still has an open attempt or a draft.
pub fn require_nothing_open(snapshot: &Snapshot) -> Result<(), String> {
    if let Some(open) = snapshot.open.first() {
        return Err(format!("attempt {} is open", open.id));
    }
    if let Some(draft) = snapshot.files.keys().find(|name| name.draft_owner().is_some()) {
        return Err(format!("{draft} is left over"));
    }
    Ok(())
}

/// A catalog that has forgotten a commit lets no job join, and changes nothing while it is there.
async fn roll_back(world: &Arc<World>, host: &Host, file: &File) {
    let newest = world.history.kept(&file.name).pop().map_or(0, |image| image.number.0);
    let save = Verb::Save { number: Checkpoint(newest + 1), inherit: true };
    let run = async |verbs: &[Verb]| {
        let plans =
            verbs.iter().map(|verb| Plan::whole(&world.rng, file, *verb, file.limit)).collect();
        let job = Job::start(world, LANE, Script::Fixed(plans));
        job.ended().await;
        job.statuses()
    };
    let old = world.records.back_up();
    run(&[save]).await;
    let new = world.records.back_up();
    tracing::info!("FAULT: the catalog is rolled back");
    world.count("fault Rollback");
    world.history.ignore_catalog(true);
    world.records.restore(&old);
    while_outdated(world, async {
        let statuses = run(&[save, Verb::Load(None)]).await;
        if !statuses.is_empty() {
            world.violate(Promise::NoMixing, format!("a rolled-back catalog gave {statuses:?}"));
        }
        world.sleep(2 * timeouts::suspect_after(&world.cluster)).await;
        // If the right catalog comes back, nothing is recovered: that would hide a wrong refusal of
        // it.
        match world.rng.one_in(2) && !has_any_server_followed(world, host, &old).await {
            true => world.records.restore(&new),
            false => recover(world, host).await,
        }
    })
    .await;
    world.history.ignore_catalog(false);
    world.sleep(timeouts::suspect_after(&world.cluster)).await;
    world.history.require_reported(world, &world.snapshot(host));
    run(&[Verb::Load(None)]).await;
}

/// Whether a server that had missed the lost commit has copied a change that was made to the `backup`. The
/// newer catalog lacks that change, so to put it back would be a second rollback, which may be refused too.
async fn has_any_server_followed(world: &World, host: &Host, backup: &[Swap]) -> bool {
    let changes = world.records.positions_since(host, backup);
    let limit = timeouts::copy_position_answer(&world.cluster);
    let copies = Servers::new(host, &world.cluster, 0, 1).copy_positions(limit).await;
    copies.values().any(|copy| changes.contains(&copy.position))
}
