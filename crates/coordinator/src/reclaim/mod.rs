//! The occasions for freeing space. What may be deleted is decided in [`sheaf_core::reclaim`].

mod round;
mod servers;
mod set_aside;
mod silent;

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::reclaim::Scope;
use sheaf_core::records::File;
use sheaf_core::{AttemptId, Epoch, SheafError};

pub(crate) use self::round::ReclaimState;
use self::servers::OnServers;
use crate::Context;

/// How far the making of room has gone.
pub enum Freed {
    /// All that this try was to free is free.
    All,
    /// Other room has come, so a dead job's was not waited for, or a deleted file's was not taken.
    PerhapsEnough,
    /// The save cannot commit, for this reason, so a dead job's room was not waited for.
    InVain(SheafError),
}

impl Context {
    /// One round, in which the servers delete in turn over `spread`.
    pub(crate) async fn reclaim_round(
        &self,
        state: &mut ReclaimState,
        scope: Scope,
        spread: Duration,
    ) -> Result<(), SheafError> {
        // A server refuses a deletion whose position it no longer remembers. Beside a busy catalog,
        // those whose turns come last would refuse in every round.
        let spread = if state.has_failed_deletion { Duration::ZERO } else { spread };
        state.run_round(&OnServers { context: self, spread }, scope).await
    }

    async fn reclaim_once(&self, scope: Scope) -> Result<(), SheafError> {
        self.reclaim_round(&mut ReclaimState::default(), scope, Duration::ZERO).await
    }

    /// Deletes every object that nothing needs any more.
    pub(crate) async fn reclaim_all(&self) -> Result<(), SheafError> {
        self.reclaim_once(Scope::Cluster).await
    }

    /// On a cluster, deletes what nothing needs of the objects that a removed `file` named.
    pub(crate) async fn reclaim_removed(&self, file: &File) -> Result<(), SheafError> {
        self.reclaim_once(Scope::of_removed_file(file)).await
    }

    /// Frees what can be freed at once, for an open `attempt` that has run out of space. That
    /// includes what the attempt wrote under its `revoked` epochs. It may wait to find out whether
    /// other open attempts are dead. Each backend has its own rule, by whether this `is_first_try`.
    pub(crate) async fn make_room(
        &self,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        is_first_try: bool,
    ) -> Result<Freed, SheafError> {
        let has_kept_versions = Box::pin(self.free_kept_versions(!is_first_try)).await;
        let freed = self.backend.make_room(self, attempt, revoked, is_first_try).await?;
        Ok(if has_kept_versions && is_first_try { Freed::PerhapsEnough } else { freed })
    }

    /// As [`Self::make_room`], on servers.
    pub(crate) async fn reclaim_for(
        &self,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        is_first_try: bool,
    ) -> Result<Freed, SheafError> {
        // The first try may make enough room without it.
        if !is_first_try && let Err(why) = Box::pin(self.free_set_aside(attempt)).await {
            tracing::info!("what was set aside cannot be freed: {why}");
        }
        let mut state = ReclaimState::default();
        self.reclaim_round(&mut state, Scope::Cluster, Duration::ZERO).await?;
        let own = Scope::RevokedEpochs(attempt, revoked.clone());
        self.reclaim_round(&mut state, own, Duration::ZERO).await?;
        // Waiting may take a whole lease. The next try may do without a full server, and so comes first.
        if is_first_try {
            return Ok(Freed::All);
        }
        tokio::select! {
            biased;
            has_any_ended = self.outwait_silent_attempts(attempt) => if has_any_ended {
                self.reclaim_all().await?;
            },
            () = self.until_more_room() => return Ok(Freed::PerhapsEnough),
            conflict = self.until_overtaken(attempt) => return Ok(Freed::InVain(conflict)),
        }
        Ok(Freed::All)
    }
}
