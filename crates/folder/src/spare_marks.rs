//! The *spare mark*: a copy of an image's [mark](Mark) on its checkpoint's directory, made once the image
//! has had the flat file's name.
//!
//! - It ends the image's claim. To change the mark on a read-only image takes two changes of its mode,
//!   and those could undo a user's `chmod`.
//! - It shows colleagues that a [closed](super::former_images) image is unchanged, so that they count it towards `keep`.

use sheaf_core::SheafError;
use sheaf_core::folder::Mark;
use sheaf_fs::parent_dir;

use super::afresh::unless_absent;
use super::change::Change;
use super::ownership::unless_unreadable;

impl Change {
    pub(super) async fn spare_mark(&self, image: &str) -> Result<Mark, SheafError> {
        let (files, dir) = (&self.folder.files, parent_dir(image));
        let mark = unless_absent(files.spare_mark(dir).await).map_err(files.error("look at", dir));
        Ok(Mark(unless_unreadable(mark)?.unwrap_or_default()))
    }

    pub(super) async fn set_spare_mark(&self, image: &str, mark: Mark) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, parent_dir(image));
        folder.files.set_spare_mark(dir, mark.0).await.map_err(folder.cannot("mark", dir))
    }

    /// Whether the staged image, which bears this `mark`, still has its claim. That serves only the save that
    /// has made it. Any other change has staged a committed image, whose directory alone can show the claim in force.
    pub(super) async fn has_staged_claim(&self, mark: &Mark) -> Result<bool, SheafError> {
        let attempt = self.ticket.attempt;
        if !mark.is_saved_by(attempt) {
            return Ok(false);
        }
        // Its directory may have lost the description and the image.
        for number in self.checkpoints.numbers().await?.into_iter().rev() {
            if self.spare_mark(&self.image_of(number, attempt)).await?.is_saved_by(attempt) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The mark on `image`, less any claim that has been withdrawn.
    pub(super) async fn mark_in_force(&self, image: &str) -> Result<Mark, SheafError> {
        let mark = self.mark_on(image).await?;
        match mark.without_claim() {
            Some(rest) if !self.spare_mark(image).await?.is_missing() => Ok(rest),
            _ => Ok(mark),
        }
    }
}
