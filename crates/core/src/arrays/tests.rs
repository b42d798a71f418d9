use proptest::prelude::*;

use super::*;
use crate::Piece;
use crate::codec::{decode, encode};

fn array(name: &str, shape: &[u64]) -> Array {
    Block::whole(name, Element::Float64, Order::Fortran, shape).array().clone()
}

/// Where the cell at `index` is in a dense array of this shape.
fn flat(order: Order, shape: &[u64], index: &[u64]) -> u64 {
    let (axes, step) = (shape.iter().zip(index), |at, (cells, index)| at * cells + index);
    if order == Order::C { axes.fold(0, step) } else { axes.rev().fold(0, step) }
}

proptest! {
    #[test]
    fn rows_pair_every_cell_with_its_place_in_the_file(
        axes in prop::collection::vec([0..2u64, 0..4u64, 0..2u64, 0..2u64, 0..2u64], 0..5),
        order in prop::sample::select(vec![Order::C, Order::Fortran]),
    ) {
        let list = |of: fn([u64; 5]) -> u64| axes.iter().copied().map(of).collect::<Vec<_>>();
        let (start, count) = (list(|axis| axis[0]), list(|axis| axis[1]));
        let (before, after) = (list(|axis| axis[3]), list(|axis| axis[4]));
        let shape = list(|axis| axis[0] + axis[1] + axis[2]);
        let held = list(|axis| axis[3] + axis[1] + axis[4]);
        let block = Block::whole("a", Element::Int16, order, &shape);
        let block = block.part(&start, &count).halo(&before, &after);
        prop_assert_eq!(block.memory_bytes(), Ok(2 * held.iter().product::<u64>()));

        let cells = count.iter().fold(vec![vec![]], |cells: Vec<Vec<u64>>, count| {
            let along = |cell: Vec<u64>| (0..*count).map(move |at| [&cell[..], &[at]].concat());
            cells.into_iter().flat_map(along).collect()
        });
        let at = |shape: &[u64], first: &[u64], cell: &[u64]| {
            let index: Vec<_> = first.iter().zip(cell).map(|(first, step)| first + step).collect();
            2 * flat(order, shape, &index)
        };
        let pair = |cell: &Vec<u64>| (100 + at(&shape, &start, cell), 7 + at(&held, &before, cell));
        let mut expected: Vec<_> = cells.iter().map(pair).collect();
        expected.sort();
        let rows = block.rows(100, 7);
        let found = rows.pieces().flat_map(|(Piece { offset, length }, position)| {
            (0..length).step_by(2).map(move |step| (offset + step, position + step))
        });
        prop_assert_eq!(found.collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_slab_is_one_piece() {
    let block = Block::whole("a", Element::Int8, Order::C, &[10, 20, 30]);
    let slab = block.part(&[2, 0, 0], &[3, 20, 30]).halo(&[1, 0, 0], &[1, 0, 0]);
    assert_eq!(
        slab.rows(0, 0).pieces().collect::<Vec<_>>(),
        [(Piece { offset: 1200, length: 1800 }, 600)]
    );
}

#[test]
fn impossible_blocks_are_refused() {
    let whole = || Block::whole("a", Element::Int8, Order::C, &[4, 4]);
    let blocks = [
        whole().part(&[0], &[4]),
        whole().part(&[1, 0], &[4, 4]),
        whole().part(&[u64::MAX, 0], &[2, 4]),
        whole().halo(&[u64::MAX, 0], &[1, 0]),
    ];
    assert!(blocks.iter().all(|block| block.memory_bytes().is_err()));
}

#[test]
fn arrays_lie_in_the_order_of_their_names() {
    let (t, s) = (array("t", &[3, 2]), array("s", &[5]));
    let contents = Contents::new([t.clone(), s.clone(), t.clone()]).unwrap();
    assert_eq!(
        (contents.locate([&t, &s].into_iter()), contents.file_size()),
        (Ok(vec![40, 0]), 88)
    );
    assert_eq!(decode(&encode(&contents)), Ok(contents));
}

#[test]
fn lists_beyond_the_limits_are_neither_made_nor_decoded() {
    let many = |count: usize, width: usize| {
        (0..count).map(|index| array(&format!("{index:0width$}"), &[])).collect::<Vec<_>>()
    };
    let lists: [Vec<Array>; 5] = [
        vec![array("t", &[1]), array("t", &[2])],
        vec![array("", &[1])],
        vec![array("t", &[1; 9])],
        vec![array("t", &[1 << 40, 1 << 40])],
        many(MAX_ARRAYS + 1, 5),
    ];
    for list in lists {
        assert!(decode::<Contents>(&encode(&(&list, None::<Metadata>))).is_err());
        assert!(Contents::new(list).is_err());
    }
    let longest = Contents::new(many(MAX_ARRAYS, MAX_NAME)).unwrap();
    assert!(decode(&encode(&longest)) == Ok(longest));
}

#[test]
fn attributes_are_limited_by_their_bytes_their_number_and_their_names() {
    let refusal = |count: usize, name_length: usize, value: Value| {
        let mut metadata = Metadata::default();
        for index in 0..count {
            let name = format!("{}{index:07}", "_".repeat(name_length - 7));
            metadata.attributes.set(&name, value.clone());
        }
        Contents::default().with_metadata(metadata).err().unwrap_or_default()
    };
    let numbers = |count| Value::Integers(vec![i64::MIN; count]);
    assert_eq!(refusal(2, 7, numbers(1 << 20)), "");
    assert!(refusal(2, 7, numbers((1 << 20) + 1)).contains("take 16777232 bytes"));
    assert!(refusal((1 << 20) + 1, 7, "".into()).contains("the limit is 16777216"));
    assert!(refusal(1 << 17, MAX_NAME, "".into()).contains("use shorter names"));
}

#[test]
fn metadata_is_decoded_only_with_the_arrays_that_it_describes() {
    let mut metadata = Metadata::default();
    metadata.array_mut("t").dimensions(["x"]);
    let decoded = |array| decode::<Contents>(&encode(&(vec![array], Some(encode(&metadata)))));
    assert_eq!(decoded(array("t", &[3])).unwrap().metadata(), &metadata);
    assert!(decoded(array("t", &[3, 3])).is_err() && decoded(array("s", &[3])).is_err());
}
