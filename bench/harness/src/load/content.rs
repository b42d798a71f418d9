//! The bytes of a checkpoint: a function of its number and the file offset, and of nothing else.
//!
//! The little-endian word at offset `8 * i` is `scramble(scramble(checkpoint) + i)`. So the bytes
//! do not compress, and one that is stale or misplaced shows. `bench/scripts/mpiio_replay.c` makes the same.

use anyhow::{Result, bail};
use sheaf_core::Checkpoint;
use sheaf_core::codec::scramble;

/// Fills `bytes` with what `checkpoint` has from `offset` on.
pub fn fill(checkpoint: Checkpoint, offset: u64, bytes: &mut [u8]) {
    let key = scramble(checkpoint.0);
    let word = |index: u64| scramble(key.wrapping_add(index)).to_le_bytes();
    let skipped = (offset % 8) as usize;
    let (head, aligned) = bytes.split_at_mut(((8 - skipped) % 8).min(bytes.len()));
    head.copy_from_slice(&word(offset / 8)[skipped..][..head.len()]);
    let (words, tail) = aligned.as_chunks_mut();
    let first = offset.div_ceil(8);
    for (index, bytes) in words.iter_mut().enumerate() {
        *bytes = word(first + index as u64);
    }
    tail.copy_from_slice(&word(first + words.len() as u64)[..tail.len()]);
}

/// Fails unless `found` is what `writer` put there, or is all zeros if nobody wrote it.
pub fn check(writer: Option<Checkpoint>, mut offset: u64, found: &[u8]) -> Result<()> {
    let mut block = [0; 512];
    for found in found.chunks(block.len()) {
        let expected = &mut block[..found.len()];
        if let Some(checkpoint) = writer {
            fill(checkpoint, offset, expected);
        }
        if found != expected {
            let same = found.iter().zip(&*expected).take_while(|(a, b)| a == b).count();
            let source =
                writer.map_or("a hole".into(), |number| format!("from checkpoint {number}"));
            let (at, found, expected) = (offset + same as u64, found[same], expected[same]);
            bail!("WRONG BYTE at offset {at}: {found:#04x} and not {expected:#04x}, {source}");
        }
        offset += found.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn made(checkpoint: u64, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        fill(Checkpoint(checkpoint), offset, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn a_byte_does_not_depend_on_its_piece(start in 0..100usize, length in 0..100usize) {
            prop_assert_eq!(&made(1, start as u64, length), &made(1, 0, 200)[start..][..length]);
        }

        #[test]
        fn any_wrong_byte_is_found(offset in 0..1u64 << 60, at in 0..2000usize, flip in 1..=255u8) {
            let mut bytes = made(3, offset, 2000);
            prop_assert!(check(Some(Checkpoint(3)), offset, &bytes).is_ok());
            bytes[at] ^= flip;
            let error = check(Some(Checkpoint(3)), offset, &bytes).unwrap_err().to_string();
            let place = format!("offset {}:", offset + at as u64);
            prop_assert!(error.contains(&place));
        }
    }

    #[test]
    fn stale_misplaced_and_missing_bytes_show() {
        let bytes = made(2, 4096, 64);
        assert!(check(Some(Checkpoint(3)), 4096, &bytes).is_err());
        assert!(check(Some(Checkpoint(2)), 4104, &bytes).is_err());
        assert!(check(None, 4096, &bytes).is_err());
        assert!(check(Some(Checkpoint(2)), 4096, &[0; 64]).is_err());
        assert!(check(None, 4096, &[0; 64]).is_ok());
    }
}
