//! A handle that only reads, on a draft that has an [original](crate::original).
//!
//! Such a handle can outlast the job's save. The original then has the file's name again, and gets
//! what the job writes through a descriptor, or through a draft that is that inode itself.
//!
//! Invariant: each access reads the inode that has the job's latest bytes. That is the original while
//! the draft rests, and otherwise the draft. MPI cannot be asked to open another file, so its
//! descriptor is pointed at the right one.

use std::fs::File;
use std::io;

use rustix::fs::OFlags;

use crate::descriptors::{self, Descriptor};
use crate::entry::Status;
use crate::error::{Error, ErrorKind, Result, insist};
use crate::place::{Note, Place};
use crate::record::Record;

/// One rank's means of moving MPI between a draft and its original.
#[derive(Debug)]
pub struct Follower {
    /// A fault at the open fails only those reads that need the original.
    ends: Result<Ends>,
    is_on_original: bool,
}

#[derive(Debug)]
struct Ends {
    /// While this is open, the job's next new draft of the file is this very inode.
    original: File,
    draft: File,
    mpis_descriptors: Vec<Descriptor>,
}

impl Follower {
    /// Has MPI `open` the draft `id`, and gives the result of that too. The leader has the job's lock.
    pub fn around_open(
        place: &Place,
        id: u64,
        original: u64,
        open: impl FnOnce() -> bool,
    ) -> (Self, bool) {
        let earlier = readers_of(place, id);
        let is_open = open();
        let ends = earlier.map_err(Error::from).and_then(|it| Ends::find(place, id, original, &it));
        (Self { ends, is_on_original: false }, is_open)
    }

    /// Comes before each access to the `job`'s draft `id`.
    pub fn follow(&mut self, place: &Place, job: u64, id: u64) -> Result<()> {
        let needs_original = needs_original(place, job, id)?;
        if needs_original || self.is_on_original {
            let ends = self.ends.as_ref().map_err(Clone::clone)?;
            // A move that fails half-way may leave some of the descriptors on either file.
            self.is_on_original = true;
            ends.move_to(needs_original)?;
            self.is_on_original = needs_original;
        }
        Ok(())
    }
}

impl Ends {
    fn find(place: &Place, id: u64, original: u64, earlier: &[Descriptor]) -> Result<Self> {
        let mut mpis_descriptors = readers_of(place, id)?;
        mpis_descriptors.retain(|descriptor| !earlier.contains(descriptor));
        let original = match place.file().open_inode(original, OFlags::RDONLY)? {
            Some(named) => Some(named),
            None => place.note(id, Note::Copy).open_inode(original, OFlags::RDONLY)?,
        };
        let gone = || ErrorKind::Conflict.because("it has been replaced. Open it again");
        let original = original.ok_or_else(gone)?;
        let draft = insist(|| place.draft(id).open_as(OFlags::RDONLY | OFlags::NONBLOCK))?;
        Ok(Self { original, draft, mpis_descriptors })
    }

    fn move_to(&self, is_original: bool) -> io::Result<()> {
        let (from, to) = match is_original {
            true => (&self.draft, &self.original),
            false => (&self.original, &self.draft),
        };
        let from = Status::of(from)?;
        self.mpis_descriptors.iter().try_for_each(|descriptor| descriptor.redirect(&from, to))
    }
}

fn readers_of(place: &Place, id: u64) -> io::Result<Vec<Descriptor>> {
    let path = place.draft(id).path();
    let mut found = insist(|| descriptors::list(|name, _| Some(name) == path.file_name()))?;
    found.retain(|descriptor| !descriptor.may_write());
    Ok(found)
}

fn needs_original(place: &Place, job: u64, id: u64) -> io::Result<bool> {
    if !Record::read(place, job)?.draft(id).is_some_and(|draft| draft.is_resting) {
        return Ok(false);
    }
    // The original may be a rival's draft. This job's own draft still has a whole version.
    let notes = insist(|| place.notes())?;
    Ok(!notes.into_iter().any(|(number, note)| note == Note::Record && number != job))
}
