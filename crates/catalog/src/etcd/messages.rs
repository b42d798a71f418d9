//! The few fields of etcd's protobuf messages that Sheaf uses.
//!
//! A `oneof` is written as optional fields, which is the same on the wire. A list of messages that
//! is written as one optional message is merged as it is read, and the lists within them are
//! joined.

use std::fmt::Debug;

use prost::Message;

use crate::kv::{MAX_ANSWER, MAX_ITEMS};
use crate::{Selector, Version};

/// A gRPC method.
pub trait Method: Message {
    const PATH: &str;
    /// The most bytes that a reply may have.
    const MAX_REPLY: usize = 64 << 10;
    type Reply: Message + Default + 'static;

    /// Decodes a reply, in memory that is bounded whatever it holds.
    fn reply(bytes: &[u8]) -> Result<Self::Reply, String> {
        Self::Reply::decode(bytes).map_err(|error| error.to_string())
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Transaction {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Condition>,
    #[prost(message, repeated, tag = "2")]
    pub then: Vec<Operation>,
    #[prost(message, repeated, tag = "3")]
    pub otherwise: Vec<Operation>,
}

impl Transaction {
    /// Performs `reads` in their place in the log, as if they were writes, and changes nothing.
    ///
    /// etcd answers a transaction that cannot write from the member's own state, which after a
    /// pause can be stale (etcd issue 20418). A branch that is never taken is enough to prevent
    /// that. It deletes rather than puts, because a full etcd refuses every put.
    pub fn through_the_log(reads: Vec<Operation>) -> Self {
        Self { conditions: Vec::new(), then: reads, otherwise: vec![Operation::write("-", None)] }
    }
}

impl Method for Transaction {
    const PATH: &str = "/etcdserverpb.KV/Txn";
    const MAX_REPLY: usize = MAX_ANSWER;
    type Reply = TransactionReply;

    /// Two bytes can make an entry of 56. So they are first counted, as things of no size.
    fn reply(bytes: &[u8]) -> Result<TransactionReply, String> {
        let outline = TransactionReply::<()>::decode(bytes).map_err(|error| error.to_string())?;
        match outline.into_entries().len() {
            ..=MAX_ITEMS => TransactionReply::decode(bytes).map_err(|error| error.to_string()),
            count => Err(format!("its answer has {count} items, and the limit is {MAX_ITEMS}")),
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Condition {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(uint64, optional, tag = "6")]
    modified: Option<u64>,
}

impl Condition {
    /// A version is the revision that last modified the key, which is zero if there is no key.
    pub fn version(key: &str, version: Version) -> Self {
        const MODIFIED: i32 = 2;
        Self { target: MODIFIED, key: key.into(), modified: Some(version.0) }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Operation {
    #[prost(message, optional, tag = "1")]
    read: Option<Range>,
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Range>,
}

impl Operation {
    pub fn read(selector: Selector) -> Self {
        let range = match selector {
            Selector::Key(key) => Range { key, ..Range::default() },
            // No text contains this byte.
            Selector::Prefix(key) => {
                Range { end: [key.as_bytes(), &[0xff]].concat(), key, revision: 0 }
            }
        };
        Self { read: Some(range), ..Self::default() }
    }

    /// Reads `key` as it was at `revision`. A member that lacks that revision rejects the transaction.
    pub fn read_at(key: String, revision: u64) -> Self {
        Self { read: Some(Range { key, end: Vec::new(), revision }), ..Self::default() }
    }

    pub fn write(key: &str, value: Option<Vec<u8>>) -> Self {
        let key = key.to_owned();
        match value {
            Some(value) => Self { put: Some(Put { key, value }), ..Self::default() },
            None => Self { delete: Some(Range { key, ..Range::default() }), ..Self::default() },
        }
    }
}

#[derive(Clone, PartialEq, Message)]
struct Range {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes, tag = "2")]
    end: Vec<u8>,
    /// Zero for the newest.
    #[prost(uint64, tag = "4")]
    revision: u64,
}

#[derive(Clone, PartialEq, Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes, tag = "2")]
    value: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TransactionReply<E: Message + Default + Debug = KeyValue> {
    #[prost(message, optional, tag = "1")]
    header: Option<ReplyHeader>,
    #[prost(bool, tag = "2")]
    pub conditions_held: bool,
    #[prost(message, optional, tag = "3")]
    results: Option<Results<E>>,
}

impl<E: Message + Default + Debug> TransactionReply<E> {
    /// The revision of the last change that the member had applied.
    pub fn revision(&self) -> u64 {
        self.header.as_ref().map_or(0, |header| header.revision)
    }

    /// All that was read, in order.
    pub fn into_entries(self) -> Vec<E> {
        self.results.and_then(|results| results.reads).unwrap_or_default().entries
    }
}

#[derive(Clone, PartialEq, Message)]
struct Results<E: Message + Default + Debug> {
    #[prost(message, optional, tag = "1")]
    reads: Option<Reads<E>>,
}

#[derive(Clone, PartialEq, Message)]
struct Reads<E: Message + Default + Debug> {
    #[prost(message, repeated, tag = "2")]
    entries: Vec<E>,
}

#[derive(Clone, PartialEq, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(uint64, tag = "3")]
    pub modified: u64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub struct EtcdMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ListMembers {}

#[derive(Clone, PartialEq, Message)]
pub struct Members {
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<EtcdMember>,
}

impl Method for ListMembers {
    const PATH: &str = "/etcdserverpb.Cluster/MemberList";
    type Reply = Members;
}

#[derive(Clone, PartialEq, Message)]
pub struct RemoveMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

impl Method for RemoveMember {
    const PATH: &str = "/etcdserverpb.Cluster/MemberRemove";
    type Reply = ();
}

#[derive(Clone, PartialEq, Message)]
pub struct AddMember {
    #[prost(string, tag = "1")]
    pub peer_url: String,
}

impl Method for AddMember {
    const PATH: &str = "/etcdserverpb.Cluster/MemberAdd";
    type Reply = ();
}

/// Answered from what the member itself knows, with or without a quorum.
#[derive(Clone, PartialEq, Message)]
pub struct AskStatus {}

#[derive(Clone, PartialEq, Message)]
pub struct EtcdStatus {
    #[prost(message, optional, tag = "1")]
    header: Option<ReplyHeader>,
    /// Zero if it knows of none.
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    /// How far it knows the log to be committed.
    #[prost(uint64, tag = "5")]
    pub committed: u64,
    /// Its complaints, among which are the cluster's alarms.
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
    /// The bytes of its database that are not free for reuse.
    #[prost(uint64, tag = "9")]
    pub bytes_in_use: u64,
}

impl EtcdStatus {
    /// The member that answered.
    pub fn member(&self) -> Option<u64> {
        self.header.as_ref().map(|header| header.member)
    }

    /// The revision of the last change that it has applied.
    pub fn revision(&self) -> u64 {
        self.header.as_ref().map_or(0, |header| header.revision)
    }

    /// Whether the member that answered is itself the leader.
    pub fn is_leader(&self) -> bool {
        self.member() == Some(self.leader)
    }
}

#[derive(Clone, PartialEq, Message)]
struct ReplyHeader {
    #[prost(uint64, tag = "2")]
    member: u64,
    #[prost(uint64, tag = "3")]
    revision: u64,
}

impl Method for AskStatus {
    const PATH: &str = "/etcdserverpb.Maintenance/Status";
    type Reply = EtcdStatus;
}

/// Asks the leader to hand over. Any other member refuses.
#[derive(Clone, PartialEq, Message)]
pub struct MoveLeader {
    #[prost(uint64, tag = "1")]
    pub successor: u64,
}

impl Method for MoveLeader {
    const PATH: &str = "/etcdserverpb.Maintenance/MoveLeader";
    type Reply = ();
}

/// Has all members drop the values that were replaced before a revision.
#[derive(Clone, PartialEq, Message)]
pub struct Compact {
    #[prost(uint64, tag = "1")]
    pub revision: u64,
    /// Whether the reply waits until the member has done so.
    #[prost(bool, tag = "2")]
    pub waits: bool,
}

impl Method for Compact {
    const PATH: &str = "/etcdserverpb.KV/Compact";
    type Reply = ();
}

/// Has one member shrink its database to what is in use. It serves nothing meanwhile.
#[derive(Clone, PartialEq, Message)]
pub struct Defragment {}

impl Method for Defragment {
    const PATH: &str = "/etcdserverpb.Maintenance/Defragment";
    type Reply = ();
}

/// The alarm that a member has reached its quota. While any member has it, all refuse every write.
const NO_SPACE: i32 = 1;

#[derive(Clone, PartialEq, Message)]
pub struct AlarmRequest {
    #[prost(int32, tag = "1")]
    action: i32,
    #[prost(uint64, tag = "2")]
    member: u64,
    #[prost(int32, tag = "3")]
    alarm: i32,
}

impl AlarmRequest {
    /// Asks which members have reached their quota, former ones too.
    pub fn who_is_full() -> Self {
        const GET: i32 = 0;
        Self { action: GET, member: 0, alarm: NO_SPACE }
    }

    /// Takes back the alarm that `member` has reached its quota.
    pub fn has_room(member: u64) -> Self {
        const DEACTIVATE: i32 = 2;
        Self { action: DEACTIVATE, member, alarm: NO_SPACE }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Alarms {
    #[prost(message, repeated, tag = "2")]
    pub raised: Vec<Alarm>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Alarm {
    #[prost(uint64, tag = "1")]
    pub member: u64,
}

impl Method for AlarmRequest {
    const PATH: &str = "/etcdserverpb.Maintenance/Alarm";
    type Reply = Alarms;
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The result of one operation, that found `count` empty entries.
    fn result(count: usize) -> Vec<u8> {
        let reads = Some(Reads { entries: vec![(); count] });
        TransactionReply { header: None, conditions_held: true, results: Some(Results { reads }) }
            .encode_to_vec()
    }

    #[test]
    fn too_many_entries_are_refused_however_they_are_divided() {
        let count = |bytes: Vec<u8>| Transaction::reply(&bytes).map(|all| all.into_entries().len());
        assert_eq!(count(result(MAX_ITEMS / 4).repeat(4)), Ok(MAX_ITEMS));
        assert!(count(result(MAX_ITEMS + 1)).is_err());
        assert!(count(result(1).repeat(MAX_ITEMS + 1)).is_err());
    }
}
