//! The stored forms of a server's stamp, of an object's trailer, and of a receipt.

use prost::Message;
use sheaf_core::Boot;
use sheaf_core::codec::Malformed;

use super::{Checksums, Geometry, Receipt, Stamp, Trailer};
use crate::Stored;
use crate::fields::{decode_list, encode_list, required};
use crate::ids::{ObjectSchema, server_id};

#[derive(Message)]
pub struct StampSchema {
    #[prost(string, tag = 1)]
    cluster: String,
    #[prost(uint32, tag = 2)]
    server: u32,
    #[prost(uint64, tag = 3)]
    alignment: u64,
    #[prost(uint64, tag = 4)]
    block: u64,
    #[prost(uint64, tag = 5)]
    stripe: u64,
}

impl Stored for Stamp {
    const NAME: &str = "stamp";
    const KIND: u8 = b'S';
    type Schema = StampSchema;

    fn to_schema(&self) -> StampSchema {
        let Geometry { alignment, block, stripe } = self.geometry;
        let (cluster, server) = (self.cluster.clone(), self.server.0.into());
        StampSchema { cluster, server, alignment, block, stripe }
    }

    fn from_schema(stamp: StampSchema) -> Result<Self, Malformed> {
        let StampSchema { cluster, server, alignment, block, stripe } = stamp;
        let geometry = Geometry { alignment, block, stripe };
        Ok(Self { cluster, server: server_id(server)?, geometry })
    }
}

#[derive(Message)]
pub struct TrailerSchema {
    /// Required.
    #[prost(message, optional, tag = 1)]
    object: Option<ObjectSchema>,
    #[prost(fixed64, tag = 2)]
    boot: u64,
    #[prost(uint64, tag = 3)]
    bytes_written: u64,
    /// A list of [`SlotSchema`], in rising order.
    #[prost(bytes = "vec", tag = 4)]
    slots: Vec<u8>,
}

#[derive(Message)]
struct SlotSchema {
    #[prost(uint32, tag = 1)]
    slot: u32,
    #[prost(uint64, tag = 2)]
    length: u64,
    /// The stripe's CRC-32C as far as the end of each block.
    #[prost(fixed32, repeated, tag = 3)]
    running_checksums: Vec<u32>,
}

impl Stored for Trailer {
    const NAME: &str = "trailer";
    const KIND: u8 = b'T';
    type Schema = TrailerSchema;

    fn to_schema(&self) -> TrailerSchema {
        let slots = self.stripes.iter().map(|(&slot, stripe)| SlotSchema {
            slot,
            length: stripe.length,
            running_checksums: stripe.running.clone(),
        });
        TrailerSchema {
            object: Some(self.object.into()),
            boot: self.boot.0,
            bytes_written: self.taken,
            slots: encode_list(slots),
        }
    }

    fn from_schema(trailer: TrailerSchema) -> Result<Self, Malformed> {
        let mut previous = None;
        let convert = |SlotSchema { slot, length, running_checksums: running }| {
            let rises = previous.replace(slot) < Some(slot);
            rises
                .then_some((slot, Checksums { length, running }))
                .ok_or(Malformed("order of slots"))
        };
        let slots = decode_list(&trailer.slots, Geometry::MAX_SLOTS as usize, convert)?;
        Ok(Self {
            object: required(trailer.object, "object name")?,
            boot: Boot(trailer.boot),
            taken: trailer.bytes_written,
            stripes: slots.into_iter().collect(),
        })
    }
}

/// Just one of the first four fields is there, or else the last.
#[derive(Message)]
pub struct ReceiptSchema {
    #[prost(message, optional, tag = 1)]
    wrote: Option<TrailerSchema>,
    #[prost(message, optional, tag = 2)]
    sealed: Option<ObjectSchema>,
    #[prost(message, optional, tag = 3)]
    read: Option<ObjectSchema>,
    #[prost(message, optional, tag = 4)]
    read_all: Option<ObjectSchema>,
    /// Absent if the object was new.
    #[prost(fixed64, optional, tag = 5)]
    boot_before: Option<u64>,
    #[prost(uint64, tag = 6)]
    bytes_before: u64,
    #[prost(fixed32, repeated, tag = 7)]
    slots_read: Vec<u32>,
    #[prost(bool, tag = 8)]
    winds_down: bool,
}

impl Stored for Receipt {
    const NAME: &str = "receipt";
    const KIND: u8 = b'W';
    type Schema = ReceiptSchema;

    fn to_schema(&self) -> ReceiptSchema {
        let blank = ReceiptSchema::default();
        match self {
            Self::Wrote { after, added } => ReceiptSchema {
                wrote: Some(added.to_schema()),
                boot_before: after.map(|(boot, _)| boot.0),
                bytes_before: after.map_or(0, |(_, bytes)| bytes),
                ..blank
            },
            Self::Sealed(id) => ReceiptSchema { sealed: Some((*id).into()), ..blank },
            Self::Read(id, slots) => {
                ReceiptSchema { read: Some((*id).into()), slots_read: slots.clone(), ..blank }
            }
            Self::ReadAll(id) => ReceiptSchema { read_all: Some((*id).into()), ..blank },
            Self::WindsDown => ReceiptSchema { winds_down: true, ..blank },
        }
    }

    fn from_schema(receipt: ReceiptSchema) -> Result<Self, Malformed> {
        let after = receipt.boot_before.map(|boot| (Boot(boot), receipt.bytes_before));
        match (receipt.wrote, receipt.sealed, receipt.read, receipt.read_all) {
            (Some(added), None, None, None) => {
                Ok(Self::Wrote { after, added: Trailer::from_schema(added)? })
            }
            (None, Some(id), None, None) => Ok(Self::Sealed(id.into())),
            (None, None, Some(id), None) => Ok(Self::Read(id.into(), receipt.slots_read)),
            (None, None, None, Some(id)) => Ok(Self::ReadAll(id.into())),
            (None, None, None, None) if receipt.winds_down => Ok(Self::WindsDown),
            _ => Err(Malformed("kind of receipt")),
        }
    }
}
