//! `sheaf import`: an ordinary file, as a checkpoint. Holes are neither read nor stored.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use nix::unistd::{Whence, lseek};
use sheaf::{CallArguments, Order};
use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::folder::Stamp;
use sheaf_core::{ByteRange, Checkpoint, FileName};
use sheaf_fs::{Signpost, stamp_of};
use sheaf_netcdf::{Import, MAGIC_BYTES, is_netcdf};

use crate::export::Copied;
use crate::format::{Format, Without};
use crate::shared::{Feed, PieceList, SharedOptions, Subject};
use crate::{array_list, show};

/// Save a netCDF file, or an ordinary one, as a checkpoint
///
/// In the format netcdf, the file's variables become named arrays. It may be in any classic format, or
/// in netCDF-4 if the netCDF library is installed.
///
/// In the format raw, the checkpoint has exactly that file's bytes: its holes read as zeros and take no
/// space, and nothing is inherited. If there is an IN.sheaf.json, the checkpoint has the named arrays
/// that it lists. In a folder, importing DIR/FILE as FILE adopts it: flat saves may replace it from then on.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf import restart.nc ocean --format netcdf --order fortran
  sheaf import ocean.bin ocean
  sheaf import ocean-40.bin ocean --checkpoint 40")]
pub struct Args {
    /// The file to read, which must not change meanwhile
    #[arg(value_name = "IN")]
    input: PathBuf,
    /// The file in the folder or the cluster
    file: PathBuf,
    /// The number to give it [default: one more than the newest]
    #[arg(long, value_name = "N")]
    checkpoint: Option<u64>,
    /// How to take the file [default: raw, which is what a model that uses MPI-IO reads]
    #[arg(long)]
    format: Option<Format>,
    /// With netCDF, the language whose axes the arrays get [default: as they were exported, or else c]
    #[arg(long, ignore_case = true)]
    order: Option<Language>,
    #[command(flatten)]
    without: Without,
    #[command(flatten)]
    shared: SharedOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    /// As ncdump shows them, which is also how Python has them
    C,
    /// Reversed, as netCDF-Fortran gives them
    #[value(alias = "f")]
    Fortran,
}

impl Args {
    pub fn run(self) -> Result<()> {
        self.check_order()?;
        let input = &*self.input;
        let name = FileName::new(self.file.to_str().context("a file's name must be UTF-8")?)?;
        // This comes before the file is opened, so that any change from then on shows.
        let stamps = [stamp_of(input), input.canonicalize().and_then(|real| stamp_of(&real))];
        let opened = self.open().and_then(|opened| {
            // A flat save may have replaced both meanwhile, and the list would be that of other bytes.
            let is_same = stamp_among(stamps.iter().flatten().copied(), input).is_some();
            ensure!(is_same, "{} has changed while it was read", input.display());
            Ok(opened)
        });
        let client = self.shared.location.connect()?;
        let name = client.stored_name(&name)?;
        // Only the very file that is imported may be replaced, and only if none of its bytes are lost.
        let target = client.site.path.join(name.as_str());
        let adopts =
            stamp_among(stamps.into_iter().flatten(), &target).filter(|_| !self.converts());
        let location = client.site.location().with_options(|options| options.adopts = adopts);
        let subject = Subject::of([&client]).and_file(input)?;
        self.shared.crew.run(location, subject, None, |crew| {
            let opened = opened?;
            let (number, version) = crew.lead("Importing", || {
                let next = || client.file(&name).map(|it| it.highest_number().0.saturating_add(1));
                Ok((Checkpoint(self.checkpoint.map_or_else(next, Ok)?), opened.version))
            })?;
            ensure!(
                version == opened.version,
                "{} is not the file that rank 0 has",
                input.display()
            );
            let (file, size) = (name.as_str(), opened.size());
            let arguments = match &opened.arrays {
                Some(arrays) => CallArguments::ReplaceArrays { file, number, arrays },
                None => CallArguments::Save { file, number, size, inherit: false },
            };
            let share = crew.share(size);
            let pieces = crew.work("Importing", |_| opened.find_data(share))?;
            let read = |wanted: &Extents, into: &mut [u8]| opened.read(input, share, wanted, into);
            let data_bytes = Feed::save(crew, "Importing", arguments, pieces, read)?.bytes;
            if crew.is_first() {
                crate::files::point_signpost(&client, &name)?;
            }
            if crew.is_first() && self.format.is_none() && opened.is_netcdf() {
                show::remark(
                    "that netCDF file was imported as bytes. For named arrays, add --format netcdf",
                );
            }
            let arrays = opened.arrays.iter().flat_map(Contents::iter).count();
            let copied = Copied { file: &name, checkpoint: number, size, data_bytes, arrays };
            crew.print(
                &self.shared.output,
                &copied,
                format_args!("Imported {} as {copied}.", input.display()),
            )
        })
    }

