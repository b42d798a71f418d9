//! Reading the records of files, and removing them or their newest checkpoints.

use std::num::NonZero;

use sheaf_core::provisional::Mark;
use sheaf_core::quorum::Copies;
use sheaf_core::records::File;
use sheaf_core::{AttemptId, Checkpoint, FileName, SheafError};

use super::Ledger;
use super::transaction::Denial;
use crate::CatalogError;
use crate::keys::{Key, file_of};

impl Ledger {
    /// A file's record, which is empty if there is no such file. Its last checkpoint is the newest.
    pub async fn file(&self, name: &FileName) -> Result<File, CatalogError> {
        self.file_with(name, None).await
    }

    /// As [`Self::file`], for a caller that wants only the checkpoint `number`, if that is given. If the
    /// file has that one, no quorum is needed, and the record may lack later ones.
    pub async fn file_with(
        &self,
        name: &FileName,
        number: Option<Checkpoint>,
    ) -> Result<File, CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            transaction.needs = Some(Copies::Quorum);
            let file = transaction.get(&Key::file(name))?.unwrap_or_default();
            transaction.denial = Denial::of(name, &file, number);
            Ok(file)
        })
        .await
    }

    /// The file that `given` means, by the rule of [`FileName::among`].
    pub async fn stored_name(
        &self,
        given: &FileName,
    ) -> Result<Result<FileName, SheafError>, CatalogError> {
        let key = Key::file(given);
        if self.read_if_current(&[key.clone().into()]).await?.values.contains_key(&key.0) {
            return Ok(Ok(given.clone()));
        }
        self.try_change(&Key::spellings(given), |transaction| {
            // A catalog that has restarted may have lost the very spelling that holds the checkpoints.
            let is_verified = transaction.head()?.verified == Some(transaction.incarnation);
            transaction.needs = (!is_verified).then_some(Copies::Quorum);
            Ok(given.among(transaction.values.keys().filter_map(|key| file_of(key))))
        })
        .await
    }

    /// Gives a file its own number of checkpoints to `keep`. Says whether there is such a file.
    pub async fn set_keep(
        &self,
        name: &FileName,
        keep: NonZero<u32>,
    ) -> Result<bool, CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            transaction.needs = Some(Copies::Durable);
            let Some(mut file) = transaction.get(&Key::file(name))? else { return Ok(false) };
            file.set_keep(keep);
            transaction.put_file(name, &file);
            Ok(true)
        })
        .await
    }

    /// Gives the checkpoint that this `attempt` has saved a `mark`, if it is still kept.
    pub async fn mark(
        &self,
        name: &FileName,
        attempt: AttemptId,
        mark: Mark,
    ) -> Result<(), CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            transaction.needs = Some(Copies::Durable);
            let mut file = transaction.get(&Key::file(name))?.unwrap_or_default();
            if let Some(kept) = file.checkpoints.iter_mut().find(|kept| kept.attempt == attempt) {
                kept.mark = Some(Box::new(mark));
                transaction.put_file(name, &file);
            }
            Ok(())
        })
        .await
    }

    /// Applies [`File::remove`], and gives its result.
    pub async fn remove(
        &self,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: &File,
    ) -> Result<Result<(), SheafError>, CatalogError> {
        self.edit_file(name, |file| file.remove(name, after, seen)).await
    }

    /// Applies [`File::set_aside`], and makes the file `aside` in the same change.
    pub async fn set_aside(
        &self,
        name: &FileName,
        number: Checkpoint,
        seen: &File,
        aside: &FileName,
    ) -> Result<Result<(), SheafError>, CatalogError> {
        self.try_change(&[Key::file(name).into(), Key::file(aside).into()], |transaction| {
            transaction.needs = Some(Copies::Durable);
            let mut file = transaction.get(&Key::file(name))?.unwrap_or_default();
            let moved = file.set_aside(name, number, seen);
            if let Ok(Some(moved)) = &moved {
                transaction.put_file(name, &file);
                transaction.put_file(aside, moved);
            }
            Ok(moved.map(drop))
        })
        .await
    }

    /// Changes a file's record by a `rule` that is safe to repeat, and gives the rule's result.
    pub async fn edit_file(
        &self,
        name: &FileName,
        rule: impl Fn(&mut File) -> Result<(), SheafError> + Sync,
    ) -> Result<Result<(), SheafError>, CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            // Even if nothing changes now: an earlier try may have found no quorum, and a rollback
            // would then undo what this one reports.
            transaction.needs = Some(Copies::Durable);
            let mut file = transaction.get(&Key::file(name))?.unwrap_or_default();
            let result = rule(&mut file);
            transaction.put_file(name, &file);
            Ok(result)
        })
        .await
    }
}
