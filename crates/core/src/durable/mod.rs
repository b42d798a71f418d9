//! Making manifests durable: the rule on which "success means durable" rests.
//!
//! ```text
//!   ┌─► Store ─► Seal ─► Confirm ─► CheckQuorum ─► Commit
//!   │             │         │ parts are lacking
//!   ├─────────────┴─────────┤
//!   │ a late server         ▼
//!   │ was overtaken      Rebuild ─► Redo, if parity was not enough
//!   │                       │         │
//!   └───────── Retry ◄──────┴─────────┘    (and after any action that fails)
//! ```
//!
//! A *round* runs from one `Store` to the next. The caller asks [`MakeDurable::action`] what to do,
//! does it, and reports the result to [`MakeDurable::handle`]. The coordinator does so with servers
//! or with a folder, and the model with its own servers.
//!
//! # Invariants
//!
//! 1. Every event answers the current action, and answers all of it.
//! 2. `Commit` comes only after a round in which the manifests were stored as they are now, every
//!    new part was sealed, and every part was then confirmed. That includes inherited parts, since
//!    a server may have lost its disk since the last checkpoint.
//! 3. No confirmation counts beyond its round. What a rebuild wrote is not yet synced, and a server
//!    may lose a disk while the rebuild runs.
//! 4. A rebuilt segment holds the same bytes as the segment that it replaces.
//! 5. Only a repair commits with a part that is lacking, and never with one that it wrote itself.

mod absences;
mod boots;
mod candidate;
mod late_seal;
mod servers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

pub use self::absences::Absences;
pub use self::boots::{BootsOfPart, MIXED_BOOTS};
use self::candidate::Candidate;
pub use self::candidate::{Notes, Origin, SavedCell, copy_of};
pub use self::late_seal::{Answers, HedgeCost};
use self::servers::ServerStates;
use crate::image::{LostParts, Manifest, Part, Root, Segment};
use crate::message::aggregator::{Done, Task, TaskResult};
use crate::message::server::ServerError;
use crate::{AttemptId, Cluster, Epoch, ObjectId, ServerId, SheafError, Status, invariant};

/// The ranks that share a draft write under epochs from this one on, and have their own objects
/// sealed. A coordinator's grants stay below it.
pub const FIRST_RANK_EPOCH: Epoch = Epoch(1 << 31);

/// Parts that were not sealed or not confirmed, each with its server's reason if it answered at all.
pub type UnconfirmedParts = BTreeMap<(ServerId, ObjectId), Option<ServerError>>;

