//! Keeping the [previous](crate::previous) version of a file that is left to MPI.
//!
//! Invariants:
//! - The job's copy, or else its mark, is there before MPI changes the file, unless this user can keep neither.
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
use crate::copy::{Copy, copy_share, mark_if_possible};
use crate::error::{Error, ErrorKind, Result, may_pass, outlast_faults};
use crate::place::{Note, Place, random};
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
}

impl Guard {
    /// Comes before MPI's open. Gives `None` if the file is not regular, or nothing can be kept beside it.
    pub fn begin(comm: Comm, place: &Place, job: u64, member: Member) -> Result<Option<Self>> {
        let owner = comm.broadcast(owner(job));
        let guard = Self { owner, ledger: comm.broadcast(ledger_of(place, owner)), member };
        let has_entered = comm.lead(|| match guard.enter(place) {
            Err(error) if !may_pass(&error) || place.lacks_dir() => Ok(0),
            entered => entered.map(u64::from).map_err(Error::from),
        })?;
        Ok((has_entered > 0).then_some(guard))
    }

    /// Whether each rank can make the copy. One may have another link of the file, or a disk of its own.
    pub fn is_in_reach(self, comm: Comm, place: &Place) -> bool {
        let dir = place.dir.identity().map_or(0, |(_, inode)| inode);
        let is_same = comm.all_have(xxh3_64_with_seed(place.name().as_bytes(), dir));
        let should_see = matches!(is_coherent(&place.dir.path()), Ok(true));
        is_same && !comm.any(should_see && !place.note(self.ledger, Note::Record).is_file())
    }

    fn enter(self, place: &Place) -> io::Result<bool> {
        if self.owner == 0 || place.file().status()?.is_some_and(|found| !found.is_file()) {
            return Ok(false);
        }
        let mut locked = Locked::take_past_caches(place, self.ledger)?;
        // This fails if the copy's name would be too long.
        previous::exists(place, self.owner)?;
        self.entry_in(&mut locked.record);
        let saved = locked.save();
        // The lock then takes the empty directories with it.
        locked.record.drafts.retain(|_| saved.is_ok());
        saved.map(|()| true)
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
        let mut locked = match Locked::take_past_caches(place, self.ledger) {
            Err(error) if !may_pass(&error) => return Ok(()),
            taken => taken?,
        };
        let entry = self.entry_in(&mut locked.record);
        if is_listed(entry) {
            return Ok(());
        }
        // A save that has failed is being made again.
        entry.is_spoiled &= !entry.changers.is_empty() || !entry.finished_groups.contains(&group);
        closing::add_changer(place, self.owner, entry, number, group)?;
        if entry.stage == Stage::Uncopied {
            outlast_faults(|| self.keep_previous(place, entry))?;
            entry.stage = Stage::InPlace;
        }
        Ok(self.save(place, &mut locked).map(drop)?)
    }

    /// On a full disk it removes the ledger instead, and gives false. Each close must then decide alone.
    fn save(self, place: &Place, locked: &mut Locked) -> io::Result<bool> {
        let has_room = locked.record.drafts.iter().all(|it| it.handles == 0) || place.room()? > 0;
        match has_room.then(|| locked.save()) {
            Some(Err(error)) if is_full(&error) => {}
            Some(saved) => return saved.map(|()| true),
            None => {}
        }
        locked.record.drafts.clear();
        locked.save().map(|()| false)
    }

    /// One rank copies alone, since other nodes may not see the copy's name.
    fn keep_previous(self, place: &Place, entry: &mut Draft) -> Result<()> {
        if previous::exists(place, self.owner)? {
            entry.copy = Some(PreviousCopy::Inherited);
            return Ok(());
        }
        let (own, old) = (self.own(place)?, place.file().status()?);
        entry.inode = old.map_or(0, |old| old.version.inode);
        let room = place.room()?.saturating_add(replaced::remove_all(place));
        if old.is_some_and(|old| old.version.size > 0 && old.room < room) {
            let mut copy = || {
                let copy = Copy::begin(place, entry, Access::Write, None)?;
                copy_share(Comm::ALONE, place, entry.id, entry.stage, copy.work, None)?;
                copy.finish_previous(place, entry, &own)
            };
            match copy().inspect_err(|_| _ = place.note(self.ledger, Note::Copy).remove()) {
                Err(Error { kind: ErrorKind::NoSpace | ErrorKind::Denied, .. }) => {}
                copied => return copied,
            }
        }
        entry.copy = mark_if_possible(place, entry, &own)?;
        Ok(())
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
        let mut blank = Record::default();
        let ledger = locked.as_mut().map_or(&mut blank, |locked| &mut locked.record);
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
            Some(locked) => _ = self.save(place, locked)?.then(|| place.remove_flaws(self.ledger)),
            None => place.note(self.ledger, Note::Record).remove()?,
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

/// Leaves a mark in place of the `owner`'s copy, and no ledger, for a write that lacks room. Says whether room
/// may have been freed, which another rank can have done a moment ago.
pub fn give_up_copy(place: &Place, owner: u64) -> bool {
    place.note(ledger_of(place, owner), Note::Record).remove().ok();
    let (copy, mark) = (place.previous(owner), place.note(random(), Note::Copy));
    let Ok(Some(found)) = copy.status() else { return false };
    let replace = || previous::make_mark(&mark).and_then(|()| mark.rename_to(&copy));
    found.room == 0 || replace().inspect_err(|_| _ = mark.remove()).is_ok()
}
