//! Drawing a cluster, and keeping its programs running.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::channel::oneshot;
use sheaf_catalog::{Ledger, embedded};
use sheaf_coordinator::{Maintenance, StoreClient};
use sheaf_core::cluster::{AggregatorConfig, Model, ServerConfig};
use sheaf_core::{AggregatorId, Cluster, ServerId, SheafError, Status};
use sheaf_net::Host;
use sheaf_server::format::Kind;

use super::catalog::Served;
use super::{Condition, Death, Site, World};
use crate::check::WatchedDisk;
use crate::fault_log::Effect;
use crate::rng::SharedRng;

/// A cluster with the shipped timeouts, that has at least one failure domain to spare.
pub fn draw_cluster(rng: &SharedRng) -> Cluster {
    let parity = 1 + u8::from(rng.one_in(4));
    let least = u64::from(parity) + 2;
    let servers = least + rng.skewed(12 - least);
    let domains = if rng.one_in(4) { rng.within(least..=servers) } else { servers };
    let server = |id| server(id, u64::from(id) % domains);
    let aggregator = |id| aggregator(id, rng.pick(&[128, 256]));
    Cluster {
        id: "simulated".into(),
        keep: rng.within(1..=3) as u32,
        parity,
        model: if rng.one_in(8) { Model::Pfs } else { Model::None },
        repair_after: rng.pick(&[2.0, 30.0]),
        scrub_every: if rng.one_in(8) { 10.0 } else { 86_400.0 },
        servers: (0..servers as u16).map(server).collect(),
        aggregators: (0..rng.within(1..=5) as u16).map(aggregator).collect(),
        stripe: 64 << rng.below(5),
        ..Cluster::default()
    }
}

/// A cluster with the shipped settings, in which each server is a failure domain.
pub fn plain_cluster(servers: u16, aggregators: u16, parity: u8, stripe: u64) -> Cluster {
    let servers = (0..servers).map(|id| server(id, id.into())).collect();
    let mut cluster =
        Cluster { id: "simulated".into(), servers, parity, stripe, ..Cluster::default() };
    add_aggregators(&mut cluster, aggregators);
    cluster
}

/// Gives it two parity stripes, and enough servers for the widest groups.
pub fn widen(cluster: &mut Cluster, rng: &SharedRng) {
    cluster.parity = 2;
    cluster.servers = (0..19 + rng.skewed(5) as u16).map(|id| server(id, id.into())).collect();
}

/// Gives it racks of one to three servers. Half the time it has no more racks than a group needs.
pub fn fill_racks(cluster: &mut Cluster, rng: &SharedRng) {
    let spare = rng.pick(&[0, 0, 0, 1, 1, 2]);
    cluster.servers.clear();
    for rack in 0..=u64::from(cluster.parity) + spare {
        for _ in 0..rng.pick(&[1, 2, 2, 2, 3]) {
            let id = cluster.servers.len() as u16;
            cluster.servers.push(server(id, rack));
        }
    }
}

/// Adds a server in a failure domain of its own, that is out of service for now.
pub fn add_retired_server(cluster: &mut Cluster) {
    let id = cluster.servers.len() as u16;
    cluster.servers.push(ServerConfig { retired: true, ..server(id, id.into()) });
}

/// Brings the number of aggregators up to `count`.
pub fn add_aggregators(cluster: &mut Cluster, count: u16) {
    let new = cluster.aggregators.len() as u16..count;
    cluster.aggregators.extend(new.map(|id| aggregator(id, AggregatorConfig::default_memory_mb())));
}

fn aggregator(id: u16, memory_mb: u64) -> AggregatorConfig {
    let (node, id) = (format!("n{id}"), AggregatorId(id));
    AggregatorConfig { id, address: Site::Aggregator(id).address(0), node, memory_mb }
}

fn server(id: u16, rack: u64) -> ServerConfig {
    ServerConfig {
        id: ServerId(id),
        address: Site::Server(ServerId(id)).address(0),
        dir: Default::default(),
        failure_domain: Some(format!("rack {rack}")),
        retired: false,
    }
}

impl World {
    pub fn servers(&self) -> Vec<Site> {
        self.cluster.servers.iter().map(|server| Site::Server(server.id)).collect()
    }

    pub fn aggregators(&self) -> Vec<Site> {
        self.cluster.aggregators.iter().map(|one| Site::Aggregator(one.id)).collect()
    }

