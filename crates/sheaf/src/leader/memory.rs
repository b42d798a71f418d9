//! A leader's part of its node's [`MemoryPlan`], and the shared memory in which all its large buffers lie.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::memory::MemoryPlan;
use sheaf_core::{Cluster, timeouts};
use sheaf_net::{Arena, Budget, Buffer, Host};

use super::painter::Painter;
use crate::settings::Settings;

pub struct LeaderMemory {
    pub plan: MemoryPlan,
    /// For other aggregators. If they shared the budget of this node's own, two aggregators could each hold
    /// the memory that the other is waiting for.
    pub parcels: Budget,
    /// Whoever holds some of this waits only for a rank.
    pub packets: Budget,
    pub arena: Arena,
    pub painter: Arc<Painter>,
    /// The slots that an aggregator on this node is copying, by their tickets.
    lent: Arc<Mutex<BTreeMap<u64, Buffer>>>,
}

impl LeaderMemory {
    pub fn new(host: &Host, cluster: &Cluster, settings: &Settings) -> Self {
        let plan = MemoryPlan::of_node(settings.memory_group.is_some(), cluster);
        let has_aggregator = cluster.aggregators.is_empty();
        // A leader that shares its limit keeps more than this only while its aggregator has a permit.
        sheaf_net::retain_buffers(plan.buffers_of_leader(has_aggregator && !plan.is_shared));
        let slots = if settings.shared_windows { plan.slots_of_leader(has_aggregator) } else { 0 };
        let packets = Budget::new(plan.packets);
        let arena = Arena::new(host, slots, cluster.group_bytes() as usize);
        Self {
            plan,
            painter: Painter::new(host, cluster, arena.clone(), packets.clone()),
            parcels: Budget::new(plan.parcels),
            packets,
            arena,
            lent: Arc::default(),
        }
    }

    /// Keeps `parcel` until its ticket is returned, or its time is up. The borrower only reads, so one that
    /// is paused can spoil nothing but its own copy.
    pub fn lend(&self, host: &Host, parcel: Buffer) -> u64 {
        let ticket = host.random();
        self.lent.lock().insert(ticket, parcel);
        let lent = Arc::downgrade(&self.lent);
        let expire = move |()| drop(lent.upgrade().map(|lent| lent.lock().remove(&ticket)));
        host.spawn(host.sleep(timeouts::SLOT_LOAN).map(expire).boxed());
        ticket
    }

    /// The parcel with this `ticket`, if it is still kept.
    pub fn take_back(&self, ticket: u64) -> Option<Buffer> {
        self.lent.lock().remove(&ticket)
    }

    /// Gives idle buffers and slots back to the kernel.
    pub fn release(&self) {
        sheaf_net::release_buffers();
        self.arena.release();
    }
}
