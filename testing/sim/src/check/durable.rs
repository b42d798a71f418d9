//! Promise 1: success means durable.
//!
//! At the moment of a success the disks are copied into a world of their own. There the power fails
//! everywhere, and as many failure domains are lost as parity should cover. The image must read as
//! the model says, and every other server must have all its parts, so that any choice would do.
//! A disk that had failed before the confirmation is not copied, and does not count as a loss.
//! Nor does rot that the save [should have caught](super::rot).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use sheaf_core::extents::Extents;
use sheaf_core::image::Root;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, ServerId};
use sheaf_net::{Budget, Host};
use sheaf_store::{Image, Reader, SegmentReader, Servers};

use super::rot::Place;
use crate::Promise;
use crate::fault_log::Assured;
use crate::pattern::File;
use crate::rng::SharedRng;
use crate::world::{Site, World};

/// Checks the checkpoint of `attempt`, if it is still kept.
pub fn check_durability(
    world: &World,
    host: &Host,
    file: &File,
    attempt: AttemptId,
    assured: Assured,
) {
    if world.cluster.folder.is_some() {
        return super::folder::check_durability(world, file, attempt);
    }
    let record = world.snapshot(host).files.remove(&file.key()).unwrap_or_default();
    let kept = record.checkpoints.into_iter().find(|kept| kept.attempt == attempt);
    let image = world.history.kept(&file.name).into_iter().find(|image| image.attempt == attempt);
    let Some((kept, image)) = kept.zip(image) else { return };
    let all = image.file.extents(image.size());
    let Some(bytes) = read_after_losses(world, &world.rng, kept, all, assured) else { return };
    if let Some(offset) = bytes.iter().zip(&image.bytes).position(|(found, due)| found != due) {
        let (promise, description) = image.wrong_byte(offset, Promise::Durable);
        world.violate(promise, format!("{attempt}, {description}"));
    }
}

/// Reads the `extents` of a `kept` checkpoint from a copy of the disks, after as many losses as parity
/// covers. Gives nothing if more than that is lost already, or if it has found a promise broken.
pub fn read_after_losses(
    world: &World,
    rng: &SharedRng,
    kept: KeptCheckpoint,
    extents: Extents,
    assured: Assured,
) -> Option<Vec<u8>> {
    if world.fault_log.exceeds_parity() {
        return None;
    }
    let (cluster, mut domains) = (&world.cluster, world.fault_log.losses_after(assured));
    for server in world.rot.after_read_back(assured) {
        world.count("rot after a read-back");
        domains.extend(world.fault_log.domain(Site::Server(server)));
    }
    let rotten = world.rot.before_read_back(world, assured);
    while domains.len() < cluster.parity.into() {
        domains.extend(world.fault_log.domain(rng.pick(&world.servers())));
    }
    let lost = cluster.servers.iter().filter(|server| domains.contains(&server.failure_domain));
    let lost: BTreeSet<_> = lost.map(|server| server.id).collect();
    let copy = World::new(SharedRng::new(rng.any()), cluster.clone(), None);
    for id in cluster.servers.iter().map(|server| server.id).filter(|id| !lost.contains(id)) {
        if world.fault_log.has_rotted(Site::Server(id)) {
            world.count("a loss besides earlier rot");
        }
        if !world.fault_log.has_disk_failed_before(id, assured.sealed) {
            copy.disk(id).restore(&world.disk(id).snapshot());
        }
        copy.disk(id).crash(copy.rng.any());
        let server = copy.clone();
        let main = |host| async move {
            let Err(error) = server.run_server(&host, id).await;
            tracing::warn!("a copy does not start: {error}");
        };
        copy.launch(format!("copy of server{id}"), Site::Server(id), main);
    }
    let KeptCheckpoint { attempt, root, .. } = kept;
    let inside = copy.clone();
    let (sender, mut read) = oneshot::channel();
    let record = copy.run(|host| async move {
        host.sleep(Duration::from_millis(20)).await;
        match read_back(&inside, &host, &root, &extents, &lost, &rotten).await {
            Ok(bytes) => _ = sender.send(bytes),
            Err(why) => {
                inside.violate(Promise::Durable, format!("without servers {lost:?}: {why}"))
            }
        }
    });
    record.reached.into_iter().for_each(|what| world.count(what));
    record.violation.inspect(|v| world.violate(v.promise, format!("{attempt}, {}", v.description)));
    read.try_recv().ok().flatten()
}

async fn read_back(
    world: &World,
    host: &Host,
    root: &Root,
    extents: &Extents,
    lost: &BTreeSet<ServerId>,
    rotten: &BTreeSet<Place>,
) -> Result<Vec<u8>, Box<dyn std::error::Error>> {
    let servers = Servers::new(host, &world.cluster, 0, 1);
    let reader = Reader::new(&servers, lost.clone());
    let manifest = reader.manifest(root).await?;
    let parts = Vec::from_iter(manifest.parts().into_iter().chain(root.parts.iter().copied()));
    if let Some(part) = parts.iter().find(|part| rotten.contains(&(part.server, part.object))) {
        return Err(format!("{part:?} had rotted before it was read back").into());
    }
    if manifest
        .parts()
        .iter()
        .any(|part| world.cluster.server(part.server).is_some_and(|s| s.retired))
    {
        world.count("saved to a borrowed server");
    }
    let lacking =
        servers.scrub(parts.into_iter().filter(|part| !lost.contains(&part.server))).await;
    if !lacking.is_empty() {
        return Err(format!("it also lacks {lacking:?}").into());
    }
    if let Some(member) = manifest.bands().next().and_then(|band| band.members().next())
        && reader.entries(&member.segment).await?.iter().any(|entry| entry.data.groups().len() > 1)
    {
        world.count("regrouped");
    }
    if manifest.is_interleaved() {
        world.count(if manifest.layers.len() > 1 { "updated gathered images" } else { "gathered" });
    }
    let mut bytes = vec![0; extents.iter().map(|range| range.len() as usize).sum()];
    let image = Image::new(Arc::new(reader), manifest);
    image.read_over(extents, extents, &mut bytes, &Budget::new(usize::MAX)).await?;
    Ok(bytes)
}
