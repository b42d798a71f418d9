//! Making a flat checkpoint the ordinary file that has its name.
//!
//! The image gets a second, *staged* name before the commit. After the commit, whoever learns of it
//! renames the staged name to the file's own. That can happen only once, and a save does it for its
//! base before it begins. So a rename that was delayed finds nothing to move, and an older
//! checkpoint never replaces a newer.
//!
//! For the same reason a staged name must never come back, as it would if a call that made it had
//! failed, was made again, and then landed after all. So it too is given by a rename, from a private
//! name that each try draws afresh.

use std::io;

use sheaf_core::folder::{
    DESCRIPTION_SUFFIX, PROBE, attempt_dir, flat_image, flat_path, object_path,
    staged_descriptions, staged_path,
};
use sheaf_core::{AttemptId, FileName, SheafError, Status};
use sheaf_net::{FileKind, InjectedBug, OpenMode, Step, if_present, parent_dir};

use super::Folder;

fn description_of(target: &str) -> String {
    format!("{target}{DESCRIPTION_SUFFIX}")
}

/// A file that has a private name, and is to have a staged one.
pub struct Unstaged {
    pub(super) private: String,
    pub(super) staged: String,
}

impl Folder {
    pub(super) fn unstaged(&self, attempt: AttemptId, staged: String) -> Unstaged {
        let private = format!("{}/private.{:016x}", attempt_dir(attempt), self.host.random());
        Unstaged { private, staged }
    }

    /// Gives a file its staged name. This may be repeated.
    pub async fn stage(&self, Unstaged { private, staged }: &Unstaged) -> Result<(), SheafError> {
        let stage = async {
            if if_present(self.files.rename(private, staged).await)?.is_none() {
                self.files.kind(staged).await?;
            }
            Ok(())
        };
        stage.await.map_err(self.files.error("create", staged))
    }

    /// Creates the image that `attempt` writes, as one hole of `size` bytes, ready to be staged.
    /// Also finds what would stop the rename, which cannot be allowed to fail after the commit.
    pub async fn create_image(
        &self,
        attempt: AttemptId,
        file: &FileName,
        size: u64,
    ) -> Result<Unstaged, SheafError> {
        let (files, target) = (&self.files, flat_path(file)?);
        let image = object_path(flat_image(attempt));
        let link = self.unstaged(attempt, staged_path(attempt));
        let create = async {
            let opened = match files.open(&image, OpenMode::CreateShared).await {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    files.open(&image, OpenMode::Write).await?
                }
                opened => opened?,
            };
            opened.set_length(size).await?;
            opened.sync().await?;
            self.link_once(&image, &link.private).await
        };
        create.await.map_err(files.error("create", &image))?;
        self.check_target(&image, target).await.map_err(files.error("replace", target))?;
        Ok(link)
    }

    /// The boundaries on which to divide the image of `attempt` among writers. They only affect speed.
    pub async fn image_stripe(&self, attempt: AttemptId) -> u64 {
        /// Some file systems report far more, which would leave a file to too few writers.
        const MOST_STRIPES: u64 = 16;
        let stripe = self.files.stripe(&object_path(flat_image(attempt))).await.unwrap_or(1);
        stripe.clamp(self.stripe, MOST_STRIPES * self.stripe)
    }

    /// A name that exists counts as linked, since the request may have been sent twice.
    async fn link_once(&self, from: &str, to: &str) -> io::Result<()> {
        match self.files.link(from, to).await {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    async fn check_target(&self, image: &str, target: &str) -> io::Result<()> {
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
        // All saves use one name for this, so that each removes what a dead one has left.
        let probe = format!("{parent}/{PROBE}");
        files.make_dirs(parent).await?;
        self.link_once(image, &probe).await?;
        if_present(files.remove(&probe).await).map(drop)
    }

    /// Makes sure that the checkpoint which `attempt` saved has durably taken the name of `file`,
    /// unless it has had it before. The caller must know that its commit is durable.
    pub async fn publish(&self, attempt: AttemptId, file: &FileName) -> Result<(), SheafError> {
        let (files, target) = (&self.files, flat_path(file)?);
        let ([before, after], description) = (staged_descriptions(attempt), description_of(target));
        let sync = async || if_present(files.sync_dir(parent_dir(target)).await).map(drop);
        let publish = async {
            self.rename_once(&before, &description).await?;
            // A power cut may undo one rename and keep a later one, which would pair a file with
            // the description of another.
            if if_present(files.kind(&description).await)?.is_some() {
                sync().await?;
            }
            self.rename_once(&staged_path(attempt), target).await?;
            if if_present(files.kind(&after).await)?.is_some() {
                sync().await?;
            }
            self.rename_once(&after, &description).await?;
            self.host.step(Step::Published).await;
            if self.host.has_bug(InjectedBug::UnsyncedRename) {
                return Ok(());
            }
            sync().await
        };
        publish.await.map_err(files.error("replace", target))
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
    pub async fn unpublish(&self, attempt: AttemptId, file: &FileName) -> Result<(), SheafError> {
        let (target, [before, after]) = (flat_path(file)?, staged_descriptions(attempt));
        let (staged, description) = (staged_path(attempt), description_of(target));
        // If this only took the staged name away and then died, the save's ranks would see success
        // while the file was still the checkpoint before, and a power cut could bring that name back.
        self.publish(attempt, file).await.or_else(|error| match error.status {
            Status::Invalid | Status::NoSpace => Ok(()),
            _ => Err(error),
        })?;
        for path in [&after, &staged, &before, &description, target] {
            // A directory in the place of a file is somebody else's.
            self.remove(path).await.or_else(|error| match error.status {
                Status::Invalid => Ok(()),
                _ => Err(error),
            })?;
        }
        let synced = if_present(self.files.sync_dir(parent_dir(target)).await);
        synced.map(drop).map_err(self.files.error("remove", target))
    }
}
