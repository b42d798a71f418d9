//! One server, its catalog, and a client.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_catalog::{Catalog, CatalogError, Item, Ledger, MemoryCatalog, Selector, Swap};
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::codec::{checksum, scramble};
use sheaf_core::image::Part;
use sheaf_core::message::Request;
use sheaf_core::message::server::{
    Delete, Health, Inventory, Probe, Read, Replicate, Seal, ServerError, Write,
};
use sheaf_core::records::Purpose;
use sheaf_core::{
    AttemptId, Boot, Call, Checkpoint, Cluster, Epoch, FileName, ObjectId, RunId, ServerId,
    SheafError,
};
use sheaf_net::testing::TestMachine;
use sheaf_net::{Host, JoinHandle, Link, Service};
use sheaf_server::{Disk, MemoryDisk, Server};

pub const STRIPE: u64 = 64;
pub const ATTEMPT: AttemptId = AttemptId { run: RunId(0xabc), call: Call(1) };
pub const EPOCH: Epoch = Epoch(1);

pub fn object(serial: u32) -> ObjectId {
    ObjectId { attempt: ATTEMPT, epoch: EPOCH, serial }
}

/// Bytes that differ for each object, slot and place.
pub fn content(serial: u32, slot: u64, length: u64) -> Bytes {
    (0..length).map(|at| scramble((u64::from(serial) << 48) ^ (slot << 24) ^ at) as u8).collect()
}

/// A cluster of one server, which is a quorum by itself. Nobody listens at the listed address.
pub fn cluster_of_one() -> Cluster {
    let (id, address, dir) = (ServerId(0), "127.0.0.1:1".into(), Default::default());
    let only = sheaf_core::cluster::ServerConfig {
        id,
        address,
        dir,
        failure_domain: None,
        retired: false,
    };
    Cluster { id: "test".into(), servers: vec![only], ..Cluster::default() }
}

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// A catalog that counts its starts.
#[derive(Default)]
struct RestartingCatalog {
    records: MemoryCatalog,
    incarnation: AtomicU64,
}

#[async_trait]
impl Catalog for RestartingCatalog {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        self.records.read(selectors).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        self.records.swap(swap).await
    }

    async fn incarnation(&self) -> Result<u64, CatalogError> {
        Ok(self.incarnation.load(Relaxed))
    }
}

/// A catalog whose answers to the server can be late, or not come.
#[derive(Default)]
pub struct FlakyCatalog {
    memory: Arc<RestartingCatalog>,
    pub reads: AtomicU64,
    pub delay_ms: AtomicU64,
    pub down: AtomicBool,
    coordinator: OnceLock<Ledger>,
}

#[async_trait]
impl Catalog for FlakyCatalog {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        let is_for_fences = |one: &Selector| one.matches(&format!("open/{}", ATTEMPT.run));
        self.reads.fetch_add(selectors.iter().any(is_for_fences).into(), Relaxed);
        let answer = self.memory.read(selectors).await;
        tokio::time::sleep(Duration::from_millis(self.delay_ms.load(Relaxed))).await;
        if self.down.load(Relaxed) { Err(CatalogError::Unreachable("down".into())) } else { answer }
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        self.memory.swap(swap).await
    }

    async fn incarnation(&self) -> Result<u64, CatalogError> {
        self.memory.incarnation().await
    }
}

impl FlakyCatalog {
    /// A catalog in which [`ATTEMPT`] is open.
    pub async fn open(host: &Host) -> Arc<Self> {
        let catalog = Arc::new(Self::default());
        let (ledger, file) = (catalog.ledger(host), FileName::new("file").unwrap());
        ledger.start_run("job", ATTEMPT.run, None).await.unwrap();
        let purpose = Purpose::Save(Checkpoint(1));
        ledger.open(ATTEMPT, &file, purpose, seconds(20.0)).await.unwrap();
        catalog
    }

    /// Makes a change that servers must copy, and gives the request that has them do so.
    pub async fn change(&self, host: &Host) -> Replicate {
        self.ledger(host).start_run("other", RunId(host.random()), None).await.unwrap();
        self.latest(host).await
    }

    /// The request that has a server copy all that the catalog has now.
    pub async fn latest(&self, host: &Host) -> Replicate {
        let position = self.ledger(host).snapshot().await.unwrap().head.position;
        Replicate { position, keys: Vec::new() }
    }

    /// All its records.
    pub async fn back_up(&self) -> Vec<Item> {
        self.memory.read(&[Selector::Prefix(String::new())]).await.unwrap()
    }

    /// Starts anew, with only the records of `backup`.
    pub async fn restore(&self, backup: Vec<Item>) {
        let removals = self.back_up().await.into_iter().map(|item| (item.key, None));
        let write = removals.chain(backup.into_iter().map(|item| (item.key, Some(item.value))));
        self.memory.swap(&Swap { expect: Vec::new(), write: write.collect() }).await.unwrap();
        self.memory.incarnation.fetch_add(1, Relaxed);
    }

    /// The coordinator's view, which is never late.
    pub fn ledger(&self, host: &Host) -> Ledger {
        self.coordinator.get_or_init(|| Ledger::new(host, self.memory.clone())).clone()
    }
}

/// One boot of a server, and a link to it.
pub struct Running {
    pub link: Link,
    pub boot: Boot,
    pub serving: JoinHandle<SheafError>,
    pub process: Arc<Server>,
    stripe: u64,
    host: Host,
    catalog: Arc<FlakyCatalog>,
}

