//! How a file's record changes if some of its checkpoints are pinned.
//!
//! Checkpoints then no longer go oldest first. So whenever one goes, all the kept numbers below it join the
//! [expired](File::expired) ones too. Those stay in order, and as evenly spaced as the model saves.

use super::{File, Identity, KeptCheckpoint, Purpose, changed_during_removal, may_be};
use crate::expiry::{Condition, Expiry, Pin};
use crate::{Checkpoint, FileName, SheafError, Status};

/// A message names at most so many checkpoints.
const MOST_NAMED: usize = 4;

/// What a record shows of a checkpoint.
fn condition_of(kept: &KeptCheckpoint) -> Condition {
    if kept.pin.is_some() { Condition::Pinned } else { Condition::Whole(kept.first_number()) }
}

impl File {
    /// Lets the checkpoints expire that the `new` one pushes out of a file that is to `keep` so many.
    pub(super) fn expire_under(&mut self, new: &KeptCheckpoint, keep: u32) {
        // The new one tells of these itself.
        let is_replaced = |base: &mut KeptCheckpoint| {
            base.pin.is_none() && new.replaces > 0 && base.number >= new.first_number()
        };
        self.checkpoints.pop_if(is_replaced);
        let mut expiry = Expiry::new(keep, new);
        let expires = |old: &&KeptCheckpoint| expiry.expires(old.number, condition_of(old));
        let expiring = self.checkpoints.iter().rev().filter(expires);
        let mut expiring = Vec::from_iter(expiring.map(|old| old.number));
        expiring.retain(|number| Some(*number) != new.kept_for_error_exit());
        expiring.reverse();
        self.reclaim(&expiring);
    }

    /// The checkpoints that may yield their room under the `newest`, which has its mark. Unless the file has a
    /// number of its own, it keeps that `of_cluster`.
    pub fn spare_under(&self, newest: &KeptCheckpoint, of_cluster: u32) -> Vec<Checkpoint> {
        let is_deleted = newest.deleter().is_some();
        let keep = if is_deleted { 1 } else { self.clone().settle_keep(None, of_cluster) };
        let mut expiry = Expiry::new(keep, newest);
        let older = self.checkpoints.iter().rev().filter(|old| old.number < newest.number);
        let surplus = older.filter(|old| expiry.expires(old.number, condition_of(old)));
        // A save decides on the others, since it looks at whether those that stay are whole.
        let earlier = newest.save.as_ref().map(|save| save.earlier).unwrap_or_default();
        surplus.map(|old| old.number).filter(|old| is_deleted || earlier.has(*old)).collect()
    }

    /// Drops the checkpoints of these `numbers`, which rise. They then count as expired.
    fn reclaim(&mut self, numbers: &[Checkpoint]) {
        let Some(&highest) = numbers.last() else { return };
        let mut checkpoints = std::mem::take(&mut self.checkpoints);
        for old in checkpoints.iter().take_while(|old| old.number <= highest) {
            if self.expired.last().is_none_or(|series| series.last < old.number.0) {
                self.expire_replaced_by(old);
                self.expire(old.number.0);
            }
        }
        checkpoints.retain(|kept| numbers.binary_search(&kept.number).is_err());
        self.checkpoints = checkpoints;
    }

    /// Makes checkpoint `number` the newest. All later numbers then count as never committed.
    pub(super) fn go_back_to(&mut self, number: Checkpoint) {
        let removed = self.checkpoints.pop_if(|newest| newest.number > number);
        self.checkpoints.retain(|kept| kept.number <= number);
        if let Some((kept, removed)) = self.checkpoints.last_mut().zip(removed) {
            kept.take_past_from(&removed);
        }
        self.expired.retain(|series| series.first < number.0);
        if let Some(series) = self.expired.last_mut().filter(|series| series.last >= number.0) {
            let span = number.0 - 1 - series.first;
            series.last = series.first + span - span % series.step.max(1);
        }
    }

    /// Refuses to go back to checkpoint `number`, if a later one has been pinned by hand.
    pub fn check_no_pin_after(
        &self,
        name: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        let mut later = self.checkpoints.iter().filter(|kept| kept.number > number);
        let Some(pinned) = later.find(|kept| kept.pin == Some(Pin::ByHand)) else { return Ok(()) };
        let pinned = pinned.number;
        Err(Status::Conflict.because(format!(
            "{name} cannot go back to checkpoint {number}, since {pinned} is pinned by hand. Nothing \
             was removed. To give {pinned} up, run `sheaf unpin {name} {pinned}` first"
        )))
    }

