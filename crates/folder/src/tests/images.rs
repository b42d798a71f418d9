use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use async_trait::async_trait;
use bytes::Bytes;
use proptest::prelude::*;
use sheaf_core::band::{Band, Member};
use sheaf_core::extents::Extents;
use sheaf_core::folder::Format;
use sheaf_core::image::{Blob, Entry, FileSpan, Index, Manifest, Segment};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::{Budget, Buffer};
use sheaf_store::{INDEX_STRIPES, Image, SegmentReader};

use crate::testing::{STRIPE, TempFolder, content, extents, object, put_window};

const SIZE: u64 = 600;

/// A manifest with a layer for each of `saves`, the oldest first. Save number n writes version n of
/// the file, two extents to a window.
async fn manifest(temp: &TempFolder, saves: &[Extents]) -> Manifest {
    let mut manifest = Manifest::default();
    for (version, save) in (0..).zip(saves) {
        let (writer, mut entries) = (temp.writer(object(version), Format::Segments), vec![]);
        for window in Vec::from_iter(save.iter()).chunks(2) {
            entries
                .push(put_window(&*writer, version.into(), window.iter().copied().collect()).await);
        }
        manifest.layers.insert(0, vec![Band::whole(writer.finish(&entries, &[]).await.unwrap())]);
    }
    manifest
}

