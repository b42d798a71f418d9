//! Keeping the [previous](crate::previous) version of a file that is left to MPI.
//!
//! Invariants:
//! - The job's copy, or else its mark, is there before MPI changes the file. Otherwise the open or the change fails.
//! - A mark stands in only for a file that is new or empty, and a copy never gives its room up.
//! - It is retired by the rules for a draft's, and stays only after a failed write or a crash.
//! - The file system may show a node an old record. So these opens have one of their own, the *ledger*, on
//!   which they act only under its lock.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use sheaf_core::comm::Comm;
use sheaf_core::provisional::Edits;
use sheaf_fs::{is_coherent, is_full};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::closing::{self, Changes, Ended, Ending};
use crate::copy::{Copy, copy_share, mark};
use crate::entry::Version;
use crate::error::{Error, ErrorKind, Result, may_pass, outlast_faults};
use crate::place::{Note, Place};
use crate::record::{Access, Draft, Locked, Member, PreviousCopy, Record, Stage};
use crate::rivals::{self, Own};
use crate::{previous, replaced, undo};

static LAUNCH: OnceLock<fn() -> Option<String>> = OnceLock::new();

/// Says how to find what the launcher calls this run. Every rank must find the same.
pub fn name_launch_by(find: fn() -> Option<String>) {
    LAUNCH.get_or_init(|| find);
}

/// The number under which the `job` keeps its copies. One that has no name goes by its launcher's, or else by zero.
pub fn owner(job: u64) -> u64 {
    static OF_LAUNCH: OnceLock<u64> = OnceLock::new();
    let find = || LAUNCH.get().and_then(|find| find()).map_or(0, |name| xxh3_64(name.as_bytes()));
    if job == 0 { *OF_LAUNCH.get_or_init(find) } else { job }
}

fn ledger_of(place: &Place, owner: u64) -> u64 {
    xxh3_64_with_seed(place.name().as_bytes(), owner).max(1)
}

/// One open's part in that. It is the same on all its ranks.
#[derive(Debug, Clone, Copy)]
pub struct Guard {
    pub owner: u64,
    /// Stands in for the number of a draft. All the job's guards of the file have the same.
    pub ledger: u64,
    pub member: Member,
    /// Whether the leader has made the copy at the open, since other ranks could not.
    pub is_announced: bool,
}

impl Guard {
    /// Comes before MPI's open of a regular file, or of a new one.
    ///
    /// # Errors
    /// If nothing can be kept beside the file, or the ranks have different files.
    pub fn begin(comm: Comm, place: &Place, job: u64, member: Member) -> Result<Self> {
        let owner = comm.broadcast(owner(job));
        let ledger = comm.broadcast(ledger_of(place, owner));
        let guard = Self { owner, ledger, member, is_announced: false };
        comm.lead(|| match owner {
            0 => Err(ErrorKind::Denied.because("the job has no name to keep it under")),
            _ => guard.enter(place).map_err(lasting_as_denied),
        })?;
        if guard.is_in_reach(comm, place) {
            return Ok(guard);
        }
        // One copy serves ranks that have other links of the file, but not those that have other files.
        let version = place.version().ok().flatten().map_or(0, Version::digest);
        let is_one_file = comm.all_have(version) && !comm.any(version == 0);
        let copied =
            comm.lead(|| if is_one_file { guard.announce(place) } else { Err(out_of_reach()) });
        copied.inspect_err(|_| guard.cancel(comm, place))?;
        Ok(Self { is_announced: true, ..guard })
    }

    /// Ends an open that has not come about.
    pub fn cancel(self, comm: Comm, place: &Place) {
        comm.lead(|| self.end(place, Ending::Commit, Changes::None, None).map(drop)).ok();
    }

    /// Whether each rank can make the copy. One may have another link of the file, or a disk of its own.
    fn is_in_reach(self, comm: Comm, place: &Place) -> bool {
        let dir = place.dir.identity().map_or(0, |(_, inode)| inode);
        let is_same = comm.all_have(xxh3_64_with_seed(place.name().as_bytes(), dir));
        let should_see = matches!(is_coherent(&place.dir.path()), Ok(true));
        is_same && !comm.any(should_see && !place.note(self.ledger, Note::Record).is_file())
    }

    fn enter(self, place: &Place) -> io::Result<()> {
        let mut locked = Locked::take_past_caches(place, self.ledger)?;
        // This fails if the copy's name would be too long.
        previous::exists(place, self.owner)?;
        self.entry_in(&mut locked.record);
        let saved = locked.save();
        // The lock then takes the empty directories with it.
        locked.record.drafts.retain(|_| saved.is_ok());
        saved
    }

