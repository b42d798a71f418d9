//! Opening an attempt, and keeping its lease, its fences and its holds.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::catalog_log::Policy;
use sheaf_core::folder::FilePolicy;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{KeptCheckpoint, OpenAttempt, Purpose};
use sheaf_core::{AttemptId, Epoch, FileName, SheafError, Status};

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::{Key, keys_of};

/// What an attempt learns when it is opened.
#[derive(Debug, Clone)]
pub struct Opened {
    /// The checkpoints that it now holds.
    pub holds: Vec<KeptCheckpoint>,
    /// The cluster's policy, unless no server has started yet.
    pub policy: Option<Policy>,
    /// The file's own policy, if it is in a folder and exists.
    pub file_policy: Option<FilePolicy>,
}

impl Ledger {
    /// Opens an attempt. One that is going to commit is opened only once it is durable, so that it
    /// is refused now, and does not wait at its commit, if too few servers can take copies.
    ///
    /// # Errors
    /// Among others, [`CatalogError::NoQuorum`] as a [`SheafError`]. The caller may then try again.
    pub async fn open(
        &self,
        id: AttemptId,
        file: &FileName,
        purpose: Purpose,
        lease: Duration,
    ) -> Result<Opened, SheafError> {
        // A draft is being written meanwhile, so a stale record of it would give wrong bytes.
        if matches!(purpose, Purpose::Save(_) | Purpose::Draft) || file.draft_owner().is_some() {
            self.leave_memory(id.run).await?;
        }
        let needs =
            if matches!(purpose, Purpose::Load(_)) { Copies::Quorum } else { Copies::Durable };
        let rule = |transaction: &mut Transaction| {
            transaction.needs = Some(Copies::Quorum);
            if let Some(outcome) = transaction.run(id.run)?.outcomes.outcome(id.call) {
                let over = Status::Invalid.because(format!("attempt {id} is already over"));
                return Ok(outcome.and(Err(over)));
            }
            let record = transaction.get(&Key::file(file))?.unwrap_or_default();
            let (policy, file_policy) = (transaction.head()?.policy, record.policy);
            if let Some(open) = transaction.attempt(id)? {
                transaction.needs = Some(needs);
                transaction.shown_commits.extend(open.holds.iter().map(|kept| kept.attempt));
                return Ok(Ok(Opened { holds: open.holds, policy, file_policy }));
            }
            let holds = record.begin(file, purpose);
            if let Ok(holds) = holds.clone() {
                transaction.shown_commits.extend(holds.iter().map(|kept| kept.attempt));
                let (file, fenced) = (file.clone(), BTreeSet::new());
                let open = OpenAttempt { id, purpose, file, holds, fenced, lease, renewals: 0 };
                transaction.put(&Key::open(id.run), &open);
                transaction.needs = Some(needs);
                // A catalog from before this moment would take the attempt's objects for garbage.
                if !matches!(purpose, Purpose::Load(_)) {
                    transaction.log();
                }
            }
            Ok(holds.map(|holds| Opened { holds, policy, file_policy }))
        };
        let keys = keys_of(id.run, Some(file));
        self.retry_forever(|| async {
            match self.try_change(&keys, &rule).await {
                Err(CatalogError::NoQuorum) => Ok(Err(CatalogError::NoQuorum.into())),
                answer => answer,
            }
        })
        .await
    }

    /// Renews an attempt's lease, and fences `epochs`. Says whether it is still open.
    pub async fn renew(&self, id: AttemptId, epochs: &BTreeSet<Epoch>) -> bool {
        self.retry_forever(|| self.try_renew(id, epochs)).await
    }

    /// As [`Self::renew`], but tries once.
    pub async fn try_renew(
        &self,
        id: AttemptId,
        epochs: &BTreeSet<Epoch>,
    ) -> Result<bool, CatalogError> {
        self.try_change(&[Key::open(id.run).into()], |transaction| {
            let Some(mut open) = transaction.attempt(id)? else { return Ok(false) };
            open.fenced.extend(epochs);
            // A fence is logged, so that the servers notice a catalog which has lost it.
            if !epochs.is_empty() {
                transaction.log();
            }
            open.renewals = open.renewals.wrapping_add(1);
            transaction.put(&Key::open(id.run), &open);
            Ok(true)
        })
        .await
    }

    /// Has an open attempt hold a checkpoint as it is now, which repair may have changed, and gives
    /// that. Gives nothing, and changes nothing, if the checkpoint is no longer kept.
    pub async fn refresh_hold(
        &self,
        id: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
    ) -> Option<KeptCheckpoint> {
        self.change(&[Key::open(id.run).into(), Key::file(file).into()], |transaction| {
            let open = transaction.attempt(id)?;
            let now = transaction.current_record(file, held)?;
            let (Some(open), Some(now)) = (open, now) else { return Ok(None) };
            transaction.put(&Key::open(id.run), &OpenAttempt { holds: vec![now.clone()], ..open });
            Ok(Some(now))
        })
        .await
    }

    /// The fenced epochs of an attempt, or `None` if it is not open.
    pub async fn fences(
        &self,
        attempt: AttemptId,
    ) -> Result<Option<BTreeSet<Epoch>>, CatalogError> {
        let open =
            self.read_if_current(&[Key::open(attempt.run).into()]).await?.attempt(attempt)?;
        Ok(open.map(|open| open.fenced))
    }

    /// The attempts in progress. Cheap enough to ask for every second.
    pub async fn open_attempts(&self) -> Result<Vec<OpenAttempt>, CatalogError> {
        self.read_if_current(&[Key::all_open()]).await?.open()
    }
}
