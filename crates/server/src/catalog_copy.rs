//! The server's copy of the catalog. [`sheaf_core::catalog_log`] has the rules.
//!
//! - The server reads changes from the catalog itself. So a coordinator that was paused cannot hand
//!   it a commit that the catalog has since lost.
//! - One update runs at a time, from its read of the catalog to its sync.
//! - A recovery or a verification that asks about the copy never waits for an update's read of the
//!   catalog. The update starts again instead, so no earlier read can change the copy later.
//! - The server follows only an incarnation of the catalog that was verified when it was read. It
//!   verifies any other, and then reads again.
//! - The disk that the server starts from may be old. So it confirms nothing until one update has
//!   succeeded, and until then it says that it has not caught up.

use std::convert::Infallible;
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use sheaf_catalog::{CatalogError, CopyUpdate};
use sheaf_core::catalog_log::{Changes, LogPosition, Policy};
use sheaf_core::message::server::{
    CopyDescription, CopyPage, CopyPosition, MAX_BATCH, Replicate, ServerError,
};
use sheaf_core::{Cluster, timeouts};
use sheaf_net::{Backoff, DiskAccess};
use sheaf_store::Servers;
use tokio::sync::OwnedMutexGuard;

use crate::copy_files::CopyFiles;
use crate::copy_state::Files;
use crate::disk::server_error;
use crate::server::Server;

/// A page ends before the record that would take it past this many bytes, unless that is its first.
const PAGE_BYTES: usize = 2 << 20;

impl Server {
    /// Keeps the copy up to date when nobody asks, and so notices soon if the catalog goes back.
    pub(crate) async fn follow_catalog(self: &Arc<Self>) -> Infallible {
        let tick = timeouts::catalog_follow(&self.cluster);
        let mut backoff = Backoff::up_to(tick);
        loop {
            if let Err(error) = self.update_copy(Vec::new()).await {
                tracing::debug!(server = %self.id, "cannot copy the catalog: {error}");
            }
            self.update_reserve().await;
            // Retry sooner until this server has caught up, because a small cluster may need it for
            // a quorum.
            match self.copy.has_caught_up() {
                false => backoff.wait(&self.host).await,
                true => self.host.sleep(tick).await,
            }
        }
    }

    pub(crate) async fn replicate(
        self: Arc<Self>,
        request: Replicate,
    ) -> Result<LogPosition, ServerError> {
        let Replicate { position, keys } = request;
        if self.copy.has_caught_up() && self.copy.position() == position {
            return Ok(position);
        }
        // Also for a position that is older than the copy: the catalog may have gone back to it.
        self.update_copy(keys).await?;
        let unknown = || ServerError::Failed("the server's catalog has no such change".into());
        let history = self.copy.history.lock();
        history.includes(position).then(|| history.position()).ok_or_else(unknown)
    }

    /// Makes sure that the copy includes `position`, which may be old.
    pub(crate) async fn reach(self: &Arc<Self>, position: LogPosition) -> Result<(), ServerError> {
        if self.copy.history.lock().includes(position) {
            return Ok(());
        }
        self.clone().replicate(Replicate { position, keys: Vec::new() }).await.map(drop)
    }

    /// The result of an update that began after this call did. Callers that wait together share one.
    async fn update_copy(self: &Arc<Self>, keys: Vec<String>) -> Result<(), ServerError> {
        let (begun, server) = (self.copy.updates_begun.load(SeqCst), self.clone());
        let mut last_update = self.copy.last_update.clone().lock_owned().await;
        if last_update.0 > begun {
            return last_update.1.clone();
        }
        // In a task of its own, so that callers who give up cannot keep it from ever finishing.
        let (sender, result) = tokio::sync::oneshot::channel();
        let update = async move {
            let number = server.copy.updates_begun.fetch_add(1, SeqCst) + 1;
            let result = server.fetch_and_store(keys).await;
            server.copy.has_caught_up.fetch_or(result.is_ok(), SeqCst);
            *last_update = (number, result.clone());
            sender.send(result)
        };
        self.host.task(update).detach();
        result.await.unwrap_or(Err(ServerError::OutOfTouch))
    }

    async fn fetch_and_store(self: &Arc<Self>, keys: Vec<String>) -> Result<(), ServerError> {
        loop {
            let Files { is_damaged, reads, .. } = *self.copy.files.lock().await;
            let Some(changes) = self.fetch_changes(is_damaged, keys.clone()).await? else {
                continue;
            };
            let files = self.copy.files.clone().lock_owned().await;
            if files.reads == reads {
                return self.store_changes(files, changes).await;
            }
        }
    }

    /// What the copy lacks or, if it `is_damaged`, the whole catalog. Gives nothing if the catalog
    /// had to be verified first.
    async fn fetch_changes(
        &self,
        is_damaged: bool,
        keys: Vec<String>,
    ) -> Result<Option<Changes>, ServerError> {
        let (ledger, position) = (&self.copy.ledger, self.copy.position());
        let read = async || {
            let found = match is_damaged {
                true => ledger.whole_copy(position).await,
                false => ledger.changes_since(position, keys.clone()).await,
            };
            match found {
                Err(CatalogError::Outdated(_)) => Err(self.report_outdated(position).await),
                found => found.map_err(|_| ServerError::OutOfTouch),
            }
        };
        let mut update = read().await?;
        if update.changes.policy.is_none() {
            let ours = Policy::of(&self.cluster);
            ledger.change_policy(|policy| policy.or(Some(ours.clone()))).await.ok();
            update = read().await?;
        }
        let CopyUpdate { changes, ended, is_verified } = update;
        if let Some(policy) = changes.policy.as_ref().filter(|p| p.cluster != self.cluster.id) {
            return Err(ServerError::Failed(format!(
                "the catalog is cluster {}'s",
                policy.cluster
            )));
        }
        if !is_verified {
            return self.verify_catalog().await.map(|()| None);
        }
        if !changes.history.may_include((position.index, position.nonce)) {
            tracing::warn!(
                server = self.id.0,
                "giving up changes up to {}, since the cluster has gone on without them. No job was \
                 told of them, unless this server was named in `sheaf recover --without`",
                position.index
            );
        }
        ended.into_iter().for_each(|attempt| self.fences.close(attempt));
        Ok(Some(changes))
    }

