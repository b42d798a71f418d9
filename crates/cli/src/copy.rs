//! `sheaf copy`: one checkpoint, to another store. It is a save there, which reads its bytes as it goes.

use std::path::PathBuf;

use anyhow::{Context, Result};
use sheaf::CallArguments;
use sheaf_core::{ByteRange, FileName, Status};
use sheaf_local::CommandClient;
use sheaf_local::options::connect_to;

use crate::export::Copied;
use crate::files::file_name;
use crate::shared::{Crew, Feed, Named, PieceList, SharedOptions, Source, Subject};

/// Copy a checkpoint to another folder or cluster, and pin it there
///
/// It keeps its name, its number, and its arrays. That number must be above any that the file has there.
/// SHEAF_FORMAT and SHEAF_COMPRESS say how it is stored, as for any save.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf copy ocean --to /archive/run7
  srun -N 16 sheaf copy ocean --checkpoint 1000 --to /etc/sheaf/cluster.toml")]
pub struct Args {
    /// The file
    #[arg(value_parser = file_name)]
    file: FileName,
    /// The folder, or the cluster file, to copy it to
    #[arg(long, value_name = "STORE")]
    to: PathBuf,
    /// Which checkpoint [default: the newest]
    #[arg(long, value_name = "N")]
    checkpoint: Option<u64>,
    #[command(flatten)]
    shared: SharedOptions,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let client = self.shared.location.connect()?;
        let cannot_copy = || format!("cannot copy to {}", self.to.display());
        let target = connect_to(&self.to).with_context(cannot_copy)?;
        let named = Named::new(self.file.clone(), self.checkpoint);
        let subject = Subject::of([&client, &target]);
        self.shared.crew.run(target.site.location(), subject, None, |crew| {
            Source::with(crew, [(&client, &named)], |crew, [source]| {
                let name = self.name_in(&target, source)?;
                let copied = copy(crew, source, &name).with_context(cannot_copy)?;
                let text =
                    format_args!("Copied {copied} to {}, where it is pinned.", self.to.display());
                crew.print(&self.shared.output, &copied, text)
            })
        })
    }

    /// The name of the copy. A model that saves through MPI-IO asks servers for a whole path, and a folder for
    /// the part of that which is within it.
    fn name_in(&self, target: &CommandClient, source: &Source) -> Result<FileName> {
        let is_whole_path = |name: &FileName| name.as_str().starts_with('/');
        if target.site.cluster.folder.is_none() {
            return Ok(if is_whole_path(&self.file) { &self.file } else { &source.file }.clone());
        }
        match target.runtime.block_on(target.store.stored_name(&source.file)) {
            Err(outside) if outside.status == Status::Invalid && is_whole_path(&source.file) => {
                Ok(FileName::new(source.file.as_str().trim_start_matches('/'))?)
            }
            name => Ok(name?),
        }
    }
}

/// The commit itself pins the copy, so that it never lies there without a pin.
fn copy<'a>(crew: &mut Crew, source: &Source, name: &'a FileName) -> Result<Copied<'a>> {
    let (file, number, size) = (name.as_str(), source.kept.number, source.kept.size);
    // The copy will be its file's newest, and pass for whole.
    crew.on_first("Copying", || source.check_settled())?;
    let share = crew.share(size);
    let pieces = crew.work("Copying", |progress| {
        let (mut pieces, mut from) = (PieceList::default(), share.start);
        while from < share.end {
            progress.check()?;
            let (until, ranges) = source.list_stored(ByteRange::new(from, share.end))?;
            ranges.into_iter().for_each(|range| pieces.push(range));
            from = until;
        }
        Ok(pieces)
    })?;
    let mut cells = crew.work("Copying", |_| source.cells_of_a_copy())?;
    let arrays = &source.arrays;
    let ranges = Vec::from_iter(arrays.iter().map(|(array, at)| ByteRange::at(at, array.bytes())));
    let mut savers = Vec::from_iter(ranges.iter().map(|it| pieces.may_save_gap_in(*it).into()));
    crew.add_up(&mut savers)?;
    cells.note_stored_holes(ranges.into_iter().zip(savers).filter(|it| it.1 > 0).map(|it| it.0));
    let arguments = CallArguments::CopyArrays { file, number, arrays, size, cells: &cells };
    let report =
        Feed::save(crew, "Copying", arguments, pieces, |wanted, into| source.read(wanted, into))?;
    let arrays = source.arrays.iter().count();
    Ok(Copied { file: name, checkpoint: number, size, data_bytes: report.bytes, arrays })
}
