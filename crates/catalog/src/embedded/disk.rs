//! The embedded catalog's storage, in one redb file.
//!
//! - One task writes. It commits all the swaps that are waiting with one sync, and only then
//!   answers them. A swap that has been queued goes ahead even if its caller has gone.
//! - Reads use the snapshot taken after the last commit and before its swaps were answered. So
//!   they see all that was acknowledged, nothing that a crash could undo, and wait for no sync.
//! - After a failed sync, a later one can succeed with the data gone. So the first error is
//!   final: the writer stops, and whoever runs it must end the process. Lack of space is
//!   not such an error: see [`super::file`].

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, Table, TableDefinition};
use sheaf_net::Host;
use tokio::sync::{mpsc, oneshot};

use super::file::PreallocatedFile;
use crate::{Catalog, CatalogError, Item, Selector, Swap, Version};

const FILE: &str = "catalog.redb";
const ITEMS: TableDefinition<&str, Versioned> = TableDefinition::new("items");
/// The last version that was given out.
const NEWEST: TableDefinition<(), u64> = TableDefinition::new("newest");
const CACHE_BYTES: usize = 64 << 20;
/// The most swaps that wait in the queue, and that one commit holds.
const BATCH: usize = 1024;

type Versioned = (u64, &'static [u8]);
type ItemsTable = Arc<ReadOnlyTable<&'static str, Versioned>>;
type Queued = (Swap, oneshot::Sender<bool>);

pub(crate) struct RedbCatalog {
    host: Host,
    durable: Arc<Mutex<ItemsTable>>,
    queue: mpsc::Sender<Queued>,
}

/// The half of a [`RedbCatalog`] that applies its swaps.
pub(crate) struct RedbWriter {
    host: Host,
    database: Arc<Database>,
    durable: Arc<Mutex<ItemsTable>>,
    queue: mpsc::Receiver<Queued>,
}

impl RedbCatalog {
    /// Makes an empty catalog in `dir`.
    pub(crate) fn create(dir: &Path) -> Result<(), redb::Error> {
        let database = Database::create(dir.join(FILE))?;
        let transaction = database.begin_write()?;
        transaction.open_table(ITEMS)?;
        Ok(transaction.commit()?)
    }

    /// Opens the catalog in `dir`, which no other process may have open.
    pub(crate) fn open(host: &Host, dir: &Path) -> Result<(Self, RedbWriter), redb::Error> {
        let file = PreallocatedFile::open(&dir.join(FILE))?;
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(file)?;
        let durable = Arc::new(Mutex::new(snapshot(&database)?));
        let (sender, queue) = mpsc::channel(BATCH);
        let disk = Self { host: host.clone(), durable: durable.clone(), queue: sender };
        Ok((disk, RedbWriter { host: host.clone(), database: Arc::new(database), durable, queue }))
    }
}

#[async_trait]
impl Catalog for RedbCatalog {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        let (snapshot, selectors) = (self.durable.lock().clone(), selectors.to_vec());
        let items = self.host.blocking(move || select(&snapshot, &selectors)).await;
        items
            .map_err(|error| CatalogError::Unreachable(format!("it cannot read its disk: {error}")))
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        let failed = || CatalogError::Unreachable("it cannot write to its disk".into());
        let (sender, outcome) = oneshot::channel();
        self.queue.send((swap.clone(), sender)).await.map_err(|_| failed())?;
        outcome.await.map_err(|_| failed())
    }
}

impl RedbWriter {
    /// Applies swaps until the disk fails.
    pub(crate) async fn run(mut self) -> redb::Error {
        let mut batch = Vec::new();
        while self.queue.recv_many(&mut batch, BATCH).await > 0 {
            if let Err(error) = self.answer(std::mem::take(&mut batch)).await {
                return error;
            }
        }
        redb::Error::DatabaseClosed
    }

    async fn answer(&self, batch: Vec<Queued>) -> Result<(), redb::Error> {
        let (swaps, callers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let database = self.database.clone();
        let outcomes = self.host.blocking(move || commit(&database, &swaps)).await?;
        *self.durable.lock() = snapshot(&self.database)?;
        for (caller, outcome) in callers.into_iter().zip(outcomes) {
            caller.send(outcome).ok();
        }
        Ok(())
    }
}

fn snapshot(database: &Database) -> Result<ItemsTable, redb::Error> {
    Ok(Arc::new(database.begin_read()?.open_table(ITEMS)?))
}

fn select(snapshot: &ItemsTable, selectors: &[Selector]) -> Result<Vec<Item>, redb::Error> {
    let mut items = Vec::new();
    for selector in selectors {
        for entry in snapshot.range(selector.first()..)? {
            let (key, stored) = entry?;
            let (key, (version, value)) = (key.value(), stored.value());
            if !selector.matches(key) {
                break;
            }
            items.push(Item { key: key.into(), value: value.into(), version: Version(version) });
        }
    }
    Ok(items)
}

/// Tries each swap in turn, and makes those that succeed durable.
fn commit(database: &Database, swaps: &[Swap]) -> Result<Vec<bool>, redb::Error> {
    let transaction = database.begin_write()?;
    let mut outcomes = Vec::new();
    {
        let (mut items, mut newest) =
            (transaction.open_table(ITEMS)?, transaction.open_table(NEWEST)?);
        let mut version = newest.get(())?.map_or(0, |newest| newest.value());
        for swap in swaps {
            version += 1;
            outcomes.push(apply(&mut items, swap, version)?);
        }
        newest.insert((), version)?;
    }
    if outcomes.contains(&true) {
        transaction.commit()?;
    } else {
        transaction.abort()?;
    }
    Ok(outcomes)
}

fn apply(items: &mut Table<&str, Versioned>, swap: &Swap, version: u64) -> redb::Result<bool> {
    for (key, expected) in &swap.expect {
        let found = items.get(key.as_str())?.map(|stored| Version(stored.value().0));
        if found.unwrap_or(Version::ABSENT) != *expected {
            return Ok(false);
        }
    }
    for (key, value) in &swap.write {
        match value {
            Some(value) => items.insert(key.as_str(), (version, value.as_slice()))?,
            None => items.remove(key.as_str())?,
        };
    }
    Ok(true)
}
