//! Stand-ins for storage servers, whose disks can be made to hang.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::cluster::ServerConfig;
use sheaf_core::image::{Blob, Part};
use sheaf_core::message::server::{
    ExpectServer, Fence, Health, PartErrors, Probe, Read, Seal, SealOwn, ServerError, Stored, Write,
};
use sheaf_core::{AttemptId, Boot, ByteRange, Call, Cluster, Epoch, ObjectId, RunId, ServerId};
use sheaf_net::testing::TestMachine;
use sheaf_net::{Address, Answer, Budget, Host, Incoming, JoinHandle, Router, Service, Watched};
use sheaf_store::{Reader, SegmentWriter, Servers, Writer};

pub const STRIPE: usize = 1024;
/// The default of `suspect_after`.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Working,
    HungSince(Duration),
    /// Hung, without the server saying so.
    SecretlyHung,
}

pub struct Disk {
    host: Host,
    state: Watched<State>,
    sync_takes: Mutex<Duration>,
    /// So many more seals find their parts missing.
    restarts: Mutex<u32>,
    stripes: Mutex<BTreeMap<(ObjectId, u64), Bytes>>,
    has_heard_of_fence: Mutex<bool>,
    lacks_catalog: Watched<bool>,
    reads: Mutex<Reads>,
}

/// A server answers reads one after another.
#[derive(Default)]
struct Reads {
    each_takes: Duration,
    busy_until: Duration,
    /// How long each has had to wait.
    waits: Vec<Duration>,
}

impl Disk {
    pub fn hang(&self) {
        self.state.update(|state| *state = State::HungSince(self.host.now()));
    }

    pub fn hang_secretly(&self) {
        self.state.update(|state| *state = State::SecretlyHung);
    }

    pub fn recover(&self) {
        self.state.update(|state| *state = State::Working);
    }

    pub fn make_syncs_take(&self, length: Duration) {
        *self.sync_takes.lock() = length;
    }

    pub fn make_reads_take(&self, length: Duration) {
        self.reads.lock().each_takes = length;
    }

    /// Puts other work of this `length` in its queue of reads, and says how long the queue then is.
    pub fn keep_busy(&self, length: Duration) -> Duration {
        let (now, mut reads) = (self.host.now(), self.reads.lock());
        reads.busy_until = reads.busy_until.max(now) + length;
        reads.busy_until.saturating_sub(now)
    }

    /// How long each read that it was asked for has had to wait.
    pub fn read_waits(&self) -> Vec<Duration> {
        self.reads.lock().waits.clone()
    }

    async fn queue_read(&self) {
        let length = self.reads.lock().each_takes;
        let wait = self.keep_busy(length);
        self.reads.lock().waits.push(wait);
        if !wait.is_zero() {
            self.host.sleep(wait).await;
        }
    }

    pub fn restart_before_seals(&self, count: u32) {
        *self.restarts.lock() = count;
    }

    pub fn set_lacks_catalog(&self, lacks: bool) {
        self.lacks_catalog.update(|it| *it = lacks);
    }

    pub fn stripe_count(&self) -> usize {
        self.stripes.lock().len()
    }

    pub fn has_heard_of_fence(&self) -> bool {
        *self.has_heard_of_fence.lock()
    }

    async fn until_working(&self) {
        self.state.wait_until(|state| *state == State::Working).await;
    }

    async fn sync(self: Arc<Self>, Seal(parts): Seal) -> PartErrors {
        if *self.restarts.lock() > 0 {
            *self.restarts.lock() -= 1;
            return PartErrors(parts.iter().map(|it| (it.object, ServerError::Missing)).collect());
        }
        self.until_working().await;
        self.hang();
        let (disk, done) = (self.clone(), self.host.sleep(*self.sync_takes.lock()));
        self.host.task(futures::FutureExt::map(done, move |()| disk.recover())).detach();
        self.until_working().await;
        PartErrors(Vec::new())
    }

    fn health(&self) -> Health {
        let disk_stall = match self.state.read(|state| *state) {
            State::HungSince(since) => self.host.now().saturating_sub(since),
            State::Working | State::SecretlyHung => Duration::ZERO,
        };
        Health { disk_stall, ..Health::default() }
    }

