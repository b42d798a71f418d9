//! Writing `sheaf:NAME` where that is a flat file in a store.
//!
//! The file's draft is hidden in the store's own directory, and is written like the draft of an
//! ordinary path. Three things differ: the store says which version is the newest, inherited
//! bytes are verified against their checksums, and the close computes new checksums and commits
//! as a save does.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use sheaf::drafts::{CheckedImage, FileName, FlatAttempt, FlatSave, Session};
use sheaf_core::codec::{decode, encode};
use sheaf_core::folder::OPEN_DIR;
use sheaf_core::image::{Root, Segment};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, SheafError};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::data::DataFile;
use super::file_system::is_coherent;
use super::hidden::{HiddenDir, is_missing};
use super::location::FileLocation;
use super::{is_being_written, share_of};
use crate::error::{Class, Result};
use crate::file::Mode;
use crate::mapped::MappedBuffer;
use crate::mpi::Comm;

/// The most bytes of the file that one entry of the index covers.
const WINDOW: u64 = 1 << 20;
/// The most entries in one segment.
const WINDOWS_A_SEGMENT: usize = 1024;
/// The file is divided among the ranks for checksums in multiples of this, so that a small file has
/// only one segment.
const LEAST_SHARE: u64 = 8 << 20;

/// A flat file in the process's store.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Flat(FileName);

fn session() -> &'static Session {
    crate::session().expect("a flat file has been found through it")
}

fn store() -> &'static Path {
    session().folder().expect("a flat file is in a folder")
}

/// Wraps an error of the store, so that it can pass through code that returns I/O errors.
fn wrapped(error: SheafError) -> io::Error {
    io::Error::other(error)
}

/// A number that identifies a checkpoint, as an inode does an ordinary file. Zero for no
/// checkpoint.
pub fn version_of(checkpoint: Option<&KeptCheckpoint>) -> u64 {
    checkpoint.map_or(0, |kept| xxh3_64(&encode(&kept.attempt)).max(1))
}

/// The location of `name`, if it is a flat file that is to be written, or that this job is writing.
pub fn flat_location(comm: Comm, name: &FileName, mode: Mode) -> Result<Option<FileLocation>> {
    let session = comm.agree(crate::session())?;
    let Some(store) = session.folder() else { return Ok(None) };
    let target = store.join(OPEN_DIR).join(format!("{:032x}", xxh3_128(name.as_str().as_bytes())));
    let location =
        FileLocation { given: name.as_str().into(), target, flat: Some(Flat(name.clone())) };
    let is_hidden = comm.lead(|| {
        let Some(newest) = session.wait(session.store().flat_newest(name))? else {
            return Ok(0);
        };
        newest.inspect(|newest| Flat(name.clone()).warn_if_changed(newest));
        if mode.writes {
            session.wait(session.store().check_flat_target(name))?;
        }
        refuse_links(store, &location)?;
        // Where caches may be stale, writes are collected as segments, and copied at the close.
        Ok(u8::from(is_coherent(store) && (mode.writes || is_being_written(&location))))
    })?;
    Ok((is_hidden > 0).then_some(location))
}

/// Anybody who may write to the store could plant a link that leads this layer out of it.
fn refuse_links(store: &Path, location: &FileLocation) -> Result<()> {
    let hidden = HiddenDir::of(location);
    let mut own_dirs = hidden.path().ancestors().take_while(|dir| *dir != store);
    let Some(link) = own_dirs.find(|dir| dir.is_symlink()) else { return Ok(()) };
    Err(Class::IO.because(format!(
        "cannot open {location}: {} is a symbolic link, which Sheaf does not follow. Remove it",
        link.display()
    )))
}

impl Flat {
    pub fn newest_version(&self) -> io::Result<u64> {
        let newest = session().wait(session().store().flat_newest(&self.0)).map_err(wrapped)?;
        Ok(version_of(newest.flatten().as_ref()))
    }

    /// Warns if another program has replaced the visible file or changed its length. Checksums
    /// catch a change to the bytes within the file, but would not catch these.
    fn warn_if_changed(&self, newest: &KeptCheckpoint) {
        let shown = store().join(self.0.as_str());
        let image = store().join(FlatAttempt::image_path(newest));
        let (Ok(found), Ok(image)) = (fs::symlink_metadata(&shown), fs::symlink_metadata(image))
        else {
            return;
        };
        let is_newer = (found.mtime(), found.mtime_nsec()) >= (image.mtime(), image.mtime_nsec());
        if is_newer
            && (found.ino(), found.len()) != (image.ino(), newest.size)
            && self.newest_version().ok() == Some(version_of(Some(newest)))
        {
            let (shown, name) = (shown.display(), &self.0);
            let why = format!(
                "another program has changed or replaced {shown}, and sheaf:{name} still gives the \
                 checkpoint that was saved before. Use sheaf import to take the new file"
            );
            Class::IO.because(why).print();
        }
    }

