//! A file that takes its name only when it is complete and synced.

use std::fs::{File, Metadata, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::sys::stat::Mode;
use sheaf_fs::{Heir, if_present, pass_on_rights};
use tempfile::NamedTempFile;

use crate::export_signals;
use crate::export_turn::{PREFIX, Turn};

/// It is removed if it is dropped before it has been published.
pub struct Replacement {
    draft: NamedTempFile,
    path: PathBuf,
    /// The file that it replaces, before its rights were passed on. If open, that would keep its room.
    old: Option<Metadata>,
    /// Holds that file from the last look at its rights until it has been replaced.
    heir: Option<Heir>,
}

impl Replacement {
    /// An empty file that is to take the place of the one at `path`, with its rights. It follows a
    /// link, and refuses a file, just where `cp` would.
    pub fn of(path: &Path) -> Result<Self> {
        let Some(old) = open_old(path)? else {
            return Self::new(std::path::absolute(path)?, None);
        };
        // This follows links by itself, also one that was planted since the kernel has judged them.
        let resolved = path.canonicalize()?;
        let identity = |found: Metadata| (found.dev(), found.ino());
        let is_same = identity(resolved.symlink_metadata()?) == identity(old.metadata()?);
        ensure!(is_same, "it was replaced meanwhile");
        check_not_planted(&old, &resolved)?;
        let before = old.metadata()?;
        let new = Self::new(resolved, Some(&old))?;
        Ok(Self { old: Some(before), ..new })
    }

    /// Takes the old file's rights again, if they may have changed while this one was written.
    pub fn renew_rights(&mut self) -> Result<()> {
        let Some(before) = self.old.take() else { return Ok(()) };
        // The change may have been one that keeps this user out.
        let open = |reads: bool, flags| {
            let flags = flags | libc::O_NOFOLLOW | libc::O_NONBLOCK;
            File::options().read(reads).write(!reads).custom_flags(flags).open(&self.path)
        };
        let opened =
            open(true, 0).or_else(|_| open(false, 0)).or_else(|_| open(true, libc::O_PATH));
        let (now, old) = match opened.and_then(|old| Ok((old.metadata()?, old))) {
            // It has been removed, or another node has replaced it.
            Err(error)
                if [ErrorKind::NotFound, ErrorKind::StaleNetworkFileHandle]
                    .contains(&error.kind()) =>
            {
                return Ok(());
            }
            found => found?,
        };
        // A stranger's file may have got the number of its inode.
        let identity = |it: &Metadata| (it.dev(), it.ino(), it.created().map_err(|_| it.uid()));
        let state = |it: &Metadata| (it.mode(), it.uid(), it.gid(), it.ctime(), it.ctime_nsec());
        if !now.is_file() || identity(&now) != identity(&before) {
            return Ok(());
        }
        if state(&now) != state(&before) {
            pass_on_rights(&old, self.file())?;
        }
        self.heir = Some(Heir::between(old, self.file().try_clone()?)?);
        Ok(())
    }

    /// An empty file with the rights of this one. It is to take the place of whatever is at `path`.
    pub fn companion(&self, path: &Path) -> Result<Self> {
        Self::new(path.to_owned(), Some(self.file()))
    }

    fn new(path: PathBuf, model: Option<&File>) -> Result<Self> {
        // Whoever opened it before a change of mode could read all that is written later.
        let mode = if model.is_some() { 0o600 } else { 0o666 };
        let folder = folder_of(&path)?;
        let draft = export_signals::make_draft(|| {
            tempfile::Builder::new()
                .prefix(PREFIX)
                .permissions(Permissions::from_mode(mode))
                .tempfile_in(folder)
        })?;
        if let Some(model) = model {
            pass_on_rights(model, draft.as_file())?;
        }
        Ok(Self { draft, path, old: None, heir: None })
    }

    pub fn file(&self) -> &File {
        self.draft.as_file()
    }

    /// The name that it has until it is published.
    pub fn draft_path(&self) -> &Path {
        self.draft.path()
    }

    /// The name that it will have.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Gives it its name, durably.
    pub fn publish(self, turn: &Turn) -> Result<()> {
        self.file().sync_all()?;
        turn.rename(self.draft, &self.path)?;
        // The old file's rights may have changed just before the rename.
        if_present(self.heir.map_or(Ok(true), |heir| heir.catch_up()))?;
        Ok(())
    }
}

fn folder_of(path: &Path) -> Result<&Path> {
    path.parent().context("it has no folder")
}

/// In a directory such as `/tmp`, a stranger can make the `old` file, and would own its replacement.
/// This is the rule of `fs.protected_regular`, which the kernel applies only to an open that may create.
fn check_not_planted(old: &File, path: &Path) -> Result<()> {
    let owner = old.metadata()?.uid();
    let folder = folder_of(path)?.metadata()?;
    let is_sticky = Mode::from_bits_truncate(folder.mode()).contains(Mode::S_ISVTX);
    let owns_folder = owner == folder.uid() && !sheaf_net::os::is_unmapped(owner);
    let is_trusted = !is_sticky || owns_folder || sheaf_fs::is_own_path(path, owner)?;
    ensure!(is_trusted, "it belongs to user {owner}, in a sticky directory. Choose another name");
    Ok(())
}

/// The file at `path`, if there is one. It is opened for writing, so that the kernel says whether
/// this user may follow the links to it, and overwrite it.
fn open_old(path: &Path) -> Result<Option<File>> {
    let found = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        found => found?,
    };
    ensure!(found.is_file(), "it is not an ordinary file");
    Ok(Some(File::options().write(true).custom_flags(libc::O_NONBLOCK).open(path)?))
}
