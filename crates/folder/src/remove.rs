//! The changes that commit nothing: removing a file, going back to one of its checkpoints, and
//! giving a flat file's name to its newest checkpoint again.
//!
//! Each directory goes at one stroke, and durably before the next. They go in the order in which a
//! crash leaves a state that the file has had or was meant to have.

use std::future::ready;
use std::io::ErrorKind;
use std::num::NonZero;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::OptionFuture;
use sheaf_core::folder::{
    DESCRIPTION, Description, Format, Found, SET_ASIDE, Ticket, keep_note, parse_keep_note,
    parse_outer_rot_note, parse_unpinned_note,
};
use sheaf_core::records::{File, Identity, KeptCheckpoint, changed_during_removal};
use sheaf_core::{AttemptId, Call, Checkpoint, FileName, RunId, SheafError, Status, timeouts};
use sheaf_net::{Backoff, Step};

use super::Folder;
use super::afresh::TRIES_AGAINST_TIDYING;
use super::change::{Change, prepared_tickets};
use super::checkpoints::numbers_in;
use super::flat::Commit;
use super::objects::for_all;
use super::passed_over::Fate;
use super::read_through::read_through;
use super::runs::Verdict;
use super::undertaking::Effect;

fn turn_lost() -> SheafError {
    Status::Unavailable.because("another job has changed the file meanwhile")
}

impl Folder {
    /// Removes all of `file`, or only the checkpoints `after` one that is whole. This may be repeated,
    /// since it removes nothing that was saved after the command had `seen` the file.
    pub async fn remove(
        &self,
        file: &FileName,
        after: Option<Checkpoint>,
        seen: &File,
    ) -> Result<(), SheafError> {
        self.take_away(file, after, seen, Fate::Deleted).await
    }

    /// As [`Self::remove`], which gives the checkpoints this `fate`.
    pub(super) async fn take_away(
        &self,
        file: &FileName,
        after: Option<Checkpoint>,
        seen: &File,
        fate: Fate,
    ) -> Result<(), SheafError> {
        let home = self.checkpoints(file)?.dir;
        // A change would make the directories that lead to a mistyped name.
        if *seen == File::default() && !self.exists(&home).await? {
            return Ok(());
        }
        // This is asked again in the turn. A command with nothing to do must not wait for that.
        let mut look = self.no_change(file)?;
        look.fate = fate;
        if !look.is_removal_due(after, seen).await? {
            return Ok(());
        }
        let blame_change = |error: SheafError| match error.status {
            // It was there when the command began, and an earlier try may have gone back to it.
            Status::Expired | Status::NotCommitted => changed_during_removal(file),
            _ => error,
        };
        // A command that can be refused at a glance makes nothing beside the checkpoints.
        let goal = OptionFuture::from(after.map(|number| look.open_whole(number))).await;
        let goal =
            look.unless_changed(after, seen, goal.transpose()).await.map_err(blame_change)?;
        let remove = async |mut change: Change| {
            change.fate = fate;
            match &goal {
                Some(goal) => change.go_back_to(goal, seen).await.map_err(blame_change),
                None => change.remove_all(seen).await,
            }
        };
        // All of it is repeated, since a flat file needs more room after the change has begun.
        let removed = self.with_room_to_remove(|| self.try_change_alone(file, &remove)).await;
        if after.is_none() && removed.is_ok() {
            self.files.remove_dir(&home).await.ok();
        }
        self.refill_reserve().await;
        look.unless_changed(after, seen, removed).await
    }

    /// Removes the very checkpoint of `file` that a command has `seen`, unless it is the newest. This may be
    /// repeated.
    pub async fn remove_one(&self, file: &FileName, seen: Identity) -> Result<(), SheafError> {
        self.change_with_reserve(file, async |change: Change| change.remove_one(seen).await).await
    }

    /// As [`Self::change_alone`], for `work` that must succeed in a full folder, and may be repeated for that.
    pub(super) async fn change_with_reserve<F: Future<Output = Result<(), SheafError>>>(
        &self,
        file: &FileName,
        work: impl Fn(Change) -> F,
    ) -> Result<(), SheafError> {
        let result = self.with_room_to_remove(|| self.try_change_alone(file, &work)).await;
        self.refill_reserve().await;
        result
    }

