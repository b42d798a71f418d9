//! A throwaway cluster file and key, and the threads of one process that uses them.

use std::fs;
use std::future::Future;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use sheaf_core::Cluster;
use sheaf_core::codec::scramble;
use sheaf_core::message::PROTOCOL_VERSION;
use sheaf_net::os::{Keys, Runtime, Site};
use sheaf_net::{Address, Frame, Host, Pipe};
use tempfile::TempDir;

/// Longer than any test takes. It turns a hang into a failure.
pub const FOR_EVER: Duration = Duration::from_secs(120);

pub struct Rig {
    pub host: Host,
    pub site: Site,
    pub runtime: Runtime,
    pub folder: TempDir,
}

impl Rig {
    /// `settings` are lines for the top of the cluster file.
    pub fn new(settings: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let path = folder.path().join("cluster.toml");
        let catalog = "kind = 'embedded', members = [{id = 0, address = '127.0.0.1:1', dir = 'c'}]";
        fs::write(&path, format!("id = 'test'\n{settings}\ncatalog = {{{catalog}}}")).unwrap();
        Keys::generate(&folder.path().join("secret")).unwrap();
        let site = Site::load(&path).unwrap();
        let runtime = Runtime::new(&site, 2).unwrap();
        Self { host: runtime.host(), site, runtime, folder }
    }

    pub fn run<T>(&self, test: impl Future<Output = T>) -> T {
        self.runtime.block_on(self.host.timeout(FOR_EVER, test)).expect("the test hangs")
    }

    /// Another process with the same key, and a changed cluster file.
    pub fn sibling(&self, change: impl FnOnce(&mut Cluster)) -> Runtime {
        let mut site = self.site.clone();
        change(Arc::make_mut(&mut site.cluster));
        Runtime::new(&site, 1).unwrap()
    }

    /// A client made by hand, which offers `protocols`.
    pub fn speak_tls(
        &self,
        address: &Address,
        protocols: &[Vec<u8>],
        shows_key: bool,
    ) -> StreamOwned<ClientConnection, TcpStream> {
        let mut config = ClientConfig::clone(&self.site.keys.client_config());
        config.alpn_protocols = protocols.to_vec();
        if !shows_key {
            config.client_auth_cert_resolver = Arc::new(NoKey);
        }
        let client = ClientConnection::new(config.into(), Keys::NAME.try_into().unwrap()).unwrap();
        StreamOwned::new(client, connect(address))
    }

    pub fn local(&self) -> Address {
        Address::Local(format!("test-{:x}", self.host.random()))
    }

    /// The dialling and the listening end of a new connection.
    pub async fn pipes(&self, address: &Address) -> (Pipe, Pipe) {
        let mut listener = self.host.listen(address).unwrap();
        (self.host.dial(&listener.address()).await.unwrap(), listener.accept().await)
    }
}

#[derive(Debug)]
struct NoKey;

impl ResolvesClientCert for NoKey {
    fn resolve(&self, _: &[&[u8]], _: &[rustls::SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

pub fn connect(address: &Address) -> TcpStream {
    let socket = TcpStream::connect(address.to_string()).unwrap();
    socket.set_read_timeout(Some(FOR_EVER)).unwrap();
    socket
}

pub fn protocol() -> Vec<u8> {
    format!("sheaf/{PROTOCOL_VERSION}").into_bytes()
}

pub fn loopback() -> Address {
    Address::Network("127.0.0.1:0".into())
}

/// A rig and an address for each way in which bulk can travel.
pub fn every_transport() -> [(Rig, Address); 3] {
    let local = Rig::new("");
    let name = local.local();
    [(Rig::new("trust_network = true"), loopback()), (Rig::new(""), loopback()), (local, name)]
}

pub fn noise(seed: u64, length: usize) -> Bytes {
    (0..length as u64).map(|index| scramble(seed << 32 | index) as u8).collect()
}

pub fn frame(head: usize, bulk: usize) -> Frame {
    Frame::new(noise(1, head).into(), vec![noise(2, bulk)])
}

/// The next frame's head and bulk.
pub async fn receive(pipe: &mut Pipe) -> std::io::Result<(Vec<u8>, Vec<u8>)> {
    let (head, length) = pipe.receiver.head().await?;
    let mut bulk = vec![0; length];
    pipe.receiver.bulk(&mut bulk).await?;
    Ok((head, bulk))
}

/// Sends `frames` as one batch, and checks that they arrive.
pub async fn pass(from: &mut Pipe, to: &mut Pipe, frames: Vec<Frame>) {
    let check = async {
        for frame in &frames {
            assert!(receive(to).await.unwrap() == (frame.head.clone(), frame.bulk.concat()));
        }
    };
    tokio::join!(from.sender.send(frames.clone()), check).0.unwrap();
}
