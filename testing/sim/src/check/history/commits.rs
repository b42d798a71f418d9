//! The order of a file's commits, for checks that look at the file system itself.

use std::sync::Arc;

use sheaf_core::AttemptId;

use super::{History, Image};

impl History {
    /// The number of the last state in which `file` had no checkpoint.
    pub fn last_removal(&self, file: &str) -> usize {
        let model = self.0.lock();
        let states = model.files.get(file).map_or(&[][..], Vec::as_slice);
        states.iter().rposition(|state| state.kept.is_empty()).unwrap_or(0)
    }

    /// The checkpoint that `attempt` committed to `file`, and the number of the state that began then.
    pub fn commit_of(&self, file: &str, attempt: AttemptId) -> Option<(usize, Arc<Image>)> {
        let model = self.0.lock();
        let newest = model.files.get(file)?.iter().map(|state| state.kept.last());
        newest.enumerate().find_map(|(state, image)| {
            Some((state, image.filter(|image| image.attempt == attempt)?.clone()))
        })
    }
}
