//! Which nodes of a save still have bytes to send, and which of them hold it up.
//!
//! A node's bytes leave only through its own cores. So whatever can be done without a slow node should be.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::NodeId;

/// Slow nodes have at most one part in so many of the bytes. To do without more would load all the others.
const SLOW_SHARE: u64 = 8;
/// A slow node has taken at least one part in so many longer than the median one.
const SLOW_LAG: u32 = 10;

#[derive(Debug, Default)]
struct Sender {
    tasks_left: usize,
    bytes: u64,
}

/// The nodes that have tasks of their own.
#[derive(Debug, Default)]
pub struct Senders {
    sending: BTreeMap<NodeId, Sender>,
    count: usize,
    bytes: u64,
    /// When the median one finished.
    usual_end: Option<Duration>,
    slow: BTreeSet<NodeId>,
}

impl Senders {
    /// Each of the `tasks` has so many bytes of one node.
    pub fn new(tasks: impl Iterator<Item = (NodeId, u64)>) -> Self {
        let mut senders = Self::default();
        for (node, bytes) in tasks {
            let sender = senders.sending.entry(node).or_default();
            sender.tasks_left += 1;
            sender.bytes = sender.bytes.saturating_add(bytes);
            senders.bytes = senders.bytes.saturating_add(bytes);
        }
        Self { count: senders.sending.len(), ..senders }
    }

    /// Notes that a task of `node` is done, when the save has taken `elapsed`.
    pub fn task_done(&mut self, node: NodeId, elapsed: Duration) {
        let Some(sender) = self.sending.get_mut(&node) else { return };
        sender.tasks_left -= 1;
        if sender.tasks_left == 0 {
            self.sending.remove(&node);
        }
        if 2 * self.sending.len() <= self.count {
            self.usual_end.get_or_insert(elapsed);
        }
    }

    /// Looks for slow nodes, when the save has taken `elapsed`. None is slow by less than `least_lag`.
    pub fn find_slow(&mut self, elapsed: Duration, least_lag: Duration) {
        let Some(usual) = self.usual_end.filter(|_| self.slow.is_empty()) else { return };
        let lag = self.tail(elapsed);
        if lag < least_lag.max(usual / SLOW_LAG) {
            return;
        }
        let bytes = self.sending.values().map(|it| it.bytes).fold(0, u64::saturating_add);
        // To do without them may mean to read all that they have written, which must cost far less than their lag.
        let time_to_read = usual.mul_f64(bytes as f64 / self.bytes.max(1) as f64);
        if bytes <= self.bytes / SLOW_SHARE && 2 * time_to_read <= lag {
            self.slow.extend(self.sending.keys());
        }
    }

    /// For how long half of the nodes have been done, when the save has taken `elapsed`.
    pub fn tail(&self, elapsed: Duration) -> Duration {
        self.usual_end.map_or(Duration::ZERO, |usual| elapsed.saturating_sub(usual))
    }

    /// Whether some may finish while others still send.
    pub fn are_several(&self) -> bool {
        self.count > 1
    }

    /// Whether `node` has a task that is not done.
    pub fn is_sending(&self, node: NodeId) -> bool {
        self.sending.contains_key(&node)
    }

    /// The nodes that have been found slow. They may have finished since.
    pub fn slow(&self) -> &BTreeSet<NodeId> {
        &self.slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// How many of 16 nodes are slow at `second`, if all but the `late` ones have finished after 40 s.
    fn slow_at(second: u32, late: u32, bytes_of_first: u64) -> usize {
        let bytes_of = |node| if node == 0 { bytes_of_first } else { 10 };
        let mut senders = Senders::new((0..16).map(|node| (NodeId(node), bytes_of(node))));
        (late..16).for_each(|node| senders.task_done(NodeId(node), 40 * SECOND));
        senders.find_slow(second * SECOND, 4 * SECOND);
        senders.slow().len()
    }

    #[test]
    fn nodes_are_slow_only_if_they_are_far_behind_and_have_few_of_the_bytes() {
        assert_eq!(slow_at(43, 1, 1), 0);
        assert_eq!(slow_at(45, 1, 10), 1);
        assert_eq!(slow_at(49, 2, 10), 0);
        assert_eq!(slow_at(50, 2, 10), 2);
        assert_eq!(slow_at(90, 3, 10), 0);
        assert_eq!(slow_at(90, 1, 100), 0);
    }
}
