//! Whether a restart is scattered, and into which passes and tasks it is then cut.
//!
//! Every byte that a layer holds in a page is in exactly one task. Where two layers hold the same byte,
//! the newer one's pass comes later.

use std::collections::BTreeSet;

use super::{Page, Pages, most_pieces, straight_peers};
use crate::band::{Band, Member, bands_within};
use crate::image::{Entry, Manifest, Segment};
use crate::plan::CellStats;
use crate::range::scale;
use crate::{ByteRange, Cluster};

/// Reading by ranges fetches less than a block of checksums from each segment, if there are this many
/// times more at one offset than a node has straight peers.
const SEGMENTS_PER_PEER: u64 = 8;
/// A page has at least one piece for every so many bytes of a stripe, since each page costs every node a
/// letter or two.
const STRIPE_PER_PIECE_AT_LEAST: u64 = 64;
/// A cell is not cut into pages if so many of its pieces fit in a stripe. They cost more than their bytes do.
const TINY_PIECES_IN_STRIPE: u64 = 4096;
/// The most parts into which cells are cut at once, which bounds the coordinator's memory.
const MAX_PARTS: u64 = 1 << 17;
/// Tasks for each aggregator in a large pass. More balance better, and less is lost with each.
const TASKS_PER_AGGREGATOR: u64 = 4;
/// No segment is cut into parts of fewer groups than this.
const LEAST_GROUPS: u64 = 4;
/// The most segments in a task, so that it fits in a message.
const MAX_SEGMENTS: usize = 1 << 10;
/// Each layer takes a pass, and so a few round trips, however little it holds.
const MAX_LAYERS: usize = 1 << 10;
/// Each task of a band lists the holes that updates have cut in it. This many in all bound the
/// coordinator's memory.
const MAX_REPEATED: usize = 1 << 20;

/// How many indexes the root reads before it scatters.
const SAMPLES: usize = 3;
/// A window is read by ranges if it has no more runs than one for every so many bytes of a stripe: 12 with
/// the largest.
const STRIPE_PER_RUN: u64 = 80 << 10;

/// A restart by segments.
#[derive(Debug)]
pub struct ScatterPlan {
    /// Whether the ranks must first fill their pieces with zeros, because no layer may hold some of them.
    pub needs_clearing: bool,
    /// The passes after that, in order.
    pub paintings: Vec<Painting>,
}

/// The pass in which one layer is read within some pages.
#[derive(Debug)]
pub struct Painting {
    /// The pages. There are no more than nodes.
    pub pages: Pages,
    /// What each task reads.
    pub tasks: Vec<Band>,
    /// How many bytes the ranks must get, if the layer holds all that they want in the pages.
    pub bytes: Option<u64>,
}

/// Whether the `cells` of `image` had better be scattered than read by ranges.
pub fn suits(cluster: &Cluster, image: &Manifest, cells: &[(ByteRange, CellStats)]) -> bool {
    let wanted: u64 = cells.iter().map(|(_, stats)| stats.bytes).sum();
    let repeated = |band: &Band| band.ranges().len().saturating_sub(1) * band.members().count();
    wanted > cluster.group_bytes()
        && image.layers.len() <= MAX_LAYERS
        && is_finely_interleaved(cluster, image)
        && image.bands().map(repeated).sum::<usize>() <= MAX_REPEATED
}

/// A few segments of `image` that stand for its gathered ones.
pub fn samples(image: &Manifest) -> Vec<&Segment> {
    let gathered = image.bands().filter(|band| band.is_gathered()).flat_map(Band::members);
    let all: Vec<_> = gathered.map(|member| &*member.segment).collect();
    all.iter().copied().step_by(all.len().div_ceil(SAMPLES).max(1)).collect()
}

/// Whether a window of the file takes so much from the segment with these `entries`, if it takes any, that
/// reading by ranges wastes nothing.
pub fn has_long_runs(cluster: &Cluster, entries: &[Entry]) -> bool {
    let window = cluster.group_bytes();
    let (mut windows, mut next) = (0, 0);
    for range in entries.iter().flat_map(|entry| entry.extents.iter()) {
        let end = range.end.div_ceil(window);
        windows += end.saturating_sub(next.max(range.start / window));
        next = end;
    }
    let bytes: u64 = entries.iter().map(|entry| entry.extents.bytes()).sum();
    bytes / windows.max(1) * (cluster.stripe / STRIPE_PER_RUN) >= window
}

/// Takes out those `cells` that have more pieces than a page may, and gives their parts, to be counted
/// anew. If that is of no use, it leaves the cells and gives nothing.
pub fn parts_of_crowded(
    cluster: &Cluster,
    cells: &mut Vec<(ByteRange, CellStats)>,
) -> Vec<ByteRange> {
    let most = most_pieces(cluster);
    // The parts have room to spare, since pieces are seldom spread quite evenly.
    let count_of = |stats: &CellStats| stats.pieces.div_ceil(most - most / 8);
    let is_tiny =
        |stats: &CellStats| stats.bytes / stats.pieces < cluster.stripe / TINY_PIECES_IN_STRIPE;
    let crowded = cells.iter().map(|(_, stats)| stats).filter(|stats| stats.pieces > most);
    if crowded.clone().any(is_tiny) || crowded.map(count_of).sum::<u64>() > MAX_PARTS {
        return Vec::new();
    }
    let crowded = cells.extract_if(.., |(_, stats)| stats.pieces > most);
    let parts = crowded.flat_map(|(range, stats)| equal_parts(range, count_of(&stats)));
    parts.filter(|part| !part.is_empty()).collect()
}

