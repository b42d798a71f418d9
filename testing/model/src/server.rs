//! A storage server: objects that are open or sealed, and leases on what the catalog said.
//!
//! The message that tells a server of a fence is left out. It can be lost, so nothing may rest on it.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::image::Part;
use sheaf_core::{AttemptId, Boot, Epoch, ObjectId};
use sheaf_net::InjectedBug;

use crate::Scenario;
use crate::catalog::CatalogState;

pub const SERVERS: usize = 2;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Object {
    /// The boot in which the server took its bytes.
    boot: Boot,
    sealed: bool,
    bytes_synced: bool,
    name_synced: bool,
}

impl Object {
    fn is_durable(&self) -> bool {
        self.sealed && self.bytes_synced && self.name_synced
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Server {
    boot: Boot,
    pub objects: BTreeMap<ObjectId, Object>,
    /// The attempts that the catalog showed open less than a lease ago, and their fences then.
    leases: BTreeMap<AttemptId, BTreeSet<Epoch>>,
}

impl Server {
    /// Takes a write, under a lease that it has or now asks for, or refuses it.
    pub fn write(
        &mut self,
        id: ObjectId,
        catalog: &CatalogState,
        scenario: &Scenario,
    ) -> Option<Boot> {
        if !scenario.has_injected(InjectedBug::NoFence) {
            let ask = || catalog.read(async |ledger| ledger.fences(id.attempt).await);
            let fenced = self.leases.remove(&id.attempt).or_else(ask)?;
            if self.leases.entry(id.attempt).or_insert(fenced).contains(&id.epoch) {
                return None;
            }
        }
        self.objects.insert(id, Object { boot: self.boot, ..Object::default() });
        Some(self.boot)
    }

    /// The catalog recorded the fence of `id` one lease ago, so any lease from before that is over.
    pub fn expire_lease(&mut self, id: ObjectId) {
        self.leases.retain(|attempt, fenced| *attempt != id.attempt || fenced.contains(&id.epoch));
    }

    pub fn seal(&mut self, part: &Part, scenario: &Scenario) {
        let is_open = |object: &&mut Object| !object.sealed && part.boot == self.boot;
        if let Some(object) = self.objects.get_mut(&part.object).filter(is_open) {
            object.sealed = true;
            object.bytes_synced = !scenario.has_injected(InjectedBug::NoDataSync);
            object.name_synced = !scenario.has_injected(InjectedBug::NoFolderSync);
        }
    }

    fn find(&self, part: &Part) -> Option<&Object> {
        self.objects.get(&part.object).filter(|object| object.boot == part.boot)
    }

    /// Whether the server says that it has the part. An injected bug can make that untrue.
    pub fn confirms(&self, part: &Part) -> bool {
        self.find(part).is_some_and(|object| object.sealed)
    }

    /// Whether the part would survive a loss of power.
    pub fn holds_durably(&self, part: &Part) -> bool {
        self.find(part).is_some_and(Object::is_durable)
    }

    pub fn restart(&mut self) {
        self.boot.0 += 1;
        self.leases.clear();
        self.objects.retain(|_, object| object.is_durable());
    }

    pub fn wipe(&mut self) {
        self.objects.clear();
        self.restart();
    }
}
