//! Sheaf's records, kept in a [`Catalog`].
//!
//! | key | record | copied to the servers |
//! | --- | --- | --- |
//! | `jobs/<name>` | [`Rendezvous`], while a run gathers | |
//! | `runs/<run>` | [`Run`] | yes |
//! | `open/<run>` | [`OpenAttempt`], while it has one | |
//! | `seen/<run>` | [`LastSeen`](sheaf_core::last_seen::LastSeen), in a folder | |
//! | `files/<name>` | [`File`] | yes |
//! | `head`, `log/<index>` | the [log of changes](sheaf_core::catalog_log) | its nonces |
//! | `duty` | [`MaintenanceOwner`] | |
//!
//! A method that returns [`CatalogError`] tries once. The others wait, logging why, until the catalog
//! has answered: not knowing is never turned into an outcome. An answer counts only once the
//! servers have [replicated](replication) it.

mod dead_runs;
mod draft;
mod feed;
mod read_only;
mod recovery;
mod replication;
mod transaction;
mod verification;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::catalog_log::{Head, Policy};
use sheaf_core::folder::FilePolicy;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{
    File, KeptCheckpoint, MaintenanceOwner, OpenAttempt, Purpose, Rendezvous, Run, RunOutcomes,
};
use sheaf_core::{AttemptId, Call, Epoch, FileName, Outcome, RunId, ServerId, SheafError, Status};
use sheaf_net::Host;

pub use self::dead_runs::RunActivity;
pub use self::draft::{DraftStart, OpenFlags};
pub use self::feed::CopyUpdate;
pub use self::read_only::allows_reading;
pub use self::recovery::Recovery;
pub use self::replication::Replicas;
use self::transaction::{Key, Transaction};
use crate::{Catalog, CatalogError, Selector};

/// The catalog, in Sheaf's own terms.
#[derive(Clone)]
pub struct Ledger {
    host: Host,
    catalog: Arc<dyn Catalog>,
    /// The servers, and how long to wait for each.
    replicas: Option<(Arc<dyn Replicas>, Duration)>,
    /// The same as `catalog`, if it may have to [only read](read_only).
    fallback: Option<Arc<read_only::Fallback>>,
}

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

/// The copies that must exist before anyone is told of `outcome`. A saved checkpoint must survive
/// the catalog. Any other outcome must come from a catalog that has lost none, unless it is a join's.
fn copies_for(id: AttemptId, outcome: Option<&Outcome>) -> Copies {
    match outcome {
        Some(Ok(report)) if report.saved_by == Some(id) => Copies::Durable,
        _ if id.call == Call(0) => Copies::Few,
        _ => Copies::Quorum,
    }
}

/// The outcome of an attempt that was opened and has no outcome, but is no longer on record.
fn interrupted(id: AttemptId) -> Outcome {
    Err(Status::Unavailable.because(format!(
        "the catalog was restored or recovered during attempt {id}; make the call again"
    )))
}

impl Ledger {
    /// The records in `catalog`, unchecked until it is given its [replicas](Self::replicated_to).
    pub fn new(host: &Host, catalog: Arc<dyn Catalog>) -> Self {
        Self { host: host.clone(), catalog, replicas: None, fallback: None }
    }

    /// Records a new run, and where its ranks can find it if they need to. Gives the generation of
    /// the catalog that has them.
    pub async fn start_run(
        &self,
        job: &str,
        run: RunId,
        address: Option<&str>,
    ) -> Result<u64, CatalogError> {
        let record = Run::new(job);
        self.try_change(&[Key::run(run).into(), Key::job(job).into()], |transaction| {
            let known = transaction.get(&Key::run(run))?;
            if known.is_none() {
                transaction.put(&Key::run(run), &record);
            }
            // A lost run's name may have passed to another.
            if let Some(address) =
                address.filter(|_| known.is_none_or(|r| r.outcomes.lost.is_none()))
            {
                transaction.put(&Key::job(job), &Rendezvous { run, address: address.to_owned() });
            }
            transaction.needs = Some(Copies::Few);
            Ok(transaction.head()?.position.generation)
        })
        .await
    }

