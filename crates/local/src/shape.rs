//! From a few numbers to the contents of a cluster file.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use sheaf_core::cluster::{
    AggregatorConfig, CatalogConfig, CatalogKind, CatalogMember, Model, ServerConfig,
};
use sheaf_core::{AggregatorId, Cluster, ServerId};

use crate::{Process, Role, ports};

/// How large a cluster is, and of what kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClusterShape {
    /// How many storage servers.
    pub servers: u16,
    /// How many aggregators. With none, jobs run their own.
    pub aggregators: u16,
    /// Which program the catalog is.
    pub catalog: CatalogKind,
    /// The servers' cost model.
    pub model: Model,
    /// How many checkpoints of each file are kept.
    pub keep: u32,
    /// Parity stripes in a group.
    pub parity: u8,
}

impl Default for ClusterShape {
    fn default() -> Self {
        let Cluster { catalog, model, keep, parity, .. } = Cluster::default();
        Self { servers: 10, aggregators: 4, catalog: catalog.kind, model, keep, parity }
    }
}

impl ClusterShape {
    /// The shape of a cluster that exists.
    pub fn of(cluster: &Cluster) -> Self {
        Self {
            servers: cluster.servers.len() as u16,
            aggregators: cluster.aggregators.len() as u16,
            catalog: cluster.catalog.kind,
            model: cluster.model,
            keep: cluster.keep,
            parity: cluster.parity,
        }
    }

    /// How many members the catalog has.
    pub fn members(self) -> u16 {
        match self.catalog {
            CatalogKind::Embedded => 1,
            CatalogKind::Etcd => 3,
        }
    }

    /// Refuses a shape that could not save a checkpoint.
    pub fn check(self) -> Result<()> {
        ensure!(self.servers >= 2, "a cluster needs two servers, so that it can lose one");
        ensure!(
            self.servers > self.parity.into(),
            "a cluster needs more servers than parity stripes"
        );
        ensure!(self.keep >= 1, "a cluster must keep at least one checkpoint of each file");
        Ok(())
    }

    /// A new cluster on loopback, with ports that are its own for as long as `dir` exists.
    pub fn on_loopback(self, dir: &Path) -> Result<Cluster> {
        self.check()?;
        std::fs::create_dir_all(dir)?;
        let count = [self.servers, self.aggregators, 2 * self.members()].map(usize::from);
        let mut ports = ports::claim(&dir.canonicalize()?, count.iter().sum())?.into_iter();
        let address = |_| format!("127.0.0.1:{}", ports.next().expect("enough were claimed"));
        Ok(describe(self, Path::new("data"), address))
    }
}

/// A new cluster whose folders are under `data`, with aggregator `i` on node `n<i>`.
///
/// `address` is asked once for each process, and for an etcd member again, for its peer address.
pub fn describe(
    shape: ClusterShape,
    data: &Path,
    mut address: impl FnMut(Process) -> String,
) -> Cluster {
    let dir = |process: Process| -> PathBuf { data.join(process.to_string()) };
    let all = |role: Role, count| (0..count).map(move |id| role.number(id));
    let member = |process: Process| CatalogMember {
        id: process.id,
        address: address(process),
        peer_address: (shape.catalog == CatalogKind::Etcd).then(|| address(process)),
        dir: dir(process),
    };
    let members = all(Role::Catalog, shape.members()).map(member).collect();
    let server = |process: Process| ServerConfig {
        id: ServerId(process.id),
        address: address(process),
        dir: dir(process),
        failure_domain: None,
        retired: false,
    };
    let servers = all(Role::Server, shape.servers).map(server).collect();
    let aggregator = |process: Process| AggregatorConfig {
        id: AggregatorId(process.id),
        address: address(process),
        node: format!("n{}", process.id),
        memory_mb: AggregatorConfig::default_memory_mb(),
    };
    Cluster {
        id: format!("{:016x}", fastrand::u64(..)),
        keep: shape.keep,
        parity: shape.parity,
        model: shape.model,
        catalog: CatalogConfig { kind: shape.catalog, members },
        servers,
        aggregators: all(Role::Aggregator, shape.aggregators).map(aggregator).collect(),
        ..Cluster::default()
    }
}
