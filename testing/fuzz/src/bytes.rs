//! Decoders, on bytes that nothing has looked at.

use std::collections::VecDeque;
use std::io::{self, Read as _};

use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sheaf_catalog::embedded::Items;
use sheaf_catalog::{Selector, Swap};
use sheaf_core::codec::{checksum, decode, encode};
use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, Manifest};
use sheaf_core::message::{
    Identify, Renew, Request, aggregator, job, post, rank, server, share, watch,
};
use sheaf_core::placement::Placement;
use sheaf_core::{Cluster, catalog_log, records, timeouts};
use sheaf_format::Stored;
use sheaf_net::os::{BulkCipher, BulkKey, Decrypt, FrameReader, Protection, UnsentBulk};
use sheaf_net::{MAX_BULK, MAX_HEAD, Receiver};
use sheaf_server::format::{Kind, Receipt, Stamp, Trailer};

use crate::choices::Choices;
use crate::machine::small_cluster;

/// TLS without the cipher.
#[derive(Default)]
struct Plain(VecDeque<u8>);

impl Decrypt for Plain {
    fn open(&mut self, record: &[u8]) -> io::Result<()> {
        self.0.extend(&record[5..]);
        Ok(())
    }

    fn opener(&self) -> BulkCipher {
        BulkCipher::new(|_| Ok(BulkKey::default()))
    }

    fn take(&mut self, into: &mut [u8]) -> usize {
        self.0.make_contiguous();
        self.0.read(into).unwrap_or(0)
    }
}

/// A connection's bytes: a few frames as a writer might cut them into records, and then anything.
pub fn frames(choices: &mut Choices) {
    let protection =
        [Protection::Bare, Protection::Checksummed, Protection::Encrypted][choices.below(3)];
    let (mut wire, mut sealer) = (Vec::new(), Plain::default().opener());
    for _ in 0..choices.below(4) {
        let (head, bulk) = (vec![1; choices.below(20_000)], vec![2; choices.below(3000)]);
        let words = [head.len() as u32, bulk.len() as u32, checksum(&bulk)];
        let words =
            words.map(|word| if choices.below(16) == 1 { choices.edge() as u32 } else { word });
        let text = [words.map(u32::to_le_bytes).as_flattened(), &head].concat();
        for record in text.chunks(1 + choices.below(17_000)) {
            wire.extend(
                [23, 3, 3].iter().chain(&(record.len() as u16).to_be_bytes()).chain(record),
            );
        }
        wire.extend((!bulk.is_empty()).then_some(0));
        if protection == Protection::Encrypted {
            let (mut bulk, mut sealed) = (UnsentBulk::new(vec![bulk.into()], None), Vec::new());
            while !bulk.is_done() {
                bulk.seal_next(&mut sealer, &mut sealed).expect("the key is sound");
            }
            wire.extend(sealed.concat());
        } else {
            wire.extend(bulk);
        }
    }
    wire.extend(choices.take(usize::MAX));
    let mut reader = FrameReader::new(&wire[..], Plain::default(), protection);
    let read_all = async {
        while let Ok((head, length)) = reader.head().await {
            assert!(head.len() <= MAX_HEAD && length <= MAX_BULK);
            if reader.bulk(&mut vec![0; length]).await.is_err() {
                break;
            }
        }
    };
    read_all.now_or_never().expect("a slice never waits");
}

/// What decodes must encode to something that decodes to the same.
fn round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(once) = decode::<T>(bytes).map(|value| encode(&value)) {
        assert!(decode::<T>(&once).is_ok_and(|value| encode(&value) == once));
    }
}

macro_rules! decoders {
    (requests: $($request:ty),*; values: $($value:ty),*) => {
        &[$(round_trip::<$request>, round_trip::<<$request as Request>::Reply>,)* $(round_trip::<$value>),*]
    };
}

const DECODERS: &[fn(&[u8])] = decoders! {
    requests: Identify, Renew, aggregator::Introduce, aggregator::RunTask,
        job::Greet, job::JoinTree, job::Attach, job::Arrive, job::Describe, job::Enter, job::CallStarted,
        job::TakeCensus, job::RunLost, job::Leave, job::List, share::Pull, share::BorrowSlot, share::ReturnSlot, share::Deliver, job::PingRanks,
        share::TakePacket, share::GivePacket, share::CopyShared, share::CopySheet, job::Reattach, job::PingLeader,
        job::RollCall, job::FetchPage, job::Vote, rank::OfferCores, rank::RunStrand, rank::StrandProgress, rank::TakeFingerprint, server::TimeWrites,
        server::MeasureRoom,
        aggregator::Appoint, aggregator::IntroduceMember, aggregator::PassOn, aggregator::CheckMembersGrant,
        aggregator::CheckGrant,
        post::HandOver, post::Relay, post::PaintRank, post::ClearRank,
        server::Write, server::Read, server::Seal, server::SealOwn, server::Confirm, server::Scrub, server::ReadBack, server::Fence,
        server::Replicate, server::ExpectServer, server::DescribeCopy, server::FetchCopy,
        server::LocateCopy, server::Inventory, server::Delete, server::Probe, Swap,
        server::ListAside, server::ReleaseAside, server::Testify, server::CastBallot,
        watch::ProbeAggregator, watch::ProbeCatalog;
    values: Extents, sheaf_core::extents::Packed, Manifest, Vec<Entry>, Items, Selector,
        records::Rendezvous, records::Run, records::OpenAttempt, records::MaintenanceOwner, records::File
};

