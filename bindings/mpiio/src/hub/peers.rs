//! Connections between the ranks' background threads, for a two-phase exchange without MPI.
//!
//! Each connection carries bytes one way, and is made when it is first needed. A rank that fails
//! closes all its connections, so the failure reaches every rank that waits for it.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytemuck::{bytes_of, bytes_of_mut};
use sheaf_core::timeouts;
use sheaf_net::os::explain_shortage;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use super::connection::{Endpoint, Hello, HubConnection, HubRequest};
use super::{number, service};
use crate::error::{Class, Result};

/// How often a rank that waits for a connection asks the hub whether the other rank has left.
const CHECK_EVERY: Duration = Duration::from_secs(1);

pub struct Peers {
    outgoing: OutgoingStreams,
    incoming: IncomingStreams,
    // Declared last, so that it outlasts the sockets.
    runtime: Runtime,
}

struct OutgoingStreams {
    hello: Hello,
    endpoints: Vec<Endpoint>,
    streams: HashMap<u32, TcpStream>,
}

struct IncomingStreams {
    hello: Hello,
    listener: TcpListener,
    streams: HashMap<u32, TcpStream>,
}

impl Peers {
    /// Collective. Returns `None` on all ranks unless every rank can connect to the next one, which
    /// a firewall may prevent.
    pub fn new(hub: &mut HubConnection) -> Result<Option<Self>> {
        let listening = Self::listen(hub).ok();
        let own = listening.as_ref().map(|(_, address)| Endpoint::from(*address));
        let endpoints = hub.ask(HubRequest::Join, bytes_of(&own.unwrap_or_default()))?;
        let peers = listening.and_then(|(mut peers, _)| {
            let Self { outgoing, runtime, .. } = &mut peers;
            outgoing.endpoints =
                endpoints.chunks(size_of::<Endpoint>()).map(bytemuck::pod_read_unaligned).collect();
            let next = (outgoing.hello.rank as usize + 1) % outgoing.endpoints.len();
            runtime.block_on(outgoing.stream(next as u32)).is_ok().then_some(peers)
        });
        let any_failed =
            number(&hub.ask(HubRequest::Max, &u64::from(peers.is_none()).to_le_bytes())?);
        Ok(peers.filter(|_| any_failed == 0))
    }

    /// Listens on the address from which this rank reaches the hub.
    fn listen(hub: &HubConnection) -> io::Result<(Self, SocketAddr)> {
        let (runtime, hello) = (Builder::new_current_thread().enable_all().build()?, hub.hello());
        let listener = service::bind(hub.own_ip()?)?;
        let address = listener.local_addr()?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        let outgoing = OutgoingStreams { hello, endpoints: Vec::new(), streams: HashMap::new() };
        let incoming = IncomingStreams { hello, listener, streams: HashMap::new() };
        Ok((Self { outgoing, incoming, runtime }, address))
    }

    /// Sends and receives at once. Only the ranks named take part, and nothing empty is sent.
    pub fn swap(
        &mut self,
        hub: &mut HubConnection,
        (to, sent): (u32, &[u8]),
        (from, received): (u32, &mut [u8]),
    ) -> Result<()> {
        let Self { outgoing, incoming, runtime } = self;
        let swapped = runtime.block_on(async {
            tokio::try_join!(outgoing.send(to, sent), incoming.receive(hub, from, received))
        });
        swapped.map(drop).map_err(|error| {
            let rank = outgoing.hello.rank;
            Class::IO
                .because(format!("rank {rank} cannot exchange with ranks {to} and {from}: {error}"))
        })
    }
}

impl OutgoingStreams {
    async fn send(&mut self, to: u32, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() { Ok(()) } else { self.stream(to).await?.write_all(bytes).await }
    }

    async fn stream(&mut self, to: u32) -> io::Result<&mut TcpStream> {
        if !self.streams.contains_key(&to) {
            let address = SocketAddr::from(self.endpoints[to as usize]);
            let connect =
                async || timeout(timeouts::HUB_CONNECT, TcpStream::connect(address)).await?;
            // If descriptors have run out, `explain_shortage` raises their limit, so try again.
            let mut stream = match connect().await.map_err(explain_shortage) {
                Ok(stream) => stream,
                Err(_) => connect().await?,
            };
            stream.set_nodelay(true)?;
            stream.write_all(bytes_of(&self.hello)).await?;
            self.streams.insert(to, stream);
        }
        Ok(self.streams.get_mut(&to).expect("it is there by now"))
    }
}

impl IncomingStreams {
    async fn receive(
        &mut self,
        hub: &mut HubConnection,
        from: u32,
        into: &mut [u8],
    ) -> io::Result<()> {
        let mut failures = 0;
        while !into.is_empty() {
            if let Some(stream) = self.streams.get_mut(&from) {
                return stream.read_exact(into).await.map(drop);
            }
            match timeout(CHECK_EVERY, self.listener.accept()).await {
                Ok(Ok((stream, _))) => self.admit(stream).await,
                Ok(Err(error)) if failures > 2 => return Err(explain_shortage(error)),
                Ok(Err(error)) => (_, failures) = (explain_shortage(error), failures + 1),
                Err(_) if hub.ask(HubRequest::Check, &[]).is_ok() => {}
                Err(_) => return Err(io::Error::other("a rank has left")),
            }
        }
        Ok(())
    }

    async fn admit(&mut self, mut stream: TcpStream) {
        let mut hello = Hello::default();
        let read =
            timeout(timeouts::HUB_CONNECT, stream.read_exact(bytes_of_mut(&mut hello))).await;
        if matches!(read, Ok(Ok(_))) && hello.secret == self.hello.secret {
            self.streams.insert(hello.rank as u32, stream);
        }
    }
}
