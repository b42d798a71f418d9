//! The path of a stored file that a program names by its path. That path is the truth: the store answers
//! for it only while it has what Sheaf last put there, or nothing.
//!
//! A flat file is at its path itself, and its folder checks that. Any other gets a [`Signpost`].
//!
//! | the path has | as after | then |
//! | --- | --- | --- |
//! | nothing | a crash, an import, an earlier version | a look or a read [asks the store](crate::look_for_missing), and puts it back |
//! | nothing any more | the model's `unlink` or `rename` | the same, but a creation [begins empty](find_cleared) |
//! | the signpost of another checkpoint, or of none | `cp`, `mv`, another store | [opens fail](check_signpost) |

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::{Access, access};
use sheaf::drafts::{FileName, OpenFlags, RunId, Session};
use sheaf::{SheafError, Status};
use sheaf_core::folder::{Format, flat_image, object_path};
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{AttemptId, Checkpoint, timeouts};
use sheaf_fs::{Signpost, SignpostText, within_from};

use crate::{OpenOptions, Result};

/// What this process knows to have been at a path.
#[derive(Clone, Copy)]
enum Seen {
    /// The file, when this was its newest checkpoint.
    At(Checkpoint, AttemptId),
    /// Something, which the program has removed.
    Removed,
}

static SEEN: Mutex<BTreeMap<FileName, Seen>> = Mutex::new(BTreeMap::new());

fn remember(name: &FileName, seen: Seen) {
    /// A model that dates its files may name any number, and the oldest come first.
    const MOST: usize = 1 << 12;
    let mut known = SEEN.lock();
    if matches!(seen, Seen::At(..)) || !known.contains_key(name) {
        known.insert(name.clone(), seen);
    }
    if known.len() > MOST {
        known.pop_first();
    }
}

/// Follows the program's own `unlink` or `rename` of the path of the stored file `name`.
pub fn note_removal(name: &FileName) {
    remember(name, Seen::Removed);
}

/// Makes a `look` at `path`, up to three times.
pub fn insist<T>(path: &Path, look: impl Fn() -> io::Result<T>) -> Result<T> {
    let failed =
        |why| Status::Unavailable.because(format!("cannot look at {}: {why}", path.display()));
    look().or_else(|_| look()).or_else(|_| look()).map_err(failed)
}

/// False if this user may not read `path`. Everybody may read a signpost.
pub fn is_readable(path: &Path) -> bool {
    access(path, Access::READ_OK) != Err(rustix::io::Errno::ACCESS)
}

