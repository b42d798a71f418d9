//! How a node's large call is shared out among the ranks that are waiting in it.
//!
//! A *strand* is all that one rank holds of a range of the file. The rank writes it as segments of its
//! own, so each byte is packed, summed and written on one core. A rank that asks for just what some
//! segments hold reads them back in the same way.
//!
//! - The strands of a rank have all its bytes of the cell, each once.
//! - Strands are a way to do a task, and any rank's bytes can be moved in windows instead.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::{checksum, encode};
use crate::image::Segment;
use crate::listing::{NodeLists, RankList};
use crate::message::aggregator::Cell;
use crate::plan::gather::Holdings;
use crate::range::scale;
use crate::{ByteRange, Cluster, Rank, timeouts};

/// A node has about this many strands even if it has fewer ranks, since a file takes one writer at a time.
const LEAST_STRANDS: u64 = 8;
/// No rank's bytes are cut into strands of fewer groups than this.
const LEAST_GROUPS_WHEN_CUT: u64 = 4;
/// Ranks with little get strands if they would leave the leader so many groups. One core takes longer
/// to move those than the ranks take to make a file each.
const GROUPS_FOR_SHORT_STRANDS: u64 = 4;
/// The most strands in a save. A reader on another grid opens an index for each.
const MAX_STRANDS: u64 = 1024;
/// And the most for each server. With more, the servers are the limit and not the cores. Each strand judges
/// lateness alone, so 20 for each saturated server sent a third of all stripes twice. See journal/strands.md.
const MAX_STRANDS_A_SERVER: u64 = 4;
/// A node with fewer strands still has this many windows on their way, as its aggregator would.
const LEAST_WINDOWS: u64 = 8;
/// The most windows that one strand has on their way.
const MAX_WINDOWS: u32 = 4;
/// A strand is late after this many times as long as the slowest that has ended, and a short grace.
const LATE: f64 = 4.0;
/// The longest index that a rank reads has this many bytes, and some more for each of the rank's pieces.
const MAX_INDEX: u64 = 512 << 10;
const MAX_INDEX_A_PIECE: u64 = 4;
/// With fewer groups on its node, a call ends before more threads would have started.
const GROUPS_TO_SPREAD: u64 = 4;

/// The cores on which a process may run. Launchers give two ranks either the same, or none in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cores {
    /// The number of the first.
    pub first: u32,
    /// How many there are.
    pub count: u32,
}

/// The ranks of one node, during a call.
#[derive(Debug, Clone, Default)]
pub struct Crew {
    /// The pieces of all of them.
    pub lists: NodeLists,
    /// Those that are waiting in the call, and their cores.
    pub offers: BTreeMap<Rank, Cores>,
}

/// All that one rank holds of a range.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Strand {
    /// The range.
    pub range: ByteRange,
    /// How many bytes that is.
    pub bytes: u64,
    /// In a load, the segments that seem to hold just those bytes.
    pub segments: Vec<Arc<Segment>>,
}

/// The ranks that have strands, those with the longest first.
pub type Strands = Vec<(Rank, Vec<Strand>)>;

/// How many strands there are, and their bytes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrandTotals {
    /// How many there are.
    pub count: u32,
    /// Their bytes.
    pub bytes: u64,
}

impl StrandTotals {
    /// The totals of `strands`.
    pub fn of(strands: &Strands) -> Self {
        let all = strands.iter().flat_map(|(_, own)| own);
        Self { count: all.clone().count() as u32, bytes: all.map(|strand| strand.bytes).sum() }
    }
}

/// Whether a save that can be gathered should be written in strands, by the nodes that have any.
pub fn suit(cluster: &Cluster, holdings: &Holdings) -> bool {
    let count: u64 = holdings.values().map(|node| u64::from(node.strands.count)).sum();
    let in_strands: u128 = holdings.values().map(|node| u128::from(node.strands.bytes)).sum();
    let all: u128 = holdings.values().map(|node| u128::from(node.bytes)).sum();
    let most = match cluster.servers.len() as u64 {
        0 => MAX_STRANDS,
        servers => MAX_STRANDS.min(servers * MAX_STRANDS_A_SERVER),
    };
    cluster.aggregators_in_job && (1..=most).contains(&count) && 2 * in_strands >= all
}