/// As [`round_trip`], for a stored value whose header is right.
fn stored<T: Stored + PartialEq>(body: &[u8]) {
    if let Ok(value) = T::decode(&[&[b'S', T::KIND, T::VERSION], body].concat()) {
        assert!(T::decode(&value.encode()) == Ok(value));
    }
}

const STORED: &[fn(&[u8])] = &[
    stored::<sheaf_core::past_calls::PastCalls>,
    stored::<Manifest>,
    stored::<Vec<Entry>>,
    stored::<sheaf_core::arrays::Contents>,
    stored::<Stamp>,
    stored::<Trailer>,
    stored::<Receipt>,
    stored::<catalog_log::Head>,
    stored::<catalog_log::LogEntry>,
    stored::<sheaf_format::server::CopyRecord>,
    stored::<sheaf_core::folder::Description>,
    stored::<sheaf_core::provisional::Mark>,
    stored::<records::Rendezvous>,
    stored::<records::Run>,
    stored::<records::OpenAttempt>,
    stored::<records::MaintenanceOwner>,
    stored::<records::File>,
];

/// Every message, reply and record, and the names of a server's files.
pub fn messages(choices: &mut Choices) {
    let bytes = choices.take(usize::MAX);
    DECODERS.iter().chain(STORED).for_each(|decode| decode(&bytes));
    Stamp::from_file(&bytes).ok();
    let name = String::from_utf8_lossy(&bytes);
    assert!(Kind::parse(&name).is_none_or(|(object, kind)| kind.name(object) == name));
}

/// The longest head that there can be, filled with one list of the shortest items. These take more
/// room once they are decoded, and that must stay within bounds.
pub fn floods(choices: &mut Choices) {
    let decode = DECODERS[choices.below(DECODERS.len())];
    let mut bits = |longest| {
        let (length, bits) = (choices.below(longest), choices.byte() & choices.byte());
        (0..length).map(|at| bits >> (at % 8) & 1).collect::<Vec<_>>()
    };
    let (before, item) = (bits(10), [bits(4), vec![0]].concat());
    let count = (MAX_HEAD - 32) / item.len();
    decode(&[before, encode(&count), item.repeat(count)].concat());
}

/// etcd's replies, and its write-ahead log.
pub fn etcd(choices: &mut Choices) {
    let mut log = Vec::new();
    for _ in 0..choices.below(4) {
        let record = [8, choices.byte() % 8, 26, 4, 16, choices.byte(), 24, choices.byte()];
        let length = if choices.below(8) == 1 { choices.edge() } else { 8 };
        log.extend(length.to_le_bytes().into_iter().chain(choices.mangle(&record)));
    }
    log.extend(choices.take(usize::MAX));
    sheaf_catalog::decode_as_etcd(&log);
}

/// A cluster file, and what is worked out from one that is accepted.
pub fn cluster_file(choices: &mut Choices) {
    let honest = Cluster { node_ports: Some(1..=2), ..small_cluster(1) }.to_toml();
    let mut lines: Vec<_> = honest.lines().map(str::to_owned).collect();
    for _ in 0..choices.below(4) {
        let at = choices.below(lines.len());
        let key = lines[at].split('=').next().unwrap_or_default();
        lines[at] = match choices.below(4) {
            0 => String::new(),
            1 => format!("{key}= {}", choices.edge()),
            2 => format!(
                "{key}= {}",
                ["nan", "inf", "-1", "1e-9", "9e8", "\"\"", "[]"][choices.below(7)]
            ),
            _ => String::from_utf8_lossy(&choices.split(32).take(usize::MAX)).into(),
        };
    }
    let Ok(cluster) = Cluster::parse(&lines.join("\n")) else { return };
    assert_eq!(Cluster::parse(&cluster.to_toml()).as_ref(), Ok(&cluster));
    let placement = Placement::new(&cluster, 0, cluster.aggregators.len());
    placement.choose(cluster.width(), &[], |_| true, timeouts::fence_lease(&cluster));
}
