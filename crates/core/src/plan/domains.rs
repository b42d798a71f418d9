//! Which aggregator is first in line for which cells.
//!
//! Given any aggregator, every cell is assigned exactly once. That only says who tries first: the
//! [`super::Schedule`] may move any cell later.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::census::CellStats;
use crate::NodeId;

/// How cells are grouped before they are assigned.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Domains {
    /// One contiguous domain for each aggregator, as in classic two-phase I/O.
    ///
    /// No gain was measured, and it is off because 32 GB took 6.9 s against 6.5 to 6.7. Turn it on
    /// only to compare with the classic method. See journal/domains.md.
    Contiguous,
    /// Whichever of the next two suits the call. Ranks that have many bytes write those themselves.
    #[default]
    Local,
    /// Each cell is a range of the file, and goes to the node that holds most of it.
    ///
    /// Forcing it speeds up a restart on another grid: 3.5 s against 3.9 with pieces of 1 KiB. It
    /// is not forced because the save then took 3.0 s against 1.4. Force it if a checkpoint is read
    /// on other grids far more often than it is saved. See journal/gathering.md.
    Exchange,
    /// Each cell has the bytes of one node, unless the pieces are tiny or the save inherits.
    ///
    /// Forcing it also gathers saves of less than a group a node. It is not forced because those
    /// gain little, and their restart takes nearly twice as long. Force it to measure that on your
    /// own load. See journal/gathering.md.
    Gather,
}

impl FromStr for Domains {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "contiguous" => Ok(Self::Contiguous),
            "local" => Ok(Self::Local),
            "exchange" => Ok(Self::Exchange),
            "gather" => Ok(Self::Gather),
            _ => Err("expected local, contiguous, exchange or gather"),
        }
    }
}

/// Assigns `cells` to aggregators in equal shares of the cost, each as far as possible to one that runs
/// where its bytes are. `homes` has each aggregator's node, if that is a node of the job.
///
/// Gives the numbers of each aggregator's cells, with those last of which its node holds least.
/// If each cell has only one node's bytes, they are in file order instead.
pub fn assign_domains(
    domains: Domains,
    cells: &[&CellStats],
    homes: &[Option<NodeId>],
) -> Vec<Vec<usize>> {
    assign_part(domains, cells, homes, 0)
}

/// As [`assign_domains`], for a part of a call in whose other parts each aggregator has a share of `elsewhere`.
/// One may use that up on cells that only its node holds, since the node may hold less of the other parts.
pub(crate) fn assign_part(
    domains: Domains,
    cells: &[&CellStats],
    homes: &[Option<NodeId>],
    elsewhere: u64,
) -> Vec<Vec<usize>> {
    let runs = match domains {
        Domains::Contiguous => equal_runs(cells, homes.len()),
        _ => (0..cells.len()).map(|cell| cell..cell + 1).collect(),
    };
    let cost_of =
        |run: &Range<usize>| cells[run.clone()].iter().map(|cell| cell.cost()).sum::<u64>();
    let share = cost_of(&(0..cells.len())).div_ceil(homes.len().max(1) as u64);
    let has_room = |load: u64, cost: u64| match domains {
        Domains::Contiguous => load == 0,
        _ => load == 0 || load + cost / 2 <= share,
    };

    let mut assigned = vec![(0, Vec::new()); homes.len()];
    let mut unassigned: BTreeMap<usize, Range<usize>> = runs.into_iter().enumerate().collect();
    for (run, aggregator) in claims(&unassigned, cells, homes) {
        let (load, domain) = &mut assigned[aggregator];
        let fits = |run: &Range<usize>| {
            let lent = cells[run.start].sole_holder().map_or(0, |_| elsewhere);
            has_room(u64::saturating_sub(*load, lent), cost_of(run))
        };
        if unassigned.get(&run).is_some_and(fits) {
            let run = unassigned.remove(&run).unwrap_or_default();
            *load += cost_of(&run);
            domain.extend(run);
        }
    }
    // The cells of one node go to as few aggregators as can be. If all aggregators pulled from the
    // same few nodes at once, the other nodes would be idle.
    let holder_of = |run: &Range<usize>| cells[run.start].sole_holder().filter(|_| run.len() == 1);
    let mut rest: Vec<_> = unassigned.into_values().collect();
    rest.sort_by_key(holder_of);
    let mut last = None;
    let weighed = |load: u64, aggregator: usize| (load, homes[aggregator].is_none(), aggregator);
    let mut by_load: BTreeSet<_> = (0..homes.len()).map(|it| weighed(assigned[it].0, it)).collect();
    for run in rest {
        let (holder, cost) = (holder_of(&run), cost_of(&run));
        let lightest = || by_load.first().map(|&(.., aggregator)| aggregator);
        let same = last.filter(|&(before, aggregator): &(_, usize)| {
            holder.is_some() && before == holder && has_room(assigned[aggregator].0, cost)
        });
        let Some(aggregator) = same.map(|(_, it)| it).or_else(lightest) else { break };
        by_load.remove(&weighed(assigned[aggregator].0, aggregator));
        assigned[aggregator].0 += cost;
        by_load.insert(weighed(assigned[aggregator].0, aggregator));
        assigned[aggregator].1.extend(run);
        last = Some((holder, aggregator));
    }
    // In file order, an aggregator takes gathered cells from each of its nodes in turn.
    if cells.iter().all(|cell| cell.bytes == 0 || cell.sole_holder().is_some()) {
        assigned.iter_mut().for_each(|(_, domain)| domain.sort_unstable());
    }
    assigned.into_iter().map(|(_, domain)| domain).collect()
}