/// What tells a rank that its own cluster file is not the aggregator's, so that it must be read again.
pub fn servers_checksum(cluster: &Cluster) -> u32 {
    checksum(&encode(&cluster.servers))
}

impl Crew {
    /// The strands in which the node can save its bytes of `range`.
    pub fn to_save(&self, cluster: &Cluster, range: ByteRange) -> Strands {
        self.share_out(cluster, range, |list, bytes, count| {
            let before = list.bytes_before(range.start);
            let cuts = (1..count).map(|index| list.offset_of(before + scale(bytes, index, count)));
            let strand =
                |range| Strand { range, bytes: list.bytes_within(range), segments: Vec::new() };
            Some(cut_at(range, cuts).map(strand).collect())
        })
    }

    /// The strands in which the node can load `cell`. Only the totals of segments are compared here.
    /// Each rank compares their indexes.
    pub fn to_load(&self, cluster: &Cluster, cell: &Cell) -> Strands {
        let stored = whole_segments(cell);
        self.share_out(cluster, cell.range, |list, bytes, count| {
            let longest = MAX_INDEX + MAX_INDEX_A_PIECE * list.count();
            let is_own = |segment: &&Arc<Segment>| {
                segment.index.length() <= longest
                    && list.bytes_within(ByteRange::at(segment.hull.start, 1)) == 1
                    && list.bytes_within(segment.hull) == segment.bytes
            };
            let bytes_in = |segment: &Arc<Segment>| {
                list.bytes_within(segment.hull.intersect(cell.range).unwrap_or_default())
            };
            let bytes_of = |all: &[Arc<Segment>]| all.iter().map(bytes_in).sum::<u64>();
            let own: Vec<_> = stored.iter().filter(is_own).cloned().collect();
            if bytes_of(&own) != bytes {
                return None;
            }
            let runs = own.chunks(own.len().div_ceil(count as usize));
            let cuts = runs.clone().skip(1).map(|run| run[0].hull.start);
            let strand = |(range, run): (ByteRange, &[Arc<Segment>])| Strand {
                range,
                bytes: bytes_of(run),
                segments: run.to_vec(),
            };
            Some(cut_at(cell.range, cuts).zip(runs).map(strand).collect())
        })
    }

    /// A core of each waiting rank, on which the leader's threads may move what no strand does. There are
    /// none in a small call.
    pub fn cores_to_lend(&self, cluster: &Cluster) -> Vec<u32> {
        let bytes = self.lists.bytes_within(ByteRange::ALL);
        let is_large = bytes >= GROUPS_TO_SPREAD * cluster.group_bytes();
        self.offers.values().filter(|_| is_large).map(|cores| cores.first).collect()
    }

    /// Gives `cut` the list of each rank that has enough, its bytes in `range`, and how many strands
    /// those should be.
    fn share_out(
        &self,
        cluster: &Cluster,
        range: ByteRange,
        cut: impl Fn(&RankList, u64, u64) -> Option<Vec<Strand>>,
    ) -> Strands {
        if self.offers.is_empty() {
            return Strands::new();
        }
        let group = cluster.group_bytes();
        let total = self.lists.bytes_within(range);
        let least = self.least_strand(cluster);
        let of_rank = |rank: &Rank| {
            let list = self.lists.of(*rank)?;
            let bytes = list.bytes_within(range);
            if bytes == 0 || list.bytes_within(ByteRange::ALL) < least {
                return None;
            }
            let most = (bytes / (LEAST_GROUPS_WHEN_CUT * group)).max(1);
            let count = bytes.saturating_mul(LEAST_STRANDS).div_ceil(total).min(most);
            Some((*rank, cut(list, bytes, count)?))
        };
        let mut strands: Strands = self.offers.keys().filter_map(of_rank).collect();
        // One rank brings no more cores than the leader has.
        if strands.len() < 2 {
            return Strands::new();
        }
        // If there is no room for all at once, a long one must not be left until last.
        strands.sort_by_key(|(_, own)| Reverse(own[0].bytes));
        strands
    }

