//! The nodes that one aggregator has failed to reach.
//!
//! The fault may be the node's, or that of the one link. Either way the aggregator is as good as any for
//! tasks that need other nodes. It tries those that need such a node one at a time, after a rest,
//! until one succeeds.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Epoch, NodeId, timeouts};

/// How long to wait after a failure, when there have been this many `earlier` ones.
pub fn rest_after(earlier: u32) -> Duration {
    (timeouts::FIRST_AGGREGATOR_REST * (1 << earlier.min(8))).min(timeouts::LONGEST_AGGREGATOR_REST)
}

#[derive(Debug, Default)]
pub struct UnreachableNodes {
    nodes: BTreeMap<NodeId, Rest>,
    /// The running grant that was given although it needs one of these nodes.
    pub trial: Option<Epoch>,
}

#[derive(Debug, Default)]
struct Rest {
    failures: u32,
    until: Duration,
}

impl UnreachableNodes {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    /// Grants that fail together count as one failure. Gives the end of the rest from that node.
    ///
    /// A grant that has waited for the node `since` some moment has served that much of the rest.
    pub fn add(&mut self, node: NodeId, since: Duration, now: Duration) -> Duration {
        let rest = self.nodes.entry(node).or_default();
        if rest.until <= now {
            let until = (since + rest_after(rest.failures)).max(now + rest_after(0));
            *rest = Rest { failures: rest.failures + 1, until };
        }
        rest.until
    }

    /// Forgets the nodes that a task has `used` with success.
    pub fn remove(&mut self, used: impl Fn(NodeId) -> bool) {
        self.nodes.retain(|node, _| !used(*node));
    }

    /// Whether a task `needs` any of these nodes.
    pub fn any(&self, needs: impl Fn(NodeId) -> bool) -> bool {
        self.nodes.keys().copied().any(needs)
    }

    /// Whether the aggregator may now be given a task that `needs` these nodes.
    pub fn allows(&self, needs: impl Fn(NodeId) -> bool, now: Duration) -> bool {
        let is_barred = |rest: &Rest| self.trial.is_some() || rest.until > now;
        !self.nodes.iter().any(|(node, rest)| is_barred(rest) && needs(*node))
    }
}
