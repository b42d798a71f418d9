//! Following the cluster file while a process runs.
//!
//! Only its lists of servers and aggregators are followed. A file that cannot be read, is not
//! valid, or describes another cluster changes nothing.

use std::fs;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::{Cluster, SheafError, Status};

use super::Site;

/// The text that the cluster file last had, and the cluster that came of it.
pub struct ClusterFile(Mutex<(String, Arc<Cluster>)>);

impl ClusterFile {
    pub fn new(site: &Site) -> Self {
        Self(Mutex::new((String::new(), site.cluster.clone())))
    }

    /// Reads the file again. If it cannot be used, the last lists stand.
    pub fn read(&self, site: &Site) -> Arc<Cluster> {
        let text = fs::read_to_string(&site.path);
        let (last_text, cluster) = &mut *self.0.lock();
        let unreadable = |why: &_| tracing::warn!("cannot read {}: {why}", site.path.display());
        let Ok(text) = text.inspect_err(unreadable) else { return cluster.clone() };
        if text != *last_text {
            match revise(&site.cluster, &text) {
                Ok(revised) => *cluster = Arc::new(revised),
                Err(why) => tracing::warn!("ignoring the change to {}: {why}", site.path.display()),
            }
            *last_text = text;
        }
        cluster.clone()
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
