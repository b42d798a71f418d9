//! Finding a change that is made to a file through another store.
//!
//! `DIR/run/f` is the file `run/f` of the store `DIR`, and also `f` of the store `DIR/run`. The two
//! share its checkpoints, but each has a turn of its own. So a change takes its own store's turn,
//! and then looks at the others. Of two that do so at once, at least one sees the other.
//!
//! Anybody can make what looks like a turn in a directory such as `/tmp`. Waiting for that would stop
//! all saves below it, and finishing it could replace a flat file. So a turn counts only if its user
//! may write the store, or a directory in it that leads to the file.
//!
//! The machine may not know the user's groups. So he proves that he is in a group that may write, with an
//! empty file in his own store's `.sheaf`. It has that group and the set-group-ID bit, which the file
//! system refuses to a stranger. He makes it before he looks, so whoever misses it is seen by him.

use std::ffi::CString;
use std::fs::{Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use nix::unistd::{Gid, Uid, User, getegid, geteuid, getgrouplist, getgroups};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, StatxFlags, getxattr, renameat, unlinkat};
use sheaf_core::FileName;
use sheaf_core::folder::{OWN_DIR, Ticket, turn_dir};

use super::access_list::Writers;
use super::beneath::{Dir, file_type};
use super::bind_mounts::wider_paths_to;
use super::client_cache::ClientCache;
use super::rights::{ACCESS_LIST, LARGEST_LIST};
use super::unmapped::is_unmapped;
use crate::{if_present, parent_dir};

/// The mode of a proof. Without the second bit, a stranger could get the first by making the file
/// in a directory that passes on its group.
const PROOF: Mode = Mode::SGID.union(Mode::XGRP);

/// A turn that is taken in another store.
pub struct TakenTurn {
    pub store: PathBuf,
    /// The file's name in that store.
    pub file: FileName,
    pub holder: Ticket,
    /// Whether that store is the outer one.
    pub is_above: bool,
    /// Whether its user is known to be one who may write here.
    pub is_trusted: bool,
}

/// Whether a user may write a directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MayWrite {
    No,
    Unknown,
    Yes,
}

/// The user and the group of a directory.
#[derive(Clone, Copy)]
struct Owner {
    user: u32,
    group: u32,
}

/// The change that has a turn, and the owners of the turn and of `.sheaf`.
struct Holder {
    ticket: Ticket,
    turn: Owner,
    keeper: Owner,
}

/// The turn of `file` in another store than `root`, if a change has one. The caller has the turn
/// in `root`.
pub fn taken_turn(cache: &ClientCache, root: &Path, file: &str) -> io::Result<Option<TakenTurn>> {
    let root = root.canonicalize()?;
    leave_proof(cache, &root, file)?;
    for root in std::iter::once(root.clone()).chain(wider_paths_to(&root)) {
        if let Some(turn) = taken_on_the_way(cache, &root, file)? {
            return Ok(Some(turn));
        }
    }
    Ok(None)
}

/// As [`taken_turn`], in the stores that lie on this one path to the file.
fn taken_on_the_way(cache: &ClientCache, root: &Path, file: &str) -> io::Result<Option<TakenTurn>> {
    let own = root.metadata()?;
    let path = root.join(file);
    let may_write_here = |user: u32| {
        let dirs = path.ancestors().skip(1).take_while(|dir| dir.starts_with(root));
        dirs.map(|dir| may_write(user, dir)).max().unwrap_or(MayWrite::No)
    };
    for store in path.ancestors().skip(1).filter(|store| *store != root) {
        // A store is on one file system, and a lookup in another may mount something.
        if store.metadata().is_ok_and(|found| found.dev() != own.dev()) {
            break;
        }
        let name = path.strip_prefix(store).ok().and_then(Path::to_str);
        let Some(name) = name.and_then(|name| FileName::new(name).ok()) else { continue };
        let Some(holder) = holder_of(cache, store, &turn_dir(&name))? else { continue };
        let judge = |owner: Owner| match may_write_here(owner.user) {
            MayWrite::Unknown if has_proof(cache, store, &name, owner)? => Ok(MayWrite::Yes),
            may_write => io::Result::Ok(may_write),
        };
        let user = judge(holder.turn)?;
        let is_above = root.starts_with(store);
        // Root gives its turn to the owner of the store. That user gains nothing by a turn of his
        // own, since he could as well rename the directories below.
        let may_be_roots =
            is_above && store.metadata().is_ok_and(|it| it.uid() == holder.turn.user);
        let is_stranger = user == MayWrite::No || user == MayWrite::Unknown && is_above;
        if is_stranger && !may_be_roots {
            continue;
        }
        // Whoever owns `.sheaf` could put another turn in the place of this one.
        let keeper = judge(holder.keeper)?;
        let may_be_anybodys = is_unmapped(holder.turn.user) || is_unmapped(holder.keeper.user);
        return Ok(Some(TakenTurn {
            store: store.to_owned(),
            file: name,
            holder: holder.ticket,
            is_above,
            is_trusted: user.min(keeper) == MayWrite::Yes && !may_be_anybodys,
        }));
    }
    Ok(None)
}

