//! Building a checkpoint in a directory of its own, and committing it by renaming that directory.
//!
//! 1. [`Folder::begin_save`] makes the directory, and the writers fill it.
//! 2. [`Save::gather`] links what is inherited into it, so that it stands alone.
//!    [`Save::check_inherited`] reads and syncs that.
//! 3. [`Save::describe`] adds the description, and makes all of it durable.
//! 4. [`Save::rename`] takes the file's turn, checks the base, and gives the directory its number.
//! 5. [`Save::finish`] makes that durable, records the outcome, and lets old checkpoints [expire](super::expiry).
//!
//! Each step may be repeated after an error. Until the fourth nothing can be seen of the save, and
//! after it anybody can finish it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::{OptionFuture, join, try_join, try_join4};
use parking_lot::Mutex;
use sheaf_core::folder::{
    DESCRIPTION, Description, DirMark, FolderOptions, Format, Found, Outline, Ticket, turn_dir,
};
use sheaf_core::{AttemptId, Checkpoint, Epoch, FileName, ObjectId, Outcome, SheafError, Status};
use sheaf_format::folder::to_file;
use sheaf_fs::Readers;
use sheaf_net::{InjectedBug, Step};
use sheaf_store::GivenUp;

use super::Folder;
use super::change::{Change, prepared_tickets};
use super::expiry::Due;
use super::flat::Commit;
use super::image::Sealing;
use super::inherited::Inherited;
use super::objects::{dirs_of, for_all};
use super::runs::{Proposal, Verdict};

/// A checkpoint that this process is building.
pub struct Save {
    pub(super) change: Change,
    /// The [identity](Found::identity) of the checkpoint that must still be the newest.
    pub(super) base: Option<(Checkpoint, Option<AttemptId>)>,
    /// What its job has asked for.
    pub(super) options: FolderOptions,
    pub(super) progress: Mutex<Progress>,
    pub(super) inherited: Mutex<Inherited>,
}

/// What one step leaves for a later one.
#[derive(Default)]
pub(super) struct Progress {
    pub is_announced: bool,
    pub sealing: Sealing,
    /// Whether it should have been read back, and some of it has not answered. Nothing expires then.
    pub is_unread: bool,
    /// Whether a try at its commit has found a file gone from its directory.
    pub has_lost_file: bool,
    /// Those who read in its directory, from before a flat image is made until it is sealed.
    pub readers: Option<Box<dyn Readers>>,
    /// Those of the private file that a flat image is to replace, from just before that image was made.
    pub rights: Option<Vec<u8>>,
    /// The record of success, written ahead so that nothing is synced for it after the commit.
    success: Option<Proposal<Verdict>>,
    /// The other saves of the file that had begun before this one committed.
    rivals: Vec<Ticket>,
}

fn base_lost(file: &FileName) -> SheafError {
    let why = format!("another job committed to {file}, or removed it, during this save");
    Status::Conflict.because(why)
}

/// Sites purge files, and people make mistakes. Before the commit, no checkpoint is damaged by that.
pub(super) fn vanished(error: SheafError) -> SheafError {
    Status::Unavailable.because(error.message)
}

fn ended_by_another() -> SheafError {
    Status::Conflict.because("another job has ended this save")
}

impl Folder {
    /// Begins a save of `file` over `base`, which the caller has found to be the newest. It must
    /// have done that first, since any save that has a directory is taken to have its base.
    pub async fn begin_save(
        &self,
        attempt: AttemptId,
        file: &FileName,
        base: Option<&Found>,
        options: FolderOptions,
    ) -> Result<Save, SheafError> {
        let mut change = self.begin_change(file, attempt).await?;
        *change.vetted.lock() = options.adopts;
        if let Some(Found { description: Ok(base), .. }) = base {
            change.replaced_by_base = base.checkpoint.first_number()..base.checkpoint.number;
        }
        Ok(Save::of(change, base.map(Found::identity), options))
    }

    /// Fails if a save of the flat `file` could not replace what is at its path. Writes nothing.
    pub async fn check_flat_target(
        &self,
        file: &FileName,
        options: FolderOptions,
    ) -> Result<(), SheafError> {
        let change = self.no_change(file)?;
        let newest =
            async || change.checkpoints.newest().await.map(|it| it.as_ref().map(Found::identity));
        let base = newest().await?;
        let save = Save::of(change.clone(), base, options);
        match save.check_target().await {
            // A commit in between explains the file, and the caller has no base to lose yet.
            Err(_) if newest().await? != base => Ok(()),
            // That commit has been removed again since.
            Err(why) if why == base_lost(file) => Ok(()),
            checked => checked,
        }
    }