    /// Whether the catalog may have lost the rendezvous of a run that was started in `generation`.
    /// One that another run has replaced is not lost.
    pub async fn may_lack_rendezvous(
        &self,
        run: RunId,
        generation: u64,
    ) -> Result<bool, CatalogError> {
        let found = self.look(&[Key::run(run).into()]).await?;
        Ok(found.head()?.position.generation != generation || found.get(&Key::run(run))?.is_none())
    }

    /// Where the last run of `job` gathered.
    pub async fn rendezvous(&self, job: &str) -> Result<Option<Rendezvous>, CatalogError> {
        self.look(&[Key::job(job).into()]).await?.get(&Key::job(job))
    }

    /// Forgets a run. The caller vouches that none of its ranks will ask for an outcome again.
    pub async fn forget_run(&self, job: &str, run: RunId) -> Result<(), CatalogError> {
        let keys = [Key::run(run).into(), Key::open(run).into(), Key::job(job).into()];
        self.try_change(&keys, |transaction| Self::forget(transaction, job, run)).await
    }

    fn forget(transaction: &mut Transaction, job: &str, run: RunId) -> Result<(), CatalogError> {
        transaction.remove(&Key::run(run));
        transaction.close_attempt(run)?;
        if transaction.get(&Key::job(job))?.is_some_and(|found| found.run == run) {
            transaction.remove(&Key::job(job));
        }
        Ok(())
    }

