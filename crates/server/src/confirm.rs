//! Vouching, just before a commit, that sealed objects are still on this disk.
//!
//! Every part is looked up on the disk afresh. It counts only if it is sealed and undamaged, and
//! if the life of the server that its writer saw took all that was written.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::image::Part;
use sheaf_core::message::server::{PartErrors, ServerError};

use crate::damage::damage;
use crate::disk::Stat;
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
        let (seen, stat) = self.with_object(part.object, Self::look).await?;
        if stat != seen.stat {
            // Someone else has touched the file. It counts again once it is checked and synced.
            self.verify(part.object, Duration::ZERO).await?;
            self.with_object(part.object, move |server, object| server.adopt(object, stat)).await?;
        }
        // A name that was written in two lives of the server holds only what came in one of them.
        let complete = seen.boot == part.boot && seen.taken >= part.bytes;
        if complete { Ok(()) } else { Err(ServerError::Missing) }
    }

    /// A sealed and undamaged object as it was last seen, and its file as it is now.
    fn look(&self, object: &Object) -> Result<(Seen, Stat), ServerError> {
        let seen = match &*object.state.lock() {
            State::Sealed { damaged: false, seen } => *seen,
            State::Sealed { .. } => return Err(ServerError::Damaged),
            State::Open(_) => return Err(ServerError::Missing),
            State::Dropped(why) => return Err(why.clone()),
        };
        let seen = seen.map_or_else(|| self.load_trailer(object).map(|(_, seen)| seen), Ok)?;
        let stat = self.disk.stat(&Kind::Sealed.name(object.id));
        Ok((seen, stat.map_err(|error| self.blame(object, &error))?))
    }

    /// Syncs a file that was changed behind our back and has proved intact, and accepts it as it
    /// is.
    fn adopt(&self, object: &Object, stat: Stat) -> Result<(), ServerError> {
        let sync = || self.disk.sync(&Kind::Sealed.name(object.id));
        let (file, folder) = self.folder_syncs.after(&*self.disk, sync);
        file.and(folder).map_err(|error| self.blame(object, &damage(&error.to_string())))?;
        if let State::Sealed { seen: Some(seen), .. } = &mut *object.state.lock() {
            seen.stat = stat;
        }
        Ok(())
    }
}
