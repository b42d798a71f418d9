//! Where checkpoints are kept: on a cluster of Sheaf's servers, or in a shared folder.

use std::ffi::OsString;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use sheaf_core::file_errors::folder_error;
use sheaf_core::folder::FolderOptions;
use sheaf_core::{SheafError, Status};

use super::PathMeaning;
use super::variables::{self, Lookup, environment};

/// What `SHEAF_CLUSTER` or `SHEAF_STORE` names. A path converts to a cluster file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Location {
    /// A cluster file, and what `SHEAF_KEEP` and `SHEAF_KEEP_EVERY` ask for.
    Cluster(PathBuf, Option<NonZero<u32>>, Option<NonZero<u64>>),
    /// A folder that all the job's nodes see, and how to save new files to it. Last comes the
    /// folder that `SHEAF_FROM` names, from which a file is read that has no checkpoint in the first.
    Folder(PathBuf, FolderOptions, Option<PathBuf>),
}

impl<P: AsRef<Path>> From<P> for Location {
    fn from(cluster_file: P) -> Self {
        Self::Cluster(cluster_file.as_ref().to_owned(), None, None)
    }
}

/// The name of the cluster file in a cluster's folder.
pub const CLUSTER_FILE: &str = "cluster.toml";

/// The cluster file that a user means by `path`, which may be its folder.
pub fn cluster_file(path: &Path) -> PathBuf {
    if path.is_dir() { path.join(CLUSTER_FILE) } else { path.to_owned() }
}

impl Location {
    /// The location that the variables name. Exactly one of the two must be set.
    pub fn from_variables(variable: Lookup) -> Result<Self, SheafError> {
        let advice = "set SHEAF_STORE to a shared folder, or SHEAF_CLUSTER to a cluster file";
        let folder = variables::path(variable, "SHEAF_STORE")?;
        let cluster_file = variables::path(variable, "SHEAF_CLUSTER")?;
        match (folder, cluster_file) {
            (Some(folder), None) => Self::folder(folder, variable),
            (None, Some(cluster_file)) => Self::cluster(cluster_file, variable),
            (None, None) => Err(Status::Invalid.because(format!("nowhere to save: {advice}"))),
            (Some(_), Some(_)) => Err(Status::Invalid.because(format!("{advice}, but not both"))),
        }
    }

    /// A folder or a cluster, whichever is at `path`. Without one, what the environment names.
    pub fn at_or_from_env(path: Option<PathBuf>) -> Result<Self, SheafError> {
        variables::warn_of_ignored();
        let Some(path) = path else { return Self::from_variables(&environment) };
        let unusable = |error| folder_error(&path.display().to_string(), &error);
        let is_another = Self::is_another_store(&path);
        let variable =
            |name: &str| environment(name).filter(|_| name != "SHEAF_FROM" || !is_another);
        match PathMeaning::of(&path).map_err(unusable)? {
            PathMeaning::NoDirectory | PathMeaning::ClusterFolder => Self::cluster(path, &variable),
            // The join refuses the second, as it does for every interface.
            PathMeaning::Store | PathMeaning::Within { .. } => Self::folder(path, &variable),
        }
    }

    /// Whether `SHEAF_STORE` names a folder that is not known to be the one at `path`. `SHEAF_FROM` says where the
    /// run in that folder has started, and nothing about any other.
    pub fn is_another_store(path: &Path) -> bool {
        let is_same = |named: &Path| {
            let resolved = (named.canonicalize().ok(), path.canonicalize().ok());
            std::path::absolute(named).ok() == std::path::absolute(path).ok()
                || matches!(resolved, (Some(named), Some(given)) if named == given)
        };
        let named = variables::path(&environment, "SHEAF_STORE").ok().flatten();
        named.is_some_and(|named| !is_same(&named))
    }

    /// The cluster file at `path`, unless the variables ask for what only a folder can do.
    pub fn cluster(path: PathBuf, variable: Lookup) -> Result<Self, SheafError> {
        if variable("SHEAF_FROM").is_some() {
            let why =
                "SHEAF_FROM needs a folder to save to, not servers: unset it, or use SHEAF_STORE";
            return Err(Status::Invalid.because(why));
        }
        let keep = variables::parsed(variable, "SHEAF_KEEP")?;
        let keep_every = variables::parsed(variable, "SHEAF_KEEP_EVERY")?;
        Ok(Self::Cluster(cluster_file(&path), keep, keep_every))
    }

    /// The folder at `path`, with the options that the variables give.
    pub fn folder(path: PathBuf, variable: Lookup) -> Result<Self, SheafError> {
        let format = variables::word(variable, "SHEAF_FORMAT")?;
        let keep = variables::parsed(variable, "SHEAF_KEEP")?;
        let keep_every = variables::parsed(variable, "SHEAF_KEEP_EVERY")?;
        let from = variables::path(variable, "SHEAF_FROM")?;
        let trusts_network = variables::trusts_network(variable)?;
        let options = FolderOptions {
            format: format.unwrap_or_default(),
            is_format_unset: format.is_none(),
            keep,
            keep_every,
            trusts_network,
            ..Default::default()
        };
        Ok(Self::Folder(path, options, from))
    }

    /// The same location, if its relative paths start at `dir`.
    pub fn starting_at(self, dir: &Path) -> Self {
        match self {
            Self::Cluster(file, keep, keep_every) => {
                Self::Cluster(dir.join(file), keep, keep_every)
            }
            Self::Folder(store, options, from) => {
                Self::Folder(dir.join(store), options, from.map(|from| dir.join(from)))
            }
        }
    }

    /// The same location, with a `change` to its options if it has any.
    pub fn with_options(mut self, change: impl FnOnce(&mut FolderOptions)) -> Self {
        if let Self::Folder(_, options, _) = &mut self {
            change(options);
        }
        self
    }

    /// The variables that name it to another process. One that must not be set is empty.
    pub fn to_variables(&self) -> Vec<(&'static str, OsString)> {
        fn show(number: &Option<impl ToString>) -> String {
            number.as_ref().map(ToString::to_string).unwrap_or_default()
        }
        match self {
            Self::Cluster(path, keep, keep_every) => vec![
                ("SHEAF_CLUSTER", path.into()),
                ("SHEAF_STORE", "".into()),
                ("SHEAF_FROM", "".into()),
                ("SHEAF_KEEP", show(keep).into()),
                ("SHEAF_KEEP_EVERY", show(keep_every).into()),
            ],
            Self::Folder(
                path,
                FolderOptions { format, is_format_unset, keep, keep_every, .. },
                from,
            ) => vec![
                ("SHEAF_CLUSTER", "".into()),
                ("SHEAF_STORE", path.into()),
                ("SHEAF_FROM", from.clone().unwrap_or_default().into()),
                (
                    "SHEAF_FORMAT",
                    if *is_format_unset { "".into() } else { format.to_string().into() },
                ),
                ("SHEAF_KEEP", show(keep).into()),
                ("SHEAF_KEEP_EVERY", show(keep_every).into()),
            ],
        }
    }
}
