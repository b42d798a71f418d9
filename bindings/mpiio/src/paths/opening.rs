//! Opening a file on all the ranks of a communicator, so that all have the very same one.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use bytemuck::{Pod, Zeroable};

use sheaf_core::timeouts;

use super::bytes::Bytes;
use super::data::DataFile;
use super::draft::{Base, Membership, Slot};
use super::flat::OldCheckpoint;
use super::hidden::{HiddenDir, is_missing};
use super::inherited::Inherited;
use super::location::Location;
use super::old::Old;
use super::state::State;
use super::{Pause, if_present, is_absence, job};
use crate::error::{Class, Result};
use crate::exchange::WINDOW;
use crate::file::Mode;
use crate::mpi::Comm;

/// Some file systems report far more, which would leave a file to too few writers.
const LARGEST_STRIPE: u64 = 16 << 20;

/// What rank zero has found, and tells the others.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
pub struct Version {
    /// Of the file at the path, or zero.
    pub inode: u64,
    /// The job's draft of it, or zero.
    pub draft: u64,
    /// How many bytes of the file that draft began with.
    pub inherited: u64,
}

/// One rank's part in an open.
pub struct Opened {
    pub version: Version,
    pub bytes: Bytes,
    /// On rank zero of an open for writing.
    pub writer: Option<Writer>,
}

pub struct Writer {
    pub membership: Membership,
    pub state: State,
    pub base: Base,
    /// The number for that.
    pub inode: u64,
}

impl Opened {
    pub fn new(comm: Comm, location: &Location, mode: Mode) -> Result<Self> {
        let (mut writer, mut pause) = (None, Pause::default());
        loop {
            let version = comm.lead(|| match &writer {
                Some((version, _)) => Ok(*version),
                None if mode.writes => Ok(writer.insert(begin(comm, location, mode)?).0),
                None => find(location).map_err(location.failure("open")),
            })?;
            let bytes = match open_bytes(location, version, mode.writes) {
                // The file has just been replaced, or this node's cache is stale.
                Err(error) if is_absence(&error) && pause.total < timeouts::PATH_CACHE_STALE => {
                    Ok(None)
                }
                Err(error) if is_absence(&error) => Err(Class::IO.because(format!(
                    "cannot open {location}: rank {} does not see the file that rank 0 does; \
                     the folders in SHEAF_PATHS must be shared by all nodes",
                    comm.rank
                ))),
                opened => opened.map(Some).map_err(location.failure("open")),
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
            let is_outdated = |(version, writer): &mut (Version, Writer)| {
                agreed.is_err()
                    || writer.membership.is_revoked()
                    || writer.membership.is_ending()
                    || location.inode().ok() != Some(version.inode)
            };
            writer.take_if(is_outdated).inspect(|(_, writer)| writer.membership.withdraw());
            agreed?;
            pause.wait();
        }
    }

    /// The boundaries on which to divide the file among writers. They only affect speed.
    pub fn stripe(&self) -> u64 {
        let reported = self.bytes.data.file.metadata().map_or(0, |found| found.blksize());
        reported.clamp(WINDOW, LARGEST_STRIPE).next_multiple_of(WINDOW)
    }
}

/// Has rank zero, which has the `writer`, enter the draft. Says whether the draft was still open.
fn enter(comm: Comm, location: &Location, writer: Option<&Writer>) -> Result<bool> {
    let enter = || if_present(writer.map_or(Ok(()), |writer| writer.membership.enter()));
    let entered = comm.lead(|| Ok(u8::from(enter().map_err(location.failure("open"))?.is_some())));
    Ok(entered? > 0)
}

/// What a reader gets: the job's draft if it has one, and otherwise the file.
pub fn find(location: &Location) -> io::Result<Version> {
    loop {
        let inode = location.inode()?;
        match Slot::find(location, inode)?.label {
            Some(it) => return Ok(Version { inode, draft: it.id, inherited: it.inherited }),
            // A draft has become the file between the two looks.
            None if location.inode()? != inode => {}
            // A checkpoint in a store is not read through here.
            None if inode == 0 || location.flat.is_some() => return Err(ErrorKind::NotFound.into()),
            None => return Ok(Version { inode, ..Version::default() }),
        }
    }
}

/// Joins the job's draft, or makes it. If that is being committed, this waits for the new file.
fn begin(comm: Comm, location: &Location, mode: Mode) -> Result<(Version, Writer)> {
    let mut pause = Pause::default();
    let (version, writer) = loop {
        match try_begin(location, mode).map_err(location.failure("open"))? {
            Some(begun) => break begun,
            None => pause.wait(),
        }
    };
    // Where each rank has a file of its own, a few of them are enough to look.
    let dir = &writer.membership.dir;
    if (comm.size > 1 || job::is_one_of_few()) && dir.is_first_visit() {
        dir.remove_dead_neighbours(version.draft, timeouts::PATH_DRAFT_SILENCE);
    }
    Ok((version, writer))
}

fn try_begin(location: &Location, mode: Mode) -> io::Result<Option<(Version, Writer)>> {
    let (base, inode, length) = Base::hold(location)?;
    let slot = Slot::find(location, inode)?;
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
        let state = State::open(&membership.dir.state(membership.label.id), true);
        let state = state.inspect_err(|_| membership.withdraw())?;
        Ok(Writer { membership, state, base, inode })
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
    Ok(Some((Version { inode, draft: label.id, inherited: label.inherited }, writer)))
}

fn open_bytes(location: &Location, version: Version, writes: bool) -> io::Result<Bytes> {
    let Version { inode, draft, inherited } = version;
    let open_old = || {
        let old = DataFile::open(&location.target, false)?;
        if old.file.metadata()?.ino() == inode {
            Ok(old)
        } else {
            Err(io::Error::from(ErrorKind::NotFound))
        }
    };
    if draft == 0 {
        return Ok(Bytes { data: open_old()?, inherited: None, draft: None });
    }
    let dir = HiddenDir::of(location);
    let data = DataFile::open_shared(&dir.data(draft), writes)?;
    let inherit = || {
        let state = State::open(&dir.state(draft), writes)?;
        let old = match location.flat {
            Some(_) => Old::Checkpoint(OldCheckpoint::new(&fs::read(dir.base(draft))?)?.into()),
            None => Old::File(open_old()?),
        };
        io::Result::Ok(Inherited::new(old, inherited, state, dir.draft(draft)))
    };
    let inherited = (inherited > 0).then(inherit).transpose()?;
    Ok(Bytes { data, inherited, draft: Some((dir, draft)) })
}
