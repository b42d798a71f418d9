//! All that a process needs in order to take part: the cluster file, and `secret/` beside it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use sheaf_core::{Cluster, Failure, Status};

use super::Keys;

const SECRET_DIR: &str = "secret";

/// A cluster, as this machine's files describe it.
#[derive(Clone)]
pub struct Site {
    /// The cluster file.
    pub path: PathBuf,
    /// Its contents.
    pub cluster: Arc<Cluster>,
    /// The cluster's key.
    pub keys: Keys,
}

impl Site {
    /// Fails with `Invalid` if the cluster file is bad, and with `Denied` if the key is.
    pub fn load(path: &Path) -> Result<Self, Failure> {
        let unreadable = |error: io::Error| {
            let message = format!("cannot read the cluster file {}: {error}", path.display());
            Status::Invalid.because(message)
        };
        let path = std::path::absolute(path).map_err(unreadable)?;
        let cluster = Cluster::parse(&fs::read_to_string(&path).map_err(unreadable)?)?;
        let keys = Keys::load(&path.with_file_name(SECRET_DIR)).map_err(|error| {
            Status::Denied.because(format!("cannot load the cluster's key: {error}"))
        })?;
        Ok(Self { path, cluster: Arc::new(cluster), keys })
    }

    /// The folder that holds the key.
    pub fn secret_dir(&self) -> PathBuf {
        self.path.with_file_name(SECRET_DIR)
    }

    /// A data folder. A relative one starts at the cluster file's folder.
    pub fn resolve(&self, dir: &Path) -> PathBuf {
        self.path.parent().unwrap_or(&self.path).join(dir)
    }
}
