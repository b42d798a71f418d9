use proptest::prelude::*;

use super::*;
use crate::Rank;
use crate::band::{Band, Member};
use crate::extents::Extents;
use crate::testing::{cluster, segment};

const MIB: u64 = 1 << 20;

fn lists_of(ranks: impl IntoIterator<Item = Extents>) -> NodeLists {
    let mut lists = NodeLists::default();
    for (rank, extents) in (0..).zip(ranks) {
        for (number, batch) in extents.batches(1 << 12).enumerate() {
            assert!(lists.describe(Rank(rank), number == 0, batch));
        }
    }
    lists
}

/// Pieces of this `length` in `range`, a `step` apart.
fn every(range: ByteRange, step: u64, length: u64) -> Extents {
    (range.start..range.end).step_by(step as usize).map(|at| ByteRange::at(at, length)).collect()
}

/// The sheets of an image that has so many `stored` bytes in its first 16 MiB.
fn sheets(lists: &NodeLists, stored: u64) -> Option<Vec<ByteRange>> {
    let all = ByteRange::at(0, 16 * MIB);
    let member = Member { segment: segment(0, all, stored), owner: None };
    let image = Manifest::of([vec![Band::new(vec![all], vec![member])]]);
    let sheets = Sheets::of(&cluster(10, 0), lists, ByteRange::ALL, &image)?;
    Some(sheets.ranges(8 * MIB).collect())
}

#[test]
fn what_nobody_wants_is_left_out_however_many_want_the_rest() {
    let wanted = [ByteRange::at(77, MIB), ByteRange::at(2 * MIB, 9 * MIB)];
    let lists = lists_of(vec![Extents::from_iter(wanted); 20]);
    let expected = [wanted[0], ByteRange::at(2 * MIB, 8 * MIB), ByteRange::at(10 * MIB, MIB)];
    assert_eq!(sheets(&lists, 16 * MIB).unwrap(), expected);
}

#[test]
fn a_sparse_reader_gets_sheets_only_if_its_pieces_are_tiny_and_little_else_is_stored() {
    let all = ByteRange::at(0, 16 * MIB);
    let (tiny, long) = (lists_of([every(all, 128, 32)]), lists_of([every(all, 16 << 10, 4 << 10)]));
    assert!(sheets(&tiny, 4 * MIB).is_some());
    assert!(sheets(&tiny, 16 * MIB).is_none());
    assert!(sheets(&long, 4 * MIB).is_none());
    assert!(sheets(&lists_of([every(all, 1024, 8)]), 0).is_none());
    assert!(sheets(&lists_of([every(ByteRange::at(0, 1 << 59), 1 << 50, 8)]), 0).is_none());
}

#[test]
fn a_masked_field_beside_a_full_one_has_sheets() {
    let (full, masked) = (ByteRange::at(0, 6 * MIB), ByteRange::at(8 * MIB, 8 * MIB));
    let lists = lists_of([every(full, 64, 64), every(masked, 512, 8)]);
    assert_eq!(sheets(&lists, lists.bytes_within(ByteRange::ALL)).unwrap().len(), 2);
}

proptest! {
    #[test]
    fn each_wanted_byte_is_packed_once_and_in_order(
        ranks in prop::collection::vec(prop::collection::vec((0..30u64, 1..90u64), 0..60), 1..5),
        cell in (0..500u64, 1..5000u64),
        most in 1..700usize,
    ) {
        let ranks = Vec::from_iter(ranks.into_iter().map(|steps| {
            let piece = |end: &mut u64, (gap, length)| {
                *end += gap + length;
                Some(ByteRange::new(*end - length, *end))
            };
            Extents::from_iter(steps.into_iter().scan(0, piece))
        }));
        let (lists, cell) = (lists_of(ranks.clone()), ByteRange::at(cell.0, cell.1));
        let cluster = Cluster { stripe: 64, ..cluster(10, 0) };
        let Some(sheets) = Sheets::of(&cluster, &lists, cell, &Manifest::default()) else {
            return Ok(());
        };
        let bytes_of = |range: ByteRange| (range.start..range.end).map(|at| (at % 251) as u8);
        let mut given = vec![Vec::new(); ranks.len()];
        for range in sheets.ranges(512) {
            let sheet = Vec::from_iter(bytes_of(range));
            for part in takers(&lists, range).into_iter().flat_map(|all| packets(&lists, all, most)) {
                let mut packet = vec![0; part.bytes as usize];
                pack(&lists, part, &sheet, range.start, &mut packet);
                given[part.rank.0 as usize].extend(packet);
            }
        }
        for (extents, given) in ranks.iter().zip(given) {
            prop_assert_eq!(given, Vec::from_iter(extents.within(cell).flat_map(bytes_of)));
        }
    }
}
