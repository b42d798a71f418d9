//! The cluster file, of which every machine has a copy of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_core::Cluster;
use sheaf_net::Watched;

use super::{Site, World};

/// The copies that have been replaced. The compute nodes share the driver's.
pub type Copies = Watched<BTreeMap<Site, Arc<Cluster>>>;

impl World {
    pub fn replace_copy(&self, site: Site, cluster: &Arc<Cluster>) {
        self.copies.update(|copies| copies.insert(site, cluster.clone()));
    }

    pub(super) fn copy_at(&self, site: Site) -> Arc<Cluster> {
        let site = if matches!(site, Site::Node { .. }) { Site::Driver } else { site };
        self.copies.read(|copies| copies.get(&site).unwrap_or(&self.cluster).clone())
    }

    /// Does `work`, and starts it afresh whenever the copy at `site` changes, as the roles do.
    pub(super) async fn with_latest<F: Future>(
        &self,
        site: Site,
        work: impl Fn(Arc<Cluster>) -> F,
    ) -> F::Output {
        loop {
            let known = self.copy_at(site);
            let differs =
                |copies: &BTreeMap<_, _>| copies.get(&site).is_some_and(|now| *now != known);
            tokio::select! {
                biased;
                output = work(known.clone()) => return output,
                () = self.copies.wait_until(differs) => {}
            }
        }
    }
}
