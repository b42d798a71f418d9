//! `sheaf init`: the cluster file and the key for real machines.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv6Addr;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use sheaf_core::Cluster;
use sheaf_core::cluster::CatalogKind;
use sheaf_local::{CLUSTER_FILE, ClusterShape, Process, Role, describe, write_site};

use crate::show;

/// Write the cluster file and the key for a cluster of real machines. Starts nothing
///
/// Hosts are separated by commas. A host that is named twice runs two processes, and the servers of
/// one host are one failure domain.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf init /etc/sheaf --catalog c0,c1,c2 --servers s0,s1,s2,s3,s4
  sheaf init /etc/sheaf --catalog c0,c1,c2 --servers s0,s1,s2,s3,s4 --aggregators n0,n2")]
pub struct Args {
    /// The folder for cluster.toml and secret/
    dir: PathBuf,
    /// One host for an embedded catalog, or three for etcd
    #[arg(long, required = true, value_delimiter = ',', value_parser = host, value_name = "HOSTS")]
    catalog: Vec<String>,
    /// The hosts of the storage servers
    #[arg(long, required = true, value_delimiter = ',', value_parser = host, value_name = "HOSTS")]
    servers: Vec<String>,
    /// The hosts of the aggregators, named as ranks name their nodes [default: jobs run their own]
    #[arg(long, value_delimiter = ',', value_parser = host, value_name = "HOSTS")]
    aggregators: Vec<String>,
    /// Where each host keeps its data folders
    #[arg(long, default_value = "/var/lib/sheaf", value_name = "FOLDER")]
    data: PathBuf,
    /// The first port on each host; its other processes take the next
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..60_000))]
    port: u16,
    /// How many checkpoints of each file to keep
    #[arg(long, default_value_t = Cluster::default().keep, value_name = "N")]
    keep: u32,
    /// Parity stripes in a group: 1 or 2
    /// [default: 2 with at least 19 failure domains, and otherwise 1]
    #[arg(long, value_name = "N")]
    parity: Option<u8>,
}

/// One host of a list, which may have been typed with spaces or read from a file with carriage returns.
fn host(text: &str) -> Result<String, &'static str> {
    match text.trim() {
        "" => Err("a host's name is empty. Remove the comma that is too many"),
        // etcd gets it in a URL.
        address if address.parse::<Ipv6Addr>().is_ok() => Ok(format!("[{address}]")),
        name => Ok(name.to_owned()),
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        write_site(&self.dir, &self.describe()?, |_| Ok(()))?;
        let file = std::path::absolute(self.dir.join(CLUSTER_FILE))?;
        let aggregators = match self.aggregators.is_empty() {
            true => "Jobs run their own aggregators, so compute nodes need no daemon.",
            false => "  sheaf aggregator          on each aggregator host",
        };
        show::line(format_args!(
            "Wrote {0}. Copy it, with secret/ beside it, to every host. Then:
  export SHEAF_CLUSTER={0}
  sheaf catalog --format    on each catalog host; ever after, without --format
  sheaf server              on each server host
{aggregators}",
            file.display()
        ))
    }

    fn describe(&self) -> Result<Cluster> {
        let mut next_ports = BTreeMap::new();
        let mut cluster = describe(self.shape()?, &self.data, |process| {
            let host = self.host(process);
            let port = next_ports.entry(host).and_modify(|port| *port += 1);
            format!("{host}:{}", port.or_insert(u32::from(self.port)))
        });
        for (server, host) in cluster.servers.iter_mut().zip(&self.servers) {
            server.failure_domain = Some(host.clone());
        }
        for (aggregator, host) in cluster.aggregators.iter_mut().zip(&self.aggregators) {
            aggregator.node.clone_from(host);
        }
        Ok(cluster)
    }

    fn shape(&self) -> Result<ClusterShape> {
        let catalog = match self.catalog.len() {
            1 => CatalogKind::Embedded,
            3 => CatalogKind::Etcd,
            count => bail!("the catalog takes one host or three, not {count}"),
        };
        let (servers, aggregators) =
            (self.servers.len().try_into()?, self.aggregators.len().try_into()?);
        let hosts: BTreeSet<_> = self.servers.iter().collect();
        let shape = ClusterShape {
            servers,
            aggregators,
            catalog,
            keep: self.keep,
            parity: self.parity.unwrap_or(Cluster::default_parity(hosts.len())),
            ..ClusterShape::default()
        };
        shape.check()?;
        let (parity, domains) = (usize::from(shape.parity), hosts.len());
        ensure!(
            domains > parity,
            "with parity {parity}, a save needs {} failure domains, and these servers have {domains}, \
             since those of one host fail together. Name more hosts, or use `sheaf up` for a cluster \
             on one machine",
            parity + 1
        );
        Ok(shape)
    }

    fn host(&self, process: Process) -> &str {
        let hosts = match process.role {
            Role::Catalog => &self.catalog,
            Role::Server => &self.servers,
            Role::Aggregator => &self.aggregators,
        };
        &hosts[usize::from(process.id)]
    }
}
