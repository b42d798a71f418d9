//! Walks over real node lists, held against a model that is a set of offsets for each rank.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;
use crate::listing::NodeLists;
use crate::table::Overlaps;
use crate::{MAX_FILE_SIZE, SheafError};

const NODES: usize = 3;

type Offsets = BTreeSet<u64>;

#[derive(Debug, Clone)]
struct Case {
    /// Rank `r` is on node `r % NODES`.
    ranks: Vec<Offsets>,
    layer: Offsets,
    cell: ByteRange,
    limits: Limits,
    parcel: usize,
}

fn offsets(ranges: impl Iterator<Item = ByteRange>) -> Offsets {
    ranges.flat_map(|range| range.start..range.end).collect()
}

fn extents(offsets: &Offsets) -> Extents {
    let offsets: Vec<_> = offsets.iter().copied().collect();
    offsets
        .chunk_by(|a, b| a + 1 == *b)
        .map(|run| ByteRange::at(run[0], run.len() as u64))
        .collect()
}

fn content(offset: u64) -> u8 {
    crate::codec::scramble(offset) as u8
}

/// Pieces near the start of the file, and a few near its greatest end.
fn some_offsets() -> impl Strategy<Value = Offsets> {
    let start = prop_oneof![8 => 0..3000u64, 1 => MAX_FILE_SIZE - 500..MAX_FILE_SIZE - 300];
    let length = prop_oneof![40 => 1..5u64, 1 => 1..300u64];
    prop::collection::vec((start, length), 0..300).prop_map(|pieces| {
        offsets(pieces.into_iter().map(|(at, length)| ByteRange::at(at, length)))
    })
}

fn cases() -> impl Strategy<Value = Case> {
    let limits = (1..2000u64, 1..300usize, 1..900usize, 1..900usize).prop_map(
        |(bytes, extents, pieces, lookahead)| Limits { bytes, extents, pieces, lookahead },
    );
    let cell = (0..500u64, prop_oneof![2500..3000u64, Just(MAX_FILE_SIZE)])
        .prop_map(|(start, end)| ByteRange::new(start, end));
    (prop::collection::vec(some_offsets(), 0..8), some_offsets(), cell, limits, 1..700usize)
        .prop_map(|(ranks, layer, cell, limits, parcel)| Case {
            ranks,
            layer,
            cell,
            limits,
            parcel,
        })
}

impl Case {
    fn without_overlaps(mut self) -> Self {
        let mut taken = Offsets::new();
        self.ranks.iter_mut().for_each(|rank| rank.retain(|offset| taken.insert(*offset)));
        self
    }

    fn in_cell(&self, offsets: &Offsets) -> Offsets {
        offsets.range(self.cell.start..self.cell.end).copied().collect()
    }

    fn walk(&self, overlaps: Overlaps) -> Result<Vec<Window>, SheafError> {
        // The layer is listed like a fourth node.
        let mut lists = vec![NodeLists::default(); NODES + 1];
        let placed = (0..NODES).cycle().zip(&self.ranks).chain([(NODES, &self.layer)]);
        for (rank, (source, offsets)) in (0..).map(Rank).zip(placed) {
            assert!(lists[source].describe(rank, true, extents(offsets)));
        }
        let mut walk = Walk::new(self.cell, NODES + 1, overlaps, self.limits);
        let mut windows = Vec::new();
        loop {
            let (sources, limit) = match walk.step()? {
                Next::List { sources, limit } => (sources, limit),
                Next::Done => return Ok(windows),
                Next::Window(window) => {
                    windows.push(window);
                    continue;
                }
            };
            assert!(!sources.is_empty());
            for (source, range) in sources {
                let mut listing = lists[source].list(range, limit);
                if source < NODES {
                    walk.listed(source, Arc::new(listing));
                } else {
                    let extents = listing.ranks.pop().map(|(_, extents)| extents);
                    walk.inherited(source, listing.until, extents.unwrap_or_default());
                }
            }
        }
    }

