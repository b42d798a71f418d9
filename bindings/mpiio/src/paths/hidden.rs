//! The hidden directory that lies beside a file while any job is writing that file.
//!
//! | name in `.sheaf-open.HASH/` | contents |
//! | --- | --- |
//! | `ID/new/ID` | a draft: what will be the file |
//! | `ID/state` | what its handles tell each other. It is touched to show that the job is alive |
//! | `ID/base` | for a flat file in a store, where the checkpoint that it inherits from is |
//! | `ID/handles/` | a file for each open that is writing it |
//! | `JOB.INODE.N` | a symbolic link that names a job's draft of the file with that inode |
//! | `closing/ID` | the one draft that may replace the file now |
//!
//! A draft becomes the file only by a rename from a name that contains its `ID`, and such a name is
//! never created a second time. So removing that name *revokes* the draft: it can never be
//! committed, however long its job has been paused.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::{Duration, SystemTime};

use nix::fcntl::AT_FDCWD;
use nix::sys::stat::{UtimensatFlags, utimensat};
use nix::sys::time::TimeSpec;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use sheaf_core::timeouts;

use super::directory;
use super::location::FileLocation;

const PREFIX: &str = ".sheaf-open.";

/// The state files that this process touches regularly, by the number of the open that asked for
/// it.
static KEPT_ALIVE: Mutex<BTreeMap<u64, PathBuf>> = Mutex::new(BTreeMap::new());

#[derive(Debug, Clone)]
pub struct HiddenDir(PathBuf);

impl HiddenDir {
    pub fn of(location: &FileLocation) -> Self {
        let hash = xxh3_128(location.target.file_name().unwrap_or_default().as_bytes());
        Self(location.dir().join(format!("{PREFIX}{hash:032x}")))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn exists(&self) -> bool {
        !is_missing(&self.0)
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    pub fn draft(&self, id: u64) -> PathBuf {
        self.join(format!("{id:016x}"))
    }

    pub fn data(&self, id: u64) -> PathBuf {
        self.draft(id).join(format!("new/{id:016x}"))
    }

    pub fn state(&self, id: u64) -> PathBuf {
        self.draft(id).join("state")
    }

    pub fn handles(&self, id: u64) -> PathBuf {
        self.draft(id).join("handles")
    }

    pub fn base(&self, id: u64) -> PathBuf {
        self.draft(id).join("base")
    }

    pub fn closing(&self) -> PathBuf {
        self.join("closing")
    }

    pub fn closing_data(&self, id: u64) -> PathBuf {
        self.closing().join(format!("{id:016x}"))
    }

    /// Makes the directory, unless it exists. In a sticky directory it must not belong to another
    /// user.
    pub fn make(&self, parent: &fs::Metadata) -> io::Result<()> {
        match make_dir_like(&self.0, parent) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                let found = fs::symlink_metadata(&self.0)?;
                let is_trusted =
                    !is_sticky(parent) || found.uid() == nix::unistd::geteuid().as_raw();
                if found.is_dir() && is_trusted {
                    Ok(())
                } else {
                    Err(ErrorKind::PermissionDenied.into())
                }
            }
            made => made,
        }
    }

    /// The ids of the drafts in this directory. Recent changes by other nodes may not show.
    pub fn drafts(&self) -> Vec<u64> {
        ids_in(&self.0)
    }

    /// Makes sure that a draft never becomes the file, unless it has already.
    pub fn revoke(&self, id: u64) {
        // A commit renames the draft from the first name to the second. Removing them in that order
        // cannot miss a draft that is being renamed.
        directory::remove_file(&self.data(id)).ok();
        directory::remove_file(&self.closing_data(id)).ok();
    }

    /// Removes `drafts` and then whatever is no longer needed, which may be the directory itself.
    pub fn clear(&self, drafts: &[u64]) {
        for &id in drafts {
            self.revoke(id);
            directory::remove_tree(&self.draft(id)).ok();
        }
        directory::remove_dir(&self.closing()).ok();
        if directory::remove_dir(&self.0).is_ok() {
            return;
        }
        for entry in entries(&self.0) {
            let named = fs::read_link(entry.path()).ok().and_then(|text| parse_id(&text));
            if named.is_some_and(|id| drafts.contains(&id) || is_missing(&self.draft(id))) {
                directory::remove_file(&entry.path()).ok();
            }
        }
        directory::remove_dir(&self.0).ok();
    }

