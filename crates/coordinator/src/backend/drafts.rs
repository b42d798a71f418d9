//! The part of the seam that keeps drafts. The rules of their records are in [`sheaf_core::draft`].

use std::time::Duration;

use async_trait::async_trait;
use sheaf_core::draft::{
    Closed, DraftBase, DraftRecord, DraftStart, JobDraft, Revision, Stage, Writers,
};
use sheaf_core::image::{Part, Root};
use sheaf_core::provisional::{DraftSave, Edits, Mark};
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{AttemptId, Checkpoint, FileName, RunId, SheafError};
use sheaf_folder::Voucher;
use sheaf_net::InjectedBug;

use crate::Context;
use crate::attempt::Attempt;
use crate::call::shrinkage_of;

/// How many checkpoints a close over `base` replaces.
pub(super) fn replaced_by_close(context: &Context, base: DraftBase, save: &DraftSave) -> u64 {
    if context.host.has_bug(InjectedBug::EveryCloseCounts) { 0 } else { save.replaces(base) }
}

/// Where drafts are kept. An `owner` is the attempt that stands for one open of a file. Once it is no
/// member of its draft any more, it gets [`sheaf_core::draft::given_up`].
#[async_trait]
pub trait Drafts: Send + Sync {
    /// Makes `owner` a member of its job's draft, or of a new one. The backend supplies the blank.
    async fn start_draft(
        &self,
        owner: &mut Attempt<'_>,
        start: DraftStart<'_>,
    ) -> Result<Revision, SheafError>;

    /// A draft's newest revision. A member that `syncs` lets the job's readers see it.
    async fn newest_revision(
        &self,
        owner: &Attempt<'_>,
        draft: RunId,
        syncs: bool,
    ) -> Result<Revision, SheafError>;

    /// Replaces the revision `old` with `new`, unless another has replaced it. Gives what the draft
    /// then has.
    async fn revise_draft(
        &self,
        owner: &Attempt<'_>,
        old: &Revision,
        new: &Revision,
        syncs: bool,
    ) -> Result<Revision, SheafError>;

    /// Moves the draft of a read-only open on to what its `job` has synced of `file`, or else to that
    /// file's newest checkpoint.
    async fn follow_draft(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        job: JobDraft,
        writers: Writers,
    ) -> Result<Revision, SheafError>;

    /// Notes that a `job` has `read` a checkpoint in `SHEAF_FROM`, from which its next draft is to begin.
    async fn note_read(
        &self,
        context: &Context,
        job: JobDraft,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError>;

    /// As [`Self::note_read`], for a read from before the job had a name. Of those the highest counts.
    async fn note_early_read(
        &self,
        context: &Context,
        job: JobDraft,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError>;

    /// Notes that `owner` has reached a `stage`.
    async fn note_stage(
        &self,
        owner: &Attempt<'_>,
        draft: RunId,
        stage: Stage,
    ) -> Result<(), SheafError>;

    /// Keeps the checkpoints of `file` from counting as kept if they share rot with its draft in `dir`.
    /// Only some errors show rot. This tries once, and logs a failure.
    async fn note_rot(&self, file: &FileName, dir: &str, error: &SheafError);

    /// The record of a draft, if `owner` can still commit it to `file`.
    async fn current_draft(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        draft: RunId,
    ) -> Result<DraftRecord, SheafError>;

    /// Makes a draft's newest revision the next checkpoint of `file`, unless that has its bytes. The close
    /// has made these `edits`, or else stands by itself.
    async fn commit_draft(
        &self,
        owner: Attempt<'_>,
        file: &FileName,
        draft: RunId,
        edits: Option<&Edits>,
    ) -> Result<Closed, SheafError>;

    /// See [`sheaf_folder::Folder::check_path`]. Only a flat file is at its path.
    async fn check_path(&self, _: &Context, _: &FileName) -> Result<bool, SheafError> {
        Ok(false)
    }

    /// The newest checkpoint that `file` has in this very store, with its mark.
    async fn marked_newest(
        &self,
        context: &Context,
        file: &FileName,
    ) -> Result<Option<KeptCheckpoint>, SheafError>;

    /// Gives a checkpoint of `file` a `mark`, durably.
    async fn mark(
        &self,
        context: &Context,
        file: &FileName,
        kept: &KeptCheckpoint,
        mark: Mark,
    ) -> Result<(), SheafError>;

    /// Takes `owner` out of a draft. If it `discards` the draft, the other members lose it too. Any
    /// process may do this, and may repeat it.
    async fn leave_draft(
        &self,
        context: &Context,
        owner: RunId,
        draft: RunId,
        discards: bool,
    ) -> Result<(), SheafError>;

    /// The voucher `id` for the draft in `dir`, if a close can fail without ending its draft.
    fn voucher(&self, dir: &str, id: RunId) -> Option<Voucher>;

    /// Keeps the `job`, which deletes `file`, from inheriting it from `SHEAF_FROM` as it creates it again.
    async fn note_deletion(
        &self,
        context: &Context,
        job: JobDraft,
        file: &FileName,
    ) -> Result<(), SheafError>;

    /// Applies a `rule` for a file's deletion to its draft, and says whether that has changed anything.
    async fn doom_draft(
        &self,
        context: &Context,
        draft: RunId,
        rule: for<'a> fn(&'a mut File),
    ) -> Result<bool, SheafError>;

    /// Frees the drafts that dead jobs have left of a `file` which has been removed.
    async fn free_dead_drafts(&self, context: &Context, file: &FileName) -> Result<(), SheafError>;

    /// Whether an error of `owner` is due to the end of its draft, so that no retry can help.
    async fn has_lost_draft(&self, owner: RunId, draft: RunId) -> bool;

    /// Whether an attempt is saving to a draft. This is only a hint: if two do, the second conflicts.
    async fn is_draft_busy(&self, context: &Context, draft: RunId) -> bool;

    /// Makes the `parts` that a rank has written durable, and marks those that may not be.
    async fn seal(&self, context: &Context, parts: &mut [Part]);

    /// For how long a rank may leave what it has written unsealed, if that could be lost meanwhile.
    fn unsealed_limit(&self, context: &Context) -> Option<Duration>;
}

impl Attempt<'_> {
    /// Reports by how much the bytes have shrunk that its open has added to the revision at `root`.
    pub(super) async fn note_shrinkage(&mut self, root: &Root) {
        if !root.has_encoded_entries {
            return;
        }
        // The next step reads it too, and knows what to do about an error.
        let Ok(manifest) = self.manifest(root).await else { return };
        let segments = manifest.segments().into_values();
        let own = segments.filter(|segment| !self.inherits_from.contains(&segment.id.attempt));
        self.report.shrinkage = shrinkage_of(self.report.bytes, own);
    }
}
