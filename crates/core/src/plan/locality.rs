//! Cutting cells finer, where that keeps their bytes off the network.
//!
//! A cell that is large enough to be cheap is often shared by several nodes, although each stretch
//! of it is mostly on one. So the census counts stretches, and a cell is put together again from
//! them unless leaving it apart saves a good share of its exchange.

use super::census::{CellStats, Census};
use super::cost::LEAST_GROUPS;
use crate::{ByteRange, Cluster};

/// The most stretches that a census counts, unless there are more cells than this.
const MAX_STRETCHES: u64 = 1 << 14;
/// A cell stays apart if that leaves one more byte in this many on its own node.
const WORTHWHILE: u64 = 6;

type Counted = (ByteRange, CellStats);

/// Divides each of the `cells` into stretches of whole groups.
pub fn stretches(cluster: &Cluster, cells: &[ByteRange]) -> Vec<ByteRange> {
    let most = (MAX_STRETCHES / cells.len().max(1) as u64).max(1);
    let least = LEAST_GROUPS * cluster.group_bytes();
    let divide = |cell: &ByteRange| {
        let (step, end) = (cell.len().div_ceil(most).next_multiple_of(least), cell.end);
        let starts = (cell.start..end).step_by(step.max(1) as usize);
        starts.map(move |start| ByteRange::new(start, end.min(start + step)))
    };
    cells.iter().flat_map(divide).collect()
}

/// The cells to grant, with their counts, given the `census` of the `stretches` of `cells`.
pub fn merge_stretches(
    cluster: &Cluster,
    cells: &[ByteRange],
    stretches: &[ByteRange],
    Census { cells: mut cell_stats, .. }: Census,
) -> Vec<Counted> {
    let stats = |(number, range): (u32, &ByteRange)| {
        (*range, cell_stats.remove(&number).unwrap_or_default())
    };
    let mut counted = (0..).zip(stretches).map(stats).peekable();
    let merge_within = |cell: &ByteRange| {
        let within = std::iter::from_fn(|| counted.next_if(|(range, _)| range.end <= cell.end));
        let apart = by_holder(within, LEAST_GROUPS * cluster.group_bytes() / 2);
        let whole = apart.iter().cloned().reduce(join).unwrap_or_default();
        let gain = apart.iter().map(at_home).sum::<u64>().saturating_sub(at_home(&whole));
        if gain > whole.1.bytes / WORTHWHILE { apart } else { vec![whole] }
    };
    cells.iter().flat_map(merge_within).collect()
}

/// Joins neighbours that are mostly on the same node, or that have fewer than `least` bytes.
fn by_holder(stretches: impl Iterator<Item = Counted>, least: u64) -> Vec<Counted> {
    let holder = |stats: &CellStats| stats.top.first().map(|(node, _)| *node);
    let mut runs = Vec::<Counted>::new();
    for next in stretches {
        let belongs = |(_, last): &mut Counted| {
            holder(last) == holder(&next.1) || last.bytes.min(next.1.bytes) < least
        };
        let run = match runs.pop_if(belongs) {
            Some(last) => join(last, next),
            None => next,
        };
        runs.push(run);
    }
    runs
}

fn join((first, mut stats): Counted, (second, more): Counted) -> Counted {
    stats.merge(more);
    (ByteRange::new(first.start, second.end), stats)
}

/// The bytes that stay on their node if the node that has most is the one to write them.
fn at_home((_, stats): &Counted) -> u64 {
    stats.top.first().map_or(0, |(_, bytes)| *bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::testing::{KEY, cluster};

    const MIB: u64 = 1 << 20;

    /// The lengths in MiB of what becomes of a cell of 128 MiB, that two nodes hold in `turn`s.
    fn merged(turn: u64) -> Vec<u64> {
        let (cluster, cells) = (cluster(10, 2), [ByteRange::at(0, 128 * MIB)]);
        let (stretches, mut census) = (stretches(&cluster, &cells), Census::default());
        for node in 0..2 {
            let held = (node..128 * MIB / turn).step_by(2).map(|at| ByteRange::at(at * turn, turn));
            census.merge(Census::of(NodeId(node as u32), [held].into_iter(), &stretches, 0, KEY));
        }
        let merged = merge_stretches(&cluster, &cells, &stretches, census);
        assert!(merged.iter().all(|(range, stats)| range.len() == stats.bytes));
        merged.iter().map(|(range, _)| range.len() / MIB).collect()
    }

    #[test]
    fn a_cell_is_left_apart_only_where_its_holder_changes() {
        assert_eq!(merged(128 * MIB), [128]);
        assert_eq!(merged(64 * MIB), [64, 64]);
        assert_eq!(merged(32 * MIB), [32, 32, 32, 32]);
        assert_eq!(merged(MIB), [128]);
    }
}