/// Splits the cells into at most `count` runs of about equal cost.
fn equal_runs(cells: &[&CellStats], count: usize) -> Vec<Range<usize>> {
    let total: u128 = cells.iter().map(|cell| u128::from(cell.cost())).sum();
    let (mut runs, mut before) = (BTreeMap::new(), 0);
    for (index, cell) in cells.iter().enumerate() {
        let middle = before + u128::from(cell.cost()) / 2;
        runs.entry(middle * count as u128 / (total + 1)).or_insert(index..index).end = index + 1;
        before += u128::from(cell.cost());
    }
    runs.into_values().collect()
}

/// Pairs of a run and an aggregator whose node holds some of it, the largest fractions first.
fn claims(
    runs: &BTreeMap<usize, Range<usize>>,
    cells: &[&CellStats],
    homes: &[Option<NodeId>],
) -> Vec<(usize, usize)> {
    let mut residents = BTreeMap::<NodeId, Vec<usize>>::new();
    for (aggregator, home) in homes.iter().enumerate() {
        home.map(|home| residents.entry(home).or_default().push(aggregator));
    }
    let mut claims = Vec::new();
    for (&run, range) in runs {
        let (mut held, mut bytes) = (BTreeMap::<NodeId, u64>::new(), 0);
        for cell in &cells[range.clone()] {
            bytes += cell.bytes;
            cell.top.iter().for_each(|(node, bytes)| *held.entry(*node).or_default() += bytes);
        }
        for (node, held) in held {
            let fraction = u128::from(held) * 1024 / u128::from(bytes.max(1));
            let aggregators = residents.get(&node).into_iter().flatten();
            claims.extend(aggregators.map(|aggregator| (Reverse(fraction), run, *aggregator)));
        }
    }
    claims.sort_unstable();
    claims.into_iter().map(|(_, run, aggregator)| (run, aggregator)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign_held(domains: Domains, holders: &[(u32, u64)]) -> Vec<Vec<usize>> {
        let stats = |&(node, bytes)| CellStats {
            bytes,
            top: vec![(NodeId(node), bytes)],
            ..CellStats::default()
        };
        let cells: Vec<_> = holders.iter().map(stats).collect();
        assign_domains(
            domains,
            &cells.iter().collect::<Vec<_>>(),
            &[Some(NodeId(0)), Some(NodeId(1))],
        )
    }

    #[test]
    fn contiguous_domains_are_equal_in_cost_and_go_where_their_bytes_are() {
        let assigned = assign_held(Domains::Contiguous, &[(1, 30), (0, 10), (1, 10), (0, 10)]);
        assert_eq!(assigned, [vec![1, 2, 3], vec![0]]);
    }

    #[test]
    fn an_aggregator_takes_turns_between_its_own_node_and_one_other() {
        let bands = [[0, 1, 2, 3]; 3].concat();
        let cells: Vec<_> = bands.iter().map(|node| (*node, 10)).collect();
        let nodes_of = |domain: &Vec<usize>| Vec::from_iter(domain.iter().map(|cell| bands[*cell]));
        let assigned: Vec<_> = assign_held(Domains::Local, &cells).iter().map(nodes_of).collect();
        assert_eq!(assigned, [[0, 2, 0, 2, 0, 2], [1, 3, 1, 3, 1, 3]]);
    }

    #[test]
    fn local_cells_stay_at_home_until_it_is_full() {
        let assigned = assign_held(Domains::Local, &[(0, 10), (1, 10), (0, 10), (0, 10)]);
        assert_eq!(assigned, [vec![0, 2], vec![1, 3]]);
    }
}
