//! Requests and replies in both directions over one pipe.
//!
//! - A request gets its reply, or an error after which the link is closed. It never waits for ever
//!   on a process that has died, stopped or panicked.
//! - The exception is bulk data for which one end has no memory. That fails only its own request,
//!   because a rank whose link closes is lost to its job.
//! - A caller that stops waiting withdraws its request, and the other end stops working on it.
//! - A closed link stays closed. A [`crate::Peer`] dials a new one.
//!
//! Each link has three tasks: one is [`sending`], one [`receiving`], and one watches for
//! [`silence`].

mod label;
mod receiving;
mod sending;
mod service;
mod silence;
mod timing;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::AbortHandle;
use parking_lot::Mutex;
use sheaf_core::codec::{Malformed, decode, encode};
use sheaf_core::memory::NoMemory;
use sheaf_core::message::Request;
use sheaf_core::timeouts;
use tokio::sync::{Notify, oneshot};

use self::label::Label;
use self::sending::Outgoing;
pub use self::service::{Answer, Incoming, Router, Service, serve};
pub use self::silence::KeepAlive;
use self::timing::Timing;
use crate::{Address, Buffer, Bulk, Frame, Host, Pipe, Watched};

/// Why a request got no reply. The other end may or may not have acted on it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The other end has another cluster's key.
    #[error("the cluster's key was not accepted")]
    Denied,
    /// The other end said nothing for too long.
    #[error("silent for {0:?}")]
    Silent(Duration),
    /// The other end still answers pings, but the caller has given up on it, for this reason.
    #[error("{0}")]
    Overdue(String),
    /// Another process is at the address than the cluster file says.
    #[error("{0}")]
    WrongPeer(String),
    /// The connection could not be made, or broke.
    #[error("{0}")]
    Broken(String),
    /// This end had no memory for the reply's bulk data. The link stays open.
    #[error(transparent)]
    NoMemory(NoMemory),
    /// The other end had none for the request's, and has not acted on it. The link stays open.
    #[error("the other end {0}")]
    PeerHasNoMemory(NoMemory),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::PermissionDenied => Self::Denied,
            _ => Self::Broken(error.to_string()),
        }
    }
}

impl From<Malformed> for LinkError {
    fn from(error: Malformed) -> Self {
        Self::Broken(error.to_string())
    }
}

/// The head of a reply, and its bulk.
type Reply = Result<(Vec<u8>, Bytes), LinkError>;

struct PendingRequest {
    sender: oneshot::Sender<Reply>,
    /// See [`Bulk::reply_into`].
    reply_into: Option<Buffer>,
    /// See [`Bulk::is_reply_vital`].
    is_reply_vital: bool,
    /// The length of the request's own bulk data.
    sent_bytes: usize,
}

#[derive(Default)]
struct State {
    next_id: u64,
    outbox: VecDeque<Outgoing>,
    /// Our requests that have no reply yet.
    asking: BTreeMap<u64, PendingRequest>,
    /// Their requests that have no reply yet, and the bytes of head that those came with.
    answering: BTreeMap<u64, AbortHandle>,
    answering_bytes: usize,
    /// How many [`KeepAlive`]s there are.
    keep_alives: usize,
    /// Whether anything was sent since the last tick.
    spoke: bool,
    closed: bool,
}

struct Shared {
    host: Host,
    state: Mutex<State>,
    outbox_filled: Notify,
    engaged: Notify,
    /// Set while this end has stopped reading for lack of memory. Silence then does not count.
    admitting: AtomicBool,
    /// See [`Link::was_hung_up`].
    hung_up: AtomicBool,
    /// See [`Pipe::progress`].
    progress: Arc<AtomicU64>,
    /// Why the link was closed, if it was.
    why_closed: Watched<Option<LinkError>>,
    /// The other end's address, if this end has dialled it over the network.
    dialled: OnceLock<String>,
}

