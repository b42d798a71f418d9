//! The embedded catalog's file, which keeps working on a disk that something else has filled.
//!
//! Even a read of a checkpoint, or the removal of one, has to write to the catalog. So:
//!
//! - Space is allocated ahead, for the whole file and for redb to double it once more.
//! - The file never shrinks, since that would give the space away. redb is only told that it has,
//!   and after a restart finds it as a crash just before shrinking would have left it.
//! - A write that still finds no space waits for some. Unlike a failed sync, it is safe to repeat.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::thread;
use std::time::Duration;

use nix::fcntl::{FallocateFlags, fallocate};
use nix::sys::statvfs::fstatvfs;
use parking_lot::Mutex;
use redb::StorageBackend;
use redb::backends::FileBackend;

/// The least that is allocated: room for the records of thousands of jobs.
const MIN_ALLOCATED: u64 = 4 << 20;
/// How often a write tries again on a full disk, and after how many tries it logs again.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const TRIES_PER_LOG: u64 = 100;

#[derive(Debug)]
pub(super) struct PreallocatedFile {
    backend: FileBackend,
    /// The same file, opened a second time. NFS may report an earlier write's failure to a later
    /// write, and reports it once for each opening, so a sync through this one still fails.
    file: File,
    lengths: Mutex<Lengths>,
}

#[derive(Debug)]
struct Lengths {
    /// What redb last set.
    apparent: u64,
    /// The file's real length, which is the most that redb has ever set.
    real: u64,
    /// How much is known to be allocated, past the end too.
    allocated: u64,
}

impl PreallocatedFile {
    /// Opens and locks a catalog that exists.
    pub(super) fn open(path: &Path) -> Result<Self, redb::Error> {
        let open = || File::options().read(true).write(true).open(path);
        let (backend, file) = (FileBackend::new(open()?)?, open()?);
        let length = backend.len()?;
        if length == 0 {
            // redb would make a new catalog in it, which knows of no checkpoint.
            return Err(redb::Error::Corrupted("the file is empty".into()));
        }
        if is_cut_short(&backend, length)? {
            return Err(redb::Error::Corrupted("the file has been cut short".into()));
        }
        // The last process may have died before it had synced a new length. See `set_len`.
        file.sync_data()?;
        let lengths = Mutex::new(Lengths { apparent: length, real: length, allocated: 0 });
        let opened = Self { backend, file, lengths };
        opened.allocate_ahead();
        Ok(opened)
    }

    /// Does nothing if the file system has no room or cannot allocate ahead. The next sync retries.
    fn allocate_ahead(&self) {
        let mut lengths = self.lengths.lock();
        let wanted = (2 * lengths.real).max(MIN_ALLOCATED);
        // A try that must fail would take the last of the disk from others for a moment.
        let fits = |more| {
            fstatvfs(&self.file)
                .is_ok_and(|disk| disk.blocks_available() * disk.fragment_size() >= more)
        };
        if lengths.allocated < wanted
            && fits(wanted - lengths.allocated)
            && fallocate(&self.file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, wanted as i64).is_ok()
        {
            lengths.allocated = wanted;
        }
    }

    fn write_zeros(&self, start: u64, end: u64) -> io::Result<()> {
        static ZEROS: [u8; 1 << 16] = [0; _];
        (start..end)
            .step_by(ZEROS.len())
            .try_for_each(|at| self.write(at, &ZEROS[..ZEROS.len().min((end - at) as usize)]))
    }
}

impl StorageBackend for PreallocatedFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.lengths.lock().apparent)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.backend.read(offset, out)
    }

    /// redb calls this from one thread at a time, and expects zeros in what it gains.
    fn set_len(&self, length: u64) -> io::Result<()> {
        let Lengths { apparent, real, .. } = *self.lengths.lock();
        self.write_zeros(apparent, length.min(real))?;
        if length > real {
            wait_for_space(|| self.backend.set_len(length))?;
            // redb's next header has this length, and may reach the disk first. A power cut would
            // then leave a file that seems to have been cut short.
            self.file.sync_data()?;
        }
        let mut lengths = self.lengths.lock();
        (lengths.apparent, lengths.real) = (length, length.max(real));
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.allocate_ahead();
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        wait_for_space(|| self.backend.write(offset, data))
    }

    fn close(&self) -> io::Result<()> {
        self.backend.close()
    }
}