/// Where `user` proves that he is in `group`.
fn proof_path(user: u32, group: u32) -> String {
    format!("{OWN_DIR}/member-{user}-{group}")
}

/// The users and the groups to whom the mode or the access list of `dir` gives the right to write.
fn writers_of(dir: &Path) -> Writers {
    let Some(found) = dir.symlink_metadata().ok().filter(Metadata::is_dir) else {
        return Writers::default();
    };
    let mut list = vec![0; LARGEST_LIST];
    let mut writers = match getxattr(dir, ACCESS_LIST, &mut list[..]) {
        _ if !Mode::from_raw_mode(found.mode()).contains(Mode::WGRP) => Writers::default(),
        Ok(length) => Writers::in_list(&list[..length], found.gid()),
        Err(_) => Writers { groups: vec![found.gid()], ..Writers::default() },
    };
    writers.users.extend([0, found.uid()]);
    writers
}

/// Whether the `owner` of a directory in `store` is plainly among the `writers`, as in most shared folders.
fn needs_no_proof(owner: Owner, store: &Path, writers: &Writers) -> bool {
    // There a stranger's turn may have inherited its group. Whoever may write any other directory
    // above a store could stop its saves anyway, by renaming it.
    let is_public =
        |found: Metadata| Mode::from_raw_mode(found.mode()).intersects(Mode::WOTH | Mode::SVTX);
    writers.users.contains(&owner.user)
        || writers.groups.contains(&owner.group) && !store.metadata().is_ok_and(is_public)
}

/// Lets a store below `root` tell this change to `file` from a stranger's, unless it can already.
fn leave_proof(cache: &ClientCache, root: &Path, file: &str) -> io::Result<()> {
    let Some((dir, _)) = file.rsplit_once('/') else { return Ok(()) };
    let dir = root.join(dir);
    let writers = writers_of(&dir);
    let is_open = |found: Metadata| Mode::from_raw_mode(found.mode()).contains(Mode::WOTH);
    if writers.groups.is_empty() || dir.symlink_metadata().is_ok_and(is_open) {
        return Ok(());
    }
    let Ok(name) = FileName::new(file) else { return Ok(()) };
    let Some(own) = holder_of(cache, root, &turn_dir(&name))? else { return Ok(()) };
    if needs_no_proof(own.turn, root, &writers) {
        return Ok(());
    }
    let mut groups = getgroups()?.into_iter().chain([getegid()]).map(Gid::as_raw);
    let Some(group) = groups.find(|group| writers.groups.contains(group)) else { return Ok(()) };
    let root = Dir::open(root)?;
    if proves(cache, &root, own.turn.user, group)? {
        return Ok(());
    }
    // A change of group clears the bit, so it must not be done to a proof that a rival relies on.
    let proof = proof_path(own.turn.user, group);
    let new = format!("{proof}.{}", own.ticket);
    let make = || {
        let (dir, new_name) = root.parent_of(&new)?;
        let (_, name) = root.parent_of(&proof)?;
        // An earlier try may have left it.
        unlink_quietly(&root, &new);
        let file = dir.create(new_name, OFlags::empty(), Mode::empty())?;
        fchown(&file, None, Some(group))?;
        file.set_permissions(Permissions::from_mode(PROOF.bits()))?;
        Ok(renameat(&dir, new_name, &dir, name)?)
    };
    make().or_else(|error: io::Error| {
        unlink_quietly(&root, &new);
        // A site that forbids the bit must not lose all its saves to a shared folder. Nor must a job
        // in a user namespace, which cannot name the group.
        match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::Unsupported => {
                Ok(())
            }
            _ => Err(error),
        }
    })
}

