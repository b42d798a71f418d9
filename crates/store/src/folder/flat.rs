//! Making a flat checkpoint the ordinary file that has its name.
//!
//! The image gets a second, *staged* name before the commit. After the commit, whoever learns of it
//! renames the staged name to the file's own. That can happen only once, and a save does it for its
//! base before it begins. So a rename that was delayed finds nothing to move, and an older
//! checkpoint never replaces a newer.

use std::io;

use sheaf_core::folder::{
    DESCRIPTION_SUFFIX, flat_image, flat_path, object_path, staged_descriptions, staged_path,
};
use sheaf_core::{AttemptId, Failure, FileName, Status};
use sheaf_net::{FileKind, Flaw, OpenMode, Step, if_present, parent_dir};

use super::Folder;

fn description_of(target: &str) -> String {
    format!("{target}{DESCRIPTION_SUFFIX}")
}

impl Folder {
    /// Creates the image that `attempt` writes, as one hole of `size` bytes, and its staged name.
    /// Also finds what would stop the rename, which cannot be allowed to fail after the commit.
    pub async fn create_image(
        &self,
        attempt: AttemptId,
        file: &FileName,
        size: u64,
    ) -> Result<(), Failure> {
        let (files, target) = (&self.files, flat_path(file)?);
        let image = object_path(flat_image(attempt));
        let create = async {
            let opened = match files.open(&image, OpenMode::CreateShared).await {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    files.open(&image, OpenMode::Write).await?
                }
                opened => opened?,
            };
            opened.set_length(size).await?;
            opened.sync().await?;
            self.link_once(&image, &staged_path(attempt)).await
        };
        create.await.map_err(files.failure("create", &image))?;
        self.check_target(attempt, target).await.map_err(files.failure("replace", target))
    }

    /// For a name that only this attempt uses, so that if it exists the link has been made.
    async fn link_once(&self, from: &str, to: &str) -> io::Result<()> {
        match self.files.link(from, to).await {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    async fn check_target(&self, attempt: AttemptId, target: &str) -> io::Result<()> {
        let (files, parent) = (&self.files, parent_dir(target));
        for path in [target, &description_of(target)] {
            if if_present(files.kind(path).await)? == Some(FileKind::Directory) {
                return Err(io::ErrorKind::IsADirectory.into());
            }
        }
        if parent.is_empty() {
            return Ok(());
        }
        // A subdirectory may have other permissions, or be on another file system.
        let probe = format!("{parent}/.sheaf-{attempt}");
        files.make_dirs(parent).await?;
        self.link_once(&staged_path(attempt), &probe).await?;
        if_present(files.remove(&probe).await).map(drop)
    }

    /// Makes sure that the checkpoint which `attempt` saved has durably taken the name of `file`,
    /// unless it has had it before. The caller vouches that its commit is durable.
    pub async fn publish(&self, attempt: AttemptId, file: &FileName) -> Result<(), Failure> {
        let (files, target) = (&self.files, flat_path(file)?);
        let ([before, after], description) = (staged_descriptions(attempt), description_of(target));
        let publish = async {
            self.rename_once(&before, &description).await?;
            self.rename_once(&staged_path(attempt), target).await?;
            self.rename_once(&after, &description).await?;
            self.host.step(Step::Published).await;
            if self.host.flawed(Flaw::UnsyncedRename) {
                return Ok(());
            }
            if_present(files.sync_dir(parent_dir(target)).await).map(drop)
        };
        publish.await.map_err(files.failure("replace", target))
    }

    /// Renames `staged` to `target`, unless that has been done, or was never to be.
    async fn rename_once(&self, staged: &str, target: &str) -> io::Result<()> {
        let files = &self.files;
        let is_renamed = if_present(files.rename(staged, target).await)?.is_some();
        if !is_renamed && if_present(files.kind(staged).await)?.is_some() {
            // Someone has removed the target's directory, or this client's cache is stale.
            files.make_dirs(parent_dir(target)).await?;
            if_present(files.rename(staged, target).await)?;
        }
        Ok(())
    }

    /// Removes the ordinary file of `file`, whose newest checkpoint `attempt` saved.
    pub async fn unpublish(&self, attempt: AttemptId, file: &FileName) -> Result<(), Failure> {
        let (target, [before, after]) = (flat_path(file)?, staged_descriptions(attempt));
        for path in [&after, &staged_path(attempt), &before, &description_of(target), target] {
            // A directory in the place of a file is somebody else's.
            self.remove(path).await.or_else(|failure| match failure.status {
                Status::Invalid => Ok(()),
                _ => Err(failure),
            })?;
        }
        let synced = if_present(self.files.sync_dir(parent_dir(target)).await);
        synced.map(drop).map_err(self.files.failure("remove", target))
    }
}
