//! What a name that a program gives stands for in a folder. Nothing here writes to it.

use sheaf_core::folder::{FROM_DIR, file_path};
use sheaf_core::{FileName, SheafError, Status};
use sheaf_fs::parent_dir;

use super::Folder;
use super::afresh::unless_absent;

impl Folder {
    /// The plain path from the folder that `given` spells, which may be a whole path.
    pub async fn stored_name(&self, given: &FileName) -> Result<FileName, SheafError> {
        // A model has joined a directory and an empty name.
        if given.as_str().ends_with('/') {
            return Err(Status::Invalid.because(format!("{given} names a directory, and no file")));
        }
        let plain = given.plain();
        if !plain.as_str().starts_with('/') {
            return Ok(plain);
        }
        let within = self.files.path_within(plain.as_str()).await;
        match within.map_err(self.files.error("look at", plain.as_str()))? {
            Some(rest) if !rest.is_empty() => FileName::new(&rest),
            _ => Err(Status::Invalid.because(format!(
                "{given} is not in {}. Give a relative path, or set SHEAF_STORE to a folder above it",
                self.files.show("")
            ))),
        }
    }

    /// Fails if `file` has no checkpoint, but someone has put an ordinary file at its path, here or
    /// in `SHEAF_FROM`. A model that was told only of the absence would start from nothing.
    pub async fn refuse_unimported(&self, file: &FileName) -> Result<(), SheafError> {
        let own = file_path(file)?;
        for path in [own.to_owned(), format!("{FROM_DIR}/{own}")] {
            // The first look may find what a first save has just published, or `sheaf rm` is removing.
            if self.is_data_file(&path).await?
                && !self.has_checkpoint(file).await?
                && self.is_data_file(&path).await?
            {
                let shown = self.files.show(&path);
                return Err(Status::Conflict.because(format!(
                    "{file} has no checkpoint, but {shown} is an ordinary file. To restart from it, \
                     run `sheaf import {shown} {file}`. Move it away to start without it"
                )));
            }
        }
        Ok(())
    }

    async fn is_data_file(&self, path: &str) -> Result<bool, SheafError> {
        self.refresh(parent_dir(path)).await?;
        let found = unless_absent(self.files.is_data_file(path).await);
        Ok(found.map_err(self.files.error("look at", path))? == Some(true))
    }

    async fn has_checkpoint(&self, file: &FileName) -> Result<bool, SheafError> {
        Ok(!self.checkpoints(file)?.numbers().await?.is_empty()
            || !self.checkpoints_to_start_from(file).await?.numbers().await?.is_empty())
    }
}
