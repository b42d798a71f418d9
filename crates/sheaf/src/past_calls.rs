//! Which of a job's calls go into its store's history, and as what.

use std::time::Duration;

use sheaf_core::past_calls::PastCall;
use sheaf_core::{Call, FileName, Outcome, Status};

use crate::CallArguments;

/// The record of a call of so many `ranks`, unless it is only a step of one that will have a record.
pub fn record_of(
    arguments: CallArguments<'_>,
    (call, outcome): (Call, &Outcome),
    ranks: u32,
    time: u64,
    took: Duration,
) -> Option<PastCall> {
    let (file, number, is_save) = match arguments {
        CallArguments::Save { file, number, .. }
        | CallArguments::SaveArrays { file, number, .. }
        | CallArguments::CopyArrays { file, number, .. }
        | CallArguments::ReplaceArrays { file, number, .. } => (file, Some(number), true),
        CallArguments::Load { file, number } | CallArguments::Find { file, number } => {
            (file, number, false)
        }
        CallArguments::LoadPinned(pinned) => (&*pinned.file, Some(pinned.number), false),
        CallArguments::Manage(..) | CallArguments::Barrier | CallArguments::Draft(_) => {
            return None;
        }
    };
    let checkpoint = match outcome {
        Ok(report) if report.inventory.is_some() || !is_save && report.bytes == 0 => return None,
        // A first run finds no checkpoint.
        Err(error) if error.status == Status::NotCommitted && number.is_none() => return None,
        Ok(report) => report.checkpoint,
        Err(_) => number.unwrap_or_default(),
    };
    let (file, decision) = (FileName::new(file).ok()?, (call, outcome.clone()));
    Some(PastCall { file, time, is_save, checkpoint, ranks, took, decision })
}
