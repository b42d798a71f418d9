//! Row 10: a partial save never inherits from before what its job last saved or read.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_core::{AttemptId, Checkpoint, Report, RunId, Status};

use super::{Call, Image};
use crate::pattern::Verb;

/// The number of the checkpoint that each run last saved or read of each file, and who saved that.
#[derive(Default)]
pub(super) struct KnownToJobs(BTreeMap<(RunId, String), (Checkpoint, Option<AttemptId>)>);

fn key_of(call: &Call) -> (RunId, String) {
    (call.attempt.run, call.plan.file.name.clone())
}

fn declared_bytes(call: &Call) -> u64 {
    call.plan.ranges().map(|range| range.len()).sum()
}

impl KnownToJobs {
    /// Notes what the first rank to return from `call` was `told`.
    pub fn note(&mut self, call: &Call, told: &Result<Report, Status>) {
        match (call.plan.verb, told) {
            _ if call.plan.file.key().draft_owner().is_some() => {}
            (Verb::Load(_), Ok(_)) if declared_bytes(call) == 0 => {}
            (_, Ok(report)) => {
                _ = self.0.insert(key_of(call), (report.checkpoint, report.saved_by))
            }
            (Verb::Load(None), Err(Status::NotCommitted)) => _ = self.0.remove(&key_of(call)),
            (_, Err(_)) => {}
        }
    }

    /// Whether `call` is a partial save that must not inherit from `base`.
    pub fn forbids(&self, call: &Call, base: Option<&Arc<Image>>) -> bool {
        let plan = &call.plan;
        let Verb::Save { inherit: true, .. } = plan.verb else { return false };
        let Some(&(number, saved_by)) = self.0.get(&key_of(call)) else { return false };
        let is_partial = declared_bytes(call) < plan.file.size(plan.size);
        is_partial && !base.is_some_and(|it| it.number > number || Some(it.attempt) == saved_by)
    }
}
