//! Any pattern is saved and read back exactly.

use std::fs::File;
use std::path::Path;

use fastrand::Rng;
use sheaf_core::{Checkpoint, MAX_FILE_SIZE};
use sheaf_local::ClusterShape;

use crate::image::*;
use crate::rig::{MIB, Rig, SCRATCH, agreed, write};

/// Each checkpoint has its own size, ranks, grain and density, and is compared with a plain image.
fn random_series(rig: &Rig, seed: u64, length: usize) {
    let (mut rng, mut image) = (Rng::with_seed(seed), Image::default());
    for _ in 0..length {
        let (number, ranks) = (image.number + rng.u64(1..4), rng.usize(1..10));
        let size = if image.size == 0 || rng.bool() { rng.u64(1..30 * MIB) } else { image.size };
        let longest = rng.choice([300, 20_000, 700_000, 12 * MIB]).unwrap();
        let share = rng.choice([0.01, 0.3, 0.9, 1.0]).unwrap();
        println!(
            "seed {seed}, checkpoint {number}: {size} bytes, {ranks} ranks, {longest}, {share}"
        );

        let layout = scattered(&mut rng, size, ranks, longest, share);
        let report = rig.save("f", number, size, &layout).unwrap();
        assert_eq!(report.bytes as usize, layout.iter().map(|pieces| total(pieces)).sum::<usize>());
        let next = image.updated(number, size, &layout);
        let previous = std::mem::replace(&mut image, next);

        rig.expect("f", &image);
        for kept in [&previous, &image].into_iter().filter(|kept| kept.number > 0) {
            let ranks = rng.usize(1..8);
            let layout = overlapping(&mut rng, kept.size, ranks);
            rig.load("f", Some(kept.number), &layout, kept).unwrap();
        }
    }
}

#[test]
pub fn random_checkpoints_match_a_plain_image() {
    random_series(&Rig::new(), 1, 24);
}

#[test]
fn random_checkpoints_match_on_a_narrow_cluster() {
    random_series(
        &Rig::shaped(ClusterShape { servers: 5, aggregators: 7, ..ClusterShape::default() }),
        2,
        16,
    );
}

#[test]
fn random_checkpoints_match_on_the_smallest_cluster() {
    random_series(
        &Rig::shaped(ClusterShape { servers: 2, aggregators: 1, ..ClusterShape::default() }),
        3,
        8,
    );
}

#[test]
pub fn a_long_series_of_small_updates_stays_right_and_small() {
    let (rig, mut rng, size) = (Rig::new(), Rng::with_seed(4), 20 * MIB);
    let mut image = rig.save_whole("f", 1, size);
    for number in 2..=80 {
        let layout = scattered(&mut rng, size, 4, 9_000, 0.05);
        rig.save("f", number, size, &layout).unwrap();
        image = image.updated(number, size, &layout);
        rig.expect("f", &image);
    }
    // The first image and all the updates together would be five times the size.
    crate::rig::eventually("old updates are compacted", || rig.stored_bytes() < 4 * size);
}

#[test]
pub fn bytes_that_were_cut_off_do_not_come_back() {
    let rig = Rig::new();
    let mut image = rig.save_whole("f", 1, 20 * MIB);
    for (number, size) in [(2, 9 * MIB + 1), (3, 20 * MIB), (4, 0), (5, 3 * MIB)] {
        let nothing = vec![Vec::new(); 2];
        rig.save("f", number, size, &nothing).unwrap();
        image = image.updated(number, size, &nothing);
        rig.expect("f", &image);
    }
}

#[test]
pub fn one_byte_pieces() {
    let (rig, mut rng, size) = (Rig::new(), Rng::with_seed(5), 2 * MIB + 3);
    let mut layout = dealt(size, 7, 1);
    layout[3].clear();
    layout.iter_mut().for_each(|pieces| rng.shuffle(pieces));
    rig.save("f", 1, size, &layout).unwrap();
    let image = Image::default().updated(1, size, &layout);
    rig.expect("f", &image);
    rig.load("f", None, &dealt(size, 3, 1), &image).unwrap();
}

#[test]
pub fn one_rank_has_nearly_everything_and_most_have_nothing() {
    let (rig, size) = (Rig::new(), 50 * MIB);
    let mut layout = vec![Vec::new(); 12];
    layout[5] = vec![piece(size, 0), piece(size - 1, 1), piece(17, 0), piece(0, 1)];
    layout[10] = vec![piece(1, size - 2)];
    rig.save("f", 1, size, &layout).unwrap();
    rig.expect("f", &Image::default().updated(1, size, &layout));
}

