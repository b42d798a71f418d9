//! The index of a segment.
//!
//! Up to version 2 it is a list of entries. From version 3 on it is a directory and a *body*, which has the
//! entries and then the patterns that they share, back to back. So a reader can fetch just the entries that it needs.

use std::collections::BTreeMap;

use prost::Message;
use sheaf_core::ByteRange;
use sheaf_core::codec::Malformed;
use sheaf_core::extents::{Extents, PackedRepeat, Packer, Pattern};
use sheaf_core::image::{Blob, Entry};

use crate::blob::{DefaultObject, decode_blob, encode_blob};
use crate::encoded::{BlocksSchema, decode_blocks, encode_blocks};
use crate::fields::{UNLIMITED, checked, decode_list, encode_list};
use crate::ids::ObjectSchema;
use crate::{FormatError, MAGIC, Stored, with_header};

/// The version that has a directory.
const WITH_DIRECTORY: u8 = 3;
/// An index whose extents take more bytes than this has one.
const LONG_EXTENTS: usize = 256 << 10;
/// How such an index begins: its header, and the key of its directory.
const HEAD: [u8; 4] = [MAGIC, <Vec<Entry>>::KIND, WITH_DIRECTORY, 3 << 3 | 2];

/// It has either the first two fields or the last two.
#[derive(Message)]
pub struct IndexSchema {
    #[prost(message, optional, tag = 1)]
    default_object: Option<ObjectSchema>,
    /// A list of [`EntrySchema`], in file order.
    #[prost(bytes = "vec", tag = 2)]
    entries: Vec<u8>,
    /// It must come first, and be followed by the body.
    #[prost(message, optional, tag = 3)]
    directory: Option<DirectorySchema>,
    /// Each [`EntrySchema`], and then each pattern, which is ranges as in an entry's `extents`.
    #[prost(bytes = "vec", tag = 4)]
    body: Vec<u8>,
}

#[derive(Message)]
struct DirectorySchema {
    #[prost(message, optional, tag = 1)]
    default_object: Option<ObjectSchema>,
    /// For each entry, the range from its first byte to its last, as in an entry's `extents`.
    #[prost(bytes = "vec", tag = 2)]
    hulls: Vec<u8>,
    /// The bytes of the body that each entry takes, and then each pattern.
    #[prost(uint32, repeated, tag = 3)]
    lengths: Vec<u32>,
}

#[derive(Message)]
struct EntrySchema {
    /// The ranges after any repeats. Two varints for each: its gap from the end of the one before, or from
    /// zero, and its length. [`Extents`] has the same bytes in memory. If that changes, convert here.
    #[prost(bytes = "vec", tag = 1)]
    extents: Vec<u8>,
    /// A list of the groups that hold those ranges back to back, or else the blocks.
    #[prost(bytes = "vec", tag = 2)]
    data: Vec<u8>,
    /// Absent if the entry is plain.
    #[prost(message, optional, tag = 3)]
    blocks: Option<BlocksSchema>,
    /// The six numbers of each [`PackedRepeat`].
    #[prost(uint64, repeated, tag = 4)]
    repeats: Vec<u64>,
}

impl EntrySchema {
    fn repeats(&self) -> Result<&[PackedRepeat], Malformed> {
        match self.repeats.as_chunks() {
            (repeats, []) => Ok(repeats),
            _ => Err(Malformed("repeat")),
        }
    }

    fn into_entry(
        mut self,
        default: DefaultObject,
        pattern: impl FnMut(u64) -> Result<Pattern, Malformed>,
    ) -> Result<Entry, Malformed> {
        let data = decode_blocks(self.blocks.take(), decode_blob(&self.data, default)?)?;
        let rest = std::mem::take(&mut self.extents);
        checked(Entry { extents: Extents::decode_with(self.repeats()?, pattern, rest)?, data })
    }
}

