//! Files at ordinary paths, under the folders that `SHEAF_PATHS` lists.
//!
//! The file itself is the only record: there is no catalog, and no copy. While a job writes it, the
//! bytes go to a *draft*, which is a [`hidden`] file beside it. Ranks write the draft at the same
//! time, each by itself ([`direct`]) or through an [`Exchange`], and the close renames it over the
//! file ([`draft`]). What was not overwritten is copied as late as possible ([`inherited`]).
//!
//! A [`flat`] file in a store is written in the same way, and committed through the catalog.
//!
//! Nothing waits in a buffer of this library's. The page cache gathers small writes, and so all the
//! handles on a draft see each other's writes as soon as they would on any other file.

mod closing;
mod data;
mod directory;
mod draft;
mod file_bytes;
mod file_system;
mod flat;
mod hidden;
mod inherited;
mod job;
mod location;
mod opening;
mod previous;
mod state;
mod sys;

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Once};
use std::time::Duration;

use sheaf::RankMemory;
use sheaf::drafts::RunId;

use self::draft::{DraftSlot, inode_at};
pub use self::flat::flat_location;
use self::hidden::HiddenDir;
pub use self::location::FileLocation;
use self::opening::OpenedPath;
use self::state::{Flag, StateFile};
use crate::contents::FileContents;
use crate::error::{Class, Error, Result};
use crate::exchange::{Exchange, direct};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::view::ViewAccess;

/// One open of a file. A method that takes a `comm` is collective, and fails on all ranks or none.
pub struct PathFile {
    location: FileLocation,
    mode: Mode,
    opened: OpenedPath,
    /// A random number that identifies this open. It is the same on all the open's ranks.
    id: u64,
    stripe: u64,
    /// Whether this rank has changed the draft.
    has_changed: bool,
    /// Whether this rank has changed the draft since it last synced.
    needs_flush: bool,
}

impl PathFile {
    pub fn open(comm: Comm, location: &FileLocation, mode: Mode) -> Result<Self> {
        let opened = OpenedPath::new(comm, location, mode)?;
        if comm.rank == 0 && comm.size > 1 && mode.writes {
            warn_unless_coherent(location);
        }
        let [id, stripe] = comm.lead(|| Ok([job::random(), opened.stripe()]))?;
        let location = location.clone();
        let mut file =
            Self { location, mode, opened, id, stripe, has_changed: false, needs_flush: false };
        if mode.truncate {
            file.resize(comm, 0, false).inspect_err(|_| file.abandon(comm))?;
        }
        Ok(file)
    }

    fn is_exchanged(&self, comm: Comm, access: &ViewAccess) -> bool {
        comm.can_exchange() && has_many_short_runs(access, self.opened.bytes.data.is_local())
    }

    /// Decides, with one reduction, how a call continues once the ranks that need no exchange have
    /// moved their bytes directly. Fails if any rank has failed. Otherwise returns `Some(result)`
    /// if any rank needs an exchange, and `None` if the call is complete.
    fn after_direct(
        &self,
        comm: Comm,
        is_exchanged: bool,
        result: io::Result<()>,
        verb: &str,
    ) -> Result<Option<io::Result<()>>> {
        match comm.max(if result.is_err() { 2 } else { is_exchanged.into() }) {
            0 => Ok(None),
            1 => Ok(Some(result)),
            _ => comm.agree(result.map_err(self.location.cannot(verb))).map(|()| None),
        }
    }

    fn flush(&mut self, comm: Comm) -> Result<()> {
        let needs_flush = std::mem::take(&mut self.needs_flush);
        let flushed = if needs_flush { self.opened.bytes.data.flush() } else { Ok(()) };
        comm.agree(flushed.map_err(self.location.cannot("sync")))
    }
}

impl FileContents for PathFile {
    fn id(&self) -> RunId {
        RunId(self.id)
    }

    fn is_ordinary(&self) -> bool {
        true
    }

    fn write(
        &mut self,
        comm: Comm,
        access: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        let memory = &*memory;
        self.has_changed |= access.length > 0;
        self.needs_flush |= access.length > 0;
        let is_exchanged = self.is_exchanged(comm, access);
        let written = if is_exchanged {
            Ok(())
        } else {
            direct::write(&mut self.opened.bytes, access, 0..access.length, memory)
        };
        let Some(written) = self.after_direct(comm, is_exchanged, written, "write")? else {
            return Ok(());
        };
        (self.has_changed, self.needs_flush) = (true, true);
        let exchanged = (access, if is_exchanged { access.length } else { 0 });
        let stored =
            Exchange::run((comm, self.stripe), &mut self.opened.bytes, exchanged, memory, true);
        comm.agree(written.and(stored).map_err(self.location.cannot("write")))
    }

    fn read(
        &mut self,
        comm: Comm,
        access: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let memory = &*memory;
        let (is_exchanged, all) = (self.is_exchanged(comm, access), 0..access.length);
        let bytes = &mut self.opened.bytes;
        let found = match is_exchanged {
            true => bytes.data.size().map(|size| access.position_of(size, all)),
            false => direct::read(bytes, access, all, memory),
        };
        let length = *found.as_ref().unwrap_or(&0);
        let Some(found) = self.after_direct(comm, is_exchanged, found.map(drop), "read")? else {
            return Ok(length);
        };
        let exchanged = (access, if is_exchanged { length } else { 0 });
        let loaded =
            Exchange::run((comm, self.stripe), &mut self.opened.bytes, exchanged, memory, false);
        comm.agree(found.and(loaded).map_err(self.location.cannot("read"))).map(|()| length)
    }

    fn size(&mut self) -> Result<u64> {
        self.opened.bytes.data.size().map_err(self.location.cannot("read"))
    }

    fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        // No rank's earlier write may land after this.
        self.flush(comm)?;
        comm.lead(|| {
            let old = self.size()?;
            if size > old || (size < old && !only_grows) {
                (self.has_changed, self.needs_flush) = (true, true);
                self.opened.bytes.resize(size).map_err(self.location.cannot("resize"))?;
            }
            Ok(())
        })
    }

    fn publish(&mut self, _: Comm) -> Result<()> {
        Ok(())
    }

    /// Lets all nodes see what was written. The bytes need not be durable, since a crash discards
    /// the draft anyway. A read-only handle moves on to the job's draft, or else to the newest
    /// file.
    fn sync(&mut self, comm: Comm) -> Result<()> {
        if self.mode.writes {
            return self.flush(comm);
        }
        let is_outdated =
            || opening::find(&self.location).is_ok_and(|it| it != self.opened.version);
        if comm.lead(|| Ok(u8::from(is_outdated())))? > 0
            && let Ok(newer) = OpenedPath::new(comm, &self.location, self.mode)
        {
            self.opened = newer;
        }
        Ok(())
    }

    /// Ends the open, whose ranks have just synced. The job's last close replaces the file.
    fn commit(&mut self, comm: Comm, declared: u64) -> Result<()> {
        if self.mode.writes {
            self.opened.close(comm, &self.location, self.has_changed, declared)
        } else {
            Ok(())
        }
    }

    /// Ends the open, and leaves the file as it was.
    fn abandon(&mut self, comm: Comm) {
        comm.max(0);
        self.opened.abandon();
        comm.max(0);
    }
}

/// Whether an access has so many short runs that an exchange is likely to pay.
fn has_many_short_runs(access: &ViewAccess, is_local: bool) -> bool {
    // On a shared file system, writers of one stripe also take its lock from each other.
    let (runs, within) = if is_local { (64, 1 << 20) } else { (8, 4 << 20) };
    let mut position = 0;
    (0..runs).all(|_| {
        let is_inside = position < access.length.min(within);
        position += if is_inside { access.run_at(position).1 } else { 0 };
        is_inside
    })
}

fn warn_unless_coherent(location: &FileLocation) {
    static CHECKED: Once = Once::new();
    CHECKED.call_once(|| {
        if !file_system::is_coherent(location.dir()) {
            let why = format!(
                "{location} is on a file system whose caches may hide one node's changes from \
                 another. SHEAF_PATHS is safe there only while a file is used from one node"
            );
            Class::IO.because(why).print();
        }
    });
}

/// Removes a file, and this job's draft of it.
pub fn delete(location: &FileLocation) -> Result<()> {
    let delete = || {
        let DraftSlot { dir, label, .. } = DraftSlot::find(location, inode_at(&location.target)?)?;
        let removed = directory::remove_file(&location.given);
        let is_gone = removed.as_ref().err().is_none_or(is_absence);
        let Some(label) = label.filter(|_| is_gone) else { return removed };
        if_present(
            StateFile::open(&dir.state(label.id), true).and_then(|it| it.raise(Flag::Deleted)),
        )?;
        dir.revoke(label.id);
        Ok(())
    };
    delete().map_err(location.cannot("delete"))
}

/// Whether this job is writing the file, so that what is at its path is out of date.
pub fn is_being_written(location: &FileLocation) -> bool {
    HiddenDir::of(location).exists() && opening::find(location).is_ok_and(|found| found.draft != 0)
}

impl FileLocation {
    /// What the program is told when the layer could not `verb` this file.
    fn cannot<'a>(&'a self, verb: &'a str) -> impl Fn(io::Error) -> Error + 'a {
        move |error| {
            let error = match error.downcast::<sheaf::SheafError>() {
                Ok(error) => return error.into(),
                Err(error) => error,
            };
            let class = match error.kind() {
                // Libraries open a file in order to learn whether it exists.
                ErrorKind::NotFound if matches!(verb, "open" | "delete") => {
                    return Class::NO_SUCH_FILE.quietly();
                }
                ErrorKind::AlreadyExists => return Class::FILE_EXISTS.quietly(),
                ErrorKind::NotFound => {
                    let why = "another job has replaced the file, or has taken this one for dead";
                    return Class::FILE_IN_USE.because(format!("cannot {verb} {self}: {why}"));
                }
                ErrorKind::PermissionDenied => Class::ACCESS,
                ErrorKind::ReadOnlyFilesystem => Class::READ_ONLY,
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                    Class::NO_SPACE
                }
                ErrorKind::NotADirectory | ErrorKind::IsADirectory | ErrorKind::InvalidFilename => {
                    Class::BAD_FILE
                }
                _ => Class::IO,
            };
            class.because(format!("cannot {verb} {self}: {error}"))
        }
    }
}

impl fmt::Display for FileLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.given.display().fmt(formatter)
    }
}

/// Whether `error` means that a file does not exist. NFS reports a removed file as a stale handle.
fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_absence(&error) => Ok(None),
        other => other.map(Some),
    }
}

/// This rank's part of `0..count`, when that range is divided evenly among the ranks.
fn share_of(count: u64, comm: Comm) -> Range<u64> {
    let each = count.div_ceil(comm.size.into());
    count.min(each * u64::from(comm.rank))..count.min(each * u64::from(comm.rank + 1))
}

/// Waits between tries, for longer each time.
#[derive(Default)]
struct Backoff {
    total: Duration,
}

impl Backoff {
    fn wait(&mut self) {
        let time = (self.total / 4).clamp(Duration::from_micros(50), Duration::from_millis(200));
        std::thread::sleep(time);
        self.total += time;
    }
}
