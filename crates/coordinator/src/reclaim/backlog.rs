//! The files of a folder that a process has yet to reclaim in the background.

use std::collections::BTreeSet;
use std::sync::Arc;

use sheaf_core::FileName;
use sheaf_net::Watched;

/// The reclaiming that a job does in the background, after its calls. Clones share it.
#[derive(Clone, Default)]
pub struct ReclaimBacklog(Arc<Watched<Backlog>>);

#[derive(Default)]
struct Backlog {
    /// The files that have been used since the last round began.
    files: BTreeSet<FileName>,
    has_worker: bool,
}

impl ReclaimBacklog {
    /// Adds `file`. If this returns true, the caller must [take](Self::take) until nothing is left.
    pub(super) fn add(&self, file: FileName) -> bool {
        self.0.update(|backlog| {
            backlog.files.insert(file);
            !std::mem::replace(&mut backlog.has_worker, true)
        })
    }

    /// The files for the next round. After `None`, the worker must stop.
    pub(super) fn take(&self) -> Option<BTreeSet<FileName>> {
        self.0.update(|backlog| {
            backlog.has_worker = !backlog.files.is_empty();
            backlog.has_worker.then(|| std::mem::take(&mut backlog.files))
        })
    }

    pub(super) async fn until_idle(&self) {
        self.0.wait_until(|backlog| !backlog.has_worker).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_worker_also_takes_the_files_that_are_added_during_its_round() {
        let (backlog, name) = (ReclaimBacklog::default(), |name| FileName::new(name).unwrap());
        assert!(backlog.add(name("a")));
        assert_eq!(backlog.take(), Some([name("a")].into()));
        assert!(!backlog.add(name("b")));
        assert_eq!(backlog.take(), Some([name("b")].into()));
        assert_eq!(backlog.until_idle().now_or_never(), None);

        assert_eq!(backlog.take(), None);
        assert_eq!(backlog.until_idle().now_or_never(), Some(()));
        assert!(backlog.add(name("c")));
    }
}
