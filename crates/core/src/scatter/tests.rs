use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;
use crate::band::{Band, Member};
use crate::codec::{decode, encode};
use crate::extents::Extents;
use crate::fills::Fill;
use crate::image::{Entry, Manifest};
use crate::message::job::Listing;
use crate::plan::CellStats;
use crate::testing::{KEY, cluster, segment};
use crate::{ByteRange, Cluster, NodeId, Rank};

const MIB: u64 = 1 << 20;

#[test]
fn a_node_talks_to_about_twice_the_root_of_all() {
    for nodes in [1, 2, 3, 7, 17, 768, 1025, 1056] {
        let groups = Groups::of(nodes as usize);
        let mut peers = vec![BTreeSet::new(); nodes as usize];
        for (from, to) in (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to))) {
            let relay = groups.relay(NodeId(from), NodeId(to));
            assert_eq!(groups.relay(relay, NodeId(to)), relay);
            for end in [from, to].into_iter().filter(|end| *end != relay.0) {
                peers[end as usize].insert(relay.0);
                peers[relay.0 as usize].insert(end);
            }
        }
        let most = peers.iter().map(BTreeSet::len).max().unwrap();
        assert!(most as f64 <= 2.0 * f64::from(nodes).sqrt() + 2.0, "{most} of {nodes}");
    }
}

#[test]
fn a_spare_relay_is_a_third_node_outside_the_senders_group() {
    for nodes in [4, 5, 7, 17, 100] {
        let groups = Groups::of(nodes as usize);
        for (from, to) in (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to))) {
            let (from, to) = (NodeId(from), NodeId(to));
            if ![from, to].contains(&groups.relay(from, to)) {
                continue;
            }
            let spare = groups.spare_relay(from, to).unwrap();
            assert!(spare != to && groups.group_of(spare) != groups.group_of(from));
        }
    }
}

#[test]
fn the_pages_of_a_keeper_that_fails_go_to_different_nodes() {
    let groups = Groups::of(8);
    let own = (0..5).map(|turn| Vec::from_iter(groups.keepers(3 + 8 * turn)));
    let own = Vec::from_iter(own);
    assert!(own.iter().all(|all| all[0] == own[0][0] && BTreeSet::from_iter(all).len() == 8));
    assert_eq!(BTreeSet::from_iter(own.iter().map(|keepers| keepers[1])).len(), 5);
}

/// The one page in which rank N of node N wants the Nth of the `lists`.
fn page_of(lists: &[Extents]) -> (Pages, PageWants<Vec<u8>>) {
    let pieces: usize = lists.iter().map(Extents::count).sum();
    let mut merge = PageMerge::new(vec![0xa5; pieces * PIECE_BYTES]);
    for (rank, extents) in (0..).zip(lists) {
        let ranks = vec![(Rank(rank), extents.clone())];
        merge.add(NodeId(rank), &Listing { until: ByteRange::ALL.end, ranks }).unwrap();
    }
    let page =
        Page { range: ByteRange::ALL, pieces: pieces as u32, nodes: (NodeId(0), NodeId(99)) };
    (Pages::new(vec![page]), merge.finish())
}

fn whole(hull: ByteRange) -> Band {
    Band::whole(segment(0, hull, 1))
}

