//! Letting checkpoints expire that a commit has left behind.
//!
//! A commit removes them in its turn. But its job may die first, or another may end that turn. The
//! next commit would make up for that, unless the folder has no room for it.

use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::folder::{
    Condition, DESCRIPTION, Description, DirMark, FolderOptions, Format, Found, Outline,
    flat_image, object_path,
};
use sheaf_core::records::Numbers;
use sheaf_core::timeouts::{FOLDER_LASTING_ERROR, FOLDER_SLOWEST_LOOK};
use sheaf_core::{AttemptId, Checkpoint, FileName, SheafError, Status};

use super::change::Change;
use super::deleting::Unpinned;
use super::objects::for_all;
use super::ownership::unless_unreadable;
use super::pins::without_pinned;
use super::stuck::Late;
use super::work::Work;
use super::{Checkpoints, Folder};

/// Another user's file, or a damaged one, would fail every search in the same way.
fn is_worth_repeating(error: &SheafError) -> bool {
    !matches!(error.status, Status::Denied | Status::Corrupt)
}

/// Why room is looked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shortage {
    /// A save may need it.
    Foreseen,
    /// A write has found none. Only then is anything freed that has been set aside.
    Met,
}

impl Folder {
    /// Does what the last commit of each file has left undone, for a job with these `options` that is short
    /// of room.
    pub async fn expire_overdue(&self, options: FolderOptions, shortage: Shortage) {
        let folder = self.clone();
        // In the background, since a change that is dropped halfway would keep its turn.
        self.in_background(async move {
            folder.is_expiry_unfinished.store(true, Relaxed);
            // One file's trouble must not keep the room of the others from being freed.
            let fails = async |work: Work| {
                let freed =
                    folder.sweep_work(&work).await.and(folder.end_decided_turn(&work).await);
                Ok(freed.is_err_and(|why| is_worth_repeating(&why)))
            };
            // This goes by no hint, since some may have been lost.
            let files = folder.file_names().await?.names;
            let all_work = Vec::from_iter(files.iter().map(Work::of));
            let mut has_failed = for_all(all_work, fails).await?.contains(&true);
            let free = async |file: FileName| {
                if let Err(why) = folder.checkpoints(&file)?.free_held().await {
                    tracing::info!("what is held of {file} cannot be freed: {why}");
                }
                if shortage == Shortage::Met
                    && let Err(why) = Box::pin(folder.no_change(&file)?.free_set_aside()).await
                {
                    tracing::info!("what was set aside of {file} stays: {why}");
                }
                Ok(())
            };
            for_all(files.clone(), free).await?;
            // The descriptions that are stuck are waited for side by side here, and not one by one below.
            let ask = async |file: FileName| {
                Ok(folder.checkpoints(&file)?.newest_in_time().await.is_ok())
            };
            for_all(files.clone(), ask).await?;
            // Many writes find the folder full at once, and each search may read a whole checkpoint.
            let begun_before = folder.overdue_searches_begun.load(Relaxed);
            let _alone = folder.overdue_search.lock().await;
            // One that began during the wait has seen all that this one would.
            if folder.overdue_searches_begun.load(Relaxed) != begun_before {
                folder.is_expiry_unfinished.fetch_or(has_failed, Relaxed);
                return Ok(());
            }
            folder.overdue_searches_begun.fetch_add(1, Relaxed);
            for file in files {
                if let Err(why) = folder.expire_overdue_of(&file, options).await {
                    tracing::info!("old checkpoints of {file} are left to its next save: {why}");
                    has_failed |= is_worth_repeating(&why);
                }
            }
            folder.is_expiry_unfinished.store(has_failed, Relaxed);
            Ok(())
        });
        self.finish_chores().await;
    }

    /// Whether the last [`Self::expire_overdue`] has left something that another may do.
    pub fn is_expiry_unfinished(&self) -> bool {
        self.is_expiry_unfinished.load(Relaxed)
    }

    /// What a holder has removed stays in its turn, and takes room until that ends.
    async fn end_decided_turn(&self, work: &Work) -> Result<(), SheafError> {
        let Some(holder) = self.holder_in(&work.dir).await? else { return Ok(()) };
        if self.is_prepared_in(&work.dir, holder).await? {
            return Ok(());
        }
        let why = Status::NoSpace.because("the folder was full, and another job ended this save");
        self.overtake_in(work, holder, why).await
    }

