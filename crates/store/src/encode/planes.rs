//! The codec for one block: words are split into planes of bytes, and each plane is stored in its own way.
//!
//! ```text
//! │ word size │ plane 0 │ plane 1 │ ... │ the bytes after the last whole word │
//! ```
//!
//! Plane `k` has byte `k` of every word. In a model's field the planes of the exponent hardly change, and those
//! of the low mantissa are noise. Byte order and alignment only change which plane is which, so neither is
//! looked for. `docs/formats.md` defines the bytes, and journal/compression.md has the codecs that lost.

use multiversion::multiversion;
use sheaf_core::memory::{NoMemory, try_vec};
use zstd_safe::{CCtx, DCtx};

/// A plane starts with one of these. The last two are followed by a length of four bytes, and a zstd frame.
const RAW: u8 = 0;
const CONSTANT: u8 = 1;
const ZSTD: u8 = 2;
const ZSTD_OF_DIFFERENCES: u8 = 3;
const FRAME_HEADER: usize = 5;

/// About what one of zstd's contexts takes for a plane.
pub const CONTEXT_BYTES: usize = 256 << 10;
/// What shrinks by less than this part is not worth decoding.
const LEAST_GAIN: usize = 32;

/// A sample has so many runs, spread evenly.
const SAMPLE_RUNS: usize = 16;
/// The bytes in each run of a block's sample, and of a plane's.
const BLOCK_RUN: usize = 16;
const PLANE_RUN: usize = 8;
/// A plane's sample of noise has 32 pairs of equal bytes. One with fewer than this is taken for noise.
const NOISY_PAIRS: u32 = 80;

/// What matters more in compressing. Each is one of zstd's levels.
#[derive(Debug, Clone, Copy)]
pub enum Aim {
    /// Only repeats are found. That takes about half the time to encode and decode, and 9% more room.
    Speed = -4,
    /// What is left of a plane then gets a Huffman code.
    Size = 1,
}

/// Two buffers of a block's length, between which bytes are shuffled.
struct Scratch {
    front: Vec<u8>,
    back: Vec<u8>,
}

pub fn zeros(length: usize) -> Result<Vec<u8>, NoMemory> {
    let mut bytes = try_vec(length)?;
    bytes.resize(length, 0);
    Ok(bytes)
}

impl Scratch {
    fn new(block: usize) -> Result<Self, NoMemory> {
        Ok(Self { front: zeros(block)?, back: zeros(block)? })
    }

    fn swap(&mut self) {
        std::mem::swap(&mut self.front, &mut self.back);
    }
}

/// Encodes blocks.
pub struct Compressor {
    zstd: Zstd,
    scratch: Scratch,
    encoded: Vec<u8>,
}

struct Zstd {
    context: CCtx<'static>,
    aim: Aim,
}

impl Compressor {
    /// For blocks of up to `block` bytes.
    pub fn new(block: usize, aim: Aim) -> Result<Self, NoMemory> {
        let context = CCtx::try_create().ok_or(NoMemory { bytes: CONTEXT_BYTES })?;
        // Room for planes that are all raw, each after the byte that says so.
        let encoded = try_vec(block + 16)?;
        Ok(Self { zstd: Zstd { context, aim }, scratch: Scratch::new(block)?, encoded })
    }

