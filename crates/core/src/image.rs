//! How a checkpoint lies on the servers, or in a folder.
//!
//! ```text
//! catalog ─► manifest ─► slices of segments ─► index ─► entries ─► blobs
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
use crate::fingerprint::Fingerprint;
use crate::range::scale;
use crate::{AttemptId, Boot, ByteRange, Cluster, MAX_FILE_SIZE, ObjectId, ServerId};

/// The most bytes that a window has, in any cluster.
const MAX_WINDOW: u64 = Cluster::MAX_STRIPE * Cluster::MAX_WIDTH as u64;
/// Several times the longest index, and hundreds of times the largest segment, that are written.
const MAX_INDEX: u64 = 8 << 20;
const MAX_SEGMENT: u64 = 1 << 40;
/// A save adds one layer at most, and compacts those that lie where it writes.
pub const MAX_LAYERS: usize = 1 << 20;

/// Where one stripe is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

    /// How many of the stripes are parity.
    pub fn parity(&self) -> usize {
        self.stripes.len() - self.width()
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

/// Bytes in one file of a folder, with their checksums.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FileSpan {
    /// The file.
    pub object: ObjectId,
    /// Where they start, if they lie back to back. In the image of a flat checkpoint they do not:
    /// each is at its own offset, which its entry's extents give.
    pub offset: Option<u64>,
    /// How many there are.
    pub length: u64,
    /// The bytes that each checksum covers, except the last.
    pub block: u32,
    /// The checksum of each block.
    pub checksums: Vec<u32>,
}

checked! {
    /// It fits in a file, and has a checksum for every block.
    span: FileSpan => (1..=Cluster::MAX_STRIPE).contains(&span.block.into())
        && span.checksums.len() as u64 == span.length.div_ceil(span.block.into())
        && span.offset.unwrap_or(0).saturating_add(span.length) <= MAX_FILE_SIZE
}

/// A stored string of bytes.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Blob {
    /// On the servers, in these groups.
    Groups(Vec<Group>),
    /// In a folder.
    File(FileSpan),
}

checked! {
    /// No stripe is in it twice, so reading it takes no more memory than storing it took disk.
    blob: Blob => {
        let mut seen = BTreeSet::new();
        blob.stripes().all(|stripe| seen.insert((stripe.server, stripe.object, stripe.slot)))
    }
}

impl Default for Blob {
    fn default() -> Self {
        Self::Groups(Vec::new())
    }
}

impl Blob {
    /// How many bytes it has.
    pub fn length(&self) -> u64 {
        match self {
            Self::Groups(groups) => groups.iter().map(|group| u64::from(group.length)).sum(),
            Self::File(span) => span.length,
        }
    }

    /// Its groups. It has none if it is in a folder.
    pub fn groups(&self) -> &[Group] {
        match self {
            Self::Groups(groups) => groups,
            Self::File(_) => &[],
        }
    }

    /// All its stripes, parity too.
    pub fn stripes(&self) -> impl Iterator<Item = &Stripe> {
        self.groups().iter().flat_map(|group| &group.stripes)
    }

    /// The server and the object of each [`Part`] that it is in, perhaps more than once.
    pub fn places(&self) -> impl Iterator<Item = (ServerId, ObjectId)> {
        let file = match self {
            Self::File(span) => Some((Part::IN_FOLDER, span.object)),
            Self::Groups(_) => None,
        };
        self.stripes().map(|stripe| (stripe.server, stripe.object)).chain(file)
    }
}

/// One object on one server: the unit of syncing, confirming and reclaiming.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Part {
    /// The server.
    pub server: ServerId,
    /// The object.
    pub object: ObjectId,
    /// The boot of the server that took the writes. No other boot can know that it has them all.
    pub boot: Boot,
    /// How many bytes were written to it.
    pub bytes: u64,
}

impl Part {
    /// What stands for the server of a part that is a file in a folder.
    pub const IN_FOLDER: ServerId = ServerId(0);

    /// The file of `object` in a folder, to which `bytes` were written.
    pub fn in_folder(object: ObjectId, bytes: u64) -> Self {
        Self { server: Self::IN_FOLDER, object, boot: Boot::default(), bytes }
    }
}

/// Parts that their servers did not confirm.
pub type LostParts = BTreeSet<(ServerId, ObjectId)>;

/// Whether any of `parts` is `lost`.
pub fn any_lost(parts: &[Part], lost: &LostParts) -> bool {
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
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Index {
    /// In the manifest, because there are few.
    Inline(Bytes),
    /// Beside the data.
    Stored(Blob),
}

/// Consecutive windows, written together: the unit of inheriting and rebuilding.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slice {
    /// The segment counts only within this range.
    pub range: ByteRange,
    /// The segment.
    pub segment: Arc<Segment>,
    /// If the segment has the bytes of one node, the fingerprint of all that the node saved.
    pub owner: Option<Fingerprint>,
}

