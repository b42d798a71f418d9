//! The processes that a cluster file names.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use sheaf_core::cluster::CatalogMember;
use sheaf_core::message::server::ExpectServer;
use sheaf_core::message::{Identify, Identity};
use sheaf_core::{AggregatorId, Cluster, ServerId};
use sheaf_net::os::Site;
use sheaf_net::{Host, LinkError, Peer};

/// How long a process has to say who it is.
const PROBE_LIMIT: Duration = Duration::from_secs(2);

/// What a process does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A member of the catalog.
    Catalog,
    /// A storage server.
    Server,
    /// An aggregator.
    Aggregator,
}

impl Role {
    /// The process with this role and number.
    pub const fn number(self, id: u16) -> Process {
        Process { role: self, id }
    }
}

/// The name of the command that plays the role.
impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Catalog => "catalog",
            Self::Server => "server",
            Self::Aggregator => "aggregator",
        })
    }
}

/// One entry of the cluster file, whether it is running or not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Process {
    /// What it does.
    pub role: Role,
    /// Its number among those that do the same.
    pub id: u16,
}

impl Process {
    /// Every process of `cluster`, the catalog first.
    pub fn all(cluster: &Cluster) -> Vec<Self> {
        let members = cluster.catalog.members.iter().map(|entry| Role::Catalog.number(entry.id));
        let servers = cluster.servers.iter().map(|entry| Role::Server.number(entry.id.0));
        let aggregators = cluster.aggregators.iter().map(|one| Role::Aggregator.number(one.id.0));
        members.chain(servers).chain(aggregators).collect()
    }

    /// Where it listens, if the cluster has it.
    pub fn address(self, cluster: &Cluster) -> Option<&str> {
        Some(match self.role {
            Role::Catalog => &member(cluster, self.id)?.address,
            Role::Server => &cluster.server(ServerId(self.id))?.address,
            Role::Aggregator => &cluster.aggregator(AggregatorId(self.id))?.address,
        })
    }

    /// Its data folder, if it has one.
    pub fn dir(self, site: &Site) -> Option<PathBuf> {
        Some(site.resolve(match self.role {
            Role::Catalog => &member(&site.cluster, self.id)?.dir,
            Role::Server => &site.cluster.server(ServerId(self.id))?.dir,
            Role::Aggregator => return None,
        }))
    }

    /// What it says of itself, if it answers within two seconds.
    pub async fn identify(self, host: &Host, site: &Site) -> Option<Identity> {
        self.probe(host, site).await.ok()
    }

    /// As [`Self::identify`], or what went wrong if that is more than silence.
    pub async fn probe(self, host: &Host, site: &Site) -> Result<Identity, Option<LinkError>> {
        if self.role == Role::Catalog {
            return sheaf_catalog::probe_member(host, site, self.id).await.ok_or(None);
        }
        let mut peer = Peer::new(host, self.address(&site.cluster).ok_or(None)?, PROBE_LIMIT);
        let server = site.cluster.server(ServerId(self.id)).filter(|_| self.role == Role::Server);
        if let Some(server) = server {
            peer = peer.greeted_with(ExpectServer::to(server, &site.cluster));
        }
        Ok(host.timeout(PROBE_LIMIT, peer.call(&Identify)).await.ok_or(None)??)
    }
}

fn member(cluster: &Cluster, id: u16) -> Option<&CatalogMember> {
    cluster.catalog.members.iter().find(|member| member.id == id)
}

/// The name of its files: `server-3`.
impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role, self.id)
    }
}
