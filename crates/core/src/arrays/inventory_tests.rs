//! What ranks list together, and who then saves each cell.

use proptest::prelude::*;

use super::*;
use crate::Rank;

fn field(name: &str, shape: &[u64]) -> Block {
    Block::whole(name, Element::Uint8, Order::C, shape)
}

/// What a rank lists, with units for each array and this `value` in the replicated ones.
fn listed(rank: usize, blocks: &[Block], value: u128) -> Inventory {
    let mut metadata = Metadata::default();
    for block in blocks {
        metadata.array_mut(&block.array().name).attribute("units", "K");
    }
    let contents = Contents::new(blocks.iter().map(|block| block.array().clone())).unwrap();
    Inventory::new(Rank(rank as u32), contents.with_metadata(metadata).unwrap(), blocks, |_| value)
}

fn merged(all: impl IntoIterator<Item = Inventory>) -> Inventory {
    all.into_iter().reduce(|a, b| a.merge(b).unwrap()).unwrap()
}

/// How often each cell of the one array is held or found to be in a gap, and the survey's calls.
fn times_saved(ranks: &[Vec<Block>]) -> (Vec<u32>, usize) {
    let own: Vec<_> = ranks.iter().enumerate().map(|(rank, it)| listed(rank, it, 0)).collect();
    let arrangement = Arrangement::of(&merged(own.clone()));
    let survey = |rank: usize| {
        Survey::new(&arrangement, Rank(rank as u32), ranks.len() as u32, &ranks[rank])
    };
    let mut surveys: Vec<_> = (0..ranks.len()).filter_map(survey).collect();
    if surveys.is_empty() {
        assert!(arrangement.can_be_saved());
    }
    let mut calls = 0;
    while !surveys.is_empty()
        && let Some(pages) = surveys.iter().map(Survey::next_page).collect::<Option<Vec<_>>>()
    {
        let job = merged(own.iter().zip(pages).map(|(own, page)| own.clone().surveying(page)));
        surveys.iter_mut().for_each(|survey| survey.hear(&job));
        calls += 1;
    }
    let layout = arrangement.layout();
    let rows =
        |block: &Block| block.rows(layout.locate([block.array()].into_iter()).unwrap()[0], 0);
    let held = ranks.iter().flatten().map(rows);
    let gaps = surveys.iter().flat_map(|survey| &survey.gaps);
    let filled = gaps.map(|gap| {
        let any = ranks.iter().flatten().next().unwrap().clone();
        rows(&any.part(&gap.start, &gap.lengths()))
    });
    let mut times = vec![0; layout.file_size() as usize];
    for (piece, _) in held.chain(filled).flat_map(|rows| Vec::from_iter(rows.pieces())) {
        times[piece.offset as usize..][..piece.length as usize].iter_mut().for_each(|it| *it += 1);
    }
    (times, calls)
}

proptest! {
    #[test]
    fn every_cell_of_an_omitted_array_is_held_or_in_exactly_one_gap(
        tile in [1u64..4, 1..4, 1..4],
        owners in prop::collection::vec(0usize..12, 18),
        ranks in 2usize..10,
        order in prop::sample::select(&[Order::C, Order::Fortran][..]),
    ) {
        let shape = [3 * tile[0], 3 * tile[1], 2 * tile[2]];
        let mut blocks = vec![Vec::new(); ranks];
        // The last rank lists nothing, and a tile whose owner does not exist is a gap.
        for (index, owner) in (0u64..).zip(owners).filter(|(_, owner)| *owner < ranks - 1) {
            let start = [index % 3 * tile[0], index / 3 % 3 * tile[1], index / 9 * tile[2]];
            blocks[owner].push(Block::whole("salt", Element::Uint8, order, &shape).part(&start, &tile));
        }
        prop_assert!(times_saved(&blocks).0.iter().all(|times| *times == 1));
    }
}

#[test]
fn a_long_survey_takes_pages() {
    let cells = |first: u64| {
        (0..2500).map(|index| field("salt", &[7500]).part(&[3 * index + first], &[1])).collect()
    };
    assert_eq!(times_saved(&[cells(0), cells(2), Vec::new()]), (vec![1; 7500], 3));
}

#[test]
fn ranks_that_list_the_same_arrays_in_any_order_guess_right_and_no_others_do() {
    let sea = field("sea", &[2]);
    let ice = field("ice", &[2]);
    let is_settled = |lists: [&[Block]; 2]| {
        let own = [0, 1].map(|rank| listed(rank, lists[rank], 0));
        merged(own.map(|own| own.clone().laid_out_by(&Arrangement::if_all_list(&own)))).is_settled()
    };
    let both = [sea.clone(), ice.clone()];
    assert!(is_settled([&both, &[ice, sea]]));
    assert!(!is_settled([&both, &both[..1]]));
    assert!(!is_settled([&[], &both]));
}

#[test]
fn a_kept_arrangement_is_outdated_once_another_rank_leaves_a_gap() {
    let job = |count, guess: Option<&Arrangement>| {
        let own = [listed(0, &[field("sea", &[4]).part(&[0], &[count])], 0), listed(1, &[], 0)];
        merged(own.map(|own| guess.into_iter().fold(own, Inventory::laid_out_by)))
    };
    let kept = Arrangement::of(&job(4, None));
    assert!(job(4, Some(&kept)).is_settled());
    assert!(!job(3, Some(&kept)).is_settled());
    assert!(!job(3, Some(&Arrangement::of(&job(3, None)))).is_settled());
}

#[test]
fn a_dissenter_differs_from_the_lowest_rank_in_whatever_order_they_merge() {
    let seed = [field("seed", &[])];
    let values = [5, 5, 6];
    for order in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        let job = merged(order.map(|rank| listed(rank, &seed, values[rank])));
        let refusal = job.check_replicated().unwrap_err();
        assert!(refusal.message.contains("rank 0 and rank 2"), "{refusal}");
    }
}

#[test]
fn rank_zero_speaks_only_for_ranks_that_differ_in_nothing_but_their_blocks() {
    let sea = |start| field("sea", &[4]).part(&[start], &[1]);
    let seed = field("seed", &[]);
    let zero = Declaration::in_full(listed(0, &[sea(0), seed.clone()], 5));
    let one = Declaration::abridged(&listed(1, &[seed.clone(), sea(1)], 5));
    let speaks_for = |two: Inventory| {
        let two = Declaration::abridged(&two);
        let orders = [[&zero, &one, &two], [&two, &one, &zero], [&zero, &two, &one]];
        let merged =
            |all: [&Declaration; 3]| all.into_iter().cloned().reduce(|a, b| a.merge(b).unwrap());
        orders.map(|all| merged(all).unwrap().speaks_for_all())
    };
    let alike = [sea(2), seed.clone()];
    assert_eq!(speaks_for(listed(2, &alike, 5)), [true; 3]);

    let guessing = listed(2, &alike, 5);
    let bare = guessing.contents().layout();
    for other in [
        listed(2, &alike, 6),
        listed(2, &alike[..1], 5),
        listed(2, &[field("sea", &[4]), seed.clone()], 5),
        listed(2, &[field("sea", &[5]).part(&[2], &[1]), seed], 5),
        Inventory::new(Rank(2), bare, &alike, |_| 5),
        guessing.clone().laid_out_by(&Arrangement::if_all_list(&guessing)),
    ] {
        assert_eq!(speaks_for(other), [false; 3]);
    }
}