    async fn verify_catalog(&self) -> Result<(), ServerError> {
        let cluster = self.latest_cluster().await;
        let ask_servers = async || {
            let peers = Servers::new(&self.host, &cluster, 0, 1);
            let mut answers = peers.copy_positions(timeouts::copy_position_answer(&cluster)).await;
            answers.insert(self.id, self.locate_copy().await);
            answers
        };
        self.copy.ledger.verify(&cluster, ask_servers).await.map_err(|_| ServerError::OutOfTouch)
    }

    pub(crate) async fn locate_copy(&self) -> CopyPosition {
        let in_service = self.latest_cluster().await.in_service().map(|one| one.id).collect();
        self.copy.files.lock().await.reads += 1;
        let has_caught_up = self.copy.has_caught_up();
        CopyPosition { position: self.copy.position(), has_caught_up, in_service }
    }

    async fn latest_cluster(&self) -> Arc<Cluster> {
        self.host.latest_cluster().await.unwrap_or_else(|| self.cluster.clone())
    }

    /// Stops all use of a catalog that has lost changes, unless it is another cluster's.
    async fn report_outdated(&self, position: LogPosition) -> ServerError {
        let why = format!("it lacks change {}, which server {} has", position.index, self.id);
        if self.copy.ledger.mark_outdated(&self.cluster.id, position, &why).await == Ok(true) {
            let reason = CatalogError::Outdated(why);
            tracing::error!(event = "catalog_outdated", server = self.id.0, "{reason}");
        }
        ServerError::OutOfTouch
    }

    async fn store_changes(
        self: &Arc<Self>,
        mut files: OwnedMutexGuard<Files>,
        changes: Changes,
    ) -> Result<(), ServerError> {
        if changes.history.position() == self.copy.position() && !files.is_damaged {
            return Ok(());
        }
        self.on_disk_to(DiskAccess::Sync, move |server| {
            let mut history =
                changes.since.map(|_| server.copy.history.lock().clone()).unwrap_or_default();
            history.extend(&changes.history);
            server.adjust_reserve(&mut files.files);
            let stored = files.files.store(&*server.disk, changes);
            match &stored {
                Ok(()) => (*server.copy.history.lock(), files.is_damaged) = (history, false),
                Err(error) => files.is_damaged |= error.kind() == io::ErrorKind::InvalidData,
            }
            stored.map_err(|error| server_error(&error))
        })
        .await
    }

    /// The bytes of objects that have been written or deleted since the server started.
    fn turnover(&self) -> u64 {
        self.counters.lock().bytes_written + self.copy.deleted.load(SeqCst)
    }

    /// Blocks. An error is ignored, because it leaves the copy intact.
    fn adjust_reserve(&self, files: &mut CopyFiles) {
        files.adjust_reserve(&*self.disk, self.turnover(), self.copy.position()).ok();
    }

    /// Adjusts the copy's reserve although the catalog has not changed, as after a deletion.
    async fn update_reserve(self: &Arc<Self>) {
        let mut files = self.copy.files.clone().lock_owned().await;
        if files.files.is_adjustment_due(self.turnover()) {
            self.on_disk(move |server| server.adjust_reserve(&mut files.files)).await;
        }
    }

    /// The copy as the disk has it, which is what a recovery can fetch.
    async fn read_copy(self: &Arc<Self>) -> Result<Changes, ServerError> {
        let mut files = self.copy.files.clone().lock_owned().await;
        files.reads += 1;
        let read = self.on_disk(move |server| files.files.read(&*server.disk));
        read.await.map_err(|error| server_error(&error))
    }

    pub(crate) async fn describe_copy(self: Arc<Self>) -> Result<CopyDescription, ServerError> {
        let (ledger, limit) = (&self.copy.ledger, timeouts::copy_description(&self.cluster));
        let outdated = self.host.timeout(limit, ledger.retry_for(limit, || ledger.why_outdated()));
        let outdated = outdated.await.and_then(Result::ok).flatten();
        let cluster = self.latest_cluster().await;
        let in_service = cluster.in_service().map(|one| one.id);
        let has_caught_up = self.copy.has_caught_up();
        let history = self.read_copy().await?.history;
        // Damage can leave the disk with less than the server has confirmed.
        let has_caught_up = has_caught_up && history.position() == self.copy.position();
        Ok(CopyDescription { history, has_caught_up, outdated, in_service: in_service.collect() })
    }

    pub(crate) async fn fetch_copy(
        self: Arc<Self>,
        after: Option<String>,
    ) -> Result<CopyPage, ServerError> {
        let Changes { history, policy, records: all, .. } = self.read_copy().await?;
        let (mut records, mut bytes) = (Vec::new(), 0);
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        for (key, value) in all.range((start, Bound::Unbounded)).take(MAX_BATCH) {
            let Some(value) = value else { continue };
            bytes += key.len() + value.len();
            if bytes > PAGE_BYTES && !records.is_empty() {
                break;
            }
            records.push((key.clone(), value.clone().into()));
        }
        Ok(CopyPage { position: history.position(), policy, records })
    }
}
