//! The ranks and their leaders. A rank's pieces are made whenever they are needed, and not kept.

use std::ops::Range;
use std::sync::Mutex;
use std::thread;

use bytesize::ByteSize;
use sheaf_bench::{Pattern, Placement, Tile, shuffle};
use sheaf_core::cluster::{AggregatorConfig, ServerConfig};
use sheaf_core::codec::encode;
use sheaf_core::extents::Extents;
use sheaf_core::fingerprint::FingerprintKey;
use sheaf_core::listing::NodeLists;
use sheaf_core::message::job::{FAN_IN, Node};
use sheaf_core::plan::{Census, Domains};
use sheaf_core::summary::{CallSummary, Intent};
use sheaf_core::table::{Overlaps, Table};
use sheaf_core::{
    AggregatorId, ByteRange, Checkpoint, Cluster, FileName, NodeId, Piece, Rank, ServerId,
};

/// A job and its cluster.
#[derive(clap::Args)]
pub struct Job {
    /// Ranks, which are spread evenly over the nodes
    #[arg(long, default_value_t = 8192)]
    ranks: u32,
    /// Compute nodes
    #[arg(long, default_value_t = 512)]
    pub nodes: u32,
    /// Aggregators, which are spread evenly over the nodes. One for each node is in the job
    #[arg(long, default_value_t = 256)]
    pub aggregators: u16,
    /// Storage servers, each on a machine of its own
    #[arg(long, default_value_t = 256)]
    pub servers: u16,
    /// The size of the file, all of which is saved
    #[arg(long, default_value = "4TB")]
    bytes: ByteSize,
    /// As for `sheaf bench`, but without holes
    #[arg(long, default_value = "cirrus")]
    pattern: Pattern,
    /// Which rank takes which part of the pattern
    #[arg(long, default_value = "ordered")]
    placement: Placement,
    /// As SHEAF_DOMAINS
    #[arg(long, default_value = "local")]
    pub domains: Domains,
}

/// A cell, and the lists of the nodes that have pieces in it.
pub struct Sample {
    pub cell: ByteRange,
    pub holders: Vec<NodeLists>,
}

impl Job {
    pub fn size(&self) -> u64 {
        self.bytes.as_u64()
    }

    pub fn cluster(&self) -> Cluster {
        let server = |id| ServerConfig {
            id: ServerId(id),
            address: format!("server{id}:7400"),
            dir: "data".into(),
            failure_domain: None,
            retired: false,
        };
        let aggregator = |id| {
            let Node { name, address } = self.node(self.home(usize::from(id)));
            let memory_mb = AggregatorConfig::default_memory_mb();
            AggregatorConfig { id: AggregatorId(id), address, node: name, memory_mb }
        };
        Cluster {
            servers: (0..self.servers).map(server).collect(),
            aggregators: (0..self.aggregators).map(aggregator).collect(),
            aggregators_in_job: u32::from(self.aggregators) == self.nodes,
            ..Cluster::default()
        }
    }

    pub fn node(&self, NodeId(number): NodeId) -> Node {
        let address = format!("10.100.{}.{}:40000", number / 256, number % 256);
        Node { name: format!("node{number:06}"), address }
    }

    /// The node that an aggregator is on.
    pub fn home(&self, aggregator: usize) -> NodeId {
        NodeId((aggregator * self.nodes as usize / usize::from(self.aggregators)) as u32)
    }

    /// The leaders below that of `node`.
    pub fn children(&self, node: u32) -> Range<u32> {
        let first = node * FAN_IN + 1;
        first.min(self.nodes)..(first + FAN_IN).min(self.nodes)
    }

    /// What the root hears as the ranks enter the call, encoded.
    pub fn demands(&self, cluster: &Cluster) -> Vec<Vec<u8>> {
        let file = FileName::new("scale").expect("the name is good");
        let (number, size, arrays) = (Checkpoint(1), self.size(), Default::default());
        let intent = Intent::Save { file, number, size, inherit: true, arrays, copied: None };
        let merge = |a: CallSummary, b| a.merge(b).expect("the ranks agree");
        let places = self.places();
        let of_node = |node| {
            let demand =
                |(rank, table)| CallSummary::new(rank, intent.clone(), &table, cluster.stripe);
            self.tables(node, &places).map(demand).reduce(merge).expect("a node has ranks")
        };
        self.gather(of_node, merge).iter().map(encode).collect()
    }

