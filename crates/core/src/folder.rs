//! Saving to a shared folder: its settings, the names of what Sheaf keeps there, and what a file's
//! directories say about its checkpoints.

mod history;
mod links;
mod mark;
mod names;
mod outline;
mod place;
mod put_back;

use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use self::history::{Asks, Description, FEW_FILES, Found, error_for_absent, record_of};
pub use self::links::{is_link_on_the_way, link_on_the_way};
pub use self::mark::{GoneBack, Mark, Stamp};
pub use self::names::*;
pub use self::outline::{DirMark, Outline};
pub use self::place::{DirIdentity, Place};
pub use self::put_back::put_back_refusal;
use crate::FileName;
pub use crate::expiry::Condition;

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
    ///
    /// Any program can then read the newest checkpoint, with no export. It is off because a first
    /// save of Cirrus-9 made 180 MB/s against 1,576 on CephFS, and 2,398 against 2,851 on a local
    /// disk, and a partial save writes the whole file. Turn it on with `SHEAF_FORMAT=flat` if other
    /// programs must open the file. It is the default under `SHEAF_FILES`. See journal/folder-speed.md.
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

/// What a job asks for, with `SHEAF_FORMAT`, `SHEAF_KEEP` and `SHEAF_KEEP_EVERY`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FolderOptions {
    /// The format of new files.
    pub format: Format,
    /// Whether that is only the default, since `SHEAF_FORMAT` is not set.
    pub is_format_unset: bool,
    /// How many checkpoints to keep, if the job says.
    pub keep: Option<NonZero<u32>>,
    /// The checkpoints whose numbers are multiples of this are pinned as they are saved.
    pub keep_every: Option<NonZero<u64>>,
    /// The user's own `DIR/FILE` that is being imported, and so may be replaced while it has this stamp.
    pub adopts: Option<Stamp>,
    /// Whether `SHEAF_ENCRYPT` is off, so that bytes cross the network in the clear.
    ///
    /// That saves the cipher's processor time: see journal/processor-time.md. It is not the default because someone
    /// on the wire could then read or change a checkpoint's bytes. Use it only if nobody else can reach the packets.
    pub trusts_network: bool,
}

/// What a node finds at `SHEAF_FROM`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromSight {
    /// The look has failed.
    #[default]
    Unknown,
    /// The variable is not set.
    NotSet,
    /// There is no such directory.
    Missing,
    /// An empty directory, as a bare mount point is.
    Empty(DirId),
    /// A directory that holds something.
    Filled(DirId),
}

/// A directory's inode, and the nanoseconds of its time of birth.
pub type DirId = (u64, u32);

impl FromSight {
    /// Whether two nodes that find these cannot be looking at one folder.
    pub fn contradicts(self, other: Self) -> bool {
        match (self, other) {
            (Self::Unknown, _) | (_, Self::Unknown) => false,
            // It may have got its first file between the two looks.
            (Self::Empty(one), Self::Filled(other)) | (Self::Filled(one), Self::Empty(other)) => {
                one != other
            }
            _ => std::mem::discriminant(&self) != std::mem::discriminant(&other),
        }
    }
}

impl fmt::Display for FromSight {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unknown => "cannot be listed",
            Self::NotSet => "is not set",
            Self::Missing => "is not a directory",
            Self::Empty(_) => "is empty",
            Self::Filled(_) => "holds files",
        })
    }
}

/// What a file in a folder remembers from its first checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePolicy {
    /// Its format.
    pub format: Format,
    /// How many of its checkpoints are kept.
    pub keep: NonZero<u32>,
}

impl FilePolicy {
    /// The policy of a file that has a checkpoint with this one, and others with the policy `before`.
    ///
    /// They differ if one was copied in from elsewhere. That must not make the file drop checkpoints,
    /// or leave its ordinary file behind.
    pub fn after(self, before: Option<Self>) -> Self {
        let before = before.unwrap_or(self);
        let format = if before.format == Format::Flat { Format::Flat } else { self.format };
        Self { format, keep: self.keep.max(before.keep) }
    }
}

impl FolderOptions {
    /// These options for a file that a program names by its path, and so may look for or read there.
    pub fn for_named_path(self) -> Self {
        Self { format: if self.is_format_unset { Format::Flat } else { self.format }, ..self }
    }

    /// The policy under which a job saves to `file`, which has `remembered` one unless it is new.
    /// A job may raise `keep`. It cannot lower it, or a mistyped setting would drop checkpoints.
    pub fn policy_for(self, file: &FileName, remembered: Option<FilePolicy>) -> FilePolicy {
        match remembered {
            _ if file.draft_owner().is_some() => {
                FilePolicy { format: Format::Segments, keep: NonZero::<u32>::MIN }
            }
            Some(old) => FilePolicy { keep: old.keep.max(self.keep.unwrap_or(old.keep)), ..old },
            // An adopted file that was not flat would stay as it is, and look like the newest.
            None if self.adopts.is_some() => self.new_policy(Format::Flat),
            None => self.new_policy(self.format),
        }
    }

    /// The policy of a file of this `format` that remembers nothing else.
    pub fn new_policy(self, format: Format) -> FilePolicy {
        FilePolicy { format, keep: self.keep.unwrap_or(DEFAULT_KEEP) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(name: &str) -> FileName {
        FileName::new(name).unwrap()
    }

    #[test]
    fn a_file_keeps_its_format_and_never_fewer_checkpoints() {
        let options =
            |format, keep| FolderOptions { format, keep: NonZero::new(keep), ..Default::default() };
        let first = options(Format::Flat, 5).policy_for(&name("f"), None);
        for keep in [0, 1, 5] {
            assert_eq!(options(Format::Segments, keep).policy_for(&name("f"), Some(first)), first);
        }
        assert_eq!(options(Format::Segments, 9).policy_for(&name("f"), Some(first)).keep.get(), 9);
    }
}
