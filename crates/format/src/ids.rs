//! The names of attempts, objects and servers.

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::{AttemptId, Call, Epoch, ObjectId, RunId, ServerId};

use crate::fields::required;

#[derive(Clone, Copy, Message)]
pub struct AttemptSchema {
    /// Required.
    #[prost(fixed64, optional, tag = 1)]
    run: Option<u64>,
    #[prost(uint64, tag = 2)]
    call: u64,
}

impl From<AttemptId> for AttemptSchema {
    fn from(id: AttemptId) -> Self {
        Self { run: Some(id.run.0), call: id.call.0 }
    }
}

impl TryFrom<AttemptSchema> for AttemptId {
    type Error = Malformed;

    fn try_from(id: AttemptSchema) -> Result<Self, Malformed> {
        Ok(Self { run: RunId(required(id.run, "run")?), call: Call(id.call) })
    }
}

#[derive(Clone, Copy, Message)]
pub struct ObjectSchema {
    #[prost(fixed64, tag = 1)]
    run: u64,
    #[prost(uint64, tag = 2)]
    call: u64,
    #[prost(uint32, tag = 3)]
    epoch: u32,
    #[prost(uint32, tag = 4)]
    serial: u32,
}

impl From<ObjectId> for ObjectSchema {
    fn from(ObjectId { attempt, epoch, serial }: ObjectId) -> Self {
        Self { run: attempt.run.0, call: attempt.call.0, epoch: epoch.0, serial }
    }
}

impl From<ObjectSchema> for ObjectId {
    fn from(ObjectSchema { run, call, epoch, serial }: ObjectSchema) -> Self {
        let attempt = AttemptId { run: RunId(run), call: Call(call) };
        Self { attempt, epoch: Epoch(epoch), serial }
    }
}

pub fn server_id(number: u32) -> Result<ServerId, Malformed> {
    number.try_into().map(ServerId).map_err(|_| Malformed("server number"))
}