fn is_empty(signpost: &Signpost) -> bool {
    signpost.path().symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

pub fn is_flat(record: &File) -> bool {
    record.policy.is_some_and(|policy| policy.format == Format::Flat)
}

/// Where the image of a flat checkpoint is.
pub fn image_of(session: &Session, kept: &KeptCheckpoint) -> PathBuf {
    let image = object_path(&kept.root.dir, flat_image(kept.attempt));
    match within_from(&image).zip(session.site().from.as_ref()) {
        Some((rest, from)) => from.join(rest),
        None => session.site().path.join(image),
    }
}

/// The newest checkpoint in a `record`, unless that is damaged or lies in `SHEAF_FROM`.
fn own_newest(record: &File) -> Option<&KeptCheckpoint> {
    record.newest().ok()?.filter(|kept| within_from(&kept.root.dir).is_none())
}

/// Puts the file that has this `record` at its empty path, or else its `signpost`.
pub fn put_back(session: &Session, signpost: &Signpost, record: &File) {
    let Some(newest) = own_newest(record) else { return };
    if !is_flat(record) {
        if let Err(why) = signpost.put_up(newest) {
            let path = signpost.path().display();
            tracing::warn!(
                "cannot make {path}, so only MPI programs will find that it exists: {why}"
            );
        }
    } else if !newest.has_list() {
        // Every rank may be looking, so this must not read the image. If it fails, the next open sees to it.
        std::fs::hard_link(image_of(session, newest), signpost.path()).ok();
    }
}

/// Puts up the `signpost` of a file that has a checkpoint, and nothing at its path.
fn show(session: &Session, signpost: &Signpost, name: &FileName) {
    // If the store does not answer, the next look sees to it.
    if is_empty(signpost)
        && let Ok(record) = session.wait(session.store().file(name))
        && !is_flat(&record)
    {
        put_back(session, signpost, &record);
    }
}

/// Makes a `commit` of the `job`, during which the file's signpost stands for the old checkpoint and the new.
pub fn around_commit<T>(
    session: &Session,
    name: &FileName,
    job: RunId,
    options: OpenOptions,
    commit: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some(signpost) = Signpost::of(session.site(), name).filter(|_| options.writes) else {
        return commit();
    };
    let warn = |why: &dyn std::fmt::Display| {
        let path = signpost.path().display();
        tracing::warn!("cannot bring {path} up to date, so the next open may refuse it: {why}");
    };
    // A job may have died just after its commit, and this one's name is about to replace that job's.
    if matches!(signpost.expects_save(), Ok(true))
        && let Ok(Some(newest)) = session.wait(session.store().marked_newest(name))
    {
        signpost.catch_up(&newest).unwrap_or_else(|why| warn(&why));
    }
    signpost.expect_save(job).unwrap_or_else(|why| warn(&why));
    let outcome = commit();
    // The store may not answer, and a second wait would only delay the error. A rival's commit needs its text.
    if outcome.as_ref().is_err_and(|error| error.status != Status::Conflict) {
        return outcome;
    }
    if options.flags.by_path {
        show(session, &signpost, name);
    }
    let has_signpost = Signpost::stands_at(signpost.path());
    // Another open may commit meanwhile, and its text may be replaced by this one's.
    let mut named = None;
    while has_signpost
        && let Ok(Some(newest)) = session.wait(session.store().marked_newest(name))
        && named.replace(newest.attempt) != Some(newest.attempt)
    {
        signpost.point_at(&newest).unwrap_or_else(|why| warn(&why));
    }
    if options.flags.by_path {
        note_if_shown(session, &signpost, name);
    }
    outcome
}

/// Comes before an open by the `job`, and gives the flags with which that is to be made.
///
/// # Errors
/// If the path does not stand for the file's newest checkpoint.
pub fn check_path(
    session: &Session,
    name: &FileName,
    job: RunId,
    options: OpenOptions,
) -> Result<OpenFlags> {
    let flags = options.flags;
    let Some(signpost) = Signpost::of(session.site(), name).filter(|_| flags.by_path) else {
        return Ok(flags);
    };
    if !is_empty(&signpost) {
        return check_signpost(session, &signpost, name, job, options).map(|()| flags);
    }
    Ok(OpenFlags { cleared: find_cleared(session, &signpost, name, job, options)?, ..flags })
}

/// Follows an open by path that has succeeded.
pub fn follow_open(session: &Session, name: &FileName) {
    if let Some(signpost) = Signpost::of(session.site(), name) {
        show(session, &signpost, name);
        if !matches!(SEEN.lock().get(name), Some(Seen::At(..))) {
            note_if_shown(session, &signpost, name);
        }
    }
}

/// Remembers that the file has been at its path, if it is there.
fn note_if_shown(session: &Session, signpost: &Signpost, name: &FileName) {
    // The path must have been taken after that checkpoint's commit.
    if !is_empty(signpost)
        && let Ok(Some(newest)) = session.wait(session.store().marked_newest(name))
        && signpost.path().exists()
    {
        remember(name, Seen::At(newest.number, newest.attempt));
    }
}

/// Fails if a `signpost` is at the path that does not stand for the file's newest checkpoint.
fn check_signpost(
    session: &Session,
    signpost: &Signpost,
    name: &FileName,
    job: RunId,
    options: OpenOptions,
) -> Result<()> {
    let path = signpost.path();
    let mut last: Option<((SignpostText, Option<AttemptId>), Instant)> = None;
    // The two cannot be read at one stroke, so only a mismatch that lasts is one.
    while is_readable(path)
        && let Some(text) = insist(path, || signpost.standing())?
    {
        let record = session.wait(session.store().file(name))?;
        // The open itself reports damage.
        let Ok(newest) = record.newest() else { break };
        if let Some(newest) = newest
            && insist(path, || signpost.stands_for(&text, newest))?
        {
            break;
        }
        let is_own = newest.and_then(|kept| kept.lineage).is_some_and(|it| it.job == job);
        let patience = match is_own && !options.is_whole_job {
            true => timeouts::OWN_SIGNPOST_PATIENCE,
            false => timeouts::SIGNPOST_POLL,
        };
        let found = (text, newest.map(|kept| kept.attempt));
        match &last {
            Some((same, since)) if *same == found && since.elapsed() >= patience => {
                return Err(wrong_signpost(path, name, &found.0, &record));
            }
            Some((same, _)) if *same == found => {}
            _ => last = Some((found, Instant::now())),
        }
        std::thread::sleep(timeouts::SIGNPOST_POLL);
    }
    Ok(())
}

fn wrong_signpost(path: &Path, name: &FileName, text: &SignpostText, record: &File) -> SheafError {
    let path = path.display();
    let Some(newest) = record.checkpoints.last().map(|kept| kept.number) else {
        return Status::Invalid.because(format!(
            "{path} only says where its checkpoints are, and this job's store has none. Read it, and copy \
             them here or name their store. To start without them, remove it"
        ));
    };
    if let Some(kept) = record.checkpoints.iter().find(|kept| text.names(kept)) {
        return sheaf_core::folder::put_back_refusal(&path, name, Some(kept.number), newest);
    }
    Status::Conflict.because(format!(
        "cannot open {name}: {path} stands for a checkpoint {} that this file does not keep, and its \
         newest is checkpoint {newest}. That text has none of the data. If it has come from elsewhere, \
         `sheaf export` the file there, and `sheaf import` the result as {name}. To go on from checkpoint \
         {newest} instead, move {path} away, and restart",
        text.number().unwrap_or_default()
    ))
}

/// Whether the path is empty, although Sheaf could have put a file there.
fn is_free(signpost: &Signpost) -> bool {
    access(signpost.dir(), Access::WRITE_OK).is_ok() && is_empty(signpost)
}

/// Whether the path is free, and so for every node.
pub fn may_be_trusted_empty(signpost: &Signpost) -> bool {
    signpost.is_shared() && is_free(signpost)
}

/// For an open of an empty path. If that is a creation which is to begin empty, since somebody has taken
/// the file from there, gives the checkpoint that was there.
///
/// # Errors
/// If the open may as well be meant to go on from that checkpoint.
fn find_cleared(
    session: &Session,
    signpost: &Signpost,
    name: &FileName,
    job: RunId,
    options: OpenOptions,
) -> Result<Option<AttemptId>> {
    if !options.flags.create || options.flags.truncate {
        return Ok(None);
    }
    // The open itself sees to damage, to a deletion, and to a job that has not ended well.
    let newest = match session.wait(session.store().marked_newest(name)) {
        Err(why) if why.status == Status::Corrupt => None,
        newest => newest?,
    };
    let is_open_to_job = |kept: &KeptCheckpoint| kept.awaited_job().is_none_or(|it| it == job);
    let newest = newest.filter(|kept| kept.deleter().is_none() && is_open_to_job(kept));
    // An import has never been at the path.
    let Some((saver, newest)) = newest.and_then(|kept| Some((kept.lineage?.job, kept))) else {
        return Ok(None);
    };
    // The path is looked at again, since another open may have committed meanwhile.
    let seen = SEEN.lock().get(name).copied();
    let is_cleared = match seen {
        // An open puts a file back before it commits, so only a first close can have yet to show it.
        Some(Seen::At(number, attempt)) if attempt == newest.attempt || number < newest.number => {
            is_free(signpost)
        }
        _ if saver == job => false,
        Some(_) => is_free(signpost),
        None => may_be_trusted_empty(signpost),
    };
    if is_cleared && seen.is_none() && (options.flags.may_restart || options.appends) {
        let (path, number) = (signpost.path().display(), newest.number);
        return Err(Status::Conflict.because(format!(
            "cannot open {name}: nothing is at {path}, but its checkpoint {number} is kept. This \
             open may be meant to go on from that, or to begin empty. To go on, `sheaf export` it and \
             `sheaf import` the result as {name}. To begin empty, run `sheaf rm {name}`"
        )));
    }
    Ok(is_cleared.then_some(newest.attempt))
}

/// Removes the signpost of a file that has been removed.
pub fn take_down(session: &Session, name: &FileName) {
    SEEN.lock().remove(name);
    let Some(signpost) = Signpost::of(session.site(), name) else { return };
    if let Err(why) = signpost.take_down() {
        tracing::warn!("cannot remove {}, which is in the way: {why}", signpost.path().display());
    }
}

/// As [`take_down`], for a file that a job has deleted. While that is only hidden, a restart must find it.
pub fn take_down_if_removed(session: &Session, name: &FileName) {
    let stands =
        Signpost::of(session.site(), name).is_some_and(|it| Signpost::stands_at(it.path()));
    if stands && session.wait(session.store().file(name)) == Ok(File::default()) {
        take_down(session, name);
    }
}
