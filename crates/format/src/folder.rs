//! The catalog's log in a shared folder. Each entry is a file: the value, and then its CRC-32C.

use prost::Message;
use sheaf_core::codec::{Malformed, checksum};
use sheaf_core::last_seen::LastSeen;

use crate::fields::{UNLIMITED, decode_list, encode_list};
use crate::{FormatError, Stored};

/// One swap of the catalog.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FolderLogEntry {
    /// Its place in the log, which is also the name of its file.
    pub number: u64,
    /// If it starts a generation, that one's staging directory, and then the one before.
    /// `writes` is then the whole catalog.
    pub staging: Vec<u64>,
    /// The keys that it sets or removes.
    pub writes: Vec<KeyWrite>,
}

/// The new state of one key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeyWrite {
    /// The key.
    pub key: String,
    /// Its value, or `None` if it is removed.
    pub value: Option<Vec<u8>>,
    /// Its version from now on.
    pub version: u64,
}

/// The stored form of a [`FolderLogEntry`].
#[derive(Message)]
pub struct FolderLogEntrySchema {
    #[prost(uint64, tag = 1)]
    number: u64,
    #[prost(fixed64, repeated, tag = 2)]
    staging: Vec<u64>,
    /// A list of [`KeyWriteSchema`].
    #[prost(bytes = "vec", tag = 3)]
    writes: Vec<u8>,
}

#[derive(Message)]
struct KeyWriteSchema {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "vec", optional, tag = 2)]
    value: Option<Vec<u8>>,
    #[prost(uint64, tag = 3)]
    version: u64,
}

impl Stored for FolderLogEntry {
    const NAME: &str = "entry of the folder's log";
    const KIND: u8 = b'E';
    type Schema = FolderLogEntrySchema;

    fn to_schema(&self) -> FolderLogEntrySchema {
        let write = |KeyWrite { key, value, version }| KeyWriteSchema { key, value, version };
        let writes = encode_list(self.writes.iter().cloned().map(write));
        FolderLogEntrySchema { number: self.number, staging: self.staging.clone(), writes }
    }

    fn from_schema(entry: FolderLogEntrySchema) -> Result<Self, Malformed> {
        let write = |KeyWriteSchema { key, value, version }| match key.is_empty() {
            true => Err(Malformed("key")),
            false => Ok(KeyWrite { key, value, version }),
        };
        let writes = decode_list(&entry.writes, UNLIMITED, write)?;
        Ok(Self { number: entry.number, staging: entry.staging, writes })
    }
}

impl FolderLogEntry {
    /// The contents of its file.
    pub fn to_file(&self) -> Vec<u8> {
        let mut file = self.encode();
        file.extend(checksum(&file).to_le_bytes());
        file
    }

    /// The reverse of [`Self::to_file`].
    ///
    /// # Errors
    /// If the file is damaged, or a later version of Sheaf wrote it.
    pub fn from_file(file: &[u8]) -> Result<Self, FormatError> {
        match file.split_last_chunk() {
            Some((value, sum)) if checksum(value) == u32::from_le_bytes(*sum) => {
                Self::decode(value)
            }
            _ => Err(FormatError::Damaged(Self::NAME, Malformed("checksum"))),
        }
    }
}

/// The stored form of a [`LastSeen`], which only a folder's catalog has.
#[derive(Message)]
pub struct LastSeenSchema {
    #[prost(uint64, tag = 1)]
    date: u64,
    #[prost(uint64, optional, tag = 2)]
    suspected: Option<u64>,
}

impl Stored for LastSeen {
    const NAME: &str = "record of a run's last sign of life";
    const KIND: u8 = b'A';
    type Schema = LastSeenSchema;

    fn to_schema(&self) -> LastSeenSchema {
        LastSeenSchema { date: self.date, suspected: self.suspected }
    }

    fn from_schema(LastSeenSchema { date, suspected }: LastSeenSchema) -> Result<Self, Malformed> {
        Ok(Self { date, suspected })
    }
}
