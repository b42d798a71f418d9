//! Lists with repeats, beside the plain ranges that they stand for.

use proptest::prelude::*;

use super::*;
use crate::codec::{decode, encode};

type Steps = Vec<(u64, u64)>;

fn ranges_of(steps: &Steps) -> impl Iterator<Item = ByteRange> + '_ {
    steps.iter().scan(0, |end, (gap, length)| {
        *end += gap + length;
        Some(ByteRange::new(*end - length, *end))
    })
}

/// A list of some laps and plain ranges, and all its ranges.
fn list() -> impl Strategy<Value = (Extents, Vec<ByteRange>)> {
    let steps = prop::collection::vec((0..4u64, 1..4u64), 1..150);
    let part = (steps, 0..20u64, 1..9u64, 0..3u64, 0..4u64);
    prop::collection::vec(part, 0..5).prop_map(|parts| {
        let (mut extents, mut plain) = (Extents::default(), Vec::new());
        for (steps, gap, unit, slack, laps) in parts {
            let origin = extents.hull().end + gap;
            let mut lap = Extents::from_iter(ranges_of(&steps));
            let period = lap.hull().end * unit + slack;
            for start in (0..laps.max(1)).map(|index| origin + index * period) {
                let in_file =
                    |it: ByteRange| ByteRange::at(start + it.start * unit, it.len() * unit);
                plain.extend(ranges_of(&steps).map(in_file));
            }
            lap.share();
            match laps {
                0 => plain[extents.count()..].iter().for_each(|range| extents.push(*range)),
                _ => extents.push_laps(&lap, origin, unit, period, laps),
            }
        }
        (extents, plain)
    })
}

fn cut(plain: &[ByteRange], within: ByteRange) -> Vec<ByteRange> {
    plain.iter().filter_map(|range| range.intersect(within)).collect()
}

fn bytes_of(plain: &[ByteRange]) -> u64 {
    plain.iter().map(|range| range.len()).sum()
}

proptest! {
    #[test]
    fn a_slice_of_repeats_is_read_and_measured_as_its_ranges_are(
        (whole, plain) in list(),
        outer in (0..3000u64, 0..20_000u64),
        inner in (0..6000u64, 0..6000u64),
        count in 1..300usize,
    ) {
        prop_assert_eq!(&Vec::from_iter(whole.iter()), &plain);
        let outer = ByteRange::at(outer.0, outer.1);
        let (extents, plain) = (whole.cut_to(outer), cut(&plain, outer));
        let extents: Extents = decode(&encode(&extents)).unwrap();
        prop_assert_eq!(&extents, &Extents::from_iter(plain.iter().copied()));
        prop_assert_eq!((extents.count(), extents.bytes()), (plain.len(), bytes_of(&plain)));
        prop_assert_eq!(extents.hull(), plain.iter().copied().reduce(ByteRange::cover).unwrap_or_default());

        let within = ByteRange::at(inner.0, inner.1);
        let bytes_before = |offset| bytes_of(&cut(&plain, ByteRange::new(0, offset)));
        let expected = Vec::from_iter(cut(&plain, within).into_iter().map(|it| (it, bytes_before(it.start))));
        prop_assert_eq!(&Vec::from_iter(extents.packed_within(within)), &expected);
        prop_assert_eq!(&Vec::from_iter(extents.abridged(within).packed_within(within)), &expected);
        let mut folded = Vec::new();
        extents.packed_within(within).for_each(|item| folded.push(item));
        prop_assert_eq!(&folded, &expected);
        let position = bytes_before(within.start);
        prop_assert_eq!(extents.packed(within), ByteRange::new(position, bytes_before(within.end)));

        let later = cut(&plain, ByteRange::new(within.start, u64::MAX));
        prop_assert_eq!(extents.offset_of(position), later.first().map(|first| first.start));
        prop_assert_eq!(extents.number_at(position), plain.len() - later.len());
        let end = position + bytes_of(&later[..count.min(later.len())]);
        prop_assert_eq!(extents.end_of_ranges(position, count), end);
    }

    #[test]
    fn batches_give_the_list_back((extents, plain) in list(), count in 1..200usize) {
        let (mut patterns, mut found) = (Vec::new(), Vec::new());
        for batch in extents.batches(count) {
            found.extend(decode::<Packed>(&encode(&batch)).unwrap().unpack(&mut patterns).unwrap().iter());
        }
        prop_assert_eq!(found, plain);
    }

    #[test]
    fn any_numbers_make_a_sound_repeat_or_an_error(
        repeats in prop::collection::vec([number(), number(), number(), number(), number(), number()], 1..3),
    ) {
        let pattern = |_| Pattern::decode(vec![1, 2, 0, 1]);
        if let Ok(extents) = Extents::decode_with(&repeats, pattern, Vec::new()) {
            let hull = extents.hull();
            prop_assert!(ByteRange::ALL.contains(hull) && extents.bytes() <= hull.len());
            prop_assert_eq!(extents.packed(hull).len(), extents.bytes());
            prop_assert!(extents.iter().take(20).is_sorted_by(|a, b| !a.is_empty() && a.end <= b.start));
        }
    }
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..3u64, 4 => 0..30u64, 1 => (0..64u32).prop_map(|bit| 1 << bit), 1 => Just(u64::MAX)]
}

#[test]
fn a_pattern_is_held_and_sent_once_however_often_it_is_repeated() {
    let mut lap = Extents::from_iter((0..5000).map(|id| ByteRange::at(3 * id, 1)));
    lap.share();
    let mut extents = Extents::default();
    (0..10).for_each(|array| extents.push_laps(&lap, array << 30, 4 + array, 1 << 20, 10));
    assert_eq!(extents.count(), 500_000);
    let sent: usize = extents.batches(1000).map(|batch| encode(&batch).len()).sum();
    assert!(sent < 2 * lap.encoded_len() && extents.footprint() < 5 * lap.footprint());
}

#[test]
fn repeats_that_overlap_or_leave_the_file_are_malformed() {
    let decode = |repeats: &[PackedRepeat], rest: &[u8]| {
        Extents::decode_with(repeats, |_| Pattern::decode(vec![1, 2]), rest.to_vec()).is_ok()
    };
    let sound = [0, 10, 8, 24, 3, 20];
    assert!(
        decode(&[sound], &[49, 1]) && !decode(&[sound], &[48, 1]) && !decode(&[sound, sound], &[])
    );
    for (index, wrong) in
        [(1, 1 << 60), (2, 0), (3, 23), (3, 1 << 60), (4, 16), (5, 0), (5, 1 << 60)]
    {
        let mut repeat = sound;
        repeat[index] = wrong;
        assert!(!decode(&[repeat], &[]), "{repeat:?}");
    }
}

#[test]
fn a_message_with_a_flood_of_repeats_is_refused() {
    let of = |count| decode::<Packed>(&encode(&(0u8, vec![[0u64; 6]; count], 0u8))).is_ok();
    assert!(of(1 << 18) && !of((1 << 18) + 1));
}
