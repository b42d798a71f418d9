//! From the addresses that people write to those that the kernel takes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use sheaf_core::Cluster;
use socket2::SockAddr;

use crate::interface::{InterfaceAddress, any_physical};
use crate::{Address, Interface};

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

/// This machine's address on `interface`. Without one, the address that suits those who will dial
/// it: the cluster's aggregators if it has any, and otherwise the job's other nodes.
pub fn own_ip(cluster: &Cluster, interface: Option<&Interface>) -> io::Result<IpAddr> {
    if interface.is_some() || !cluster.traits.has_machines {
        return ip_for_job(interface);
    }
    let routed = towards_cluster(cluster)?;
    let may_choose = cluster.aggregators.is_empty() && !routed.is_loopback();
    let fast = || Interface::fast().choose(&own_addresses().ok()?);
    Ok(may_choose.then(fast).flatten().unwrap_or(routed))
}

/// This machine's address on `interface`. Without one, its likeliest address for a job's other nodes.
pub fn ip_for_job(interface: Option<&Interface>) -> io::Result<IpAddr> {
    let Some(interface) = interface else {
        return Ok(best_guess(&own_addresses().unwrap_or_default()));
    };
    let addresses = own_addresses()?;
    interface.choose(&addresses).ok_or_else(|| no_match(interface, &addresses))
}

/// A fast network, or that of the machine's own name, or that of the default route, or any. The name
/// comes first because a default route may lead to a private network of this one machine.
fn best_guess(addresses: &[InterfaceAddress]) -> IpAddr {
    /// Reserved for documentation, so that only a default route leads there.
    const FAR_AWAY: &str = "203.0.113.1:1";
    (Interface::fast().choose(addresses))
        .or_else(|| own_among(addresses_of_host_name(), addresses))
        .or_else(|| source_towards(FAR_AWAY).ok())
        .or_else(|| any_physical(addresses))
        .unwrap_or(Ipv4Addr::LOCALHOST.into())
}

fn addresses_of_host_name() -> Vec<IpAddr> {
    let name = nix::unistd::gethostname().unwrap_or_default();
    let found = (&*name.to_string_lossy(), 0).to_socket_addrs();
    found.into_iter().flatten().map(|address| address.ip()).collect()
}

/// The one of `named` that other machines could dial, IPv4 if possible. Many systems resolve their
/// own name to a loopback address, and some to that of a gateway.
fn own_among(named: Vec<IpAddr>, addresses: &[InterfaceAddress]) -> Option<IpAddr> {
    let is_usable = |ip: &IpAddr| !ip.is_loopback() && addresses.iter().any(|own| own.ip == *ip);
    named.into_iter().filter(is_usable).min_by_key(IpAddr::is_ipv6)
}

/// The addresses of the interfaces that are up and connected, except link-local ones.
fn own_addresses() -> io::Result<Vec<InterfaceAddress>> {
    let live = InterfaceFlags::IFF_UP | InterfaceFlags::IFF_RUNNING;
    let interfaces = getifaddrs()?.filter(|interface| interface.flags.contains(live));
    let addresses = interfaces.filter_map(|interface| {
        let address = interface.address?;
        let v4 = address.as_sockaddr_in().map(|it| it.ip()).filter(|ip| !ip.is_link_local());
        let v6 = address.as_sockaddr_in6().map(|it| it.ip());
        let v6 = v6.filter(|ip| !ip.is_unicast_link_local());
        let ip = v4.map(IpAddr::V4).or(v6.map(IpAddr::V6))?;
        Some(InterfaceAddress { name: interface.interface_name, ip })
    });
    Ok(addresses.collect())
}

fn no_match(interface: &Interface, addresses: &[InterfaceAddress]) -> io::Error {
    let known: Vec<_> = addresses.iter().map(|it| format!("{} {}", it.name, it.ip)).collect();
    let why = format!("SHEAF_INTERFACE={interface} matches none of: {}", known.join(", "));
    io::Error::new(io::ErrorKind::InvalidInput, why)
}

/// The address from which this machine reaches the aggregators, or else the servers, or else the
/// catalog. If a name is this machine's own and leads to loopback, the next name decides.
fn towards_cluster(cluster: &Cluster) -> io::Result<IpAddr> {
    /// Each name that cannot be resolved may take seconds.
    const TRIED: usize = 2;
    let aggregators = cluster.aggregators.iter().map(|it| &it.address).take(TRIED);
    let servers = cluster.servers.iter().map(|it| &it.address).take(TRIED);
    let members = cluster.catalog.members.iter().map(|it| &it.address);
    let mut fallback = Err(io::Error::other("the cluster file has no addresses"));
    for landmark in aggregators.chain(servers).chain(members) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_host_name_counts_only_if_it_leads_to_a_real_interface() {
        let ip = |text: &str| text.parse::<IpAddr>().unwrap();
        let own = ["127.0.0.1", "172.16.0.2", "fd00::9", "10.1.0.2"]
            .map(|text| InterfaceAddress { name: "eth".into(), ip: ip(text) });
        let chosen = |named: &[&str]| own_among(named.iter().copied().map(ip).collect(), &own);
        assert_eq!(chosen(&["127.0.0.1", "fd00::9", "10.1.0.2"]), Some(ip("10.1.0.2")));
        assert_eq!(chosen(&["127.0.0.1", "198.51.100.7"]), None);
    }
}