/// Makes all offers of `stored` within `band`, each with room for `limit` wants, and checks what they find.
fn check_offers(lists: &[Extents], stored: &Extents, band: &Band, limit: u32) {
    let mut expected = Vec::new();
    for (rank, list) in (0..).zip(lists) {
        let counted = list.iter().flat_map(|piece| band.ranges_within(piece));
        for (range, position) in counted.flat_map(|range| stored.packed_within(range)) {
            let (position, length) = (position as u32, range.len() as u32);
            let (node, rank) = (NodeId(rank), Rank(rank));
            expected.push(Dab { node, position, rank, length, offset: range.start });
        }
    }
    let (pages, page) = page_of(lists);
    let mut offers = Offers::of(stored, band, &pages);
    let mut found = Vec::<Dab>::new();
    while !offers.is_empty() {
        let (unasked, known) = (offers.unasked_spans(stored), found.len());
        for mut offered in offers.next_batch(stored) {
            offered.offer.limit = offered.offer.limit.min(limit);
            let answer = decode(&encode(&page.answer(&offered.offer))).unwrap();
            offers.take(stored, offered, &answer, &mut found).unwrap();
        }
        assert!(found.len() - known <= limit as usize);
        assert!(found[known..].iter().all(|dab| unasked.iter().any(|it| it.contains(dab.span()))));
    }
    found.sort_unstable();
    expected.sort_unstable();
    assert_eq!(found, expected);
}

proptest! {
    #[test]
    fn offers_find_every_want_once_however_pieces_overlap(
        pieces in prop::collection::vec((0..300u64, 1..200u64), 0..40),
        offered in prop::collection::btree_set(0..40u64, 1..20),
        hole in (0..400u64, 1..50u64),
        limit in 1..20u32,
    ) {
        let list = |(start, length)| Extents::from_iter([ByteRange::at(start, length)]);
        let stored = offered.iter().map(|slot| ByteRange::at(slot * 10, 7)).collect();
        let band = whole(ByteRange::at(0, 500)).without(&[ByteRange::at(hole.0, hole.1)]).unwrap();
        check_offers(&Vec::from_iter(pieces.into_iter().map(list)), &stored, &band, limit);
    }
}

/// The pieces of `length` bytes that one of so many `ranks` has, if they are dealt in turn.
fn dealt(rank: u64, ranks: u64, length: u64, size: u64) -> Extents {
    let starts = (rank * length..size).step_by((ranks * length) as usize);
    starts.map(|start| ByteRange::new(start, size.min(start + length))).collect()
}

#[test]
fn an_entry_of_more_pieces_than_a_message_has_is_offered_in_parts() {
    let size = 400_000;
    let lists = Vec::from_iter((0..5).map(|rank| dealt(rank, 5, 7, size)));
    for stored in [dealt(1, 3, 11, size), dealt(0, 1, size, size)] {
        check_offers(&lists, &stored, &whole(ByteRange::at(0, size)), 1 << 14);
    }
}

#[test]
fn a_survey_finds_who_wants_most_of_each_portion() {
    let quarter = |number: u64| ByteRange::at(number * MIB, MIB);
    let entry = |number| {
        let extents = dealt(0, 2, 1000, 4 * MIB).within(quarter(number)).collect();
        Entry { extents, data: Default::default() }
    };
    let last_tenth = ByteRange::new(3 * MIB - MIB / 5, 3 * MIB);
    let lists = [quarter(0).cover(quarter(1)), quarter(3), last_tenth];
    let (pages, page) = page_of(&lists.map(|range| Extents::from_iter([range])));
    let entries = Vec::from_iter((0..4).map(entry));
    let mut survey = Survey::of(&entries, &whole(ByteRange::at(0, 4 * MIB)), MIB * 3 / 4);
    survey.offers(&pages).iter().for_each(|(_, offer)| survey.take(&page.answer(offer)));
    let found = Vec::from_iter(survey.finish(segment(0, quarter(0), 1).id));
    let tenths = |bytes: u64| (bytes * 10 + MIB / 2) / MIB;
    let outline = |Portion { stats, .. }: &Portion| {
        (tenths(stats.bytes), Vec::from_iter(stats.top.iter().map(|(it, n)| (it.0, tenths(*n)))))
    };
    let outlines = Vec::from_iter(found.iter().map(outline));
    assert_eq!(outlines, [(10, vec![(0, 10)]), (6, vec![(1, 5), (2, 1)])]);
}

