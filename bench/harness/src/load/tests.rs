use proptest::prelude::*;

use super::*;

const FIRST: Checkpoint = Checkpoint(1);

fn load(pattern: Pattern, bytes: u64, ranks: u32) -> Load {
    let source = Source::Pattern(pattern, bytes);
    Load {
        source,
        content: Content::Noise,
        ranks,
        placement: Placement::Ordered,
        seed: 7,
        record: Tile::USUAL_RECORD,
        update: None,
        within: 100.0,
        same_grid: false,
    }
}

fn saved(load: &Load, checkpoint: Checkpoint) -> Vec<Vec<ByteRange>> {
    (0..load.ranks).map(|rank| load.to_save(Rank(rank), checkpoint).unwrap()).collect()
}

fn read(load: &Load) -> Vec<ByteRange> {
    (0..load.ranks).flat_map(|rank| load.to_restart(Rank(rank)).unwrap().pieces).collect()
}

fn bytes(pieces: &[ByteRange]) -> u64 {
    pieces.iter().map(|piece| piece.len()).sum()
}

/// How many bytes the pieces cover. None may overlap, or lie past the end.
fn covered(mut pieces: Vec<ByteRange>, file_size: u64) -> u64 {
    pieces.sort_unstable();
    assert!(pieces.windows(2).all(|pair| pair[0].end <= pair[1].start));
    assert!(pieces.iter().all(|piece| !piece.is_empty() && piece.end <= file_size));
    bytes(&pieces)
}

fn any_load() -> impl Strategy<Value = Load> {
    let pattern = prop::sample::select(Pattern::value_variants());
    let placement = prop::sample::select(Placement::value_variants());
    (pattern, 1..3_000_000u64, 1..70u32, placement, any::<u64>()).prop_map(
        |(pattern, bytes, ranks, placement, seed)| Load {
            placement,
            seed,
            ..load(pattern, bytes, ranks)
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn saves_never_overlap_and_restarts_read_every_byte(load in any_load()) {
        let size = load.file_size();
        let declared = covered(saved(&load, FIRST).concat(), size);
        prop_assert!(declared == size || load.has_holes());
        prop_assert_eq!(covered(read(&load), size), size);
    }

    #[test]
    fn the_check_accepts_the_image_and_no_other(
        load in any_load(),
        update in prop::option::of(1.0..60.0),
        readers in 1..40u32,
        spoiled in any::<prop::sample::Index>(),
    ) {
        let (load, last) = (Load { update, ..load }, Checkpoint(3));
        let mut image = vec![0; load.file_size() as usize];
        for checkpoint in (1..=last.0).map(Checkpoint) {
            for piece in saved(&load, checkpoint).concat() {
                load.content.fill(checkpoint, piece.start, &mut image[piece.indices()]);
            }
        }
        let reader = Load { ranks: readers, ..load };
        let accepts = |image: &[u8]| {
            read(&reader).iter().all(|at| reader.check(last, *at, &image[at.indices()]).is_ok())
        };
        prop_assert!(accepts(&image));
        *spoiled.get_mut(&mut image) ^= 1;
        prop_assert!(!accepts(&image));
    }

    #[test]
    fn cirrus_pieces_have_their_sizes(ranks in 1..300u32, seed in any::<u64>()) {
        let load = Load { seed, ..load(Pattern::Cirrus, 8_000_000_000, ranks) };
        let pieces = saved(&load, FIRST).concat();
        let mut whole = pieces.iter().filter(|piece| piece.end < load.file_size());
        prop_assert!(whole.all(|piece| (4096..=64_000).contains(&piece.len())));
        prop_assert!((8050..8150).contains(&(bytes(&pieces) / pieces.len() as u64)));
        let aligned = pieces.iter().filter(|piece| piece.start.is_multiple_of(4096));
        prop_assert!(aligned.count() < pieces.len() / 50);
    }
}

#[test]
fn cirrus_at_full_size_has_about_490_million_pieces() {
    let load = load(Pattern::Cirrus, 4_000_000_000_000, 8192);
    // Ranks that differ only in x have as many pieces as each other.
    let sample = (0..8192).step_by(32).map(|rank| load.to_save(Rank(rank), FIRST).unwrap());
    let count: usize = sample.map(|pieces| 32 * pieces.len()).sum();
    assert!((488_000_000..493_000_000).contains(&count), "{count}");
}

#[test]
fn tiny_pieces_are_tiny_and_unsorted() {
    for pieces in saved(&load(Pattern::Tiny, 1_000_000, 8), FIRST) {
        let mut whole = pieces.iter().filter(|piece| piece.end < 1_000_000);
        assert!(whole.all(|piece| (4..=16).contains(&piece.len())) && !pieces.is_sorted());
    }
}

#[test]
fn skew_holes_and_updates_have_their_proportions() {
    let percent = |lists: &[Vec<ByteRange>], of: u64| (bytes(&lists.concat()) * 100 + of / 2) / of;
    let billion = 1_000_000_000;
    assert_eq!(percent(&saved(&load(Pattern::Skewed, billion, 32), FIRST)[..2], billion), 80);
    let holes = load(Pattern::Holes, billion, 32);
    assert_eq!(percent(&saved(&holes, FIRST), holes.file_size()), 60);
    let updated = Load { update: Some(2.0), ..load(Pattern::Cirrus, billion, 32) };
    let [first, second, third] = [1, 2, 3].map(|number| saved(&updated, Checkpoint(number)));
    assert_eq!((percent(&first, billion), percent(&second, billion)), (100, 2));
    assert_ne!(second, third);
}

#[test]
fn an_emitted_folder_replays_its_pattern_and_reads_its_holes() {
    let (dir, pattern) = (tempfile::tempdir().unwrap(), load(Pattern::Mixed, 2_000_000, 5));
    pattern.emit(dir.path()).unwrap();
    let source = Source::Folder(Workload::open(dir.path()).unwrap());
    let folder = Load { source, ..pattern.clone() };
    assert_eq!(saved(&folder, FIRST), saved(&pattern, FIRST));
    for ranks in [2, 5, 9] {
        let size = pattern.file_size();
        assert_eq!(covered(read(&Load { ranks, ..folder.clone() }), size), size);
    }
}

#[test]
fn of_a_sparse_workload_only_the_edges_of_holes_are_read() {
    let dir = tempfile::tempdir().unwrap();
    let description = Description { name: "sparse".into(), ranks: 1, file_size: 1 << 60 };
    Workload::create(dir.path(), &description, |_| Ok(vec![ByteRange::at(1000, 10)])).unwrap();
    let holes = Workload::open(dir.path()).unwrap().holes(ByteRange::ALL).unwrap();
    assert_eq!(holes, [0, 990, 1010, (1 << 60) - 10].map(|start| ByteRange::at(start, 10)));
}
