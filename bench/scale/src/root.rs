//! What the coordinator holds in a save, step for step as it does, with the allocator counting.
//!
//! The aggregators' answers are made up, with as many segments and parts as real ones have.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use sheaf_core::band::{Band, Member, layer_of};
use sheaf_core::codec::{decode, encode, scramble};
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::image::{Blob, Group, Index, Manifest, Part, Segment, Stripe, distinct_parts};
use sheaf_core::message::aggregator::{Cell, Introduce};
use sheaf_core::message::server::Confirm;
use sheaf_core::placement::Placement;
use sheaf_core::plan::gather::gather;
use sheaf_core::plan::{self, CellStats, Census, Domains};
use sheaf_core::summary::CallSummary;
use sheaf_core::{
    AttemptId, Boot, ByteRange, Call, Cluster, Epoch, NodeId, ObjectId, RunId, ServerId,
};
use sheaf_format::Stored as _;

use crate::job::Job;

/// The groups of a dense file that fill one segment's index.
const GROUPS_A_SEGMENT: u64 = 490;
/// After this many groups a writer has used its whole neighbourhood evenly.
const GROUPS_TO_SETTLE: usize = 32;

/// The servers that one aggregator writes to, and the fraction of its stripes that each takes.
pub type Neighbourhood = Vec<(ServerId, f64)>;

/// The cells, whose they are, and what it took to say so. Sizes are in bytes.
#[derive(Default)]
pub struct Plan {
    pub pieces: u64,
    pub cell_stats: Vec<CellStats>,
    pub domains: Vec<Vec<usize>>,
    pub introduction_size: usize,
    pub task_size: usize,
    pub manifest_size: usize,
    pub heap: usize,
}

pub fn neighbourhoods(cluster: &Cluster) -> Vec<Neighbourhood> {
    let (writers, group) =
        (cluster.aggregators.len(), cluster.width() + usize::from(cluster.parity));
    let of_writer = |writer| {
        let (mut placement, mut shares) =
            (Placement::new(cluster, writer, writers), BTreeMap::new());
        for _ in 0..GROUPS_TO_SETTLE {
            for server in placement.choose(group, &[], |_| true, Duration::ZERO) {
                placement.started(server, Duration::ZERO);
                *shares.entry(server).or_default() += 1.0 / (GROUPS_TO_SETTLE * group) as f64;
            }
        }
        shares.into_iter().collect()
    };
    (0..writers).map(of_writer).collect()
}

/// The worst case: all the messages have arrived before the first is decoded.
fn receive<T: DeserializeOwned>(messages: &[Vec<u8>]) -> impl Iterator<Item = T> {
    Vec::from(messages).into_iter().map(|message| decode(&message).expect("it was just encoded"))
}

pub fn merge(demands: &[Vec<u8>]) -> CallSummary {
    let merge = |a: CallSummary, b| a.merge(b).expect("the ranks agree");
    receive(demands).reduce(merge).expect("a job has a node")
}

impl Plan {
    pub fn make(
        job: &Job,
        cluster: &Cluster,
        demands: &[Vec<u8>],
        censuses: &[Vec<u8>],
        neighbourhoods: &[Neighbourhood],
    ) -> Self {
        let mut plan = Self::default();
        let counted = allocation_counter::measure(|| {
            let demand = merge(demands);
            plan.pieces = demand.pieces;
            let cells = plan::cut(cluster, demand.sketch, &Manifest::default(), job.size());
            let (stretches, mut census) = (job.stretches(cluster, &cells), Census::default());
            receive(censuses).for_each(|part| census.merge(part));
            let holdings = std::mem::take(&mut census.holdings);
            let cells = plan::merge_stretches(cluster, &cells, &stretches, census);
            let cells = match gather(cluster, job.domains, &cells, &holdings) {
                Some(cells) => {
                    cells.into_iter().map(|it| (it.range, it.stats, Some(it.owner))).collect()
                }
                None => cells.into_iter().map(|(range, stats)| (range, stats, None)).collect(),
            };
            let manifest = plan.transfer(job, cluster, cells, neighbourhoods);
            plan.make_durable(&manifest);
        });
        let nodes = (0..job.nodes).map(|node| job.node(NodeId(node))).collect();
        let introduction_size = encode(&Introduce(nodes)).len();
        Self { introduction_size, heap: counted.bytes_max as usize, ..plan }
    }

