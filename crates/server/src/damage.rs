//! What follows from an error of the disk.
//!
//! - An open object survives no error. It is dropped, and its bytes are written again elsewhere.
//! - A sealed object that is damaged is marked, durably, so that it is repaired. Until then its
//!   good stripes can still be read. So is one that the disk refuses to read, but its reader is
//!   not told that it is damaged.
//! - A file is missing only if its folder is there.
//! - An object is not blamed for the error if [the whole disk](crate::disk_probe) has failed.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use sheaf_core::ObjectId;
use sheaf_core::disk_health::DiskHealth;
use sheaf_core::message::server::ServerError;

use crate::disk::{is_exhaustion, server_error};
use crate::folder::STAMP;
use crate::format::Kind;
use crate::objects::{Object, State};
use crate::server::Server;

impl Server {
    /// Acts on an error that concerns no object. This blocks.
    pub(crate) fn handle_other_error(&self, error: &io::Error) -> ServerError {
        match self.explain(error) {
            why @ (ServerError::NoSpace | ServerError::Missing) => why,
            why => self.diagnose_disk().err().unwrap_or(why),
        }
    }

    /// What a client is told of the disk's `error`. This blocks.
    pub(crate) fn explain(&self, error: &io::Error) -> ServerError {
        match server_error(error) {
            ServerError::Missing if self.disk.stat(STAMP).is_err() => {
                ServerError::Failed(format!("the server's folder is out of reach: {error}"))
            }
            why => why,
        }
    }

    /// Acts on an error that came of using `object`, to which the caller has access.
    pub(crate) fn handle_disk_error(&self, object: &Object, error: &io::Error) -> ServerError {
        let id = object.id;
        let is_known = matches!(*object.state.lock(), State::Sealed { damaged: true, .. });
        // Every read of a rotten stripe fails again, and need not cost a probe each time.
        let why = if is_known { self.explain(error) } else { self.handle_other_error(error) };
        if !is_known && object.is_sealed() && !is_exhaustion(error) {
            self.disk_health.update(DiskHealth::note_bad_object);
        }
        let is_damage =
            matches!(why, ServerError::Damaged | ServerError::Unreadable(_) | ServerError::Missing);
        let mut state = object.state.lock();
        let record = match &mut *state {
            State::Dropped(earlier) => return earlier.clone(),
            State::Open(_) => {
                *state = State::Dropped(why.clone());
                Self::remove_files
            }
            State::Sealed { damaged: damaged @ false, .. } if is_damage => {
                *damaged = true;
                if why == ServerError::Missing { Self::mark_gone } else { Self::mark_damaged }
            }
            // The damage is known already, or the error is not the object's fault, as when
            // descriptors have run out.
            State::Sealed { .. } => return why,
        };
        drop(state);
        let (event, server) = ("damage", self.id.0);
        tracing::warn!(event, server, object = %id, reason = %error, "giving up on an object");
        if let Err(error) = record(self, id) {
            tracing::warn!(server = %self.id, object = %id, "cannot record that: {error}");
        }
        self.damage_found.fetch_add(u64::from(is_damage), SeqCst);
        why
    }

    /// Nothing is removed: if the file was only moved away, a restart finds it once it is back.
    fn mark_gone(&self, id: ObjectId) -> io::Result<()> {
        self.forget(id);
        Ok(())
    }

    fn mark_damaged(&self, id: ObjectId) -> io::Result<()> {
        let mark = || self.disk.create(&Kind::Damaged.name(id));
        let (marked, synced) = self.folder_syncs.after(&*self.disk, mark);
        marked.and(synced)
    }
}