    /// The encoding of `block`, if that is notably shorter.
    pub fn compress(&mut self, block: &[u8]) -> Option<&[u8]> {
        let word = word_size(block)?;
        let (words, tail) = block.split_at(block.len() / word * word);
        split_into_planes(words, word, &mut self.scratch);
        self.encoded.clear();
        self.encoded.push(word as u8);

        // A sample cannot see that values repeat further apart, as those of two equal levels do. So planes
        // that look like noise are tried too, until one of them has not shrunk.
        let mut may_noise_shrink = true;
        let Scratch { front: planes, back: spare } = &mut self.scratch;
        for plane in planes[..words.len()].chunks(words.len() / word) {
            if plane[1..] == plane[..plane.len() - 1] {
                self.encoded.extend([CONSTANT, plane[0]]);
                continue;
            }
            let (pairs, pairs_of_differences) = equal_pairs(plane);
            let looks_noisy = pairs.max(pairs_of_differences) < NOISY_PAIRS;
            let has_shrunk = if looks_noisy && !may_noise_shrink {
                false
            } else if !looks_noisy && pairs_of_differences > pairs + pairs / 4 {
                let differences = &mut spare[..plane.len()];
                take_differences(plane, differences);
                add_frame(&mut self.zstd, ZSTD_OF_DIFFERENCES, differences, &mut self.encoded)
            } else {
                add_frame(&mut self.zstd, ZSTD, plane, &mut self.encoded)
            };
            if !has_shrunk {
                may_noise_shrink &= !looks_noisy;
                self.encoded.push(RAW);
                self.encoded.extend_from_slice(plane);
            }
        }
        self.encoded.extend_from_slice(tail);
        (self.encoded.len() < block.len() - block.len() / LEAST_GAIN).then_some(&self.encoded)
    }
}

/// Adds `plane` as a frame of this `method`, and says so, if it shrinks notably.
fn add_frame(zstd: &mut Zstd, method: u8, plane: &[u8], encoded: &mut Vec<u8>) -> bool {
    let start = encoded.len();
    encoded.resize(start + (plane.len() - plane.len() / LEAST_GAIN).max(FRAME_HEADER), 0);
    let (header, room) = encoded[start..].split_at_mut(FRAME_HEADER);
    // This also fails if zstd cannot get memory, and the plane is then stored raw.
    let Ok(length) = zstd.context.compress(room, plane, zstd.aim as i32) else {
        encoded.truncate(start);
        return false;
    };
    header[0] = method;
    header[1..].copy_from_slice(&(length as u32).to_le_bytes());
    encoded.truncate(start + FRAME_HEADER + length);
    true
}

/// A sample of `bytes` in runs of this `length`, each with the `overlap` bytes that follow it.
fn sample(bytes: &[u8], length: usize, overlap: usize) -> impl Iterator<Item = &[u8]> {
    let step = (bytes.len() / SAMPLE_RUNS).max(length);
    bytes.windows(length + overlap).step_by(step).take(SAMPLE_RUNS)
}

/// Four or eight, by which distance has more equal bytes. It is `None` if the block is too short to tell.
fn word_size(block: &[u8]) -> Option<usize> {
    let equal_at = |distance: usize| {
        let pairs = sample(block, BLOCK_RUN, 8)
            .flat_map(|run| run[..BLOCK_RUN].iter().zip(&run[distance..]));
        pairs.filter(|(one, other)| one == other).count()
    };
    // Words of four bytes repeat at eight too, and those of eight at four only where they are zero.
    let word = if 8 * equal_at(4) > 7 * equal_at(8) { 4 } else { 8 };
    (block.len() >= BLOCK_RUN + 8).then_some(word)
}

/// How many pairs of equal bytes a sample of `plane` has, and how many the differences of neighbours have.
fn equal_pairs(plane: &[u8]) -> (u32, u32) {
    let mut seen = [[0_u16; 256]; 2];
    let mut pairs = [0; 2];
    for neighbours in sample(plane, PLANE_RUN, 1).flat_map(|run| run.windows(2)) {
        let difference = neighbours[1].wrapping_sub(neighbours[0]);
        for (kind, byte) in [neighbours[0], difference].into_iter().enumerate() {
            let count = &mut seen[kind][usize::from(byte)];
            pairs[kind] += u32::from(*count);
            *count += 1;
        }
    }
    pairs.into()
}

/// Decodes blocks. Its memory does not depend on what it is given.
pub struct Decompressor {
    context: DCtx<'static>,
    scratch: Scratch,
}

