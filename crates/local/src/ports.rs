//! Loopback ports that will still be free when a cluster is started again.
//!
//! They lie below those that the kernel hands to outgoing connections. A cluster that is down
//! holds no socket, so each block of ports is also claimed by a link to the cluster's folder, and
//! the claim lapses when that folder is removed.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sheaf_fs::make_private_dir;
use sheaf_net::os::listening_place;
use socket2::{Domain, Socket, Type};

const PORTS: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 32;

/// Claims `count` ports for the cluster in `owner`, which is an absolute path that exists.
pub fn claim(owner: &Path, count: usize) -> Result<Vec<u16>> {
    let claims = PathBuf::from(format!("/tmp/sheaf-ports-{}", nix::unistd::getuid()));
    let cannot = || format!("cannot claim {count} ports in {}", claims.display());
    if is_own(&claims).with_context(cannot)? {
        return claim_in(&claims, owner, count).with_context(cannot);
    }
    // The claims only make it rarer that two clusters get the same ports.
    tracing::warn!("{} is another user's, so the ports are not claimed", claims.display());
    claim_in(tempfile::tempdir()?.path(), owner, count).with_context(cannot)
}

/// Makes the folder of claims, and closes it to others, unless another user has been first. He could
/// lock it for ever, or have made it a link to a folder whose own links would then be replaced.
fn is_own(claims: &Path) -> io::Result<bool> {
    match DirBuilder::new().mode(0o700).create(claims) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let found = claims.symlink_metadata()?;
    let is_own = found.is_dir() && sheaf_fs::is_own_path(claims, found.uid())?;
    if is_own {
        make_private_dir(claims)?;
    }
    Ok(is_own)
}

fn claim_in(claims: &Path, owner: &Path, count: usize) -> Result<Vec<u16>> {
    let lock = File::open(claims)?;
    lock.lock()?;
    let link = |block: u16| claims.join(block.to_string());
    // In random order, to keep out of the way of other users, whose claims are not here.
    let mut blocks: Vec<u16> = PORTS.step_by(BLOCK.into()).collect();
    fastrand::shuffle(&mut blocks);
    // When all blocks are claimed, the ports of a cluster that is down are better than none.
    blocks.sort_by_cached_key(|&block| link(block).exists());
    let mut free = blocks.into_iter().filter(|&block| (block..block + BLOCK).all(is_free));

    let mut ports = Vec::new();
    while ports.len() < count {
        let block = free.next().context("too few are free")?;
        if link(block).is_symlink() {
            fs::remove_file(link(block))?;
        }
        symlink(owner, link(block))?;
        ports.extend(block..block + BLOCK);
    }
    ports.truncate(count);
    Ok(ports)
}

fn is_free(port: u16) -> bool {
    try_to_bind((Ipv4Addr::LOCALHOST, port).into()).is_ok()
}

/// Whether something on this machine listens at `address`, whether it answers or not.
pub fn is_taken(address: &str) -> bool {
    let bound = listening_place(address).and_then(try_to_bind);
    bound.is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
}

/// Whether `address` is none of this machine's. A bind cannot tell: with `ip_nonlocal_bind`, any succeeds.
pub fn is_elsewhere(address: &str) -> bool {
    let own = interface_addresses();
    let is_here = |ip: IpAddr| ip.is_loopback() || ip.is_unspecified() || own.contains(&ip);
    !address.to_socket_addrs().into_iter().flatten().any(|place| is_here(place.ip().to_canonical()))
}

/// The addresses by which other hosts may reach this one.
pub fn interface_addresses() -> BTreeSet<IpAddr> {
    let places = nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|it| it.address);
    let addresses = places.filter_map(|place| {
        let v4 = place.as_sockaddr_in().map(|it| IpAddr::from(it.ip()));
        v4.or(place.as_sockaddr_in6().map(|it| it.ip().into()))
    });
    addresses.filter(|address| !address.is_loopback()).collect()
}

/// Binds without listening, which stands in nobody's way, even if a child inherits the socket.
fn try_to_bind(place: SocketAddr) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(place), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&place.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clusters_that_are_not_running_get_different_ports() {
        let (claims, owner) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let claim = |_| claim_in(claims.path(), owner.path(), 300).unwrap();
        let ports: BTreeSet<_> = (0..20).flat_map(claim).collect();
        assert_eq!(ports.len(), 20 * 300);
        assert!(ports.iter().all(|port| PORTS.contains(port)));
    }
}
