//! The image of a flat checkpoint, from its making until it is *sealed*.
//!
//! A sealed image becomes the user's `DIR/FILE`, so no write of Sheaf's may ever reach it. Any change
//! to it is then somebody else's. But a file system cannot refuse a writer that has been replaced:
//!
//! | that writer | is kept out because |
//! | --- | --- |
//! | has yet to open the image | writers know it by a name that it loses when it is sealed |
//! | has it open | a copy is sealed in its place |
//!
//! An archiver stores a file's second name as a link to what it has read under the first. So an image
//! gets no second name before it is sealed, and a copy is also made if it has been read before then.
//! So it is if `DIR/FILE` has been closed to others meanwhile, who may have the image open.

use std::io::ErrorKind;
use std::sync::Arc;

use futures::future::try_join3;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{Stamp, flat_image, object_path};
use sheaf_core::image::{Manifest, Root};
use sheaf_core::{AttemptId, ByteRange, SheafError, Status, timeouts};
use sheaf_fs::{OpenFile, OpenMode};
use sheaf_net::{Budget, Buffer};
use sheaf_store::Image;

use super::image_move::Move;
use super::ownership::unless_unreadable;
use super::writer::as_write_error;
use super::{Folder, Save};

/// Of a copy. A window takes a stripe of memory, and up to as much again while it is read.
const WINDOWS_AT_ONCE: usize = 4;

/// How far a save has got with its image. A step that has failed may yet land, so none is undone.
#[derive(Clone, Default)]
pub(super) enum Sealing {
    #[default]
    NoImage,
    /// The image was `made` with this stamp, and then given this `size`. It `is_exposed` once a program
    /// on this machine is known to have read it, or a write to it has failed during a move.
    Made {
        made: Stamp,
        size: u64,
        is_exposed: bool,
    },
    /// A whole copy is at this path, or has taken the image's place.
    Copied(String),
    /// The image is being moved to a new file, and each has some of its bytes.
    Moving(Move),
    Sealed,
}

/// The name by which writers open the image of `attempt`, in its directory `dir`.
pub(super) fn unsealed_path(dir: &str, attempt: AttemptId) -> String {
    format!("{dir}/unsealed.{}", flat_image(attempt))
}

impl Save {
    /// Creates the image, as one hole of `size` bytes, and stages the list of its `arrays`.
    /// After an error the save must be begun anew.
    pub async fn create_image(&self, size: u64, arrays: &Contents) -> Result<(), SheafError> {
        let folder = &self.change.folder;
        let create = async {
            self.check_target().await?;
            let readers = folder.files.watch_readers(&self.dir()).await;
            self.progress.lock().readers = readers;
            let image = self.unsealed_image();
            let write = async {
                let rights = folder.files.private_rights(self.change.target()).await?;
                self.progress.lock().rights = rights;
                let file = folder.files.create_like(&image, self.change.target()).await?;
                // This comes first, since what is read from now on is not what will be committed.
                let stamp = folder.files.stamp(&image).await?;
                file.set_length(size).await?;
                file.sync().await.map(|()| stamp)
            };
            let stamp = write.await.map_err(folder.cannot("create", &image))?;
            self.progress.lock().sealing = Sealing::Made { made: stamp, size, is_exposed: false };
            self.change.stage_lists(arrays).await
        };
        match create.await {
            Ok(()) => Ok(()),
            Err(error) => Err(self.change.discard(error).await),
        }
    }

    fn unsealed_image(&self) -> String {
        unsealed_path(&self.dir(), self.change.ticket.attempt)
    }

    /// The path of the sealed image.
    pub(super) fn image(&self) -> String {
        object_path(&self.dir(), flat_image(self.change.ticket.attempt))
    }

    /// The boundaries on which to divide the image among writers. They only affect speed.
    pub async fn image_stripe(&self) -> u64 {
        /// Some file systems report far more, which would leave a file to too few writers.
        const MOST_STRIPES: u64 = 16;
        let folder = &self.change.folder;
        let stripe = folder.files.stripe(&self.unsealed_image()).await.unwrap_or(1);
        stripe.clamp(folder.stripe, MOST_STRIPES * folder.stripe)
    }

    /// Seals and stages the image, which has all the bytes of `manifest`. `may_be_written` says whether
    /// any write to it has failed or been given up, and so may still land.
    pub async fn seal_image(
        &self,
        manifest: &Manifest,
        may_be_written: bool,
    ) -> Result<(), SheafError> {
        let (folder, image) = (&self.change.folder, self.image());
        let sealing = self.progress.lock().sealing.clone();
        if let Sealing::Moving(moving) = sealing {
            self.resume_move(manifest, moving).await.map_err(as_write_error)?;
        }
        let sealing = self.progress.lock().sealing.clone();
        if let Sealing::Made { made, size, is_exposed } = sealing {
            folder.rename_once(&self.unsealed_image(), &image).await?;
            let missing = || folder.write_error("finish", &image, &ErrorKind::NotFound.into());
            let now = folder.stamp(&image).await?.ok_or_else(missing)?;
            // A reader who has yet to finish sees by the rename that the file has changed under him.
            let readers = self.progress.lock().readers.take();
            let name = flat_image(self.change.ticket.attempt).to_string();
            let is_exposed = is_exposed || readers.is_some_and(|readers| readers.have_read(&name));
            self.progress.lock().sealing = Sealing::Made { made, size, is_exposed };
            // The copy checks every byte, so it also decides about a file that somebody has swapped in.
            let is_private = now.is_same_file(made) && now.accessed <= made.accessed && !is_exposed;
            let target = self.change.target();
            let rights = folder.files.private_rights(target).await;
            let rights = rights.map_err(folder.cannot("replace", target))?;
            let has_old_rights = rights.is_some() && rights != self.progress.lock().rights;
            let next = match may_be_written || !is_private || has_old_rights {
                true => Sealing::Copied(self.copy_image(manifest, size).await?),
                false => Sealing::Sealed,
            };
            // Otherwise an edit straight after the save would leave the file's time as it is.
            folder.outwait_time_grain(now).await;
            self.progress.lock().sealing = next;
        }
        let sealing = self.progress.lock().sealing.clone();
        if let Sealing::Copied(copy) = sealing {
            self.change.folder.rename_once(&copy, &image).await?;
            self.progress.lock().sealing = Sealing::Sealed;
        }
        self.date_image().await?;
        self.change.stage_image(&image).await
    }