    /// Lets the checkpoints expire that one `file` has too many.
    pub async fn expire_overdue_of(
        &self,
        file: &FileName,
        options: FolderOptions,
    ) -> Result<(), SheafError> {
        self.expire_overdue_after(file, options, None).await
    }

    /// The same, for a save that may have `caught_up` its flat file, and so ended its own turn. What a
    /// person does to that file afterwards does not stop the expiry, as it would not have in that turn.
    pub(super) async fn expire_overdue_after(
        &self,
        file: &FileName,
        options: FolderOptions,
        caught_up: Option<AttemptId>,
    ) -> Result<(), SheafError> {
        let look = self.no_change(file)?;
        let mut read_back = None;
        if look.overdue(options, caught_up, &mut read_back).await?.is_empty() {
            return Ok(());
        }
        let expire = async |change: Change| {
            // No image is read again, in the turn.
            let compared = look.compared.lock().clone();
            *change.compared.lock() = compared;
            change.take_turn(|| change.check_holder_is_decided()).await?;
            let overdue = change.overdue(options, caught_up, &mut read_back).await?;
            // A power cut must not take the newest back, and leave the others removed.
            self.sync_dir(&change.checkpoints.dir).await?;
            change.checkpoints.sync_old_names().await?;
            change.expire(overdue).await
        };
        self.change_alone(file, expire).await
    }
}

impl Checkpoints {
    /// As [`Self::newest`], but a description that is stuck fails only the search in its own file.
    async fn newest_in_time(&self) -> Result<Option<Found>, SheafError> {
        let get = async |number| {
            let found = self.get_unless_stuck(number, FOLDER_SLOWEST_LOOK).await;
            let why = format!("the description of checkpoint {number} does not answer");
            found.map_err(|Late| Status::Unavailable.because(why))?
        };
        self.newest_by(&get).await
    }
}

impl Change {
    /// No save is aborted only to make room for another.
    async fn check_holder_is_decided(&self) -> Result<(), SheafError> {
        match self.folder.holder_in(self.work()).await? {
            Some(holder) if self.folder.is_prepared_in(self.work(), holder).await? => {
                Err(Status::Conflict.because("another job is changing the file"))
            }
            _ => Ok(()),
        }
    }

    /// The checkpoints that should have expired under the newest. `read_back` remembers the save whose
    /// checkpoint has been read to that end.
    async fn overdue(
        &self,
        options: FolderOptions,
        caught_up: Option<AttemptId>,
        read_back: &mut Option<AttemptId>,
    ) -> Result<Vec<Unpinned>, SheafError> {
        let Some(newest) = self.checkpoints.newest_in_time().await? else { return Ok(Vec::new()) };
        let mut newest = newest.description?;
        if newest.checkpoint.is_provisional() {
            newest.checkpoint.mark = self.folder.mark_of(&newest.checkpoint).await?.map(Box::new);
        }
        let own_keep = newest.policy.keep;
        let numbers = self.checkpoints.numbers().await?;
        // A search goes through all the folder's files in turn, and nearly all of them end here.
        if numbers.len() <= own_keep.get() as usize && newest.checkpoint.replaces == 0 {
            return Ok(Vec::new());
        }
        let survey = self.checkpoints.survey(options).await?;
        if survey.pinned != Numbers::default() {
            // The save that lacks room may be another file's, or a write through MPI-IO, and then names no pin.
            let file = &self.checkpoints.file;
            tracing::warn!(
                "the folder is full, and pinned checkpoints of {file} take room: see `sheaf ls {file}`"
            );
        }
        let remembered = newest.policy.after(survey.policy);
        newest.policy = options.policy_for(&self.checkpoints.file, Some(remembered));
        let numbers = without_pinned(numbers, &survey.pinned);
        newest.pinned_before = survey.pinned;
        if newest.policy.format == Format::Flat {
            let keep = newest.policy.keep.get() as usize;
            unless_unreadable(self.clear_kept_of_doubt(&numbers, keep).await)?;
        }
        // This job may be saving another file, so its setting cannot stand in for a lost description's.
        let options = FolderOptions { keep: None, ..options };
        let mut pushed_out =
            self.pushed_out(&newest, numbers, options, FOLDER_SLOWEST_LOOK).await?;
        let overdue = &mut pushed_out.checkpoints;
        // The others were copied in, and a save that may yet fail must not take them.
        overdue.retain(|old| newest.follows(old.number()));
        let numbers = Vec::from_iter(overdue.iter().map(Unpinned::number));
        if let Some(put_back) = self.last_put_back(&numbers, &newest).await? {
            overdue.retain(|old| old.number() > put_back);
        }
        if overdue.is_empty() || !self.is_in_order(&newest, caught_up).await? {
            return Ok(Vec::new());
        }
        // One that was copied here has pushed nothing out, and pushes nothing out now.
        if !self.checkpoints.is_at_home(&newest).await? {
            return Ok(Vec::new());
        }
        // If its save kept one, it may have left the others because it could not read it back.
        let keep = own_keep.min(newest.policy.keep);
        self.confirm(pushed_out, keep, read_back, FOLDER_SLOWEST_LOOK).await
    }

