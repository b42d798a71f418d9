//! How a checkpoint lies on the servers, or in a folder.
//!
//! ```text
//! catalog ─► manifest ─► bands of segments ─► index ─► entries ─► blobs
//!         └► list of arrays
//! ```
//!
//! Only declared bytes are stored, packed back to back; an entry's extents say where they belong.
//! Bytes that no rank declared show through from older layers, or are zero. Nothing is changed
//! once written: a save or a repair writes new objects, and a new manifest that names them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::arrays::MAX_LIST_BYTES;
use crate::band::{Band, Member, bands_within};
use crate::codec::{at_most, checked};
use crate::encoded::Encoded;
use crate::extents::Extents;
use crate::fills::{self, CellHistory, Fill, MAX_FILLS};
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::{AttemptId, Boot, ByteRange, Cluster, MAX_FILE_SIZE, ObjectId, ServerId};

/// The most bytes that a window has, in any cluster.
pub(crate) const MAX_WINDOW: u64 = Cluster::MAX_STRIPE * Cluster::MAX_WIDTH as u64;
/// Nearly twice the longest index, and hundreds of times the largest segment, that are written.
const MAX_INDEX: u64 = 8 << 20;
const MAX_SEGMENT: u64 = 1 << 40;
/// The most ranges in an entry that has repeats, which take no room in its index. A window has a quarter of it.
const MAX_REPEATED: usize = 1 << 18;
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
    /// In either place, as blocks that are compressed. Only an entry's data can be so.
    Encoded(Box<Encoded>),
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
    /// How many bytes a reader gets from it.
    pub fn length(&self) -> u64 {
        match self {
            Self::Groups(groups) => groups.iter().map(|group| u64::from(group.length)).sum(),
            Self::File(span) => span.length,
            Self::Encoded(encoded) => encoded.plain_length(),
        }
    }

    /// The bytes that storage has of it, which are its own unless it is encoded.
    pub fn stored(&self) -> &Self {
        match self {
            Self::Encoded(encoded) => &encoded.stored,
            plain => plain,
        }
    }

    /// As [`Self::stored`], for moving those bytes.
    pub fn stored_mut(&mut self) -> &mut Self {
        match self {
            Self::Encoded(encoded) => &mut encoded.stored,
            plain => plain,
        }
    }

    /// About how much memory it takes beyond its own size.
    pub fn footprint(&self) -> usize {
        match self {
            Self::Groups(groups) => {
                let stripes = groups.iter().map(|group| size_of_val(&group.stripes[..]));
                size_of_val(&groups[..]) + stripes.sum::<usize>()
            }
            Self::File(span) => size_of_val(&span.checksums[..]),
            Self::Encoded(encoded) => {
                let table = size_of::<Encoded>() + size_of_val(&encoded.blocks[..]);
                table + encoded.stored.footprint()
            }
        }
    }

    fn is_plain_within(&self, most: u64) -> bool {
        !matches!(self, Self::Encoded(_)) && self.length() <= most
    }

    /// Its groups. It has none if it is in a folder.
    pub fn groups(&self) -> &[Group] {
        match self.stored() {
            Self::Groups(groups) => groups,
            _ => &[],
        }
    }

    /// All its stripes, parity too.
    pub fn stripes(&self) -> impl Iterator<Item = &Stripe> {
        self.groups().iter().flat_map(|group| &group.stripes)
    }

    /// The server and the object of each [`Part`] that it is in, perhaps more than once.
    pub fn places(&self) -> impl Iterator<Item = (ServerId, ObjectId)> {
        let file = match self.stored() {
            Self::File(span) => Some((Part::IN_FOLDER, span.object)),
            _ => None,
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
    /// The boot of the server that took the last of the writes, and had all the others then.
    pub boot: Boot,
    /// How many bytes were written to it.
    pub bytes: u64,
}

impl Part {
    /// What stands for the server of a part that is a file in a folder.
    pub const IN_FOLDER: ServerId = ServerId(0);

    /// The file of `object` in a folder, which has at least so many `bytes`.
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
        && (!entry.extents.has_repeats() || entry.extents.count() <= MAX_REPEATED)
}

/// Where a segment's entries, in file order, are encoded.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Index {
    /// In the manifest, because there are few.
    Inline(Bytes),
    /// Beside the data.
    Stored(Blob),
}

impl Index {
    /// How many bytes its encoding has.
    pub fn length(&self) -> u64 {
        match self {
            Self::Inline(encoded) => encoded.len() as u64,
            Self::Stored(blob) => blob.length(),
        }
    }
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
    /// How many fewer its entries take, by being [encoded](crate::encoded).
    pub shrinkage: u64,
    /// Whether its index has a directory, which earlier versions cannot read.
    pub has_directory: bool,
    /// Its entries.
    pub index: Index,
    /// Every part that its data or its index is in.
    pub parts: Vec<Part>,
}

checked! {
    /// Its bytes fit in its hull, and its index in memory.
    segment: Segment => segment.bytes <= segment.hull.len().min(MAX_SEGMENT)
        && segment.shrinkage <= segment.bytes
        && !matches!(&segment.index, Index::Stored(blob) if !blob.is_plain_within(MAX_INDEX))
}

