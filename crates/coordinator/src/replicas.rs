//! The storage servers, as the catalog's replicas.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sheaf_catalog::Replicas;
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::message::server::Replicate;
use sheaf_core::quorum::Copies;
use sheaf_store::Servers;

pub struct ServerReplicas(pub Arc<Servers>);

#[async_trait]
impl Replicas for ServerReplicas {
    fn cluster(&self) -> &str {
        &self.0.cluster().id
    }

    async fn replicate(
        &self,
        request: Replicate,
        parity: Option<u8>,
        needed: Copies,
        limit: Duration,
    ) -> (Copies, Vec<LogPosition>) {
        self.0.replicate(request, parity, needed, limit).await
    }
}
