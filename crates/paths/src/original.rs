//! Giving a file its own inode back after a crash.
//!
//! A file that has a second name or another owner is its own draft, and a copy stands in for it until
//! the close. If the job dies, the copy lacks that name and that owner. So the next job moves the dead
//! job's bytes to a new inode, and puts the copy's bytes, and the name, back on the *original*.
//!
//! Invariants:
//! - Each rank that has the original open holds a shared lock on the draft's `.inuse` note, or has
//!   removed the note. It is taken back only under an exclusive lock, so never from a job that is paused.
//! - It is taken back only if neither it nor the copy has changed since its job died.
//! - At every step the file's name leads to the previous version, and the draft's to the dead job's.

use std::fs::{File, FileTimes};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_NOW, futimens};
use sheaf_core::codec::{decode, encode};
use sheaf_core::timeouts;
use sheaf_net::os::{block_signals, has_lasting_locks, try_lock};

use crate::copy::copy_range;
use crate::descriptors::Spare;
use crate::entry::{Entry, Status, Version};
use crate::error::{Result, if_present, insist};
use crate::permissions::{can_take_owner, copy_rights, make_file_like};
use crate::place::{Note, Place, random};
use crate::rivals::{self, conflict};
use crate::room;

/// More than a note ever has.
const LONGEST_NOTE: u64 = 256;

/// Precedes the link that makes the `file` the draft `id`. If this fails, it is never taken back.
pub fn make_note(place: &Place, id: u64, file: &Status) {
    if (file.links == 1 && can_take_owner(file)) || !has_lasting_locks(&place.dir.path()) {
        return;
    }
    // A job may just have died with this inode as its draft, under the other name. What this job
    // writes must not pass for that job's.
    if file.links > 1 {
        thread::sleep(timeouts::PATH_STAMP_SLACK + timeouts::PATH_STAMP);
    }
    let note = place.note(id, Note::InUse);
    let make = || {
        let model = place.file().open_inode(file.version.inode, OFlags::RDONLY)?;
        let made = note.create(0o600)?;
        copy_rights(&model.ok_or(io::ErrorKind::NotFound)?, &made)?;
        made.write_all_at(&encode(&file.version), 0)?;
        made.sync_all()
    };
    make().or_else(|_| note.remove()).ok();
}

/// One process's lock on a note.
#[derive(Debug)]
pub struct Hold {
    note: Arc<File>,
    /// Stops the thread that stamps the note, if there is one.
    stamper: Option<Sender<()>>,
    _spare: Option<Spare>,
}

impl Hold {
    /// `None` if the draft has no such note any more.
    ///
    /// # Errors
    /// If another job may take the draft back while this rank writes it.
    pub fn take(place: &Place, id: u64) -> Result<Option<Self>> {
        let entry = place.note(id, Note::InUse);
        let opened = insist(|| if_present(entry.open_as(OFlags::RDONLY | OFlags::NONBLOCK)));
        match opened {
            Ok(None) => return Ok(None),
            Ok(Some(note)) => match (try_lock(&note, false), Spare::take()) {
                (Ok(false), _) => return Err(conflict()),
                (Ok(true), spare @ Some(_)) => {
                    return Ok(Some(Self { note: note.into(), stamper: None, _spare: spare }));
                }
                _ => {}
            },
            Err(_) => {}
        }
        entry.remove()?;
        Ok(None)
    }

    /// Keeps the note's time at the present, so that it will say when this process died.
    pub fn start_stamping(&mut self) {
        let (stop, stopped) = mpsc::channel();
        let note = Arc::downgrade(&self.note);
        let keep_stamping = move || {
            block_signals();
            while stopped.recv_timeout(timeouts::PATH_STAMP) == Err(RecvTimeoutError::Timeout) {
                note.upgrade().inspect(|note| stamp(note));
            }
        };
        thread::Builder::new().spawn(keep_stamping).ok();
        self.stamper = Some(stop);
        self.stamp();
    }

    /// Follows a change, since the thread may not get to run before the job dies.
    pub fn stamp(&self) {
        if self.stamper.is_some() {
            stamp(&self.note);
        }
    }
}

/// Only the owner may give a time, but any writer may ask for the present.
fn stamp(note: &File) {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    futimens(note, &Timestamps { last_access: now, last_modification: now }).ok();
}