    /// As [`Self::catch_up`], in the background. A job that leaves [waits](Self::finish_expiries) for it.
    pub fn catch_up_soon(&self, file: &FileName, newest: &KeptCheckpoint) {
        let (folder, file, newest) = (self.clone(), file.clone(), newest.clone());
        self.promised_chores.update(|count| *count += 1);
        self.in_background(async move {
            folder.catch_up(&file, &newest).await;
            folder.promised_chores.update(|count| *count -= 1);
            Ok(())
        });
    }

    /// Makes the `newest` checkpoint of a flat `file` its ordinary file, if something has come between
    /// the two: a power cut, a `sheaf rm` that died, or the deletion of `.work`. Says whether it has
    /// taken the turn and seen to that, which may mean leaving a file that a person has just put there.
    pub async fn catch_up(&self, file: &FileName, newest: &KeptCheckpoint) -> bool {
        self.try_catch_up(file, newest.number, newest.attempt).await.unwrap_or_else(|why| {
            tracing::info!("{file} is left as it is until its next save: {why}");
            false
        })
    }

    /// As [`Self::catch_up`], for the save of `newest`, which is about to succeed.
    pub(super) async fn catch_up_for_success(
        &self,
        file: &FileName,
        newest: &KeptCheckpoint,
    ) -> bool {
        self.keep_catching_up(file, newest.number, newest.attempt).await
    }

    /// Passes on the `verdict` that somebody other than its coordinator has found for the save `id`. A
    /// staged image that was deleted looks as if it had been renamed, so a success needs a look at `file`.
    pub(super) async fn with_flat_file(
        &self,
        file: &FileName,
        id: AttemptId,
        verdict: Verdict,
    ) -> Verdict {
        if let Verdict::Decided(Ok(report)) = &verdict {
            self.keep_catching_up(file, report.checkpoint, id).await;
        }
        verdict
    }

    /// Repeats [`Self::try_catch_up`], since whoever has deleted the staged image may still be at it.
    async fn keep_catching_up(
        &self,
        file: &FileName,
        number: Checkpoint,
        attempt: AttemptId,
    ) -> bool {
        let deadline = self.host.now() + timeouts::FOLDER_LASTING_ERROR;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_RETRY_PAUSE);
        let mut tries = 0;
        loop {
            tries += 1;
            let may_try_again = tries < TRIES_AGAINST_TIDYING || self.host.now() < deadline;
            match Box::pin(self.try_catch_up(file, number, attempt)).await {
                Ok(was_behind) => return was_behind,
                Err(why) if why.status == Status::Unavailable && may_try_again => {
                    backoff.wait(&self.host).await;
                }
                Err(why) => {
                    tracing::warn!(
                        "{file} may be older than checkpoint {number} until its next save: {why}"
                    );
                    return false;
                }
            }
        }
    }

    /// Says whether `file` was behind the checkpoint that `attempt` has saved as `number`.
    async fn try_catch_up(
        &self,
        file: &FileName,
        number: Checkpoint,
        attempt: AttemptId,
    ) -> Result<bool, SheafError> {
        let look = self.no_change(file)?;
        // A name comes first, since a checkpoint in segments must not wait for a stuck description.
        if !self.exists(&look.image_of(number, attempt)).await? {
            return Ok(false);
        }
        let found = look.checkpoints.newest().await?.and_then(|it| it.description.ok());
        let is_due = |it: &&Description| {
            it.policy.format == Format::Flat && it.checkpoint.attempt == attempt
        };
        let Some(Description { checkpoint: newest, .. }) = found.as_ref().filter(is_due) else {
            return Ok(false);
        };
        if !look.is_out_of_date(newest).await? {
            return Ok(false);
        }
        // A restart has only listed the names, and the file may be better than an image that is cut short.
        look.checkpoints.check_files(newest).await?;
        self.change_alone(file, async |change: Change| change.publish_again(newest).await).await?;
        Ok(true)
    }

    /// Does `work` as a change to `file` that belongs to no job.
    pub(super) async fn change_alone<F: Future<Output = Result<(), SheafError>>>(
        &self,
        file: &FileName,
        work: impl FnOnce(Change) -> F,
    ) -> Result<(), SheafError> {
        let result = self.try_change_alone(file, work).await;
        // A catch-up that fails in every job would put the hint back after each job's sweep.
        self.checkpoints(file)?.drop_needless_hint().await.ok();
        self.refill_reserve().await;
        result
    }

    /// As [`Self::change_alone`], but it leaves what room it has taken from the reserve to another try.
    async fn try_change_alone<F: Future<Output = Result<(), SheafError>>>(
        &self,
        file: &FileName,
        work: impl FnOnce(Change) -> F,
    ) -> Result<(), SheafError> {
        let attempt = AttemptId { run: RunId(self.host.random()), call: Call(1) };
        // A run of its own keeps other jobs from taking the change for a dead one's.
        let begin = async || {
            self.start_run(attempt.run, true).await.ok();
            let change = self.begin_change(file, attempt).await?;
            change.pin_dir().await?;
            Ok(change)
        };
        let carry_out = async {
            let change = self.with_room(&begin).await?;
            let result = work(change.clone()).await;
            change.overtake().await?;
            change.clear_up().await?;
            result
        };
        // It may read all of a checkpoint, which can take hours.
        let show_life = async {
            loop {
                self.host.sleep(timeouts::FOLDER_LONE_RENEWAL).await;
                self.renew(attempt).await.ok();
            }
        };
        let result = tokio::select! {
            biased;
            result = carry_out => result,
            never = show_life => never,
        };
        self.forget_run(attempt.run).await.ok();
        result
    }
}

