//! How a stored file carries a [`Save`] from one open to the next.
//!
//! Each close is counted in the draft's record, and each commit takes the count along, so a checkpoint and
//! the word that it is provisional appear at one stroke. What is learnt of a checkpoint later is its [`Mark`].

use serde::{Deserialize, Serialize};

use super::{Edits, OUT_OF_STEP, Phase, Save, Verdict};
use crate::codec::at_most;
use crate::draft::{DraftBase, MAX_MEMBERS};
use crate::records::KeptCheckpoint;
use crate::{AttemptId, Checkpoint, FileName, RunId, SheafError, Status};

/// What has become of a checkpoint since its commit. It counts only while that is its file's newest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// Its job has ended well, or its user has accepted it.
    Settled,
    /// The job whose drafts have this name has deleted the file, and has not ended well.
    DeletedBy(RunId),
    /// It is an unfinished file, whose job has ended well. The real file's newest checkpoint was then this one.
    NewerThan(Option<AttemptId>),
    /// The same, but its job, whose drafts have this name, has not ended well. Only that job takes it for saved.
    UnfinishedIn(RunId, Option<AttemptId>),
}

impl KeptCheckpoint {
    /// Whether its close was provisional.
    pub fn is_provisional(&self) -> bool {
        self.save.as_ref().is_some_and(|save| save.is_provisional())
    }

    /// The job that must end well before any other may open this checkpoint, if there is one.
    pub fn awaited_job(&self) -> Option<RunId> {
        let is_unsettled = self.is_provisional() && self.mark.is_none();
        self.lineage.map(|lineage| lineage.job).filter(|_| is_unsettled)
    }

    /// Whether the version before this provisional one may be from the first close of the same save.
    fn may_follow_a_part(&self) -> bool {
        self.save.as_ref().is_some_and(|save| save.began_empty && save.phase == Phase::Adding)
    }

    /// How many checkpoints its file must keep while this is the newest, so that a whole one is among them.
    pub fn least_keep(&self) -> u32 {
        match self.awaited_job() {
            None => 1,
            Some(_) if self.may_follow_a_part() => 3,
            Some(_) => 2,
        }
    }

    /// The job that has deleted its file, if one has.
    pub fn deleter(&self) -> Option<RunId> {
        match self.mark.as_deref().copied() {
            Some(Mark::DeletedBy(job)) => Some(job),
            _ => None,
        }
    }

    /// The number below those that it replaces. If it is provisional, that is the last whole version's.
    fn follows(&self) -> Checkpoint {
        Checkpoint(self.first_number().0.saturating_sub(1))
    }

    /// Fails a reader that has asked for the newest checkpoint of `file`, if this one may mix two saves.
    pub fn check_settled(&self, file: &FileName) -> Result<(), SheafError> {
        if self.awaited_job().is_some() {
            return Err(self.refusal_as_provisional(file));
        }
        let is_deleted_mix = self.is_provisional() && self.deleter().is_some();
        if is_deleted_mix { Err(self.refusal_as_deleted(file)) } else { Ok(()) }
    }

    /// Whether its close has overwritten only a part of an earlier save. Others may only lack a part.
    pub fn may_be_mixed(&self) -> bool {
        self.save.as_ref().is_some_and(|save| {
            save.phase == Phase::Rewriting || save.may_be_mixed || save.may_be_out_of_step()
        })
    }

    /// Why no job but its own may open this provisional checkpoint of `file`.
    pub(crate) fn refusal_as_provisional(&self, file: &FileName) -> SheafError {
        let go_back = match self.follows() {
            Checkpoint(0) => {
                format!("It has no earlier version, so to do without it, run `sheaf rm {file}`")
            }
            whole => format!(
                "To go back to the last whole version, run `sheaf rm {file} --after {whole}`"
            ),
        };
        let doubt = match self.may_follow_a_part() {
            true => {
                " (or an earlier one from `sheaf ls`, if that was only the first close of this save)"
            }
            false => "",
        };
        let is_out_of_step = self.save.as_ref().is_some_and(|save| save.may_be_out_of_step());
        let caution = if is_out_of_step { OUT_OF_STEP } else { "" };
        Status::Conflict.because(format!(
            "cannot open {file}: another job has rewritten only a part of it and has not ended well, so \
             checkpoint {} may mix two saves.{caution} Once that job has ended, choose. {go_back}{doubt}. \
             To keep the file as it is, run `sheaf accept {file}`",
            self.number
        ))
    }

