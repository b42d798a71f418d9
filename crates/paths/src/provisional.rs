//! [Provisional closes](sheaf_core::provisional) of an ordinary file.
//!
//! Invariants:
//! - The last whole version is [kept](crate::kept) durably before a provisional one can be opened by another job.
//! - While it is kept, and the file is there, no other job opens the file or replaces it.
//!
//! The closes of handles that overlap count as one, since the job's [copy](crate::previous) covers those.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::provisional::{OUT_OF_STEP, Phase, Save, Verdict, notice};

use crate::endings::{self, Undecided};
use crate::entry::{Entry, Version};
use crate::error::{ErrorKind, Result, if_present, insist, outlast_faults};
use crate::permissions::could_have_written;
use crate::place::{Listed, Note, Place};
use crate::previous::quoted;
use crate::record::Draft;
use crate::{guard, kept, replaced};

/// For how many files a process remembers the job's last whole save.
const MOST_REMEMBERED: usize = 64;

/// How far the job had got when it left the file at this version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    version: Version,
    save: Save,
}

/// A note would cost each ordinary save a write, so the ranks of a whole close remember it instead.
static REMEMBERED: Mutex<VecDeque<(PathBuf, Progress)>> = Mutex::new(VecDeque::new());

pub fn remember(place: &Place, progress: Progress) {
    let mut remembered = REMEMBERED.lock().unwrap_or_else(PoisonError::into_inner);
    remembered.retain(|(path, _)| *path != place.path);
    remembered.truncate(MOST_REMEMBERED - 1);
    remembered.push_front((place.path.clone(), progress));
}

/// The files that this process has changed, by a hash of their paths. Once it is full, any file may be among them.
static CHANGED: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
const MOST_CHANGED: usize = 1 << 16;

fn hash_of(place: &Place) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(&place.path)
}

/// Follows a close in which this process has had a part, and which has changed the file.
pub fn note_change(place: &Place) {
    let mut changed = CHANGED.lock().unwrap_or_else(PoisonError::into_inner);
    if changed.len() < MOST_CHANGED {
        changed.insert(hash_of(place));
    }
}

/// If this is false on all the job's ranks, the file holds another job's save.
pub fn may_have_changed(place: &Place) -> bool {
    let changed = CHANGED.lock().unwrap_or_else(PoisonError::into_inner);
    changed.len() == MOST_CHANGED || changed.contains(&hash_of(place))
}

fn read_note(place: &Place, job: u64) -> io::Result<Option<Progress>> {
    let note = place.note(job, Note::Save);
    let Some(found) = note.status()? else { return Ok(None) };
    let mut bytes = Vec::new();
    if found.is_file() && could_have_written(found.owner, &place.file(), &place.dir)? {
        note.open()?.read_to_end(&mut bytes)?;
    }
    Ok(decode(&bytes).ok())
}

/// It need not be durable, since it means nothing once the job is dead.
fn write_note(place: &Place, job: u64, progress: &Progress) -> io::Result<()> {
    let note = place.note(job, Note::Save);
    note.remove()?;
    note.create(0o644)?.write_all(&encode(progress))
}

/// What the `job` knows of a version of the file that it has made itself.
fn recall(place: &Place, job: u64, version: Version) -> Option<Save> {
    let is_of_version = |progress: &Progress| progress.version.may_be_copy_of(version);
    let remembered = || {
        let remembered = REMEMBERED.lock().unwrap_or_else(PoisonError::into_inner);
        let found = remembered.iter().find(|(path, _)| *path == place.path);
        found.map(|(_, progress)| progress.clone()).filter(is_of_version)
    };
    let noted = insist(|| read_note(place, job)).unwrap_or_default();
    Some(noted.filter(is_of_version).or_else(remembered)?.save)
}

/// A close that has been counted, and is about to be committed.
pub struct Counted {
    progress: Progress,
    verdict: Verdict,
    /// Whether the file was provisional before it.
    was_provisional: bool,
    /// The job's notes of the file. An ordinary save has none, and so removes nothing.
    notes: Vec<Note>,
}

/// Counts the edits that have made the `new` version of the `old` one. If that is the last whole version, keeps it.
pub fn count(
    place: &Place,
    job: u64,
    draft: &Draft,
    old: &Entry,
    new: Version,
) -> io::Result<Counted> {
    let all_notes = insist(|| place.notes())?.into_iter();
    let notes = Vec::from_iter(all_notes.filter(|(owner, _)| *owner == job).map(|(_, note)| note));
    let was_provisional = notes.contains(&Note::Whole) && kept::exists(place, job, Note::Whole)?;
    let old_version = old.version()?.filter(|_| draft.edits.cut != Some(0));
    let recalled = old_version.and_then(|version| recall(place, job, version));
    let mut save =
        recalled.filter(|it| it.is_provisional() == was_provisional).unwrap_or_else(|| {
            let phase = match (was_provisional, draft.edits.is_jobs_first) {
                (true, _) => Phase::Rewriting,
                (false, true) => Phase::Found,
                // Another process of the job may have begun the file, and have left no note.
                (false, false) => Phase::Whole,
            };
            Save::of_size(phase, old_version.map_or(0, |version| version.size))
        });
    let mut verdict = save.close(&draft.edits, new.size);
    if draft.is_update {
        (save, verdict) = (Save::of_size(Phase::Whole, new.size), Verdict::Whole);
    }
    if verdict == Verdict::ProvisionalAfterWhole {
        endings::remember(place, job, Undecided::Save);
        kept::keep(place, job, Note::Whole, old)?;
    }
    Ok(Counted { progress: Progress { version: new, save }, verdict, was_provisional, notes })
}

