//! A file that takes its name only when it is complete and synced.

use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

/// It is removed if it is dropped before it has been published.
pub struct Replacement {
    draft: NamedTempFile,
    path: PathBuf,
}

impl Replacement {
    /// An empty file that is to take the place of the one at `path`, if there is one.
    pub fn of(path: &Path) -> Result<Self> {
        ensure!(path.is_file() || !path.exists(), "it is not an ordinary file");
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let draft = tempfile::Builder::new()
            .prefix(".sheaf-export-")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder_of(&path)?)?;
        Ok(Self { draft, path })
    }

    pub fn file(&self) -> &File {
        self.draft.as_file()
    }

    /// The name that it will have.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Gives it its name, durably.
    pub fn publish(self) -> Result<()> {
        self.file().sync_all()?;
        self.draft.persist(&self.path)?;
        Ok(File::open(folder_of(&self.path)?)?.sync_all()?)
    }
}

fn folder_of(path: &Path) -> Result<&Path> {
    path.parent().context("it has no folder")
}
