//! Changes to a file's rights and attributes while two inodes stand for it.
//!
//! A `chmod` reaches the inode that has the name, and an `fchmod` may reach the other. So before the
//! name goes from one to the other, what has *changed* in the first is changed in the second too.
//!
//! Invariants:
//! - Nothing is taken from a file that the draft is not entitled to replace. Nor from one that another user
//!   may have made: its size, its time, its inode's number and a stand-in's note can all be forged.
//! - If nothing has changed, nothing is written.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, fchown};
use std::time::SystemTime;

use rustix::fs::{self, OFlags, XattrFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use sheaf_net::os::is_unmapped;

use crate::entry::{Entry, Status};
use crate::error::{ErrorKind, Result, if_present, insist};
use crate::permissions::{ACCESS_LIST, LARGEST_ATTRIBUTE, can_take_owner, is_kept, only_seems_own};
use crate::place::Place;
use crate::record::Draft;
use crate::rivals::is_base;

const SET_USER_OR_GROUP: u32 = 0o6000;
const OWNER_WRITES: u32 = 0o200;

/// What a close keeps of a file, apart from its bytes and its links.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    owner: u32,
    group: u32,
    mode: u32,
    /// By name. The access control list is among them.
    attributes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// When the inode was made, if the file system says. That tells a `chown` from another file.
    born: Option<SystemTime>,
}

impl Rights {
    pub fn of(file: &File) -> io::Result<Self> {
        let born = insist(|| file.metadata())?.created().ok();
        insist(|| Self { born, ..Self::default() }.read_again(file))
    }

    pub fn at(entry: &Entry) -> io::Result<Self> {
        Self::of(&insist(|| open(entry))?)
    }

    pub fn has_attributes(&self) -> bool {
        !self.attributes.is_empty()
    }

    /// An attribute that this user may no longer read counts as unchanged.
    fn read_again(&self, file: &File) -> io::Result<Self> {
        let Status { owner, group, mode, .. } = Status::of(file)?;
        // A descriptor that was opened with `O_PATH` gives attributes only by this path.
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let mut names = vec![0; LARGEST_ATTRIBUTE];
        let listed = match fs::flistxattr(file, &mut names[..]) {
            Err(Errno::BADF) => fs::listxattr(&path, &mut names[..]),
            listed => listed,
        };
        let listed = if listed == Err(Errno::NOTSUP) { 0 } else { listed? };
        let mut attributes = BTreeMap::new();
        let mut buffer = vec![0; LARGEST_ATTRIBUTE];
        for name in names[..listed].split(|byte| *byte == 0).filter(|name| is_kept(name)) {
            let length = match fs::fgetxattr(file, name, &mut buffer[..]) {
                Err(Errno::BADF) => fs::getxattr(&path, name, &mut buffer[..]),
                length => length,
            };
            let value = match (length, self.attributes.get(name)) {
                (Err(Errno::NODATA), _) => continue,
                (Err(Errno::ACCESS), Some(known)) => known.clone(),
                (length, _) => buffer[..length?].to_vec(),
            };
            attributes.insert(name.to_vec(), value);
        }
        Ok(Self { owner, group, mode, attributes, born: self.born })
    }

    /// These were the rights of `from`. Gives `to` what has changed since, durably, and catches up.
    pub fn pass_changes(&mut self, from: &File, to: &File) -> io::Result<()> {
        let now = insist(|| self.read_again(from))?;
        if now != *self {
            let own = insist(|| self.read_again(to))?;
            insist(|| self.merge(&now, &own, to))?;
            to.sync_all()?;
            *self = now;
        }
        Ok(())
    }

