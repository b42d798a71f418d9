//! An estimate of an image's live bytes: at each place, the densest band of any layer.
//!
//! Compaction cannot leave fewer bytes than that, so the rest count as stale. The boundaries of those
//! bands are where the image can be rewritten without leaving part of a large segment behind.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::band::{Band, Member};
use crate::image::Manifest;
use crate::range::scale;
use crate::{ByteRange, Cluster};

/// A large image is divided into this many ranges for each aggregator. Compacting one of them then
/// takes little time beside a full save.
const RANGES_PER_AGGREGATOR: u64 = 32;
/// The most spans in a range, so that compacting it reads from few segments.
const MAX_SPANS: usize = 24;

/// A range, with bytes spread evenly over it.
#[derive(Clone, Copy)]
struct Span {
    range: ByteRange,
    /// So many bytes in a range of so many.
    density: (u64, u64),
}

impl Span {
    /// The span of a band that has one range.
    fn of(fragment: &Band) -> Self {
        let range = fragment.hull();
        let (bytes, length) = match fragment.members().next() {
            Some(Member { segment, owner: None }) => (segment.bytes, segment.hull.len()),
            _ => (fragment.estimated_bytes(), range.len()),
        };
        Self { range, density: (bytes.min(length), length) }
    }

    fn cut_to(&self, within: ByteRange) -> Option<Self> {
        Some(Self { range: self.range.intersect(within)?, ..*self })
    }

    fn estimated_bytes(&self) -> u64 {
        scale(self.density.0, self.range.len(), self.density.1)
    }
}

/// Sorted, disjoint spans.
pub struct LiveBytes(Vec<Span>);

impl LiveBytes {
    pub fn of(image: &Manifest) -> Self {
        let mut spans: Vec<_> =
            image.bands().flat_map(Band::fragments).map(|fragment| Span::of(&fragment)).collect();
        spans.sort_by_key(|&Span { density: (bytes, length), .. }| {
            Reverse((u128::from(bytes) << 64) / u128::from(length.max(1)))
        });
        let mut by_end = BTreeMap::<u64, Span>::new();
        for span in spans {
            let later = by_end.range(span.range.start..).map(|(_, denser)| denser.range);
            let covered: Vec<_> = later.take_while(|other| other.start < span.range.end).collect();
            let uncovered = span.range.without(&covered).filter_map(|gap| span.cut_to(gap));
            by_end.extend(uncovered.map(|span| (span.range.end, span)));
        }
        Self(by_end.into_values().collect())
    }

    pub fn bytes_within(&self, range: ByteRange) -> u64 {
        let first = self.0.partition_point(|span| span.range.end <= range.start);
        self.0[first..]
            .iter()
            .map_while(|span| span.cut_to(range))
            .map(|it| it.estimated_bytes())
            .sum()
    }

    /// Divides the image into the ranges that are compacted as one: about a group each, or more in a large image.
    pub fn ranges(&self, cluster: &Cluster) -> Vec<ByteRange> {
        let most = RANGES_PER_AGGREGATOR * cluster.aggregators.len().max(1) as u64;
        let groups = self.bytes_within(ByteRange::ALL) / most / cluster.group_bytes();
        let grain = groups.max(1) * cluster.group_bytes();
        let mut ranges = Vec::<ByteRange>::new();
        let mut bytes = 0;
        let mut spans = 0;
        for part in self.0.iter().flat_map(|span| divide(span, grain)) {
            match ranges.last_mut() {
                Some(last) if bytes < grain / 2 && spans < MAX_SPANS => last.end = part.range.end,
                _ => {
                    ranges.push(part.range);
                    bytes = 0;
                    spans = 0;
                }
            }
            bytes += part.estimated_bytes();
            spans += 1;
        }
        ranges
    }
}

/// Cuts a span after every `grain` of its bytes, unless less than half of one would be left.
fn divide(span: &Span, grain: u64) -> impl Iterator<Item = Span> {
    let (range, bytes) = (span.range, span.estimated_bytes());
    let count = ((bytes + grain / 2) / grain).max(1);
    let edge = move |index| match index < count {
        true => range.start + scale(range.len(), index * grain, bytes),
        false => range.end,
    };
    (0..count).filter_map(move |index| span.cut_to(ByteRange::new(edge(index), edge(index + 1))))
}
