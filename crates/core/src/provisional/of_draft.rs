//! How a stored file carries a [`Save`] from one open to the next.
//!
//! Each close is counted in the draft's record, and each commit takes the count along, so a checkpoint and
//! the word that it is in doubt appear at one stroke. What is learnt of a checkpoint later is its [`Mark`].

use std::num::NonZero;

use serde::{Deserialize, Serialize};

use super::{Earlier, Edits, Save, Verdict};
use crate::codec::at_most;
use crate::draft::{DraftBase, MAX_MEMBERS};
use crate::records::KeptCheckpoint;
use crate::{AttemptId, ByteRange, Checkpoint, FileName, RunId, SheafError, Status};

/// What has become of a checkpoint since its commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// Its job has ended well, or its user has chosen it.
    Settled,
    /// Its user has gone back to it in a marked file, which stays marked.
    Chosen,
    /// Its close may have been cut short, and its job has exited with an error. Or it was deleted while in doubt.
    Failed,
    /// The job whose drafts have this name has deleted the file, and has not ended well.
    DeletedBy(RunId, BeforeDeletion),
    /// It is an unfinished file, whose job has ended well. The real file's newest checkpoint was then this one.
    NewerThan(Option<AttemptId>),
    /// The same, but its job, whose drafts have this name, has not ended well. Only that job takes it for saved.
    UnfinishedIn(RunId, Option<AttemptId>),
}

/// What a deletion remembers of the [`Mark`] whose place it takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeforeDeletion {
    /// Whether the checkpoint was known not to be in doubt.
    pub is_settled: bool,
    /// Whether the file was marked.
    pub is_marked: bool,
}

impl KeptCheckpoint {
    /// Whether it depends on its [`Mark`] if it is in doubt.
    pub fn is_provisional(&self) -> bool {
        self.save.as_ref().is_some_and(|save| save.verdict() != Verdict::Whole)
    }

    /// Whether it may be other than one whole save.
    pub fn is_in_doubt(&self) -> bool {
        match self.mark.as_deref() {
            None => self.save.as_ref().is_some_and(|save| save.is_in_doubt),
            Some(Mark::Failed) => true,
            Some(Mark::DeletedBy(_, before)) => !before.is_settled && self.is_provisional(),
            Some(_) => false,
        }
    }

    /// Whether its file is marked, while this is the newest.
    pub fn is_of_marked_file(&self) -> bool {
        let marked = self.save.as_deref().filter(|save| save.is_marked);
        match self.mark.as_deref() {
            Some(Mark::Chosen) => true,
            Some(Mark::Settled) => marked.is_some_and(|save| !save.clears_mark()),
            Some(Mark::DeletedBy(_, before)) if before.is_settled => before.is_marked,
            _ => marked.is_some(),
        }
    }

    /// The job that must end well before any other may open this checkpoint, if there is one.
    pub fn awaited_job(&self) -> Option<RunId> {
        let is_awaiting = self.is_in_doubt() && self.deleter().is_none();
        self.lineage.map(|lineage| lineage.job).filter(|_| is_awaiting)
    }

    /// The checkpoints that must not expire while this is the newest.
    pub fn spares(&self) -> Earlier {
        let save = self.save.as_ref().filter(|_| self.is_in_doubt());
        save.map(|save| save.earlier).unwrap_or_default()
    }

    /// The version that its refusal will name if its job exits with an error. That outlasts this checkpoint's commit,
    /// however few the file keeps, but yields its room while there is no doubt.
    pub fn kept_for_error_exit(&self) -> Option<Checkpoint> {
        self.save.as_ref().filter(|save| save.may_be_cut_short)?.earlier.undoubted
    }

    /// The job that has deleted its file, if one has.
    pub fn deleter(&self) -> Option<RunId> {
        match self.mark.as_deref().copied() {
            Some(Mark::DeletedBy(job, _)) => Some(job),
            _ => None,
        }
    }