    /// Like a real server, it stops reading a link when it has no room for more writes.
    fn service(self: Arc<Self>) -> Service {
        Router::new(self)
            .admitting(Budget::new(2 * STRIPE))
            .on(|disk, Incoming::<Write> { request, bulk, .. }| async move {
                let in_touch = disk.lacks_catalog.wait_until(|lacks| !lacks);
                disk.host.timeout(SUSPECT_AFTER, in_touch).await.ok_or(ServerError::OutOfTouch)?;
                if bulk.is_empty() {
                    return Ok(Stored { boot: Boot(1), ..Stored::default() });
                }
                disk.until_working().await;
                let copy = Bytes::copy_from_slice(&bulk);
                let mut stripes = disk.stripes.lock();
                stripes.insert((request.object, request.offset), copy);
                let of_object = stripes.iter().filter(|((object, _), _)| *object == request.object);
                let taken = of_object.map(|(_, stripe)| stripe.len() as u64).sum();
                Ok(Stored { boot: Boot(1), taken, follows: None })
            })
            .on(|disk, Incoming::<Read> { request, .. }| async move {
                disk.queue_read().await;
                disk.until_working().await;
                let start = request.offset % STRIPE as u64;
                let stripe = disk.stripes.lock()[&(request.object, request.offset - start)].clone();
                let range = ByteRange::at(start, request.length.into());
                Answer::with_bulk(Ok(()), stripe.slice(range.indices()))
            })
            .on(|_, _: Incoming<ExpectServer>| std::future::ready(Ok(())))
            .on(|disk, asked: Incoming<Seal>| disk.sync(asked.request))
            .on(|disk, asked: Incoming<SealOwn>| disk.sync(Seal(vec![asked.request.0])))
            .on(|disk, _: Incoming<Probe>| std::future::ready(disk.health()))
            .on(|disk, _: Incoming<Fence>| async move { *disk.has_heard_of_fence.lock() = true })
            .build()
    }
}

pub struct Rig {
    pub host: Host,
    pub servers: Arc<Servers>,
    disks: Vec<Arc<Disk>>,
    serving: BTreeMap<ServerId, JoinHandle<Infallible>>,
}

impl Rig {
    pub fn new(count: u16, parity: u8) -> Self {
        let host = Host::new(TestMachine::new(0));
        let (mut cluster, mut disks) = (Cluster::default(), vec![]);
        (cluster.parity, cluster.stripe) = (parity, STRIPE as u64);
        for id in (0..count).map(ServerId) {
            let (state, sync_takes, restarts, stripes, has_heard_of_fence, lacks_catalog) =
                Default::default();
            let host = host.clone();
            let disk = Disk {
                host,
                state,
                sync_takes,
                restarts,
                stripes,
                has_heard_of_fence,
                lacks_catalog,
                reads: Mutex::default(),
            };
            disks.push(Arc::new(disk));
            let address = format!("s{id}:1");
            let (dir, failure_domain, retired) = Default::default();
            cluster.servers.push(ServerConfig { id, address, dir, failure_domain, retired });
        }
        let servers = Servers::new(&host, &Arc::new(cluster), 0, 1);
        let mut rig = Self { servers, host, disks, serving: BTreeMap::new() };
        (0..count).for_each(|id| rig.start(ServerId(id)));
        rig
    }

    pub fn start(&mut self, server: ServerId) {
        let address = self.servers.cluster().server(server).unwrap().address.clone();
        let listener = self.host.listen(&Address::Network(address)).unwrap();
        let (there, service) =
            (self.host.clone(), self.disks[usize::from(server.0)].clone().service());
        let serve = async move { sheaf_net::serve(&there, listener, service, SUSPECT_AFTER).await };
        self.serving.insert(server, self.host.task(serve));
    }

    pub fn disk(&self, server: ServerId) -> &Disk {
        &self.disks[usize::from(server.0)]
    }

    pub fn kill(&mut self, server: ServerId) {
        self.serving.remove(&server);
    }

    pub fn writer(&self, serial: u32) -> Writer {
        Writer::new(&self.servers, object(serial), BTreeSet::new())
    }

    pub fn reader(&self) -> Reader {
        Reader::new(&self.servers, BTreeSet::new())
    }

    /// Stores one full group.
    pub async fn put(&self, serial: u32) -> Blob {
        self.writer(serial).put(content(8 * STRIPE)).await.unwrap()
    }

    /// Reads the first bytes of what [`Self::put`] stored, and checks them.
    pub async fn check(&self, blob: &Blob, length: usize) {
        let chunks = self.reader().read(blob, ByteRange::at(0, length as u64)).await.unwrap();
        assert_eq!(chunks.concat(), content(length));
    }

    /// Whether each of these servers seals a part.
    pub async fn seal_on(&self, servers: impl Iterator<Item = u16>) -> bool {
        let part = |id| Part { server: ServerId(id), object: object(0), boot: Boot(1), bytes: 1 };
        self.servers.seal(servers.map(part)).await.is_empty()
    }

    /// The output of `work`, which must come within `limit` of virtual time.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> T {
        self.host.timeout(limit, work).await.expect("it took too long")
    }
}

pub fn object(serial: u32) -> ObjectId {
    ObjectId { attempt: AttemptId { run: RunId(1), call: Call(1) }, epoch: Epoch(1), serial }
}

pub fn content(length: usize) -> Bytes {
    (0..length as u64).map(|at| sheaf_core::codec::scramble(at) as u8).collect()
}

/// The server of a stripe of the first group.
pub fn server_of(blob: &Blob, stripe: usize) -> ServerId {
    blob.groups()[0].stripes[stripe].server
}