impl Change {
    /// See [`File::is_removal_due`].
    async fn is_removal_due(
        &self,
        after: Option<Checkpoint>,
        seen: &File,
    ) -> Result<bool, SheafError> {
        let now = self.checkpoints.record().await?;
        let is_due = match self.fate {
            Fate::Deleted => now.is_removal_due(&self.checkpoints.file, after, seen)?,
            Fate::SetAside => now.ends_as_seen(&self.checkpoints.file, after, seen)?,
        };
        if !is_due {
            // Whoever has removed what was seen may not have synced that yet.
            self.folder.sync_unless_removed(&self.checkpoints.dir).await?;
        }
        Ok(is_due)
    }

    /// Gives the `result` of a step in a removal. A checkpoint that expires while it is read seems damaged,
    /// so in that case this gives the change as the cause.
    async fn unless_changed<T>(
        &self,
        after: Option<Checkpoint>,
        seen: &File,
        result: Result<T, SheafError>,
    ) -> Result<T, SheafError> {
        if result.as_ref().is_err_and(|error| error.status == Status::Corrupt) {
            self.is_removal_due(after, seen).await?;
        }
        result
    }

    /// Fails if a job's save has the turn.
    async fn check_no_save_has_turn(&self) -> Result<(), SheafError> {
        let Some(holder) = self.folder.holder_in(self.work()).await? else { return Ok(()) };
        if self.may_be_save(holder).await? {
            return Err(changed_during_removal(&self.checkpoints.file));
        }
        Ok(())
    }

    /// Only a save is announced, and only in its own store.
    pub(super) async fn may_be_save(&self, other: Ticket) -> Result<bool, SheafError> {
        Ok(!other.is_of_same_store(&self.checkpoints.file)
            || self.folder.is_announced(other).await?)
    }

