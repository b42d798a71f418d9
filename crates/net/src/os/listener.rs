//! Taking connections from anyone, and passing on only those that show the key.
//!
//! Handshakes are limited in number, in time and in bytes. When all places are taken the oldest
//! handshake makes way, so strangers who stall cannot keep others out. It is first given a grace
//! period, so that in a crowd of honest clients the late ones wait and do not push the early out.
//! Grace is counted in ticks, which stretch when it is we who are too busy to finish handshakes.
//! Only a caller who shows the [pass](super::pass) gets that grace, or a queue of strangers would outlast a
//! dial. One whose first message lacks it gets none, and one who has yet to send that message gets little.
//!
//! A listener that is short of descriptors tells each caller so, and hangs up.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sheaf_core::timeouts;
use socket2::{SockAddr, Socket};
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::credentials::Credentials;
use super::handshake::{Terms, greet, turn_away};
use super::pass::PassCheck;
use super::socket::{self, Priority, Stream, StreamWatch, explain};
use super::unmapped::OwnName;
use super::{Site, address, descriptors, sys};
use crate::{Address, Interface, Listener, Pipe, Watched, above_standard};

const MAX_HANDSHAKES: u64 = 512;
const LEAST_HANDSHAKES: u64 = 8;
/// With so many handshakes in progress, a caller without the pass is not worth a signature.
const CROWD: usize = 64;
/// How often to look for a free place while there is none.
const TICK: Duration = Duration::from_millis(5);
const GRACE_TICKS: u32 = 100;
const MUTE_GRACE_TICKS: u32 = 10;
const GRACE: Duration = TICK.saturating_mul(GRACE_TICKS);

/// How many listeners this process has.
static LISTENERS: AtomicU64 = AtomicU64::new(0);

/// How many handshakes one listener may have in progress. All together take at most half of the
/// process's descriptors, or strangers could leave it none with which to commit.
fn handshake_places() -> usize {
    let share = descriptors::descriptor_limit() / 2 / LISTENERS.load(Relaxed).max(1);
    share.clamp(LEAST_HANDSHAKES, MAX_HANDSHAKES) as usize
}

/// The listening socket. The task that accepts from it must not be able to keep it open.
type Listening = Arc<Mutex<Option<AsyncFd<Socket>>>>;

/// Why the last caller was turned away, unless another has been let in since.
type TurnedAway = Arc<Watched<Option<String>>>;

pub struct OsListener {
    address: Address,
    listening: Listening,
    /// Each holds a descriptor, and so the limit on those is the limit on this.
    pipes: mpsc::UnboundedReceiver<Pipe>,
    turned_away: TurnedAway,
    own_name: Option<OwnName>,
    _acceptor: AbortOnDropHandle<()>,
}

impl OsListener {
    /// Listens, on the current runtime.
    pub fn bind(site: &Site, keys: &Credentials, asked: &Address) -> io::Result<Self> {
        let place = address::for_listening(asked)?;
        let socket = socket::open(&place, Priority::Ordinary).map_err(explain)?;
        socket.set_reuse_address(true)?;
        socket.bind(&place)?;
        // The kernel cuts the backlog down to `net.core.somaxconn`.
        socket.listen(i32::MAX)?;
        let address = address::as_bound(asked, &socket.local_addr()?)?;
        let listening = Arc::new(Mutex::new(Some(sys::register(socket)?)));
        let (admitted, pipes) = mpsc::unbounded_channel();
        let turned_away = TurnedAway::default();
        let acceptor = Acceptor {
            turned_away: turned_away.clone(),
            listening: listening.clone(),
            keys: keys.clone(),
            terms: Terms::new(site, &address),
            ticks: 0,
            handshakes: VecDeque::new(),
            admitted,
        };
        LISTENERS.fetch_add(1, Relaxed);
        let _acceptor = AbortOnDropHandle::new(tokio::spawn(acceptor.run()));
        let own_name = place.is_unix().then(|| OwnName::note(place));
        Ok(Self { address, listening, pipes, turned_away, own_name, _acceptor })
    }

    /// Listens on `interface`, or else on the best. The search for a free port starts at a `random` one.
    pub fn bind_anywhere(
        site: &Site,
        keys: &Credentials,
        interface: Option<&Interface>,
        random: u64,
    ) -> io::Result<Self> {
        let ip = address::own_ip(&site.cluster, interface).map_err(explain)?;
        let ports = site.cluster.node_ports.clone().unwrap_or(0..=0);
        let start = random as usize % ports.len().max(1);
        for port in ports.clone().cycle().skip(start).take(ports.len()) {
            match Self::bind(site, keys, &Address::Network(SocketAddr::new(ip, port).to_string())) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                outcome => return outcome,
            }
        }
        let reason = format!("{ip} has no free port: see node_ports in the cluster file");
        Err(io::Error::new(io::ErrorKind::AddrInUse, reason))
    }
}

#[async_trait]
impl Listener for OsListener {
    fn address(&self) -> Address {
        self.address.clone()
    }

    async fn accept(&mut self) -> Pipe {
        match self.pipes.recv().await {
            Some(pipe) => pipe,
            // The runtime has stopped.
            None => std::future::pending().await,
        }
    }

    fn shut_out(&self, duration: Duration) -> BoxFuture<'static, String> {
        let turned_away = self.turned_away.clone();
        Box::pin(async move {
            loop {
                let why = turned_away.wait_for(|why| why.clone()).await;
                if timeout(duration, turned_away.wait_until(Option::is_none)).await.is_err() {
                    return why;
                }
            }
        })
    }
}

