//! Tables of blocks, beside those of the same rows as a plain list.

use proptest::prelude::*;

use super::*;
use crate::MAX_FILE_SIZE;
use crate::arrays::{Block, Element, Map, Order, Rows};
use crate::extents::Finder;
use crate::layout::Layout;

const SHAPE: [u64; 4] = [5, 4, 9, 6];
const ARRAY_BYTES: u64 = 2 * 5 * 4 * 9 * 6;

fn block() -> impl Strategy<Value = Block> {
    let whole = || Block::whole("t", Element::Int16, Order::C, &SHAPE);
    let axis = |cells: u64| prop_oneof![Just((0, cells)), (0..cells, 1..=cells)];
    let halo = || [0..2u64, 0..2, 0..2, 0..2];
    let boxes = (SHAPE.map(axis), halo(), halo()).prop_map(move |(axes, before, after)| {
        let count = [0, 1, 2, 3].map(|at| axes[at].1.min(SHAPE[at] - axes[at].0));
        whole().part(&axes.map(|(start, _)| start), &count).halo(&before, &after)
    });
    let ids = prop::collection::vec(-2i64..54, 0..30);
    let mapped = (ids, 0..3usize).prop_map(move |(ids, first)| {
        let cells = (SHAPE[first] * SHAPE[first + 1]) as i64;
        let ids = Vec::from_iter(ids.iter().map(|id| id % cells));
        whole().by_map(&Map::new(&ids, ids.len()).unwrap(), first..first + 2)
    });
    prop_oneof![boxes, mapped]
}

/// The position in memory of each byte of `ranges`, found a few bytes at a time.
fn positions(table: &Table, ranges: &[ByteRange]) -> Vec<u64> {
    let (mut finder, mut spans) = (Finder::new(table.extents()), table.spans(ByteRange::default()));
    let mut positions = Vec::new();
    for range in ranges {
        spans.select(finder.packed(*range));
        while spans.bytes() > 0 {
            spans.visit(7, |position, length| {
                positions.extend(position..position + length);
                length != 2
            });
        }
    }
    positions
}

/// For each byte of memory that a load of `table` fills, its offset in the file.
fn loaded(table: &Table, cut: u64) -> Vec<(u64, u64)> {
    let mut memory = std::collections::BTreeMap::new();
    let parts = [ByteRange::new(0, cut), ByteRange::new(cut, MAX_FILE_SIZE)];
    let found = positions(table, &parts).into_iter();
    memory.extend(found.zip(table.ranges().flat_map(|range| range.start..range.end)));
    for (from, to, length) in table.overlap_copies() {
        (0..length).for_each(|step| _ = memory.insert(to + step, memory[&(from + step)]));
    }
    memory.into_iter().collect()
}

proptest! {
    #[test]
    fn blocks_have_the_bytes_of_their_rows(
        blocks in prop::collection::vec((block(), 0..4u64), 0..4),
        cut in 0..4 * ARRAY_BYTES,
    ) {
        let place = |(index, (block, array)): (u64, &(Block, u64))| {
            block.memory_bytes().unwrap();
            block.rows_to_load(array * ARRAY_BYTES, index << 20)
        };
        let rows = Vec::from_iter((0..).zip(&blocks).map(place));
        let pieces = Vec::from_iter(rows.iter().flat_map(Rows::pieces));
        let bytes = |(piece, at): &(Piece, u64)| (*at..).zip(piece.offset..piece.offset + piece.length);
        let mut expected = Vec::from_iter(pieces.iter().flat_map(bytes));
        expected.sort_unstable();
        let table = Layout::Boxes(&rows).table(MAX_FILE_SIZE, Overlaps::Allow).unwrap();
        prop_assert_eq!(loaded(&table, cut), expected.clone());

        let end = expected.iter().map(|(_, offset)| offset + 1).max();
        prop_assert_eq!(table.furthest().map(|last| last.end), end);
        let is_refused = |size, overlaps| Layout::Boxes(&rows).table(size, overlaps).is_err();
        prop_assert!(end.is_none_or(|end| is_refused(end - 1, Overlaps::Allow)));
        let has_overlaps = table.totals().0 < expected.len() as u64;
        prop_assert_eq!(is_refused(MAX_FILE_SIZE, Overlaps::Refuse), has_overlaps);
        prop_assert_eq!(table.suits(MAX_FILE_SIZE, Overlaps::Refuse), !has_overlaps);
    }

    #[test]
    fn ranges_in_any_order_find_their_memory(
        ranges in prop::collection::vec((0..4000u64, 0..300u64), 0..20),
    ) {
        let pieces = Vec::from_iter((0..400).rev().map(|at| Piece { offset: 10 * at, length: 3 }));
        let table = Table::of_buffer(&pieces, 4000, Overlaps::Refuse).unwrap();
        let ranges = Vec::from_iter(ranges.iter().map(|(start, length)| ByteRange::at(*start, *length)));
        let offsets = ranges.iter().flat_map(|it| it.start..it.end).filter(|at| at % 10 < 3 && *at < 4000);
        let found = positions(&table, &ranges).into_iter();
        prop_assert!(found.eq(offsets.map(|at| 3 * (399 - at / 10) + at % 10)));
    }
}

#[test]
fn billions_of_rows_take_next_to_no_memory() {
    let ids = Vec::from_iter((0..5000).map(|place| place * 7919 % 5000 * 3));
    let map = Map::new(&ids, ids.len()).unwrap();
    let field = Block::whole("t", Element::Float64, Order::C, &[72, 15_000]).by_map(&map, 1..2);
    let cube = Block::whole("u", Element::Int8, Order::C, &[1 << 20, 3000, 4]);
    let cube = cube.part(&[0, 1, 1], &[1 << 20, 2000, 2]);
    let mut rows = Vec::from_iter((0..10).map(|array| field.rows(array << 24, array << 24)));
    rows.push(cube.rows(1 << 30, 1 << 30));
    let table = Layout::Boxes(&rows).table(MAX_FILE_SIZE, Overlaps::Refuse).unwrap();
    assert_eq!(table.totals().1, 720 * 5000 + (2000 << 20));
    assert!(table.extents().footprint() < 256 << 10);
    assert!(Table::footprint(Layout::Boxes(&rows).piece_count() as usize) < 1 << 20);
}
