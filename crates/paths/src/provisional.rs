//! Counting the closes of an ordinary file, by [the rule on doubt](sheaf_core::provisional).
//!
//! Invariants:
//! - The file is in [doubt](crate::doubt) before a version that a marked file's close has made can be seen.
//! - The file is marked while any job has a note [`Note::Marked`] of it.
//!
//! The closes of handles that overlap count as one, since the job's [copy](crate::previous) covers those.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::provisional::{Keeps, Save, Verdict, notice};

use crate::endings::{self, Undecided};
use crate::entry::{Entry, Version};
use crate::error::{Error, Result, insist, outlast_faults};
use crate::permissions::could_have_written;
use crate::place::{Listed, Note, Place};
use crate::record::{Draft, Locked};
use crate::{doubt, kept, replaced, trail};

/// For how many files a process remembers the job's closes.
const MOST_REMEMBERED: usize = 1024;
/// Tells a note's bytes from those that version 0.3.0 wrote under that name.
const NOTE_FORMAT: &[u8] = b"closes 2\n";

/// What the job's closes had been when it left the file at this version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    job: u64,
    version: Version,
    pub save: Save,
}

/// A note would cost each ordinary save a write, so the ranks of a close remember it. The newest is first.
fn remembered() -> MutexGuard<'static, VecDeque<(PathBuf, Progress)>> {
    static REMEMBERED: Mutex<VecDeque<(PathBuf, Progress)>> = Mutex::new(VecDeque::new());
    REMEMBERED.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn remember(place: &Place, progress: Progress) {
    let mut remembered = remembered();
    remembered.retain(|(path, _)| path.as_os_str() != place.path.as_os_str());
    remembered.truncate(MOST_REMEMBERED - 1);
    remembered.push_front((place.path.clone(), progress));
}

pub fn read_note(place: &Place, job: u64) -> io::Result<Option<Progress>> {
    let note = place.note(job, Note::Save);
    let Some(found) = note.status()? else { return Ok(None) };
    let mut bytes = Vec::new();
    if found.is_file() && could_have_written(found.owner, &place.file(), &place.dir)? {
        note.open()?.read_to_end(&mut bytes)?;
    }
    Ok(bytes.strip_prefix(NOTE_FORMAT).and_then(|bytes| decode(bytes).ok()))
}

/// It need not be durable. Without it, a refusal only calls no version certain.
fn write_note(place: &Place, progress: &Progress) -> io::Result<()> {
    let note = place.note(progress.job, Note::Save);
    note.remove()?;
    note.create(0o644)?.write_all(&[NOTE_FORMAT, &encode(progress)].concat())
}

/// What the `job` knows of its closes of a file, which is at this `version` or is missing.
fn recall(place: &Place, job: u64, has_note: bool, version: Option<Version>) -> io::Result<Save> {
    let noted = if has_note { insist(|| read_note(place, job))? } else { None };
    let own = remembered().iter().find(|(path, _)| *path == place.path).map(|(_, it)| it.clone());
    let last = noted.into_iter().chain(own).max_by_key(|progress| progress.save.closes);
    let is_same = |it: &Progress| version.is_some_and(|version| it.version.may_be_copy_of(version));
    if let Some(last) = last.as_ref().filter(|last| is_same(last)) {
        return Ok(last.save.clone());
    }
    // A note that cannot be understood still shows that this close is not the job's first.
    let unknown = || Save { closes: has_note.into(), ..Save::default() };
    let mut save = last.map_or_else(unknown, |last| last.save);
    save.fill(version.map_or(0, |version| version.size));
    Ok(save)
}

/// The version that the file's last close has replaced, if that is still there.
fn last_replaced(place: &Place, job: u64, notes: &[Listed]) -> io::Result<Option<Entry>> {
    for listed in notes.iter().filter(|listed| listed.note == Note::Replaced) {
        if replaced::is_unchanged(place, listed.number)? {
            return Ok(Some(place.replaced(listed.number)));
        }
    }
    Ok(kept::exists(place, job, Note::Older)?.then(|| place.kept(job, Note::Older)))
}

