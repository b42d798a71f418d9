//! Cells that gather one node's bytes, however those interleave with other nodes'.
//!
//! The file is cut into *bands*, and each node's pieces in a band are one cell. Nothing has to be
//! exchanged, and the segments' indexes say where the bytes belong. Two things that the exchange
//! gives for free are then missing:
//!
//! - Nobody merges the lists of different nodes, so overlaps need [a pass of their own](checks).
//! - A reader of a range of the file needs every segment of its band. But a node that reads just
//!   what some node saved needs only that node's, which [`mirror`] finds by their fingerprint.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::census::{CellStats, Census, Holding, NodeSet};
use super::cost::LEAST_GROUPS;
use super::domains::Domains;
use crate::band::{Band, Member};
use crate::fingerprint::Fingerprint;
use crate::image::Manifest;
use crate::range::scale;
use crate::{ByteRange, Cluster, NodeId};

/// Cells for each node or aggregator, in a large call. An update frees the space of a band only
/// when it has compacted all of it, so there must not be too few.
const CELLS_PER_NODE: u64 = 8;
/// With separate aggregators, a cell is at most this part of what its node has left. So one that is slow,
/// or must be begun again, can still end with the others.
const CELLS_IN_REST: u64 = 3;
/// The last cells need be no smaller than this part of an aggregator's work.
const LAST_CELLS_IN_DOMAIN: u64 = 128;
/// Nor are they smaller than this part of the first, so that there are under twice as many in all.
const MOST_SHRINKING: u64 = 8;
/// The most gathering cells that are planned for, which bounds the coordinator's memory.
const MAX_CELLS: u64 = 1 << 14;
/// The most nodes that may interleave in a band. A task that compacts a range of it, or reads a little,
/// is sent a segment of each in one message.
const MAX_INTERLEAVED: usize = 4096;
/// An aggregator's search for overlaps is not cut into tasks of fewer pieces than this.
const LEAST_CHECKED: u64 = 1 << 18;
/// A restart mirrors the save only if that reads at most one byte in this many in vain.
const MAX_WASTE: u64 = 4;
/// Each node's task in a band lists all that updates have done there. A restart mirrors the save
/// only if those lists have this many ranges together at most, which bounds the coordinator's memory.
const MAX_REPEATED: usize = 1 << 17;

/// The nodes that have any pieces, and what each has in all.
pub type Holdings = BTreeMap<NodeId, Holding>;

/// One node's pieces in one band.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NodeCell {
    /// The band.
    pub range: ByteRange,
    /// The fingerprint of all the node's pieces, in every band.
    pub owner: Fingerprint,
    /// The node, and about how much it holds here.
    pub stats: CellStats,
}

/// The fingerprint of all the nodes' pieces, unless some node's are too small to have been given one.
pub fn fingerprint(holdings: &Holdings) -> Option<Fingerprint> {
    let of_nodes: Option<Vec<_>> = holdings.values().map(|holding| holding.fingerprint).collect();
    Fingerprint::of_all(of_nodes?)
}

/// Whether gathering is worth its price, which is a slower restart on another grid. A save gains
/// at any size and skew, but little unless the nodes that have pieces have a group each on average.
fn is_worthwhile(cluster: &Cluster, holdings: &Holdings) -> bool {
    let bytes = holdings.values().map(|holding| holding.bytes).fold(0, u64::saturating_add);
    bytes / holdings.len().max(1) as u64 >= cluster.group_bytes()
}

/// The cells of a save, given the `cells` that the exchange would use.
/// There are none if it cannot be gathered, or had better not be.
pub fn gather(
    cluster: &Cluster,
    domains: Domains,
    cells: &[(ByteRange, CellStats)],
    holdings: &Holdings,
) -> Option<Vec<NodeCell>> {
    match domains {
        Domains::Gather => {}
        Domains::Local if is_worthwhile(cluster, holdings) => {}
        _ => return None,
    }
    let total: u64 = cells.iter().map(|(_, stats)| stats.bytes).sum();
    let aggregators = holdings.len().max(cluster.aggregators.len()).max(1) as u64;
    let least = (total / aggregators / 2).clamp(1, LEAST_GROUPS * cluster.group_bytes());
    let share = |most_cells| (total / (aggregators * CELLS_PER_NODE).min(most_cells)).max(least);
    let bands = if cluster.aggregators_in_job {
        // A node's cells stay with it, so smaller ones would even nothing out.
        join(cells, |band| band.bytes >= share(MAX_CELLS) * band.nodes.iter().count() as u64)
    } else {
        let most = share(MAX_CELLS / 2);
        let last = total / cluster.aggregators.len().max(1) as u64 / LAST_CELLS_IN_DOMAIN;
        shrinking_bands(cells, holdings, last.max(most / MOST_SHRINKING).clamp(least, most)..=most)
    };
    are_readable(&bands).then(|| by_node(&bands, holdings))?
}

