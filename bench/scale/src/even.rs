//! A save and a restart on another grid, if every node has pieces of one size everywhere in the file.
//!
//! That is the worst interleaving, and it needs no piece to be made. The cells, the gathering and the plan of
//! the restart come from the code that ships. Time is that of the scarcest resource, with none left idle.

use std::sync::Arc;

use sheaf_core::band::{Band, Member, layer_of};
use sheaf_core::fingerprint::FingerprintKey;
use sheaf_core::image::Manifest;
use sheaf_core::plan::gather::{Holdings, NodeCell, gather};
use sheaf_core::plan::{self, CellStats, Holding, NodeSet, Sketch};
use sheaf_core::scatter::{self, Groups, PIECE_BYTES, ScatterPlan};
use sheaf_core::{ByteRange, Cluster, NodeId};

use crate::flow::Speeds;
use crate::job::Job;
use crate::root::segments;

/// So many stretches of the file are sketched.
const SKETCHED: u64 = 1 << 16;

/// A job whose pieces all have `piece` bytes.
pub struct Even<'a> {
    pub job: &'a Job,
    pub speeds: Speeds,
    pub piece: u64,
}

/// What a scattered restart asks for.
pub struct Scattered {
    pub rounds: usize,
    pub pages: usize,
    /// In bytes.
    pub largest_page: usize,
    pub tasks: usize,
    /// How often a segment's index is read, on average.
    pub opens: f64,
    /// The most nodes that one node sends to, through relays.
    pub peers: usize,
}

/// What [`Even`] finds.
pub struct Projection {
    pub is_gathered: bool,
    pub save_seconds: f64,
    /// There is none if the restart goes by ranges.
    pub scattered: Option<Scattered>,
    pub restart_seconds: f64,
}

impl Even<'_> {
    pub fn project(&self) -> Projection {
        let cluster = self.job.cluster();
        let cells = self.cells(&cluster);
        let gathered = gather(&cluster, self.job.domains, &cells, &self.holdings());
        let is_gathered = gathered.is_some();
        let scattered = gathered.and_then(|saved| self.scatter(&cluster, &saved, cells));
        let is_relayed = scattered.is_some() && cluster.aggregators_in_job;
        let save_hops = u32::from(!(is_gathered && cluster.aggregators_in_job));
        let redundancy = 1.0 + f64::from(cluster.parity) / cluster.width() as f64;
        Projection {
            is_gathered,
            save_seconds: self.seconds(save_hops, redundancy),
            scattered,
            restart_seconds: self.seconds(if is_relayed { 2 } else { 1 }, 1.0),
        }
    }

    /// The time if each byte crosses between nodes in so many `hops`, and takes `stored` bytes on servers.
    fn seconds(&self, hops: u32, stored: f64) -> f64 {
        let Speeds { serve, aggregate, own, relay, server } = self.speeds;
        let megabytes = self.job.size() as f64 / 1e6;
        let of_node = megabytes / f64::from(self.job.nodes);
        let of_aggregator = megabytes / f64::from(self.job.aggregators);
        let busiest_node = match hops {
            0 => of_node / own,
            _ => {
                of_node / serve + of_aggregator / aggregate + of_node * f64::from(hops - 1) / relay
            }
        };
        busiest_node.max(megabytes * stored / f64::from(self.job.servers) / server)
    }

    fn count(&self, range: ByteRange, nodes: &NodeSet) -> (ByteRange, CellStats) {
        let bytes = range.len();
        let pieces = bytes.div_ceil(self.piece);
        (range, CellStats { bytes, pieces, nodes: nodes.clone(), top: Vec::new() })
    }

    fn cells(&self, cluster: &Cluster) -> Vec<(ByteRange, CellStats)> {
        let size = self.job.size();
        let step = size.div_ceil(SKETCHED);
        let starts = (0..size).step_by(step as usize);
        let stretches = starts.map(|start| ByteRange::new(start, size.min(start + step)));
        let mut sketch = Sketch::default();
        for (seed, stretch) in (0..).zip(stretches) {
            sketch.merge(Sketch::of([stretch].into_iter(), stretch.len(), step, seed));
        }
        let mut all = NodeSet::default();
        (0..self.job.nodes).for_each(|node| all.merge(&NodeSet::of(NodeId(node))));
        let cells = plan::cut(cluster, sketch, &Manifest::default(), size);
        cells.into_iter().map(|cell| self.count(cell, &all)).collect()
    }

    fn holdings(&self) -> Holdings {
        let holding = |node: u32| Holding {
            bytes: self.job.size() / u64::from(self.job.nodes),
            fingerprint: Some(FingerprintKey([1; 16]).fingerprint([ByteRange::at(node.into(), 1)])),
            strands: Default::default(),
        };
        (0..self.job.nodes).map(|node| (NodeId(node), holding(node))).collect()
    }

    fn scatter(
        &self,
        cluster: &Cluster,
        saved: &[NodeCell],
        mut cells: Vec<(ByteRange, CellStats)>,
    ) -> Option<Scattered> {
        let image = image_of(cluster, saved);
        if !scatter::suits(cluster, &image, &cells) {
            return None;
        }
        let parts = scatter::parts_of_crowded(cluster, &mut cells);
        cells.extend(parts.into_iter().map(|part| self.count(part, &NodeSet::default())));
        cells.sort_by_key(|(range, _)| *range);
        let nodes = self.job.nodes as usize;
        let ScatterPlan { paintings, .. } = scatter::plan(cluster, nodes, &image, &cells)?;
        let pages: Vec<_> = paintings.iter().flat_map(|it| it.pages.iter()).collect();
        let homes = vec![None; cluster.aggregators.len()];
        let tasks: Vec<_> = paintings.iter().flat_map(|it| it.place([].iter(), &homes)).collect();
        let surveys = paintings.iter().flat_map(|it| it.surveys([].iter()));
        let surveyed: usize = surveys.map(|band| band.members().count()).sum();
        let opens = surveyed + tasks.iter().map(|task| task.image.layers.len()).sum::<usize>();
        let groups = Groups::of(nodes);
        let is_peer = |to: &NodeId| [NodeId(0), *to].contains(&groups.relay(NodeId(0), *to));
        Some(Scattered {
            rounds: paintings.len(),
            pages: pages.len(),
            largest_page: pages.iter().map(|(_, page)| page.pieces as usize * PIECE_BYTES).max()?,
            tasks: tasks.len(),
            opens: opens as f64 / image.segments().len() as f64,
            peers: (1..self.job.nodes).map(NodeId).filter(is_peer).count(),
        })
    }
}

/// What the `saved` cells leave. A cell's segments follow each other through its band.
fn image_of(cluster: &Cluster, saved: &[NodeCell]) -> Manifest {
    let mut bands = Vec::new();
    for (number, NodeCell { range, owner, stats }) in saved.iter().enumerate() {
        let in_band = |at: u64| {
            let offset = u128::from(at) * u128::from(range.len()) / u128::from(stats.bytes);
            range.start + offset as u64
        };
        for mut segment in segments(cluster, number, ByteRange::at(0, stats.bytes), &Vec::new()) {
            let hull = &mut Arc::make_mut(&mut segment).hull;
            *hull = ByteRange::new(in_band(hull.start), in_band(hull.end));
            bands.push(Band::new(vec![*range], vec![Member { segment, owner: Some(*owner) }]));
        }
    }
    Manifest::unfilled(vec![layer_of(bands.into_iter())])
}
