//! Encrypting bulk data beside TLS, under keys that TLS exports.
//!
//! rustls copies each byte twice on its way in, and twice on its way out. Bulk that is *sealed* here
//! is received straight into its buffer and opened there. docs/wire.md defines the format, and says
//! what it rests on.
//!
//! - A [`BulkCipher`] serves one direction of one connection, and no other has its keys.
//! - It numbers all its chunks, and that number is the nonce. It only rises, so no nonce is used twice.
//! - Every length follows from a preamble, which TLS guards. So no chunk can be moved, cut, dropped or repeated.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use sheaf_core::codec::carry_on;

use super::frame::invalid;

/// What one tag guards. It is copied, summed and sealed within the first-level cache, and its block
/// is so small that a full heap's reserve serves it.
pub const CHUNK: usize = 16 << 10;
/// The tags of so many bytes travel together, after them, so that a stripe takes one read.
pub const STRETCH: usize = 64 * CHUNK;
/// The length of a tag.
pub const TAG: usize = 16;
/// The length of the checksum, which is the last chunk of all bulk.
pub const CHECKSUM: usize = 4;
/// At most 64 GiB, which is a fifth of what TLS 1.3 allows one key (RFC 8446, section 5.5).
const CHUNKS_FOR_A_KEY: u64 = 1 << 22;

/// A key for bulk data.
pub type BulkKey = [u8; 16];

/// Seals or opens all the bulk that goes one way on a connection.
pub struct BulkCipher {
    export: Box<dyn Fn(u64) -> io::Result<BulkKey> + Send + Sync>,
    next_chunk: u64,
    /// With its number. Most connections never need one.
    key: Option<(u64, Box<LessSafeKey>)>,
}

impl BulkCipher {
    /// `export` gives the key with some number. No other cipher may seal with those keys.
    pub fn new(export: impl Fn(u64) -> io::Result<BulkKey> + Send + Sync + 'static) -> Self {
        Self { export: Box::new(export), next_chunk: 0, key: None }
    }

    /// Uses up the numbers of so many `chunks`, and gives the first.
    pub(super) fn pass(&mut self, chunks: usize) -> io::Result<u64> {
        let next = self.next_chunk.checked_add(chunks as u64);
        let next = next.ok_or_else(|| invalid("the connection has used all its nonces"))?;
        Ok(std::mem::replace(&mut self.next_chunk, next))
    }

    fn next_key_and_nonce(&mut self) -> io::Result<(&LessSafeKey, Nonce)> {
        let chunk = self.pass(1)?;
        let wanted = chunk / CHUNKS_FOR_A_KEY;
        let key = match self.key.take() {
            Some((number, key)) if number == wanted => key,
            _ => {
                let key = UnboundKey::new(&AES_128_GCM, &(self.export)(wanted)?);
                Box::new(LessSafeKey::new(key.map_err(|_| invalid("a key has the wrong length"))?))
            }
        };
        let mut nonce = [0; NONCE_LEN];
        nonce[NONCE_LEN - 8..].copy_from_slice(&chunk.to_be_bytes());
        Ok((&self.key.insert((wanted, key)).1, Nonce::assume_unique_for_key(nonce)))
    }

    /// Encrypts the next chunk where it lies, and gives its tag.
    fn seal(&mut self, chunk: &mut [u8]) -> io::Result<impl AsRef<[u8]> + use<>> {
        let (key, nonce) = self.next_key_and_nonce()?;
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), chunk);
        tag.map_err(|_| invalid("bulk data could not be sealed"))
    }

    /// Decrypts the next chunk where it lies. After an error its bytes mean nothing.
    pub(super) fn open(&mut self, chunk: &mut [u8], tag: [u8; TAG]) -> io::Result<()> {
        let (key, nonce) = self.next_key_and_nonce()?;
        let opened = key.open_in_place_separate_tag(nonce, Aad::empty(), tag.into(), chunk, 0..);
        opened.map(drop).map_err(|_| invalid("bulk data was changed on the way"))
    }
}

