//! Carrying out the actions of one round of reclaiming.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use futures::future::join_all;
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::reclaim::{Action, Deletion, Event, Reclaimer, Scope};
use sheaf_core::snapshot::{Snapshot, SnapshotUpdate};
use sheaf_core::{AttemptId, Boot, ServerId, SheafError};
use sheaf_net::Step;

use crate::Context;

/// The [actions](Action) that the servers and a folder each carry out in their own way.
#[async_trait]
pub trait Backend: Sync {
    /// Brings `snapshot` up to date.
    async fn read_catalog(&self, snapshot: &mut Snapshot) -> Result<SnapshotUpdate, SheafError>;

    async fn find_attempts(
        &self,
        skip: &BTreeMap<ServerId, Boot>,
    ) -> Result<Event<'static>, SheafError>;

    async fn list_objects(&self, attempts: &[AttemptId]) -> Result<Event<'static>, SheafError>;

    async fn make_catalog_durable(
        &self,
        snapshot: &Snapshot,
        with_new_entry: bool,
    ) -> Result<LogPosition, SheafError>;

    /// Gives the servers that may not have deleted their parts.
    async fn delete(&self, deletion: Deletion<'_>) -> Result<BTreeSet<ServerId>, SheafError>;
}

/// What lasts from one round to the next.
#[derive(Default)]
pub struct ReclaimState {
    pub reclaimer: Reclaimer,
    /// The catalog as the reclaimer last read it.
    pub snapshot: Snapshot,
}

impl ReclaimState {
    /// Runs one round to its end, or until an action fails.
    pub(super) async fn run_round(
        &mut self,
        context: &Context,
        backend: &dyn Backend,
        scope: Scope,
    ) -> Result<(), SheafError> {
        let Self { reclaimer, snapshot } = self;
        reclaimer.start(scope);
        while let Some(action) = reclaimer.action() {
            let event = match action {
                Action::ReadCatalog => {
                    let update = backend.read_catalog(snapshot).await?;
                    Event::CatalogRead(snapshot, update)
                }
                Action::FindAttempts { skip } => backend.find_attempts(skip).await?,
                Action::RemoveAbandonedDrafts => {
                    remove_abandoned_drafts(context, snapshot).await?;
                    Event::DraftsRemoved
                }
                Action::ListObjects(attempts) => backend.list_objects(attempts).await?,
                Action::ReadManifests(roots) => {
                    let reads = roots.into_iter().map(|root| context.manifest_parts(root));
                    Event::ManifestsRead(join_all(reads).await)
                }
                Action::MakeCatalogDurable { with_new_entry } => {
                    let position = backend.make_catalog_durable(snapshot, with_new_entry).await?;
                    context.host.step(Step::Reclaiming).await;
                    Event::CatalogDurable(position)
                }
                Action::Delete(deletion) => {
                    Event::Deleted { failed: backend.delete(deletion).await? }
                }
            };
            reclaimer.handle(event)?;
        }
        Ok(())
    }
}

/// Removes the drafts that are abandoned in `snapshot`, and says whether there were any.
pub async fn remove_abandoned_drafts(
    context: &Context,
    snapshot: &Snapshot,
) -> Result<bool, SheafError> {
    let abandoned = Vec::from_iter(snapshot.abandoned_drafts());
    for (name, file) in &abandoned {
        context.retry_catalog(|| context.ledger.remove_draft(name, file)).await?;
    }
    Ok(!abandoned.is_empty())
}