    /// Its mark once the `job` has deleted its file.
    pub fn mark_of_deletion(&self, job: RunId) -> Mark {
        let is_settled = !self.is_in_doubt();
        Mark::DeletedBy(job, BeforeDeletion { is_settled, is_marked: self.is_of_marked_file() })
    }

    /// The mark that it has again once a commit has followed its deletion, if it was deleted. Otherwise a copy of it
    /// would pass for a deleted file.
    pub fn mark_after_deletion(&self) -> Option<Mark> {
        self.deleter().map(|_| match (self.is_in_doubt(), self.is_of_marked_file()) {
            (true, _) => Mark::Failed,
            (false, true) => Mark::Chosen,
            (false, false) => Mark::Settled,
        })
    }

    /// As [`Self::check_settled`], for one that is not the newest. The advice there would remove later saves.
    pub fn check_settled_as_older(&self, file: &FileName) -> Result<(), SheafError> {
        if !self.is_in_doubt() {
            return Ok(());
        }
        Err(Status::Conflict.because(format!(
            "checkpoint {} of {file} is from a close through MPI-IO that is not known to have ended a \
             save, so it may mix two saves, or lack a part. See `sheaf ls {file}` for the others",
            self.number
        )))
    }

    /// Fails a reader of this checkpoint of `file`, which is the newest, if it is in doubt.
    pub fn check_settled(&self, file: &FileName) -> Result<(), SheafError> {
        match (self.is_in_doubt(), self.deleter()) {
            (false, _) => Ok(()),
            (true, None) => Err(self.refusal_as_in_doubt(file)),
            (true, Some(_)) => Err(self.refusal_as_deleted(file)),
        }
    }

    /// Completes a checkpoint that is about to be committed to a file which is to `keep` so many, by a job with
    /// this `SHEAF_KEEP_EVERY`. One that is in doubt loses its pin for now.
    pub fn prepare_commit(&mut self, keep: u32, keep_every: Option<NonZero<u64>>) {
        let (number, first_replaced) = (self.number, self.first_number());
        let for_error_exit = self.kept_for_error_exit();
        let Some(save) = &mut self.save else { return };
        let is_in_doubt = save.is_in_doubt;
        if is_in_doubt {
            let since = save.earlier.undoubted.unwrap_or_default();
            save.is_pin_due = keep_every.is_some_and(|every| number.0 / every > since.0 / every);
            self.pin = None;
        }
        // No refusal may name what this commit lets expire.
        let stays = |kept: &Checkpoint| {
            let is_spared = is_in_doubt || Some(*kept) == for_error_exit;
            *kept < first_replaced && (is_spared || first_replaced.0 - kept.0 < u64::from(keep))
        };
        let Earlier { undoubted, likely } = save.earlier;
        save.earlier = Earlier { undoubted: undoubted.filter(stays), likely: likely.filter(stays) };
    }
}

/// What a draft knows of its job's saves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftSave {
    /// Absent if each close stands by itself.
    pub save: Option<Save>,
    /// Whether a close has been counted in that since the draft began.
    pub has_counted: bool,
    /// Whether the draft has begun without the file's bytes, which its first close then empties.
    pub begins_empty: bool,
    /// The draft's commits replace all checkpoints above this one. If absent, they replace only its own.
    pub keeps: Option<Checkpoint>,
    /// The members whose closes have been counted. To count one twice would spoil a tally.
    #[serde(deserialize_with = "at_most::<MAX_MEMBERS, _, _>")]
    pub counted: Vec<RunId>,
    /// Whether `save` must be committed, even if the file has the draft's bytes already.
    pub is_uncommitted: bool,
}