/// The bulk of one frame, which is sealed as it is sent.
pub struct UnsentBulk {
    parts: VecDeque<Bytes>,
    left: usize,
    /// What the sender knows the CRC-32C to be. Otherwise the chunks are `summed` as they pass.
    known: Option<u32>,
    summed: u32,
    /// Those of the current stretch.
    tags: Vec<u8>,
}

impl UnsentBulk {
    /// `parts` must not all be empty.
    pub fn new(parts: Vec<Bytes>, checksum: Option<u32>) -> Self {
        let left = parts.iter().map(Bytes::len).sum();
        Self { parts: parts.into(), left, known: checksum, summed: 0, tags: Vec::new() }
    }

    /// Whether all of it has been sealed.
    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// Adds the next chunk to `wire`, and whatever follows that. Gives the chunk's length.
    pub fn seal_next(
        &mut self,
        cipher: &mut BulkCipher,
        wire: &mut Vec<Bytes>,
    ) -> io::Result<usize> {
        let mut chunk = self.take_chunk();
        let length = chunk.len();
        if self.known.is_none() {
            self.summed = carry_on(self.summed, &chunk);
        }
        self.tags.extend_from_slice(cipher.seal(&mut chunk)?.as_ref());
        wire.push(chunk.into());
        if self.is_done() {
            let mut checksum: [u8; CHECKSUM] = self.known.unwrap_or(self.summed).to_le_bytes();
            let tag = cipher.seal(&mut checksum)?;
            self.tags.extend(checksum.iter().chain(tag.as_ref()));
        }
        if self.is_done() || self.tags.len() == STRETCH / CHUNK * TAG {
            wire.push(std::mem::take(&mut self.tags).into());
        }
        Ok(length)
    }

    fn take_chunk(&mut self) -> Vec<u8> {
        let length = self.left.min(CHUNK);
        let mut chunk = Vec::with_capacity(length);
        while chunk.len() < length
            && let Some(part) = self.parts.front_mut()
        {
            let taken = part.len().min(length - chunk.len());
            chunk.extend_from_slice(&part[..taken]);
            part.advance(taken);
            if part.is_empty() {
                self.parts.pop_front();
            }
        }
        self.left -= length;
        chunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that has passed so many `chunks`, and has each key that `key_for` names.
    fn cipher(chunks: u64, key_for: fn(u64) -> u8) -> BulkCipher {
        BulkCipher {
            next_chunk: chunks,
            ..BulkCipher::new(move |number| Ok([key_for(number); 16]))
        }
    }

    fn sealed_zeros(cipher: &mut BulkCipher) -> ([u8; 32], [u8; TAG]) {
        let mut chunk = [0; 32];
        let tag = cipher.seal(&mut chunk).unwrap().as_ref().try_into().unwrap();
        (chunk, tag)
    }

    #[test]
    fn the_key_is_renewed_at_its_limit_and_not_before() {
        let mut sender = cipher(CHUNKS_FOR_A_KEY - 1, |number| number as u8);
        let sealed = [(); 2].map(|()| sealed_zeros(&mut sender));
        let opens = |key_for| {
            let mut receiver = cipher(CHUNKS_FOR_A_KEY - 1, key_for);
            sealed.map(|(mut chunk, tag)| receiver.open(&mut chunk, tag).is_ok())
        };
        assert_eq!(opens(|number| number as u8), [true, true]);
        assert_eq!(opens(|_| 0), [true, false]);
        assert_eq!(opens(|_| 1), [false, true]);
    }

    #[test]
    fn a_receiver_that_skips_over_the_limit_renews_its_key() {
        let [mut sender, mut receiver] =
            [(); 2].map(|()| cipher(CHUNKS_FOR_A_KEY - 2, |n| n as u8));
        let [first, .., last] = [(); 5].map(|()| sealed_zeros(&mut sender));
        for (mut chunk, tag) in [first, last] {
            receiver.open(&mut chunk, tag).unwrap();
            assert_eq!(chunk, [0; 32]);
            receiver.pass(3).unwrap();
        }
    }

    #[test]
    fn the_count_of_chunks_never_wraps() {
        let mut sender = cipher(u64::MAX - 1, |_| 0);
        sealed_zeros(&mut sender);
        assert!(sender.seal(&mut [0]).is_err() && sender.seal(&mut [0]).is_err());
    }
}
