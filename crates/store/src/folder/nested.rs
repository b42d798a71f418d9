//! Taking turns with the changes that are made to a file through a store above or below this one.
//!
//! Such a change has the turn of its own store. It is waited for and ended as any holder is.

use std::sync::Arc;

use sheaf_core::folder::turn_dir;
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::{Backoff, TurnElsewhere};

use super::Folder;
use super::change::Change;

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