/// What a job has kept of the file that it has deleted. The `job`'s own comes first.
fn find_deleted(place: &Place, job: u64, notes: &[Listed]) -> io::Result<Option<Entry>> {
    let mut deletions = Vec::from_iter(notes.iter().filter(|listed| listed.note == Note::Deleted));
    deletions.sort_by_key(|listed| listed.number != job);
    for listed in deletions {
        if let Some(version) = kept::find(place, listed)? {
            return Ok(Some(version));
        }
    }
    Ok(None)
}

/// A close that has been counted, and is about to be committed.
pub struct Counted {
    progress: Progress,
    /// Whether the job had the file in doubt before it.
    was_in_doubt: bool,
    /// Whether it has kept what was deleted, in case its save is cut short.
    keeps_deleted: bool,
    /// The file's notes from before it.
    notes: Vec<Listed>,
}

/// Counts the edits that have made a `new` version of the `old` one, and keeps what a doubt about that needs.
pub fn count(
    place: &Place,
    job: u64,
    draft: &Draft,
    old: &Entry,
    (new, version): (&Entry, Version),
) -> io::Result<Counted> {
    let notes = insist(|| place.list_notes())?;
    let has_own = |note| notes.iter().any(|listed| (listed.number, listed.note) == (job, note));
    let was_in_doubt = has_own(Note::Whole) && kept::exists(place, job, Note::Whole)?;
    let mut edits = draft.edits.clone();
    let has_bytes = old.version()?.is_some_and(|found| found.size > 0);
    let deleted = if has_bytes { None } else { find_deleted(place, job, &notes)? };
    let old = deleted.as_ref().unwrap_or(old);
    deleted.iter().for_each(|_| edits.resize(0));

    let mut save = recall(place, job, has_own(Note::Save), old.version()?)?;
    let was_marked_by_job = save.is_marked;
    save.is_in_doubt = was_in_doubt;
    save.is_marked |= was_in_doubt || notes.iter().any(|listed| listed.note == Note::Marked);
    let follows_own_close = save.closes > 0;
    let Keeps { as_undoubted, as_likely } = save.close(&edits, version.size);
    if draft.is_update {
        save = Save::of_size(version.size);
    }
    // A dead job may have had the file in doubt when it was deleted or moved away. That doubt goes on.
    let doubter = doubt::doubter(place, &notes)?.filter(|_| as_undoubted && !has_bytes);
    let inherited = doubter.map(|doubter| place.kept(doubter, Note::Whole));
    save.is_undoubted_certain &= inherited.is_none();
    save.is_in_doubt |= inherited.is_some() && !draft.is_update;

    let keeps_deleted = deleted.is_some() && save.verdict() == Verdict::MayBeCutShort;
    let keep_versions = || {
        if !save.is_in_doubt {
            return if keeps_deleted { kept::keep(place, job, Note::Older, old) } else { Ok(()) };
        }
        endings::remember(place, job, Undecided::Save);
        if save.is_marked && !save.clears_mark() && !has_own(Note::Marked) {
            place.make_note(job, Note::Marked)?;
            place.hidden_dir().sync_dir()?;
        }
        trail::lay(place, job, new, version)?;
        // Until this close has marked the file, what the rule keeps was only a replaced version.
        let likely = match as_likely {
            true if as_undoubted && inherited.is_none() => None,
            true => Some(old.clone()),
            false if follows_own_close && !was_marked_by_job => last_replaced(place, job, &notes)?,
            false => None,
        };
        if let Some(likely) = likely.filter(Entry::is_file) {
            kept::keep(place, job, Note::Likely, &likely)?;
        }
        if as_undoubted {
            doubt::begin(place, job, inherited.as_ref().unwrap_or(old))
        } else {
            Ok(())
        }
    };
    let kept = keep_versions();
    let progress = Progress { job, version, save };
    let counted = Counted { progress, was_in_doubt, keeps_deleted, notes };
    kept.inspect_err(|_| counted.take_back(place, job))?;
    Ok(counted)
}

impl Counted {
    /// Follows a commit that has failed, and has left the file as it was.
    pub fn take_back(&self, place: &Place, job: u64) {
        if self.progress.save.is_in_doubt && !self.was_in_doubt {
            doubt::remove(place, job).ok();
            endings::forget(place, job, Undecided::Save);
        }
    }

