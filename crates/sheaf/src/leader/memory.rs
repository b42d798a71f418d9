//! A leader's part of its node's [`MemoryPlan`], and the shared memory in which all its large buffers lie.

use sheaf_core::Cluster;
use sheaf_core::memory::MemoryPlan;
use sheaf_net::{Arena, Budget, Host};

use crate::settings::Settings;

pub struct LeaderMemory {
    pub plan: MemoryPlan,
    /// For other aggregators. If they shared the budget of this node's own, two aggregators could each hold
    /// the memory that the other is waiting for.
    pub parcels: Budget,
    /// Whoever holds some of this waits only for a rank.
    pub packets: Budget,
    pub arena: Arena,
}

impl LeaderMemory {
    pub fn new(host: &Host, cluster: &Cluster, settings: &Settings) -> Self {
        let plan = MemoryPlan::of_node(settings.memory_group.is_some(), cluster);
        let has_aggregator = cluster.aggregators.is_empty();
        // A leader that shares its limit keeps more than this only while its aggregator has a permit.
        sheaf_net::retain_buffers(plan.buffers_of_leader(has_aggregator && !plan.is_shared));
        let slots = if settings.shared_windows { plan.slots_of_leader(has_aggregator) } else { 0 };
        Self {
            plan,
            parcels: Budget::new(plan.parcels),
            packets: Budget::new(plan.packets),
            arena: Arena::new(host, slots, cluster.group_bytes() as usize),
        }
    }

    /// Gives idle buffers and slots back to the kernel.
    pub fn release(&self) {
        sheaf_net::release_buffers();
        self.arena.release();
    }
}
