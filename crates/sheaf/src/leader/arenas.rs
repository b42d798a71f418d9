//! A leader's slots of shared memory, each of which holds one window.

use std::sync::Arc;

use sheaf_aggregator::FILLED_STRIPES;
use sheaf_core::Cluster;
use sheaf_net::{Arena, Host};

use crate::settings::Settings;

/// How many stripes' worth of slots the aggregator in this process has. Its budget bounds them too.
const OWN_STRIPES: u64 = 80;
/// The same, for an aggregator of [`sheaf_aggregator::Size::Small`].
const SMALL_OWN_STRIPES: u64 = 24;
/// How many windows may be on their way to or from other aggregators. With only two, such an
/// aggregator would often be idle.
const REMOTE_WINDOWS: u64 = 4;

/// This node's aggregator and the others have separate slots. If they shared them, two aggregators
/// could each hold the slots that the other is waiting for.
pub struct Arenas {
    /// For the aggregator in this process.
    pub own: Arena,
    /// For the same, while ranks are filling all of those.
    pub filled: Arena,
    /// For all other aggregators.
    pub remote: Arena,
}

impl Arenas {
    pub fn new(host: &Host, cluster: &Cluster, settings: &Settings) -> Self {
        let size = cluster.group_bytes();
        let arena =
            |stripes| Arena::new(host, (stripes * cluster.stripe / size) as usize, size as usize);
        let own = if settings.memory_group.is_some() { SMALL_OWN_STRIPES } else { OWN_STRIPES };
        let arenas = Self {
            own: arena(own),
            filled: arena(FILLED_STRIPES),
            remote: arena(REMOTE_WINDOWS * cluster.width() as u64),
        };
        if settings.memory_group.is_some() {
            // Several leaders then share the node's 128 MB, which leaves no stripes for other
            // aggregators' slots.
            arenas.remote.close();
        }
        if !settings.shared_windows {
            arenas.close();
        }
        arenas
    }

    /// Gives the memory of idle slots back to the kernel.
    pub fn release(&self) {
        self.own.release();
        self.filled.release();
        self.remote.release();
    }

    pub fn close(&self) {
        self.own.close();
        self.filled.close();
        self.remote.close();
    }
}

/// Releases the idle slots when it is dropped.
pub struct ReleaseSlots(pub Arc<Arenas>);

impl Drop for ReleaseSlots {
    fn drop(&mut self) {
        self.0.release();
    }
}
