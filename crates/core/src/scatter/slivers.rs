//! Whether writers really interleave, which a manifest cannot say.
//!
//! When ranks hold the blocks of a grid in order, every node has bytes of every variable, so all hulls overlap.
//! Yet only a few nodes meet in any one window. Reading by ranges is then as exact as scattering, and on
//! 64 machines took 81 s against 189. So the indexes of a few segments are looked at first.

use std::sync::Arc;

use super::straight_peers;
use crate::band::Band;
use crate::image::{Manifest, Segment};
use crate::{ByteRange, Cluster};

/// How many indexes are read.
const SAMPLES: usize = 3;

/// A few gathered segments from all over `image`.
pub fn samples(image: &Manifest) -> Vec<Arc<Segment>> {
    let members = || image.bands().filter(|band| band.is_gathered()).flat_map(Band::members);
    let step = members().count().div_ceil(SAMPLES).max(1);
    members().skip(step / 2).step_by(step).map(|member| member.segment.clone()).collect()
}

/// What some segments have in the windows of their file.
#[derive(Debug, Default)]
pub struct Slivers {
    bytes: u64,
    /// One for each segment in each window.
    count: u64,
}

impl Slivers {
    /// Counts one segment, given its `extents` in order.
    pub fn add(&mut self, cluster: &Cluster, extents: impl Iterator<Item = ByteRange>) {
        let window = cluster.group_bytes();
        let mut uncounted = 0;
        for extent in extents {
            let first = (extent.start / window).max(uncounted);
            uncounted = extent.end.div_ceil(window);
            self.count += uncounted.saturating_sub(first);
            self.bytes += extent.len();
        }
    }

    /// Whether so few of them fill a window that it had better be read by ranges.
    pub fn are_thick(&self, cluster: &Cluster) -> bool {
        let few = straight_peers(cluster).max(1) as u64;
        self.count > 0 && self.bytes / self.count >= cluster.group_bytes() / few
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    /// One of 512 nodes, which take turns at `across` pieces in a row for 4,096 rows.
    fn are_thick(across: u64) -> bool {
        let cluster = cluster(10, 512);
        let piece = |variable: u64, row: u64| {
            ByteRange::at((variable * 512 * 4096 + row * across) * 8138, 8138)
        };
        let rows = |variable| (0..4096).map(move |row| piece(variable, row));
        let mut slivers = Slivers::default();
        slivers.add(&cluster, (0..4).flat_map(rows));
        slivers.are_thick(&cluster)
    }

    #[test]
    fn only_the_nodes_that_share_a_window_count_however_their_hulls_overlap() {
        assert!(are_thick(2) && are_thick(8));
        assert!(!are_thick(17) && !are_thick(512));
    }
}
