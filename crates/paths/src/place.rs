//! The names that are kept beside a file `D/NAME` while a job writes it.
//!
//! | in `D/sheaf-incomplete/` | is |
//! | --- | --- |
//! | `NAME.DRAFT` | the draft, which MPI has open |
//! | `NAME.JOB.previous` | a copy of the [previous](crate::previous) version, while the file is written in place |
//! | `NAME.JOB.earlier` | an [earlier](crate::earlier) such copy. Its notes are `.NAME/JOB.earlier` and `.late` |
//! | `NAME.JOB.whole`, `.likely`, `.older` and `.deleted` | a version that a job has [kept](crate::kept). Its note has the same suffix |
//! | `NAME.JOB.newest` | the copy that the user makes before going back to a version that is only likely |
//! | `.TAG.trail` | the [trail](crate::trail) of a version in doubt. Its note is `.NAME/JOB.TAG.trail` |
//! | `NAME.DRAFT.replaced` | the version that a close has [replaced](crate::replaced) |
//! | `NAME.DRAFT.written` | the same, once it has been found changed. Only the user removes it |
//! | `.NAME/DRAFT.blank` | a symbolic link: the draft's *note*, while the draft has no bytes of its own |
//! | `.NAME/DRAFT.TAG.unsynced`, then `.synced` | the note, once it has |
//! | `.NAME/DRAFT.TAG.spent` | the note, once the draft has become the file, or a blank one has lost to a rival |
//! | `.NAME/DRAFT.flawed` | the same, from a rank whose write has failed. One that may yet be repeated has a number of its own |
//! | `.NAME/DRAFT.next` | what is about to be renamed to `D/NAME` |
//! | `.NAME/DRAFT.failed` | a note that a close has failed, for the draft's other handles |
//! | `.NAME/DRAFT.copy` | a copy of the previous version that is being made |
//! | `.NAME/JOB.inplace`, `.NAME/DRAFT.replaced` | the notes by which an open finds the second and the third above |
//! | `.NAME/DRAFT.TAG.replaced` | a name by which ranks meet as they [exit](crate::exits) |
//! | `.NAME/JOB.INODE-TAG.reader` | a note that the job is [reading](crate::reading) the file itself |
//! | `.NAME/JOB.INODE.outdated` | a note that the job may have [outdated](crate::outdated) descriptors of that inode |
//! | `.NAME/JOB.TAG.givenup` | a note that the job has left its save [unfinished](crate::unfinished), while the file had the version `TAG` |
//! | `.NAME/DRAFT.previous` | the previous version, until the commit that replaces it is durable |
//! | `.NAME/JOB.save` | what the job's [closes](crate::provisional) have been |
//! | `.NAME/JOB.marked` | a note that a save of the file may take several opens |
//! | `.NAME/JOB.TAG.moved` | a note that a version had left the name while in [doubt](crate::doubt). Only the user removes it |
//! | `.NAME/DRAFT.newer` | a note that the draft is an [unfinished](crate::unfinished) save of a job that has ended well |
//! | `.NAME/JOB.record`, `.lock` and `.new` | the job's [record](crate::record) |
//!
//! `DRAFT`, `JOB` and `TAG` are random numbers. Both directories go when they are empty.
//!
//! Ranks and jobs race to rename a note. If another client takes the source of a rename away just then,
//! ceph-fuse never answers a lookup of the destination again. So each try has a `TAG` of its own, and
//! such a name is used only if a listing has it.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use rustix::fs::StatVfs;
use sheaf_core::timeouts;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::entry::{Entry, Version};
use crate::error::{if_present, insist};
use crate::{flush, permissions};

pub(crate) const INCOMPLETE: &str = "sheaf-incomplete";
const REPLACED: &str = ".replaced";
/// What ROMIO lets a program put before a path, to name the file system. It also takes capitals.
const DRIVERS: [&str; 8] =
    ["ufs:", "nfs:", "lustre:", "gpfs:", "xfs:", "panfs:", "pvfs2:", "beegfs:"];
/// The most symbolic links that are followed for one path. Linux has the same limit.
const MOST_LINKS: usize = 40;

/// The longest name in a directory, and the longest path that fits OMPIO's buffers.
const LONGEST_FOR_MPI: usize = 255;
/// The most that an MPI adds to a file's name, for its shared pointer or its locks.
const ROOM_FOR_MPI: usize = 32;

/// The kinds of name in a file's hidden directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Note {
    Blank,
    Unsynced,
    Synced,
    Spent,
    Flawed,
    Next,
    Copy,
    Failed,
    InPlace,
    Replaced,
    Reader,
    Outdated,
    Previous,
    Record,
    Lock,
    NewRecord,
    Earlier,
    Late,
    Whole,
    Older,
    Deleted,
    Save,
    Newer,
    GivenUp,
    Likely,
    Marked,
    Trail,
    Moved,
}

