//! The names of what Sheaf keeps in a folder.
//!
//! These are all that a restart needs, and are part of the stored format:
//!
//! | path | contents |
//! | --- | --- |
//! | `FILE.sheaf/N/description` | what checkpoint N is, which files it needs, and its pin |
//! | `FILE.sheaf/N/OBJECT` | a segment, a manifest or a flat image. An inherited one is a hard link |
//! | `FILE.sheaf/N/damaged@ATTEMPT` | a note that somebody has met rot in this checkpoint |
//! | `FILE.sheaf/sheaf-keep-N` | an empty file: what going back has removed had raised `keep` to N |
//! | `FILE.sheaf/sheaf-unpinned-N` | a note that N has been unpinned, whatever later descriptions say |
//! | `FILE.sheaf/set-aside/N@*/` | a damaged checkpoint that a job has passed over. No restart needs it |
//! | `FILE` | the newest checkpoint of a flat file: a hard link to its image |
//! | `FILE.sheaf.json` | where its named arrays are, if it has had any |
//!
//! The rest is for jobs that are running, and may be deleted when none is:
//!
//! | path under `FILE.sheaf/` | contents |
//! | --- | --- |
//! | `sheaf-hold-N@DATE@*` | an empty file: a command is reading N, at least until that date |
//! | `sheaf-held-N/` | N, which has expired under such a hold |
//!
//! | path under `FILE.sheaf/.work/` | contents |
//! | --- | --- |
//! | `save-TICKET/` | a checkpoint that is being built |
//! | `save-TICKET@*/` | one that has had the turn for too long, and may ask for it again |
//! | `turn/TICKET/` | who may change the file's directories now |
//! | `won-TICKET@*` | a success that a job of another store has found |
//! | `drafts/DRAFT@TICKET/` | an open of the file through MPI-IO: its objects and its records |
//! | `trash-*/` | what is being deleted |
//!
//! | path under `.sheaf/` | contents |
//! | --- | --- |
//! | `jobs/` | for each job that is joining, its root's address and its secret |
//! | `runs/RUN/` | the outcomes of a run's last calls, and its last sign of life |
//! | `changing/HASH` | that a file may have a `.work`, and a clue to its directory |
//! | `drafts/DRAFT/TICKET` | where a draft lies, which only its job's user can read |
//! | `reads/` | which checkpoints in `SHEAF_FROM` a job has read through MPI-IO |
//! | `damaged/` | the checkpoints in which rot was met by somebody who could not write there |
//! | `history-USER-N` | the reports of that user's recent calls, on some of the files |
//! | `reserve/` | room for recording outcomes when the file system is full |

use std::fmt;
use std::num::NonZero;

use crate::digest::Digest;
use crate::{AttemptId, Call, Checkpoint, Epoch, FileName, ObjectId, RunId, SheafError, Status};

/// The directory of all that is not a checkpoint.
pub const OWN_DIR: &str = ".sheaf";
/// The directory in which the nodes of a job find each other.
pub const JOBS_DIR: &str = ".sheaf/jobs";
/// The directory that has one directory for each run.
pub const RUNS_DIR: &str = ".sheaf/runs";
/// The directory that has a hint for each file that is being changed.
pub const CHANGING_DIR: &str = ".sheaf/changing";
/// The directory in which earlier versions prepared the changes to all files.
pub const OLD_WORK_DIR: &str = ".sheaf/files";
/// The directory in which a job finds its drafts by their names.
pub const DRAFTS_DIR: &str = ".sheaf/drafts";
/// The directory of the notes of what jobs have read in `SHEAF_FROM`.
pub const READS_DIR: &str = ".sheaf/reads";
/// The directory of the notes of rot whose writers could not put them in the checkpoint's directory.
pub const DAMAGED_DIR: &str = ".sheaf/damaged";
/// What the paths of the lists of past calls start with.
pub const HISTORY_PREFIX: &str = ".sheaf/history-";
/// The directory of the files that only take up room.
pub const RESERVE_DIR: &str = ".sheaf/reserve";
/// No real directory. Paths under it stand for the folder that `SHEAF_FROM` names.
pub const FROM_DIR: &str = ".sheaf/from";
/// Only a folder in the layout of an unreleased version has this directory.
pub const OLD_CATALOG_DIR: &str = ".sheaf/catalog";

