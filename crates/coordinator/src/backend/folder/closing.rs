//! Committing a draft, by an ordinary save that links the draft's objects or copies them.
//!
//! Members that close at once are rivals like any two saves. The one that loses looks again, and
//! finds that the file has its writes already, or that it may commit over the winner's checkpoint.
//! The close of a flat file is a whole copy, so there the members take turns instead of racing.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::descent::Descendant;
use sheaf_core::draft::{Closed, DraftBase, DraftRecord, FIRST_REVISION, given_up, outdated};
use sheaf_core::folder::{Description, Format};
use sheaf_core::image::Root;
use sheaf_core::provisional::{Edits, Verdict};
use sheaf_core::records::{File, KeptCheckpoint, next_number};
use sheaf_core::{FileName, Outcome, RunId, SheafError, Status, timeouts};
use sheaf_folder::StoredDraft;
use sheaf_net::Backoff;

use super::drafts::Newest;
use super::saving::{objects_of, unless_overtaken};
use super::{InFolder, OpenSave};
use crate::attempt::Attempt;
use crate::backend::drafts::replaced_by_close;
use crate::backend::{Drafts, SaveIntent};

impl InFolder {
    pub(super) async fn close(
        &self,
        mut owner: Attempt<'_>,
        file: &FileName,
        id: RunId,
        edits: Option<&Edits>,
    ) -> Result<Closed, SheafError> {
        let run = owner.id.run;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_SWAP_PAUSE);
        let mut failed = None;
        let mut waited_for = None;
        let mut has_asked = false;
        let at_open = self.opened(owner.id).ok().and_then(|open| open.base?.description.ok());
        let (counted, verdict) = self.count_close(&owner, id, edits).await?;
        let mut counted = Some(counted);
        loop {
            let draft = match counted.take() {
                Some(draft) => draft,
                None => self.draft_to_commit(&owner, id).await?,
            };
            let parent = self.open_save(&mut owner, file, None).await?;
            let OpenSave { base: found, damaged_parent, .. } = self.opened(owner.id)?;
            let newest = Newest::of(found);
            let record = newest.caught_up(Some(&draft));
            let revision = record.revision(id, run).ok_or_else(|| given_up(owner.id))?;
            let number = revision.checkpoint.number;
            if revision.is_committed {
                record.draft.unwrap_or_default().check_still_committed(file, &newest.record)?;
                // Another member may have committed it, and not yet have made that durable.
                let checkpoints = self.folder.checkpoints(file)?;
                if newest.exists() && number > FIRST_REVISION {
                    self.folder.persist(|| checkpoints.make_durable()).await;
                }
                return Ok(Closed { verdict, checkpoint: revision.base });
            }
            let is_shared = record.members().any(|member| member != run);
            let DraftRecord { base, save, .. } = record.draft.unwrap_or_default();
            let base = base.within(&newest.record);
            if !self.is_still_base(&owner, file, &draft, base, &newest, at_open.as_ref()).await? {
                return Err(outdated(file));
            }
            if is_shared && !has_asked {
                self.wait_for_vouchers(&owner, id, &draft, base).await?;
                has_asked = true;
                continue;
            }
            // Only what another member has done since can make a second try go better.
            if let Some((error, _)) = failed.take_if(|(_, tried)| *tried == (base, number)) {
                return Err(error);
            }
            let takes_turns = is_shared && owner.format() == Format::Flat;
            if takes_turns && waited_for != Some(base) && !draft.claim_copy(run, base.number).await
            {
                let lease = timeouts::lease(owner.silence);
                // This only saves work, so after an error the member copies too.
                draft.wait_for_copy(run, base.number, lease).await.ok();
                waited_for = Some(base);
                continue;
            }
            let follows =
                parent.as_ref().map(|parent| parent.number).or(damaged_parent).unwrap_or_default();
            owner.report.checkpoint = next_number(follows, file)?;
            self.update(owner.id, |open| {
                open.origin = Some(draft.origin(number));
                open.lineage = revision.lineage;
                open.progress = save.to_commit();
                open.replaces = replaced_by_close(owner.context, base, &save);
            });
            let saved = owner.descendant_of(file, parent.as_ref());
            failed = match self
                .save_revision(&mut owner, file, base, &revision.checkpoint, &saved)
                .await
            {
                Ok(report) => {
                    let own = DraftBase {
                        number: report.checkpoint,
                        attempt: Some(owner.id),
                        closes: save.replaces(base) + 1,
                        is_deleted: false,
                        branch: saved.descent.branch,
                    };
                    let rule = |record: &mut File| {
                        record.note_commit(own, number, save.to_commit().as_deref());
                        // Later closes would wait for it, if it has paused between its commit and this step.
                        base.attempt.inspect(|saver| record.leave(saver.run, false));
                        record.leave(run, false);
                        Ok(())
                    };
                    // If this fails, the other members catch up from the checkpoint.
                    draft.update(rule).await.ok();
                    if let Some(old) = newest.record.checkpoints.last().filter(|_| base.is_deleted)
                    {
                        // It has expired unless it is pinned, or is kept for a doubt.
                        self.undelete(old).await.ok();
                    }
                    if !newest.exists() {
                        self.folder.forget_reads(id).await;
                    }
                    return Ok(Closed { verdict, checkpoint: own });
                }
                Err(error) if id == run => {
                    // If this open was given up meanwhile, its files went with it, and nothing is damaged.
                    if error.status == Status::Corrupt {
                        self.draft_of(&owner, id).await?;
                    }
                    return Err(error);
                }
                // Another member may have taken the turn away, and have yet to commit.
                Err(error) if error.status == Status::Conflict => {
                    // A file that is in the way is a conflict too, and would be one for ever.
                    self.check_flat_target(&owner, file).await?;
                    None
                }
                Err(error) => Some((error, (base, number))),
            };
            // That call has its outcome.
            owner.id.call.0 += 1;
            backoff.wait(&owner.context.host).await;
        }
    }

    /// Follows a commit on top of the checkpoint `old`, whose file was deleted.
    async fn undelete(&self, old: &KeptCheckpoint) -> Result<(), SheafError> {
        let mark = self.folder.mark_of(old).await?.map(Box::new);
        match (KeptCheckpoint { mark, ..old.clone() }).mark_after_deletion() {
            Some(mark) => self.folder.write_mark(old, mark).await,
            None => Ok(()),
        }
    }

    /// Counts the close in the draft `id`. Gives that, and what the close leaves to the end of its job.
    async fn count_close(
        &self,
        owner: &Attempt<'_>,
        id: RunId,
        edits: Option<&Edits>,
    ) -> Result<(StoredDraft, Verdict), SheafError> {
        let draft = self.draft_to_commit(owner, id).await?;
        let rule = |record: &mut File| {
            record.note_close(owner.id.run, edits);
            Ok(())
        };
        let counted = owner.retrying(|| draft.update(rule)).await?;
        // Another member may have joined and died since the draft was looked at.
        let draft = match counted.filter(|it| it.record.members().eq(draft.record.members())) {
            Some(counted) => counted,
            None => self.draft_to_commit(owner, id).await?,
        };
        let verdict = draft.record.draft.as_ref().map(|it| it.save.verdict()).unwrap_or_default();
        Ok((draft, verdict))
    }

    /// Waits until it is known that no close had failed, and left its half in `draft`, before this began.
    async fn wait_for_vouchers(
        &self,
        owner: &Attempt<'_>,
        id: RunId,
        draft: &StoredDraft,
        base: DraftBase,
    ) -> Result<(), SheafError> {
        let host = &owner.context.host;
        let own = self.folder.voucher(draft.dir(), owner.id.run);
        // Whoever joins later has not failed earlier.
        let mut asked = BTreeSet::from_iter(draft.record.members());
        // Nor has the member that committed the base, even if it has paused before it could leave.
        base.attempt.inspect(|saver| _ = asked.remove(&saver.run));
        let question = match owner.retrying(|| own.ask()).await {
            Ok(question) => question,
            // The draft may have ended.
            Err(error) => return self.draft_of(owner, id).await.and(Err(error)),
        };
        let mut backoff = Backoff::up_to(timeouts::FOLDER_SWAP_PAUSE);
        let mut waited = Duration::ZERO;
        loop {
            let began = host.now();
            // Members that close at once need not wait for each other's next look.
            own.answer(|| true).await.ok();
            let now = self.draft_to_commit(owner, id).await?;
            let members = || now.record.members().filter(|member| asked.contains(member));
            let silent = owner.retrying(|| own.silent(question, members())).await?;
            let Some(first) = silent.first() else { return Ok(()) };
            if waited > timeouts::voucher_silence(owner.silence) {
                return Err(Status::PeerLost.because(format!(
                    "open {first} of the file, in this job, does not answer. Its close may have \
                     failed, so the writes that it shares with this open cannot be committed"
                )));
            }
            backoff.wait(host).await;
            // Time in which this process was paused, or the folder did not answer, is nobody's silence.
            waited += host.now().saturating_sub(began).min(timeouts::FOLDER_VOUCHER_PAUSE);
        }
    }

    /// `at_open` describes the checkpoint that was the newest when the file was opened.
    async fn is_still_base(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        draft: &StoredDraft,
        base: DraftBase,
        newest: &Newest,
        at_open: Option<&Description>,
    ) -> Result<bool, SheafError> {
        let may_be = base.is_newest_of(&newest.record);
        let is_damaged = newest.record.newest().is_err();
        let Some(attempt) = base.attempt.filter(|_| may_be && is_damaged) else {
            return Ok(may_be);
        };
        // The base may have been removed, and its number used again. That aborts a save, which has
        // its directory by then, but not a draft.
        let checkpoints = self.folder.checkpoints(file)?;
        let Some(found) = owner.retrying(|| checkpoints.objects(base.number)).await? else {
            return Ok(false);
        };
        // Every checkpoint has a file of its own, but the base may have lost that too.
        if found.iter().any(|object| object.attempt == attempt) {
            return Ok(true);
        }
        // If the base was committed during the open, its description is not known. But what it has
        // inherited was in the checkpoint before, and has been linked into the draft.
        let is_base_or_older = |known: &&Description| {
            known.checkpoint.attempt == attempt || known.checkpoint.number < base.number
        };
        let mut others = BTreeSet::from_iter(found);
        if let Some(known) = at_open.filter(is_base_or_older) {
            others.retain(|object| !known.objects.contains_key(object));
        }
        let linked = owner.retrying(|| self.folder.objects_in(draft.dir(), &others)).await?;
        Ok(others.is_subset(&linked))
    }

    /// The draft `id`, unless one of its members has ended without leaving it.
    pub(super) async fn draft_to_commit(
        &self,
        owner: &Attempt<'_>,
        id: RunId,
    ) -> Result<StoredDraft, SheafError> {
        loop {
            let draft = self.draft_of(owner, id).await?;
            if !self.has_lost_a_member(owner, &draft).await? {
                return Ok(draft);
            }
            // This does nothing if the member has left since the record was read.
            owner.retrying(|| draft.end()).await?;
        }
    }

    async fn save_revision(
        &self,
        owner: &mut Attempt<'_>,
        file: &FileName,
        base: DraftBase,
        revision: &KeptCheckpoint,
        saved: &Descendant,
    ) -> Outcome {
        owner.report.file_size = revision.size;
        let lease = owner.lease();
        match lease.during(self.build_from(owner, file, revision)).await {
            Ok(root) => owner.commit_checkpoint(file, base.attempt, root, saved).await,
            Err(error) => {
                self.note_rot(file, &revision.root.dir, &error).await;
                owner.decide(Err(error)).await
            }
        }
    }

    /// Makes the directory of a checkpoint that has the bytes of `revision`.
    async fn build_from(
        &self,
        owner: &mut Attempt<'_>,
        file: &FileName,
        revision: &KeptCheckpoint,
    ) -> Result<Root, SheafError> {
        let KeptCheckpoint { size, root, .. } = revision;
        let arrays = owner.arrays(revision).await?;
        owner.lists = vec![sheaf_store::encode_list(&arrays)];
        let intent = SaveIntent { file, size: *size, arrays: &arrays, inherits: false };
        self.make_directory(owner, intent).await?;
        // A link that a purge takes is made again from the draft. The base may never have had that file.
        self.update(owner.id, |open| open.source.clone_from(&root.dir));
        let mut manifest = owner.manifest(root).await?;
        if owner.format() == Format::Flat {
            manifest = owner.flatten(root, manifest, *size, Format::Flat).await?;
        } else {
            owner.note_shrinkage(root).await;
            let (_, save) = self.begun(owner.id)?;
            let objects = objects_of(&manifest);
            let link =
                || self.folder.link_objects(&root.dir, &owner.target, objects.iter().copied());
            owner.retrying(|| unless_overtaken(Some(&save), link())).await?;
        }
        self.complete_directory(owner, &manifest).await
    }
}