impl Counted {
    /// Follows a commit that has failed, and has left the file as it was.
    pub fn take_back(&self, place: &Place, job: u64) {
        if !self.was_provisional {
            kept::remove(place, job, Note::Whole).ok();
        }
    }

    /// Follows the commit of `draft`.
    pub fn conclude(self, place: &Place, job: u64, draft: &mut Draft) -> Result<()> {
        let Self { progress, verdict, was_provisional, notes } = self;
        let save = &progress.save;
        draft.edits = Default::default();
        if notes.contains(&Note::Older) && save.phase != Phase::Adding {
            kept::remove(place, job, Note::Older).ok();
        }
        if notes.contains(&Note::Deleted) && kept::remove(place, job, Note::Deleted).is_ok() {
            endings::forget(place, job, Undecided::Deletion);
        }
        if save.is_provisional() {
            endings::remember(place, job, Undecided::Save);
            say_once(place, save);
            // Without the note, the next close takes nothing for rewritten.
            insist(|| write_note(place, job, &progress)).ok();
            return Ok(());
        }
        if was_provisional {
            outlast_faults(|| Ok(release(place, job, draft.id, verdict)?))?;
            endings::forget(place, job, Undecided::Save);
        }
        // Another of the job's processes may go on with this save, and must know what it has left.
        let has_gaps = !save.previous.is_all_of(progress.version.size);
        let has_emptied = || save.began_empty && place.replaced(draft.id).is_file();
        if !draft.is_whole_job && (has_gaps || has_emptied()) {
            endings::remember(place, job, Undecided::Tidying);
            insist(|| write_note(place, job, &progress)).ok();
        } else if notes.contains(&Note::Save) {
            place.note(job, Note::Save).remove().ok();
        }
        draft.progress = (has_gaps || save.began_empty).then_some(progress);
        Ok(())
    }
}

/// Lets other jobs open the file again, which `draft` has made whole.
fn release(place: &Place, job: u64, draft: u64, verdict: Verdict) -> io::Result<()> {
    let whole = place.kept(job, Note::Whole);
    if let Some(version) = whole.version()?.filter(|_| verdict == Verdict::Whole) {
        // The version from just before the last close is of no use to anybody.
        replaced::keep(place, draft, &whole, version).ok();
    }
    whole.remove()?;
    // A name that a loss of power brought back would have the user undo a good save.
    place.incomplete_dir().sync_dir()?;
    place.note(job, Note::Whole).remove()
}

fn say_once(place: &Place, save: &Save) {
    static TOLD_OF: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    let mut told_of = TOLD_OF.lock().unwrap_or_else(PoisonError::into_inner);
    if save.closes == 1 && told_of.insert(place.path.clone()) {
        io::stderr().write_all(format!("sheaf: {}\n", notice(place)).as_bytes()).ok();
    }
}

/// Comes before an open for writing removes the [replaced] versions. If the `job` has emptied one of those, its
/// close may have been only the first of a save, and that version the last whole one. So it stays for now.
pub fn spare_emptied_version(place: &Place, job: u64) -> io::Result<()> {
    let save = place.version()?.and_then(|version| recall(place, job, version));
    if !save.is_some_and(|save| save.began_empty && save.phase == Phase::Whole) {
        return Ok(());
    }
    for listed in place.list_notes()?.iter().filter(|listed| listed.note == Note::Replaced) {
        if replaced::is_unchanged(place, listed.number)? {
            endings::remember(place, job, Undecided::Tidying);
            place.make_note(job, Note::Older)?;
            if_present(place.replaced(listed.number).rename_to(&place.kept(job, Note::Older)))?;
        }
    }
    Ok(())
}

/// Fails if these `notes` show that another job has left the file provisional.
pub fn check(place: &Place, job: u64, notes: &[Listed]) -> Result<()> {
    let is_others = |it: &&Listed| it.note == Note::Whole && it.number != guard::owner(job);
    for listed in notes.iter().filter(is_others) {
        // A program that has moved or removed the file by itself may use the name again.
        let Some(whole) = kept::find(place, listed)?.filter(|_| !place.is_missing()) else {
            continue;
        };
        let older = place.kept(listed.number, Note::Older);
        let doubt = match older.is_file() {
            true => format!(
                " If that is from the first close of this save, use {} instead.",
                quoted(&older)
            ),
            false => String::new(),
        };
        let noted = read_note(place, listed.number).unwrap_or_default();
        let is_out_of_step = noted.is_some_and(|noted| noted.save.may_be_out_of_step());
        let caution = if is_out_of_step { OUT_OF_STEP } else { "" };
        let is_unchanged = whole.identity() == place.file().identity();
        let (whole, file) = (quoted(&whole), quoted(&place.file()));
        // The job may have died just before its rename, and `cp` would refuse two names of one file.
        let copy = if is_unchanged { String::new() } else { format!("cp {whole} {file} && ") };
        return Err(ErrorKind::Conflict.because(format!(
            "another job has rewritten only a part of it and has not ended well, so it may mix two saves. \
             The last whole version is {whole}.{doubt}{caution} Once that job has ended: to keep the file as it is, \
             remove that version. To go back to it, run: {copy}rm {whole}"
        )));
    }
    Ok(())
}
