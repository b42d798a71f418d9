//! Following the cluster file while a process runs.
//!
//! Only its lists of servers and aggregators are followed. A file that cannot be read, is not
//! valid, or describes another cluster changes nothing.

use std::fs;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sheaf_core::{Cluster, SheafError, Status};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Site;

/// The cluster file, which one thread of the process reads at a time.
pub struct ClusterFile {
    /// The text that the file last had, and the cluster that came of it.
    last: Mutex<(String, Arc<Cluster>)>,
    look: Mutex<Option<Look>>,
}

/// One read of the file, which may never end.
#[derive(Clone)]
pub struct Look {
    pub began: Instant,
    pub ended: CancellationToken,
}

impl ClusterFile {
    pub fn new(site: &Site) -> Self {
        Self { last: Mutex::new((String::new(), site.cluster.clone())), look: Mutex::new(None) }
    }

    /// The cluster, without a look at the file.
    pub fn last(&self) -> Arc<Cluster> {
        self.last.lock().1.clone()
    }

    /// The look that is under way, or else a new one with a guard. Whoever gets the guard is to
    /// [`Self::read`] the file and then drop it.
    pub fn look(&self) -> (Look, Option<DropGuard>) {
        let mut current = self.look.lock();
        if let Some(look) = current.as_ref().filter(|look| !look.ended.is_cancelled()) {
            return (look.clone(), None);
        }
        let look = current.insert(Look { began: Instant::now(), ended: CancellationToken::new() });
        (look.clone(), Some(look.ended.clone().drop_guard()))
    }

    /// Reads the file again. If it cannot be used, the last lists stand.
    pub fn read(&self, site: &Site) {
        let unreadable = |why: &_| tracing::warn!("cannot read {}: {why}", site.path.display());
        let Ok(text) = fs::read_to_string(&site.path).inspect_err(unreadable) else { return };
        let (last_text, cluster) = &mut *self.last.lock();
        if text != *last_text {
            match revise(&site.cluster, &text) {
                Ok(revised) => *cluster = Arc::new(revised),
                Err(why) => tracing::warn!("ignoring the change to {}: {why}", site.path.display()),
            }
            *last_text = text;
        }
    }
}

/// Every other setting stays as it was when the process started.
fn revise(first: &Cluster, text: &str) -> Result<Cluster, SheafError> {
    let Cluster { id, servers, aggregators, keep, parity, .. } = Cluster::parse(text)?;
    if id != first.id {
        return Err(Status::Invalid.because(format!("it now describes another cluster, {id}")));
    }
    if (keep, parity) != (first.keep, first.parity) {
        tracing::warn!(
            "an edit of `parity` or `keep` in the cluster file changes nothing, since the catalog \
             has both. `sheaf status` says what to do"
        );
    }
    Ok(Cluster { servers, aggregators, ..first.clone() })
}