    /// Follows the commit of `draft`, and removes what was kept only until then.
    pub fn conclude(self, place: &Place, job: u64, draft: &mut Draft) -> Result<()> {
        let Self { progress, was_in_doubt, keeps_deleted, notes } = self;
        let save = &progress.save;
        draft.edits = Default::default();
        for listed in &notes {
            let (number, is_own) = (listed.number, listed.number == job);
            match listed.note {
                Note::Marked if !is_own || !save.is_marked || save.clears_mark() => {
                    _ = listed.entry.remove()
                }
                Note::Replaced if number != draft.id => replaced::remove_listed(place, listed),
                Note::Trail if !trail::leads_to(listed, progress.version) => {
                    _ = trail::remove(place, listed)
                }
                Note::Older if is_own && !keeps_deleted => {
                    _ = kept::remove(place, job, Note::Older)
                }
                // The user or the job's rename has settled the file, and this close begins a new doubt.
                Note::Whole if is_own && !was_in_doubt => _ = place.kept(job, Note::Older).remove(),
                Note::Deleted if is_own && kept::remove(place, job, Note::Deleted).is_ok() => {
                    endings::forget(place, job, Undecided::Deletion)
                }
                _ => {}
            }
        }
        if save.is_in_doubt {
            say_once(place);
        } else if was_in_doubt {
            outlast_faults(|| Ok(doubt::settle(place, job)?))?;
        }
        // Another of the job's processes may make the next close, and a refusal says what is certain.
        if save.is_in_doubt || !(draft.is_whole_job || draft.is_update) {
            endings::remember(place, job, Undecided::Tidying);
            insist(|| write_note(place, &progress)).ok();
        } else if notes.iter().any(|listed| (listed.number, listed.note) == (job, Note::Save)) {
            place.note(job, Note::Save).remove().ok();
        }
        draft.progress = (!draft.is_update).then_some(progress);
        Ok(())
    }
}

fn say_once(place: &Place) {
    static TOLD_OF: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    if TOLD_OF.lock().unwrap_or_else(PoisonError::into_inner).insert(place.path.clone()) {
        io::stderr().write_all(format!("sheaf: {}\n", notice(place)).as_bytes()).ok();
    }
}

fn may_be_cut_short((_, progress): &(PathBuf, Progress)) -> bool {
    progress.save.verdict() == Verdict::MayBeCutShort
}

/// Whether [`end_with_error`] has anything to do.
pub fn awaits_error_exit() -> bool {
    remembered().iter().any(may_be_cut_short)
}

/// Follows an error exit of this process. Gives the files that could not be told of it.
pub fn end_with_error() -> Vec<(Place, Error)> {
    let closes = std::mem::take(&mut *remembered());
    let try_one = |(path, progress): (PathBuf, Progress)| {
        let place = Place::at(&path)?;
        let error = outlast_faults(|| Ok(put_in_doubt(&place, &progress)?)).err()?;
        Some((place, error))
    };
    closes.into_iter().filter(may_be_cut_short).filter_map(try_one).collect()
}

/// Each rank of the close may come here.
fn put_in_doubt(place: &Place, progress: &Progress) -> io::Result<()> {
    let Progress { job, version, .. } = *progress;
    // The exception's handler may have deleted the half.
    let find_undoubted = || {
        for file in [place.file(), place.kept(job, Note::Deleted)] {
            if file.version()? == Some(version) && !kept::exists(place, job, Note::Whole)? {
                return io::Result::Ok(Some(file));
            }
        }
        Ok(None)
    };
    if find_undoubted()?.is_none() {
        return Ok(());
    }
    // The lock makes the directories, and keeps them.
    let _locked = Locked::take_past_caches(place, job)?;
    if let Some(file) = find_undoubted()? {
        let previous = last_replaced(place, job, &place.list_notes()?)?;
        trail::lay(place, job, &file, version)?;
        write_note(place, progress).ok();
        doubt::begin(place, job, &previous.unwrap_or_else(|| place.kept(job, Note::Older)))?;
    }
    Ok(())
}
