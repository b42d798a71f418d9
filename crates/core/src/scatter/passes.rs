//! Whether a restart is scattered, and into which pages and passes it is then cut.
//!
//! Where two layers hold the same byte, the newer one's pass comes later.
//!
//! A cell that cannot be scattered is read by ranges, and no pass touches its bytes. So its task needs no
//! order among the passes, and a late task of theirs cannot spoil it.

use std::collections::BTreeSet;

use super::placing::equal_parts;
use super::{Page, Pages, Painting, most_pieces, straight_peers};
use crate::band::Band;
use crate::fills::{self, Fill};
use crate::image::Manifest;
use crate::plan::CellStats;
use crate::{ByteRange, Cluster, NodeId};

/// Reading by ranges fetches less than a block of checksums from each segment, if there are this many
/// times more at one offset than a node has straight peers.
const SEGMENTS_PER_PEER: u64 = 8;
/// With fewer groups than this for each of a few nodes, scattering spares little more time than its surveys take.
const GROUPS_WORTH_SURVEYS: u64 = 4;
/// If more pieces than this fit in a stripe, their letters cost more than scattering among few nodes spares.
const SHORT_PIECES_IN_STRIPE: u64 = 2048;
/// Reading by ranges does as well if no more than this part of the bytes goes from one node to another.
const EXCHANGED_PART: u64 = 3;
/// Relays spare so few nodes no link.
const FEW_NODES: usize = 4;
/// A page has at least one piece for every so many bytes of a stripe, since each page costs every node a
/// letter or two.
const STRIPE_PER_PIECE_AT_LEAST: u64 = 64;
/// A cell is not cut into pages if so many of its pieces fit in a stripe. They cost more than their bytes do.
const TINY_PIECES_IN_STRIPE: u64 = 4096;
/// The most parts into which cells are cut at once, which bounds the coordinator's memory.
const MAX_PARTS: u64 = 1 << 17;
/// Each layer takes a pass, and so a few round trips, however little it holds.
const MAX_LAYERS: usize = 1 << 10;
/// Each task of a band lists the holes that updates have cut in it. This many in all bound the
/// coordinator's memory.
const MAX_REPEATED: usize = 1 << 20;

/// A restart by segments.
#[derive(Debug)]
pub struct ScatterPlan {
    /// How many bytes the ranks get in the passes.
    pub bytes: u64,
    /// What the ranks must first give all those bytes, if no layer may hold some of them.
    pub clearing: Vec<Fill>,
    /// The passes after that, by their rounds, and within a round the oldest layer's first.
    pub paintings: Vec<Painting>,
    /// The cells that are left to be read by ranges, in order.
    pub by_ranges: Vec<ByteRange>,
}

/// What decides for each cell whether it can be scattered.
pub struct Limits {
    most_pieces: u64,
    riddled: Vec<ByteRange>,
}

impl Limits {
    /// Those of a restart from `image`.
    pub fn of(cluster: &Cluster, image: &Manifest) -> Self {
        Self { most_pieces: most_pieces(cluster), riddled: riddled_bands(image) }
    }

    /// Whether a cell fits in a page, and meets no band with too many holes.
    pub fn allow(&self, range: ByteRange, stats: &CellStats) -> bool {
        stats.pieces <= self.most_pieces
            && self.riddled.iter().all(|hull| hull.intersect(range).is_none())
    }
}

/// Whether the `cells` of `image` had better be scattered than read by ranges.
pub fn suits(cluster: &Cluster, image: &Manifest, cells: &[(ByteRange, CellStats)]) -> bool {
    let wanted: u64 = cells.iter().map(|(_, stats)| stats.bytes).sum();
    wanted > cluster.group_bytes()
        && image.layers.len() <= MAX_LAYERS
        && (is_finely_interleaved(cluster, image)
            || has_many_readers(cluster, cells)
            || spares_exchange(cluster, image, cells))
}

