//! One round of reclaiming: list each server, read the catalog, delete on each server.

use std::collections::BTreeSet;

use sheaf_core::{AttemptId, ObjectId};

use crate::server::SERVERS;
use crate::world::{Sight, World};
use crate::{Bug, Scenario};

#[derive(Debug, Clone, Copy)]
enum PlannedTask {
    List(usize),
    Snapshot,
    Delete(usize),
}

use PlannedTask::{Delete, List, Snapshot};

const ROUND: [PlannedTask; 5] = [List(0), List(1), Snapshot, Delete(0), Delete(1)];
const BACKWARDS: [PlannedTask; 5] = [Snapshot, List(0), List(1), Delete(0), Delete(1)];

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Reclaimer {
    done: usize,
    doomed: [BTreeSet<ObjectId>; SERVERS],
    /// What the snapshot showed, for as long as a listing is yet to come.
    needs: Option<Needs>,
    pub deleted: BTreeSet<ObjectId>,
}

/// What must not be reclaimed.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Needs {
    open: BTreeSet<AttemptId>,
    named: BTreeSet<ObjectId>,
}

impl Needs {
    pub fn of(snapshot: &sheaf_catalog::Snapshot, with_holds: bool) -> Self {
        let kept = snapshot.files.values().flat_map(|file| &file.checkpoints);
        let held = snapshot.open.iter().filter(|_| with_holds).flat_map(|open| &open.holds);
        let parts = kept.chain(held).flat_map(|kept| &kept.root.parts);
        Self {
            open: snapshot.open.iter().map(|open| open.id).collect(),
            named: parts.map(|part| part.object).collect(),
        }
    }

    pub fn include(&self, object: &ObjectId) -> bool {
        self.open.contains(&object.attempt) || self.named.contains(object)
    }
}

impl World {
    /// The reclaimer's next step, if its round has one left.
    pub(crate) fn reclaim(&mut self, scenario: &Scenario) -> Option<()> {
        let round = if scenario.has(Bug::SnapshotBeforeList) { BACKWARDS } else { ROUND };
        let Reclaimer { done, doomed, needs, deleted } = &mut self.reclaimer;
        match *round.get(*done)? {
            List(server) => doomed[server].extend(self.servers[server].objects.keys()),
            Snapshot => {
                *needs =
                    Some(Needs::of(&self.catalog.snapshot(), !scenario.has(Bug::IgnoresHolds)));
            }
            Delete(server) => {
                self.servers[server].objects.retain(|id, _| !doomed[server].contains(id));
                self.sight = (!doomed[server].is_empty()).then_some(Sight::Reclaimed);
                deleted.append(&mut doomed[server]);
            }
        }
        *done += 1;
        if let Some(needs) = needs.take_if(|_| matches!(round.get(*done), Some(Delete(_)))) {
            doomed.iter_mut().for_each(|listed| listed.retain(|object| !needs.include(object)));
        }
        Some(())
    }
}
