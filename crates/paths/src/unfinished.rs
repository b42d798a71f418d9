//! A draft that HDF5 has closed unfinished, in a job that has ended well.
//!
//! Its program takes it for saved, so a restart must not read the older file instead. The note goes with the
//! file's next commit, and means nothing once the user has moved or removed the draft.
//!
//! Until its job has ended, only that job takes it for saved. Another note tells the job's other ranks.

use std::io;
use std::path::Path;

use crate::entry::{Entry, Version};
use crate::error::{ErrorKind, Result};
use crate::permissions::could_have_written;
use crate::place::{Listed, Note, Place};
use crate::previous::{self, quoted};

/// Notes that `draft` is newer than the file.
pub fn note(place: &Place, draft: u64) -> io::Result<()> {
    if place.draft(draft).status()?.is_none() {
        return Ok(());
    }
    // From now on only the user removes it.
    place.change_note(draft, Note::Unsynced, Note::Synced)?;
    place.make_note(draft, Note::Newer)?;
    place.hidden_dir().sync_dir()?;
    place.incomplete_dir().sync_dir()?;
    place.dir.sync_dir()
}

/// Fails an open for reading, if one of these `notes` is of such a draft.
pub fn check(place: &Place, notes: &[Listed]) -> Result<()> {
    for listed in notes.iter().filter(|listed| listed.note == Note::Newer) {
        let draft = place.draft(listed.number);
        let Some(found) = draft.status()? else { continue };
        if could_have_written(found.owner, &place.file(), &place.dir)? {
            let (draft, file) = (quoted(&draft), quoted(&place.file()));
            return Err(ErrorKind::Conflict.because(format!(
                "a job has ended well without closing or flushing a newer version of it. To do without \
                 that, remove {draft}. To restart from it, run: mv {draft} {file}"
            )));
        }
    }
    Ok(())
}

/// The note that the `job` has given a save up. Its name has the file's version, so it lapses with the next save.
fn own_note(place: &Place, job: u64) -> io::Result<Entry> {
    let digest = place.version()?.map_or(0, Version::digest);
    Ok(place.tagged_note(job, &format!("{digest:016x}"), Note::GivenUp))
}

/// Follows a close that has given the `job`'s save up, and has returned no error to the program.
pub fn tell_own_job(place: &Place, job: u64) -> io::Result<()> {
    own_note(place, job)?.create_note(Path::new(place.name()))
}

/// Fails the `job`'s open for reading, if one of these `notes` says that it has given its last save up.
pub fn check_own(place: &Place, job: u64, notes: &[Listed]) -> Result<()> {
    for listed in notes.iter().filter(|listed| (listed.number, listed.note) == (job, Note::GivenUp))
    {
        // In place, other handles may have changed the file since, without making it whole.
        if listed.entry.name() == own_note(place, job)?.name() || previous::exists(place, job)? {
            return Err(ErrorKind::Conflict.because(
                "this job has left its last save of it unfinished. Save it anew, and close it with \
                 H5Fclose, nc_close or ncmpi_close",
            ));
        }
        listed.entry.remove().ok();
    }
    Ok(())
}
