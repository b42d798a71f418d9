//! Which paths `SHEAF_PATHS` covers, and where each of them leads.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::sync::LazyLock;
use std::{env, fs, io};

use super::draft::inode_at;
use super::flat::Flat;

/// What ROMIO lets a program put before a path, to name the file system.
const DRIVERS: [&str; 8] =
    ["ufs:", "nfs:", "lustre:", "gpfs:", "xfs:", "panfs:", "pvfs2:", "beegfs:"];
/// The most symbolic links that are followed for one path. Linux has the same limit.
const MOST_LINKS: usize = 40;

/// The folders of `SHEAF_PATHS`. They are made absolute once, when they are first needed, since the
/// program may change its working directory later.
static FOLDERS: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
    let listed = env::var_os("SHEAF_PATHS").unwrap_or_default();
    env::split_paths(&listed).filter_map(|folder| std::path::absolute(folder).ok()).collect()
});

/// A file under one of the folders. It need not exist.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FileLocation {
    /// The absolute path that the program gave, which may be a symbolic link.
    pub given: PathBuf,
    /// The path of the file itself, without links.
    pub target: PathBuf,
    /// Set for a flat file in a store. Then `given` is the file's name in the store, and `target`
    /// only determines where the hidden directory for its drafts is.
    pub flat: Option<Flat>,
}

impl FileLocation {
    /// Where `path` leads, unless it is outside the folders or is not a regular file.
    pub fn of(path: &[u8]) -> Option<Self> {
        Self::under(&FOLDERS, path)
    }

    fn under(folders: &[PathBuf], path: &[u8]) -> Option<Self> {
        if folders.is_empty() || path.ends_with(b"/") {
            return None;
        }
        let bare = DRIVERS.iter().find_map(|driver| path.strip_prefix(driver.as_bytes()));
        let given = std::path::absolute(OsStr::from_bytes(bare.unwrap_or(path))).ok()?;
        let entry = with_real_parent(&given)?;
        let target = follow(entry.clone())?;
        let is_plain = given.components().all(|part| part != Component::ParentDir);
        let covers = |folder: &PathBuf| {
            let real = fs::canonicalize(folder).unwrap_or_else(|_| folder.clone());
            (is_plain && given.starts_with(folder))
                || entry.starts_with(&real)
                || target.starts_with(&real)
        };
        let is_regular = || fs::metadata(&target).map_or(true, |found| found.is_file());
        (folders.iter().any(covers) && is_regular()).then_some(Self { given, target, flat: None })
    }

    /// Identifies the current version of the file: its inode, or for a flat file a hash that stands
    /// for its newest checkpoint. Zero if there is no file.
    pub fn inode(&self) -> io::Result<u64> {
        self.flat.as_ref().map_or_else(|| inode_at(&self.target), Flat::newest_version)
    }

    pub fn dir(&self) -> &Path {
        self.target.parent().unwrap_or(Path::new("/"))
    }
}

/// Resolves the symbolic links in the directory part of `path`. If the directory cannot be found,
/// the path is left as it is, and opening the file will say why.
fn with_real_parent(path: &Path) -> Option<PathBuf> {
    let (parent, name) = path.parent().zip(path.file_name())?;
    Some(fs::canonicalize(parent).unwrap_or_else(|_| parent.to_owned()).join(name))
}

/// Follows symbolic links, also to a file that has yet to be made.
fn follow(mut path: PathBuf) -> Option<PathBuf> {
    for _ in 0..MOST_LINKS {
        let Ok(next) = fs::read_link(&path) else { return Some(path) };
        path = with_real_parent(&path.parent()?.join(next))?;
    }
    None
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_path_is_covered_if_it_or_what_it_leads_to_is_under_a_folder() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().canonicalize().unwrap();
        ["in", "in/sub", "inside"].iter().for_each(|it| fs::create_dir(root.join(it)).unwrap());
        for (link, to) in
            [("alias", "in"), ("to", "in/f"), ("in/out", "../f"), ("in/null", "/dev/null")]
        {
            symlink(to, root.join(link)).unwrap();
        }
        let target = |driver: &str, path: &str| {
            let path = format!("{driver}{}/{path}", root.display());
            FileLocation::under(&[root.join("alias")], path.as_bytes()).map(|found| found.target)
        };
        for path in ["in/f", "alias/f", "to", "in/sub/../f", "inside/../in/./f"] {
            assert_eq!(target("", path), Some(root.join("in/f")), "{path}");
        }
        assert_eq!(target("ufs:", "in/f"), Some(root.join("in/f")));
        assert_eq!(target("", "in/out"), Some(root.join("f")));
        for path in ["f", "inside/f", "alias/../f", "in/sub", "in/null", "in/f/"] {
            assert_eq!(target("", path), None, "{path}");
        }
    }
}
