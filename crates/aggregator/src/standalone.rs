//! An aggregator that is a process of its own, and serves every job of its cluster.

use std::convert::Infallible;
use std::sync::Arc;

use sheaf_core::memory::MemoryPlan;
use sheaf_core::message::aggregator::RunTask;
use sheaf_core::{AggregatorId, Cluster, SheafError, Status, timeouts};
use sheaf_net::{Address, Host, Incoming, Router};

use crate::aggregator::Aggregator;
use crate::grants::Grants;
use crate::local::HomeNode;
use crate::memory::MemoryBudgets;
use crate::meter::Meter;
use crate::resources::Resources;

/// A coordinator whose link has broken, or whose call has just begun, connects within so many looks at the cluster file.
const LOOKS_BEFORE_ENDING: u32 = 3;

fn unlisted(id: AggregatorId) -> SheafError {
    Status::Invalid.because(format!("the cluster file has no aggregator {id}"))
}

/// Runs aggregator `id` at its address in the cluster file. Ends only if it cannot start.
pub async fn run(
    host: &Host,
    cluster: Arc<Cluster>,
    id: AggregatorId,
) -> Result<Infallible, SheafError> {
    let (_, serving) = start(host, cluster, id)?;
    Ok(serving.await)
}

/// As [`run`], but also ends once the cluster file lists no aggregators, and no job uses this one. A call
/// keeps the list with which it began, and would fail if all of those ended under it.
pub async fn run_while_needed(
    host: &Host,
    cluster: Arc<Cluster>,
    id: AggregatorId,
) -> Result<Infallible, SheafError> {
    let pause = timeouts::cluster_file_poll(&cluster);
    let (aggregator, serving) = start(host, cluster, id)?;
    let until_unneeded = async {
        let mut looks = 0;
        while looks < LOOKS_BEFORE_ENDING {
            host.sleep(pause).await;
            let lists_none =
                host.latest_cluster().await.is_some_and(|it| it.aggregators.is_empty());
            looks = if lists_none && !aggregator.has_runs() { looks + 1 } else { 0 };
        }
    };
    tokio::select! {
        biased;
        never = serving => Ok(never),
        () = until_unneeded => Err(unlisted(id)),
    }
}

/// Listens, and gives the aggregator and the future that serves its requests.
fn start(
    host: &Host,
    cluster: Arc<Cluster>,
    id: AggregatorId,
) -> Result<(Arc<Aggregator>, impl Future<Output = Infallible>), SheafError> {
    let unknown = || unlisted(id);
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
    let aggregator = Arc::new(Aggregator::new(resources, home, Meter::new(host)));
    let grants = Grants::new(host, None);
    let run_task = move |aggregator: Arc<Aggregator>, asked: Incoming<RunTask>| {
        grants.clone().answer(asked, |asked| aggregator.on_run_task(asked))
    };
    let service = Router::new(aggregator.clone())
        .on(Aggregator::introduce)
        .on(run_task)
        .on(Aggregator::check_grant)
        .on(Aggregator::probe)
        .identifying(host)
        .build();
    Ok((aggregator, sheaf_net::serve(host, listener, service, timeouts::link_silence(&cluster))))
}
