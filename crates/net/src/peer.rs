//! A process that may come and go.
//!
//! A peer has at most one link or one dial at a time, which all callers share. It sends a request
//! at most once: whether to repeat it is for the caller to say.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use sheaf_core::message::Request;
use sheaf_core::timeouts;

use crate::{Address, Bulk, Host, Link, LinkError, Service};

type Dialing = Shared<BoxFuture<'static, Result<Link, LinkError>>>;

/// Asks over a new link whether the expected process is at its other end.
type Check = Arc<dyn Fn(Link) -> BoxFuture<'static, Result<(), LinkError>> + Send + Sync>;

/// A link that is dialled when it is first needed, and again after it breaks.
pub struct Peer {
    host: Host,
    address: Address,
    silence: Duration,
    check: Option<Check>,
    dialing: Mutex<Option<Dialing>>,
    /// When it last failed to answer and why, unless it has been reached since.
    failed: Arc<Mutex<Option<(Duration, LinkError)>>>,
}

impl Peer {
    /// The process at `host:port`, which is given up on after `silence`.
    pub fn new(host: &Host, address: &str, silence: Duration) -> Self {
        let address = Address::Network(address.to_owned());
        Self {
            host: host.clone(),
            address,
            silence,
            check: None,
            dialing: Mutex::default(),
            failed: Arc::default(),
        }
    }

    /// Begins every link with `hello`. If that is refused, the link is closed unused.
    pub fn greeted_with<R: Request<Reply = Result<(), String>>>(mut self, hello: R) -> Self {
        let hello = Arc::new(hello);
        self.check = Some(Arc::new(move |link| {
            let hello = hello.clone();
            async move { link.call(&*hello).await?.map_err(LinkError::WrongPeer) }.boxed()
        }));
        self
    }

    /// See [`Link::call`].
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, LinkError> {
        Ok(self.exchange(request, Vec::new()).await?.0)
    }

    /// See [`Link::exchange`].
    pub async fn exchange<R: Request>(
        &self,
        request: &R,
        bulk: impl Into<Bulk>,
    ) -> Result<(R::Reply, Bytes), LinkError> {
        let answer = self.link().await?.exchange(request, bulk).await;
        // This end's lack of memory says nothing about the other.
        let failure = answer.as_ref().err().filter(|why| !matches!(why, LinkError::NoMemory(_)));
        *self.failed.lock() = failure.map(|why| (self.host.now(), why.clone()));
        answer
    }

    /// Whether it failed to answer last time. Asking tries it again in the background, so a peer
    /// that comes back is soon found to be up, and nobody has had to wait for one that has not.
    pub fn is_down(&self) -> bool {
        let failed = self.failed.lock().as_ref().map(|(when, _)| *when);
        let retry = failed.is_some_and(|failed| self.host.now() >= failed + timeouts::REDIAL_PAUSE);
        let reached = retry && matches!(self.link().now_or_never(), Some(Ok(_)));
        failed.is_some() && !reached
    }

    /// Why it failed to answer last time, if it did.
    pub fn last_error(&self) -> Option<LinkError> {
        self.failed.lock().as_ref().map(|(_, why)| why.clone())
    }

    /// The open link, or the result of one dial that all who ask meanwhile share.
    pub fn link(&self) -> impl Future<Output = Result<Link, LinkError>> + use<> {
        let mut dialing = self.dialing.lock();
        dialing.take_if(|dialing| match dialing.clone().now_or_never() {
            Some(dialled) => dialled.map_or(true, |link| link.is_closed()),
            None => false,
        });
        dialing.get_or_insert_with(|| self.dial()).clone()
    }

    fn dial(&self) -> Dialing {
        let (host, address, silence) = (self.host.clone(), self.address.clone(), self.silence);
        let (failed, check) = (self.failed.clone(), self.check.clone());
        let dial = async move {
            let mut link = Link::dial(&host, &address, Service::default(), silence).await;
            if let (Ok(open), Some(check)) = (link.clone(), check) {
                link = check(open.clone()).await.inspect_err(|_| open.close()).and(link);
            }
            *failed.lock() = link.as_ref().err().map(|why| (host.now(), why.clone()));
            link
        };
        self.host.task(dial).boxed().shared()
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        if let Some(Ok(link)) = self.dialing.get_mut().take().and_then(FutureExt::now_or_never) {
            link.close();
        }
    }
}
