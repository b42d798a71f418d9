//! Owners and modes, as far as Sheaf can meet them. Nobody here is root.

use std::io::{self, ErrorKind};

use sheaf_fs::OpenMode;

use super::tree::{Name, Node, ROOT, Tree};

/// The default user owns the folder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct User(pub u32);

/// Who may write a file, or change the names in a directory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Writers {
    Nobody,
    #[default]
    Owner,
    Everyone,
    /// Everyone may add a name. Only a file's owner and the directory's may take one away.
    Sticky,
}

fn allow(is_allowed: bool) -> io::Result<()> {
    if is_allowed { Ok(()) } else { Err(ErrorKind::PermissionDenied.into()) }
}

impl Node {
    fn is_writable_by(&self, user: User) -> bool {
        match self.writers {
            Writers::Nobody => false,
            Writers::Owner => user == self.owner,
            Writers::Everyone | Writers::Sticky => true,
        }
    }

    pub(super) fn check_open(&self, user: User, mode: OpenMode) -> io::Result<()> {
        match mode {
            _ if self.is_dir => Err(ErrorKind::IsADirectory.into()),
            OpenMode::Read => allow(!self.is_private || user == self.owner),
            _ => allow(self.is_writable_by(user)),
        }
    }
}

impl Tree {
    /// Gives the folder itself, and the ordinary files in it, to `owner`.
    pub(super) fn hand_over(&mut self, owner: User, writers: Writers) {
        let files = self.list(ROOT).map(|(_, inode)| inode).filter(|it| !self.nodes[*it].is_dir);
        for inode in Vec::from_iter(files.chain([ROOT])) {
            self.nodes[inode].owner = owner;
        }
        self.nodes[ROOT].writers = writers;
    }

    /// Fails unless `user` may add, replace or remove `name`.
    pub(super) fn check_name_change(&self, user: User, name: &Name) -> io::Result<()> {
        let dir = &self.nodes[name.0];
        let is_anothers = self.at(name).is_some_and(|old| self.nodes[old].owner != user);
        let is_stuck = dir.writers == Writers::Sticky && dir.owner != user && is_anothers;
        allow(dir.is_writable_by(user) && !is_stuck)
    }
}
