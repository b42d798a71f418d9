//! `sheaf import`: an ordinary file, as a checkpoint.
//!
//! A checkpoint is one call, so all the file's data must be in one buffer. That buffer is made of
//! mappings, whose pages are let go of as the call proceeds. Holes are neither read nor stored.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Whence, lseek};
use sheaf::{CallArguments, Piece};
use sheaf_core::folder::Stamp;
use sheaf_core::{Checkpoint, FileName};
use sheaf_fs::{Signpost, stamp_of};
use sheaf_local::options::LocationOption;

use crate::array_list;
use crate::export::Copied;
use crate::output::Output;
use crate::show;
use crate::sys::{self, Mapping};

/// Half of the mappings that Linux allows a process by default.
const MAX_MAPPINGS: usize = 1 << 15;
const RELEASE_EVERY: Duration = Duration::from_millis(20);

/// Save an ordinary file as a checkpoint
///
/// The checkpoint has exactly that file's bytes: its holes read as zeros and take no space, and
/// nothing is inherited.
///
/// If there is an IN.sheaf.json, the checkpoint has the named arrays that it lists.
///
/// In a folder, importing DIR/FILE as FILE adopts it: flat saves may replace it from then on.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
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
    #[command(flatten)]
    location: LocationOption,
    #[command(flatten)]
    output: Output,
}

impl Args {
    pub fn run(self) -> Result<()> {
        self.check_order()?;
        let input = &*self.input;
        let name = FileName::new(self.file.to_str().context("a file's name must be UTF-8")?)?;
        // This comes before the file is opened, so that any change from then on shows.
        let stamps = [stamp_of(input), input.canonicalize().and_then(|real| stamp_of(&real))];
        sys::fail_on_lost_pages();
        let image =
            Image::open(input).with_context(|| format!("cannot read {}", input.display()))?;
        let arrays = array_list::arrays_of(input, image.size)?;
        // A flat save may have replaced both meanwhile, and the list would be that of other bytes.
        let is_same = stamp_among(stamps.iter().flatten().copied(), input).is_some();
        ensure!(is_same, "{} has changed while it was read", input.display());
        let client = self.location.connect()?;
        let name = client.stored_name(&name)?;
        let checkpoint = Checkpoint(match self.checkpoint {
            Some(number) => number,
            None => client.file(&name)?.highest_number().0.saturating_add(1),
        });
        // Only the very file that is imported may be replaced, since then none of its bytes are lost.
        let target = client.site.path.join(name.as_str());
        let adopts = stamp_among(stamps.into_iter().flatten(), &target);
        let mut job = client.join_alone(|options| options.adopts = adopts)?;
        let spinner = show::spinner("Importing");
        let (file, number) = (name.as_str(), checkpoint);
        let arguments = match &arrays {
            Some(arrays) => CallArguments::ReplaceArrays { file, number, arrays },
            None => CallArguments::Save { file, number, size: image.size, inherit: false },
        };
        let check = image.check_of_version(input);
        let report = image.lend(|data| job.save_checked(arguments, &image.pieces, data, check));
        job.leave()?;
        drop(spinner);
        let copied =
            Copied { file: &name, checkpoint, size: image.size, data_bytes: report?.bytes };
        self.output.print(&copied, format_args!("Imported {} as {copied}.", input.display()))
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
}

/// The one of the `stamps` that is of `target`, which may be a symbolic link.
fn stamp_among(mut stamps: impl Iterator<Item = Stamp>, target: &Path) -> Option<Stamp> {
    let target = stamp_of(target).ok()?;
    stamps.find(|stamp| stamp.is_same_version(target))
}

/// The data of a file, back to back.
struct Image {
    file: Arc<File>,
    modified: SystemTime,
    size: u64,
    pieces: Vec<Piece>,
    data: Mapping,
}

impl Image {
    fn open(path: &Path) -> Result<Self> {
        ensure!(path.metadata()?.is_file(), "it is not an ordinary file");
        ensure!(!Signpost::is_any_at(path), "it only says where a stored file is, and has no data");
        let file = File::open(path)?;
        let (size, modified) = version_of(&file)?;
        let pieces = find_data(&file, size)?;
        let data = if pieces.len() <= MAX_MAPPINGS {
            Mapping::join(&file, &pieces)?
        } else {
            let (packed, length) = pack(&file, &pieces).context("cannot make a temporary copy")?;
            Mapping::join(&packed, &[Piece { offset: 0, length }])?
        };
        Ok(Self { file: file.into(), modified, size, pieces, data })
    }

    /// A function that fails once the file, whose name is `path`, has been written to.
    fn check_of_version(&self, path: &Path) -> impl Fn() -> Result<(), String> + use<> {
        let (file, first) = (self.file.clone(), (self.size, self.modified));
        let path = path.display().to_string();
        move || match version_of(&file) {
            Ok(version) if version == first => Ok(()),
            Ok(_) => Err(format!("{path} has changed while it was read")),
            Err(why) => Err(format!("cannot read {path}: {why}")),
        }
    }

    /// Calls `borrow` with the data, and meanwhile keeps giving back the pages that have been
    /// touched.
    fn lend<T>(&self, borrow: impl FnOnce(&[u8]) -> T) -> T {
        thread::scope(|scope| {
            let (_lent, returned) = mpsc::channel::<()>();
            scope.spawn(move || {
                while returned.recv_timeout(RELEASE_EVERY) == Err(RecvTimeoutError::Timeout) {
                    self.data.release_pages();
                }
            });
            borrow(self.data.bytes())
        })
    }
}

/// The length of a file, and when it was last written to.
fn version_of(file: &File) -> io::Result<(u64, SystemTime)> {
    let found = file.metadata()?;
    Ok((found.len(), found.modified()?))
}

/// The parts of a file that are not holes, each widened to whole pages.
fn find_data(file: &File, size: u64) -> io::Result<Vec<Piece>> {
    let (page, mut pieces, mut end) = (sys::page_size(), Vec::new(), 0);
    while end < size {
        let data = match lseek(file, end.cast_signed(), Whence::SeekData) {
            Err(nix::Error::ENXIO) => break,
            found => found?,
        };
        let hole = lseek(file, data, Whence::SeekHole)?.cast_unsigned();
        let offset = size.min(data.cast_unsigned() / page * page);
        end = size.min(hole.next_multiple_of(page));
        pieces.push(Piece { offset, length: end - offset });
    }
    Ok(pieces)
}

/// Copies pieces that are too many to map, one after the other, into a file without a name.
fn pack(mut file: &File, pieces: &[Piece]) -> io::Result<(File, u64)> {
    let mut packed = tempfile::tempfile()?;
    for piece in pieces {
        file.seek(SeekFrom::Start(piece.offset))?;
        if io::copy(&mut file.take(piece.length), &mut packed)? < piece.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = packed.stream_position()?;
    Ok((packed, length))
}
