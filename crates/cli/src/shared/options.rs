//! The options that all these commands have.

use std::path::Path;

use anyhow::Result;
use sheaf_local::CommandClient;
use sheaf_local::options::LocationOption;

use super::{Crew, CrewOption, Named, Source, Subject};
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
    /// Has all ranks `read` the `named` checkpoints, perhaps to write the file `out`. They meet in the first store,
    /// or else beside that file or in the working directory.
    pub fn read<'a, T, const N: usize>(
        &self,
        named: [(&'a CommandClient, &Named); N],
        out: Option<&Path>,
        read: impl FnMut(&mut Crew, &[Source<'a>; N]) -> Result<T>,
    ) -> Result<T> {
        let location = named[0].0.site.location();
        let subject = Subject::of(named.map(|(client, _)| client));
        let (subject, elsewhere) = match out {
            Some(out) => (subject.and_file(out)?, out.parent()),
            None => (subject, Some(Path::new("."))),
        };
        self.crew.run(location, subject, elsewhere, |crew| Source::with(crew, named, read))
    }
}
