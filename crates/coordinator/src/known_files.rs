//! What a job knows of its files, so that it notices when one has gone back under it.
//!
//! A save that declares only some bytes counts on the rest being as the job last saved or read them. If
//! it inherited from an older checkpoint, or from one that has followed a going back, it would mix two states of the
//! model. So its base must be the known checkpoint, or be proved to [descend](sheaf_core::descent) from it.
//!
//! A job may read an older checkpoint by its number to go back with the file, or only to look at it. So the known one
//! stays, and the file may also have gone back to just the one that was read.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::descent::{Descendant, Tip};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, Checkpoint, FileName, SheafError, Status};

struct KnownCheckpoint {
    checkpoint: Descendant,
    saved_by: AttemptId,
    /// Only a checkpoint above this can have followed it. The job has passed over those between the two.
    last_passed_over: Checkpoint,
    /// Those with lower numbers that the job has read since, from the last one that it has read upwards.
    older_reads: BTreeSet<Tip>,
}

impl KnownCheckpoint {
    fn allows(&self, base: &KeptCheckpoint) -> bool {
        let found = base.descendant();
        let follows =
            base.number > self.last_passed_over && found.descends_from(self.checkpoint.tip());
        if follows || base.attempt == self.saved_by {
            return true;
        }
        let shared = found.last_shared_with(&self.checkpoint);
        self.older_reads.iter().any(|read| shared <= read.number && found.descends_from(*read))
    }
}

/// The checkpoint of each file that the job last saved or read. No file is forgotten for lack of room.
#[derive(Default)]
pub struct KnownFiles(BTreeMap<FileName, KnownCheckpoint>);

impl KnownFiles {
    /// Notes the `checkpoint` that the job has saved in this `attempt`.
    pub fn note_save(&mut self, file: &FileName, attempt: AttemptId, checkpoint: Descendant) {
        let last_passed_over = checkpoint.number;
        self.replace(file, attempt, checkpoint, last_passed_over);
    }

    /// Notes a checkpoint that the job has `read`, by its number unless it `was_newest`.
    pub fn note_read(&mut self, file: &FileName, read: &KeptCheckpoint, was_newest: bool) {
        match self.0.get_mut(file) {
            Some(known) if !was_newest && read.number < known.checkpoint.number => {
                known.older_reads.retain(|earlier| earlier.number >= read.number);
                known.older_reads.insert(Tip { branch: read.branch(), number: read.number });
            }
            _ => self.note_past(file, read, read.number),
        }
    }

    /// Notes the checkpoint that the job carries on from, although the file has had others up to `last_passed_over`.
    pub fn note_past(
        &mut self,
        file: &FileName,
        kept: &KeptCheckpoint,
        last_passed_over: Checkpoint,
    ) {
        self.replace(file, kept.attempt, kept.descendant(), last_passed_over);
    }

    fn replace(
        &mut self,
        file: &FileName,
        saved_by: AttemptId,
        checkpoint: Descendant,
        last_passed_over: Checkpoint,
    ) {
        // A draft is lost with its own record.
        if file.draft_owner().is_none() {
            let older_reads = BTreeSet::new();
            let known = KnownCheckpoint { checkpoint, saved_by, last_passed_over, older_reads };
            self.0.insert(file.clone(), known);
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
    /// [`Status::Conflict`] unless that is proved to follow what the job knows.
    pub fn check(&self, file: &FileName, base: Option<&KeptCheckpoint>) -> Result<(), SheafError> {
        let Some(known) = self.0.get(file) else { return Ok(()) };
        let tip = known.checkpoint.tip();
        let (has, now) = match base {
            Some(base) if known.allows(base) => return Ok(()),
            Some(base) if base.number == tip.number => {
                ("has", "another one has that number".into())
            }
            Some(base) if base.number <= known.last_passed_over => {
                ("has", format!("its newest is {}", base.number))
            }
            Some(base) if base.descendant().may_have_forgotten(tip) => (
                "may have",
                format!("nothing shows that its newest, {}, follows that", base.number),
            ),
            Some(base) => ("has", format!("its newest, {}, does not follow that", base.number)),
            None => ("has", "it has none".into()),
        };
        Err(Status::Conflict.because(format!(
            "{file} {has} gone back: this job last saved or read checkpoint {}, and now {now}. A save \
             of only some bytes would mix two states. Read the file again, save all of it, or \
             restart the job",
            tip.number
        )))
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::testing::{attempt, checkpoint, file_name};

    use super::*;

    /// Checkpoint `number`, which a job of its own saves over `base`. The `job` tells it from others of that number.
    fn saved(base: Option<&KeptCheckpoint>, number: u64, job: u64) -> KeptCheckpoint {
        let attempt = attempt(100 * job + number);
        let descent = Descendant::of(base, (Checkpoint(number), attempt), None).descent;
        KeptCheckpoint { attempt, descent: Some(Box::new(descent)), ..checkpoint(number, &[]) }
    }

    /// Checkpoints 10, 20 and 30, and a job that has read the last.
    fn three() -> ([KeptCheckpoint; 3], KnownFiles) {
        let first = saved(None, 10, 0);
        let second = saved(Some(&first), 20, 0);
        let third = saved(Some(&second), 30, 0);
        let mut known = KnownFiles::default();
        known.note_read(&file_name(), &third, true);
        ([first, second, third], known)
    }

    fn may_inherit(known: &KnownFiles, base: &KeptCheckpoint) -> bool {
        known.check(&file_name(), Some(base)).is_ok()
    }

    #[test]
    fn only_the_known_checkpoint_or_a_descendant_is_a_base() {
        let ([_, second, third], known) = three();
        assert!(may_inherit(&known, &third));
        assert!(may_inherit(&known, &saved(Some(&third), 31, 1)));
        assert!(!may_inherit(&known, &second));
        assert!(known.check(&file_name(), None).is_err());
        let saved_again = saved(Some(&second), 30, 1);
        assert!(!may_inherit(&known, &saved_again));
        assert!(!may_inherit(&known, &saved(Some(&saved_again), 31, 1)));
    }

    #[test]
    fn a_read_of_the_newest_or_a_fresh_start_ends_the_conflict() {
        let ([_, second, third], mut known) = three();
        known.note_read(&file_name(), &second, true);
        assert!(may_inherit(&known, &second) && may_inherit(&known, &third));
        known.forget(&file_name());
        assert!(known.check(&file_name(), None).is_ok());
    }

    #[test]
    fn a_read_of_an_older_checkpoint_allows_going_back_to_just_that() {
        let ([first, second, third], mut known) = three();
        known.note_read(&file_name(), &first, false);
        let allowed = |base: &KeptCheckpoint| {
            [may_inherit(&known, base), may_inherit(&known, &saved(Some(base), 35, 1))]
        };
        assert_eq!([&first, &second, &third].map(allowed), [[true; 2], [false; 2], [true; 2]]);
    }

    #[test]
    fn a_checkpoint_that_was_passed_over_is_no_base() {
        let ([first, second, third], mut known) = three();
        known.note_past(&file_name(), &second, third.number);
        let next = saved(Some(&third), 31, 1);
        let allowed = [first, second, third, next].map(|base| may_inherit(&known, &base));
        assert_eq!(allowed, [false, true, false, true]);
    }

    #[test]
    fn no_number_of_other_files_makes_one_forgotten() {
        let ([first, ..], mut known) = three();
        for other in 0..20_000 {
            known.note_read(&FileName::new(&format!("other-{other}")).unwrap(), &first, true);
        }
        assert!(!may_inherit(&known, &first));
    }
}
