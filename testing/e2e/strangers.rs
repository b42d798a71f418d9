//! Nobody without the key gets a byte from any socket that any process listens on.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::Path;
use std::process::Command;
use std::{fs, iter};

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use sheaf_core::cluster::CatalogKind;
use sheaf_core::message::PROTOCOL_VERSION;
use sheaf_local::{ClusterShape, NodeRanks, Role};
use sheaf_net::os::Keys;

use crate::rig::{Rig, SHEAF, eventually, succeeds};

pub trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Socket {
    Port(u16),
    Local(String),
}

impl Socket {
    /// Where the kernel says that a process listens.
    pub fn all_of(pid: u32) -> Vec<Self> {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
        let open: Vec<_> = descriptors.filter_map(|one| fs::read_link(one.path()).ok()).collect();
        let is_its = |inode| open.contains(&format!("socket:[{inode}]").into());
        // A table comes in pages. If other sockets come and go, one reading can skip or repeat a row.
        let kinds = ["tcp", "tcp6", "unix"].repeat(3);
        let tables = kinds.iter().flat_map(|kind| fs::read(format!("/proc/net/{kind}")));
        let tables = tables.collect::<Vec<_>>().concat();
        let tables = String::from_utf8_lossy(&tables);
        let socket = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, address, _, "0A", _, _, _, _, _, inode, ..] if is_its(inode.to_owned()) => {
                u16::from_str_radix(address.split_once(':')?.1, 16).ok().map(Self::Port)
            }
            [_, _, _, "00010000", _, _, inode, name] if is_its(inode.to_owned()) => {
                Some(Self::Local(name.trim_start_matches('@').into()))
            }
            _ => None,
        };
        BTreeSet::from_iter(tables.lines().filter_map(socket)).into_iter().collect()
    }

    fn connect(&self) -> Box<dyn Stream> {
        match self {
            Self::Port(port) => Box::new(TcpStream::connect(("127.0.0.1", *port)).unwrap()),
            Self::Local(name) => Box::new(
                UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap(),
            ),
        }
    }

    pub fn answers(&self, client: &ClientConfig) -> bool {
        answers(|| self.connect(), client)
    }

    fn throw_garbage(&self) {
        let starts = [&b""[..], b"GET / HTTP/1.1\r\n", &[22, 3, 1, 255, 255], &[22, 3, 1, 1, 0, 1]];
        for (seed, start) in (0..40).zip(starts.iter().cycle()) {
            let mut random = fastrand::Rng::with_seed(seed);
            let noise = iter::repeat_with(|| random.u8(..)).take(1 << (seed % 20));
            self.connect().write_all(&start.iter().copied().chain(noise).collect::<Vec<_>>()).ok();
        }
    }
}

