//! The catalog's log of changes, and the servers' copies of the catalog.

use std::collections::BTreeMap;

use prost::Message;
use prost::bytes::Bytes;
use prost::encoding::{WireType, encode_key, encode_varint};
use sheaf_core::ancestry::{Ancestry, KEPT_GENERATIONS};
use sheaf_core::aside_mark::AsideMark;
use sheaf_core::catalog_log::{
    Changes, Head, History, KEPT_CHANGES, LogEntry, LogPosition, Policy,
};
use sheaf_core::codec::Malformed;
use sheaf_core::roster::Roster;
use sheaf_core::tally::Tally;
use sheaf_core::{Boot, ServerId};

use crate::fields::{UNLIMITED, checked, decode_list, encode_list, optional};
use crate::ids::AttemptSchema;
use crate::server::CopyRecord;
use crate::{Stored, with_header};

#[derive(Clone, Copy, Message)]
pub struct PositionSchema {
    #[prost(uint64, tag = 1)]
    generation: u64,
    #[prost(uint64, tag = 2)]
    index: u64,
    #[prost(fixed64, tag = 3)]
    nonce: u64,
}

impl From<LogPosition> for PositionSchema {
    fn from(LogPosition { generation, index, nonce }: LogPosition) -> Self {
        Self { generation, index, nonce }
    }
}

impl TryFrom<PositionSchema> for LogPosition {
    type Error = Malformed;

    fn try_from(position: PositionSchema) -> Result<Self, Malformed> {
        let PositionSchema { generation, index, nonce } = position;
        checked(History { generation, index, ..History::default() })?;
        Ok(Self { generation, index, nonce })
    }
}

#[derive(Message)]
pub struct PolicySchema {
    #[prost(string, tag = 1)]
    cluster: String,
    #[prost(uint32, tag = 2)]
    keep: u32,
    #[prost(uint32, tag = 3)]
    parity: u32,
    #[prost(message, optional, tag = 4)]
    roster: Option<RosterSchema>,
    #[prost(message, optional, tag = 5)]
    former_roster: Option<RosterSchema>,
    /// A list of [`AddressSchema`].
    #[prost(bytes, tag = 6)]
    addresses: Vec<u8>,
    #[prost(fixed64, repeated, tag = 7)]
    abandoned: Vec<u64>,
    #[prost(uint64, tag = 8)]
    losses: u64,
}

#[derive(Message)]
struct AddressSchema {
    #[prost(uint32, tag = 1)]
    server: u32,
    #[prost(string, tag = 2)]
    address: String,
    #[prost(fixed64, optional, tag = 3)]
    boot: Option<u64>,
    #[prost(fixed64, optional, tag = 4)]
    tenure: Option<u64>,
}

impl From<&Policy> for PolicySchema {
    fn from(policy: &Policy) -> Self {
        let addresses = policy.addresses.iter().map(|(server, address)| AddressSchema {
            server: server.0.into(),
            address: address.clone(),
            boot: policy.boots.get(server).map(|boot| boot.0),
            tenure: policy.tenures.get(server).map(|first| first.0),
        });
        Self {
            cluster: policy.cluster.clone(),
            keep: policy.keep,
            parity: policy.parity.into(),
            roster: Some((&policy.roster).into()),
            former_roster: policy.former_roster.as_ref().map(Into::into),
            addresses: encode_list(addresses),
            abandoned: policy.abandoned.iter().map(|first| first.0).collect(),
            losses: policy.losses,
        }
    }
}

impl TryFrom<PolicySchema> for Policy {
    type Error = Malformed;

    fn try_from(policy: PolicySchema) -> Result<Self, Malformed> {
        let holder = |AddressSchema { server, address, boot, tenure }| {
            let server = u16::try_from(server).map_err(|_| Malformed("server's number"))?;
            Ok((ServerId(server), address, boot, tenure))
        };
        let (mut addresses, mut boots, mut tenures) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (server, address, boot, tenure) in decode_list(&policy.addresses, UNLIMITED, holder)? {
            addresses.insert(server, address);
            boots.extend(boot.map(|boot| (server, Boot(boot))));
            tenures.extend(tenure.map(|first| (server, Boot(first))));
        }
        checked(Self {
            cluster: policy.cluster,
            keep: policy.keep,
            parity: policy.parity.try_into().map_err(|_| Malformed("parity"))?,
            roster: crate::fields::required(policy.roster, "list of servers")?,
            former_roster: optional(policy.former_roster, "former list of servers")?,
            addresses,
            boots,
            tenures,
            abandoned: policy.abandoned.into_iter().map(Boot).collect(),
            losses: policy.losses,
        })
    }
}

#[derive(Message)]
pub struct RosterSchema {
    /// The servers, one failure domain after another.
    #[prost(uint32, repeated, tag = 1)]
    servers: Vec<u32>,
    /// How many servers each failure domain has.
    #[prost(uint32, repeated, tag = 2)]
    domain_sizes: Vec<u32>,
}

impl From<&Roster> for RosterSchema {
    fn from(roster: &Roster) -> Self {
        Self {
            servers: roster.servers().map(|id| id.0.into()).collect(),
            domain_sizes: roster.0.iter().map(|domain| domain.len() as u32).collect(),
        }
    }
}