/// Bands whose cells have the largest of these `sizes` at first, and get smaller as their nodes have less left.
fn shrinking_bands(
    cells: &[(ByteRange, CellStats)],
    holdings: &Holdings,
    sizes: RangeInclusive<u64>,
) -> Vec<(ByteRange, CellStats)> {
    let (least, most) = sizes.into_inner();
    let held = |node: NodeId| holdings.get(&node).map_or(0, |holding| holding.bytes);
    let mut taken = BTreeMap::<NodeId, u64>::new();
    join(cells, |band| {
        let left = |node| held(node).saturating_sub(taken.get(&node).copied().unwrap_or(0));
        let size = |node| (left(node) / CELLS_IN_REST).clamp(least, most);
        let is_enough = band.bytes >= band.nodes.iter().map(size).fold(0, u64::saturating_add);
        if is_enough {
            let all = band.nodes.iter().map(held).fold(1, u64::saturating_add);
            for node in band.nodes.iter() {
                *taken.entry(node).or_default() += scale(band.bytes, held(node), all);
            }
        }
        is_enough
    })
}

/// As [`gather`], if ranks should write [strands](crate::strands). There is one band, since a rank has files
/// of its own in each.
pub fn in_strands(
    cluster: &Cluster,
    domains: Domains,
    cells: &[(ByteRange, CellStats)],
    holdings: &Holdings,
) -> Option<Vec<NodeCell>> {
    let is_suited = domains == Domains::Local && crate::strands::suit(cluster, holdings);
    let bands = is_suited.then(|| join(cells, |_| false))?;
    are_readable(&bands).then(|| by_node(&bands, holdings))?
}

fn are_readable(bands: &[(ByteRange, CellStats)]) -> bool {
    bands.iter().all(|(_, band)| band.nodes.iter().nth(MAX_INTERLEAVED).is_none())
}

/// The ranges in which to look for overlaps between nodes, one for each aggregator, or several if it has
/// very many pieces. If the save is
/// `in_strands`, nobody else looks for those within a node either.
pub fn checks(
    cluster: &Cluster,
    cells: &[(ByteRange, CellStats)],
    in_strands: bool,
) -> Vec<(ByteRange, CellStats)> {
    let pieces: u64 = cells.iter().map(|(_, stats)| stats.pieces).sum();
    let each = pieces / cluster.aggregators.len().max(1) as u64;
    let share = each.min(LEAST_CHECKED).max(each / CELLS_PER_NODE);
    let mut checks = join(cells, |check| check.pieces >= share);
    checks.retain(|(_, stats)| in_strands || stats.nodes.iter().nth(1).is_some());
    // No bytes are moved, and every node is asked, so any aggregator is as good as another.
    checks.iter_mut().for_each(|(_, stats)| (stats.bytes, stats.top) = (0, Vec::new()));
    checks
}

/// The cells for reading a gathered image by ranges. Each opens an index for every node in its
/// band, so they are larger than usual. None spans a cell in which nothing is read.
pub fn coarsen(cluster: &Cluster, cells: &[(ByteRange, CellStats)]) -> Vec<(ByteRange, CellStats)> {
    let cost: u64 = cells.iter().map(|(_, stats)| stats.cost()).sum();
    let share = cost / (cluster.aggregators.len().max(1) as u64 * CELLS_PER_NODE);
    let runs = cells.split(|(_, stats)| stats.bytes == 0);
    runs.flat_map(|run| join(run, |cell| cell.cost() >= share)).collect()
}