impl From<&[Entry]> for IndexSchema {
    fn from(entries: &[Entry]) -> Self {
        let first = entries.iter().flat_map(|entry| entry.data.places()).next();
        let default = DefaultObject(first.map(|(_, object)| object));
        let default_object = default.0.map(Into::into);
        let mut packer = Packer::default();
        let patterns = Vec::from_iter(entries.iter().flat_map(|entry| packer.meet(&entry.extents)));
        let schemas = entries.iter().map(|Entry { extents, data }| EntrySchema {
            extents: extents.encoded().to_vec(),
            data: encode_blob(data.stored(), default),
            blocks: encode_blocks(data),
            repeats: packer.repeats(extents).into_flattened(),
        });
        if version_of_index(entries) < WITH_DIRECTORY {
            return Self { default_object, entries: encode_list(schemas), ..Self::default() };
        }
        let (mut body, mut lengths) = (Vec::new(), Vec::new());
        let mut append = |item: &[u8]| {
            body.extend_from_slice(item);
            lengths.push(item.len() as u32);
        };
        schemas.for_each(|schema| append(&schema.encode_to_vec()));
        patterns.into_iter().for_each(|pattern| append(pattern.encoded()));
        let hulls = Extents::from_iter(entries.iter().map(|entry| entry.extents.hull()));
        let directory =
            DirectorySchema { default_object, hulls: hulls.encoded().to_vec(), lengths };
        Self { directory: Some(directory), body, ..Self::default() }
    }
}

/// Encodes a segment's index from borrowed entries. `Vec<Entry>` decodes it.
pub fn encode_index(entries: &[Entry]) -> Vec<u8> {
    with_header::<Vec<Entry>>(version_of_index(entries), &entries.into())
}

fn version_of_index(entries: &[Entry]) -> u8 {
    let spelt: usize = entries.iter().map(|entry| entry.extents.encoded().len()).sum();
    if spelt > LONG_EXTENTS || entries.iter().any(|entry| entry.extents.has_repeats()) {
        return WITH_DIRECTORY;
    }
    if entries.iter().any(|entry| matches!(entry.data, Blob::Encoded(_))) { 2 } else { 1 }
}

impl Stored for Vec<Entry> {
    const NAME: &str = "index";
    const KIND: u8 = b'I';
    const VERSION: u8 = 3;
    type Schema = IndexSchema;

    fn least_version(&self) -> u8 {
        version_of_index(self)
    }

    fn to_schema(&self) -> IndexSchema {
        self.as_slice().into()
    }

    /// An index has at least one entry, and its entries are in file order.
    fn from_schema(index: IndexSchema) -> Result<Self, Malformed> {
        let entries = match index.directory {
            Some(directory) => Directory::new(directory, 0)?.all_entries(&index.body)?,
            None => {
                let default = DefaultObject(index.default_object.map(Into::into));
                decode_list(&index.entries, UNLIMITED, |entry: EntrySchema| {
                    entry.into_entry(default, |_| Err(Malformed("repeat")))
                })?
            }
        };
        let precedes = |a: &Entry, b: &Entry| a.extents.hull().end <= b.extents.hull().start;
        let is_sound = !entries.is_empty() && entries.is_sorted_by(precedes);
        is_sound.then_some(entries).ok_or(Malformed("order of entries"))
    }
}

/// Where each entry and each pattern of an index is. A *place* is a range of the encoded index.
pub struct Directory {
    default: DefaultObject,
    hulls: Vec<ByteRange>,
    /// Where each entry starts, then each pattern, and where the last ends.
    edges: Vec<u64>,
}

/// An entry whose patterns have yet to be read.
pub struct ListedEntry {
    schema: EntrySchema,
    default: DefaultObject,
    hull: ByteRange,
}

fn damaged(why: Malformed) -> FormatError {
    FormatError::Damaged(<Vec<Entry>>::NAME, why)
}

impl Directory {
    /// How many of the first bytes of an index [`Self::decode`] needs, given at least sixteen of them. There is
    /// no answer if it has no directory.
    pub fn reach(head: &[u8]) -> Option<u64> {
        let length = prost::decode_length_delimiter(head.strip_prefix(&HEAD)?).ok()?;
        Some((HEAD.len() + prost::length_delimiter_len(length)).checked_add(length)? as u64)
    }

