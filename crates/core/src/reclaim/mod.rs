//! Reclaiming: which objects may be deleted, and the order of steps that makes deleting them safe.
//!
//! A round finds *candidates*, which are attempts that may have left garbage on the servers. It reads
//! the catalog, lists the candidates' objects, reads the manifests that name those attempts, and
//! deletes what is left. A folder needs none of this: there, hard links do the counting.
//!
//! # Invariants
//!
//! 1. **The catalog is read after an attempt has become a candidate.** An attempt writes nothing
//!    before the catalog has opened it. So if that read does not show it open, it has ended for
//!    ever. In the other order, a save that opened in between would lose its objects.
//! 2. **Only the objects of such ended attempts are deleted.** The one exception is what an open
//!    attempt wrote under epochs that it has revoked, which no manifest will name.
//! 3. **Nothing is deleted that a kept or held manifest names in that read.** Every later manifest
//!    is made from one of those and from the objects of open attempts. So it does not matter how
//!    long the round is paused before it deletes, or how many rounds run at once.
//! 4. **A manifest that cannot be read spares every attempt that it names.**
//! 5. **The state that was read is durable before anything is deleted.** Otherwise a recovery of
//!    the catalog could bring back a checkpoint whose objects are gone.
//! 6. **A deletion names a position in the catalog's log**, which a server must have reached before
//!    it obeys. An attempt that was only found on a server may have been opened in a copy of this
//!    catalog that has taken its place. For such an attempt the position is a new entry, made
//!    after the find, which only the servers that follow this very catalog can reach.

mod batch;
mod candidates;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use self::batch::Batch;
pub use self::batch::{Objects, manifest_batches};
use self::candidates::{Candidates, attempts_of};
use crate::catalog_log::LogPosition;
use crate::image::{Part, Root};
use crate::records::File;
use crate::snapshot::{Snapshot, SnapshotUpdate};
use crate::{AttemptId, Boot, Epoch, ServerId, SheafError, invariant};

/// The most candidates on a cluster whose objects are in memory at a time.
const ATTEMPTS_AT_ONCE: usize = 1024;

/// What a round looks at.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub enum Scope {
    /// What has changed on a cluster since the last round. The first round looks at everything.
    #[default]
    Cluster,
    /// Only these attempts on a cluster. No server is listed in full.
    Attempts(BTreeSet<AttemptId>),
    /// What the caller's own open attempt wrote under epochs that it has revoked. This must follow
    /// another round, whose position in the log it uses.
    RevokedEpochs(AttemptId, BTreeSet<Epoch>),
}

impl Scope {
    /// The attempts that the checkpoints of a removed `file` named.
    pub fn of_removed_file(file: &File) -> Self {
        let roots = file.checkpoints.iter().map(|checkpoint| &checkpoint.root);
        Self::Attempts(roots.flat_map(attempts_of).collect())
    }
}

