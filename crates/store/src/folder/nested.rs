//! Taking turns with the changes that are made to a file through a store above or below this one.
//!
//! Such a change has the turn of its own store. It is waited for and ended as any holder is.
//!
//! A container or a closed directory can hide that turn. Nothing then stops either rename. But all
//! stores share `FILE.sheaf`, and each save lists that after its rename. So the second finds the first,
//! and is taken back before any rank sees success, and before it replaces a flat file.

use std::sync::Arc;

use sheaf_core::folder::turn_dir;
use sheaf_core::{Checkpoint, SheafError, Status, timeouts};
use sheaf_net::{Backoff, InjectedBug, TurnElsewhere};

use super::change::Change;
use super::runs::Verdict;
use super::{Folder, Save};

impl Change {
    /// For a change that has its own store's turn. `is_wanted` is asked before another is aborted.
    pub(super) async fn wait_for_other_stores<F: Future<Output = Result<(), SheafError>>>(
        &self,
        is_wanted: impl Fn(Change) -> F,
    ) -> Result<(), SheafError> {
        let Self { folder, .. } = self;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_TURN / 20);
        let mut waiting_for = None;
        while let Some(turn) = self.turn_elsewhere().await? {
            if !turn.is_trusted {
                return Err(self.cannot_end(&turn));
            }
            // A change that has been aborted must not abort another.
            self.check_turn().await?;
            let now = folder.host.now();
            let (_, since) = *waiting_for.insert(match waiting_for {
                Some((holder, since)) if holder == turn.holder => (holder, since),
                _ => (turn.holder, now),
            });
            // Two that wait for each other would otherwise abort each other, and neither commit.
            let patience = timeouts::FOLDER_TURN * if turn.is_above { 2 } else { 1 };
            let other = Folder { files: turn.store, bad_files: Arc::default(), ..folder.clone() };
            let holder = other.change(&turn.file, turn.holder)?;
            let is_decided = !other.exists(&holder.dir()).await?;
            if is_decided || now >= since + patience {
                is_wanted(holder.clone()).await?;
                holder.overtake().await?;
            }
            backoff.wait(&folder.host).await;
        }
        Ok(())
    }

    async fn turn_elsewhere(&self) -> Result<Option<TurnElsewhere>, SheafError> {
        let found = self.folder.files.turn_elsewhere(self.target()).await;
        found.map_err(self.folder.cannot("look for changes to", self.target()))
    }

    fn cannot_end(&self, turn: &TurnElsewhere) -> SheafError {
        Status::Unavailable.because(format!(
            "another user's job is changing {} through another SHEAF_STORE. Use one store for a \
             file. If that job has ended, have its user delete {}",
            self.folder.files.show(self.target()),
            turn.store.show(&turn_dir(&turn.file))
        ))
    }
}

impl Save {
    /// For a save that has just been renamed to `number`, and has then listed the file's `numbers`.
    /// If a rival has come first, this takes the save back, and gives its failure.
    pub(super) async fn withdraw_if_outrun(
        &self,
        number: Checkpoint,
        numbers: &[Checkpoint],
    ) -> Option<SheafError> {
        let Change { folder, checkpoints, .. } = &self.change;
        let base = self.base.map(|(base, _)| base);
        let rival = *numbers.iter().find(|it| Some(**it) > base && **it != number)?;
        if folder.host.has_bug(InjectedBug::NoTurn)
            || !self.is_outrun(number, rival).await.unwrap_or(false)
        {
            return None;
        }
        let why = format!("another job committed to {} during this save", checkpoints.file);
        let conflict = Verdict::Decided(Err(Status::Conflict.because(why)));
        // The outcome comes first, so that nothing is removed of a save that anybody saw succeed.
        let recorded = folder.persist(|| self.change.record(conflict.clone())).await;
        let failure = recorded.into_outcome().err()?;

        let remove = async || match self.take_back(number).await {
            Err(why) if why.status == Status::Unavailable && self.has_turn().await? => Err(why),
            removed => Ok(removed),
        };
        if let Err(why) = folder.persist(&remove).await {
            let dir = folder.files.show(&checkpoints.dir_of(number));
            tracing::warn!("remove {dir}, which is left of a save that has failed: {why}");
        }
        Some(failure)
    }

    /// Whether checkpoint `rival` was there already when this save was renamed to `number`.
    async fn is_outrun(&self, number: Checkpoint, rival: Checkpoint) -> Result<bool, SheafError> {
        let Change { folder, checkpoints, .. } = &self.change;
        let newest = checkpoints.newest().await?.and_then(|found| found.description.ok());
        // It is too late once another save has built on this one.
        if newest.is_some_and(|newest| newest.follows(number)) {
            return Ok(false);
        }
        let own = folder.stamp(&checkpoints.dir_of(number)).await?;
        let rivals = folder.stamp(&checkpoints.dir_of(rival)).await?;
        // A rival that came second gives way itself, and a person may move a checkpoint in at any time.
        let came_first = rivals.zip(own).is_some_and(|(rivals, own)| rivals.changed <= own.changed);
        // Whoever has ended the turn has settled the save, and may have done anything since.
        Ok(came_first && self.has_turn().await?)
    }

    async fn has_turn(&self) -> Result<bool, SheafError> {
        self.change.folder.exists(&self.change.dir_in_turn()).await
    }

    async fn take_back(&self, number: Checkpoint) -> Result<(), SheafError> {
        self.change.remove_checkpoint(number).await?;
        self.change.folder.sync_unless_removed(&self.change.checkpoints.dir).await
    }
}