impl Segment {
    /// About how much memory it takes.
    pub fn footprint(&self) -> usize {
        let index = match &self.index {
            Index::Inline(encoded) => encoded.len(),
            Index::Stored(blob) => blob.footprint(),
        };
        size_of::<Self>() + index + size_of_val(&self.parts[..])
    }
}

/// Layers of bands, the newest first. The hulls of a layer's bands are sorted and disjoint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Manifest {
    /// A byte has the value given by the first layer that holds it.
    #[serde(deserialize_with = "at_most::<MAX_LAYERS, _, _>")]
    pub layers: Vec<Vec<Band>>,
    /// A byte that no layer holds has the value given here, or is zero. They are sorted and disjoint.
    #[serde(deserialize_with = "at_most::<MAX_FILLS, _, _>")]
    pub fills: Vec<Fill>,
    /// It is of the whole image, so a manifest that is cut or made from this one has none.
    pub cells: CellHistory,
}

checked! {
    /// See [`Manifest::is_sound`].
    manifest: Manifest => manifest.is_sound()
}

impl Manifest {
    /// Whether its layers are not too many, and their bands are sound and in order.
    pub fn is_sound(&self) -> bool {
        let is_sorted =
            |layer: &Vec<Band>| layer.is_sorted_by(|a, b| a.hull().end <= b.hull().start);
        self.layers.len() <= MAX_LAYERS
            && self.layers.iter().all(is_sorted)
            && self.bands().all(Band::is_sound)
            && fills::are_sound(&self.fills)
            && self.cells.is_sound()
    }

    /// The history of its cells, if the image has this `size`. One that has stored none holds all its cells, since
    /// that is how the build that saved it read them.
    pub fn history(&self, size: u64) -> CellHistory {
        match self.cells == CellHistory::default() && self.fills.is_empty() && size > 0 {
            true => CellHistory::new(vec![ByteRange::new(0, size)], Vec::new()),
            false => CellHistory::new(self.cells.held.clone(), self.cells.painted.clone()),
        }
    }

    /// Whether any of its entries is encoded.
    pub fn has_encoded_entries(&self) -> bool {
        self.named().any(|segment| segment.shrinkage > 0)
    }

    /// Whether any of its indexes has a directory.
    pub fn has_directories(&self) -> bool {
        self.named().any(|segment| segment.has_directory)
    }

    /// Every band of every layer.
    pub fn bands(&self) -> impl Iterator<Item = &Band> {
        self.layers.iter().flatten()
    }

    /// The segments of every band.
    fn named(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.bands().flat_map(Band::members).map(|member| &member.segment)
    }

    /// Every segment, once.
    pub fn segments(&self) -> BTreeMap<ObjectId, Arc<Segment>> {
        self.named().map(|segment| (segment.id, segment.clone())).collect()
    }

    /// Every part of every segment.
    pub fn parts(&self) -> BTreeSet<Part> {
        self.named().flat_map(|segment| &segment.parts).copied().collect()
    }

    /// Every attempt that wrote one of those parts.
    pub fn attempts(&self) -> BTreeSet<AttemptId> {
        let parts = self.named().flat_map(|segment| &segment.parts);
        parts.map(|part| part.object.attempt).collect()
    }

    /// About how many bytes a reader of the whole image would fetch.
    pub fn estimated_bytes(&self) -> u64 {
        self.bands().map(Band::estimated_bytes).sum()
    }

    /// About how much memory it takes, if `weight` gives that of each segment.
    pub fn footprint(&self, weight: impl Fn(&Segment) -> usize) -> usize {
        let bands = self.bands().map(|band| size_of::<Band>() + size_of_val(band.ranges()));
        let members = self.named().map(|segment| size_of::<Member>() + weight(segment));
        let fills = self.fills.iter().chain(&self.cells.painted);
        let fills = fills.map(|fill| size_of::<Fill>() + fill.pattern.len());
        bands.chain(members).chain(fills).sum::<usize>() + size_of_val(&self.cells.held[..])
    }

    /// The most that the segments which meet any one offset weigh together.
    pub fn most_at_one_offset(&self, weight: impl Fn(&Segment) -> u64) -> u64 {
        let mut edges = Vec::new();
        for band in self.bands() {
            for Member { segment, .. } in band.members() {
                let hull = segment.hull.intersect(band.hull()).unwrap_or_default();
                let weight = i128::from(weight(segment));
                edges.extend([(hull.start, weight), (hull.end, -weight)]);
            }
        }
        edges.sort_unstable();
        let sums = edges.into_iter().scan(0, |sum, (_, step)| {
            *sum += step;
            Some(*sum)
        });
        sums.max().unwrap_or(0).try_into().unwrap_or(u64::MAX)
    }

    /// The same image, with nothing outside `range`.
    pub fn cut_to(&self, range: ByteRange) -> Self {
        let layers = self.layers.iter().map(|layer| bands_within(layer, range).collect());
        Self { fills: self.fills_within(range), ..Self::of(layers) }
    }

