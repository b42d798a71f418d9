//! The description in a checkpoint's directory. Its file has the value, and then the value's CRC-32C.

use prost::Message;
use sheaf_core::Checkpoint;
use sheaf_core::codec::{Malformed, checksum};
use sheaf_core::draft::DraftOrigin;
use sheaf_core::folder::{Description, DirIdentity, Place};
use sheaf_core::records::{File, Numbers};

use crate::blob::{VERSION_WITH_DIRECTORIES, version_with};
use crate::catalog::{FileSchema, VERSION_WITH_PINS, decode_series, encode_series};
use crate::fields::{UNLIMITED, decode_list, encode_list};
use crate::ids::ObjectSchema;
use crate::{FormatError, Stored};

/// The stored form of a [`Description`].
#[derive(Message)]
pub struct DescriptionSchema {
    /// Required. It has a policy and one checkpoint, and all earlier numbers count as expired.
    #[prost(message, optional, tag = 1)]
    file: Option<FileSchema>,
    /// A list of [`ObjectSchema`].
    #[prost(bytes = "vec", tag = 2)]
    objects: Vec<u8>,
    /// Only a checkpoint that was made from a draft has it.
    #[prost(message, optional, tag = 3)]
    origin: Option<OriginSchema>,
    /// The least length of each of the objects.
    #[prost(uint64, repeated, tag = 4)]
    lengths: Vec<u64>,
    #[prost(uint64, optional, tag = 5)]
    keep_lost_with: Option<u64>,
    #[prost(message, optional, tag = 10)]
    place: Option<PlaceSchema>,
    /// A list of series of numbers, as in a file's record.
    #[prost(bytes = "vec", tag = 11)]
    pinned_before: Vec<u8>,
}

#[derive(Message)]
struct PlaceSchema {
    #[prost(fixed64, tag = 1)]
    home_inode: u64,
    #[prost(fixed64, tag = 2)]
    home_born: u64,
    #[prost(fixed64, tag = 3)]
    dir_inode: u64,
    #[prost(fixed64, tag = 4)]
    dir_born: u64,
    #[prost(fixed64, optional, tag = 5)]
    dir_handle: Option<u64>,
}

impl From<Place> for PlaceSchema {
    fn from(Place { home, dir, handle }: Place) -> Self {
        Self {
            home_inode: home.inode,
            home_born: home.born,
            dir_inode: dir.inode,
            dir_born: dir.born,
            dir_handle: handle,
        }
    }
}

impl From<PlaceSchema> for Place {
    fn from(place: PlaceSchema) -> Self {
        Self {
            home: DirIdentity { inode: place.home_inode, born: place.home_born },
            dir: DirIdentity { inode: place.dir_inode, born: place.dir_born },
            handle: place.dir_handle,
        }
    }
}

#[derive(Message)]
struct OriginSchema {
    #[prost(fixed64, tag = 1)]
    nonce: u64,
    #[prost(uint64, tag = 2)]
    revision: u64,
}

impl Stored for Description {
    const NAME: &str = "description of a checkpoint";
    const KIND: u8 = b'N';
    const VERSION: u8 = VERSION_WITH_DIRECTORIES;
    type Schema = DescriptionSchema;

    fn least_version(&self) -> u8 {
        let for_root = version_with([&self.checkpoint.root]);
        // A reader from before pins would let a copy expire, and would take a provisional close for whole.
        let needs_pins = self.checkpoint.pin.is_some() || self.place.is_some();
        if needs_pins { for_root.max(VERSION_WITH_PINS) } else { for_root }
    }

    fn to_schema(&self) -> DescriptionSchema {
        let file = File {
            checkpoints: vec![self.checkpoint.clone()],
            expired: self.earlier.clone(),
            policy: Some(self.policy),
            ..File::default()
        };
        let objects = encode_list(self.objects.keys().copied().map(ObjectSchema::from));
        let lengths = self.objects.values().copied().collect();
        let origin =
            self.origin.map(|it| OriginSchema { nonce: it.nonce, revision: it.revision.0 });
        let keep_lost_with = self.keep_lost_with.map(|number| number.0);
        DescriptionSchema {
            file: Some(file.to_schema()),
            objects,
            origin,
            lengths,
            keep_lost_with,
            place: self.place.map(Into::into),
            pinned_before: encode_series(&self.pinned_before.0),
        }
    }

    fn from_schema(description: DescriptionSchema) -> Result<Self, Malformed> {
        let file = File::from_schema(description.file.ok_or(Malformed("file"))?)?;
        let [checkpoint] = file.checkpoints.try_into().map_err(|_| Malformed("checkpoint"))?;
        let object = |object: ObjectSchema| Ok(object.into());
        let objects = decode_list(&description.objects, UNLIMITED, object)?;
        if objects.len() != description.lengths.len() {
            return Err(Malformed("lengths"));
        }
        let origin =
            |it: OriginSchema| DraftOrigin { nonce: it.nonce, revision: Checkpoint(it.revision) };
        Ok(Self {
            checkpoint,
            policy: file.policy.ok_or(Malformed("policy"))?,
            earlier: file.expired,
            objects: objects.into_iter().zip(description.lengths).collect(),
            origin: description.origin.map(origin),
            keep_lost_with: description.keep_lost_with.map(Checkpoint),
            place: description.place.map(Into::into),
            pinned_before: Numbers(decode_series(&description.pinned_before, UNLIMITED)?),
        })
    }
}

/// The contents of a file that holds `value`.
pub fn to_file(value: &impl Stored) -> Vec<u8> {
    let mut file = value.encode();
    file.extend(checksum(&file).to_le_bytes());
    file
}

/// The reverse of [`to_file`].
///
/// # Errors
/// If the file is damaged, or a later version of Sheaf wrote it.
pub fn from_file<T: Stored>(file: &[u8]) -> Result<T, FormatError> {
    match file.split_last_chunk() {
        Some((value, sum)) if checksum(value) == u32::from_le_bytes(*sum) => T::decode(value),
        _ => Err(FormatError::Damaged(T::NAME, Malformed("checksum"))),
    }
}