    /// The catalog, as the process of `host` reaches it.
    pub fn ledger(&self, host: &Host) -> Ledger {
        Ledger::new(host, Arc::new(embedded::Client::new(host, &Site::Catalog.address(0))))
    }

    /// Starts every program of the cluster, and starts each again whenever it ends.
    pub fn start_cluster(self: &Arc<Self>, driver: &Host) {
        for site in [vec![Site::Catalog], self.servers(), self.aggregators()].concat() {
            driver.task(self.clone().supervise(site)).detach();
        }
    }

    /// Ends every process of `site` without a word, and loses what its disk had not synced.
    pub fn switch_off(&self, site: Site) {
        let at_site = self.executor.living(|other| other == site);
        at_site.iter().for_each(|process| process.kill(Death::PowerLost));
        self.folder.switch_off(site);
        if let Site::Server(id) = site {
            let objects = || {
                Vec::from_iter(self.disk(id).names().iter().filter_map(|name| Kind::parse(name)))
            };
            let before = objects();
            self.disk(id).crash(self.rng.any());
            if before.iter().any(|(_, kind)| *kind == Kind::Open) || objects() != before {
                self.fault_log.note_unsealed_object(site, self.now());
            }
        }
    }

    async fn supervise(self: Arc<Self>, site: Site) -> Infallible {
        loop {
            self.conditions.until_lifted(Condition::Down(site)).await;
            self.fault_log.note_start(site, self.now());
            let (world, (sender, ended)) = (self.clone(), oneshot::channel());
            self.launch(site.to_string(), site, |host| async move {
                let Err(error) = world.serve(&host, site).await;
                tracing::info!("ends: {error}");
                sender.send(error.status).ok();
            });
            match (ended.await, site) {
                // Both copies of the server's stamp have rotted, so it is given an empty folder.
                (Ok(Status::Invalid), Site::Server(id)) if self.fault_log.may_lack_stamp(site) => {
                    // The rot may have counted as repaired long ago, and only now is the disk lost.
                    self.fault_log.add(site, Effect::Lost, self.now(), Duration::ZERO);
                    self.disk(id).wipe();
                }
                (Ok(_), _) => self.sleep(Duration::from_millis(500)).await,
                (Err(oneshot::Canceled), _) => {}
            }
        }
    }

    async fn serve(self: &Arc<Self>, host: &Host, site: Site) -> Result<Infallible, SheafError> {
        match site {
            Site::Aggregator(id) => {
                self.with_latest(site, |cluster| sheaf_aggregator::run(host, cluster, id)).await
            }
            Site::Server(id) => {
                let client = StoreClient::new(host, self.cluster.clone(), self.ledger(host));
                let world = self.clone();
                let has_run = AtomicBool::new(false);
                let keep = move |_| {
                    let is_first_run = !has_run.swap(true, Relaxed);
                    let client = client.clone();
                    async move {
                        Maintenance::new(client.up_to_date().await).run(id, is_first_run).await
                    }
                };
                let server = self.start_server(host, id).await?;
                let keeper = server.clone();
                let _maintenance = host.task(async move {
                    keeper.while_in_service(|| world.with_latest(site, &keep)).await
                });
                self.answer_as(host, id, server).await
            }
            _ => {
                let incarnation = host.random();
                let served =
                    Arc::new(Served { world: self.clone(), host: host.clone(), incarnation });
                let ended = embedded::serve_as(host, &site.address(0), served, incarnation).await;
                ended.map_err(|error| Status::Unavailable.because(error.to_string()))
            }
        }
    }

    /// A storage server that does no maintenance.
    pub async fn run_server(
        self: &Arc<Self>,
        host: &Host,
        id: ServerId,
    ) -> Result<Infallible, SheafError> {
        self.answer_as(host, id, self.start_server(host, id).await?).await
    }

    async fn start_server(
        self: &Arc<Self>,
        host: &Host,
        id: ServerId,
    ) -> Result<Arc<sheaf_server::Server>, SheafError> {
        let disk =
            Arc::new(WatchedDisk { world: self.clone(), server: id, disk: self.disk(id).mount() });
        let (cluster, ledger) = (self.cluster.clone(), self.ledger(host));
        sheaf_server::Server::start(host, cluster, id, disk, ledger).await
    }

    async fn answer_as(
        &self,
        host: &Host,
        id: ServerId,
        server: Arc<sheaf_server::Server>,
    ) -> Result<Infallible, SheafError> {
        let cluster = self.cluster.clone();
        sheaf_server::listen(server, &sheaf_aggregator::in_server(host, cluster, id)).await
    }
}
