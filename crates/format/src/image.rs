//! A checkpoint's manifest, and the index of a segment.

use std::sync::Arc;

use prost::bytes::Bytes;
use prost::{Message, Oneof};
use sheaf_core::ByteRange;
use sheaf_core::codec::Malformed;
use sheaf_core::extents::Extents;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::image::{Entry, Index, MAX_LAYERS, Manifest, Segment, Slice};

use crate::blob::{DefaultObject, decode_blob, decode_parts, encode_blob, encode_parts};
use crate::fields::{
    UNLIMITED, checked, decode_list, decode_list_from, encode_list, optional, required,
};
use crate::ids::ObjectSchema;
use crate::{Stored, with_header};

#[derive(Message)]
pub struct ManifestSchema {
    /// A list of [`LayerSchema`], the newest first.
    #[prost(bytes = "bytes", tag = 1)]
    layers: Bytes,
}

#[derive(Message)]
struct LayerSchema {
    /// A list of [`SliceSchema`], in file order.
    #[prost(bytes = "bytes", tag = 1)]
    slices: Bytes,
}

impl Stored for Manifest {
    const NAME: &str = "manifest";
    const KIND: u8 = b'M';
    type Schema = ManifestSchema;

    fn to_schema(&self) -> ManifestSchema {
        let layer = |slices: &Vec<Slice>| LayerSchema {
            slices: encode_list(slices.iter().map(SliceSchema::from)).into(),
        };
        ManifestSchema { layers: encode_list(self.layers.iter().map(layer)).into() }
    }

    fn from_schema(manifest: ManifestSchema) -> Result<Self, Malformed> {
        let slice = |slice: SliceSchema| slice.try_into();
        let layer = |layer: LayerSchema| decode_list(&layer.slices, UNLIMITED, slice);
        checked(Self { layers: decode_list_from(manifest.layers, MAX_LAYERS, layer)? })
    }
}

#[derive(Message)]
struct SliceSchema {
    /// Required.
    #[prost(message, optional, tag = 1)]
    segment: Option<SegmentSchema>,
    /// Absent if the slice is all of the segment.
    #[prost(message, optional, tag = 2)]
    range: Option<RangeSchema>,
    /// Sixteen bytes if the segment has one node's pieces. Slices with an owner may share a range.
    #[prost(bytes = "vec", optional, tag = 3)]
    owner: Option<Vec<u8>>,
}

impl From<&Slice> for SliceSchema {
    fn from(Slice { range, segment, owner }: &Slice) -> Self {
        let range = (*range != segment.hull).then(|| (*range).into());
        Self {
            segment: Some(segment.as_ref().into()),
            range,
            owner: owner.map(|owner| owner.0.to_vec()),
        }
    }
}

impl TryFrom<SliceSchema> for Slice {
    type Error = Malformed;

    fn try_from(slice: SliceSchema) -> Result<Self, Malformed> {
        let segment: Segment = required(slice.segment, "segment")?;
        let range = optional(slice.range, "range")?.unwrap_or(segment.hull);
        let owner = optional(slice.owner, "owner")?.map(Fingerprint);
        Ok(Self { range, segment: Arc::new(segment), owner })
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
    fn from(Segment { id, hull, bytes, index, parts }: &Segment) -> Self {
        let default = DefaultObject(Some(*id));
        Self {
            id: Some((*id).into()),
            hull: Some((*hull).into()),
            bytes: *bytes,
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

#[derive(Message)]
pub struct IndexSchema {
    #[prost(message, optional, tag = 1)]
    default_object: Option<ObjectSchema>,
    /// A list of [`EntrySchema`], in file order.
    #[prost(bytes = "vec", tag = 2)]
    entries: Vec<u8>,
}

#[derive(Message)]
struct EntrySchema {
    /// Two varints for each range: its gap from the end of the one before, and its length.
    /// [`Extents`] has the same bytes in memory. If that changes, convert here.
    #[prost(bytes = "vec", tag = 1)]
    extents: Vec<u8>,
    /// A list of the groups that hold those ranges, back to back.
    #[prost(bytes = "vec", tag = 2)]
    data: Vec<u8>,
}

impl From<&[Entry]> for IndexSchema {
    fn from(entries: &[Entry]) -> Self {
        let first = entries.iter().flat_map(|entry| entry.data.places()).next();
        let default = DefaultObject(first.map(|(_, object)| object));
        let entries = entries.iter().map(|Entry { extents, data }| EntrySchema {
            extents: extents.encoded().to_vec(),
            data: encode_blob(data, default),
        });
        Self { default_object: default.0.map(Into::into), entries: encode_list(entries) }
    }
}

/// Encodes a segment's index from borrowed entries. `Vec<Entry>` decodes it.
pub fn encode_index(entries: &[Entry]) -> Vec<u8> {
    with_header::<Vec<Entry>>(&entries.into())
}

impl Stored for Vec<Entry> {
    const NAME: &str = "index";
    const KIND: u8 = b'I';
    type Schema = IndexSchema;

    fn to_schema(&self) -> IndexSchema {
        self.as_slice().into()
    }

    /// An index has at least one entry, and its entries are in file order.
    fn from_schema(index: IndexSchema) -> Result<Self, Malformed> {
        let default = DefaultObject(index.default_object.map(Into::into));
        let entries = decode_list(&index.entries, UNLIMITED, |entry: EntrySchema| {
            let (extents, data) = (entry.extents, decode_blob(&entry.data, default)?);
            checked(Entry { extents: Extents::decode(extents)?, data })
        })?;
        let precedes = |a: &Entry, b: &Entry| a.extents.hull().end <= b.extents.hull().start;
        let is_sound = !entries.is_empty() && entries.is_sorted_by(precedes);
        is_sound.then_some(entries).ok_or(Malformed("order of entries"))
    }
}