    fn fills_within(&self, range: ByteRange) -> Vec<Fill> {
        fills::meeting(&self.fills, range).iter().filter_map(|fill| fill.cut_to(range)).collect()
    }

    /// As [`Self::cut_to`], with only the members that `is_wanted` picks.
    pub fn select(&self, range: ByteRange, is_wanted: impl Fn(&Member) -> bool) -> Self {
        let select = |layer: &Vec<Band>| {
            bands_within(layer, range).filter_map(|band| band.select(&is_wanted)).collect()
        };
        Self { fills: self.fills_within(range), ..Self::of(self.layers.iter().map(select)) }
    }

    /// The image of those `layers` that are not empty.
    pub fn of(layers: impl IntoIterator<Item = Vec<Band>>) -> Self {
        Self::unfilled(layers.into_iter().filter(|layer| !layer.is_empty()).collect())
    }

    /// The image of these `layers`, which is zero where they have nothing.
    pub fn unfilled(layers: Vec<Vec<Band>>) -> Self {
        Self { layers, ..Self::default() }
    }

    /// Whether some band has the bytes of more than one node.
    pub fn is_interleaved(&self) -> bool {
        self.bands().any(|band| {
            let mut owners = band.members().map(|member| member.owner);
            owners.next().is_some_and(|first| owners.any(|owner| owner != first))
        })
    }

    /// The key of the fingerprints in its newest gathered layer, if it has one.
    pub fn fingerprint_key(&self) -> Option<FingerprintKey> {
        self.bands().flat_map(Band::members).find_map(|member| Some(member.owner?.key))
    }

    /// Removes any layer that a save of exactly these `pieces` wrote, since another such save hides
    /// it all. Says whether there was one.
    pub fn drop_layer_of(&mut self, pieces: Fingerprint) -> bool {
        let is_hidden = |layer: &mut Vec<Band>| {
            let members = layer.iter().flat_map(Band::members);
            let owners: Option<BTreeSet<_>> = members.map(|member| member.owner).collect();
            owners.and_then(Fingerprint::of_all) == Some(pieces)
        };
        self.layers.extract_if(.., is_hidden).count() > 0
    }

    /// The same image for those who only read it, in a fraction of the memory.
    pub fn without_parts(mut self) -> Self {
        self.cells = CellHistory::default();
        self.map_segments(|segment| {
            Arc::new(Segment { index: segment.index.clone(), parts: Vec::new(), ..**segment })
        });
        self
    }

    /// Replaces segments by their `rebuilt` copies, which hold the same bytes.
    pub fn replace(&mut self, rebuilt: &BTreeMap<ObjectId, Arc<Segment>>) {
        self.map_segments(|segment| rebuilt.get(&segment.id).unwrap_or(segment).clone());
    }

    fn map_segments(&mut self, replacement: impl Fn(&Arc<Segment>) -> Arc<Segment>) {
        for band in self.layers.iter_mut().flatten() {
            *band = band.map_segments(&replacement);
        }
    }
}

/// The parts of `manifests` and of their `roots`, each once and in order. A large checkpoint has
/// tens of megabytes of them, so they are not copied.
pub fn distinct_parts<'a>(manifests: &'a [Manifest], roots: &'a [Root]) -> Vec<&'a Part> {
    let named = manifests.iter().flat_map(Manifest::named).flat_map(|segment| &segment.parts);
    let mut parts: Vec<_> = named.chain(roots.iter().flat_map(|root| &root.parts)).collect();
    parts.sort_unstable();
    parts.dedup();
    parts
}

/// Where a manifest is stored. This is all that the catalog knows of a checkpoint's contents.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Root {
    /// The encoded manifest.
    pub blob: Blob,
    /// The encoded list of the checkpoint's arrays and attributes, if it has any. It is apart from
    /// the manifest, which maintenance and every read need, and which is often far shorter.
    pub list: Option<Box<Blob>>,
    /// See [`Manifest::has_encoded_entries`]. An earlier version must know without reading it.
    pub has_encoded_entries: bool,
    /// The same for [`Manifest::has_directories`].
    pub has_directories: bool,
    /// The parts that its blobs are in.
    pub parts: Vec<Part>,
    /// Every attempt whose objects the manifest names: what to spare while it cannot be read.
    pub attempts: BTreeSet<AttemptId>,
    /// In a folder, the directory in which it was found, and which has all its objects. Not stored.
    pub dir: String,
}

checked! {
    /// Neither of its blobs is encoded, and its list fits in memory.
    root: Root => root.blob.is_plain_within(u64::MAX)
        && root.list.as_ref().is_none_or(|list| list.is_plain_within(MAX_LIST_BYTES as u64))
}

impl Root {
    /// The blob of the manifest, and then that of any list.
    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        std::iter::once(&self.blob).chain(self.list.as_deref())
    }

    /// Whether the two are one stored manifest, wherever each was found.
    pub fn is_same_manifest(&self, other: &Self) -> bool {
        self.blob == other.blob && self.parts == other.parts && self.attempts == other.attempts
    }
}
