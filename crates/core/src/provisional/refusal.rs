//! What users are told of a file that is in doubt.
//!
//! A refusal offers every version that is kept. Unless one of them is certain, any may be the only whole save.
//! So its way back then begins with a copy of what it would destroy.

use std::fmt::Display;

use crate::records::KeptCheckpoint;
use crate::{Checkpoint, FileName, SheafError, Status};

const HOW_TO_AVOID: &str = "To avoid this, write each save in one open that empties the file. \
     If each close stands by itself, as in a history file, list the file in SHEAF_UPDATES";

/// What follows the name of a kept version that is not certain.
pub const ONLY_LIKELY: &str = "is only likely to be a whole save, and may not be one";

/// What a job says at its first close that leaves `file` in doubt.
pub fn notice(file: impl Display) -> String {
    format!(
        "a save of {file} may take several opens, so no close shows that it is whole. Until this job has \
         ended well, earlier versions are kept, and other jobs cannot open the file. {HOW_TO_AVOID}"
    )
}

/// How a refusal of this `version` begins. Unless its file `is_marked`, an error exit has put it in doubt.
pub fn reason_for_doubt(version: impl Display, is_marked: bool) -> String {
    if !is_marked {
        return format!(
            "another job has exited with an error, and an exception may have closed the file in the middle \
             of a save. So {version} may lack a part."
        );
    }
    format!(
        "another job may save it in several opens, and has not ended well. So {version} may mix two saves, \
         or lack a part. A job ends well only if all its ranks have Sheaf's layer, finalize and exit with 0. \
         {HOW_TO_AVOID}."
    )
}

impl KeptCheckpoint {
    /// The kept version that is from before this checkpoint's job.
    fn certain(&self) -> Option<Checkpoint> {
        self.save.as_ref().filter(|save| save.is_undoubted_certain)?.earlier.undoubted
    }

    /// The other kept versions, the likeliest first.
    fn uncertain(&self) -> Vec<Checkpoint> {
        let earlier = self.save.as_ref().map(|save| save.earlier).unwrap_or_default();
        let mut numbers = Vec::from_iter([earlier.likely, earlier.undoubted].into_iter().flatten());
        numbers.retain(|number| Some(*number) != self.certain());
        numbers.dedup();
        numbers
    }

    /// What to say of checkpoint `number`, if the refusal of this one names it, or did before it was settled.
    pub fn caution_for(&self, number: Checkpoint) -> Option<String> {
        if number == self.number {
            let caution = format!("checkpoint {number} may mix two saves, or lack a part");
            return self.is_in_doubt().then_some(caution);
        }
        if self.certain() == Some(number) {
            return Some(format!("checkpoint {number} is from before the last job's saves"));
        }
        self.uncertain().contains(&number).then(|| format!("checkpoint {number} {ONLY_LIKELY}"))
    }

    /// The ways back from this checkpoint of `file`, each a sentence with a space after it.
    fn ways_back(&self, file: &FileName) -> String {
        let mut ways = String::new();
        if let Some(number) = self.certain() {
            ways += &format!(
                "Checkpoint {number} is certain, since that job began with it. To go back to it, run \
                 `sheaf rm {file} --after {number}`. "
            );
        }
        let name = file.as_str().rsplit('/').next().unwrap_or_default();
        for number in self.uncertain() {
            let mut at_risk = [self.uncertain(), vec![self.number]].concat();
            at_risk.retain(|later| *later > number && self.certain().is_none());
            let export = |it| format!("`sheaf export {file} {name}.{it} --checkpoint {it}`, then ");
            let copies = String::from_iter(at_risk.into_iter().map(export));
            ways += &format!(
                "Checkpoint {number} {ONLY_LIKELY}. To try it, run {copies}`sheaf rm {file} --after {number}`. "
            );
        }
        if ways.is_empty() { "No earlier version is kept. ".into() } else { ways }
    }

    /// Why no job but its own may open this checkpoint of `file`.
    pub(crate) fn refusal_as_in_doubt(&self, file: &FileName) -> SheafError {
        let is_marked = self.save.as_ref().is_some_and(|save| save.is_in_doubt);
        let why = reason_for_doubt(format!("checkpoint {}", self.number), is_marked);
        Status::Conflict.because(format!(
            "cannot open {file}: {why} Once that job has ended, choose. {}To keep the file as it is, run \
             `sheaf accept {file}`",
            self.ways_back(file)
        ))
    }

    /// Why no job may read this checkpoint, whose `file` another job has deleted.
    pub(crate) fn refusal_as_deleted(&self, file: &FileName) -> SheafError {
        let doubt = match self.is_in_doubt() {
            true => format!(", and may mix two saves. {}", self.ways_back(file)),
            false => ". ".into(),
        };
        Status::Conflict.because(format!(
            "cannot open {file}: another job has deleted it and has not ended well. Checkpoint {} is \
             still there{doubt}Once that job has ended, run `sheaf accept {file}` to bring the file back. \
             To do without it, remove the file with sheaf rm",
            self.number
        ))
    }
}
