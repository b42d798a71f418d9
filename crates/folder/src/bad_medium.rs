//! Telling one file that cannot be read from a file system that is out of order for a while.
//!
//! A bad sector, a failed checksum of ZFS and a lost target of Lustre all give `EIO`, but so does a
//! client that has been evicted. If the error lasts while the file's directory answers, the file is
//! *unreadable*, and the other checkpoints are used without it.
//!
//! That is never damage. A target comes back after hours with every byte, so the error stays
//! [`Status::Unavailable`], and nothing is passed over or deleted because of it.

use std::io;

use sheaf_core::{ByteRange, SheafError, Status, timeouts};
use sheaf_fs::{FileKind, OpenMode, may_be_bad_medium, parent_dir};
use sheaf_net::{Backoff, Buffer};

use super::Folder;
use super::afresh::unless_absent;

/// What has been read of a file, or why that file alone cannot be read.
type UnlessUnreadable<T> = Result<T, SheafError>;

impl Folder {
    /// As [`Self::read`], for a file of a checkpoint. It outlasts an outage.
    pub(super) async fn read_stored(&self, path: &str) -> Result<Option<Vec<u8>>, SheafError> {
        self.read_unless_unreadable(path).await?
    }

    /// As [`Self::read_stored`], but the outer error is only for trouble that is not this file's alone.
    pub(super) async fn read_unless_unreadable(
        &self,
        path: &str,
    ) -> Result<UnlessUnreadable<Option<Vec<u8>>>, SheafError> {
        self.refresh(parent_dir(path)).await?;
        self.outlast_errors(path, || async { unless_absent(self.files.read_whole(path).await) })
            .await
    }

    /// Why the file at `path` is unreadable, if it is.
    pub(super) async fn find_bad_medium(&self, path: &str) -> Option<SheafError> {
        let read = || async {
            self.read_all_of(path).await.err().filter(may_be_bad_medium).map_or(Ok(()), Err)
        };
        self.outlast_errors(path, read).await.ok()?.err()
    }

    /// Tries to `read` the file at `path` for as long as an outage may last.
    async fn outlast_errors<T, F: Future<Output = io::Result<T>>>(
        &self,
        path: &str,
        read: impl Fn() -> F,
    ) -> Result<UnlessUnreadable<T>, SheafError> {
        let deadline = self.host.now() + timeouts::FOLDER_LASTING_ERROR;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_RETRY_PAUSE);
        loop {
            let error = match read().await {
                Err(error) if may_be_bad_medium(&error) => error,
                Err(error) => return Err(self.files.error("read", path)(error)),
                Ok(read) => {
                    self.bad_files.lock().remove(path);
                    return Ok(Ok(read));
                }
            };
            self.list(parent_dir(path)).await?;
            // One call reads a description many times, and must wait only once.
            if self.host.now() >= deadline || self.bad_files.lock().contains(path) {
                self.bad_files.lock().insert(path.to_owned());
                return Ok(Err(self.bad_medium(path, &error)));
            }
            backoff.wait(&self.host).await;
        }
    }

    async fn read_all_of(&self, path: &str) -> io::Result<()> {
        let FileKind::File(length) = self.files.kind(path).await? else { return Ok(()) };
        let file = self.files.open(path, OpenMode::Read).await?;
        let mut start = file.skip_holes(0).await?;
        while start < length {
            let range = ByteRange::new(start, length.min(start + self.stripe));
            file.read([range].into_iter().collect(), Buffer::new(range.len() as usize)?).await?;
            start = file.skip_holes(range.end).await?;
        }
        Ok(())
    }

    fn bad_medium(&self, path: &str, error: &io::Error) -> SheafError {
        let shown = self.files.show(path);
        Status::Unavailable
            .because(format!("{shown} cannot be read, although its directory can: {error}"))
    }
}
