//! A catalog in a shared folder, with no process of its own.
//!
//! It is a log of swaps, each in a file that is named by its number. A writer syncs its entry under
//! a private name, and then links it to the next number. The file system lets only one link win.
//!
//! - **A read may be stale**, since a client may cache the absence of the next entry. A swap never
//!   is: it wins only if its writer has seen every earlier entry.
//! - **A number is never won twice.** Entries are grouped in generations. The first of each holds
//!   the whole catalog, and names the *staging directory* in which the next entries get their
//!   private names. That directory is removed before any entry that came through it. So a writer
//!   that was paused for long finds that it has nothing left to link.
//! - **A loss of power leaves no hole.** Names in one directory need not become durable in order.
//!   So an entry is linked only once all earlier entries, and the directory that it names, are
//!   durable.
//! - **Entry zero is never removed**, because it has no staging directory to guard it.

mod job_files;
mod reserve;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join, join_all};
use sheaf_core::folder::{CATALOG_DIR, DATA_DIR};
use sheaf_core::{Status, timeouts};
use sheaf_format::folder::{FolderLogEntry, KeyWrite};
use sheaf_net::{Backoff, FileSystem, Host, InjectedBug, Step, file_error, if_present, is_full};
use tokio::sync::Mutex;

pub use self::job_files::{JobFile, JobFiles};
use self::reserve::SpaceReserve;
use crate::memory::{meets, select};
use crate::{Catalog, CatalogError, Item, Selector, Swap, Version};

/// Entries in a generation. A new client reads half as many on average, and two generations are
/// kept.
const GENERATION: u64 = 32;
/// The longest pause between two tries, when others keep winning or a cache is stale.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// The catalog of the folder that a machine saves to.
pub struct FolderCatalog {
    host: Host,
    files: Arc<dyn FileSystem>,
    reserve: SpaceReserve,
    log: Mutex<LogReader>,
}

/// The log, as far as this process has read it.
#[derive(Default)]
struct LogReader {
    items: BTreeMap<String, Item>,
    /// The number of the next entry. Zero if the log is empty, or has yet to be read.
    next: u64,
    /// The value of `next` when all that had been read was last known to be durable.
    durable: u64,
    /// The staging directory of the current generation, and that of the one before.
    staging: Vec<u64>,
    /// A generation's first entry, and the staging directory that this process has made for it.
    prepared: Option<(u64, u64)>,
}

impl LogReader {
    fn apply(&mut self, entry: FolderLogEntry) {
        if entry.number.is_multiple_of(GENERATION) {
            (self.items, self.staging) = (BTreeMap::new(), entry.staging);
        }
        for KeyWrite { key, value, version } in entry.writes {
            match value {
                Some(value) => {
                    self.items.insert(key.clone(), Item { key, value, version: Version(version) })
                }
                None => self.items.remove(&key),
            };
        }
        self.next = entry.number + 1;
    }

    fn meets(&self, swap: &Swap) -> bool {
        meets(&self.items, swap)
    }

    /// The next entry. If it starts a generation, that one is staged in `fresh_staging`.
    fn entry_for(&self, swap: &Swap, fresh_staging: u64) -> FolderLogEntry {
        let mut entry = FolderLogEntry { number: self.next, ..FolderLogEntry::default() };
        if self.next.is_multiple_of(GENERATION) {
            entry.staging =
                [fresh_staging].into_iter().chain(self.staging.first().copied()).collect();
            let unchanged = |item: &&Item| swap.write.iter().all(|(key, _)| *key != item.key);
            entry.writes.extend(self.items.values().filter(unchanged).cloned().map(|item| {
                KeyWrite { key: item.key, value: Some(item.value), version: item.version.0 }
            }));
        }
        let write = |(key, value)| KeyWrite { key, value, version: self.next + 1 };
        entry.writes.extend(swap.write.iter().cloned().map(write));
        entry
    }
}

fn entry_path(number: u64) -> String {
    format!("{CATALOG_DIR}/{number:012}")
}

/// The staging directory of the generation that has entry `number`.
fn staging_dir(number: u64, nonce: u64) -> String {
    format!("{CATALOG_DIR}/staging-{}-{nonce:016x}", number / GENERATION)
}

/// The generation of the staging directory that has this name.
fn generation_of(name: &str) -> Option<u64> {
    name.strip_prefix("staging-")?.split_once('-')?.0.parse().ok()
}

/// Whether a stale lookup or a stale listing would explain `error`.
fn may_be_stale(error: &io::Error) -> bool {
    use io::ErrorKind::{DirectoryNotEmpty, NotFound, StaleNetworkFileHandle};
    matches!(error.kind(), NotFound | StaleNetworkFileHandle | DirectoryNotEmpty)
}

