//! Finding and listing objects, although only some of the sealed ones are in memory.
//!
//! An object that is not in memory is sealed, or does not exist. The disk says which, just as it
//! would after a restart. A server that has never evicted an object need not ask it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use sheaf_core::ObjectId;
use sheaf_core::message::server::ServerError;
use sheaf_net::DiskAccess;

use crate::folder;
use crate::format::Kind;
use crate::objects::{Object, Objects};
use crate::server::Server;

/// The first names of a list that may be too long for memory.
pub struct NamePage {
    pub names: BTreeSet<ObjectId>,
    /// How many were left out.
    pub beyond: usize,
    limit: usize,
}

impl NamePage {
    pub fn new(limit: usize) -> Self {
        Self { names: BTreeSet::new(), beyond: 0, limit }
    }

    pub fn add(&mut self, id: ObjectId) {
        self.names.insert(id);
        if self.names.len() > self.limit {
            self.names.pop_last();
            self.beyond += 1;
        }
    }
}

impl Server {
    /// The object with this name.
    pub(crate) async fn find(self: &Arc<Self>, id: ObjectId) -> Result<Arc<Object>, ServerError> {
        self.look_up(id, |objects, id| objects.get(id)).await
    }

    /// As [`Self::on_disk`], with shared access to an object.
    pub(crate) async fn with_object<T: Send + 'static>(
        self: &Arc<Self>,
        id: ObjectId,
        work: impl FnOnce(&Self, &Object) -> Result<T, ServerError> + Send + 'static,
    ) -> Result<T, ServerError> {
        let object = self.find(id).await?.shared().await;
        self.on_disk(move |server| work(server, &object)).await
    }

    /// Brings the object into memory if it is only on the disk, and then calls `take`.
    pub(crate) async fn look_up(
        self: &Arc<Self>,
        id: ObjectId,
        take: impl FnOnce(&mut Objects, ObjectId) -> Result<Arc<Object>, ServerError>,
    ) -> Result<Arc<Object>, ServerError> {
        loop {
            let evictions = {
                let mut objects = self.objects.lock();
                if objects.is_complete() || objects.knows(id) {
                    return take(&mut objects, id);
                }
                objects.evictions()
            };
            let find = move |server: &Self| {
                let found = folder::find_sealed(&*server.disk, id);
                found.map_err(|error| server.handle_other_error(&error))
            };
            let found = self.on_disk(find).await?;
            let mut objects = self.objects.lock();
            // Otherwise the object may have come and gone from memory, and the answer be stale.
            if objects.evictions() == evictions {
                found.inspect(|damaged| objects.add_sealed(id, *damaged));
                return take(&mut objects, id);
            }
        }
    }

    /// Adds to `page` the objects on the disk that have a file that `pick` picks. This blocks.
    pub(crate) fn list_disk(
        &self,
        page: &mut NamePage,
        pick: impl Fn(ObjectId, Kind) -> bool,
    ) -> io::Result<()> {
        folder::scan(&*self.disk, |id, kind| {
            self.stall_timer.note_progress(DiskAccess::Other);
            if pick(id, kind) {
                page.add(id);
            }
        })
    }
}
