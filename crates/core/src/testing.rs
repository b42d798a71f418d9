//! Fixtures for unit tests.

use std::sync::Arc;
use std::time::Duration;

use crate::cluster::{AggregatorConfig, ServerConfig};
use crate::fingerprint::FingerprintKey;
use crate::image::{Index, Part, Root, Segment};
use crate::records::{File, KeptCheckpoint, OpenAttempt, Purpose};
use crate::snapshot::Snapshot;
use crate::{
    AggregatorId, AttemptId, ByteRange, Call, Checkpoint, Cluster, Epoch, FileName, ObjectId,
    RunId, ServerId,
};

/// A key for fingerprints.
pub const KEY: FingerprintKey = FingerprintKey([0x5a; 16]);

/// A cluster with default settings, whose aggregator `i` is on node `n<i>`.
pub fn cluster(servers: u16, aggregators: u16) -> Cluster {
    let server = |id| ServerConfig {
        id: ServerId(id),
        address: format!("s{id}:1"),
        dir: "data".into(),
        failure_domain: None,
        retired: false,
    };
    let aggregator = |id| AggregatorConfig {
        id: AggregatorId(id),
        address: format!("n{id}:1"),
        node: format!("n{id}"),
        memory_mb: 256,
    };
    Cluster {
        servers: (0..servers).map(server).collect(),
        aggregators: (0..aggregators).map(aggregator).collect(),
        ..Cluster::default()
    }
}

/// A segment with no parts and an empty index.
pub fn segment(serial: u32, hull: ByteRange, bytes: u64) -> Arc<Segment> {
    let attempt = AttemptId { run: RunId(1), call: Call(1) };
    let id = ObjectId { attempt, epoch: Epoch(1), serial };
    Arc::new(Segment {
        id,
        hull,
        bytes,
        shrinkage: 0,
        has_directory: false,
        index: Index::Inline(Default::default()),
        parts: Vec::new(),
    })
}

/// The first call of run `run`.
pub fn attempt(run: u64) -> AttemptId {
    AttemptId { run: RunId(run), call: Call(1) }
}

/// An object that the first call of run `run` wrote under `epoch`.
pub fn object(run: u64, epoch: u32) -> ObjectId {
    ObjectId { attempt: attempt(run), epoch: Epoch(epoch), serial: 0 }
}

/// The name of the tests' one file.
pub fn file_name() -> FileName {
    FileName::new("f").expect("it is a valid name")
}

/// A checkpoint that run `number` saved. Its manifest is that run's object of epoch 1.
pub fn checkpoint(number: u64, data: &[ObjectId]) -> KeptCheckpoint {
    let attempts = data.iter().map(|object| object.attempt).chain([attempt(number)]).collect();
    let root =
        Root { parts: vec![Part::in_folder(object(number, 1), 1)], attempts, ..Root::default() };
    let (size, declared, time, report, arrays) = Default::default();
    let (attempt, number) = (attempt(number), Checkpoint(number));
    KeptCheckpoint {
        number,
        attempt,
        size,
        declared,
        time,
        report,
        root,
        arrays,
        replaces: 0,
        lineage: None,
        save: None,
        mark: None,
        pin: None,
        descent: None,
    }
}

/// An attempt on [`file_name`], with a lease of 30 s.
pub fn open_attempt(run: u64, purpose: Purpose, holds: &[KeptCheckpoint]) -> OpenAttempt {
    OpenAttempt {
        id: attempt(run),
        purpose,
        file: file_name(),
        holds: holds.to_vec(),
        fenced: Default::default(),
        lease: Duration::from_secs(30),
        renewals: 0,
        renewed_in: 0,
        losses_before: 0,
    }
}

/// A catalog in which [`file_name`] has these `checkpoints`, or does not exist if there are none.
pub fn snapshot(checkpoints: &[KeptCheckpoint], open: &[OpenAttempt]) -> Snapshot {
    let file = File { checkpoints: checkpoints.to_vec(), ..File::default() };
    let files = (!checkpoints.is_empty()).then(|| (file_name(), file)).into_iter().collect();
    Snapshot { files, open: open.to_vec(), ..Snapshot::default() }
}