    /// If the checkpoint just `committed` has fewer of its ancestors beside it than are kept, this
    /// marks its directory with the lowest of the file's `numbers`. The others may have been moved
    /// away, and once they are back they leave no gap by which to tell them from overdue ones.
    pub(super) async fn note_missing_ancestors(
        &self,
        committed: &Description,
        numbers: &[Checkpoint],
    ) {
        let Some(&lowest) = numbers.first() else { return };
        let has_too_few = numbers.len() <= committed.policy.keep.get() as usize;
        if has_too_few && committed.earlier.iter().any(|series| series.first < lowest.0) {
            let dir = self.checkpoints.dir_of(committed.checkpoint.number);
            let mark = DirMark { lowest, outline: Outline::of(committed) };
            self.folder.files.set_dir_mark(&dir, mark.encode()).await.ok();
        }
    }

    /// The highest of the `overdue` that had expired, and that somebody has put back.
    async fn last_put_back(
        &self,
        overdue: &[Checkpoint],
        newest: &Description,
    ) -> Result<Option<Checkpoint>, SheafError> {
        let Some(&lowest) = overdue.iter().min() else { return Ok(None) };
        let stamp = async |number| {
            let stamp = self.folder.stamp(&self.checkpoints.dir_of(number)).await?;
            Ok::<_, SheafError>(stamp.unwrap_or_default())
        };
        let of_newest = stamp(newest.checkpoint.number).await?;
        let lowest_at_commit = self.checkpoints.mark_of(newest.checkpoint.number).await?.lowest;
        let mut numbers = self.checkpoints.numbers().await?;
        numbers.retain(|number| *number >= lowest);
        for pair in numbers.windows(2).rev().filter(|pair| overdue.contains(&pair[0])) {
            let (number, next) = (pair[0], pair[1]);
            // Checkpoints expire oldest first, so a commit that is cut short leaves no gap.
            let next = self.checkpoints.get(next).await?.and_then(|it| it.description.ok());
            // Without that description, nothing shows that there is none.
            let is_below_gap = next.is_none_or(|next| {
                let base = next.earlier.last().map_or(0, |series| series.last);
                // A close that replaces an earlier one leaves a gap of its own.
                base > number.0 && next.checkpoint.replaces == 0
            });
            if is_below_gap || number < lowest_at_commit {
                return Ok(Some(number));
            }
            // A move changes a checkpoint's directory alone, and `chmod -R` its files too.
            let own = stamp(number).await?;
            let description = format!("{}/{DESCRIPTION}", self.checkpoints.dir_of(number));
            let inside = self.folder.stamp(&description).await?.unwrap_or_default();
            let is_moved = own.changed > of_newest.modified && inside.changed <= of_newest.modified;
            if own.born > of_newest.born || is_moved {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Whether the `newest` checkpoint is as its commit has left it: whole, and published if it is flat.
    /// The save that has just `caught_up` its flat file has seen to the latter.
    async fn is_in_order(
        &self,
        newest: &Description,
        caught_up: Option<AttemptId>,
    ) -> Result<bool, SheafError> {
        let kept = &newest.checkpoint;
        let rotten = self.checkpoints.rotten().await?;
        let condition = self.condition_given(newest, &rotten, FOLDER_LASTING_ERROR).await?;
        if !matches!(condition, Condition::Whole(_)) {
            return Ok(false);
        }
        if newest.policy.format != Format::Flat {
            return Ok(true);
        }
        let image = object_path(&kept.root.dir, flat_image(kept.attempt));
        let is_published = self.folder.files.is_same_file(self.checkpoints.file.as_str(), &image);
        Ok(is_published.await.unwrap_or(false) || caught_up == Some(kept.attempt))
    }
}