impl Drop for OsListener {
    fn drop(&mut self) {
        // Once the socket is closed, anybody can take its name.
        self.own_name = None;
        if let (Some(socket), Address::Local(_)) = (self.listening.lock().take(), &self.address) {
            // A forked child keeps the socket and its name. Callers must not wait there for ever.
            socket.get_ref().shutdown(Shutdown::Both).ok();
        }
        LISTENERS.fetch_sub(1, Relaxed);
    }
}

struct Acceptor {
    listening: Listening,
    keys: Credentials,
    terms: Terms,
    turned_away: TurnedAway,
    ticks: u64,
    /// Oldest first.
    handshakes: VecDeque<Handshake>,
    admitted: mpsc::UnboundedSender<Pipe>,
}

struct Handshake {
    /// The tick at which it began.
    began: u64,
    stream: StreamWatch,
    pass: PassCheck,
    task: AbortOnDropHandle<()>,
}

impl Handshake {
    fn has_had_grace(&self, now: u64) -> bool {
        let age = now - self.began;
        let is_stranger = match self.pass.was_shown() {
            Some(has_pass) => !has_pass,
            None => age >= MUTE_GRACE_TICKS.into() && !self.stream.has_unread(),
        };
        is_stranger || age >= GRACE_TICKS.into()
    }
}

impl Acceptor {
    async fn run(mut self) {
        loop {
            let arrival = poll_fn(|context| self.poll_accept(context)).await;
            self.make_room().await;
            let greeted = match arrival {
                Ok((socket, peer)) => self.greet_or_turn_away(socket, peer).await,
                Err(error) => Err(error),
            };
            if let Err(error) = greeted {
                // Most likely descriptors have run out, and it may be strangers who hold them.
                tracing::warn!("cannot accept a connection: {}", explain(error));
                tokio::join!(self.end_handshakes(), sleep(GRACE));
            }
        }
    }

    async fn greet_or_turn_away(&mut self, socket: Socket, peer: SockAddr) -> io::Result<()> {
        if descriptors::refuse_reserve(&socket).is_ok() {
            return self.start_greeting(socket, peer);
        }
        self.end_handshakes().await;
        // That may have freed a lower descriptor, which a copy would get.
        let copy = socket.try_clone();
        match copy.and_then(|copy| descriptors::refuse_reserve(&copy).map(|()| copy)) {
            Ok(copy) => self.start_greeting(copy, peer),
            Err(shortage) => {
                let (stream, why) = (Stream::adopt(socket, &peer)?, explain(shortage).to_string());
                // One at a time and briefly, so that the rest of the reserve stays free.
                let told = timeout(GRACE, turn_away(stream, self.keys.clone(), why.clone())).await;
                if let Ok(Ok(())) = told {
                    self.turned_away.update(|turned_away| *turned_away = Some(why));
                }
                Ok(())
            }
        }
    }

    /// Gives the handshakes in progress their grace, and then closes those that have not finished.
    async fn end_handshakes(&mut self) {
        let deadline = Instant::now() + GRACE;
        for Handshake { task: mut handshake, .. } in self.handshakes.drain(..) {
            if timeout_at(deadline, &mut handshake).await.is_err() {
                handshake.abort();
                handshake.await.ok();
            }
        }
    }

    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<(Socket, SockAddr)>> {
        let Some(listening) = &*self.listening.lock() else { return Poll::Pending };
        loop {
            let accept =
                |listening: &AsyncFd<Socket>| descriptors::open(|| accept(listening.get_ref()));
            match ready!(listening.poll_read_ready(context))?.try_io(accept) {
                Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Ok(arrival) => return Poll::Ready(arrival),
                Err(_would_block) => {}
            }
        }
    }

    async fn make_room(&mut self) {
        loop {
            self.handshakes.retain(|handshake| !handshake.task.is_finished());
            if self.handshakes.len() < handshake_places() {
                return;
            }
            match self.handshakes.iter().position(|handshake| handshake.has_had_grace(self.ticks)) {
                Some(oldest) => drop(self.handshakes.remove(oldest)),
                None => {
                    sleep(TICK).await;
                    self.ticks += 1;
                }
            }
        }
    }

    fn start_greeting(&mut self, socket: Socket, peer: SockAddr) -> io::Result<()> {
        let stream = Stream::adopt(socket, &peer)?;
        let watch = stream.watch();
        let pass = PassCheck::new(self.handshakes.len() >= CROWD);
        let greeting = greet(stream, self.keys.clone(), self.terms.clone(), pass.clone());
        self.turned_away.update(Option::take);
        let (admitted, peer) = (self.admitted.clone(), peer.as_socket());
        let handshake = tokio::spawn(async move {
            match timeout(timeouts::HANDSHAKE, greeting)
                .await
                .unwrap_or_else(|late| Err(late.into()))
            {
                Ok(pipe) => drop(admitted.send(pipe)),
                // Not louder, or any stranger could fill the log.
                Err(error) => tracing::debug!(?peer, "turned a connection away: {error}"),
            }
        });
        let task = AbortOnDropHandle::new(handshake);
        self.handshakes.push_back(Handshake { began: self.ticks, stream: watch, pass, task });
        Ok(())
    }
}

fn accept(listening: &Socket) -> io::Result<(Socket, SockAddr)> {
    let mut peer = None;
    let socket = above_standard(|| {
        let (socket, address) = listening.accept()?;
        peer = Some(address);
        Ok(socket)
    })?;
    Ok((socket, peer.ok_or(io::ErrorKind::ConnectionAborted)?))
}
