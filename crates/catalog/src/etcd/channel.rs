//! gRPC to one etcd member, over one HTTP/2 connection that is kept until it fails.
//!
//! A call has no time limit here: callers set their own, and then ask for a new connection. A dial
//! outlives the call that began it, so that no handshake is thrown away half done when thousands
//! of clients connect at once.
//!
//! A connection reaches one etcd process, whose certificate names the incarnation that it runs in.

use std::io;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use futures::future::{FutureExt, Shared};
use h2::client::{ResponseFuture, SendRequest};
use http::HeaderMap;
use parking_lot::Mutex;
use sheaf_core::timeouts;
use sheaf_net::os::{Keys, Site, explain_shortage};
use sheaf_net::{Host, JoinHandle};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{self, AlertDescription};
use webpki::EndEntityCert;

use super::messages::{Method, Transaction};

/// The bytes that may be in flight towards us.
const WINDOW: u32 = 8 << 20;
const MAX_HEADERS: u32 = 64 << 10;
/// A message starts with a flag for compression, and its length.
const PREFIX: usize = 5;
const INCARNATION_SUFFIX: &str = ".incarnation.invalid";

/// The name that only the certificates of this incarnation's members have.
pub fn incarnation_name(incarnation: u64) -> String {
    format!("{incarnation:016x}{INCARNATION_SUFFIX}")
}

fn incarnation_of(stream: &Stream) -> Option<u64> {
    let (_, session) = stream.get_ref();
    let certificate = EndEntityCert::try_from(session.peer_certificates()?.first()?).ok()?;
    let digits =
        certificate.valid_dns_names().find_map(|name| name.strip_suffix(INCARNATION_SUFFIX))?;
    u64::from_str_radix(digits, 16).ok()
}

#[derive(Debug, Clone, thiserror::Error)]
pub enum EtcdError {
    /// The member has another key.
    #[error("it has another key")]
    Denied,
    /// No other member would take the request either.
    #[error("{0}")]
    Rejected(String),
    /// The member has not reached the revision that was asked for, or has compacted it away.
    #[error("{0}")]
    UnknownRevision(String),
    /// The request may or may not take effect.
    #[error("{0}")]
    Lost(String),
}

impl EtcdError {
    fn lost(error: impl ToString) -> Self {
        Self::Lost(error.to_string())
    }
}

impl From<h2::Error> for EtcdError {
    fn from(error: h2::Error) -> Self {
        Self::lost(error)
    }
}

impl From<io::Error> for EtcdError {
    fn from(error: io::Error) -> Self {
        use AlertDescription::{BadCertificate, UnknownCA};
        use rustls::Error::{AlertReceived, InvalidCertificate};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(InvalidCertificate(_) | AlertReceived(BadCertificate | UnknownCA)) => Self::Denied,
            _ => Self::lost(error),
        }
    }
}

pub struct Channel {
    pub address: String,
    host: Host,
    tls: TlsConnector,
    /// The connection, or the dial for which all calls wait.
    dial: Mutex<Option<Dial>>,
}

type Stream = TlsStream<TcpStream>;
type Dial = Shared<JoinHandle<Result<Arc<Connection>, EtcdError>>>;

struct Connection {
    requests: SendRequest<Bytes>,
    incarnation: u64,
    _driver: JoinHandle<Result<(), h2::Error>>,
}

impl Channel {
    pub fn new(host: &Host, site: &Site, address: &str) -> Self {
        let mut tls = Arc::unwrap_or_clone(site.keys.client_config());
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Self {
            address: address.to_owned(),
            host: host.clone(),
            tls: Arc::new(tls).into(),
            dial: Mutex::default(),
        }
    }

    pub async fn call<M: Method>(&self, request: &M) -> Result<M::Reply, EtcdError> {
        Ok(self.call_with_incarnation(request).await?.0)
    }

    /// As [`Self::call`], and gives the incarnation that answered.
    pub async fn call_with_incarnation<M: Method>(
        &self,
        request: &M,
    ) -> Result<(M::Reply, u64), EtcdError> {
        let connection = self.connection().await?;
        let (trailers, body) = connection.exchange(request).await.inspect_err(|_| self.redial())?;
        check_status(&trailers)?;
        let message = body.get(PREFIX..).ok_or_else(|| EtcdError::lost("an empty reply"))?;
        let reply = M::reply(message).map_err(EtcdError::Lost)?;
        Ok((reply, connection.incarnation))
    }

