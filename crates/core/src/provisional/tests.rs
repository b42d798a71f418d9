use proptest::collection::vec;
use proptest::prelude::*;

use super::Verdict::{Emptied, ProvisionalAfterWhole as Begins, StillProvisional as GoesOn, Whole};
use super::*;
use crate::RunId;
use crate::draft::DraftBase;
use crate::records::KeptCheckpoint;
use crate::testing::checkpoint;

fn writing(ranges: impl IntoIterator<Item = (u64, u64)>) -> Edits {
    let ranges = ranges.into_iter().map(|(start, end)| ByteRange::new(start, end));
    Edits { written: Written::new(ranges, Tally::default()), ..Edits::default() }
}

fn field(number: u64) -> Edits {
    writing([(10 * number, 10 * number + 10)])
}

fn verdicts(mut save: Save, closes: impl IntoIterator<Item = Edits>) -> Vec<Verdict> {
    closes.into_iter().map(|edits| save.close(&edits, 1 << 40)).collect()
}

fn found(size: u64) -> Save {
    Save::of_size(Phase::Found, size)
}

#[test]
fn a_save_in_several_opens_is_whole_only_at_its_last_close() {
    let closes = [0, 1, 2, 2, 0, 1].map(field);
    assert_eq!(verdicts(found(30), closes), [Begins, GoesOn, Whole, Begins, GoesOn, Whole]);
}

#[test]
fn the_first_close_of_the_second_save_does_not_pass_for_its_last() {
    for order in [[0, 1, 2], [2, 1, 0]] {
        let closes = [order, order].concat().into_iter().map(field);
        let expected = [Emptied, Begins, GoesOn, Begins, GoesOn, Whole];
        assert_eq!(verdicts(Save::default(), closes), expected);
    }
}

#[test]
fn a_save_that_begins_by_growing_the_file_does_not_put_later_ones_out_of_step() {
    // The saves are 0 1, 2 1 0, 2 1 0 and 2.
    let closes = [0, 1, 2, 1, 0, 2, 1, 0, 2].map(field);
    let expected = [Emptied, Begins, GoesOn, Begins, GoesOn, GoesOn, Begins, GoesOn, GoesOn];
    assert_eq!(verdicts(Save::default(), closes), expected);
    // These are 0 1, 2 0 1 and 2, in a file that another job has begun.
    let closes = [0, 1, 2, 0, 1, 2].map(field);
    assert_eq!(verdicts(found(20), closes), [Begins, Whole, Begins, Begins, GoesOn, GoesOn]);
}

#[test]
fn one_close_that_writes_everything_ends_the_doubt_that_growth_has_left() {
    let closes = [field(2), field(0), writing([(0, 30)]), field(0), field(1), field(2)];
    let expected = [Begins, Begins, Whole, Begins, GoesOn, Whole];
    assert_eq!(verdicts(Save::of_size(Phase::Whole, 20), closes), expected);
}

#[test]
fn a_header_that_every_close_rewrites_does_not_end_the_first_save() {
    let closes = [1, 2, 3, 1, 2, 3].map(|it| writing([(0, 5), (10 * it, 10 * it + 10)]));
    assert_eq!(verdicts(Save::default(), closes), [Emptied, Begins, GoesOn, Begins, GoesOn, Whole]);
}

#[test]
fn a_version_that_may_be_mixed_never_becomes_the_one_that_is_kept() {
    let closes = [writing([(0, 5), (30, 40)]), field(1)];
    assert_eq!(verdicts(Save::of_size(Phase::Whole, 30), closes), [Begins, GoesOn]);
}

#[test]
fn a_larger_save_over_another_jobs_is_whole_in_any_order() {
    assert_eq!(verdicts(found(20), [2, 1, 0].map(field)), [Begins, GoesOn, Whole]);
}

#[test]
fn bytes_that_are_cut_off_need_not_be_rewritten() {
    let cutting = |size| Edits { cut: Some(size), ..field(0) };
    let closes = [cutting(20), cutting(10), field(1), cutting(0)];
    assert_eq!(verdicts(found(30), closes), [Begins, Whole, Begins, Emptied]);
}

#[test]
fn a_gap_that_the_previous_save_has_left_need_not_be_written() {
    let padded = || writing([(0, 5), (10, 20)]);
    let mut save = Save::default();
    assert_eq!([(); 2].map(|()| save.close(&padded(), 20)), [Emptied, Whole]);
    assert_eq!(save.for_next_job().close(&padded(), 20), Whole);
}

