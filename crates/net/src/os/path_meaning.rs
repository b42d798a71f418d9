//! What a path names that a user has given as the place of his checkpoints.
//!
//! Any directory would pass for a store that is still empty, and the model would start from nothing.
//! So every interface asks [`PathMeaning::of`].

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, DESCRIPTION, OWN_DIR, RESERVE_DIR, WORK, parse_checkpoint, parse_object,
};
use sheaf_core::{SheafError, Status};

use super::CLUSTER_FILE;

/// What is at a path.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PathMeaning {
    /// No directory. If anything, it is a cluster file.
    NoDirectory,
    /// The folder that holds a cluster file.
    ClusterFolder,
    /// One of Sheaf's own directories, or a directory within it. Sheaf may delete what is there.
    Within {
        /// That `FILE.sheaf` or `.sheaf`.
        own: PathBuf,
    },
    /// A folder that may have checkpoints.
    Store,
}

impl PathMeaning {
    /// What `path` leads to, as the kernel follows it.
    pub fn of(path: &Path) -> io::Result<Self> {
        if !if_visible(path.metadata())?.is_some_and(|found| found.is_dir()) {
            return Ok(Self::NoDirectory);
        }
        if has_name(&path.join(CLUSTER_FILE))? {
            return Ok(Self::ClusterFolder);
        }
        // A link such as `latest` may lead to a checkpoint's directory.
        let real = if_visible(path.canonicalize())?.unwrap_or_else(|| path.to_owned());
        for dir in real.ancestors() {
            if is_sheafs_own(dir)? {
                return Ok(Self::Within { own: dir.to_owned() });
            }
        }
        Ok(Self::Store)
    }

    /// Refuses a directory that must not be taken for a store.
    pub fn check_may_be_store(&self) -> Result<(), SheafError> {
        let why = match self {
            // Whoever opens it says what is there instead.
            Self::Store | Self::NoDirectory => return Ok(()),
            Self::ClusterFolder => format!(
                "it holds a {CLUSTER_FILE}, so it is a cluster's folder. Name it with SHEAF_CLUSTER \
                 or --cluster to reach the servers, or else name another folder"
            ),
            Self::Within { own } => format!(
                "{} and all in it is Sheaf's own. Name the run's folder, such as {}. To go back to \
                 a checkpoint, read it by its number, or run `sheaf rm FILE --after N`",
                own.display(),
                own.parent().unwrap_or(own).display()
            ),
        };
        Err(Status::Invalid.because(why))
    }
}

/// What is missing or closed shows nothing. Any other error is no answer.
pub fn if_visible<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn has_name(path: &Path) -> io::Result<bool> {
    Ok(if_visible(path.symlink_metadata())?.is_some())
}

/// The names in `dir`, as far as they are [visible](if_visible).
pub fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    let entries = if_visible(dir.read_dir())?.into_iter().flatten();
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// The name alone does not say, since a user may call his folder `run.sheaf` or `~/.sheaf`.
fn is_sheafs_own(dir: &Path) -> io::Result<bool> {
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    if name == OWN_DIR {
        return has_name(&dir.with_file_name(RESERVE_DIR));
    }
    if !name.ends_with(CHECKPOINTS_SUFFIX) {
        return Ok(false);
    }
    let is_stored = |name: &String| name == DESCRIPTION || parse_object(name).is_some();
    for name in names_in(dir)? {
        let is_checkpoint =
            parse_checkpoint(&name).is_some() && names_in(&dir.join(&name))?.iter().any(is_stored);
        if is_checkpoint || name == WORK {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::PathMeaning::*;
    use super::*;

    #[test]
    fn a_path_means_what_is_there_and_not_what_it_is_called() {
        let top = tempfile::tempdir().unwrap();
        let top = top.path().canonicalize().unwrap();
        for dir in ["run/f.sheaf/2/7", "run/.sheaf/reserve", "my.sheaf/2024", ".sheaf/runs", "up"] {
            fs::create_dir_all(top.join(dir)).unwrap();
        }
        fs::write(top.join("run/f.sheaf/2/description"), "").unwrap();
        fs::write(top.join("up/cluster.toml"), "").unwrap();
        symlink("run/f.sheaf/2", top.join("latest")).unwrap();

        let meaning = |path: &str| PathMeaning::of(&top.join(path)).unwrap();
        for path in ["run", "my.sheaf", "my.sheaf/2024", ".sheaf/runs", "latest/../.."] {
            assert_eq!(meaning(path), Store, "{path}");
        }
        for path in ["run/f.sheaf", "run/f.sheaf/2", "run/f.sheaf/2/7", "latest"] {
            assert_eq!(meaning(path), Within { own: top.join("run/f.sheaf") }, "{path}");
        }
        assert_eq!(meaning("run/.sheaf"), Within { own: top.join("run/.sheaf") });
        assert_eq!(meaning("up"), ClusterFolder);
        assert_eq!(meaning("up/cluster.toml"), NoDirectory);
    }
}