    async fn remove_all(&self, seen: &File) -> Result<(), SheafError> {
        self.check_removable(None).await?;
        // A command that has found no file only clears up, and must not abort the file's first save.
        let may_overtake = async || match *seen == File::default() {
            true => self.check_no_save_has_turn().await,
            false => Ok(()),
        };
        self.take_turn(&may_overtake).await?;
        if !self.is_removal_due(None, seen).await? {
            return Ok(());
        }
        if self.checkpoints.is_flat().await? && self.owns_target().await? {
            self.check_may_remove(self.target()).await?;
            self.check_may_remove(&self.arrays_path()).await?;
            // If this went last, a crash would leave a file that blocks saves and that `rm` disowns.
            self.unpublish().await?;
            self.folder.host.step(Step::Unpublished).await;
        }
        let names = self.folder.list(&self.checkpoints.dir).await?;
        // If these went last, a crash would leave them to a new file of the same name.
        let is_note = |name: &&String| {
            parse_keep_note(name).is_some()
                || parse_unpinned_note(name).or(parse_outer_rot_note(name)).is_some()
        };
        for note in names.iter().filter(|name| is_note(name) || super::holds::is_of_hold(name)) {
            self.remove(&format!("{}/{note}", self.checkpoints.dir), note).await?;
        }
        if names.iter().any(|name| name == SET_ASIDE) {
            self.remove(&self.checkpoints.set_aside_dir(), SET_ASIDE).await?;
        }
        // The oldest first, or a crash would make an older checkpoint the newest.
        self.remove_in_order(numbers_in(&names)).await?;
        // If another has ended the turn, what has gone may have expired under a save that inherits it.
        self.check_turn().await
    }

    /// The checkpoint of this `number`, which has all its files at full length.
    async fn open_whole(&self, number: Checkpoint) -> Result<KeptCheckpoint, SheafError> {
        let opened = self.checkpoints.open(Some(number)).await?;
        self.checkpoints.check_files(&opened).await?;
        Ok(opened)
    }

    async fn go_back_to(&self, kept: &KeptCheckpoint, seen: &File) -> Result<(), SheafError> {
        let number = kept.number;
        let description = self.description_of(number, kept.attempt).await?;
        self.check_removable(Some(number)).await?;
        let format = description.policy.format;
        let is_flat = seen.policy.map_or(format, |policy| policy.format) == Format::Flat;
        if self.fate == Fate::SetAside {
            self.prepare_to_set_aside().await?;
        }
        let mut keeps_target = false;
        if format == Format::Flat {
            if self.fate == Fate::SetAside {
                self.vet_image_above(number).await?;
            }
            if !self.owns_target().await? {
                return Err(self.target_in_the_way(number).await?);
            }
            match self.stage_checkpoint(kept).await {
                // The job has not needed those bytes. Its save will replace the file, which stays until then.
                Err(why) if why.status == Status::Corrupt && self.fate == Fate::SetAside => {
                    keeps_target = true;
                }
                staged => staged?,
            }
        } else if is_flat && matches!(self.own_target().await?, Some(Some(_))) {
            return Err(self.has_no_image(number));
        } else if self.fate == Fate::Deleted && !self.is_verified() {
            self.check_segments(kept).await?;
        }
        self.take_turn(|| ready(Ok(()))).await?;
        if !self.is_removal_due(Some(number), seen).await? {
            return Ok(());
        }
        // It may have been damaged while this waited, and then nothing whole might be left.
        self.description_of(number, kept.attempt).await?;
        self.check_staged_lists().await?;
        if let Some(policy) = seen.policy.filter(|it| it.keep > description.policy.keep) {
            self.note_keep(policy.keep).await?;
        }
        let later = seen.identities().filter(|(later, _)| *later > number).collect();
        self.undertake(Effect::GoBack { goal: number, later }).await?;
        let dated = self.target_stamp().await?.map(|file| file.modified);
        let publishes = format == Format::Flat && !keeps_target;
        if publishes && !self.publish(number, kept.attempt, Commit::Own).await? {
            return Err(self.foreign_target());
        }
        let mut newer = self.checkpoints.numbers().await?;
        newer.retain(|it| *it > number);
        // This comes first, since another try would find nothing left to remove, and mark nothing.
        if keeps_target {
            self.close_set_aside().await;
        } else if is_flat {
            let list = async |number| self.folder.images_in(&self.checkpoints.dir_of(number)).await;
            let images = for_all(newer.clone(), list).await?.concat();
            // Losing the turn stops a removal, but not a mark, and later saves' images must get none.
            let turn_taken = self.folder.stamp(&self.dir()).await?.ok_or_else(turn_lost)?.modified;
            self.note_going_back(kept, turn_taken, dated).await?;
            if self.fate == Fate::SetAside {
                self.close_passed_over(&images).await;
            }
            for_all(images, async |image: String| self.disown_image(&image).await).await?;
        }
        let removed = self.remove_in_order(newer.iter().rev().copied().collect()).await;
        // After any other error, another try may finish the removal.
        if removed.as_ref().is_err_and(|why| why.status == Status::Denied)
            && self.fate == Fate::Deleted
        {
            self.put_back(&newer).await?;
        }
        removed?;
        // If another has ended the turn, what was staged has been deleted and not renamed.
        self.check_turn().await
    }