    /// Begins an attempt to write the file. Its base is the newest checkpoint, from which the
    /// draft inherits.
    pub fn begin(&self) -> io::Result<HeldAttempt> {
        let attempt = session().wait(session().store().begin_flat(&self.0)).map_err(wrapped)?;
        let held = HeldAttempt(Some(attempt.into()));
        let open_dir = store().join(OPEN_DIR);
        match super::hidden::make_dir_like(&open_dir, &fs::metadata(store())?) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => Ok(held),
        }
    }
}

/// An attempt that is ended when it is dropped.
pub struct HeldAttempt(Option<Box<FlatAttempt>>);

impl std::ops::Deref for HeldAttempt {
    type Target = FlatAttempt;

    fn deref(&self) -> &FlatAttempt {
        self.0.as_ref().expect("it is taken only when it is dropped")
    }
}

impl Drop for HeldAttempt {
    fn drop(&mut self) {
        // A second panic would abort the program.
        if let Some(attempt) = self.0.take().filter(|_| !std::thread::panicking()) {
            session().wait(attempt.end());
        }
    }
}

impl HeldAttempt {
    /// Begins the save of the finished `draft` that is at `path`, unless that name has been revoked.
    pub fn begin_save(&self, path: &Path, draft: &DataFile) -> io::Result<FlatSave> {
        draft.file.sync_all()?;
        let within = path.strip_prefix(store()).ok().and_then(Path::to_str);
        let within = within.expect("Sheaf has named the draft, in the store");
        match session().wait(FlatAttempt::begin_save(self, within, draft.size()?)) {
            Err(_) if is_missing(path) => Err(ErrorKind::NotFound.into()),
            begun => begun.map_err(wrapped),
        }
    }

    pub fn commit(
        &self,
        IndexedSave { save, segments }: IndexedSave,
        declared: u64,
    ) -> io::Result<()> {
        session().wait(FlatAttempt::commit(self, save, declared, segments)).map_err(wrapped)
    }
}

type Segments = Vec<Arc<Segment>>;

/// A save whose image has its checksums. Only rank zero has the segments.
pub struct IndexedSave {
    save: FlatSave,
    segments: Segments,
}

/// Has rank zero `begin` the save, and every rank take the checksums of a share of the finished
/// `draft`.
pub fn take_checksums(
    comm: Comm,
    location: &FileLocation,
    begin: impl FnOnce(&DataFile) -> Result<FlatSave>,
    draft: &mut DataFile,
) -> Result<IndexedSave> {
    let save = comm.lead_with_bytes(|| Ok(encode(&begin(draft)?)))?;
    let save: FlatSave = decode(&save).expect("rank zero encoded it");
    let share = share_of(save.size.div_ceil(LEAST_SHARE), comm);
    let range = share.start * LEAST_SHARE..save.size.min(share.end * LEAST_SHARE);
    let own =
        comm.agree(index(&save, comm.rank, draft, range).map_err(location.cannot("index")))?;
    let decoded = |message: Vec<u8>| decode::<Segments>(&message).expect("a rank encoded it");
    let segments = comm.gather_bytes(&encode(&own), false).into_iter().flat_map(decoded).collect();
    Ok(IndexedSave { save, segments })
}

fn index(
    save: &FlatSave,
    rank: u32,
    draft: &mut DataFile,
    mut range: Range<u64>,
) -> io::Result<Segments> {
    let (store, mut window) = (session().store(), MappedBuffer::default());
    let (mut segments, mut entries) = (Vec::new(), Vec::new());
    let mut finish = |entries: Vec<_>| {
        let stored = store.flat_segment(save, (rank, segments.len() as u32), &entries);
        session().wait(stored).map(|segment| segments.push(segment)).map_err(wrapped)
    };
    while let Some(data) = draft.next_data(range.clone()) {
        range.start = data.end;
        for offset in data.clone().step_by(WINDOW as usize) {
            window.resize(WINDOW.min(data.end - offset) as usize);
            if draft.read(offset, &mut window)? < window.len() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            entries.push(store.flat_entry(save.attempt, offset, &window));
            if entries.len() == WINDOWS_A_SEGMENT {
                finish(std::mem::take(&mut entries))?;
            }
        }
    }
    if !entries.is_empty() {
        finish(entries)?;
    }
    Ok(segments)
}

/// The checkpoint that a draft inherits from. Its manifest is read only if that is needed.
pub struct PreviousCheckpoint {
    root: Root,
    image: Option<CheckedImage>,
}

impl PreviousCheckpoint {
    pub fn new(encoded: &[u8]) -> io::Result<Self> {
        Ok(Self { root: decode(encoded).map_err(|_| ErrorKind::NotFound)?, image: None })
    }

    fn image(&mut self) -> io::Result<&CheckedImage> {
        let image = match self.image.take() {
            Some(image) => image,
            None => session().wait(session().store().checked_image(&self.root)).map_err(wrapped)?,
        };
        Ok(self.image.insert(image))
    }

    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        session().wait(self.image()?.read(offset, into)).map_err(wrapped)
    }

    pub fn next_data(&mut self, range: Range<u64>) -> io::Result<Option<Range<u64>>> {
        let found = session().wait(self.image()?.next_data(ByteRange::new(range.start, range.end)));
        Ok(found.map_err(wrapped)?.map(|data| data.start..data.end))
    }
}
