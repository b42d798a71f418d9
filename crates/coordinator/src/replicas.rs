//! The storage servers, as the catalog's replicas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sheaf_catalog::Replicas;
use sheaf_core::ServerId;
use sheaf_core::catalog_log::{Policy, Replication};
use sheaf_core::message::server::Replicate;
use sheaf_core::quorum::Copies;
use sheaf_store::Servers;

pub struct ServerReplicas {
    pub servers: Arc<Servers>,
    /// Servers that an operator has declared gone for ever, so that nothing waits for their copies.
    pub given_up: BTreeSet<ServerId>,
}

impl ServerReplicas {
    pub fn of(servers: &Arc<Servers>) -> Arc<Self> {
        Arc::new(Self { servers: servers.clone(), given_up: BTreeSet::new() })
    }
}

#[async_trait]
impl Replicas for ServerReplicas {
    fn cluster(&self) -> &str {
        &self.servers.cluster().id
    }

    async fn replicate(
        &self,
        request: Replicate,
        policy: Option<&Policy>,
        needed: Copies,
        limit: Duration,
    ) -> Replication {
        let Some(policy) = policy else {
            // No server has started, so none follows this catalog, but one may show it to be outdated.
            let assumed = Policy::of(self.servers.cluster());
            return self.servers.replicate(request, &assumed, &self.given_up, needed, limit).await;
        };
        self.servers.replicate(request, policy, &self.given_up, needed, limit).await
    }
}