/// Gives the file its original back, if a dead job has left one. If that cannot be done, the copy simply
/// stays the file. So it does if it `may_be_open`: a descriptor would miss all that is written later.
pub fn take_back(place: &Place, may_be_open: impl Fn() -> bool) {
    let notes = place.notes().unwrap_or_default();
    for (id, _) in notes.into_iter().filter(|(_, note)| *note == Note::InUse) {
        if !may_be_open()
            && let Ok(Some(abandoned)) = Abandoned::find(place, id)
            && abandoned.restore(place).is_err()
        {
            place.note(id, Note::Copy).remove().ok();
        }
    }
}

/// An original that no job has open, and the copy that stands in for it.
struct Abandoned {
    id: u64,
    original: File,
    stand_in: File,
    hold: Hold,
}

impl Abandoned {
    fn find(place: &Place, id: u64) -> Result<Option<Self>> {
        let note = place.note(id, Note::InUse).open_as(OFlags::RDWR | OFlags::NONBLOCK)?;
        let mut bytes = Vec::new();
        (&note).take(LONGEST_NOTE).read_to_end(&mut bytes)?;
        let Ok(base) = decode::<Version>(&bytes) else { return Ok(None) };
        let stand_in = place.file().open()?;
        let found = Status::of(&stand_in)?;
        // Several jobs may have linked the inode. Only the one that has put the copy in place writes it.
        let is_copy = rivals::stand_in_of(place, id) == Some((found.version.inode, base.inode))
            && found.version.looks_like(base)
            && found.links == 1;
        if !is_copy || !try_lock(&note, true)? {
            return Ok(None);
        }

        // An earlier try may have died when the original had only the second of these names.
        let open = |entry: Entry| entry.open_inode(base.inode, OFlags::RDWR);
        let original = match open(place.draft(id))? {
            None => open(place.note(id, Note::Previous))?,
            opened => opened,
        };
        let Some(original) = original else { return Ok(None) };
        let left = Status::of(&original)?;
        // The user may have written it by its other name since, or have given it one more.
        let last_own_change = changed_at(&note)? + timeouts::PATH_STAMP_SLACK;
        let is_untouched = changed_at(&original)? <= last_own_change;
        let is_alike = (left.mode, left.group) == (found.mode, found.group);
        let has_room = room::free(place)? >= left.room.max(found.room);
        if !(is_untouched && is_alike && has_room) {
            return Ok(None);
        }
        let mut hold = Hold { note: note.into(), stamper: None, _spare: None };
        hold.start_stamping();
        Ok(Some(Self { id, original, stand_in, hold }))
    }

    fn restore(self, place: &Place) -> Result<()> {
        let Self { id, original, stand_in, hold: _hold } = self;
        let wanted = Status::of(&stand_in)?.version;
        let left = Status::of(&original)?.version;
        let draft = place.draft(id);
        let kept = place.note(id, Note::Previous);
        if draft.version()?.is_some_and(|found| found.inode == left.inode) {
            let copy = place.note(id, Note::Copy);
            copy.remove()?;
            copy_range(&original, &make_file_like(&copy, &original)?, 0..left.size)?;
            kept.remove()?;
            draft.link_to(&kept)?;
            copy.rename_to(&draft)?;
            place.hidden_dir().find_lost_names();
            place.hidden_dir().sync_dir()?;
            place.incomplete_dir().sync_dir()?;
        }
        // The user may have moved the draft into place meanwhile.
        if place.version()? != Some(wanted) {
            kept.remove()?;
            return Err(conflict());
        }
        original.set_len(0)?;
        original.set_len(wanted.size)?;
        copy_range(&stand_in, &original, 0..wanted.size)?;
        // Only the owner may. Without it, a rival that has begun on the copy loses to this job.
        original.set_times(FileTimes::new().set_modified(stand_in.metadata()?.modified()?)).ok();
        // Once the inode has the name, another job may write it, and this note must not speak for that.
        place.note(id, Note::InUse).remove()?;
        rivals::note_stand_in(place, random(), left.inode, wanted.inode);
        rivals::replace(place, id, &kept, left.inode, |found| found == Some(wanted))?;
        place.dir.sync_dir()?;
        Ok(kept.remove()?)
    }
}

/// When anything about the inode was last changed. No program can set that back.
fn changed_at(file: &File) -> io::Result<Duration> {
    let found = file.metadata()?;
    Ok(Duration::new(found.ctime().unsigned_abs(), found.ctime_nsec() as u32))
}
