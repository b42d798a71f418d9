//! Writes that are stored with parity and can be read back, but are not yet a checkpoint.
//!
//! A *draft* is an ordinary file under a reserved name, which starts as a reference to the real
//! file's newest checkpoint. Jobs save to it and load from it, and the keeper repairs it.
//!
//! Its owner is one long attempt on the real file. That attempt holds the base, keeps a lease, and
//! ends like any save: it secures a manifest, which is the draft's, and commits it if the base is
//! still the newest. If the lease lapses instead, the real file has never been touched.

use futures::FutureExt;
use sheaf_catalog::Snapshot;
use sheaf_core::catalog_log::Policy;
use sheaf_core::folder::FilePolicy;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::records::{Kept, Purpose};
use sheaf_core::{AttemptId, Checkpoint, Epoch, Failure, FileName, Report, RunId, Status};
use sheaf_net::Task;

use super::Keeper;
use crate::attempt::Attempt;
use crate::hold::Hold;
use crate::secure::Fallback;

/// How a draft begins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Opening {
    /// The file need not exist. Otherwise a missing one is [`Status::NotCommitted`].
    pub create: bool,
    /// The file must not exist. One that does is a [`Status::Conflict`].
    pub exclusive: bool,
    /// The draft starts empty, whatever the file holds.
    pub truncate: bool,
}

/// The ownership of a draft. Dropping it is like dying: the draft goes when its lease lapses.
pub struct Draft {
    keeper: Keeper,
    id: AttemptId,
    policy: Policy,
    file_policy: Option<FilePolicy>,
    file: FileName,
    base: Option<Kept>,
    is_blank: bool,
    last_epoch: Epoch,
    _lease: Task<Result<(), Failure>>,
}

/// The number of a draft that nothing has been saved to.
const UNTOUCHED: Checkpoint = Checkpoint(1);

impl Keeper {
    /// Begins a draft of the next checkpoint of `file`.
    pub async fn draft(&self, file: &FileName, opening: Opening) -> Result<Draft, Failure> {
        let (Attempt { id, policy, file_policy, .. }, mut holds) =
            self.begin(file, Purpose::Draft).await?;
        let (keeper, base) = (self.clone(), holds.pop());
        let keep_lease = async move {
            let lease = keeper.resume(id).lease_holder();
            let by_proxy = keeper.context.renew_by_proxy(id, lease.every, None);
            lease.during(by_proxy.map(|never| match never {})).await
        };
        let mut draft = Draft {
            keeper: self.clone(),
            id,
            policy,
            file_policy,
            file: file.clone(),
            is_blank: base.is_none() || opening.truncate,
            base,
            last_epoch: Epoch::default(),
            _lease: self.context.host.task(keep_lease),
        };
        match draft.start(opening).await {
            Ok(()) => Ok(draft),
            Err(failure) => self.end(id, Err(failure)).await,
        }
    }

    /// Removes the drafts that have no owner in `snapshot`, and says whether there were any. A later
    /// round frees their objects.
    pub(super) async fn remove_abandoned_drafts(
        &self,
        snapshot: &Snapshot,
    ) -> Result<bool, Failure> {
        let is_gone = |owner| snapshot.open.iter().all(|open| open.id.run != owner);
        let is_abandoned = |name: &&FileName| name.draft_owner().is_some_and(is_gone);
        let abandoned: Vec<_> = snapshot.files.keys().filter(is_abandoned).collect();
        for name in &abandoned {
            self.persistently(|| self.context.ledger.remove(name)).await?;
        }
        Ok(!abandoned.is_empty())
    }
}

impl Draft {
    /// What others know the draft by.
    pub fn owner(&self) -> RunId {
        self.id.run
    }

