//! The catalog as a value, on which the real [`Ledger`] can be run one call at a time.
//!
//! A call that is answered is atomic: a swap that fails changes nothing, and is tried again. What is
//! not atomic is a swap that gets no answer. That becomes a *stray*, and may land at any time.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sheaf_catalog::{Catalog, CatalogError, Item, Ledger, Selector, Snapshot, Swap, Version};
use sheaf_core::message::Identity;
use sheaf_net::{Address, Host, Listener, Machine, Pipe};

/// Each key counts its own versions, so that writes to different keys commute.
type Records = BTreeMap<String, (Version, Option<Vec<u8>>)>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct CatalogState {
    records: Arc<Records>,
    pub strays: Vec<Arc<Swap>>,
}

impl CatalogState {
    /// What `call` returns if its swap lands now, and that swap.
    fn dry_run<T>(&self, call: impl AsyncFnOnce(&Ledger) -> T) -> (T, Option<Swap>) {
        let catalog =
            Arc::new(DryRunCatalog { records: self.records.clone(), swap: Mutex::default() });
        let ledger = Ledger::new(&Host::new(Arc::new(StoppedMachine)), catalog.clone());
        let result = call(&ledger).now_or_never().expect("a catalog that answers needs no waiting");
        (result, catalog.swap.lock().take())
    }

    /// Makes a call that changes nothing.
    pub fn read<T>(&self, call: impl AsyncFnOnce(&Ledger) -> Result<T, CatalogError>) -> T {
        self.dry_run(call).0.expect("the records are whole")
    }

    pub fn snapshot(&self) -> Snapshot {
        self.read(async |ledger| ledger.snapshot().await)
    }

    /// Makes a call, and gives its result unless its swap `strays`.
    pub fn call<T>(&mut self, strays: bool, call: impl AsyncFnOnce(&Ledger) -> T) -> Option<T> {
        let (result, swap) = self.dry_run(call);
        if strays {
            self.strays.extend(swap.map(Arc::new));
            return None;
        }
        swap.inspect(|swap| _ = self.apply(swap));
        Some(result)
    }

    /// Lets a stray arrive, and says whether it took effect.
    pub fn land(&mut self, stray: usize) -> bool {
        let swap = self.strays.remove(stray);
        self.apply(&swap)
    }

    fn apply(&mut self, swap: &Swap) -> bool {
        let version = |key| match self.records.get(key) {
            Some((version, Some(_))) => *version,
            _ => Version::ABSENT,
        };
        let holds = swap.expect.iter().all(|(key, expected)| version(key) == *expected);
        for (key, value) in swap.write.iter().filter(|_| holds) {
            let record = Arc::make_mut(&mut self.records).entry(key.clone()).or_default();
            *record = (Version(record.0.0 + 1), value.clone());
        }
        holds
    }
}

/// Answers reads from the records, and keeps the swap instead of applying it.
struct DryRunCatalog {
    records: Arc<Records>,
    swap: Mutex<Option<Swap>>,
}

#[async_trait]
impl Catalog for DryRunCatalog {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        let selected = selectors
            .iter()
            .flat_map(|selector| self.records.iter().filter(|(key, _)| selector.matches(key)));
        let items = selected.filter_map(|(key, (version, value))| {
            Some(Item { value: value.clone()?, key: key.clone(), version: *version })
        });
        Ok(items.collect())
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        *self.swap.lock() = Some(swap.clone());
        Ok(true)
    }
}

/// A machine with a stopped clock, and nothing else.
struct StoppedMachine;

impl Machine for StoppedMachine {
    fn now(&self) -> Duration {
        Duration::ZERO
    }

    fn date(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }

    fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
        std::future::pending().boxed()
    }

    fn spawn(&self, _: BoxFuture<'static, ()>) {}

    fn spawn_blocking(&self, _: Box<dyn FnOnce() + Send>) {}

    fn dial(&self, _: &Address) -> BoxFuture<'static, io::Result<Pipe>> {
        std::future::pending().boxed()
    }

    fn listen(&self, _: &Address) -> io::Result<Box<dyn Listener>> {
        self.listen_anywhere()
    }

    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn widen(self: Arc<Self>) -> Arc<dyn Machine> {
        self
    }

    fn identity(&self) -> Identity {
        Identity::default()
    }
}