/// A handle to an open connection, which lasts until it breaks or is closed.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Link {
    /// Starts to answer with `service`. The link closes after `silence` if it is engaged.
    pub fn open(host: &Host, pipe: Pipe, service: Service, silence: Duration) -> Self {
        let link = Self(Arc::new(Shared {
            host: host.clone(),
            state: Mutex::default(),
            outbox_filled: Notify::new(),
            engaged: Notify::new(),
            admitting: AtomicBool::new(false),
            hung_up: AtomicBool::new(false),
            progress: pipe.progress.clone(),
            why_closed: Watched::default(),
            dialled: OnceLock::new(),
        }));
        let Pipe { sender, mut receiver, progress } = pipe;
        receiver.allow_unread_for(timeouts::unread_bulk(silence));
        link.drive(link.clone().send_all(sender));
        link.drive(link.clone().receive_all(receiver, progress.clone(), service));
        link.drive(link.clone().watch_for_silence(progress, silence));
        link
    }

    /// Connects within `silence`, and opens a link as [`Self::open`] does.
    pub async fn dial(
        host: &Host,
        address: &Address,
        service: Service,
        silence: Duration,
    ) -> Result<Self, LinkError> {
        let pipe = host.timeout(silence, host.dial(address)).await;
        let link = Self::open(host, pipe.ok_or(LinkError::Silent(silence))??, service, silence);
        if let Address::Network(address) = address {
            link.0.dialled.get_or_init(|| address.clone());
        }
        Ok(link)
    }

    /// Asks, and waits for the reply. Dropping the future withdraws the request.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, LinkError> {
        Ok(self.exchange(request, Vec::new()).await?.0)
    }

    /// As [`Self::call`], with bulk data in either direction.
    pub async fn exchange<R: Request>(
        &self,
        request: &R,
        bulk: impl Into<Bulk>,
    ) -> Result<(R::Reply, Bytes), LinkError> {
        let _keep_alive = self.keep_alive();
        let mut bulk: Bulk = bulk.into();
        let mut timing = Timing::begin::<R>(self, bulk.parts.iter().map(Bytes::len).sum());
        let (id, receiver) = self.expect_reply(&mut bulk);
        let _withdraw = Withdraw { link: self, id };
        self.post(Label::Request { id, kind: R::KIND }, Frame::new(encode(request), bulk), None);
        match receiver.await {
            // A reply that does not decode closes the link, because callers take any error to mean
            // that it is closed.
            Ok(Ok((head, bulk))) => {
                timing.iter_mut().for_each(|timing| timing.note_reply(bulk.len()));
                let reply = decode(&head).map_err(LinkError::from);
                Ok((reply.inspect_err(|error| self.fail(error.clone()))?, bulk))
            }
            Ok(Err(no_memory)) => Err(no_memory),
            Err(_) => Err(self.closed().await),
        }
    }

    /// Numbers a request. If the link is closed, or once it is, the receiver fails.
    fn expect_reply(&self, bulk: &mut Bulk) -> (u64, oneshot::Receiver<Reply>) {
        let (sender, receiver) = oneshot::channel();
        let pending = PendingRequest {
            sender,
            reply_into: bulk.reply_into.take(),
            is_reply_vital: bulk.is_reply_vital,
            sent_bytes: bulk.parts.iter().map(Bytes::len).sum(),
        };
        let state = &mut *self.0.state.lock();
        state.next_id += 1;
        if !state.closed {
            state.asking.insert(state.next_id, pending);
        }
        (state.next_id, receiver)
    }

    /// Waits until the link is closed, and says why it was.
    pub async fn closed(&self) -> LinkError {
        self.0.why_closed.wait_for(|why_closed| why_closed.clone()).await
    }

    /// As [`Self::closed`], but dropping the future closes the link.
    pub fn hold(self) -> impl Future<Output = LinkError> + Send + 'static {
        let owner = CloseOnDrop(self);
        async move { owner.0.closed().await }
    }

    /// A number that grows whenever anything arrives.
    pub fn received(&self) -> u64 {
        self.0.progress.load(Relaxed)
    }

    /// Whether the link is closed.
    pub fn is_closed(&self) -> bool {
        self.0.state.lock().closed
    }

    /// Whether the other end has closed the connection in good order, which no firewall does.
    pub fn was_hung_up(&self) -> bool {
        self.0.hung_up.load(Relaxed)
    }

    /// Closes the link. What has not been sent is dropped.
    pub fn close(&self) {
        self.fail(LinkError::Broken("closed".into()));
    }

    fn fail(&self, error: LinkError) {
        let abandoned = {
            let mut state = self.0.state.lock();
            let closed = State { closed: true, keep_alives: state.keep_alives, ..State::default() };
            std::mem::replace(&mut *state, closed)
        };
        self.0.why_closed.update(|why_closed| _ = why_closed.get_or_insert(error));
        abandoned.answering.values().for_each(AbortHandle::abort);
    }

    /// Runs one of the link's loops until it, or another, fails.
    fn drive(&self, work: impl Future<Output = Result<(), LinkError>> + Send + 'static) {
        let link = self.clone();
        let driven = async move {
            tokio::select! {
                biased;
                _ = link.closed() => {}
                Err(error) = unless_it_panics(work).map(Result::flatten) => link.fail(error),
            }
        };
        self.0.host.spawn(driven.boxed());
    }
}

/// A panic must break the link, or the caller would wait for ever on one that answers pings.
fn unless_it_panics<T>(
    work: impl Future<Output = T>,
) -> impl Future<Output = Result<T, LinkError>> {
    let broken = |_| LinkError::Broken("a handler panicked".into());
    AssertUnwindSafe(work).catch_unwind().map(move |outcome| outcome.map_err(broken))
}

/// Closes a link when it is dropped.
struct CloseOnDrop(Link);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Takes back a request whose caller has stopped waiting.
struct Withdraw<'a> {
    link: &'a Link,
    id: u64,
}

impl Drop for Withdraw<'_> {
    fn drop(&mut self) {
        let mut state = self.link.0.state.lock();
        if state.asking.remove(&self.id).is_none() {
            return;
        }
        let unsent = state.outbox.iter().position(|outgoing| outgoing.is_request(self.id));
        let unsent = unsent.and_then(|position| state.outbox.remove(position));
        drop(state);
        if unsent.is_none() {
            self.link.signal(Label::Cancel { id: self.id });
        }
    }
}
