//! Running a command, such as `sheaf rm` or `sheaf ls`, beside the jobs.

use std::sync::Arc;

use futures::channel::oneshot;
use sheaf_coordinator::StoreClient;
use sheaf_core::{SheafError, Status};

use crate::Promise;
use crate::fault_log::Span;
use crate::world::{Site, World};

/// Runs a command as the process `name`, on a node of its own. Returns `None` if that dies.
///
/// An error must be due to a fault, unless it `follows` from what the command has asked for.
pub async fn command<T, F>(
    world: &Arc<World>,
    lane: usize,
    name: &str,
    work: impl FnOnce(StoreClient) -> F,
    follows: impl Fn(Status) -> bool,
) -> Option<Result<T, SheafError>>
where
    T: Send + 'static,
    F: Future<Output = Result<T, SheafError>> + Send + 'static,
{
    let began = world.now();
    let (sender, result) = oneshot::channel();
    world.launch(name.to_owned(), Site::Node { lane, node: 0 }, |host| {
        let work = work(StoreClient::new(&host, world.cluster.clone(), world.ledger(&host)));
        async move { _ = sender.send(work.await) }
    });
    let result = result.await.ok()?;
    tracing::info!("{name} gives {:?}", result.as_ref().map(drop));
    let span = Span { lane, job_began: began, call_began: began, is_join: false };
    if let Err(error) = &result
        && !follows(error.status)
        && !world.fault_log.excuse_command(error.status, span)
    {
        world.violate(Promise::Progress, format!("{name} failed: {error:?}"));
    }
    Some(result)
}
