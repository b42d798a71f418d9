//! One export at a time renames files onto an image and its list, without a lock.
//!
//! Otherwise the image of one export could end up beside the list of another. The turn is a directory
//! beside the image, which holds one directory of its holder's. Every file passes through that on its
//! way to its name. So once a holder has been overtaken, none of its renames can land.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use nix::fcntl::AT_FDCWD;
use nix::sys::stat::{FchmodatFlags, Mode, fchmodat};
use sheaf_core::digest::Digest;
use sheaf_core::timeouts;
use sheaf_fs::{if_present, sync_dir};
use tempfile::{NamedTempFile, TempDir};

/// What the names of all that an export makes beside its image start with.
pub const PREFIX: &str = ".sheaf-export-";

/// It ends when it is dropped.
pub struct Turn {
    /// The holder's own directory, within the turn.
    passage: PathBuf,
}

impl Turn {
    /// Waits for the turn of `image`, and overtakes a holder that takes too long.
    pub fn take(image: &Path) -> Result<Self> {
        let (folder, name) = image.parent().zip(image.file_name()).context("it has no folder")?;
        let turn = folder.join(format!("{PREFIX}{}", Digest::of_bytes(name.as_bytes())));
        let prepared = private_dir_in(folder)?;
        let own = prepared.path().file_name().context("a directory has no name")?.to_owned();
        fs::create_dir(prepared.path().join(&own))?;
        open_to_owner(&prepared.path().join(&own))?;
        let mut since = Instant::now();
        loop {
            // This succeeds only while the turn is missing or empty.
            let Err(error) = fs::rename(prepared.path(), &turn) else {
                return Ok(Self { passage: turn.join(own) });
            };
            match error.kind() {
                ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists => {}
                // A stranger holds the name in a sticky directory, which must not stop the export.
                ErrorKind::PermissionDenied | ErrorKind::NotADirectory => {
                    return Ok(Self { passage: prepared.keep().join(own) });
                }
                _ => return Err(error.into()),
            }
            if since.elapsed() < timeouts::EXPORT_TURN {
                std::thread::sleep(timeouts::EXPORT_TURN / 100);
                continue;
            }
            // If another waiter takes the turn away just now, ceph-fuse never answers a lookup of the
            // new name. So that is used only after a success.
            let throw_away = |trash: &Path| fs::rename(&turn, trash);
            match tempfile::Builder::new().prefix(PREFIX).rand_bytes(16).make_in(folder, throw_away)
            {
                Ok(trash) => _ = fs::remove_dir_all(trash.path()),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error.into()),
            }
            since = Instant::now();
        }
    }

    /// Durably gives `draft` the name `path`, unless this turn has been ended.
    pub fn rename(&self, draft: NamedTempFile, path: &Path) -> Result<()> {
        let first_name = draft.path().to_owned();
        let passing = self.passage.join("file");
        let passed = draft.persist(&passing).map_err(io::Error::from);
        match passed.and_then(|_| fs::rename(&passing, path)) {
            Err(error) if !self.passage.exists() => {
                return Err(error)
                    .context("another export to the same file has overtaken this one");
            }
            renamed => renamed?,
        }
        sync_dir(&fs::File::open(path.parent().context("it has no folder")?)?)?;
        // A Lustre server that restarts may undo what it had yet to commit, and a later sync succeeds.
        // The file at `path` would not show that, since a later export may have replaced it.
        for old_name in [first_name, passing] {
            if if_present(old_name.symlink_metadata())?.is_some() {
                fs::remove_file(old_name).ok();
                bail!("the file system has undone the change to {}; try again", path.display());
            }
        }
        Ok(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.passage).ok();
        // If another has the turn by now, it is not empty.
        self.passage.parent().map(fs::remove_dir);
    }
}

fn private_dir_in(folder: &Path) -> io::Result<TempDir> {
    let only_own = fs::Permissions::from_mode(0o700);
    let dir = tempfile::Builder::new().prefix(PREFIX).permissions(only_own).tempdir_in(folder)?;
    open_to_owner(dir.path())?;
    Ok(dir)
}

/// A umask, or a default access list, that is meant for files may leave a new `dir` closed to its maker.
fn open_to_owner(dir: &Path) -> io::Result<()> {
    // Some file systems refuse every change of mode.
    if dir.symlink_metadata()?.permissions().mode() & 0o700 == 0o700 {
        return Ok(());
    }
    Ok(fchmodat(AT_FDCWD, dir, Mode::S_IRWXU, FchmodatFlags::NoFollowSymlink)?)
}
