//! Taking connections from anyone, and passing on only those that show the key.
//!
//! Handshakes are limited in number, in time and in bytes. When all places are taken the oldest
//! handshake makes way, so strangers who stall cannot keep others out. It is first given a grace
//! period, so that in a crowd of honest clients the late ones wait and do not push the early out.
//! Grace is counted in ticks, which stretch when it is we who are too busy to finish handshakes.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use socket2::{SockAddr, Socket};
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::handshake::{Hello, greet};
use super::socket::{self, Stream, explain, with_a_descriptor};
use super::{Keys, Site, address, sys};
use crate::{Address, Listener, Pipe};

const MAX_HANDSHAKES: usize = 512;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(30);
/// How often to look for a free place while there is none.
const TICK: Duration = Duration::from_millis(5);
const GRACE_TICKS: u32 = 100;

/// The listening socket. The task that accepts from it must not be able to keep it open.
type Door = Arc<Mutex<Option<AsyncFd<Socket>>>>;

pub struct OsListener {
    address: Address,
    door: Door,
    /// Each holds a descriptor, and so the limit on those is the limit on this.
    pipes: mpsc::UnboundedReceiver<Pipe>,
    _porter: AbortOnDropHandle<()>,
}

impl OsListener {
    /// Listens, on the current runtime.
    pub fn bind(site: &Site, asked: &Address) -> io::Result<Self> {
        let place = address::for_listening(asked)?;
        let socket = socket::open(&place).map_err(explain)?;
        socket.set_reuse_address(true)?;
        socket.bind(&place)?;
        // The kernel cuts the backlog down to `net.core.somaxconn`.
        socket.listen(i32::MAX)?;
        let address = address::as_bound(asked, &socket.local_addr()?)?;
        let door = Arc::new(Mutex::new(Some(sys::register(socket)?)));
        let (admitted, pipes) = mpsc::unbounded_channel();
        let porter = Porter {
            door: door.clone(),
            keys: site.keys.clone(),
            hello: Hello::new(site, &address),
            ticks: 0,
            handshakes: VecDeque::new(),
            admitted,
        };
        let _porter = AbortOnDropHandle::new(tokio::spawn(porter.run()));
        Ok(Self { address, door, pipes, _porter })
    }

    /// Listens on the cluster's network. The search for a free port starts where `luck` says.
    pub fn bind_anywhere(site: &Site, luck: u64) -> io::Result<Self> {
        let ip = address::own_ip(&site.cluster).map_err(explain)?;
        let ports = site.cluster.node_ports.clone().unwrap_or(0..=0);
        let start = luck as usize % ports.len().max(1);
        for port in ports.clone().cycle().skip(start).take(ports.len()) {
            match Self::bind(site, &Address::Network(SocketAddr::new(ip, port).to_string())) {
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
}

impl Drop for OsListener {
    fn drop(&mut self) {
        self.door.lock().take();
    }
}

struct Porter {
    door: Door,
    keys: Keys,
    hello: Hello,
    ticks: u64,
    /// With the tick at which each one's grace ends, oldest first.
    handshakes: VecDeque<(u64, AbortOnDropHandle<()>)>,
    admitted: mpsc::UnboundedSender<Pipe>,
}

impl Porter {
    async fn run(mut self) {
        loop {
            let arrival = poll_fn(|context| self.poll_accept(context)).await;
            self.make_room().await;
            if let Err(error) = arrival.and_then(|(socket, peer)| self.start_greeting(socket, peer))
            {
                // Most likely descriptors have run out, and it may be strangers who hold them.
                tracing::warn!("cannot accept a connection: {}", explain(error));
                sleep(TICK * GRACE_TICKS).await;
                self.handshakes.clear();
            }
        }
    }

    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<(Socket, SockAddr)>> {
        let Some(door) = &*self.door.lock() else { return Poll::Pending };
        loop {
            let accept = |door: &AsyncFd<Socket>| with_a_descriptor(|| door.get_ref().accept());
            match ready!(door.poll_read_ready(context))?.try_io(accept) {
                Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Ok(arrival) => return Poll::Ready(arrival),
                Err(_would_block) => {}
            }
        }
    }

    async fn make_room(&mut self) {
        loop {
            self.handshakes.retain(|(_, handshake)| !handshake.is_finished());
            if self.handshakes.len() < MAX_HANDSHAKES {
                return;
            } else if self.ticks < self.handshakes[0].0 {
                sleep(TICK).await;
                self.ticks += 1;
            } else {
                self.handshakes.pop_front();
            }
        }
    }

    fn start_greeting(&mut self, socket: Socket, peer: SockAddr) -> io::Result<()> {
        let greeting = greet(Stream::adopt(socket, &peer)?, self.keys.clone(), self.hello.clone());
        let (admitted, peer) = (self.admitted.clone(), peer.as_socket());
        let handshake = tokio::spawn(async move {
            match timeout(HANDSHAKE_LIMIT, greeting).await.unwrap_or_else(|late| Err(late.into())) {
                Ok(pipe) => drop(admitted.send(pipe)),
                // Not louder, or any stranger could fill the log.
                Err(error) => tracing::debug!(?peer, "turned a connection away: {error}"),
            }
        });
        let grace_ends = self.ticks + u64::from(GRACE_TICKS);
        self.handshakes.push_back((grace_ends, AbortOnDropHandle::new(handshake)));
        Ok(())
    }
}