    fn transfer(
        &mut self,
        job: &Job,
        cluster: &Cluster,
        mut cells: Vec<(ByteRange, CellStats, Option<Fingerprint>)>,
        neighbourhoods: &[Neighbourhood],
    ) -> Manifest {
        cells.retain(|(_, stats, _)| stats.bytes > 0);
        self.cell_stats = cells.iter().map(|(_, stats, _)| stats.clone()).collect();
        let homes: Vec<_> = (0..neighbourhoods.len()).map(|one| Some(job.home(one))).collect();
        self.domains = plan::assign_domains(job.domains, &Vec::from_iter(&self.cell_stats), &homes);
        let mut written = BTreeMap::new();
        for (domain, neighbourhood) in self.domains.iter().zip(neighbourhoods) {
            for &number in domain {
                let (range, CellStats { bytes, ref nodes, .. }, owner) = cells[number];
                let task = encode(&Cell {
                    range,
                    nodes: nodes.clone(),
                    image: Manifest::default(),
                    in_strands: false,
                });
                self.task_size = self.task_size.max(task.len());
                let stored = ByteRange::at(range.start, bytes);
                let segments = segments(cluster, number, stored, neighbourhood);
                let band = move |segment| Band::new(vec![range], vec![Member { segment, owner }]);
                written.insert(number, segments.into_iter().map(band));
            }
        }
        Manifest::unfilled(vec![layer_of(written.into_values().flatten())])
    }

    fn make_durable(&mut self, manifest: &Manifest) {
        self.manifest_size = manifest.stored_size();
        let parts = distinct_parts(std::slice::from_ref(manifest), &[]);
        let new = parts.clone();
        let of_servers = new.chunk_by(|a, b| a.server == b.server);
        let copy = |parts: &[&Part]| parts.iter().copied().copied().collect::<Vec<_>>();
        let held: Vec<_> = of_servers.map(|parts| (copy(parts), Confirm(copy(parts)))).collect();
        drop(Vec::from_iter(held.iter().map(|(_, request)| encode(request))));
    }
}

impl Job {
    pub fn stretches(&self, cluster: &Cluster, cells: &[ByteRange]) -> Vec<ByteRange> {
        match self.domains {
            Domains::Contiguous => cells.to_vec(),
            _ => plan::stretches(cluster, cells),
        }
    }
}

/// What the aggregator with this `neighbourhood` makes of cell `number`.
pub fn segments(
    cluster: &Cluster,
    number: usize,
    cell: ByteRange,
    neighbourhood: &Neighbourhood,
) -> Vec<Arc<Segment>> {
    let attempt = AttemptId { run: RunId(scramble(0)), call: Call(1) };
    let step = GROUPS_A_SEGMENT * cluster.group_bytes();
    let segment = |(serial, start): (u32, u64)| {
        let object = ObjectId { attempt, epoch: Epoch(number as u32), serial };
        let hull = ByteRange::new(start, cell.end.min(start + step));
        let part = |&(server, share): &(ServerId, f64)| {
            let (boot, bytes) = (Boot(scramble(server.0.into())), hull.len() as f64 * share);
            Part { server, object, boot, bytes: bytes as u64 }
        };
        let parts: Vec<_> = neighbourhood.iter().map(part).collect();
        let stripe = |part: &Part| Stripe { server: part.server, object, slot: 1, checksum: !0 };
        let stripes = parts.iter().take(3).map(stripe).collect();
        let groups = vec![Group { length: 1 << 17, stripe_length: 1 << 16, stripes }];
        let index = Index::Stored(Blob::Groups(groups));
        Arc::new(Segment {
            id: object,
            hull,
            bytes: hull.len(),
            shrinkage: 0,
            has_directory: false,
            index,
            parts,
        })
    };
    (0..).zip((cell.start..cell.end).step_by(step as usize)).map(segment).collect()
}
