//! Keys, addresses, and the reasons that a dial gives for failing.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection};
use sheaf_core::Status;
use sheaf_net::os::{Keys, Runtime, Site};
use sheaf_net::{Address, Host};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::{TcpStream, UnixListener};

use crate::rig::{Rig, loopback};

fn dial_error(rig: &Rig, host: &Host, address: &Address) -> ErrorKind {
    rig.run(host.dial(address)).err().expect("the dial succeeds").kind()
}

#[test]
fn a_key_is_private_and_never_replaced() {
    let rig = Rig::new("");
    let secret = rig.folder.path().join("secret");
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(&secret), mode(&secret.join("key.pem"))), (0o700, 0o600));
    assert_eq!(Keys::generate(&secret).unwrap_err().kind(), ErrorKind::AlreadyExists);
}

#[test]
fn a_site_tells_a_bad_key_from_a_bad_cluster_file() {
    let rig = Rig::new("");
    let status = || Site::load(&rig.site.path).err().unwrap().status;
    assert_eq!(rig.site.resolve(Path::new("data")), rig.folder.path().join("data"));
    fs::write(rig.site.resolve(Path::new("secret/key.pem")), "nonsense").unwrap();
    assert_eq!(status(), Status::Denied);
    fs::remove_dir_all(rig.site.resolve(Path::new("secret"))).unwrap();
    assert_eq!(status(), Status::Denied);
    fs::write(&rig.site.path, "nonsense").unwrap();
    assert_eq!(status(), Status::Invalid);
}

#[test]
fn another_clusters_key_is_denied() {
    let (ours, theirs) = (Rig::new(""), Rig::new(""));
    for address in [loopback(), ours.local()] {
        let listener = ours.host.listen(&address).unwrap();
        assert_eq!(
            dial_error(&ours, &theirs.host, &listener.address()),
            ErrorKind::PermissionDenied
        );
    }
}

#[test]
fn a_dial_is_denied_although_only_the_listener_objects() {
    let (ours, theirs) = (Rig::new(""), Rig::new(""));
    let authority = Path::new("secret/ca.pem");
    fs::copy(ours.site.resolve(authority), theirs.site.resolve(authority)).unwrap();
    let impostor = Runtime::new(&Site::load(&theirs.site.path).unwrap(), 1).unwrap();
    for address in [loopback(), ours.local()] {
        let listener = ours.host.listen(&address).unwrap();
        let kind = dial_error(&ours, &impostor.host(), &listener.address());
        assert_eq!(kind, ErrorKind::PermissionDenied);
    }
}

#[test]
fn a_listener_with_another_protocol_or_none_is_unsupported() {
    let rig = Rig::new("");
    let secret = rig.folder.path().join("secret");
    for protocols in [vec![b"sheaf/0".to_vec()], vec![]] {
        let certificate = CertificateDer::from_pem_file(secret.join("cert.pem")).unwrap();
        let key = PrivateKeyDer::from_pem_file(secret.join("key.pem")).unwrap();
        let provider = rig.site.keys.client_config().crypto_provider().clone();
        let config = ServerConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let mut config = config.with_single_cert(vec![certificate], key).unwrap();
        config.alpn_protocols = protocols;

        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = Address::Network(listener.local_addr().unwrap().to_string());
        let mut server = ServerConnection::new(config.into()).unwrap();
        std::thread::spawn(move || server.complete_io(&mut listener.accept()?.0));
        assert_eq!(dial_error(&rig, &rig.host, &address), ErrorKind::Unsupported);
    }
}

#[test]
fn a_local_name_has_one_listener_and_is_free_as_soon_as_that_is_dropped() {
    let rig = Rig::new("");
    let name = Address::Local(format!("{:x<100}", rig.local().to_string()));
    let _alone = crate::process::NO_CHILDREN.read();
    for _ in 0..200 {
        let _listener = rig.host.listen(&name).unwrap();
        assert_eq!(rig.host.listen(&name).err().unwrap().kind(), ErrorKind::AddrInUse);
    }
    assert_eq!(dial_error(&rig, &rig.host, &name), ErrorKind::ConnectionRefused);
}

