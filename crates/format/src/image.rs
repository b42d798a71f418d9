//! A checkpoint's manifest.

use std::sync::Arc;

use prost::bytes::Bytes;
use prost::{Message, Oneof};
use sheaf_core::band::{Band, Member};
use sheaf_core::codec::Malformed;
use sheaf_core::fills::{CellHistory, Fill, MAX_FILLS};
use sheaf_core::fingerprint::{Fingerprint, FingerprintKey};
use sheaf_core::image::{Index, MAX_LAYERS, Manifest, Segment};
use sheaf_core::{ByteRange, MAX_FILE_SIZE};

use crate::Stored;
use crate::blob::{
    DefaultObject, VERSION_WITH_DIRECTORIES, decode_blob, decode_parts, encode_blob, encode_parts,
};
use crate::fields::{
    UNLIMITED, checked, decode_list, decode_list_from, encode_list, optional, required,
};
use crate::ids::ObjectSchema;

#[derive(Message)]
pub struct ManifestSchema {
    /// A list of [`LayerSchema`], the newest first.
    #[prost(bytes = "bytes", tag = 1)]
    layers: Bytes,
    /// A list of [`FillSchema`], in file order.
    #[prost(bytes = "bytes", tag = 2)]
    fills: Bytes,
    /// A list of [`RangeSchema`], in file order. See [`CellHistory`], as for the next.
    #[prost(bytes = "vec", tag = 3)]
    held: Vec<u8>,
    /// A list of [`FillSchema`], in file order.
    #[prost(bytes = "bytes", tag = 4)]
    painted: Bytes,
    #[prost(bool, tag = 5)]
    holds_nothing: bool,
}

#[derive(Message)]
struct FillSchema {
    #[prost(uint64, tag = 1)]
    start: u64,
    #[prost(uint64, tag = 2)]
    length: u64,
    /// The byte at an offset of the file is the one at that offset modulo this length.
    #[prost(bytes = "vec", tag = 3)]
    pattern: Vec<u8>,
}

#[derive(Message)]
struct LayerSchema {
    /// A list of [`BandSchema`], in file order.
    #[prost(bytes = "bytes", tag = 1)]
    bands: Bytes,
}

impl Stored for Manifest {
    const NAME: &str = "manifest";
    const KIND: u8 = b'M';
    const VERSION: u8 = VERSION_WITH_DIRECTORIES;
    type Schema = ManifestSchema;

    fn least_version(&self) -> u8 {
        if self.has_directories() {
            return VERSION_WITH_DIRECTORIES;
        }
        if !self.fills.is_empty() {
            return 3;
        }
        if self.has_encoded_entries() { 2 } else { 1 }
    }

    fn to_schema(&self) -> ManifestSchema {
        let layer = |bands: &Vec<Band>| LayerSchema {
            bands: encode_list(bands.iter().map(BandSchema::from)).into(),
        };
        let fill = |Fill { range, pattern }: &Fill| FillSchema {
            start: range.start,
            length: range.len(),
            pattern: pattern.clone(),
        };
        ManifestSchema {
            layers: encode_list(self.layers.iter().map(layer)).into(),
            fills: encode_list(self.fills.iter().map(fill)).into(),
            held: encode_list(self.cells.held.iter().copied().map(RangeSchema::from)),
            painted: encode_list(self.cells.painted.iter().map(fill)).into(),
            holds_nothing: self.cells.holds_nothing,
        }
    }

    fn from_schema(manifest: ManifestSchema) -> Result<Self, Malformed> {
        let band = |band: BandSchema| band.try_into();
        let layer = |layer: LayerSchema| decode_list_from(layer.bands, UNLIMITED, band);
        let fill = |FillSchema { start, length, pattern }| {
            let end = start.checked_add(length).filter(|end| *end <= MAX_FILE_SIZE);
            let fill = end.map(|end| Fill { range: ByteRange::new(start, end), pattern });
            fill.filter(Fill::is_sound).ok_or(Malformed("fill"))
        };
        checked(Self {
            layers: decode_list_from(manifest.layers, MAX_LAYERS, layer)?,
            fills: decode_list_from(manifest.fills, MAX_FILLS, fill)?,
            cells: CellHistory {
                holds_nothing: manifest.holds_nothing,
                held: decode_list(&manifest.held, MAX_FILLS, |it: RangeSchema| it.try_into())?,
                painted: decode_list_from(manifest.painted, MAX_FILLS, fill)?,
            },
        })
    }
}

#[derive(Message)]
struct BandSchema {
    /// A list of [`MemberSchema`].
    #[prost(bytes = "bytes", tag = 1)]
    members: Bytes,
    /// A list of [`RangeSchema`], in file order. Empty if the band is just its first member's hull.
    #[prost(bytes = "vec", tag = 2)]
    ranges: Vec<u8>,
}

impl From<&Band> for BandSchema {
    fn from(band: &Band) -> Self {
        let is_hull = |first: &Member| band.ranges() == [first.segment.hull];
        let ranges = if band.members().next().is_some_and(is_hull) { &[] } else { band.ranges() };
        Self {
            members: encode_list(band.members().map(MemberSchema::from)).into(),
            ranges: encode_list(ranges.iter().copied().map(RangeSchema::from)),
        }
    }
}

impl TryFrom<BandSchema> for Band {
    type Error = Malformed;

