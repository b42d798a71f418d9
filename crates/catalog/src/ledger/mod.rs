//! Sheaf's records, kept in a [`Catalog`].
//!
//! | key | record |
//! | --- | --- |
//! | `jobs/<name>` | [`Rendezvous`], while a run gathers |
//! | `runs/<run>` | [`Run`] |
//! | `open/<run>` | [`OpenAttempt`], while it has one |
//! | `files/<name>` | [`File`] |
//! | `commits` | [`Commits`] |
//! | `duty` | [`Duty`] |
//!
//! A method that returns [`Unknown`] tries once. The others wait, logging why, until the catalog
//! has answered: not knowing is never turned into an outcome.

mod draft;
mod transaction;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::records::{Duty, Fate, File, Kept, OpenAttempt, Purpose, Rendezvous, Run};
use sheaf_core::{AttemptId, Commits, Epoch, Failure, FileName, Outcome, RunId, ServerId, Status};
use sheaf_net::Host;

use self::transaction::{Key, Transaction};
use crate::{Catalog, Selector, Unknown};

/// The catalog, in Sheaf's own terms.
#[derive(Clone)]
pub struct Ledger {
    host: Host,
    catalog: Arc<dyn Catalog>,
}

/// Every file and every open attempt, at one moment.
#[derive(Debug, Clone, Default)]
pub struct Snapshot {
    /// How far the catalog had come.
    pub commits: Commits,
    /// The files. Left empty by [`Ledger::activity`].
    pub files: BTreeMap<FileName, File>,
    /// The attempts in progress.
    pub open: Vec<OpenAttempt>,
}

/// Refuses a catalog that has come less far than servers had `witnessed` before it was read.
pub fn refuse_rollback(commits: Commits, witnessed: Commits) -> Result<(), Failure> {
    if commits >= witnessed {
        return Ok(());
    }
    let message = format!(
        "THE CATALOG HAS BEEN ROLLED BACK: it knows {commits} commits, and the servers have seen \
         {witnessed}. Nothing is read, written or reclaimed until its newest data is restored"
    );
    tracing::error!("{message}");
    Err(Status::Unavailable.because(message))
}

impl Ledger {
    /// The records in `catalog`.
    pub fn new(host: &Host, catalog: Arc<dyn Catalog>) -> Self {
        Self { host: host.clone(), catalog }
    }

    /// Records a new run, and where its ranks can find it if they need to.
    pub async fn start_run(
        &self,
        job: &str,
        run: RunId,
        address: Option<&str>,
    ) -> Result<(), Unknown> {
        let record = Run { job: job.to_owned(), fate: Fate::default() };
        self.try_change(&[Key::run(run).into(), Key::job(job).into()], |transaction| {
            if transaction.get(&Key::run(run))?.is_none() {
                transaction.put(&Key::run(run), &record);
            }
            if let Some(address) = address {
                transaction.put(&Key::job(job), &Rendezvous { run, address: address.to_owned() });
            }
            Ok(())
        })
        .await
    }

    /// Where the last run of `job` gathered.
    pub async fn rendezvous(&self, job: &str) -> Result<Option<Rendezvous>, Unknown> {
        self.look(&[Key::job(job).into()]).await?.get(&Key::job(job))
    }

    /// Forgets a run. The caller vouches that none of its ranks will ask for an outcome again.
    pub async fn forget_run(&self, job: &str, run: RunId) -> Result<(), Unknown> {
        let keys = [Key::run(run).into(), Key::open(run).into(), Key::job(job).into()];
        self.try_change(&keys, |transaction| {
            transaction.remove(&Key::run(run));
            transaction.remove(&Key::open(run));
            if transaction.get(&Key::job(job))?.is_some_and(|found| found.run == run) {
                transaction.remove(&Key::job(job));
            }
            Ok(())
        })
        .await
    }

    /// Opens an attempt, and gives the checkpoints that it now holds.
    pub async fn open(
        &self,
        id: AttemptId,
        file: &FileName,
        purpose: Purpose,
        lease: Duration,
        witnessed: Commits,
    ) -> Result<Vec<Kept>, Failure> {
        self.change(&Self::keys_of(id.run, Some(file)), |transaction| {
            if let Some(outcome) = transaction.run(id.run)?.fate.outcome(id.call) {
                let over = Status::Invalid.because(format!("attempt {id} is already over"));
                return Ok(outcome.and(Err(over)));
            }
            if let Err(refusal) = refuse_rollback(transaction.commits()?, witnessed) {
                return Ok(Err(refusal));
            }
            // A catalog that has forgotten only reads may still show an earlier call as open.
            if let Some(open) = transaction.attempt(id)? {
                return Ok(Ok(open.holds));
            }
            let holds = transaction.get(&Key::file(file))?.unwrap_or_default().begin(file, purpose);
            if let Ok(holds) = holds.clone() {
                let (file, fenced) = (file.clone(), BTreeSet::new());
                let open = OpenAttempt { id, purpose, file, holds, fenced, lease, renewals: 0 };
                transaction.put(&Key::open(id.run), &open);
            }
            Ok(holds)
        })
        .await
    }

    /// Renews an attempt's lease, and fences `epochs`. Says whether it is still open.
    pub async fn renew(&self, id: AttemptId, epochs: &BTreeSet<Epoch>) -> bool {
        self.change(&[Key::open(id.run).into()], |transaction| {
            let Some(mut open) = transaction.attempt(id)? else { return Ok(false) };
            open.fenced.extend(epochs);
            open.renewals = open.renewals.wrapping_add(1);
            transaction.put(&Key::open(id.run), &open);
            Ok(true)
        })
        .await
    }

