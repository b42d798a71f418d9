//! Rounds against a catalog and a store that are plain values.
//!
//! Attempt `n` saves checkpoint `n`. Its manifest is its object of epoch 1, and its data are its
//! objects of later epochs.

use super::*;
use crate::records::{KeptCheckpoint, OpenAttempt, Purpose};
use crate::testing::{attempt, checkpoint, object, open_attempt, snapshot};
use crate::{Checkpoint, ObjectId};

const SERVER: ServerId = Part::IN_FOLDER;
const NEW_ENTRY: LogPosition = LogPosition { generation: 0, index: 99, nonce: 0 };
const SAVE: Purpose = Purpose::Save(Checkpoint(9));

#[derive(Default)]
struct Rig {
    reclaimer: Reclaimer,
    catalog: Snapshot,
    /// What the next read of the catalog reports.
    update: SnapshotUpdate,
    boot: Boot,
    stored: BTreeSet<ObjectId>,
    /// The data that each readable manifest names, by the manifest's own object.
    manifests: BTreeMap<ObjectId, Vec<ObjectId>>,
    is_server_down: bool,
    /// The names of the actions since the round began.
    actions: Vec<String>,
    deleted_at: Option<LogPosition>,
}

impl Rig {
    /// Stores checkpoint `number` with this `data`, some of which it may inherit.
    fn save(&mut self, number: u64, data: &[ObjectId]) -> KeptCheckpoint {
        self.stored.extend(data.iter().chain([&object(number, 1)]));
        self.manifests.insert(object(number, 1), data.to_vec());
        self.update.ended.push(attempt(number));
        checkpoint(number, data)
    }

    fn set_catalog(&mut self, kept: &[&KeptCheckpoint], open: &[OpenAttempt]) {
        let kept = Vec::from_iter(kept.iter().copied().cloned());
        let before = std::mem::replace(&mut self.catalog, snapshot(&kept, open));
        (self.update.files, self.update.open) = (before.files, before.open);
    }

    fn start(&mut self, scope: Scope) {
        self.actions.clear();
        self.reclaimer.start(scope);
    }

    fn round(&mut self, scope: Scope) {
        self.start(scope);
        self.finish();
    }

    fn finish(&mut self) {
        while self.reclaimer.action().is_some() {
            self.step();
        }
    }

