//! The densest slice at each place of an image, whichever layer it is in.
//!
//! Folding cannot leave fewer bytes than the backbone has, so the rest count as stale. Its seams
//! are where the image can be rewritten without leaving part of a large segment behind.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::image::{Manifest, Slice, slices_within};
use crate::range::scale;
use crate::{ByteRange, Cluster};

/// In a large image. One plot is then little work beside a full save, even for one aggregator.
const PLOTS_AN_AGGREGATOR: u64 = 32;
/// The most slices of the backbone in a plot, which bounds the message that grants it.
const MAX_SLICES: usize = 24;

/// Sorted, disjoint slices.
pub struct Backbone(Vec<Slice>);

impl Backbone {
    pub fn of(image: &Manifest) -> Self {
        let mut slices: Vec<_> = image.slices().collect();
        slices.sort_by_key(|Slice { segment, .. }| {
            Reverse((u128::from(segment.bytes) << 64) / u128::from(segment.hull.len().max(1)))
        });
        let mut by_end = BTreeMap::<u64, Slice>::new();
        for slice in slices {
            let later = by_end.range(slice.range.start..).map(|(_, denser)| denser.range);
            let covered: Vec<_> = later.take_while(|other| other.start < slice.range.end).collect();
            let uncovered = slice.range.without(&covered).filter_map(|gap| slice.cut_to(gap));
            by_end.extend(uncovered.map(|slice| (slice.range.end, slice)));
        }
        Self(by_end.into_values().collect())
    }

    pub fn bytes_within(&self, range: ByteRange) -> u64 {
        slices_within(&self.0, range).map(|slice| slice.estimated_bytes()).sum()
    }

    /// Divides it into *plots*, the units of folding: about a group each, or more in a large image.
    pub fn plots(&self, cluster: &Cluster) -> Vec<ByteRange> {
        let most = PLOTS_AN_AGGREGATOR * cluster.aggregators.len().max(1) as u64;
        let groups = self.bytes_within(ByteRange::ALL) / most / cluster.group_bytes();
        let grain = groups.max(1) * cluster.group_bytes();
        let (mut plots, mut bytes, mut slices) = (Vec::<ByteRange>::new(), 0, 0);
        for part in self.0.iter().flat_map(|slice| divide(slice, grain)) {
            match plots.last_mut() {
                Some(last) if bytes < grain / 2 && slices < MAX_SLICES => last.end = part.range.end,
                _ => {
                    plots.push(part.range);
                    (bytes, slices) = (0, 0);
                }
            }
            (bytes, slices) = (bytes + part.estimated_bytes(), slices + 1);
        }
        plots
    }
}

/// Cuts a slice after every `grain` of its bytes, unless less than half of one would be left.
fn divide(slice: &Slice, grain: u64) -> impl Iterator<Item = Slice> {
    let (range, bytes) = (slice.range, slice.estimated_bytes());
    let count = ((bytes + grain / 2) / grain).max(1);
    let edge = move |index| match index < count {
        true => range.start + scale(range.len(), index * grain, bytes),
        false => range.end,
    };
    (0..count).filter_map(move |index| slice.cut_to(ByteRange::new(edge(index), edge(index + 1))))
}
