use proptest::prelude::*;
use sheaf_core::codec::scramble;
use sheaf_core::encoded::Codec;

use super::planes::Decompressor;
use super::*;

const BLOCK: usize = 64 << 10;

fn noise(length: usize) -> Vec<u8> {
    (0..length as u64).map(|at| scramble(at) as u8).collect()
}

/// A smooth field whose mantissas end in noise, with a stretch of fill values.
fn field(index: usize) -> f64 {
    let jitter = scramble(index as u64) as f64 / u64::MAX as f64;
    if index % 1000 > 900 {
        9.969e36
    } else {
        280.0 + 20.0 * (index as f64 / 90.0).sin() + jitter / 100.0
    }
}

fn words<const N: usize>(length: usize, word: impl Fn(usize) -> [u8; N]) -> Vec<u8> {
    (0..).flat_map(word).take(length).collect()
}

/// The length of the encoding of `block`, which must give the block back, and the word size that was found.
fn round_trip(block: &[u8]) -> Option<(usize, u8)> {
    let encoded = Compressor::new(block.len(), Aim::Size).unwrap().compress(block)?.to_vec();
    let mut decoded = vec![0xa5; block.len()];
    Decompressor::new(block.len()).unwrap().decompress(&encoded, &mut decoded).unwrap();
    assert!(decoded == block);
    Some((encoded.len(), encoded[0]))
}

#[test]
fn the_word_size_is_found_in_either_byte_order_at_any_alignment() {
    let length = BLOCK + 8;
    for (bytes, word) in [
        (words(length, |at| field(at).to_le_bytes()), 8),
        (words(length, |at| field(at).to_be_bytes()), 8),
        (words(length, |at| (field(at) as f32).to_le_bytes()), 4),
        (words(length, |at| (field(at) as f32).to_be_bytes()), 4),
    ] {
        for skew in 0..8 {
            let (stored, found) = round_trip(&bytes[skew..][..BLOCK]).unwrap();
            assert_eq!(found, word);
            assert!(stored < BLOCK * 7 / 10, "{stored} bytes for words of {word}");
        }
    }
}

#[test]
fn noise_is_left_alone_unless_it_repeats() {
    assert_eq!(round_trip(&noise(BLOCK)), None);
    assert!(round_trip(&noise(BLOCK / 16).repeat(16)).unwrap().0 < BLOCK / 12);
    let mut window = noise(3 * BLOCK);
    assert!(encode_in_place(&mut window, 1 << 20, Aim::Speed).unwrap().is_none());
    assert!(window == noise(3 * BLOCK));
}

#[test]
fn a_window_is_stored_in_whole_pages() {
    let mut window =
        [words(BLOCK, |at| field(at).to_le_bytes()), noise(BLOCK), vec![0; 77]].concat();
    let Shrunk { blocks, length } =
        encode_in_place(&mut window, 1 << 20, Aim::Speed).unwrap().unwrap();
    let codecs = Vec::from_iter(blocks.iter().map(|block| block.codec));
    assert_eq!(codecs, [Codec::Planes, Codec::Plain, Codec::Planes]);
    assert!(length.is_multiple_of(4096) && length < 2 * BLOCK);
}

/// The stored form must never change. `docs/formats.md` defines it.
#[test]
fn a_block_that_was_put_together_by_hand_decodes() {
    let frame = |bytes: [u8; 3]| {
        [&[12, 0, 0, 0, 0x28, 0xb5, 0x2f, 0xfd, 0x20, 3, 0x19, 0, 0][..], &bytes].concat()
    };
    let encoded =
        [&[4, 0, 1, 2, 3, 1, 9, 2][..], &frame([4, 5, 6]), &[3], &frame([250, 3, 4]), &[7, 8]]
            .concat();
    let mut block = [0; 14];
    Decompressor::new(14).unwrap().decompress(&encoded, &mut block).unwrap();
    assert_eq!(block, [1, 9, 4, 250, 2, 9, 5, 253, 3, 9, 6, 1, 7, 8]);
}

/// Stretches of zeros, of a field and of noise.
fn mixture() -> impl Strategy<Value = Vec<u8>> {
    let stretch = (0..3, 1..700_usize).prop_map(|(kind, length)| match kind {
        0 => vec![0; length],
        1 => words(length, |at| field(at).to_le_bytes()),
        _ => noise(length),
    });
    prop::collection::vec(stretch, 1..6).prop_map(|stretches| stretches.concat())
}

proptest! {
    #[test]
    fn any_block_comes_back_and_no_damage_makes_decoding_panic(block in mixture(), at: usize, byte: u8) {
        round_trip(&block);
        let mut compressor = Compressor::new(block.len(), Aim::Size).unwrap();
        let mut encoded = compressor.compress(&block).unwrap_or(&block).to_vec();
        let at = at % encoded.len();
        encoded[at] = byte;
        let mut decompressor = Decompressor::new(block.len()).unwrap();
        _ = decompressor.decompress(&encoded, &mut block.clone());
        _ = decompressor.decompress(&encoded[..at], &mut block.clone());
    }
}
