//! The records of a draft: an ordinary file under a reserved name, with a list of members.
//!
//! A member is added only while its attempt is open. So a draft none of whose members has an open
//! attempt is abandoned, and anyone may remove it.

use sheaf_core::draft::{
    DraftMember, DraftRecord, FIRST_REVISION, JobDraft, MAX_MEMBERS, Revision,
};
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, Checkpoint, FileName, Outcome, RunId, SheafError, Status};

use super::Ledger;
use super::outcomes::interrupted;
use super::transaction::Transaction;
use crate::keys::{Key, keys_of};
use crate::{CatalogError, Selector};

/// How the application opens a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OpenFlags {
    /// The file need not exist. Otherwise a missing one is [`Status::NotCommitted`].
    pub create: bool,
    /// The file must not exist. One that does is a [`Status::Conflict`].
    pub exclusive: bool,
    /// The draft starts empty, whatever the file holds.
    pub truncate: bool,
}

/// What an attempt knows when it starts a draft.
pub struct DraftStart<'a> {
    /// The real file.
    pub real: &'a FileName,
    /// What the application asked for.
    pub flags: OpenFlags,
    /// The real file's newest checkpoint when the attempt was opened.
    pub held: Option<&'a KeptCheckpoint>,
    /// An empty image, if the draft may have to start as one.
    pub blank: Option<&'a KeptCheckpoint>,
    /// Absent if the draft is shared with no other open.
    pub job: Option<JobDraft>,
}

fn given_up(owner: AttemptId) -> SheafError {
    Status::PeerLost.because(format!(
        "the writes of open {owner} are gone: it was silent for too long, or another open of the \
         file in this job has failed"
    ))
}

fn key_of(draft: RunId) -> Key<File> {
    Key::file(&FileName::of_draft(draft))
}

fn record_of(transaction: &Transaction, draft: RunId) -> Result<File, CatalogError> {
    Ok(transaction.get(&key_of(draft))?.unwrap_or_default())
}

/// Notes that the caller will read `revision`. If that is a checkpoint of the real file, its commit
/// must be durable first.
fn show(transaction: &mut Transaction, revision: Revision) -> Revision {
    transaction.shown_commits.extend(revision.is_committed.then_some(revision.checkpoint.attempt));
    revision
}

impl DraftStart<'_> {
    /// The draft that `owner` is to be a member of, and its record.
    fn choose(
        &self,
        owner: RunId,
        real: &File,
        mut shared: File,
        now: u64,
    ) -> Result<(RunId, File), SheafError> {
        let member = DraftMember { owner, overlay: 0 };
        let current = self.job.filter(|job| shared.is_current_draft(*job, real));
        if let Some((job, record)) = current.filter(|job| job.writes).zip(shared.draft.as_mut()) {
            self.check(true)?;
            if record.members.len() == MAX_MEMBERS {
                return Err(Status::NoSpace.because("a job has one file open too many times"));
            }
            record.members.push(member);
            return Ok((job.id, shared));
        }
        // Another open of the job may have committed since the attempt was opened.
        let is_base = |checkpoint: &&KeptCheckpoint| {
            self.job.is_some() || self.held.is_some_and(|held| held.attempt == checkpoint.attempt)
        };
        let base = real.checkpoints.iter().rfind(is_base).or(self.held);
        let is_synced = current.and(shared.draft.as_ref()).is_some_and(|it| it.is_synced);
        let inherited = shared.checkpoints.last().filter(|_| is_synced).or(base);
        self.check(inherited.is_some())?;
        let inherited = inherited.filter(|_| !self.flags.truncate);
        let first = inherited.or(self.blank).expect("a file that may be new has a blank image");
        let record = DraftRecord {
            base: base.map(|base| base.attempt),
            committed: inherited.map_or(Checkpoint(0), |_| FIRST_REVISION),
            is_synced: false,
            began: now,
            members: vec![member],
        };
        let is_free = |job: &JobDraft| shared.draft.as_ref().is_none_or(|it| it.began < job.since);
        let id = self.job.filter(|job| job.writes && is_free(job)).map_or(owner, |job| job.id);
        let checkpoints = vec![KeptCheckpoint { number: FIRST_REVISION, ..first.clone() }];
        Ok((id, File { checkpoints, draft: Some(record), ..File::default() }))
    }

    fn check(&self, exists: bool) -> Result<(), SheafError> {
        let file = self.real;
        match self.flags {
            OpenFlags { create: false, .. } if !exists => {
                Err(Status::NotCommitted.because(format!("there is no file {file}")))
            }
            OpenFlags { exclusive: true, .. } if exists => {
                Err(Status::Conflict.because(format!("there is already a file {file}")))
            }
            _ => Ok(()),
        }
    }
}

