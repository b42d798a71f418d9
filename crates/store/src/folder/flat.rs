//! Making a flat checkpoint the ordinary file that has its name.
//!
//! Before a change takes its turn, it *stages* a link to the image in its directory in the turn.
//! After the commit, whoever settles the change renames that link to the file's own name. That can
//! happen only once, and only before the turn ends. So an older checkpoint never replaces a newer.
//!
//! Two files cannot be replaced at one stroke. So if the list of arrays changes, it is first replaced
//! by one that is true of both files. A crash may leave that one, but never one that is wrong.

use sheaf_core::arrays::Contents;
use sheaf_core::folder::{ARRAYS_SUFFIX, Format, flat_image, object_path};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{Checkpoint, SheafError, Status};
use sheaf_net::{FileKind, InjectedBug, Step, parent_dir};

use super::afresh::unless_absent;
use super::change::Change;
use super::{Save, arrays};

/// The staged names, in the order in which they are renamed.
const ARRAYS_BETWEEN: &str = "arrays-between";
const IMAGE: &str = "image";
const ARRAYS_AFTER: &str = "arrays-after";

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
    /// Creates the image, as one hole of `size` bytes, and stages it with the list of its `arrays`.
    /// After an error the save must be begun anew, or a staged name could be made twice.
    pub async fn create_image(&self, size: u64, arrays: &Contents) -> Result<(), SheafError> {
        let folder = &self.change.folder;
        let create = async {
            self.check_target().await?;
            let image = self.image();
            let write = async {
                let file = folder.files.create_like(&image, self.change.target()).await?;
                file.set_length(size).await?;
                file.sync().await
            };
            write.await.map_err(folder.cannot("create", &image))?;
            self.change.stage(&image, arrays).await
        };
        match create.await {
            Ok(()) => Ok(()),
            Err(error) => Err(self.change.discard(error).await),
        }
    }

    /// The path of the image.
    pub(super) fn image(&self) -> String {
        object_path(&self.dir(), flat_image(self.change.ticket.attempt))
    }

    /// The boundaries on which to divide the image among writers. They only affect speed.
    pub async fn image_stripe(&self) -> u64 {
        /// Some file systems report far more, which would leave a file to too few writers.
        const MOST_STRIPES: u64 = 16;
        let folder = &self.change.folder;
        let stripe = folder.files.stripe(&self.image()).await.unwrap_or(1);
        stripe.clamp(folder.stripe, MOST_STRIPES * folder.stripe)
    }

    /// Finds what would stop the rename to the file's name, which may not fail after the commit.
    pub async fn check_target(&self) -> Result<(), SheafError> {
        self.change.check_replace().await?;
        if self.options.adopts || self.may_replace_target().await? {
            return Ok(());
        }
        // A rival's save would explain the file.
        self.check_base().await?;
        Err(self.change.foreign_target())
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
            // A directory that is missing is made with the file's first checkpoint.
            let checked = unless_absent(folder.files.check_replace(path).await);
            checked.map_err(folder.cannot("replace", path))?;
        }
        Ok(())
    }

    /// The list of arrays that is beside the file now.
    async fn shown_list(&self) -> Result<Option<Vec<u8>>, SheafError> {
        match self.folder.read(&self.arrays_path()).await {
            // It is something else, such as a symbolic link, and is replaced like any other.
            Err(error) if error.status == Status::Corrupt => Ok(Some(Vec::new())),
            shown => shown,
        }
    }

    /// Stages the file at `image`, which has these `arrays`.
    pub(super) async fn stage(&self, image: &str, arrays: &Contents) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, self.dir_before_turn());
        let shown = self.shown_list().await?;
        let lists = arrays::replacements(shown.as_deref(), arrays);
        self.staged.get_or_init(|| Staged { arrays: arrays.clone(), shown });
        let stage = async {
            for (name, list) in [(ARRAYS_BETWEEN, &lists.between), (ARRAYS_AFTER, &lists.after)] {
                let Some(list) = list else { continue };
                folder.files.write_new(&format!("{dir}/{name}"), list.clone()).await?;
            }
            // Otherwise a power cut could keep the staged image, and lose the list that must go first.
            if lists.between.is_some() {
                folder.files.sync_dir(&dir).await?;
            }
            folder.files.link(image, &format!("{dir}/{IMAGE}")).await
        };
        stage.await.map_err(folder.cannot("write to", &dir))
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
        self.remove(&self.arrays_path(), "arrays").await?;
        folder.sync_unless_removed(parent_dir(self.target())).await?;
        self.remove(&format!("{dir}/{ARRAYS_BETWEEN}"), ARRAYS_BETWEEN).await?;
        let Some(list) = arrays::replacements(None, arrays).after else { return Ok(()) };
        let private = format!("{dir}/{:016x}", folder.host.random());
        folder.files.write_new(&private, list).await.map_err(folder.cannot("write to", &dir))?;
        folder.rename_once(&private, &format!("{dir}/{ARRAYS_AFTER}")).await
    }

    /// Whether the flat file or its list is behind the `newest` checkpoint, so that a job that only reads
    /// may replace it. Any other file may be the last copy of something.
    pub(super) async fn is_out_of_date(&self, newest: &KeptCheckpoint) -> Result<bool, SheafError> {
        let Some(stamp) = self.target_stamp().await? else { return Ok(true) };
        let image = object_path(&newest.root.dir, flat_image(newest.attempt));
        if self.is_linked_to(&image).await? {
            let shown = self.shown_list().await?;
            return Ok(arrays::replacements(shown.as_deref(), &newest.arrays).after.is_some());
        }
        // No bytes are compared, or every restart in a copy of a folder would read them twice more.
        let images = self.checkpoints.images().await?;
        if images.last() == Some(&image) && self.leads_up_to(&images, stamp).await? {
            return Ok(true);
        }
        self.warn_if_successor(stamp, newest).await?;
        Ok(false)
    }

    /// If a dead job committed `number`, a name that is not `staged` may have been purged and not renamed.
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
            let image = format!("{}/{IMAGE}", self.dir_in_turn());
            if is_wrong && self.folder.exists(&image).await? {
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

    /// Whether the description of checkpoint `number` contradicts the list that is beside the file now.
    async fn is_list_wrong_for(&self, number: Checkpoint) -> Result<bool, SheafError> {
        let Some(shown) = self.shown_list().await? else { return Ok(false) };
        let found = self.checkpoints.get(number).await?;
        let description = found.and_then(|found| found.description.ok());
        Ok(description.is_some_and(|it| !arrays::is_true_of(&shown, &it.checkpoint.arrays)))
    }

    /// Renames whatever is still staged, and makes that durable. `found` is the change's commit, if
    /// the caller has found that and not made it.
    pub(super) async fn publish(
        &self,
        format: Format,
        found: Option<Checkpoint>,
    ) -> Result<(), SheafError> {
        if format != Format::Flat {
            return Ok(());
        }
        let (folder, dir, parent) = (&self.folder, self.dir_in_turn(), parent_dir(self.target()));
        folder.host.step(Step::Publishing).await;
        let mut staged = folder.list(&dir).await?;
        if let Some(number) = found {
            self.allow_for_purge(number, &mut staged).await?;
        }
        let is_staged = |name: &str| staged.iter().any(|it| it == name);
        let has_lists = is_staged(ARRAYS_AFTER);
        let arrays = self.arrays_path();
        for (name, path) in
            [(ARRAYS_BETWEEN, &*arrays), (IMAGE, self.target()), (ARRAYS_AFTER, &arrays)]
        {
            if !is_staged(name) {
                continue;
            }
            // A power cut may undo one rename and keep a later one, which would pair a file with the
            // list of another.
            if has_lists && name != ARRAYS_BETWEEN {
                folder.sync_dir(parent).await?;
            }
            folder.rename_once(&format!("{dir}/{name}"), path).await?;
        }
        folder.host.step(Step::Published).await;
        if folder.host.has_bug(InjectedBug::UnsyncedRename) {
            return Ok(());
        }
        // Even if nothing was staged any more, since whoever renamed it may not have synced yet.
        folder.sync_unless_removed(parent).await
    }

    /// Takes the ordinary file away, and the list of its arrays.
    pub(super) async fn unpublish(&self) -> Result<(), SheafError> {
        let folder = &self.folder;
        for (path, label) in [(&*self.arrays_path(), "arrays"), (self.target(), "image")] {
            folder.refresh(parent_dir(path)).await?;
            let kind = unless_absent(folder.files.kind(path).await);
            // A directory in the place of a file is somebody else's.
            if !matches!(kind, Ok(None | Some(FileKind::Directory))) {
                self.remove(path, label).await?;
            }
        }
        folder.sync_dir(parent_dir(self.target())).await
    }
}