const SUFFIXES: [(Note, &str); 28] = [
    (Note::Blank, "blank"),
    (Note::Unsynced, "unsynced"),
    (Note::Synced, "synced"),
    (Note::Spent, "spent"),
    (Note::Flawed, "flawed"),
    (Note::Next, "next"),
    (Note::Copy, "copy"),
    (Note::Failed, "failed"),
    (Note::InPlace, "inplace"),
    (Note::Replaced, "replaced"),
    (Note::Reader, "reader"),
    (Note::Outdated, "outdated"),
    (Note::Previous, "previous"),
    (Note::Record, "record"),
    (Note::Lock, "lock"),
    (Note::NewRecord, "new"),
    (Note::Earlier, "earlier"),
    (Note::Late, "late"),
    (Note::Whole, "whole"),
    (Note::Older, "older"),
    (Note::Deleted, "deleted"),
    (Note::Save, "save"),
    (Note::Newer, "newer"),
    (Note::GivenUp, "givenup"),
    (Note::Likely, "likely"),
    (Note::Marked, "marked"),
    (Note::Trail, "trail"),
    (Note::Moved, "moved"),
];

/// A name that a listing of the hidden directory has shown.
pub(crate) struct Listed {
    /// Of the draft, or of the job.
    pub number: u64,
    pub note: Note,
    pub entry: Entry,
}

impl Listed {
    /// Whether this is the note of a reader of `inode`.
    pub fn is_reader_of(&self, inode: u64) -> bool {
        let name = self.entry.name().to_string_lossy();
        self.note == Note::Reader && name.contains(&format!(".{inode}-"))
    }
}

/// An ordinary file, which need not exist.
#[derive(Debug, Clone)]
pub struct Place {
    /// Absolute, since the program may change its directory. The last component is no link.
    pub(crate) path: PathBuf,
    /// The program's own path, without a prefix. It may work where `path` does not: a user need not
    /// be allowed to search the directories above the working one.
    pub(crate) given: PathBuf,
    /// The directory that has the file.
    pub(crate) dir: Entry,
    /// The program's own path, if that is a symbolic link.
    pub(crate) link: Option<PathBuf>,
    /// The file's directory as MPI is to be given it: with the program's prefix, and relative if the
    /// program's path was. ROMIO refuses an absolute path if the working directory has a colon.
    dir_for_mpi: OsString,
}

