//! Finding the checkpoint that an attempt works from: in the store, or else in `SHEAF_FROM`.

use futures::future::try_join;
use sheaf_core::folder::{Format, Found};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, Checkpoint, FileName, SheafError, Status, timeouts};
use sheaf_folder::{Checkpoints, Needs, Survey, warn_of_unnoted_rot};
use sheaf_fs::within_from;

use super::{InFolder, OpenSave, retrying};
use crate::Context;
use crate::attempt::Attempt;
use crate::backend::Backend;

impl InFolder {
    /// Renews the run's lease if it has been idle. A save that began under an old date could be
    /// taken for a dead job's.
    pub(super) async fn show_life(&self, attempt: &Attempt<'_>) -> Result<(), SheafError> {
        let context = attempt.context;
        let renewed_at = self.state.lock().renewed_at.get(&attempt.id.run).copied();
        if renewed_at.is_some_and(|at| context.host.now() > at + timeouts::FOLDER_IDLE_RENEWAL) {
            attempt.retrying(|| self.try_renew(context, attempt.id)).await?;
        }
        Ok(())
    }

    /// A job's load reads all that it will ever need of its checkpoint at once.
    fn needs_of(&self, attempt: &Attempt<'_>) -> Needs {
        match self.state.lock().onlookers.contains(&attempt.id.run) {
            true => Needs::AllFiles,
            false => Needs::WhatItReads,
        }
    }

    pub(super) async fn open_load(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
        number: Option<Checkpoint>,
    ) -> Result<KeptCheckpoint, SheafError> {
        let own = self.folder.checkpoints(file)?;
        let mut opened = attempt.retrying(|| own.open_for(number, self.needs_of(attempt))).await;
        if opened.as_ref().is_err_and(|error| error.status == Status::NotCommitted) {
            if attempt.retrying(|| own.newest()).await?.is_none() {
                return self.open_elsewhere(attempt, file, number).await;
            }
            // The file's first checkpoint may have been committed between those two looks.
            opened = attempt.retrying(|| own.open_for(number, self.needs_of(attempt))).await;
        }
        let kept = opened?;
        if number.is_none() {
            attempt.retrying(|| self.folder.refuse_stale(file, &kept)).await?;
        }
        if self.why_unrecorded(attempt.id.run).is_none() {
            // The read does not depend on this. Other programs' view of a flat file does.
            self.folder.finish_commit(file, kept.attempt).await.ok();
            self.folder.catch_up_soon(file, &kept);
        }
        Ok(kept)
    }

    async fn open_elsewhere(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
        number: Option<Checkpoint>,
    ) -> Result<KeptCheckpoint, SheafError> {
        let elsewhere = self.folder.checkpoints_to_start_from(file).await?;
        let kept = attempt.retrying(|| elsewhere.open_for(number, self.needs_of(attempt))).await?;
        if number.is_none() {
            attempt.retrying(|| self.folder.refuse_stale(file, &kept)).await?;
        }
        if !attempt.only_finds {
            self.state.lock().reading_elsewhere = Some((file.clone(), (kept.number, kept.attempt)));
        }
        Ok(kept)
    }

    /// The checkpoints of `file` among which a restart would choose, and their record.
    pub(super) async fn find_file(
        &self,
        context: &Context,
        file: &FileName,
    ) -> Result<(Checkpoints, File), SheafError> {
        retrying(context, || self.folder.check()).await?;
        let own = self.folder.checkpoints(file)?;
        let record = retrying(context, || own.record()).await?;
        if record != File::default() {
            return Ok((own, record));
        }
        let elsewhere = self.folder.checkpoints_to_start_from(file).await?;
        let record = retrying(context, || elsewhere.record()).await?;
        Ok((elsewhere, record))
    }

    /// Gives the `error` of a change to `file`. If that says it has no checkpoint, those in `SHEAF_FROM` are why.
    pub(super) async fn unless_elsewhere(
        &self,
        context: &Context,
        file: &FileName,
        error: SheafError,
    ) -> SheafError {
        if error.status != Status::NotCommitted {
            return error;
        }
        match self.find_file(context, file).await {
            Ok((found, record)) if found.is_elsewhere() && record != File::default() => {
                Status::Invalid.because(format!(
                    "the checkpoints of {file} are in SHEAF_FROM, which is only read. To change them, \
                     name that folder with SHEAF_STORE"
                ))
            }
            Ok(_) => error,
            Err(why) => why,
        }
    }

    /// Ends a call, which may have been a read in `SHEAF_FROM`.
    pub(super) fn end_read_elsewhere(&self, has_succeeded: bool) {
        let mut state = self.state.lock();
        let read = state.reading_elsewhere.take().filter(|_| has_succeeded);
        state.read_elsewhere.extend(read);
    }

    /// Gives the run the directory that it could not make when it joined. Without one, a save would
    /// take its run for lost.
    pub(super) async fn record_run(&self, attempt: &Attempt<'_>) -> Result<(), SheafError> {
        let run = attempt.id.run;
        match self.why_unrecorded(run) {
            // There may be room by now.
            Some(why) if why.status == Status::NoSpace => {
                self.start_run(attempt.context, "", run, true).await
            }
            Some(why) => Err(why),
            None => Ok(()),
        }
    }