    /// Brings back those of these `numbers`, which rise, that this change has removed. They lie in its turn, so none
    /// comes back once another has ended that. The oldest come first, so the file is always as it once was.
    async fn put_back(&self, numbers: &[Checkpoint]) -> Result<(), SheafError> {
        for &number in numbers {
            let removed = self.removed_as(&self.fate.label(number));
            self.folder.rename_once(&removed, &self.checkpoints.dir_of(number)).await?;
            self.folder.sync_dir(&self.checkpoints.dir).await?;
        }
        Ok(())
    }

    /// Makes the file remember `keep` durably, before the descriptions go that have raised it.
    pub(super) async fn note_keep(&self, keep: NonZero<u32>) -> Result<(), SheafError> {
        self.leave_note(&keep_note(keep)).await
    }

    /// Makes an empty file of this `name` beside the checkpoints, durably.
    pub(super) async fn leave_note(&self, name: &str) -> Result<(), SheafError> {
        let Self { folder, checkpoints, .. } = self;
        let path = format!("{}/{name}", checkpoints.dir);
        let write = async || match folder.files.write_new(&path, Vec::new()).await {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            written => written.map_err(folder.cannot("write", &path)),
        };
        folder.with_room_to_remove(&write).await?;
        folder.sync_dir(&checkpoints.dir).await
    }

    /// Why a flat file that is not Sheaf's own keeps it from going back to checkpoint `number`.
    async fn target_in_the_way(&self, number: Checkpoint) -> Result<SheafError, SheafError> {
        let Some((later, _)) = self.target_as_image_above(number).await? else {
            return Ok(self.foreign_target());
        };
        let shown = self.folder.files.show(self.target());
        Ok(Status::Conflict.because(format!(
            "{shown} was checkpoint {later}, and has been edited or damaged since. Nothing was removed, \
             since that may be the only copy of an edit. Move it away, and then go back again"
        )))
    }

    /// Why a flat file cannot go back to checkpoint `number`, which has been copied in.
    fn has_no_image(&self, number: Checkpoint) -> SheafError {
        let file = self.target();
        let shown = self.folder.files.show(file);
        Status::Invalid.because(format!(
            "checkpoint {number} of {file} is stored in segments, so {shown} cannot go back to it. \
             Nothing was removed. To go back all the same, and perhaps in segments from then on, \
             move {shown} away first"
        ))
    }

    /// Fails if this user may not remove all the checkpoints, or all `after` one. Otherwise a removal
    /// would stop halfway, with the ordinary file gone or replaced already.
    async fn check_removable(&self, after: Option<Checkpoint>) -> Result<(), SheafError> {
        let check = async |number| {
            let dir = self.checkpoints.dir_of(number);
            self.check_may_remove(&dir).await?;
            // Moving a directory to another parent takes the right to write it, as emptying it does.
            self.check_may_remove(&format!("{dir}/{DESCRIPTION}")).await
        };
        let mut numbers = self.checkpoints.numbers().await?;
        numbers.retain(|&number| Some(number) > after);
        for_all(numbers, check).await.map(drop)
    }

    /// Only a denial counts. A path that is missing or damaged can be removed.
    async fn check_may_remove(&self, path: &str) -> Result<(), SheafError> {
        let checked = self.folder.files.check_replace(path).await;
        match checked.map_err(self.folder.cannot("remove", path)) {
            Err(why) if why.status == Status::Denied => Err(Status::Denied.because(format!(
                "{}. Nothing was removed: check the owner and the mode of its directory",
                why.message
            ))),
            _ => Ok(()),
        }
    }

