//! Finding a change that is made to a file through another store.
//!
//! `DIR/run/f` is the file `run/f` of the store `DIR`, and also `f` of the store `DIR/run`. The two
//! share its checkpoints, but each has a turn of its own. So a change takes its own store's turn, makes
//! that known, and then looks for others. Of two that do so at once, at least one sees the other.
//!
//! A turn is known only by what lies in the file's own directory. All who save the file can see that,
//! even from a container, and whoever may write there may change the file anyway. So nobody's rights
//! have to be guessed, and what a stranger plants above a store is never looked at.
//!
//! | the turn of | is known by |
//! | --- | --- |
//! | a store that is the file's own directory | itself, if [all can see and believe it](needs_sign) |
//! | any other | its *sign*: a second name for its marker, in `FILE.sheaf`, until the turn ends |
//!
//! A sign that has no other name has outlived its turn, or is a copy.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::unistd::geteuid;
use rustix::fs::{Access, AtFlags, FileType, Mode, Statx, StatxFlags, unlinkat};
use rustix::io::Errno;
use sheaf_core::FileName;
use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, FILES_DIR, OWN_DIR, TURN_MARKER, Ticket, parse_sign, sign_path, turn_dir,
    work_dir,
};

use super::beneath::{Dir, file_type, identity};
use super::bind_mounts::wider_paths_to;
use super::client_cache::ClientCache;
use super::unmapped::is_unmapped;
use crate::parent_dir;

const FIELDS: StatxFlags = StatxFlags::BASIC_STATS;

/// A turn that is taken in another store.
pub struct TakenTurn {
    pub holder: Ticket,
    /// That store and the file's name in it, unless this process cannot get there.
    pub place: Option<(PathBuf, FileName)>,
}

/// Most of the directories that are looked at are no stores, and may hold anything.
fn if_in_sight<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{InvalidData, NotADirectory, NotFound, PermissionDenied};
    result.map(Some).or_else(|error| match error.kind() {
        NotFound | PermissionDenied | NotADirectory | InvalidData => Ok(None),
        _ => Err(error),
    })
}

fn mode_of(found: &Statx) -> Mode {
    Mode::from_raw_mode(found.stx_mode.into())
}

/// In such a directory, a stranger can make a `.sheaf` although he cannot change the file.
fn is_sticky(root: &Dir, dir: &str) -> io::Result<bool> {
    Ok(if_in_sight(root.stat(dir, FIELDS))?.is_some_and(|it| mode_of(&it).contains(Mode::SVTX)))
}

fn checkpoints_dir(file: &FileName) -> String {
    format!("{}{CHECKPOINTS_SUFFIX}", file.as_str())
}

