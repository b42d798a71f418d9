//! A connected stream socket, TCP or local.
//!
//! No error from here is `PermissionDenied` or `Unsupported`: those two are the handshake's
//! verdicts, which callers treat as final, and a firewall must not be able to imitate them.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use sheaf_core::timeouts;
use socket2::{SockAddr, Socket, TcpKeepalive, Type};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, ReadBuf};

use super::wake_mark::WakeMark;
use super::{ByteSource, address, descriptors, sys, unmapped};
use crate::{Address, above_standard};

/// Room for all the parcels that a rank may have on their way.
const LOCAL_SEND_BUFFER: usize = 2 << 20;

/// The most slices that the kernel takes in one call.
const MAX_SLICES: usize = 1024;
/// The pause before connecting again to a local listener whose backlog is full.
const BACKLOG_PAUSE: Duration = Duration::from_millis(10);
/// How many sockets are tried in turn, before the last is left to the kernel.
const FRESH_SOCKETS: u32 = 15;

static SENT: AtomicU64 = AtomicU64::new(0);
static RECEIVED: AtomicU64 = AtomicU64::new(0);

/// The bytes that this process has sent and received over TCP.
pub fn traffic() -> (u64, u64) {
    (SENT.load(Relaxed), RECEIVED.load(Relaxed))
}

/// Whether a socket may have one of the [`descriptors`] that are kept in reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Ordinary,
    Catalog,
}

/// One clone may read while another writes. The socket closes with the last.
pub struct Stream {
    socket: Arc<AsyncFd<Socket>>,
    pub is_tcp: bool,
    wake_mark: WakeMark,
}

impl Clone for Stream {
    fn clone(&self) -> Self {
        Self { socket: self.socket.clone(), is_tcp: self.is_tcp, wake_mark: WakeMark::new() }
    }
}

/// A look at a [`Stream`] that does not keep it open.
pub struct StreamWatch {
    socket: Weak<AsyncFd<Socket>>,
}

impl StreamWatch {
    /// Whether the other end has sent something that this end has yet to read.
    pub fn has_unread(&self) -> bool {
        let is_unread = |socket: Arc<AsyncFd<Socket>>| {
            socket.get_ref().peek(&mut [MaybeUninit::uninit()]).is_ok_and(|bytes| bytes > 0)
        };
        self.socket.upgrade().is_some_and(is_unread)
    }
}

