//! Making a flat checkpoint the ordinary file that has its name.
//!
//! Before a change takes its turn, it *stages* a link to the image in its directory in the turn.
//! After the commit, whoever settles the change gives the file's own name to that image. That can
//! happen only while it is staged, and so before the turn ends. So an older checkpoint never replaces a newer.
//!
//! The name is its user's too. So it is changed [in one place](super::displace), and only straight
//! after a look has found that the file there is Sheaf's own.
//!
//! Two files cannot be replaced at one stroke. So if the list of arrays changes, it is first replaced
//! by one that is true of both files. A crash may leave that one, but never one that is wrong.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::arrays::Contents;
use sheaf_core::folder::ARRAYS_SUFFIX;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, Checkpoint, SheafError, Status};
use sheaf_fs::{FileKind, parent_dir};
use sheaf_net::{InjectedBug, Step};

use super::afresh::unless_absent;
use super::change::Change;
use super::flat_rights::Kind;
use super::{Save, arrays, is_incomplete_array_list, unedited_array_list};

/// The staged names, in the order in which they are renamed.
const ARRAYS_BETWEEN: &str = "arrays-between";
const IMAGE: &str = "image";
const ARRAYS_AFTER: &str = "arrays-after";
/// A copy of the list that may stand beside the image. It is never renamed.
const ARRAYS_BESIDE: &str = "arrays-beside";

/// How the caller knows that a staged image is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Commit {
    /// It has staged the image itself.
    Own,
    /// It has found another's change, which anything may have befallen since that was staged.
    Found,
}

/// Puts the `names` in a holder's directory in the order in which to delete them. The holder may still
/// be renaming them, and must never find one staged after it has missed an earlier one.
pub fn sort_for_deletion(names: &mut [String]) {
    names.sort_by_key(|name| match name.as_str() {
        ARRAYS_AFTER => 0,
        ARRAYS_BETWEEN => 2,
        _ => 1,
    });
}

/// What the staged lists of arrays were worked out from.
pub struct Staged {
    arrays: Contents,
    /// The list that was beside the file then.
    shown: Option<Vec<u8>>,
}

impl Save {
    /// Finds what would stop the rename to the file's name, which may not fail after the commit.
    pub async fn check_target(&self) -> Result<(), SheafError> {
        if self.change.target().rsplit('/').next() == Some(sheaf_net::os::CLUSTER_FILE) {
            return Err(Status::Invalid.because(format!(
                "{} cannot be a flat file, since its directory would pass for a cluster's folder",
                self.change.target()
            )));
        }
        self.change.check_replace().await?;
        if self.may_replace_target().await? {
            return Ok(());
        }
        // A rival's save would explain the file.
        self.check_base().await?;
        Err(self.change.foreign_target())
    }

    /// Publishes the checkpoint that it has `committed` anew, unless its image has got the name. A staged image
    /// that somebody has deleted looks just like one that has been renamed.
    pub(super) async fn ensure_published(&self, committed: &KeptCheckpoint) {
        let Change { folder, checkpoints, .. } = &self.change;
        let image = self.change.image_of(committed.number, committed.attempt);
        // Its user may have moved it away already.
        let has_placed = self.change.has_placed_image.load(Relaxed);
        if has_placed || self.change.is_linked_to(&image).await == Ok(true) {
            return;
        }
        let mut renamed = committed.clone();
        renamed.root.dir = checkpoints.dir_of(committed.number);
        let caught_up = folder.catch_up_for_success(&checkpoints.file, &renamed).await;
        let caught_up = caught_up.then_some(committed.attempt);
        // That has ended the turn in which the old checkpoints were to expire.
        if let Err(why) =
            folder.expire_overdue_after(&checkpoints.file, self.options, caught_up).await
        {
            tracing::info!("old checkpoints are left to the next save: {why}");
        }
    }
}

impl Change {
    pub(super) fn target(&self) -> &str {
        self.checkpoints.file.as_str()
    }

    pub(super) fn arrays_path(&self) -> String {
        format!("{}{ARRAYS_SUFFIX}", self.target())
    }

