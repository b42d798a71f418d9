//! Freeing what nothing needs.
//!
//! The servers are listed *before* the catalog is read. An object in that listing was written by
//! an attempt that had been opened by then. If the catalog shows the attempt to be over, and no
//! kept or held manifest names the object, then nothing ever can again: every later manifest is
//! made from one of those. So it does not matter how long after that the deletion comes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::message::server::{Delete, Inventory, MAX_BATCH};
use sheaf_core::{Failure, ObjectId, ServerId};
use sheaf_net::Step;

use super::Keeper;
use crate::Context;

impl Keeper {
    /// Deletes every object that is of no more use. Says whether it could judge them all.
    pub async fn reclaim(&self) -> Result<bool, Failure> {
        self.reclaim_over(Duration::ZERO).await
    }

    /// The same, with the servers taking turns through `period`. Freeing space holds a disk up, and
    /// a call that meets all of them at it takes several times as long.
    pub(super) async fn reclaim_over(&self, period: Duration) -> Result<bool, Failure> {
        let Context { host, cluster, servers, .. } = &self.context;
        let listings =
            join_all(cluster.servers.iter().map(|server| self.inventory(server.id))).await;
        let mut dead: BTreeSet<_> = listings.into_iter().flatten().collect();
        let snapshot = self.snapshot().await?;
        self.remove_abandoned_drafts(&snapshot).await?;

        let open: BTreeSet<_> = snapshot.open.iter().map(|open| open.id).collect();
        dead.retain(|(_, object)| !open.contains(&object.attempt));
        let kept = snapshot.files.values().flat_map(|file| &file.kept);
        let held = snapshot.open.iter().flat_map(|open| &open.holds);
        let roots: Vec<_> = kept.chain(held).map(|kept| &kept.root).collect();
        let (reader, mut judged_all) = (self.context.reader(), true);
        for root in roots {
            let mut needed = root.parts.clone();
            match reader.manifest(root).await {
                Ok(manifest) => needed.extend(manifest.parts()),
                Err(_) => {
                    dead.retain(|(_, object)| !root.attempts.contains(&object.attempt));
                    judged_all = false;
                }
            }
            needed.iter().for_each(|part| _ = dead.remove(&(part.server, part.object)));
        }
        if !dead.is_empty() {
            // From here on, an older catalog would name objects that are gone.
            servers.witness(snapshot.commits, None).await;
            host.step(Step::Reclaiming).await;
            let dead: Vec<_> = dead.into_iter().collect();
            let turn = period / cluster.servers.len() as u32;
            let delete_in_turn = |(place, objects)| async move {
                host.sleep(turn * place).await;
                self.delete(objects).await
            };
            let deletions = (0u32..).zip(dead.chunk_by(|a, b| a.0 == b.0)).map(delete_in_turn);
            let objects: usize = join_all(deletions).await.into_iter().sum();
            tracing::info!(event = "reclaim", objects, "freed what nothing needs");
        }
        Ok(judged_all)
    }

    /// As much as a server will say of what it holds.
    async fn inventory(&self, server: ServerId) -> Vec<(ServerId, ObjectId)> {
        let mut objects = Vec::new();
        loop {
            let after = objects.last().map(|(_, object)| *object);
            let batch = self.context.servers.ask(server, Inventory { after }).await;
            let batch = batch.and_then(Result::ok).unwrap_or_default();
            objects.extend(batch.iter().map(|object| (server, *object)));
            if batch.len() < MAX_BATCH {
                return objects;
            }
        }
    }

    /// Says how many are gone. What is not deleted now will be listed again.
    async fn delete(&self, objects: &[(ServerId, ObjectId)]) -> usize {
        let mut gone = 0;
        for batch in objects.chunks(MAX_BATCH) {
            let request = Delete(batch.iter().map(|(_, object)| *object).collect());
            if let Some(Ok(())) = self.context.servers.ask(batch[0].0, request).await {
                gone += batch.len();
            }
        }
        gone
    }
}
