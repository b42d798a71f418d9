//! An ordinary file that is [in doubt](sheaf_core::provisional).
//!
//! Invariants:
//! - A job has the file in doubt for as long as `NAME.JOB.whole` exists. That is the last version which was not
//!   in doubt, or else it is empty. The user settles the file by renaming it or removing it.
//! - Meanwhile no other job opens what is at the name or replaces it, unless that is this very version.
//! - Nor does it open a version in doubt under any other name to which its [trail](crate::trail) leads.
//!   That holds on once another job has saved the name, or `NAME.JOB.whole` has yielded its room.

use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;

use sheaf_core::provisional::{ONLY_LIKELY, reason_for_doubt};

use crate::entry::{Entry, Status};
use crate::error::{Error, ErrorKind, Result, if_present, insist, is_unusable_place};
use crate::permissions::could_have_written;
use crate::place::{Listed, Note, Place, random};
use crate::previous::{make_mark, quoted};
use crate::{guard, kept, provisional, trail};

/// Puts the file in doubt, durably. The last version that was not is at `undoubted`, if there is one.
pub fn begin(place: &Place, job: u64, undoubted: &Entry) -> io::Result<()> {
    if undoubted.status()?.is_some() {
        return kept::keep(place, job, Note::Whole, undoubted);
    }
    let empty = place.note(random(), Note::Copy);
    make_mark(&empty)?;
    let kept = kept::keep(place, job, Note::Whole, &empty);
    empty.remove().and(kept)
}

/// Takes the file out of the `job`'s doubt. The versions stay until the next commit, and yield their room.
pub fn settle(place: &Place, job: u64) -> io::Result<()> {
    let whole = place.kept(job, Note::Whole);
    let Some(version) = whole.version()? else { return Ok(()) };
    if version.size > 0 {
        insist(|| if_present(whole.rename_to(&place.kept(job, Note::Older))))?;
    }
    // A rename leaves both names if they are of one file.
    whole.remove()?;
    if_present(place.incomplete_dir().sync_dir())?;
    trail::remove_all(place, job)
}

/// Removes the `job`'s doubt, with all that it has kept for that.
pub fn remove(place: &Place, job: u64) -> io::Result<()> {
    kept::remove(place, job, Note::Whole)?;
    kept::remove(place, job, Note::Likely)?;
    trail::remove_all(place, job)
}

/// The job that has the file in doubt, by these `notes`, whether the file is there or not.
pub fn doubter(place: &Place, notes: &[Listed]) -> io::Result<Option<u64>> {
    for listed in notes.iter().filter(|listed| listed.note == Note::Whole) {
        if kept::find(place, listed)?.is_some() {
            return Ok(Some(listed.number));
        }
    }
    Ok(None)
}

/// Comes before anybody but the user removes the doubt of a `job`, which has these `notes` among others. The versions
/// that have left the name stay in doubt.
pub fn hand_over(place: &Place, job: u64, notes: &[Listed]) -> io::Result<()> {
    let Some(whole) = place.kept(job, Note::Whole).status()? else { return Ok(()) };
    // The job has died before its first version in doubt had the name.
    if place.holds(whole.version.inode)? {
        return Ok(());
    }
    let deleted = place.kept(job, Note::Deleted).status()?.filter(|deleted| deleted.links == 1);
    for listed in notes.iter().filter(|it| (it.number, it.note) == (job, Note::Trail)) {
        if !deleted.is_some_and(|deleted| trail::leads_to(listed, deleted.version)) {
            trail::note_moved(place, listed)?;
        }
    }
    Ok(())
}

/// A job that has a version in doubt, and the name under which it wrote that.
struct Doubter {
    origin: Place,
    job: u64,
    /// The version's own note, if the rest of the doubt has been [handed over](hand_over).
    moved: Option<Listed>,
}

/// The jobs that have the inode in doubt which was `found` at the name of `place`, by its trail.
fn follow_trail(place: &Place, file: &Path, found: Status) -> io::Result<Vec<Doubter>> {
    let mut doubters = Vec::new();
    for origin in trail::origins(place, file, found.version)? {
        let notes = match insist(|| origin.list_notes()) {
            Err(error) if is_unusable_place(&error) => continue,
            listed => listed?,
        };
        for listed in notes.into_iter().filter(|listed| trail::may_lead_to(listed, found.version)) {
            let job = listed.number;
            if whole_of(&origin, job, place)?.is_some() {
                doubters.push(Doubter { origin: origin.clone(), job, moved: None });
            } else if listed.note == Note::Moved && if_trusted(&listed.entry, place)?.is_some() {
                doubters.push(Doubter { origin: origin.clone(), job, moved: Some(listed) });
            }
        }
    }
    Ok(doubters)
}

/// What the `job` keeps at `origin`, if that can put the file at `place` in doubt.
fn whole_of(origin: &Place, job: u64, place: &Place) -> io::Result<Option<Status>> {
    if_trusted(&origin.kept(job, Note::Whole), place)
}

/// What is at `entry`, unless that is a stranger's. In a directory such as /tmp, a stranger could otherwise keep the
/// user from the file at `place`.
fn if_trusted(entry: &Entry, place: &Place) -> io::Result<Option<Status>> {
    let Some(found) = entry.status()? else { return Ok(None) };
    Ok(could_have_written(found.owner, &place.file(), &place.dir)?.then_some(found))
}

