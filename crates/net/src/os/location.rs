//! Where checkpoints are kept: on a cluster of Sheaf's servers, or in a shared folder.

use std::ffi::OsString;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use sheaf_core::folder::FolderOptions;
use sheaf_core::{SheafError, Status};

/// What `SHEAF_CLUSTER` or `SHEAF_STORE` names. A path converts to a cluster file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Location {
    /// A cluster file.
    Cluster(PathBuf),
    /// A folder that all the job's nodes see, and how to save new files to it. Last comes the
    /// folder that `SHEAF_FROM` names, from which a file is read that has no checkpoint in the first.
    Folder(PathBuf, FolderOptions, Option<PathBuf>),
}

impl<P: AsRef<Path>> From<P> for Location {
    fn from(cluster_file: P) -> Self {
        Self::Cluster(cluster_file.as_ref().to_owned())
    }
}

/// A variable of this process's environment. An empty one counts as not set.
///
/// Bytes that are not UTF-8 are replaced, so that such a value is refused and not ignored.
pub fn environment(name: &str) -> Option<String> {
    let value = std::env::var_os(name).filter(|value| !value.is_empty())?;
    Some(value.to_string_lossy().into_owned())
}

/// The path in the variable `name`, if that is set.
fn path_variable(
    variable: &dyn Fn(&str) -> Option<String>,
    name: &str,
) -> Result<Option<PathBuf>, SheafError> {
    match variable(name) {
        Some(path) if path.contains(char::REPLACEMENT_CHARACTER) => Err(Status::Invalid.because(
            format!("{name}={path} is not UTF-8: name it through a symbolic link whose path is"),
        )),
        path => Ok(path.map(PathBuf::from)),
    }
}

/// Parses the variable `name`, if it is set.
pub fn parse_variable<T: FromStr<Err: Display>>(
    variable: &dyn Fn(&str) -> Option<String>,
    name: &str,
) -> Result<Option<T>, SheafError> {
    let invalid = |text, error| Status::Invalid.because(format!("{name}={text}: {error}"));
    variable(name).map(|text| text.trim().parse().map_err(|why| invalid(text, why))).transpose()
}

impl Location {
    /// The location that the variables name. Exactly one of the two must be set.
    pub fn from_variables(variable: &dyn Fn(&str) -> Option<String>) -> Result<Self, SheafError> {
        let advice = "set SHEAF_STORE to a shared folder, or SHEAF_CLUSTER to a cluster file";
        let folder = path_variable(variable, "SHEAF_STORE")?;
        let cluster_file = path_variable(variable, "SHEAF_CLUSTER")?;
        match (folder, cluster_file) {
            (Some(folder), None) => Self::folder(folder, variable),
            (None, Some(cluster_file)) => Self::cluster(cluster_file, variable),
            (None, None) => Err(Status::Invalid.because(format!("nowhere to save: {advice}"))),
            (Some(_), Some(_)) => Err(Status::Invalid.because(format!("{advice}, but not both"))),
        }
    }

    /// A folder or a cluster file, whichever is at `path`. Without one, what the environment names.
    pub fn at_or_from_env(path: Option<PathBuf>) -> Result<Self, SheafError> {
        match path {
            Some(folder) if folder.is_dir() => Self::folder(folder, &environment),
            Some(cluster_file) => Self::cluster(cluster_file, &environment),
            None => Self::from_variables(&environment),
        }
    }

    /// The cluster file at `path`, unless the variables ask for what only a folder can do.
    pub fn cluster(
        path: PathBuf,
        variable: &dyn Fn(&str) -> Option<String>,
    ) -> Result<Self, SheafError> {
        if variable("SHEAF_FROM").is_some() {
            let why =
                "SHEAF_FROM needs a folder to save to, not servers: unset it, or use SHEAF_STORE";
            return Err(Status::Invalid.because(why));
        }
        Ok(Self::Cluster(path))
    }

    /// The folder at `path`, with the options that the variables give.
    pub fn folder(
        path: PathBuf,
        variable: &dyn Fn(&str) -> Option<String>,
    ) -> Result<Self, SheafError> {
        let format = parse_variable(variable, "SHEAF_FORMAT")?.unwrap_or_default();
        let keep = parse_variable(variable, "SHEAF_KEEP")?;
        let from = path_variable(variable, "SHEAF_FROM")?;
        Ok(Self::Folder(path, FolderOptions { format, keep, ..Default::default() }, from))
    }

    /// The same location, if its relative paths start at `dir`.
    pub fn starting_at(self, dir: &Path) -> Self {
        match self {
            Self::Cluster(file) => Self::Cluster(dir.join(file)),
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
        match self {
            Self::Cluster(path) => vec![
                ("SHEAF_CLUSTER", path.into()),
                ("SHEAF_STORE", "".into()),
                ("SHEAF_FROM", "".into()),
            ],
            Self::Folder(path, FolderOptions { format, keep, .. }, from) => vec![
                ("SHEAF_CLUSTER", "".into()),
                ("SHEAF_STORE", path.into()),
                ("SHEAF_FROM", from.clone().unwrap_or_default().into()),
                ("SHEAF_FORMAT", format.to_string().into()),
                ("SHEAF_KEEP", keep.map(|keep| keep.to_string()).unwrap_or_default().into()),
            ],
        }
    }
}
