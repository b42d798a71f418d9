//! Changes to a file's rights and attributes while it has a draft.
//!
//! A `chmod` reaches the inode that has the name. So before the draft takes the name, what has
//! *changed* in the file is changed in the draft too.
//!
//! Invariants:
//! - Nothing is taken from a file that the draft is not entitled to replace. Nor from one that another user
//!   may have made: its size, its time and its inode's number can all be forged.
//! - If nothing has changed, nothing is written.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Permissions, set_permissions};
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
use crate::permissions::{ACCESS_LIST, LARGEST_ATTRIBUTE, is_kept, only_seems_own};
use crate::place::Place;
use crate::record::Draft;

const SET_USER_OR_GROUP: u32 = 0o6000;
const OWNER_READS: u32 = 0o400;
const OWNER_WRITES: u32 = 0o200;
const GROUP_AND_OTHERS: u32 = 0o077;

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
    fn of(file: &File) -> io::Result<Self> {
        let born = insist(|| file.metadata())?.created().ok();
        insist(|| Self { born, ..Self::default() }.read_again(file))
    }

    pub fn at(entry: &Entry) -> io::Result<Self> {
        Self::of(&insist(|| open(entry))?)
    }

    pub fn has_attributes(&self) -> bool {
        !self.attributes.is_empty()
    }

    /// An attribute that this user cannot read counts as unchanged.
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
            let mut read = || match fs::fgetxattr(file, name, &mut buffer[..]) {
                Err(Errno::BADF) => fs::getxattr(&path, name, &mut buffer[..]),
                length => length,
            };
            let mut length = read();
            // Even its owner needs the right to read a file, and may have given that up since.
            if length == Err(Errno::ACCESS) && self.mode & !mode & OWNER_READS != 0 {
                let set_mode = |mode| set_permissions(&path, Permissions::from_mode(mode));
                length = with_right(OWNER_READS, file, set_mode, read)?;
            }
            let value = match (length, self.attributes.get(name)) {
                (Err(Errno::NODATA), _) | (Err(Errno::ACCESS), None) => continue,
                (Err(Errno::ACCESS), Some(known)) => known.clone(),
                (length, _) => buffer[..length?].to_vec(),
            };
            attributes.insert(name.to_vec(), value);
        }
        Ok(Self { owner, group, mode, attributes, born: self.born })
    }

    /// These were the rights of `from`. Gives `to` what has changed since, durably, and catches up.
    fn pass_changes(&mut self, from: &File, to: &File) -> io::Result<()> {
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
        let names: BTreeSet<_> = self.attributes.keys().chain(now.attributes.keys()).collect();
        let is_due = |name: &&Vec<u8>| {
            *name != ACCESS_LIST.to_bytes() && now.differs(self, name) && !own.differs(self, name)
        };
        let length = |of: &Self, name| of.attributes.get(name).map(Vec::len);
        let grows = |&name: &_| length(now, name) > length(self, name);
        let (growing, shrinking): (Vec<_>, Vec<_>) =
            names.into_iter().filter(is_due).partition(grows);
        // Even its owner needs the right to write a file to change its attributes.
        let set_mode = |mode| to.set_permissions(Permissions::from_mode(mode));
        let pass = |name: &Vec<u8>| with_right(OWNER_WRITES, to, set_mode, || now.pass(name, to))?;
        // Those that shrink or go make room for the list, and a list that does so for the others.
        shrinking.into_iter().try_for_each(pass)?;
        let merged = self.merge_access(now, own, to);
        growing.into_iter().try_for_each(pass)?;
        merged
    }

    /// The part of [`Self::merge`] that says who may use the file. If `to` cannot have the new group,
    /// it keeps its own, with rights by which nobody gains.
    fn merge_access(&self, now: &Self, own: &Self, to: &File) -> io::Result<()> {
        let has_new_group = ![self.group, own.group].contains(&now.group);
        let lacks_group = has_new_group && !give_group(to, now.group)?;
        // Beside another group, the new list would let in those whom the file now keeps out.
        let has_new_list = !lacks_group && now.differs(self, ACCESS_LIST.to_bytes());
        if has_new_list {
            now.pass(ACCESS_LIST.to_bytes(), to)?;
        }
        let has_new_owner = ![self.owner, own.owner].contains(&now.owner);
        let owned = has_new_owner.then(|| fchown(to, Some(if_mapped(now.owner)?), None));
        if lacks_group || has_new_list || now.mode != self.mode {
            let has_own_mode = (own.mode ^ self.mode) & 0o777 != 0;
            let mut mode = if has_own_mode { now.mode & own.mode } else { now.mode };
            if own.owner != now.owner && !matches!(owned, Some(Ok(()))) {
                // They would lend out the name of a user who has not set them.
                mode &= !SET_USER_OR_GROUP;
            }
            if lacks_group {
                mode = narrowed(mode, now.has_list() || own.has_list());
            }
            to.set_permissions(Permissions::from_mode(mode))?;
        }
        owned.unwrap_or(Ok(()))
    }

    /// Gives `to` the attribute of this `name` as these have it, or removes it.
    fn pass(&self, name: &[u8], to: &File) -> io::Result<()> {
        let passed = match self.attributes.get(name) {
            Some(value) => fs::fsetxattr(to, name, value, XattrFlags::empty()),
            None => fs::fremovexattr(to, name)
                .or_else(|errno| if errno == Errno::NODATA { Ok(()) } else { Err(errno) }),
        };
        Ok(passed?)
    }

    fn differs(&self, other: &Self, name: &[u8]) -> bool {
        self.attributes.get(name) != other.attributes.get(name)
    }

    fn has_list(&self) -> bool {
        self.attributes.keys().any(|name| name.starts_with(b"system."))
    }
}

