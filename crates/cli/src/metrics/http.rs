//! Just enough HTTPS for a scraper: one request on each connection, after mutual TLS.
//!
//! Connections are few, small and short, so a client without the key can take nothing that the role
//! needs.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use sheaf_net::{Host, JoinHandle};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use super::roles::ScrapedRole;

/// With one more than this, the oldest is closed.
const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST: u64 = 16 << 10;
const MAX_HEADERS: usize = 64;
const LIFETIME: Duration = Duration::from_secs(20);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn serve(
    host: Host,
    listener: TcpListener,
    tls: TlsAcceptor,
    scraped: Arc<ScrapedRole>,
) -> Infallible {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            host.sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        open.retain_mut(|connection| connection.now_or_never().is_none());
        if open.len() == MAX_CONNECTIONS {
            open.pop_front();
        }
        let (clock, answering) = (host.clone(), answer(socket, tls.clone(), scraped.clone()));
        open.push_back(host.task(async move { clock.timeout(LIFETIME, answering).await }));
    }
}

async fn answer(socket: TcpStream, tls: TlsAcceptor, scraped: Arc<ScrapedRole>) -> io::Result<()> {
    let mut stream = tls.accept(socket).await?;
    let (status, kind, body) = match asks_for_metrics(&mut stream).await? {
        true => ("200 OK", OPEN_METRICS, scraped.scrape().await),
        false => ("404 Not Found", "text/plain", "There is only GET /metrics.\n".into()),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await
}

async fn asks_for_metrics(stream: impl AsyncRead + Unpin) -> io::Result<bool> {
    let (mut stream, mut head) = (stream.take(MAX_REQUEST), Vec::new());
    while stream.read_buf(&mut head).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&head).map_err(io::Error::other)?.is_complete() {
            let path = request.path.and_then(|path| path.split('?').next());
            return Ok((request.method, path) == (Some("GET"), Some("/metrics")));
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
