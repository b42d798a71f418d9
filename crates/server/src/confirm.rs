//! Confirming, just before a commit, that sealed objects are still on this disk.
//!
//! Every part is looked up on the disk afresh. It counts only if it is sealed and undamaged, and
//! if the boot that its writer names took all of its writes.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::image::Part;
use sheaf_core::message::server::{PartErrors, ServerError};

use crate::disk::{Stat, damage};
use crate::format::Kind;
use crate::model::Charge;
use crate::objects::{Object, Seen, State};
use crate::server::Server;

impl Server {
    pub(crate) async fn confirm(self: Arc<Self>, parts: Vec<Part>) -> PartErrors {
        self.costs.pay(Charge::default()).await;
        let verdicts = self.each(parts, |server, part| async move {
            server.confirm_part(part).await.err().map(|why| (part.object, why))
        });
        PartErrors(verdicts.await.into_iter().flatten().collect())
    }

    async fn confirm_part(self: &Arc<Self>, part: Part) -> Result<(), ServerError> {
        let (seen, stat) = self.with_object(part.object, Self::stat_sealed).await?;
        if stat != seen.stat {
            // Someone else has touched the file. It counts again once it is checked and synced.
            self.verify(part.object, Duration::ZERO).await?;
            self.with_object(part.object, move |server, object| server.adopt(object, stat)).await?;
        }
        // If the server restarted between two writes to an object, it holds only one boot's writes.
        let complete = seen.boot == part.boot && seen.taken >= part.bytes;
        if complete { Ok(()) } else { Err(ServerError::Missing) }
    }

    /// A sealed and undamaged object as it was last seen, and its file as it is now.
    fn stat_sealed(&self, object: &Object) -> Result<(Seen, Stat), ServerError> {
        let seen = match &*object.state.lock() {
            State::Sealed { damaged: false, seen } => *seen,
            State::Sealed { .. } => return Err(ServerError::Damaged),
            State::Open(_) => return Err(ServerError::Missing),
            State::Dropped(why) => return Err(why.clone()),
        };
        let seen = seen.map_or_else(|| self.load_trailer(object).map(|(_, seen)| seen), Ok)?;
        let stat = self.disk.stat(&Kind::Sealed.name(object.id));
        Ok((seen, stat.map_err(|error| self.handle_disk_error(object, &error))?))
    }

    /// Syncs and accepts a file that another program has touched, once it has proved intact.
    fn adopt(&self, object: &Object, stat: Stat) -> Result<(), ServerError> {
        let sync = || self.disk.sync(&Kind::Sealed.name(object.id));
        let (file, folder) = self.folder_syncs.after(&*self.disk, sync);
        file.and(folder)
            .map_err(|error| self.handle_disk_error(object, &damage(&error.to_string())))?;
        if let State::Sealed { seen: Some(seen), .. } = &mut *object.state.lock() {
            seen.stat = stat;
        }
        Ok(())
    }
}