#[test]
fn a_page_holds_what_was_counted_however_listings_cut_it_and_no_more() {
    let listing = |start, until| {
        let extents = Extents::from_iter([ByteRange::new(start, until)]);
        Listing { until, ranks: vec![(Rank(0), extents.clone()), (Rank(1), extents)] }
    };
    let mut merge = PageMerge::new(vec![0; 2 * PIECE_BYTES]);
    for start in [0, 10, 20] {
        merge.add(NodeId(0), &listing(start, start + 10)).unwrap();
    }
    assert!(merge.add(NodeId(0), &listing(31, 40)).is_err());
}

fn job(nodes: u16) -> Cluster {
    Cluster { aggregators_in_job: true, ..cluster(10, nodes) }
}

/// What `nodes` have gathered, 2 MiB each.
fn gathered(nodes: u32) -> Band {
    let hull = ByteRange::at(0, u64::from(nodes) * 2 * MIB);
    let member = |node: u32| Member {
        segment: segment(node, hull, 2 * MIB),
        owner: Some(KEY.fingerprint([ByteRange::at(node.into(), 1)])),
    };
    Band::new(vec![hull], (0..nodes).map(member).collect())
}

/// Cells of 8 MiB that are read whole.
fn cells(numbers: std::ops::Range<u64>, pieces: u64) -> Vec<(ByteRange, CellStats)> {
    let stats = CellStats { bytes: 8 * MIB, pieces, ..CellStats::default() };
    numbers.map(|number| (ByteRange::at(number * 8 * MIB, 8 * MIB), stats.clone())).collect()
}

fn homes(nodes: u32) -> Vec<Option<NodeId>> {
    (0..nodes).map(|node| Some(NodeId(node))).collect()
}

#[test]
fn each_segment_is_in_one_task_whole() {
    let band = gathered(1024);
    let plan =
        plan(&job(768), 768, &Manifest::of([vec![band.clone()]]), &cells(0..256, 800)).unwrap();
    let [painting] = &plan.paintings[..] else { panic!("{plan:?}") };
    assert!(plan.clearing.is_empty());
    assert_eq!(painting.bytes, Some(2048 * MIB));
    let tasks = painting.place([].iter(), &homes(768));
    let parts = Vec::from_iter(tasks.iter().flat_map(|task| task.image.bands()));
    assert!(parts.iter().all(|part| part.ranges() == band.ranges()));
    let mut members = Vec::from_iter(parts.into_iter().flat_map(Band::members));
    members.sort_by_key(|member| member.segment.id);
    assert!(members.into_iter().eq(band.members()));

    let some = painting.pages.meeting(ByteRange::at(1000 * MIB, 300 * MIB));
    let sent: Pages = decode(&encode(&some)).unwrap();
    assert!(some.iter().count() > 1 && sent.iter().eq(some.iter()));
}

/// The pass in which 8 nodes read what 8 have gathered, a GiB each.
fn large_painting() -> Painting {
    let hull = ByteRange::at(0, 8192 * MIB);
    let band = gathered(8).map_segments(|it| segment(it.id.serial, hull, 1024 * MIB));
    let image = Manifest::of([vec![Band::new(vec![hull], band.members().cloned().collect())]]);
    plan(&job(8), 8, &image, &cells(0..1024, 800)).unwrap().paintings.remove(0)
}

fn portion(serial: u32, end: u64, bytes: u64, node: u32) -> Portion {
    let stats = CellStats { bytes, top: vec![(NodeId(node), bytes / 2)], ..CellStats::default() };
    Portion { segment: segment(serial, ByteRange::ALL, 1).id, end, stats }
}

#[test]
fn all_segments_are_surveyed_only_if_one_node_wants_much_of_a_probe() {
    let painting = large_painting();
    let serial = |band: &Band| band.members().next().unwrap().segment.id.serial;
    let probes = Vec::from_iter(painting.probes().iter().map(serial));
    assert_eq!(probes, [0, 3, 6]);
    let mut found = Vec::from_iter(probes.iter().map(|it| portion(*it, MIB, 100, 0)));
    assert_eq!(Vec::from_iter(painting.surveys(found.iter()).iter().map(serial)), [1, 2, 4, 5, 7]);
    found.iter_mut().for_each(|portion| portion.stats.bytes = 500);
    assert_eq!(painting.surveys(found.iter()), []);
}