impl Running {
    pub async fn begin(
        host: &Host,
        cluster: &Cluster,
        id: ServerId,
        disk: Arc<dyn Disk>,
        catalog: Arc<FlakyCatalog>,
    ) -> Result<Self, SheafError> {
        let ledger = Ledger::new(host, catalog.clone());
        let process = Server::start(host, Arc::new(cluster.clone()), id, disk, ledger).await?;
        let listener = host.listen_anywhere().unwrap();
        let address = listener.address();
        let serving = host.task(process.clone().serve(listener));
        let link = Link::dial(host, &address, Service::default(), seconds(600.0)).await.unwrap();
        let boot = link.call(&Probe).await.unwrap().boot;
        Ok(Self {
            link,
            boot,
            serving,
            process,
            stripe: cluster.stripe,
            host: host.clone(),
            catalog,
        })
    }

    pub async fn ask<R: Request>(&self, request: R) -> R::Reply {
        self.link.call(&request).await.unwrap()
    }

    pub async fn health(&self) -> Health {
        self.ask(Probe).await
    }

    /// Changes the catalog, and has the server copy that.
    pub async fn copy_a_change(&self) -> Result<LogPosition, ServerError> {
        let request = self.catalog.change(&self.host).await;
        self.ask(request.clone()).await.map(|_| request.position)
    }

    pub async fn delete(&self, objects: impl Into<Vec<ObjectId>>) -> Result<(), ServerError> {
        self.ask(Delete { objects: objects.into(), position: Default::default() }).await
    }

    pub async fn inventory(&self) -> Vec<ObjectId> {
        self.ask(Inventory::default()).await.unwrap()
    }

    pub async fn write(&self, write: Write, bytes: Bytes) -> Result<Boot, ServerError> {
        self.link.exchange(&write, vec![bytes]).await.unwrap().0.map(|stored| stored.boot)
    }

    /// Writes a stripe as the library does.
    pub async fn put(&self, serial: u32, slot: u64, length: u64) -> Result<Boot, ServerError> {
        let write = Write { object: object(serial), offset: slot * self.stripe, client: 1 };
        self.write(write, content(serial, slot, length)).await
    }

    pub async fn read(&self, read: Read) -> Result<Bytes, ServerError> {
        let (reply, bytes) = self.link.exchange(&read, Vec::new()).await.unwrap();
        reply.map(|()| bytes)
    }

    pub async fn read_at(
        &self,
        serial: u32,
        offset: u64,
        length: u64,
    ) -> Result<Bytes, ServerError> {
        let length = length as u32;
        self.read(Read { object: object(serial), offset, length, checksum: None }).await
    }

    /// Reads what [`Self::put`] wrote. Any bytes that come must be right.
    pub async fn get(&self, serial: u32, slot: u64, length: u64) -> Result<(), ServerError> {
        let (expected, offset) = (content(serial, slot, length), slot * self.stripe);
        let (length, checksum) = (length as u32, Some(checksum(&expected)));
        let bytes = self.read(Read { object: object(serial), offset, length, checksum }).await?;
        assert_eq!(bytes, expected);
        Ok(())
    }

    pub fn part(&self, serial: u32, bytes: u64) -> Part {
        Part { server: ServerId(0), object: object(serial), boot: self.boot, bytes }
    }

    /// Writes and seals an object of stripes with these lengths.
    pub async fn store(&self, serial: u32, lengths: &[u64]) -> Part {
        for (slot, length) in (0..).zip(lengths) {
            self.put(serial, slot, *length).await.unwrap();
        }
        let part = self.part(serial, lengths.iter().sum());
        assert_eq!(self.ask(Seal(vec![part])).await.0, []);
        part
    }
}

/// What outlives a server.
pub struct Site {
    pub machine: Arc<TestMachine>,
    pub host: Host,
    pub cluster: Cluster,
    pub catalog: Arc<FlakyCatalog>,
    pub disk: MemoryDisk,
}

impl Site {
    pub async fn new(seed: u64) -> Self {
        let machine = TestMachine::new(seed);
        let host = Host::new(machine.clone());
        let cluster = Cluster { stripe: STRIPE, ..cluster_of_one() };
        Self {
            catalog: FlakyCatalog::open(&host).await,
            machine,
            host,
            cluster,
            disk: MemoryDisk::default(),
        }
    }

    pub async fn start_on(&self, disk: Arc<dyn Disk>) -> Result<Running, SheafError> {
        Running::begin(&self.host, &self.cluster, ServerId(0), disk, self.catalog.clone()).await
    }

    /// Kills any earlier boot, and starts another.
    pub async fn start(&self) -> Running {
        self.start_on(self.disk.mount()).await.unwrap()
    }

    pub async fn fence_in_catalog(&self) {
        assert!(self.catalog.ledger(&self.host).renew(ATTEMPT, &BTreeSet::from([EPOCH])).await);
    }
}

/// A site with a server running, and a way to its files behind its back.
pub struct Rig {
    pub site: Site,
    pub files: Arc<dyn Disk>,
    server: Running,
}

impl Rig {
    pub async fn new() -> Self {
        Self::on(Site::new(0).await).await
    }

    pub async fn on(site: Site) -> Self {
        let files = site.disk.mount();
        let server = site.start_on(files.clone()).await.unwrap();
        // Its first copy of the catalog takes room and disk operations, which tests count.
        server.ask(Replicate::default()).await.ok();
        Self { server, files, site }
    }

    pub async fn restart(self) -> Self {
        drop(self.server);
        Self::on(self.site).await
    }

    /// Flips a bit in the write that begins at `start`.
    pub fn flip(&self, name: &str, start: u64, at: u64) {
        let mut bytes = self.files.read(name, start, at + 1).unwrap().to_vec();
        bytes[at as usize] ^= 1 << (at % 8);
        self.files.write(name, start, &bytes).unwrap();
    }
}

impl Deref for Rig {
    type Target = Running;

    fn deref(&self) -> &Running {
        &self.server
    }
}
