//! The names that are kept beside a file `D/NAME` while a job writes it.
//!
//! | in `D/sheaf-incomplete/` | is |
//! | --- | --- |
//! | `NAME.DRAFT` | the draft, which MPI has open |
//! | `.NAME/DRAFT.blank` | an empty file: the draft's *note*, while the draft has no bytes of its own |
//! | `.NAME/DRAFT.unsynced`, then `.synced` | the note, once it has |
//! | `.NAME/DRAFT.spent` | the note, once the draft has become the file, or a blank one has lost to a rival |
//! | `.NAME/DRAFT.flawed` | an empty file, from a rank whose write has failed |
//! | `.NAME/DRAFT.next` | what is about to be renamed to `D/NAME` |
//! | `.NAME/DRAFT.copy` | a copy of the previous version that is being made |
//! | `.NAME/JOB.record`, `.lock` and `.new` | the job's [record](crate::record) |
//!
//! `DRAFT` and `JOB` are random numbers. Both directories go when they are empty.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::error::{if_present, insist};
use crate::permissions;

const INCOMPLETE: &str = "sheaf-incomplete";
/// What ROMIO lets a program put before a path, to name the file system.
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
    Record,
    Lock,
    NewRecord,
}

const SUFFIXES: [(Note, &str); 10] = [
    (Note::Blank, "blank"),
    (Note::Unsynced, "unsynced"),
    (Note::Synced, "synced"),
    (Note::Spent, "spent"),
    (Note::Flawed, "flawed"),
    (Note::Next, "next"),
    (Note::Copy, "copy"),
    (Note::Record, "record"),
    (Note::Lock, "lock"),
    (Note::NewRecord, "new"),
];

/// What tells one state of a file from another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub inode: u64,
    pub size: u64,
    modified: (i64, i64),
}

impl Version {
    pub fn of(found: &fs::Metadata) -> Self {
        let modified = (found.mtime(), found.mtime_nsec());
        Self { inode: found.ino(), size: found.len(), modified }
    }

    pub fn at(path: &Path) -> io::Result<Option<Self>> {
        Ok(insist(|| if_present(fs::symlink_metadata(path)))?.as_ref().map(Self::of))
    }
}

