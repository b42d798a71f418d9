//! Power fails at every operation of the disk, and what was promised must still be there.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use sheaf_core::ObjectId;
use sheaf_core::image::Part;
use sheaf_core::message::server::{Confirm, Scrub, Seal};
use sheaf_server::format::Kind;

use crate::rig::{Running, STRIPE, Site, object};

const STRIPES: [(u64, u64); 3] = [(2, 7), (0, STRIPE), (3, 40)];
const SEEDS: u64 = 24;

/// What a client has been told.
#[derive(Default)]
struct Promises {
    sealed: Vec<Part>,
    deleted: Vec<Part>,
    /// How many changes of the catalog the server has copied.
    copied: u64,
}

impl Promises {
    async fn save(&mut self, server: &Running, serials: [u32; 2]) {
        let writes =
            serials.map(|serial| STRIPES.map(|(slot, length)| server.put(serial, slot, length)));
        if join_all(writes.into_iter().flatten()).await.iter().all(Result::is_ok) {
            let parts = serials.map(|serial| server.part(serial, STRIPE + 47));
            let refused = server.ask(Seal(parts.to_vec())).await.0;
            let is_sealed = |part: &Part| refused.iter().all(|(id, _)| *id != part.object);
            self.sealed.extend(parts.into_iter().filter(is_sealed));
        }
        if let Ok(position) = server.copy_a_change().await {
            self.copied = position.index;
        }
    }

    async fn reclaim(&mut self, server: &Running) {
        if let Some(part) = self.sealed.pop()
            && server.delete([part.object]).await.is_ok()
        {
            self.deleted.push(part);
        }
    }

    async fn are_kept_by(&self, site: &Site, server: &Running) -> bool {
        let listed = server.inventory().await;
        let stripes = self.sealed.iter().flat_map(|part| {
            STRIPES.map(|(slot, length)| server.get(part.object.serial, slot, length))
        });
        join_all(stripes).await.iter().all(Result::is_ok)
            && server.ask(Confirm(self.sealed.clone())).await.refused.0.is_empty()
            && self.deleted.iter().all(|part| !listed.contains(&part.object))
            && server.health().await.position.index >= self.copied
            // Nor may a crash leave anything that passes for sealed and is not whole.
            && server.ask(Scrub(sealed_of(site, listed))).await.0.is_empty()
    }
}

/// A boot also lists the open objects that it has resumed, and promises nothing for those.
fn sealed_of(site: &Site, mut listed: Vec<ObjectId>) -> Vec<ObjectId> {
    listed.retain(|id| site.disk.names().contains(&Kind::Sealed.name(*id)));
    listed
}

/// Runs from an empty disk for `operations`, cuts the power, and restarts. Says whether all
/// promises were kept, and whether the work was cut short.
async fn survives(site: &Site, operations: u64, seed: u64) -> (bool, bool) {
    let (disk, mut promises) = (site.disk.mount(), Promises::default());
    site.disk.stop_after(operations);
    if let Ok(server) = site.start_on(disk).await {
        promises.save(&server, [0, 1]).await;
        promises.save(&server, [2, 3]).await;
        promises.reclaim(&server).await;
        promises.save(&server, [4, 5]).await;
    }
    let cut_short = site.disk.operations() == operations;
    if seed.is_multiple_of(2) {
        // Only the process dies at first, and what the next one confirms is a promise too.
        let server = site.start().await;
        let listed = sealed_of(site, server.inventory().await);
        let found = (0..6).filter(|serial| listed.contains(&object(*serial)));
        let boot = promises.sealed.first().map(|part| part.boot);
        promises
            .sealed
            .extend(found.filter_map(|n| Some(Part { boot: boot?, ..server.part(n, 1) })));
        promises.copied = promises.copied.max(server.health().await.position.index);
    }
    site.disk.crash(seed);
    // Or the server would fetch again what it has lost.
    site.catalog.down.store(true, Relaxed);
    (promises.are_kept_by(site, &site.start().await).await, cut_short)
}

/// How many crashes were tried, and how many of them broke a promise.
async fn crash_everywhere(prepare: impl Fn(&Site)) -> (u32, u32) {
    let (mut tried, mut broken) = (0, 0);
    for seed in 0..SEEDS {
        for operations in 0.. {
            let site = Site::new(seed).await;
            prepare(&site);
            let (kept, cut_short) = survives(&site, operations, seed * 1001 + operations).await;
            (tried, broken) = (tried + 1, broken + u32::from(!kept));
            if !cut_short {
                break;
            }
        }
    }
    (tried, broken)
}

#[tokio::test(start_paused = true)]
async fn no_crash_breaks_a_promise() {
    let (tried, broken) = crash_everywhere(|_| ()).await;
    println!("{broken} of {tried} crashes broke a promise");
    assert!(tried > 50 * SEEDS as u32);
    assert_eq!(broken, 0);
}

/// Injected bugs exist only in debug builds.
#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn a_missing_sync_is_caught() {
    for bug in [sheaf_net::InjectedBug::NoDataSync, sheaf_net::InjectedBug::NoFolderSync] {
        let (tried, broken) = crash_everywhere(|site| *site.machine.bug.lock() = Some(bug)).await;
        println!("{bug:?}: {broken} of {tried} crashes broke a promise");
        assert!(broken > 0);
    }
}
