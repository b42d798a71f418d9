//! A machine on tokio's paused clock, with one address, whose blocking work ends in a seeded order.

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
use sheaf_net::{Address, Flaw, Frame, Listener, Machine, Pipe, Receiver, Sender, Step, Watched};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

pub struct Bench {
    started: Instant,
    draws: AtomicU64,
    door: Mutex<Option<UnboundedSender<Pipe>>>,
    pub flaw: Mutex<Option<Flaw>>,
    /// Whoever reaches this step waits there.
    pub held: Arc<Watched<Option<Step>>>,
}

impl Bench {
    pub fn new(seed: u64) -> Arc<Self> {
        let (door, flaw, held) = Default::default();
        Arc::new(Self { started: Instant::now(), draws: scramble(seed).into(), door, flaw, held })
    }
}

impl Machine for Bench {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn date(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        scramble(self.draws.fetch_add(1, Relaxed))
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

    fn dial(&self, _: &Address) -> BoxFuture<'static, io::Result<Pipe>> {
        let ((there, from_here), (here, from_there)) = (unbounded_channel(), unbounded_channel());
        let knocked =
            self.door.lock().as_ref().and_then(|door| door.send(pipe(here, from_here)).ok());
        let dialled = knocked.map(|()| pipe(there, from_there));
        std::future::ready(dialled.ok_or(io::ErrorKind::ConnectionRefused.into())).boxed()
    }

    fn listen(&self, _: &Address) -> io::Result<Box<dyn Listener>> {
        self.listen_anywhere()
    }

    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>> {
        let (door, knocks) = unbounded_channel();
        *self.door.lock() = Some(door);
        Ok(Box::new(Door(knocks)))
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

    fn has_flaw(&self, flaw: Flaw) -> bool {
        *self.flaw.lock() == Some(flaw)
    }
}

struct Door(UnboundedReceiver<Pipe>);

#[async_trait]
impl Listener for Door {
    fn address(&self) -> Address {
        Address::Local("bench".into())
    }

    async fn accept(&mut self) -> Pipe {
        self.0.recv().await.unwrap()
    }
}

struct Outlet(UnboundedSender<Frame>);

struct Inlet {
    frames: UnboundedReceiver<Frame>,
    bulk: Vec<u8>,
    progress: Arc<AtomicU64>,
}

fn pipe(outgoing: UnboundedSender<Frame>, frames: UnboundedReceiver<Frame>) -> Pipe {
    let progress = Arc::<AtomicU64>::default();
    let inlet = Inlet { frames, bulk: Vec::new(), progress: progress.clone() };
    Pipe { sender: Box::new(Outlet(outgoing)), receiver: Box::new(inlet), progress }
}

#[async_trait]
impl Sender for Outlet {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        frames.into_iter().try_for_each(|frame| self.0.send(frame).map_err(io::Error::other))
    }
}

#[async_trait]
impl Receiver for Inlet {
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
}
