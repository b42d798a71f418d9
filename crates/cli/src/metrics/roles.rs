//! Each role's metrics. `docs/watching.md` lists them.

use std::time::Duration;

use sheaf_catalog::Ledger;
use sheaf_core::message::Request;
use sheaf_core::message::server::{Health, Probe};
use sheaf_core::message::watch::{
    Activity, CatalogUsage, ProbeAggregator, ProbeCatalog, TaskKind, Totals,
};
use sheaf_core::records::KeptCheckpoint;
use sheaf_local::{Process, Role};
use sheaf_net::os::Site;
use sheaf_net::{Host, Peer};

use super::events;
use super::page::MetricsPage;
use crate::top::{name_of, newest, seconds_of};

/// The timeout for the role's answer, and again for the catalog's. Prometheus waits ten seconds in
/// all.
const TIMEOUT: Duration = Duration::from_secs(3);
/// How many files get series of their own for their newest checkpoints.
const MAX_FILES: usize = 100;

/// The role whose metrics are served.
pub struct ScrapedRole {
    host: Host,
    role: Role,
    peer: Peer,
    ledger: Ledger,
}

impl ScrapedRole {
    pub fn new(host: &Host, site: &Site, process: Process) -> Self {
        let address = process.address(&site.cluster).expect("the cluster has this process");
        let ledger = Ledger::new(host, sheaf_catalog::connect(host, site));
        Self {
            host: host.clone(),
            role: process.role,
            peer: Peer::new(host, address, TIMEOUT),
            ledger,
        }
    }

    pub async fn scrape(&self) -> String {
        let mut page = MetricsPage::new();
        let answers = self.describe(&mut page).await.is_some();
        page.gauge("up", "Whether the role answers at its address", answers.into());
        let identity = self.host.identity();
        page.seconds("process_cpu_seconds", "Processor time", identity.processor);
        page.gauge("process_peak_memory_bytes", "Peak resident size", identity.peak_memory);
        let events: &[&str] = match self.role {
            Role::Server => &[
                "broken_invariant",
                "catalog_outdated",
                "damage",
                "degraded",
                "disk_failed",
                "disk_hung",
                "maintenance_owner",
                "loss",
                "reclaim",
                "repair",
                "rebuild_error",
            ],
            Role::Aggregator => &["broken_invariant", "stripe_error", "task_error"],
            Role::Catalog => return page.text(),
        };
        let series = events.iter().map(|&name| (vec![("event", name.into())], events::count(name)));
        page.counters("events", "The log's events, whether written out or not", series);
        page.text()
    }

    async fn describe(&self, page: &mut MetricsPage) -> Option<()> {
        match self.role {
            Role::Aggregator => aggregator(page, &self.ask(ProbeAggregator).await?),
            Role::Catalog => catalog(page, self.ask(ProbeCatalog).await?),
            Role::Server => {
                let health = self.ask(Probe).await?;
                server(page, &health);
                if let Some(degraded) = health.degraded {
                    if let Some(bytes) = degraded.bytes() {
                        page.gauge("degraded_bytes", "Stored bytes that lack redundancy", bytes);
                    }
                    self.describe_checkpoints(page).await;
                }
            }
        }
        Some(())
    }

    async fn ask<R: Request>(&self, request: R) -> Option<R::Reply> {
        self.host.timeout(TIMEOUT, self.peer.call(&request)).await?.ok()
    }

    /// Only the maintenance server does this, so that the catalog is read once for the whole
    /// cluster.
    async fn describe_checkpoints(&self, page: &mut MetricsPage) {
        let Some(Ok(snapshot)) = self.host.timeout(TIMEOUT, self.ledger.snapshot()).await else {
            return;
        };
        page.gauge("open_attempts", "Calls and repairs in progress", snapshot.open.len() as u64);
        let files = newest(&snapshot.files, MAX_FILES);
        let mut gauges = |name, help, value: fn(&KeptCheckpoint) -> f64| {
            let series =
                files.iter().map(|(file, kept)| (vec![("file", file.to_string())], value(kept)));
            page.gauges(name, help, series);
        };
        gauges("checkpoint_number", "The newest checkpoint", |kept| kept.number.0 as f64);
        gauges("checkpoint_timestamp_seconds", "When it was committed", |kept| kept.time as f64);
        gauges("checkpoint_declared_bytes", "What its ranks declared", |kept| kept.declared as f64);
        gauges("checkpoint_duration_seconds", "How long its save took", seconds_of);
    }
}

fn server(page: &mut MetricsPage, health: &Health) {
    let counted = health.counters;
    let counters = [
        ("server_requests", "Reads and writes", counted.requests),
        ("server_written_bytes", "Bytes taken in writes", counted.bytes_written),
        ("server_read_bytes", "Bytes given in reads", counted.bytes_read),
        (
            "server_partial_stripe_writes",
            "Stripes read to write a part",
            counted.partial_stripe_writes,
        ),
        ("server_lock_revocations", "Locks taken from another client", counted.lock_revocations),
        ("server_syncs", "Objects sealed", counted.syncs),
        ("server_fenced_writes", "Writes refused because of a fence", counted.fenced_writes),
        ("server_damaged_objects", "Objects found damaged or gone", health.damage_found),
    ];
    counters.into_iter().for_each(|(name, help, value)| page.counter(name, help, value));
    let stall = health.disk_stall.as_secs();
    page.gauge("server_disk_stall_seconds", "How long its oldest disk job has been stuck", stall);
    page.gauge(
        "server_catalog_changes",
        "Changes in its copy of the catalog",
        health.position.index,
    );
}

fn aggregator(page: &mut MetricsPage, activity: &Activity) {
    let label = |kind| vec![("kind", name_of(kind).to_owned())];
    let each = || TaskKind::ALL.into_iter().map(label).zip(activity.totals);
    let bytes = each().map(|(labels, totals)| (labels, totals.bytes));
    page.counters("aggregator_moved_bytes", "Bytes saved, loaded and rebuilt", bytes);
    let running = each().map(|(labels, totals)| (labels, totals.running as f64));
    page.gauges("aggregator_running_tasks", "Tasks that are running", running);
    let ended = each().flat_map(|(labels, Totals { done, failed, withdrawn, .. })| {
        [("done", done), ("failed", failed), ("withdrawn", withdrawn)]
            .map(|(result, count)| ([&labels[..], &[("result", result.into())]].concat(), count))
    });
    page.counters("aggregator_tasks", "Tasks that have ended", ended);
}

fn catalog(
    page: &mut MetricsPage,
    CatalogUsage { reads, applied, conflicts, failed, swapping }: CatalogUsage,
) {
    page.counter("catalog_reads", "Reads", reads);
    let results = [("applied", applied), ("conflict", conflicts), ("failed", failed)];
    let swaps = results.into_iter().map(|(result, count)| (vec![("result", result.into())], count));
    page.counters("catalog_swaps", "Compare-and-swaps", swaps);
    page.seconds("catalog_swap_seconds", "Time in those swaps, syncing included", swapping);
}
