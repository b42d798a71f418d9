//! The calls to the file system that this process's writers are waiting for.

use std::time::Duration;

use sheaf_core::{AttemptId, Epoch, ObjectId};

use super::Folder;

/// When a call began, and for which object.
pub type FileCall = (Duration, ObjectId);

/// A call that counts as waiting until this is dropped.
pub struct Waiting<'a> {
    folder: &'a Folder,
    call: FileCall,
}

impl Folder {
    pub(super) fn note_waiting(&self, object: ObjectId) -> Waiting<'_> {
        let call = (self.host.now(), object);
        self.calls.lock().push(call);
        Waiting { folder: self, call }
    }

    /// Which object of a grant has waited longest, and how long.
    pub(crate) fn longest_call(
        &self,
        attempt: AttemptId,
        epoch: Epoch,
    ) -> Option<(ObjectId, Duration)> {
        let is_of_grant =
            |(_, object): &&FileCall| (object.attempt, object.epoch) == (attempt, epoch);
        let (began, object) = *self.calls.lock().iter().filter(is_of_grant).min()?;
        Some((object, self.host.now().saturating_sub(began)))
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut calls = self.folder.calls.lock();
        if let Some(place) = calls.iter().position(|call| *call == self.call) {
            calls.swap_remove(place);
        }
    }
}
