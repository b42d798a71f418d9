//! The [branches](sheaf_core::descent) that this process may continue.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sheaf_core::FileName;
use sheaf_core::descent::Tip;

/// This process's last commit to each file. To lose one only makes the next commit begin a branch.
#[derive(Default)]
pub struct OwnTips(Mutex<BTreeMap<FileName, Tip>>);

impl OwnTips {
    /// Comes before a commit. No second commit gets the same tip, so a branch never forks.
    pub fn take(&self, file: &FileName) -> Option<Tip> {
        self.0.lock().remove(file)
    }

    /// Follows a commit that has succeeded.
    pub fn note(&self, file: &FileName, tip: Tip) {
        self.0.lock().insert(file.clone(), tip);
    }
}