impl Stream {
    /// Hands a socket to the current runtime.
    pub fn adopt(socket: Socket, peer: &SockAddr) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let socket = Arc::new(sys::register(socket)?);
        Ok(Self { socket, is_tcp: !peer.is_unix(), wake_mark: WakeMark::new() })
    }

    pub fn watch(&self) -> StreamWatch {
        StreamWatch { socket: Arc::downgrade(&self.socket) }
    }

    /// Connects to the first of the address's places that answers.
    pub async fn connect(address: &Address, priority: Priority) -> io::Result<Self> {
        let mut outcome = Err(ErrorKind::HostUnreachable.into());
        for place in address::for_dialing(address).await.map_err(explain)? {
            outcome = Self::connect_afresh(&place, priority).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome.map_err(explain)
    }

    /// The kernel repeats an unanswered SYN ever more rarely, and so would miss the end of a cut by
    /// many seconds. A new socket starts again at one a second.
    async fn connect_afresh(place: &SockAddr, priority: Priority) -> io::Result<Self> {
        for _ in 0..FRESH_SOCKETS {
            let connecting = Self::connect_to(place, priority);
            if let Ok(outcome) =
                tokio::time::timeout(timeouts::CONNECT_PER_SOCKET, connecting).await
            {
                return outcome;
            }
        }
        Self::connect_to(place, priority).await
    }

    async fn connect_to(place: &SockAddr, priority: Priority) -> io::Result<Self> {
        let socket = open(place, priority)?;
        let began = Instant::now();
        while let Err(error) = socket.connect(place) {
            match error.raw_os_error() {
                Some(libc::EINPROGRESS) => break,
                // Anybody can hold a local name with a backlog that is always full.
                Some(libc::EAGAIN) if began.elapsed() > timeouts::FULL_BACKLOG => {
                    return Err(io::Error::new(
                        ErrorKind::ConnectionRefused,
                        "its backlog is full",
                    ));
                }
                Some(libc::EAGAIN) => tokio::time::sleep(BACKLOG_PAUSE).await,
                _ => return Err(error),
            }
        }
        let stream = Self::adopt(socket, place)?;
        let error = stream.socket.writable().await?.get_inner().take_error()?;
        error.map_or(Ok(stream), Err)
    }

    /// Whether the other end is a process of this user, on a local socket.
    pub fn is_own_user(&self) -> io::Result<bool> {
        if self.is_tcp {
            return Ok(false);
        }
        unmapped::is_own_peer(self.socket.get_ref()).map_err(io::Error::other)
    }

    /// Sets the options that a connection should have.
    pub fn tune(&self) -> io::Result<()> {
        let socket = self.socket.get_ref();
        if !self.is_tcp {
            return socket.set_send_buffer_size(LOCAL_SEND_BUFFER).map_err(explain);
        }
        sys::retransmit_every_second(socket);
        let keepalive = TcpKeepalive::new()
            .with_time(timeouts::TCP_KEEPALIVE)
            .with_interval(timeouts::TCP_KEEPALIVE);
        (socket.set_tcp_nodelay(true))
            .and(socket.set_tcp_keepalive(&keepalive))
            .and(socket.set_tcp_user_timeout(Some(timeouts::TCP_GIVE_UP)))
            .map_err(explain)
    }

    /// Writes all of `parts`, in one system call if the socket has room.
    ///
    /// If `more_follows` at once, TCP keeps the last bytes back until they fill a packet.
    pub async fn write_all(&self, parts: &[Bytes], more_follows: bool) -> io::Result<()> {
        let flags = libc::MSG_NOSIGNAL | if more_follows { libc::MSG_MORE } else { 0 };
        let parts = parts.iter().filter(|part| !part.is_empty());
        let mut slices: Vec<_> = parts.map(|part| IoSlice::new(part)).collect();
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            let next = &unsent[..unsent.len().min(MAX_SLICES)];
            let sent =
                poll_fn(|context| self.poll_write(context, next, flags)).await.map_err(explain)?;
            self.count(&SENT, sent);
            IoSlice::advance_slices(&mut unsent, sent);
        }
        Ok(())
    }

    fn poll_write(
        &self,
        context: &mut Context,
        slices: &[IoSlice],
        flags: i32,
    ) -> Poll<io::Result<usize>> {
        let send =
            |socket: &AsyncFd<Socket>| socket.get_ref().send_vectored_with_flags(slices, flags);
        loop {
            if let Ok(sent) = ready!(self.socket.poll_write_ready(context))?.try_io(send) {
                return Poll::Ready(sent);
            }
        }
    }

    fn count(&self, counter: &AtomicU64, bytes: usize) {
        if self.is_tcp {
            counter.fetch_add(bytes as u64, Relaxed);
        }
    }
}

impl ByteSource for Stream {
    fn allow_unread_for(&mut self, patience: Duration) {
        self.wake_mark.patience = patience;
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            let Poll::Ready(readiness) = this.socket.poll_read_ready(context) else {
                if this.is_tcp {
                    this.wake_mark
                        .set(this.socket.get_ref(), buffer.remaining(), context)
                        .map_err(explain)?;
                }
                return Poll::Pending;
            };
            let mut readiness = readiness?;
            let room = buffer.initialize_unfilled();
            let Ok(read) = readiness.try_io(|socket| socket.get_ref().read(room)) else { continue };
            let read = read.map_err(explain)?;
            // A short read has emptied the socket, and no second call is needed to learn that.
            if 0 < read && read < room.len() {
                readiness.clear_ready();
            }
            this.wake_mark.note_read();
            this.count(&RECEIVED, read);
            buffer.advance(read);
            return Poll::Ready(Ok(()));
        }
    }
}

/// A socket for `place` that never blocks, and closes on `exec`.
pub fn open(place: &SockAddr, priority: Priority) -> io::Result<Socket> {
    let kind = Type::STREAM.nonblocking();
    let socket = descriptors::open(|| above_standard(|| Socket::new(place.domain(), kind, None)))?;
    if priority == Priority::Ordinary {
        descriptors::refuse_reserve(&socket)?;
    }
    Ok(socket)
}

/// Makes an error of the operating system fit to pass on.
pub fn explain(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::Unsupported => io::Error::other(error),
        _ => descriptors::explain_shortage(error),
    }
}
