//! Where the cells of a map go, against a cell-by-cell count.

use proptest::prelude::*;

use super::*;

/// For each cell in memory, its place in the file: `slower` slabs, each of `ids`, each of `faster` cells.
fn expected(ids: &[i64], owned: usize, [slower, mapped, faster]: [u64; 3]) -> Vec<Option<u64>> {
    let mut places = Vec::new();
    for slab in 0..slower {
        for (index, id) in ids.iter().enumerate() {
            let id = u64::try_from(*id).ok().filter(|_| index < owned);
            places
                .extend((0..faster).map(|cell| id.map(|id| (slab * mapped + id) * faster + cell)));
        }
    }
    places
}

fn found(rows: Rows, cells: usize) -> Vec<Option<u64>> {
    let mut places = vec![None; cells];
    for (piece, position) in rows.pieces() {
        for cell in 0..piece.length / 2 {
            places[((position - 500) / 2 + cell) as usize] = Some((piece.offset - 90) / 2 + cell);
        }
    }
    places
}

proptest! {
    #[test]
    fn a_save_takes_the_owned_cells_and_a_load_fills_all_but_the_padding(
        shape in [1u64..4, 1..4, 1..4, 1..4],
        (first, count) in (0usize..4, 1usize..5),
        order in prop::sample::select(&[Order::C, Order::Fortran][..]),
        drawn in prop::collection::vec(-2i64..99, 0..12),
        owned in 0usize..13,
    ) {
        let axes = first..4.min(first + count);
        let [before, mapped, after] = [0..axes.start, axes.clone(), axes.end..4]
            .map(|axes| shape[axes].iter().product::<u64>());
        let sizes = if order == Order::C { [before, mapped, after] } else { [after, mapped, before] };
        let ids = Vec::from_iter(drawn.iter().map(|&id| if id < 0 { id } else { id % mapped as i64 }));
        let owned = owned.min(ids.len());
        let map = Map::new(&ids, owned).unwrap();
        let block = Block::whole("t", Element::Int16, order, &shape).by_map(&map, axes);
        let cells = (before * after) as usize * ids.len();
        prop_assert_eq!(block.memory_bytes(), Ok(2 * cells as u64));
        prop_assert_eq!(found(block.rows(90, 500), cells), expected(&ids, owned, sizes));
        prop_assert_eq!(found(block.rows_to_load(90, 500), cells), expected(&ids, ids.len(), sizes));
    }
}

#[test]
fn a_map_that_does_not_suit_its_array_is_refused_by_name() {
    let whole = || Block::whole("t", Element::Int8, Order::C, &[2, 3]);
    let by = |ids: &[i64], owned, axes| whole().by_map(&Map::new(ids, owned).unwrap(), axes);
    for (block, words) in [
        (by(&[0, 3], 1, 1..2), "has cell 3"),
        (by(&[i64::MAX, i64::MIN], 2, 0..2), "has cell 9223372036854775807"),
        (by(&[0], 2, 0..1), "owns 2 cells"),
        (by(&[0], 1, 1..3), "axes 1..3"),
        (by(&[0], 1, 1..1), "axes 1..1"),
        (by(&[0], 1, 0..1).halo(&[0, 1], &[0, 0]), "halo"),
        (by(&[0], 1, 0..1).part(&[0, 0], &[2, 1]), "cannot be a part"),
    ] {
        let why = block.memory_bytes().unwrap_err();
        assert!(why.contains(words) && why.contains("t: int8[2][3]"), "{why}");
    }
}
