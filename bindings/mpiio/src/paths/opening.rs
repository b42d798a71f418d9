//! Opening a file on all the ranks of a communicator, so that all get the same version of it.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use bytemuck::{Pod, Zeroable};

use sheaf_core::timeouts;

use super::data::DataFile;
use super::draft::{Base, DraftSlot, Membership};
use super::file_bytes::FileBytes;
use super::flat::PreviousCheckpoint;
use super::hidden::{HiddenDir, is_missing};
use super::inherited::Inherited;
use super::location::FileLocation;
use super::previous::PreviousVersion;
use super::state::StateFile;
use super::{Backoff, if_present, is_absence, job};
use crate::error::{Class, Result};
use crate::exchange::WINDOW;
use crate::file::Mode;
use crate::mpi::Comm;

/// The limit on the stripe size. Some file systems report a far larger block size, with which a
/// file would be divided among too few writers.
const LARGEST_STRIPE: u64 = 16 << 20;

/// The version of the file that rank zero has found. The other ranks open the same one.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
pub struct FileVersion {
    /// The [`FileLocation::inode`] of the file, or zero if there is no file.
    pub inode: u64,
    /// The id of the job's draft of the file, or zero if there is none.
    pub draft: u64,
    /// How many bytes of the file that draft began with.
    pub inherited: u64,
}

/// One rank's part in an open.
pub struct OpenedPath {
    pub version: FileVersion,
    pub bytes: FileBytes,
    /// Set only on rank zero of an open for writing.
    pub writer: Option<DraftWriter>,
}

pub struct DraftWriter {
    pub membership: Membership,
    pub state: StateFile,
    pub base: Base,
    /// The number that identifies `base`, as [`FileLocation::inode`] gives it.
    pub inode: u64,
}

impl OpenedPath {
    pub fn new(comm: Comm, location: &FileLocation, mode: Mode) -> Result<Self> {
        let (mut writer, mut backoff) = (None, Backoff::default());
        loop {
            let version = comm.lead(|| match &writer {
                Some((version, _)) => Ok(*version),
                None if mode.writes => Ok(writer.insert(begin(comm, location, mode)?).0),
                None => find(location).map_err(location.cannot("open")),
            })?;
            let bytes = match open_bytes(location, version, mode.writes) {
                // The file has just been replaced, or this node's cache is stale.
                Err(error) if is_absence(&error) && backoff.total < timeouts::PATH_CACHE_STALE => {
                    Ok(None)
                }
                Err(error) if is_absence(&error) => Err(Class::IO.because(format!(
                    "cannot open {location}: rank {} does not see the file that rank 0 does; \
                     the folders in SHEAF_PATHS must be shared by all nodes",
                    comm.rank
                ))),
                opened => opened.map(Some).map_err(location.cannot("open")),
            };
            let agreed = match bytes {
                _ if comm.max(u64::from(!matches!(bytes, Ok(Some(_))))) > 0 => {
                    comm.agree(bytes).map(drop)
                }
                bytes => {
                    let own = writer.as_ref().map(|(_, writer)| writer);
                    let entered = if mode.writes { enter(comm, location, own) } else { Ok(true) };
                    if let (Ok(true), Ok(Some(bytes))) = (&entered, bytes) {
                        return Ok(Self {
                            version,
                            bytes,
                            writer: writer.map(|(_, writer)| writer),
                        });
                    }
                    entered.map(drop)
                }
            };
            let is_outdated = |(version, writer): &mut (FileVersion, DraftWriter)| {
                agreed.is_err()
                    || writer.membership.is_revoked()
                    || writer.membership.is_ending()
                    || location.inode().ok() != Some(version.inode)
            };
            writer.take_if(is_outdated).inspect(|(_, writer)| writer.membership.withdraw());
            agreed?;
            backoff.wait();
        }
    }

    /// The boundaries on which to divide the file among writers. They only affect speed.
    pub fn stripe(&self) -> u64 {
        let reported = self.bytes.data.file.metadata().map_or(0, |found| found.blksize());
        reported.clamp(WINDOW, LARGEST_STRIPE).next_multiple_of(WINDOW)
    }
}

/// Collective. Rank zero, which has the `writer`, calls [`Membership::enter`]. Returns false if
/// that came too late, because the draft is being committed or has been removed.
fn enter(comm: Comm, location: &FileLocation, writer: Option<&DraftWriter>) -> Result<bool> {
    let enter = || if_present(writer.map_or(Ok(()), |writer| writer.membership.enter()));
    let entered = comm.lead(|| Ok(u8::from(enter().map_err(location.cannot("open"))?.is_some())));
    Ok(entered? > 0)
}

