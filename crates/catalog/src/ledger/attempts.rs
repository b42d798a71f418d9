//! Opening an attempt, and keeping its lease, its fences and its holds.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::catalog_log::Policy;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, KeptCheckpoint, OpenAttempt, Purpose};
use sheaf_core::{AttemptId, Epoch, FileName, SheafError, Status, timeouts};

use super::Ledger;
use super::transaction::{Denial, Transaction};
use crate::CatalogError;
use crate::keys::{Key, keys_of};

/// What an attempt learns when it is opened.
#[derive(Debug, Clone)]
pub struct Opened {
    /// The checkpoints that it now holds.
    pub holds: Vec<KeptCheckpoint>,
    /// The cluster's policy, unless no server has started yet.
    pub policy: Option<Policy>,
    /// The record of its file.
    pub record: File,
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
        self.own.note_opened(id);
        let needs =
            if matches!(purpose, Purpose::Load(_)) { Copies::Quorum } else { Copies::Durable };
        let rule = |transaction: &mut Transaction| {
            transaction.needs = Some(Copies::Quorum);
            let run = transaction.run(id.run)?;
            if let Some(outcome) = run.outcomes.outcome(id.call) {
                let over = Status::Invalid.because(format!("attempt {id} is already over"));
                return Ok(outcome.and(Err(over)));
            }
            // Reclaiming takes an attempt that has ended to stay so.
            if run.lapsed_in == Some(id.call) {
                return Ok(Err(run.why_interrupted(id)));
            }
            let record = transaction.get(&Key::file(file))?.unwrap_or_default();
            let policy = transaction.head()?.policy;
            // Also if the attempt is open already: an earlier try may have found no quorum.
            if let Purpose::Load(number) = purpose {
                transaction.denial = Denial::of(file, &record, number);
            }
            if let Some(open) = transaction.attempt(id)? {
                transaction.needs = Some(needs);
                return Ok(Ok(Opened { holds: open.holds, policy, record }));
            }
            let holds = record.begin(file, purpose);
            if let Ok(holds) = holds.clone() {
                let open = OpenAttempt {
                    id,
                    purpose,
                    file: file.clone(),
                    holds,
                    fenced: BTreeSet::new(),
                    lease,
                    renewals: 0,
                    renewed_in: transaction.era()?,
                    losses_before: policy.as_ref().map_or(0, |policy| policy.losses),
                };
                transaction.put(&Key::open(id.run), &open);
                transaction.needs = Some(needs);
                // A catalog from before this moment would take the attempt's objects for garbage.
                if !matches!(purpose, Purpose::Load(_)) {
                    transaction.log();
                }
            }
            Ok(holds.map(|holds| Opened { holds, policy, record }))
        };
        let keys = keys_of(id.run, Some(file));
        // A server that crawls could otherwise draw each try out to most of a minute.
        let limit = self.replication_limit().map(timeouts::quorum_try);
        self.retry_unless_denied(|| async {
            match self.try_change_within(&keys, &rule, |_| limit).await {
                None | Some(Err(CatalogError::NoQuorum)) => Ok(Err(CatalogError::NoQuorum.into())),
                Some(answer) => answer,
            }
        })
        .await?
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
        self.own.note_fenced(id, epochs);
        self.try_change(&[Key::open(id.run).into()], |transaction| {
            let is_open = self.own.renew(transaction, id, epochs)?;
            // A fence is logged, so that the servers notice a catalog which has lost it.
            if is_open && !epochs.is_empty() {
                transaction.log();
            }
            Ok(is_open)
        })
        .await
    }

    /// Ends an attempt whose lease has lapsed, if it is still open. Says why its run is then lost,
    /// [if it is](sheaf_core::records::Run::note_lapse).
    pub async fn end_lapsed(&self, id: AttemptId) -> Result<Option<String>, CatalogError> {
        self.try_change(&keys_of(id.run, None), |transaction| {
            let Some(open) = transaction.attempt(id)? else { return Ok(None) };
            let mut run = transaction.run(id.run)?;
            run.note_lapse(&open, transaction.era()?);
            transaction.put(&Key::run(id.run), &run);
            transaction.close_attempt(id.run)?;
            transaction.needs = Some(Copies::Quorum);
            Ok(run.outcomes.lost)
        })
        .await
    }

    /// Has an open attempt hold a checkpoint as it is now, which repair may have changed, and gives
    /// that. If the checkpoint is no longer kept, gives what the attempt holds of it already.
    pub async fn refresh_hold(
        &self,
        id: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
    ) -> Option<KeptCheckpoint> {
        let keys = [Key::open(id.run).into(), Key::file(file).into()];
        let rule = |transaction: &mut Transaction| {
            let open = transaction.attempt(id)?;
            let now = transaction.current_record(file, held)?;
            let Some(open) = open else { return Ok(None) };
            let Some(now) = now else {
                // An earlier try, whose answer was lost, may have moved the hold.
                return Ok(open.holds.into_iter().find(|it| it.attempt == held.attempt));
            };
            transaction.put(&Key::open(id.run), &OpenAttempt { holds: vec![now.clone()], ..open });
            Ok(Some(now))
        };
        self.retry_unless_denied(|| self.try_change(&keys, &rule)).await.ok()?
    }

    /// Opens an attempt that holds a checkpoint which is no longer kept. A round of reclaiming that
    /// is under way may still delete it, so it must be used only for reading.
    pub async fn hold_expired(
        &self,
        id: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        lease: Duration,
    ) {
        self.change(&[Key::open(id.run).into()], |transaction| {
            let open = OpenAttempt {
                id,
                purpose: Purpose::Load(Some(held.number)),
                file: file.clone(),
                holds: vec![held.clone()],
                fenced: BTreeSet::new(),
                lease,
                renewals: 0,
                renewed_in: transaction.era()?,
                losses_before: transaction.head()?.policy.map_or(0, |policy| policy.losses),
            };
            transaction.put(&Key::open(id.run), &open);
            Ok(())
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

    /// The record of `attempt` while it is open, for a server that lets all other epochs write. A catalog may have lost a
    /// fence, unless it has been verified and has [heard from the attempt's opener](super::own_attempts).
    pub async fn verified_attempt(
        &self,
        attempt: AttemptId,
    ) -> Result<Option<OpenAttempt>, CatalogError> {
        let found = self.read_if_current(&[Key::open(attempt.run).into()]).await?;
        let is_verified = found.head()?.verified == Some(found.incarnation);
        match found.attempt(attempt)? {
            Some(_) if !is_verified => Err(CatalogError::NoQuorum),
            Some(open) if open.renewed_in != found.era()? => Err(CatalogError::Unreachable(
                "it has restarted since the attempt's coordinator last reached it".into(),
            )),
            open => Ok(open),
        }
    }

    /// The attempts in progress. Cheap enough to ask for every second.
    pub async fn open_attempts(&self) -> Result<Vec<OpenAttempt>, CatalogError> {
        self.read_if_current(&[Key::all_open()]).await?.open()
    }
}
