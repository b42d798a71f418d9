//! `sheaf up` and `sheaf down`: a cluster on this machine.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::Result;
use sheaf_core::Cluster;
use sheaf_core::cluster::{CatalogKind, Model};
use sheaf_local::{ClusterShape, CommandClient, LocalCluster, options};

use crate::show;

/// Start a cluster on this machine, or whatever of it has died
///
/// The processes run in the background and listen on loopback only. A server whose folder is gone
/// is started as an empty replacement. So is a catalog, which then needs `sheaf recover`. Of a
/// cluster that exists, --keep can change at any time, and --model while it is down.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf up /tmp/cluster
  sheaf up /tmp/large --servers 32 --aggregators 16 --catalog etcd")]
pub struct Up {
    /// The folder for cluster.toml, the key, the data and the logs. It must be yours, or new
    dir: PathBuf,
    /// How many storage servers [default: 10]
    #[arg(long, value_name = "N")]
    servers: Option<u16>,
    /// How many aggregators; the first is on node n0. With 0, jobs run their own [default: 4]
    #[arg(long, value_name = "N")]
    aggregators: Option<u16>,
    /// One process, or three etcd members [default: embedded]
    #[arg(long, value_parser = options::catalog_kind())]
    catalog: Option<CatalogKind>,
    /// Whether servers add the costs of a disk-based parallel file system [default: none]
    #[arg(long, value_parser = options::model())]
    model: Option<Model>,
    /// How many checkpoints of each file to keep [default: 2]
    #[arg(long, value_name = "N")]
    keep: Option<u32>,
    /// Parity stripes in a group, and so how many servers may be lost at once: 1 or 2
    /// [default: 2 with at least 19 failure domains, and otherwise 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=2))]
    parity: Option<u8>,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let servers = self.servers.unwrap_or(ClusterShape::default().servers);
        let new = ClusterShape {
            parity: Cluster::default_parity(servers.into()),
            ..ClusterShape::default()
        };
        let describe = || self.applied_to(new).on_loopback(&self.dir);
        let mut cluster = LocalCluster::open_or_make(&self.dir, describe)?;
        cluster.reshape(self.applied_to(ClusterShape::of(&cluster.site().cluster)))?;
        let (started, all) = (cluster.up()?.len(), cluster.processes().len());
        let client = CommandClient::new(cluster.site().clone(), 1)?;
        if let Some(keep) = self.keep.and_then(NonZero::new) {
            match client.runtime.block_on(client.store.policy(Some(keep))) {
                Ok(_) => {}
                // The command that made the cluster must also work for starting its recovery.
                Err(why) => tracing::warn!("--keep has failed: {why}"),
            }
        }
        for warning in client.runtime.block_on(client.ignored_settings()) {
            tracing::warn!("{warning}");
        }
        let rest = if started < all { "; the rest were running" } else { "" };
        show::line(format_args!(
            "Started {started} of {all} processes{rest}. To use the cluster:"
        ))?;
        show::line(format_args!("  export SHEAF_CLUSTER={}", cluster.site().path.display()))
    }

    fn applied_to(&self, shape: ClusterShape) -> ClusterShape {
        ClusterShape {
            servers: self.servers.unwrap_or(shape.servers),
            aggregators: self.aggregators.unwrap_or(shape.aggregators),
            catalog: self.catalog.unwrap_or(shape.catalog),
            model: self.model.unwrap_or(shape.model),
            keep: self.keep.unwrap_or(shape.keep),
            parity: self.parity.unwrap_or(shape.parity),
        }
    }
}

/// Stop a cluster that `sheaf up` started. Its data stays
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf down /tmp/cluster")]
pub struct Down {
    /// The cluster's folder
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> Result<()> {
        show::line(format_args!("Stopped {} processes.", LocalCluster::down(&self.dir)?))
    }
}