impl FolderCatalog {
    /// Nothing is read until it is needed.
    pub fn new(host: &Host, files: Arc<dyn FileSystem>) -> Self {
        let (reserve, log) = (SpaceReserve::new(files.clone()), Mutex::default());
        Self { host: host.clone(), files, reserve, log }
    }

    fn io_error(&self, verb: &str, error: &io::Error) -> CatalogError {
        match file_error(verb, &self.files.show(CATALOG_DIR), error) {
            // Another client has removed something that this one was using.
            error if matches!(error.status, Status::Unavailable | Status::Corrupt) => {
                CatalogError::Unreachable(error.message)
            }
            error => CatalogError::Refused(error),
        }
    }

    fn damaged(&self, number: u64, why: impl std::fmt::Display) -> CatalogError {
        let path = self.files.show(&entry_path(number));
        CatalogError::Refused(Status::Corrupt.because(format!("the catalog's file {path}: {why}")))
    }

    /// Reads entries for as long as there are any, and says whether the reader may be built on.
    /// It may not if the log has been compacted past it, or the next entry cannot be read yet.
    async fn follow(&self, log: &mut LogReader) -> Result<bool, CatalogError> {
        let unreadable = |error| self.io_error("read", &error);
        while let Some(file) =
            if_present(self.files.read_whole(&entry_path(log.next)).await).map_err(unreadable)?
        {
            // For a moment after a file is linked, Gluster can show its new name as empty.
            if file.is_empty() {
                return Ok(false);
            }
            match FolderLogEntry::from_file(&file) {
                Ok(entry) if entry.number == log.next => log.apply(entry),
                Ok(_) => return Err(self.damaged(log.next, "it holds another entry")),
                Err(error) => return Err(self.damaged(log.next, error)),
            }
        }
        let Some(&nonce) = log.staging.first() else { return Ok(false) };
        let staging = self.files.kind(&staging_dir(log.next - 1, nonce)).await;
        Ok(if_present(staging).map_err(unreadable)?.is_some())
    }

    /// Brings the reader as far as this client can see, starting afresh if it has fallen behind.
    async fn catch_up(&self, log: &mut LogReader) -> Result<(), CatalogError> {
        if log.next > 0 && self.follow(log).await? {
            return Ok(());
        }
        let (mut backoff, mut stuck) = (Backoff::up_to(LONGEST_PAUSE), None);
        loop {
            let began = self.host.now();
            let names = if_present(self.files.list(CATALOG_DIR).await);
            let names = names.map_err(|error| self.io_error("list", &error))?.unwrap_or_default();
            let last = names.iter().filter_map(|name| name.parse::<u64>().ok()).max();
            // A stale listing must not take the reader back.
            let Some(last) = last.max(log.next.checked_sub(1)) else { return Ok(()) };
            let mut fresh = LogReader { next: last - last % GENERATION, ..LogReader::default() };
            if self.follow(&mut fresh).await? && fresh.next > last {
                *log = fresh;
                return Ok(());
            }
            let (at, now) = ((last, fresh.next), self.host.now());
            let (_, since) =
                *stuck.insert(stuck.filter(|(was, _)| *was == at).unwrap_or((at, now)));
            if since == now {
                self.refresh_listing().await.ok();
            }
            // Only a try that began late enough counts: a client may have hung in the middle of
            // one.
            if began > since + timeouts::FOLDER_LOG_STALE {
                return Err(self.damaged(
                    fresh.next,
                    "it is empty, or it or its staging directory is missing",
                ));
            }
            backoff.wait(&self.host).await;
        }
    }

    /// Changes the log's directory, since most clients then drop what they have cached of it.
    async fn refresh_listing(&self) -> io::Result<()> {
        let dir = staging_dir(0, self.host.random());
        self.files.make_dir(&dir).await?;
        self.files.remove_dir(&dir).await
    }

    /// Tries to make `swap` the next entry, and says whether that is known to have succeeded.
    async fn append(&self, log: &mut LogReader, swap: &Swap) -> io::Result<bool> {
        let prepared = log.prepared.filter(|(number, _)| *number == log.next);
        let entry = log.entry_for(swap, prepared.map_or(self.host.random(), |(_, nonce)| nonce));
        let (number, file) = (entry.number, entry.to_file());
        // The directory is never made twice: an earlier try may have won, and it been removed
        // since.
        if let (Some(&fresh), None) = (entry.staging.first(), prepared) {
            self.prepare_generation(log, fresh).await?;
            log.prepared = Some((number, fresh));
        }
        let staged_in = match log.staging.first() {
            Some(_) if self.host.has_bug(InjectedBug::ReusedLogNumber) => CATALOG_DIR.to_owned(),
            Some(&nonce) => staging_dir(number - 1, nonce),
            None => staging_dir(0, entry.staging[0]),
        };
        if log.durable < number || !entry.staging.is_empty() {
            self.sync_entries().await?;
            log.durable = number;
        }
        if !self.link_new(&staged_in, file, &entry_path(number)).await? {
            return Ok(false);
        }
        log.apply(entry);
        log.durable = log.next;
        if number.is_multiple_of(GENERATION) {
            self.host.step(Step::Compacting).await;
            self.compact(number).await.ok();
        }
        self.reserve.refill(number.is_multiple_of(GENERATION)).await;
        Ok(true)
    }

