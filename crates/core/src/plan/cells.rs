//! Where to cut the file.
//!
//! The cells are in order, none is empty, and together they are the whole file. The sketch and the
//! old image decide only how even they are, never whether a byte is covered.

use super::cost::LEAST_GROUPS;
use super::sketch::Sketch;
use crate::band::Band;
use crate::image::{Manifest, Segment};
use crate::{ByteRange, Cluster};

/// Cells for each aggregator, in a large call. More cells balance better, and less is lost with an
/// aggregator. Fewer cells mean fewer objects and a shorter manifest.
const CELLS_PER_AGGREGATOR: u64 = 32;
const MAX_CELLS: u64 = 1 << 14;
/// The most ranges of old bands that may start in one cell.
const MAX_FRAGMENTS: u64 = 48;
/// In the image of one task, a segment or a range may start for every so many bytes of a stripe:
/// 1,024 of them with the largest stripe. At its first offset there are also up to 5,120 segments of
/// a gathered band, from nodes and strands, and one of every other layer. A segment without its parts
/// takes under 1.3 KB, so the message that grants a task has about 8 MB at most.
const STRIPE_PER_START: u64 = 1024;
const LEAST_STARTS: u64 = 4;

enum CutPoint {
    Cost(u64),
    OldFragment { bytes: u64 },
}

/// Cuts `0..file_size` into cells of about equal cost, and gives them in order.
///
/// Cuts fall where ranges of the `old` image start if that is near enough, so that a read takes
/// whole segments and a save replaces whole segments. Otherwise they fall on group boundaries, or
/// on stripe boundaries where pieces are so small that a cell is less than a group.
pub fn cut(cluster: &Cluster, sketch: Sketch, old: &Manifest, file_size: u64) -> Vec<ByteRange> {
    let fair_share = |total| share(cluster, total);
    let (target, old_target) = (fair_share(sketch.cost()), fair_share(old.estimated_bytes()));
    let forced = if old.layers.is_empty() { target } else { target + target / 2 };

    let fragments = old.bands().flat_map(Band::fragments).map(|fragment| {
        (fragment.hull().start, CutPoint::OldFragment { bytes: fragment.estimated_bytes() })
    });
    let points = sketch.points().map(|(offset, cost)| (offset, CutPoint::Cost(cost)));
    let mut points: Vec<_> = fragments.chain(points).filter(|(at, _)| *at < file_size).collect();
    points.sort_by_key(|(offset, _)| *offset);

    let (mut cells, mut start) = (Vec::new(), 0);
    let (mut cost, mut old_bytes, mut old_fragments) = (0u64, 0u64, 0);
    for (offset, point) in points {
        let end = match point {
            CutPoint::Cost(_) if cost >= forced => align(cluster, start, offset),
            CutPoint::OldFragment { .. }
                if cost >= target / 2
                    || old_bytes >= old_target * 3 / 2
                    || old_fragments >= MAX_FRAGMENTS =>
            {
                offset
            }
            _ => start,
        };
        if start < end && end < file_size {
            cells.push(ByteRange::new(start, end));
            (start, cost, old_bytes, old_fragments) = (end, 0, 0, 0);
        }
        match point {
            // The cut may have been rounded up past this point.
            CutPoint::Cost(_) if offset < start => {}
            CutPoint::Cost(more) => cost = cost.saturating_add(more),
            CutPoint::OldFragment { bytes } => {
                (old_bytes, old_fragments) = (old_bytes + bytes, old_fragments + 1)
            }
        }
    }
    cells.extend((start < file_size).then_some(ByteRange::new(start, file_size)));
    cells.into_iter().flat_map(|cell| divide(cluster, cell, old)).collect()
}

