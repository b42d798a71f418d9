//! Putting segments on top of an image without reading or compacting anything, as a draft does.

use std::sync::Arc;

use super::without;
use crate::band::{Band, bands_within};
use crate::image::{Manifest, Segment};
use crate::{ByteRange, Cluster, MAX_FILE_SIZE};

/// An image that is deeper than this anywhere is compacted. A reader holds an index for each layer.
pub const MAX_DEPTH: usize = 64;
/// The most layers that are added before the image is next considered for compaction.
const MAX_NEW_LAYERS: usize = 32;

/// The layers of the first of `segments`, each over those before it, and how many that is. It is
/// no fewer than `least`.
pub fn layers_of(segments: &[Arc<Segment>], least: usize) -> (Manifest, usize) {
    let (mut new, mut count) = (Manifest::default(), 0);
    while count < segments.len() && (count < least || new.layers.len() < MAX_NEW_LAYERS) {
        new.put_on_top(Band::whole(segments[count].clone()));
        count += 1;
    }
    (new, count)
}

impl Manifest {
    /// The same image, with nothing in the sorted `holes`.
    pub fn without(&self, holes: &[ByteRange]) -> Self {
        let layers = self.layers.iter().map(|layer| without(layer, holes));
        Self { fills: crate::fills::without(&self.fills, holes), ..Self::of(layers) }
    }

    /// The image with `new` over it. `hidden` are sorted ranges of which `new` has every byte.
    pub fn under(&self, new: Self, hidden: &[ByteRange]) -> Self {
        let mut image = Self::of(self.layers.iter().map(|layer| without(layer, hidden)));
        image.fills.clone_from(&self.fills);
        new.layers.into_iter().rev().flatten().for_each(|band| image.put_on_top(band));
        image
    }

    /// Adds `band` to the lowest layer that is above all that it meets. A gathered layer takes none.
    fn put_on_top(&mut self, band: Band) {
        let has_room = |layer: &&Vec<Band>| {
            !layer.first().is_some_and(Band::is_gathered)
                && bands_within(layer, band.hull()).next().is_none()
        };
        match self.layers.iter().take_while(has_room).count().checked_sub(1) {
            None => self.layers.insert(0, vec![band]),
            Some(lowest) => insert(&mut self.layers[lowest], band),
        }
    }

    /// About how many of its bytes lie where `new` may have some.
    pub fn bytes_under(&self, new: &Self) -> u64 {
        let under = |top: &Band| self.cut_to(top.hull()).estimated_bytes();
        new.bands().map(under).fold(0, u64::saturating_add)
    }

    /// The most layers that lie over each other anywhere.
    pub fn depth(&self) -> usize {
        let ranges = self.bands().flat_map(Band::ranges);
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

/// Adds `band` to a `layer` in which nothing counts within its hull.
fn insert(layer: &mut Vec<Band>, band: Band) {
    let hull = band.hull();
    let position = layer.partition_point(|other| other.hull().end <= hull.start);
    match layer.get(position) {
        // It lies in a hole of another band, which becomes two so that hulls stay disjoint.
        Some(around) if around.hull().start < hull.end => {
            let before = around.cut_to(ByteRange::new(0, hull.start));
            let after = around.cut_to(ByteRange::new(hull.end, MAX_FILE_SIZE));
            layer.splice(position..=position, [before, Some(band), after].into_iter().flatten());
        }
        _ => layer.insert(position, band),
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
        Arc::new(Segment {
            id,
            hull,
            bytes: hull.len(),
            shrinkage: 0,
            has_directory: false,
            index,
            parts: Vec::new(),
        })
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
                let (new, count) = layers_of(&rest[..rest.len().min(60)], 0);
                image = image.under(new, &[rest[0].hull]);
                rest = &rest[count..];
            }
            prop_assert!(image.is_sound());
            for byte in (0..240).map(|offset| ByteRange::at(offset, 1)) {
                let shown = image.cut_to(byte).layers.first().map(|top| top[0].members().next().unwrap().segment.id);
                let last = segments.iter().rfind(|it| it.hull.intersect(byte).is_some());
                prop_assert_eq!(shown, last.map(|it| it.id));
            }
        }
    }

    #[test]
    fn segments_that_must_go_together_do_however_many_layers_they_make() {
        let piled: Vec<_> = (0..50).map(|n| segment(n, ByteRange::at(0, 1))).collect();
        assert_eq!([0, 40].map(|least| layers_of(&piled, least).1), [MAX_NEW_LAYERS, 40]);
    }

    #[test]
    fn segments_that_do_not_meet_share_a_layer() {
        let apart: Vec<_> = (0..99).map(|n| segment(n, ByteRange::at(u64::from(n), 1))).collect();
        let (image, count) = layers_of(&apart, 0);
        assert_eq!((image.layers.len(), image.depth(), count), (1, 1, 99));
    }
}
