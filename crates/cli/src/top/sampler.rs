//! Asking everyone at once. Whoever does not answer in time is left out of that sample.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use sheaf_catalog::{CatalogError, Ledger, Snapshot};
use sheaf_core::message::Request;
use sheaf_core::message::server::Probe;
use sheaf_core::message::watch::ProbeAggregator;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{Cluster, FileName};
use sheaf_net::os::Site;
use sheaf_net::{Host, Peer};

use super::sample::{Reading, Records, Sample};
use super::view::TopView;

const TIMEOUT: Duration = Duration::from_secs(2);
/// How many files have their newest checkpoints shown.
const RECENT_FILES: usize = 5;

pub struct Sampler {
    host: Host,
    cluster: Arc<Cluster>,
    /// Whether the cluster file lists aggregators. If not, the servers' aggregators are asked,
    /// which only rebuild. The aggregators inside jobs cannot be reached from outside.
    are_listed: bool,
    interval: Duration,
    ledger: Ledger,
    snapshot: Snapshot,
    servers: Vec<Peer>,
    aggregators: Vec<Peer>,
    last: Option<Sample>,
}

impl Sampler {
    pub fn new(host: &Host, site: &Site, interval: Duration) -> Self {
        let are_listed = !site.cluster.aggregators.is_empty();
        let cluster = match are_listed {
            true => site.cluster.clone(),
            false => Arc::new(site.cluster.with_aggregators_in_servers()),
        };
        let peer = |address| Peer::new(host, address, 2 * TIMEOUT);
        Self {
            host: host.clone(),
            cluster: cluster.clone(),
            are_listed,
            interval,
            ledger: Ledger::new(host, sheaf_catalog::connect(host, site)),
            snapshot: Snapshot::default(),
            servers: cluster.servers.iter().map(|server| peer(&server.address)).collect(),
            aggregators: cluster.aggregators.iter().map(|one| peer(&one.address)).collect(),
            last: None,
        }
    }

    /// What happens during the next interval, unless the catalog refuses the key.
    pub async fn next_view(&mut self) -> Option<TopView> {
        let before = match self.last.take() {
            Some(last) => last,
            None => self.sample().await,
        };
        self.host.sleep(self.interval).await;
        let now = self.sample().await;
        let is_refused = matches!(now.catalog, Err(CatalogError::Denied));
        let view = TopView::between(&self.cluster, &before, self.last.insert(now));
        (!is_refused).then(|| if self.are_listed { view } else { view.without_aggregators() })
    }

    async fn sample(&mut self) -> Sample {
        let mut snapshot = std::mem::take(&mut self.snapshot);
        let (servers, aggregators, catalog) = join3(
            join_all(self.servers.iter().map(|peer| self.ask(peer, Probe))),
            join_all(self.aggregators.iter().map(|peer| self.ask(peer, ProbeAggregator))),
            self.host.timeout(TIMEOUT, self.records(&mut snapshot)),
        )
        .await;
        self.snapshot = snapshot;
        let silent = || Err(CatalogError::Unreachable(format!("silent for {TIMEOUT:?}")));
        Sample { servers, aggregators, catalog: catalog.unwrap_or_else(silent) }
    }

    async fn ask<R: Request>(&self, peer: &Peer, request: R) -> Reading<R::Reply> {
        let reply = self.host.timeout(TIMEOUT, peer.call(&request)).await?.ok()?;
        Some((reply, self.host.now()))
    }

    /// Only the files that have changed are read again.
    async fn records(&self, snapshot: &mut Snapshot) -> Result<Records, CatalogError> {
        self.ledger.update(snapshot).await?;
        Ok(Records { open: snapshot.open.clone(), recent: newest(&snapshot.files, RECENT_FILES) })
    }
}

/// The newest checkpoint of each of the `most` files that were saved last, the latest first.
pub fn newest(files: &BTreeMap<FileName, File>, most: usize) -> Vec<(FileName, KeptCheckpoint)> {
    let real = files.iter().filter(|(name, _)| name.draft_owner().is_none());
    let mut newest: Vec<_> =
        real.filter_map(|(name, file)| Some((name, file.checkpoints.last()?))).collect();
    newest.sort_by_key(|(_, kept)| Reverse(kept.time));
    newest.into_iter().take(most).map(|(name, kept)| (name.clone(), kept.clone())).collect()
}
