//! The steps that an attempt takes only in a folder, and how it retries them.

use std::collections::BTreeSet;

use sheaf_core::arrays::Contents;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{FileName, SheafError, Status};

use crate::attempt::Attempt;

impl Attempt<'_> {
    /// If the attempt is for a flat file, creates its image and describes the `arrays` in it.
    pub async fn create_image(
        &self,
        file: &FileName,
        size: u64,
        base: Option<&KeptCheckpoint>,
        arrays: &Contents,
    ) -> Result<(), SheafError> {
        let Some(folder) = self.flat_folder() else { return Ok(()) };
        let old = base.map(|base| base.arrays.clone()).unwrap_or_default();
        let image = self.retry_in_folder(|| folder.create_image(self.id, file, size)).await?;
        let descriptions = self.retry_in_folder(|| folder.describe(self.id, &old, arrays)).await?;
        for unstaged in descriptions.iter().chain([&image]) {
            self.retry_in_folder(|| folder.stage(unstaged)).await?;
        }
        Ok(())
    }

    /// Runs `step` until it succeeds, or its error cannot pass or has lasted too long.
    pub async fn retry_in_folder<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let mut retries = self.retry.start(1);
        loop {
            match step().await {
                Ok(done) => return Ok(done),
                Err(error) => {
                    self.make_room_after(&error).await;
                    retries.wait_or_fail(error).await?
                }
            }
        }
    }

    /// Reclaims what nothing needs, if `error` says that the folder is full.
    pub async fn make_room_after(&self, error: &SheafError) {
        if error.status == Status::NoSpace {
            self.context.make_room(self.id, &BTreeSet::new(), false).await.ok();
        }
    }
}
