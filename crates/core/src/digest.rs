//! Telling whether two values are the same, without keeping or sending both.
//!
//! A rank takes a list of pieces to be the one of its last call if their digests are equal, and
//! then moves bytes by the old list. Collisions of a fast hash can be crafted, so this is BLAKE3.

use std::fmt;
use std::hash::{Hash, Hasher};

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

/// Stands for a value. Finding two values with one digest takes about 2^128 tries.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Pod,
    Zeroable,
)]
#[repr(transparent)]
pub struct Digest([u8; 32]);

impl Digest {
    /// The digest of these `bytes`.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// Its first bytes, for where nobody gains by crafting a collision.
    pub fn short(self) -> [u8; 8] {
        std::array::from_fn(|index| self.0[index])
    }

    /// The digest of these `items`, in this order. It is the same on all machines of one kind.
    pub fn of_items(items: impl IntoIterator<Item: Hash>) -> Self {
        let mut hasher = Blake3::default();
        items.into_iter().for_each(|item| item.hash(&mut hasher));
        Self(hasher.state.update(&hasher.pending).finalize().into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0).fmt(formatter)
    }
}

/// BLAKE3 is several times as fast when it is given this much at once, as when it is given a word.
const BATCH: usize = 16 << 10;

#[derive(Default)]
struct Blake3 {
    state: blake3::Hasher,
    pending: Vec<u8>,
}

impl Hasher for Blake3 {
    fn write(&mut self, bytes: &[u8]) {
        // In batches, or an attribute of megabytes would be copied whole.
        for batch in bytes.chunks(BATCH) {
            self.pending.extend_from_slice(batch);
            if self.pending.len() >= BATCH {
                self.state.update(&self.pending);
                self.pending.clear();
            }
        }
    }

    fn finish(&self) -> u64 {
        unreachable!("only the whole digest is taken")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_count_in_full_however_many_there_are() {
        let words = Vec::from_iter(0..BATCH as u64 + 1);
        assert_eq!(Digest::of_items(&words), Digest::of_bytes(bytemuck::cast_slice(&words)));
    }
}
