//! What a job knows of its files, so that it notices when one has gone back under it.
//!
//! A save that declares only some bytes counts on the rest being as the job last saved or read them. If
//! it inherited from an older checkpoint, it would mix two states of the model. So its base must be the
//! known checkpoint, or have a higher number. It does not matter why the file went back: a restored
//! backup, `sheaf rm` and a deletion by hand all look alike.

use std::collections::BTreeMap;

use sheaf_core::records::{Identity, KeptCheckpoint};
use sheaf_core::{AttemptId, Checkpoint, FileName, Report, SheafError, Status};

/// A number can be used again after going back. An attempt never is.
struct KnownCheckpoint {
    number: Checkpoint,
    saved_by: Option<AttemptId>,
    /// Only a checkpoint above this can have followed it. The job has passed over those between the two.
    last_passed_over: Checkpoint,
}

/// The checkpoint of each file that the job last saved or read. No file is forgotten for lack of room.
#[derive(Default)]
pub struct KnownFiles(BTreeMap<FileName, KnownCheckpoint>);

impl KnownFiles {
    /// Notes the checkpoint that a call has saved or read, by the call's `report`.
    pub fn note(&mut self, file: &FileName, report: &Report) {
        self.note_past(file, (report.checkpoint, report.saved_by), report.checkpoint);
    }

    /// Notes the checkpoint that the job carries on from, although the file has had others up to `last_passed_over`.
    pub fn note_past(
        &mut self,
        file: &FileName,
        (number, saved_by): Identity,
        last_passed_over: Checkpoint,
    ) {
        // A draft is lost with its own record.
        if file.draft_owner().is_none() {
            self.0.insert(file.clone(), KnownCheckpoint { number, saved_by, last_passed_over });
        }
    }

    /// Lets the job's next save of `file` inherit from whatever is newest then. Call this when the job
    /// has been told that the file has no checkpoint.
    pub fn forget(&mut self, file: &FileName) {
        self.0.remove(file);
    }

    /// Checks that a partial save of `file` may inherit from `base`, which is none if the file is empty.
    ///
    /// # Errors
    /// [`Status::Conflict`] if that is neither the known checkpoint nor a later one.
    pub fn check(&self, file: &FileName, base: Option<&KeptCheckpoint>) -> Result<(), SheafError> {
        let Some(known) = self.0.get(file) else { return Ok(()) };
        let now = match base {
            Some(base) if base.number > known.last_passed_over => return Ok(()),
            Some(base) if Some(base.attempt) == known.saved_by => return Ok(()),
            Some(base) if base.number == known.number => "another one has that number".to_owned(),
            Some(base) => format!("its newest is {}", base.number),
            None => "it has none".to_owned(),
        };
        Err(Status::Conflict.because(format!(
            "{file} has gone back: this job last saved or read checkpoint {}, and now {now}. A save \
             of only some bytes would mix two states. Read the file again, save all of it, or \
             restart the job",
            known.number
        )))
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::testing::{attempt, checkpoint, file_name};

    use super::*;

    fn report_of(number: u64) -> Report {
        let saved_by = Some(checkpoint(number, &[]).attempt);
        Report { checkpoint: Checkpoint(number), saved_by, ..Report::default() }
    }

    fn knowing(number: u64) -> KnownFiles {
        let mut known = KnownFiles::default();
        known.note(&file_name(), &report_of(number));
        known
    }

    fn may_inherit(known: &KnownFiles, base: Option<KeptCheckpoint>) -> bool {
        known.check(&file_name(), base.as_ref()).is_ok()
    }

    #[test]
    fn only_the_known_checkpoint_or_a_later_one_is_a_base() {
        let known = knowing(15);
        assert!(may_inherit(&known, Some(checkpoint(15, &[]))));
        assert!(may_inherit(&known, Some(checkpoint(16, &[]))));
        assert!(!may_inherit(&known, Some(checkpoint(5, &[]))));
        assert!(!may_inherit(&known, None));
        let saved_again = KeptCheckpoint { attempt: attempt(99), ..checkpoint(15, &[]) };
        assert!(!may_inherit(&known, Some(saved_again)));
    }

    #[test]
    fn a_read_of_an_older_checkpoint_or_a_fresh_start_ends_the_conflict() {
        let mut known = knowing(15);
        known.note(&file_name(), &report_of(5));
        assert!(may_inherit(&known, Some(checkpoint(5, &[]))));
        known.forget(&file_name());
        assert!(may_inherit(&known, None));
    }

    #[test]
    fn a_checkpoint_that_was_passed_over_is_no_base() {
        let mut known = KnownFiles::default();
        known.note_past(&file_name(), (Checkpoint(20), report_of(20).saved_by), Checkpoint(30));
        let allowed = [10, 20, 30, 31].map(|base| may_inherit(&known, Some(checkpoint(base, &[]))));
        assert_eq!(allowed, [false, true, false, true]);
    }

    #[test]
    fn no_number_of_other_files_makes_one_forgotten() {
        let mut known = knowing(15);
        for other in 0..20_000 {
            known.note(&FileName::new(&format!("other-{other}")).unwrap(), &report_of(20));
        }
        assert!(!may_inherit(&known, Some(checkpoint(5, &[]))));
    }
}