#[test]
fn a_node_reads_what_it_wants_most_in_tasks_that_get_smaller() {
    let painting = large_painting();
    // One node wants the first half of a segment, and the next node its second half.
    let wanter = |serial: u32, offset: u64| (serial + (offset / (4096 * MIB)) as u32) % 8;
    let nth = |serial, n: u64| {
        portion(serial, (n + 1) * 128 * MIB, 16 * MIB, wanter(serial, n * 128 * MIB))
    };
    let found = Vec::from_iter((0..8).flat_map(|serial| (0..64).map(move |n| nth(serial, n))));
    let tasks = painting.place(found.iter(), &homes(8));
    for own in tasks.chunk_by(|a, b| a.reader == b.reader) {
        let sizes = Vec::from_iter(own.iter().map(|task| task.bytes / MIB));
        assert_eq!(sizes, [128, 128, 128, 128, 128, 128, 80, 64, 32, 32, 16, 16, 16]);
        for band in own.iter().flat_map(|task| task.image.bands()) {
            let serial = band.members().next().unwrap().segment.id.serial;
            let ends = [band.hull().start, band.hull().end - 1];
            assert_eq!(ends.map(|offset| wanter(serial, offset) as usize), [own[0].reader; 2]);
        }
    }
}

#[test]
fn a_separate_aggregator_reads_for_its_own_node_and_one_other_in_tasks_of_their_own() {
    let all_of = |serial: u32, n: u64| {
        let mut portion = portion(serial, (n + 1) * 128 * MIB, 16 * MIB, serial);
        portion.stats.top[0].1 = 15 * MIB;
        portion
    };
    let found = Vec::from_iter((0..8).flat_map(|serial| (0..64).map(move |n| all_of(serial, n))));
    let mut takers = vec![BTreeSet::new(); 4];
    for task in large_painting().place(found.iter(), &homes(4)) {
        let serial = |band: &Band| band.members().next().unwrap().segment.id.serial;
        assert!(task.image.bands().all(|band| Some(NodeId(serial(band))) == task.taker));
        takers[task.reader].extend(task.taker.map(|node| node.0));
    }
    assert_eq!(takers, [[0, 4], [1, 5], [2, 6], [3, 7]].map(BTreeSet::from));
}

proptest! {
    #[test]
    fn every_byte_is_in_one_task_whatever_surveys_have_found(
        found in prop::collection::vec((0..9u32, 0..9000 * MIB, 0..99 * MIB, 0..12u32), 0..200),
    ) {
        let found = Vec::from_iter(found.into_iter().map(|it| portion(it.0, it.1, it.2, it.3)));
        let mut parts = vec![Vec::new(); 8];
        for task in large_painting().place(found.iter(), &homes(8)) {
            prop_assert!(task.image.is_sound());
            for band in task.image.bands() {
                parts[band.members().next().unwrap().segment.id.serial as usize].push(band.hull());
            }
        }
        for mut ranges in parts {
            ranges.sort_unstable();
            let end = ranges.iter().try_fold(0, |end, it| (it.start == end).then_some(it.end));
            prop_assert_eq!(end, Some(8192 * MIB));
        }
    }
}

#[test]
fn a_million_pieces_a_node_are_read_in_rounds_that_can_all_be_live() {
    let image = Manifest::of([vec![Band::whole(segment(0, ByteRange::at(0, 1 << 37), 1 << 37))]]);
    let plan = plan(&job(512), 512, &image, &cells(0..16_384, 30_000)).unwrap();
    assert!((2..=LIVE_ROUNDS).contains(&plan.paintings.len()), "{}", plan.paintings.len());
}

