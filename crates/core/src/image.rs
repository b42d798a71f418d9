//! How a checkpoint lies on the servers.
//!
//! ```text
//! catalog ─► manifest ─► slices of segments ─► index ─► entries ─► groups ─► stripes
//! ```
//!
//! Only declared bytes are stored, packed back to back; an entry's extents say where they belong.
//! Bytes that no rank declared show through from older layers, or are zero. Nothing is changed
//! once written: a save or a repair writes new objects, and a new manifest that names them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{at_most, checked};
use crate::extents::Extents;
use crate::range::scale;
use crate::{AttemptId, Boot, ByteRange, Cluster, ObjectId, ServerId};

/// The most bytes that a window has, in any cluster.
const MAX_WINDOW: u64 = Cluster::MAX_STRIPE * Cluster::MAX_WIDTH as u64;
/// Several times the longest index, and hundreds of times the largest segment, that are written.
const MAX_INDEX: u64 = 8 << 20;
const MAX_SEGMENT: u64 = 1 << 40;
/// A save adds one layer at most, and folds those that lie where it writes.
pub const MAX_LAYERS: usize = 1 << 20;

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
#[serde(remote = "Self")]
pub struct Group {
    /// Bytes of data.
    pub length: u32,
    /// Bytes in each stripe. The last data stripe may have fewer, and then counts as padded with
    /// zeros.
    pub stripe_length: u32,
    /// The data stripes in order, and then the parity.
    pub stripes: Vec<Stripe>,
}

checked! {
    /// It has a shape that can be read and rebuilt.
    group: Group => (2..=Cluster::MAX_STRIPE).contains(&group.stripe_length.into())
        && group.stripe_length.is_multiple_of(2)
        && (1..=Cluster::MAX_WIDTH).contains(&group.width())
        && (group.width() + 1..=group.width() + 2).contains(&group.stripes.len())
}

impl Group {
    /// How many of the stripes are data.
    pub fn width(&self) -> usize {
        self.length.div_ceil(self.stripe_length.max(1)) as usize
    }

    /// How many bytes are stored of the stripe at `index`.
    pub fn stored_length(&self, index: usize) -> u64 {
        let whole = u64::from(self.stripe_length);
        match index < self.width() {
            true => whole.min(u64::from(self.length) - index as u64 * whole),
            false => whole,
        }
    }
}

/// A string of bytes, stored with redundancy.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Blob {
    /// Its groups, in order.
    pub groups: Vec<Group>,
}

checked! {
    /// No stripe is in it twice, so reading it takes no more memory than storing it took disk.
    blob: Blob => {
        let mut seen = BTreeSet::new();
        blob.stripes().all(|stripe| seen.insert((stripe.server, stripe.object, stripe.slot)))
    }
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
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

/// Parts that their servers could not vouch for.
pub type Lost = BTreeSet<(ServerId, ObjectId)>;

/// Whether any of `parts` is `lost`.
pub fn any_lost(parts: &[Part], lost: &Lost) -> bool {
    parts.iter().any(|part| lost.contains(&(part.server, part.object)))
}

/// What one window became.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Entry {
    /// The bytes of the file that it holds.
    pub extents: Extents,
    /// Those bytes, back to back.
    pub data: Blob,
}

checked! {
    /// It has at most a window's worth of data, and exactly as much as its extents need.
    entry: Entry => (1..=MAX_WINDOW).contains(&entry.extents.bytes())
        && entry.extents.bytes() == entry.data.length()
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
#[serde(remote = "Self")]
pub struct Segment {
    /// The object that was made for it, which serves as its name.
    pub id: ObjectId,
    /// From its first byte to its last.
    pub hull: ByteRange,
    /// How many bytes of the file it holds.
    pub bytes: u64,
    /// Its entries.
    pub index: Index,
    /// Every part that its data or its index is in.
    pub parts: Vec<Part>,
}

checked! {
    /// Its bytes fit in its hull, and its index in memory.
    segment: Segment => segment.bytes <= segment.hull.len().min(MAX_SEGMENT)
        && !matches!(&segment.index, Index::Stored(blob) if blob.length() > MAX_INDEX)
}

/// What a checkpoint uses of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The segment counts only within this range.
    pub range: ByteRange,
    /// The segment.
    pub segment: Arc<Segment>,
}