    async fn sync_entries(&self) -> io::Result<()> {
        self.files.sync_dir(CATALOG_DIR).await
    }

    /// Writes a file under a private name in `dir`, and links it to `path` if that is free.
    async fn link_new(&self, dir: &str, file: Vec<u8>, path: &str) -> io::Result<bool> {
        let private = format!("{dir}/{:016x}", self.host.random());
        let link = async {
            self.files.write_new(&private, file).await?;
            self.host.step(Step::EntryStaged).await;
            self.files.link(&private, path).await
        };
        let linked = match if_present(link.await) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            linked => linked.map(|linked| linked.is_some()),
        };
        let sync = async {
            if !linked? {
                return Ok(false);
            }
            self.host.step(Step::EntryLinked).await;
            if !self.host.has_bug(InjectedBug::UnsyncedEntry) {
                self.sync_entries().await?;
            }
            Ok(true)
        };
        join(sync, self.files.remove(&private)).await.0
    }

    /// Makes the next generation's staging directory, and removes that of the generation whose
    /// entries are about to go. Every entry that starts a generation thus proves that removal.
    async fn prepare_generation(&self, log: &LogReader, fresh: u64) -> io::Result<()> {
        if log.next == 0 {
            self.files.make_dirs(DATA_DIR).await?;
            self.files.make_dirs(CATALOG_DIR).await?;
        }
        if let Some(&old) = log.staging.get(1) {
            let dir = staging_dir(log.next.saturating_sub(2 * GENERATION), old);
            self.files.remove_with_files(&dir).await?;
        }
        self.files.ensure_dir(&staging_dir(log.next, fresh)).await
    }

    /// Removes what is older than the generation before the one that `first` has started.
    async fn compact(&self, first: u64) -> io::Result<()> {
        let oldest = first.saturating_sub(GENERATION);
        let remove = async |name: String| {
            let path = format!("{CATALOG_DIR}/{name}");
            if name.parse().is_ok_and(|number| (1..oldest).contains(&number)) {
                self.files.remove(&path).await.ok();
            } else if generation_of(&name).is_some_and(|old| old < oldest / GENERATION) {
                // A writer made it, and then lost the race to start its generation.
                self.files.remove_with_files(&path).await.ok();
            }
        };
        for batch in self.files.list(CATALOG_DIR).await?.chunks(8) {
            join_all(batch.iter().cloned().map(remove)).await;
        }
        Ok(())
    }
}

#[async_trait]
impl Catalog for FolderCatalog {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        let mut log = self.log.lock().await;
        self.catch_up(&mut log).await?;
        Ok(selectors.iter().flat_map(|selector| select(&log.items, selector)).collect())
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        let (mut log, mut backoff) = (self.log.lock().await, Backoff::up_to(LONGEST_PAUSE));
        // The caller has usually just read, and a reader that is behind only loses the race.
        if log.next == 0 || !log.meets(swap) {
            self.catch_up(&mut log).await?;
        }
        let fresh_by = self.host.now() + timeouts::FOLDER_LOG_STALE;
        while log.meets(swap) {
            match self.append(&mut log, swap).await {
                Ok(true) => return Ok(true),
                Ok(false) => backoff.wait(&self.host).await,
                Err(error) if is_full(&error) && self.reserve.release().await => {}
                Err(error) if may_be_stale(&error) && self.host.now() < fresh_by => {
                    backoff.wait(&self.host).await
                }
                Err(error) => return Err(self.io_error("write to", &error)),
            }
            self.catch_up(&mut log).await?;
        }
        Ok(false)
    }

    fn is_in_folder(&self) -> bool {
        true
    }

    async fn check_room(&self) -> Result<(), CatalogError> {
        self.reserve.check().await.map_err(|error| self.io_error("write to", &error))
    }

    async fn sync(&self) -> Result<(), CatalogError> {
        self.sync_entries().await.map_err(|error| self.io_error("sync", &error))
    }
}