    /// Gives the image a later second than any that the flat file has had, or `rsync` could take one for the other.
    async fn date_image(&self) -> Result<(), SheafError> {
        let change = &self.change;
        let (folder, image) = (&change.folder, self.image());
        let base = self.base.and_then(|(number, saver)| Some(change.image_of(number, saver?)));
        let base = async {
            let Some(base) = &base else { return Ok(None) };
            unless_unreadable(folder.stamp(base).await)
        };
        let (file, base, gone_back) =
            try_join3(change.target_stamp(), base, change.gone_back()).await?;
        let times = [file, base].into_iter().flatten().map(|stamp| stamp.modified);
        let earlier = times.chain(gone_back.latest_date()).collect();
        folder.files.date_after(&image, earlier).await.map_err(folder.cannot("finish", &image))
    }

    /// Copies the image to a new file, and gives the path of that.
    async fn copy_image(&self, manifest: &Manifest, size: u64) -> Result<String, SheafError> {
        let folder = &self.change.folder;
        tracing::info!(
            "copying {}, which another process may have open",
            folder.files.show(&self.image())
        );
        let source = &Image::new(folder.reader(&self.dir()), manifest.clone());
        let all = ByteRange::new(0, size);
        let copy_all = |copy: Arc<dyn OpenFile>| async move {
            folder.copy_range(&self.image(), source, &*copy, all).await
        };
        let path = self.new_copy();
        let copied = folder.fill_like(&path, self.change.target(), size, copy_all).await;
        match copied.map_err(as_write_error) {
            Err(full) if full.status == Status::NoSpace => {
                self.move_image(source, size, full).await.map_err(as_write_error)
            }
            copied => copied.map(|()| path),
        }
    }

    /// A path for a copy of the image. Each try has its own, since a write that has failed may still land.
    pub(super) fn new_copy(&self) -> String {
        let name = flat_image(self.change.ticket.attempt);
        format!(
            "{}/{name}.{:016x}",
            self.change.dir_before_turn(),
            self.change.folder.host.random()
        )
    }
}

impl Folder {
    /// Whether an image in `dir` may be able to share blocks with another.
    pub async fn may_share_blocks(&self, dir: &str) -> bool {
        self.files.may_clone(dir).await
    }

    /// Whether the checkpoint at `root` is known to be in this machine's memory or on its own disk.
    pub async fn is_local(&self, root: &Root) -> bool {
        let Some(part) = root.parts.first() else { return false };
        let file = self.files.open(&object_path(&root.dir, part.object), OpenMode::Read).await;
        file.is_ok_and(|file| file.is_in_memory() || file.bypasses_cache())
    }

    /// Has `fill` write a new file of `size` bytes at `path`, which is as private as the file `model`.
    pub(super) async fn fill_like<F: Future<Output = Result<(), SheafError>>>(
        &self,
        path: &str,
        model: &str,
        size: u64,
        fill: impl FnOnce(Arc<dyn OpenFile>) -> F,
    ) -> Result<(), SheafError> {
        let write = async {
            let created = self.files.create_like(path, model).await;
            let file = created.map_err(self.cannot("create", path))?;
            file.set_length(size).await.map_err(self.cannot("write", path))?;
            fill(file.clone()).await?;
            file.sync().await.map_err(self.cannot("sync", path))
        };
        let written = write.await;
        if written.is_err() {
            // The next try needs the room.
            self.files.remove(path).await.ok();
        }
        written
    }

    /// Copies a `range` of `source` to `file`. Errors name `image`, which is the path of the source.
    pub(super) async fn copy_range(
        &self,
        image: &str,
        source: &Image,
        file: &dyn OpenFile,
        range: ByteRange,
    ) -> Result<(), SheafError> {
        let copy = |extents: Extents| async move {
            let mut window = Buffer::new(extents.bytes() as usize)?;
            source.read(&extents, &mut window, &Budget::new(self.stripe as usize)).await?;
            file.write(extents, window.freeze()).await.map_err(self.cannot("copy", image))
        };
        let windows = stream::try_unfold(range, |rest| source.next_window(rest, self.stripe));
        // The compiler cannot otherwise tell that the stream may move between threads.
        windows.boxed().try_for_each_concurrent(WINDOWS_AT_ONCE, copy).await
    }

    /// The flat file is its checkpoint's only copy, so the file system must refuse an edit in place.
    pub(super) async fn make_read_only(&self, image: &str) -> Result<(), SheafError> {
        self.files.make_read_only(image).await.map_err(self.cannot("protect", image))
    }

    /// Waits until an edit would change the time of an image that has this `stamp`.
    pub(super) async fn outwait_time_grain(&self, stamp: Stamp) {
        let grain = timeouts::FOLDER_TIME_GRAIN.as_nanos().cast_signed();
        let has_clock_moved_on = stamp.changed - stamp.modified > grain;
        if stamp.modified % grain == 0 && !has_clock_moved_on {
            self.host.sleep(timeouts::FOLDER_TIME_GRAIN).await;
        }
    }
}
