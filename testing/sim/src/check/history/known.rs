//! Row 10: a partial save never inherits from before what its job last saved or read.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_core::{AttemptId, Checkpoint, Report, RunId, Status};

use super::{Call, Image};
use crate::pattern::Verb;

/// A checkpoint's number, and who saved it.
type Saved = (Checkpoint, AttemptId);

/// What a run last saved or read of a file.
struct Known {
    last: Saved,
    /// The older ones that it has read by their numbers since, none of them below the last that it has read.
    older: Vec<Saved>,
}

#[derive(Default)]
pub(super) struct KnownToJobs {
    known: BTreeMap<(RunId, String), Known>,
    /// The checkpoint over which each was committed.
    parents: BTreeMap<AttemptId, Saved>,
}

fn key_of(call: &Call) -> (RunId, String) {
    (call.attempt.run, call.plan.file.name.clone())
}

fn declared_bytes(call: &Call) -> u64 {
    call.plan.ranges().map(|range| range.len()).sum()
}

impl KnownToJobs {
    /// Notes that `attempt` has committed over this `parent`.
    pub fn note_commit(&mut self, attempt: AttemptId, parent: Option<&Arc<Image>>) {
        self.parents.extend(parent.map(|parent| (attempt, (parent.number, parent.attempt))));
    }

    /// Notes what the first rank to return from `call` was `told`.
    pub fn note(&mut self, call: &Call, told: &Result<Report, Status>) {
        match (call.plan.verb, told) {
            _ if call.plan.file.key().draft_owner().is_some() => {}
            (Verb::Load(_), Ok(_)) if declared_bytes(call) == 0 => {}
            (verb, Ok(report)) => {
                let last = (report.checkpoint, report.saved_by.expect("a report names the save"));
                match (verb, self.known.get_mut(&key_of(call))) {
                    (Verb::Load(Some(number)), Some(known)) if number < known.last.0 => {
                        known.older.retain(|(earlier, _)| *earlier >= number);
                        known.older.push(last);
                    }
                    _ => _ = self.known.insert(key_of(call), Known { last, older: Vec::new() }),
                }
            }
            (Verb::Load(None), Err(Status::NotCommitted)) => _ = self.known.remove(&key_of(call)),
            (_, Err(_)) => {}
        }
    }

    /// A checkpoint and all its ancestors, the newest first.
    fn line(&self, from: Saved) -> Vec<Saved> {
        std::iter::successors(Some(from), |(_, attempt)| self.parents.get(attempt).copied())
            .collect()
    }

    /// Whether only a description that `is_lost` could show that `base` follows what the job of `call` knows.
    pub fn is_hidden(
        &self,
        call: &Call,
        base: &Image,
        is_lost: impl Fn(AttemptId) -> bool,
    ) -> bool {
        let Some(Known { last, older }) = self.known.get(&key_of(call)) else { return false };
        let (oldest, _) = older.last().unwrap_or(last);
        let ancestors = self.line((base.number, base.attempt)).into_iter().skip(1);
        ancestors.take_while(|(number, _)| number >= oldest).any(|(_, attempt)| is_lost(attempt))
    }

    /// Whether `call` is a partial save that must not inherit from `base`.
    pub fn forbids(&self, call: &Call, base: Option<&Arc<Image>>) -> bool {
        let plan = &call.plan;
        let Verb::Save { inherit: true, .. } = plan.verb else { return false };
        let Some(Known { last, older }) = self.known.get(&key_of(call)) else { return false };
        let is_partial = declared_bytes(call) < plan.file.size(plan.size);
        let line = base.map(|base| self.line((base.number, base.attempt))).unwrap_or_default();
        let shared = self.line(*last).into_iter().find(|saved| line.contains(saved));
        let went_back_to =
            |read: &Saved| line.contains(read) && shared.is_none_or(|(number, _)| number <= read.0);
        is_partial && !line.contains(last) && !older.iter().any(went_back_to)
    }
}
