//! Reclaiming on the servers of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::message::server::{Delete, Inventory, MAX_BATCH};
use sheaf_core::reclaim::{Deletion, Event};
use sheaf_core::snapshot::Snapshot;
use sheaf_core::{AttemptId, Boot, ObjectId, ServerId, SheafError};

use crate::Context;

pub struct OnServers<'a> {
    pub context: &'a Context,
    /// The servers begin to delete one after another, spread over this time. Freeing space holds a
    /// disk up, and a call that meets all disks at it takes several times as long.
    pub spread: Duration,
}

impl OnServers<'_> {
    /// Gives `visit` a server's objects of `attempts`, or all its objects if `attempts` is empty.
    /// Returns `None` if the server does not answer to the end.
    async fn inventory(
        &self,
        server: ServerId,
        attempts: &[AttemptId],
        mut visit: impl FnMut(ObjectId),
    ) -> Option<()> {
        let mut after = None;
        loop {
            let request = Inventory { attempts: attempts.to_vec(), after };
            let page = self.context.servers.ask(server, request).await?.ok()?;
            page.iter().copied().for_each(&mut visit);
            if page.len() < MAX_BATCH {
                return Some(());
            }
            after = page.last().copied();
        }
    }

    /// Deletes `parts`, which are all on one server, after `delay`. Gives the server if it fails.
    async fn delete_on_one(
        &self,
        parts: &[(ServerId, ObjectId)],
        position: LogPosition,
        delay: Duration,
    ) -> Option<ServerId> {
        self.context.host.sleep(delay).await;
        for page in parts.chunks(MAX_BATCH) {
            let (server, objects) = (page[0].0, page.iter().map(|(_, object)| *object).collect());
            if self.context.servers.ask(server, Delete { objects, position }).await != Some(Ok(()))
            {
                return Some(server);
            }
        }
        None
    }

    pub async fn find_attempts(
        &self,
        skip: &BTreeMap<ServerId, Boot>,
    ) -> Result<Event<'static>, SheafError> {
        let mut healths = self.context.servers.health().await;
        healths.retain(|server, health| skip.get(server) != Some(&health.boot));
        if healths.is_empty() {
            return Ok(Event::NothingToList);
        }
        let list = async |server| {
            let mut attempts = BTreeSet::new();
            let note = |object: ObjectId| _ = attempts.insert(object.attempt);
            self.inventory(server, &[], note).await.map(|()| (server, attempts))
        };
        let (mut attempts, mut servers) = (BTreeSet::new(), BTreeMap::new());
        let listings = join_all(healths.keys().copied().map(list)).await;
        for (server, found) in listings.into_iter().flatten() {
            attempts.extend(found);
            servers.insert(server, healths[&server].boot);
        }
        Ok(Event::AttemptsFound { attempts, servers })
    }

    pub async fn list_objects(&self, attempts: &[AttemptId]) -> Result<Event<'static>, SheafError> {
        let objects = Mutex::new(BTreeSet::new());
        let list = async |server| {
            let note = |object| _ = objects.lock().insert((server, object));
            self.inventory(server, attempts, note).await.is_none().then_some(server)
        };
        let servers = Vec::from_iter(self.context.cluster.servers.iter().map(|server| server.id));
        let failed = join_all(servers.into_iter().map(list)).await.into_iter().flatten().collect();
        Ok(Event::ObjectsListed { objects: objects.into_inner(), failed })
    }

    pub async fn make_catalog_durable(
        &self,
        snapshot: &Snapshot,
        with_new_entry: bool,
    ) -> Result<LogPosition, SheafError> {
        self.context.ledger.make_durable(snapshot).await?;
        match with_new_entry {
            true => Ok(self.context.ledger.fresh_position().await?),
            false => Ok(snapshot.head.position),
        }
    }

    /// Gives the servers that may not have deleted their parts.
    pub async fn delete(&self, deletion: Deletion<'_>) -> Result<BTreeSet<ServerId>, SheafError> {
        let garbage = Vec::from_iter(deletion.objects.iter().copied());
        let gap = self.spread / self.context.cluster.servers.len() as u32;
        let by_server = (0..).zip(garbage.chunk_by(|a, b| a.0 == b.0));
        let deletions: Vec<_> = by_server
            .map(|(turn, parts)| self.delete_on_one(parts, deletion.position, gap * turn))
            .collect();
        let failed: BTreeSet<_> = join_all(deletions).await.into_iter().flatten().collect();
        let objects = garbage.iter().filter(|(server, _)| !failed.contains(server)).count();
        tracing::info!(event = "reclaim", objects, "freed what nothing needs");
        Ok(failed)
    }
}
