//! Closing the images that have lost the flat file's name. No `chmod` of that file reaches them any more,
//! so they are left to their owners alone.
//!
//! Only its owner can close an image. So a colleague's is replaced by a closed copy, which he may still
//! read. That can take long, and is done after the save has its outcome.

use sheaf_core::{Checkpoint, SheafError};

use super::afresh::unless_absent;
use super::change::Change;

impl Change {
    /// The images before checkpoint `number` that are not closed, the oldest first.
    async fn open_images_before(
        &self,
        number: Checkpoint,
    ) -> Result<Vec<(Checkpoint, String)>, SheafError> {
        let mut open = Vec::new();
        let numbers = self.checkpoints.numbers().await?;
        // A file may keep thousands. They are closed from the oldest on, so the first closed one is the end.
        'search: for older in numbers.into_iter().rev().filter(|older| *older < number) {
            for image in self.folder.images_in(&self.checkpoints.dir_of(older)).await? {
                match self.folder.stamp(&image).await? {
                    Some(stamp) if stamp.is_sticky => break 'search,
                    // The file has stayed behind, or has gone back since.
                    Some(_) if self.is_linked_to(&image).await? => {}
                    Some(_) => open.push((older, image)),
                    None => {}
                }
            }
        }
        open.reverse();
        Ok(open)
    }

    /// Says whether the `image` is closed now, or has gone.
    async fn close_image(&self, image: &str, saver: Option<u32>) -> Result<bool, SheafError> {
        let closed = unless_absent(self.folder.files.close_image(image, saver).await);
        Ok(closed.map_err(self.folder.cannot("close", image))?.unwrap_or(true))
    }

    /// Closes this user's images before checkpoint `number`, and gives the colleagues' ones.
    pub(super) async fn close_former_images(
        &self,
        number: Checkpoint,
    ) -> Result<Vec<(Checkpoint, String)>, SheafError> {
        let mut left = Vec::new();
        for (older, image) in self.open_images_before(number).await? {
            let mark = self.mark_on(&image).await?;
            if !mark.is_missing() {
                // Without it, colleagues only keep more checkpoints.
                self.set_spare_mark(&image, mark).await.ok();
            }
            if !self.close_image(&image, None).await? {
                left.push((older, image));
            }
        }
        Ok(left)
    }

    /// Closes all the images before checkpoint `number`. This change must have the turn.
    pub(super) async fn close_or_copy_former_images(&self, number: Checkpoint) {
        let close_all = async {
            for (older, image) in self.close_former_images(number).await? {
                self.replace_with_closed_copy(older, &image).await?;
            }
            Ok::<_, SheafError>(())
        };
        if let Err(why) = close_all.await {
            tracing::warn!(
                "others may still read an older checkpoint of {}, until its next save: {why}",
                self.checkpoints.file
            );
        }
    }

    /// Closes `images` that are about to be [set aside](super::passed_over). They are damaged, so an
    /// error must not stop that.
    pub(super) async fn close_passed_over(&self, images: &[String]) {
        for image in images {
            // A colleague's cannot be copied through its checksums.
            if self.close_image(image, None).await != Ok(true) {
                self.close_set_aside().await;
            }
        }
    }

    /// Closes all that is set aside, for the sake of an image that cannot be closed by itself.
    pub(super) async fn close_set_aside(&self) {
        self.folder.files.close_dir(&self.checkpoints.set_aside_dir()).await.ok();
    }

    async fn replace_with_closed_copy(
        &self,
        number: Checkpoint,
        image: &str,
    ) -> Result<(), SheafError> {
        let Some(stamp) = self.folder.stamp(image).await? else { return Ok(()) };
        // From the turn, the copy cannot land once another change has begun.
        let copy = self.name_for_copy(&self.staged_image());
        self.copy_sealed(number, image, &copy).await?;
        let mark = self.mark_on(&copy).await?;
        self.close_image(&copy, Some(stamp.owner)).await?;
        self.folder.rename_once(&copy, image).await?;
        self.set_spare_mark(image, mark).await
    }
}
