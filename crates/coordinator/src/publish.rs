//! Renaming the image of a committed flat checkpoint to its file's name.

use std::time::Duration;

use sheaf_core::folder::Format;
use sheaf_core::{AttemptId, FileName, Outcome};
use sheaf_net::{Backoff, Step};
use sheaf_store::Folder;

use crate::context::Context;

impl Context {
    /// Waits until the flat checkpoint that `id` has committed has the name of `file`. No rank may
    /// see success before that. The commit cannot be undone, so this retries for ever.
    pub(crate) async fn publish(&self, folder: &Folder, id: AttemptId, file: &FileName) {
        self.host.step(Step::Publishing).await;
        let mut backoff = Backoff::up_to(Duration::from_secs(10));
        while let Err(why) = folder.publish(id, file).await {
            tracing::warn!("a checkpoint is committed, and waits to be given its name: {why}");
            backoff.wait(&self.host).await;
        }
    }

    /// As [`Self::publish`], for a rank that has learnt the `outcome` of `id` from the catalog.
    pub(crate) async fn publish_if_saved(&self, id: AttemptId, outcome: Option<Outcome>) {
        let has_saved = outcome.is_some_and(|it| it.is_ok_and(|it| it.saved_by == Some(id)));
        let Some(folder) = self.folder.as_ref().filter(|_| has_saved) else { return };
        // If it is no longer the newest of its file, a later save has published it.
        let found = self.ledger.retry_forever(|| self.ledger.file_with_newest(id)).await;
        if let Some((name, _)) = found.filter(|(_, file)| file.format() == Format::Flat) {
            self.publish(folder, id, &name).await;
        }
    }
}
