//! The root's record of the nodes and ranks that have arrived while a job joins.
//!
//! # Invariants
//!
//! 1. A request that is repeated gets the same answer, and changes nothing.
//! 2. A node's parent has a lower number, and has at most [`FAN_IN`] nodes as children.
//! 3. Joining succeeds only if as many ranks have arrived as the job has, and none of them twice.
//! 4. Ranks of two of Slurm's steps never join.

use std::collections::BTreeMap;

use crate::codec::encode;
use crate::message::aggregator::MAX_NODES;
use crate::message::job::{Arrive, FAN_IN, MAX_NODE_RANKS, Node, TreePosition};
use crate::{NodeId, Rank, SheafError, Status, invariant};

/// See the module's description.
#[derive(Debug)]
pub struct Arrivals {
    size: u32,
    /// By number, each with the address at which its children attach.
    nodes: Vec<(Node, String)>,
    /// The numbers of those nodes, by that address.
    numbers: BTreeMap<String, usize>,
    /// Each with the ticket of the first process to arrive as that rank.
    ranks: BTreeMap<Rank, u64>,
    /// The first that any rank has named.
    slurm_step: Option<String>,
    /// The first thing found wrong with a rank's settings.
    error: Option<SheafError>,
}

impl Arrivals {
    /// The record for a job of `size` ranks, whose `root` takes children at `tree_address`.
    pub fn new(size: u32, root: Node, tree_address: String) -> Self {
        let numbers = BTreeMap::from([(tree_address.clone(), 0)]);
        Self {
            size,
            nodes: vec![(root, tree_address)],
            numbers,
            ranks: BTreeMap::new(),
            slurm_step: None,
            error: None,
        }
    }

    /// Gives a node its position in the tree, unless the job is complete without it.
    pub fn place_node(&mut self, node: Node, tree_address: String) -> Option<TreePosition> {
        if self.is_complete() {
            return None;
        }
        let number = *self.numbers.entry(tree_address.clone()).or_insert_with(|| {
            self.nodes.push((node, tree_address));
            self.nodes.len() - 1
        });
        let (_, parent) = &self.nodes[number.saturating_sub(1) / FAN_IN as usize];
        Some(TreePosition { node: NodeId(number as u32), parent: parent.clone() })
    }

    /// Counts a rank. Returns false if the job was complete without this process. A rank with bad
    /// settings is counted, so that it learns of the error together with the others.
    pub fn count_rank(&mut self, arrival: Arrive) -> bool {
        let Arrive { rank, ticket, size, node_ranks, slurm_step, mistake } = arrival;
        if self.is_complete() {
            return self.ranks.get(&rank) == Some(&ticket);
        }
        let twice = (*self.ranks.entry(rank).or_insert(ticket) != ticket)
            .then(|| format!("two processes claim to be rank {rank}"));
        let disagrees = (size != self.size).then(|| {
            format!(
                "ranks disagree: rank {rank} has a job of {size} ranks, and rank 0's node of {}",
                self.size
            )
        });
        let crowded = (node_ranks > MAX_NODE_RANKS)
            .then(|| format!("a node may have at most {MAX_NODE_RANKS} ranks: see SHEAF_NODE"));
        let other_step = slurm_step.and_then(|step| self.note_step(step));
        let error =
            other_step.or(disagrees).or(twice).or(crowded).map(|why| Status::Invalid.because(why));
        self.error = self.error.take().or(mistake).or(error);
        true
    }

    /// Says what is wrong, if another rank is in another step.
    fn note_step(&mut self, step: String) -> Option<String> {
        let first = self.slurm_step.get_or_insert_with(|| step.clone());
        (*first != step).then(|| {
            format!(
                "ranks are in Slurm's steps {first} and {step}, so srun may have run within another \
                 launcher. Unset the outer one's variables, or use sheaf_join_comm"
            )
        })
    }

    /// Whether every rank has arrived.
    pub fn is_complete(&self) -> bool {
        self.ranks.len() >= self.size as usize
    }

    /// Whether it is known already if joining succeeds.
    pub fn is_settled(&self) -> bool {
        self.is_complete() || self.error.is_some()
    }