    fn converts(&self) -> bool {
        self.format == Some(Format::Netcdf)
    }

    /// The arguments are never taken the other way round: a mistyped input would look just the same.
    fn check_order(&self) -> Result<()> {
        ensure!(
            self.input.exists() || !self.file.is_file(),
            "cannot read {}: there is no such file. The file to read comes first: sheaf import IN FILE",
            self.input.display()
        );
        Ok(())
    }

    fn open(&self) -> Result<Input> {
        let path = &*self.input;
        let cannot_read = || format!("cannot read {}", path.display());
        let mut input = Input::open(path).with_context(cannot_read)?;
        if !self.converts() {
            self.without.refuse(self.order.map(|_| "--order"))?;
            input.arrays = array_list::arrays_of(path, input.size())?;
            return Ok(input);
        }
        let order = self.order.map(|language| match language {
            Language::C => Order::C,
            Language::Fortran => Order::Fortran,
        });
        let netcdf = Import::open(input.file.try_clone()?, path, order, self.without.left_out());
        let netcdf = netcdf.with_context(|| format!("cannot import {}", path.display()))?;
        Ok(Input { arrays: Some(netcdf.contents.clone()), netcdf: Some(netcdf), ..input })
    }
}

/// The one of the `stamps` that is of `target`, which may be a symbolic link.
fn stamp_among(mut stamps: impl Iterator<Item = Stamp>, target: &Path) -> Option<Stamp> {
    let target = stamp_of(target).ok()?;
    stamps.find(|stamp| stamp.is_same_version(target))
}

/// The file that is imported.
struct Input {
    file: File,
    /// Its length, and when it was last written to.
    version: (u64, SystemTime),
    arrays: Option<Contents>,
    netcdf: Option<Import>,
}

impl Input {
    fn open(path: &Path) -> Result<Self> {
        ensure!(path.metadata()?.is_file(), "it is not an ordinary file");
        ensure!(!Signpost::is_any_at(path), "it only says where a stored file is, and has no data");
        let file = File::open(path)?;
        Ok(Self { version: version_of(&file)?, file, arrays: None, netcdf: None })
    }

    /// That of the checkpoint.
    fn size(&self) -> u64 {
        self.netcdf.as_ref().map_or(self.version.0, |netcdf| netcdf.contents.file_size())
    }

    fn is_netcdf(&self) -> bool {
        let mut start = [0; MAGIC_BYTES];
        self.file.read_exact_at(&mut start, 0).is_ok() && is_netcdf(&start)
    }

    /// The parts of the checkpoint's `range` that are not holes.
    fn find_data(&self, mut range: ByteRange) -> Result<PieceList> {
        let mut pieces = PieceList::default();
        if self.netcdf.is_some() {
            pieces.push(range);
            return Ok(pieces);
        }
        while !range.is_empty() {
            let data = match lseek(&self.file, range.start.cast_signed(), Whence::SeekData) {
                Err(nix::Error::ENXIO) => break,
                found => found?,
            };
            let hole = lseek(&self.file, data, Whence::SeekHole)?.cast_unsigned().min(range.end);
            pieces.push(ByteRange::new(data.cast_unsigned().min(hole), hole));
            range.start = hole;
        }
        // A file that has been emptied would pass for one hole.
        self.check_version()?;
        Ok(pieces)
    }

    /// Fills `into` with the `wanted` extents of the checkpoint, as the file at `path` had them when it was opened.
    /// They lie in this rank's `share`.
    fn read(&self, path: &Path, share: ByteRange, wanted: &Extents, into: &mut [u8]) -> Result<()> {
        let mut filled = 0;
        let read = wanted.iter().try_for_each(|range| {
            let place = &mut into[ByteRange::at(filled, range.len()).indices()];
            filled += range.len();
            match &self.netcdf {
                Some(netcdf) => netcdf.read(share, range.start, place),
                None => Ok(self.file.read_exact_at(place, range.start)?),
            }
        });
        self.check_version().and(read).with_context(|| format!("cannot import {}", path.display()))
    }

    fn check_version(&self) -> Result<()> {
        let now = version_of(&self.file)?;
        ensure!(now.0 >= self.version.0, "the input has shrunk while it was read");
        ensure!(now == self.version, "the input has changed while it was read");
        Ok(())
    }
}

fn version_of(file: &File) -> io::Result<(u64, SystemTime)> {
    let found = file.metadata()?;
    Ok((found.len(), found.modified()?))
}