/// What the caller is to do next. It must begin only after it was asked: an older answer is unsafe.
#[derive(Debug, PartialEq, Eq)]
pub enum Action<'a> {
    /// Read the catalog, and answer with [`Event::CatalogRead`].
    ReadCatalog,
    /// List the attempts that have objects. Answer with [`Event::AttemptsFound`], or with
    /// [`Event::NothingToList`] if every server was skipped.
    FindAttempts {
        /// Skip these servers, unless they have restarted since this boot.
        skip: &'a BTreeMap<ServerId, Boot>,
    },
    /// Remove the [abandoned drafts](Snapshot::abandoned_drafts) of the last read from the catalog,
    /// and answer with [`Event::DraftsRemoved`]. A later round frees their objects.
    RemoveAbandonedDrafts,
    /// List the objects of these attempts, of which there is at least one. Answer with
    /// [`Event::ObjectsListed`].
    ListObjects(&'a [AttemptId]),
    /// Read these manifests side by side, and answer with [`Event::ManifestsRead`].
    ReadManifests(Vec<&'a Root>),
    /// Make sure that no recovery can go back before the last read. Answer with
    /// [`Event::CatalogDurable`].
    MakeCatalogDurable {
        /// Whether to append an entry to the log too, and to answer with its position.
        with_new_entry: bool,
    },
    /// Delete, and answer with [`Event::Deleted`].
    Delete(Deletion<'a>),
}

/// What nothing can ever need again.
#[derive(Debug, PartialEq, Eq)]
pub struct Deletion<'a> {
    /// The objects.
    pub objects: &'a Objects,
    /// What a server's copy of the catalog must include before the server obeys.
    pub position: LogPosition,
}

/// The result of an [`Action`]. If an action fails altogether, the caller abandons the round.
#[derive(Debug)]
pub enum Event<'a> {
    /// The catalog as it is now, and how it has changed since this reclaimer's last read.
    CatalogRead(&'a Snapshot, SnapshotUpdate),
    /// Storage has been listed.
    AttemptsFound {
        /// The attempts that have objects.
        attempts: BTreeSet<AttemptId>,
        /// The servers that were listed to the end, each with its boot before the listing.
        servers: BTreeMap<ServerId, Boot>,
    },
    /// No server had to be listed.
    NothingToList,
    /// The abandoned drafts are gone from the catalog.
    DraftsRemoved,
    /// The objects of some attempts have been listed.
    ObjectsListed {
        /// What was found.
        objects: Objects,
        /// The servers that did not answer to the end.
        failed: BTreeSet<ServerId>,
    },
    /// The parts that each manifest names, in the order asked, or `None` if it cannot be read.
    ManifestsRead(Vec<Option<BTreeSet<Part>>>),
    /// The catalog is durable up to this position.
    CatalogDurable(LogPosition),
    /// The deletion is over.
    Deleted {
        /// The servers that may not have carried it out.
        failed: BTreeSet<ServerId>,
    },
}

/// The action whose result is awaited.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Idle,
    /// A round on a cluster reads first, because the read may show that all servers must be listed.
    ReadingCatalogFirst,
    FindingAttempts,
    ReadingCatalog,
    RemovingDrafts,
    ListingObjects,
    ReadingManifests,
    MakingDurable,
    Deleting(LogPosition),
}

/// The state machine. It remembers enough between rounds that a round costs only what has changed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Reclaimer {
    scope: Scope,
    stage: Stage,
    candidates: Candidates,
    /// The kept and held manifests of the last read that name an ended candidate.
    manifests: Vec<Root>,
    /// The position of the last read.
    position: LogPosition,
    batch: Batch,
}

impl Reclaimer {
    /// Begins a round. The candidates of a round that was abandoned are not lost.
    pub fn start(&mut self, scope: Scope) {
        self.batch = Batch::default();
        self.stage = match &scope {
            Scope::Cluster => Stage::ReadingCatalogFirst,
            Scope::Attempts(attempts) => {
                self.candidates.add(attempts.iter().copied());
                Stage::ReadingCatalog
            }
            Scope::RevokedEpochs(attempt, _) => {
                self.batch.attempts = vec![*attempt];
                Stage::ListingObjects
            }
        };
        self.scope = scope;
    }

    /// Has the next round list every server in full.
    pub fn list_all_servers_again(&mut self) {
        self.candidates.listed_servers.clear();
    }

    /// Has the next round look again at the attempts that an unreadable manifest has spared.
    pub fn retry_deferred(&mut self) {
        self.candidates.retry_deferred();
    }

    /// Whether an unreadable manifest has spared any attempt that is yet to be retried.
    pub fn has_deferred(&self) -> bool {
        self.candidates.has_deferred()
    }

