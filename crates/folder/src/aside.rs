//! Ending the turn of a save that may only be paused, without failing that save.
//!
//! Nothing tells a paused holder from a dead one, and whoever waits for the turn may never commit. So it
//! only *puts the save aside*: it renames `save-TICKET` to `save-TICKET@NONCE`. That stops a commit as an
//! abort does, but deletes nothing and records no result. The save is aborted when any other would be:
//! once it has lost its base, or is found dead.
//!
//! A coordinator that is alive after all *resumes* its save. Calls in the old turn may still land, so it
//! takes a new ticket:
//!
//! 1. It renames the directory to that of the new ticket.
//! 2. It fills the old ticket's slot for a result with [`Verdict::Resumed`].
//!
//! Ranks that lose their coordinator fill that slot too. If they are first, the save is not resumed.
//! Otherwise they go on to settle the new ticket, whose directory is there to be aborted by then.

use std::io::ErrorKind;
use std::time::Duration;

use sheaf_core::folder::{Description, Format, Ticket};
use sheaf_core::{SheafError, timeouts};
use sheaf_net::InjectedBug;

use super::change::{Change, PREPARED, prepared_tickets};
use super::runs::{Verdict, result_path};
use super::save::vanished;
use super::writer::as_write_error;
use super::{Folder, Save};

/// Two saves that are both slow in their turns would put each other aside for ever, if their patience
/// did not grow.
const MOST_PATIENCE: Duration = timeouts::FOLDER_TURN.saturating_mul(256);

impl Folder {
    /// The directory of the save of `ticket` in `work`, if that has been put aside.
    pub(super) async fn aside_in(
        &self,
        work: &str,
        ticket: Ticket,
    ) -> Result<Option<String>, SheafError> {
        let prefix = format!("{PREPARED}{ticket}@");
        let name = self.list(work).await?.into_iter().find(|name| name.starts_with(&prefix));
        Ok(name.map(|name| format!("{work}/{name}")))
    }
}

impl Change {
    /// Frees the turn that this change of another's has. A save that has yet to commit can be resumed.
    pub(super) async fn put_aside(&self) -> Result<(), SheafError> {
        let Self { folder, ticket, .. } = self;
        if self.may_be_save(*ticket).await? && !folder.host.has_bug(InjectedBug::NoAbort) {
            let aside = format!("{}@{:016x}", self.dir(), folder.host.random());
            folder.rename_once(&self.dir(), &aside).await?;
            if folder.aside_in(self.work(), *ticket).await?.is_some() {
                return self.end_turn().await;
            }
            // It may be between the two steps of resuming, and has then ended its turn itself.
            if !folder.exists(&self.dir_in_turn()).await? {
                return Ok(());
            }
        }
        self.overtake().await
    }
}

impl Save {
    /// The save as which this one can be [resumed](Self::resume_as). It has no directory yet.
    pub fn successor(&self) -> Self {
        let mut change = self.change.with_new_ticket();
        change.patience = (2 * change.patience).min(MOST_PATIENCE);
        let next = Self::of(change, self.base, self.options);
        next.progress.lock().is_announced = true;
        next.progress.lock().has_lost_file = self.progress.lock().has_lost_file;
        next
    }

    /// Gives its directory to its [successor](Self::successor) `next`. Gives false unless it has been put
    /// aside, and nobody has ended it. This may be repeated after an error.
    pub async fn resume_as(&self, next: &Self) -> Result<bool, SheafError> {
        let Change { folder, ticket, .. } = &self.change;
        let work = self.change.work();
        if let Some(aside) = folder.aside_in(work, *ticket).await? {
            self.check_base().await?;
            self.change.end_turn().await?;
            folder.rename_once(&aside, &next.dir()).await?;
        }
        if !prepared_tickets(&folder.list(work).await?).any(|it| it == next.change.ticket) {
            return Ok(false);
        }
        let resumed = Verdict::Resumed(next.change.ticket.nonce);
        Ok(folder.fill(&result_path(*ticket), resumed.clone()).await? == Some(resumed))
    }

    /// Aborts a successor that will not go on, in case it has got the directory. Otherwise a sweep does.
    pub async fn abort_unused(&self) {
        self.change.folder.abort_in(self.change.work(), self.change.ticket).await.ok();
    }

    /// Makes again, for a save that has been resumed, what has gone with its last turn.
    pub async fn prepare_again(&self, description: &Description) -> Result<(), SheafError> {
        let (change, folder) = (&self.change, &self.change.folder);
        match change.fill_dir().await {
            // An earlier try has made it.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            filled => filled.map_err(folder.cannot("make", &change.dir_before_turn()))?,
        }
        // Without that file it must not take the turn again. Two such saves would keep putting each
        // other aside, and each time the wait for their refusal would begin anew.
        if self.progress.lock().has_lost_file {
            self.check_kept(description).await.map_err(vanished)?;
        }
        if description.policy.format != Format::Flat {
            return Ok(());
        }
        self.check_target().await?;
        let mut own = description.checkpoint.clone();
        own.root.dir = self.dir();
        // A purge may have taken its own files while it was aside, which damages no checkpoint.
        let arrays = change.arrays_of(&own).await.map_err(as_write_error)?;
        change.stage_lists(&arrays).await?;
        change.stage_image(&self.image()).await
    }
}