/// Added to the name of a file, this gives the directory of its checkpoints.
pub const CHECKPOINTS_SUFFIX: &str = ".sheaf";
/// The name of a file's [directory of work](work_dir), beside its checkpoints.
pub const WORK: &str = ".work";
/// The name of the directory, beside a file's checkpoints, of those that jobs have passed over.
pub const SET_ASIDE: &str = "set-aside";
/// The name of a file's [directory of drafts](drafts_dir), in that of its work.
pub const DRAFTS: &str = "drafts";
/// Added to the name of a flat file, this gives the name of the list of its arrays.
pub const ARRAYS_SUFFIX: &str = ".sheaf.json";
/// The name of a checkpoint's [description](super::Description) in its directory.
pub const DESCRIPTION: &str = "description";
/// What the name of a [`rot_note`] starts with.
pub const ROT_NOTE: &str = "damaged@";
const OUTER_ROT_NOTE: &str = "sheaf-damaged-";
const UNPINNED_NOTE: &str = "sheaf-unpinned-";

/// The objects of so many epochs share a directory. A kernel makes the names of one directory one
/// at a time, so thousands of files can only be linked quickly if they are in many.
const EPOCHS_PER_GROUP: u32 = 256;

/// The path of `file` in the folder. It is the file's name, which must lead to a place of its own.
///
/// # Errors
/// [`Status::Invalid`] if it would not.
pub fn file_path(file: &FileName) -> Result<&str, SheafError> {
    let is_plain = |part: &str| {
        !matches!(part, "" | "." | "..")
            && !part.ends_with(CHECKPOINTS_SUFFIX)
            && !part.ends_with(ARRAYS_SUFFIX)
            && part.len() + ARRAYS_SUFFIX.len() <= 255
    };
    let name = file.as_str();
    if name.split('/').all(is_plain) {
        return Ok(name);
    }
    Err(Status::Invalid.because(format!(
        "{name:?} cannot be a file in a folder: its name must be a plain relative path, whose parts \
         have at most 244 bytes and do not end in {CHECKPOINTS_SUFFIX} or {ARRAYS_SUFFIX}"
    )))
}

/// The directory in which changes to `file` are prepared, through whichever store they come.
pub fn work_dir(file: &FileName) -> String {
    format!("{}{CHECKPOINTS_SUFFIX}/{WORK}", file.as_str())
}

/// The [`work_dir`] that `path` is, or lies in.
pub fn work_dir_around(path: &str) -> Option<&str> {
    let ending = format!("{CHECKPOINTS_SUFFIX}/{WORK}");
    let (dir, rest) = path.split_at(path.find(&ending)? + ending.len());
    (rest.is_empty() || rest.starts_with('/')).then_some(dir)
}

/// The directory of the drafts of `file`.
pub fn drafts_dir(file: &FileName) -> String {
    format!("{}/{DRAFTS}", work_dir(file))
}

/// The name of the directory that `ticket` has made for `draft`.
pub fn draft_dir_name(draft: RunId, ticket: Ticket) -> String {
    format!("{:016x}@{ticket}", draft.0)
}

/// The reverse of [`draft_dir_name`].
pub fn parse_draft_dir(name: &str) -> Option<(RunId, Ticket)> {
    let (draft, ticket) = name.split_once('@')?;
    parse_run(draft).zip(Ticket::parse(ticket))
}

/// The file that says that `file` may have a [`work_dir`].
pub fn hint_path(file: &FileName) -> String {
    format!("{CHANGING_DIR}/{}", Digest::of_bytes(file.as_str().as_bytes()))
}

/// The note that somebody has met rot in the checkpoint that `attempt` has saved, whose directory is `dir`.
pub fn rot_note(dir: &str, attempt: AttemptId) -> String {
    format!("{dir}/{ROT_NOTE}{:016x}.{}", attempt.run.0, attempt.call.0)
}

/// Holds the [mark](crate::provisional::Mark) of the checkpoint in `dir`, which this `attempt` has saved.
pub fn mark_note(dir: &str, attempt: AttemptId) -> String {
    format!("{dir}/state@{:016x}.{}", attempt.run.0, attempt.call.0)
}

/// The name of a note beside a file's checkpoints, which stands in for a [`rot_note`] that its writer is denied.
pub fn outer_rot_note(number: Checkpoint, attempt: AttemptId) -> String {
    format!("{OUTER_ROT_NOTE}{number}@{:016x}.{}", attempt.run.0, attempt.call.0)
}