impl Decompressor {
    /// For blocks of up to `block` bytes.
    pub fn new(block: usize) -> Result<Self, NoMemory> {
        let context = DCtx::try_create().ok_or(NoMemory { bytes: CONTEXT_BYTES })?;
        Ok(Self { context, scratch: Scratch::new(block)? })
    }

    /// Fills `block` from its `encoded` bytes. Fails unless those are well formed, and of just such a block.
    #[must_use]
    pub fn decompress(&mut self, mut encoded: &[u8], block: &mut [u8]) -> Option<()> {
        let word = usize::from(*encoded.split_off_first()?);
        if !matches!(word, 4 | 8) || block.len() < word {
            return None;
        }
        let (words, tail) = block.split_at_mut(block.len() / word * word);
        for plane in self.scratch.front.get_mut(..words.len())?.chunks_mut(words.len() / word) {
            match *encoded.split_off_first()? {
                RAW => plane.copy_from_slice(encoded.split_off(..plane.len())?),
                CONSTANT => plane.fill(*encoded.split_off_first()?),
                method @ (ZSTD | ZSTD_OF_DIFFERENCES) => {
                    let length = u32::from_le_bytes(encoded.split_off(..4)?.try_into().ok()?);
                    let frame = encoded.split_off(..length as usize)?;
                    // In one step, zstd uses `plane` as its window, whatever size the frame asks for.
                    self.context.decompress(plane, frame).ok().filter(|it| *it == plane.len())?;
                    if method == ZSTD_OF_DIFFERENCES {
                        add_up_differences(plane);
                    }
                }
                _ => return None,
            }
        }
        join_planes(&mut self.scratch, word, words);
        (encoded.len() == tail.len()).then(|| tail.copy_from_slice(encoded))
    }
}

/// Leaves the planes of `words` in the front buffer. Each pass moves the even bytes before the odd ones, which
/// compilers vectorise well, and which doubles the number of planes.
fn split_into_planes(words: &[u8], word: usize, scratch: &mut Scratch) {
    unzip(words, &mut scratch.front[..words.len()]);
    for _ in 1..word.ilog2() {
        unzip(&scratch.front[..words.len()], &mut scratch.back[..words.len()]);
        scratch.swap();
    }
}

/// The reverse of [`split_into_planes`].
fn join_planes(scratch: &mut Scratch, word: usize, words: &mut [u8]) {
    for _ in 1..word.ilog2() {
        zip(&scratch.front[..words.len()], &mut scratch.back[..words.len()]);
        scratch.swap();
    }
    zip(&scratch.front[..words.len()], words);
}

#[multiversion(targets("x86_64+avx2"))]
fn unzip(pairs: &[u8], halves: &mut [u8]) {
    let (evens, odds) = halves.split_at_mut(pairs.len() / 2);
    for ((pair, even), odd) in pairs.as_chunks().0.iter().zip(evens).zip(odds) {
        let pair = u16::from_le_bytes(*pair);
        *even = pair as u8;
        *odd = (pair >> 8) as u8;
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn zip(halves: &[u8], pairs: &mut [u8]) {
    let (evens, odds) = halves.split_at(pairs.len() / 2);
    for ((pair, even), odd) in pairs.as_chunks_mut().0.iter_mut().zip(evens).zip(odds) {
        *pair = (u16::from(*even) | u16::from(*odd) << 8).to_le_bytes();
    }
}

fn take_differences(plane: &[u8], differences: &mut [u8]) {
    differences[0] = plane[0];
    for ((difference, byte), before) in differences[1..].iter_mut().zip(&plane[1..]).zip(plane) {
        *difference = byte.wrapping_sub(*before);
    }
}

fn add_up_differences(plane: &mut [u8]) {
    let mut sum = 0_u8;
    for byte in plane {
        sum = sum.wrapping_add(*byte);
        *byte = sum;
    }
}
