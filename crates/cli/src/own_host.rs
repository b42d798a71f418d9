//! Finding the servers that are on this host under another name or address.
//!
//! The text of a cluster file cannot show that, and they would pass for another failure domain.

use std::collections::BTreeSet;
use std::net::{IpAddr, ToSocketAddrs};

use anyhow::{Result, bail};
use sheaf_core::cluster::ServerConfig;
use sheaf_core::{Cluster, ServerId};
use sheaf_local::interface_addresses;

/// Refuses a `cluster` that takes server `id` to be apart from another on this host. Blocks.
pub fn require_one_domain(cluster: &Cluster, id: ServerId) -> Result<()> {
    let Some(own) = cluster.server(id).filter(|_| !cluster.is_on_one_machine()) else {
        return Ok(());
    };
    let here = &addresses_of(own) | &interface_addresses();
    let is_here = |server: &&ServerConfig| !addresses_of(server).is_disjoint(&here);
    let neighbours = Vec::from_iter(cluster.servers.iter().filter(is_here));
    match neighbours.iter().find(|other| other.domain() != own.domain()) {
        Some(other) if neighbours.len() < cluster.servers.len() => bail!(
            "servers {id} at {} and {} at {} are both on this host, and would fail together. Give \
             them the same failure_domain",
            own.address,
            other.id,
            other.address
        ),
        _ => Ok(()),
    }
}

fn addresses_of(server: &ServerConfig) -> BTreeSet<IpAddr> {
    server.address.to_socket_addrs().into_iter().flatten().map(|place| place.ip()).collect()
}