#[test]
pub fn a_piece_over_four_gibibytes() {
    const LARGE: u64 = (4 << 30) + 12_345;
    // Each backend's variant fills over 4 GB of the disk, so they take turns.
    let turn = File::create(Path::new(SCRATCH).join("four-gibibytes")).unwrap();
    turn.lock().unwrap();
    let (rig, pieces) = (Rig::new(), [piece(777, LARGE)]);
    rig.job(1, |job, _| {
        let mut buffer = content(1, &pieces);
        job.write_all("f", Checkpoint(1), LARGE + 1_000, &pieces, &buffer).unwrap();
        buffer.fill(0);
        job.read_all("f", None, &pieces, &mut buffer).unwrap();
        for (chunk, offset) in buffer.chunks(MIB as usize).zip((777..).step_by(MIB as usize)) {
            same_bytes(chunk, &content(1, &[piece(offset, chunk.len() as u64)]));
        }
    });
}

#[test]
fn the_largest_file_costs_only_its_data() {
    let (rig, size) = (Rig::new(), MAX_FILE_SIZE);
    let spots = |rank: usize| (0..50).map(move |spot| (spot * 4 + rank as u64 + 1) * (size / 200));
    let outcomes = rig.job(4, |job, rank| {
        let pieces: Vec<_> = spots(rank).map(|end| piece(end - 5_000, 5_000)).collect();
        write(job, "f", 1, size, &pieces).unwrap();
        let last = [piece(size - 1, u64::from(rank == 0))];
        write(job, "f", 2, size, &last).unwrap();

        let wider: Vec<_> = spots(3 - rank).map(|end| piece(end - 6_000, 6_000)).collect();
        let padded = |end| [vec![0; 1_000], content(1, &[piece(end - 5_000, 5_000)])].concat();
        let expected: Vec<_> = spots(3 - rank).flat_map(padded).collect();
        read_expecting(job, "f", None, &wider, &expected).unwrap();
        read_expecting(job, "f", None, &last, &content(2, &last))
    });
    assert_eq!(agreed(outcomes).unwrap().file_size, size);
    assert!(rig.stored_bytes() < 16 * MIB, "{} bytes hold one megabyte", rig.stored_bytes());
}

#[test]
fn a_repeated_layout_is_not_sent_again_and_a_changed_one_is() {
    // With one aggregator, every cell comes back to the one that knows it.
    let rig = Rig::shaped(ClusterShape { aggregators: 1, ..ClusterShape::default() });
    let (size, first) = (3 * MIB, dealt(3 * MIB, 3, 8));
    let traded = [first[0].clone(), first[2].clone(), first[1].clone()];
    let exchanged = agreed(rig.job(3, |job, rank| {
        let layouts = [&first[rank], &first[rank], &traded[rank], &traded[rank]];
        let save = |(number, pieces): (u64, &Vec<_>)| {
            write(job, "f", number, size, pieces).unwrap().traffic.exchange
        };
        (1..).zip(layouts).map(save).collect::<Vec<_>>()
    }));
    // Two of the three ranks are on other nodes than the aggregator, and a piece takes two bytes.
    let (bare, listed) = (2 * MIB, 2 * MIB + 2 * MIB / 4);
    assert_eq!([exchanged[1], exchanged[3]], [bare; 2]);
    assert!(exchanged[0].min(exchanged[2]) >= listed, "{exchanged:?}");
    rig.expect("f", &Image::default().updated(4, size, &first));
}

/// XXH3 sums the words of a list, and the products of their halves after mixing in a published
/// constant. These offsets' low halves equal the constant's, so their products are zero, and what is
/// added to one high half can be taken from the other.
#[test]
fn a_list_that_was_crafted_to_hash_like_the_last_one_is_not_taken_for_it() {
    let list = |moved: u64| {
        let mut pieces = [piece(0, 0); 32];
        pieces[0] = piece(((1 + moved) << 32) + 0x396c_feb8, 100);
        pieces[4] = piece(((2 - moved) << 32) + 0x2c81_017c, 100);
        pieces
    };
    Rig::new().job(1, |job, _| {
        write(job, "f", 1, 1 << 40, &list(0)).unwrap();
        read_expecting(job, "f", None, &list(1), &[0; 200]).unwrap();
    });
}