impl TryFrom<RosterSchema> for Roster {
    type Error = Malformed;

    fn try_from(schema: RosterSchema) -> Result<Self, Malformed> {
        let malformed = || Malformed("list of servers");
        let id = |number: &u32| u16::try_from(*number).map(ServerId).map_err(|_| malformed());
        let mut roster = Self::default();
        let mut rest = &schema.servers[..];
        for size in schema.domain_sizes {
            let domain = rest.split_off(..size as usize).filter(|domain| !domain.is_empty());
            roster
                .0
                .insert(domain.ok_or_else(malformed)?.iter().map(id).collect::<Result<_, _>>()?);
        }
        rest.is_empty().then_some(roster).ok_or_else(malformed)
    }
}

/// Two numbers for each generation: its own, and the index of its last change.
fn flatten(ancestry: &Ancestry) -> Vec<u64> {
    ancestry.0.iter().flat_map(|(generation, end)| [*generation, *end]).collect()
}

fn ancestry_of(numbers: &[u64]) -> Result<Ancestry, Malformed> {
    let (pairs, []) = numbers.as_chunks() else { return Err(Malformed("list of generations")) };
    let latest = &pairs[pairs.len().saturating_sub(KEPT_GENERATIONS)..];
    Ok(Ancestry(latest.iter().map(|&[generation, end]| (generation, end)).collect()))
}

#[derive(Message)]
pub struct HeadSchema {
    #[prost(message, optional, tag = 1)]
    position: Option<PositionSchema>,
    #[prost(uint64, tag = 2)]
    trimmed: u64,
    #[prost(message, optional, tag = 3)]
    policy: Option<PolicySchema>,
    #[prost(string, optional, tag = 4)]
    outdated_because: Option<String>,
    #[prost(uint64, tag = 5)]
    copied: u64,
    #[prost(fixed64, optional, tag = 6)]
    verified: Option<u64>,
    #[prost(fixed64, tag = 7)]
    recovery: u64,
    #[prost(message, optional, tag = 8)]
    tally: Option<TallySchema>,
    #[prost(uint64, optional, tag = 9)]
    run_bytes: Option<u64>,
    #[prost(fixed64, tag = 10)]
    aside_mark: u64,
    /// See [`flatten`].
    #[prost(uint64, repeated, tag = 11)]
    ancestry: Vec<u64>,
    /// See [`AsideMark::from_stored`].
    #[prost(uint64, tag = 12)]
    aside_order: u64,
}

#[derive(Clone, Copy, Message)]
struct TallySchema {
    #[prost(uint64, tag = 1)]
    bytes: u64,
    #[prost(fixed64, tag = 2)]
    digest: u64,
}

impl Stored for Head {
    const NAME: &str = "catalog's head record";
    const KIND: u8 = b'H';
    const VERSION: u8 = 2;
    type Schema = HeadSchema;

    /// Every use of the catalog reads the head. So this keeps earlier builds from all of it, which no
    /// protocol does where clients talk to etcd.
    fn least_version(&self) -> u8 {
        2
    }

    fn to_schema(&self) -> HeadSchema {
        HeadSchema {
            position: Some(self.position.into()),
            ancestry: flatten(&self.ancestry),
            trimmed: self.trimmed,
            copied: self.copied,
            verified: self.verified,
            recovery: self.recovery,
            aside_mark: self.aside_mark.nonce,
            aside_order: self.aside_mark.stored_order(),
            run_bytes: self.run_bytes,
            tally: self.tally.map(|Tally { bytes, digest }| TallySchema { bytes, digest }),
            policy: self.policy.as_ref().map(Into::into),
            outdated_because: self.outdated.clone(),
        }
    }

    fn from_schema(head: HeadSchema) -> Result<Self, Malformed> {
        let position: LogPosition = crate::fields::required(head.position, "position")?;
        if head.trimmed.max(head.copied) > position.index {
            return Err(Malformed("start of the log"));
        }
        let (policy, outdated) = (optional(head.policy, "policy")?, head.outdated_because);
        Ok(Self {
            position,
            ancestry: ancestry_of(&head.ancestry)?,
            trimmed: head.trimmed,
            copied: head.copied,
            verified: head.verified,
            recovery: head.recovery,
            aside_mark: AsideMark::from_stored(head.aside_mark, head.aside_order),
            run_bytes: head.run_bytes,
            tally: head.tally.map(|TallySchema { bytes, digest }| Tally { bytes, digest }),
            policy,
            outdated,
        })
    }
}

#[derive(Message)]
pub struct LogEntrySchema {
    #[prost(fixed64, tag = 1)]
    nonce: u64,
    #[prost(string, repeated, tag = 2)]
    keys: Vec<String>,
    #[prost(message, optional, tag = 3)]
    ended: Option<AttemptSchema>,
}

impl Stored for LogEntry {
    const NAME: &str = "log entry";
    const KIND: u8 = b'L';
    type Schema = LogEntrySchema;