    /// What to do next, or `None` if the round is over.
    pub fn action(&self) -> Option<Action<'_>> {
        let Self { candidates, batch, .. } = self;
        Some(match self.stage {
            Stage::Idle => return None,
            Stage::ReadingCatalogFirst | Stage::ReadingCatalog => Action::ReadCatalog,
            Stage::FindingAttempts => Action::FindAttempts { skip: &candidates.listed_servers },
            Stage::RemovingDrafts => Action::RemoveAbandonedDrafts,
            Stage::ListingObjects => Action::ListObjects(&batch.attempts),
            Stage::ReadingManifests => Action::ReadManifests(batch.next_manifests(&self.manifests)),
            Stage::MakingDurable => {
                Action::MakeCatalogDurable { with_new_entry: candidates.some_were_found() }
            }
            Stage::Deleting(position) => {
                Action::Delete(Deletion { objects: &batch.garbage, position })
            }
        })
    }

    /// Takes the result of the current [action](Self::action).
    ///
    /// # Errors
    /// If an invariant does not hold. The round is then over, and deletes nothing more.
    pub fn handle(&mut self, event: Event<'_>) -> Result<(), SheafError> {
        let stage = std::mem::take(&mut self.stage);
        self.stage = match (stage, event) {
            (Stage::ReadingCatalogFirst, Event::CatalogRead(snapshot, update)) => {
                self.note_read(snapshot, update);
                Stage::FindingAttempts
            }
            (Stage::FindingAttempts, Event::AttemptsFound { attempts, servers }) => {
                self.candidates.add_found(attempts, servers);
                Stage::ReadingCatalog
            }
            (Stage::FindingAttempts, Event::NothingToList) => Stage::RemovingDrafts,
            (Stage::ReadingCatalog, Event::CatalogRead(snapshot, update)) => {
                self.note_read(snapshot, update);
                match self.scope {
                    Scope::Cluster => Stage::RemovingDrafts,
                    _ => self.next_batch()?,
                }
            }
            (Stage::RemovingDrafts, Event::DraftsRemoved) => self.next_batch()?,
            (Stage::ListingObjects, Event::ObjectsListed { objects, failed }) => {
                self.candidates.list_again(&failed);
                self.after_listing(objects)?
            }
            (Stage::ReadingManifests, Event::ManifestsRead(parts)) => {
                self.batch.spare_named(&self.manifests, parts)?;
                self.read_manifests_or_delete()?
            }
            (Stage::MakingDurable, Event::CatalogDurable(position)) => {
                self.batch.check_before_deleting(&self.manifests)?;
                Stage::Deleting(position)
            }
            (Stage::Deleting(_), Event::Deleted { failed }) => {
                self.candidates.list_again(&failed);
                self.end_batch()?
            }
            _ => {
                let rule = "an event answers the action that reclaiming asked for";
                return Err(SheafError::broken_invariant(rule, file!(), line!()));
            }
        };
        Ok(())
    }

    fn note_read(&mut self, snapshot: &Snapshot, update: SnapshotUpdate) {
        self.candidates.note_read(snapshot, update);
        self.position = snapshot.head.position;
        self.manifests = manifests_naming(snapshot, self.candidates.ended());
    }

    fn next_batch(&mut self) -> Result<Stage, SheafError> {
        invariant!(
            self.candidates.are_all_checked(),
            "the catalog is read after an attempt has become a candidate"
        );
        let attempts = self.candidates.ended().iter().copied().take(ATTEMPTS_AT_ONCE);
        self.batch = Batch::of(attempts.collect());
        Ok(if self.batch.attempts.is_empty() { self.end_round() } else { Stage::ListingObjects })
    }

    fn after_listing(&mut self, mut objects: Objects) -> Result<Stage, SheafError> {
        if let Scope::RevokedEpochs(attempt, epochs) = &self.scope {
            objects.retain(|(_, it)| it.attempt == *attempt && epochs.contains(&it.epoch));
            self.batch.garbage = objects;
            return Ok(Stage::Deleting(self.position));
        }
        self.batch.note_listed(objects, &self.manifests);
        self.read_manifests_or_delete()
    }

    fn read_manifests_or_delete(&mut self) -> Result<Stage, SheafError> {
        if self.batch.has_unread_manifests() {
            Ok(Stage::ReadingManifests)
        } else if self.batch.garbage.is_empty() {
            self.end_batch()
        } else {
            Ok(Stage::MakingDurable)
        }
    }

    fn end_batch(&mut self) -> Result<Stage, SheafError> {
        match self.scope {
            Scope::Cluster | Scope::Attempts(_) => {
                self.candidates.finish(&self.batch.attempts, &self.batch.spared);
                self.next_batch()
            }
            Scope::RevokedEpochs(..) => Ok(self.end_round()),
        }
    }

    fn end_round(&mut self) -> Stage {
        (self.batch, self.manifests) = Default::default();
        self.candidates.end_round();
        Stage::Idle
    }
}

/// The kept and held manifests that name any of the `attempts`.
fn manifests_naming(snapshot: &Snapshot, attempts: &BTreeSet<AttemptId>) -> Vec<Root> {
    // Most rounds have no candidates, and must not cost more when more is stored.
    if attempts.is_empty() {
        return Vec::new();
    }
    let roots = snapshot.needed_checkpoints().map(|checkpoint| &checkpoint.root);
    roots.filter(|root| attempts_of(root).any(|it| attempts.contains(&it))).cloned().collect()
}
