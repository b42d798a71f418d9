//! Giving what is [staged](super::flat) the place and the rights of the file that it replaces.
//!
//! Only its owner can change a file's rights. So if a colleague has made what is staged, and that has
//! other rights than the old file, a copy takes the name in its stead. If no copy can be made, the
//! staged file is used only if it lets nobody do more than the old one did. If the old file's rights
//! change just as it is replaced, the copy follows.
//!
//! The copy is made in the holder's directory in the turn, so it too can get the name only until the turn ends.

use std::fmt::Display;
use std::sync::Arc;

use futures::future::OptionFuture;
use sheaf_core::folder::Mark;
use sheaf_core::{ByteRange, Checkpoint, SheafError, Status};
use sheaf_fs::{LateRights, MissedRights, OpenFile, TakenRights};
use sheaf_store::Image;

use super::afresh::unless_absent;
use super::change::Change;
use super::ownership::{saver_of, unless_unreadable};
use super::read_array_list;

/// What a staged file is.
#[derive(Clone, Copy)]
pub enum Kind<'a> {
    /// The image of the checkpoint with this `number`, which has it at `path`.
    Image {
        number: Checkpoint,
        path: &'a str,
    },
    List,
}

impl Change {
    /// Gives what is staged as `name` the place and the rights of the file that it replaces. Gives false
    /// if that is somebody else's, or must stay because the image is damaged.
    pub(super) async fn replace_with(
        &self,
        name: &str,
        kind: Kind<'_>,
    ) -> Result<bool, SheafError> {
        let folder = &self.folder;
        let staged = format!("{}/{name}", self.dir_in_turn());
        if !self.is_as_staged(&staged, kind).await? {
            return self.put_in_place(&staged, kind, None).await;
        }
        let is_wider = match self.take_rights(&staged, kind).await? {
            TakenRights::Given(late) => {
                return self.put_in_place_or_copy(&staged, kind, late).await;
            }
            TakenRights::Refused { is_wider } => is_wider,
        };
        let copy = self.name_for_copy(&staged);
        let copied = self.copy_with_rights(&staged, &copy, kind).await;
        // Another process has published it meanwhile, or has ended the turn.
        if !folder.exists(&staged).await? {
            return Ok(true);
        }
        let shown = folder.files.show(&self.goal_of(kind));
        match copied {
            Ok(late) => {
                let is_replaced = self.put_in_place(&copy, kind, late).await?;
                if is_replaced {
                    let removed = unless_absent(folder.files.remove(&staged).await);
                    removed.map_err(folder.cannot("remove", &staged))?;
                }
                Ok(is_replaced)
            }
            Err(why) if !is_wider => {
                tracing::warn!("{shown} now lets in fewer people than it did: {}", why.message);
                self.put_in_place(&staged, kind, None).await
            }
            // An error would leave the turn taken, and so one damaged image would stop all saves.
            Err(why) if why.status == Status::Corrupt => {
                tracing::warn!("{shown} stays as it is until its next save: {}", why.message);
                Ok(false)
            }
            Err(why) => Err(why.status.because(format!(
                "a colleague's save would open {shown} to more people, so it has to be copied: {}",
                why.message
            ))),
        }
    }

    fn goal_of(&self, kind: Kind) -> String {
        match kind {
            Kind::Image { .. } => self.target().to_owned(),
            Kind::List => self.arrays_path(),
        }
    }

    /// Whether the path `staged` still stands for the image or for a list. Whoever may write the turn
    /// could put a private file there, in order to have it opened to him.
    async fn is_as_staged(&self, staged: &str, kind: Kind<'_>) -> Result<bool, SheafError> {
        let files = &self.folder.files;
        let Kind::Image { path, .. } = kind else {
            return Ok(self.list_at(staged).await?.is_some());
        };
        let is_link = files.is_same_file(staged, path).await.map_err(files.error("look at", path));
        if unless_unreadable(is_link)? {
            return Ok(true);
        }
        // It may be a copy. Nobody can mark a file that he may not write.
        let found = unless_unreadable(self.folder.stamp(staged).await)?.zip(saver_of(path));
        let Some((stamp, saver)) = found else { return Ok(false) };
        Ok(self.mark_on(staged).await?.is_image_of(stamp, saver))
    }

    /// The text at `path`, if that is a list of arrays.
    async fn list_at(&self, path: &str) -> Result<Option<Vec<u8>>, SheafError> {
        let text = unless_unreadable(self.folder.read(path).await)?;
        Ok(text.filter(|text| read_array_list(text).is_ok()))
    }

    async fn take_rights(&self, path: &str, kind: Kind<'_>) -> Result<TakenRights, SheafError> {
        let goal = self.goal_of(kind);
        // Another process may be publishing it too.
        let taken = unless_absent(self.folder.files.take_rights(path, &goal).await);
        Ok(taken.map_err(self.folder.cannot("replace", &goal))?.unwrap_or(TakenRights::Given(None)))
    }

    async fn put_in_place(
        &self,
        path: &str,
        kind: Kind<'_>,
        late_rights: Option<LateRights>,
    ) -> Result<bool, SheafError> {
        let (replaced, _) = self.replace_and_catch_up(path, kind, late_rights).await;
        replaced
    }