    /// Finishes the commit of the `newest` checkpoint of `file`, if its job has not. A flat file is
    /// otherwise still the checkpoint before.
    pub async fn finish_commit(
        &self,
        file: &FileName,
        newest: AttemptId,
    ) -> Result<(), SheafError> {
        let holders = self.list(&turn_dir(file)).await?;
        let mut holders = holders.iter().filter_map(|name| Ticket::parse(name));
        match holders.find(|ticket| ticket.attempt == newest) {
            Some(ticket) => self.change(file, ticket)?.overtake_unless_settled().await,
            None => Ok(()),
        }
    }
}

impl Save {
    pub(super) fn of(
        change: Change,
        base: Option<(Checkpoint, Option<AttemptId>)>,
        options: FolderOptions,
    ) -> Self {
        Self { change, base, options, progress: Mutex::default(), inherited: Mutex::default() }
    }

    /// The directory in which its objects are written.
    pub fn dir(&self) -> String {
        self.change.dir()
    }

    /// Tells ranks that lose their coordinator where the save is. [`Self::rename`] does this
    /// if it has not been done beside the writing.
    pub async fn announce(&self) -> Result<(), SheafError> {
        let Change { folder, checkpoints, ticket, .. } = &self.change;
        if !self.progress.lock().is_announced {
            folder.announce(&checkpoints.file, *ticket).await?;
            self.progress.lock().is_announced = true;
        }
        Ok(())
    }

    /// Leaves the directory with exactly these `objects`. Those that it lacks are linked from the
    /// directory `source`. It fails if one that is inherited is shorter than its length here.
    pub async fn gather(
        &self,
        lengths: &BTreeMap<ObjectId, u64>,
        source: &str,
    ) -> Result<(), SheafError> {
        let (folder, dir) = (&self.change.folder, self.dir());
        let objects = &lengths.keys().copied().collect();
        let present = folder.objects_in(&dir, objects).await?;
        let own = |object: &ObjectId| object.attempt == self.change.ticket.attempt;
        let (lost, inherited): (BTreeSet<_>, BTreeSet<_>) =
            objects.difference(&present).copied().partition(own);
        if !lost.is_empty() {
            folder.check_objects(&dir, &lost).await.map_err(vanished)?;
        }
        let link = folder.link_objects(source, &dir, inherited.into_iter());
        let remove = folder.remove_objects(&dir, present.difference(objects).copied());
        try_join(link, remove).await?;
        // Otherwise the new checkpoint would be damaged from the start, and a whole one would expire.
        let is_unchecked = |object: &ObjectId| !own(object) && !self.has_checked(*object);
        let inherited = Vec::from_iter(lengths.iter().filter(|(object, _)| is_unchecked(object)));
        let checked = folder.check_lengths(&dir, inherited).await;
        if checked.is_err() {
            // If only this save's link has gone since the listing, the next try makes it again.
            folder.check_objects(&dir, objects).await.map_err(vanished)?;
        }
        checked
    }

    /// Removes what was written under the `revoked` epochs, to make room.
    pub async fn remove_revoked(&self, revoked: &BTreeSet<Epoch>) -> Result<(), SheafError> {
        let given_up = GivenUp::grants(self.change.ticket.attempt, revoked.clone());
        self.change.folder.remove_given_up(&self.dir(), &given_up).await
    }

    /// Writes the `description`, and makes every name in the directory durable.
    pub async fn describe(&self, description: &Description) -> Result<(), SheafError> {
        let Change { folder, ticket, .. } = &self.change;
        let success = Verdict::Decided(Ok(*description.checkpoint.report.clone()));
        if let Err(why) = self.clear_staying_of_doubt(description).await {
            tracing::info!("a checkpoint may not count as one of those that are kept: {why}");
        }
        let write = self.write_description(description);
        let mark = self.mark_image(description);
        let propose = folder.propose_result(*ticket, success);
        let outline = self.mark_dir(description).map(Ok);
        let ((), success, (), ()) = try_join4(write, propose, mark, outline).await?;
        self.sync_way().await?;
        self.progress.lock().success = success;
        // The renewals may all miss a break between two outages, which would then pass for one long one.
        folder.note_renewal(ticket.attempt.run);
        if !folder.host.has_bug(InjectedBug::UnsyncedNames) {
            // A save that can still fail must not take the room that `sheaf rm` will need.
            let sync = async |dir: String| folder.sync_without_reserve(&dir).await;
            for_all(dirs_of(&self.dir(), &description.objects.keys().copied().collect()), sync)
                .await?;
        }
        Ok(())
    }

    /// Without this mark, another job's save may have to wait for the description.
    async fn mark_dir(&self, description: &Description) {
        let mark = DirMark { outline: Outline::of(description), ..DirMark::default() };
        if mark.outline.is_some() {
            self.change.folder.files.set_dir_mark(&self.dir(), mark.encode()).await.ok();
        }
    }