    /// Refuses a job's going back to checkpoint `number`, if a later one may be whole and pinned for all that can
    /// be read of it. Only a person gives such a checkpoint up.
    pub fn check_pins_known_after(
        &self,
        name: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        let is_unknown = |(later, why): &&(Checkpoint, SheafError)| {
            *later > number && why.status != Status::Corrupt
        };
        let Some((later, why)) = self.damaged.iter().find(is_unknown) else { return Ok(()) };
        Err(why.status.because(format!(
            "{name} cannot go back to checkpoint {number}, since {later} may be pinned. Nothing was removed: {}",
            why.message
        )))
    }

    /// Whether a checkpoint has been pinned by hand since this record was `seen`.
    pub(super) fn is_pinned_since(&self, seen: &Self) -> bool {
        let mut pinned = self.checkpoints.iter().filter(|kept| kept.pin == Some(Pin::ByHand));
        pinned.any(|kept| {
            seen.checkpoints.iter().any(|it| it.attempt == kept.attempt && it.pin.is_none())
        })
    }

    /// Tells its checkpoint `number`, which may be damaged, from any later one of that number.
    ///
    /// # Errors
    /// If it has none.
    pub fn identity_of(&self, name: &FileName, number: Checkpoint) -> Result<Identity, SheafError> {
        let found = self.identities().find(|(kept, _)| *kept == number);
        found.ok_or_else(|| self.error_for_absent(name, number))
    }

    /// Gives a `pin`, or none, to the very checkpoint that a command has `seen`.
    pub fn set_pin(
        &mut self,
        name: &FileName,
        (number, saved_by): Identity,
        pin: Option<Pin>,
    ) -> Result<(), SheafError> {
        self.begin(name, Purpose::Load(Some(number)))?;
        let is_seen =
            |kept: &&mut KeptCheckpoint| kept.number == number && Some(kept.attempt) == saved_by;
        let seen = self.checkpoints.iter_mut().find(is_seen);
        seen.ok_or_else(|| changed_during_removal(name))?.pin = pin;
        Ok(())
    }

    /// Removes the very checkpoint that a command has `seen`, unless it has gone. It then counts as expired.
    ///
    /// # Errors
    /// As for [`Self::is_removal_of_one_due`].
    pub fn remove_one(&mut self, name: &FileName, seen: Identity) -> Result<(), SheafError> {
        if self.is_removal_of_one_due(name, seen)? {
            self.reclaim(&[seen.0]);
        }
        Ok(())
    }

    /// As [`Self::remove_one`], for a lack of room, which must not take one that has been pinned since it was `seen`.
    pub fn free_one(&mut self, name: &FileName, seen: Identity) -> Result<(), SheafError> {
        if self.checkpoints.iter().any(|kept| kept.number == seen.0 && kept.pin.is_some()) {
            return Err(changed_during_removal(name));
        }
        self.remove_one(name, seen)
    }

    /// Whether the checkpoint that a command has `seen` is still there to be removed.
    ///
    /// # Errors
    /// If it is the newest. Saves may be building on that, and a restart would silently read an older one.
    pub fn is_removal_of_one_due(
        &self,
        name: &FileName,
        seen: Identity,
    ) -> Result<bool, SheafError> {
        let is_there = self.identities().any(|now| may_be(now, seen));
        let number = seen.0;
        if is_there && number == self.highest_number() {
            return Err(Status::Invalid.because(format!(
                "checkpoint {number} is the newest of {name}, and was not removed. Go back with \
                 `sheaf rm {name} --after N`, or remove the whole file with `sheaf rm {name}`"
            )));
        }
        Ok(is_there)
    }

    /// Whether a program that knows of no pins would let a pinned checkpoint expire, or take the order of
    /// the numbers for damage.
    pub fn shows_pins(&self) -> bool {
        let oldest_and_expired = self.checkpoints.first().zip(self.expired.last());
        self.checkpoints.iter().any(|kept| kept.pin.is_some())
            || oldest_and_expired.is_some_and(|(oldest, expired)| oldest.number.0 <= expired.last)
    }