/// An ordinary file, which need not exist.
#[derive(Debug, Clone)]
pub struct Place {
    /// Absolute, since the program may change its directory. The last component is no link.
    pub(crate) file: PathBuf,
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
                    let mut dir_for_mpi = OsString::from(driver);
                    dir_for_mpi.push(dir.join(""));
                    let file = std::path::absolute(&target).ok()?;
                    let link = std::path::absolute(given).ok().filter(|given| *given != file);
                    return Some(Self { file, link, dir_for_mpi });
                }
            }
        }
        None
    }

    /// The prefix that names a file system, which may be empty, and the rest.
    pub(crate) fn split_driver(path: &[u8]) -> (&'static str, &[u8]) {
        let driver = DRIVERS.into_iter().find(|driver| path.starts_with(driver.as_bytes()));
        let driver = driver.unwrap_or_default();
        (driver, &path[driver.len()..])
    }

    pub(crate) fn dir(&self) -> &Path {
        self.file.parent().unwrap_or(Path::new("/"))
    }

    pub(crate) fn name(&self) -> &OsStr {
        self.file.file_name().unwrap_or_default()
    }

    pub(crate) fn incomplete_dir(&self) -> PathBuf {
        self.dir().join(INCOMPLETE)
    }

    pub(crate) fn hidden_dir(&self) -> PathBuf {
        let mut name = OsString::from(".");
        name.push(self.name());
        self.incomplete_dir().join(name)
    }

    fn draft_from_dir(&self, draft: u64) -> PathBuf {
        let mut name = self.name().to_owned();
        name.push(format!(".{draft:016x}"));
        Path::new(INCOMPLETE).join(name)
    }

    pub(crate) fn draft(&self, draft: u64) -> PathBuf {
        self.dir().join(self.draft_from_dir(draft))
    }

    pub(crate) fn draft_for_mpi(&self, draft: u64) -> OsString {
        let mut path = self.dir_for_mpi.clone();
        path.push(self.draft_from_dir(draft));
        path
    }

    /// Whether MPI can be trusted with a draft's path. It makes files of its own beside the draft, with
    /// longer names. OMPIO overruns a buffer with a long path, and ROMIO takes a colon for a prefix.
    pub(crate) fn has_usable_draft_path(&self) -> bool {
        let path = self.draft_for_mpi(0);
        let (_, bare) = Self::split_driver(path.as_bytes());
        // A path that was too long anyway shows that this MPI can cope.
        let given = self.dir_for_mpi.len() + self.name().len();
        let becomes_too_long =
            given < LONGEST_FOR_MPI && path.len() + ROOM_FOR_MPI > LONGEST_FOR_MPI;
        let gains_colon = self.link.is_some() && bare.contains(&b':');
        let name = self.draft(0).file_name().map_or(0, OsStr::len);
        name + ROOM_FOR_MPI <= LONGEST_FOR_MPI && !becomes_too_long && !gains_colon
    }

    pub(crate) fn note(&self, number: u64, note: Note) -> PathBuf {
        let (_, suffix) = SUFFIXES[note as usize];
        self.hidden_dir().join(format!("{number:016x}.{suffix}"))
    }

    /// All that is in the hidden directory, of every job.
    pub(crate) fn notes(&self) -> io::Result<Vec<(u64, Note)>> {
        let parse = |name: &str| {
            let (number, suffix) = name.split_once('.')?;
            let (note, _) = SUFFIXES.into_iter().find(|(_, known)| *known == suffix)?;
            Some((u64::from_str_radix(number, 16).ok()?, note))
        };
        let mut notes = Vec::new();
        for entry in if_present(fs::read_dir(self.hidden_dir()))?.into_iter().flatten() {
            notes.extend(entry?.file_name().to_str().and_then(parse));
        }
        Ok(notes)
    }

    pub(crate) fn version(&self) -> io::Result<Option<Version>> {
        Version::at(&self.file)
    }

    /// Whether `inode` has the file's name.
    pub(crate) fn holds(&self, inode: u64) -> io::Result<bool> {
        Ok(self.version()?.is_some_and(|version| version.inode == inode))
    }

    /// Until something is in them, anybody may remove the directories again.
    pub(crate) fn make_dirs(&self) -> io::Result<()> {
        permissions::make_dir_like(&self.incomplete_dir(), self.dir())?;
        permissions::make_dir_like(&self.hidden_dir(), self.dir())
    }

    pub(crate) fn remove_empty_dirs(&self) {
        fs::remove_dir(self.hidden_dir()).ok();
        fs::remove_dir(self.incomplete_dir()).ok();
    }

    /// Removes a draft's names. Its note goes last, so that what a crash leaves can still be found.
    pub(crate) fn remove_draft(&self, draft: u64) {
        remove(&self.draft(draft)).ok();
        // In the order in which a note is renamed, so that none is missed.
        for note in [Note::Blank, Note::Unsynced, Note::Synced, Note::Spent] {
            if let Ok(Some(())) = insist(|| if_present(fs::remove_file(self.note(draft, note)))) {
                break;
            }
        }
    }

    /// Notes that a draft has become the file. It keeps its name for the handles that are still open,
    /// because ROMIO may put off opening it on some ranks.
    pub(crate) fn note_in_place(&self, draft: u64) {
        for from in [Note::Blank, Note::Unsynced, Note::Synced] {
            self.change_note(draft, from, Note::Spent).ok();
        }
    }

    /// Renames a draft's note, and says whether it is `to` now. If not, a rival has taken it.
    pub(crate) fn change_note(&self, draft: u64, from: Note, to: Note) -> io::Result<bool> {
        let new = self.note(draft, to);
        let rename = || if_present(fs::rename(self.note(draft, from), &new));
        Ok(insist(rename)?.is_some() || Version::at(&new)?.is_some())
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.file.display().fmt(formatter)
    }
}

/// A number that no other process draws. The standard library seeds its hashers from the system.
pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

/// Removes a name that nobody will make again, if it exists.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    insist(|| if_present(fs::remove_file(path))).map(drop)
}

/// Unlike a file's, a directory's sync drops nothing when it fails, so it may be repeated.
pub(crate) fn sync_dir(dir: &Path) -> io::Result<()> {
    insist(|| File::open(dir)?.sync_all())
}