    fn try_from(band: BandSchema) -> Result<Self, Malformed> {
        let members = decode_list(&band.members, UNLIMITED, MemberSchema::try_into)?;
        let mut ranges = decode_list(&band.ranges, UNLIMITED, RangeSchema::try_into)?;
        if ranges.is_empty() {
            ranges = Vec::from_iter(members.first().map(|first: &Member| first.segment.hull));
        }
        Self::decoded(ranges, members)
    }
}

#[derive(Message)]
struct MemberSchema {
    /// Required.
    #[prost(message, optional, tag = 1)]
    segment: Option<SegmentSchema>,
    /// Present if the segment has one node's pieces. Only such members may share a band.
    #[prost(message, optional, tag = 2)]
    owner: Option<FingerprintSchema>,
}

impl From<&Member> for MemberSchema {
    fn from(Member { segment, owner }: &Member) -> Self {
        Self { segment: Some(segment.as_ref().into()), owner: owner.map(Into::into) }
    }
}

impl TryFrom<MemberSchema> for Member {
    type Error = Malformed;

    fn try_from(member: MemberSchema) -> Result<Self, Malformed> {
        let segment: Segment = required(member.segment, "segment")?;
        let owner = optional(member.owner, "owner")?;
        Ok(Self { segment: Arc::new(segment), owner })
    }
}

#[derive(Message)]
struct FingerprintSchema {
    /// Sixteen bytes.
    #[prost(bytes = "vec", tag = 1)]
    key: Vec<u8>,
    /// Sixteen bytes.
    #[prost(bytes = "vec", tag = 2)]
    product: Vec<u8>,
}

impl From<Fingerprint> for FingerprintSchema {
    fn from(Fingerprint { key, product }: Fingerprint) -> Self {
        Self { key: key.0.to_vec(), product: product.to_vec() }
    }
}

impl TryFrom<FingerprintSchema> for Fingerprint {
    type Error = Malformed;

    fn try_from(fingerprint: FingerprintSchema) -> Result<Self, Malformed> {
        let sixteen = |bytes: Vec<u8>| bytes.try_into().map_err(|_| Malformed("fingerprint"));
        let key = FingerprintKey(sixteen(fingerprint.key)?);
        Ok(Self { key, product: sixteen(fingerprint.product)? })
    }
}

#[derive(Message)]
struct SegmentSchema {
    /// Required. It is also the default object of the index's stripes and of the parts.
    #[prost(message, optional, tag = 1)]
    id: Option<ObjectSchema>,
    /// Required.
    #[prost(message, optional, tag = 2)]
    hull: Option<RangeSchema>,
    #[prost(uint64, tag = 3)]
    bytes: u64,
    /// Required.
    #[prost(oneof = "IndexPlace", tags = "4, 5")]
    index: Option<IndexPlace>,
    /// A list of parts.
    #[prost(bytes = "vec", tag = 6)]
    parts: Vec<u8>,
    #[prost(uint64, tag = 7)]
    shrinkage: u64,
    #[prost(bool, tag = 8)]
    has_directory: bool,
}

#[derive(Oneof)]
enum IndexPlace {
    /// The encoded index, with its header.
    #[prost(bytes = "vec", tag = 4)]
    Inline(Vec<u8>),
    /// A list of the groups that hold it.
    #[prost(bytes = "vec", tag = 5)]
    Stored(Vec<u8>),
}

impl From<&Segment> for SegmentSchema {
    fn from(Segment { id, hull, bytes, shrinkage, has_directory, index, parts }: &Segment) -> Self {
        let default = DefaultObject(Some(*id));
        Self {
            id: Some((*id).into()),
            hull: Some((*hull).into()),
            bytes: *bytes,
            shrinkage: *shrinkage,
            has_directory: *has_directory,
            index: Some(match index {
                Index::Inline(encoded) => IndexPlace::Inline(encoded.to_vec()),
                Index::Stored(blob) => IndexPlace::Stored(encode_blob(blob, default)),
            }),
            parts: encode_parts(parts, default),
        }
    }
}

impl TryFrom<SegmentSchema> for Segment {
    type Error = Malformed;

    fn try_from(segment: SegmentSchema) -> Result<Self, Malformed> {
        let id = required(segment.id, "segment name")?;
        let default = DefaultObject(Some(id));
        checked(Self {
            id,
            hull: required(segment.hull, "hull")?,
            bytes: segment.bytes,
            shrinkage: segment.shrinkage,
            has_directory: segment.has_directory,
            index: match required(segment.index, "index")? {
                IndexPlace::Inline(encoded) => Index::Inline(encoded.into()),
                IndexPlace::Stored(groups) => Index::Stored(decode_blob(&groups, default)?),
            },
            parts: decode_parts(&segment.parts, default)?,
        })
    }
}

#[derive(Message)]
struct RangeSchema {
    #[prost(uint64, tag = 1)]
    start: u64,
    #[prost(uint64, tag = 2)]
    length: u64,
}

impl From<ByteRange> for RangeSchema {
    fn from(range: ByteRange) -> Self {
        Self { start: range.start, length: range.len() }
    }
}

impl TryFrom<RangeSchema> for ByteRange {
    type Error = Malformed;

    fn try_from(range: RangeSchema) -> Result<Self, Malformed> {
        checked(Self::at(range.start, range.length))
    }
}
