//! How the root and the other leaders find each other on a cluster.
//!
//! The root leaves its address in the catalog under the job's name. The servers keep no copy of it,
//! so the root writes it again if the catalog loses it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sheaf_catalog::{CatalogError, RecordedIn};
use sheaf_coordinator::Context;
use sheaf_core::message::job::{JoinTree, TreePosition};
use sheaf_core::records::Rendezvous;
use sheaf_core::{RunId, SheafError, Status, timeouts};
use sheaf_net::{Backoff, Peer};

use super::{Leader, Meeting};

#[derive(Default)]
pub(super) struct InCatalog {
    /// The catalog in which the root last left its address.
    published_in: Mutex<RecordedIn>,
}

impl InCatalog {
    /// Records the run, with the root's address.
    async fn publish(&self, root: &Leader, run: RunId) -> Result<(), CatalogError> {
        // This context has its own links to the servers, which close when it is dropped. That
        // leaves the file descriptors free for the other nodes' connections.
        let Context { host, cluster, ledger, .. } = &root.context;
        let Context { ledger, .. } = Context::new(host, cluster.clone(), ledger.clone());
        let recorded = ledger.start_run(&root.settings.job, run, Some(&root.tree_address)).await?;
        *self.published_in.lock() = recorded;
        Ok(())
    }

    async fn publish_if_lost(&self, root: &Leader, run: RunId) -> Result<(), CatalogError> {
        let recorded = *self.published_in.lock();
        if root.context.ledger.may_lack_rendezvous(&root.settings.job, run, recorded).await? {
            self.publish(root, run).await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Meeting for InCatalog {
    /// Every rank has read the cluster file already.
    async fn check_store(&self, _: &Leader) -> Result<(), SheafError> {
        Ok(())
    }

    /// Recording the run waits for silent servers, and so can miss a break between two outages of the
    /// catalog. The other nodes only read, and see that break. The root must not give up while they go on. So an
    /// outage that reads have met is timed by those alone.
    async fn start_run(&self, root: &Leader, run: RunId) -> Result<(), SheafError> {
        let host = &root.context.host;
        let too_late = host.now() + root.settings.lateness;
        let has_failed = AtomicBool::new(false);
        let publish = async {
            loop {
                match ask_catalog(root, || self.publish(root, run)).await {
                    Err(_) if has_failed.swap(false, Relaxed) && host.now() < too_late => {}
                    result => return result,
                }
            }
        };
        tokio::select! {
            biased;
            result = publish => result,
            error = watch_outages(root, &has_failed) => Err(error),
        }
    }

    /// Ends if the catalog was away for so long that other nodes may have given up on it.
    async fn stay_published(&self, root: &Leader, run: RunId) -> SheafError {
        let Context { host, ledger, .. } = &root.context;
        let longest_outage = timeouts::rendezvous_outage(root.settings.silence);
        loop {
            let last_answer = host.now();
            host.sleep(timeouts::RENDEZVOUS_CHECK).await;
            let Err(error) = self.publish_if_lost(root, run).await else { continue };
            // Nodes that have not given up may still complete the job.
            ledger.retry_forever(|| self.publish_if_lost(root, run)).await;
            // All of the outage counts, since the root may have been slower than others to see it.
            let error = SheafError::from(error);
            if error.status != Status::Unavailable
                || host.now().saturating_sub(last_answer) >= longest_outage
            {
                return error;
            }
        }
    }

    /// The address goes when the run is forgotten.
    async fn withdraw(&self) {}

    /// A run that could not be recorded has not started.
    async fn check_run(&self, _: &Leader) -> Result<(), SheafError> {
        Ok(())
    }

    async fn join_tree(&self, leader: &Leader) -> Result<(RunId, TreePosition), SheafError> {
        let Context { host, cluster, ledger, .. } = &leader.context;
        // The larger the job, the more leaders are asking the catalog.
        let pause = Duration::from_micros(50) * leader.settings.size;
        let mut backoff = Backoff::up_to(pause.max(Duration::from_millis(250)));
        loop {
            if let Some(Rendezvous { run, address }) =
                ask_catalog(leader, || ledger.rendezvous(&leader.settings.job)).await?
            {
                let request = JoinTree {
                    run,
                    node: leader.node.clone(),
                    tree_address: leader.tree_address.clone(),
                };
                if let Ok(Some(position)) =
                    Peer::new(host, &address, timeouts::link_silence(cluster)).call(&request).await
                {
                    return Ok((run, position));
                }
            }
            backoff.wait(host).await;
        }
    }

    fn advice(&self, _: &Leader) -> String {
        String::new()
    }
}

/// Reads the catalog as the nodes do that wait for the root, and ends when they would give up.
/// Sets `has_failed` whenever a read fails.
async fn watch_outages(root: &Leader, has_failed: &AtomicBool) -> SheafError {
    let Context { host, ledger, .. } = &root.context;
    loop {
        host.sleep(timeouts::RENDEZVOUS_CHECK).await;
        let read = || async {
            let answer = ledger.rendezvous(&root.settings.job).await;
            answer.inspect_err(|_| has_failed.store(true, Relaxed))
        };
        if let Err(error) = ask_catalog(root, read).await {
            return error;
        }
    }
}

/// Asks the catalog, with a time limit. Until a rank is part of a run it has no outcome to wait for,
/// so it may fail if the catalog does not answer.
async fn ask_catalog<T, F: Future<Output = Result<T, CatalogError>>>(
    leader: &Leader,
    ask: impl Fn() -> F,
) -> Result<T, SheafError> {
    leader.context.ledger.retry_through_recovery(leader.settings.link_silence(), ask).await
}