/// Whether a file of `length` bytes ends before its header says, or within a page. redb would panic.
fn is_cut_short(file: &FileBackend, length: u64) -> io::Result<bool> {
    let mut header = [0; 32];
    if length < header.len() as u64 {
        return Ok(true);
    }
    file.read(0, &mut header)?;
    // redb itself refuses what is not its own.
    if !header.starts_with(b"redb") {
        return Ok(false);
    }
    let field = |at: usize| u128::from(u32::from_le_bytes(std::array::from_fn(|i| header[at + i])));
    let page_size = field(12);
    let region_header_pages = field(16);
    let region_data_pages = field(20);
    let full_regions = field(24);
    let last_region_pages = match field(28) {
        0 => 0,
        data_pages => region_header_pages + data_pages,
    };
    let pages = 1 + full_regions * (region_header_pages + region_data_pages) + last_region_pages;
    let length = u128::from(length);
    Ok(length < pages * page_size || !length.is_multiple_of(page_size))
}

fn wait_for_space(write: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let mut tries = 0;
    loop {
        match write() {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                if tries % TRIES_PER_LOG == 0 {
                    tracing::error!("the catalog is waiting for space on its disk: {error}");
                }
            }
            result => return result,
        }
        tries += 1;
        thread::sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use redb::{Database, ReadableDatabase, TableDefinition};

    use super::*;

    #[test]
    fn shrinking_keeps_the_space_and_growing_again_gives_zeros() {
        let temporary = tempfile::NamedTempFile::new().unwrap();
        assert!(PreallocatedFile::open(temporary.path()).is_err(), "it is empty");
        std::fs::write(temporary.path(), [1; 100_000]).unwrap();
        let file = PreallocatedFile::open(temporary.path()).unwrap();
        file.set_len(10).unwrap();
        assert_eq!(file.len().unwrap(), 10);
        assert!(temporary.as_file().metadata().unwrap().blocks() * 512 >= MIN_ALLOCATED);

        let mut contents = vec![2; 200_000];
        file.set_len(200_000).unwrap();
        file.read(0, &mut contents).unwrap();
        assert!(contents[..10] == [1; 10] && contents[10..].iter().all(|byte| *byte == 0));
    }

    #[test]
    fn a_database_that_is_cut_short_anywhere_is_refused() {
        let temporary = tempfile::NamedTempFile::new().unwrap();
        drop(Database::create(temporary.path()).unwrap());
        let whole = temporary.as_file().metadata().unwrap().len();
        assert!(PreallocatedFile::open(temporary.path()).is_ok());
        // The file never shrinks, so it may have been longer than its header says.
        for length in [whole + 100, whole - 1, whole - 4096, 8192, 100, 5] {
            temporary.as_file().set_len(length).unwrap();
            let opened = PreallocatedFile::open(temporary.path());
            assert!(matches!(opened, Err(redb::Error::Corrupted(_))), "at {length}");
        }
    }

    #[test]
    fn a_database_that_has_shrunk_opens_again_after_a_crash_or_a_close() {
        const TABLE: TableDefinition<u32, &[u8]> = TableDefinition::new("table");
        let open = |path: &Path| {
            Database::builder().create_with_backend(PreallocatedFile::open(path).unwrap()).unwrap()
        };
        let set = |database: &Database, key, length| {
            let transaction = database.begin_write().unwrap();
            transaction.open_table(TABLE).unwrap().insert(key, &*vec![7; length]).unwrap();
            transaction.commit().unwrap();
        };
        let folder = tempfile::tempdir().unwrap();
        let [closed, crashed] = ["closed", "crashed"].map(|name| folder.path().join(name));
        drop(Database::create(&closed).unwrap());
        let database = open(&closed);
        set(&database, 0, 5 << 20);
        (0..10).for_each(|key| set(&database, key, 100));
        std::fs::copy(&closed, &crashed).unwrap();
        drop(database);

        for path in [closed, crashed] {
            let mut database = open(&path);
            set(&database, 10, 3 << 20);
            database.check_integrity().unwrap();
            let table = database.begin_read().unwrap().open_table(TABLE).unwrap();
            assert!((0..10).all(|key| table.get(key).unwrap().unwrap().value() == [7; 100]));
        }
    }
}
