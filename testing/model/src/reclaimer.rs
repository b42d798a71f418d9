//! One round of reclaiming on a cluster, by the [`Reclaimer`] that ships.
//!
//! This file only carries out that state machine's actions. A read of the catalog is one step, and
//! so is each server's share of a listing or a deletion. The other actions have the same result
//! whenever they happen, and are done as part of the step before them.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::catalog_log::{Head, LogPosition};
use sheaf_core::reclaim::{Action, Event, Objects, Reclaimer, Scope};
use sheaf_core::snapshot::Snapshot;
use sheaf_core::{ObjectId, ServerId};

use crate::catalog::CatalogState;
use crate::server::SERVERS;
use crate::world::{Observation, World};
use crate::{Bug, Scenario};

/// The process that reclaims.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Maintenance {
    reclaimer: Reclaimer,
    /// How many servers have done their share of the current action.
    servers_done: usize,
    /// What those servers have listed.
    listed: Objects,
    /// The catalog at the first read. Only [`Bug::SnapshotBeforeList`] keeps it.
    first_read: Option<CatalogState>,
    pub deleted: BTreeSet<ObjectId>,
}

impl Default for Maintenance {
    fn default() -> Self {
        let mut reclaimer = Reclaimer::default();
        reclaimer.start(Scope::Cluster);
        let (servers_done, listed, first_read, deleted) = Default::default();
        Self { reclaimer, servers_done, listed, first_read, deleted }
    }
}

impl Maintenance {
    fn handle(&mut self, event: Event<'_>) {
        self.reclaimer.handle(event).expect("the invariants of reclaiming hold");
    }

    /// The injected bugs are wrong answers, so the state machine needs no switch for them.
    fn read_catalog(&mut self, mut catalog: CatalogState, scenario: &Scenario) {
        if scenario.has(Bug::SnapshotBeforeList) {
            catalog = self.first_read.get_or_insert(catalog).clone();
        }
        let mut snapshot = Snapshot::default();
        let update = catalog.read(async |ledger| ledger.update(&mut snapshot).await);
        // This catalog is never replaced, so a position would only tell equal states apart.
        snapshot.head = Head::default();
        if scenario.has(Bug::IgnoresHolds) {
            snapshot.open.iter_mut().for_each(|open| open.holds.clear());
        }
        self.handle(Event::CatalogRead(&snapshot, update));
    }

    /// Counts one more server. After the last, gives what they all have listed.
    fn server_done(&mut self) -> Option<Objects> {
        self.servers_done = (self.servers_done + 1) % SERVERS;
        (self.servers_done == 0).then(|| std::mem::take(&mut self.listed))
    }

    /// The model has no drafts, its catalog is always durable, and its manifests are their roots.
    fn do_actions_without_a_step(&mut self) {
        loop {
            let event = match self.reclaimer.action() {
                Some(Action::RemoveAbandonedDrafts) => Event::DraftsRemoved,
                Some(Action::ReadManifests(roots)) => Event::ManifestsRead(
                    roots.iter().map(|root| Some(root.parts.iter().copied().collect())).collect(),
                ),
                Some(Action::MakeCatalogDurable { .. }) => {
                    Event::CatalogDurable(LogPosition::default())
                }
                _ => return,
            };
            self.handle(event);
        }
    }
}

impl World {
    /// The next step of reclaiming, if the round has one left.
    pub(crate) fn reclaim(&mut self, scenario: &Scenario) -> Option<()> {
        let maintenance = &mut self.maintenance;
        let id = ServerId(maintenance.servers_done as u16);
        let stored = &mut self.servers[maintenance.servers_done].objects;
        let on_server = stored.keys().map(|object| (id, *object));
        let failed = BTreeSet::new();
        match maintenance.reclaimer.action()? {
            Action::ReadCatalog => maintenance.read_catalog(self.catalog.clone(), scenario),
            Action::FindAttempts { .. } => {
                maintenance.listed.extend(on_server);
                if let Some(objects) = maintenance.server_done() {
                    let attempts = objects.iter().map(|(_, object)| object.attempt).collect();
                    maintenance.handle(Event::AttemptsFound { attempts, servers: BTreeMap::new() });
                }
            }
            Action::ListObjects(attempts) => {
                maintenance.listed.extend(on_server.filter(|it| attempts.contains(&it.1.attempt)));
                if let Some(objects) = maintenance.server_done() {
                    maintenance.handle(Event::ObjectsListed { objects, failed });
                }
            }
            Action::Delete(deletion) => {
                for (_, object) in deletion.objects.iter().filter(|(server, _)| *server == id) {
                    stored.remove(object);
                    maintenance.deleted.insert(*object);
                    self.observation = Some(Observation::Reclaimed);
                }
                if maintenance.server_done().is_some() {
                    maintenance.handle(Event::Deleted { failed });
                }
            }
            other => unreachable!("{other:?} was done with the step before"),
        }
        maintenance.do_actions_without_a_step();
        Some(())
    }
}