    /// Succeeds if the member is part of a quorum, and has applied all that was committed before.
    /// Gives that quorum's incarnation.
    pub async fn barrier(&self) -> Result<u64, EtcdError> {
        let nothing = Transaction::through_the_log(Vec::new());
        Ok(self.call_with_incarnation(&nothing).await?.1)
    }

    /// Makes the next call dial afresh. Calls that are under way carry on.
    pub fn redial(&self) {
        self.dial.lock().take_if(|dial| dial.clone().now_or_never().is_some());
    }

    fn connection(&self) -> Dial {
        let mut dial = self.dial.lock();
        dial.take_if(|dial| matches!(dial.clone().now_or_never(), Some(Err(_))));
        dial.get_or_insert_with(|| {
            let connection = Connection::open(self.host.clone(), self.handshake());
            self.host.task(connection).shared()
        })
        .clone()
    }

    /// Must run as a task, because a socket is opened on one of the runtime's threads.
    fn handshake(&self) -> impl Future<Output = io::Result<Stream>> + use<> {
        let (tls, address) = (self.tls.clone(), self.address.clone());
        async move {
            let socket = TcpStream::connect(address).await.map_err(explain_shortage)?;
            socket.set_nodelay(true)?;
            tls.connect(Keys::NAME.try_into().map_err(io::Error::other)?, socket).await
        }
    }
}

impl Connection {
    async fn open(
        host: Host,
        handshake: impl Future<Output = io::Result<Stream>>,
    ) -> Result<Arc<Self>, EtcdError> {
        let stream = host.timeout(timeouts::CATALOG_CONNECTION, handshake).await;
        let stream = stream.ok_or_else(|| EtcdError::lost("no connection"))??;
        let incarnation = incarnation_of(&stream)
            .ok_or_else(|| EtcdError::lost("its certificate names no incarnation"))?;
        let mut settings = h2::client::Builder::new();
        settings.initial_window_size(WINDOW).initial_connection_window_size(WINDOW);
        settings.max_header_list_size(MAX_HEADERS).enable_push(false);
        let (requests, driver) = settings.handshake(stream).await?;
        Ok(Arc::new(Self { requests, incarnation, _driver: host.task(driver) }))
    }

    async fn exchange<M: Method>(&self, request: &M) -> Result<(HeaderMap, Vec<u8>), EtcdError> {
        let head = http::Request::post(format!("https://{}{}", Keys::NAME, M::PATH))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())
            .expect("the head is made of constants");
        let mut body = vec![0];
        body.put_u32(request.encoded_len() as u32);
        body.extend(request.encode_to_vec());
        let (response, mut stream) =
            self.requests.clone().ready().await?.send_request(head, false)?;
        stream.send_data(body.into(), true)?;
        receive(response, PREFIX + M::MAX_REPLY).await
    }
}

async fn receive(
    response: ResponseFuture,
    with_timeout: usize,
) -> Result<(HeaderMap, Vec<u8>), EtcdError> {
    let (head, mut stream) = response.await?.into_parts();
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose()? {
        if body.len() + chunk.len() > with_timeout {
            return Err(EtcdError::Rejected("its answer is too long".into()));
        }
        stream.flow_control().release_capacity(chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    // A reply with no body may put its status in its head.
    Ok((stream.trailers().await?.unwrap_or(head.headers), body))
}

fn check_status(trailers: &HeaderMap) -> Result<(), EtcdError> {
    const OK: &str = "0";
    const INVALID_ARGUMENT: &str = "3";
    const OUT_OF_RANGE: &str = "11";
    let field = |name| trailers.get(name).and_then(|value| value.to_str().ok());
    let message = || field("grpc-message").unwrap_or("a reply with no status").to_owned();
    match field("grpc-status") {
        Some(OK) => Ok(()),
        Some(INVALID_ARGUMENT) => Err(EtcdError::Rejected(message())),
        Some(OUT_OF_RANGE) => Err(EtcdError::UnknownRevision(message())),
        _ => Err(EtcdError::Lost(message())),
    }
}
