//! An entry whose bytes are stored in blocks, each of which may be compressed.
//!
//! # Invariants
//!
//! 1. Blocks are independent, so a small read decodes only the blocks that it meets.
//! 2. A block's checksum is of the bytes that the user gave. So a codec's bug can fail a read, and
//!    cannot falsify it.
//! 3. No block is stored longer than it is. So a window can be encoded in its own memory.
//! 4. Servers, parity and repair see only the stored bytes, and never need the table.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};

use crate::codec::checked;
use crate::image::{Blob, FileSpan, Group, MAX_WINDOW};
use crate::{ByteRange, Cluster};

/// The most plain bytes in a block, which bounds the memory that decoding one takes.
pub const MAX_BLOCK: u64 = Cluster::MAX_STRIPE;

/// Whether a save compresses, as `SHEAF_COMPRESS` says. It never does in a flat file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    /// While that makes the save faster, and with cores that are idle.
    #[default]
    Auto,
    /// Always. The fields of journal/compression.md then take 0.58 of their room. It is not the default
    /// because it slows a save to fast storage. Use it where room is scarcer than time.
    On,
    /// Never.
    Off,
}

impl FromStr for Compression {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        match word {
            "auto" => Ok(Self::Auto),
            "1" | "on" | "yes" | "true" | ".true." => Ok(Self::On),
            "0" | "off" | "no" | "false" | ".false." => Ok(Self::Off),
            _ => Err("expected auto, on or off"),
        }
    }
}

/// The clocks by which [`Compression::Auto`] finds idle time. Only the differences of two readings count.
#[derive(Debug, Clone, Copy, Default)]
pub struct IdleTime {
    /// The processor time that the calling thread has used.
    pub thread_busy: Duration,
    /// The mean time for which the cores that it may run on have been idle.
    pub of_cores: Duration,
}

/// How a block is stored. `docs/formats.md` defines each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Codec {
    /// As it is.
    Plain,
    /// Its words are split into planes of bytes, and each plane is compressed if it shrinks.
    Planes,
}

/// One row of an entry's table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedBlock {
    /// How it is stored.
    pub codec: Codec,
    /// How many bytes of the entry it holds.
    pub plain_length: u32,
    /// How many it takes.
    pub stored_length: u32,
    /// The CRC-32C of its plain bytes.
    pub checksum: u32,
}

impl EncodedBlock {
    fn is_sound(&self) -> bool {
        (1..=self.plain_length).contains(&self.stored_length)
            && u64::from(self.plain_length) <= MAX_BLOCK
            && (self.codec != Codec::Plain || self.stored_length == self.plain_length)
    }
}

/// An entry's table of blocks, and where they are.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Encoded {
    /// In the order of the entry's bytes.
    pub blocks: Vec<EncodedBlock>,
    /// The blocks back to back, and perhaps some padding after them.
    #[serde(deserialize_with = "unencoded")]
    pub stored: Blob,
}

checked! {
    /// It is a window that has shrunk, its blocks are all stored, and it is in no flat image.
    encoded: Encoded => encoded.blocks.iter().all(EncodedBlock::is_sound)
        && matches!(encoded.stored, Blob::Groups(_) | Blob::File(FileSpan { offset: Some(_), .. }))
        && encoded.plain_length() <= MAX_WINDOW
        && encoded.stored.length() < encoded.plain_length()
        && encoded.stored_span(ByteRange::ALL).end <= encoded.stored.length()
}

/// Decodes a blob that has no table. A message could otherwise nest tables until the stack overflows.
fn unencoded<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Blob, D::Error> {
    /// The first variants of [`Blob`], in its order.
    #[derive(Deserialize)]
    enum Unencoded {
        Groups(Vec<Group>),
        File(FileSpan),
    }
    Ok(match Unencoded::deserialize(deserializer)? {
        Unencoded::Groups(groups) => Blob::Groups(groups),
        Unencoded::File(span) => Blob::File(span),
    })
}

/// A block, and where it is.
#[derive(Debug, Clone, Copy)]
pub struct PlacedBlock {
    /// Its row of the table.
    pub block: EncodedBlock,
    /// Its place among the entry's bytes.
    pub plain: ByteRange,
    /// Its place among the stored bytes.
    pub stored: ByteRange,
}

impl Encoded {
    /// How many bytes the entry has.
    pub fn plain_length(&self) -> u64 {
        self.blocks.iter().map(|block| u64::from(block.plain_length)).sum()
    }

    /// The blocks that have some of this `span` of the entry's bytes, in order.
    pub fn blocks_meeting(&self, span: ByteRange) -> impl Iterator<Item = PlacedBlock> {
        let placed = self.blocks.iter().scan((0, 0), |(plain_end, stored_end), &block| {
            let plain = ByteRange::at(*plain_end, block.plain_length.into());
            let stored = ByteRange::at(*stored_end, block.stored_length.into());
            *plain_end = plain.end;
            *stored_end = stored.end;
            Some(PlacedBlock { block, plain, stored })
        });
        placed.filter(move |placed| placed.plain.intersect(span).is_some())
    }

    /// The stored bytes that must be read for this `span` of the entry's bytes.
    pub fn stored_span(&self, span: ByteRange) -> ByteRange {
        let stored = self.blocks_meeting(span).map(|placed| placed.stored);
        stored.reduce(ByteRange::cover).unwrap_or_default()
    }
}