/// Divides `range` so that what `image` has in each part fits in the message that grants a task,
/// however many nodes and saves have written it. Nearly always there is one part.
pub fn divide(cluster: &Cluster, range: ByteRange, image: &Manifest) -> Vec<ByteRange> {
    let mut starts = Vec::new();
    for band in image.cut_to(range).bands() {
        let first_offset = |segment: &Segment| Some(band.ranges_within(segment.hull).next()?.start);
        starts.extend(band.members().filter_map(|member| first_offset(&member.segment)));
        starts.extend(band.ranges().iter().skip(1).map(|range| range.start));
    }
    // What is already there at the first offset is in the first part, wherever that ends.
    starts.retain(|start| *start > range.start);
    starts.sort_unstable();
    let most = (cluster.stripe / STRIPE_PER_START).max(LEAST_STARTS);
    let inner = starts.into_iter().step_by(most as usize).skip(1);
    let mut cuts: Vec<_> = [range.start].into_iter().chain(inner).chain([range.end]).collect();
    cuts.dedup();
    cuts.windows(2).map(|pair| ByteRange::new(pair[0], pair[1])).collect()
}

/// The same cells, each moved back to start at a stripe, so that no two writers share one.
pub fn whole_stripes(stripe: u64, cells: &[ByteRange]) -> Vec<ByteRange> {
    let starts = cells.iter().map(|cell| cell.start / stripe * stripe);
    let mut cuts: Vec<_> = starts.chain(cells.last().map(|last| last.end)).collect();
    cuts.dedup();
    cuts.windows(2).map(|pair| ByteRange::new(pair[0], pair[1])).collect()
}

/// The cost of one cell: enough to be worth its objects, unless aggregators would get too few.
fn share(cluster: &Cluster, total: u64) -> u64 {
    let (aggregators, group) = (cluster.aggregators.len().max(1) as u64, cluster.group_bytes());
    let least = (total / aggregators / 4).clamp(group, LEAST_GROUPS * group);
    (total / (aggregators * CELLS_PER_AGGREGATOR).min(MAX_CELLS)).max(least)
}

/// The boundary nearest to `offset`, for a cell from `start`.
fn align(cluster: &Cluster, start: u64, offset: u64) -> u64 {
    let group = cluster.group_bytes();
    let unit = if offset.saturating_sub(start) >= group / 2 { group } else { cluster.stripe };
    (offset + unit / 2) / unit * unit
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_FILE_SIZE;
    use crate::testing::cluster;

    fn cells_of(ranges: &[ByteRange], file_size: u64) -> Vec<ByteRange> {
        let mut sketch = Sketch::default();
        for (rank, range) in ranges.iter().enumerate() {
            let total = crate::plan::cost(range.len(), 1);
            sketch.merge(Sketch::of([*range].into_iter(), total, 1 << 18, rank as u64));
        }
        let cells = cut(&cluster(10, 8), sketch, &Manifest::default(), file_size);
        assert_eq!((cells[0].start, cells[cells.len() - 1].end), (0, file_size));
        assert!(cells.windows(2).all(|pair| pair[0].end == pair[1].start));
        cells
    }

    #[test]
    fn a_dense_file_is_cut_evenly_on_group_boundaries() {
        let ranges: Vec<_> =
            (0..100).map(|rank| ByteRange::at(rank * 80_000_000, 80_000_000)).collect();
        let cells = cells_of(&ranges, 8_000_000_000);
        assert!(cells.iter().all(|cell| cell.start % (8 << 20) == 0 && cell.len() <= 40 << 20));
        assert!((200..=260).contains(&cells.len()), "{}", cells.len());
    }

    #[test]
    fn cells_follow_the_cost_and_not_the_extent() {
        let mut ranges: Vec<_> = (1..1000).map(|rank| ByteRange::at(rank << 50, 10)).collect();
        ranges.push(ByteRange::at(1 << 40, 1 << 30));
        let cells = cells_of(&ranges, MAX_FILE_SIZE);
        let heaviest =
            cells.iter().filter_map(|cell| cell.intersect(ranges[999])).map(ByteRange::len);
        assert!(heaviest.max() <= Some(40 << 20));
        assert!(cells.len() <= 70, "{}", cells.len());
    }
}