    /// Another job's save may have removed the ledger, so this makes what is missing.
    fn entry_in(self, ledger: &mut Record) -> &mut Draft {
        if ledger.drafts.is_empty() {
            ledger.drafts.push(Draft {
                id: self.ledger,
                stage: Stage::Uncopied,
                ..Draft::new(None)
            });
        }
        let entry = &mut ledger.drafts[0];
        if !entry.members.contains(&self.member.number) {
            entry.add(self.member);
        }
        entry
    }

    fn own(self, place: &Place) -> io::Result<Own> {
        let drafts = [Record::read(place, self.owner)?.ids(), vec![self.ledger]].concat();
        Ok(Own { job: self.owner, drafts })
    }

    /// Comes before a rank's first change.
    pub fn announce(self, place: &Place) -> Result<()> {
        let Member { number, group, .. } = self.member;
        let is_listed = |entry: &Draft| entry.changers.contains(&number);
        // Even an old ledger is right if it says so, and thousands of ranks may ask.
        if Record::read(place, self.ledger).is_ok_and(|it| it.drafts.iter().any(is_listed)) {
            return Ok(());
        }
        let mut locked = Locked::take_past_caches(place, self.ledger)?;
        let entry = self.entry_in(&mut locked.record);
        if is_listed(entry) {
            return Ok(());
        }
        // A save that has failed is being made again.
        entry.is_spoiled &= !entry.changers.is_empty() || !entry.finished_groups.contains(&group);
        closing::add_changer(place, self.owner, entry, number, group)?;
        let is_first_change = entry.stage == Stage::Uncopied;
        if is_first_change {
            // A lack of room is not waited out, or each of the program's writes would wait.
            outlast_faults(|| match self.keep_previous(place, entry) {
                Err(error) if error.kind == ErrorKind::Io => Err(error),
                outcome => Ok(outcome),
            })??;
            entry.stage = Stage::InPlace;
        }
        let has_made_copy = is_first_change && entry.copy != Some(PreviousCopy::Inherited);
        // Unless the ledger lists this handle, another's close would retire the copy under it.
        let saved = locked.save();
        if saved.is_err() && has_made_copy {
            // The file is untouched, so no restart needs to be stopped.
            previous::remove(place, self.owner).ok();
        }
        Ok(saved?)
    }

    /// For a close. On a full disk it removes the ledger instead, and gives false. Each close must then decide alone.
    fn save(self, place: &Place, locked: &mut Locked) -> io::Result<bool> {
        let has_room = locked.record.drafts.iter().all(|it| it.handles == 0) || place.room()? > 0;
        match has_room.then(|| locked.save()) {
            Some(Err(error)) if is_full(&error) => {}
            Some(saved) => return saved.map(|()| true),
            None => {}
        }
        self.before_losing(place, &locked.record)?;
        locked.record.drafts.clear();
        locked.save().map(|()| false)
    }

    /// Without the `ledger`, each close takes itself for the last. If several are to come, the first of
    /// them would retire the copy under the others. So a note, which takes no block, has them all leave it.
    fn before_losing(self, place: &Place, ledger: &Record) -> io::Result<()> {
        let has_several = ledger.drafts.iter().any(|it| it.handles > 1 && it.copy.is_some());
        if has_several { place.make_note(self.ledger, Note::Flawed) } else { Ok(()) }
    }

    /// One rank copies alone, since other nodes may not see the copy's name.
    fn keep_previous(self, place: &Place, entry: &mut Draft) -> Result<()> {
        if previous::exists(place, self.owner)? {
            entry.copy = Some(PreviousCopy::Inherited);
            return Ok(());
        }
        let (own, old) = (self.own(place)?, place.file().status()?);
        entry.inode = old.map_or(0, |old| old.version.inode);
        let mut room = place.room()?;
        let Some(old) = old.filter(|old| old.version.size > 0) else {
            entry.copy = Some(mark(place, entry, &own)?);
            return Ok(());
        };
        if old.room >= room {
            room += replaced::remove_all(place);
        }
        if old.room >= room {
            room += replaced::free_needed_room(place, old.room - room + 1);
        }
        if old.room >= room {
            return Err(ErrorKind::NoSpace.because("there is no room for it"));
        }
        let mut copy = || {
            let copy = Copy::begin(place, entry, Access::Write, None)?;
            copy_share(Comm::ALONE, place, entry.id, entry.stage, copy.work, None)?;
            copy.finish_previous(place, entry, &own)
        };
        copy().inspect_err(|_| _ = place.note(self.ledger, Note::Copy).remove())
    }

