//! `sheaf accept`.

use anyhow::Result;
use sheaf_core::FileName;
use sheaf_local::options::LocationOption;

use crate::files::file_name;

/// Let jobs open a file that an MPI-IO job has left in doubt, or has deleted
///
/// Until such a job ends well, other jobs cannot open the file. If it has died, this keeps the file
/// as it is. To go back to a version that the refusal names instead, see `sheaf rm --after`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf accept history.nc")]
pub struct Args {
    /// The file
    #[arg(value_parser = file_name)]
    file: FileName,
    #[command(flatten)]
    location: LocationOption,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let client = self.location.connect()?;
        let file = client.stored_name(&self.file)?;
        Ok(client.runtime.block_on(client.store.accept(&file))?)
    }
}
