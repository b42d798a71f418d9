//! Saving to a shared folder: its settings, and the names of what Sheaf keeps in it.
//!
//! | path | contents |
//! | --- | --- |
//! | `FILE` | the newest checkpoint of a flat file: a hard link to its image |
//! | `FILE.sheaf.json` | where its named arrays are, if it has had any |
//! | `.sheaf/catalog/` | the log that decides outcomes |
//! | `.sheaf/data/ATTEMPT/EPOCH-SERIAL` | an object: a segment or a manifest, with one writer |
//! | `.sheaf/data/ATTEMPT/0-0` | the image of a flat checkpoint, which all aggregators write |
//! | `.sheaf/data/ATTEMPT/publish` | a link to that image, until it is renamed to `FILE` |
//! | `.sheaf/data/ATTEMPT/undescribe`, `describe` | what is renamed to `FILE.sheaf.json` before and after that |
//! | `.sheaf/open/` | flat files that are being written through MPI-IO |
//! | `.sheaf/jobs/` | for each job that is joining, its root's address and its secret |

use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{AttemptId, Call, Epoch, FileName, ObjectId, RunId, SheafError, Status};

/// The directory that holds everything but flat files.
pub const OWN_DIR: &str = ".sheaf";
/// The directory of the catalog's log.
pub const CATALOG_DIR: &str = ".sheaf/catalog";
/// The directory that has one directory for each attempt.
pub const DATA_DIR: &str = ".sheaf/data";
/// The directory in which MPI-IO hides the flat files that it is writing.
pub const OPEN_DIR: &str = ".sheaf/open";
/// The directory in which the nodes of a job find each other.
pub const JOBS_DIR: &str = ".sheaf/jobs";

/// Added to the name of a flat file, this gives the name of the description of its arrays.
pub const DESCRIPTION_SUFFIX: &str = ".sheaf.json";

/// The name of a link that a save makes for a moment beside a flat file, to see that it can.
pub const PROBE: &str = ".sheaf-probe";

/// How many checkpoints of a new file are kept, unless `SHEAF_KEEP` is set.
const DEFAULT_KEEP: NonZero<u32> = NonZero::new(2).unwrap();

/// How a file's checkpoints are stored in a folder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Files of Sheaf's own that never change, each with one writer.
    #[default]
    Segments,
    /// One ordinary file, with every byte at its offset.
    Flat,
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "segments" => Ok(Self::Segments),
            "flat" => Ok(Self::Flat),
            _ => Err("expected segments or flat"),
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Segments => "segments",
            Self::Flat => "flat",
        })
    }
}

/// What a job asks for, with `SHEAF_FORMAT` and `SHEAF_KEEP`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FolderOptions {
    /// The format of new files.
    pub format: Format,
    /// How many checkpoints to keep, if the job says.
    pub keep: Option<NonZero<u32>>,
}

/// What a file in a folder remembers from its first checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePolicy {
    /// Its format.
    pub format: Format,
    /// How many of its checkpoints are kept.
    pub keep: NonZero<u32>,
}

impl FolderOptions {
    /// The policy under which a job saves to `file`, which has `remembered` one unless it is new.
    /// A job may raise `keep`. It cannot lower it, or a mistyped setting would drop checkpoints.
    pub fn policy_for(self, file: &FileName, remembered: Option<FilePolicy>) -> FilePolicy {
        match remembered {
            _ if file.draft_owner().is_some() => {
                FilePolicy { format: Format::Segments, keep: NonZero::<u32>::MIN }
            }
            Some(old) => FilePolicy { keep: old.keep.max(self.keep.unwrap_or(old.keep)), ..old },
            None => FilePolicy { format: self.format, keep: self.keep.unwrap_or(DEFAULT_KEEP) },
        }
    }
}

/// The directory of everything that `attempt` writes.
pub fn attempt_dir(attempt: AttemptId) -> String {
    format!("{DATA_DIR}/{attempt}")
}

/// The attempt whose directory has this name.
pub fn parse_attempt(name: &str) -> Option<AttemptId> {
    let (run, call) = name.split_once('-')?;
    let run = RunId(u64::from_str_radix(run, 16).ok()?);
    Some(AttemptId { run, call: Call(call.parse().ok()?) }).filter(|id| id.to_string() == name)
}

/// The file of an object.
pub fn object_path(ObjectId { attempt, epoch, serial }: ObjectId) -> String {
    format!("{}/{epoch}-{serial}", attempt_dir(attempt))
}

/// The object whose file has this name in the directory of `attempt`.
pub fn parse_object(attempt: AttemptId, name: &str) -> Option<ObjectId> {
    let (epoch, serial) = name.split_once('-')?;
    Some(ObjectId { attempt, epoch: Epoch(epoch.parse().ok()?), serial: serial.parse().ok()? })
}

/// The object that holds a flat checkpoint's bytes. No grant has epoch zero.
pub fn flat_image(attempt: AttemptId) -> ObjectId {
    ObjectId { attempt, epoch: Epoch(0), serial: 0 }
}

/// The name that is renamed to the file's own once `attempt` has committed.
pub fn staged_path(attempt: AttemptId) -> String {
    format!("{}/publish", attempt_dir(attempt))
}

/// The names that are renamed to the description of the file's arrays: the first before the image
/// is, and the second after.
pub fn staged_descriptions(attempt: AttemptId) -> [String; 2] {
    ["undescribe", "describe"].map(|name| format!("{}/{name}", attempt_dir(attempt)))
}

/// The path of a flat file. It is the file's name, which must lead to a place of its own.
pub fn flat_path(file: &FileName) -> Result<&str, SheafError> {
    let is_plain = |part: &str| {
        !matches!(part, "" | "." | ".." | PROBE)
            && !part.ends_with(DESCRIPTION_SUFFIX)
            && part.len() + DESCRIPTION_SUFFIX.len() <= 255
    };
    let name = file.as_str();
    if name.split('/').all(is_plain) && name.split('/').next() != Some(OWN_DIR) {
        return Ok(name);
    }
    Err(Status::Invalid.because(format!(
        "{name:?} cannot be a flat file: its name must be a plain relative path outside {OWN_DIR}, \
         whose parts have at most 244 bytes and do not end in {DESCRIPTION_SUFFIX}"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(name: &str) -> FileName {
        FileName::new(name).unwrap()
    }

    #[test]
    fn a_file_keeps_its_format_and_never_fewer_checkpoints() {
        let options = |format, keep| FolderOptions { format, keep: NonZero::new(keep) };
        let first = options(Format::Flat, 5).policy_for(&name("f"), None);
        for keep in [0, 1, 5] {
            assert_eq!(options(Format::Segments, keep).policy_for(&name("f"), Some(first)), first);
        }
        assert_eq!(options(Format::Segments, 9).policy_for(&name("f"), Some(first)).keep.get(), 9);
    }

    #[test]
    fn a_flat_file_has_one_name_inside_the_folder() {
        for good in ["f", "ocean/restart.nc", "-rf", "a/.sheaf"] {
            assert_eq!(flat_path(&name(good)), Ok(good));
        }
        for bad in
            ["/etc/passwd", "a//b", "./a", "a/", ".sheaf/data", "f.sheaf.json", &"x".repeat(245)]
        {
            assert_eq!(flat_path(&name(bad)).unwrap_err().status, Status::Invalid, "{bad}");
        }
    }
}