/// The whole file of `size` bytes, cut where the bands of `image` begin, if it has any.
pub fn bands_of(image: &Manifest, size: u64) -> Option<Vec<ByteRange>> {
    let gathered = image.bands().filter(|band| band.is_gathered());
    let mut starts: BTreeSet<_> = gathered.map(|band| band.hull().start).collect();
    starts.pop_first()?;
    let ends = starts.iter().copied().chain([size]);
    let starts = [0].into_iter().chain(starts.iter().copied());
    Some(starts.zip(ends).map(|(start, end)| ByteRange::new(start, end)).collect())
}

/// The cells of a restart in which each node reads what one node saved, and for each the part of
/// `image` that it needs. There are none for any other restart. `census` is that of the `bands`.
pub fn mirror(
    image: &Manifest,
    bands: &[ByteRange],
    mut census: Census,
) -> Option<Vec<(NodeCell, Manifest)>> {
    let is_gathered = |layer: &&Vec<Band>| layer.iter().any(Band::is_gathered);
    let (gathered, updates): (Vec<_>, Vec<_>) = image.layers.iter().partition(is_gathered);
    let [gathered] = gathered[..] else { return None };
    let owners: BTreeSet<_> =
        gathered.iter().flat_map(Band::members).filter_map(|member| member.owner).collect();
    let is_known = |holding: &Holding| holding.fingerprint.is_some_and(|it| owners.contains(&it));
    // Updates are stored in file order, so every node reads nearly all of them.
    let updated: u64 = updates.into_iter().flatten().map(Band::estimated_bytes).sum();
    let wasted = updated.saturating_mul(census.holdings.len().saturating_sub(1) as u64);
    let wanted: u64 = census.cells.values().map(|stats| stats.bytes).sum();
    if !census.holdings.values().all(is_known) || wasted > wanted / MAX_WASTE {
        return None;
    }
    let stats = |(number, band): (u32, &ByteRange)| Some((*band, census.cells.remove(&number)?));
    let bands: Vec<_> = (0..).zip(bands).filter_map(stats).collect();
    let repeated = |(band, stats): &(ByteRange, CellStats)| {
        let ranges: usize = image.cut_to(*band).bands().map(|it| it.ranges().len()).sum();
        ranges.saturating_sub(1) * stats.nodes.iter().count()
    };
    if bands.iter().map(repeated).sum::<usize>() > MAX_REPEATED {
        return None;
    }
    let with_image = |cell: NodeCell| {
        let is_needed = |member: &Member| member.owner.is_none_or(|owner| owner == cell.owner);
        let image = image.select(cell.range, is_needed);
        (cell, image)
    };
    Some(by_node(&bands, &census.holdings)?.into_iter().map(with_image).collect())
}

/// Joins neighbouring cells, each run until it `is_enough`, and leaves out those with no pieces.
fn join(
    cells: &[(ByteRange, CellStats)],
    mut is_enough: impl FnMut(&CellStats) -> bool,
) -> Vec<(ByteRange, CellStats)> {
    let mut runs = Vec::<(ByteRange, CellStats)>::new();
    for (range, stats) in cells.iter().filter(|(_, stats)| stats.bytes > 0) {
        match runs.last_mut().filter(|(_, so_far)| !is_enough(so_far)) {
            Some((run, so_far)) => {
                run.end = range.end;
                so_far.merge(stats.clone());
            }
            None => runs.push((*range, stats.clone())),
        }
    }
    runs
}

