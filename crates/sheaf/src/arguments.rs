//! What a rank is asked to do, and the checks that it can make alone.
//!
//! [`CallArguments`] that pass those checks become an [`Intent`], on which all ranks must then
//! agree.

use sheaf_core::arrays::{Contents, Declaration};
use sheaf_core::summary::{Intent, Request};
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
        /// What this rank lists.
        declaration: &'a Declaration,
        /// The arrays among which it has laid out its pieces.
        arrays: &'a Contents,
    },
    /// Save a checkpoint that inherits nothing, and whose bytes are the cells of arrays.
    ReplaceArrays {
        /// The file.
        file: &'a str,
        /// The checkpoint's number.
        number: Checkpoint,
        /// The arrays.
        arrays: &'a Contents,
    },
    /// As [`Self::ReplaceArrays`], for the bytes of another checkpoint.
    #[doc(hidden)]
    CopyArrays {
        /// The file.
        file: &'a str,
        /// The checkpoint's number.
        number: Checkpoint,
        /// The arrays.
        arrays: &'a Contents,
        /// The size of the image, which need have no arrays.
        size: u64,
        /// What it has where no save has held a cell.
        cells: &'a sheaf_core::fills::CopiedCells,
    },
    /// Find a checkpoint, and read none of it.
    Find {
        /// The file.
        file: &'a str,
        /// The checkpoint, or the newest.
        number: Option<Checkpoint>,
    },
    /// Read this very checkpoint.
    LoadPinned(&'a Pinned),
    /// Ask about a file's checkpoints, or change which of them it keeps.
    Manage(&'a str, Request),
    /// Do nothing, but learn that no rank has refused.
    Barrier,
    /// Save to a draft, or read from one. The library has made the arguments itself.
    Draft(&'a Intent),
}

/// Fortran's numbers are signed, and C converts a signed one without a word.
fn is_negative(number: Checkpoint) -> bool {
    number.0.cast_signed() < 0
}

fn out_of_range(number: Checkpoint) -> SheafError {
    Status::Invalid.because(format!(
        "checkpoints are numbered from 1 to 2^63 - 1, and as a signed number this one is {}",
        number.0.cast_signed()
    ))
}

impl CallArguments<'_> {
    /// The `error` of this call, as the caller is to see it.
    ///
    /// A load looks for a negative number, since a store may hold one. If there is none, the model
    /// must not take its own mistake for a first run.
    pub(crate) fn explain(self, error: SheafError) -> SheafError {
        match self {
            Self::Load { number: Some(number), .. } | Self::Find { number: Some(number), .. }
                if error.status == Status::NotCommitted && is_negative(number) =>
            {
                out_of_range(number)
            }
            _ => error,
        }
    }

    pub(crate) fn check(self) -> Result<Intent, SheafError> {
        match self {
            Self::Save { number, .. }
            | Self::SaveArrays { number, .. }
            | Self::ReplaceArrays { number, .. }
            | Self::CopyArrays { number, .. }
                if number == Checkpoint(0) || is_negative(number) =>
            {
                Err(out_of_range(number))
            }
            Self::Save { size, .. } if size > MAX_FILE_SIZE => {
                Err(Status::Invalid.because(format!("a file of {size} bytes is larger than 2^60")))
            }
            Self::Save { file, number, size, inherit } => {
                let (file, arrays) = (FileName::new(file)?, Contents::default());
                Ok(Intent::Save { file, number, size, inherit, arrays, copied: None })
            }
            Self::SaveArrays { file, number, .. } => {
                Ok(Intent::SaveArrays { file: FileName::new(file)?, number })
            }
            Self::ReplaceArrays { file, number, arrays } => Ok(Intent::Save {
                file: FileName::new(file)?,
                number,
                size: arrays.file_size(),
                inherit: false,
                arrays: arrays.clone(),
                copied: None,
            }),
            Self::CopyArrays { file, number, arrays, size, cells } => Ok(Intent::Save {
                file: FileName::new(file)?,
                number,
                size,
                inherit: false,
                arrays: arrays.clone(),
                copied: Some(Box::new(cells.clone())),
            }),
            Self::Load { file, number } | Self::Find { file, number } => {
                let only_finds = matches!(self, Self::Find { .. });
                Ok(Intent::Load { file: FileName::new(file)?, number, saved_by: None, only_finds })
            }
            Self::LoadPinned(Pinned { file, number, saved_by, .. }) => Ok(Intent::Load {
                file: FileName::new(file)?,
                number: Some(*number),
                saved_by: *saved_by,
                only_finds: false,
            }),
            Self::Manage(file, request) => {
                Ok(Intent::Manage { file: FileName::new(file)?, request })
            }
            Self::Barrier => Ok(Intent::Barrier),
            Self::Draft(intent) => Ok(intent.clone()),
        }
    }
}

#[cfg(test)]
mod tests {

    use sheaf_core::arrays::Inventory;

    use super::*;

    fn save(file: &str, number: u64, size: u64) -> Result<Intent, SheafError> {
        CallArguments::Save { file, number: Checkpoint(number), size, inherit: true }.check()
    }

    #[test]
    fn a_save_needs_a_name_a_number_from_one_and_a_possible_size() {
        assert!(save("f", 1, MAX_FILE_SIZE).is_ok() && save("f", (1 << 63) - 1, 0).is_ok());
        let too_long = "f".repeat(1025);
        for bad in [
            save("", 1, 0),
            save(&too_long, 1, 0),
            save("f", 0, 0),
            save("f", 1 << 63, 0),
            save("f", u64::MAX, 0),
            save("f", 1, MAX_FILE_SIZE + 1),
        ] {
            assert_eq!(bad.unwrap_err().status, Status::Invalid);
        }
    }

    #[test]
    fn arrays_are_numbered_from_one_too() {
        let own = Inventory::new(sheaf_core::Rank(0), Contents::default(), &[], |_| 0);
        let declaration = &Declaration::in_full(own);
        let arrays = &Contents::default();
        let save = |number| CallArguments::SaveArrays { file: "f", number, declaration, arrays };
        assert!(save(Checkpoint(1)).check().is_ok() && save(Checkpoint(0)).check().is_err());
    }

    #[test]
    fn a_pinned_load_names_the_attempt_that_saved_its_checkpoint_in_another_process_too() {
        let saved_by =
            Some(sheaf_core::AttemptId { run: sheaf_core::RunId(9), call: sheaf_core::Call(2) });
        let (number, arrays) = (Checkpoint(3), Contents::default());
        let sent = Pinned { file: "f".into(), number, size: 8, arrays, saved_by }.to_bytes();
        let intent = CallArguments::LoadPinned(&Pinned::from_bytes(&sent).unwrap()).check();
        let file = FileName::new("f").unwrap();
        assert_eq!(
            intent,
            Ok(Intent::Load { file, number: Some(number), saved_by, only_finds: false })
        );
        assert_eq!(Pinned::from_bytes(&sent[..3]).unwrap_err().status, Status::Invalid);
    }
}