/// Takes out those `cells` that have more pieces than a page may, and gives their parts, to be counted
/// anew. It leaves any for which that is of no use.
pub fn parts_of_crowded(
    cluster: &Cluster,
    cells: &mut Vec<(ByteRange, CellStats)>,
) -> Vec<ByteRange> {
    let most = most_pieces(cluster);
    // The parts have room to spare, since pieces are seldom spread quite evenly.
    let count_of = |stats: &CellStats| stats.pieces.div_ceil(most - most / 8);
    let is_tiny =
        |stats: &CellStats| stats.bytes / stats.pieces < cluster.stripe / TINY_PIECES_IN_STRIPE;
    let mut room = MAX_PARTS;
    let crowded = cells.extract_if(.., |(_, stats)| {
        let is_cut = stats.pieces > most && !is_tiny(stats) && count_of(stats) <= room;
        room -= if is_cut { count_of(stats) } else { 0 };
        is_cut
    });
    let parts = crowded.flat_map(|(range, stats)| equal_parts(range, count_of(&stats)));
    parts.filter(|part| !part.is_empty()).collect()
}

/// The plan for scattering the `cells` of `image` to at least so many `nodes`, if the [`Limits`] allow any.
pub fn plan(
    cluster: &Cluster,
    nodes: usize,
    image: &Manifest,
    cells: &[(ByteRange, CellStats)],
) -> Option<ScatterPlan> {
    let limits = Limits::of(cluster, image);
    let wanted = cells.iter().filter(|(_, stats)| stats.bytes > 0);
    let (scattered, left): (Vec<_>, Vec<_>) =
        wanted.partition(|(range, stats)| limits.allow(*range, stats));
    let by_ranges = Vec::from_iter(left.into_iter().map(|(range, _)| *range));

    let pages = paginate(cluster, nodes, &scattered);
    let hull = pages.first()?.range.cover(pages.last()?.range);
    let needs_clearing = !is_dense(image.layers.last()?, hull);
    let cleared = hull.without(&by_ranges).filter(|_| needs_clearing);
    let clearing = cleared.flat_map(|range| fills::covering(&image.fills, range)).collect();
    let all = Pages::new(pages.iter().map(Counted::page).collect());
    let mut layers = Vec::from_iter(image.layers.iter().rev().map(|layer| (layer, Vec::new())));
    for (number, round) in all.rounds(cluster, nodes).enumerate() {
        let wanted = round.iter().map(|(page, _)| pages[page as usize].bytes);
        let mut bytes = (!needs_clearing).then(|| wanted.sum());
        for (layer, paintings) in &mut layers {
            paintings.extend(Painting::of(cluster, layer, (number, &round), bytes.take()));
        }
    }
    layers.iter_mut().for_each(|(_, paintings)| Painting::join(paintings));
    let mut paintings = Vec::from_iter(layers.into_iter().flat_map(|(_, paintings)| paintings));
    paintings.sort_by_key(|painting| painting.round);
    let bytes = pages.iter().map(|page| page.bytes).sum();
    Some(ScatterPlan { bytes, clearing, paintings, by_ranges })
}

/// The hulls of the fewest bands without which the tasks would not list too many holes.
fn riddled_bands(image: &Manifest) -> Vec<ByteRange> {
    let repeated = |band: &Band| band.ranges().len().saturating_sub(1) * band.members().count();
    let mut bands = Vec::from_iter(image.bands().map(|band| (repeated(band), band.hull())));
    bands.sort_unstable();
    let mut sum = 0;
    let riddled = bands.into_iter().skip_while(|(more, _)| {
        sum += more;
        sum <= MAX_REPEATED
    });
    riddled.map(|(_, hull)| hull).collect()
}

/// Whether a node that read one of the `cells` by ranges would dial more nodes than it has straight peers.
fn has_many_readers(cluster: &Cluster, cells: &[(ByteRange, CellStats)]) -> bool {
    let few = straight_peers(cluster).max(FEW_NODES);
    cluster.aggregators_in_job && cells.iter().any(|(_, it)| it.nodes.iter().nth(few).is_some())
}

