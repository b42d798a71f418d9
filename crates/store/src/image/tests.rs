use proptest::prelude::*;
use sheaf_core::folder::Format;

use super::*;
use crate::testing::{TempFolder, content, extents, object, put_window};

const SIZE: u64 = 600;

/// An image with a layer for each of `saves`, the oldest first. Save number n writes version n of
/// the file, two extents to a window.
async fn image(temp: &TempFolder, saves: &[Extents]) -> Image {
    let mut manifest = Manifest::default();
    for (version, save) in (0..).zip(saves) {
        let (writer, mut entries) = (temp.folder.writer(object(version), Format::Segments), vec![]);
        for window in Vec::from_iter(save.iter()).chunks(2) {
            entries
                .push(put_window(&*writer, version.into(), window.iter().copied().collect()).await);
        }
        manifest.layers.insert(0, vec![Slice::whole(writer.finish(&entries, &[]).await.unwrap())]);
    }
    Image::new(temp.folder.reader(), manifest)
}

/// The `wanted` bytes after those saves, with `hole` where none of them wrote.
fn expected(saves: &[Extents], wanted: &Extents, hole: u8) -> Vec<u8> {
    let mut file = vec![hole; SIZE as usize];
    for (version, save) in (0..).zip(saves) {
        for range in save.iter() {
            file[range.indices()].copy_from_slice(&content(version, &Extents::from_iter([range])));
        }
    }
    wanted.iter().flat_map(|range| file[range.indices()].to_vec()).collect()
}

fn any_extents() -> impl Strategy<Value = Extents> {
    prop::collection::btree_set(0..=SIZE, 2..12).prop_map(|edges| {
        Vec::from_iter(edges).chunks_exact(2).map(|two| ByteRange::new(two[0], two[1])).collect()
    })
}

/// So little that only one fetch fits at a time.
fn tight_memory() -> Budget {
    Budget::new(1)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn each_byte_comes_from_the_newest_layer_that_has_it(
        saves in prop::collection::vec(any_extents(), 0..4),
        wanted in any_extents(),
    ) {
        let temp = TempFolder::new();
        let image = temp.run(image(&temp, &saves));
        let mut window = vec![0xaa; wanted.bytes() as usize];
        temp.run(image.read_over(&wanted, &wanted, &mut window, &tight_memory())).unwrap();
        prop_assert_eq!(&window, &expected(&saves, &wanted, 0xaa));
        temp.run(image.read(&wanted, &mut window, &tight_memory())).unwrap();
        prop_assert_eq!(&window, &expected(&saves, &wanted, 0));

        let (mut listed, mut from) = (Vec::new(), 0);
        while from < SIZE {
            let (until, ranges) = temp.run(image.list_all(ByteRange::new(from, SIZE), 2)).unwrap();
            prop_assert!(until > from);
            listed.extend(ranges.iter().flat_map(|range| range.start..range.end));
            from = until;
        }
        let file = expected(&saves, &extents(&[(0, SIZE)]), 0);
        prop_assert_eq!(listed, Vec::from_iter((0..SIZE).filter(|at| file[*at as usize] != 0)));
    }
}

#[test]
fn old_bytes_fill_only_the_gaps_of_a_new_window() {
    let (temp, saves) = (TempFolder::new(), [extents(&[(0, 100)])]);
    let (gaps, layout, mut window) = (extents(&[(12, 3)]), extents(&[(10, 6)]), [0; 6]);
    let image = temp.run(image(&temp, &saves));
    temp.run(image.read_over(&gaps, &layout, &mut window, &tight_memory())).unwrap();
    assert_eq!(window[..], [&[0; 2], &content(0, &gaps)[..], &[0]].concat());
}

#[test]
fn a_window_is_read_as_runs_only_if_it_is_stored_as_it_is_wanted() {
    let temp = TempFolder::new();
    let saves = [extents(&[(0, 100), (200, 100), (400, 100)]), extents(&[(450, 10)])];
    let image = temp.run(image(&temp, &saves));
    for (wanted, is_runs) in [
        (extents(&[(50, 50), (200, 100), (400, 20)]), true),
        // A hole, bytes that an entry has but are not wanted, and bytes that a newer layer hides.
        (extents(&[(50, 60)]), false),
        (extents(&[(0, 10), (20, 10)]), false),
        (extents(&[(440, 30)]), false),
    ] {
        let runs = temp.run(image.read_runs(&wanted, None, &tight_memory())).unwrap();
        let bytes = runs.map(|(chunks, _)| chunks.concat());
        assert_eq!(bytes, is_runs.then(|| expected(&saves, &wanted, 0)));
    }
}

#[test]
fn two_segments_of_a_band_that_have_the_same_byte_are_corrupt() {
    let temp = TempFolder::new();
    let layered = temp.run(image(&temp, &[extents(&[(0, 10)]), extents(&[(9, 10)])]));
    let range = ByteRange::at(0, 19);
    let band = layered.manifest.slices().map(|slice| Slice { range, ..slice.clone() }).collect();
    let image = Image::new(temp.folder.reader(), Manifest { layers: vec![band] });
    assert_eq!(temp.run(image.list(0, range, 100)).unwrap_err().status, Status::Corrupt);
}