/// Takes a local name without the key, and with room for one to wait.
fn squat(name: &Address) -> Socket {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None).unwrap();
    socket.bind(&SockAddr::unix(format!("\0sheaf/{name}")).unwrap()).unwrap();
    socket.listen(0).unwrap();
    socket
}

#[test]
fn a_local_dial_waits_while_the_backlog_is_full() {
    let rig = Rig::new("");
    let name = rig.local();
    let _squatter = squat(&name);
    let dials = futures::future::select_all((0..4).map(|_| rig.host.dial(&name)));
    assert!(rig.run(rig.host.timeout(Duration::from_millis(200), dials)).is_none());
}

#[test]
fn a_squatter_cannot_relay_a_local_name_to_a_real_listener() {
    let rig = Rig::new("");
    let (name, real) = (rig.local(), rig.host.listen(&loopback()).unwrap());
    let (squatter, target) = (squat(&name), real.address().to_string());
    let _relay = rig.host.task(async {
        let (mut near, _) = UnixListener::from_std(squatter.into())?.accept().await?;
        tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(target).await?).await
    });
    assert_eq!(dial_error(&rig, &rig.host, &name), ErrorKind::InvalidData);
}

#[test]
fn a_listener_keeps_the_name_it_was_given() {
    let rig = Rig::new("");
    let listener = rig.host.listen(&Address::Network("localhost:0".into())).unwrap();
    assert!(listener.address().to_string().starts_with("localhost:"));
    rig.run(rig.host.dial(&listener.address())).unwrap();
}

#[test]
fn a_host_name_stands_for_every_interface_and_an_ip_for_one() {
    let rig = Rig::new("");
    for (host, is_everywhere) in [("node17", true), ("127.0.0.1", false)] {
        let listener = rig.host.listen(&Address::Network(format!("{host}:0"))).unwrap();
        let elsewhere = Address::Network(listener.address().to_string().replace(host, "127.0.0.9"));
        assert_eq!(rig.run(rig.host.dial(&elsewhere)).is_ok(), is_everywhere);
    }
}

#[test]
fn listening_anywhere_keeps_to_the_clusters_network_and_ports() {
    let rig = Rig::new("");
    let port_of = |address: Address| -> u16 {
        address.to_string().strip_prefix("127.0.0.1:").unwrap().parse().unwrap()
    };
    let first = rig.host.listen_anywhere().unwrap();
    assert_ne!(port_of(first.address()), 0);
    rig.run(rig.host.dial(&first.address())).unwrap();

    // Below the ports that the kernel hands out, which a busy machine can use up.
    let apart = rig.sibling(|cluster| cluster.node_ports = Some(5_500..=5_599));
    let taken = apart.host().listen_anywhere().unwrap();
    let port = port_of(taken.address());
    let cramped = rig.sibling(|cluster| cluster.node_ports = Some(port..=port));
    assert_eq!(cramped.host().listen_anywhere().err().unwrap().kind(), ErrorKind::AddrInUse);
    let ports = port - 50..=port;
    let roomy = rig.sibling(|cluster| cluster.node_ports = Some(ports.clone()));
    let listeners: Vec<_> = (0..20).map(|_| roomy.host().listen_anywhere().unwrap()).collect();
    assert!(listeners.iter().all(|listener| ports.contains(&port_of(listener.address()))));
}

#[test]
fn a_dial_that_is_hung_up_on_tries_again() {
    let rig = Rig::new("");
    let real = rig.host.listen(&loopback()).unwrap();
    let door = rig.run(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (address, target) = (door.local_addr().unwrap().to_string(), real.address().to_string());
    let _relay = rig.host.task(async move {
        drop(door.accept().await?);
        let (mut near, _) = door.accept().await?;
        tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(target).await?).await
    });
    rig.run(rig.host.dial(&Address::Network(address))).unwrap();
}