    /// What to add to a message about a lack of room. It is empty if nothing is pinned.
    pub fn remark_on_pins(&self, name: &FileName) -> String {
        let pinned = self.checkpoints.iter().filter_map(|kept| Some((kept.number, kept.pin?)));
        let count = pinned.clone().count();
        if count == 0 {
            return String::new();
        }
        let named = pinned.take(MOST_NAMED).map(|(number, pin)| format!("{number} is {pin}"));
        let mut named = Vec::from_iter(named);
        if count > MOST_NAMED {
            named.push(format!("so are {} more", count - MOST_NAMED));
        }
        format!(
            ". Pinned checkpoints of {name} take room, and never expire: {}. See `sheaf ls {name}` \
             and `sheaf rm {name} --checkpoint N`",
            named.join("; ")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};
    use crate::testing::{checkpoint, file_name};

    /// Saves these `numbers` in a file that keeps two, and pins the multiples of 30.
    fn save(file: &mut File, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let pin = Pin::at_save(Checkpoint(number), 30.try_into().ok());
            let base = file.checkpoints.last().map(|newest| newest.attempt);
            let new = KeptCheckpoint { pin, ..checkpoint(number, &[]) };
            file.commit(&file_name(), base, new, 2, |_| 0).unwrap();
            assert_eq!(decode::<File>(&encode(file)).unwrap(), *file);
        }
    }

    fn ten_saves() -> File {
        let mut file = File::default();
        save(&mut file, (10..=100).step_by(10));
        file
    }

    fn kept(file: &File) -> Vec<u64> {
        file.checkpoints.iter().map(|kept| kept.number.0).collect()
    }

    fn identity(file: &File, number: u64) -> Result<Identity, Status> {
        file.identity_of(&file_name(), Checkpoint(number)).map_err(|error| error.status)
    }

    #[test]
    fn a_removal_of_the_whole_file_stops_at_a_pin_that_it_has_not_seen() {
        let (seen, mut file) = (ten_saves(), ten_saves());
        file.set_pin(&file_name(), identity(&seen, 80).unwrap(), Some(Pin::ByHand)).unwrap();
        assert_eq!(file.remove(&file_name(), None, &seen).unwrap_err().status, Status::Conflict);
        file.remove(&file_name(), None, &file.clone()).unwrap();
    }

    #[test]
    fn pins_leave_the_history_as_short_as_it_was() {
        let file = ten_saves();
        assert_eq!(kept(&file), [30, 60, 80, 90, 100]);
        assert_eq!(file.expired.len(), 1);
        assert_eq!(identity(&file, 40), Err(Status::Expired));
        assert_eq!(identity(&file, 45), Err(Status::NotCommitted));
    }

    #[test]
    fn going_back_to_a_pinned_checkpoint_frees_the_numbers_that_expired_after_it() {
        let mut file = ten_saves();
        file.remove(&file_name(), Some(Checkpoint(30)), &ten_saves()).unwrap();
        save(&mut file, [35, 36, 37]);
        assert_eq!(kept(&file), [30, 36, 37]);
        assert_eq!([20, 35].map(|number| identity(&file, number)), [Err(Status::Expired); 2]);
        assert_eq!(identity(&file, 40), Err(Status::NotCommitted));
    }

    #[test]
    fn a_lack_of_room_takes_no_pinned_checkpoint() {
        let mut file = ten_saves();
        let [pinned, spare] = [60, 80].map(|it| identity(&file, it).unwrap());
        assert_eq!(file.free_one(&file_name(), pinned).unwrap_err().status, Status::Conflict);
        file.free_one(&file_name(), spare).unwrap();
        assert_eq!(kept(&file), [30, 60, 90, 100]);
    }

    #[test]
    fn nobody_goes_back_past_a_pin_by_hand() {
        let mut file = ten_saves();
        let seen = identity(&file, 60).unwrap();
        file.set_pin(&file_name(), seen, Some(Pin::ByHand)).unwrap();
        let refused = file.remove(&file_name(), Some(Checkpoint(30)), &ten_saves());
        assert_eq!(refused.unwrap_err().status, Status::Conflict);
        assert_eq!(kept(&file), kept(&ten_saves()));
    }

    #[test]
    fn one_that_is_unpinned_or_removed_counts_as_expired() {
        let mut file = ten_saves();
        let [unpinned, removed, newest] = [30, 90, 100].map(|it| identity(&file, it).unwrap());
        file.set_pin(&file_name(), unpinned, None).unwrap();
        file.remove_one(&file_name(), removed).unwrap();
        assert_eq!(file.remove_one(&file_name(), newest).unwrap_err().status, Status::Invalid);
        save(&mut file, [110]);
        assert_eq!(kept(&file), [60, 100, 110]);
        assert_eq!([30, 80, 90].map(|number| identity(&file, number)), [Err(Status::Expired); 3]);
    }
}