/// Divides each band among its nodes, taking each node's share to be as in the whole file.
fn by_node(bands: &[(ByteRange, CellStats)], holdings: &Holdings) -> Option<Vec<NodeCell>> {
    let mut cells = Vec::new();
    for (range, band) in bands {
        let holders = band.nodes.iter().map(|node| Some((node, holdings.get(&node)?)));
        let holders: Vec<_> = holders.collect::<Option<_>>()?;
        let all = holders.iter().map(|(_, holding)| holding.bytes).fold(0, u64::saturating_add);
        let mut before = 0u64;
        for (node, holding) in holders {
            let after = before.saturating_add(holding.bytes);
            let share = |sum| scale(sum, after, all) - scale(sum, before, all);
            let (bytes, pieces) = (share(band.bytes), share(band.pieces));
            before = after;
            let stats =
                CellStats { bytes, pieces, nodes: NodeSet::of(node), top: vec![(node, bytes)] };
            cells.push(NodeCell { range: *range, owner: holding.fingerprint?, stats });
        }
    }
    Some(cells)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::band::layer_of;
    use crate::testing::{KEY, cluster, segment};

    const MIB: u64 = 1 << 20;

    /// The census of `cells` if the file goes to `nodes` in turn, a MiB at a time.
    fn interleaved(nodes: u64, cells: &[ByteRange]) -> Census {
        let (mut census, size) = (Census::default(), cells[cells.len() - 1].end);
        for node in 0..nodes {
            let pieces = (node..size / MIB).step_by(nodes as usize);
            let pieces = pieces.map(|number| ByteRange::at(number * MIB, MIB));
            census.merge(Census::of(NodeId(node as u32), [pieces].into_iter(), cells, MIB, KEY));
        }
        census
    }

    fn saved(nodes: u64, size: u64) -> (Vec<NodeCell>, Manifest) {
        saved_to(&Cluster { aggregators_in_job: true, ..cluster(10, nodes as u16) }, nodes, size)
    }

    fn saved_to(cluster: &Cluster, nodes: u64, size: u64) -> (Vec<NodeCell>, Manifest) {
        let ranges: Vec<_> = (0..128).map(|n| ByteRange::at(n * size / 128, size / 128)).collect();
        let Census { cells, holdings } = interleaved(nodes, &ranges);
        let cells: Vec<_> = ranges.into_iter().zip(cells.into_values()).collect();
        let cells = gather(cluster, Domains::Local, &cells, &holdings).unwrap();
        let band = |(serial, cell): (u32, &NodeCell)| {
            let segment = segment(serial, cell.range, cell.stats.bytes);
            Band::new(vec![cell.range], vec![Member { segment, owner: Some(cell.owner) }])
        };
        let image = Manifest::unfilled(vec![layer_of((0..).zip(&cells).map(band))]);
        (cells, image)
    }

    #[test]
    fn each_node_gets_a_cell_in_each_of_a_few_bands() {
        let (cells, image) = saved(4, 4096 * MIB);
        assert!(image.is_sound());
        assert_eq!(cells.len(), 4 * CELLS_PER_NODE as usize);
        assert!(cells.iter().all(|cell| cell.stats.bytes == 128 * MIB));
    }

    #[test]
    fn cells_for_separate_aggregators_get_smaller_towards_the_end() {
        let (cells, image) = saved_to(&cluster(10, 2), 4, 16384 * MIB);
        assert!(image.is_sound());
        let of_first = cells.iter().filter(|cell| cell.stats.sole_holder() == Some(NodeId(0)));
        let sizes = Vec::from_iter(of_first.map(|cell| cell.stats.bytes / MIB));
        assert_eq!(sizes, [512, 512, 512, 512, 512, 512, 352, 224, 160, 96, 64, 64, 64]);
    }

    #[test]
    fn a_restart_on_the_same_grid_reads_one_segment_a_cell_and_any_other_is_not_mirrored() {
        let (saved, image) = saved(4, 4096 * MIB);
        let bands = bands_of(&image, 4096 * MIB).unwrap();
        let (cells, images): (Vec<_>, Vec<_>) =
            mirror(&image, &bands, interleaved(4, &bands)).unwrap().into_iter().unzip();
        assert_eq!(cells, saved);
        assert!(images.iter().all(|image| image.segments().len() == 1));
        assert_eq!(mirror(&image, &bands, interleaved(8, &bands)), None);
    }

    #[test]
    fn only_small_saves_are_left_to_the_exchange() {
        let worthwhile = |sizes: &[u64]| {
            let holding = |bytes: &u64| Holding {
                bytes: bytes * MIB,
                fingerprint: None,
                strands: Default::default(),
            };
            let holdings = (0..).map(NodeId).zip(sizes.iter().map(holding)).collect();
            is_worthwhile(&cluster(10, 4), &holdings)
        };
        assert!(worthwhile(&[100, 150, 80, 120]));
        assert!(!worthwhile(&[1, 1, 1, 1]));
        assert!(worthwhile(&[800, 50, 50, 50]));
        assert!(worthwhile(&[400]));
    }
}
