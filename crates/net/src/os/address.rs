//! From the addresses that people write to those that the kernel takes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use sheaf_core::Cluster;
use socket2::SockAddr;

use crate::Address;

/// The places to try, in order. Only a name needs a blocking thread.
pub async fn for_dialing(address: &Address) -> io::Result<Vec<SockAddr>> {
    match address {
        Address::Network(text) => {
            Ok(tokio::net::lookup_host(text).await?.map(SockAddr::from).collect())
        }
        Address::Local(name) => Ok(vec![abstract_name(name)?]),
    }
}

/// The place to bind.
pub fn for_listening(address: &Address) -> io::Result<SockAddr> {
    match address {
        Address::Network(text) => listening_place(text).map(SockAddr::from),
        Address::Local(name) => abstract_name(name),
    }
}

/// Where to bind for `host:port`. A host name stands for every interface: many systems resolve
/// their own name to a loopback address, where no other machine would find the listener.
pub fn listening_place(text: &str) -> io::Result<SocketAddr> {
    let (host, port) = split(text)?;
    Ok(SocketAddr::new(literal(host).unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port))
}

/// `asked`, with the port that was really bound.
pub fn as_bound(asked: &Address, bound: &SockAddr) -> io::Result<Address> {
    Ok(match (asked, bound.as_socket()) {
        (Address::Network(text), Some(bound)) => {
            Address::Network(format!("{}:{}", split(text)?.0, bound.port()))
        }
        _ => asked.clone(),
    })
}

/// This machine's address on the cluster's network: the one from which it reaches the catalog.
/// If the catalog's name is this machine's own and leads to loopback, the next name decides.
/// With a folder there is no catalog to reach, and it is the address of this machine's own name.
pub fn own_ip(cluster: &Cluster) -> io::Result<IpAddr> {
    if cluster.folder.is_some() {
        let own_name = format!("{}:1", nix::unistd::gethostname()?.display());
        return source_towards(&own_name).or(Ok(Ipv4Addr::LOCALHOST.into()));
    }
    let members = cluster.catalog.members.iter().map(|member| &member.address);
    let mut fallback = Err(io::Error::other("the cluster file has no addresses"));
    for landmark in members.chain(cluster.servers.iter().map(|server| &server.address)) {
        match source_towards(landmark) {
            Ok(ip) if !ip.is_loopback() || literal(split(landmark)?.0).is_some() => return Ok(ip),
            doubtful => fallback = fallback.or(doubtful),
        }
    }
    fallback
}

/// Asks the routing table. Connecting a datagram socket sends nothing.
fn source_towards(landmark: &str) -> io::Result<IpAddr> {
    let target = landmark.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    let target = target.ok_or(io::ErrorKind::HostUnreachable)?;
    let probe = UdpSocket::bind(if target.is_ipv6() { "[::]:0" } else { "0.0.0.0:0" })?;
    probe.connect(target)?;
    Ok(probe.local_addr()?.ip())
}

/// Linux's abstract names need no file, and vanish with their socket.
fn abstract_name(name: &str) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0sheaf/{name}"))
}

fn split(text: &str) -> io::Result<(&str, u16)> {
    let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("{text:?} is not host:port"))
    })
}

/// The address that `host` spells out, unless it is a name to look up.
fn literal(host: &str) -> Option<IpAddr> {
    match host {
        "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
        _ => host.trim_matches(['[', ']']).parse().ok(),
    }
}
