//! Asking the store, for a program that looks at the path of a stored file without MPI-IO, or opens it.

use std::path::{Path, PathBuf};

use sheaf::Status;
use sheaf::drafts::{FileName, MAX_FILE_SIZE, OpenFlags, Session};
use sheaf_core::draft::DraftStart;
use sheaf_core::folder::{CHECKPOINTS_SUFFIX, Mark, file_path};
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_fs::{Signpost, SignpostText, if_present, within_from};

use crate::Result;
use crate::deleting::draft_of;
use crate::incomplete::find_incomplete;
use crate::looks::{image_of, insist, is_flat, may_be_trusted_empty, put_back};
use crate::session::session;

/// The size of a file whose size cannot be learnt. A program that writes at its end gets an error.
pub const UNKNOWN_SIZE: u64 = MAX_FILE_SIZE;

/// What a program is to find at a path.
#[derive(Debug, PartialEq, Eq)]
pub enum Sight {
    /// What it has found there.
    AsFound,
    /// Nothing.
    Absent,
    /// The bytes of a flat file, which are at this path.
    Flat(PathBuf),
    /// A file of this size, which only MPI-IO can read.
    Stored(u64),
}

fn is_deleted_by(job: u64, name: &FileName, newest: &KeptCheckpoint) -> bool {
    newest.deleter() == Some(draft_of(job, name, false).id)
}

/// `None` if no store is named, so that no save of this job can succeed either.
fn named_session() -> Result<Option<&'static Session>> {
    match session() {
        Err(why) if why.status == Status::Invalid => Ok(None),
        session => session.map(Some),
    }
}

/// For a program of this `job` that has not found the file `name` at its path, and perhaps `is_creating` it.
pub fn look_for_missing(name: &FileName, job: u64, is_creating: bool) -> Sight {
    // The program's open then fails, where an answer of no would have made it start from nothing.
    try_look_for_missing(name, job, is_creating).unwrap_or_else(|why| {
        tracing::warn!(
            "cannot tell whether {name} exists, so the program is told that it does: {why}"
        );
        Sight::Stored(UNKNOWN_SIZE)
    })
}

fn try_look_for_missing(name: &FileName, job: u64, is_creating: bool) -> Result<Sight> {
    let Some(session) = named_session()? else { return Ok(Sight::AsFound) };
    let has_a_place = session.folder().is_none() || file_path(name).is_ok();
    let Some(signpost) = Signpost::of(session.site(), name).filter(|_| has_a_place) else {
        return Ok(Sight::AsFound);
    };
    let record = session.wait(session.store().file_to_read(name))?;
    if record == File::default() {
        // A program takes a file for saved that it has left unfinished and has then ended well.
        let is_saved = find_incomplete(name, 0)?.is_some_and(|found| found.is_newer);
        return Ok(if is_saved { Sight::Stored(UNKNOWN_SIZE) } else { Sight::AsFound });
    }
    if let Some(own) = session.wait(session.store().marked_newest(name))? {
        // Only what all the job's ranks know may count, or they would disagree.
        let asker = draft_of(job, name, false).id;
        let was_shown = own.lineage.is_some_and(|it| it.job == asker || is_creating);
        if is_deleted_by(job, name, &own) || (was_shown && may_be_trusted_empty(&signpost)) {
            return Ok(Sight::Absent);
        }
    }
    // A program that has been told of the file must not find that its creation begins empty.
    put_back(session, &signpost, &record);
    let Some(newest) = record.newest()? else { return Ok(Sight::Stored(UNKNOWN_SIZE)) };
    let places = is_flat(&record).then(|| [signpost.path().to_owned(), image_of(session, newest)]);
    let place = places.into_iter().flatten().find(|path| path.exists());
    Ok(place.map_or(Sight::Stored(newest.size), Sight::Flat))
}

/// For a program of this `job` that has found a file at the path of `name`, which may be a signpost's `text`.
/// One that has been renamed is no longer at the path of any `name`.
pub fn look_at_found(name: Option<&FileName>, text: Option<&SignpostText>, job: u64) -> Sight {
    let ask = |name: &FileName| {
        let session = session().ok()?;
        let newest = session.wait(session.store().marked_newest(name)).ok()??;
        if is_deleted_by(job, name, &newest) {
            return Some(Sight::Absent);
        }
        let is_newest = Signpost::of(session.site(), name)?.stands_for(text?, &newest).ok()?;
        is_newest.then_some(Sight::Stored(newest.size))
    };
    let by_text = |text: &SignpostText| Sight::Stored(text.size().unwrap_or(UNKNOWN_SIZE));
    name.and_then(ask).or(text.map(by_text)).unwrap_or(Sight::AsFound)
}

