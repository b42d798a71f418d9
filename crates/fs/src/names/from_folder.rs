//! The folder that `SHEAF_FROM` names, which may be unmounted or removed while a job runs.
//!
//! If it then passed for empty, a restart would begin from nothing, and a first save would commit
//! zeros in the place of what it inherits.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::StatxFlags;
use sheaf_core::Status;
use sheaf_core::folder::{FromSight, OWN_DIR};

use super::beneath::{Dir, identity};
use super::from_search::{check_is_a_run, check_is_not_within_a_run};
use super::mount_check::Place;

pub struct FromFolder {
    pub path: PathBuf,
    first_found: OnceLock<FirstFound>,
    /// Whether it has been found to be a run's folder.
    is_a_run: AtomicBool,
}

/// The folder as this process first found it.
struct FirstFound {
    device: u64,
    inode: u64,
    real_path: Option<PathBuf>,
    place: Option<Place>,
}

fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Sheaf's own directory does not count, since a job that joins may be making it.
fn is_empty(dir: &Dir) -> io::Result<bool> {
    for entry in rustix::fs::Dir::new(dir.open_dir("")?)? {
        if ![".", "..", OWN_DIR].contains(&&*entry?.file_name().to_string_lossy()) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl FromFolder {
    pub fn new(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            first_found: OnceLock::new(),
            is_a_run: AtomicBool::new(false),
        }
    }

    /// Opens it, unless it has gone or a bare mount point has its place. No error is `NotFound`.
    pub fn open(&self) -> io::Result<Dir> {
        let dir = Dir::open(&self.path).map_err(|error| self.explain(error))?;
        let (device, inode) = identity(&dir.stat("", StatxFlags::INO)?);
        let real_path = || self.path.canonicalize().ok();
        let first = self.first_found.get_or_init(|| FirstFound {
            device,
            inode,
            real_path: real_path(),
            place: Place::of(&self.path),
        });
        if (device, inode) == (first.device, first.inode) {
            return Ok(dir);
        }
        // A file system that is mounted again may get another device. And a folder that was moved to
        // another may have left a link in its place.
        let is_elsewhere = device != first.device && inode != first.inode
            || first.place.as_ref().is_some_and(|place| place.is_uncovered(&self.path));
        let is_moved =
            real_path().zip(first.real_path.as_ref()).is_some_and(|(now, before)| now != *before);
        if is_elsewhere && !is_moved || is_empty(&dir)? {
            return Err(self.unmounted());
        }
        Ok(dir)
    }

    /// Fails unless its lack of `file` shows that file to be new, to a job that saves in `store`.
    pub fn check_may_lack(&self, file: &str, store: &Path) -> io::Result<()> {
        check_is_not_within_a_run(&self.path, store, file)?;
        if !self.is_a_run.load(Relaxed) {
            let is_sure = check_is_a_run(&self.open()?, &self.path, file)?;
            self.is_a_run.store(is_sure, Relaxed);
        }
        Ok(())
    }

    /// What this process finds there.
    pub fn sight(&self) -> FromSight {
        let look = |dir: Dir| {
            let found = dir.stat("", StatxFlags::INO | StatxFlags::BTIME)?;
            let id = (found.stx_ino, found.stx_btime.tv_nsec);
            Ok(if is_empty(&dir)? { FromSight::Empty(id) } else { FromSight::Filled(id) })
        };
        match self.open().and_then(look) {
            Ok(sight) => sight,
            Err(error) if is_missing(&error) => FromSight::Missing,
            Err(_) => FromSight::Unknown,
        }
    }

    fn explain(&self, error: io::Error) -> io::Error {
        if !is_missing(&error) {
            return error;
        }
        let shown = self.path.display();
        let Some(first) = self.first_found.get() else {
            let why = format!("SHEAF_FROM names {shown}, which is not a directory");
            return io::Error::new(ErrorKind::NotADirectory, why);
        };
        let above = self.path.ancestors().find_map(|dir| dir.metadata().ok());
        if above.is_some_and(|above| above.dev() != first.device) {
            return self.unmounted();
        }
        io::Error::other(Status::Expired.because(format!("SHEAF_FROM, {shown}, has gone")))
    }

    fn unmounted(&self) -> io::Error {
        let shown = self.path.display();
        let why = format!("SHEAF_FROM, {shown}, has gone; its file system may be unmounted");
        io::Error::new(ErrorKind::NotConnected, why)
    }
}
