//! The way from one node to another, such that each of N nodes talks to about 2√N.
//!
//! The nodes stand in rows of about √N, and each column is a *group*. A letter goes along its sender's
//! row to the group of its addressee, and then within that group.

use crate::{Cluster, NodeId};

/// A node has a straight peer for every so many bytes of a stripe: 16 with the largest.
const STRIPE_PER_PEER: u64 = 1 << 16;

/// To how many nodes one node may send with no relay, besides its row and its group.
pub fn straight_peers(cluster: &Cluster) -> usize {
    (cluster.stripe / STRIPE_PER_PEER) as usize
}

/// The groups of one run.
#[derive(Debug, Clone, Copy)]
pub struct Groups {
    nodes: u32,
    count: u32,
}

impl Groups {
    /// The groups of a run of so many `nodes`.
    pub fn of(nodes: usize) -> Self {
        let nodes = nodes.max(1) as u32;
        Self { nodes, count: (nodes - 1).isqrt() + 1 }
    }

    /// The number of the group of `node`.
    pub fn group_of(self, node: NodeId) -> u32 {
        node.0 % self.count
    }

    /// The node through which letters `from` one node go `to` another. It may be either of them.
    pub fn relay(self, from: NodeId, to: NodeId) -> NodeId {
        let in_row = |row| NodeId(row * self.count + self.group_of(to));
        let beside = in_row(from.0 / self.count);
        if beside.0 < self.nodes {
            return beside;
        }
        // The last row is short. Its nodes borrow different rows, so that no relay has many more senders.
        in_row(self.group_of(from) % (self.nodes / self.count))
    }

    /// A third node for letters `from` one node `to` another, if the link between those is cut. It is not in
    /// the sender's group, whose links must carry nothing that waits for a third node.
    pub fn spare_relay(self, from: NodeId, to: NodeId) -> Option<NodeId> {
        let after = (1..self.nodes).map(|step| NodeId((to.0 + step) % self.nodes));
        let mut others = after.filter(|node| *node != self.relay(from, to));
        others.find(|node| self.group_of(*node) != self.group_of(from))
    }

    /// The node through which the root gives tasks to `node`, unless it gives them itself. Deputies are the
    /// second row, since the first has the root, and nodes that have children in the tree.
    pub fn deputy(self, node: NodeId) -> Option<NodeId> {
        let deputy = NodeId(self.count + self.group_of(node));
        (node != NodeId(0) && node != deputy && deputy.0 < self.nodes).then_some(deputy)
    }

    /// The nodes that may keep the page with this `number`, in order of preference.
    pub fn keepers(self, number: u32) -> impl Iterator<Item = NodeId> {
        // The pages of one keeper go to different nodes if it fails.
        let (others, turn) = (self.nodes - 1, number / self.nodes);
        let steps =
            std::iter::once(0).chain((0..others).map(move |it| 1 + (turn % others + it) % others));
        // They are counted from the end, since the root has other work.
        steps.map(move |step| NodeId(others - (number % self.nodes + step) % self.nodes))
    }
}
