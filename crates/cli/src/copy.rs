//! `sheaf copy`: one checkpoint, to another store. It is a save there, which reads its bytes as it goes.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result};
use sheaf::{CallArguments, Location};
use sheaf_core::expiry::Pin;
use sheaf_core::{ByteRange, FileName};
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
        self.shared.crew.run(pinning_all(target.site.location()), subject, None, |crew| {
            Source::with(crew, [(&client, &named)], |crew, [source]| {
                let copied = copy(crew, source, &target).with_context(cannot_copy)?;
                let text =
                    format_args!("Copied {copied} to {}, where it is pinned.", self.to.display());
                crew.print(&self.shared.output, &copied, text)
            })
        })
    }
}

/// The commit itself pins the copy, so that it never lies there without a pin.
fn pinning_all(location: Location) -> Location {
    let every = Some(NonZero::<u64>::MIN);
    match location {
        Location::Cluster(path, keep, _) => Location::Cluster(path, keep, every),
        folder => folder.with_options(|options| options.keep_every = every),
    }
}

fn copy<'a>(crew: &mut Crew, source: &'a Source, target: &CommandClient) -> Result<Copied<'a>> {
    let (file, number, size) = (source.file.as_str(), source.kept.number, source.kept.size);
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
    // Nobody may go back past an archived checkpoint.
    crew.on_first("Pinning", || {
        let name = target.stored_name(&source.file)?;
        let pinned =
            target.runtime.block_on(target.store.set_pin(&name, number, Some(Pin::ByHand)));
        // An expiry here must not pass for that of the source.
        pinned.map_err(|why| anyhow::anyhow!("it is there, but `sheaf pin` has failed: {why}"))
    })?;
    let arrays = source.arrays.iter().count();
    Ok(Copied { file: &source.file, checkpoint: number, size, data_bytes: report.bytes, arrays })
}
