//! `sheaf export`: one checkpoint, as an ordinary file.
//!
//! The first rank makes a draft, and every rank writes and syncs its share of that. Only the ranges that hold
//! data are read or written. The draft gets its name when it is complete.

use std::ffi::OsString;
use std::fmt;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::{ByteRange, Checkpoint, FileName};
use sheaf_fs::{CROWD, CheckedFile};
use sheaf_netcdf::{Export, MAGIC_BYTES, is_netcdf};

use crate::export_target::refuse_stored_name;
use crate::files::file_name;
use crate::format::{Format, Without};
use crate::replacement::Replacement;
use crate::shared::{Crew, Named, Part, Region, SharedOptions, Source, scan};
use crate::show::Size;
use crate::undertaker::Undertaker;
use crate::{array_list, export_signals};

/// Write a checkpoint as a netCDF file, or as an ordinary one
///
/// In the format netcdf, named arrays become the variables of a CDF-5 file.
///
/// In the format raw, the file has the checkpoint's bytes, and is sparse where that is. If it has named
/// arrays, their list is written to OUT.sheaf.json. Keep the two files together.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf export ocean ocean.nc
  sheaf export ocean ocean-40.bin --checkpoint 40
  srun -N 16 sheaf export ocean ocean.nc")]
pub struct Args {
    /// The file in the folder or the cluster
    #[arg(value_parser = file_name)]
    file: FileName,
    /// The file to write or replace
    out: PathBuf,
    /// Which checkpoint [default: the newest]
    #[arg(long, value_name = "N")]
    checkpoint: Option<u64>,
    /// What to write [default: netcdf if OUT ends in .nc, and otherwise raw]
    #[arg(long)]
    format: Option<Format>,
    /// With netCDF, make this dimension the unlimited one
    #[arg(long, value_name = "DIMENSION")]
    unlimited: Option<String>,
    #[command(flatten)]
    without: Without,
    #[command(flatten)]
    shared: SharedOptions,
}

/// What an export, an import or a copy did.
#[derive(Serialize)]
pub struct Copied<'a> {
    pub file: &'a FileName,
    pub checkpoint: Checkpoint,
    pub size: u64,
    pub data_bytes: u64,
    pub arrays: usize,
}

impl fmt::Display for Copied<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, checkpoint, size, data_bytes, .. } = *self;
        let (size, data) = (Size(size), Size(data_bytes));
        write!(formatter, "checkpoint {checkpoint} of {file} ({size}, of which {data} is data)")
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        export_signals::watch()?;
        let client = self.shared.location.connect()?;
        let named = Named::new(self.file.clone(), self.checkpoint);
        let out = std::path::absolute(&self.out)?;
        self.shared.read([(&client, &named)], Some(&out), |crew, [source]| {
            let exported = self.export(crew, source, &client.site.path);
            let copied =
                exported.with_context(|| format!("cannot export to {}", self.out.display()))?;
            let text = format_args!("Exported {copied} to {}.", self.out.display());
            crew.print(&self.shared.output, &copied, text)
        })
    }

    /// The plan of a netCDF file, unless the bytes are to stay as they are.
    fn plan(&self, source: &Source) -> Result<Option<Export>> {
        let is_nc = self.out.extension().is_some_and(|it| it.eq_ignore_ascii_case("nc"));
        let wants_netcdf = self.format.map_or(is_nc, |format| format == Format::Netcdf);
        if wants_netcdf && source.arrays != Contents::default() {
            return Export::new(&source.arrays, self.unlimited.as_deref(), self.without.left_out())
                .map(Some);
        }
        self.without.refuse(self.unlimited.as_ref().map(|_| "--unlimited"))?;
        if wants_netcdf {
            // A file that a model has written through MPI-IO is netCDF's already.
            let mut start = vec![0; source.kept.size.min(MAGIC_BYTES as u64) as usize];
            source.read(&Extents::from_iter([ByteRange::at(0, start.len() as u64)]), &mut start)?;
            ensure!(
                is_netcdf(&start),
                "{source} has no named arrays, and its bytes are no netCDF file. To write them as \
                 they are, add --format raw"
            );
        }
        Ok(None)
    }

    fn export<'a>(&self, crew: &mut Crew, source: &'a Source, store: &Path) -> Result<Copied<'a>> {
        let plan = self.plan(source)?;
        let whole = [ByteRange::new(0, source.kept.size)];
        let (size, ranges) =
            plan.as_ref().map_or((whole[0].end, &whole[..]), |it| (it.size, &it.sources));
        let is_alone = crew.size() == 1;
        let draft = crew.on_first("Exporting", || {
            refuse_stored_name(&self.out, store)?;
            let draft = Replacement::of(&self.out)?;
            let out = match is_alone {
                true => CheckedFile::new(draft.file())?,
                false => open_draft(draft.draft_path())?,
            };
            let too_large = || format!("its file system cannot have a file of {}", Size(size));
            out.set_length(size).with_context(too_large)?;
            plan.iter().try_for_each(|plan| out.write_at(0, &plan.header))?;
            Ok((Undertaker::of(draft.draft_path()), draft, out))
        })?;
        let path = crew
            .lead("Exporting", || Ok(draft.as_ref().map(|it| OsString::from(it.1.draft_path()))))?;
        let (_undertaker, draft, mut out) = match draft {
            Some((undertaker, draft, out)) => (Some(undertaker), Some(draft), out),
            None => (None, None, open_draft(path.unwrap_or_default().as_ref())?),
        };
        if !is_alone || crew.threads() >= CROWD {
            out.expect_crowd();
        }

        let regions = Vec::from_iter(
            ranges.iter().map(|it| Region { length: it.len(), offsets: [it.start] }),
        );
        let write = |offset, bytes: &[u8]| out.write_at(offset, bytes);
        let visit = |Part { region, range }, [bytes]: [&mut [u8]; 1]| {
            Ok(match &plan {
                Some(plan) => plan.place(region, range.start, bytes, write),
                None => write(range.start, bytes),
            }?)
        };
        let mut data_bytes = [scan(crew, "Exporting", [source], &regions, visit)?.into()];
        crew.work("Syncing", move |_| Ok(out.sync()?))?;
        crew.add_up(&mut data_bytes)?;
        let (listed, arrays) = match &plan {
            Some(plan) => (Contents::default(), plan.sources.len()),
            None => (source.arrays.clone(), source.arrays.iter().count()),
        };
        crew.on_first("Syncing", || {
            draft.map_or(Ok(()), |draft| array_list::publish(draft, &listed))
        })?;
        let (checkpoint, data_bytes) = (source.kept.number, data_bytes[0] as u64);
        Ok(Copied { file: &source.file, checkpoint, size, data_bytes, arrays })
    }
}

/// Opens the draft that the first rank has made, for one of several writers.
///
/// Their shares may meet within a page. If the descriptor could read, NFS's client would fetch that page and
/// write all of it back, over the neighbour's bytes.
fn open_draft(path: &Path) -> Result<CheckedFile> {
    let open =
        |reads| File::options().read(reads).write(true).custom_flags(libc::O_NOFOLLOW).open(path);
    let opened = open(false).and_then(|file| {
        let reads = CheckedFile::reads_back(&file)? || CheckedFile::is_in_memory(&file);
        if reads { open(true) } else { Ok(file) }
    });
    let unseen = || {
        format!("cannot open {}, which must be in a folder that all ranks share", path.display())
    };
    Ok(CheckedFile::new(&opened.with_context(unseen)?)?)
}
