//! Taking turns with the changes that are made to a file through a store above or below this one.
//!
//! Such a change has the turn of its own store. It is waited for and ended as any holder is. If its
//! store is out of reach, it cannot be ended, and this change fails.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::folder::{TURN_MARKER, Ticket, sign_path};
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::{Backoff, TurnElsewhere};

use super::Folder;
use super::change::Change;

impl Change {
    /// For a change that has its own store's turn. `is_wanted` is asked before another is aborted.
    ///
    /// # Errors
    /// [`Status::NotCommitted`] if it needs a sign, and there is no `FILE.sheaf` to leave that in.
    pub(super) async fn wait_for_other_stores<F: Future<Output = Result<(), SheafError>>>(
        &self,
        is_wanted: impl Fn(Change) -> F,
    ) -> Result<(), SheafError> {
        let Self { folder, .. } = self;
        self.leave_sign().await?;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_TURN / 20);
        let mut waiting_for = None;
        while let Some(turn) = self.turn_elsewhere().await? {
            // A change that has been aborted must not abort another.
            self.check_turn().await?;
            let now = folder.host.now();
            let (_, since) = *waiting_for.insert(match waiting_for {
                Some((holder, since)) if holder == turn.holder => (holder, since),
                _ => (turn.holder, now),
            });
            // Two that wait for each other would otherwise abort each other, and neither commit.
            let is_below = turn.place.as_ref().is_some_and(|(_, file)| {
                // The inner store has the shorter name for the file.
                file.as_str().len() < self.target().len()
            });
            let is_overdue = now >= since + timeouts::FOLDER_TURN * if is_below { 1 } else { 2 };
            if let Some((files, file)) = turn.place {
                let other = Folder { files, bad_files: Arc::default(), ..folder.clone() };
                let holder = other.change(&file, turn.holder)?;
                let is_decided = !other.exists(&holder.dir()).await?;
                if is_decided || is_overdue {
                    is_wanted(holder.clone()).await?;
                    holder.overtake().await?;
                }
            } else if is_overdue {
                return Err(self.cannot_end(turn.holder));
            }
            backoff.wait(&folder.host).await;
        }
        Ok(())
    }

    /// Makes its turn known to the other stores, unless they can see that anyway.
    async fn leave_sign(&self) -> Result<(), SheafError> {
        let Self { folder, checkpoints, ticket, .. } = self;
        let file = &checkpoints.file;
        let sign = sign_path(file, *ticket);
        if !folder.files.needs_sign(file).await.map_err(folder.cannot("write", &sign))? {
            return Ok(());
        }
        self.has_sign.store(true, Relaxed);
        folder.refresh(&checkpoints.dir).await?;
        let marker = format!("{}/{TURN_MARKER}", self.dir_in_turn());
        let link = async || match folder.files.link(&marker, &sign).await {
            // An earlier try has made it.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && !folder.exists(&checkpoints.dir).await? =>
            {
                Err(Status::NotCommitted.because(format!("{file} has no checkpoint")))
            }
            linked => linked.map_err(folder.cannot("write", &sign)),
        };
        folder.with_room(&link).await
    }

    /// Whether this process has left a sign of its turn.
    pub(super) fn is_signed(&self) -> bool {
        self.has_sign.load(Relaxed)
    }

    async fn turn_elsewhere(&self) -> Result<Option<TurnElsewhere>, SheafError> {
        let found = self.folder.files.turn_elsewhere(&self.checkpoints.file, self.ticket).await;
        found.map_err(self.folder.cannot("look for changes to", self.target()))
    }

    fn cannot_end(&self, holder: Ticket) -> SheafError {
        let files = &self.folder.files;
        Status::Unavailable.because(format!(
            "another job is changing {} through another SHEAF_STORE, which this job cannot reach. \
             Use one store for a file. If that job has ended, delete {}",
            files.show(self.target()),
            files.show(&sign_path(&self.checkpoints.file, holder))
        ))
    }
}
