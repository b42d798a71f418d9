//! Sharing the copy of a flat file's close among the ranks that are waiting for that close.
//!
//! The close stays one process's attempt. It gives an *order*, each *copier* writes and syncs one range of
//! the unsealed image, and the close goes on when all have answered. So no copier outlives the copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::{mpsc, oneshot};
use serde::{Deserialize, Serialize};
use sheaf_core::image::{Manifest, Root, Segment};
use sheaf_core::{ByteRange, ObjectId};

use crate::attempt::Attempt;

/// A copier reads the manifest and some indexes, and syncs. That is not worth less than so many stripes.
const LEAST_STRIPES: u64 = 2;
/// More than these only wait for each other in the kernel.
const MOST_ON_A_NODE: u64 = 32;
/// The stripes that the encoded manifests of a node's copiers may take together.
const MANIFEST_STRIPES: u64 = 4;

/// Takes orders, and answers each with all its shares in their order.
pub type Copiers = mpsc::UnboundedSender<(CopyOrder, oneshot::Sender<Vec<CopiedShare>>)>;

/// A copy of a draft into an image.
#[derive(Serialize, Deserialize)]
pub struct CopyOrder {
    pub(crate) source: Root,
    /// The directory of the image.
    pub(crate) target: String,
    /// The name of the copiers' objects, but for their serials.
    pub(crate) first: ObjectId,
    size: u64,
    /// Shares meet only at multiples of this.
    grain: u64,
    most: u64,
    most_on_a_node: u64,
}

/// One copier's place among all.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CopyShare {
    pub(crate) index: u32,
    pub(crate) count: u32,
    /// How many of them its node has.
    pub(crate) on_node: u32,
}

/// What has become of a share.
#[derive(Serialize, Deserialize)]
pub struct CopiedShare {
    pub(crate) range: ByteRange,
    /// Its segments, if it is durable in the image.
    pub(crate) copied: Option<Vec<Arc<Segment>>>,
    /// The tries whose writes may still land.
    pub(crate) failed_tries: u32,
}

impl CopiedShare {
    pub(crate) fn not_begun(range: ByteRange) -> Self {
        Self { range, copied: None, failed_tries: 0 }
    }
}

impl CopyOrder {
    /// The share of `rank`, if it has one, among ranks that are on these `nodes`. The shares are in the
    /// order of their ranks. No node has a second copier before all have one.
    pub fn share_of(&self, rank: usize, nodes: &[u64]) -> Option<CopyShare> {
        let mut counts = BTreeMap::<u64, u64>::new();
        let mut chosen = Vec::new();
        for (rank, node) in nodes.iter().enumerate() {
            let count = counts.entry(*node).or_default();
            if *count < self.most_on_a_node {
                chosen.push((*count, rank));
            }
            *count += 1;
        }
        chosen.sort_unstable();
        chosen.truncate(self.most as usize);
        let ranks = || chosen.iter().map(|(_, rank)| *rank);
        ranks().any(|it| it == rank).then(|| CopyShare {
            index: ranks().filter(|it| *it < rank).count() as u32,
            count: chosen.len() as u32,
            on_node: ranks().filter(|it| nodes[*it] == nodes[rank]).count() as u32,
        })
    }

    pub(crate) fn range_of(&self, share: CopyShare) -> ByteRange {
        let grains = u128::from(self.size.div_ceil(self.grain));
        let start = |index| {
            let before = grains * u128::from(index) / u128::from(share.count);
            self.size.min(before as u64 * self.grain)
        };
        ByteRange::new(start(share.index), start(share.index + 1))
    }
}

impl Attempt<'_> {
    /// Has its copiers copy the first `size` bytes of the `manifest` at `root` into its image. Gives no
    /// shares if it has no copiers, or there is too little to share.
    pub(crate) async fn share_copy(
        &mut self,
        root: &Root,
        manifest: &Manifest,
        size: u64,
    ) -> Vec<CopiedShare> {
        let (Some(copiers), Some(grain), Some(folder)) =
            (self.copiers.clone(), self.copies_inherited, self.context.folder())
        else {
            return Vec::new();
        };
        let stripe = self.context.cluster.stripe;
        let stored = manifest.segments().values().map(|it| it.bytes).fold(0, u64::saturating_add);
        let most = (stored.min(size) / (LEAST_STRIPES * stripe)).min(size / grain);
        if most < 2 {
            return Vec::new();
        }
        // Lustre may tell one process of a machine about another's lost write, so those would take turns.
        let most_on_a_node = match folder.is_local(root).await {
            true => {
                (MANIFEST_STRIPES * stripe / root.blob.length().max(1)).clamp(1, MOST_ON_A_NODE)
            }
            false => 1,
        };
        let (source, target, first) = (root.clone(), self.target.clone(), self.new_object());
        let order = CopyOrder { source, target, first, size, grain, most, most_on_a_node };
        let (answer, answered) = oneshot::channel();
        copiers.unbounded_send((order, answer)).ok();
        answered.await.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::{AttemptId, Call, Epoch, RunId};

    use super::*;

    fn order(size: u64, most: u64, most_on_a_node: u64) -> CopyOrder {
        let attempt = AttemptId { run: RunId(1), call: Call(1) };
        let first = ObjectId { attempt, epoch: Epoch(1), serial: 0 };
        let (source, target) = Default::default();
        CopyOrder { source, target, first, size, grain: 100, most, most_on_a_node }
    }

    #[test]
    fn every_node_has_a_copier_before_any_has_two() {
        let nodes = [7, 7, 7, 3, 3, 3, 9];
        let on_node = |order: CopyOrder| {
            std::array::from_fn(|rank| order.share_of(rank, &nodes).map_or(0, |it| it.on_node))
        };
        assert_eq!(on_node(order(1000, 2, 32)), [1, 0, 0, 1, 0, 0, 0]);
        assert_eq!(on_node(order(1000, 4, 32)), [2, 2, 0, 1, 0, 0, 1]);
        assert_eq!(on_node(order(1000, 10, 1)), [1, 0, 0, 1, 0, 0, 1]);
        assert_eq!(on_node(order(1000, 10, 32)), [3, 3, 3, 3, 3, 3, 1]);
    }

    #[test]
    fn the_shares_cover_the_file_in_order_and_meet_between_grains() {
        let nodes = [1, 2, 1, 2, 3, 3, 3];
        for (size, most) in [(200, 2), (1001, 5), (999, 9), (1 << 60, 6)] {
            let order = order(size, most, 2);
            let mut end = 0;
            for share in (0..nodes.len()).filter_map(|rank| order.share_of(rank, &nodes)) {
                let range = order.range_of(share);
                assert!(range.start == end && end % 100 == 0 && !range.is_empty());
                end = range.end;
            }
            assert_eq!(end, size);
        }
    }
}