impl Slice {
    /// All of a segment.
    pub fn whole(segment: Arc<Segment>) -> Self {
        Self { range: segment.hull, segment }
    }

    /// The part of it that is `within`, if any is.
    pub fn cut_to(&self, within: ByteRange) -> Option<Self> {
        Some(Self { range: self.range.intersect(within)?, segment: self.segment.clone() })
    }

    /// How many bytes it would hold if the segment's were spread evenly.
    pub fn estimated_bytes(&self) -> u64 {
        scale(self.segment.bytes, self.range.len(), self.segment.hull.len())
    }
}

/// Layers of slices, the newest first. The slices of a layer are sorted and disjoint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Manifest {
    /// A byte has the value given by the first layer that holds it.
    #[serde(deserialize_with = "at_most::<MAX_LAYERS, _, _>")]
    pub layers: Vec<Vec<Slice>>,
}

checked! {
    /// See [`Manifest::is_sound`].
    manifest: Manifest => manifest.is_sound()
}

impl Manifest {
    /// Whether its layers are not too many, and their slices sorted, disjoint and within segments.
    pub fn is_sound(&self) -> bool {
        let is_within =
            |slice: &Slice| slice.range.intersect(slice.segment.hull) == Some(slice.range);
        let is_sorted =
            |layer: &Vec<Slice>| layer.is_sorted_by(|a, b| a.range.end <= b.range.start);
        self.layers.len() <= MAX_LAYERS
            && self.layers.iter().all(is_sorted)
            && self.slices().all(is_within)
    }

    /// Every slice of every layer.
    pub fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.layers.iter().flatten()
    }

    /// Every segment, once.
    pub fn segments(&self) -> BTreeMap<ObjectId, Arc<Segment>> {
        self.slices().map(|slice| (slice.segment.id, slice.segment.clone())).collect()
    }

    /// Every part of every segment.
    pub fn parts(&self) -> BTreeSet<Part> {
        self.slices().flat_map(|slice| &slice.segment.parts).copied().collect()
    }

    /// About how many bytes a reader of the whole image would fetch.
    pub fn estimated_bytes(&self) -> u64 {
        self.slices().map(Slice::estimated_bytes).sum()
    }

    /// The same image, with nothing outside `range`.
    pub fn cut_to(&self, range: ByteRange) -> Self {
        let layers =
            self.layers.iter().map(|layer| slices_within(layer, range).collect::<Vec<_>>());
        Self { layers: layers.filter(|layer| !layer.is_empty()).collect() }
    }

    /// Swaps segments for the ones that hold the same bytes now that they are `mended`.
    pub fn replace(&mut self, mended: &BTreeMap<ObjectId, Arc<Segment>>) {
        for slice in self.layers.iter_mut().flatten() {
            mended.get(&slice.segment.id).inspect(|segment| slice.segment = Arc::clone(segment));
        }
    }
}

/// The parts of `manifests` and of their `roots`, each once and in order. A large checkpoint has
/// tens of megabytes of them, so they are not copied.
pub fn distinct_parts<'a>(manifests: &'a [Manifest], roots: &'a [Root]) -> Vec<&'a Part> {
    let named = manifests.iter().flat_map(Manifest::slices).flat_map(|slice| &slice.segment.parts);
    let mut parts: Vec<_> = named.chain(roots.iter().flat_map(|root| &root.parts)).collect();
    parts.sort_unstable();
    parts.dedup();
    parts
}

/// The slices of one layer that meet `range`, cut to it.
pub fn slices_within(layer: &[Slice], range: ByteRange) -> impl Iterator<Item = Slice> + '_ {
    let first = layer.partition_point(|slice| slice.range.end <= range.start);
    layer[first..].iter().map_while(move |slice| slice.cut_to(range))
}

/// Where a manifest is stored. This is all that the catalog knows of a checkpoint's bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The encoded manifest.
    pub blob: Blob,
    /// The parts that the blob is in.
    pub parts: Vec<Part>,
    /// Every attempt whose objects the manifest names: what to spare while it cannot be read.
    pub attempts: BTreeSet<AttemptId>,
}
