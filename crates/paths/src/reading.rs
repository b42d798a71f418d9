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

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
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
    inode: u64,
    /// Unset while the job has no name to make the note under.
    entry: OnceLock<Entry>,
}

/// This process's notes that wait for the job's name.
fn unmade() -> MutexGuard<'static, Vec<Weak<ReaderNote>>> {
    static UNMADE: Mutex<Vec<Weak<ReaderNote>>> = Mutex::new(Vec::new());
    UNMADE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes the notes of the readers that this process opened before its `job` had a name.
pub fn name_readers(job: u64) {
    let waiting = std::mem::take(&mut *unmade());
    for note in waiting.iter().filter_map(Weak::upgrade) {
        insist(|| note.make(job)).ok();
    }
}

impl ReaderNote {
    /// Gives `None` if the `job` could not replace the file anyway.
    pub fn new(place: &Place, job: u64) -> io::Result<Option<Arc<Self>>> {
        let try_once = || {
            let Some(file) = place.file().status()? else { return Ok(None) };
            if !file.is_file() || !can_give_owner(&place.file(), &file)? {
                return Ok(None);
            }
            let inode = file.version.inode;
            let note = Arc::new(Self { place: place.clone(), inode, entry: OnceLock::new() });
            note.make(job).map(|()| Some(note))
        };
        match insist(try_once) {
            Err(error) if !may_pass(&error) => Ok(None),
            made => made,
        }
    }

    fn make(self: &Arc<Self>, job: u64) -> io::Result<()> {
        if job == 0 {
            let mut unmade = unmade();
            unmade.retain(|note| note.strong_count() > 0);
            unmade.push(Arc::downgrade(self));
            return Ok(());
        }
        let place = &self.place;
        let entry = self.entry.get_or_init(|| place.new_reader_note(job, self.inode));
        let text = Path::new("../..").join(place.name());
        let mut wait = Wait::beside(place);
        // The directories go whenever they are empty, as when another reader closes.
        let is_race = |error: &io::Error| {
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::AlreadyExists)
        };
        let mut made = entry.create_symlink(&text);
        while made.as_ref().is_err_and(is_race) {
            if place.lacks_dir() || entry.status()?.is_some() {
                return Ok(());
            }
            wait.pause()?;
            made = place.make_dirs().and_then(|()| entry.create_symlink(&text));
        }
        made
    }
}

impl Drop for ReaderNote {
    fn drop(&mut self) {
        if let Some(entry) = self.entry.get() {
            entry.remove().ok();
            self.place.remove_empty_dirs();
        }
    }
}

/// The notes that stand for this process's own descriptors, by the file's path.
fn descriptor_notes() -> MutexGuard<'static, BTreeMap<PathBuf, Arc<ReaderNote>>> {
    static NOTES: Mutex<BTreeMap<PathBuf, Arc<ReaderNote>>> = Mutex::new(BTreeMap::new());
    NOTES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Counts this process as a reader, since it has a descriptor. That may outlast its handle, and a later
/// open by other ranks must keep the inode too.
pub fn note_descriptor(place: &Place, job: u64) -> io::Result<()> {
    if let Some(note) = ReaderNote::new(place, job)? {
        descriptor_notes().insert(place.path.clone(), note);
    }
    Ok(())
}

/// Removes the note of [`note_descriptor`], if there is one and the descriptor `is_closed`.
pub fn forget_descriptor(place: &Place, is_closed: impl FnOnce() -> bool) {
    let is_noted = descriptor_notes().contains_key(&place.path);
    if is_noted && is_closed() {
        descriptor_notes().remove(&place.path);
    }
}

/// The files that have a note of [`note_descriptor`].
pub fn places_of_descriptors() -> Vec<Place> {
    descriptor_notes().values().map(|note| note.place.clone()).collect()
}

/// Says that the job opens no more files.
pub fn forget_all_descriptors() {
    descriptor_notes().clear();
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
        let may_have_draft = comm.rank == 0 && job != 0 && !is_fenced && has_writer();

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
