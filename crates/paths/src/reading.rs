//! An open for reading of the file itself, by its name.
//!
//! While MPI opens it, a commit may take that name. The ranks would then read two versions,
//! or would never see what their own job writes next, as they do without Sheaf. So every such open
//! is checked afterwards.
//!
//! The job's next writer must keep the inode for such a reader. Unless each rank of the job has a
//! descriptor to show for it, the reader leaves a note. It takes no lock, since thousands may open one
//! input file, each by itself. It makes the note, and then looks for a writer. A writer takes the lock,
//! and then looks for notes. So one sees the other.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use sheaf_core::comm::Comm;

use crate::descriptors;
use crate::entry::Entry;
use crate::error::{if_present, insist, may_pass};
use crate::permissions::can_give_owner;
use crate::place::{Note, Place};
use crate::record::{Locked, Record, Wait};

/// A reader's note, until this is dropped.
#[derive(Debug)]
pub struct ReaderNote {
    place: Place,
    entry: Entry,
}

impl ReaderNote {
    /// Gives `None` if the `job` could not replace the file anyway.
    pub fn make(place: &Place, job: u64) -> io::Result<Option<Self>> {
        match insist(|| Self::try_to_make(place, job)) {
            Err(error) if !may_pass(&error) => Ok(None),
            made => made,
        }
    }

    fn try_to_make(place: &Place, job: u64) -> io::Result<Option<Self>> {
        let Some(file) = place.file().status()? else { return Ok(None) };
        if !file.is_file() || !can_give_owner(&place.file(), &file)? {
            return Ok(None);
        }
        let entry = place.new_reader_note(job, file.version.inode);
        let note = Self { place: place.clone(), entry };
        let text = Path::new("../..").join(place.name());
        let mut wait = Wait::beside(place);
        // The directories go whenever they are empty, as when another reader closes.
        while if_present(note.entry.create_symlink(&text))?.is_none() {
            if place.lacks_dir() {
                return Ok(None);
            }
            wait.pause()?;
            match if_present(place.make_dirs()) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
        }
        Ok(Some(note))
    }
}

impl Drop for ReaderNote {
    fn drop(&mut self) {
        self.entry.remove().ok();
        self.place.remove_empty_dirs();
    }
}

/// Whether the `job` has a note that it is reading `inode`.
pub fn has_reader(place: &Place, job: u64, inode: u64) -> io::Result<bool> {
    let notes = insist(|| place.list_notes())?;
    Ok(notes.iter().any(|listed| listed.number == job && listed.is_reader_of(inode)))
}

/// What one rank has seen before MPI's open.
pub struct Witness {
    inode: Option<u64>,
    descriptors: Vec<descriptors::Descriptor>,
}

impl Witness {
    pub fn before_open(comm: Comm, place: &Place) -> Self {
        let witness = Self { inode: inode_of(place), descriptors: descriptors_of(place) };
        // Otherwise a late rank could see nothing but a version that came after another rank's.
        comm.barrier();
        witness
    }

    /// This rank's descriptors from MPI's open. ROMIO may put that off on some ranks.
    pub fn new_descriptors(&self, place: &Place) -> Vec<descriptors::Descriptor> {
        let mut opened = descriptors_of(place);
        opened.retain(|descriptor| !self.descriptors.contains(descriptor));
        opened
    }

    /// Whether all ranks have opened the inode that the job's next writer will find. All must have
    /// come back from MPI's open. `locked` is the job's lock, if the leader has held it meanwhile.
    pub fn confirms(self, comm: Comm, place: &Place, job: u64, locked: Option<Locked>) -> bool {
        // This comes before the look at the name. A draft that ends in between changes the inode.
        let is_fenced = locked.is_some_and(|locked| locked.is_held().unwrap_or(false));
        // A writer that has missed the note holds the lock until its draft is in the record.
        let is_locked = || insist(|| if_present(place.note(job, Note::Lock).read_link()));
        let has_writer = || matches!(is_locked(), Ok(Some(_))) || Record::may_exist(place, job);
        let may_have_draft = comm.rank == 0 && !is_fenced && has_writer();

        // The name alone does not show what was opened: a copy may have had it for a while. Each
        // rank compares only its own numbers, since some file systems give each node others.
        let opened = self.new_descriptors(place);
        let has_other = opened.iter().any(|descriptor| Some(descriptor.inode) != self.inode);
        !comm.any(may_have_draft || has_other || inode_of(place) != self.inode)
    }
}

/// It looks where MPI does. By any other path it could miss the file on every try.
fn inode_of(place: &Place) -> Option<u64> {
    Some(insist(|| if_present(fs::metadata(&place.given))).ok()??.ino())
}

fn descriptors_of(place: &Place) -> Vec<descriptors::Descriptor> {
    descriptors::list(|name, _| name == place.name()).unwrap_or_default()
}
