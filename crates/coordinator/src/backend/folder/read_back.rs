//! Reading a checkpoint back before it becomes its file's only one.
//!
//! A disk may spoil a write and still sync it. A folder has no parity with which to mend that, so the
//! save fails, and the checkpoint that it would have pushed out stays. An answer that does not come, as
//! from a stuck storage target, only puts that expiry off. A read-back that is merely slow goes on to its end,
//! or no save in a distant folder would ever let the one before it expire.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::image::{Root, Segment};
use sheaf_core::message::aggregator::Task;
use sheaf_core::plan::Domains;
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_folder::Save;

use super::inheriting::{bytes_in, is_worth_sharing, tasks_for};
use super::saving::unless_overtaken;
use super::{InFolder, OpenSave};
use crate::attempt::Attempt;

impl OpenSave {
    /// Whether the commit of `attempt` would leave its checkpoint alone in the place of another.
    pub(super) fn leaves_only_one(&self, attempt: &Attempt<'_>) -> bool {
        self.base.is_some() && attempt.file_policy.is_some_and(|policy| policy.keep.get() == 1)
    }
}

impl InFolder {
    /// Fails unless the manifest at `root` and the `written` segments are whole in the attempt's directory.
    /// Says whether they could be read without a long silence.
    pub(super) async fn read_back(
        &self,
        attempt: &mut Attempt<'_>,
        save: &Save,
        root: &Root,
        written: &[Arc<Segment>],
    ) -> Result<bool, SheafError> {
        let a_node = bytes_in(written) / attempt.pool.aggregators.len().max(1) as u64;
        // A slow file system has shown its pace in the writing.
        let patience = timeouts::folder_copy(a_node) + 2 * attempt.report.phases.transfer;
        let host = attempt.context.host.clone();
        let retry = attempt.retry.clone();
        let mut read = Box::pin(self.read_all(attempt, save, root, written));
        retry.note_reading_back(Duration::ZERO);
        while retry.time_since_reading_back() < patience {
            let left = patience.saturating_sub(retry.time_since_reading_back());
            let failures = retry.failures();
            if let Some(read) = host.timeout(left, &mut read).await {
                return read.map(|()| true).map_err(as_spoilt_write);
            }
            // An error is an answer. It either passes, or has the attempt refused.
            if retry.failures() != failures {
                retry.note_reading_back(Duration::ZERO);
            }
        }
        Ok(false)
    }

    async fn read_all(
        &self,
        attempt: &mut Attempt<'_>,
        save: &Save,
        root: &Root,
        written: &[Arc<Segment>],
    ) -> Result<(), SheafError> {
        let mut unread = written;
        if is_worth_sharing(attempt, written) {
            let tasks = tasks_for(attempt, written, Task::ReadBack);
            let by_nodes = async {
                let results = attempt.dispatch(&tasks, Domains::Local).await?;
                results.into_iter().try_for_each(|result| result.map(drop))
            };
            unless_overtaken(Some(save), by_nodes).await?;
            unread = &[];
        }
        let dir = save.dir();
        let retry = attempt.retry.clone();
        let progress = |_| retry.note_reading_back(Duration::ZERO);
        let read = async || {
            self.folder.read_back_root(&dir, root, &progress).await?;
            self.folder.read_back_segments(&dir, unread, &progress).await
        };
        attempt.retrying(|| unless_overtaken(Some(save), read())).await
    }
}

/// No checkpoint is damaged, and `Corrupt` would be blamed on the one that the save follows.
pub(super) fn as_spoilt_write(error: SheafError) -> SheafError {
    if error.status != Status::Corrupt {
        return error;
    }
    Status::Unavailable.because(format!(
        "the file system does not give back what this save has written, so have its disks checked: {}",
        error.message
    ))
}