    async fn publish_again(&self, newest: &KeptCheckpoint) -> Result<(), SheafError> {
        let busy = || Status::Conflict.because("another job is changing the file");
        self.stage_checkpoint(newest).await?;
        // A save that has the turn is only put aside, so a job that reads fails none.
        self.take_turn(|| ready(Ok(()))).await?;
        let found = self.checkpoints.newest().await?.as_ref().map(Found::identity);
        if found != Some((newest.number, Some(newest.attempt))) {
            return Err(busy());
        }
        // While this waited, another file may have taken the name.
        if !self.is_out_of_date(newest).await? {
            return Ok(());
        }
        self.check_staged_lists().await?;
        let is_published = self.publish(newest.number, newest.attempt, Commit::Own).await?;
        // A staged image that somebody has deleted looks just like one that has been renamed.
        let is_lost = is_published && !self.has_placed_image.load(Relaxed);
        if is_lost && self.is_out_of_date(newest).await? {
            return Err(Status::Unavailable.because("its staged image has been deleted"));
        }
        Ok(())
    }

    async fn stage_checkpoint(&self, kept: &KeptCheckpoint) -> Result<(), SheafError> {
        self.check_replace().await?;
        // Other programs will read it without checksums.
        if !self.is_verified() {
            self.check_image(kept).await?;
        }
        self.stage_lists(&self.arrays_of(kept).await?).await?;
        let image = self.image_of(kept.number, kept.attempt);
        // The file may have been closed to others since that image had its name.
        let restricted = self.folder.files.restrict_like(&image, self.target()).await;
        restricted.map_err(self.folder.cannot("close", &image))?;
        self.folder.make_read_only(&image).await?;
        self.stage_image_or_copy(kept.number, &image).await
    }

    /// Reads all of `kept` against its checksums, since the newer checkpoints may be the only whole ones.
    async fn check_segments(&self, kept: &KeptCheckpoint) -> Result<(), SheafError> {
        let reader = self.folder.uncached_reader(&kept.root.dir);
        let read_all = async {
            reader.arrays(kept).await?;
            for segment in reader.manifest(&kept.root).await?.segments().values() {
                read_through(&*reader, segment).await?;
            }
            Ok(())
        };
        let Err(error) = read_all.await else { return Ok(()) };
        Err(self.checkpoints.explain((kept.number, Some(kept.attempt)), &error).await?)
    }

    async fn description_of(
        &self,
        number: Checkpoint,
        saved_by: AttemptId,
    ) -> Result<Description, SheafError> {
        let found =
            self.checkpoints.get(number).await?.map(|found| found.description).transpose()?;
        let file = &self.checkpoints.file;
        let gone =
            || Status::Expired.because(format!("checkpoint {number} of {file} has just gone"));
        found.filter(|it| it.checkpoint.attempt == saved_by).ok_or_else(gone)
    }

    /// The abort comes first when another ends a turn, so this notices that in time.
    pub(super) async fn check_turn(&self) -> Result<(), SheafError> {
        if self.folder.exists(&self.dir()).await? {
            return Ok(());
        }
        Err(turn_lost())
    }

    pub(super) async fn remove_durably(&self, number: Checkpoint) -> Result<(), SheafError> {
        self.remove_checkpoint(number).await?;
        self.folder.sync_dir(&self.checkpoints.dir).await?;
        let dir = self.checkpoints.dir_of(number);
        if self.folder.exists(&dir).await? {
            // After the end of the turn, a save may have used the number again.
            self.check_turn().await?;
            return Err(self.folder.undone(&dir));
        }
        Ok(())
    }

    async fn remove_in_order(&self, numbers: Vec<Checkpoint>) -> Result<(), SheafError> {
        let names = self.folder.list(self.work()).await?;
        for &number in &numbers {
            self.remove_durably(number).await?;
        }
        // The saves that have begun have lost their bases. A file's first save has none to lose, and
        // nothing shows yet whether its job is dead, so that is left to a sweep.
        if !numbers.is_empty() {
            self.end_rivals(prepared_tickets(&names).filter(|it| *it != self.ticket).collect())
                .await;
        }
        Ok(())
    }
}
