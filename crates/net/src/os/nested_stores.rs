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
//! Modes do not always show that: there may be an access list, or the machine may not know the user's
//! groups. Such a user therefore leaves an empty file beside the file, which a stranger cannot. He does
//! so before he looks, so whoever misses that proof is seen by him.

use std::ffi::CString;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::unistd::{Gid, Uid, User, geteuid, getgrouplist};
use rustix::fs::{Mode, OFlags, StatxFlags, getxattr};
use sheaf_core::FileName;
use sheaf_core::folder::{OWN_DIR, Ticket, turn_dir};

use super::beneath::Dir;
use super::bind_mounts::wider_paths_to;
use super::client_cache::ClientCache;
use super::rights::ACCESS_LIST;
use crate::{if_present, parent_dir};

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

/// The change that has a turn, the owner and group of its directory, and the owner of `.sheaf`.
struct Holder {
    ticket: Ticket,
    user: u32,
    group: u32,
    keeper: u32,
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
        let user = may_write_here(holder.user);
        let is_above = root.starts_with(store);
        let is_in_doubt = user == MayWrite::Unknown && is_above;
        if user == MayWrite::No || is_in_doubt && !has_proof(cache, store, &name, &holder)? {
            continue;
        }
        // Whoever owns `.sheaf` could put another turn in the place of this one.
        let keeper = may_write_here(holder.keeper);
        return Ok(Some(TakenTurn {
            store: store.to_owned(),
            file: name,
            holder: holder.ticket,
            is_above,
            is_trusted: user.min(keeper) == MayWrite::Yes,
        }));
    }
    Ok(None)
}

/// Where `user` proves that he may write the directory `dir`.
fn proof_path(dir: &str, user: u32) -> String {
    format!("{dir}/{OWN_DIR}-writer-{user}")
}

/// Whether the turn of `holder` has a group that may write `dir`, as it does in most shared folders.
fn has_writing_group(holder: &Holder, dir: &Path) -> bool {
    let is_writing_group = |found: Metadata| {
        found.gid() == holder.group && Mode::from_raw_mode(found.mode()).contains(Mode::WGRP)
    };
    dir.symlink_metadata().is_ok_and(is_writing_group) && !has_access_list(dir)
}

/// Lets a store below `root` tell this change to `file` from a stranger's, unless it can already.
fn leave_proof(cache: &ClientCache, root: &Path, file: &str) -> io::Result<()> {
    use io::ErrorKind::{AlreadyExists, PermissionDenied};
    let Some((dir, _)) = file.rsplit_once('/') else { return Ok(()) };
    let path = root.join(dir);
    let Some(found) = path.symlink_metadata().ok().filter(Metadata::is_dir) else { return Ok(()) };
    let mode = Mode::from_raw_mode(found.mode());
    if !mode.contains(Mode::WGRP) || mode.contains(Mode::WOTH) {
        return Ok(());
    }
    let Ok(name) = FileName::new(file) else { return Ok(()) };
    let Some(own) = holder_of(cache, root, &turn_dir(&name))? else { return Ok(()) };
    if [0, found.uid()].contains(&own.user) || has_writing_group(&own, &path) {
        return Ok(());
    }
    match Dir::open(root)?.create(&proof_path(dir, own.user), OFlags::empty(), Mode::RUSR) {
        Err(error) if matches!(error.kind(), AlreadyExists | PermissionDenied) => Ok(()),
        created => created.map(drop),
    }
}

/// Whether the `holder` of the turn of `file` in `store` has done as [`leave_proof`] does.
fn has_proof(
    cache: &ClientCache,
    store: &Path,
    file: &FileName,
    holder: &Holder,
) -> io::Result<bool> {
    let dir = parent_dir(file.as_str());
    if has_writing_group(holder, &store.join(dir)) {
        return Ok(true);
    }
    let look = || {
        let store = Dir::open(store)?;
        cache.refresh(&store, dir)?;
        store.stat(&proof_path(dir, holder.user), StatxFlags::empty())
    };
    Ok(if_present(look())?.is_some())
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
        let found = store.stat(turn, StatxFlags::UID | StatxFlags::GID)?;
        let keeper = store.stat(OWN_DIR, StatxFlags::UID)?.stx_uid;
        Ok(Some(Holder { ticket, user: found.stx_uid, group: found.stx_gid, keeper }))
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
        Some(_) => MayWrite::No,
        None => MayWrite::Unknown,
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