    /// Changes `to`, which has its `own` rights, as these have changed to those of `now`. Of two changes
    /// nobody knows the later. So its own attribute stands, and of two modes what both allow.
    fn merge(&self, now: &Self, own: &Self, to: &File) -> io::Result<()> {
        let list = ACCESS_LIST.to_bytes();
        let value = |of: &Self, name: &[u8]| of.attributes.get(name).cloned();
        let pass = |name: &[u8]| match now.attributes.get(name) {
            Some(value) => fs::fsetxattr(to, name, value, XattrFlags::empty()),
            None => fs::fremovexattr(to, name)
                .or_else(|errno| if errno == Errno::NODATA { Ok(()) } else { Err(errno) }),
        };
        let names: BTreeSet<_> = self.attributes.keys().chain(now.attributes.keys()).collect();
        let mut names: Vec<_> = names.into_iter().filter(|name| *name != list).collect();
        // Those that shrink or go make room for the others.
        let length = |of: &Self, name| of.attributes.get(name).map(Vec::len);
        names.sort_by_key(|&name| length(now, name) > length(self, name));
        names.retain(|name| {
            value(now, name) != value(self, name) && value(own, name) == value(self, name)
        });
        // Even its owner needs the right to write a file to change its attributes.
        let set_mode = |mode| to.set_permissions(Permissions::from_mode(mode));
        let is_lent = !names.is_empty()
            && own.mode & OWNER_WRITES == 0
            && set_mode(own.mode | OWNER_WRITES).is_ok();
        let passed = names.into_iter().try_for_each(|name| pass(name));
        if is_lent {
            set_mode(own.mode)?;
        }
        passed?;
        if ![self.group, own.group].contains(&now.group) {
            fchown(to, None, Some(if_mapped(now.group)?))?;
        }
        let has_new_list = value(now, list) != value(self, list);
        if has_new_list {
            pass(list)?;
        }
        let has_new_owner = ![self.owner, own.owner].contains(&now.owner);
        let owned = has_new_owner.then(|| fchown(to, Some(if_mapped(now.owner)?), None));
        if has_new_list || now.mode != self.mode {
            let has_own_mode = (own.mode ^ self.mode) & 0o777 != 0;
            let mut mode = if has_own_mode { now.mode & own.mode } else { now.mode };
            if own.owner != now.owner && !matches!(owned, Some(Ok(()))) {
                // They would lend out the name of a user who has not set them.
                mode &= !SET_USER_OR_GROUP;
            }
            set_mode(mode)?;
        }
        owned.unwrap_or(Ok(()))
    }
}

fn if_mapped(id: u32) -> io::Result<u32> {
    if is_unmapped(id) { Err(Errno::PERM.into()) } else { Ok(id) }
}

/// The change may have been one that keeps this user from reading the file.
fn open(entry: &Entry) -> io::Result<File> {
    entry.open_as(OFlags::RDONLY | OFlags::NONBLOCK).or_else(|_| entry.open_as(OFlags::PATH))
}

/// Gives the `draft`, which is `opened`, the changes to the file that it replaces. That is at `entry`.
fn take_changes(place: &Place, draft: &mut Draft, entry: &Entry, opened: &File) -> io::Result<()> {
    let Some(rights) = &mut draft.rights else { return Ok(()) };
    let Some(file) = insist(|| if_present(open(entry)))? else { return Ok(()) };
    let found = insist(|| Status::of(&file))?;
    if !is_base(place, found.version, draft.base) {
        return Ok(());
    }
    let has_same_owner = found.owner == rights.owner && !only_seems_own(&file, &found);
    if !has_same_owner && draft.original != Some(found.version) {
        // A rival's stand-in may be that rival's.
        if draft.base != Some(found.version) {
            return Ok(());
        }
        if rights.born.is_none() || insist(|| file.metadata())?.created().ok() != rights.born {
            return Err(Errno::PERM.into());
        }
    }
    rights.pass_changes(&file, opened)
}

/// Comes before the `draft`, which is `opened`, takes the file's name.
///
/// # Errors
/// If that would undo a change.
pub fn before_rename(place: &Place, draft: &mut Draft, opened: &File) -> Result<()> {
    let taken = take_changes(place, draft, &place.file(), opened);
    if draft.original.is_some() {
        // The original has these changes, and will need those that the draft gets while it has the name.
        draft.rights = Rights::of(opened).ok();
        return Ok(());
    }
    let Err(error) = taken else { return Ok(()) };
    if error.kind() != io::ErrorKind::PermissionDenied {
        return Err(error.into());
    }
    // The stand-in for another's file is this user's, and so has allowed what the file would have refused.
    if draft.has_stand_in && !can_take_owner(&Status::of(opened)?) {
        return Ok(());
    }
    let why = "its owner, rights or attributes have been changed in a way that this user cannot";
    Err(ErrorKind::Conflict.because(why))
}

/// Looks for a change that came just before the rename, in the `previous` file. The commit stands anyway.
pub fn after_rename(place: &Place, draft: &mut Draft, previous: &Entry, opened: &File) {
    if draft.original.is_none() {
        take_changes(place, draft, previous, opened).ok();
    }
}

/// Comes before the `draft`'s original, which is `waiting`, gets the name back. It must get that anyway.
pub fn before_return(place: &Place, draft: &mut Draft, waiting: &Entry) -> Option<()> {
    let from = insist(|| open(&place.draft(draft.id))).ok()?;
    let to = waiting.open_inode(draft.original?.inode, OFlags::RDONLY).ok()??;
    let is_draft = Status::of(&from).ok()?.version.inode == draft.inode;
    draft.rights.as_mut().filter(|_| is_draft)?.pass_changes(&from, &to).ok()
}
