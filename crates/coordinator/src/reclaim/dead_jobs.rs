//! Telling a dead job in a folder from one whose file system client hangs.
//!
//! Neither renews its lease, and a job that waits for its client must not be failed for that. So a
//! lapsed lease alone ends nothing. An attempt is ended when:
//!
//! - it is a save that can no longer commit, or a silent read of a file that has been removed;
//! - it has been silent for twenty leases, twice over, by [dates](sheaf_core::last_seen);
//! - the folder is full, and a save that needs the room has watched it be silent for one lease.
//!
//! Only that one call fails. If the job is alive after all, it can go on.

use std::time::Duration;

use sheaf_catalog::{Sighting, Snapshot};
use sheaf_core::last_seen::Judgement;
use sheaf_core::records::{OpenAttempt, Purpose};
use sheaf_core::{RunId, SheafError, Status, timeouts};

use crate::Context;

/// Whether a save is bound to conflict, because its base is no longer the newest checkpoint.
fn is_overtaken(open: &OpenAttempt, snapshot: &Snapshot) -> bool {
    let newest = snapshot.files.get(&open.file).and_then(|file| file.checkpoints.last());
    let is_save = matches!(open.purpose, Purpose::Save(_));
    // A draft that has gone says so itself.
    let is_rival = newest.is_some() || open.file.draft_owner().is_none();
    is_save && is_rival && newest.map(|it| it.attempt) != open.holds.last().map(|it| it.attempt)
}

/// Whether it reads a file that `snapshot` shows to have been removed since it began.
fn reads_removed_file(open: &OpenAttempt, snapshot: &Snapshot) -> bool {
    matches!(open.purpose, Purpose::Load(_))
        && open.file.draft_owner().is_none()
        && !snapshot.files.contains_key(&open.file)
        && snapshot.open.iter().any(|known| known.id == open.id)
}

fn taken_for_dead(open: &OpenAttempt, when: &str) -> SheafError {
    Status::Unavailable.because(format!(
        "another job ended attempt {}, which had not been able to reach the folder {when}",
        open.id
    ))
}

impl Context {
    /// Ends the saves that cannot commit, and what dead jobs have left in the catalog. Says whether
    /// it may have ended any attempt that `snapshot` has.
    pub(crate) async fn end_dead_attempts(&self, snapshot: &Snapshot) -> Result<bool, SheafError> {
        let (ledger, mut has_ended) = (&self.ledger, false);
        for OpenAttempt { id, file, .. } in
            snapshot.open.iter().filter(|it| is_overtaken(it, snapshot))
        {
            let conflict =
                format!("another job committed to {file}, or removed it, during this save");
            let conflict = Status::Conflict.because(conflict);
            self.persistently(|| ledger.abort(*id, &conflict)).await?;
            has_ended = true;
        }
        for sighting in self.persistently(|| ledger.sightings()).await? {
            has_ended |= self.judge_run(&sighting, snapshot).await?;
        }
        Ok(has_ended)
    }

    async fn judge_run(
        &self,
        sighting: &Sighting,
        snapshot: &Snapshot,
    ) -> Result<bool, SheafError> {
        let (ledger, today) = (&self.ledger, self.host.date());
        let slack = sighting
            .open
            .as_ref()
            .map_or(timeouts::FOLDER_IDLE_RUN, |open| timeouts::folder_attempt_silence(open.lease));
        let is_old = sighting.seen.is_old(today, slack);
        let failure = match (sighting.seen.judge(today, slack), &sighting.open) {
            // The read would have got this answer if it had come a moment later.
            (_, Some(open)) if is_old && reads_removed_file(open, snapshot) => {
                Status::NotCommitted.because(format!("{} was removed while it was read", open.file))
            }
            (Judgement::GiveUp, Some(open)) => taken_for_dead(open, &format!("for {slack:?}")),
            (Judgement::GiveUp, None) => {
                return self.persistently(|| ledger.forget_silent(sighting)).await.map(|()| false);
            }
            (Judgement::Suspect, _) => {
                return self.persistently(|| ledger.suspect(sighting, today)).await.map(|()| false);
            }
            (Judgement::Leave, _) => return Ok(false),
        };
        self.persistently(|| ledger.abort_silent(sighting, &failure)).await.map(|()| true)
    }

    /// Watches the attempts of other runs than `own`, until each has shown life or has been ended.
    /// Only time in which this process was awake and the catalog answered counts.
    pub(crate) async fn evict_silent_attempts(&self, own: RunId) -> Result<(), SheafError> {
        let (ledger, mut watched) = (&self.ledger, Duration::ZERO);
        let mut silent = self.persistently(|| ledger.sightings()).await?;
        silent.retain(|sighting| sighting.run != own && sighting.open.is_some());
        while !silent.is_empty() {
            self.host.sleep(self.tick()).await;
            let now = self.persistently(|| ledger.sightings()).await?;
            silent =
                now.into_iter().filter(|it| silent.iter().any(|old| old.open == it.open)).collect();
            watched += self.tick();
            let has_lapsed =
                |it: &mut Sighting| it.open.as_ref().is_some_and(|it| watched > it.lease);
            for sighting in silent.extract_if(.., has_lapsed).collect::<Vec<_>>() {
                let Some(open) = &sighting.open else { continue };
                let failure = taken_for_dead(open, "while its space was needed");
                self.persistently(|| ledger.abort_silent(&sighting, &failure)).await?;
            }
        }
        Ok(())
    }
}
