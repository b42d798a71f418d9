//! The options that all these commands have.

use std::path::Path;

use anyhow::Result;
use sheaf_local::CommandClient;
use sheaf_local::options::LocationOption;

use super::{Crew, CrewOption, Named, Source};
use crate::output::Output;

#[derive(clap::Args)]
pub struct SharedOptions {
    #[command(flatten)]
    pub location: LocationOption,
    #[command(flatten)]
    pub crew: CrewOption,
    #[command(flatten)]
    pub output: Output,
}

impl SharedOptions {
    /// Has the ranks meet in the first store, or else `elsewhere`, and all `read` the `named` checkpoints.
    pub fn read<'a, T, const N: usize>(
        &self,
        named: [(&'a CommandClient, &Named); N],
        elsewhere: Option<&Path>,
        read: impl FnMut(&mut Crew, &[Source<'a>; N]) -> Result<T>,
    ) -> Result<T> {
        let location = named[0].0.site.location();
        self.crew.run(location, elsewhere, |crew| Source::with(crew, named, read))
    }
}
