//! The calls by which a job looks after its own restart: listing, going back, pinning, and the root's part
//! in resuming.
//!
//! Resuming changes nothing. The root only remembers which damaged checkpoints the job has passed over, and
//! the job's first save of that file sets exactly those aside.

use std::collections::BTreeMap;

use sheaf_core::expiry::Pin;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::summary::Request;
use sheaf_core::{Checkpoint, FileName, Outcome, Report, SheafError, Status};
use sheaf_fs::within_from;

use crate::attempt::Attempt;
use crate::backend::JobChange;
use crate::known_files::KnownFiles;

/// What a job has passed over in resuming.
#[derive(Default)]
pub struct PassedOver {
    /// The record of the file that the job is trying to resume from, as it was before any older one was tried.
    listed: File,
    /// For each file that has yet to be saved, the checkpoint that the job has resumed from, and that record.
    until_saved: BTreeMap<FileName, (Checkpoint, File)>,
}

/// The `record` without what lies in `SHEAF_FROM`, which no job changes.
pub fn own_part(record: File) -> File {
    let is_elsewhere = record.checkpoints.iter().any(|kept| within_from(&kept.root.dir).is_some());
    if is_elsewhere { File::default() } else { record }
}

fn report_of(record: &File) -> Report {
    let (newest, saved_by) = record.identities().max().unwrap_or_default();
    let mut kept = Vec::from_iter(record.identities().map(|(number, _)| number));
    kept.sort_unstable();
    Report { checkpoint: newest, saved_by, has_list: !kept.is_empty(), kept, ..Report::default() }
}

impl PassedOver {
    /// Sets aside what the job has passed over in `file`, before `attempt` saves checkpoint `number` of it.
    pub async fn set_aside(
        &mut self,
        attempt: &Attempt<'_>,
        file: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        // A save that is going to be refused for its number changes nothing.
        let passed_over = self.until_saved.get(file).filter(|(resumed, _)| number > *resumed);
        let Some((resumed, seen)) = passed_over else { return Ok(()) };
        let result = attempt.context.backend.set_aside(attempt, file, *resumed, seen).await;
        if let Ok(place) = &result {
            tracing::warn!(
                "the damaged checkpoints of {file} after {resumed} are set aside in {place}"
            );
        }
        // After a conflict, another job has changed the file, and no later try could succeed.
        if result.as_ref().err().is_none_or(|why| why.status == Status::Conflict) {
            self.until_saved.remove(file);
        }
        result.map(drop)
    }
}

impl Attempt<'_> {
    /// Carries out a job's `request` about `file`. Gives the outcome that is recorded, or else an error that has
    /// yet to be.
    pub async fn manage(
        &mut self,
        file: &FileName,
        request: Request,
        known_files: &mut KnownFiles,
        passed_over: &mut PassedOver,
    ) -> Result<Outcome, SheafError> {
        let context = self.context;
        let backend = &context.backend;
        match request {
            Request::List => {
                let record = backend.file_for_call(self, file).await?;
                if record == File::default() {
                    // A model must not take a checkpoint that it cannot read for none.
                    backend.refuse_unimported(context, file).await?;
                }
                return Ok(self.decide_with_list(report_of(&record)).await);
            }
            Request::ListToResume => {
                let record = backend.file_for_call(self, file).await?;
                let report = report_of(&record);
                passed_over.listed = record;
                return Ok(self.decide_with_list(report).await);
            }
            Request::Resumed { has_read } => {
                passed_over.until_saved.remove(file);
                // Otherwise the load has noted its checkpoint.
                if !has_read {
                    known_files.forget(file);
                }
            }
            Request::PassedOverAllAfter(number) => {
                let seen = std::mem::take(&mut passed_over.listed);
                passed_over.until_saved.remove(file);
                let resumed = seen.begin(file, Purpose::Load(Some(number)))?.remove(0);
                // The job has asked for it by its number, but has not chosen it.
                self.refuse_stale(file, &resumed).await?;
                known_files.note_past(file, &resumed, seen.highest_number());
                let seen = own_part(seen);
                if seen.highest_number() > number {
                    passed_over.until_saved.insert(file.clone(), (number, seen));
                }
            }
            Request::GoBack(number) => {
                let choice = Box::pin(context.choice_of(file, number)).await;
                let outcome = backend.change(self, file, number, JobChange::GoBack).await?;
                if outcome.is_ok() {
                    Box::pin(context.settle_chosen(file, choice)).await;
                    passed_over.until_saved.remove(file);
                    known_files.forget(file);
                }
                return Ok(outcome);
            }
            Request::Pin(number) => {
                return backend.change(self, file, number, JobChange::Pin(Some(Pin::ByHand))).await;
            }
            Request::Unpin(number) => {
                return backend.change(self, file, number, JobChange::Pin(None)).await;
            }
        }
        Ok(self.decide(Ok(Report::default())).await)
    }

    /// Fails if a later checkpoint than `chosen` is only misplaced in its folder.
    async fn refuse_stale(
        &self,
        file: &FileName,
        chosen: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let Some(folder) = self.context.folder() else { return Ok(()) };
        self.retrying(|| folder.refuse_stale(file, chosen)).await
    }

    /// Only the tree carries the list of a `report`.
    async fn decide_with_list(&self, mut report: Report) -> Outcome {
        let kept = std::mem::take(&mut report.kept);
        self.decide(Ok(report)).await.map(|recorded| Report { kept, ..recorded })
    }
}