impl Ledger {
    fn draft_keys(owner: AttemptId, draft: RunId) -> Vec<Selector> {
        keys_of(owner.run, Some(&FileName::of_draft(draft)))
    }

    /// Makes an open attempt a member of its job's draft, or of a new one. A new draft starts from
    /// its base as it is now, which repair may have changed since the attempt was opened.
    pub async fn start_draft(
        &self,
        owner: AttemptId,
        start: &DraftStart<'_>,
    ) -> Result<Revision, SheafError> {
        let (shared, now) = (start.job.map_or(owner.run, |job| job.id), self.host.date());
        let mut keys = Self::draft_keys(owner, owner.run);
        keys.push(Key::file(start.real).into());
        keys.extend(start.job.map(|job| key_of(job.id).into()));
        self.change(&keys, |transaction| {
            transaction.needs = Some(Copies::Quorum);
            if transaction.attempt(owner)?.is_none() {
                return Ok(Err(given_up(owner)));
            }
            for id in [shared, owner.run] {
                if let Some(made_before) = record_of(transaction, id)?.revision(id, owner.run) {
                    return Ok(Ok(show(transaction, made_before)));
                }
            }
            let real = transaction.get(&Key::file(start.real))?.unwrap_or_default();
            let chosen = start.choose(owner.run, &real, record_of(transaction, shared)?, now);
            Ok(chosen.map(|(id, record)| {
                transaction.put(&key_of(id), &record);
                let revision = record.revision(id, owner.run).expect("it has just become a member");
                show(transaction, revision)
            }))
        })
        .await
    }

    /// Applies `rule` to the record of a draft, if `owner` is still an open member of it.
    async fn change_draft(
        &self,
        (owner, draft): (AttemptId, RunId),
        more_keys: &[Selector],
        rule: impl Fn(&mut Transaction, &mut File) -> Result<(), CatalogError>,
    ) -> Result<Revision, SheafError> {
        self.change(&[&Self::draft_keys(owner, draft), more_keys].concat(), |transaction| {
            transaction.needs = Some(Copies::Quorum);
            let mut record = record_of(transaction, draft)?;
            if transaction.attempt(owner)?.is_none() || record.members().all(|it| it != owner.run) {
                return Ok(Err(given_up(owner)));
            }
            rule(transaction, &mut record)?;
            transaction.put_file(&FileName::of_draft(draft), &record);
            let revision = record.revision(draft, owner.run).ok_or_else(|| given_up(owner));
            Ok(revision.map(|revision| show(transaction, revision)))
        })
        .await
    }

    /// A draft's newest revision. A member that `syncs` lets the job's readers see it.
    pub async fn draft(
        &self,
        owner: AttemptId,
        draft: RunId,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        let rule = |_: &mut Transaction, file: &mut File| {
            file.draft.iter_mut().for_each(|record| record.is_synced |= syncs);
            Ok(())
        };
        self.change_draft((owner, draft), &[], rule).await
    }

    /// Replaces the revision `old` with `new`, unless another has replaced it. Gives what the draft
    /// then has.
    pub async fn revise_draft(
        &self,
        owner: AttemptId,
        old: &Revision,
        new: &Revision,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        let rule = |_: &mut Transaction, file: &mut File| {
            if let Some(record) = &mut file.draft
                && file.checkpoints.last() == Some(&old.checkpoint)
            {
                file.checkpoints = vec![new.checkpoint.clone()];
                record.is_synced |= syncs;
                let members = record.members.iter_mut();
                members.filter(|it| it.owner == owner.run).for_each(|it| it.overlay = new.overlay);
            }
            Ok(())
        };
        self.change_draft((owner, old.draft), &[], rule).await
    }

    /// Moves the draft of a read-only open on to what its `job` has synced of the `real` file, or
    /// else to that file's newest checkpoint.
    pub async fn follow_draft(
        &self,
        owner: AttemptId,
        real: &FileName,
        job: JobDraft,
    ) -> Result<Revision, SheafError> {
        let keys = [Key::file(real).into(), key_of(job.id).into()];
        let rule = |transaction: &mut Transaction, own: &mut File| {
            let real = transaction.get(&Key::file(real))?.unwrap_or_default();
            let shared = record_of(transaction, job.id)?;
            let is_synced = shared.draft.as_ref().is_some_and(|record| record.is_synced);
            let source =
                if is_synced && shared.is_current_draft(job, &real) { shared } else { real };
            if let (Some(new), [old], Some(record)) =
                (source.checkpoints.last(), &mut own.checkpoints[..], &mut own.draft)
                && new.root != old.root
            {
                record.committed = Checkpoint(old.number.0 + 1);
                *old = KeptCheckpoint { number: record.committed, ..new.clone() };
            }
            Ok(())
        };
        self.change_draft((owner, owner.run), &keys, rule).await
    }