    /// Why no job may read this checkpoint, whose `file` another job has deleted.
    pub(crate) fn refusal_as_deleted(&self, file: &FileName) -> SheafError {
        let doubt = match self.is_provisional() {
            true => format!(", and may mix two saves. The last whole one is {}", self.follows()),
            false => String::new(),
        };
        Status::Conflict.because(format!(
            "cannot open {file}: another job has deleted it and has not ended well. Checkpoint {} is \
             still there{doubt}. Once that job has ended, run `sheaf accept {file}` to bring the file back, \
             or `sheaf rm {file}` to do without it",
            self.number
        ))
    }
}

/// What a draft knows of its job's saves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftSave {
    /// Absent if each close stands by itself.
    pub save: Option<Save>,
    /// The draft's commits replace all checkpoints above this one. If absent, they replace only its own.
    pub keeps: Option<Checkpoint>,
    /// The members whose closes have been counted. To count one twice would spoil a tally.
    #[serde(deserialize_with = "at_most::<MAX_MEMBERS, _, _>")]
    pub counted: Vec<RunId>,
    /// Whether `save` must be committed, even if the file has the draft's bytes already.
    pub is_uncommitted: bool,
}

impl DraftSave {
    /// For a draft that the `job` begins with the bytes of `inherited`, or else empty.
    pub(crate) fn begin(inherited: Option<&KeptCheckpoint>, job: RunId) -> Self {
        let Some(kept) = inherited else {
            return Self { save: Some(Save::default()), ..Self::default() };
        };
        let is_own = kept.lineage.is_some_and(|it| it.job == job) && kept.mark.is_none();
        let save = match kept.save.as_deref() {
            Some(save) if is_own => save.clone(),
            Some(save) => save.for_next_job(),
            None => Save::of_size(Phase::Found, kept.size),
        };
        let keeps = save.is_provisional().then(|| kept.follows());
        Self { save: Some(save), keeps, ..Self::default() }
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
            self.save.take_if(|save| save.phase != Phase::Found);
            return;
        };
        if self.counted.contains(&owner) {
            return;
        }
        // A close that stood by itself may have been committed since the draft began.
        let known = self.save.take().filter(|save| save.phase != Phase::Found || base.closes == 0);
        let before = known.unwrap_or_else(|| Save::of_size(Phase::Found, size));
        let mut save = before.clone();
        let verdict = save.close(edits, size);
        let has_company = base.closes > 0 || !self.counted.is_empty();
        if verdict == Verdict::Emptied && has_company {
            // Another open may have written after the emptying, and have been closed first.
            save.previous = Save::of_size(Phase::Whole, size).previous;
        }
        // An addition within one draft loses nothing by replacing the close before it.
        let only_adds = save.phase == Phase::Adding && !save.may_be_mixed && base.closes > 0;
        let keeps_base = match verdict {
            Verdict::Emptied => base.closes > 0 || self.keeps.is_some(),
            Verdict::ProvisionalAfterWhole => !only_adds,
            Verdict::Whole | Verdict::StillProvisional => false,
        };
        if keeps_base && base.attempt.is_some() {
            self.keeps = Some(base.number);
        }
        if save != before {
            self.counted.push(owner);
            self.is_uncommitted |= save.is_provisional() || before.is_provisional();
        }
        self.save = Some(save);
    }

    /// How many checkpoints a commit over `base` [replaces](KeptCheckpoint::replaces).
    pub fn replaces(&self, base: DraftBase) -> u64 {
        match self.keeps {
            _ if base.is_deleted => base.number.0,
            Some(kept) => base.number.0.saturating_sub(kept.0),
            None => base.closes,
        }
    }

    /// What a commit stores with its checkpoint.
    pub fn to_commit(&self) -> Option<Box<Save>> {
        self.save.clone().filter(|save| save.phase != Phase::Found).map(Box::new)
    }

    /// How many closes in a row have been provisional.
    pub fn provisional_closes(&self) -> u64 {
        self.save.as_ref().map_or(0, |save| save.closes)
    }
}
