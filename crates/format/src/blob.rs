//! Where bytes are: stripes, groups, spans of files, parts, and the root of a checkpoint.
//!
//! Nearly all the stripes and parts of a segment, an index or a root are in one object. That one is
//! named once, as the *default object*, and a stripe or a part names its own only if it differs.

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::image::{Blob, FileSpan, Group, Part, Root, Stripe};
use sheaf_core::{AttemptId, Boot, ObjectId};

use crate::fields::{UNLIMITED, checked, decode_list, encode_list, required};
use crate::ids::{AttemptSchema, ObjectSchema, server_id};

/// The object that stripes and parts are in unless they name another.
#[derive(Clone, Copy)]
pub struct DefaultObject(pub Option<ObjectId>);

impl DefaultObject {
    fn omit(self, object: ObjectId) -> Option<ObjectSchema> {
        (self.0 != Some(object)).then(|| object.into())
    }

    fn restore(self, named: Option<ObjectSchema>) -> Result<ObjectId, Malformed> {
        named.map(ObjectId::from).or(self.0).ok_or(Malformed("object name"))
    }
}

#[derive(Message)]
struct StripeSchema {
    #[prost(uint32, tag = 1)]
    server: u32,
    #[prost(message, optional, tag = 2)]
    object: Option<ObjectSchema>,
    #[prost(uint32, tag = 3)]
    slot: u32,
    /// Required.
    #[prost(fixed32, optional, tag = 4)]
    checksum: Option<u32>,
}

#[derive(Message)]
struct GroupSchema {
    #[prost(uint32, tag = 1)]
    length: u32,
    #[prost(uint32, tag = 2)]
    stripe_length: u32,
    /// A list of [`StripeSchema`]: as many of data as the two lengths imply, and then the parity.
    #[prost(bytes = "vec", tag = 3)]
    stripes: Vec<u8>,
    /// In a folder a blob has one item, which has this in place of the fields above.
    #[prost(message, optional, tag = 4)]
    file: Option<FileSpanSchema>,
}

#[derive(Message)]
struct FileSpanSchema {
    #[prost(message, optional, tag = 1)]
    object: Option<ObjectSchema>,
    /// Absent if each byte is at its own offset, in the image of a flat checkpoint.
    #[prost(uint64, optional, tag = 2)]
    offset: Option<u64>,
    #[prost(uint64, tag = 3)]
    length: u64,
    #[prost(uint32, tag = 4)]
    block: u32,
    #[prost(fixed32, repeated, tag = 5)]
    checksums: Vec<u32>,
}

/// A blob is a list of [`GroupSchema`].
pub fn encode_blob(blob: &Blob, default: DefaultObject) -> Vec<u8> {
    if let Blob::File(span) = blob {
        let FileSpan { object, offset, length, block, checksums } = span.clone();
        let file =
            FileSpanSchema { object: default.omit(object), offset, length, block, checksums };
        return encode_list([GroupSchema { file: Some(file), ..GroupSchema::default() }]);
    }
    let stripe = |&Stripe { server, object, slot, checksum }: &Stripe| StripeSchema {
        server: server.0.into(),
        object: default.omit(object),
        slot,
        checksum: Some(checksum),
    };
    encode_list(blob.groups().iter().map(|group| GroupSchema {
        length: group.length,
        stripe_length: group.stripe_length,
        stripes: encode_list(group.stripes.iter().map(stripe)),
        file: None,
    }))
}

pub fn decode_blob(list: &[u8], default: DefaultObject) -> Result<Blob, Malformed> {
    if let Ok(mut only) = decode_list(list, 1, |item: GroupSchema| Ok(item.file))
        && let Some(FileSpanSchema { object, offset, length, block, checksums }) =
            only.pop().flatten()
    {
        let object = default.restore(object)?;
        return checked(FileSpan { object, offset, length, block, checksums }).map(Blob::File);
    }
    let stripe = |stripe: StripeSchema| {
        Ok(Stripe {
            server: server_id(stripe.server)?,
            object: default.restore(stripe.object)?,
            slot: stripe.slot,
            checksum: required(stripe.checksum, "checksum")?,
        })
    };
    let group = |GroupSchema { length, stripe_length, stripes, .. }| {
        checked(Group { length, stripe_length, stripes: decode_list(&stripes, UNLIMITED, stripe)? })
    };
    checked(Blob::Groups(decode_list(list, UNLIMITED, group)?))
}

