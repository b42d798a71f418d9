//! Promise 1: success means durable.
//!
//! At the moment of a success the disks are copied into a world of their own. There the power fails
//! everywhere, and as many failure domains are lost as parity should cover. The image must read as
//! the model says, and every other server must have all its parts, so that any choice would do.
//! A disk that had failed before the confirmation is not copied, and does not count as a loss.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::image::Root;
use sheaf_core::{AttemptId, ServerId};
use sheaf_net::{Budget, Host};
use sheaf_store::{Reader, SegmentReader, Servers};

use super::history::Image;
use crate::Promise;
use crate::pattern::File;
use crate::rng::SharedRng;
use crate::world::{Site, World};

/// Checks the checkpoint of `attempt`, if it is still kept. Rot, and any loss since it was
/// `sealed`, count among the losses that it must survive.
pub fn check_durability(
    world: &World,
    host: &Host,
    file: &File,
    attempt: AttemptId,
    sealed: Duration,
) {
    if world.cluster.folder.is_some() {
        return super::folder::check_durability(world, file, attempt);
    }
    let record = world.snapshot(host).files.remove(&file.key()).unwrap_or_default();
    let kept = record.checkpoints.into_iter().find(|kept| kept.attempt == attempt);
    let image = world.history.kept(&file.name).into_iter().find(|image| image.attempt == attempt);
    if let Some((kept, image)) = kept.zip(image).filter(|_| !world.fault_log.exceeds_parity()) {
        survive(world, kept.root, image, sealed);
    }
}

fn survive(world: &World, root: Root, image: Arc<Image>, sealed: Duration) {
    let (cluster, mut domains) = (&world.cluster, world.fault_log.losses(sealed));
    while domains.len() < cluster.parity.into() {
        domains.extend(world.fault_log.domain(world.rng.pick(&world.servers())));
    }
    let lost = cluster.servers.iter().filter(|server| domains.contains(&server.failure_domain));
    let lost: BTreeSet<_> = lost.map(|server| server.id).collect();
    let copy = World::new(SharedRng::new(world.rng.any()), cluster.clone(), None);
    for id in cluster.servers.iter().map(|server| server.id).filter(|id| !lost.contains(id)) {
        if !world.fault_log.has_disk_failed_before(id, sealed) {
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
    let (attempt, inside) = (image.attempt, copy.clone());
    let record = copy.run(|host| async move {
        host.sleep(Duration::from_millis(20)).await;
        if let Err(description) = read_back(&inside, &host, &root, &image, &lost).await {
            inside.violate(Promise::Durable, format!("without servers {lost:?}: {description}"));
        }
    });
    record.reached.into_iter().for_each(|what| world.count(what));
    record.violation.inspect(|v| world.violate(v.promise, format!("{attempt}, {}", v.description)));
}

async fn read_back(
    world: &World,
    host: &Host,
    root: &Root,
    image: &Image,
    lost: &BTreeSet<ServerId>,
) -> Result<(), Box<dyn std::error::Error>> {
    let servers = Servers::new(host, &world.cluster, 0, 1);
    let reader = Reader::new(&servers, lost.clone());
    let manifest = reader.manifest(root).await?;
    let parts = manifest.parts().into_iter().chain(root.parts.iter().copied());
    if manifest
        .parts()
        .iter()
        .any(|part| world.cluster.server(part.server).is_some_and(|s| s.retired))
    {
        world.count("saved to a borrowed server");
    }
    let lacking = servers.scrub(parts.filter(|part| !lost.contains(&part.server))).await;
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
    let all = image.file.extents(image.size());
    let (mut bytes, memory) = (vec![0; image.bytes.len()], Budget::new(usize::MAX));
    sheaf_store::Image::new(Arc::new(reader), manifest)
        .read_over(&all, &all, &mut bytes, &memory)
        .await?;
    if let Some(offset) = bytes.iter().zip(&image.bytes).position(|(found, due)| found != due) {
        let (promise, description) = image.wrong_byte(offset, Promise::Durable);
        world.violate(promise, description);
    }
    Ok(())
}
