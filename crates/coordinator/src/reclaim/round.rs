//! Carrying out the actions of one round of reclaiming.

use futures::future::join_all;
use sheaf_core::SheafError;
use sheaf_core::reclaim::{Action, Event, Reclaimer, Scope};
use sheaf_core::snapshot::Snapshot;
use sheaf_net::Step;

use super::servers::OnServers;

/// What lasts from one round to the next.
#[derive(Default)]
pub struct ReclaimState {
    pub reclaimer: Reclaimer,
    /// The catalog as the reclaimer last read it.
    pub snapshot: Snapshot,
    /// Whether some server has failed to delete in the last round.
    pub(super) has_failed_deletion: bool,
}

impl ReclaimState {
    /// Runs one round to its end, or until an action fails.
    pub(super) async fn run_round(
        &mut self,
        servers: &OnServers<'_>,
        scope: Scope,
    ) -> Result<(), SheafError> {
        let context = servers.context;
        let Self { reclaimer, snapshot, has_failed_deletion } = self;
        *has_failed_deletion = false;
        reclaimer.start(scope);
        while let Some(action) = reclaimer.action() {
            let event = match action {
                Action::ReadCatalog => {
                    let update = context.ledger.update(snapshot).await?;
                    Event::CatalogRead(snapshot, update)
                }
                Action::FindAttempts { skip } => servers.find_attempts(skip).await?,
                Action::RemoveAbandonedDrafts => {
                    for (name, file) in Vec::from_iter(snapshot.abandoned_drafts()) {
                        context.retry_catalog(|| context.ledger.remove_draft(name, file)).await?;
                    }
                    Event::DraftsRemoved
                }
                Action::ListObjects(attempts) => servers.list_objects(attempts).await?,
                Action::ReadManifests(roots) => {
                    let reads = roots.into_iter().map(|root| context.manifest_parts(root));
                    Event::ManifestsRead(join_all(reads).await)
                }
                Action::MakeCatalogDurable { with_new_entry } => {
                    let position = servers.make_catalog_durable(snapshot, with_new_entry).await?;
                    context.host.step(Step::Reclaiming).await;
                    Event::CatalogDurable(position)
                }
                Action::Delete(deletion) => {
                    let failed = servers.delete(deletion).await?;
                    *has_failed_deletion |= !failed.is_empty();
                    Event::Deleted { failed }
                }
            };
            reclaimer.handle(event)?;
        }
        Ok(())
    }
}
