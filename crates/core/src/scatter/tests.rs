use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;
use crate::band::{Band, Member};
use crate::codec::{decode, encode};
use crate::extents::Extents;
use crate::image::Manifest;
use crate::message::job::Listing;
use crate::message::post::{Offer, Want};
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

proptest! {
    #[test]
    fn offers_find_every_want_once_however_pieces_overlap(
        pieces in prop::collection::vec((0..300u64, 1..200u64), 0..40),
        offered in prop::collection::btree_set(0..40u64, 1..20),
        limit in 1..20u32,
    ) {
        let pieces = Vec::from_iter((0..).zip(pieces).map(|(rank, (start, length))| Want {
            range: ByteRange::at(start, length),
            node: NodeId(rank),
            rank: Rank(rank),
        }));
        let listed = |want: &Want| {
            let ranks = vec![(want.rank, Extents::from_iter([want.range]))];
            (want.node, Listing { until: 500, ranks })
        };
        let mut merge = PageMerge::new(vec![0xa5; pieces.len() * PIECE_BYTES]);
        for (node, listing) in pieces.iter().map(listed) {
            merge.add(node, &listing).unwrap();
        }
        let page = merge.finish();
        let extents: Extents = offered.iter().map(|slot| ByteRange::at(slot * 10, 7)).collect();
        let mut expected = Vec::new();
        for piece in &pieces {
            expected.extend(extents.within(piece.range).map(|range| Want { range, ..*piece }));
        }

        let mut found = Vec::new();
        let mut next = Some(Offer { page: Page { range: ByteRange::ALL, pieces: 40 }, extents, skip: 0, limit });
        while let Some(offer) = next {
            let answer = page.answer(&offer);
            prop_assert!(answer.wants.len() <= limit as usize);
            found.extend(answer.wants);
            next = answer.resume.map(|resume| offer.resumed(resume));
        }
        found.sort_unstable();
        expected.sort_unstable();
        prop_assert_eq!(found, expected);
    }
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

#[test]
fn each_segment_is_in_one_task_whole() {
    let band = gathered(1024);
    let plan =
        plan(&job(768), 768, &Manifest::of([vec![band.clone()]]), &cells(0..256, 800)).unwrap();
    let [painting] = &plan.paintings[..] else { panic!("{plan:?}") };
    assert!(!plan.needs_clearing);
    assert_eq!(painting.bytes, Some(2048 * MIB));
    assert!(painting.tasks.iter().all(|task| task.ranges() == band.ranges()));
    assert!(painting.tasks.iter().flat_map(Band::members).eq(band.members()));

    let some = painting.pages.meeting(ByteRange::at(1000 * MIB, 300 * MIB));
    let sent: Pages = decode(&encode(&some)).unwrap();
    assert!(some.iter().count() > 1 && sent.iter().eq(some.iter()));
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
fn runs_are_long_if_a_window_of_the_file_has_few() {
    let are_long = |run: u64, period: u64| {
        let extents = (0..64).map(|number| ByteRange::at(number * period, run)).collect();
        has_long_runs(&job(16), &[crate::image::Entry { extents, data: Default::default() }])
    };
    assert!(are_long(4 * MIB, 512 * MIB));
    assert!(are_long(MIB / 8, MIB / 4));
    assert!(!are_long(MIB / 8, 8 * MIB));
}

#[test]
fn many_writers_that_do_not_interleave_are_read_by_ranges() {
    let side_by_side = gathered(32).map_segments(|it| {
        segment(it.id.serial, ByteRange::at(u64::from(it.id.serial) * 2 * MIB, 2 * MIB), 2 * MIB)
    });
    assert!(!suits(&job(16), &Manifest::of([vec![side_by_side]]), &cells(0..8, 800)));
}

#[test]
fn layers_are_painted_oldest_first_in_each_round_of_pages_and_over_zeros_if_there_are_holes() {
    let hole = ByteRange::at(MIB, 60 * MIB);
    let update = Band::whole(segment(99, hole, MIB));
    let image = Manifest::of([vec![update], vec![gathered(32).without(&[hole]).unwrap()]]);
    let plan = plan(&job(4), 4, &image, &cells(0..8, 400_000)).unwrap();
    assert!(plan.needs_clearing);
    let outline =
        |it: &Painting| (it.pages.hull().start / MIB, it.tasks[0].is_gathered(), it.bytes);
    assert_eq!(
        Vec::from_iter(plan.paintings.iter().map(outline)),
        [(0, true, None), (0, false, None), (32, true, None), (32, false, None)]
    );
}