/// Fails if another job has the inode in doubt that was `found` at `place`, and that the path `file` leads to.
fn judge(place: &Place, job: u64, notes: &[Listed], file: &Path, found: Status) -> Result<()> {
    let own = guard::owner(job);
    let identity = |status: Status| (status.device, status.version.inode);
    for listed in notes.iter().filter(|it| it.note == Note::Whole && it.number != own) {
        // The job may be about to replace that version, or have died just before.
        if whole_of(place, listed.number, place)?.is_some_and(|it| identity(it) != identity(found))
        {
            let doubter = Doubter { origin: place.clone(), job: listed.number, moved: None };
            return Err(refusal(&doubter, place));
        }
    }
    let doubters = follow_trail(place, file, found)?;
    doubters.iter().find(|it| it.job != own).map_or(Ok(()), |it| Err(refusal(it, place)))
}

/// Fails if another job has what is at the name in doubt. These are the name's `notes`.
pub fn check(place: &Place, job: u64, notes: &[Listed]) -> Result<()> {
    // A program that has moved or removed the file by itself may use the name again.
    let Some(found) = place.file().status()? else { return Ok(()) };
    judge(place, job, notes, &place.given, found)
}

/// Fails if a job other than this one has the inode in doubt that has been `opened` at `place`.
///
/// # Errors
/// Also if that cannot be found out.
pub fn check_inode(place: &Place, opened: BorrowedFd, job: u64) -> Result<()> {
    let notes = match insist(|| place.list_notes()) {
        Err(error) if is_unusable_place(&error) => Vec::new(),
        listed => listed?,
    };
    judge(place, job, &notes, &trail::path_of(opened), Status::of(opened)?)
}

/// Follows the `job`'s own rename of a file to `place`, which says that its save is over.
///
/// # Errors
/// If the file may still be in doubt.
pub fn note_rename(place: &Place, job: u64) -> Result<()> {
    let Some(found) = place.file().status()?.filter(Status::is_file) else { return Ok(()) };
    for Doubter { origin, job: doubter, .. } in follow_trail(place, &place.given, found)? {
        if doubter == guard::owner(job) && !origin.holds(found.version.inode)? {
            settle(&origin, doubter)?;
            trail::forget(&place.file());
        }
    }
    Ok(())
}

/// The versions that the `job` keeps for its doubt and that have bytes, the likeliest last.
pub fn kept_versions(place: &Place, job: u64) -> Vec<(Entry, bool)> {
    let noted = provisional::read_note(place, job).unwrap_or_default();
    let is_certain = noted.is_some_and(|noted| noted.save.is_undoubted_certain);
    // Version 0.3.0 kept the save before an emptying as `.older`.
    let mut versions = [Note::Whole, Note::Older, Note::Likely]
        .map(|note| (place.kept(job, note), note == Note::Whole && is_certain))
        .to_vec();
    versions.retain(|(entry, _)| !matches!(entry.version(), Ok(None)));
    versions
        .retain(|(entry, _)| !entry.version().is_ok_and(|it| it.is_some_and(|it| it.size == 0)));
    let whole = place.kept(job, Note::Whole);
    versions
        .retain(|(entry, _)| entry.name() == whole.name() || entry.identity() != whole.identity());
    versions.sort_by_key(|(_, is_certain)| *is_certain);
    versions
}

/// Unless a version is certain, any may be the only whole save. So no command then destroys one.
fn refusal(Doubter { origin, job, moved }: &Doubter, place: &Place) -> Error {
    if let Some(note) = moved {
        return refusal_as_moved(origin, note);
    }
    let noted = provisional::read_note(origin, *job).unwrap_or_default();
    let why = reason_for_doubt("it", noted.is_none_or(|noted| noted.save.is_in_doubt));
    let (whole, file) = (quoted(&origin.kept(*job, Note::Whole)), quoted(&place.file()));
    let older = origin.kept(*job, Note::Older);
    let accept = match older.is_file() {
        true => format!("mv {whole} {}", quoted(&origin.kept(*job, Note::Likely))),
        false => format!("mv {whole} {}", quoted(&older)),
    };
    let mut message = format!(
        "{why} Once that job has ended, choose. To keep the file as it is, run `{accept}`."
    );
    let versions = kept_versions(origin, *job);
    let copy_first = match versions.iter().any(|(_, is_certain)| *is_certain) {
        true => String::new(),
        false => format!("cp -n {file} {} && ", quoted(&origin.newest(*job))),
    };
    for (index, (entry, is_certain)) in versions.iter().enumerate() {
        let version = quoted(entry);
        // `cp` would refuse two names of one file.
        let copy = match entry.identity() == place.file().identity() {
            true => String::new(),
            false => format!("{copy_first}cp {version} {file} && "),
        };
        let settle = if *is_certain { format!("rm {whole}") } else { accept.clone() };
        message += &match is_certain {
            true => format!(
                " The last whole version is {version}. It is certain, since that job began with it."
            ),
            false => format!(" {version} {ONLY_LIKELY}."),
        };
        message += &match index + 1 == versions.len() {
            true => format!(" To go back to it, run: {copy}{settle}"),
            false => format!(" To try it, run `{copy}{settle}`."),
        };
    }
    if versions.is_empty() {
        message += " No earlier version is kept";
    }
    ErrorKind::Conflict.because(message)
}

fn refusal_as_moved(origin: &Place, note: &Listed) -> Error {
    let link = trail::link_of(origin, note).map(|link| quoted(&link)).unwrap_or_default();
    ErrorKind::Conflict.because(format!(
        "it was moved away from {origin} after a job had not ended well, so it may mix two saves, or lack a part. \
         Any earlier versions have stayed with that name. To keep the file as it is, run `rm -f {} {link}`.",
        quoted(&note.entry)
    ))
}