    /// Has an open attempt hold a checkpoint as it is now, which repair may have changed, and gives
    /// that. Gives nothing, and changes nothing, if the checkpoint is no longer kept.
    pub async fn hold_anew(&self, id: AttemptId, file: &FileName, held: &Kept) -> Option<Kept> {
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
    pub async fn fences(&self, attempt: AttemptId) -> Result<Option<BTreeSet<Epoch>>, Unknown> {
        let open = self.look(&[Key::open(attempt.run).into()]).await?.attempt(attempt)?;
        Ok(open.map(|open| open.fenced))
    }

    /// Gives a call that changes no file its outcome, unless it has one, and returns what it has.
    pub async fn decide(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        self.change(&Self::keys_of(id.run, None), |transaction| {
            self.settle(transaction, id, || outcome.clone())
        })
        .await
    }

    /// Changes a file by `apply` and gives the attempt the outcome of that, in one step, unless it
    /// has an outcome. Returns the one that it has, and how far the catalog has come.
    pub async fn commit(
        &self,
        id: AttemptId,
        file: &FileName,
        witnessed: Commits,
        apply: impl Fn(&mut File) -> Outcome + Sync,
    ) -> (Outcome, Commits) {
        self.change(&Self::keys_of(id.run, Some(file)), |transaction| {
            let before = transaction.get(&Key::file(file))?.unwrap_or_default();
            let (mut after, commits) = (before.clone(), transaction.commits()?);
            let outcome = self.settle(transaction, id, || {
                refuse_rollback(commits, witnessed).and_then(|()| apply(&mut after))
            })?;
            if outcome.is_ok() && after != before {
                transaction.put_file(file, &after)?;
            }
            Ok((outcome, transaction.commits()?))
        })
        .await
    }

    fn settle(
        &self,
        transaction: &mut Transaction,
        id: AttemptId,
        outcome: impl FnOnce() -> Outcome,
    ) -> Result<Outcome, Unknown> {
        let mut run = transaction.run(id.run)?;
        if let Some(settled) = run.fate.outcome(id.call) {
            return Ok(settled);
        }
        let outcome = run.fate.decide(id.call, outcome);
        transaction.put(&Key::run(id.run), &run);
        transaction.remove(&Key::open(id.run));
        Ok(outcome)
    }

    /// Declares a run lost, which aborts its open attempt if that has not won its commit.
    ///
    /// A catalog that is behind what servers have `witnessed` may have forgotten that very
    /// commit, and so counts as giving no answer.
    pub async fn give_up(
        &self,
        run: RunId,
        reason: &str,
        witnessed: Commits,
    ) -> Result<(Fate, Commits), Unknown> {
        self.try_change(&Self::keys_of(run, None), |transaction| {
            let commits = transaction.commits()?;
            refuse_rollback(commits, witnessed).map_err(|why| Unknown::Unreachable(why.message))?;
            let mut record = transaction.run(run)?;
            record.fate.give_up(reason);
            transaction.put(&Key::run(run), &record);
            transaction.remove(&Key::open(run));
            Ok((record.fate, commits))
        })
        .await
    }

    /// Removes a file's record, if there is one. That counts as a commit, and so must not be done to
    /// a catalog that is behind what servers have `witnessed`: it would seem to have caught up.
    pub async fn remove(&self, file: &FileName, witnessed: Commits) -> Result<(), Unknown> {
        self.try_change(&[Key::file(file).into(), Key::commits().into()], |transaction| {
            refuse_rollback(transaction.commits()?, witnessed)
                .map_err(|why| Unknown::Unreachable(why.message))?;
            match transaction.get(&Key::file(file))? {
                Some(_) => transaction.put_file(file, &File::default()),
                None => Ok(()),
            }
        })
        .await
    }

    /// The open attempts, without the files. Cheap enough to ask for every second.
    pub async fn activity(&self) -> Result<Snapshot, Unknown> {
        self.scan(&[Key::commits().into(), Key::all_open()]).await
    }

    /// Every file and every open attempt.
    pub async fn snapshot(&self) -> Result<Snapshot, Unknown> {
        self.scan(&[Key::commits().into(), Key::all_open(), Key::all_files()]).await
    }

    async fn scan(&self, selectors: &[Selector]) -> Result<Snapshot, Unknown> {
        let found = self.look(selectors).await?;
        Ok(Snapshot { commits: found.commits()?, files: found.files()?, open: found.open()? })
    }

    /// Takes or renews the keeper's duty, if it is free, is ours, or is still as `lapsed`.
    pub async fn claim_duty(
        &self,
        keeper: ServerId,
        lapsed: Option<Duty>,
    ) -> Result<Duty, Unknown> {
        self.try_change(&[Key::duty().into()], |transaction| {
            let duty = match transaction.get(&Key::duty())? {
                Some(duty) if duty.keeper != keeper && Some(duty) != lapsed => duty,
                duty => {
                    Duty { keeper, renewals: duty.map_or(0, |duty| duty.renewals.wrapping_add(1)) }
                }
            };
            transaction.put(&Key::duty(), &duty);
            Ok(duty)
        })
        .await
    }

    /// Every run on record.
    pub async fn runs(&self) -> Result<Vec<(RunId, Run)>, Unknown> {
        self.look(&[Key::all_runs()]).await?.runs()
    }

    fn keys_of(run: RunId, file: Option<&FileName>) -> Vec<Selector> {
        let mut keys = vec![Key::run(run).into(), Key::open(run).into(), Key::commits().into()];
        keys.extend(file.map(|file| Key::file(file).into()));
        keys
    }
}
