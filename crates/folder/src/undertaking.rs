//! Giving a job's pin, or its going back, one outcome: it takes effect if and only if it succeeds.
//!
//! Going back takes several renames, which only their maker can undo, and only if the next is denied. So when the coordinator has the turn and has made
//! all its checks, it fills the call's [slot](super::runs) with what it *undertakes*. If a rank has given the call up
//! first, nothing happens. Otherwise whoever finds that slot finishes the change, and records the result.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sheaf_core::expiry::Pin;
use sheaf_core::folder::Ticket;
use sheaf_core::records::{Identity, KeptCheckpoint, changed_during_removal};
use sheaf_core::{AttemptId, Checkpoint, FileName, Report, SheafError, Status, timeouts};

use super::Folder;
use super::change::Change;
use super::runs::{Slot, Verdict, given_up, slot_path};

/// The call of a job for which changes are made.
#[derive(Clone, Copy)]
pub(super) struct Behalf {
    id: AttemptId,
    /// Whether its coordinator has undertaken the change, and so has made the checks that take long.
    is_undertaken: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Effect {
    /// This very checkpoint gets a pin, or none.
    Pin(Identity, Option<Pin>),
    /// These very checkpoints go, which are all that come after the goal.
    GoBack { goal: Checkpoint, later: Vec<Identity> },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Undertaking {
    file: FileName,
    effect: Effect,
    /// A record of the call's success, which takes no further room to link.
    success: String,
}

/// How much of an undertaking anybody can see.
enum Progress {
    None,
    /// This checkpoint is the newest of those that have yet to go.
    Part(Checkpoint),
    All,
}

fn success() -> Verdict {
    Verdict::Decided(Ok(Report::default()))
}

fn ticket_of(id: AttemptId) -> Ticket {
    Ticket { attempt: id, nonce: 0 }
}

impl Change {
    /// Comes in the turn, just before the change begins to have its `effect`. Fails if it must have none.
    pub(super) async fn undertake(&self, effect: Effect) -> Result<(), SheafError> {
        let folder = &self.folder;
        let Some(Behalf { id, is_undertaken }) = folder.behalf else { return Ok(()) };
        if !is_undertaken {
            match folder.announce_undertaking(id, &self.checkpoints.file, effect).await {
                Err(error) if folder.needs_no_record(id.run, &error) => return Ok(()),
                announced => announced?,
            }
        }
        // A process that was paused must not repeat what the job has long since done.
        match folder.has_result(ticket_of(id)).await? {
            true => Err(given_up(id)),
            false => Ok(()),
        }
    }

    /// Whether its goal has been read against its checksums already. Hundreds of nodes may be finishing it.
    pub(super) fn is_verified(&self) -> bool {
        self.folder.behalf.is_some_and(|behalf| behalf.is_undertaken)
    }
}

impl Folder {
    /// The same folder, whose pins and whose going back are the call `id` of a job.
    pub fn on_behalf_of(&self, id: AttemptId) -> Self {
        Self { behalf: Some(Behalf { id, is_undertaken: false }), ..self.clone() }
    }

    async fn announce_undertaking(
        &self,
        id: AttemptId,
        file: &FileName,
        effect: Effect,
    ) -> Result<(), SheafError> {
        let proposal = self.propose_result(ticket_of(id), success()).await?;
        let success = proposal.ok_or_else(|| given_up(id))?.private;
        let undertaking = Undertaking { file: file.clone(), effect, success };
        self.note_may_commit(id);
        // An earlier try may have filled it.
        match self.fill(&slot_path(id), Slot::Changing(undertaking)).await? {
            Some(Slot::Changing(_)) => Ok(()),
            _ => Err(given_up(id)),
        }
    }

    /// Gives the result of a call that has this `undertaking`. The caller has come to a `verdict` of its own, and
    /// `began` then to record that.
    pub(super) async fn settle_undertaking(
        &self,
        id: AttemptId,
        undertaking: Undertaking,
        verdict: &Verdict,
        began: Duration,
    ) -> Result<Verdict, SheafError> {
        let ticket = ticket_of(id);
        if let Some(recorded) = self.result_of(ticket).await? {
            return Ok(recorded);
        }
        if *verdict != success()
            && let Err(error) = self.finish(id, &undertaking).await
        {
            let may_pass = matches!(error.status, Status::Unavailable | Status::NoSpace);
            let is_early = self.host.now() < began + timeouts::FOLDER_UNRECORDED;
            let failure = match self.progress_of(&undertaking).await? {
                Progress::None if may_pass && is_early => return Err(error),
                Progress::Part(_) | Progress::All if may_pass => return Err(error),
                Progress::None => Some(error),
                Progress::Part(newest) => Some(error.status.because(format!(
                    "{} has gone back only as far as checkpoint {newest}: {}",
                    undertaking.file, error.message
                ))),
                // Another job has changed the file since.
                Progress::All => None,
            };
            if let Some(error) = failure {
                // A flat file is replaced before any checkpoint goes.
                let now = self.checkpoints(&undertaking.file)?.record().await?;
                if let Some(newest) = now.checkpoints.last() {
                    self.catch_up(&undertaking.file, newest).await;
                }
                return self.record_result(ticket, Verdict::Decided(Err(error))).await;
            }
        }
        match self.record_result(ticket, success()).await {
            Err(error) if error.status == Status::NoSpace => {
                self.record_linked(ticket, success(), undertaking.success).await
            }
            recorded => recorded,
        }
    }

    async fn finish(&self, id: AttemptId, undertaking: &Undertaking) -> Result<(), SheafError> {
        let Undertaking { file, effect, .. } = undertaking;
        let folder = Self { behalf: Some(Behalf { id, is_undertaken: true }), ..self.clone() };
        match effect {
            Effect::Pin(seen, pin) => folder.set_pin(file, *seen, *pin).await,
            Effect::GoBack { goal, later } => {
                let now = self.checkpoints(file)?.record().await?;
                if now.identities().any(|it| it.0 > *goal && !later.contains(&it)) {
                    return Err(changed_during_removal(file));
                }
                folder.remove(file, Some(*goal), &now).await
            }
        }
    }

    async fn progress_of(&self, undertaking: &Undertaking) -> Result<Progress, SheafError> {
        let now = self.checkpoints(&undertaking.file)?.record().await?;
        Ok(match &undertaking.effect {
            Effect::Pin(seen, pin) => {
                let is_unknown = |(number, why): &&(Checkpoint, SheafError)| {
                    *number == seen.0 && why.status == Status::Unavailable
                };
                if let Some((_, why)) = now.damaged.iter().find(is_unknown) {
                    return Err(why.clone());
                }
                let is_done = |kept: &KeptCheckpoint| {
                    (kept.number, Some(kept.attempt)) == *seen && kept.pin == *pin
                };
                if now.checkpoints.iter().any(is_done) { Progress::All } else { Progress::None }
            }
            // The newest goes first. An older one may only have expired.
            Effect::GoBack { later, .. } => {
                match now.identities().filter(|it| later.contains(it)).max_by_key(|it| it.0) {
                    None => Progress::All,
                    Some(left) if later.iter().all(|it| it.0 <= left.0) => Progress::None,
                    Some((newest, _)) => Progress::Part(newest),
                }
            }
        })
    }
}