/// What the caller must do next.
#[derive(Debug, PartialEq, Eq)]
pub enum Action<'a> {
    /// Write the manifests as new objects. Answer with [`Event::Stored`].
    Store(&'a [Manifest]),
    /// Have the servers sync these new parts, unless they have. Answer with [`Event::Sealed`].
    Seal(Vec<&'a Part>),
    /// Have the servers find these parts on their disks, and read those that a save inherits against
    /// their checksums. Answer with [`Event::Confirmed`].
    Confirm(Vec<&'a Part>),
    /// Check that enough servers are up to copy a commit, because after its swap a commit can only
    /// wait for them. Answer with [`Event::HasQuorum`].
    CheckQuorum,
    /// Have aggregators run the [`MakeDurable::rebuild_tasks`]. Answer with [`Event::Rebuilt`].
    Rebuild {
        /// The parts that were lacking.
        lost: &'a LostParts,
        /// Why the first of them was.
        reason: &'a SheafError,
    },
    /// Save these cells again from the ranks' buffers. Answer with [`Event::Redone`].
    Redo(&'a BTreeSet<SavedCell>),
    /// The round has failed. Either give up with this error, or wait and answer [`Event::Waited`].
    Retry(&'a SheafError),
    /// Commit these roots, one for each manifest. This is the last action.
    Commit(&'a [Root]),
}

/// The result of an [`Action`].
#[derive(Debug, Clone)]
pub enum Event {
    /// Where each manifest is stored.
    Stored(Vec<Root>),
    /// Every server has answered or been given up on, and these parts have never been synced.
    Sealed(UnconfirmedParts),
    /// The [`MakeDurable::rebuild_tasks`] for some parts all succeeded before those were sealed or
    /// confirmed. See [`MakeDurable::may_hedge`].
    RebuiltInstead {
        /// The parts on the servers that were late.
        late: LostParts,
        /// The result of each task.
        rebuilt: Vec<Done>,
    },
    /// Every server has answered or been given up on.
    Confirmed {
        /// The parts that were not confirmed.
        lacking: UnconfirmedParts,
        /// The servers that the caller has had no link to, at some time in this round.
        down: BTreeSet<ServerId>,
        /// The late servers that it did not wait for, since the round had failed anyway.
        passed_over: BTreeSet<ServerId>,
    },
    /// Enough servers are up to copy a commit.
    HasQuorum,
    /// The result of each rebuild task.
    Rebuilt(Vec<TaskResult>),
    /// The result of each cell.
    Redone(Vec<Done>),
    /// The next round may begin.
    Waited,
    /// The action failed as a whole.
    Failed(SheafError),
}

/// The roots exist only in the stages in which the manifests cannot change, and a server's answers
/// only until the end of their round. That is what keeps invariants 2 and 3.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Storing,
    Sealing(Vec<Root>),
    Confirming(Vec<Root>, UnconfirmedParts),
    CheckingQuorum(Vec<Root>),
    Rebuilding(LostParts, SheafError),
    Redoing(BTreeSet<SavedCell>, SheafError),
    Waiting(SheafError),
    Durable(Vec<Root>),
}

/// Manifests on their way from written to durable.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct MakeDurable {
    attempt: AttemptId,
    stage: Stage,
    candidate: Candidate,
    servers: ServerStates,
}

impl MakeDurable {
    /// Starts the first round for `manifests`, whose new parts `attempt` has written.
    pub fn new(
        attempt: AttemptId,
        cluster: &Cluster,
        manifests: Vec<Manifest>,
        origin: Origin,
    ) -> Self {
        let candidate = Candidate::new(attempt, manifests, origin);
        Self { attempt, stage: Stage::Storing, candidate, servers: ServerStates::of(cluster) }
    }

    /// What to do now. It stays the same until an event is handled.
    pub fn action(&self) -> Action<'_> {
        match &self.stage {
            Stage::Storing => Action::Store(self.candidate.manifests()),
            Stage::Sealing(roots) => {
                let mut parts = self.candidate.parts(roots);
                parts.retain(|part| self.must_seal(part));
                Action::Seal(parts)
            }
            Stage::Confirming(roots, unsealed) => {
                let mut parts = self.candidate.parts(roots);
                // A server that has just failed to answer is not waited for again.
                parts.retain(|part| !unsealed.contains_key(&(part.server, part.object)));
                Action::Confirm(parts)
            }
            Stage::CheckingQuorum(_) => Action::CheckQuorum,
            Stage::Rebuilding(lost, reason) => Action::Rebuild { lost, reason },
            Stage::Redoing(cells, _) => Action::Redo(cells),
            Stage::Waiting(error) => Action::Retry(error),
            Stage::Durable(roots) => Action::Commit(roots),
        }
    }

    /// Whether `part` is new, and its sealing is left to the caller.
    pub fn must_seal(&self, Part { object, .. }: &Part) -> bool {
        object.attempt == self.attempt && object.epoch < FIRST_RANK_EPOCH
    }

    /// Those parts of the manifests' segments that are `lost`.
    pub fn parts_among(&self, lost: &LostParts) -> Vec<Part> {
        let segments = self.candidate.degraded(lost);
        let parts = segments.iter().flat_map(|segment| &segment.parts);
        parts.filter(|part| lost.contains(&(part.server, part.object))).copied().collect()
    }

    /// The manifests as they are now, with whatever has been rebuilt.
    pub fn manifests(&self) -> &[Manifest] {
        self.candidate.manifests()
    }

    /// Whether they are those of committed checkpoints.
    pub fn is_repair(&self) -> bool {
        self.candidate.is_repair()
    }

    /// Whether a seal or a confirmation may do without a server that is late. See [`Answers`].
    pub fn may_hedge(&self) -> bool {
        // Nobody waits for a repair, so hedging would only load the cluster.
        !self.candidate.is_repair() && self.servers.may_do_without_late()
    }

    /// The cell of this save that wrote `segment`, if the ranks still have its bytes.
    pub fn cell_that_wrote(&self, segment: &Segment) -> Option<SavedCell> {
        self.candidate.cell_that_wrote(segment)
    }

    /// The servers that the current action must not write to.
    pub fn servers_to_avoid(&self) -> BTreeSet<ServerId> {
        self.servers.to_avoid()
    }

    /// Those of them that have only been late. Tasks that fail without those may use them after all.
    pub fn only_late_servers(&self) -> BTreeSet<ServerId> {
        self.servers.only_late()
    }

    /// One task for each segment that has a `lost` part. Nothing refers to what these tasks write
    /// until their results are handled, so they may be abandoned at any point.
    pub fn rebuild_tasks(&self, lost: &LostParts) -> Vec<Task> {
        self.candidate.rebuild_tasks(lost)
    }

    /// Takes the result of the current action.
    ///
    /// # Errors
    ///
    /// Only if an invariant does not hold. The caller must then fail the attempt, and not retry.
    pub fn handle(&mut self, event: Event) -> Result<Notes, SheafError> {
        let mut notes = Notes::default();
        self.stage = match (std::mem::take(&mut self.stage), event) {
            (Stage::Storing, Event::Stored(roots)) => {
                let manifests = self.candidate.manifests();
                invariant!(roots.len() == manifests.len(), "every manifest is stored");
                Stage::Sealing(roots)
            }
            (Stage::Sealing(roots), Event::Sealed(lacking)) => Stage::Confirming(roots, lacking),
            (
                Stage::Sealing(_) | Stage::Confirming(..),
                Event::RebuiltInstead { late, rebuilt },
            ) => {
                let results = rebuilt.into_iter().map(Ok).collect();
                notes = self.candidate.apply_rebuilds(&late, results)?.notes;
                self.servers.note_late(late.iter().map(|(server, _)| *server));
                Stage::Storing
            }
            (
                Stage::Confirming(roots, mut all),
                Event::Confirmed { lacking, down, passed_over },
            ) => {
                all.extend(self.parts_to_evacuate(&roots, &all));
                all.extend(lacking);
                let stage = self.after_confirming(roots, all, &(&down | &passed_over));
                self.servers.note_late(passed_over);
                stage
            }
            (Stage::CheckingQuorum(roots), Event::HasQuorum) => {
                self.candidate.check_excused_parts()?;
                Stage::Durable(roots)
            }
            (Stage::Rebuilding(lost, reason), Event::Rebuilt(results)) => {
                let rest = self.candidate.apply_rebuilds(&lost, results)?;
                notes = rest.notes;
                match rest.error.unwrap_or(reason) {
                    error if rest.to_redo.is_empty() => Stage::Waiting(error),
                    error => Stage::Redoing(rest.to_redo, error),
                }
            }
            (Stage::Redoing(cells, error), Event::Redone(results)) => {
                self.candidate.apply_redone(&cells, results)?;
                Stage::Waiting(error)
            }
            (Stage::Waiting(_), Event::Waited) => Stage::Storing,
            (stage, Event::Failed(error)) if !matches!(stage, Stage::Durable(_)) => {
                self.servers.note_failed_round();
                Stage::Waiting(error)
            }
            _ => {
                let rule = "an event answers the current action";
                return Err(SheafError::broken_invariant(rule, file!(), line!()));
            }
        };
        Ok(notes)
    }

    /// A repair moves parts off retired servers, by counting them as lacking.
    fn parts_to_evacuate(&self, roots: &[Root], unsealed: &UnconfirmedParts) -> UnconfirmedParts {
        if !self.candidate.is_repair() {
            return UnconfirmedParts::new();
        }
        let parts = self.candidate.parts(roots).into_iter().map(|part| (part.server, part.object));
        let retired = parts.filter(|(server, _)| self.servers.is_retired(*server));
        retired.filter(|part| !unsealed.contains_key(part)).map(|part| (part, None)).collect()
    }

    fn after_confirming(
        &mut self,
        roots: Vec<Root>,
        lacking: UnconfirmedParts,
        down: &BTreeSet<ServerId>,
    ) -> Stage {
        let Some(((server, _), error)) = lacking.first_key_value() else {
            return Stage::CheckingQuorum(roots);
        };
        let reason = not_confirmed(*server, error.as_ref());
        self.servers.forget_late();
        self.servers.note_lacking(self.attempt, &lacking, down);
        Stage::Rebuilding(lacking.into_keys().collect(), reason)
    }
}

/// What the ranks are told if no later round succeeds.
pub fn not_confirmed(server: ServerId, error: Option<&ServerError>) -> SheafError {
    let why = error.map_or("it does not answer".into(), ServerError::to_string);
    let message = format!("server {server} cannot confirm what it was given: {why}");
    match error {
        Some(ServerError::NoSpace) => {
            Status::NoSpace.because(format!("{message}. {}", ServerError::HOW_TO_FREE_SPACE))
        }
        _ => Status::Unavailable.because(message),
    }
}
