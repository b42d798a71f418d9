//! What a rank is asked to do, and the checks that it can make alone.
//!
//! A [`CallArguments`] that passes them becomes an [`Intent`], on which all ranks must then agree.

use sheaf_core::arrays::Contents;
use sheaf_core::summary::Intent;
use sheaf_core::{Checkpoint, FileName, MAX_FILE_SIZE, SheafError, Status};

use crate::Pinned;

/// The arguments of a collective call, not yet checked.
#[derive(Debug, Clone, Copy)]
pub enum CallArguments<'a> {
    /// Save a checkpoint.
    Save {
        /// The file.
        file: &'a str,
        /// The checkpoint's number.
        number: Checkpoint,
        /// The file's size.
        size: u64,
        /// Whether undeclared bytes keep their values, or become zero.
        inherit: bool,
    },
    /// Read a checkpoint.
    Load {
        /// The file.
        file: &'a str,
        /// The checkpoint, or the newest.
        number: Option<Checkpoint>,
    },
    /// Save a checkpoint that consists of arrays.
    SaveArrays {
        /// The file.
        file: &'a str,
        /// The checkpoint's number.
        number: Checkpoint,
        /// The arrays.
        arrays: &'a Contents,
        /// A digest of which are replicated, on which the ranks must agree too.
        replicated: u64,
    },
    /// Read this very checkpoint.
    LoadPinned(&'a Pinned),
    /// Save to a draft, or read from one. The library has made the arguments itself.
    Draft(&'a Intent),
}

impl CallArguments<'_> {
    pub(crate) fn check(self) -> Result<Intent, SheafError> {
        match self {
            Self::Save { number: Checkpoint(0), .. }
            | Self::SaveArrays { number: Checkpoint(0), .. } => {
                Err(Status::Invalid.because("checkpoints are numbered from 1"))
            }
            Self::Save { size, .. } if size > MAX_FILE_SIZE => {
                Err(Status::Invalid.because(format!("a file of {size} bytes is larger than 2^60")))
            }
            Self::Save { file, number, size, inherit } => {
                let (file, arrays) = (FileName::new(file)?, Contents::default());
                Ok(Intent::Save { file, number, size, inherit, arrays, replicated: 0 })
            }
            Self::SaveArrays { file, number, arrays, replicated } => {
                let (file, size, arrays) =
                    (FileName::new(file)?, arrays.file_size(), arrays.clone());
                Ok(Intent::Save { file, number, size, inherit: true, arrays, replicated })
            }
            Self::Load { file, number } => {
                Ok(Intent::Load { file: FileName::new(file)?, number, saved_by: None })
            }
            Self::LoadPinned(Pinned { file, number, saved_by, .. }) => Ok(Intent::Load {
                file: FileName::new(file)?,
                number: Some(*number),
                saved_by: *saved_by,
            }),
            Self::Draft(intent) => Ok(intent.clone()),
        }
    }
}