/// Whether a listener says anything, in any protocol, to a client that is set up so.
pub fn answers(connect: impl Fn() -> Box<dyn Stream>, client: &ClientConfig) -> bool {
    let openings: [(String, &[u8]); 3] = [
        (format!("sheaf/{PROTOCOL_VERSION}"), b""),
        ("h2".into(), b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0"),
        ("http/1.1".into(), b"GET /version HTTP/1.0\r\n\r\n"),
    ];
    openings.into_iter().any(|(protocol, opening)| {
        let mut config = client.clone();
        config.alpn_protocols = vec![protocol.into()];
        let client = ClientConnection::new(config.into(), Keys::NAME.try_into().unwrap());
        let mut tls = StreamOwned::new(client.unwrap(), connect());
        // An old etcd agrees to no protocol rather than refusing, and then waits to be asked.
        let is_ignored = tls.flush().is_ok() && tls.conn.alpn_protocol().is_none();
        !(is_ignored && opening.is_empty())
            && tls.write_all(opening).and_then(|()| tls.read_exact(&mut [0])).is_ok()
    })
}

/// Clients that trust the cluster. The first shows no key, and the second another cluster's.
pub fn strangers(rig: &Rig) -> [ClientConfig; 2] {
    let (ours, other) = (rig.site().keys.client_config(), rig.dir().join("other"));
    Keys::generate(&other).unwrap();
    let keyless = ClientConfig::builder_with_provider(ours.crypto_provider().clone());
    let keyless = keyless.with_safe_default_protocol_versions().unwrap();
    let keyless = keyless.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    [&keyless, &Keys::load(&other).unwrap().client_config()].map(|theirs| {
        let mut config = ClientConfig::clone(&ours);
        config.client_auth_cert_resolver = theirs.client_auth_cert_resolver.clone();
        config
    })
}

/// A client that trusts the cluster, and shows the key in `secret`. Its certificate has the name
/// that etcd's members demand of each other, if there is one, so that only the key can be at fault.
fn posing_as_member(rig: &Rig, secret: &Path) -> ClientConfig {
    let member = rig.instance(Role::Catalog.number(0)).unwrap();
    let command = fs::read_to_string(format!("/proc/{}/cmdline", member.pid())).unwrap();
    let from_flag = command.split('\0').skip_while(|word| *word != "--peer-cert-allowed-hostname");
    let names = Vec::from_iter(from_flag.skip(1).take(1));
    let copy = tempfile::tempdir_in(rig.dir()).unwrap();
    succeeds(Command::new("cp").arg("-aT").args([secret, copy.path()]));
    fs::write(copy.path().join("cert.pem"), Keys::certify(secret, &names).unwrap()).unwrap();
    let theirs = Keys::load(copy.path()).unwrap().client_config();
    let mut config = ClientConfig::clone(&rig.site().keys.client_config());
    config.client_auth_cert_resolver = theirs.client_auth_cert_resolver.clone();
    config
}

fn every_socket_needs_the_key(catalog: CatalogKind, catalog_sockets: usize) {
    let rig = Rig::shaped(ClusterShape {
        servers: 3,
        aggregators: 2,
        catalog,
        ..ClusterShape::default()
    });
    let work = |_| {
        let mut command = Command::new(SHEAF);
        command.args("chaos work --records out --run 1 --file a --calls 3".split(' '));
        command.current_dir(rig.dir());
        command
    };
    // A leader listens on all three of its sockets for as long as a rank has yet to join.
    let job = rig.share(2);
    let mut first = NodeRanks { ranks: 0..1, ..job.clone() }.start(work).unwrap();
    let leader = first.children().values().next().unwrap().id();
    eventually("the leader listened", || Socket::all_of(leader).len() == 3);
    let instances =
        || rig.processes().into_iter().map(|one| rig.instance(one).unwrap()).collect::<Vec<_>>();
    let before = instances();
    let pids = before.iter().map(|instance| instance.pid()).chain([leader]);
    let sockets: Vec<_> = pids.flat_map(Socket::all_of).collect();
    assert_eq!(sockets.len(), catalog_sockets + 3 + 2 + 3, "{sockets:?}");

    let [none, foreign] = strangers(&rig);
    let impostor = posing_as_member(&rig, &rig.dir().join("other"));
    let holder = posing_as_member(&rig, &rig.site().secret_dir());
    for socket in &sockets {
        socket.throw_garbage();
        assert!(!socket.answers(&none), "{socket:?} needs no key");
        assert!(!socket.answers(&foreign), "{socket:?} takes another cluster's key");
        assert!(!socket.answers(&impostor), "{socket:?} takes a member's name for the key");
        assert!(socket.answers(&holder), "{socket:?} answers nobody");
    }

    let mut second =
        NodeRanks { ranks: 1..2, nodes: vec!["n0".into()], ..job }.start(work).unwrap();
    let statuses = [first.wait().unwrap(), second.wait().unwrap()];
    assert!(statuses.iter().flat_map(|share| share.values()).all(|status| status.success()));
    assert!(succeeds(&mut rig.sheaf("chaos check out")).contains("saves: succeeded"));
    assert_eq!(instances(), before);
}

#[test]
fn with_the_embedded_catalog() {
    every_socket_needs_the_key(CatalogKind::Embedded, 1);
}

#[test]
fn with_etcd() {
    every_socket_needs_the_key(CatalogKind::Etcd, 6);
}