    /// Follows MPI's close, on the leader.
    pub fn end(
        self,
        place: &Place,
        ending: Ending,
        changes: Changes,
        edits: Option<&Edits>,
    ) -> Result<Ended> {
        let mut ended = Ended::default();
        let has_retired =
            self.leave(place, ending, changes, edits, &mut ended).map_err(|error| {
                let advice = match place.previous(self.owner).is_file() {
                    true => format!(", or else: {}", previous::advice(place, self.owner)),
                    false => String::new(),
                };
                error
                    .explained(|why| format!("cannot finish {place}: {why}. Save it again{advice}"))
            })?;
        let has_kept_replaced = has_retired && place.replaced(self.ledger).is_file();
        Ok(Ended { has_kept_replaced, ..ended })
    }

    /// Says whether it has retired the copy.
    fn leave(
        self,
        place: &Place,
        ending: Ending,
        changes: Changes,
        edits: Option<&Edits>,
        ended: &mut Ended,
    ) -> Result<bool> {
        let mut locked = match Locked::take_past_caches(place, self.ledger) {
            Err(_) if matches!(previous::exists(place, self.owner), Ok(false)) => return Ok(false),
            Err(error) if is_full(&error) => None,
            taken => Some(taken?),
        };
        let mut unlocked =
            if locked.is_none() { Record::read(place, self.ledger)? } else { Record::default() };
        let ledger = locked.as_mut().map_or(&mut unlocked, |locked| &mut locked.record);
        let was_lost = !ledger.drafts.iter().any(|it| it.members.contains(&self.member.number));
        let entry = self.entry_in(ledger);
        if was_lost && entry.copy.is_none() && previous::exists(place, self.owner)? {
            entry.copy = Some(PreviousCopy::Mark);
            entry.stage = Stage::InPlace;
            entry.is_spoiled = !place.flaws(self.ledger)?.is_empty();
        }
        let before = entry.clone();
        entry.remove(self.member);
        edits.inspect(|edits| entry.note_edits(self.member, edits));
        if ending == Ending::Commit && before.changers.contains(&self.member.number) {
            closing::finish_part(entry, self.member.group);
        }
        entry.is_spoiled |= matches!(changes, Changes::Flawed(..)) && entry.stage == Stage::InPlace;
        let is_whole = closing::ends_save(entry, self.member, ending, changes) && !entry.is_spoiled;
        let retired = if is_whole { self.retire(place, entry, ending) } else { Ok(false) };
        ended.progress = entry.progress.take();
        closing::follow_idle_writers(place, self.owner, &before, entry);
        match &mut locked {
            Some(locked) => {
                // The notes are all that the other handles of a lost ledger go by.
                if self.save(place, locked)? && !was_lost {
                    place.remove_flaws(self.ledger).ok();
                }
            }
            None => {
                self.before_losing(place, &unlocked)?;
                place.note(self.ledger, Note::Record).remove()?;
            }
        }
        match changes {
            Changes::Flawed(kind, why) => Err(kind.because(why)),
            _ => retired,
        }
    }

    fn retire(self, place: &Place, entry: &mut Draft, ending: Ending) -> Result<bool> {
        entry.inode = place.version()?.map_or(0, |found| found.inode);
        let has_bytes = place.previous(self.owner).version()?.is_some_and(|copy| copy.size > 0);
        match entry.copy {
            _ if ending != Ending::Abort || entry.stage != Stage::InPlace => {}
            Some(PreviousCopy::Inherited) => return Ok(false),
            Some(PreviousCopy::Own { inode }) if has_bytes => {
                undo::restore_previous(place, self.owner, entry, inode)?;
            }
            _ => {}
        }
        // The library is kept from removing the file that it has given up.
        if ending == Ending::Abort && place.version()?.is_some_and(|found| found.size == 0) {
            place.file().remove()?;
        }
        let has_copy = entry.copy.is_some();
        if has_copy {
            // MPI may have created the file.
            place.dir.sync_dir()?;
            let own = self.own(place)?;
            rivals::confirm(place, entry.inode, &own)?.clear(place, entry.inode, &own);
            closing::retire_copy(place, self.owner, entry)?;
        }
        closing::leave_to_idle_handles(entry);
        Ok(has_copy)
    }
}

/// The error if some ranks of an open cannot find what its leader keeps beside the file.
pub fn out_of_reach() -> Error {
    ErrorKind::Denied.because("its ranks do not all find the same file")
}

/// An error that is no passing fault, such as a name that is too long, shows that nothing may be kept there.
fn lasting_as_denied(error: io::Error) -> Error {
    match may_pass(&error) || is_full(&error) {
        true => error.into(),
        false => ErrorKind::Denied.because(error.to_string()),
    }
}
