//! Requests and replies in both directions over one pipe, and the detection of silence.
//!
//! A link is *engaged* while either end waits for anything on it. An engaged link is kept
//! audible with pings, and closes if the other end stays silent. An idle link costs nothing.
//!
//! Silence is counted in ticks that this process was awake to see. So a process that is paused
//! and resumed does not blame its peers for the time that it missed.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use sheaf_core::codec::{Malformed, decode, encode};
use sheaf_core::message::Request;
use tokio::sync::{Notify, oneshot};

use crate::{Buffer, Bulk, Frame, Host, Permit, Pipe, Receiver, Sender, Service, Watched};

/// Ticks of silence that close a link.
const TICKS: u32 = 8;
/// The most requests that one link may have unanswered. No honest peer comes near it.
const MAX_UNANSWERED: usize = 1 << 14;
/// And the most bytes of head that those may have between them.
const MAX_UNANSWERED_BYTES: usize = 4 * crate::MAX_HEAD;
/// Frames are sent together until they reach this many bytes.
const BATCH_BYTES: usize = 256 << 10;

/// Why a request got no reply. The other end may or may not have acted on it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The other end has another cluster's key.
    #[error("the cluster's key was not accepted")]
    Denied,
    /// The other end said nothing for too long.
    #[error("silent for {0:?}")]
    Silent(Duration),
    /// The connection could not be made, or broke.
    #[error("{0}")]
    Broken(String),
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

/// What a frame is. It is the last ten bytes of the head: a tag, a kind and a number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Label {
    Request { id: u64, kind: u8 },
    Reply { id: u64 },
    Cancel { id: u64 },
    Ping,
    Pong,
}

impl Label {
    fn attach(self, head: &mut Vec<u8>) {
        let (tag, kind, id) = match self {
            Self::Request { id, kind } => (0, kind, id),
            Self::Reply { id } => (1, 0, id),
            Self::Cancel { id } => (2, 0, id),
            Self::Ping => (3, 0, 0),
            Self::Pong => (4, 0, 0),
        };
        head.extend([tag, kind].into_iter().chain(id.to_le_bytes()));
    }

    fn detach(head: &mut Vec<u8>) -> Result<Self, Malformed> {
        let [tag, kind, id @ ..] = *head.last_chunk::<10>().ok_or(Malformed("frame"))?;
        head.truncate(head.len() - 10);
        let id = u64::from_le_bytes(id);
        let labels = [
            Self::Request { id, kind },
            Self::Reply { id },
            Self::Cancel { id },
            Self::Ping,
            Self::Pong,
        ];
        labels.get(usize::from(tag)).copied().ok_or(Malformed("frame"))
    }
}

struct Outgoing {
    label: Label,
    frame: Frame,
    permit: Option<Permit>,
}

#[derive(Default)]
struct State {
    next_id: u64,
    outbox: VecDeque<Outgoing>,
    /// Our requests that have no reply yet.
    asking: BTreeMap<u64, oneshot::Sender<(Vec<u8>, Bytes)>>,
    /// Theirs, and the bytes of head that those came with.
    answering: BTreeMap<u64, AbortHandle>,
    answering_bytes: usize,
    vigils: usize,
    /// Whether anything was sent since the last tick.
    spoke: bool,
    closed: bool,
}