/// Judges an open of the `real` path, which has no links in it, if a flat file of the store or of
/// `SHEAF_FROM` belongs there. The caller must make sure that its file had that path throughout.
///
/// # Errors
/// If `MPI_File_open` would refuse the `job` that file, for an open that perhaps `may_restart`.
pub fn judge_flat_path(real: &Path, job: u64, may_restart: bool) -> Result<Sight> {
    check_under_any_name(real, job)?;
    let mut beside = real.as_os_str().to_owned();
    beside.push(CHECKPOINTS_SUFFIX);
    if matches!(if_present(Path::new(&beside).metadata()), Ok(None)) {
        return Ok(Sight::AsFound);
    }
    let Some(session) = named_session()?.filter(|it| it.folder().is_some()) else {
        return Ok(Sight::AsFound);
    };
    let name_in = |folder: Option<&Path>| -> Result<Option<FileName>> {
        let Some(folder) = folder else { return Ok(None) };
        let folder = insist(folder, || if_present(folder.canonicalize()))?;
        let name = folder.and_then(|folder| real.strip_prefix(folder).ok()?.to_str());
        Ok(name.and_then(|name| FileName::new(name).ok()).filter(|name| file_path(name).is_ok()))
    };
    if let Some(name) = name_in(session.folder())?
        && let Some(newest) = judge_newest(&name, job, may_restart)?
        && within_from(&newest.root.dir).is_none()
    {
        if is_deleted_by(job, &name, &newest) {
            return Ok(Sight::Absent);
        }
        let is_behind = session.wait(session.store().check_path(&name))?;
        return Ok(if is_behind {
            Sight::Flat(image_of(session, &newest))
        } else {
            Sight::AsFound
        });
    }
    let Some(name) = name_in(session.site().from.as_deref())? else { return Ok(Sight::AsFound) };
    let record = session.wait(session.store().file(&name))?;
    let is_at_path = |kept: &KeptCheckpoint| {
        let image = image_of(session, kept);
        let identity = |path: &Path| insist(path, || if_present(sheaf_fs::stamp_of(path)));
        let both = identity(&image)?.zip(identity(real)?);
        Ok(both.is_some_and(|(image, real)| image.is_same_file(real)))
    };
    let mut theirs = record.checkpoints.iter().filter(|kept| within_from(&kept.root.dir).is_some());
    let Some(newest) = theirs.next_back() else { return Ok(Sight::AsFound) };
    judge_newest(&name, job, may_restart)?;
    for older in theirs {
        let is_older: Result<bool> = is_at_path(older);
        if is_older? {
            let path = real.display();
            return Err(sheaf_core::folder::put_back_refusal(
                &path,
                &name,
                Some(older.number),
                newest.number,
            ));
        }
    }
    Ok(Sight::AsFound)
}

/// Fails if `path` is a flat file that the `job` would be refused under the name with which it was saved.
fn check_under_any_name(path: &Path, job: u64) -> Result<()> {
    let mark = Mark(insist(path, || sheaf_fs::mark_of(path))?);
    let Some(name) = mark.file() else { return Ok(()) };
    let Some(session) = named_session()?.filter(|it| it.folder().is_some()) else { return Ok(()) };
    let stamp = insist(path, || sheaf_fs::stamp_of(path))?;
    let record = session.wait(session.store().file(&name))?;
    if record.checkpoints.last().is_some_and(|newest| mark.is_image_of(stamp, newest.attempt)) {
        judge_newest(&name, job, false)?;
    }
    Ok(())
}

/// The path of the newest image of the flat file `name`, if the `job` may read that.
pub fn judge_image(name: &FileName, job: u64) -> Result<Option<PathBuf>> {
    let newest = judge_newest(name, job, true)?;
    newest.map(|newest| Ok(image_of(session()?, &newest))).transpose()
}

/// The checkpoint of `name` that the `job` would get from `MPI_File_open`, or the refusal.
fn judge_newest(name: &FileName, job: u64, may_restart: bool) -> Result<Option<KeptCheckpoint>> {
    let session = session()?;
    if may_restart && let Some(unfinished) = find_incomplete(name, job)? {
        unfinished.check_restart(name)?;
    }
    let Some(newest) = session.wait(session.store().marked_newest(name))? else {
        return match session.wait(session.store().file(name))? == File::default() {
            true => Ok(None),
            false => session.wait(session.store().checkpoint(name, None)).map(Some),
        };
    };
    let (flags, job) = (OpenFlags::default(), Some(draft_of(job, name, false)));
    let open = DraftStart { real: name, flags, held: None, damage: None, blank: None, job };
    open.check_no_other_job(&newest).map(|()| Some(newest))
}