/// The number in an [`outer_rot_note`], if `name` is one.
pub fn parse_outer_rot_note(name: &str) -> Option<Checkpoint> {
    parse_checkpoint(name.strip_prefix(OUTER_ROT_NOTE)?.split_once('@')?.0)
}

/// Stands in for the [`rot_note`] of checkpoint `number` of `file`, if that cannot be written.
pub fn damage_note(file: &FileName, number: Checkpoint, attempt: AttemptId) -> String {
    let file = Digest::of_bytes(file.as_str().as_bytes());
    format!("{DAMAGED_DIR}/{file}@{number}@{:016x}-{}", attempt.run.0, attempt.call.0)
}

/// The checkpoint that a `name` in [`DAMAGED_DIR`] is about, if that is one of `file`.
pub fn parse_damage_note(file: &FileName, name: &str) -> Option<(Checkpoint, AttemptId)> {
    let (number, attempt) = name.split_once('@')?.1.split_once('@')?;
    let (number, attempt) = (parse_checkpoint(number)?, parse_attempt(attempt)?);
    damage_note(file, number, attempt).ends_with(&format!("/{name}")).then_some((number, attempt))
}

/// The directory that holds the change which has the turn of `file`.
pub fn turn_dir(file: &FileName) -> String {
    format!("{}/turn", work_dir(file))
}

/// The directory of a run's outcomes.
pub fn run_dir(run: RunId) -> String {
    format!("{RUNS_DIR}/{:016x}", run.0)
}

/// The run whose directory has this name.
pub fn parse_run(name: &str) -> Option<RunId> {
    u64::from_str_radix(name, 16).ok().map(RunId)
}

/// The checkpoint whose directory has this name. `007` and `+7` are somebody else's.
pub fn parse_checkpoint(name: &str) -> Option<Checkpoint> {
    name.parse().ok().filter(|_| !name.starts_with(['0', '+'])).map(Checkpoint)
}

/// The name of the note, beside a file's checkpoints, that it keeps at least so many.
/// It must be none that a user would give to his own copy of a checkpoint.
pub fn keep_note(keep: NonZero<u32>) -> String {
    format!("sheaf-keep-{keep}")
}

/// The number in a [`keep_note`], if `name` is one.
pub fn parse_keep_note(name: &str) -> Option<NonZero<u32>> {
    let keep = name.rsplit_once('-')?.1.parse().ok()?;
    (keep_note(keep) == name).then_some(keep)
}

/// The name of the note, beside a file's checkpoints, that the one of this `number` has been unpinned.
pub fn unpinned_note(number: Checkpoint) -> String {
    format!("{UNPINNED_NOTE}{number}")
}

/// The number in an [`unpinned_note`], if `name` is one.
pub fn parse_unpinned_note(name: &str) -> Option<Checkpoint> {
    parse_checkpoint(name.strip_prefix(UNPINNED_NOTE)?)
}

/// The subdirectory of a checkpoint that holds `object`, unless it is in the directory itself.
pub fn group_of(object: ObjectId) -> Option<String> {
    let group = object.epoch.0 / EPOCHS_PER_GROUP;
    (group > 0).then(|| format!("group-{group}"))
}

/// The path of `object` in the checkpoint whose directory is `dir`.
pub fn object_path(dir: &str, object: ObjectId) -> String {
    match group_of(object) {
        Some(group) => format!("{dir}/{group}/{object}"),
        None => format!("{dir}/{object}"),
    }
}

/// The object whose file has this name.
pub fn parse_object(name: &str) -> Option<ObjectId> {
    let (rest, serial) = name.rsplit_once('-')?;
    let (attempt, epoch) = rest.rsplit_once('-')?;
    let epoch = Epoch(epoch.parse().ok()?);
    let object = ObjectId { attempt: parse_attempt(attempt)?, epoch, serial: serial.parse().ok()? };
    (object.to_string() == name).then_some(object)
}

fn parse_attempt(name: &str) -> Option<AttemptId> {
    let (run, call) = name.split_once('-')?;
    Some(AttemptId { run: parse_run(run)?, call: Call(call.parse().ok()?) })
}

/// The object that holds a flat checkpoint's bytes. No grant has epoch zero.
pub fn flat_image(attempt: AttemptId) -> ObjectId {
    ObjectId { attempt, epoch: Epoch(0), serial: 0 }
}

