//! The answering side of a link: which handler takes which kind of request.
//!
//! A request of an unknown kind, or one that does not decode, closes the link. A handler may be
//! dropped at any `await`, so work that must finish belongs in a task of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use sheaf_core::codec::{Malformed, decode, encode};
use sheaf_core::message::{Identify, Request};

use super::Link;
use crate::{Arena, Budget, Frame, Host, Listener, Permit, Unchecked};

/// A request that has arrived.
///
/// Its handler is dropped, at any `await`, if the caller gives up or the link closes.
pub struct Incoming<R> {
    /// What is asked.
    pub request: R,
    /// The bulk data that came with it.
    pub bulk: Bytes,
    /// The checksums of `bulk`, if they are [left to the handler](Router::checking) to compare.
    pub unchecked: Option<Unchecked>,
    /// Who asks.
    pub link: Link,
}

/// A reply, and the bulk data that goes with it. A bare reply converts into one.
pub struct Answer<T> {
    /// The reply.
    pub reply: T,
    /// At most [`crate::MAX_BULK`] bytes.
    pub bulk: Vec<Bytes>,
    /// See [`Frame::checksum`].
    pub checksum: Option<u32>,
    /// Held until the answer has been sent.
    pub permit: Option<Permit>,
}

impl<T> Answer<T> {
    /// A reply with bulk data.
    pub fn with_bulk(reply: T, bulk: Bytes) -> Self {
        Self { reply, bulk: vec![bulk], checksum: None, permit: None }
    }
}

impl<T> From<T> for Answer<T> {
    fn from(reply: T) -> Self {
        Self { reply, bulk: Vec::new(), checksum: None, permit: None }
    }
}

pub(crate) type Answering = BoxFuture<'static, (Frame, Option<Permit>)>;
type Handler = Arc<
    dyn Fn(&[u8], Bytes, Option<Unchecked>, Link) -> Result<Answering, Malformed> + Send + Sync,
>;

/// The requests that a process answers. The default answers none.
#[derive(Clone, Default)]
pub struct Service {
    handlers: Arc<BTreeMap<u8, Handler>>,
    /// Bulk data waits in the socket until this has room for it.
    pub(crate) admission: Option<Budget>,
    /// The bulk data of these kinds of request lies in an arena, if that has a slot for it.
    pub(crate) arenas: Vec<(u8, Arena)>,
    /// The bulk data of this kind of request waits for this budget instead.
    pub(crate) admission_apart: Option<(u8, Budget)>,
    /// The kind of request whose handler checks its bulk data, and the blocks in which that is summed.
    pub(crate) checks_itself: Option<(u8, usize)>,
}

impl Service {
    pub(crate) fn answer(
        &self,
        kind: u8,
        request: &[u8],
        bulk: Bytes,
        unchecked: Option<Unchecked>,
        link: Link,
    ) -> Result<Answering, Malformed> {
        self.handlers.get(&kind).ok_or(Malformed("kind of request"))?(
            request, bulk, unchecked, link,
        )
    }
}

/// Builds a [`Service`] from the methods of `S`.
pub struct Router<S> {
    state: Arc<S>,
    handlers: BTreeMap<u8, Handler>,
    admission: Option<Budget>,
    arenas: Vec<(u8, Arena)>,
    admission_apart: Option<(u8, Budget)>,
    checks_itself: Option<(u8, usize)>,
}

impl<S: Send + Sync + 'static> Router<S> {
    /// Answers nothing yet.
    pub fn new(state: Arc<S>) -> Self {
        Self {
            state,
            handlers: BTreeMap::new(),
            admission: None,
            arenas: Vec::new(),
            admission_apart: None,
            checks_itself: None,
        }
    }

    /// Answers requests of one kind with `handler`.
    pub fn on<R, F, A>(
        mut self,
        handler: impl Fn(Arc<S>, Incoming<R>) -> F + Send + Sync + 'static,
    ) -> Self
    where
        R: Request,
        F: Future<Output = A> + Send + 'static,
        A: Into<Answer<R::Reply>> + 'static,
    {
        let state = self.state.clone();
        let handler = move |request: &[u8], bulk, unchecked, link| {
            let incoming = Incoming { request: decode(request)?, bulk, unchecked, link };
            let answer = handler(state.clone(), incoming);
            let framed = answer.map(|answer| {
                let Answer { reply, bulk, checksum, permit } = answer.into();
                (Frame { head: encode(&reply), bulk, checksum }, permit)
            });
            Ok(framed.boxed())
        };
        self.handlers.insert(R::KIND, Arc::new(handler));
        self
    }

    /// Also answers whatever `other` does.
    pub fn including(mut self, other: &Service) -> Self {
        self.handlers.extend(other.handlers.iter().map(|(kind, handler)| (*kind, handler.clone())));
        self
    }

    /// Answers [`Identify`], as every role of the cluster does.
    pub fn identifying(self, host: &Host) -> Self {
        let host = host.clone();
        self.on(move |_, _: Incoming<Identify>| std::future::ready(host.identity()))
    }

    /// Takes in a request's bulk data only when `budget` has room, and charges it while it lives.
    /// Until then nothing else arrives on that link, so a handler that holds bulk data must not
    /// wait for a reply over it.
    pub fn admitting(self, budget: Budget) -> Self {
        Self { admission: Some(budget), ..self }
    }

    /// Has the bulk data of one kind of request received into `arena`, once it has been admitted.
    pub fn sharing<R: Request>(mut self, arena: Arena) -> Self {
        self.arenas.push((R::KIND, arena));
        self
    }

    /// As [`Self::admitting`], with a `budget` of its own for one kind of request. A request that is passed on
    /// needs that: two processes could otherwise fill their budgets with requests that wait for each other.
    pub fn admitting_apart<R: Request>(self, budget: Budget) -> Self {
        Self { admission_apart: Some((R::KIND, budget)), ..self }
    }

    /// Leaves the bulk data of one kind of request to its handler to check, which needs a sum for each `block`.
    /// If the data does not match [`Unchecked::sent`], the handler must close the link.
    pub fn checking<R: Request>(self, block: usize) -> Self {
        Self { checks_itself: Some((R::KIND, block)), ..self }
    }

    /// The service.
    pub fn build(self) -> Service {
        let Self { handlers, admission, arenas, admission_apart, checks_itself, .. } = self;
        Service { handlers: Arc::new(handlers), admission, arenas, admission_apart, checks_itself }
    }
}

/// Answers everyone who connects, for ever. Dropping this closes all their links.
pub async fn serve(
    host: &Host,
    mut listener: Box<dyn Listener>,
    service: Service,
    silence: Duration,
) -> std::convert::Infallible {
    let mut links = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = links.next() => {}
            pipe = listener.accept() => {
                links.push(Link::open(host, pipe, service.clone(), silence).hold());
            }
        }
    }
}