fn unlink_quietly(root: &Dir, path: &str) {
    if let Ok((dir, name)) = root.parent_of(path) {
        unlinkat(dir, name, AtFlags::empty()).ok();
    }
}

/// Whether `store` has the proof that `user` is in `group`.
fn proves(cache: &ClientCache, store: &Dir, user: u32, group: u32) -> io::Result<bool> {
    cache.refresh(store, OWN_DIR)?;
    let fields = StatxFlags::MODE | StatxFlags::UID | StatxFlags::GID;
    Ok(if_present(store.stat(&proof_path(user, group), fields))?.is_some_and(|found| {
        file_type(&found) == FileType::RegularFile
            && (found.stx_uid, found.stx_gid) == (user, group)
            && Mode::from_raw_mode(found.stx_mode.into()).contains(PROOF)
    }))
}

/// Whether the `owner` of a directory in `store` is shown to be one who may write beside `file`.
fn has_proof(cache: &ClientCache, store: &Path, file: &FileName, owner: Owner) -> io::Result<bool> {
    let writers = writers_of(&store.join(parent_dir(file.as_str())));
    if writers.refused.contains(&owner.user) {
        return Ok(false);
    }
    if needs_no_proof(owner, store, &writers) {
        return Ok(true);
    }
    let Some(store) = if_present(Dir::open(store))? else { return Ok(false) };
    for group in writers.groups {
        if if_present(proves(cache, &store, owner.user, group))? == Some(true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The change that has the `turn` in `store`, if any has.
fn holder_of(cache: &ClientCache, store: &Path, turn: &str) -> io::Result<Option<Holder>> {
    use io::ErrorKind::{InvalidData, NotADirectory, NotFound, PermissionDenied};
    let look = || {
        let store = Dir::open(store)?;
        cache.refresh(&store, turn)?;
        let names = store.list_dirs(turn)?;
        // Under any other spelling it could never be ended.
        let parse = |name: &String| Ticket::parse(name).filter(|it| it.to_string() == *name);
        let Some(ticket) = names.iter().find_map(parse) else { return Ok(None) };
        let owner_of = |dir| {
            let found = store.stat(dir, StatxFlags::UID | StatxFlags::GID)?;
            io::Result::Ok(Owner { user: found.stx_uid, group: found.stx_gid })
        };
        Ok(Some(Holder { ticket, turn: owner_of(turn)?, keeper: owner_of(OWN_DIR)? }))
    };
    look().or_else(|error: io::Error| match error.kind() {
        // Nearly all these directories are no stores, and may hold anything.
        NotFound | PermissionDenied | NotADirectory | InvalidData => Ok(None),
        _ => Err(error),
    })
}

fn may_write(user: u32, dir: &Path) -> MayWrite {
    let Some(found) = dir.symlink_metadata().ok().filter(Metadata::is_dir) else {
        return MayWrite::No;
    };
    let mode = Mode::from_raw_mode(found.mode());
    if [0, found.uid(), geteuid().as_raw()].contains(&user) || mode.contains(Mode::WOTH) {
        return MayWrite::Yes;
    }
    if !mode.contains(Mode::WGRP) {
        return MayWrite::No;
    }
    // With an access list, the group's bits only limit what that gives to others.
    if has_access_list(dir) {
        return MayWrite::Unknown;
    }
    match groups_of(user) {
        Some(groups) if groups.contains(&Gid::from_raw(found.gid())) => MayWrite::Yes,
        // A job may have groups that the machine does not list, as after `newgrp`.
        _ => MayWrite::Unknown,
    }
}

fn has_access_list(dir: &Path) -> bool {
    getxattr(dir, ACCESS_LIST, &mut [0u8; 0][..]).is_ok()
}

/// The groups of `user`, if this machine knows that user.
fn groups_of(user: u32) -> Option<Vec<Gid>> {
    let user = User::from_uid(Uid::from_raw(user)).ok()??;
    getgrouplist(&CString::new(user.name).ok()?, user.gid).ok()
}