    fn to_schema(&self) -> LogEntrySchema {
        let (nonce, keys, ended) = (self.nonce, self.keys.clone(), self.ended.map(Into::into));
        LogEntrySchema { nonce, keys, ended }
    }

    fn from_schema(entry: LogEntrySchema) -> Result<Self, Malformed> {
        Ok(Self { nonce: entry.nonce, keys: entry.keys, ended: optional(entry.ended, "attempt")? })
    }
}

#[derive(Message)]
struct KeyValueSchema {
    #[prost(string, tag = 1)]
    key: String,
    /// Absent if the record was removed.
    #[prost(bytes, optional, tag = 2)]
    value: Option<Vec<u8>>,
}

#[derive(Message)]
pub struct CopyRecordSchema {
    #[prost(uint64, tag = 1)]
    serial: u64,
    #[prost(message, optional, tag = 2)]
    since: Option<PositionSchema>,
    #[prost(uint64, tag = 3)]
    generation: u64,
    #[prost(uint64, tag = 4)]
    index: u64,
    #[prost(fixed64, repeated, tag = 5)]
    nonces: Vec<u64>,
    #[prost(message, optional, tag = 6)]
    policy: Option<PolicySchema>,
    /// A list of [`KeyValueSchema`].
    #[prost(bytes = "bytes", tag = 7)]
    records: Bytes,
    #[prost(fixed64, tag = 8)]
    aside_mark: u64,
    /// See [`flatten`].
    #[prost(uint64, repeated, tag = 9)]
    ancestry: Vec<u64>,
    #[prost(uint64, tag = 10)]
    copied: u64,
    /// See [`AsideMark::from_stored`].
    #[prost(uint64, tag = 11)]
    aside_order: u64,
}

impl CopyRecord {
    /// `prefix`, and then what [`Stored::encode`] gives. That makes two copies of the records, which
    /// may take tens of megabytes, and this makes one.
    pub(crate) fn encode_after(&self, prefix: &[u8]) -> Vec<u8> {
        let mut schema = self.to_schema();
        let mut encoded = Vec::from(std::mem::take(&mut schema.records));
        let aside_mark = std::mem::take(&mut schema.aside_mark);
        let ancestry = std::mem::take(&mut schema.ancestry);
        let copied = std::mem::take(&mut schema.copied);
        let aside_order = std::mem::take(&mut schema.aside_order);
        let mut front = [prefix, &with_header::<Self>(self.least_version(), &schema)].concat();
        // A field is left out if it is empty.
        if !encoded.is_empty() {
            encode_key(7, WireType::LengthDelimited, &mut front);
            encode_varint(encoded.len() as u64, &mut front);
        }
        encoded.splice(..0, front);
        let back =
            CopyRecordSchema { aside_mark, ancestry, copied, aside_order, ..Default::default() };
        encoded.extend(back.encode_to_vec());
        encoded
    }
}

impl Stored for CopyRecord {
    const NAME: &str = "copy of the catalog";
    const KIND: u8 = b'C';
    const VERSION: u8 = 2;
    type Schema = CopyRecordSchema;

    /// An earlier build would forget whose folder this is, and could recover a catalog of its own from it.
    fn least_version(&self) -> u8 {
        let names_boots = self.changes.policy.as_ref().is_some_and(|it| !it.boots.is_empty());
        if names_boots { 2 } else { 1 }
    }

    fn to_schema(&self) -> CopyRecordSchema {
        let Changes { since, history, policy, aside_mark, copied, records } = &self.changes;
        // One at a time, since the whole catalog takes tens of megabytes.
        let records = records
            .iter()
            .map(|(key, value)| KeyValueSchema { key: key.clone(), value: value.clone() });
        CopyRecordSchema {
            serial: self.serial,
            since: since.map(Into::into),
            generation: history.generation,
            index: history.index,
            nonces: history.nonces.iter().copied().collect(),
            policy: policy.as_ref().map(Into::into),
            records: encode_list(records).into(),
            aside_mark: aside_mark.nonce,
            aside_order: aside_mark.stored_order(),
            copied: *copied,
            ancestry: flatten(&history.ancestry),
        }
    }

    fn from_schema(copy: CopyRecordSchema) -> Result<Self, Malformed> {
        let CopyRecordSchema {
            serial,
            since,
            generation,
            index,
            nonces,
            policy,
            records,
            aside_mark,
            ancestry,
            copied,
            aside_order,
        } = copy;
        let nonces = nonces[nonces.len().saturating_sub(KEPT_CHANGES)..].iter().copied().collect();
        let pair = |KeyValueSchema { key, value }| Ok((key, value));
        let changes = Changes {
            since: optional(since, "position")?,
            history: checked(History {
                generation,
                index,
                nonces,
                ancestry: ancestry_of(&ancestry)?,
            })?,
            policy: optional(policy, "policy")?,
            aside_mark: AsideMark::from_stored(aside_mark, aside_order),
            copied,
            records: decode_list(&records, UNLIMITED, pair)?.into_iter().collect(),
        };
        (serial < u64::MAX / 2).then_some(Self { serial, changes }).ok_or(Malformed("serial"))
    }
}