    /// Opens an attempt. One that is going to commit is opened only once it is durable, so that it
    /// is refused now, and does not wait at its commit, if too few servers can take copies.
    ///
    /// # Errors
    /// Among others, [`CatalogError::NoQuorum`] as a failure. The caller may then try again.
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
                transaction.shows.extend(open.holds.iter().map(|kept| kept.attempt));
                return Ok(Ok(Opened { holds: open.holds, policy, file_policy }));
            }
            let holds = record.begin(file, purpose);
            if let Ok(holds) = holds.clone() {
                transaction.shows.extend(holds.iter().map(|kept| kept.attempt));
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
        let keys = Self::keys_of(id.run, Some(file));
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
            // So that a catalog which has forgotten a fence is noticed.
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
            let now = transaction.as_kept_now(file, held)?;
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
        let open = self.look(&[Key::open(attempt.run).into()]).await?.attempt(attempt)?;
        Ok(open.map(|open| open.fenced))
    }

    /// Gives a call that was never opened its outcome, unless it has one, and returns what it has.
    pub async fn decide(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        self.change(&Self::keys_of(id.run, None), |transaction| {
            // A run that is still joining has lost nothing with its record, except its name.
            if id.call == Call(0) && transaction.get(&Key::run(id.run))?.is_none() {
                let record = Run::new(format!("run-{}", id.run));
                transaction.put(&Key::run(id.run), &record);
            }
            self.settle_as(transaction, id, &outcome, || outcome.clone())
        })
        .await
    }

    /// As [`Self::decide`], for an attempt that was opened and changes no file.
    pub async fn close(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        self.change(&Self::keys_of(id.run, None), |transaction| {
            let is_open = transaction.attempt(id)?.is_some();
            let given = || if is_open { outcome.clone() } else { interrupted(id) };
            self.settle_as(transaction, id, &outcome, given)
        })
        .await
    }

    /// Changes a file by `apply` and gives the attempt the outcome of that, in one step, unless it
    /// has an outcome. Returns the one that it has. `apply` is told how many checkpoints to keep.
    pub async fn commit(
        &self,
        id: AttemptId,
        file: &FileName,
        apply: impl Fn(&mut File, u32) -> Outcome + Sync,
    ) -> Outcome {
        self.change(&Self::keys_of(id.run, Some(file)), |transaction| {
            let before = transaction.get(&Key::file(file))?.unwrap_or_default();
            let (mut after, is_open) = (before.clone(), transaction.attempt(id)?.is_some());
            let keep = transaction.head()?.policy.map_or(u32::MAX, |policy| policy.keep);
            let outcome = Self::settle(transaction, id, || {
                if is_open { apply(&mut after, keep) } else { interrupted(id) }
            })?;
            if outcome.is_ok() {
                transaction.needs = Some(Copies::Durable);
                if after != before {
                    transaction.put_file(file, &after);
                }
            }
            Ok(outcome)
        })
        .await
    }

    /// As [`Self::settle`], for a coordinator that has come to the outcome `proposed` and has never
    /// tried to commit. If that is a failure, no catalog can have had a success, so no quorum is
    /// needed. This is what lets a call be refused for want of servers.
    fn settle_as(
        &self,
        transaction: &mut Transaction,
        id: AttemptId,
        proposed: &Outcome,
        outcome: impl FnOnce() -> Outcome,
    ) -> Result<Outcome, CatalogError> {
        let outcome = Self::settle(transaction, id, outcome)?;
        if proposed.is_err() && outcome.is_err() {
            transaction.needs = Some(Copies::Few);
            let run = transaction.run(id.run)?;
            if run.outcomes.lost.is_some() && !self.catalog.is_in_folder() {
                transaction.put(&Key::run(id.run), &Run { ended_by_coordinator: true, ..run });
            }
        }
        Ok(outcome)
    }

    fn settle(
        transaction: &mut Transaction,
        id: AttemptId,
        outcome: impl FnOnce() -> Outcome,
    ) -> Result<Outcome, CatalogError> {
        let mut run = transaction.run(id.run)?;
        let is_settled = run.outcomes.outcome(id.call).is_some();
        let outcome = run.outcomes.decide(id.call, outcome);
        if !is_settled {
            transaction.put(&Key::run(id.run), &run);
            transaction.close_attempt(id.run)?;
        }
        transaction.needs = Some(copies_for(id, Some(&outcome)));
        Ok(outcome)
    }

    /// Declares a run lost, which aborts its open attempt if that has not won its commit. `id` is
    /// the call whose outcome the caller is going to take from the result.
    pub async fn give_up(&self, id: AttemptId, reason: &str) -> Result<RunOutcomes, CatalogError> {
        // A commit that is durable already need not wait for copies of this change.
        let most =
            if self.has_durable_commit(id).await? { Copies::Quorum } else { Copies::Durable };
        self.try_change(&Self::keys_of(id.run, None), |transaction| {
            let mut record = transaction.run(id.run)?;
            transaction.is_final = record.outcomes.lost.is_some();
            record.outcomes.give_up(reason);
            transaction.put(&Key::run(id.run), &record);
            transaction.close_attempt(id.run)?;
            transaction.needs =
                Some(copies_for(id, record.outcomes.outcome(id.call).as_ref()).min(most));
            Ok(record.outcomes)
        })
        .await
    }

    /// As [`Self::give_up`], for the run's own coordinator, which `knows` every outcome so far and
    /// has proposed none since. No catalog can then have a later success, so no copies are needed.
    pub async fn end_run(
        &self,
        run: RunId,
        knows: &RunOutcomes,
        reason: &str,
    ) -> Result<RunOutcomes, CatalogError> {
        self.try_change(&Self::keys_of(run, None), |transaction| {
            let mut record = transaction.run(run)?;
            (record.outcomes.decided, record.ended_by_coordinator) = (knows.decided.clone(), true);
            record.outcomes.give_up(reason);
            transaction.put(&Key::run(run), &record);
            transaction.close_attempt(run)?;
            Ok(record.outcomes)
        })
        .await
    }

    /// The fate of a run that its coordinator has ended. No server need vouch for that.
    pub async fn outcomes_if_ended(&self, run: RunId) -> Result<Option<RunOutcomes>, CatalogError> {
        let record = self.look(&[Key::run(run).into()]).await?.get(&Key::run(run))?;
        Ok(record.filter(|record| record.ended_by_coordinator).map(|record| record.outcomes))
    }

    /// Makes another run's attempt fail, if it is still open. That run may go on to its next call.
    pub async fn abort(&self, id: AttemptId, failure: &SheafError) -> Result<(), CatalogError> {
        self.try_change(&Self::keys_of(id.run, None), |transaction| {
            if transaction.attempt(id)?.is_some() {
                Self::settle(transaction, id, || Err(failure.clone()))?.ok();
            }
            Ok(())
        })
        .await
    }

    /// Why a run is lost, if the catalog says that it is. This is only a hint, since no server has
    /// vouched for it: an outcome must come from [`Self::give_up`].
    pub async fn peek_loss(&self, run: RunId) -> Result<Option<String>, CatalogError> {
        let record = self.read(&[Key::run(run).into()]).await?.get(&Key::run(run))?;
        Ok(record.and_then(|record| record.outcomes.lost))
    }

    /// A file's record, which is empty if there is no such file.
    pub async fn file(&self, name: &FileName) -> Result<File, CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            transaction.needs = Some(Copies::Quorum);
            Ok(transaction.get(&Key::file(name))?.unwrap_or_default())
        })
        .await
    }

    /// The file whose newest checkpoint `id` saved, if this process has seen one.
    pub async fn file_with_newest(
        &self,
        id: AttemptId,
    ) -> Result<Option<(FileName, File)>, CatalogError> {
        let is_newest =
            |file: &File| file.checkpoints.last().is_some_and(|kept| kept.attempt == id);
        let mut files = self.look(&[Key::all_files()]).await?.files()?.into_iter();
        Ok(files.find(|(name, file)| name.draft_owner().is_none() && is_newest(file)))
    }

    /// Removes a file's record, if there is one.
    pub async fn remove(&self, file: &FileName) -> Result<(), CatalogError> {
        self.try_change(&[Key::file(file).into()], |transaction| {
            transaction.remove(&Key::file(file));
            transaction.needs = Some(Copies::Durable);
            Ok(())
        })
        .await
    }

    /// Removes a file's record if `newest` saved its newest checkpoint. Gives the record that is left.
    pub async fn remove_if_newest(
        &self,
        file: &FileName,
        newest: AttemptId,
    ) -> Result<File, CatalogError> {
        self.try_change(&[Key::file(file).into()], |transaction| {
            transaction.needs = Some(Copies::Durable);
            let found = transaction.get(&Key::file(file))?.unwrap_or_default();
            if found.checkpoints.last().is_some_and(|kept| kept.attempt != newest) {
                return Ok(found);
            }
            transaction.remove(&Key::file(file));
            Ok(File::default())
        })
        .await
    }

    /// The attempts in progress. Cheap enough to ask for every second.
    pub async fn open_attempts(&self) -> Result<Vec<OpenAttempt>, CatalogError> {
        self.look(&[Key::all_open()]).await?.open()
    }

    /// Replaces the cluster's policy with what `change` makes of it, and gives the result.
    pub async fn change_policy(
        &self,
        change: impl Fn(Option<Policy>) -> Option<Policy> + Sync,
    ) -> Result<Option<Policy>, CatalogError> {
        self.try_change(&[], |transaction| {
            let head = transaction.head()?;
            let policy = change(head.policy.clone());
            transaction.needs = Some(Copies::Quorum);
            if policy != head.policy {
                transaction.put(&Key::head(), &Head { policy: policy.clone(), ..head });
                transaction.log();
                transaction.needs = Some(Copies::Durable);
            }
            Ok(policy)
        })
        .await
    }

    /// Takes or renews the keeper's duty, if it is free, is ours, or is still as `lapsed`.
    pub async fn claim_maintenance(
        &self,
        server: ServerId,
        lapsed: Option<MaintenanceOwner>,
    ) -> Result<MaintenanceOwner, CatalogError> {
        self.try_change(&[Key::duty().into()], |transaction| {
            let duty = match transaction.get(&Key::duty())? {
                Some(duty) if duty.server != server && Some(duty) != lapsed => duty,
                duty => MaintenanceOwner {
                    server,
                    renewals: duty.map_or(0, |duty| duty.renewals.wrapping_add(1)),
                },
            };
            transaction.put(&Key::duty(), &duty);
            Ok(duty)
        })
        .await
    }

    /// Every run on record.
    pub async fn runs(&self) -> Result<Vec<(RunId, Run)>, CatalogError> {
        self.look(&[Key::all_runs()]).await?.runs()
    }

    fn keys_of(run: RunId, file: Option<&FileName>) -> Vec<Selector> {
        let mut keys = vec![Key::run(run).into(), Key::open(run).into()];
        keys.extend(file.map(|file| Key::file(file).into()));
        keys
    }
}
