//! Listing and removing objects, for whoever reclaims their space.
//!
//! Both work on a full disk. A removal is answered only once it is durable.

use std::io;
use std::sync::Arc;

use futures::future::OptionFuture;
use sheaf_core::ObjectId;
use sheaf_core::message::server::{MAX_BATCH, Refusal};

use crate::damage::refusal;
use crate::format::Kind;
use crate::lookup::Page;
use crate::model::Charge;
use crate::objects::{Object, State};
use crate::server::Server;

impl Server {
    /// Lists what is on the disk now, and unsealed objects even if they have no file.
    pub(crate) async fn inventory(
        self: Arc<Self>,
        after: Option<ObjectId>,
    ) -> Result<Vec<ObjectId>, Refusal> {
        self.costs.pay(Charge::default()).await;
        let listed = self.on_disk(move |server| {
            let mut page = Page::new(MAX_BATCH);
            let unsealed = server.objects.lock().names(|object| !object.is_sealed());
            unsealed.into_iter().filter(|id| Some(*id) > after).for_each(|id| page.add(id));
            let stored = |id, kind| Some(id) > after && kind != Kind::Damaged;
            server.list_disk(&mut page, stored).map_err(|error| refusal(&error))?;
            Ok(page.names.into_iter().collect())
        });
        listed.await
    }

    pub(crate) async fn delete(self: Arc<Self>, objects: Vec<ObjectId>) -> Result<(), Refusal> {
        self.costs.pay(Charge::default()).await;
        let removed: io::Result<()> =
            self.each(objects, Self::delete_one).await.into_iter().collect();
        // A journalling file system frees the space only when it commits the removal.
        let synced = self.on_disk(|server| server.folder_syncs.after(&*server.disk, || ()).1).await;
        removed.and(synced).map_err(|error| refusal(&error))
    }

    async fn delete_one(self: Arc<Self>, id: ObjectId) -> io::Result<()> {
        let known = {
            let mut objects = self.objects.lock();
            objects.bar(id);
            objects.get(id).ok()
        };
        let object = OptionFuture::from(known.map(Object::exclusive)).await;
        let removed = self.on_disk(move |server| {
            if let Some(object) = &object {
                *object.state.lock() = State::Dropped(Refusal::Missing);
            }
            let removed = server.remove_files(id);
            server.forget(id);
            removed
        });
        removed.await
    }

    pub(crate) fn forget(&self, id: ObjectId) {
        self.objects.lock().forget(id);
        self.trailers.lock().remove(id);
    }

    pub(crate) fn remove_files(&self, id: ObjectId) -> io::Result<()> {
        Kind::ALL.into_iter().try_for_each(|kind| self.disk.remove(&kind.name(id)))
    }
}