#[derive(Message)]
struct PartSchema {
    #[prost(uint32, tag = 1)]
    server: u32,
    #[prost(message, optional, tag = 2)]
    object: Option<ObjectSchema>,
    /// Required.
    #[prost(fixed64, optional, tag = 3)]
    boot: Option<u64>,
    #[prost(uint64, tag = 4)]
    bytes: u64,
}

/// A list of [`PartSchema`].
pub fn encode_parts(parts: &[Part], default: DefaultObject) -> Vec<u8> {
    encode_list(parts.iter().map(|&Part { server, object, boot, bytes }| PartSchema {
        server: server.0.into(),
        object: default.omit(object),
        boot: Some(boot.0),
        bytes,
    }))
}

pub fn decode_parts(list: &[u8], default: DefaultObject) -> Result<Vec<Part>, Malformed> {
    decode_list(list, UNLIMITED, |part: PartSchema| {
        Ok(Part {
            server: server_id(part.server)?,
            object: default.restore(part.object)?,
            boot: Boot(required(part.boot, "boot")?),
            bytes: part.bytes,
        })
    })
}

#[derive(Message)]
pub struct RootSchema {
    #[prost(message, optional, tag = 1)]
    default_object: Option<ObjectSchema>,
    /// A list of [`GroupSchema`], which hold the manifest.
    #[prost(bytes = "vec", tag = 2)]
    blob: Vec<u8>,
    /// A list of [`PartSchema`].
    #[prost(bytes = "vec", tag = 3)]
    parts: Vec<u8>,
    /// A list of [`AttemptSchema`].
    #[prost(bytes = "vec", tag = 4)]
    attempts: Vec<u8>,
    /// A list of [`GroupSchema`], which hold the list of arrays.
    #[prost(bytes = "vec", optional, tag = 5)]
    list: Option<Vec<u8>>,
    #[prost(bool, tag = 6)]
    has_encoded_entries: bool,
    #[prost(bool, tag = 7)]
    has_directories: bool,
}

/// The version of a manifest, or of a record with a root, that leads to an index with a directory.
pub const VERSION_WITH_DIRECTORIES: u8 = 4;

/// The least version of a record that has these `roots`. An earlier reader must refuse the whole record. It
/// would otherwise drop a list that it does not know, or let a checkpoint expire that it cannot read.
pub fn version_with<'a>(roots: impl IntoIterator<Item = &'a Root>) -> u8 {
    let version = |root: &Root| match root.has_directories {
        true => VERSION_WITH_DIRECTORIES,
        false if root.list.is_some() || root.has_encoded_entries => 2,
        false => 1,
    };
    roots.into_iter().map(version).max().unwrap_or(1)
}

impl From<&Root> for RootSchema {
    fn from(
        Root { blob, list, has_encoded_entries, has_directories, parts, attempts, dir: _ }: &Root,
    ) -> Self {
        let default = DefaultObject(parts.first().map(|part| part.object));
        Self {
            default_object: default.0.map(Into::into),
            blob: encode_blob(blob, default),
            list: list.as_ref().map(|list| encode_blob(list, default)),
            has_encoded_entries: *has_encoded_entries,
            has_directories: *has_directories,
            parts: encode_parts(parts, default),
            attempts: encode_list(attempts.iter().copied().map(AttemptSchema::from)),
        }
    }
}

impl TryFrom<RootSchema> for Root {
    type Error = Malformed;

    fn try_from(root: RootSchema) -> Result<Self, Malformed> {
        let default = DefaultObject(root.default_object.map(Into::into));
        let attempt = |attempt: AttemptSchema| AttemptId::try_from(attempt);
        let list = root.list.map(|list| decode_blob(&list, default)).transpose()?;
        checked(Self {
            blob: decode_blob(&root.blob, default)?,
            list: list.map(Box::new),
            has_encoded_entries: root.has_encoded_entries,
            has_directories: root.has_directories,
            parts: decode_parts(&root.parts, default)?,
            attempts: decode_list(&root.attempts, UNLIMITED, attempt)?.into_iter().collect(),
            dir: String::new(),
        })
    }
}