    /// As [`Self::draft`], and adds it to what `owner` holds, since a repair may yet replace it.
    /// The draft is removed instead if a member was given up, because it may have only half of
    /// that member's writes.
    pub async fn hold_draft(&self, owner: AttemptId, draft: RunId) -> Result<Revision, SheafError> {
        let rule = |transaction: &mut Transaction, file: &mut File| {
            let all = transaction.open()?;
            if file.members().any(|member| all.iter().all(|open| open.id.run != member)) {
                *file = File::default();
            }
            match file.revision(draft, owner.run).zip(transaction.attempt(owner)?) {
                // Another member may have committed it, and not yet know that this is durable.
                Some((newest, _))
                    if newest.is_committed && newest.checkpoint.number > FIRST_REVISION =>
                {
                    transaction.needs = Some(Copies::Durable)
                }
                Some((newest, mut open)) if !open.holds.contains(&newest.checkpoint) => {
                    open.holds.push(newest.checkpoint);
                    transaction.put(&Key::open(owner.run), &open);
                }
                _ => {}
            }
            Ok(())
        };
        self.change_draft((owner, draft), &[Key::all_open()], rule).await
    }

    /// As [`Self::commit`], for a `revision` of a draft, which `owner` then leaves. `apply` is also
    /// told the draft's base. It is not called if another member has committed as much.
    pub async fn commit_draft(
        &self,
        owner: AttemptId,
        (real, revision): (&FileName, &Revision),
        apply: impl Fn(&mut File, Option<AttemptId>, u32) -> Outcome + Sync,
    ) -> Outcome {
        let mut keys = Self::draft_keys(owner, revision.draft);
        keys.push(Key::file(real).into());
        self.change(&keys, |transaction| {
            let mut file = transaction.get(&Key::file(real))?.unwrap_or_default();
            let mut draft = record_of(transaction, revision.draft)?;
            let is_member = draft.members().any(|member| member == owner.run);
            let is_open = transaction.attempt(owner)?.is_some();
            let keep = transaction.head()?.policy.map_or(u32::MAX, |policy| policy.keep);
            let outcome = Self::settle(transaction, owner, || match &mut draft.draft {
                _ if !is_open => interrupted(owner),
                Some(record) if is_member && record.committed < revision.checkpoint.number => {
                    let report = apply(&mut file, record.base, keep)?;
                    (record.base, record.committed) = (Some(owner), revision.checkpoint.number);
                    Ok(report)
                }
                Some(_) if is_member => Ok(Default::default()),
                _ => Err(given_up(owner)),
            })?;
            if outcome.is_ok() {
                transaction.needs = Some(Copies::Durable);
            }
            if outcome.is_ok() && is_open && is_member {
                draft.leave(owner.run);
                transaction.put_file(&FileName::of_draft(revision.draft), &draft);
                transaction.put_file(real, &file);
            }
            Ok(outcome)
        })
        .await
    }

    /// Takes `owner` out of a draft. If it `discards` the draft, the other members lose it too.
    pub async fn leave_draft(
        &self,
        owner: RunId,
        draft: RunId,
        discards: bool,
    ) -> Result<(), CatalogError> {
        self.try_change(&[key_of(draft).into()], |transaction| {
            let mut record = record_of(transaction, draft)?;
            if record.members().any(|member| member == owner) {
                record.leave(owner);
                let left = if discards { File::default() } else { record };
                transaction.put_file(&FileName::of_draft(draft), &left);
            }
            Ok(())
        })
        .await
    }

    /// Removes a draft that was `found` to be abandoned, unless it has other members by now.
    pub async fn remove_draft(&self, name: &FileName, found: &File) -> Result<(), CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            transaction.needs = Some(Copies::Durable);
            let record = transaction.get(&Key::file(name))?.unwrap_or_default();
            if record.members().eq(found.members()) {
                transaction.remove(&Key::file(name));
            }
            Ok(())
        })
        .await
    }

    /// Whether an attempt is saving to a draft. This is only a hint: if two do, the second
    /// conflicts.
    pub async fn is_draft_busy(&self, draft: RunId) -> bool {
        let name = FileName::of_draft(draft);
        let open = self.retry_forever(|| self.open_attempts()).await;
        open.iter().any(|open| open.file == name && matches!(open.purpose, Purpose::Save(_)))
    }
}
