//! A draft that HDF5 has closed unfinished, in a job that has ended well.
//!
//! Its program takes it for saved, so a restart must not read the older file instead. The note goes with the
//! file's next commit, and means nothing once the user has moved or removed the draft.

use std::io;

use crate::error::{ErrorKind, Result};
use crate::permissions::could_have_written;
use crate::place::{Listed, Note, Place};
use crate::previous::quoted;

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