    fn attempt(&self) -> Attempt<'_> {
        let (policy, last_epoch) = (self.policy.clone(), self.last_epoch);
        Attempt { policy, file_policy: self.file_policy, last_epoch, ..self.keeper.resume(self.id) }
    }

    async fn start(&mut self, opening: Opening) -> Result<(), Failure> {
        let (file, context) = (&self.file, &self.keeper.context);
        let first = match self.base.clone() {
            None if !opening.create => {
                return Err(Status::NotCommitted.because(format!("there is no file {file}")));
            }
            Some(_) if opening.exclusive => {
                return Err(Status::Conflict.because(format!("there is already a file {file}")));
            }
            Some(base) if !self.is_blank => Kept { number: UNTOUCHED, ..base },
            _ => {
                let mut attempt = self.attempt();
                let lease = attempt.lease_holder();
                let root = lease.throughout(secure(&mut attempt, Manifest::default())).await?;
                self.last_epoch = attempt.last_epoch;
                let (number, (size, declared, time, report, arrays)) = (UNTOUCHED, <_>::default());
                Kept { number, attempt: self.id, size, declared, time, report, root, arrays }
            }
        };
        context.ledger.start_draft(self.id, file, &first).await
    }

    /// Commits the draft as the file's next checkpoint, unless nothing has changed it. The caller
    /// vouches that every save to it has returned, and that they `declared` so many bytes.
    pub async fn commit(mut self, declared: u64) -> Result<(), Failure> {
        // The saves may have used servers that were added after the draft began.
        self.keeper = self.keeper.up_to_date().await;
        let outcome = self.secure_and_commit(self.attempt(), declared).await;
        self.discard().await;
        outcome
    }

    async fn secure_and_commit(
        &self,
        mut attempt: Attempt<'_>,
        declared: u64,
    ) -> Result<(), Failure> {
        let (file, context) = (&self.file, &self.keeper.context);
        let newest = context.ledger.hold_draft(self.id).await?;
        if newest.number == UNTOUCHED && !self.is_blank {
            return Ok(());
        }
        let number = self.base.as_ref().map_or(0, |base| base.number.0).checked_add(1);
        let number = number.map(Checkpoint).ok_or_else(|| {
            Status::Conflict.because(format!("{file} has used the highest checkpoint number"))
        })?;
        let Report { checkpoint, file_size, bytes, .. } = &mut attempt.report;
        (*checkpoint, *file_size, *bytes) = (number, newest.size, declared);
        let (lease, arrays) = (attempt.lease_holder(), newest.arrays.clone());
        lease.during(attempt.create_image(file, newest.size, self.base.as_ref(), &arrays)).await?;
        let mut hold = Hold::new(&attempt, &FileName::of_draft(self.id.run), newest);
        let secured = hold.lend(&mut attempt, |attempt, newest| secure_as(attempt, newest).boxed());
        let root = lease.throughout(secured).await?;
        attempt.commit_checkpoint(file, self.base.as_ref(), root, arrays).await.map(drop)
    }

    /// Ends the draft. Whatever the catalog does not take now, the keeper clears up later.
    pub async fn discard(self) {
        self.keeper.context.ledger.remove(&FileName::of_draft(self.id.run)).await.ok();
        self.keeper.end(self.id, Ok(())).await.ok();
        if let Some(folder) = &self.keeper.context.folder {
            self.keeper.reclaim_folder(folder, &[self.file].into()).await.ok();
        }
    }
}

/// Secures a manifest of the same bytes as `kept`, in the attempt's format.
async fn secure_as(attempt: &mut Attempt<'_>, kept: &Kept) -> Result<Root, Failure> {
    let mut manifest = attempt.manifest(&kept.root).await?;
    if let Some(folder) = attempt.flat_folder().cloned() {
        manifest = attempt.flatten(&folder, manifest, kept.size).await?;
    }
    secure(attempt, manifest).await
}

/// No rank has a draft's bytes any more, so what cannot be mended cannot be made again.
async fn secure(attempt: &mut Attempt<'_>, manifest: Manifest) -> Result<Root, Failure> {
    Ok(attempt.secure(vec![manifest], Fallback::Redo(&[])).await?.remove(0))
}
