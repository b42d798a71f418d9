//! Keeping a backup that is copied into the folder of a running server.
//!
//! Its files arrive in any order. So the server [sets all aside](crate::aside) before it writes over a
//! copy of the catalog that it has not written, and before it deletes an object that it has not stored.

use std::io;
use std::sync::Arc;

use sheaf_core::ObjectId;
use sheaf_core::catalog_log::Changes;
use sheaf_core::message::server::ServerError;

use crate::copy_state::Files;
use crate::folder::find_sealed;
use crate::keeping::Reason;
use crate::server::Server;

impl Server {
    /// Sets aside the copies that have taken the place of the server's own, and says whether there
    /// were any. Blocks.
    pub(crate) fn keep_foreign_copies(&self, files: &mut Files) -> io::Result<bool> {
        let keep = |copy| self.set_all_aside(copy, Reason::PutBack);
        let were_replaced = files.files.rescue_foreign(&*self.disk, keep)?;
        if were_replaced {
            self.copy.note_lost(files);
        }
        Ok(were_replaced)
    }

    /// Sets all aside if the folder has one of these `objects` that the server has not put there.
    pub(crate) async fn keep_foreign_objects(
        self: &Arc<Self>,
        objects: &[ObjectId],
    ) -> Result<(), ServerError> {
        let is_unknown = |server: &Self, id| !server.objects.lock().is_own(id);
        let unknown = Vec::from_iter(objects.iter().copied().filter(|id| is_unknown(self, *id)));
        if unknown.is_empty() {
            return Ok(());
        }
        let keep = move |server: &Self| {
            for id in unknown {
                let is_there = find_sealed(&*server.disk, id)?.is_some();
                if is_there && is_unknown(server, id) && !server.is_set_aside(id.attempt)? {
                    server.set_all_aside(Changes::default(), Reason::PutBack)?;
                }
            }
            Ok(())
        };
        self.on_disk(|server| keep(server).map_err(|error| server.handle_other_error(&error))).await
    }
}
