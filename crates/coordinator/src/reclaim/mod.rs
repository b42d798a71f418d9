//! The occasions for freeing space. What may be deleted is decided in [`sheaf_core::reclaim`].

mod backlog;
mod dead_jobs;
mod folder;
mod round;
mod servers;

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::reclaim::Scope;
use sheaf_core::records::File;
use sheaf_core::{AttemptId, Epoch, FileName, SheafError};

pub use self::backlog::ReclaimBacklog;
use self::dead_jobs::evict_silent_attempts;
use self::folder::InFolder;
pub(crate) use self::round::ReclaimState;
use self::servers::OnServers;
use crate::Context;

impl Context {
    /// One round in the store's backend. The servers of a cluster delete in turn over `spread`.
    pub(crate) async fn reclaim_round(
        &self,
        state: &mut ReclaimState,
        scope: Scope,
        spread: Duration,
    ) -> Result<(), SheafError> {
        match &self.folder {
            Some(folder) => state.run_round(self, &InFolder { context: self, folder }, scope).await,
            None => state.run_round(self, &OnServers { context: self, spread }, scope).await,
        }
    }

    async fn reclaim_once(&self, scope: Scope) -> Result<(), SheafError> {
        self.reclaim_round(&mut ReclaimState::default(), scope, Duration::ZERO).await
    }

    /// Deletes every object that nothing needs any more.
    pub(crate) async fn reclaim_all(&self) -> Result<(), SheafError> {
        match self.folder {
            Some(_) => self.reclaim_folder(self.snapshot().await?.files.into_keys()).await,
            None => self.reclaim_once(Scope::Cluster).await,
        }
    }

    /// On a cluster, deletes what nothing needs of the objects that a removed `file` named.
    pub(crate) async fn reclaim_removed(&self, file: &File) -> Result<(), SheafError> {
        self.reclaim_once(Scope::of_removed_file(file)).await
    }

    /// In a folder, deletes the attempts that nothing names, and what these `files` no longer need.
    /// On a cluster it does nothing, since maintenance reclaims there.
    pub(crate) async fn reclaim_folder(
        &self,
        files: impl IntoIterator<Item = FileName>,
    ) -> Result<(), SheafError> {
        match self.folder {
            Some(_) => {
                self.reclaim_once(Scope::Folder { files: files.into_iter().collect() }).await
            }
            None => Ok(()),
        }
    }

    /// Frees what can be freed at once, for an open `attempt` that has run out of space. That
    /// includes what the attempt wrote under its `revoked` epochs. In a folder, if it `may_wait`,
    /// it also finds out whether the other open attempts are dead.
    pub(crate) async fn make_room(
        &self,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        may_wait: bool,
    ) -> Result<(), SheafError> {
        let revoked = Scope::RevokedEpochs(attempt, revoked.clone());
        // In a folder the revoked objects go first, because reading the catalog takes space there.
        let scopes = match self.folder {
            Some(_) => [revoked, Scope::Folder { files: BTreeSet::new() }],
            None => [Scope::Cluster, revoked],
        };
        let mut state = ReclaimState::default();
        for scope in scopes {
            self.reclaim_round(&mut state, scope, Duration::ZERO).await?;
        }
        let has_others = state.snapshot.open.iter().any(|open| open.id.run != attempt.run);
        if self.folder.is_some() && may_wait && has_others {
            evict_silent_attempts(self, attempt.run).await?;
            self.reclaim_folder([]).await?;
        }
        Ok(())
    }

    /// In a folder, frees in the background what `file` no longer needs and what dead jobs have
    /// left.
    pub(crate) fn reclaim_soon(&self, file: FileName) {
        let may_write = self.folder.is_some() && self.ledger.read_only_reason().is_none();
        if may_write && self.backlog.add(file) {
            let context = self.clone();
            self.host.task(async move { context.work_off_backlog().await }).detach();
        }
    }

    async fn work_off_backlog(&self) {
        while let Some(files) = self.backlog.take() {
            if let Err(why) = self.reclaim_folder(files).await {
                tracing::warn!("cannot free space: {why}");
            }
        }
    }

    /// Waits until the reclaiming that this job has begun in a folder has ended.
    pub async fn finish_reclaiming(&self) {
        self.backlog.until_idle().await;
    }
}
