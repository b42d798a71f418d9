//! Giving a file the rights of the one that it replaces, although those may change at any moment.
//!
//! No call does that together with the rename. So it is done just before, and again afterwards if the
//! old file has been changed in between. A later change reaches the new file by its name.
//! A file that is read-only, as an [image](super::images) is, never inherits the right to write.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use nix::unistd::geteuid;
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use super::TakenRights;
use super::images::{is_closed, make_read_only};
use super::privacy::{
    access_to, is_no_model, is_refusal, pass_on_rights, restrict_like, rights_of,
};
use super::unmapped::is_own;
use crate::folder::hard_link;
use crate::is_full;
use crate::names::beneath::Dir;

/// A file that has taken the rights of another, which it is about to replace.
pub struct Heir {
    new: Held,
    old: Held,
}

/// An open file, and its rights as they were.
struct Held {
    file: File,
    rights: Vec<u8>,
}

impl Held {
    fn new(file: File) -> io::Result<Self> {
        Ok(Self { rights: rights_of(&file)?, file })
    }

    fn has_changed(&self) -> io::Result<bool> {
        // The change may have been made on another machine.
        let afresh = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        statx(&self.file, "", afresh, StatxFlags::MODE)?;
        Ok(rights_of(&self.file)? != self.rights)
    }
}

/// A colleague has made the file, or all files have one mode. No other try would go better.
fn unless_refused(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if is_refusal(&error) { Ok(()) } else { Err(error) })
}

/// Makes a `change` to the rights of `file`, after which it is still read-only if it was before.
fn keeping_read_only(file: &File, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let was_read_only = file.metadata()?.permissions().readonly();
    let changed = change();
    if was_read_only {
        make_read_only(file)?;
    }
    changed
}

fn bequeath(old: &File, new: &File) -> io::Result<()> {
    // Another process has just put the new file in its place, and has closed it for that reason.
    if is_closed(old)? {
        return Ok(());
    }
    keeping_read_only(new, || pass_on_rights(old, new))
}

/// Whether the file at `path`, which has taken what it can of the rights of `model`, needs a copy for the rest.
pub fn compare_rights(root: &Dir, path: &str, model: &str) -> io::Result<TakenRights> {
    let (new_owner, new) = access_to(root, path)?;
    // A copy of this user's own file could be given no more.
    if is_own(root, path, new_owner)? {
        return Ok(TakenRights::Given(None));
    }
    let (old_owner, old) = match access_to(root, model) {
        Err(error) if is_no_model(&error) => return Ok(TakenRights::Given(None)),
        found => found?,
    };
    let old = if new.is_read_only() { old.read_only() } else { old };
    // Any save changes the owner, and an owner can give himself any right.
    let [old, new] = [old, new].map(|access| access.without(&[old_owner, new_owner]));
    let is_wider = new.exceeds(&old);
    if !is_wider && !old.exceeds(&new) {
        return Ok(TakenRights::Given(None));
    }
    match root.open_file(model, OFlags::RDONLY) {
        Ok(_) => Ok(TakenRights::Refused { is_wider }),
        // A copy would be this user's alone, and so would lock the owner out.
        Err(error) if error.kind() == ErrorKind::PermissionDenied && !is_wider => {
            Ok(TakenRights::Given(None))
        }
        Err(error) => Err(error),
    }
}

impl Heir {
    /// Notes the rights of a `new` file that has taken those of `old`.
    pub fn between(old: File, new: File) -> io::Result<Self> {
        Ok(Self { old: Held::new(old)?, new: Held::new(new)? })
    }

    /// Gives the file at `path` the rights of `model`, if that is a file.
    pub fn inherit(root: &Dir, path: &str, model: &str) -> io::Result<Option<Self>> {
        let old = match root.open_file(model, OFlags::RDONLY) {
            Ok((file, _)) => Held::new(file)?,
            Err(error) if is_no_model(&error) => return Ok(None),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                let (new, _) = root.open_file(path, OFlags::RDONLY)?;
                return keeping_read_only(&new, || restrict_like(root, path, model)).map(|()| None);
            }
            Err(error) => return Err(error),
        };
        let mut new = Held::new(root.open_file(path, OFlags::RDONLY)?.0)?;
        if new.rights != old.rights {
            unless_refused(bequeath(&old.file, &new.file))?;
            new = Held::new(new.file)?;
        }
        Ok(Some(Self { new, old }))
    }

    /// Whether the new file has just the old one's rights.
    pub fn has_all(&self) -> bool {
        self.new.rights == self.old.rights
    }

    /// Holds the old file by a second name, `spare`, and no longer by the name `model` that is to be
    /// replaced. Gives nothing if it can have no such name, as a colleague's file may not.
    pub fn hold_as(mut self, root: &Dir, model: &str, spare: &str) -> io::Result<Option<Self>> {
        match hard_link(root, model, spare) {
            // The request was sent twice.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            Err(error) if error.kind() == ErrorKind::Unsupported || is_full(&error) => {
                return Ok(None);
            }
            linked => linked?,
        }
        self.old.file = root.open_file(spare, OFlags::RDONLY)?.0;
        Ok(Some(self))
    }

    /// For when the new file has the name. Gives false if it is a colleague's, and has missed a change.
    pub fn catch_up(&self) -> io::Result<bool> {
        // If both have been changed, the change to the new one is the later.
        if !self.old.has_changed()? || is_closed(&self.old.file)? || self.new.has_changed()? {
            return Ok(true);
        }
        let passed_on = bequeath(&self.old.file, &self.new.file);
        if self.new.file.metadata()?.uid() == geteuid().as_raw() {
            return passed_on.map(|()| true);
        }
        // A refusal that leaves the file narrower is no error, so only a look tells.
        unless_refused(passed_on)?;
        self.new.has_changed()
    }

    /// Gives the change that the new file has missed to its copy at `path`, unless a later one has come.
    pub fn pass_to_copy(&self, root: &Dir, path: &str) -> io::Result<()> {
        if self.new.has_changed()? {
            return Ok(());
        }
        bequeath(&self.old.file, &root.open_file(path, OFlags::RDONLY)?.0)
    }
}
