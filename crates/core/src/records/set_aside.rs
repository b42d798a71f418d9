//! Setting aside, on servers, the damaged checkpoints that a job has passed over.
//!
//! They become a file of their own. So they are listed, read, kept from reclaiming and removed like any other.
//!
//! Only a save that lacks room frees one of them. It must be unpinned, must have been read again to be damaged,
//! and its file must have a whole checkpoint that was saved since.

use super::{File, KeptCheckpoint};
use crate::{AttemptId, Call, Checkpoint, FileName, RunId, SheafError};

impl FileName {
    /// The file into which the save `attempt` sets checkpoints of this one aside.
    pub fn set_aside_by(&self, attempt: AttemptId) -> Result<Self, SheafError> {
        // The first may be too long.
        Self::new(&format!("{self}.set-aside-{attempt}"))
            .or(Self::new(&format!("set-aside-{attempt}")))
    }

    /// The file and the save for which [`Self::set_aside_by`] gives this name, if the name says.
    pub fn set_aside_from(&self) -> Option<(Self, AttemptId)> {
        let name = self.to_string();
        let (file, attempt) = name.rsplit_once(".set-aside-")?;
        let (run, call) = attempt.split_once('-')?;
        let (run, call) = (RunId(u64::from_str_radix(run, 16).ok()?), Call(call.parse().ok()?));
        Some((Self::new(file).ok()?, AttemptId { run, call }))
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

    /// The checkpoints that a save may remove for room, if they are damaged and have a whole successor.
    pub fn may_yield_room(&self) -> impl Iterator<Item = &KeptCheckpoint> {
        self.checkpoints.iter().filter(|kept| self.is_set_aside && kept.pin.is_none())
    }

    /// Its checkpoints that were surely saved after the save `by` had made the file `aside`, the newest first.
    pub fn saved_since(
        &self,
        aside: &Self,
        by: AttemptId,
    ) -> impl Iterator<Item = &KeptCheckpoint> {
        // All that stayed behind had lower numbers.
        let lowest = aside.checkpoints.first().map(|kept| kept.number);
        self.checkpoints.iter().rev().filter(move |kept| {
            let is_by_same_job = kept.attempt.run == by.run && kept.attempt.call >= by.call;
            is_by_same_job || lowest.is_some_and(|lowest| kept.number >= lowest)
        })
    }

    /// Removes those of the `damaged` checkpoints that are still just as they were read. Nobody has then
    /// pinned or repaired them since.
    pub fn yield_room(&mut self, damaged: &[KeptCheckpoint]) {
        if self.is_set_aside {
            self.checkpoints.retain(|kept| !damaged.contains(kept));
            if self.checkpoints.is_empty() {
                *self = Self::default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Status;
    use crate::expiry::Pin;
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
    fn a_pin_does_not_stop_that_but_keeps_its_room_even_if_it_comes_late() {
        for pin in [Pin::ByHand, Pin::KeepEvery] {
            let mut file = file_of(&[1, 2, 3, 4]);
            file.checkpoints[1].pin = Some(pin);
            let mut aside =
                file.clone().set_aside(&file_name(), Checkpoint(1), &file).unwrap().unwrap();
            let damaged = Vec::from_iter(aside.may_yield_room().cloned());
            aside.checkpoints[2].pin = Some(pin);
            aside.yield_room(&damaged);
            assert_eq!(Vec::from_iter(aside.checkpoints.iter().map(|kept| kept.number.0)), [2, 4]);
        }
        assert_eq!(file_of(&[1]).may_yield_room().count(), 0);
    }

    #[test]
    fn only_what_must_be_later_counts_as_saved_since() {
        let by = AttemptId { run: RunId(0xabc), call: Call(7) };
        let aside = file_name().set_aside_by(by).unwrap();
        assert_eq!(aside.set_aside_from(), Some((file_name(), by)));
        let mut file = file_of(&[9, 10, 12, 15, 20]);
        file.checkpoints[1].attempt = AttemptId { call: Call(2), ..by };
        file.checkpoints[2].attempt = by;
        let since = Vec::from_iter(file.saved_since(&file_of(&[20]), by).map(|kept| kept.number.0));
        assert_eq!(since, [20, 12]);
    }
}