    /// What the root hears in the census of `stretches`, encoded, and `count` of the `cells`.
    pub fn survey(
        &self,
        stretches: &[ByteRange],
        cells: &[ByteRange],
        count: usize,
        stripe: u64,
    ) -> (Vec<Vec<u8>>, Vec<Sample>) {
        let sample = |cell: &ByteRange| Mutex::new(Sample { cell: *cell, holders: Vec::new() });
        let chosen: Vec<_> = cells.iter().step_by(cells.len().div_ceil(count)).collect();
        let (samples, places) = (Vec::from_iter(chosen.iter().copied().map(sample)), self.places());
        let of_node = |node| {
            let tables: Vec<_> = self.tables(node, &places).collect();
            for (cell, sample) in chosen.iter().zip(&samples) {
                let lists = lists_within(&tables, **cell);
                sample.lock().expect("no thread has failed").holders.extend(lists);
            }
            Census::of(
                NodeId(node),
                tables.iter().map(|(_, table)| table.ranges()),
                stretches,
                stripe,
                FingerprintKey([1; 16]),
            )
        };
        let merge = |mut total: Census, more| {
            total.merge(more);
            total
        };
        let censuses = self.gather(of_node, merge).iter().map(encode).collect();
        (censuses, samples.into_iter().filter_map(|sample| sample.into_inner().ok()).collect())
    }

    /// Merges up the tree. Gives the root's own part, and what each of its children sends.
    fn gather<T: Send>(
        &self,
        of_node: impl Fn(u32) -> T + Sync,
        merge: impl Fn(T, T) -> T + Sync,
    ) -> Vec<T> {
        let parts = self.children(0).map(|child| {
            let branches = in_parallel(self.children(child), |node| {
                self.merge_subtree(node, &of_node, &merge)
            });
            branches.into_iter().fold(of_node(child), &merge)
        });
        [of_node(0)].into_iter().chain(parts).collect()
    }

    fn merge_subtree<T>(
        &self,
        node: u32,
        of_node: &impl Fn(u32) -> T,
        merge: &impl Fn(T, T) -> T,
    ) -> T {
        let below = self.children(node).map(|child| self.merge_subtree(child, of_node, merge));
        below.fold(of_node(node), merge)
    }

    /// Each rank's place in the pattern.
    fn places(&self) -> Vec<u64> {
        let mut places: Vec<_> = (0..self.ranks.into()).collect();
        if self.placement == Placement::Shuffled {
            shuffle(1, &mut places);
        }
        places
    }

    fn tables(&self, node: u32, places: &[u64]) -> impl Iterator<Item = (Rank, Table)> {
        let first = |node| (u64::from(node) * u64::from(self.ranks) / u64::from(self.nodes)) as u32;
        (first(node)..first(node + 1)).map(|rank| {
            let (place, file_size) = (places[rank as usize], self.size());
            let tile = Tile {
                file_size,
                place,
                places: self.ranks.into(),
                seed: 1,
                record: Tile::USUAL_RECORD,
            };
            let piece = |range: ByteRange| Piece { offset: range.start, length: range.len() };
            let pieces: Vec<_> = self.pattern.pieces(tile).into_iter().map(piece).collect();
            let table = Table::of_buffer(&pieces, file_size, Overlaps::Refuse);
            (Rank(rank), table.expect("a pattern tiles its file"))
        })
    }
}

/// One node's lists, cut to `cell`, unless it has nothing there.
fn lists_within(tables: &[(Rank, Table)], cell: ByteRange) -> Option<NodeLists> {
    let mut lists = None;
    for (rank, table) in tables {
        let mut batch = Extents::default();
        table.within(cell).for_each(|placed| batch.push(placed.range));
        if batch.count() > 0 {
            assert!(lists.get_or_insert_with(NodeLists::default).describe(*rank, true, batch));
        }
    }
    lists
}

fn in_parallel<T: Send>(nodes: Range<u32>, work: impl Fn(u32) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = nodes.map(|node| scope.spawn(move || work(node))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no thread has failed")).collect()
    })
}