proptest! {
    #[test]
    fn the_live_rounds_leave_every_keeper_room_for_one_more_page(
        pieces in prop::collection::vec(1..=262_144u64, 1..300),
        divisor in 1..20u64,
        nodes in 1..9u16,
    ) {
        // Every second cell is not read, so that each of the others is a page.
        let cell = |(number, pieces): (u64, u64)| cells(2 * number..2 * number + 1, pieces.div_ceil(divisor));
        let cells = Vec::from_iter((0..).zip(pieces).flat_map(cell));
        let image = Manifest::of([vec![whole(ByteRange::at(0, 1 << 37))]]);
        let paintings = plan(&job(nodes), nodes.into(), &image, &cells).unwrap().paintings;
        let pages = paintings.iter().flat_map(page_ranges);
        prop_assert!(pages.eq(cells.iter().map(|(range, _)| *range)));
        for live in paintings.windows(LIVE_ROUNDS.min(paintings.len())) {
            let mut kept = vec![0; nodes.into()];
            for (number, page) in live.iter().flat_map(|painting| painting.pages.iter()) {
                let keeper = Groups::of(nodes.into()).keepers(number).next().unwrap();
                kept[keeper.0 as usize] += u64::from(page.pieces.next_power_of_two());
            }
            let most = (PAGES_KEPT as u64 - 1) * most_pieces(&job(nodes));
            prop_assert!(kept.iter().all(|pieces| *pieces <= most), "{kept:?}");
        }
    }
}

#[test]
fn few_writers_little_data_and_tiny_pieces_are_read_by_ranges() {
    let is_scattered = |writers, mut cells: Vec<_>| {
        let image = Manifest::of([vec![gathered(writers)]]);
        assert_eq!(parts_of_crowded(&job(16), &mut cells), []);
        suits(&job(16), &image, &cells) && plan(&job(16), 16, &image, &cells).is_some()
    };
    assert!(is_scattered(20, cells(0..4, 800)));
    assert!(!is_scattered(16, cells(0..4, 800)));
    assert!(!is_scattered(20, cells(0..1, 800)));
    assert!(!is_scattered(20, cells(0..4, MIB)));
}

#[test]
fn few_nodes_scatter_only_what_is_large_and_would_be_exchanged() {
    let image = Manifest::of([vec![gathered(4)]]);
    let shared = |count, pieces, at_home| {
        let mut cells = cells(0..count, pieces);
        cells.iter_mut().for_each(|(_, stats)| stats.top = vec![(NodeId(1), at_home)]);
        cells
    };
    assert!(suits(&job(4), &image, &shared(16, 800, 2 * MIB)));
    assert!(!suits(&job(4), &image, &shared(15, 800, 2 * MIB)), "too little");
    assert!(!suits(&job(4), &image, &shared(16, 20_000, 2 * MIB)), "short pieces");
    assert!(!suits(&job(4), &image, &shared(16, 800, 7 * MIB)), "one node wants most");
    assert!(!suits(&cluster(10, 4), &image, &shared(16, 800, 2 * MIB)), "separate aggregators");
    let of_one_node = Manifest::of([vec![gathered(1)]]);
    assert!(!suits(&job(4), &of_one_node, &shared(16, 800, 2 * MIB)), "stored in file order");
}

#[test]
fn many_writers_that_do_not_interleave_are_read_by_ranges() {
    let side_by_side = gathered(32).map_segments(|it| {
        segment(it.id.serial, ByteRange::at(u64::from(it.id.serial) * 2 * MIB, 2 * MIB), 2 * MIB)
    });
    let (image, mut cells) = (Manifest::of([vec![side_by_side]]), cells(0..8, 800));
    assert!(!suits(&job(16), &image, &cells));
    (0..17).for_each(|node| cells[3].1.nodes.merge(&crate::plan::NodeSet::of(NodeId(node))));
    assert!(suits(&job(17), &image, &cells), "unless many nodes read one cell");
}

