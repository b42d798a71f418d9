//! One thread and a paused clock for a whole cluster, on a network whose frames can be tampered
//! with.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sheaf_core::cluster::{
    AggregatorConfig, CatalogConfig, CatalogKind, CatalogMember, ServerConfig,
};
use sheaf_core::codec::scramble;
use sheaf_core::message::Identity;
use sheaf_core::{AggregatorId, AttemptId, Call, Cluster, Epoch, ObjectId, RunId, ServerId};
use sheaf_net::{Address, Frame, Host, Listener, Machine, Pipe, Receiver, Sender};
use tokio::time::Instant;

use crate::tamper::{LABEL, Tampering};

/// A hostile peer may keep others waiting, or working, for ever. These limits end the run instead.
const TIME_LIMIT: Duration = Duration::from_secs(30);
const FRAME_LIMIT: u64 = 20_000;

/// Five servers with stripes of 256 bytes, two aggregators and the embedded catalog.
pub fn small_cluster(parity: u8) -> Cluster {
    let server = |id| {
        let (address, dir) = (format!("server:{id}"), "data".into());
        ServerConfig { id: ServerId(id), address, dir, failure_domain: None, retired: false }
    };
    let aggregator = |id| {
        let (address, node) = (format!("aggregator:{id}"), format!("n{id}"));
        AggregatorConfig { id: AggregatorId(id), address, node, memory_mb: 256 }
    };
    let member = CatalogMember {
        id: 0,
        address: "catalog:0".into(),
        peer_address: None,
        dir: "data".into(),
    };
    Cluster {
        id: "small".into(),
        parity,
        stripe: 256,
        catalog: CatalogConfig { kind: CatalogKind::Embedded, members: vec![member] },
        servers: (0..5).map(server).collect(),
        aggregators: (0..2).map(aggregator).collect(),
        ..Cluster::default()
    }
}

pub fn object(serial: u32) -> ObjectId {
    ObjectId { attempt: AttemptId { run: RunId(1), call: Call(1) }, epoch: Epoch(1), serial }
}

/// Runs `scenario` on a new machine, and gives its result unless it ran out of time.
pub fn simulate<T>(
    tamperings: Vec<Tampering>,
    scenario: impl AsyncFnOnce(&Host) -> T,
) -> Option<T> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O always starts").block_on(async {
        let network = Arc::new(Network { tamperings: Mutex::new(tamperings), frames: 0.into() });
        let (listeners, draws) = Default::default();
        let host =
            Host::new(Arc::new(FuzzMachine { started: Instant::now(), network, listeners, draws }));
        host.timeout(TIME_LIMIT, scenario(&host)).await
    })
}

struct FuzzMachine {
    started: Instant,
    network: Arc<Network>,
    listeners: Mutex<BTreeMap<Address, UnboundedSender<Pipe>>>,
    draws: AtomicU64,
}

struct Network {
    tamperings: Mutex<Vec<Tampering>>,
    frames: AtomicU64,
}

impl Machine for FuzzMachine {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Pipe>> {
        let [near, far] = self.network.connect();
        let listener = self.listeners.lock().get(address).cloned();
        let dialled =
            listener.and_then(|listener| listener.unbounded_send(far).ok()).map(|()| near);
        async { dialled.ok_or(ErrorKind::ConnectionRefused.into()) }.boxed()
    }

    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (mut listeners, (listener, incoming)) = (self.listeners.lock(), unbounded());
        if listeners.get(address).is_some_and(|taken| !taken.is_closed()) {
            return Err(ErrorKind::AddrInUse.into());
        }
        listeners.insert(address.clone(), listener);
        Ok(Box::new(FuzzListener(address.clone(), incoming)))
    }

    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>> {
        self.listen(&Address::Network(format!("node:{}", self.random() % 10_000)))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::spawn(async { work() });
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn random(&self) -> u64 {
        scramble(self.draws.fetch_add(1, Relaxed))
    }

    fn date(&self) -> u64 {
        self.now().as_secs()
    }

    fn identity(&self) -> Identity {
        Identity::default()
    }

    fn widen(self: Arc<Self>) -> Arc<dyn Machine> {
        self
    }
}

struct FuzzListener(Address, UnboundedReceiver<Pipe>);

#[async_trait]
impl Listener for FuzzListener {
    fn address(&self) -> Address {
        self.0.clone()
    }

    async fn accept(&mut self) -> Pipe {
        self.1.select_next_some().await
    }
}

/// The kind of each request that has been sent one way, by its number. Replies do not repeat it.
type Asked = Arc<Mutex<BTreeMap<[u8; 8], u8>>>;

impl Network {
    fn connect(self: &Arc<Self>) -> [Pipe; 2] {
        let ((out, far), (back, near)) = (unbounded(), unbounded());
        let (here, there) = <(Asked, Asked)>::default();
        [(out, near, &here, &there), (back, far, &there, &here)].map(
            |(wire, frames, ours, theirs)| {
                let (network, progress) = (self.clone(), Arc::<AtomicU64>::default());
                Pipe {
                    sender: Box::new(Tap {
                        network,
                        wire,
                        ours: ours.clone(),
                        theirs: theirs.clone(),
                    }),
                    receiver: Box::new(End {
                        frames,
                        last: Frame::default(),
                        progress: progress.clone(),
                    }),
                    progress,
                }
            },
        )
    }
}

struct Tap {
    network: Arc<Network>,
    wire: UnboundedSender<Frame>,
    ours: Asked,
    theirs: Asked,
}

impl Tap {
    fn tampering(&self, frame: &Frame) -> Option<Vec<Frame>> {
        let (kind, is_reply) = match *frame.head.last_chunk::<LABEL>()? {
            [0, kind, number @ ..] => (*self.ours.lock().entry(number).or_insert(kind), false),
            [1, _, number @ ..] => (self.theirs.lock().remove(&number)?, true),
            _ => return None,
        };
        self.network
            .tamperings
            .lock()
            .iter_mut()
            .find_map(|tampering| tampering.hit(frame, kind, is_reply))
    }
}

#[async_trait]
impl Sender for Tap {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        for frame in
            frames.into_iter().flat_map(|frame| self.tampering(&frame).unwrap_or(vec![frame]))
        {
            let is_spent = self.network.frames.fetch_add(1, Relaxed) > FRAME_LIMIT;
            if is_spent || self.wire.unbounded_send(frame).is_err() {
                return Err(ErrorKind::BrokenPipe.into());
            }
        }
        Ok(())
    }
}

struct End {
    frames: UnboundedReceiver<Frame>,
    last: Frame,
    progress: Arc<AtomicU64>,
}

#[async_trait]
impl Receiver for End {
    async fn head(&mut self) -> io::Result<(Vec<u8>, usize)> {
        self.last = self.frames.next().await.ok_or(ErrorKind::UnexpectedEof)?;
        self.progress.fetch_add(1, Relaxed);
        Ok((std::mem::take(&mut self.last.head), self.last.bulk_len()))
    }

    async fn bulk(&mut self, into: &mut [u8]) -> io::Result<()> {
        into.copy_from_slice(&self.last.bulk.concat());
        Ok(())
    }

    async fn skip_bulk(&mut self) -> io::Result<()> {
        Ok(())
    }
}
