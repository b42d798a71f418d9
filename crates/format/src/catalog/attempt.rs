//! The record of an attempt in progress.

use std::time::Duration;

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::records::{OpenAttempt, Purpose};
use sheaf_core::{Checkpoint, Epoch};

use super::file::{decode_checkpoints, encode_checkpoints};
use crate::Stored;
use crate::blob::{VERSION_WITH_DIRECTORIES, version_with};
use crate::fields::{nanoseconds, required};
use crate::ids::AttemptSchema;

const SAVE: u32 = 1;
const LOAD: u32 = 2;
const REPAIR: u32 = 3;
const DRAFT: u32 = 4;

#[derive(Message)]
pub struct OpenAttemptSchema {
    /// Required.
    #[prost(message, optional, tag = 1)]
    id: Option<AttemptSchema>,
    /// One of the constants above.
    #[prost(uint32, tag = 2)]
    purpose: u32,
    /// Required for a save. Absent for a load of the newest.
    #[prost(uint64, optional, tag = 3)]
    checkpoint: Option<u64>,
    #[prost(string, tag = 4)]
    file: String,
    /// A list of checkpoints.
    #[prost(bytes = "vec", tag = 5)]
    holds: Vec<u8>,
    #[prost(uint32, repeated, tag = 6)]
    fenced_epochs: Vec<u32>,
    #[prost(uint64, tag = 7)]
    lease_nanoseconds: u64,
    #[prost(uint64, tag = 8)]
    renewals: u64,
    #[prost(uint64, tag = 9)]
    renewed_in: u64,
    #[prost(uint64, tag = 10)]
    losses_before: u64,
}

impl Stored for OpenAttempt {
    const NAME: &str = "attempt record";
    const KIND: u8 = b'O';
    const VERSION: u8 = VERSION_WITH_DIRECTORIES;
    type Schema = OpenAttemptSchema;

    fn least_version(&self) -> u8 {
        version_with(self.holds.iter().map(|held| &held.root))
    }

    fn to_schema(&self) -> OpenAttemptSchema {
        let (purpose, checkpoint) = match self.purpose {
            Purpose::Save(number) => (SAVE, Some(number)),
            Purpose::Load(number) => (LOAD, number),
            Purpose::Repair => (REPAIR, None),
            Purpose::Draft => (DRAFT, None),
        };
        OpenAttemptSchema {
            id: Some(self.id.into()),
            purpose,
            checkpoint: checkpoint.map(|number| number.0),
            file: self.file.to_string(),
            holds: encode_checkpoints(&self.holds),
            fenced_epochs: self.fenced.iter().map(|epoch| epoch.0).collect(),
            lease_nanoseconds: nanoseconds(self.lease),
            renewals: self.renewals,
            renewed_in: self.renewed_in,
            losses_before: self.losses_before,
        }
    }

    fn from_schema(open: OpenAttemptSchema) -> Result<Self, Malformed> {
        Ok(Self {
            id: required(open.id, "attempt")?,
            purpose: match (open.purpose, open.checkpoint.map(Checkpoint)) {
                (SAVE, Some(number)) => Purpose::Save(number),
                (LOAD, number) => Purpose::Load(number),
                (REPAIR, None) => Purpose::Repair,
                (DRAFT, None) => Purpose::Draft,
                _ => return Err(Malformed("purpose")),
            },
            file: open.file.try_into().map_err(|_| Malformed("file name"))?,
            holds: decode_checkpoints(&open.holds)?,
            fenced: open.fenced_epochs.into_iter().map(Epoch).collect(),
            lease: Duration::from_nanos(open.lease_nanoseconds),
            renewals: open.renewals,
            renewed_in: open.renewed_in,
            losses_before: open.losses_before,
        })
    }
}
