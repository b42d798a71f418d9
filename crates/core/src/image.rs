//! How a checkpoint lies on the servers.
//!
//! ```text
//! catalog ─► manifest ─► slices of segments ─► index ─► entries ─► groups ─► stripes
//! ```
//!
//! Only declared bytes are stored, packed back to back; an entry's extents say where they belong.
//! Bytes that no rank declared show through from older layers, or are zero. Nothing is changed
//! once written: a save or a repair writes new objects, and a new manifest that names them.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::extents::Extents;
use crate::{Boot, ByteRange, ObjectId, ServerId};

/// Where one stripe is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    /// The server that holds it.
    pub server: ServerId,
    /// The object that it is in.
    pub object: ObjectId,
    /// Its place in the object, counted in stripes.
    pub slot: u32,
    /// The checksum of all its bytes.
    pub checksum: u32,
}

/// Data stripes of equal length and their parity, each in a different failure domain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Bytes of data, without the zeros that pad the last stripe.
    pub length: u32,
    /// Bytes in each stripe.
    pub stripe_length: u32,
    /// The data stripes in order, and then the parity.
    pub stripes: Vec<Stripe>,
}

impl Group {
    /// How many of the stripes are data.
    pub fn width(&self) -> usize {
        self.length.div_ceil(self.stripe_length.max(1)) as usize
    }
}

/// A string of bytes, stored with redundancy.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    /// Its groups, in order.
    pub groups: Vec<Group>,
}

impl Blob {
    /// How many bytes it has.
    pub fn length(&self) -> u64 {
        self.groups.iter().map(|group| u64::from(group.length)).sum()
    }

    /// All its stripes, parity too.
    pub fn stripes(&self) -> impl Iterator<Item = &Stripe> {
        self.groups.iter().flat_map(|group| &group.stripes)
    }
}

/// One object on one server: the unit of syncing, confirming and reclaiming.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    /// The server.
    pub server: ServerId,
    /// The object.
    pub object: ObjectId,
    /// The life of the server that took the writes. No other can vouch that it has them all.
    pub boot: Boot,
    /// How many bytes were written to it.
    pub bytes: u64,
}

/// What one window became.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The bytes of the file that it holds.
    pub extents: Extents,
    /// Those bytes, back to back.
    pub data: Blob,
}

/// Where a segment's entries, in file order, are encoded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Index {
    /// In the manifest, because there are few.
    Inline(Bytes),
    /// Beside the data.
    Stored(Blob),
}

/// Consecutive windows, written together: the unit of inheriting and mending.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The object that was made for it, which serves as its name.
    pub id: ObjectId,
    /// From its first byte to its last.
    pub hull: ByteRange,
    /// How many bytes of the file it holds.
    pub bytes: u64,
    /// In how many extents.
    pub extents: u64,
    /// Its entries.
    pub index: Index,
    /// Every part that its data or its index is in.
    pub parts: Vec<Part>,
}

/// What a checkpoint uses of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The segment counts only within this range.
    pub range: ByteRange,
    /// The segment.
    pub segment: Arc<Segment>,
}

/// Layers of slices, the newest first. The slices of a layer are sorted and disjoint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// A byte has the value given by the first layer that holds it.
    pub layers: Vec<Vec<Slice>>,
}

/// Where a manifest is stored. This is all that the catalog knows of a checkpoint's bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The encoded manifest.
    pub blob: Blob,
    /// The parts that the blob is in.
    pub parts: Vec<Part>,
}
