//! What the catalog knows of a draft beyond its bytes, and the rules by which that changes.
//!
//! All the opens with which one job writes one file are *members* of one draft. Each close commits
//! the draft's newest revision, and the draft lasts until its last member has left.

use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::records::{File, KeptCheckpoint};
use crate::{AttemptId, Checkpoint, RunId};

/// The number of a draft's first revision.
pub const FIRST_REVISION: Checkpoint = Checkpoint(1);
/// The most opens that share a draft.
pub const MAX_MEMBERS: usize = 1 << 17;

/// The part of a draft's record that an ordinary file does not have.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftRecord {
    /// The checkpoint that must still be the real file's newest when the draft is committed.
    pub base: Option<AttemptId>,
    /// The newest revision whose bytes the real file has, or zero.
    pub committed: Checkpoint,
    /// Whether a member has synced, which lets the job's read-only opens see the draft.
    pub is_synced: bool,
    /// When it was made, in seconds since 1970.
    pub began: u64,
    /// The opens that use it.
    #[serde(deserialize_with = "at_most::<MAX_MEMBERS, _, _>")]
    pub members: Vec<DraftMember>,
}

/// One open of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftMember {
    /// The run of the attempt that stands for the open.
    pub owner: RunId,
    /// The newest generation of the open's overlay that the draft has. The *overlay* is small
    /// writes of which every rank has a copy, so several ranks may try to add it.
    pub overlay: u64,
}

/// A draft as one member sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The draft.
    pub draft: RunId,
    /// The draft's bytes. The checkpoint's number rises by one with every change.
    pub checkpoint: KeptCheckpoint,
    /// See [`DraftMember::overlay`].
    pub overlay: u64,
    /// Whether the real file has these bytes.
    pub is_committed: bool,
}

/// How an open finds the other opens of its job.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct JobDraft {
    /// The draft that the job's opens of this file write to.
    pub id: RunId,
    /// When the job began. An older draft was left by a dead job of the same name.
    pub since: u64,
    /// Whether this open writes. One that only reads has a draft of its own.
    pub writes: bool,
}

impl File {
    /// This record of the `draft`, as the member `owner` sees it.
    pub fn revision(&self, draft: RunId, owner: RunId) -> Option<Revision> {
        let (record, checkpoint) = (self.draft.as_ref()?, self.checkpoints.last()?.clone());
        let overlay = record.members.iter().find(|member| member.owner == owner)?.overlay;
        Some(Revision {
            draft,
            overlay,
            is_committed: checkpoint.number <= record.committed,
            checkpoint,
        })
    }

    /// The runs of a draft's members.
    pub fn members(&self) -> impl Iterator<Item = RunId> {
        self.draft.iter().flat_map(|record| &record.members).map(|member| member.owner)
    }

    /// Whether this draft belongs to the present `job`, and its base is still the `real` file's
    /// newest.
    pub fn is_current_draft(&self, job: JobDraft, real: &Self) -> bool {
        let newest = real.checkpoints.last().map(|checkpoint| checkpoint.attempt);
        self.draft.as_ref().is_some_and(|it| it.began >= job.since && it.base == newest)
    }

    /// Takes `owner` out of a draft's members. A draft that has none left is empty.
    pub fn leave(&mut self, owner: RunId) {
        self.draft.iter_mut().for_each(|it| it.members.retain(|member| member.owner != owner));
        if self.members().next().is_none() {
            *self = Self::default();
        }
    }
}