/// Whether scattering is worth its round trips even among few nodes. A range has bytes for many of them, and is put
/// together from many segments. A part of one segment is often wanted by one node, and is sent as it was read.
fn spares_exchange(cluster: &Cluster, image: &Manifest, cells: &[(ByteRange, CellStats)]) -> bool {
    let sum = |of: fn(&CellStats) -> u64| cells.iter().map(|(_, stats)| of(stats)).sum::<u64>();
    let (bytes, pieces) = (sum(|stats| stats.bytes), sum(|stats| stats.pieces));
    let at_home = sum(|stats| stats.top.first().map_or(0, |(_, bytes)| *bytes));
    let for_each_node = bytes / cluster.aggregators.len().max(1) as u64;
    cluster.aggregators_in_job
        && image.is_interleaved()
        && for_each_node >= GROUPS_WORTH_SURVEYS * cluster.group_bytes()
        && bytes / pieces.max(1) >= cluster.stripe / SHORT_PIECES_IN_STRIPE
        && at_home < bytes - bytes / EXCHANGED_PART
}

fn is_finely_interleaved(cluster: &Cluster, image: &Manifest) -> bool {
    let few = straight_peers(cluster).max(1);
    image.bands().filter(|band| band.is_gathered()).any(|band| {
        let owners = BTreeSet::from_iter(band.members().map(|member| member.owner)).len();
        let most = if owners > few { few as u64 } else { few as u64 * SEGMENTS_PER_PEER };
        // A band may have many owners whose segments lie side by side, and are then read whole by ranges.
        Manifest::of([vec![band.clone()]]).most_at_one_offset(|_| 1) > most
    })
}

/// Whether `layer` is known to hold every byte of `range`. No two of a band's segments have the same byte,
/// so they fill a range that contains them all, and is no longer than their sum.
pub fn is_dense(layer: &[Band], range: ByteRange) -> bool {
    let is_full = |band: &&Band| {
        let [only] = band.ranges() else { return false };
        let mut segments = band.members().map(|member| &member.segment);
        segments.clone().map(|segment| segment.bytes).sum::<u64>() == only.len()
            && segments.all(|segment| only.contains(segment.hull))
    };
    let full: Vec<_> = layer.iter().filter(is_full).map(Band::hull).collect();
    range.without(&full).next().is_none()
}

struct Counted {
    range: ByteRange,
    bytes: u64,
    pieces: u64,
    nodes: (NodeId, NodeId),
}

impl Counted {
    fn page(&self) -> Page {
        Page { range: self.range, pieces: self.pieces as u32, nodes: self.nodes }
    }
}

/// Joins `cells` into pages. None of them is empty, or has more pieces than a page may.
fn paginate(cluster: &Cluster, nodes: usize, cells: &[&(ByteRange, CellStats)]) -> Vec<Counted> {
    let most = most_pieces(cluster);
    let total: u64 = cells.iter().map(|(_, stats)| stats.pieces).sum();
    // As many pages for every node, and so about as many offers.
    let nodes_pages = total.div_ceil(nodes.max(1) as u64 * most).max(1);
    let share = total.div_ceil(nodes.max(1) as u64 * nodes_pages);
    let enough = share.max(cluster.stripe / STRIPE_PER_PIECE_AT_LEAST);
    let mut pages = Vec::<Counted>::new();
    for (range, stats) in cells {
        let (range, bytes, pieces) = (*range, stats.bytes, stats.pieces);
        let first = stats.nodes.iter().next().unwrap_or(NodeId(0));
        let last = stats.nodes.iter().last().unwrap_or(NodeId(nodes as u32));
        // A page spans no cell in which nothing is read, so no index is opened for such a cell.
        let has_room = |page: &&mut Counted| {
            page.range.end == range.start && page.pieces < enough && page.pieces + pieces <= most
        };
        match pages.last_mut().filter(has_room) {
            Some(page) => {
                page.range.end = range.end;
                page.bytes += bytes;
                page.pieces += pieces;
                page.nodes = (page.nodes.0.min(first), page.nodes.1.max(last));
            }
            None => pages.push(Counted { range, bytes, pieces, nodes: (first, last) }),
        }
    }
    pages
}
