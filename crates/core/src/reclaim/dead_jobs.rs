//! Telling a dead job in a folder from one whose file system client hangs.
//!
//! Neither renews its lease, and a job that waits for its client must not be failed for that. So a
//! lapsed lease alone ends nothing. Another job ends an attempt only when:
//!
//! - it is a save that can no longer commit, or a silent read of a file that has been removed;
//! - it has been silent for twenty leases, twice over, by [dates](crate::last_seen);
//! - the folder is full, and a save that needs the room has watched it be silent for one lease.
//!
//! Only that one call fails. If the job is alive after all, it can go on.

use crate::last_seen::{LastSeen, Liveness};
use crate::records::{OpenAttempt, Purpose};
use crate::snapshot::Snapshot;
use crate::{SheafError, Status, timeouts};

/// What to do about a run that has been silent.
#[derive(Debug, PartialEq, Eq)]
pub enum SilentRunAction {
    /// Record that it looked dead today.
    Suspect,
    /// Make its open attempt fail with this error.
    Abort(SheafError),
    /// Remove its records. It has no open attempt.
    Forget,
}

/// The error with which a save is bound to fail, if its base is no longer the newest checkpoint.
pub fn certain_conflict(open: &OpenAttempt, snapshot: &Snapshot) -> Option<SheafError> {
    let file = &open.file;
    let newest = snapshot.files.get(file).and_then(|file| file.checkpoints.last());
    // A save to a draft that has gone gets a more exact error from its own commit.
    let is_gone_draft = newest.is_none() && file.draft_owner().is_some();
    let has_moved_on = newest.map(|it| it.attempt) != open.holds.last().map(|it| it.attempt);
    (matches!(open.purpose, Purpose::Save(_)) && has_moved_on && !is_gone_draft).then(|| {
        Status::Conflict
            .because(format!("another job committed to {file}, or removed it, during this save"))
    })
}

/// What to do `today` about a run that was last `seen` then, and may have an `open` attempt.
pub fn action_for_run(
    seen: LastSeen,
    open: Option<&OpenAttempt>,
    snapshot: &Snapshot,
    today: u64,
) -> Option<SilentRunAction> {
    let slack =
        open.map_or(timeouts::FOLDER_IDLE_RUN, |open| timeouts::folder_attempt_silence(open.lease));
    Some(match (seen.liveness(today, slack), open) {
        // The read would have got this answer if it had come a moment later.
        (_, Some(open)) if seen.is_old(today, slack) && reads_removed_file(open, snapshot) => {
            let message = format!("{} was removed while it was read", open.file);
            SilentRunAction::Abort(Status::NotCommitted.because(message))
        }
        (Liveness::Dead, Some(open)) => {
            SilentRunAction::Abort(taken_for_dead(open, &format!("for {slack:?}")))
        }
        (Liveness::Dead, None) => SilentRunAction::Forget,
        (Liveness::Suspect, _) => SilentRunAction::Suspect,
        (Liveness::MayBeAlive, _) => return None,
    })
}

/// The error of an attempt that was ended for its silence. `when` completes the message.
pub fn taken_for_dead(open: &OpenAttempt, when: &str) -> SheafError {
    Status::Unavailable.because(format!(
        "another job ended attempt {}, which had not been able to reach the folder {when}",
        open.id
    ))
}

/// Whether the attempt reads a file that `snapshot` shows to have been removed since it began.
fn reads_removed_file(open: &OpenAttempt, snapshot: &Snapshot) -> bool {
    matches!(open.purpose, Purpose::Load(_))
        && open.file.draft_owner().is_none()
        && !snapshot.files.contains_key(&open.file)
        && snapshot.open.iter().any(|known| known.id == open.id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Checkpoint;
    use crate::testing::{checkpoint, open_attempt, snapshot};

    const HOUR: u64 = 3600;
    const SAVE: Purpose = Purpose::Save(Checkpoint(9));
    const AT_START: LastSeen = LastSeen { date: 0, suspected: None };

    fn abort_status(action: Option<SilentRunAction>) -> Option<Status> {
        let Some(SilentRunAction::Abort(error)) = action else { return None };
        Some(error.status)
    }

    #[test]
    fn a_save_conflicts_once_its_base_is_replaced_or_removed() {
        let (base, newer) = ([checkpoint(1, &[])], [checkpoint(2, &[])]);
        let save = open_attempt(9, SAVE, &base);
        assert_eq!(certain_conflict(&save, &snapshot(&base, &[])), None);
        assert!(certain_conflict(&save, &snapshot(&newer, &[])).is_some());
        assert!(certain_conflict(&save, &snapshot(&[], &[])).is_some());

        let read = open_attempt(9, Purpose::Load(None), &base);
        assert_eq!(certain_conflict(&read, &snapshot(&newer, &[])), None);
    }

    #[test]
    fn a_silent_save_is_first_suspected_and_only_later_aborted() {
        let (save, catalog) = (open_attempt(9, SAVE, &[]), Snapshot::default());
        let action = |seen, today| action_for_run(seen, Some(&save), &catalog, today);
        assert_eq!(action(AT_START, 2 * save.lease.as_secs()), None);
        assert_eq!(action(AT_START, HOUR), Some(SilentRunAction::Suspect));

        let suspected = LastSeen { suspected: Some(HOUR), ..AT_START };
        assert_eq!(action(suspected, HOUR + 1), None);
        assert_eq!(abort_status(action(suspected, 2 * HOUR)), Some(Status::Unavailable));
    }

    #[test]
    fn a_run_between_calls_has_weeks_before_it_is_forgotten() {
        let action = |seen, today| action_for_run(seen, None, &Snapshot::default(), today);
        let late = timeouts::FOLDER_IDLE_RUN.as_secs() + 1;
        assert_eq!(action(AT_START, 24 * HOUR), None);
        let suspected = LastSeen { suspected: Some(late), ..AT_START };
        assert_eq!(action(suspected, 2 * late), Some(SilentRunAction::Forget));
    }

    #[test]
    fn a_silent_read_of_a_removed_file_is_aborted_without_a_suspicion() {
        let read = [open_attempt(9, Purpose::Load(None), &[checkpoint(1, &[])])];
        let action = |catalog, today| action_for_run(AT_START, read.first(), &catalog, today);
        assert_eq!(action(snapshot(&[], &read), 1), None);
        assert_eq!(abort_status(action(snapshot(&[], &read), HOUR)), Some(Status::NotCommitted));
        // A snapshot from before the read was opened says nothing about its file.
        assert_eq!(action(snapshot(&[], &[]), HOUR), Some(SilentRunAction::Suspect));
    }
}
