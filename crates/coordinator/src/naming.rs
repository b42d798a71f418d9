//! From the name that a program gives to the file that it means, so that no model starts from nothing
//! by mistake.

use sheaf_core::{FileName, SheafError, Status};

use crate::Context;
use crate::attempt::Attempt;

impl Attempt<'_> {
    /// The one name of the file that a job has spelt as `given`.
    pub async fn stored_name(&self, given: &FileName) -> Result<FileName, SheafError> {
        // The library has made that name itself.
        if given.draft_owner().is_some() {
            return Ok(given.clone());
        }
        self.context.backend.stored_name(self, given, None).await
    }
}

impl Context {
    /// Passes on the `result` of a read of `file`, unless it says that nothing is there and something is.
    pub(crate) async fn unless_unimported<T>(
        &self,
        file: &FileName,
        result: Result<T, SheafError>,
    ) -> Result<T, SheafError> {
        let is_absent = result.as_ref().is_err_and(|error| error.status == Status::NotCommitted);
        // A draft has no path at which anybody could have put a file.
        if is_absent && file.draft_owner().is_none() {
            self.backend.refuse_unimported(self, file).await?;
        }
        result
    }
}
