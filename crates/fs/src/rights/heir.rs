//! Giving a file the rights of the one that it replaces, although those may change at any moment.
//!
//! No call does that together with the rename. So it is done just before, and again afterwards if the
//! old file has been changed in between. A later change reaches the new file by its name.

use std::fs::File;
use std::io::{self, ErrorKind};

use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use super::privacy::{is_no_model, pass_on_rights, restrict_like, rights_of};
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

impl Heir {
    /// Gives the file at `path` the rights of `model`, if that is a file.
    pub fn inherit(root: &Dir, path: &str, model: &str) -> io::Result<Option<Self>> {
        let old = match root.open_file(model, OFlags::RDONLY) {
            Ok((file, _)) => Held::new(file)?,
            Err(error) if is_no_model(&error) => return Ok(None),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return restrict_like(root, path, model).map(|()| None);
            }
            Err(error) => return Err(error),
        };
        let mut new = Held::new(root.open_file(path, OFlags::RDONLY)?.0)?;
        if new.rights != old.rights {
            pass_on_rights(&old.file, &new.file)?;
            new = Held::new(new.file)?;
        }
        Ok(Some(Self { new, old }))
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

    /// For when the new file has the name.
    pub fn catch_up(&self) -> io::Result<()> {
        // If both have been changed, the change to the new one is the later.
        if self.old.has_changed()? && !self.new.has_changed()? {
            pass_on_rights(&self.old.file, &self.new.file)?;
        }
        Ok(())
    }
}
