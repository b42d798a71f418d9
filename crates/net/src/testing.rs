//! A machine on tokio's paused clock, with a network in memory, whose blocking work ends in a seeded order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sheaf_core::codec::scramble;
use sheaf_core::message::Identity;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use crate::{
    Address, DiskAccess, Frame, InjectedBug, Listener, Machine, Pipe, Receiver, Sender, Step,
    Watched,
};

/// The machine. All that runs on it shares one network.
pub struct TestMachine {
    started: Instant,
    rng: AtomicU64,
    listeners: Mutex<BTreeMap<String, UnboundedSender<Pipe>>>,
    /// The deliberate bug that is switched on.
    pub bug: Mutex<Option<InjectedBug>>,
    /// Whoever reaches this step waits there.
    pub held: Arc<Watched<Option<Step>>>,
    /// Disk work of this kind does not begin.
    pub hung: Arc<Watched<Option<DiskAccess>>>,
}

impl TestMachine {
    /// A machine whose random numbers follow from `seed`.
    pub fn new(seed: u64) -> Arc<Self> {
        let (listeners, bug, held, hung) = Default::default();
        Arc::new(Self {
            started: Instant::now(),
            rng: scramble(seed).into(),
            listeners,
            bug,
            held,
            hung,
        })
    }
}

impl Machine for TestMachine {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn date(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        scramble(self.rng.fetch_add(1, Relaxed))
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::spawn(sleep(Duration::from_millis(self.random() % 4)).map(|()| work()));
    }

    fn spawn_disk_work(&self, access: DiskAccess, work: Box<dyn FnOnce() + Send>) {
        let (hung, latency) = (self.hung.clone(), Duration::from_millis(self.random() % 4));
        tokio::spawn(sleep(latency).then(async move |()| {
            hung.wait_until(|hung| *hung != Some(access)).await;
            work();
        }));
    }

    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Pipe>> {
        let ((there, from_here), (here, from_there)) = (unbounded_channel(), unbounded_channel());
        let listener = self.listeners.lock().get(&address.to_string()).cloned();
        let queued =
            listener.and_then(|listener_queue| listener_queue.send(pipe(here, from_here)).ok());
        let dialled = queued.map(|()| pipe(there, from_there));
        std::future::ready(dialled.ok_or(io::ErrorKind::ConnectionRefused.into())).boxed()
    }

    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (listener_queue, arrivals) = unbounded_channel();
        self.listeners.lock().insert(address.to_string(), listener_queue);
        Ok(Box::new(TestListener(arrivals, address.clone())))
    }

    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>> {
        self.listen(&Address::Local("bench".into()))
    }

    fn widen(self: Arc<Self>) -> Arc<dyn Machine> {
        self
    }

    fn identity(&self) -> Identity {
        Identity::default()
    }

    fn reach(&self, step: Step) -> BoxFuture<'static, ()> {
        let held = self.held.clone();
        async move { held.wait_until(|held| *held != Some(step)).await }.boxed()
    }

    fn is_bug_injected(&self, bug: InjectedBug) -> bool {
        *self.bug.lock() == Some(bug)
    }
}

struct TestListener(UnboundedReceiver<Pipe>, Address);

#[async_trait]
impl Listener for TestListener {
    fn address(&self) -> Address {
        self.1.clone()
    }

    async fn accept(&mut self) -> Pipe {
        self.0.recv().await.expect("nobody else listens at the address meanwhile")
    }
}

struct TestSender(UnboundedSender<Frame>);

struct TestReceiver {
    frames: UnboundedReceiver<Frame>,
    bulk: Vec<u8>,
    progress: Arc<AtomicU64>,
}

fn pipe(outgoing: UnboundedSender<Frame>, frames: UnboundedReceiver<Frame>) -> Pipe {
    let progress = Arc::<AtomicU64>::default();
    let receiver = TestReceiver { frames, bulk: Vec::new(), progress: progress.clone() };
    Pipe { sender: Box::new(TestSender(outgoing)), receiver: Box::new(receiver), progress }
}

#[async_trait]
impl Sender for TestSender {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        frames.into_iter().try_for_each(|frame| self.0.send(frame).map_err(io::Error::other))
    }
}

#[async_trait]
impl Receiver for TestReceiver {
    async fn head(&mut self) -> io::Result<(Vec<u8>, usize)> {
        let frame = self.frames.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
        self.progress.fetch_add(1, Relaxed);
        self.bulk = frame.bulk.concat();
        Ok((frame.head, self.bulk.len()))
    }

    async fn bulk(&mut self, into: &mut [u8]) -> io::Result<()> {
        into.copy_from_slice(&self.bulk);
        Ok(())
    }

    async fn skip_bulk(&mut self) -> io::Result<()> {
        Ok(())
    }
}
