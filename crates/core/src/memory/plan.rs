//! The one place where memory is shared out. Every bound on the bytes of a checkpoint follows from one number.
//!
//! - The shares of a plan never add up to more than that number.
//! - A task reserves from the shares in the order of their fields, so tasks cannot deadlock.

use crate::Cluster;
use crate::cluster::AggregatorConfig;

/// The MB of an aggregator's limit that are left to the program itself, its links, and slack.
const PROGRAM_MB: u64 = 64;
/// So many leaders of MPI-IO's jobs can do large tasks on one node at once, and so share its limit.
pub const MOST_SHARERS: usize = 4;

/// How the memory of an aggregator, and of the leader that it may be part of, is used. Sizes are in bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MemoryPlan {
    /// Tasks that have no turn yet.
    pub waiting: usize,
    /// How many tasks run at once.
    pub tasks: usize,
    /// The stripes' worth of indexes that each of those holds.
    pub index_stripes: u64,
    /// Windows, with their descriptions and parity. Strands borrow from this and from `transit`.
    pub windows: usize,
    /// Bytes on their way into or out of a window.
    pub transit: usize,
    /// Lists of pieces that are kept from call to call.
    pub listings: usize,
    /// In a leader, the parcels of other nodes' aggregators.
    pub parcels: usize,
    /// In a leader, the bytes in local sockets, on their way to or from ranks that share no slot.
    pub packets: usize,
    /// In a leader, the letters that it relays.
    pub relayed: usize,
    /// In a leader, the answers to other nodes' letters, until they have been sent.
    pub answers: usize,
    /// How much of `parcels` may hold the pages that a leader keeps. The rest takes the bytes that arrive.
    pub pages: usize,
    /// Whether other plans share its limit. It then keeps nothing between calls, and so has no slots.
    pub is_shared: bool,
}

impl MemoryPlan {
    /// The plan of an aggregator with a limit of so many MB, which is at least 128.
    pub fn within(limit_mb: u64, cluster: &Cluster) -> Self {
        Self::of_stripes((limit_mb - PROGRAM_MB) as usize, cluster)
    }

    /// The plan of a node's leader, with the aggregator in it. One that `is_shared` with others on its node,
    /// or with a storage server, has a part of the usual memory.
    pub fn of_node(is_shared: bool, cluster: &Cluster) -> Self {
        let whole = (AggregatorConfig::default_memory_mb() - PROGRAM_MB) as usize;
        let stripes = if is_shared { whole / MOST_SHARERS } else { whole };
        Self { is_shared, ..Self::of_stripes(stripes, cluster) }
    }

    /// Memory is counted in stripes, so that a simulation with tiny ones runs short in the same places.
    fn of_stripes(all: usize, cluster: &Cluster) -> Self {
        const WAITING: usize = 8;
        const INDEXES: usize = 6;
        let tasks = (all / 32).max(2);
        // The least has three windows with their parity, or two groups that are being rebuilt.
        let for_bytes = (all * 2 / 3).max(40);
        // By default eight narrow windows fit with their parity, or five of the widest.
        let of_128 = if cluster.width() > Cluster::NARROW_WIDTH { 94 } else { 76 };
        let windows = (for_bytes * of_128 / 128).max(32);
        let listings = all.saturating_sub(WAITING + tasks * INDEXES + for_bytes);
        let parcels = (all / 4).max(Cluster::MAX_WIDTH);
        let bytes = |stripes: usize| stripes * cluster.stripe as usize;
        Self {
            // A task is no smaller where stripes are tiny.
            waiting: WAITING * Cluster::MAX_STRIPE as usize,
            tasks,
            index_stripes: INDEXES as u64,
            windows: bytes(windows),
            transit: bytes(for_bytes - windows),
            listings: bytes(listings),
            parcels: bytes(parcels),
            packets: bytes((all / 24).max(4)),
            relayed: bytes(all / 12),
            answers: bytes(all / 24),
            pages: bytes(parcels / 2),
            is_shared: false,
        }
    }

    /// All that an aggregator has for the bytes of a checkpoint.
    pub fn for_bytes(&self) -> usize {
        self.windows + self.transit
    }

    /// The most that a leader has in buffers and slots together, busy or idle.
    pub fn buffers_of_leader(&self, has_aggregator: bool) -> usize {
        self.parcels + self.packets + if has_aggregator { self.for_bytes() } else { 0 }
    }

    /// How much of that may be in slots.
    pub fn slots_of_leader(&self, has_aggregator: bool) -> usize {
        match (self.is_shared, has_aggregator) {
            (true, _) => 0,
            (false, true) => self.parcels + self.windows,
            (false, false) => self.parcels,
        }
    }
}

/// The most bytes in one message that a rank sends or receives through its socket. It has room for two.
pub fn most_in_packet(cluster: &Cluster) -> usize {
    cluster.stripe as usize / 2
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    const MB: usize = 1_000_000;

    fn narrow_and_wide() -> [Cluster; 2] {
        [cluster(10, 0), Cluster { parity: 2, ..cluster(20, 0) }]
    }

    fn of_aggregator(plan: MemoryPlan) -> usize {
        let indexes = (plan.tasks * plan.index_stripes as usize) << 20;
        plan.waiting + indexes + plan.for_bytes() + plan.listings
    }

    #[test]
    fn an_aggregator_leaves_room_for_its_program_under_any_limit() {
        for cluster in narrow_and_wide() {
            for limit in [128, 200, 256, 512] {
                let plan = MemoryPlan::within(limit as u64, &cluster);
                assert!(of_aggregator(plan) + 40 * MB <= limit * MB, "{limit}: {plan:?}");
                assert!(plan.windows as u64 > cluster.group_bytes() && plan.transit > 0);
            }
        }
    }

    #[test]
    fn a_node_leaves_a_quarter_of_its_limit_as_slack() {
        for cluster in narrow_and_wide() {
            let plan = MemoryPlan::of_node(false, &cluster);
            let of_leader = plan.buffers_of_leader(false) + plan.relayed + plan.answers;
            assert!(of_leader <= 128 * MB * 3 / 4);
            assert!(of_leader + of_aggregator(plan) <= (128 + 256) * MB * 3 / 4);
            let shared = MemoryPlan::of_node(true, &cluster);
            assert!(MOST_SHARERS * shared.buffers_of_leader(false) <= 128 * MB * 3 / 4);
            assert!(MOST_SHARERS * shared.buffers_of_leader(true) <= (128 + 256) * MB * 3 / 4);
        }
    }
}
