//! A descriptor that a rank has opened without MPI, and by which it may write a protected file.
//!
//! Other ranks may open that file without this one, and must then keep its inode. On a local disk the kernel tells
//! them of the descriptor. Elsewhere the rank leaves [a reader's note](crate::reading) until it has closed it.

use crate::error::Result;
use crate::place::{INCOMPLETE, Note, Place};
use crate::reading::{note_descriptor, places_of_descriptors};
use crate::survey::look_again;

/// Notes such a descriptor of the file at `place`, and says whether it has. `job` gives the job's name.
///
/// # Errors
/// If a fault keeps the note from being made.
pub fn note_plain_writer(
    place: &Place,
    is_first_rank: bool,
    job: impl FnOnce() -> u64,
) -> Result<bool> {
    // MPI opens drafts, and files of its own beside them.
    if place.path.parent().is_some_and(|dir| dir.ends_with(INCOMPLETE)) {
        return Ok(false);
    }
    let job = job();
    note_descriptor(place, job)?;
    if is_first_rank {
        // No commit clears up after a killed job if MPI never opens the file.
        let notes = place.list_notes().unwrap_or_default();
        for listed in notes.iter().filter(|it| it.note == Note::Reader && it.number != job) {
            listed.entry.remove().ok();
        }
    }
    Ok(true)
}

/// Follows the closing of a descriptor that has been noted. It may have a duplicate, so its note may have to stay.
pub fn note_plain_close() {
    places_of_descriptors().iter().for_each(look_again);
}
