//! Long series of saves, on images that have sizes but no bytes.

use super::*;
use crate::NodeId;
use crate::fingerprint::Fingerprint;
use crate::plan::NodeSet;
use crate::testing::KEY;
use crate::testing::{cluster, segment};

const MIB: u64 = 1 << 20;

struct Series {
    size: u64,
    image: Manifest,
    segments: u32,
}

impl Series {
    fn after_a_full_save(size: u64) -> Self {
        let mut series = Self { size, image: Manifest::default(), segments: 0 };
        series.save(ByteRange::at(0, size), 1_000_000);
        series
    }

    /// Cells that never fall in the same place twice.
    fn cells(&self, region: ByteRange, millionths: u64) -> Vec<(ByteRange, CellStats)> {
        let step = 16 * MIB + scramble(self.segments.into()) % (16 * MIB);
        let cell = |start: u64| {
            let cell = ByteRange::new(start, self.size.min(start + step));
            let bytes = cell.intersect(region).map_or(0, ByteRange::len) * millionths / 1_000_000;
            (cell, CellStats { bytes, nodes: NodeSet::of(NodeId(0)), ..CellStats::default() })
        };
        (0..self.size).step_by(step as usize).map(cell).collect()
    }

    /// Saves `millionths` of `region`, scattered. Gives the old bytes that had to be read.
    fn save(&mut self, region: ByteRange, millionths: u64) -> u64 {
        let cells = self.cells(region, millionths);
        let compactions = plan_compactions(&cluster(10, 8), &self.image, &cells);
        let ranges: Vec<_> = compactions.iter().map(|compaction| compaction.range).collect();
        assert!(ranges.windows(2).all(|pair| pair[0].end <= pair[1].start));
        let mut touched = cells.iter().filter(|(_, stats)| stats.bytes > 0);
        assert!(touched.all(|(cell, _)| cell.without(&ranges).next().is_none()));

        let written = compactions.iter().map(|Compaction { range, stats, absorbed, .. }| {
            self.segments += 1;
            let bytes = (absorbed.estimated_bytes() + stats.bytes).min(range.len());
            Band::whole(segment(self.segments, *range, bytes))
        });
        self.image = stack(&self.image, &compactions, written);
        compactions.iter().map(|compaction| compaction.absorbed.estimated_bytes()).sum()
    }

    /// Fails if any of 300 updates reads more than `percent` of the image, or leaves it too large.
    fn bears(mut self, millionths: u64, percent: u64, region: impl Fn(u64) -> ByteRange) {
        for round in 0..300 {
            let read = self.save(region(round), millionths);
            assert!(read <= self.size * percent / 100, "round {round} read {read}");
            let stored: u64 = self.image.segments().values().map(|segment| segment.bytes).sum();
            assert!(stored <= self.size * 3 / 2, "round {round} left {stored}");
            let depth = |at| self.image.cut_to(ByteRange::at(at, 1)).layers.len();
            let deepest = (0..self.size).step_by(7 * MIB as usize).map(depth).max();
            assert!(deepest <= Some(DEPTHS.end), "round {round} left {deepest:?} layers");
        }
    }
}

#[test]
fn a_full_save_reads_and_inherits_nothing() {
    let mut series = Series::after_a_full_save(256 * MIB);
    series.save(ByteRange::ALL, 20_000);
    assert_eq!(series.save(ByteRange::ALL, 1_000_000), 0);
    assert_eq!((series.image.layers.len(), series.image.estimated_bytes()), (1, 256 * MIB));
}

#[test]
fn no_scattered_update_pays_for_the_others() {
    for (millionths, percent) in [(100, 2), (5_000, 7), (20_000, 12), (100_000, 45)] {
        Series::after_a_full_save(2048 * MIB).bears(millionths, percent, |_| ByteRange::ALL);
    }
}

#[test]
fn a_small_image_is_folded_a_little_at_a_time() {
    Series::after_a_full_save(256 * MIB).bears(20_000, 20, |_| ByteRange::ALL);
}

#[test]
fn updates_of_one_region_leave_the_rest_alone() {
    let wandering = |round| ByteRange::at(scramble(round) % (2000 * MIB), 40 * MIB);
    Series::after_a_full_save(2048 * MIB).bears(1_000_000, 7, wandering);
    Series::after_a_full_save(2048 * MIB).bears(200_000, 9, |_| ByteRange::at(MIB, 200 * MIB));
}

#[test]
fn a_thin_layer_has_few_segments() {
    let mut series = Series::after_a_full_save(2048 * MIB);
    series.save(ByteRange::ALL, 20_000);
    assert!((8..=12).contains(&series.image.layers[0].len()));
}

#[test]
fn neighbours_in_different_layers_are_not_stale() {
    let half = |number| segment(number, ByteRange::at(u64::from(number) * MIB, MIB), MIB);
    let image = Manifest::unfilled([0, 1].map(|number| vec![Band::whole(half(number))]).into());
    assert_eq!(plan_compactions(&cluster(10, 8), &image, &[]), []);
}

#[test]
fn a_band_whose_nodes_lie_unevenly_is_not_stale() {
    let range = ByteRange::at(0, 64 * MIB);
    let member = |(number, length): (u32, u64)| Member {
        segment: segment(number, ByteRange::at(0, length), 16 * MIB),
        owner: Some(Fingerprint { key: KEY, product: [number as u8; 16] }),
    };
    let band = Band::new(vec![range], [(0, 32 * MIB), (1, 64 * MIB)].map(member).into());
    let image = Manifest::unfilled(vec![vec![band]]);
    assert_eq!(plan_compactions(&cluster(10, 8), &image, &[]), []);
}

#[test]
fn a_sliver_does_not_pin_a_segment() {
    let whole = Band::whole(segment(0, ByteRange::at(0, MIB), MIB));
    let sliver = whole.cut_to(ByteRange::at(0, 100)).unwrap();
    let compactions =
        plan_compactions(&cluster(10, 8), &Manifest::unfilled(vec![vec![sliver]]), &[]);
    assert_eq!(compactions[0].absorbed.estimated_bytes(), 100);
}

#[test]
fn updates_over_strands_leave_no_image_too_large() {
    let all = ByteRange::at(0, 2048 * MIB);
    let strand = |number| Member {
        segment: segment(number, all, all.len() / 4),
        owner: Some(Fingerprint { key: KEY, product: [number as u8; 16] }),
    };
    let image = Manifest::unfilled(vec![vec![Band::new(vec![all], (0..4).map(strand).collect())]]);
    let series = || Series { size: all.len(), image: image.clone(), segments: 4 };
    series().bears(20_000, 150, |_| all);
    series().bears(83_000, 150, |_| all);
    series().bears(1_000_000, 150, |round| ByteRange::at(round % 16 * 128 * MIB, 128 * MIB));
}
