//! Making a flat checkpoint the ordinary file that has its name.
//!
//! Before a change takes its turn, it *stages* a link to the image in its directory in the turn.
//! After the commit, whoever settles the change renames that link to the file's own name. That can
//! happen only once, and only before the turn ends. So an older checkpoint never replaces a newer.
//!
//! Two files cannot be replaced at one stroke. So if the list of arrays changes, it is first replaced
//! by one that is true of both files. A crash may leave that one, but never one that is wrong.

use std::io::ErrorKind;

use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{ARRAYS_SUFFIX, Format, flat_image, object_path};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, FileName, SheafError, Status};
use sheaf_net::{Buffer, FileKind, InjectedBug, OpenMode, Step, parent_dir};

use super::Folder;
use super::afresh::unless_absent;
use super::change::Change;
use super::{Save, arrays};

/// The staged names, in the order in which they are renamed.
const ARRAYS_BETWEEN: &str = "arrays-between";
const IMAGE: &str = "image";
const ARRAYS_AFTER: &str = "arrays-after";

/// What the staged lists of arrays were worked out from.
pub struct Staged {
    arrays: Contents,
    /// The list that was beside the file then.
    shown: Option<Vec<u8>>,
}

impl Folder {
    /// Warns if the flat `file` is not its `newest` checkpoint because of another program. Checksums
    /// catch a change to bytes that are inherited, but not a replacement or a change of length.
    pub async fn warn_if_changed(
        &self,
        file: &FileName,
        newest: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let change = self.no_change(file)?;
        if !self.exists(change.target()).await? {
            return Ok(());
        }
        // The second look is for a commit that has been published in between.
        let is_image = change.is_image_of(newest).await?
            || change.is_any_image().await?
            || change.is_image_of(newest).await?;
        let kind = self.files.kind(change.target()).await;
        let kind = kind.map_err(self.files.error("look at", change.target()))?;
        let has_new_length =
            kind != FileKind::File(newest.size) && change.is_image_of(newest).await?;
        if is_image && !has_new_length {
            return Ok(());
        }
        // Otherwise a later commit explains it.
        let found = change.checkpoints.newest().await?;
        if found.is_some_and(|found| found.may_be((newest.number, Some(newest.attempt)))) {
            tracing::warn!(
                "another program has changed, replaced or copied {}, and sheaf:{file} still gives \
                 checkpoint {}. Use `sheaf import` to take the other file",
                self.files.show(change.target()),
                newest.number
            );
        }
        Ok(())
    }

    /// The length of the file at `path`, and some bytes from all over it. Nothing, if it is no file.
    async fn sample(&self, path: &str) -> Result<Option<(u64, Vec<u8>)>, SheafError> {
        const PLACES: u64 = 16;
        const BYTES: u64 = 4096;
        let read = async {
            let FileKind::File(length) = self.files.kind(path).await? else { return Ok(None) };
            let step = length.div_ceil(PLACES).max(BYTES);
            let place = |start: u64| ByteRange::new(start, length.min(start + BYTES));
            let places: Extents = (0..length).step_by(step as usize).map(place).collect();
            let buffer =
                Buffer::new(places.bytes() as usize).map_err(|_| ErrorKind::OutOfMemory)?;
            let file = self.files.open(path, OpenMode::Read).await?;
            Ok(Some((length, file.read(places, buffer).await?.to_vec())))
        };
        match read.await.map_err(self.files.error("read", path)) {
            Err(error) if matches!(error.status, Status::Corrupt | Status::Denied) => Ok(None),
            sample => sample,
        }
    }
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
                let file = folder.files.open(&image, OpenMode::CreateShared).await?;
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
    fn image(&self) -> String {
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
        let Change { folder, checkpoints, .. } = &self.change;
        let target = checkpoints.file.as_str();
        self.change.check_replace().await?;
        let is_asked_for = !self.is_first() && self.options.format == Format::Flat;
        if is_asked_for || self.options.adopts || !folder.exists(target).await? {
            return Ok(());
        }
        if !self.is_first() && self.change.owns_target().await? {
            return Ok(());
        }
        // A rival's save would explain the file.
        self.check_base().await?;
        let shown = folder.files.show(target);
        if !self.is_first() {
            return Err(self.change.foreign_target());
        }
        Err(Status::Conflict.because(format!(
            "{shown} exists and is no checkpoint's, so a save would destroy it. To carry on from \
             it, run `sheaf import {shown} {target}`. Otherwise move it away"
        )))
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

    pub(super) fn foreign_target(&self) -> SheafError {
        let target = self.target();
        let shown = self.folder.files.show(target);
        Status::Conflict.because(format!(
            "{target} has checkpoints of both formats, and a flat one would replace {shown}, which \
             is no checkpoint's. Move it away"
        ))
    }

    /// Whether whatever has the name of this flat file may be replaced or removed.
    ///
    /// A file that also has `segments` may be flat only by a checkpoint that was copied in, and the name
    /// may be the user's own. It must then stand for one of the images, or look like a copy of one.
    pub(super) async fn owns_target(&self) -> Result<bool, SheafError> {
        if !self.checkpoints.has_segments().await? || !self.folder.exists(self.target()).await? {
            return Ok(true);
        }
        let Some(shown) = self.folder.sample(self.target()).await? else { return Ok(false) };
        for image in self.checkpoints.images().await?.iter().rev() {
            if self.folder.sample(image).await?.as_ref() == Some(&shown) {
                return Ok(true);
            }
        }
        Ok(false)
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

    /// Whether the flat file or its list is not that of the `newest` checkpoint, and can be replaced
    /// without a loss. A file that no checkpoint has may be the last copy of something.
    pub(super) async fn is_behind(&self, newest: &KeptCheckpoint) -> Result<bool, SheafError> {
        if !self.folder.exists(self.target()).await? {
            return Ok(true);
        }
        if self.is_image_of(newest).await? {
            let shown = self.shown_list().await?;
            return Ok(arrays::replacements(shown.as_deref(), &newest.arrays).after.is_some());
        }
        self.is_any_image().await
    }

    /// Whether the flat file is the very image of the checkpoint that is `kept`.
    async fn is_image_of(&self, kept: &KeptCheckpoint) -> Result<bool, SheafError> {
        let files = &self.folder.files;
        let image = object_path(&kept.root.dir, flat_image(kept.attempt));
        let is_same = unless_absent(files.is_same_file(self.target(), &image).await);
        Ok(is_same.map_err(files.error("look at", &image))? == Some(true))
    }

    async fn is_any_image(&self) -> Result<bool, SheafError> {
        for kept in self.checkpoints.record().await?.checkpoints {
            if self.is_image_of(&kept).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Renames whatever is still staged, and makes that durable.
    pub(super) async fn publish(&self, format: Format) -> Result<(), SheafError> {
        if format != Format::Flat {
            return Ok(());
        }
        let (folder, dir, parent) = (&self.folder, self.dir_in_turn(), parent_dir(self.target()));
        folder.host.step(Step::Publishing).await;
        let staged = folder.list(&dir).await?;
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