async fn image(temp: &TempFolder, saves: &[Extents]) -> Image {
    Image::new(temp.reader(), manifest(temp, saves).await)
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
    #![proptest_config(ProptestConfig::with_cases(144))]

    #[test]
    fn each_byte_comes_from_the_newest_layer_that_has_it(
        saves in prop::collection::vec(any_extents(), 0..4),
        wanted in any_extents(),
        index_stripes in prop::sample::select(&[0, 1, INDEX_STRIPES]),
    ) {
        let temp = TempFolder::new();
        let manifest = temp.run(manifest(&temp, &saves));
        let image = Image::with_index_memory(temp.reader(), manifest, index_stripes);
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
fn a_window_of_many_entries_is_read_as_runs_only_if_they_are_half_stripes() {
    for (length, is_runs) in [(STRIPE / 2, true), (STRIPE / 4, false)] {
        let temp = TempFolder::new();
        let segment = async |number: u32| {
            let (writer, mut entries) = (temp.writer(object(number), Format::Segments), vec![]);
            for index in 0..4 {
                let start = u64::from(4 * number + index) * length;
                entries.push(put_window(&*writer, 0, extents(&[(start, length)])).await);
            }
            Band::whole(writer.finish(&entries, &[]).await.unwrap())
        };
        let bands = Vec::from_iter((0..4).map(|number| temp.run(segment(number))));
        let image = Image::new(temp.reader(), Manifest::unfilled(vec![bands]));
        let wanted = extents(&[(0, 16 * length)]);
        let runs = temp.run(image.read_runs(&wanted, None, &tight_memory())).unwrap();
        let bytes = runs.map(|(chunks, _)| chunks.concat());
        assert_eq!(bytes, is_runs.then(|| content(0, &wanted).to_vec()));
    }
}

#[test]
fn two_segments_of_a_band_that_have_the_same_byte_are_corrupt() {
    let temp = TempFolder::new();
    let layered = temp.run(manifest(&temp, &[extents(&[(0, 10)]), extents(&[(9, 10)])]));
    let range = ByteRange::at(0, 19);
    let members = layered.bands().flat_map(Band::members).cloned();
    let band = vec![Band::new(vec![range], members.collect())];
    let image = Image::new(temp.reader(), Manifest::unfilled(vec![band]));
    assert_eq!(temp.run(image.list(0, range, 100)).unwrap_err().status, Status::Corrupt);
}

const NODES: u64 = 64;
const TURNS: u64 = 8192;

/// Makes up a band in which the nodes take turns, a byte at a time. A segment's serial number is
/// its node's. It uses no other thread, so that all its memory can be counted.
struct Interleaved;

#[async_trait]
impl SegmentReader for Interleaved {
    async fn entries(&self, segment: &Segment) -> Result<Vec<Entry>, SheafError> {
        let entry = |first| {
            let byte = |turn| ByteRange::at(turn * NODES + u64::from(segment.id.serial), 1);
            let data = FileSpan {
                object: segment.id,
                offset: Some(first),
                length: TURNS / 2,
                block: 1 << 20,
                checksums: vec![0],
            };
            Entry {
                extents: (first..first + TURNS / 2).map(byte).collect(),
                data: Blob::File(data),
            }
        };
        Ok(vec![entry(0), entry(TURNS / 2)])
    }

    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        _: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        let Blob::File(FileSpan { object, offset: Some(first), .. }) = entry.data else { panic!() };
        let byte = |turn| ByteRange::at((first + turn) * NODES + u64::from(object.serial), 1);
        Ok(vec![content(0, &(span.start..span.end).map(byte).collect())])
    }

    async fn read_whole(&self, _: &Blob) -> Result<Vec<u8>, SheafError> {
        unreachable!("indexes are made up whole")
    }

    fn footprint(&self, _: &Blob, span: ByteRange) -> usize {
        span.len() as usize
    }

    fn stripe(&self) -> u64 {
        STRIPE
    }

    fn traffic(&self) -> u64 {
        0
    }
}

#[test]
fn indexes_that_do_not_fit_together_are_read_and_listed_a_stretch_at_a_time() {
    const WINDOW: u64 = 16 << 10;
    let hull = ByteRange::at(0, NODES * TURNS);
    let member = |node| {
        let index = Index::Inline(Bytes::new());
        let segment = Segment {
            id: object(node),
            hull,
            bytes: TURNS,
            shrinkage: 0,
            has_directory: false,
            index,
            parts: Vec::new(),
        };
        Member { segment: Arc::new(segment), owner: None }
    };
    let band = Band::new(vec![hull], (0..NODES as u32).map(member).collect());
    let image = Image::new(Arc::new(Interleaved), Manifest::unfilled(vec![vec![band]]));
    let read_and_list = async {
        for start in (0..hull.end).step_by(WINDOW as usize) {
            let wanted = extents(&[(start, WINDOW)]);
            let mut window = vec![0; WINDOW as usize];
            image.read(&wanted, &mut window, &tight_memory()).await.unwrap();
            assert_eq!(window, content(0, &wanted));
        }
        let mut rest = hull;
        while !rest.is_empty() {
            let (until, held) = image.list_all(rest, 1024).await.unwrap();
            assert_eq!(held, [ByteRange::new(rest.start, until)]);
            rest.start = until;
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    // The indexes take 1.2 MB together, and the image has 128 KiB for them.
    let peak = allocation_counter::measure(|| runtime.block_on(read_and_list)).bytes_max;
    assert!(peak < 300_000, "{peak}");
}

/// Servers that never answer. Counts how often they were waited for.
#[derive(Default)]
struct Silent(AtomicU64);

#[async_trait]
impl SegmentReader for Silent {
    async fn entries(&self, _: &Segment) -> Result<Vec<Entry>, SheafError> {
        self.0.fetch_add(1, SeqCst);
        tokio::task::yield_now().await;
        Err(Status::Unavailable.because("no answer"))
    }

    async fn read_entry(
        &self,
        _: &Entry,
        _: ByteRange,
        _: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        unreachable!("no index is ever read")
    }

    async fn read_whole(&self, _: &Blob) -> Result<Vec<u8>, SheafError> {
        unreachable!("no index is ever read")
    }

    fn footprint(&self, _: &Blob, span: ByteRange) -> usize {
        span.len() as usize
    }

    fn stripe(&self) -> u64 {
        STRIPE
    }

    fn traffic(&self) -> u64 {
        0
    }
}

#[test]
fn readers_that_wait_for_one_index_fail_together_and_a_later_one_tries_again() {
    let temp = TempFolder::new();
    let manifest = temp.run(manifest(&temp, &[extents(&[(0, SIZE)])]));
    let servers = Arc::new(Silent::default());
    let image = Image::new(servers.clone(), manifest);
    for reads in 1..=2 {
        let list = |_| image.list_all(ByteRange::new(0, SIZE), 1);
        let results = temp.run(futures::future::join_all((0..3).map(list)));
        assert!(results.iter().all(Result::is_err));
        assert_eq!(servers.0.load(SeqCst), reads);
    }
}
