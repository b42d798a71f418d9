//! All that a process needs in order to take part: the cluster file and `secret/` beside it, or
//! else a shared folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use nix::unistd::geteuid;
use sheaf_core::file_errors::folder_error;
use sheaf_core::folder::FolderOptions;
use sheaf_core::{Cluster, SheafError, Status};

use super::{Keys, Location};
use crate::Secret;

const SECRET_DIR: &str = "secret";

/// A cluster or a folder, as this machine's files describe it.
#[derive(Clone)]
pub struct Site {
    /// The cluster file, or the folder.
    pub path: PathBuf,
    /// The folder that `SHEAF_FROM` names.
    pub from: Option<PathBuf>,
    /// The contents of that file. For a folder, the default settings.
    pub cluster: Arc<Cluster>,
    /// The cluster's key. For a folder, one that everybody has and that opens nothing by itself.
    pub keys: Keys,
}

impl Site {
    /// Loads a cluster file. A folder is not touched, since that is left to each node's leader.
    pub fn for_rank(location: &Location) -> Result<Self, SheafError> {
        match location {
            Location::Cluster(path, keep, keep_every) => {
                let mut site = Self::load(path)?;
                let cluster = Arc::make_mut(&mut site.cluster);
                cluster.asked_keep = *keep;
                cluster.keep_every = *keep_every;
                Ok(site)
            }
            Location::Folder(path, options, from) => {
                Self::in_folder(path, *options, from.as_deref())
            }
        }
    }

    /// Tells this user of this cluster or folder from others on the same machine.
    pub fn scope(&self) -> Vec<u8> {
        match self.cluster.folder {
            Some(_) => format!("{} {}", geteuid(), self.path.display()).into_bytes(),
            None => [&geteuid().as_raw().to_le_bytes(), self.keys.authority()].concat(),
        }
    }

    /// Where it is.
    pub fn location(&self) -> Location {
        match self.cluster.folder {
            Some(options) => Location::Folder(self.path.clone(), options, self.from.clone()),
            None => Location::Cluster(
                self.path.clone(),
                self.cluster.asked_keep,
                self.cluster.keep_every,
            ),
        }
    }

    fn in_folder(
        path: &Path,
        options: FolderOptions,
        from: Option<&Path>,
    ) -> Result<Self, SheafError> {
        let unusable = |error| folder_error(&path.display().to_string(), &error);
        let path = std::path::absolute(path).map_err(unusable)?.components().collect();
        let from = from.map(std::path::absolute).transpose().map_err(unusable)?;
        let keys = Keys::from_secret(&Secret([0; 4]));
        let cluster = Arc::new(Cluster::of_folder(options));
        Ok(Self { path, from, cluster, keys })
    }

    /// Fails with `Invalid` if the cluster file is bad, and with `Denied` if the key is.
    pub fn load(path: &Path) -> Result<Self, SheafError> {
        let unreadable = |error: io::Error| {
            let message = format!("cannot read the cluster file {}: {error}", path.display());
            Status::Invalid.because(message)
        };
        let path = std::path::absolute(path).map_err(unreadable)?;
        let text = fs::read_to_string(&path).map_err(unreadable)?;
        let with_path =
            |why: SheafError| why.status.because(format!("{}: {}", path.display(), why.message));
        let cluster = Cluster::parse(&text).map_err(with_path)?;
        let keys = Keys::load(&path.with_file_name(SECRET_DIR)).map_err(|error| {
            Status::Denied.because(format!("cannot load the cluster's key: {error}"))
        })?;
        Ok(Self { path, from: None, cluster: Arc::new(cluster), keys })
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