/// Whether a change through another store could miss the turn of `file` in `root`.
pub fn needs_sign(root: &Dir, file: &FileName) -> io::Result<bool> {
    if file.as_str().contains('/') {
        return Ok(true);
    }
    let turn = root.stat(&turn_dir(file), FIELDS)?;
    // If there is no such directory yet, it will be made as the turn was.
    let home = if_in_sight(root.stat(&checkpoints_dir(file), FIELDS))?.unwrap_or(turn);
    let is_own = [turn.stx_uid, home.stx_uid] == [geteuid().as_raw(); 2];
    // Then only this user and root can change the file, and both can see and believe the turn.
    if is_own && !mode_of(&home).intersects(Mode::WGRP | Mode::WOTH) {
        return Ok(false);
    }
    if is_sticky(root, "")? {
        return Ok(true);
    }
    let open_to_all = Mode::RGRP | Mode::XGRP | Mode::ROTH | Mode::XOTH;
    for dir in [OWN_DIR, FILES_DIR, &work_dir(file), &turn_dir(file)] {
        if if_in_sight(root.stat(dir, FIELDS))?
            .is_some_and(|it| !mode_of(&it).contains(open_to_all))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The turn of `file` in another store than `root`, if a change has one. The change with the ticket
/// `own` has the turn in `root`, whose path is `root_path`.
pub fn taken_turn(
    cache: &ClientCache,
    root: &Dir,
    root_path: &Path,
    file: &FileName,
    own: Ticket,
) -> io::Result<Option<TakenTurn>> {
    let dir = checkpoints_dir(file);
    let names = if_in_sight(cache.refresh(root, &dir).and_then(|()| root.list(&dir)))?;
    let signed = names.iter().flatten().filter_map(|entry| parse_sign(&entry.name));
    for holder in signed.filter(|holder| *holder != own) {
        let path = sign_path(file, holder);
        let sign = if_in_sight(root.stat(&path, FIELDS))?;
        let Some(sign) = sign.filter(|it| file_type(it) == FileType::RegularFile) else { continue };
        let place = find_signed_turn(cache, root_path, file, holder, &sign)?;
        if place.is_some() || sign.stx_nlink > 1 {
            return Ok(Some(TakenTurn { holder, place }));
        }
        // It does no harm if it stays.
        let (parent, name) = root.parent_of(&path)?;
        unlinkat(parent, name, AtFlags::empty()).ok();
    }
    turn_beside(cache, root, root_path, file)
}

/// The turn in the store that is the directory of `file`, unless that store is `root`.
fn turn_beside(
    cache: &ClientCache,
    root: &Dir,
    root_path: &Path,
    file: &FileName,
) -> io::Result<Option<TakenTurn>> {
    let Some((dir, name)) = file.as_str().rsplit_once('/') else { return Ok(None) };
    let Ok(name) = FileName::new(name) else { return Ok(None) };
    let turn = format!("{dir}/{}", turn_dir(&name));
    let names = if_in_sight(cache.refresh(root, &turn).and_then(|()| root.list_dirs(&turn)))?;
    // Under any other spelling it could never be ended.
    let parse = |name: &String| Ticket::parse(name).filter(|it| it.to_string() == *name);
    let Some(holder) = names.iter().flatten().find_map(parse) else { return Ok(None) };
    if is_sticky(root, dir)? {
        let owner_of = |path: &str| if_in_sight(root.stat(path, FIELDS).map(|it| it.stx_uid));
        let owner = owner_of(&turn)?.filter(|owner| !is_unmapped(*owner));
        // Any other user has left a sign, unless he is a stranger.
        if owner.is_none() || owner != owner_of(&checkpoints_dir(file))? {
            return Ok(None);
        }
    }
    Ok(Some(TakenTurn { holder, place: Some((root_path.join(dir), name)) }))
}

/// The store in which `holder` has the turn that has left this `sign`, and the file's name there.
fn find_signed_turn(
    cache: &ClientCache,
    root: &Path,
    file: &FileName,
    holder: Ticket,
    sign: &Statx,
) -> io::Result<Option<(PathBuf, FileName)>> {
    let root = root.canonicalize()?;
    let device = root.metadata()?.dev();
    for root in std::iter::once(root.clone()).chain(wider_paths_to(&root)) {
        let path = root.join(file.as_str());
        for store in path.ancestors().skip(1) {
            // A store is on one file system, and a lookup in another may mount something.
            if store.metadata().is_ok_and(|found| found.dev() != device) {
                break;
            }
            let name = path.strip_prefix(store).ok().and_then(Path::to_str);
            let Some(name) = name.and_then(|name| FileName::new(name).ok()) else { continue };
            let marker = format!("{}/{holder}/{TURN_MARKER}", turn_dir(&name));
            if if_in_sight(has_signed(cache, store, &marker, sign))? == Some(true)
                // A turn cannot be ended through such a mount, and another path may do better.
                && rustix::fs::access(store, Access::WRITE_OK) != Err(Errno::ROFS)
            {
                return Ok(Some((store.to_owned(), name)));
            }
        }
    }
    Ok(None)
}

/// Whether the turn whose `marker` has this path in `store` is the one that has left `sign`. Anybody
/// can read a sign's name, and make a turn of that name in a directory such as `/tmp`.
fn has_signed(cache: &ClientCache, store: &Path, marker: &str, sign: &Statx) -> io::Result<bool> {
    let store = Dir::open(store)?;
    cache.refresh(&store, parent_dir(marker))?;
    if let Some(marker) = if_in_sight(store.stat(marker, FIELDS))?
        && identity(&marker) == identity(sign)
    {
        return Ok(true);
    }
    // A turn loses its marker just before it ends.
    let owner = store.stat(parent_dir(marker), FIELDS)?.stx_uid;
    Ok(owner == sign.stx_uid && !is_unmapped(owner))
}