    /// The fewest bytes for which a rank is given a strand.
    fn least_strand(&self, cluster: &Cluster) -> u64 {
        let usual = cluster.traits.least_strand_groups * cluster.group_bytes();
        let lists = self.offers.keys().filter_map(|rank| self.lists.of(*rank));
        let shares = lists.map(|list| list.bytes_within(ByteRange::ALL));
        let short: u64 = shares.filter(|bytes| (cluster.stripe..usual).contains(bytes)).sum();
        let is_much = short >= GROUPS_FOR_SHORT_STRANDS * cluster.group_bytes();
        if cluster.traits.has_short_strands && is_much { cluster.stripe } else { usual }
    }
}

/// The gathered segments of `cell` of which every byte in the cell counts, in the order of their starts.
fn whole_segments(cell: &Cell) -> Vec<Arc<Segment>> {
    let [layer] = &cell.image.layers[..] else { return Vec::new() };
    let mut segments = Vec::new();
    for band in layer.iter().filter(|band| band.is_gathered()) {
        let is_whole = |segment: &&Arc<Segment>| {
            let in_cell = segment.hull.intersect(cell.range);
            in_cell.is_some_and(|part| band.ranges_within(part).next() == Some(part))
        };
        segments.extend(band.members().map(|member| &member.segment).filter(is_whole).cloned());
    }
    segments.sort_by_key(|segment| segment.hull);
    segments
}

/// The parts of `range` between the sorted `cuts`.
fn cut_at(range: ByteRange, cuts: impl Iterator<Item = u64>) -> impl Iterator<Item = ByteRange> {
    let part = |start: &mut u64, end| Some(ByteRange::new(std::mem::replace(start, end), end));
    cuts.chain([range.end]).scan(range.start, part)
}

/// The strands of a task that have ended, by which one whose file is stuck is told from a slow file system.
#[derive(Debug, Clone, Copy, Default)]
pub struct Finished {
    longest: Option<Duration>,
    most_bytes: u64,
}

impl Finished {
    /// Notes a strand of so many `bytes` that took `time`.
    pub fn note(&mut self, bytes: u64, time: Duration) {
        self.longest = self.longest.max(Some(time));
        self.most_bytes = self.most_bytes.max(bytes);
    }

    /// Whether a strand of so many `bytes` is late after `time`. None is until another has ended.
    pub fn is_late(&self, bytes: u64, time: Duration) -> bool {
        let times_as_long = (bytes as f64 / self.most_bytes.max(1) as f64).max(1.0);
        let spare = time.saturating_sub(timeouts::STRAND_GRACE).div_f64(LATE * times_as_long);
        self.longest.is_some_and(|longest| spare > longest)
    }
}

/// One strand's part of its node's memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The most bytes in a window.
    pub window: u32,
    /// The most windows on their way at once.
    pub windows: u32,
}

impl Room {
    /// The room for each of `count` strands that share `budget` bytes. Windows are halved until all strands
    /// can run at once, as far as the store allows. Beyond that, strands take turns.
    pub fn among(cluster: &Cluster, count: u32, budget: u64) -> Self {
        let count = u64::from(count.max(1));
        let share = budget / count;
        let least = cluster.group_bytes() / cluster.traits.most_windows_a_group;
        let mut window = cluster.group_bytes();
        while window.next_power_of_two() > share && window > least {
            window /= 2;
        }
        let windows = (share / window.next_power_of_two()).min(LEAST_WINDOWS.div_ceil(count));
        Self { window: window as u32, windows: (windows as u32).clamp(1, MAX_WINDOWS) }
    }

    /// The memory that its windows take. Their parity, a stripe or two, is the rank's own.
    pub fn bytes(self) -> usize {
        self.window.next_power_of_two() as usize * self.windows as usize
    }

    pub(crate) fn is_possible(self) -> bool {
        let most = Cluster::MAX_STRIPE * Cluster::MAX_WIDTH as u64;
        (1..=most).contains(&self.window.into()) && (1..=MAX_WINDOWS).contains(&self.windows)
    }
}