/// What a reader gets: the job's draft if it has one, and otherwise the file.
pub fn find(location: &FileLocation) -> io::Result<FileVersion> {
    loop {
        let inode = location.inode()?;
        match DraftSlot::find(location, inode)?.label {
            Some(it) => return Ok(FileVersion { inode, draft: it.id, inherited: it.inherited }),
            // A draft was committed between reading the inode and looking for the draft. Try again.
            None if location.inode()? != inode => {}
            // With no draft, a flat file counts as not found: `crate::draft` reads its checkpoint.
            None if inode == 0 || location.flat.is_some() => return Err(ErrorKind::NotFound.into()),
            None => return Ok(FileVersion { inode, ..FileVersion::default() }),
        }
    }
}

/// Finds the job's draft, or makes one. If the draft is being committed, this waits for the new
/// file and begins from that.
fn begin(comm: Comm, location: &FileLocation, mode: Mode) -> Result<(FileVersion, DraftWriter)> {
    let mut backoff = Backoff::default();
    let (version, writer) = loop {
        match try_begin(location, mode).map_err(location.cannot("open"))? {
            Some(begun) => break begun,
            None => backoff.wait(),
        }
    };
    // Remove dead jobs' drafts from this directory, once in each process. If each rank opens a file
    // of its own, only a few ranks do so, since all would scan the same directory.
    let dir = &writer.membership.dir;
    if (comm.size > 1 || job::looks_for_dead_drafts()) && dir.is_first_visit() {
        dir.remove_dead_neighbours(version.draft, timeouts::PATH_DRAFT_SILENCE);
    }
    Ok((version, writer))
}

fn try_begin(
    location: &FileLocation,
    mode: Mode,
) -> io::Result<Option<(FileVersion, DraftWriter)>> {
    let (base, inode, length) = Base::hold(location)?;
    let slot = DraftSlot::find(location, inode)?;
    let is_current = || location.inode().map(|now| now == inode);
    match inode != 0 || slot.label.is_some() {
        true if mode.exclusive => return Err(ErrorKind::AlreadyExists.into()),
        false if !mode.create && is_current()? => return Err(ErrorKind::NotFound.into()),
        _ => {}
    }
    let is_joining = slot.label.is_some();
    let membership = match slot.label {
        Some(label) => slot.take(label),
        None => slot.create(location.dir(), &base, length),
    };
    let opened = membership.and_then(|membership| {
        let state = StateFile::open(&membership.dir.state(membership.label.id), true);
        let state = state.inspect_err(|_| membership.withdraw())?;
        Ok(DraftWriter { membership, state, base, inode })
    });
    let writer = match opened {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(None),
        Err(error) if is_absence(&error) && !is_missing(location.dir()) => return Ok(None),
        opened => opened?,
    };
    // The job's last draft may have become the file after this open had looked at the file.
    if !is_joining && let outdated @ (Ok(false) | Err(_)) = is_current() {
        writer.membership.withdraw();
        return outdated.map(|_| None);
    }
    let label = writer.membership.label;
    Ok(Some((FileVersion { inode, draft: label.id, inherited: label.inherited }, writer)))
}

fn open_bytes(
    location: &FileLocation,
    version: FileVersion,
    writes: bool,
) -> io::Result<FileBytes> {
    let FileVersion { inode, draft, inherited } = version;
    let open_old = || {
        let open = if draft == 0 { DataFile::open } else { DataFile::open_shared };
        let old = open(&location.target, false)?;
        if old.file.metadata()?.ino() == inode {
            Ok(old)
        } else {
            Err(io::Error::from(ErrorKind::NotFound))
        }
    };
    if draft == 0 {
        return Ok(FileBytes { data: open_old()?, inherited: None, draft: None });
    }
    let dir = HiddenDir::of(location);
    let data = DataFile::open_shared(&dir.data(draft), writes)?;
    let inherit = || {
        let state = StateFile::open(&dir.state(draft), writes)?;
        let old = match location.flat {
            Some(_) => PreviousVersion::Checkpoint(
                PreviousCheckpoint::new(&fs::read(dir.base(draft))?)?.into(),
            ),
            None => PreviousVersion::File(open_old()?),
        };
        io::Result::Ok(Inherited::new(old, inherited, state, dir.draft(draft)))
    };
    let inherited = (inherited > 0).then(inherit).transpose()?;
    Ok(FileBytes { data, inherited, draft: Some((dir, draft)) })
}
