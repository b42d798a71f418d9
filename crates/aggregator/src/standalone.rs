//! An aggregator that is a process of its own, and serves every job of its cluster.

use std::convert::Infallible;
use std::sync::Arc;

use sheaf_core::memory::MemoryPlan;
use sheaf_core::{AggregatorId, Cluster, SheafError, Status, timeouts};
use sheaf_net::{Address, Host, Router};

use crate::aggregator::Aggregator;
use crate::local::HomeNode;
use crate::memory::MemoryBudgets;
use crate::meter::Meter;
use crate::resources::Resources;

/// Runs aggregator `id` at its address in the cluster file. Ends only if it cannot start.
pub async fn run(
    host: &Host,
    cluster: Arc<Cluster>,
    id: AggregatorId,
) -> Result<Infallible, SheafError> {
    let unknown = || Status::Invalid.because(format!("the cluster file has no aggregator {id}"));
    let position =
        cluster.aggregators.iter().position(|other| other.id == id).ok_or_else(unknown)?;
    let settings = &cluster.aggregators[position];
    let listener = host.listen(&Address::Network(settings.address.clone())).map_err(|error| {
        Status::Unavailable
            .because(format!("aggregator {id} cannot listen on {}: {error}", settings.address))
    })?;
    let home = HomeNode { name: settings.node.clone(), ..HomeNode::default() };
    let memory = MemoryBudgets::new(MemoryPlan::within(settings.memory_mb, &cluster));
    sheaf_net::retain_buffers(memory.plan.for_bytes());
    let writer = (position, cluster.aggregators.len());
    let resources = Resources::new(host, cluster.clone(), writer, memory);
    let aggregator = Aggregator::new(resources, home, Meter::new(host));
    let service = Router::new(Arc::new(aggregator))
        .on(Aggregator::introduce)
        .on(Aggregator::on_run_task)
        .on(Aggregator::check_grant)
        .on(Aggregator::probe)
        .identifying(host)
        .build();
    Ok(sheaf_net::serve(host, listener, service, timeouts::link_silence(&cluster)).await)
}
