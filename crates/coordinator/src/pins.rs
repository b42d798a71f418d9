//! Telling a save that has found no room that some checkpoints will never expire to make any.

use sheaf_core::{FileName, SheafError, Status, timeouts};
use sheaf_fs::within_from;

use crate::Context;

impl Context {
    /// Gives the `error` of a save of `file`. If that is a lack of room, it names the file's pins.
    pub(crate) async fn with_remark_on_pins(
        &self,
        file: &FileName,
        error: SheafError,
    ) -> SheafError {
        if error.status != Status::NoSpace {
            return error;
        }
        let look = self.host.timeout(timeouts::LOOK_FOR_PINS, self.backend.file(self, file));
        let Some(Ok(mut record)) = look.await else { return error };
        // What is in `SHEAF_FROM` takes none of this store's room.
        record.checkpoints.retain(|kept| within_from(&kept.root.dir).is_none());
        error.status.because(error.message + &record.remark_on_pins(file))
    }
}
