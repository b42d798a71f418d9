//! Fixtures for this crate's tests.

use std::sync::Arc;

use crate::cluster::{AggregatorConfig, ServerConfig};
use crate::image::{Index, Segment};
use crate::{AggregatorId, AttemptId, ByteRange, Call, Cluster, Epoch, ObjectId, RunId, ServerId};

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

pub fn segment(serial: u32, hull: ByteRange, bytes: u64) -> Arc<Segment> {
    let attempt = AttemptId { run: RunId(1), call: Call(1) };
    let id = ObjectId { attempt, epoch: Epoch(1), serial };
    Arc::new(Segment {
        id,
        hull,
        bytes,
        index: Index::Inline(Default::default()),
        parts: Vec::new(),
    })
}
