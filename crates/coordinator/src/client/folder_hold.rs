//! Keeping a [hold in a folder](sheaf_folder::Hold) alive.

use futures::channel::oneshot;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::timeouts;
use sheaf_folder::Folder;
use sheaf_net::JoinHandle;

use super::StoreClient;
use crate::Context;

/// A hold that is renewed until it is released. If it is dropped instead, it lapses.
pub struct FolderHold {
    end: oneshot::Sender<()>,
    renewing: JoinHandle<()>,
}

impl Context {
    /// The folder, unless the store is a cluster.
    pub(crate) fn folder(&self) -> Option<Folder> {
        Folder::of(&self.host, self.cluster.stripe)
    }
}

impl StoreClient {
    /// Holds a `checkpoint`, if it is in a folder where that is possible. On servers, reading holds it.
    pub async fn hold_in_folder(&self, checkpoint: &KeptCheckpoint) -> Option<FolderHold> {
        let context = &self.context;
        // One that is pinned does not expire.
        let folder = context.folder().filter(|_| checkpoint.pin.is_none())?;
        let mut hold = folder.hold(checkpoint).await?;
        let (host, (end, mut ended)) = (context.host.clone(), oneshot::channel());
        let renew = async move {
            while host.timeout(timeouts::FOLDER_HOLD / 6, &mut ended).await.is_none() {
                hold.renew().await;
            }
            hold.release().await;
        };
        Some(FolderHold { end, renewing: context.host.task(renew) })
    }
}

impl FolderHold {
    /// Ends it, and frees what only it has kept.
    pub async fn release(self) {
        self.end.send(()).ok();
        self.renewing.await;
    }
}
