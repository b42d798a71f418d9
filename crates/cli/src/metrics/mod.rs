//! Prometheus metrics for the role that this process plays.
//!
//! Nothing listens unless it is asked to, and nobody without the cluster's key gets a byte. A
//! scrape asks the role for its counters as any client would, so it also shows whether the role
//! answers.

pub mod events;
mod http;
mod page;
mod roles;

use std::sync::Arc;

use anyhow::{Context, Result};
use sheaf_core::cluster::CatalogKind;
use sheaf_local::{Process, Role};
use sheaf_net::Host;
use sheaf_net::os::{Site, listening_place};

use self::roles::ScrapedRole;

/// Serves the metrics of `process` at `https://{address}/metrics`, for as long as it lives.
pub async fn start(host: &Host, site: &Site, process: Process, address: &str) -> Result<()> {
    if (process.role, site.cluster.catalog.kind) == (Role::Catalog, CatalogKind::Etcd) {
        tracing::info!("ignoring --metrics: etcd serves its own, at its address for clients");
        return Ok(());
    }
    let bind = async { tokio::net::TcpListener::bind(listening_place(address)?).await };
    let listener = bind.await.with_context(|| format!("cannot serve metrics at {address}"))?;
    tracing::info!(event = "metrics", address = %listener.local_addr()?, "serving metrics");
    let scraped = Arc::new(ScrapedRole::new(host, site, process));
    host.task(http::serve(host.clone(), listener, site.keys.server_config().into(), scraped))
        .detach();
    Ok(())
}
