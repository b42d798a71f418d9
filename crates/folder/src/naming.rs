//! What a name that a program gives stands for in a folder. Nothing here writes to it.

use sheaf_core::folder::{FROM_DIR, file_path};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{FileName, SheafError, Status};
use sheaf_fs::parent_dir;

use super::Folder;
use super::afresh::unless_absent;
use super::ownership::unless_unreadable;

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
    /// So this also fails as [`Self::check_may_be_new`] does.
    pub async fn refuse_unimported(&self, file: &FileName) -> Result<(), SheafError> {
        let own = file_path(file)?;
        for path in [own.to_owned(), format!("{FROM_DIR}/{own}")] {
            // The first look may find what a first save has just published, or `sheaf rm` is removing.
            if self.is_data_file(&path).await?
                && !self.has_checkpoint(file).await?
                && self.is_data_file(&path).await?
            {
                return Err(self.unimported(file, &path));
            }
        }
        let check = async {
            self.checkpoints(file)?.refuse_misplaced().await?;
            self.checkpoints_to_start_from(file).await?.refuse_misplaced().await?;
            self.check_may_be_new(file).await
        };
        match check.await {
            // Only the number that was asked for is missing.
            Err(_) if self.has_checkpoint(file).await? => Ok(()),
            checked => checked,
        }
    }

    /// Fails if an ordinary file has the place of `file` in the store, which has no checkpoint of it. That
    /// file may be a later restart than the one that was `found` in `SHEAF_FROM`, unless it is the same.
    pub(super) async fn refuse_unimported_here(
        &self,
        file: &FileName,
        found: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let path = file_path(file)?;
        if self.is_data_file(path).await?
            && self.checkpoints(file)?.numbers().await?.is_empty()
            && !self.is_same_as_elsewhere(path, found).await?
            && self.is_data_file(path).await?
        {
            return Err(self.unimported(file, path));
        }
        Ok(())
    }

    /// Whether `path` leads to the flat file in `SHEAF_FROM`, or has the bytes of what was `found` there.
    async fn is_same_as_elsewhere(
        &self,
        path: &str,
        found: &KeptCheckpoint,
    ) -> Result<bool, SheafError> {
        let is_link = self.files.lead_to_one_file(path, &format!("{FROM_DIR}/{path}")).await;
        if unless_unreadable(is_link.map_err(self.files.error("look at", path)))? {
            return Ok(true);
        }
        unless_unreadable(self.has_bytes_of(path, found, self.reader(&found.root.dir)).await)
    }

    fn unimported(&self, file: &FileName, path: &str) -> SheafError {
        let shown = self.files.show(path);
        Status::Conflict.because(format!(
            "{file} has no checkpoint, but {shown} is an ordinary file. To restart from it, run \
             `sheaf import {shown} {file}`. Move it away to start without it"
        ))
    }

    /// Fails if `SHEAF_FROM` lacks `file` only because it is no run's folder.
    pub async fn check_may_be_new(&self, file: &FileName) -> Result<(), SheafError> {
        let checked = self.files.check_from_may_lack(file_path(file)?).await;
        checked.map_err(self.files.error("start from", FROM_DIR))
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