    /// The folder may just have been made, or the base copied in, and a power cut could then take the
    /// directories that hold the new checkpoint. A base of the same run has seen to that.
    async fn sync_way(&self) -> Result<(), SheafError> {
        let Change { folder, checkpoints, ticket, .. } = &self.change;
        let saved_by = self.base.and_then(|(_, saved_by)| saved_by);
        if saved_by.is_some_and(|saved_by| saved_by.run == ticket.attempt.run) {
            return Ok(());
        }
        let synced = folder.files.sync_way_to(&checkpoints.dir).await;
        synced.map_err(folder.cannot("sync the directories above", &checkpoints.dir))
    }

    async fn write_description(&self, description: &Description) -> Result<(), SheafError> {
        let folder = &self.change.folder;
        let path = format!("{}/{DESCRIPTION}", self.dir());
        let bytes = to_file(description);
        let write = async |is_first: bool| {
            // On CephFS, the first other client to open a file that has been renamed waits up to 5 s.
            if is_first && folder.files.write_new(&path, bytes.clone()).await.is_ok() {
                return Ok(None);
            }
            // A sync that has failed cannot be tried again, so a new file replaces whatever is there.
            let private =
                format!("{}/{:016x}", self.change.dir_before_turn(), folder.host.random());
            folder.files.write_new(&private, bytes.clone()).await.map(|()| Some(private))
        };
        let written = folder.first_to_end(|earlier| write(earlier == 0)).await;
        let Some(private) = written.map_err(folder.cannot("write", &path))? else { return Ok(()) };
        folder.files.rename(&private, &path).await.map_err(folder.cannot("write", &path))
    }

    /// Commits, unless the base is no longer the newest checkpoint. After an error the save may yet
    /// commit, until [`Folder::decide`] has settled it.
    pub async fn rename(&self, description: &Description) -> Result<(), SheafError> {
        let mut misses_file = false;
        let Err(error) = self.try_rename(description, &mut misses_file).await else {
            return Ok(());
        };
        if self.change.folder.exists(&self.dir()).await? {
            // Only now is it certain that the file has not just been put aside with its directory.
            self.progress.lock().has_lost_file |= misses_file;
            return Err(error);
        }
        // Either a reply was lost, or another process has aborted the save and recorded why.
        self.change.committed().await?.map(drop).ok_or_else(ended_by_another)
    }

    async fn try_rename(
        &self,
        description: &Description,
        misses_file: &mut bool,
    ) -> Result<(), SheafError> {
        let Change { folder, checkpoints, .. } = &self.change;
        self.announce().await?;
        self.change.take_turn(|| self.check_base()).await?;
        let names = folder.list(self.change.work());
        let (checked, kept) =
            join(try_join(self.check_base(), names), self.check_kept(description)).await;
        // A rival that has taken the base has taken the files too.
        let ((), names) = checked?;
        *misses_file = kept.as_ref().is_err_and(|error| error.status == Status::Corrupt);
        kept.map_err(vanished)?;
        let rivals = prepared_tickets(&names).filter(|ticket| *ticket != self.change.ticket);
        self.progress.lock().rivals = rivals.collect();
        if description.policy.format == Format::Flat {
            try_join(self.check_target(), self.change.check_staged_lists()).await?;
        }
        if self.base.is_none() {
            // They have been there since the save began, but nobody has synced their names.
            let made = folder.files.make_dirs(&checkpoints.dir).await;
            made.map_err(folder.cannot("make", &checkpoints.dir))?;
        }
        let success = self.progress.lock().success.clone();
        if let Some(success) = success {
            self.change.claim_next(&success).await?;
        }
        let target = checkpoints.dir_of(description.checkpoint.number);
        folder.note_may_commit(self.change.ticket.attempt);
        folder.files.rename(&self.dir(), &target).await.map_err(folder.cannot("make", &target))
    }

    /// Fails if a file that the `description` names has gone since it was [gathered](Self::gather).
    pub(super) async fn check_kept(&self, description: &Description) -> Result<(), SheafError> {
        let objects = description.objects.keys().copied().collect();
        self.change.folder.check_objects(&self.dir(), &objects).await
    }

    /// Fails if the save can no longer commit, because its base is not the newest checkpoint.
    pub async fn check_base(&self) -> Result<(), SheafError> {
        let checkpoints = &self.change.checkpoints;
        let newest = match self.base {
            Some((_, Some(_))) => checkpoints.newest_or_outline().await?,
            // An outline would make a base that has lost its description look like another checkpoint.
            _ => checkpoints.newest_as_base().await?,
        };
        let is_newest = match (newest, self.base) {
            (Some(newest), Some(base)) => newest.may_be(base),
            (newest, base) => newest.is_none() && base.is_none(),
        };
        if is_newest {
            return Ok(());
        }
        Err(base_lost(&checkpoints.file))
    }

