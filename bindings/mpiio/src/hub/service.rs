//! The hub's thread, which answers the ranks of all the files of which this process is rank zero.
//! On every rank of an HDF5 file it also takes recalls, which a second thread answers.
//! Ranks that hold collective writes are asked for them in the same way.
//!
//! Anybody on the node can connect. Connections that have yet to show a secret are limited in
//! number, since they would otherwise take the descriptors that a close needs.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::timeouts;
use sheaf_net::os::{block_signals, explain_shortage, prepare_for, thread_builder};
use sheaf_net::{above_standard, occupy_standard_descriptors};
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;

use super::connection::{Hello, HubRequest, HubSecret, MAX_VALUE, RequestHeader};
use super::state::{Combination, HubReply, HubState, Link};
use super::wire::HubKey;

/// Up to this many bytes of a reply are copied behind its length, so that both go in one packet.
const SENT_WITH_LENGTH: usize = 1024;
/// The most connections that have yet to show a secret. Any more wait in the kernel's queue.
const MAX_STRANGERS: usize = 32;

static GROUPS: Mutex<BTreeMap<HubSecret, Weak<Mutex<HubState>>>> = Mutex::new(BTreeMap::new());

/// Serves `group`, the state of one open file, to connections that show `secret`, for as long as
/// that state exists. Returns the address to which they must connect, and its key.
pub fn offer(
    ip: IpAddr,
    encrypts: bool,
    secret: HubSecret,
    group: &Arc<Mutex<HubState>>,
) -> io::Result<(SocketAddr, HubKey)> {
    static LISTENING: Mutex<Vec<(SocketAddr, HubKey)>> = Mutex::new(Vec::new());
    let mut listening = LISTENING.lock();
    let mut groups = GROUPS.lock();
    groups.retain(|_, group| group.strong_count() > 0);
    groups.insert(secret, Arc::downgrade(group));
    let open = listening.iter().find(|(at, key)| at.ip() == ip && key.encrypts() == encrypts);
    if let Some(open) = open {
        return Ok(*open);
    }
    let key = if encrypts { HubKey::random()? } else { HubKey::default() };
    let address = listen(ip, key)?;
    listening.push((address, key));
    Ok((address, key))
}

/// Listens on any port.
fn bind(ip: IpAddr) -> io::Result<std::net::TcpListener> {
    let address = SocketAddr::new(ip, 0);
    let socket = above_standard(|| Socket::new(Domain::for_address(address), Type::STREAM, None))?;
    socket.bind(&address.into())?;
    // All ranks may connect at once.
    socket.listen(i32::MAX)?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

fn listen(ip: IpAddr, key: HubKey) -> io::Result<SocketAddr> {
    let tls = key.derive().map(|keys| TlsAcceptor::from(keys.server_config()));
    let listener = bind(ip)?;
    let address = listener.local_addr()?;
    // The address is offered for good, so all that can fail comes before the thread starts.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(1)
        .thread_stack_size(prepare_for(1))
        .thread_name("sheaf-recalls")
        .enable_all()
        .build()?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let spare = spare_descriptor();
    thread_builder().name("sheaf-hub".into()).spawn(move || {
        block_signals();
        runtime.block_on(accept(listener, tls, spare));
    })?;
    Ok(address)
}

/// Holds a place for one connection. Without it, ranks would wait for a rank zero whose program has taken
/// all its descriptors, and which may itself be waiting for them in a barrier.
fn spare_descriptor() -> Option<File> {
    above_standard(|| File::open("/dev/null")).ok()
}

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, mut spare: Option<File>) {
    let mut strangers = VecDeque::<Stranger>::new();
    loop {
        strangers.retain(|stranger| !stranger.greeting.is_finished());
        if strangers.len() == MAX_STRANGERS
            && let Some(oldest) = strangers.pop_front()
        {
            oldest.make_way().await;
        }
        let arrival = poll_fn(|context| {
            occupy_standard_descriptors();
            let mut arrival = listener.poll_accept(context);
            if matches!(arrival, Poll::Ready(Err(_))) && spare.is_some() {
                spare = None;
                arrival = listener.poll_accept(context);
            }
            // While no descriptor is free every accept fails, so this is soon tried again.
            spare = spare.take().or_else(spare_descriptor);
            arrival
        });
        match arrival.await.map_err(explain_shortage) {
            Ok((stream, _)) => {
                let grace_ends = Instant::now() + timeouts::HUB_GRACE;
                let greeting = tokio::spawn(shake_hands(stream, tls.clone()));
                strangers.push_back(Stranger { grace_ends, greeting });
            }
            Err(_) => sleep(Duration::from_millis(10)).await,
        }
    }
}

/// A connection that has yet to show a secret.
struct Stranger {
    grace_ends: Instant,
    greeting: JoinHandle<io::Result<()>>,
}

impl Stranger {
    /// Returns once the connection has shown a secret, or is closed.
    async fn make_way(mut self) {
        if timeout_at(self.grace_ends, &mut self.greeting).await.is_err() {
            self.greeting.abort();
            self.greeting.await.ok();
        }
    }
}