    pub(super) async fn check_replace(&self) -> Result<(), SheafError> {
        let (folder, parent) = (&self.folder, parent_dir(self.target()));
        folder.refresh(parent).await?;
        for path in [self.target(), &self.arrays_path()] {
            // A directory that is missing is made by the file's first save.
            let checked = unless_absent(folder.files.check_replace(path).await);
            checked.map_err(folder.cannot("replace", path))?;
        }
        Ok(())
    }

    pub(super) async fn arrays_of(&self, kept: &KeptCheckpoint) -> Result<Contents, SheafError> {
        self.folder.reader(&kept.root.dir).arrays(kept).await
    }

    /// The list of arrays that is beside the file now.
    async fn shown_list(&self) -> Result<Option<Vec<u8>>, SheafError> {
        match self.folder.read(&self.arrays_path()).await {
            // It is something else, such as a symbolic link, and is replaced like any other.
            Err(error) if error.status == Status::Corrupt => Ok(Some(Vec::new())),
            // Another user's restart has made it, with his umask.
            Err(error) if error.status == Status::Denied => Ok(Some(Vec::new())),
            shown => Ok(shown?.map(unedited_array_list)),
        }
    }

    /// Stages the lists that lead to these `arrays`. That must come before their image is staged.
    pub(super) async fn stage_lists(&self, arrays: &Contents) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, self.dir_before_turn());
        let shown = self.shown_list().await?;
        // Another try must stage the same lists, since those of the first may be there.
        let Staged { shown, .. } =
            self.staged.get_or_init(|| Staged { arrays: arrays.clone(), shown });
        let lists = arrays::replacements(shown.as_deref(), arrays);
        lists.check_length()?;
        let beside = lists.between.clone().or_else(|| shown.clone());
        let stage = async {
            for (name, list) in [(ARRAYS_BETWEEN, &lists.between), (ARRAYS_AFTER, &lists.after)] {
                let Some(list) = list else { continue };
                self.stage_list(name, list).await?;
            }
            // Otherwise a power cut could keep the staged image, and lose the list that must go first.
            if lists.between.is_some() {
                folder.files.sync_dir(&dir).await?;
            }
            // If this is lost, the list is only removed without need.
            let Some(list) = beside else { return Ok(()) };
            self.stage_list(ARRAYS_BESIDE, &list).await
        };
        stage.await.map_err(folder.cannot("write to", &dir))
    }

    async fn stage_list(&self, name: &str, list: &[u8]) -> std::io::Result<()> {
        let (files, model) = (&self.folder.files, self.arrays_path());
        let path = format!("{}/{name}", self.dir_before_turn());
        match files.write_like(&path, &model, list.to_vec()).await {
            // An earlier try has made it, and may not have written or synced it.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                let private = format!("{path}-{:016x}", self.folder.host.random());
                files.write_like(&private, &model, list.to_vec()).await?;
                files.rename(&private, &path).await
            }
            written => written,
        }
    }

    /// Stages the sealed file at `image`. This may be repeated: a link that lands late can only make
    /// the same image be published again, in the same turn.
    pub(super) async fn stage_image(&self, image: &str) -> Result<(), SheafError> {
        let (folder, staged) = (&self.folder, self.image_before_turn());
        match folder.files.link(image, &staged).await {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            linked => linked.map_err(folder.cannot("write", &staged)),
        }
    }

    /// Where the image is staged, until the change has the turn.
    pub(super) fn image_before_turn(&self) -> String {
        format!("{}/{IMAGE}", self.dir_before_turn())
    }

    /// Where the image is staged, once the change has the turn.
    pub(super) fn staged_image(&self) -> String {
        format!("{}/{IMAGE}", self.dir_in_turn())
    }

    /// Another change may have replaced the list of arrays before this one got its turn, and then the
    /// staged lists could pair a file with the list of another. No list is true of every file, so the
    /// list is taken away until the new file is there.
    pub(super) async fn check_staged_lists(&self) -> Result<(), SheafError> {
        let Some(Staged { arrays, shown }) = self.staged.get() else { return Ok(()) };
        if self.shown_list().await? == *shown {
            return Ok(());
        }
        let (folder, dir) = (&self.folder, self.dir_in_turn());
        // This comes first, since it takes its rights from the list that is about to go.
        if let Some(list) = arrays::replacements(None, arrays).after {
            let private = format!("{dir}/{:016x}", folder.host.random());
            let written = folder.files.write_like(&private, &self.arrays_path(), list).await;
            written.map_err(folder.cannot("write to", &dir))?;
            folder.rename_once(&private, &format!("{dir}/{ARRAYS_AFTER}")).await?;
        }
        self.remove(&self.arrays_path(), "arrays").await?;
        folder.sync_unless_removed(parent_dir(self.target())).await?;
        self.remove(&format!("{dir}/{ARRAYS_BETWEEN}"), ARRAYS_BETWEEN).await
    }

    /// Whether the flat file or its list is behind the `newest` checkpoint, so that a job that only reads
    /// may replace it. Any other file may be the last copy of something.
    pub(super) async fn is_out_of_date(&self, newest: &KeptCheckpoint) -> Result<bool, SheafError> {
        let Some(stamp) = self.target_stamp().await? else { return Ok(true) };
        if self.is_linked_to(&self.image_of(newest.number, newest.attempt)).await? {
            // A job that only reads must not replace a list merely because it is private.
            let listed = self.folder.read(&self.arrays_path()).await;
            if listed.is_err_and(|error| error.status == Status::Denied) {
                return Ok(false);
            }
            let shown = self.shown_list().await?;
            let arrays = self.arrays_of(newest).await?;
            return Ok(arrays::replacements(shown.as_deref(), &arrays).after.is_some());
        }
        if self.is_behind(stamp, newest).await? {
            return Ok(true);
        }
        // In a copy of the folder the file is no link, and its save may have died before its list.
        if self.shown_list().await?.is_some_and(|list| is_incomplete_array_list(&list))
            && self.has_bytes_of_any(stamp, std::slice::from_ref(newest)).await?
        {
            return Ok(true);
        }
        self.warn_if_successor(stamp, newest).await?;
        Ok(false)
    }

    /// A name of checkpoint `number` that is not `staged` may have been purged and not renamed.
    /// This keeps those that are left from pairing a file with the list of another. A restart does the rest.
    async fn allow_for_purge(
        &self,
        number: Checkpoint,
        staged: &mut Vec<String>,
    ) -> Result<(), SheafError> {
        let is_staged = |name: &str| staged.iter().any(|it| it == name);
        if is_staged(IMAGE) && !is_staged(ARRAYS_BETWEEN) {
            let is_wrong = self.is_list_wrong_for(number).await?;
            // If the image has gone meanwhile, the list may be that of a later change.
            if is_wrong && self.folder.exists(&self.staged_image()).await? {
                self.remove(&self.arrays_path(), "arrays").await?;
                self.folder.sync_unless_removed(parent_dir(self.target())).await?;
            }
        }
        let is_list_next = is_staged(ARRAYS_AFTER) && !is_staged(IMAGE);
        if is_list_next && !self.has_published(number).await? {
            staged.retain(|name| name != ARRAYS_AFTER);
        }
        Ok(())
    }

    /// Whether nothing shows that the list beside the file now is true of checkpoint `number`.
    async fn is_list_wrong_for(&self, number: Checkpoint) -> Result<bool, SheafError> {
        let Some(shown) = self.shown_list().await? else { return Ok(false) };
        let found = self.checkpoints.get(number).await?;
        if let Some(description) = found.and_then(|found| found.description.ok()) {
            match self.arrays_of(&description.checkpoint).await {
                // A purge may have taken the checkpoint's own list too.
                Err(error) if error.status == Status::Corrupt => {}
                arrays => return Ok(!arrays::is_true_of(&shown, &arrays?)),
            }
        }
        match self.folder.read(&format!("{}/{ARRAYS_BESIDE}", self.dir_in_turn())).await {
            Err(error) if error.status == Status::Corrupt => Ok(true),
            beside => Ok(beside? != Some(shown)),
        }
    }

    /// Renames whatever is still staged of checkpoint `number`, which `attempt` has saved, and makes
    /// that durable. Gives false if it has left a file of somebody else's in the image's place.
    pub(super) async fn publish(
        &self,
        number: Checkpoint,
        attempt: AttemptId,
        commit: Commit,
    ) -> Result<bool, SheafError> {
        let folder = &self.folder;
        folder.host.step(Step::Publishing).await;
        let staged = folder.list(&self.dir_in_turn()).await?;
        let has_image = staged.iter().any(|name| name == IMAGE);
        let image = self.image_of(number, attempt);
        let is_published = self.rename_staged(staged, number, &image, commit).await?;
        folder.host.step(Step::Published).await;
        if !folder.host.has_bug(InjectedBug::UnsyncedRename) {
            // Even if nothing was staged any more, since whoever renamed it may not have synced yet.
            folder.sync_unless_removed(parent_dir(self.target())).await?;
        }
        if commit == Commit::Own && is_published && self.is_staged_again().await? {
            return Err(folder.undone(self.target()));
        }
        self.withdraw_claim(&image, has_image && is_published).await?;
        // A damaged older image must not hold up the outcome. The save tries again after that.
        let left = Box::pin(self.close_former_images(number)).await;
        self.may_have_open_images.store(!left.is_ok_and(|left| left.is_empty()), Relaxed);
        Ok(is_published)
    }

    /// Whether the image has its staged name, and not the file's.
    async fn is_staged_again(&self) -> Result<bool, SheafError> {
        let Some(staged) = self.folder.stamp(&self.staged_image()).await? else { return Ok(false) };
        Ok(self.folder.stamp(self.target()).await?.is_none_or(|file| !file.is_same_file(staged)))
    }

    async fn rename_staged(
        &self,
        mut staged: Vec<String>,
        number: Checkpoint,
        image: &str,
        commit: Commit,
    ) -> Result<bool, SheafError> {
        if staged.is_empty() {
            return Ok(true);
        }
        if commit == Commit::Found && !self.may_finish().await? {
            // If this user may not replace the file either, the turn is left to one who may.
            self.check_replace().await?;
            // The right may have come back between those two looks, and the holder's with it.
            if !self.may_finish().await? {
                return Ok(false);
            }
        }
        // A list beside a file of the user's is left alone too.
        if staged.iter().any(|name| name == IMAGE) && !self.owns_target().await? {
            return Ok(false);
        }
        if commit == Commit::Found {
            // It keeps its staged name for a moment after it has the file's, and may be its user's by now.
            if staged.iter().any(|name| name == IMAGE) && self.is_edited(number).await? {
                return Ok(false);
            }
        }
        if commit == Commit::Found || !staged.iter().any(|name| name == IMAGE) {
            self.allow_for_purge(number, &mut staged).await?;
        }
        let is_staged = |name: &str| staged.iter().any(|it| it == name);
        let has_lists = is_staged(ARRAYS_AFTER);
        for name in [ARRAYS_BETWEEN, IMAGE, ARRAYS_AFTER].into_iter().filter(|it| is_staged(it)) {
            // A power cut may undo one rename and keep a later one, which would pair a file with the
            // list of another.
            if has_lists && name != ARRAYS_BETWEEN {
                self.folder.sync_dir(parent_dir(self.target())).await?;
            }
            let kind = if name == IMAGE { Kind::Image { number, path: image } } else { Kind::List };
            if !self.replace_with(name, kind).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the image of checkpoint `number` has been edited.
    async fn is_edited(&self, number: Checkpoint) -> Result<bool, SheafError> {
        let found = self.checkpoints.get(number).await?;
        let Some(description) = found.and_then(|found| found.description.ok()) else {
            return Ok(false);
        };
        match self.check_unedited(&description.checkpoint).await {
            Err(error) if error.status == Status::Corrupt => Ok(true),
            // It has been removed meanwhile. So its turn has ended, and nothing of it is staged any more.
            Err(error) if error.status == Status::Expired => Ok(false),
            checked => checked.map(|()| false),
        }
    }

    /// Takes the ordinary file away, and the list of its arrays.
    pub(super) async fn unpublish(&self) -> Result<(), SheafError> {
        let (folder, list, parent) = (&self.folder, self.arrays_path(), parent_dir(self.target()));
        folder.refresh(parent).await?;
        // A directory in the place of a file is somebody else's.
        let kind = unless_absent(folder.files.kind(&list).await);
        if !matches!(kind, Ok(None | Some(FileKind::Directory))) {
            self.remove(&list, "arrays").await?;
        }
        self.take_image_away().await?;
        folder.sync_dir(parent).await
    }
}
