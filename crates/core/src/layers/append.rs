//! Putting segments on top of an image without reading or compacting anything, as a draft does.

use std::sync::Arc;

use super::without;
use crate::image::{Manifest, Segment, Slice, bands, slices_within};
use crate::{ByteRange, Cluster};

/// An image that is deeper than this anywhere is compacted. A reader holds an index for each layer.
pub const MAX_DEPTH: usize = 64;
/// The most layers that are added before the image is next considered for compaction.
const MAX_NEW_LAYERS: usize = 32;

/// The layers of the first of `segments`, each over those before it, and how many that is.
pub fn layers_of(segments: &[Arc<Segment>]) -> (Manifest, usize) {
    let (mut new, mut count) = (Manifest::default(), 0);
    while count < segments.len() && new.layers.len() < MAX_NEW_LAYERS {
        new.put_on_top(Slice::whole(segments[count].clone()));
        count += 1;
    }
    (new, count)
}

impl Manifest {
    /// The image with `new` over it. `hidden` are sorted ranges of which `new` has every byte.
    pub fn under(&self, new: Self, hidden: &[ByteRange]) -> Self {
        let shown = self.layers.iter().map(|layer| without(layer, hidden));
        let mut image = Self { layers: shown.filter(|layer| !layer.is_empty()).collect() };
        new.layers.into_iter().rev().flatten().for_each(|slice| image.put_on_top(slice));
        image
    }

    /// Adds `slice` to the lowest layer that is above all that it meets. A gathered layer takes none.
    fn put_on_top(&mut self, slice: Slice) {
        let has_room = |layer: &&Vec<Slice>| {
            let position = layer.partition_point(|it| it.range.end <= slice.range.start);
            layer.first().is_none_or(|it| it.owner.is_none())
                && layer.get(position).is_none_or(|next| slice.range.end <= next.range.start)
        };
        match self.layers.iter().take_while(has_room).count().checked_sub(1) {
            None => self.layers.insert(0, vec![slice]),
            Some(lowest) => {
                let layer = &mut self.layers[lowest];
                layer.insert(layer.partition_point(|it| it.range < slice.range), slice);
            }
        }
    }

    /// About how many of its bytes lie where `new` may have some.
    pub fn bytes_under(&self, new: &Self) -> u64 {
        let under = |top: &Slice| -> u64 {
            let slices = self.layers.iter().flat_map(|layer| slices_within(layer, top.range));
            slices.map(|slice| slice.estimated_bytes()).sum()
        };
        new.slices().map(under).fold(0, u64::saturating_add)
    }

    /// The most layers that lie over each other anywhere.
    pub fn depth(&self) -> usize {
        let ranges = self.layers.iter().flat_map(|layer| bands(layer)).map(|band| band[0].range);
        let mut edges: Vec<_> = ranges.flat_map(|it| [(it.start, 1), (it.end, -1)]).collect();
        edges.sort_unstable();
        let depths = edges.into_iter().scan(0isize, |depth, (_, step)| {
            *depth += step;
            Some(*depth as usize)
        });
        depths.max().unwrap_or(0)
    }

    /// How much the image of a file of `size` bytes needs compaction: zero unless it is too deep, or more
    /// than half of it is stale.
    pub fn excess(&self, cluster: &Cluster, size: u64) -> u64 {
        let stale = self.estimated_bytes().saturating_sub(2 * (size + cluster.group_bytes()));
        stale.saturating_add(self.depth().saturating_sub(MAX_DEPTH) as u64)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::image::Index;
    use crate::{AttemptId, Call, Epoch, ObjectId, RunId};

    fn segment(serial: u32, hull: ByteRange) -> Arc<Segment> {
        let attempt = AttemptId { run: RunId(1), call: Call(1) };
        let id = ObjectId { attempt, epoch: Epoch(1), serial };
        let index = Index::Inline(Default::default());
        Arc::new(Segment { id, hull, bytes: hull.len(), index, parts: Vec::new() })
    }

    proptest! {
        #[test]
        fn the_last_segment_shows_at_each_byte(
            ranges in prop::collection::vec((0..200u64, 1..40u64), 0..150),
        ) {
            let ranges = ranges.into_iter().map(|(start, length)| ByteRange::at(start, length));
            let segments: Vec<_> = (0..).zip(ranges).map(|(n, hull)| segment(n, hull)).collect();
            let (mut image, mut rest) = (Manifest::default(), &segments[..]);
            while !rest.is_empty() {
                let (new, count) = layers_of(&rest[..rest.len().min(60)]);
                image = image.under(new, &[rest[0].hull]);
                rest = &rest[count..];
            }
            prop_assert!(image.is_sound());
            for byte in (0..240).map(|offset| ByteRange::at(offset, 1)) {
                let shown = image.cut_to(byte).slices().next().map(|slice| slice.segment.id);
                let last = segments.iter().rfind(|it| it.hull.intersect(byte).is_some());
                prop_assert_eq!(shown, last.map(|it| it.id));
            }
        }
    }

    #[test]
    fn segments_that_do_not_meet_share_a_layer() {
        let apart: Vec<_> = (0..99).map(|n| segment(n, ByteRange::at(u64::from(n), 1))).collect();
        let (image, count) = layers_of(&apart);
        assert_eq!((image.layers.len(), image.depth(), count), (1, 1, 99));
    }
}
