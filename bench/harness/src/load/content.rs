//! The bytes of a checkpoint: a function of its number and the file offset, and of nothing else.
//!
//! By default the little-endian word at offset `8 * i` is `scramble(scramble(checkpoint) + i)`. So the bytes
//! do not compress, and one that is stale or misplaced shows. `bench/scripts/mpiio_replay.c` makes the same.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use sheaf_core::Checkpoint;
use sheaf_core::codec::scramble;

/// What a series saves.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub enum Content {
    /// Bytes that do not compress. Every headline figure is of these.
    #[default]
    Noise,
    /// Smooth fields of doubles, with noise in the low mantissa and stretches of fill values.
    Fields,
    /// The files of a folder, over and over. Each checkpoint starts at another word of them.
    Sample {
        folder: PathBuf,
        /// Each process [reads](Content::read_sample) these for itself.
        #[serde(skip)]
        words: Arc<[[u8; 8]]>,
    },
}

/// The value of cell `index` of the fields that have this `key`.
fn field_value(key: u64, index: u64) -> f64 {
    const CELLS_IN_STRETCH: u64 = 300;
    let stretch = scramble(key ^ (index / CELLS_IN_STRETCH));
    if stretch.is_multiple_of(7) {
        // Unlike a real fill value, it differs between stretches, so that a misplaced one shows.
        return stretch as f64;
    }
    let wave = |period: u64| {
        (key.wrapping_add(index) % period).abs_diff(period / 2) as f64 / period as f64
    };
    let noise = scramble(key.wrapping_add(index)) as f64 / u64::MAX as f64;
    250.0 + 80.0 * wave(5003) + 6.0 * wave(211) + noise / 20.0
}

impl Content {
    /// What `--content` names.
    pub fn named(name: &Path) -> Result<Self> {
        let mut content = match name.to_str() {
            Some("noise") => Self::Noise,
            Some("fields") => Self::Fields,
            _ => Self::Sample { folder: std::path::absolute(name)?, words: Arc::default() },
        };
        content.read_sample()?;
        Ok(content)
    }

    /// Reads the files of a sample, in the order of their names.
    pub fn read_sample(&mut self) -> Result<()> {
        let Self::Sample { folder, words } = self else { return Ok(()) };
        let advice = || format!("--content is noise, fields or a folder: {}", folder.display());
        let entries = fs::read_dir(&folder).with_context(advice)?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.is_file());
        paths.sort();
        let bytes = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?.concat();
        *words = bytes.as_chunks().0.into();
        ensure!(!words.is_empty(), "{} has no bytes to save", folder.display());
        Ok(())
    }

    /// What to say beside a figure, unless its bytes do not compress.
    pub fn caveat(&self) -> Option<&'static str> {
        (!matches!(self, Self::Noise)).then_some("These bytes are COMPRESSIBLE (--content).")
    }

    /// Fills `bytes` with what `checkpoint` has from `offset` on.
    pub fn fill(&self, checkpoint: Checkpoint, offset: u64, bytes: &mut [u8]) {
        let key = scramble(checkpoint.0);
        match self {
            Self::Noise => {
                fill_words(offset, bytes, |at| scramble(key.wrapping_add(at)).to_le_bytes())
            }
            Self::Fields => fill_words(offset, bytes, |at| field_value(key, at).to_le_bytes()),
            Self::Sample { words, .. } => {
                let count = words.len() as u64;
                fill_words(offset, bytes, |at| words[((key % count + at) % count) as usize]);
            }
        }
    }

    /// Fails unless `found` is what `writer` put there, or is all zeros if nobody wrote it.
    pub fn check(&self, writer: Option<Checkpoint>, mut offset: u64, found: &[u8]) -> Result<()> {
        let mut block = [0; 512];
        for found in found.chunks(block.len()) {
            let expected = &mut block[..found.len()];
            if let Some(checkpoint) = writer {
                self.fill(checkpoint, offset, expected);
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
}

/// Fills `bytes` from `offset` on, of a file in which `word` gives the eight bytes at each multiple of eight.
fn fill_words(offset: u64, bytes: &mut [u8], word: impl Fn(u64) -> [u8; 8]) {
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn check(writer: Option<Checkpoint>, offset: u64, found: &[u8]) -> Result<()> {
        Content::Noise.check(writer, offset, found)
    }

    #[test]
    fn stale_and_misplaced_bytes_show_in_fields_and_in_a_sample_too() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
        for content in [Content::Fields, Content::named(&folder).unwrap()] {
            let mut bytes = vec![0; 4000];
            content.fill(Checkpoint(2), 4099, &mut bytes);
            assert!(content.check(Some(Checkpoint(2)), 4099 + 77, &bytes[77..]).is_ok());
            assert!(content.check(Some(Checkpoint(3)), 4099, &bytes).is_err());
            assert!(content.check(Some(Checkpoint(2)), 4099 + 8, &bytes).is_err());
        }
    }

    fn made(checkpoint: u64, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        Content::Noise.fill(Checkpoint(checkpoint), offset, &mut bytes);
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
