//! Setting aside, on servers, the damaged checkpoints that a job has passed over.
//!
//! They become a file of their own. So they are listed, read, kept from reclaiming and removed like any other.

use super::File;
use crate::expiry::Pin;
use crate::{AttemptId, Checkpoint, FileName, SheafError};

impl FileName {
    /// The file into which the save `attempt` sets checkpoints of this one aside.
    pub fn set_aside_by(&self, attempt: AttemptId) -> Result<Self, SheafError> {
        // The first may be too long.
        Self::new(&format!("{self}.set-aside-{attempt}"))
            .or(Self::new(&format!("set-aside-{attempt}")))
    }
}

impl File {
    /// Goes back to checkpoint `number`, and gives a file of the later ones. Those must be what a job had
    /// `seen`. There are none if they have gone already.
    ///
    /// # Errors
    /// As for [`Self::ends_as_seen`].
    pub fn set_aside(
        &mut self,
        name: &FileName,
        number: Checkpoint,
        seen: &Self,
    ) -> Result<Option<Self>, SheafError> {
        if !self.ends_as_seen(name, Some(number), seen)? || self.highest_number() == number {
            return Ok(None);
        }
        let later = self.checkpoints.iter().filter(|kept| kept.number > number);
        let aside =
            Self { checkpoints: later.cloned().collect(), is_set_aside: true, ..Self::default() };
        self.go_back_to(number);
        Ok(Some(aside))
    }

    /// Whether a save that finds no room may remove this file.
    pub fn may_yield_room(&self) -> bool {
        self.is_set_aside && self.checkpoints.iter().all(|kept| kept.pin != Some(Pin::ByHand))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Status;
    use crate::testing::{checkpoint, file_name};

    fn file_of(numbers: &[u64]) -> File {
        let checkpoints = numbers.iter().map(|number| checkpoint(*number, &[])).collect();
        File { checkpoints, ..File::default() }
    }

    #[test]
    fn only_what_the_job_has_seen_is_set_aside_and_only_once() {
        let seen = file_of(&[1, 2, 3]);
        let set_aside = |file: &mut File| file.set_aside(&file_name(), Checkpoint(1), &seen);
        let mut file = seen.clone();
        let aside = set_aside(&mut file).unwrap().unwrap();
        assert_eq!((&file, &aside.checkpoints[..]), (&file_of(&[1]), &seen.checkpoints[1..]));
        assert_eq!(set_aside(&mut file), Ok(None));
        assert_eq!(set_aside(&mut file_of(&[1, 2, 3, 4])).unwrap_err().status, Status::Conflict);
    }

    #[test]
    fn a_pin_by_hand_does_not_stop_that_but_keeps_its_room() {
        let mut file = file_of(&[1, 2]);
        file.checkpoints[1].pin = Some(Pin::ByHand);
        let aside = file.clone().set_aside(&file_name(), Checkpoint(1), &file).unwrap().unwrap();
        assert!(!aside.may_yield_room() && !file_of(&[1]).may_yield_room());
    }
}