struct Shared {
    host: Host,
    state: Mutex<State>,
    outbox_filled: Notify,
    engaged: Notify,
    /// Set while we are not reading for want of memory, when silence is our own doing.
    admitting: AtomicBool,
    fate: Watched<Option<LinkError>>,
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
            fate: Watched::default(),
        }));
        let Pipe { sender, receiver, progress } = pipe;
        link.drive(link.clone().send_all(sender));
        link.drive(link.clone().receive_all(receiver, progress.clone(), service));
        link.drive(link.clone().listen_for_silence(progress, silence));
        link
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
        let _vigil = self.vigil();
        let (sender, receiver) = oneshot::channel();
        let id = {
            let mut state = self.0.state.lock();
            state.next_id += 1;
            let id = state.next_id;
            if state.closed {
                drop(sender);
            } else {
                state.asking.insert(id, sender);
            }
            id
        };
        let _withdraw = Withdraw { link: self, id };
        self.post(Label::Request { id, kind: R::KIND }, Frame::new(encode(request), bulk), None);
        match receiver.await {
            // Callers take any error to mean that the link is closed, and may wait for what follows.
            Ok((head, bulk)) => {
                let reply = decode(&head).map_err(LinkError::from);
                Ok((reply.inspect_err(|error| self.fail(error.clone()))?, bulk))
            }
            Err(_) => Err(self.closed().await),
        }
    }

    /// Keeps the link engaged, so that it closes if the other end falls silent.
    pub fn vigil(&self) -> Vigil {
        let mut state = self.0.state.lock();
        state.vigils += 1;
        if state.vigils == 1 {
            self.0.engaged.notify_waiters();
        }
        Vigil(self.clone())
    }

    /// Waits until the link is closed, and says why it was.
    pub async fn closed(&self) -> LinkError {
        self.0.fate.wait_for(|fate| fate.clone()).await
    }

    /// As [`Self::closed`], but dropping the future closes the link.
    pub fn hold(self) -> impl Future<Output = LinkError> + Send + 'static {
        let owner = Owner(self);
        async move { owner.0.closed().await }
    }

    /// Whether the link is closed.
    pub fn is_closed(&self) -> bool {
        self.0.state.lock().closed
    }

    /// Closes the link. What has not been sent is dropped.
    pub fn close(&self) {
        self.fail(LinkError::Broken("closed".into()));
    }

    fn fail(&self, error: LinkError) {
        let abandoned = {
            let mut state = self.0.state.lock();
            let closed = State { closed: true, vigils: state.vigils, ..State::default() };
            std::mem::replace(&mut *state, closed)
        };
        self.0.fate.update(|fate| _ = fate.get_or_insert(error));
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

    fn post(&self, label: Label, mut frame: Frame, permit: Option<Permit>) {
        label.attach(&mut frame.head);
        let mut state = self.0.state.lock();
        if state.closed {
            return;
        }
        let outgoing = Outgoing { label, frame, permit };
        match label {
            // Any frame that is already waiting will be as audible.
            Label::Ping | Label::Pong if !state.outbox.is_empty() => {}
            _ => state.outbox.push_back(outgoing),
        }
        self.0.outbox_filled.notify_one();
    }

    async fn send_all(self, mut sender: Box<dyn Sender>) -> Result<(), LinkError> {
        loop {
            let (mut frames, mut permits, mut bytes) = (Vec::new(), Vec::new(), 0);
            let mut weighty = false;
            {
                let mut state = self.0.state.lock();
                while bytes < BATCH_BYTES
                    && let Some(Outgoing { label, frame, permit }) = state.outbox.pop_front()
                {
                    state.spoke = true;
                    weighty |= !matches!(label, Label::Ping | Label::Pong);
                    bytes += frame.head.len() + frame.bulk_len();
                    frames.push(frame);
                    permits.extend(permit);
                }
            }
            if frames.is_empty() {
                self.0.outbox_filled.notified().await;
            } else {
                // A peer that stops reading must not hold our buffers for ever.
                let _vigil = weighty.then(|| self.vigil());
                sender.send(frames).await?;
            }
        }
    }

    async fn receive_all(
        self,
        mut receiver: Box<dyn Receiver>,
        progress: Arc<AtomicU64>,
        service: Service,
    ) -> Result<(), LinkError> {
        loop {
            let (mut head, length) = self.next_head(&mut *receiver, &progress).await?;
            let label = Label::detach(&mut head)?;
            let mut bulk = Bytes::new();
            if length > 0 {
                let _vigil = self.vigil();
                let mut buffer = self.admit(label, length, &service).await;
                receiver.bulk(&mut buffer).await?;
                bulk = buffer.freeze();
            }
            match label {
                Label::Request { id, kind } => {
                    let answer = service.answer(kind, &head, bulk, self.clone())?;
                    self.start_answer(id, head.len(), answer)?;
                }
                Label::Reply { id } => {
                    let asker = self.0.state.lock().asking.remove(&id);
                    asker.map(|asker| asker.send((head, bulk)));
                }
                Label::Cancel { id } => {
                    let answer = self.0.state.lock().answering.remove(&id);
                    answer.inspect(AbortHandle::abort);
                }
                Label::Ping => self.post(Label::Pong, Frame::default(), None),
                Label::Pong => {}
            }
        }
    }

    /// A head that has begun to arrive engages the link. Its sender's pings are stuck behind it,
    /// so if it is slow, only ours can show that we are still here.
    async fn next_head(
        &self,
        receiver: &mut dyn Receiver,
        progress: &AtomicU64,
    ) -> io::Result<(Vec<u8>, usize)> {
        let (before, mut head, mut vigil) = (progress.load(Relaxed), receiver.head(), None);
        poll_fn(|context| {
            let head = head.poll_unpin(context);
            if head.is_pending() && progress.load(Relaxed) != before {
                vigil.get_or_insert_with(|| self.vigil());
            }
            head
        })
        .await
    }

    /// A buffer for bulk data. Whoever asked for a reply has already made room for it.
    async fn admit(&self, label: Label, length: usize, service: &Service) -> Buffer {
        let (Label::Request { .. }, Some(budget)) = (label, &service.admission) else {
            return Buffer::new(length);
        };
        self.0.admitting.store(true, Relaxed);
        let buffer = budget.buffer(length).await;
        self.0.admitting.store(false, Relaxed);
        buffer
    }

    fn start_answer(
        &self,
        id: u64,
        bytes: usize,
        answer: crate::service::Answering,
    ) -> Result<(), Malformed> {
        let (abort, registration) = AbortHandle::new_pair();
        {
            let mut state = self.0.state.lock();
            state.answering_bytes += bytes;
            if state.closed
                || state.answering_bytes > MAX_UNANSWERED_BYTES
                || state.answering.len() + state.outbox.len() >= MAX_UNANSWERED
                || state.answering.insert(id, abort).is_some()
            {
                return Err(Malformed("series of requests"));
            }
        }
        let vigil = self.vigil();
        let answering = async move {
            let link = &vigil.0;
            match unless_it_panics(answer).await {
                Ok((frame, permit)) => link.post(Label::Reply { id }, frame, permit),
                Err(error) => link.fail(error),
            }
            link.0.state.lock().answering.remove(&id);
        };
        let link = self.clone();
        let repay = move |_| {
            let mut state = link.0.state.lock();
            state.answering_bytes = state.answering_bytes.saturating_sub(bytes);
        };
        self.0.host.spawn(Abortable::new(answering, registration).map(repay).boxed());
        Ok(())
    }

    async fn listen_for_silence(
        self,
        progress: Arc<AtomicU64>,
        silence: Duration,
    ) -> Result<(), LinkError> {
        let mut quiet_ticks = 0;
        while quiet_ticks < TICKS {
            let engaged = self.0.engaged.notified();
            if self.0.state.lock().vigils == 0 {
                engaged.await;
            }
            let before = progress.load(Relaxed);
            self.0.host.sleep(silence / TICKS).await;
            let (engaged, spoke) = {
                let mut state = self.0.state.lock();
                (state.vigils > 0, std::mem::take(&mut state.spoke))
            };
            let heard = progress.load(Relaxed) != before || self.0.admitting.load(Relaxed);
            quiet_ticks = if heard || !engaged { 0 } else { quiet_ticks + 1 };
            if engaged && !(heard && spoke) {
                self.post(Label::Ping, Frame::default(), None);
            }
        }
        Err(LinkError::Silent(silence))
    }
}

/// A panic must break the link, or the caller would wait for ever on one that answers pings.
fn unless_it_panics<T>(
    work: impl Future<Output = T>,
) -> impl Future<Output = Result<T, LinkError>> {
    let broken = |_| LinkError::Broken("a handler panicked".into());
    AssertUnwindSafe(work).catch_unwind().map(move |outcome| outcome.map_err(broken))
}

/// Keeps a link engaged until it is dropped.
pub struct Vigil(Link);

impl Drop for Vigil {
    fn drop(&mut self) {
        self.0.0.state.lock().vigils -= 1;
    }
}

/// Closes a link when it is dropped.
struct Owner(Link);

impl Drop for Owner {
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
        let is_ours = |label| matches!(label, Label::Request { id, .. } if id == self.id);
        let unsent = state.outbox.iter().position(|outgoing| is_ours(outgoing.label));
        let unsent = unsent.and_then(|position| state.outbox.remove(position));
        drop(state);
        if unsent.is_none() {
            self.link.post(Label::Cancel { id: self.id }, Frame::default(), None);
        }
    }
}
