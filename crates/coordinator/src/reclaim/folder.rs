//! Reclaiming in a folder. No server runs there, so jobs and commands do it themselves.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::image::Part;
use sheaf_core::reclaim::{Deletion, Event};
use sheaf_core::snapshot::{Snapshot, SnapshotUpdate};
use sheaf_core::{AttemptId, Boot, ServerId, SheafError};
use sheaf_store::Folder;

use super::dead_jobs::end_dead_attempts;
use super::round::{Backend, remove_abandoned_drafts};
use crate::Context;

pub struct InFolder<'a> {
    pub context: &'a Context,
    pub folder: &'a Folder,
}

#[async_trait]
impl Backend for InFolder<'_> {
    /// Nothing else in a folder ends dead attempts or removes abandoned drafts, so this does both.
    /// Every round lists all attempts, and so needs no account of what has changed.
    async fn read_catalog(&self, snapshot: &mut Snapshot) -> Result<SnapshotUpdate, SheafError> {
        *snapshot = self.context.snapshot().await?;
        if end_dead_attempts(self.context, snapshot).await? {
            *snapshot = self.context.snapshot().await?;
        }
        if remove_abandoned_drafts(self.context, snapshot).await? {
            *snapshot = self.context.snapshot().await?;
        }
        Ok(SnapshotUpdate { is_whole: true, ..SnapshotUpdate::default() })
    }

    /// An attempt's directory is made only after the catalog has opened the attempt.
    async fn find_attempts(
        &self,
        _skip: &BTreeMap<ServerId, Boot>,
    ) -> Result<Event<'static>, SheafError> {
        let attempts = self.folder.attempts().await?;
        Ok(Event::AttemptsFound { attempts, servers: BTreeMap::new() })
    }

    async fn list_objects(&self, attempts: &[AttemptId]) -> Result<Event<'static>, SheafError> {
        let mut objects = BTreeSet::new();
        for &attempt in attempts {
            let listed = self.folder.objects(attempt).await?;
            objects.extend(listed.into_iter().map(|object| (Part::IN_FOLDER, object)));
        }
        Ok(Event::ObjectsListed { objects, failed: BTreeSet::new() })
    }

    /// A folder's snapshot is durable when it has been read. No copy of the catalog can take its
    /// place either, so a new entry would prove nothing.
    async fn make_catalog_durable(
        &self,
        snapshot: &Snapshot,
        _with_new_entry: bool,
    ) -> Result<LogPosition, SheafError> {
        Ok(snapshot.head.position)
    }

    /// Goes on after an error, so that one bad file does not keep all the space.
    async fn delete(&self, deletion: Deletion<'_>) -> Result<BTreeSet<ServerId>, SheafError> {
        let mut result = Ok(());
        for &attempt in deletion.attempts {
            result = result.and(self.folder.delete_attempt(attempt).await);
        }
        for &(_, object) in deletion.objects {
            result = result.and(self.folder.delete(object).await);
        }
        result.map(|()| BTreeSet::new())
    }
}