    /// Gives the checkpoint that a save of this `number` may inherit from. A draft has no number yet.
    pub(super) async fn open_save(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        number: Option<Checkpoint>,
    ) -> Result<Option<KeptCheckpoint>, SheafError> {
        let (context, id) = (attempt.context, attempt.id);
        let own = self.folder.checkpoints(file)?;
        self.record_run(attempt).await?;
        let options = context.cluster.folder.unwrap_or_default();
        let newest = async || match attempt.may_inherit {
            true => own.newest_as_base().await,
            false => own.newest_to_follow().await,
        };
        let look = || try_join(newest(), own.survey(options));
        let (base, Survey { policy: others, pinned }) = attempt.retrying(look).await?;
        base.iter().try_for_each(Found::refuse_later_format)?;
        let (followed, remembered) = match &base {
            // The other look may have come before its commit.
            Some(newest) => (base.clone(), newest.policy().map(|it| it.after(others)).or(others)),
            None => (self.parent_elsewhere(attempt, file).await?, None),
        };
        let newest = followed.as_ref().map(|followed| followed.number);
        let parent = followed.and_then(|it| it.description.ok()).map(|it| it.checkpoint);
        let damaged_parent = newest.filter(|_| parent.is_none());
        if let Some((number, newest)) =
            number.zip(newest).filter(|(number, newest)| number <= newest)
        {
            return Err(Purpose::not_above_the_newest(file, number, newest));
        }
        let options = if attempt.by_path { options.for_named_path() } else { options };
        let policy = options.policy_for(file, remembered);
        if let (Format::Flat, Some(parent), Some(_)) = (policy.format, &parent, &base) {
            // What is staged for this save depends on the list of arrays that the base has left.
            attempt.retrying(|| self.folder.finish_commit(file, parent.attempt)).await?;
        }
        attempt.file_policy = Some(policy);
        let source = parent.as_ref().map(|parent| parent.root.dir.clone()).unwrap_or_default();
        let open = OpenSave { base, damaged_parent, source, pinned, ..OpenSave::default() };
        self.state.lock().saves.insert(id, open);
        Ok(parent)
    }

    /// The checkpoint in `SHEAF_FROM` that the first save of `file` follows, if there is one. Damage
    /// to it matters only to a save that inherits.
    pub(super) async fn parent_elsewhere(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
    ) -> Result<Option<Found>, SheafError> {
        let read = self.state.lock().read_elsewhere.get(file).copied();
        self.read_or_newest_elsewhere(attempt, file, read).await
    }

    /// The checkpoint in `SHEAF_FROM` that the job has `read`, or else the newest.
    pub(super) async fn read_or_newest_elsewhere(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
        read: Option<(Checkpoint, AttemptId)>,
    ) -> Result<Option<Found>, SheafError> {
        let elsewhere = self.folder.checkpoints_to_start_from(file).await?;
        let Some((number, saved_by)) = read else {
            let newest = async || match attempt.may_inherit {
                true => elsewhere.newest().await,
                false => elsewhere.newest_or_outline().await,
            };
            let newest = attempt.retrying(&newest).await?;
            if newest.is_none() {
                attempt.retrying(|| self.folder.check_may_be_new(file)).await?;
            }
            return Ok(newest);
        };
        let get = async || match attempt.may_inherit {
            true => elsewhere.get(number).await,
            false => elsewhere.get_or_outline(number).await,
        };
        match attempt.retrying(&get).await? {
            Some(found) if found.may_be((number, Some(saved_by))) => Ok(Some(found)),
            _ => Err(Status::Expired.because(format!(
                "checkpoint {number} of {file}, which this job has read in SHEAF_FROM, has gone from there"
            ))),
        }
    }

    /// What to report of an `error` that `holder` has met in reading `held`.
    pub(super) async fn explain_in_folder(
        &self,
        context: &Context,
        holder: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> SheafError {
        // Waiting for an explanation would only make the refusal late.
        if error.status == Status::Unavailable && self.folder.keeps_failing(holder.run) {
            return error;
        }
        let explain = async {
            let checkpoints = match within_from(&held.root.dir) {
                Some(_) => self.folder.checkpoints_to_start_from(file).await?,
                None => self.folder.checkpoints(file)?,
            };
            let identity = (held.number, Some(held.attempt));
            let unreadable = checkpoints.find_unreadable(held, &error).await;
            let error = unreadable.clone().unwrap_or(error);
            let explained = retrying(context, || checkpoints.explain(identity, &error)).await?;
            let may_write =
                self.why_unrecorded(holder.run).is_none() && within_from(&held.root.dir).is_none();
            if (explained.status == Status::Corrupt || unreadable.is_some())
                && may_write
                && let Err(why) = checkpoints.note_rot(held.number, &error).await
            {
                warn_of_unnoted_rot(file, &why);
            }
            // A save whose base has gone has a conflict. This look comes last, since the base may
            // have gone only just now.
            if let Ok((_, save)) = self.begun(holder) {
                retrying(context, || save.check_base()).await?;
            }
            Ok(explained)
        };
        explain.await.unwrap_or_else(|other| other)
    }
}