#[test]
fn layers_are_painted_oldest_first_in_each_round_of_pages_and_over_zeros_if_there_are_holes() {
    let hole = ByteRange::at(MIB, 60 * MIB);
    let update = Band::whole(segment(99, hole, MIB));
    let image = Manifest::of([vec![update], vec![gathered(32).without(&[hole]).unwrap()]]);
    let plan = plan(&job(1), 1, &image, &cells(0..8, 200_000)).unwrap();
    assert_eq!(plan.clearing, [Fill::of_zeros(ByteRange::at(0, 64 * MIB))]);
    let outline = |it: &Painting| {
        let is_gathered = it.place([].iter(), &homes(1))[0].image.fingerprint_key().is_some();
        (it.pages.hull().start / MIB, is_gathered, it.bytes)
    };
    let mut expected = Vec::new();
    for start in (0..64).step_by(8) {
        // Only the first round and the last have bytes outside the hole.
        expected.extend([0, 56].contains(&start).then_some((start, true, None)));
        expected.push((start, false, None));
    }
    assert_eq!(Vec::from_iter(plan.paintings.iter().map(outline)), expected);
}

fn page_ranges(painting: &Painting) -> Vec<ByteRange> {
    painting.pages.iter().map(|(_, page)| page.range).collect()
}

#[test]
fn a_cell_of_tiny_pieces_is_left_to_ranges_and_the_others_are_cleared_with_the_fills() {
    let mebibytes = |start, end| ByteRange::new(start * MIB, end * MIB);
    let fill = |range| Fill { range, pattern: vec![1, 2, 3] };
    let band = gathered(20).without(&[mebibytes(1, 2)]).unwrap();
    let image = Manifest { fills: vec![fill(mebibytes(4, 20))], ..Manifest::of([vec![band]]) };
    let mut cells = cells(0..4, 800);
    cells[1].1.pieces = MIB;
    let plan = plan(&job(16), 16, &image, &cells).unwrap();
    assert_eq!((plan.bytes, plan.by_ranges), (24 * MIB, vec![mebibytes(8, 16)]));
    assert_eq!(page_ranges(&plan.paintings[0]), [mebibytes(0, 8), mebibytes(16, 32)]);
    let cleared = [
        Fill::of_zeros(mebibytes(0, 4)),
        fill(mebibytes(4, 8)),
        fill(mebibytes(16, 20)),
        Fill::of_zeros(mebibytes(20, 32)),
    ];
    assert_eq!(plan.clearing, cleared);
}

#[test]
fn a_cell_of_tiny_pieces_keeps_no_other_crowded_cell_from_being_cut() {
    let mut cells = cells(0..2, MIB);
    cells[1].1.bytes = 1024 * MIB;
    let (tiny, other) = (cells[0].clone(), cells[1].0);
    let parts = parts_of_crowded(&job(16), &mut cells);
    assert_eq!(cells, [tiny]);
    assert_eq!(parts.into_iter().reduce(ByteRange::cover), Some(other));
}

#[test]
fn only_a_band_with_very_many_holes_is_left_to_ranges() {
    let holes = Vec::from_iter((0..2000).map(|number| ByteRange::at(number * 1000 + 1, 8)));
    let whole = gathered(1024);
    let riddled = whole.cut_to(ByteRange::at(0, 8 * MIB)).unwrap().without(&holes).unwrap();
    let rest = whole.cut_to(ByteRange::new(8 * MIB, 2048 * MIB)).unwrap();
    let (image, cells) = (Manifest::of([vec![riddled, rest]]), cells(0..256, 800));
    assert!(suits(&job(16), &image, &cells));
    let plan = plan(&job(16), 16, &image, &cells).unwrap();
    assert_eq!(plan.by_ranges, [cells[0].0]);
    assert_eq!(plan.bytes, 2040 * MIB);
}
