//! What a call asks of a file's contents.

use std::path::Path;

use sheaf::drafts::{FileName, MemorySpan};

use crate::error::{Class, Result};
use crate::file::Mode;
use crate::view::ViewAccess;

/// The runs of one access. Those of a write do not overlap each other.
pub trait AccessRuns: Sync {
    /// Each run with its position in memory, in the order of the view.
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_>;

    /// How many bytes they have.
    fn length(&self) -> u64 {
        self.spans().map(|(piece, _)| piece.length).sum()
    }
}

impl AccessRuns for MemorySpan {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(std::iter::once(*self))
    }
}

impl AccessRuns for ViewAccess {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(self.spans())
    }

    fn length(&self) -> u64 {
        self.length
    }
}

/// A program that does not use MPI-IO takes `sheaf:NAME` for the name of a local file. If one has
/// written that, what Sheaf has is probably not what the user wants to read.
pub fn check_no_local_namesake(name: &FileName, mode: Mode) -> Result<()> {
    if mode.truncate || !Path::new(&format!("sheaf:{name}")).is_file() {
        return Ok(());
    }
    let error = Class::BAD_FILE.because(format!(
        "a serial program has made a local file named sheaf:{name}, which is not the file {name} \
         in Sheaf. Import it or remove it, or use SHEAF_PATHS for files that such programs write"
    ));
    // Only warn if the open may create the file. HDF5 empties a file that it creates only after it
    // has opened it, so such an open may not want the old contents at all.
    if !mode.create {
        return Err(error);
    }
    error.print();
    Ok(())
}
