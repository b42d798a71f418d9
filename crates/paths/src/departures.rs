//! The handles that have ended, but that a fault may have left in the job's record.
//!
//! A later open would join such a handle's draft, and commit a failed close's bytes or write in place.
//! So each process that knows of one takes it out of every record that it reads, and stores that
//! when it next has the lock.
//!
//! Invariants:
//! - A handle is taken out by its number, and so only once, however many processes know of it.
//! - Only the record changes. Nothing is committed, copied or removed, so what the handle has left
//!   beside the file stays there, as after a crash.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::place::Place;
use crate::record::{Draft, Locked, Member, Record, Wait};

/// What the record must say once a handle has ended.
pub struct Departure {
    pub member: Member,
    /// Whether the handle has changed the draft, and its close has failed.
    pub spoils: bool,
    /// `None` if the close did not get as far as the record, or another rank has led it.
    pub unsaved: Option<Box<Unsaved>>,
}

/// A draft as a close has found it, and as that close was unable to store it.
pub struct Unsaved {
    pub before: Draft,
    pub after: Draft,
}

/// By the handle's number. Only a call that meets an error adds to it.
fn departures() -> MutexGuard<'static, BTreeMap<u64, Departure>> {
    static DEPARTURES: Mutex<BTreeMap<u64, Departure>> = Mutex::new(BTreeMap::new());
    DEPARTURES.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Departure {
    /// The first account of a handle stands, since it knows the most.
    pub fn remember(self) {
        departures().entry(self.member.number).or_insert(self);
    }

    fn apply(&self, draft: &mut Draft) {
        match self.unsaved.as_deref() {
            Some(Unsaved { before, after }) if before == draft => *draft = after.clone(),
            unsaved => {
                draft.remove(self.member);
                // Others have acted on a record that lacks this close's commit, or its deletion.
                draft.is_spoiled |= unsaved.is_some_and(|it| it.before.stage != it.after.stage);
            }
        }
        draft.is_spoiled |= self.spoils;
    }
}

/// Takes the lock for a moment if the `job`'s stored record has a handle that this process knows to
/// have ended. Of many ranks that know, the first is enough.
pub fn store(place: &Place, job: u64) {
    if departures().is_empty() {
        return;
    }
    let mut wait = Wait::beside(place);
    while Record::read(place, job).is_ok_and(|record| record.is_amended)
        && matches!(Locked::try_take(place, job, &mut wait), Ok(None))
        && wait.pause().is_ok()
    {}
}

/// Takes the handles that are known to have ended out of a `record` that has just been read.
pub fn amend(record: &mut Record) {
    let departures = departures();
    if departures.is_empty() {
        return;
    }
    for draft in &mut record.drafts {
        for departure in draft.members.clone().iter().filter_map(|it| departures.get(it)) {
            departure.apply(draft);
            record.is_amended = true;
        }
    }
    record.drafts.retain(|draft| draft.handles > 0);
}
