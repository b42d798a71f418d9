use super::*;
use crate::NodeId;
use crate::band::{Band, Member};
use crate::extents::Extents;
use crate::image::Manifest;
use crate::plan::{Holding, NodeSet};
use crate::testing::{KEY, cluster, segment};

const MIB: u64 = 1 << 20;

fn core(first: u32) -> Cores {
    Cores { first, count: 1 }
}

/// Waiting ranks with so many MiB each, in rows of a MiB that are dealt to them in turn.
fn crew(shares: &[u64]) -> Crew {
    let mut crew = Crew::default();
    for (rank, rows) in (0..).zip(shares) {
        let row = |row| ByteRange::at((row * shares.len() as u64 + u64::from(rank)) * MIB, MIB);
        assert!(crew.lists.describe(Rank(rank), true, (0..rows / 2).map(row).collect::<Extents>()));
        assert!(crew.lists.describe(
            Rank(rank),
            false,
            (rows / 2..*rows).map(row).collect::<Extents>()
        ));
        crew.offers.insert(Rank(rank), core(rank));
    }
    crew
}

fn counts(strands: &Strands) -> BTreeMap<u32, usize> {
    strands.iter().map(|(rank, own)| (rank.0, own.len())).collect()
}

#[test]
fn a_rank_has_strands_in_proportion_to_its_bytes_and_they_cover_those() {
    let strands = crew(&[601, 100, 3, 96]).to_save(&cluster(10, 0), ByteRange::ALL);
    assert_eq!(counts(&strands), [(0, 7), (1, 1), (3, 1)].into());
    assert_eq!(StrandTotals::of(&strands), StrandTotals { count: 9, bytes: 797 * MIB });
    for (_, own) in strands {
        assert!(own.windows(2).all(|pair| pair[0].range.end == pair[1].range.start));
        assert!(own.iter().all(|strand| strand.bytes.abs_diff(own[0].bytes) <= 1));
    }
}

#[test]
fn ranks_with_little_have_strands_in_a_folder_if_they_have_much_together() {
    let servers = cluster(10, 0);
    let mut folder = servers.clone();
    folder.traits.has_short_strands = true;
    let count = |cluster, shares: &[u64]| crew(shares).to_save(cluster, ByteRange::ALL).len();
    assert_eq!(count(&folder, &[2; 16]), 16);
    assert_eq!(count(&folder, &[2; 15]), 0);
    assert_eq!(count(&folder, &[100, 100, 2, 2]), 2);
    assert_eq!(count(&servers, &[2; 16]), 0);
}

#[test]
fn a_rank_that_is_not_waiting_has_no_strand_and_nor_has_one_alone() {
    let mut crew = crew(&[40, 40, 40]);
    crew.offers.remove(&Rank(1));
    assert_eq!(counts(&crew.to_save(&cluster(10, 0), ByteRange::ALL)), [(0, 1), (2, 1)].into());
    crew.offers.remove(&Rank(2));
    assert_eq!(crew.to_save(&cluster(10, 0), ByteRange::ALL), []);
}

#[test]
fn ranks_read_only_whole_segments_that_no_layer_hides() {
    let range = ByteRange::new(0, 80 * MIB);
    let member = |rank: u32| Member {
        segment: segment(rank, ByteRange::at(u64::from(rank) * MIB, 79 * MIB), 40 * MIB),
        owner: Some(KEY.fingerprint([range])),
    };
    let band = Band::new(vec![range], vec![member(0), member(1)]);
    let loaded = |shares, layers: Vec<Vec<Band>>| {
        let image = Manifest::of(layers);
        let cell = Cell { range, nodes: NodeSet::default(), image, in_strands: true };
        counts(&crew(shares).to_load(&cluster(10, 0), &cell))
    };
    assert_eq!(loaded(&[40, 40], vec![vec![band.clone()]]), [(0, 1), (1, 1)].into());
    assert_eq!(loaded(&[39, 39], vec![vec![band.clone()]]), [].into());
    let hole = ByteRange::at(9 * MIB, 1);
    assert_eq!(loaded(&[40, 40], vec![vec![band.without(&[hole]).unwrap()]]), [].into());
    assert_eq!(
        loaded(&[40, 40], vec![vec![Band::whole(segment(2, hole, 1))], vec![band]]),
        [].into()
    );
}

#[test]
fn windows_shrink_until_all_strands_fit_or_stripes_would_be_short() {
    let room = |count| Room::among(&cluster(10, 0), count, 128 * MIB);
    assert_eq!(room(2), Room { window: 8 << 20, windows: 4 });
    assert_eq!(room(16), Room { window: 8 << 20, windows: 1 });
    assert_eq!(room(1000), Room { window: 2 << 20, windows: 1 });
    assert!((1..=64).all(|count| room(count).bytes() * count as usize <= 128 << 20));
}

#[test]
fn a_save_is_in_strands_only_if_they_have_most_bytes_and_are_not_too_many() {
    let suits = |count, bytes| {
        let holding =
            Holding { bytes: 100, fingerprint: None, strands: StrandTotals { count, bytes } };
        suit(
            &Cluster { aggregators_in_job: true, ..cluster(10, 1) },
            &[(NodeId(0), holding)].into(),
        )
    };
    assert!(suits(40, 50) && !suits(41, 50) && !suits(40, 49));
}

#[test]
fn a_strand_is_late_only_beside_others_that_have_ended() {
    let seconds = Duration::from_secs;
    let mut finished = Finished::default();
    assert!(!finished.is_late(100, seconds(1000)));
    finished.note(100, seconds(10));
    assert!(!finished.is_late(1, seconds(41)) && finished.is_late(100, seconds(43)));
    assert!(!finished.is_late(200, seconds(81)));
}