    fn run_until(&mut self, is_reached: fn(&Action<'_>) -> bool) {
        while !is_reached(&self.reclaimer.action().expect("the round goes on")) {
            self.step();
        }
    }

    fn step(&mut self) {
        let action = self.reclaimer.action().expect("the round goes on");
        self.actions
            .push(format!("{action:?}").chars().take_while(|c| c.is_alphabetic()).collect());
        let failed = BTreeSet::from_iter(self.is_server_down.then_some(SERVER));
        let event = match action {
            Action::ReadCatalog => {
                Event::CatalogRead(&self.catalog, std::mem::take(&mut self.update))
            }
            Action::FindAttempts { skip } if skip.get(&SERVER) == Some(&self.boot) => {
                Event::NothingToList
            }
            Action::FindAttempts { .. } => Event::AttemptsFound {
                attempts: self.stored.iter().map(|object| object.attempt).collect(),
                servers: [(SERVER, self.boot)].into(),
            },
            Action::RemoveAbandonedDrafts => Event::DraftsRemoved,
            Action::ListObjects(attempts) => {
                let listed = self.stored.iter().filter(|it| attempts.contains(&it.attempt));
                let objects = listed.filter(|_| failed.is_empty()).map(|it| (SERVER, *it));
                Event::ObjectsListed { objects: objects.collect(), failed }
            }
            Action::ReadManifests(roots) => {
                let parts = |data: &Vec<_>| data.iter().map(|it| Part::in_folder(*it, 1)).collect();
                let read = |root: &Root| self.manifests.get(&root.parts[0].object).map(parts);
                Event::ManifestsRead(roots.into_iter().map(read).collect())
            }
            Action::MakeCatalogDurable { with_new_entry: true } => Event::CatalogDurable(NEW_ENTRY),
            Action::MakeCatalogDurable { .. } => Event::CatalogDurable(self.catalog.head.position),
            Action::Delete(Deletion { objects, position }) => {
                let goes = |it: &ObjectId| objects.contains(&(SERVER, *it));
                self.stored.retain(|object| self.is_server_down || !goes(object));
                self.deleted_at = Some(position);
                Event::Deleted { failed }
            }
        };
        self.reclaimer.handle(event).unwrap();
    }

    /// The attempt and the epoch of each object that is left.
    fn left(&self) -> Vec<(u64, u32)> {
        self.stored.iter().map(|object| (object.attempt.run.0, object.epoch.0)).collect()
    }

    /// Checkpoint 2 has replaced checkpoint 1, and inherits one of its two objects.
    fn after_a_partial_save() -> Self {
        let mut rig = Self::default();
        rig.save(1, &[object(1, 2), object(1, 3)]);
        let second = rig.save(2, &[object(1, 2), object(2, 2)]);
        rig.set_catalog(&[&second], &[]);
        rig
    }
}

#[test]
fn an_expired_checkpoint_goes_except_for_what_is_inherited() {
    let mut rig = Rig::after_a_partial_save();
    rig.round(Scope::Cluster);
    assert_eq!(rig.left(), [(1, 2), (2, 1), (2, 2)]);
}

#[test]
fn storage_is_listed_before_the_last_read_and_the_catalog_is_durable_before_the_deletion() {
    let mut rig = Rig::after_a_partial_save();
    rig.round(Scope::Cluster);
    let first = "ReadCatalog FindAttempts ReadCatalog RemoveAbandonedDrafts";
    let last = "ListObjects ReadManifests MakeCatalogDurable Delete";
    assert_eq!(rig.actions.join(" "), format!("{first} {last}"));
}

#[test]
fn a_save_that_opens_just_before_the_listing_keeps_its_objects() {
    let mut rig = Rig::default();
    rig.start(Scope::Cluster);
    rig.run_until(|action| matches!(action, Action::FindAttempts { .. }));
    rig.set_catalog(&[], &[open_attempt(1, SAVE, &[])]);
    rig.stored.insert(object(1, 2));
    rig.finish();
    assert_eq!(rig.left(), [(1, 2)]);
}

#[test]
fn a_reader_holds_an_expired_checkpoint_until_it_ends() {
    let mut rig = Rig::default();
    let (first, second) = (rig.save(1, &[object(1, 2)]), rig.save(2, &[]));
    rig.set_catalog(&[&second], &[open_attempt(7, Purpose::Load(None), &[first])]);
    rig.round(Scope::Cluster);
    assert_eq!(rig.left(), [(1, 1), (1, 2), (2, 1)]);

    rig.set_catalog(&[&second], &[]);
    rig.round(Scope::Cluster);
    assert_eq!(rig.left(), [(2, 1)]);
}

#[test]
fn an_unreadable_manifest_spares_the_attempts_that_it_names_and_no_others() {
    let mut rig = Rig::after_a_partial_save();
    rig.stored.insert(object(3, 2));
    rig.manifests.clear();
    rig.round(Scope::Cluster);
    assert_eq!(rig.left(), [(1, 1), (1, 2), (1, 3), (2, 1), (2, 2)]);
}

#[test]
fn spared_attempts_wait_for_a_retry_and_still_need_a_new_log_entry() {
    let mut rig = Rig::after_a_partial_save();
    let manifests = std::mem::take(&mut rig.manifests);
    rig.round(Scope::Cluster);
    rig.manifests = manifests;
    rig.round(Scope::Cluster);
    assert!(rig.reclaimer.has_deferred());
    assert_eq!(rig.deleted_at, None);

    rig.reclaimer.retry_deferred();
    rig.round(Scope::Cluster);
    assert!(!rig.reclaimer.has_deferred());
    assert_eq!((rig.left().len(), rig.deleted_at), (3, Some(NEW_ENTRY)));
}

#[test]
fn only_attempts_that_were_found_on_a_server_need_a_new_log_entry() {
    let mut rig = Rig::after_a_partial_save();
    rig.round(Scope::Cluster);
    assert_eq!(rig.deleted_at, Some(NEW_ENTRY));

    let third = rig.save(3, &[]);
    rig.set_catalog(&[&third], &[]);
    rig.round(Scope::Cluster);
    assert_eq!((rig.left(), rig.deleted_at), (vec![(3, 1)], Some(rig.catalog.head.position)));
}

#[test]
fn a_round_in_which_nothing_has_changed_lists_and_reads_nothing() {
    let mut rig = Rig::after_a_partial_save();
    rig.round(Scope::Cluster);
    rig.round(Scope::Cluster);
    assert_eq!(rig.actions, ["ReadCatalog", "FindAttempts", "RemoveAbandonedDrafts"]);
}

#[test]
fn a_server_is_listed_in_full_after_a_restart_or_a_gap_in_the_log_or_on_request() {
    let causes: [fn(&mut Rig); 3] = [
        |rig| rig.boot.0 += 1,
        |rig| rig.update.is_whole = true,
        |rig| rig.reclaimer.list_all_servers_again(),
    ];
    for cause in causes {
        let mut rig = Rig::default();
        rig.round(Scope::Cluster);
        rig.stored.insert(object(1, 2));
        rig.round(Scope::Cluster);
        assert_eq!(rig.left(), [(1, 2)]);

        cause(&mut rig);
        rig.round(Scope::Cluster);
        assert_eq!(rig.left(), []);
    }
}

#[test]
fn a_server_that_misses_a_listing_or_a_deletion_loses_its_garbage_in_the_next_round() {
    let moments: [fn(&Action<'_>) -> bool; 2] =
        [|it| matches!(it, Action::ListObjects(_)), |it| matches!(it, Action::Delete(_))];
    for moment in moments {
        let mut rig = Rig::after_a_partial_save();
        rig.start(Scope::Cluster);
        rig.run_until(moment);
        rig.is_server_down = true;
        rig.finish();
        assert_eq!(rig.left().len(), 5);

        rig.is_server_down = false;
        rig.round(Scope::Cluster);
        assert_eq!(rig.left().len(), 3);
    }
}

#[test]
fn an_abandoned_round_loses_no_candidates() {
    let mut rig = Rig::after_a_partial_save();
    rig.start(Scope::Cluster);
    rig.run_until(|action| matches!(action, Action::MakeCatalogDurable { .. }));
    rig.round(Scope::Cluster);
    assert_eq!((rig.left().len(), rig.deleted_at), (3, Some(NEW_ENTRY)));
}

#[test]
fn many_candidates_and_manifests_are_taken_in_batches() {
    let (mut rig, count) = (Rig::default(), ATTEMPTS_AT_ONCE as u64 + 1);
    let kept = Vec::from_iter((1..=count).map(|number| rig.save(number, &[object(number, 2)])));
    rig.stored.extend((1..=count).map(|number| object(number, 3)));
    rig.set_catalog(&Vec::from_iter(&kept), &[]);
    rig.round(Scope::Cluster);
    let times = |name| rig.actions.iter().filter(|action| *action == name).count();
    assert_eq!((times("Delete"), times("ReadManifests")), (2, 17));
    assert_eq!(rig.left(), Vec::from_iter((1..=count).flat_map(|it| [(it, 1), (it, 2)])));
}

#[test]
fn removing_a_file_looks_only_at_its_own_attempts() {
    let mut rig = Rig::default();
    let checkpoints = vec![rig.save(1, &[object(1, 2)])];
    rig.stored.insert(object(5, 2));
    rig.update = SnapshotUpdate::default();
    rig.round(Scope::of_removed_file(&File { checkpoints, ..File::default() }));
    assert_eq!(rig.left(), [(5, 2)]);
}

#[test]
fn an_open_attempt_may_delete_what_its_revoked_epochs_wrote() {
    let mut rig = Rig::default();
    rig.stored.extend([object(1, 2), object(1, 3), object(2, 2)]);
    rig.round(Scope::RevokedEpochs(attempt(1), [Epoch(2)].into()));
    assert_eq!(rig.left(), [(1, 3), (2, 2)]);
}

#[test]
fn an_object_that_a_server_lists_unasked_is_not_deleted() {
    let mut rig = Rig::default();
    rig.start(Scope::Attempts([attempt(1)].into()));
    rig.step();
    let objects = [(SERVER, object(2, 2))].into();
    rig.reclaimer.handle(Event::ObjectsListed { objects, failed: BTreeSet::new() }).unwrap();
    assert_eq!(rig.reclaimer.action(), None);
}

#[test]
fn an_answer_out_of_turn_or_too_short_ends_the_round_with_an_error() {
    for event in [Event::CatalogDurable(NEW_ENTRY), Event::ManifestsRead(Vec::new())] {
        let mut rig = Rig::after_a_partial_save();
        rig.start(Scope::Cluster);
        rig.run_until(|action| matches!(action, Action::ReadManifests(_)));
        assert!(rig.reclaimer.handle(event).unwrap_err().is_broken_invariant());
        assert_eq!(rig.reclaimer.action(), None);
    }
}

#[test]
fn a_candidate_that_arises_after_the_last_read_ends_the_round_with_an_error() {
    let mut rig = Rig::after_a_partial_save();
    rig.manifests.clear();
    rig.round(Scope::Cluster);
    rig.start(Scope::Cluster);
    rig.run_until(|action| *action == Action::RemoveAbandonedDrafts);
    rig.reclaimer.retry_deferred();
    assert!(rig.reclaimer.handle(Event::DraftsRemoved).unwrap_err().is_broken_invariant());
}