    /// Moves a window both ways, and notes in `moved` which offsets each rank was asked for.
    fn exchange(&self, window: &Window, moved: &mut [Vec<u64>]) {
        let gaps = offsets(window.gaps.iter());
        let expected = offsets(window.extents.iter()).into_iter();
        let expected =
            expected.map(|offset| if gaps.contains(&offset) { 0 } else { content(offset) });
        let mut buffer = vec![0; window.extents.bytes() as usize];
        for parcel in window.parcels(None, self.parcel, window.extents.bytes()) {
            let mut packed = Vec::new();
            for ranges in &parcel.ranks {
                let rank = ranges.rank.0 as usize;
                let held = self.ranks[rank].range(ranges.range.start..ranges.range.end);
                assert_eq!(
                    (rank % NODES, held.clone().count()),
                    (parcel.source, ranges.bytes as _)
                );
                moved[rank].extend(held.clone());
                packed.extend(held.copied().map(content));
            }
            assert!(packed.len() == parcel.bytes && parcel.bytes <= self.parcel);
            parcel.place(&packed, &mut buffer);
            let mut gathered = vec![0; parcel.bytes];
            parcel.gather(&buffer, &mut gathered);
            assert_eq!(gathered, packed);
        }
        assert_eq!(buffer, expected.collect::<Vec<_>>());
        assert_eq!(self.take_in_packets(window), buffer);
    }

    /// Fills a window as the leaders would, if each were lent it and had no slot.
    fn take_in_packets(&self, window: &Window) -> Vec<u8> {
        let mut lists = NodeLists::default();
        for (rank, offsets) in (0..).map(Rank).zip(&self.ranks) {
            assert!(lists.describe(rank, true, extents(offsets)));
        }
        let mut buffer = vec![0; window.extents.bytes() as usize];
        for share in (0..NODES).map(|node| window.share_of(node, crate::testing::attempt(1))) {
            for packet in Parcel::packets_of(&share, &lists, self.parcel) {
                let [ranges] = packet.ranks[..] else { panic!("{packet:?}") };
                let offsets = &self.ranks[ranges.rank.0 as usize];
                let held = offsets.range(ranges.range.start..ranges.range.end);
                let packed = Vec::from_iter(held.copied().map(content));
                assert!(packed.len() == packet.bytes && packet.bytes <= self.parcel);
                packet.place(&packed, &mut buffer);
            }
        }
        buffer
    }

    fn check(&self, windows: &[Window]) {
        let mut moved = vec![Vec::new(); self.ranks.len()];
        for window in windows {
            assert!((1..=self.limits.bytes).contains(&window.extents.bytes()));
            assert!(window.extents.count() <= self.limits.extents);
            let pieces: usize = window.holdings.iter().map(|(_, places)| places.count()).sum();
            let merged_at_once = 2 * (self.limits.lookahead + NODES + self.ranks.len());
            assert!(pieces <= self.limits.pieces + merged_at_once);
            self.exchange(window, &mut moved);
        }
        let in_order = |offsets: &Offsets| Vec::from_iter(self.in_cell(offsets));
        assert_eq!(moved, self.ranks.iter().map(in_order).collect::<Vec<_>>());

        let declared: Offsets = self.ranks.iter().flatten().copied().collect();
        let all = |part: fn(&Window) -> &Extents| -> Vec<u64> {
            windows.iter().flat_map(|window| offsets(part(window).iter())).collect()
        };
        assert_eq!(all(|window| &window.extents), in_order(&(&declared | &self.layer)));
        assert_eq!(all(|window| &window.gaps), in_order(&(&self.layer - &declared)));
    }
}

proptest! {
    #[test]
    fn a_save_pulls_every_declared_byte_once_and_inherits_the_rest(case in cases()) {
        let case = case.without_overlaps();
        case.check(&case.walk(Overlaps::Refuse).unwrap());
    }

    #[test]
    fn a_load_gives_every_rank_its_bytes_however_they_overlap(case in cases()) {
        case.check(&case.walk(Overlaps::Allow).unwrap());
    }

    #[test]
    fn one_shared_byte_fails_a_save(case in cases(), choice: prop::sample::Index) {
        let mut case = case.without_overlaps();
        let declared: Vec<_> = case.ranks.iter().flat_map(|rank| case.in_cell(rank)).collect();
        prop_assume!(!declared.is_empty());
        let shared = *choice.get(&declared);
        let owner = case.ranks.iter().position(|rank| rank.contains(&shared)).unwrap();
        case.ranks.push([shared].into());
        let message = case.walk(Overlaps::Refuse).unwrap_err().message;
        for rank in [owner, case.ranks.len() - 1] {
            prop_assert!(message.contains(&format!("rank {rank}'s")), "{message}");
        }
    }
}