    /// The directory at the `head` of an index.
    ///
    /// # Errors
    /// If it is damaged.
    pub fn decode(head: &[u8]) -> Result<Self, FormatError> {
        let schema = head.strip_prefix(&HEAD).map(DirectorySchema::decode_length_delimited);
        let (Some(Ok(schema)), Some(reach)) = (schema, Self::reach(head)) else {
            return Err(damaged(Malformed("directory")));
        };
        let body: usize = schema.lengths.iter().map(|length| *length as usize).sum();
        Self::new(schema, reach + 1 + prost::length_delimiter_len(body) as u64).map_err(damaged)
    }

    fn new(schema: DirectorySchema, body_start: u64) -> Result<Self, Malformed> {
        let hulls = Vec::from_iter(Extents::decode(schema.hulls)?.iter());
        if hulls.len() > schema.lengths.len() {
            return Err(Malformed("directory"));
        }
        let mut edges = vec![body_start];
        for length in schema.lengths {
            edges.push(edges[edges.len() - 1] + u64::from(length));
        }
        Ok(Self { default: DefaultObject(schema.default_object.map(Into::into)), hulls, edges })
    }

    /// For each entry, the range of the file from its first byte to its last. They are sorted and disjoint.
    pub fn hulls(&self) -> &[ByteRange] {
        &self.hulls
    }

    /// The place of the entry with this `number`, which is an index of [`Self::hulls`].
    pub fn place_of_entry(&self, number: usize) -> ByteRange {
        ByteRange::new(self.edges[number], self.edges[number + 1])
    }

    /// The place of the pattern with this `number`, if there is one.
    pub fn place_of_pattern(&self, number: u64) -> Option<ByteRange> {
        match self.edges.get(self.hulls.len().checked_add(number as usize)?..)? {
            [start, end, ..] => Some(ByteRange::new(*start, *end)),
            _ => None,
        }
    }

    /// The entry with this `number`, given the `bytes` at its place.
    ///
    /// # Errors
    /// If they are damaged.
    pub fn entry(&self, number: usize, bytes: &[u8]) -> Result<ListedEntry, Malformed> {
        let schema = EntrySchema::decode(bytes).map_err(|_| Malformed("entry"))?;
        Ok(ListedEntry { schema, default: self.default, hull: self.hulls[number] })
    }

    fn all_entries(&self, body: &[u8]) -> Result<Vec<Entry>, Malformed> {
        let bytes = |place: Option<ByteRange>| {
            place.and_then(|place| body.get(place.indices())).ok_or(Malformed("directory"))
        };
        let mut patterns = BTreeMap::<u64, Pattern>::new();
        let mut pattern = |number| {
            if let Some(known) = patterns.get(&number) {
                return Ok(known.clone());
            }
            let pattern = Pattern::decode(bytes(self.place_of_pattern(number))?.to_vec())?;
            Ok(patterns.entry(number).or_insert(pattern).clone())
        };
        let entry = |number| {
            self.entry(number, bytes(Some(self.place_of_entry(number)))?)?.with(&mut pattern)
        };
        (0..self.hulls.len()).map(entry).collect()
    }
}

impl ListedEntry {
    /// The numbers of its patterns, some perhaps more than once.
    pub fn patterns(&self) -> impl Iterator<Item = u64> + '_ {
        self.schema.repeats().unwrap_or_default().iter().map(|[number, ..]| *number)
    }

    /// The entry, given each `pattern` by its number.
    ///
    /// # Errors
    /// If it is damaged.
    pub fn with(
        self,
        pattern: impl FnMut(u64) -> Result<Pattern, Malformed>,
    ) -> Result<Entry, Malformed> {
        let entry = self.schema.into_entry(self.default, pattern)?;
        (entry.extents.hull() == self.hull).then_some(entry).ok_or(Malformed("directory"))
    }
}