#[test]
fn a_save_with_unknown_writes_is_taken_to_have_no_gap() {
    let mut save = Save::default();
    save.close(&Edits { has_unknown_writes: true, ..field(0) }, 30);
    assert_eq!(save.close(&field(0), 30), Begins);
}

#[test]
fn more_pieces_than_can_be_listed_still_add_up_to_a_whole_save() {
    let rank = |rank: u64| writing((0..5000).map(|it| (3 * it + rank, 3 * it + rank + 1)));
    let closes = [2, 0, 1, 2, 0, 1].map(rank);
    assert_eq!(verdicts(Save::default(), closes), [Emptied, Begins, GoesOn, Begins, GoesOn, Whole]);
    let reordered = [2, 0, 1, 0, 1, 2].map(rank);
    let twice_whole = [Begins, GoesOn, Whole, Begins, GoesOn, Whole];
    assert_eq!(verdicts(found(15_000), reordered.clone()), twice_whole);
    // In a file that this job has made, they may be the saves of a model that has gained a field.
    let in_doubt = [Emptied, Begins, GoesOn, Begins, GoesOn, GoesOn];
    assert_eq!(verdicts(Save::default(), reordered), in_doubt);
    assert_eq!(verdicts(found(15_000), [0, 1, 1].map(rank)), [Begins, GoesOn, GoesOn]);
}

proptest! {
    /// The first `few` saves of another job's file have two fields, and the rest have more. Each has any order.
    #[test]
    fn no_mix_passes_for_whole_however_a_job_grows_its_saves(
        few in 0..3usize,
        fields in 3..5u64,
        orders in vec(Just(vec![0, 1, 2, 3]).prop_shuffle(), 1..6),
    ) {
        let mut save = found(20);
        let mut saved_by = std::collections::BTreeMap::from([(0, usize::MAX), (1, usize::MAX)]);
        for (step, order) in orders.into_iter().enumerate() {
            for number in order.into_iter().filter(|it| *it < if step < few { 2 } else { fields }) {
                saved_by.insert(number, step);
                save.close(&field(number), 1 << 40);
                prop_assert!(save.is_provisional() || saved_by.values().all(|it| *it == step));
            }
        }
    }

    #[test]
    fn a_file_is_whole_only_once_each_byte_has_been_rewritten(
        closes in vec((0..4u64, 1..5u64, 1..4u64, 1..3000u64), 1..8),
    ) {
        const SIZE: u64 = 6000;
        let mut save = found(SIZE);
        let mut is_old = vec![true; SIZE as usize];
        for (start, gap, length, count) in closes {
            let starts = (0..count).map(|it| start + it * (length + gap - 1));
            let ranges = Vec::from_iter(starts.map(|it| (it.min(SIZE), (it + length).min(SIZE))));
            ranges.iter().for_each(|&(start, end)| is_old[start as usize..end as usize].fill(false));
            if save.close(&writing(ranges), SIZE) == Whole {
                prop_assert!(!is_old.contains(&true));
                break;
            }
        }
    }
}

/// The draft of a job whose closes have committed checkpoints 6 and 7, and which has leaked a handle.
fn after_two_closes() -> (DraftSave, DraftBase) {
    let draft = DraftSave { save: Some(Save::of_size(Phase::Whole, 30)), ..DraftSave::default() };
    (draft, DraftBase::after(&KeptCheckpoint { replaces: 1, ..checkpoint(7, &[]) }))
}

#[test]
fn a_leaked_handle_does_not_let_a_part_of_a_save_replace_the_whole_one() {
    for edits in [field(0), Edits { cut: Some(0), ..field(0) }] {
        let (mut draft, base) = after_two_closes();
        assert_eq!(draft.replaces(base), 2);
        draft.count(RunId(1), Some(&edits), 30, base);
        assert_eq!(draft.replaces(base), 0);
    }
}

#[test]
fn a_close_that_is_tried_again_counts_once() {
    let (mut draft, base) = after_two_closes();
    for (member, number) in [(1, 0), (2, 1), (3, 2), (3, 2)] {
        draft.count(RunId(member), Some(&field(number)), 30, base);
    }
    assert_eq!(draft.provisional_closes(), 0);
    assert!(draft.is_uncommitted, "another member may have committed its bytes as provisional");
}