impl DraftSave {
    /// For a draft that the `job` begins over `base`, which may be deleted.
    pub(crate) fn begin(base: Option<&KeptCheckpoint>, begins_empty: bool, job: RunId) -> Self {
        let Some(base) = base else {
            return Self { save: Some(Save::default()), begins_empty, ..Self::default() };
        };
        let mut save = match base.save.as_deref().cloned() {
            Some(save) if base.lineage.is_some_and(|it| it.job == job) => save,
            // The file may be in doubt, if the other job has deleted it.
            Some(Save { filled, last_bytes, is_undoubted_certain, .. }) => {
                let earlier = base.spares();
                Save { filled, last_bytes, is_undoubted_certain, earlier, ..Save::default() }
            }
            None => Save::of_size(base.size),
        };
        save.is_in_doubt = base.is_in_doubt();
        save.is_marked = base.is_of_marked_file();
        let below_base = Checkpoint(base.first_number().0.saturating_sub(1));
        let keeps = save.is_in_doubt.then_some(below_base);
        Self { save: Some(save), begins_empty, keeps, ..Self::default() }
    }

    /// Counts the close of the member `owner`, whose `edits` are in a draft of this `size` over this `base`.
    /// Without any, the close stands by itself.
    pub(crate) fn count(
        &mut self,
        owner: RunId,
        edits: Option<&Edits>,
        size: u64,
        base: DraftBase,
    ) {
        let Some(edits) = edits else {
            // Until a close has been counted there is nothing to take back, and the record need not change.
            self.save.take_if(|_| self.has_counted);
            return;
        };
        if self.counted.contains(&owner) {
            return;
        }
        // A close that stood by itself may have been committed since the draft began.
        let known = self.save.take().filter(|_| self.has_counted || base.closes == 0);
        let mut save = known.unwrap_or_else(|| Save::of_size(size));
        let mut edits = edits.clone();
        if std::mem::take(&mut self.begins_empty) {
            edits.resize(0);
        }
        let old = base.attempt.map(|_| base.number);
        // Members that close at once are counted over one base.
        let stays_certain = save.is_undoubted_certain && save.earlier.undoubted == old;
        let keeps = save.close(&edits, size);
        save.is_undoubted_certain |= stays_certain;
        if edits.cut == Some(0) && self.has_counted {
            // Another open may have written after the emptying, and have been closed first.
            save.filled = ByteRange::new(0, size).into();
        }
        if keeps.as_undoubted {
            save.earlier.undoubted = old;
        }
        if keeps.as_likely {
            save.earlier.likely = old;
        }
        // Otherwise the closes of one draft count once for `keep`, and a deleted file goes.
        let is_needed =
            save.verdict() != Verdict::Whole || (edits.cut == Some(0) && !base.is_deleted);
        if (keeps.as_undoubted || keeps.as_likely) && is_needed && old.is_some() {
            self.keeps = old;
        }
        self.counted.push(owner);
        self.has_counted = true;
        self.is_uncommitted |= save.is_in_doubt;
        self.save = Some(save);
    }

    /// Follows a commit of the draft, which has stored this `save`.
    pub(crate) fn note_commit(&mut self, save: Option<&Save>) {
        let closes = |save: &Save| save.closes;
        self.is_uncommitted &= self.to_commit().as_deref().map(closes) != save.map(closes);
    }

    /// How many checkpoints a commit over `base` [replaces](KeptCheckpoint::replaces).
    pub fn replaces(&self, base: DraftBase) -> u64 {
        match self.keeps {
            _ if base.is_deleted && self.verdict() == Verdict::Whole => base.number.0,
            Some(kept) => base.number.0.saturating_sub(kept.0),
            None => base.closes,
        }
    }

    /// What a commit stores with its checkpoint.
    pub fn to_commit(&self) -> Option<Box<Save>> {
        self.save.clone().filter(|_| self.has_counted).map(Box::new)
    }

    /// What the closes so far leave to the end of the job.
    pub fn verdict(&self) -> Verdict {
        self.save.as_ref().filter(|_| self.has_counted).map(Save::verdict).unwrap_or_default()
    }
}