    /// As [`Self::put_in_place`], for what may be a colleague's.
    async fn put_in_place_or_copy(
        &self,
        staged: &str,
        kind: Kind<'_>,
        late_rights: Option<LateRights>,
    ) -> Result<bool, SheafError> {
        let (replaced, missed) = self.replace_and_catch_up(staged, kind, late_rights).await;
        let Some(give_missed) = missed.filter(|_| replaced == Ok(true)) else { return replaced };
        let goal = self.goal_of(kind);
        let copy = self.name_for_copy(staged);
        let replace_again = async {
            let late = self.copy_with_rights(&goal, &copy, kind).await?;
            give_missed(copy.clone()).await.map_err(self.folder.cannot("replace", &goal))?;
            self.put_in_place(&copy, kind, late).await
        };
        if let Err(why) = replace_again.await {
            self.warn_of_missed_rights(kind, &why);
        }
        replaced
    }

    async fn replace_and_catch_up(
        &self,
        path: &str,
        kind: Kind<'_>,
        late_rights: Option<LateRights>,
    ) -> (Result<bool, SheafError>, Option<MissedRights>) {
        let replaced = match kind {
            Kind::Image { .. } => self.put_image_in_place(path).await,
            Kind::List => self.folder.rename_once(path, &self.goal_of(kind)).await.map(|()| true),
        };
        // Even after an error, since the rename may have been made.
        let caught_up = OptionFuture::from(late_rights).await.unwrap_or(Ok(None));
        (
            replaced,
            caught_up.inspect_err(|why| self.warn_of_missed_rights(kind, why)).ok().flatten(),
        )
    }

    fn warn_of_missed_rights(&self, kind: Kind, why: &dyn Display) {
        let shown = self.folder.files.show(&self.goal_of(kind));
        tracing::warn!("{shown} may have missed a change of its rights: {why}");
    }

    pub(super) fn name_for_copy(&self, staged: &str) -> String {
        format!("{staged}-copy-{:016x}", self.folder.host.random())
    }

    /// Makes a `copy` of what is `staged`, and gives it the rights of the file that it is to replace.
    async fn copy_with_rights(
        &self,
        staged: &str,
        copy: &str,
        kind: Kind<'_>,
    ) -> Result<Option<LateRights>, SheafError> {
        let folder = &self.folder;
        match kind {
            Kind::Image { number, path } => self.copy_sealed(number, path, copy).await?,
            Kind::List => {
                let list = self.list_at(staged).await?.ok_or_else(|| self.has_changed(staged))?;
                let written = folder.files.write_like(copy, &self.arrays_path(), list).await;
                written.map_err(folder.cannot("write", copy))?;
            }
        }
        match self.take_rights(copy, kind).await? {
            TakenRights::Refused { is_wider: true } => {
                Err(Status::Denied.because("the file system refuses to change the copy's rights"))
            }
            TakenRights::Refused { is_wider: false } => Ok(None),
            TakenRights::Given(late) => Ok(late),
        }
    }

    /// Copies the `image` of checkpoint `number` through its checksums, and marks the `copy` as that image.
    pub(super) async fn copy_sealed(
        &self,
        number: Checkpoint,
        image: &str,
        copy: &str,
    ) -> Result<(), SheafError> {
        let Self { folder, checkpoints, .. } = self;
        let found = checkpoints.get(number).await?.ok_or_else(|| self.has_changed(image))?;
        let kept = found.description?.checkpoint;
        if self.image_of(number, kept.attempt) != image {
            return Err(self.has_changed(image));
        }
        tracing::info!(
            "copying {}, whose rights only its owner can change",
            folder.files.show(image)
        );
        let reader = folder.reader(&kept.root.dir);
        let source = &Image::new(reader.clone(), reader.manifest(&kept.root).await?);
        let all = ByteRange::new(0, kept.size);
        let fill = |file: Arc<dyn OpenFile>| async move {
            folder.copy_range(image, source, &*file, all).await
        };
        folder.fill_like(copy, self.target(), kept.size, fill).await?;
        let stamp = folder.stamp(copy).await?.ok_or_else(|| self.has_changed(copy))?;
        let home = folder.stamp(&checkpoints.dir).await?.unwrap_or_default();
        folder.outwait_time_grain(stamp).await;
        // It follows no other checkpoint, since going back could not find it in order to disown it.
        self.change_mark(copy, Mark::new(stamp, home, None, &[(number, Some(kept.attempt))]))
            .await?;
        folder.make_read_only(copy).await
    }

    /// Stages the `image` of checkpoint `number` again. Linux lets only its owner link a read-only
    /// file, so a colleague stages a copy.
    pub(super) async fn stage_image_or_copy(
        &self,
        number: Checkpoint,
        image: &str,
    ) -> Result<(), SheafError> {
        let folder = &self.folder;
        let staged = self.image_before_turn();
        match self.stage_image(image).await {
            Err(why) if why.status == Status::Invalid => {
                let copy = self.name_for_copy(&staged);
                self.copy_with_rights(image, &copy, Kind::Image { number, path: image }).await?;
                folder.rename_once(&copy, &staged).await?;
            }
            linked => linked?,
        }
        // The image may be closed, and a file that has been deleted has no rights to open it by.
        if self.target_stamp().await?.is_none()
            && let Some(newest) = self.checkpoints.images().await?.pop().filter(|it| it != image)
        {
            folder.files.take_rights(&staged, &newest).await.ok();
        }
        Ok(())
    }

    fn has_changed(&self, path: &str) -> SheafError {
        let shown = self.folder.files.show(path);
        Status::Unavailable.because(format!("{shown} has just been changed or removed"))
    }
}
