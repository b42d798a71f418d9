//! Reading and removing the records of files.

use sheaf_core::quorum::Copies;
use sheaf_core::records::File;
use sheaf_core::{AttemptId, FileName};

use super::Ledger;
use crate::CatalogError;
use crate::keys::Key;

impl Ledger {
    /// A file's record, which is empty if there is no such file.
    pub async fn file(&self, name: &FileName) -> Result<File, CatalogError> {
        self.try_change(&[Key::file(name).into()], |transaction| {
            transaction.needs = Some(Copies::Quorum);
            Ok(transaction.get(&Key::file(name))?.unwrap_or_default())
        })
        .await
    }

    /// The file whose newest checkpoint `id` saved, if this process has seen one.
    pub async fn file_with_newest(
        &self,
        id: AttemptId,
    ) -> Result<Option<(FileName, File)>, CatalogError> {
        let is_newest =
            |file: &File| file.checkpoints.last().is_some_and(|kept| kept.attempt == id);
        let mut files = self.read_if_current(&[Key::all_files()]).await?.files()?.into_iter();
        Ok(files.find(|(name, file)| name.draft_owner().is_none() && is_newest(file)))
    }

    /// Removes a file's record, if there is one.
    pub async fn remove(&self, file: &FileName) -> Result<(), CatalogError> {
        self.try_change(&[Key::file(file).into()], |transaction| {
            transaction.remove(&Key::file(file));
            transaction.needs = Some(Copies::Durable);
            Ok(())
        })
        .await
    }

    /// Removes a file's record if `newest` saved its newest checkpoint. Gives the record that is
    /// left.
    pub async fn remove_if_newest(
        &self,
        file: &FileName,
        newest: AttemptId,
    ) -> Result<File, CatalogError> {
        self.try_change(&[Key::file(file).into()], |transaction| {
            transaction.needs = Some(Copies::Durable);
            let found = transaction.get(&Key::file(file))?.unwrap_or_default();
            if found.checkpoints.last().is_some_and(|kept| kept.attempt != newest) {
                return Ok(found);
            }
            transaction.remove(&Key::file(file));
            Ok(File::default())
        })
        .await
    }
}
