//! `sheaf diff`. Both checkpoints are read side by side, so nothing is written anywhere.

mod cells;
mod lists;

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use sheaf_core::{Checkpoint, FileName};
use sheaf_local::options::connect_to;

use self::cells::DifferingArray;
use self::lists::{Mismatch, Pairing};
use crate::shared::{Named, Reported, SharedOptions};
use crate::show;

/// Compare two checkpoints, bit for bit
///
/// For each array that differs, it names the first such cell and the largest difference. Cells are
/// counted from 0. It exits with 0 if the two are equal, 1 if they are not, and 2 if it cannot tell.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf diff ocean@100 ocean@200
  sheaf diff ocean ocean --other /scratch/me/control")]
pub struct Args {
    /// A file, and which checkpoint [default: the newest]
    #[arg(value_name = "FILE[@N]", value_parser = Named::parse)]
    first: Named,
    /// The one to compare it with
    #[arg(value_name = "FILE[@N]", value_parser = Named::parse)]
    second: Named,
    /// The folder or the cluster file that has the second [default: that of the first]
    #[arg(long, value_name = "STORE")]
    other: Option<PathBuf>,
    // Lets two runs agree that record their own dates. It is off because an attribute may be part of a
    // model's state, such as its time. See journal/commands.md.
    /// Compare only the arrays, and neither attributes nor the names of dimensions
    #[arg(long)]
    ignore_attributes: bool,
    #[command(flatten)]
    shared: SharedOptions,
}

#[derive(Serialize)]
struct Side<'a> {
    file: &'a FileName,
    checkpoint: Checkpoint,
}

#[derive(Serialize)]
struct Comparison<'a> {
    equal: bool,
    compared: [Side<'a>; 2],
    arrays: Vec<DifferingArray>,
    mismatches: Vec<Mismatch>,
}

impl fmt::Display for Comparison<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.mismatches.iter().try_for_each(|mismatch| writeln!(formatter, "{mismatch}"))?;
        self.arrays.iter().try_for_each(|array| writeln!(formatter, "{array}"))?;
        let [first, second] =
            self.compared.each_ref().map(|it| format!("{}@{}", it.file, it.checkpoint));
        write!(
            formatter,
            "{first} and {second} {}.",
            if self.equal { "are equal" } else { "differ" }
        )
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        match self.are_equal() {
            Ok(true) => Ok(()),
            Ok(false) => Err(Reported(1).into()),
            Err(error) => {
                show::failure(&error);
                Err(Reported(2).into())
            }
        }
    }

    fn are_equal(&self) -> Result<bool> {
        let client = self.shared.location.connect()?;
        let other = self.other.as_deref().map(connect_to).transpose()?;
        let named = [(&client, &self.first), (other.as_ref().unwrap_or(&client), &self.second)];
        self.shared.read(named, None, |crew, sources| {
            let sources = sources.each_ref();
            let Pairing { pairs, mismatches } = Pairing::of(sources, !self.ignore_attributes);
            let arrays = cells::compare(crew, sources, &pairs)?;
            let compared = sources.map(|it| Side { file: &it.file, checkpoint: it.kept.number });
            let equal = arrays.is_empty() && mismatches.is_empty();
            let comparison = Comparison { equal, compared, arrays, mismatches };
            crew.print(&self.shared.output, &comparison, &comparison).map(|()| equal)
        })
    }
}
