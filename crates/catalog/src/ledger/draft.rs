//! The records of a draft: an ordinary file under a reserved name, with a list of members.
//!
//! A member is added only while its attempt is open. So a draft none of whose members has an open
//! attempt is abandoned, and anyone may remove it.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use parking_lot::Mutex;
use sheaf_core::Report;
use sheaf_core::draft::{
    DraftBase, DraftRecord, DraftStart, FIRST_REVISION, JobDraft, Revision, Stage, Writers,
    given_up,
};
use sheaf_core::numbers::is_out_of_service;
use sheaf_core::provisional::{DraftSave, Edits};
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, Purpose};
use sheaf_core::{AttemptId, FileName, Outcome, RunId, SheafError};

use super::Ledger;
use super::outcomes::{interrupted, rule_out_lost_commit};
use super::transaction::{Denial, Transaction};
use crate::keys::{Key, keys_of};
use crate::{CatalogError, Selector};

fn key_of(draft: RunId) -> Key<File> {
    Key::file(&FileName::of_draft(draft))
}

fn record_of(transaction: &Transaction, draft: RunId) -> Result<File, CatalogError> {
    Ok(transaction.get(&key_of(draft))?.unwrap_or_default())
}

/// The `transaction` must have read all open attempts.
fn end_unless_all_open(transaction: &Transaction, draft: &mut File) -> Result<(), CatalogError> {
    let open = BTreeSet::from_iter(transaction.open()?.iter().map(|open| open.id.run));
    draft.end_unless_all_open(|member| open.contains(&member));
    Ok(())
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
        let shared = start.job.map_or(owner.run, |job| job.id);
        let may_join = start.job.is_some_and(|job| job.writes);
        let mut keys = Self::draft_keys(owner, owner.run);
        keys.push(Key::file(start.real).into());
        keys.extend(start.job.map(|job| key_of(job.id).into()));
        // A reader has a blank image only if it may find a file that its job has just created.
        let checks_members = may_join || (start.job.is_some() && start.blank.is_some());
        keys.extend(checks_members.then(Key::all_open));
        self.change_or_refuse(&keys, |transaction| {
            transaction.needs = Some(Copies::Quorum);
            if transaction.attempt(owner)?.is_none() {
                return Ok(Err(given_up(owner)));
            }
            let real = transaction.get(&Key::file(start.real))?.unwrap_or_default();
            // Also if the draft was made before: an earlier try may have found no quorum.
            transaction.denial = Denial::of(start.real, &real, None);
            for id in [shared, owner.run] {
                if let Some(made_before) = record_of(transaction, id)?.revision(id, owner.run) {
                    return Ok(Ok(made_before));
                }
            }
            let mut found = record_of(transaction, shared)?;
            if checks_members {
                end_unless_all_open(transaction, &mut found)?;
            }
            let open = transaction.attempt(owner)?;
            Ok(start.choose(owner.run, &real, found).map(|(id, record)| {
                transaction.put(&key_of(id), &record);
                // Otherwise the open would keep a deleted file's room from its own writes.
                let is_over_deleted = record.draft.as_ref().is_some_and(|it| it.base.is_deleted);
                if let Some(mut open) = open.filter(|_| is_over_deleted) {
                    open.holds.clear();
                    transaction.put(&Key::open(owner.run), &open);
                }
                record.revision(id, owner.run).expect("it has just become a member")
            }))
        })
        .await
    }

    /// Applies `rule` to the record of a draft, if `owner` is still an open member of it.
    async fn change_draft(
        &self,
        member: (AttemptId, RunId),
        more_keys: &[Selector],
        rule: impl Fn(&mut Transaction, &mut File) -> Result<(), CatalogError>,
    ) -> Result<Revision, SheafError> {
        self.change_draft_and_answer(member, more_keys, rule, |_, _, newest| Ok(Ok(newest))).await
    }

    /// As [`Self::change_draft`], but gives what `answer` makes of the new record and its revision.
    async fn change_draft_and_answer<T>(
        &self,
        (owner, draft): (AttemptId, RunId),
        more_keys: &[Selector],
        rule: impl Fn(&mut Transaction, &mut File) -> Result<(), CatalogError>,
        answer: impl Fn(&Transaction, &File, Revision) -> Result<Result<T, SheafError>, CatalogError>,
    ) -> Result<T, SheafError> {
        let keys = [&Self::draft_keys(owner, draft), more_keys].concat();
        self.change_or_refuse(&keys, |transaction| {
            transaction.needs = Some(Copies::Quorum);
            let mut record = record_of(transaction, draft)?;
            if transaction.attempt(owner)?.is_none() || record.members().all(|it| it != owner.run) {
                return Ok(Err(given_up(owner)));
            }
            rule(transaction, &mut record)?;
            transaction.put_file(&FileName::of_draft(draft), &record);
            match record.revision(draft, owner.run) {
                Some(newest) => answer(transaction, &record, newest),
                None => Ok(Err(given_up(owner))),
            }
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
            file.note_sync(syncs);
            Ok(())
        };
        self.change_draft((owner, draft), &[], rule).await
    }

    /// The record of a draft, if there is one. Whoever asks need not be a member.
    pub async fn peek_draft(&self, draft: RunId) -> Result<Option<DraftRecord>, SheafError> {
        self.change_or_refuse(&[key_of(draft).into()], |transaction| {
            transaction.needs = Some(Copies::Quorum);
            Ok(Ok(record_of(transaction, draft)?.draft))
        })
        .await
    }

    /// The attempts whose objects any draft names.
    pub async fn attempts_in_drafts(&self) -> Result<BTreeSet<AttemptId>, CatalogError> {
        let drafts = self.read_if_current(&[Key::all_drafts()]).await?.files_without_arrays()?;
        let revisions = drafts.into_values().flat_map(|draft| draft.checkpoints);
        Ok(revisions.flat_map(|revision| revision.root.attempts).collect())
    }

    /// Notes that `owner` has reached a `stage`.
    pub async fn note_stage(
        &self,
        owner: AttemptId,
        draft: RunId,
        stage: Stage,
    ) -> Result<(), SheafError> {
        let rule = |transaction: &mut Transaction, file: &mut File| {
            // If the catalog lost this, the other members would wait for `owner`, and it for itself.
            transaction.needs = Some(Copies::Durable);
            file.note_stage(owner.run, stage);
            Ok(())
        };
        self.change_draft((owner, draft), &[], rule).await.map(drop)
    }

    /// Replaces the revision `old` with `new`, unless another has replaced it. Gives what the draft
    /// then has. After an error it may have either, so the open must not commit.
    pub async fn revise_draft(
        &self,
        owner: AttemptId,
        old: &Revision,
        new: &Revision,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        let rule = |transaction: &mut Transaction, file: &mut File| {
            transaction.needs = Some(Copies::Durable);
            file.revise(owner.run, old, new, syncs);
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
        writers: Writers,
    ) -> Result<Revision, SheafError> {
        let keys = [Key::file(real).into(), key_of(job.id).into()];
        let follow = |transaction: &Transaction, own: &mut File| {
            let found = transaction.get(&Key::file(real))?.unwrap_or_default();
            Ok(own.follow((job, &record_of(transaction, job.id)?), (real, &found), writers))
        };
        let rule = |transaction: &mut Transaction, own: &mut File| {
            // Such a program has asked for the newest version.
            if writers == Writers::AnyJob {
                transaction.denial = Denial::OfLater;
            }
            follow(transaction, own).map(drop)
        };
        // A refusal has changed nothing, so the rule gives it again.
        let answer = |transaction: &Transaction, own: &File, newest| {
            Ok(follow(transaction, &mut own.clone())?.map(|()| newest))
        };
        self.change_draft_and_answer((owner, owner.run), &keys, rule, answer).await
    }

    /// As [`Self::draft`], and adds it to what `owner` holds, since a repair may yet replace it.
    /// The draft is removed instead if a member was given up, because it may have only half of
    /// that member's writes. A revision that is committed must still be so in the `real` file.
    ///
    /// It also counts the close, which has made these `edits`, and gives how far the save has got.
    pub async fn hold_draft(
        &self,
        owner: AttemptId,
        real: &FileName,
        draft: RunId,
        edits: Option<&Edits>,
    ) -> Result<(Revision, DraftSave), SheafError> {
        let rule = |transaction: &mut Transaction, file: &mut File| {
            end_unless_all_open(transaction, file)?;
            file.note_close(owner.run, edits);
            match file.revision(draft, owner.run).zip(transaction.attempt(owner)?) {
                // Another member may have committed it, and not yet know that this is durable.
                Some((newest, _))
                    if newest.is_committed && newest.checkpoint.number > FIRST_REVISION =>
                {
                    transaction.needs = Some(Copies::Durable);
                    transaction.may_have_committed = true;
                }
                Some((newest, mut open)) if !open.holds.contains(&newest.checkpoint) => {
                    open.holds.push(newest.checkpoint);
                    transaction.put(&Key::open(owner.run), &open);
                }
                _ => {}
            }
            Ok(())
        };
        let keys = [Key::all_open(), Key::file(real).into()];
        let answer = |transaction: &Transaction, file: &File, newest: Revision| {
            let found = transaction.get(&Key::file(real))?.unwrap_or_default();
            let save = file.draft.as_ref().map(|record| record.save.clone()).unwrap_or_default();
            Ok(match file.draft.as_ref().filter(|_| newest.is_committed) {
                Some(record) => record.check_still_committed(real, &found).map(|()| (newest, save)),
                None => Ok((newest, save)),
            })
        };
        self.change_draft_and_answer((owner, draft), &keys, rule, answer).await
    }

    /// The record of a draft, if `owner` can still commit it to the `real` file.
    pub async fn current_draft(
        &self,
        owner: AttemptId,
        real: &FileName,
        draft: RunId,
    ) -> Result<DraftRecord, SheafError> {
        let keys = [Key::all_open(), Key::file(real).into()];
        let rule =
            |transaction: &mut Transaction, file: &mut File| end_unless_all_open(transaction, file);
        let answer = |transaction: &Transaction, file: &File, _| {
            let found = transaction.get(&Key::file(real))?.unwrap_or_default();
            Ok(file.current_record(owner, real, &found))
        };
        self.change_draft_and_answer((owner, draft), &keys, rule, answer).await
    }

    /// As [`Self::commit`], for a `revision` of a draft, which `owner` then leaves. `apply` is also
    /// told the draft's base, and how far the save has got by now if the revision is still the newest. It is
    /// not called if another member has committed as much. Also gives the checkpoint that has the revision's bytes.
    pub async fn commit_draft(
        &self,
        owner: AttemptId,
        (real, revision): (&FileName, &Revision),
        apply: impl Fn(&mut File, DraftBase, Option<&DraftSave>, u32) -> Outcome + Sync,
    ) -> Result<(Report, DraftBase), SheafError> {
        let mut keys = Self::draft_keys(owner, revision.draft);
        // A try that finds the outcome recorded has only the report.
        let committed = Mutex::new(revision.base);
        keys.push(Key::file(real).into());
        let first_fitted_in = OnceLock::new();
        self.change_or_refuse(&keys, |transaction| {
            let mut file = transaction.get(&Key::file(real))?.unwrap_or_default();
            let mut draft = record_of(transaction, revision.draft)?;
            let is_member = draft.members().any(|member| member == owner.run);
            let is_open = transaction.attempt(owner)?.is_some();
            let keep = transaction.head()?.policy.map_or(u32::MAX, |policy| policy.keep);
            let recorded = transaction.run(owner.run)?.outcomes.outcome(owner.call);
            let if_closed = interrupted(transaction, owner)?;
            let outcome = recorded.unwrap_or_else(|| match &draft.draft {
                _ if !is_open => if_closed,
                Some(record) if is_member && record.must_commit(revision.checkpoint.number) => {
                    let base = record.base.within(&file);
                    // Members that close at once then need one commit between them.
                    let is_newest = draft
                        .checkpoints
                        .last()
                        .is_some_and(|it| it.number == revision.checkpoint.number);
                    apply(&mut file, base, is_newest.then_some(&record.save), keep)
                }
                Some(record) if is_member => {
                    record.check_still_committed(real, &file).map(|()| Default::default())
                }
                _ => Err(given_up(owner)),
            });
            // An attempt that is over has the outcome that was recorded, whatever has happened since.
            let outcome =
                if is_open { self.unless_replaced(transaction, outcome)? } else { outcome };
            let outcome = transaction.unless_full(real, &file, outcome)?;
            let era = transaction.era()?;
            // As in `Self::commit`, a swap that this incarnation was sent earlier has lost its race.
            let may_have_committed =
                outcome.is_ok() || first_fitted_in.get().is_some_and(|it| *it != era);
            // Only the owner asks for the outcome, so a refusal need not be recorded and copied.
            if !may_have_committed {
                transaction.needs = Some(Copies::Quorum);
                return Ok(outcome);
            }
            if is_open && outcome.as_ref().is_err_and(is_out_of_service) {
                rule_out_lost_commit(transaction);
                return Ok(outcome);
            }
            first_fitted_in.get_or_init(|| era);
            let outcome = Self::settle(transaction, owner, || outcome)?;
            transaction.needs = Some(Copies::Durable);
            transaction.may_have_committed = true;
            if outcome.is_ok() && is_open && is_member {
                if let Some(own) = file.checkpoints.last().filter(|it| it.attempt == owner) {
                    let number = revision.checkpoint.number;
                    draft.note_commit(DraftBase::after(own), number, own.save.as_deref());
                }
                draft.draft.as_ref().inspect(|record| *committed.lock() = record.base);
                draft.leave(owner.run, false);
                transaction.put_file(&FileName::of_draft(revision.draft), &draft);
                transaction.put_file(real, &file);
            }
            Ok(outcome)
        })
        .await
        .map(|report| (report, *committed.lock()))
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
                record.leave(owner, discards);
                transaction.put_file(&FileName::of_draft(draft), &record);
            }
            Ok(())
        })
        .await
    }

    /// Applies a `rule` for a file's deletion to its draft, and says whether that has changed anything.
    pub async fn doom_draft(
        &self,
        draft: RunId,
        rule: fn(&mut File),
    ) -> Result<bool, CatalogError> {
        self.try_change(&[key_of(draft).into()], |transaction| {
            let found = record_of(transaction, draft)?;
            let mut record = found.clone();
            rule(&mut record);
            if record != found {
                transaction.put_file(&FileName::of_draft(draft), &record);
            }
            Ok(record != found)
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
        let open = self.retry_unless_denied(|| self.open_attempts()).await.unwrap_or_default();
        open.iter().any(|open| open.file == name && matches!(open.purpose, Purpose::Save(_)))
    }
}