/// The plan for scattering the `cells` of `image` to at least so many `nodes`. There is none if a cell has
/// more pieces than a page may, or if fills may show.
pub fn plan(
    cluster: &Cluster,
    nodes: usize,
    image: &Manifest,
    cells: &[(ByteRange, CellStats)],
) -> Option<ScatterPlan> {
    let pages = paginate(cluster, nodes, cells)?;
    let oldest = image.layers.last()?;
    let needs_clearing = !is_dense(oldest, pages.first()?.range.cover(pages.last()?.range));
    // Ranks can clear their pieces only with zeros.
    if needs_clearing && !image.fills.is_empty() {
        return None;
    }
    let mut paintings = Vec::new();
    // A node has memory for few pages, so all layers are read within some before the next are merged.
    for round in pages.chunks(nodes.max(1)) {
        let pages = Pages::new(round.iter().map(Counted::page).collect());
        let mut bytes = (!needs_clearing).then(|| round.iter().map(|page| page.bytes).sum());
        for layer in image.layers.iter().rev() {
            let tasks = share_out(cluster, layer, &pages);
            paintings.push(Painting { pages: pages.clone(), tasks, bytes: bytes.take() });
        }
    }
    paintings.retain(|painting| !painting.tasks.is_empty());
    Some(ScatterPlan { needs_clearing, paintings })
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
}

impl Counted {
    fn page(&self) -> Page {
        Page { range: self.range, pieces: self.pieces as u32 }
    }
}

/// Joins `cells` into pages, unless one has more pieces than a page may.
fn paginate(
    cluster: &Cluster,
    nodes: usize,
    cells: &[(ByteRange, CellStats)],
) -> Option<Vec<Counted>> {
    let most = most_pieces(cluster);
    let total: u64 = cells.iter().map(|(_, stats)| stats.pieces).sum();
    let share = total.div_ceil(nodes.max(1) as u64);
    let enough = share.max(cluster.stripe / STRIPE_PER_PIECE_AT_LEAST);
    let mut pages = Vec::<Counted>::new();
    for &(range, CellStats { bytes, pieces, .. }) in cells.iter().filter(|(_, it)| it.bytes > 0) {
        // A page spans no cell in which nothing is read, so no index is opened for such a cell.
        let has_room = |page: &&mut Counted| {
            page.range.end == range.start && page.pieces < enough && page.pieces + pieces <= most
        };
        match pages.last_mut().filter(has_room) {
            Some(page) => {
                page.range.end = range.end;
                page.bytes += bytes;
                page.pieces += pieces;
            }
            None if pieces > most => return None,
            None => pages.push(Counted { range, bytes, pieces }),
        }
    }
    Some(pages)
}

/// The tasks that read `layer` within `pages`.
fn share_out(cluster: &Cluster, layer: &[Band], pages: &Pages) -> Vec<Band> {
    let is_needed = |member: &Member| pages.meeting(member.segment.hull).iter().next().is_some();
    let bands: Vec<_> =
        bands_within(layer, pages.hull()).filter_map(|band| band.select(is_needed)).collect();
    let total: u64 = bands.iter().map(Band::estimated_bytes).sum();
    let share = total / cluster.aggregators.len().max(1) as u64;
    let longest = share.max(LEAST_GROUPS * cluster.group_bytes());
    let bundles = bands.iter().flat_map(|band| bundle(band, share / TASKS_PER_AGGREGATOR));
    bundles.flat_map(|band| split(&band, longest)).collect()
}

/// Divides the segments of `band` into bands of `enough` bytes each.
fn bundle(band: &Band, enough: u64) -> Vec<Band> {
    let mut bundles = Vec::<(u64, Vec<Member>)>::new();
    for member in band.members() {
        let segment = &member.segment;
        let bytes = scale(segment.bytes, band.length_within(segment), segment.hull.len());
        match bundles.last_mut().filter(|(sum, all)| *sum < enough && all.len() < MAX_SEGMENTS) {
            Some((sum, members)) => {
                *sum += bytes;
                members.push(member.clone());
            }
            None => bundles.push((bytes, vec![member.clone()])),
        }
    }
    let to_band = |(_, members): (u64, Vec<Member>)| {
        let hull = members.iter().map(|member| member.segment.hull).reduce(ByteRange::cover)?;
        Some(Band::new(band.ranges_within(hull).collect(), members))
    };
    bundles.into_iter().filter_map(to_band).collect()
}

/// Cuts `band` by ranges if it has several times `longest` bytes, as when few nodes saved what many read.
fn split(band: &Band, longest: u64) -> Vec<Band> {
    let count = (band.estimated_bytes() / longest).max(1);
    equal_parts(band.hull(), count).filter_map(|part| band.cut_to(part)).collect()
}

fn equal_parts(range: ByteRange, count: u64) -> impl Iterator<Item = ByteRange> {
    let cut = move |index| range.start + scale(range.len(), index, count);
    (0..count).map(move |index| ByteRange::new(cut(index), cut(index + 1)))
}