    /// The names of the ranks that have not arrived.
    pub fn missing_ranks(&self) -> Vec<String> {
        let missing = (0..self.size).map(Rank).filter(|rank| !self.ranks.contains_key(rank));
        missing.map(|rank| format!("rank {rank}")).collect()
    }

    /// The run's nodes by number. Call this once the record [is settled](Self::is_settled).
    ///
    /// # Errors
    /// If a rank has bad settings, or if an aggregator could not be told of the nodes in one
    /// message, which has room for `max_bytes` of names and addresses.
    pub fn nodes(&self, max_bytes: usize) -> Result<Vec<Node>, SheafError> {
        let nodes: Vec<_> = self.nodes.iter().map(|(node, _)| node.clone()).collect();
        if nodes.len() > MAX_NODES || encode(&nodes).len() > max_bytes {
            return Err(Status::Invalid.because(format!(
                "a job may have at most {MAX_NODES} nodes, with {max_bytes} bytes of names and \
                 addresses; this one has {} nodes",
                nodes.len()
            )));
        }
        self.error.clone().map_or(Ok(()), Err)?;
        invariant!(self.is_complete(), "joining succeeds only when every rank has arrived");
        Ok(nodes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(number: u32) -> Node {
        Node { name: format!("n{number}"), address: "10.0.0.1:1".into() }
    }

    fn job_of(size: u32) -> Arrivals {
        Arrivals::new(size, node(0), "0".into())
    }

    fn arrival(rank: u32, ticket: u64) -> Arrive {
        Arrive { rank: Rank(rank), ticket, size: 2, node_ranks: 1, slurm_step: None, mistake: None }
    }

    #[test]
    fn the_tree_fills_level_by_level_and_asking_again_gives_the_same_position() {
        let mut job = job_of(100);
        let mut place = |number: u32| {
            let position = job.place_node(node(number), number.to_string()).unwrap();
            assert_eq!(position.node, NodeId(number));
            position.parent
        };
        assert!((1..=FAN_IN).all(|number| place(number) == "0"));
        assert!((FAN_IN + 1..=2 * FAN_IN).all(|number| place(number) == "1"));
        assert_eq!(place(2 * FAN_IN + 1), "2");
        assert_eq!(place(5), "0");
    }

    #[test]
    fn a_complete_job_refuses_newcomers_but_not_repeated_requests() {
        let mut job = job_of(2);
        assert!(job.count_rank(arrival(0, 70)) && job.count_rank(arrival(0, 70)));
        assert_eq!(job.missing_ranks(), ["rank 1"]);
        assert!(job.nodes(100).unwrap_err().is_broken_invariant());

        assert!(job.count_rank(arrival(1, 71)) && job.count_rank(arrival(1, 71)));
        assert!(!job.count_rank(arrival(1, 99)));
        assert!(job.place_node(node(1), "1".into()).is_none());
        assert_eq!(job.nodes(100), Ok(vec![node(0)]));
    }

    #[test]
    fn ranks_of_two_steps_do_not_join() {
        let joins = |steps: [Option<&str>; 2]| {
            let mut job = job_of(2);
            for (rank, step) in (0..).zip(steps) {
                job.count_rank(Arrive { slurm_step: step.map(str::to_owned), ..arrival(rank, 70) });
            }
            job.nodes(100).is_ok()
        };
        assert!(joins([Some("7.0"), Some("7.0")]) && joins([None, Some("7.0")]));
        assert!(!joins([Some("7.0"), Some("7.1")]));
    }

    #[test]
    fn one_rank_with_bad_settings_fails_joining_for_all() {
        for (bad, message) in [
            (arrival(0, 99), "two processes claim to be rank 0"),
            (Arrive { mistake: Some(Status::Invalid.because("typo")), ..arrival(1, 71) }, "typo"),
            (Arrive { size: 3, ..arrival(1, 71) }, "rank 1 has a job of 3 ranks"),
            (Arrive { node_ranks: MAX_NODE_RANKS + 1, ..arrival(1, 71) }, "see SHEAF_NODE"),
        ] {
            let mut job = job_of(2);
            job.count_rank(arrival(0, 70));
            assert!(job.count_rank(bad) && job.is_settled());
            job.count_rank(arrival(1, 71));
            assert!(job.nodes(100).unwrap_err().message.contains(message), "{message}");
        }
    }
}
