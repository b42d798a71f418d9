//! Taking back the emptying of a file that the job writes in place, for [`Ending::Abort`].
//!
//! The job's other handles have the file's own inode, so that is emptied, and no previous version is
//! left at the name. A handle that is alone has the job's copy of that. The leader of one that joins
//! others keeps a copy of its own, from the open until its first write.
//!
//! [`Ending::Abort`]: crate::Ending::Abort

use std::fs::File;
use std::io;

use rustix::fs::OFlags;

use crate::copy::{fill_empty, open_target};
use crate::entry::Status;
use crate::error::{Result, insist, may_pass, outlast_faults};
use crate::place::{Note, Place, random};
use crate::record::{Draft, Record};
use crate::rivals::conflict;

/// Gives the `draft` the bytes of the `job`'s copy of the previous version, whose inode is `copy`.
pub fn restore_previous(place: &Place, job: u64, draft: &Draft, copy: u64) -> Result<()> {
    let source = place.previous(job).open_inode(copy, OFlags::RDONLY)?.ok_or_else(conflict)?;
    let target = open_target(&place.file(), draft.inode)?.ok_or_else(conflict)?;
    outlast_faults(|| {
        target.set_len(0)?;
        Ok(fill_empty(place, &source, &target)?)
    })
}

/// What a draft had before it was emptied.
#[derive(Debug)]
pub struct Undo {
    draft: File,
    /// It has no name, so a crash leaves nothing behind.
    copy: File,
}

impl Undo {
    /// Copies the `job`'s draft `id`. Gives `None` if that cannot be done here, as for lack of room.
    pub fn prepare(place: &Place, job: u64, id: u64) -> Result<Option<Self>> {
        match insist(|| Self::try_to_prepare(place, job, id)) {
            // The user is told that the file is not protected, and the save itself may well fit.
            Err(error) if !may_pass(&error) => Ok(None),
            prepared => Ok(prepared?),
        }
    }

    fn try_to_prepare(place: &Place, job: u64, id: u64) -> io::Result<Option<Self>> {
        let mut record = Record::read(place, job)?;
        let Some(listed) = record.draft(id) else { return Ok(None) };
        let opened = listed.entry(place).open_inode(listed.inode, OFlags::RDWR)?;
        let Some(draft) = opened else { return Ok(None) };
        if place.room()? < Status::of(&draft)?.room {
            return Ok(None);
        }
        let name = place.note(random(), Note::Previous);
        let created = name.create(0o600);
        name.remove()?;
        let copy = created?;
        fill_empty(place, &draft, &copy)?;
        Ok(Some(Self { draft, copy }))
    }

    /// Puts the bytes back, unless another handle has written since. Those writes must stay.
    pub fn apply(self, place: &Place) -> Result<()> {
        if outlast_faults(|| Ok(Status::of(&self.draft)?))?.version.size > 0 {
            return Ok(());
        }
        outlast_faults(|| Ok(fill_empty(place, &self.copy, &self.draft)?))
    }
}
