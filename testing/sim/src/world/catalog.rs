//! A catalog that never loses what it has applied, and is as unhelpful as its trait allows.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_catalog::{Catalog, CatalogError, Item, Ledger, MemoryCatalog, Selector, Snapshot, Swap};
use sheaf_core::catalog_log::LogPosition;
use sheaf_net::Host;

use super::{Condition, Site, Trigger, World};
use crate::Promise;

/// The latest that a swap lands after its caller was told that nothing is known.
const LATEST: Duration = Duration::from_secs(40);

/// The catalog's disk.
#[derive(Default)]
pub struct Records {
    applied: Mutex<Vec<Swap>>,
    memory: Mutex<Arc<MemoryCatalog>>,
    asked: Mutex<u64>,
}

fn at_once<T>(answer: impl Future<Output = Result<T, CatalogError>>) -> T {
    answer.now_or_never().and_then(Result::ok).expect("memory answers at once")
}

impl Records {
    fn memory(&self) -> Arc<MemoryCatalog> {
        self.memory.lock().clone()
    }

    pub(super) fn apply(&self, swap: &Swap) -> bool {
        let is_applied = at_once(self.memory().swap(swap));
        self.applied.lock().extend(is_applied.then(|| swap.clone()));
        is_applied
    }

    /// How many swaps it has been asked for, whether they were applied or not.
    pub fn swaps_asked(&self) -> u64 {
        *self.asked.lock()
    }

    /// Every swap that the catalog has applied.
    pub fn back_up(&self) -> Vec<Swap> {
        self.applied.lock().clone()
    }

    /// The positions that the log has reached since `backup` was restored.
    pub fn positions_since(&self, host: &Host, backup: &[Swap]) -> Vec<LogPosition> {
        let replay = Self::default();
        let position = || {
            let snapshot = Ledger::new(host, replay.memory()).snapshot().now_or_never();
            Some(snapshot?.ok()?.head.position)
        };
        replay.restore(backup);
        let restored = position();
        let position_after = |swap: Swap| {
            replay.apply(&swap);
            position().filter(|it| Some(*it) != restored)
        };
        self.back_up().into_iter().skip(backup.len()).filter_map(position_after).collect()
    }

    pub fn restore(&self, backup: &[Swap]) {
        (*self.applied.lock(), *self.memory.lock()) = Default::default();
        backup.iter().for_each(|swap| _ = self.apply(swap));
    }
}

impl World {
    /// Whether the catalog is marked as outdated, seen from outside the world.
    pub fn is_catalog_outdated(&self, host: &Host) -> bool {
        let policy = Ledger::new(host, self.records.memory()).peek_policy().now_or_never();
        matches!(policy, Some(Err(CatalogError::Outdated(_))))
    }

    /// What the catalog holds, seen from outside the world. It may be marked as outdated only while
    /// the model ignores it, and then seems empty.
    pub fn snapshot(&self, host: &Host) -> Snapshot {
        match Ledger::new(host, self.records.memory()).snapshot().now_or_never() {
            Some(Err(CatalogError::Outdated(why))) => {
                if !self.history.ignores_catalog() {
                    self.violate(Promise::Recoverable, format!("the catalog is refused: {why}"));
                }
                Snapshot::default()
            }
            answer => at_once(std::future::ready(answer.expect("memory answers at once"))),
        }
    }
}

/// What the catalog's process serves.
#[derive(Clone)]
pub struct Served {
    pub world: Arc<World>,
    pub host: Host,
    pub incarnation: u64,
}

impl Served {
    async fn apply_after(self, delay: Duration, swap: Swap) -> bool {
        let Self { world, host, incarnation } = self;
        host.sleep(delay).await;
        let is_applied = world.records.apply(&swap);
        // The record of the maintenance owner changes often, and concerns no check.
        if is_applied && swap.expect.iter().any(|(key, _)| key != "duty") {
            let snapshot = world.snapshot(&host);
            // A swap that was meant for an earlier start may land now, and does not verify this one.
            let verified = snapshot.head.verified.filter(|verified| *verified == incarnation);
            world.fault_log.note_verified(verified, world.now());
            world.fences.observe(&world, &snapshot);
            world.history.observe(&world, &snapshot);
        }
        host.sleep(world.disk_latency(Site::Catalog)).await;
        is_applied
    }
}

#[async_trait]
impl Catalog for Served {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        self.world.records.memory().read(selectors).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        let World { rng, conditions, records, .. } = &*self.world;
        *records.asked.lock() += 1;
        if swap.write.iter().any(|(key, _)| key.starts_with("files/"))
            && let Some(catalog) = self.world.executor.running()
        {
            self.world.triggers.fire(Trigger::FileSwap, &catalog);
        }
        let apply = |delay| self.clone().apply_after(delay, swap.clone());
        let usual = self.world.disk_latency(Site::Catalog);
        if !conditions.has(Condition::UnreliableCatalog) {
            return Ok(apply(usual).await);
        }
        match rng.below(4) {
            0 => return Ok(apply(usual).await),
            1 => return Ok(apply(usual).then(|_| apply(usual)).await),
            2 => _ = apply(usual).await,
            _ => self.host.task(apply(rng.time(LATEST))).detach(),
        }
        self.world.count("swaps with unknown results");
        Err(CatalogError::Unreachable("it is dithering".into()))
    }
}