/// Makes a `call` for which the `file`'s owner needs this `right`, and lends him that if he can.
fn with_right<T>(
    right: u32,
    file: &File,
    set_mode: impl Fn(u32) -> io::Result<()>,
    call: impl FnOnce() -> T,
) -> io::Result<T> {
    let mode = Status::of(file)?.mode;
    let is_lent = mode & right == 0 && set_mode(mode | right).is_ok();
    let outcome = call();
    if is_lent {
        insist(|| set_mode(mode))?;
    }
    Ok(outcome)
}

/// Says whether this user may give the `file` that `group`.
fn give_group(file: &File, group: u32) -> io::Result<bool> {
    match if_mapped(group).and_then(|group| fchown(file, None, Some(group))) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
        given => given.map(|()| true),
    }
}

/// What is left of a `mode` that must give nobody more, whichever group the file has.
fn narrowed(mode: u32, has_list: bool) -> u32 {
    let common = if has_list { 0 } else { mode & (mode >> 3) & 0o7 };
    mode & !(SET_USER_OR_GROUP | GROUP_AND_OTHERS) | common << 3 | common
}

fn if_mapped(id: u32) -> io::Result<u32> {
    if is_unmapped(id) { Err(Errno::PERM.into()) } else { Ok(id) }
}

/// The change may have been one that keeps this user from reading the file.
fn open(entry: &Entry) -> io::Result<File> {
    entry.open_as(OFlags::RDONLY | OFlags::NONBLOCK).or_else(|_| entry.open_as(OFlags::PATH))
}

/// Gives the `draft`, which is `opened`, the changes to the file that it replaces. That is at `entry`.
fn take_changes(draft: &mut Draft, entry: &Entry, opened: &File) -> io::Result<()> {
    let Some(rights) = &mut draft.rights else { return Ok(()) };
    let Some(file) = insist(|| if_present(open(entry)))? else { return Ok(()) };
    let found = insist(|| Status::of(&file))?;
    if draft.base != Some(found.version) {
        return Ok(());
    }
    let has_same_owner = found.owner == rights.owner && !only_seems_own(&file, &found);
    if !has_same_owner
        && (rights.born.is_none() || insist(|| file.metadata())?.created().ok() != rights.born)
    {
        return Err(Errno::PERM.into());
    }
    rights.pass_changes(&file, opened)
}

/// Comes before the `draft`, which is `opened`, takes the file's name.
///
/// # Errors
/// If that would undo a change.
pub fn before_rename(place: &Place, draft: &mut Draft, opened: &File) -> Result<()> {
    let Err(error) = take_changes(draft, &place.file(), opened) else { return Ok(()) };
    if error.kind() != io::ErrorKind::PermissionDenied {
        return Err(error.into());
    }
    let why = "its owner, rights or attributes have been changed in a way that this user cannot";
    Err(ErrorKind::Conflict.because(why))
}

fn group_of(draft: &Draft) -> Option<u32> {
    draft.rights.as_ref().map(|rights| rights.group)
}

/// A notice for the user, if the close that has made this `draft` of `before` has not kept a new group.
pub fn notice_of_lost_group(place: &Place, before: &Draft, draft: &Draft) -> Option<String> {
    let wanted = group_of(draft).filter(|&group| Some(group) != group_of(before))?;
    let found = place.file().status().ok()??;
    (found.group != wanted).then(|| {
        format!(
            "{place} has its old group again, since this user cannot give it the group {wanted}. \
             Its mode may have been narrowed, so that nobody gains by that"
        )
    })
}

/// Looks for a change that came just before the rename, in the `previous` file. The commit stands anyway.
pub fn after_rename(draft: &mut Draft, previous: &Entry, opened: &File) {
    take_changes(draft, previous, opened).ok();
}
