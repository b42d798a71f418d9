//! When a server that was wiped or has rotted stops being an excuse: once it again has all that the
//! catalog refers to. The disks are read in a world of their own, which changes nothing in this one.

use std::time::Duration;

use sheaf_core::image::Root;
use sheaf_net::Host;
use sheaf_store::{Reader, SegmentReader, Servers};

use crate::rng::SharedRng;
use crate::world::{Site, World};

const REPAIRED: &str = "losses repaired before a call";

/// Ends the losses in the fault log, if all of them have been repaired.
pub fn note_repairs(world: &World, host: &Host) {
    let is_on_servers = world.cluster.folder.is_none();
    if !is_on_servers || !world.fault_log.has_unrepaired_loss() || world.history.ignores_catalog() {
        return;
    }
    let snapshot = world.snapshot(host);
    // An open attempt may need parts that no file refers to.
    if !snapshot.open.is_empty() {
        return;
    }
    let kept = snapshot.files.into_values().flat_map(|file| file.checkpoints);
    let roots: Vec<_> = kept.map(|kept| kept.root).collect();
    let copy = World::new(SharedRng::new(0), world.cluster.clone(), None);
    for id in world.cluster.servers.iter().map(|server| server.id) {
        copy.disk(id).restore(&world.disk(id).snapshot());
        let server = copy.clone();
        let main = |host| async move { _ = server.run_server(&host, id).await };
        copy.launch(format!("copy of server{id}"), Site::Server(id), main);
    }
    let inside = copy.clone();
    let record = copy.run(|host| async move {
        host.sleep(Duration::from_millis(20)).await;
        if are_whole(&inside, &host, &roots).await {
            inside.count(REPAIRED);
        }
    });
    if record.reached.contains(REPAIRED) {
        world.count(REPAIRED);
        world.fault_log.note_repaired(world.now());
    }
}

async fn are_whole(world: &World, host: &Host, roots: &[Root]) -> bool {
    let servers = Servers::new(host, &world.cluster, 0, 1);
    let reader = Reader::new(&servers, Default::default());
    for root in roots {
        let Ok(manifest) = reader.manifest(root).await else { return false };
        let parts = manifest.parts().into_iter().chain(root.parts.iter().copied());
        if !servers.scrub(parts).await.is_empty() {
            return false;
        }
    }
    true
}
