use sheaf_core::codec::scramble;
use sheaf_core::encoded::Compression;
use sheaf_core::folder::Format;
use sheaf_core::image::{Blob, Entry};
use sheaf_core::{ByteRange, Status};
use sheaf_net::Buffer;
use sheaf_store::Encoder;

use crate::testing::{TempFolder, extents, object};

async fn put(temp: &TempFolder, bytes: &[u8]) -> Entry {
    let mut window = Buffer::new(bytes.len()).unwrap();
    window.copy_from_slice(bytes);
    let extents = extents(&[(5, bytes.len() as u64)]);
    let encoder = Encoder::new(&temp.host()).with(Compression::On);
    let writer = temp.writer(object(0), Format::Segments);
    let data = encoder.put_window(&*writer, &extents, window).await.unwrap();
    let segment = encoder.finish(&*writer, &[Entry { extents, data }]).await.unwrap();
    assert!(segment.shrinkage > 0);
    temp.reader().entries(&segment).await.unwrap().remove(0)
}

fn sample_window() -> Vec<u8> {
    let noise = (0..300).map(|at| scramble(at) as u8);
    let cell = |at: u64| {
        let jitter = scramble(at) as f64 / u64::MAX as f64;
        280.0 + 20.0 * (at as f64 / 90.0).sin() + jitter / 100.0
    };
    let field = (0..).flat_map(|at| cell(at).to_be_bytes()).take(301);
    std::iter::repeat_n(7, 300).chain(noise).chain(field).collect()
}

#[test]
fn every_span_of_an_encoded_entry_is_read() {
    let temp = TempFolder::new();
    temp.run(async {
        let bytes = sample_window();
        let entry = put(&temp, &bytes).await;
        let reader = temp.reader();
        for start in (0..bytes.len()).step_by(32) {
            for length in [1, 127, 128, 500, 2000] {
                let span = ByteRange::at(start as u64, length);
                let read = reader.read_entry(&entry, span, None).await.unwrap().concat();
                assert!(read == bytes[start..bytes.len().min(span.end as usize)], "{span}");
            }
        }
    });
}

/// The stored bytes match their own checksums here, as they would after a bug in a codec.
#[test]
fn a_block_that_does_not_give_what_was_saved_is_corrupt_and_spoils_no_other() {
    let temp = TempFolder::new();
    temp.run(async {
        let whole = put(&temp, &sample_window()).await;
        for index in [0, 3] {
            let mut entry = whole.clone();
            let Blob::Encoded(encoded) = &mut entry.data else { panic!() };
            encoded.blocks[index].checksum ^= 1;
            let reader = temp.reader();
            let read = |block: usize| {
                reader.read_entry(&entry, ByteRange::at(128 * block as u64, 9), None)
            };
            let error = read(index).await.unwrap_err();
            assert!(
                error.status == Status::Corrupt && error.message.contains(&object(0).to_string())
            );
            read(index + 1).await.unwrap();
        }
    });
}
