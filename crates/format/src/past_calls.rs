//! The reports of recent calls.

use std::time::Duration;

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::past_calls::{MAX_LIST_BYTES, PastCall, PastCalls};
use sheaf_core::{Checkpoint, FileName};

use crate::Stored;
use crate::fields::{decode_list, encode_list, nanoseconds, required};
use crate::outcome::DecisionSchema;

#[derive(Message)]
pub struct PastCallsSchema {
    /// A list of [`PastCallSchema`], the oldest first.
    #[prost(bytes = "vec", tag = 1)]
    calls: Vec<u8>,
}

#[derive(Message)]
struct PastCallSchema {
    #[prost(string, tag = 1)]
    file: String,
    #[prost(uint64, tag = 2)]
    time: u64,
    #[prost(bool, tag = 3)]
    is_save: bool,
    #[prost(uint64, tag = 4)]
    checkpoint: u64,
    #[prost(uint32, tag = 5)]
    ranks: u32,
    #[prost(uint64, tag = 6)]
    took_nanoseconds: u64,
    /// Required.
    #[prost(message, optional, tag = 7)]
    decision: Option<DecisionSchema>,
}

impl Stored for PastCalls {
    const NAME: &str = "list of past calls";
    const KIND: u8 = b'Q';
    type Schema = PastCallsSchema;

    fn to_schema(&self) -> PastCallsSchema {
        let schema = |call: &PastCall| PastCallSchema {
            file: call.file.as_str().to_owned(),
            time: call.time,
            is_save: call.is_save,
            checkpoint: call.checkpoint.0,
            ranks: call.ranks,
            took_nanoseconds: nanoseconds(call.took),
            decision: Some((&call.decision).into()),
        };
        PastCallsSchema { calls: encode_list(self.0.iter().map(schema)) }
    }

    fn from_schema(list: PastCallsSchema) -> Result<Self, Malformed> {
        // No call takes less than 16 bytes.
        let calls = decode_list(&list.calls, MAX_LIST_BYTES / 16, |call: PastCallSchema| {
            Ok(PastCall {
                file: FileName::try_from(call.file).map_err(|_| Malformed("file's name"))?,
                time: call.time,
                is_save: call.is_save,
                checkpoint: Checkpoint(call.checkpoint),
                ranks: call.ranks,
                took: Duration::from_nanos(call.took_nanoseconds),
                decision: required(call.decision, "decision")?,
            })
        });
        calls.map(Self)
    }
}
