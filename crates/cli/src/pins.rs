//! `sheaf pin` and `sheaf unpin`.

use anyhow::Result;
use serde::Serialize;
use sheaf_core::expiry::Pin;
use sheaf_core::{Checkpoint, FileName};
use sheaf_local::options::LocationOption;

use crate::files::file_name;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The file
    #[arg(value_parser = file_name)]
    file: FileName,
    /// The checkpoint's number
    #[arg(value_name = "N")]
    checkpoint: u64,
    #[command(flatten)]
    location: LocationOption,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Changed<'a> {
    file: &'a FileName,
    checkpoint: Checkpoint,
    pinned: Option<Pin>,
}

impl Args {
    /// Gives the checkpoint this `pin`, or none.
    pub fn run(self, pin: Option<Pin>) -> Result<()> {
        let client = self.location.connect()?;
        let file = &client.stored_name(&self.file)?;
        let checkpoint = Checkpoint(self.checkpoint);
        client.runtime.block_on(client.store.set_pin(file, checkpoint, pin))?;
        let state = if pin.is_some() { "pinned" } else { "not pinned, and may expire" };
        let changed = Changed { file, checkpoint, pinned: pin };
        self.output.print(&changed, format_args!("Checkpoint {checkpoint} of {file} is {state}."))
    }
}