/// The hub's end of a connection, with or without TLS.
trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for S {}

async fn shake_hands(socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => greet(timeout(timeouts::HUB_CONNECT, tls.accept(socket)).await??).await,
        None => greet(socket).await,
    }
}

async fn greet(mut stream: impl Stream) -> io::Result<()> {
    static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
    let mut hello = Hello::default();
    timeout(timeouts::HUB_CONNECT, stream.read_exact(bytemuck::bytes_of_mut(&mut hello))).await??;
    let group = GROUPS.lock().get(&hello.secret).and_then(Weak::upgrade);
    let group = group.ok_or(io::ErrorKind::PermissionDenied)?;
    let link = Link { rank: hello.rank as u32, number: CONNECTIONS.fetch_add(1, Relaxed) };
    let peer = ConnectedRank { group, link, holds_lock: false, has_started: false };
    tokio::spawn(serve(stream, peer));
    Ok(())
}

async fn serve(mut stream: impl Stream, mut peer: ConnectedRank) {
    let Err(error) = answer_all(&mut stream, &mut peer).await;
    drop(stream);
    // A rank that hangs up has given its call up. After a reset, or a record that was changed on the
    // way, it connects again.
    let has_hung_up =
        matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidInput);
    if peer.has_started {
        match has_hung_up {
            true => peer.group.lock().break_rounds(),
            false => peer.group.lock().note_reset(peer.link),
        }
    }
    if peer.holds_lock {
        if !has_hung_up {
            // The rank may be writing still, and learns of the reset only when it has finished.
            sleep(timeouts::HUB_LOCK_AFTER_RESET).await;
        }
        peer.group.lock().give_up_lock(peer.link);
    }
}

async fn answer_all(stream: &mut impl Stream, peer: &mut ConnectedRank) -> io::Result<Infallible> {
    let mut reply = HubReply::default();
    loop {
        let (start, rest) = reply.split_at(reply.len().min(SENT_WITH_LENGTH));
        stream.write_all(&[&(reply.len() as u64).to_le_bytes(), start].concat()).await?;
        stream.write_all(rest).await?;
        stream.flush().await?;
        let mut header = RequestHeader::default();
        stream.read_exact(bytemuck::bytes_of_mut(&mut header)).await?;
        let request = HubRequest::decode(header).filter(|_| header.length <= MAX_VALUE);
        let request = request.ok_or(io::ErrorKind::InvalidInput)?;
        let mut value = vec![0; header.length as usize];
        stream.read_exact(&mut value).await?;
        reply = peer
            .answer(request, header.serial, value)
            .await
            .ok_or(io::ErrorKind::ConnectionAborted)?;
    }
}

/// What the hub's thread knows of one connection.
struct ConnectedRank {
    group: Arc<Mutex<HubState>>,
    link: Link,
    holds_lock: bool,
    has_started: bool,
}

impl ConnectedRank {
    async fn answer(
        &mut self,
        request: HubRequest,
        serial: u64,
        value: Vec<u8>,
    ) -> Option<HubReply> {
        let group = &self.group;
        let how = match request {
            HubRequest::Advance { .. }
            | HubRequest::LockToRead { .. }
            | HubRequest::LockToWrite { .. }
            | HubRequest::Unlock => {
                self.holds_lock =
                    !matches!(request, HubRequest::Advance { .. } | HubRequest::Unlock);
                let reply = group.lock().answer(self.link, serial, request);
                return reply.await.ok();
            }
            HubRequest::Count { by } => return Some(group.lock().count(by).to_le_bytes().into()),
            HubRequest::Claim => return group.lock().answer_claims(&value).map(HubReply::from),
            HubRequest::Recall => {
                let state = group.lock().recalled.upgrade()?;
                let answer = spawn_blocking(move || sheaf_file::answer_recall(&state, &value));
                return answer.await.ok().map(HubReply::from);
            }
            HubRequest::Held => {
                let held = group.lock().held.upgrade()?;
                let (sender, answer) = tokio::sync::oneshot::channel();
                // The thread for recalls may be waiting for the file's lock, whose holder waits for this.
                let work = move || sender.send(held.answer(&value)).ok();
                if thread_builder().name("sheaf-held".into()).spawn(work).is_err() {
                    return Some(sheaf_file::answer_without_a_thread().into());
                }
                return answer.await.ok().map(HubReply::from);
            }
            HubRequest::Idle => {
                self.has_started = false;
                return Some(HubReply::default());
            }
            HubRequest::Start | HubRequest::Max => Combination::Max,
            HubRequest::Sum => Combination::Sum,
            HubRequest::Join => Combination::Joined,
        };
        self.has_started = true;
        group.lock().note_caller(self.link);
        let mut reply = group.lock().contribute(self.link.rank, serial, value, how);
        loop {
            if let Ok(reply) = timeout(timeouts::NONBLOCKING_START, &mut reply).await {
                return reply.ok();
            }
            // A rank that cannot connect never comes. The call then fails on all ranks.
            let mut group = group.lock();
            if matches!(request, HubRequest::Start) || group.is_a_rank_away() {
                group.break_rounds();
            }
        }
    }
}