    /// Why another process has aborted the save, if one has. It must not have been renamed.
    pub async fn why_aborted(&self) -> Result<Option<SheafError>, SheafError> {
        let Change { folder, ticket, .. } = &self.change;
        if folder.exists(&self.dir()).await? {
            return Ok(None);
        }
        // Whoever has aborted it may have died before it recorded why.
        let recorded = folder.result_of(*ticket).await?;
        let recorded = recorded.filter(|it| !matches!(it, Verdict::Resumed(_)));
        let recorded = recorded.and_then(|it| it.into_outcome().err());
        Ok(Some(recorded.unwrap_or_else(ended_by_another)))
    }

    /// Gives the outcome of a save whose [`Self::rename`] has succeeded.
    pub async fn finish(&self, description: &Description) -> Outcome {
        let Change { folder, ticket, .. } = &self.change;
        folder.host.step(Step::Renamed).await;
        let (format, number) = (description.policy.format, description.checkpoint.number);
        let complete = async || match self.change.complete(format, number, Commit::Own).await {
            Err(undone) if folder.exists(&self.dir()).await? => Ok(Err(undone)),
            completed => completed.map(Ok),
        };
        self.change.checkpoints.remember(description);
        let is_unread = self.progress.lock().is_unread;
        let plan = async {
            match is_unread {
                true => Due::Now(Ok(Vec::new())),
                false => self.change.plan_expiry(description, self.options).await,
            }
        };
        let (completed, expiry) = join(folder.persist(&complete), plan).await;
        if let Err(undone) = completed {
            return self.give_up(undone).await;
        }
        if format == Format::Flat {
            Box::pin(self.ensure_published(&description.checkpoint)).await;
        }
        // Only now is the new checkpoint durable, and a flat file no longer one of the old.
        let late_expiry = match expiry {
            Due::Now(expired) => self.change.expire_or_leave(expired).map(|()| None).await,
            Due::AfterOutcome(numbers) => Some((description.clone(), numbers)),
        };
        let success = Verdict::Decided(Ok(*description.checkpoint.report.clone()));
        let proposal = self.progress.lock().success.take();
        let verdict = match proposal {
            Some(proposal) => folder.record_proposed(*ticket, &proposal).await.ok(),
            None => None,
        };
        let verdict = match verdict {
            Some(verdict) => verdict,
            None => folder.persist(|| folder.record_result(*ticket, success.clone())).await,
        };
        let rivals = std::mem::take(&mut self.progress.lock().rivals);
        let change = self.change.clone();
        let late_expiry = late_expiry.map(|(description, numbers)| {
            change.clone().expire_late(description, numbers, self.options)
        });
        folder.in_background(async move {
            OptionFuture::from(late_expiry).await;
            if format == Format::Flat && change.may_have_open_images.load(Relaxed) {
                Box::pin(change.close_or_copy_former_images(number)).await;
            }
            change.end_turn().await?;
            change.end_rivals(rivals).await;
            change.clear_up().await?;
            change.folder.remove_old_slots(change.ticket.attempt).await
        });
        verdict.into_outcome()
    }

    /// Gives the outcome of a save whose rename the file system has `undone`.
    async fn give_up(&self, undone: SheafError) -> Outcome {
        let folder = &self.change.folder;
        let failure = Verdict::Decided(Err(undone));
        let verdict = folder.persist(|| self.change.fail(failure.clone())).await;
        let change = self.change.clone();
        folder.in_background(async move { change.clear_up().await });
        verdict.into_outcome()
    }

    /// Frees the space of a save that has not been [finished](Self::finish), in the background.
    pub fn abandon(&self, why: SheafError) {
        let change = self.change.clone();
        self.change.folder.in_background(async move {
            change.fail(Verdict::Decided(Err(why))).await?;
            change.clear_up().await?;
            change.folder.refill_reserve().await;
            Ok(())
        });
    }
}

impl Change {
    /// One that is settled may still be letting old checkpoints expire, and needs its turn for that.
    async fn overtake_unless_settled(&self) -> Result<(), SheafError> {
        if self.is_settled().await? { Ok(()) } else { self.overtake().await }
    }

    /// Aborts the saves that had their bases before this change, and so can no longer commit. The
    /// usual one is that of the job which crashed before this one began.
    pub(super) async fn end_rivals(&self, rivals: Vec<Ticket>) {
        for ticket in rivals {
            if let Ok(rival) = self.folder.change(&self.checkpoints.file, ticket) {
                rival.overtake().await.ok();
            }
        }
    }
}