impl Slice {
    /// All of a segment.
    pub fn whole(segment: Arc<Segment>) -> Self {
        Self { range: segment.hull, segment, owner: None }
    }

    /// The part of it that is `within`, if any is.
    pub fn cut_to(&self, within: ByteRange) -> Option<Self> {
        let range = self.range.intersect(within)?;
        range.intersect(self.segment.hull).map(|_| Self { range, ..self.clone() })
    }

    /// The range in which it may have bytes. That is less than its own if it shares that with others.
    pub fn hull(&self) -> ByteRange {
        self.range.intersect(self.segment.hull).unwrap_or_default()
    }

    /// How many bytes it would hold if the segment's were spread evenly.
    pub fn estimated_bytes(&self) -> u64 {
        scale(self.segment.bytes, self.hull().len(), self.segment.hull.len())
    }
}

/// Layers of slices, the newest first.
///
/// The slices of a layer are sorted, and no two have the same byte. Their ranges are disjoint or
/// else equal: such a *band* has the interleaved bytes of several nodes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// Whether its layers are not too many, and their slices are in order and meet their segments.
    pub fn is_sound(&self) -> bool {
        let is_within = |slice: &Slice| match slice.owner {
            Some(_) => !slice.hull().is_empty(),
            None => slice.range.intersect(slice.segment.hull) == Some(slice.range),
        };
        let follows = |a: &Slice, b: &Slice| {
            a.range.end <= b.range.start || (a.range == b.range && a.owner.and(b.owner).is_some())
        };
        let is_sorted = |layer: &Vec<Slice>| layer.is_sorted_by(follows);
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
        self.select(range, |_| true)
    }

    /// As [`Self::cut_to`], with only the slices that `is_wanted` picks.
    pub fn select(&self, range: ByteRange, is_wanted: impl Fn(&Slice) -> bool) -> Self {
        let select = |layer: &Vec<Slice>| -> Vec<_> {
            let wanted = meeting(layer, range).iter().filter(|slice| is_wanted(slice));
            wanted.filter_map(|slice| slice.cut_to(range)).collect()
        };
        Self { layers: self.layers.iter().map(select).filter(|layer| !layer.is_empty()).collect() }
    }

    /// Whether some band has the bytes of more than one node.
    pub fn is_interleaved(&self) -> bool {
        self.layers.iter().any(|layer| {
            layer.windows(2).any(|two| two[0].owner != two[1].owner && two[0].range == two[1].range)
        })
    }

    /// Removes any layer that a save of exactly these `pieces` wrote, since another such save hides
    /// it all. Says whether there was one.
    pub fn drop_layer_of(&mut self, pieces: Fingerprint) -> bool {
        let is_hidden = |layer: &mut Vec<Slice>| {
            let owners: Option<BTreeSet<_>> = layer.iter().map(|slice| slice.owner).collect();
            owners.is_some_and(|owners| owners.into_iter().sum::<Fingerprint>() == pieces)
        };
        self.layers.extract_if(.., is_hidden).count() > 0
    }

    /// The same image for those who only read it, in a fraction of the memory.
    pub fn without_parts(mut self) -> Self {
        for slice in self.layers.iter_mut().flatten() {
            Arc::make_mut(&mut slice.segment).parts = Vec::new();
        }
        self
    }

    /// Replaces segments by their `rebuilt` copies, which hold the same bytes.
    pub fn replace(&mut self, rebuilt: &BTreeMap<ObjectId, Arc<Segment>>) {
        for slice in self.layers.iter_mut().flatten() {
            rebuilt.get(&slice.segment.id).inspect(|segment| slice.segment = Arc::clone(segment));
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
    meeting(layer, range).iter().filter_map(move |slice| slice.cut_to(range))
}

fn meeting(layer: &[Slice], range: ByteRange) -> &[Slice] {
    let rest = &layer[layer.partition_point(|slice| slice.range.end <= range.start)..];
    &rest[..rest.partition_point(|slice| slice.range.start < range.end)]
}

/// The slices of one layer, band by band.
pub fn bands(layer: &[Slice]) -> impl Iterator<Item = &[Slice]> {
    layer.chunk_by(|a, b| a.range == b.range)
}

/// Where a manifest is stored. This is all that the catalog knows of a checkpoint's bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Root {
    /// The encoded manifest.
    pub blob: Blob,
    /// The parts that the blob is in.
    pub parts: Vec<Part>,
    /// Every attempt whose objects the manifest names: what to spare while it cannot be read.
    pub attempts: BTreeSet<AttemptId>,
}