    /// Removes dead jobs' drafts of all the files in the same directory. A draft is dead if its
    /// state file has not been touched for `silence`. The current time is found by touching the
    /// state file of the live draft `id`, so that only the file system's clock counts.
    pub fn remove_dead_neighbours(&self, id: u64, silence: Duration) {
        let date = |path: &Path| fs::symlink_metadata(path).and_then(|it| it.modified()).ok();
        touch(&self.state(id));
        let Some((now, dir)) = date(&self.state(id)).zip(self.0.parent()) else { return };
        let is_old = |date: SystemTime| now.duration_since(date).is_ok_and(|age| age > silence);
        for entry in entries(dir) {
            if entry.file_name().as_bytes().starts_with(PREFIX.as_bytes())
                && entry.file_type().is_ok_and(|kind| kind.is_dir())
                && date(&entry.path()).is_some_and(is_old) | (entry.path() == self.0)
            {
                let other = Self(entry.path());
                let last_alive = |id| date(&other.state(id)).or_else(|| date(&other.draft(id)));
                let mut dead = other.drafts();
                dead.retain(|id| last_alive(*id).is_some_and(is_old));
                other.clear(&dead);
            }
        }
    }

    /// Whether this process has yet to look for dead jobs' drafts in the file's directory. It is
    /// true only on the first call for each directory.
    pub fn is_first_visit(&self) -> bool {
        static VISITED: Mutex<BTreeSet<u128>> = Mutex::new(BTreeSet::new());
        VISITED.lock().insert(xxh3_128(self.0.parent().unwrap_or(&self.0).as_os_str().as_bytes()))
    }
}

fn is_sticky(dir: &fs::Metadata) -> bool {
    dir.mode() & libc::S_ISVTX != 0
}

pub fn is_missing(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| super::is_absence(&error))
}

/// Makes `dir` with permissions such that anyone who may replace files in `parent` may also remove
/// what is in `dir`, such as a dead job's draft.
pub fn make_dir_like(dir: &Path, parent: &fs::Metadata) -> io::Result<()> {
    directory::create_dir(dir)?;
    if parent.mode() & 0o022 != 0 && !is_sticky(parent) {
        std::os::unix::fs::lchown(dir, None, Some(parent.gid())).ok();
        fs::set_permissions(dir, Permissions::from_mode(parent.mode() | 0o700)).ok();
    }
    Ok(())
}

fn entries(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(dir).into_iter().flatten().map_while(Result::ok)
}

/// The number with which the name of a draft, or the text of a link to it, begins.
fn parse_id(name: &Path) -> Option<u64> {
    u64::from_str_radix(name.to_str()?.get(..16)?, 16).ok()
}

pub fn ids_in(dir: &Path) -> Vec<u64> {
    let names = entries(dir).map(|entry| entry.file_name()).filter(|name| name.len() == 16);
    names.filter_map(|name| parse_id(name.as_ref())).collect()
}

fn touch(path: &Path) {
    let now = &TimeSpec::UTIME_NOW;
    utimensat(AT_FDCWD, path, now, now, UtimensatFlags::NoFollowSymlink).ok();
}

/// Until it is dropped, has a thread touch a draft's state file regularly, so that other jobs do
/// not take the draft for dead.
pub struct DraftKeepAlive(u64);

impl DraftKeepAlive {
    pub fn start(open: u64, state: PathBuf) -> Self {
        static THREAD: Once = Once::new();
        KEPT_ALIVE.lock().insert(open, state);
        THREAD.call_once(|| _ = std::thread::Builder::new().name("sheaf".into()).spawn(keep_alive));
        Self(open)
    }

    /// Whether this process is keeping that state file alive.
    pub fn covers(state: &Path) -> bool {
        KEPT_ALIVE.lock().values().any(|kept| kept == state)
    }
}

impl Drop for DraftKeepAlive {
    fn drop(&mut self) {
        KEPT_ALIVE.lock().remove(&self.0);
    }
}

fn keep_alive() {
    sheaf_net::os::block_signals();
    loop {
        std::thread::sleep(timeouts::PATH_DRAFT_KEEP_ALIVE);
        let states: BTreeSet<_> = KEPT_ALIVE.lock().values().cloned().collect();
        states.iter().for_each(|state| touch(state));
    }
}