impl Place {
    /// Where a program's `path` leads. It is `None` for a loop of links, or if it names no file.
    pub fn of(path: &[u8]) -> Option<Self> {
        let (driver, bare) = Self::split_driver(path);
        let given = Path::new(OsStr::from_bytes(bare));
        // In a sticky directory the kernel refuses to follow a stranger's link, and so must we.
        if fs::metadata(given).is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
            return None;
        }
        let mut target = given.to_owned();
        for _ in 0..MOST_LINKS {
            let dir = target.parent().filter(|_| target.file_name().is_some())?;
            match fs::read_link(&target) {
                Ok(next) => target = dir.join(next),
                Err(_) => {
                    let mut dir_for_mpi = OsStr::from_bytes(driver).to_owned();
                    dir_for_mpi.push(dir.join(""));
                    let path = std::path::absolute(&target).ok()?;
                    let link = std::path::absolute(given).ok().filter(|given| *given != path);
                    let dir = Entry::top(path.parent()?);
                    let given = given.to_owned();
                    return Some(Self { path, given, dir, link, dir_for_mpi });
                }
            }
        }
        None
    }

    /// As [`Self::of`], for a path that this process has remembered.
    pub(crate) fn at(path: &Path) -> Option<Self> {
        Self::of(path.as_os_str().as_bytes())
    }

    /// The prefix that names a file system, which may be empty, and the rest.
    pub fn split_driver(path: &[u8]) -> (&[u8], &[u8]) {
        let is_used = |driver: &&str| {
            path.starts_with(driver.as_bytes())
                || path.starts_with(driver.to_uppercase().as_bytes())
        };
        path.split_at(DRIVERS.into_iter().find(is_used).map_or(0, str::len))
    }

    /// A number that is the same for all the paths that lead to this name in this directory.
    pub fn identity(&self) -> u64 {
        let (device, inode) = self.dir.identity().unwrap_or_default();
        xxh3_64_with_seed(self.name().as_bytes(), inode ^ device.rotate_left(32))
    }

    pub(crate) fn file(&self) -> Entry {
        self.dir.join(self.name())
    }

    pub(crate) fn name(&self) -> &OsStr {
        self.path.file_name().unwrap_or_default()
    }

    pub(crate) fn incomplete_dir(&self) -> Entry {
        self.dir.join(INCOMPLETE)
    }

    pub(crate) fn hidden_dir(&self) -> Entry {
        let mut name = OsString::from(".");
        name.push(self.name());
        self.incomplete_dir().join(name)
    }

    fn draft_from_dir(&self, draft: u64) -> PathBuf {
        let mut name = self.name().to_owned();
        name.push(format!(".{draft:016x}"));
        Path::new(INCOMPLETE).join(name)
    }

    pub(crate) fn draft(&self, draft: u64) -> Entry {
        self.dir.join(self.draft_from_dir(draft))
    }

    fn old_version(&self, number: u64, suffix: &str) -> Entry {
        let mut path = self.draft_from_dir(number).into_os_string();
        path.push(suffix);
        self.dir.join(path)
    }

    pub(crate) fn previous(&self, job: u64) -> Entry {
        self.old_version(job, ".previous")
    }

    pub(crate) fn earlier(&self, job: u64) -> Entry {
        self.old_version(job, ".earlier")
    }

    /// The version that the `job` keeps under this kind of `note`.
    pub(crate) fn kept(&self, job: u64, note: Note) -> Entry {
        let (_, suffix) = SUFFIXES[note as usize];
        self.old_version(job, &format!(".{suffix}"))
    }

    pub(crate) fn replaced(&self, draft: u64) -> Entry {
        self.old_version(draft, REPLACED)
    }

    pub(crate) fn written(&self, draft: u64) -> Entry {
        self.old_version(draft, ".written")
    }

    pub(crate) fn newest(&self, job: u64) -> Entry {
        self.old_version(job, ".newest")
    }

    /// The file of this `name` in the same directory.
    pub(crate) fn neighbour(&self, name: &OsStr) -> Self {
        let path = self.path.with_file_name(name);
        Self { given: path.clone(), path, link: None, ..self.clone() }
    }

    /// The files of this directory that have a version which may yield its room.
    pub(crate) fn neighbours_with_spare_versions(&self) -> io::Result<Vec<Self>> {
        let suffixes = [REPLACED, ".older", ".deleted", ".whole", ".likely"];
        let file_of = |name: OsString| {
            let without = |suffix: &str| name.as_bytes().strip_suffix(suffix.as_bytes());
            let draft = OsStr::from_bytes(suffixes.into_iter().find_map(without)?);
            Path::new(draft).file_stem().map(OsStr::to_owned)
        };
        let files =
            BTreeSet::from_iter(self.incomplete_dir().list()?.into_iter().filter_map(file_of));
        Ok(files.iter().map(|name| self.neighbour(name)).collect())
    }

    pub(crate) fn draft_for_mpi(&self, draft: u64) -> OsString {
        let mut path = self.dir_for_mpi.clone();
        path.push(self.draft_from_dir(draft));
        path
    }

    /// Whether MPI can be trusted with a draft's path. It makes files of its own beside the draft, with
    /// longer names. OMPIO overruns a buffer with a long path, and ROMIO takes a colon for a prefix.
    pub(crate) fn has_usable_draft_path(&self, needs_short_path: bool) -> bool {
        let path = self.draft_for_mpi(0);
        let (_, bare) = Self::split_driver(path.as_bytes());
        // A path that was too long anyway shows that this MPI can cope.
        let given = self.dir_for_mpi.len() + self.name().len();
        let becomes_too_long = needs_short_path
            && given < LONGEST_FOR_MPI
            && path.len() + ROOM_FOR_MPI > LONGEST_FOR_MPI;
        let gains_colon = self.link.is_some() && bare.contains(&b':');
        let name = self.draft_from_dir(0).file_name().map_or(0, OsStr::len);
        name + ROOM_FOR_MPI <= LONGEST_FOR_MPI && !becomes_too_long && !gains_colon
    }

    /// A name that has no tag. For the others, see [`Self::find_note`].
    pub(crate) fn note(&self, number: u64, note: Note) -> Entry {
        debug_assert!(!matches!(note, Note::Unsynced | Note::Synced | Note::Spent));
        let (_, suffix) = SUFFIXES[note as usize];
        self.hidden_dir().join(format!("{number:016x}.{suffix}"))
    }

    pub(crate) fn tagged_note(&self, number: u64, tag: &str, note: Note) -> Entry {
        let (_, suffix) = SUFFIXES[note as usize];
        self.hidden_dir().join(format!("{number:016x}.{tag}.{suffix}"))
    }

    /// A new name for the note that the `job` is reading `inode`.
    pub(crate) fn new_reader_note(&self, job: u64, inode: u64) -> Entry {
        self.tagged_note(job, &format!("{inode}-{:016x}", random()), Note::Reader)
    }

    /// All that is in the hidden directory, of every job.
    pub(crate) fn list_notes(&self) -> io::Result<Vec<Listed>> {
        let dir = self.hidden_dir();
        let parse = |name: &str| {
            let (number, _) = name.split_once('.')?;
            let (_, suffix) = name.rsplit_once('.')?;
            let number = u64::from_str_radix(number, 16).ok()?;
            let (note, _) = SUFFIXES.into_iter().find(|(_, known)| *known == suffix)?;
            Some(Listed { number, note, entry: dir.join(name) })
        };
        let names = if_present(dir.list())?.unwrap_or_default();
        Ok(names.iter().filter_map(|name| parse(name.to_str()?)).collect())
    }

    /// As [`Self::list_notes`], without the names.
    pub(crate) fn notes(&self) -> io::Result<Vec<(u64, Note)>> {
        Ok(self.list_notes()?.into_iter().map(|listed| (listed.number, listed.note)).collect())
    }

    /// The name that the draft's note has, if that is of this kind.
    pub(crate) fn find_note(&self, draft: u64, note: Note) -> io::Result<Option<Entry>> {
        let mut notes = insist(|| self.list_notes())?.into_iter();
        Ok(notes.find(|it| (it.number, it.note) == (draft, note)).map(|it| it.entry))
    }

    /// Makes a `change` to the draft's note if that is of this kind, and says whether it has.
    fn take_note(
        &self,
        draft: u64,
        note: Note,
        change: impl Fn(&Entry) -> io::Result<()>,
    ) -> io::Result<bool> {
        let entry = match note {
            Note::Blank => Some(self.note(draft, note)),
            _ => self.find_note(draft, note)?,
        };
        let Some(entry) = entry else { return Ok(false) };
        Ok(insist(|| if_present(change(&entry)))?.is_some())
    }

    /// Whether its user has given the file a second name. Jobs give it names too, which a crash leaves.
    pub(crate) fn has_second_name(&self) -> io::Result<bool> {
        const LOOKS_THAT_MUST_AGREE: u32 = 3;
        let look = || io::Result::Ok(self.file().status()?.map(|it| (it.version.inode, it.links)));
        let mut agreeing = 0;
        // A rival's commit makes and removes names between any two calls.
        for _ in 0..timeouts::PATH_READ_TRIES {
            let Some((inode, links @ 2..)) = look()? else { return Ok(false) };
            let own = self.count_own_names(inode)?;
            if look()? != Some((inode, links)) {
                agreeing = 0;
                continue;
            }
            if links <= 1 + own {
                return Ok(false);
            }
            agreeing += 1;
            if agreeing == LOOKS_THAT_MUST_AGREE {
                return Ok(true);
            }
        }
        Err(io::Error::other("its hard links keep changing"))
    }

    /// How many bytes are free beside the file.
    pub(crate) fn room(&self) -> io::Result<u64> {
        Ok(free_bytes(&self.dir.space()?))
    }

    /// Whether the file system, or a quota that it shows, has too few files left for an open.
    pub(crate) fn lacks_inodes(&self) -> bool {
        const OF_AN_OPEN: u64 = 8;
        self.dir.space().is_ok_and(|space| space.f_files > 0 && space.f_favail < OF_AN_OPEN)
    }

    /// How many names jobs have given to `inode`, other than the file's.
    fn count_own_names(&self, inode: u64) -> io::Result<u64> {
        let mut draft_prefix = self.name().to_owned();
        draft_prefix.push(".");
        let mut count = 0;
        // The notes are not asked, since a fault or a loss of power can leave a draft without one.
        for (dir, prefix) in
            [(self.incomplete_dir(), draft_prefix), (self.hidden_dir(), OsString::new())]
        {
            for name in insist(|| if_present(dir.list()))?.unwrap_or_default() {
                let is_of_file = name.as_bytes().starts_with(prefix.as_bytes());
                count += u64::from(is_of_file && dir.join(name).leads_to(inode)?);
            }
        }
        Ok(count)
    }

    /// Whether the file is known not to exist.
    pub fn is_missing(&self) -> bool {
        matches!(self.version(), Ok(None))
    }

    pub(crate) fn version(&self) -> io::Result<Option<Version>> {
        self.file().version()
    }

    /// Whether `inode` has the file's name.
    pub(crate) fn holds(&self, inode: u64) -> io::Result<bool> {
        self.file().leads_to(inode)
    }

    /// Whether the file's directory is known to be gone. One that has been removed can still be looked at.
    pub(crate) fn lacks_dir(&self) -> bool {
        self.dir.status().is_ok_and(|found| found.is_none_or(|found| found.links == 0))
    }

    /// Until something is in them, anybody may remove the directories again.
    pub(crate) fn make_dirs(&self) -> io::Result<()> {
        let incomplete = self.incomplete_dir();
        flush::promptly(&self.dir, || permissions::make_dir_like(&incomplete, &self.dir))?;
        flush::promptly(&incomplete, || permissions::make_dir_like(&self.hidden_dir(), &self.dir))
    }

    pub(crate) fn remove_empty_dirs(&self) {
        let incomplete = self.incomplete_dir();
        flush::promptly(&incomplete, || self.hidden_dir().remove_dir()).ok();
        flush::promptly(&self.dir, || incomplete.remove_dir()).ok();
    }

    /// Removes a draft's names. Its note goes last, so that what a crash leaves can still be found.
    pub(crate) fn remove_draft(&self, draft: u64) {
        self.draft(draft).remove().ok();
        // In the order in which a note is renamed, so that none is missed.
        for note in [Note::Blank, Note::Unsynced, Note::Synced, Note::Spent] {
            if let Ok(true) = self.take_note(draft, note, Entry::unlink) {
                break;
            }
        }
    }

    /// Removes another job's draft, unless its `note` has been renamed since it was listed.
    pub(crate) fn remove_rivals_draft(&self, note: &Listed) {
        // If the draft's job is alive and syncs just now, only one of us gets the note.
        if note.entry.unlink().is_ok() {
            self.draft(note.number).remove().ok();
        }
    }

    /// Notes that a draft has become the file. It keeps its name for the handles that are still open,
    /// because ROMIO may put off opening it on some ranks.
    pub(crate) fn note_in_place(&self, draft: u64) {
        for from in [Note::Blank, Note::Unsynced, Note::Synced] {
            if let Ok(true) = self.rename_note(draft, from, Note::Spent) {
                break;
            }
        }
    }

    /// Makes a note that says all by its name. `find -empty -delete` would remove an empty file, and
    /// a full disk may have no room for a byte. So it is a link, which is never followed.
    pub(crate) fn make_note(&self, draft: u64, note: Note) -> io::Result<()> {
        self.make_note_of(draft, draft, note)
    }

    fn text_of_note(&self, draft: u64) -> PathBuf {
        Path::new("../..").join(self.draft_from_dir(draft))
    }

    /// The notes which say that the draft lacks a write.
    pub(crate) fn flaws(&self, draft: u64) -> io::Result<Vec<Entry>> {
        let mut flaws = Vec::new();
        for Listed { number, note, entry } in insist(|| self.list_notes())? {
            let text = || insist(|| if_present(entry.read_link()));
            if note == Note::Flawed
                && (number == draft || text()? == Some(self.text_of_note(draft)))
            {
                flaws.push(entry);
            }
        }
        Ok(flaws)
    }

    pub(crate) fn remove_flaws(&self, draft: u64) -> io::Result<()> {
        self.flaws(draft)?.iter().try_for_each(Entry::remove)
    }

    /// As [`Self::make_note`], under another `number`.
    pub(crate) fn make_note_of(&self, draft: u64, number: u64, note: Note) -> io::Result<()> {
        let text = self.text_of_note(draft);
        insist(|| match self.note(number, note).create_note(&text) {
            // Another rank has made it, or a request was sent twice.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            made => made,
        })
    }

    /// Renames a draft's note, and says whether it is `to` now. If not, a rival has taken it.
    pub(crate) fn change_note(&self, draft: u64, from: Note, to: Note) -> io::Result<bool> {
        Ok(self.rename_note(draft, from, to)? || self.find_note(draft, to)?.is_some())
    }

    /// Says whether this very call has renamed the note.
    fn rename_note(&self, draft: u64, from: Note, to: Note) -> io::Result<bool> {
        let new = || self.tagged_note(draft, &format!("{:016x}", random()), to);
        self.take_note(draft, from, |old| old.rename_to(&new()))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(formatter)
    }
}

pub(crate) fn free_bytes(space: &StatVfs) -> u64 {
    // Some file systems do not know their size, and give zero.
    if space.f_blocks == 0 { u64::MAX } else { space.f_bavail.saturating_mul(space.f_frsize) }
}

/// A number that no other process draws. The standard library seeds its hashers from the system.
pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(std::process::id())
}
