//! Finding room for a file's new version beside its old one.

use std::io;

use sheaf_fs::is_on_local_disk;

use crate::place::{Listed, Note, Place};
use crate::record::Record;
use crate::replaced;

/// Frees room for the `job`'s next version of a file whose old one takes `needed` bytes.
///
/// # Errors
/// `StorageFull` if the file cannot fit twice.
pub fn make(place: &Place, job: u64, needed: u64) -> io::Result<()> {
    // A save makes several names, also after its open, and the kept versions may have used up a quota of files.
    while place.lacks_inodes() && replaced::free_needed_room(place, 1) > 0 {}
    let own = Record::read(place, job)?.ids();
    let mut others = place.list_notes()?;
    others.retain(|listed| !own.contains(&listed.number) && listed.number != job);
    if needed == 0 && others.is_empty() {
        return Ok(());
    }
    // Without a file, no copy of it is of use to anybody.
    if needed == 0 || place.room()? / 2 < needed {
        remove_copies(place, &others).ok();
    }
    let unsynced = unsynced_drafts(place, &others)?;
    let largest = unsynced.iter().map(|(_, room)| *room).max().unwrap_or(0);
    // A dead job that had outgrown the old file shows that the new one is larger, but not by how much.
    let wanted = if largest > needed { largest.saturating_mul(2) } else { needed };
    // What is freed from here on is added up, and not measured. Lustre gives room back late, and that
    // must not leave the file unprotected.
    let mut room = place.room()?;
    if room < wanted {
        room += replaced::remove_all(place);
    }
    let held: u64 = unsynced.iter().map(|(_, room)| room).sum();
    if room < wanted {
        room += replaced::free_needed_room(place, needed.saturating_sub(room + held));
    }
    if room.saturating_add(held) < needed {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "there is no room for it twice"));
    }
    if room < wanted {
        for (listed, _) in unsynced {
            place.remove_rivals_draft(listed);
        }
    }
    Ok(())
}

/// Removes the drafts of the file that dead jobs never synced, and gives the room that they took. Only a local
/// disk tells those from this job's own.
pub fn free_dead_drafts(place: &Place) -> io::Result<u64> {
    if !is_on_local_disk(&place.dir.path())? {
        return Ok(0);
    }
    let notes = place.list_notes()?;
    let mut freed = 0;
    for (listed, room) in unsynced_drafts(place, &notes)? {
        place.remove_rivals_draft(listed);
        freed += if place.draft(listed.number).status()?.is_none() { room } else { 0 };
    }
    Ok(freed)
}

/// Among the notes of `others`, those of drafts that may go, each with the room that it takes.
fn unsynced_drafts<'a>(place: &Place, others: &'a [Listed]) -> io::Result<Vec<(&'a Listed, u64)>> {
    let mut found = Vec::new();
    for listed in others.iter().filter(|listed| listed.note == Note::Unsynced) {
        let draft = place.draft(listed.number);
        let Some(status) = draft.status()? else { continue };
        // Only a local disk shows that the job is alive. Elsewhere it loses, as it would to a commit.
        // A draft that a fault hides is spared, and must not fail an open that has room enough.
        let is_alive = draft.has_writers().unwrap_or(true);
        if status.links == 1 && !is_alive {
            found.push((listed, status.room));
        }
    }
    Ok(found)
}

/// Removes other jobs' copies of the file, which take room although nothing names them to the user.
/// They hold nothing that a job wrote. If such a job is alive, it loses as it would to a commit.
fn remove_copies(place: &Place, others: &[Listed]) -> io::Result<()> {
    for Listed { number, note, entry } in others {
        match note {
            Note::Copy | Note::Next | Note::Previous => entry.remove()?,
            Note::Blank | Note::Spent => {
                let draft = place.draft(*number);
                let takes_room = draft.status()?.is_some_and(|it| it.room > 0 && it.links == 1);
                // If the draft's job is alive and about to write, only one of us gets the note.
                if takes_room && place.change_note(*number, Note::Blank, Note::Spent)? {
                    draft.remove()?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}
