//! The [mark](Mark) of a checkpoint. A description never changes, so this is a file beside it, which is
//! copied and removed with the checkpoint.
//!
//! A mark that is lost or damaged counts as none. That refuses a restart, or brings a deleted file back.

use sheaf_core::SheafError;
use sheaf_core::folder::mark_note;
use sheaf_core::provisional::Mark;
use sheaf_core::records::KeptCheckpoint;
use sheaf_format::folder::{from_file, to_file};

use super::Folder;
use super::checkpoints::is_damage;

impl Folder {
    /// The mark of a checkpoint that has just been found.
    pub async fn mark_of(&self, kept: &KeptCheckpoint) -> Result<Option<Mark>, SheafError> {
        let bytes = match self.read_stored(&mark_note(&kept.root.dir, kept.attempt)).await {
            Err(error) if is_damage(&error) => None,
            read => read?,
        };
        Ok(bytes.and_then(|bytes| from_file(&bytes).ok()))
    }

    /// Gives a checkpoint a `mark` in place of any other, at one stroke and durably.
    pub async fn write_mark(&self, kept: &KeptCheckpoint, mark: Mark) -> Result<(), SheafError> {
        let path = mark_note(&kept.root.dir, kept.attempt);
        let new = format!("{path}-{:016x}", self.host.random());
        let write = async {
            self.files.write_new(&new, to_file(&mark)).await?;
            self.files.rename(&new, &path).await
        };
        if let Err(error) = write.await {
            self.files.remove(&new).await.ok();
            return Err(self.cannot("write", &path)(error));
        }
        self.sync_without_reserve(&kept.root.dir).await
    }
}