/// Names one try of an attempt at changing a file.
///
/// A call that has failed may still land later. If it was to make a name, that name would come back
/// after it has been renamed away, and could be renamed twice. So each try has names of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Ticket {
    /// The attempt.
    pub attempt: AttemptId,
    /// A random number. That of a change also [tells its store and file](Self::of_change).
    pub nonce: u64,
}

impl Ticket {
    /// From the bottom up, a change's nonce has random bits, a digest of its file's name, and a depth.
    const RANDOM_BITS: u32 = 32;
    const NAME_BITS: u32 = 21;

    /// A ticket for a change to `file`. One store may lie inside another, and a file's names in the two
    /// then differ in their number of directories. The top of the nonce holds that number.
    pub fn of_change(file: &FileName, attempt: AttemptId, random: u64) -> Self {
        let random = random >> (u64::BITS - Self::RANDOM_BITS);
        Self { attempt, nonce: Self::bits_of(file) << Self::RANDOM_BITS | random }
    }

    fn bits_of(file: &FileName) -> u64 {
        let digest = u64::from_be_bytes(Digest::of_bytes(file.as_str().as_bytes()).short());
        depth_of(file) << Self::NAME_BITS | digest >> (u64::BITS - Self::NAME_BITS)
    }

    /// Whether its change has come through the store in which the file has the name `file`.
    pub fn is_of_same_store(self, file: &FileName) -> bool {
        self.nonce >> (Self::RANDOM_BITS + Self::NAME_BITS) == depth_of(file)
    }

    /// Whether its change was begun under the name `file`, and has not been copied or moved there.
    pub fn is_of_file(self, file: &FileName) -> bool {
        self.nonce >> Self::RANDOM_BITS == Self::bits_of(file)
    }

    /// The ticket that is shown as `name`.
    pub fn parse(name: &str) -> Option<Self> {
        let (attempt, nonce) = name.split_once('.')?;
        Some(Self { attempt: parse_attempt(attempt)?, nonce: u64::from_str_radix(nonce, 16).ok()? })
    }
}

fn depth_of(file: &FileName) -> u64 {
    file.as_str().matches('/').count() as u64
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{:016x}", self.attempt, self.nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ATTEMPT: AttemptId = AttemptId { run: RunId(0xabc), call: Call(7) };

    fn name(name: &str) -> FileName {
        FileName::new(name).unwrap()
    }

    #[test]
    fn a_file_has_one_path_and_it_is_none_of_sheafs_own() {
        for good in ["f", "ocean/restart.nc", "-rf", "sheaf"] {
            assert_eq!(file_path(&name(good)), Ok(good));
        }
        let long = "x".repeat(245);
        for bad in
            ["/etc/passwd", "a//b", "./a", "a/", ".sheaf/x", "f.sheaf/1", "f.sheaf.json", &long]
        {
            assert_eq!(file_path(&name(bad)).unwrap_err().status, Status::Invalid, "{bad}");
        }
    }

    #[test]
    fn only_a_plain_decimal_number_names_a_checkpoint() {
        assert_eq!(parse_checkpoint("70"), Some(Checkpoint(70)));
        for other in ["0", "070", "+70", "70.bak", "18446744073709551616"] {
            assert_eq!(parse_checkpoint(other), None, "{other}");
        }
    }

    #[test]
    fn the_paths_of_objects_are_those_that_stored_checkpoints_have() {
        let object = |epoch| ObjectId { attempt: ATTEMPT, epoch: Epoch(epoch), serial: 2 };
        assert_eq!(object_path("d", object(255)), "d/0000000000000abc-7-255-2");
        assert_eq!(object_path("d", object(256)), "d/group-1/0000000000000abc-7-256-2");
        assert_eq!(parse_object("0000000000000abc-7-256-2"), Some(object(256)));
    }

    #[test]
    fn a_ticket_tells_the_store_of_its_change() {
        let ticket = Ticket::of_change(&name("run/f"), ATTEMPT, u64::MAX);
        assert!(ticket.is_of_same_store(&name("run/f")));
        assert!(!ticket.is_of_same_store(&name("f")));
        assert!(!ticket.is_of_same_store(&name("me/run/f")));
        assert!(ticket.is_of_file(&name("run/f")));
        assert!(ticket.is_of_same_store(&name("run/g")) && !ticket.is_of_file(&name("run/g")));
    }

    #[test]
    fn a_ticket_is_found_again_from_its_name() {
        let ticket = Ticket { attempt: ATTEMPT, nonce: 9 };
        assert_eq!(Ticket::parse(&ticket.to_string()), Some(ticket));
    }
}
