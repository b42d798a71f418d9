//! Keeping the files of a checkpoint for a command that is still reading them.
//!
//! A *hold* is a note beside the checkpoints, whose name has a number and the date at which it lapses. Its
//! holder renames it to a later date for as long as it lives.
//!
//! A checkpoint that is held expires as any other, and no job can find it afterwards. But its directory is
//! moved aside and not deleted, and the holder reads on there. That goes with its last hold, or with the next
//! save once all have lapsed, or as soon as a save lacks room.
//!
//! No right answer rests on a hold, nor so on a clock. Without it, a read can only fail.

use std::collections::BTreeSet;

use sheaf_core::folder::parse_checkpoint;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{Checkpoint, SheafError, timeouts};
use sheaf_fs::{parent_dir, within_from};
use sheaf_net::Backoff;

use super::change::Change;
use super::{Checkpoints, Folder};

const NOTE: &str = "sheaf-hold-";
const KEPT: &str = "sheaf-held-";

/// The checkpoint and the last date of the hold that has this `name`.
fn parse_note(name: &str) -> Option<(Checkpoint, u64)> {
    let mut parts = name.strip_prefix(NOTE)?.split('@');
    parse_checkpoint(parts.next()?).zip(parts.next()?.parse().ok())
}

fn parse_kept(name: &str) -> Option<Checkpoint> {
    parse_checkpoint(name.strip_prefix(KEPT)?)
}

/// Whether this `name` in a `FILE.sheaf` is a hold, or what one has kept.
pub(super) fn is_of_hold(name: &str) -> bool {
    parse_note(name).is_some() || parse_kept(name).is_some()
}

/// A hold that this process has written.
pub struct Hold {
    folder: Folder,
    /// The `FILE.sheaf`.
    home: String,
    number: Checkpoint,
    /// Tells it from the others on the same checkpoint.
    mark: u64,
    path: String,
}

impl Hold {
    fn next_path(&self) -> String {
        let until = self.folder.host.date() + timeouts::FOLDER_HOLD.as_secs();
        format!("{}/{NOTE}{}@{until}@{:016x}", self.home, self.number, self.mark)
    }

    /// Puts off its lapse, or writes it again if it has lapsed.
    pub async fn renew(&mut self) {
        let next = self.next_path();
        let files = &self.folder.files;
        if files.rename(&self.path, &next).await.is_ok()
            || files.write_unsynced(&next, Vec::new()).await.is_ok()
        {
            self.path = next;
        }
    }

    /// Ends it, and frees what only it has kept.
    pub async fn release(self) {
        let Self { folder, home, path, .. } = self;
        folder.files.remove(&path).await.ok();
        folder.files.refresh(&home).await.ok();
        let names = folder.list(&home).await.unwrap_or_default();
        // It may be another user's. The next save frees it then.
        folder.free_unheld(&home, &names, &folder.held_among(&names)).await.ok();
    }
}

impl Folder {
    /// Holds a `checkpoint`, if this process may write beside it.
    pub async fn hold(&self, checkpoint: &KeptCheckpoint) -> Option<Hold> {
        let dir = Some(&checkpoint.root.dir).filter(|dir| within_from(dir).is_none())?;
        let (home, number) = (parent_dir(dir).to_owned(), checkpoint.number);
        let mut hold = Hold {
            folder: self.clone(),
            home,
            number,
            mark: self.host.random(),
            path: String::new(),
        };
        hold.path = hold.next_path();
        let written = self.files.write_unsynced(&hold.path, Vec::new()).await;
        written
            .inspect_err(|why| tracing::info!("cannot hold {}: {why}", self.files.show(dir)))
            .ok()?;
        Some(hold)
    }

    /// The `checkpoint` as it lies now, if it has expired and a hold has kept it.
    pub async fn find_held(&self, checkpoint: &KeptCheckpoint) -> Option<KeptCheckpoint> {
        let home = parent_dir(&checkpoint.root.dir);
        let mut moved = checkpoint.clone();
        moved.root.dir = format!("{home}/{KEPT}{}", checkpoint.number);
        let deadline = self.host.now() + timeouts::FOLDER_HOLD_MOVE;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_RETRY_PAUSE);
        while moved != *checkpoint && self.host.now() < deadline {
            self.files.refresh(home).await.ok();
            let names = self.list(home).await.ok()?;
            if names.iter().any(|name| parse_kept(name) == Some(checkpoint.number)) {
                return Some(moved);
            }
            // It takes two renames to get there.
            let is_in_place =
                names.iter().any(|name| parse_checkpoint(name) == Some(checkpoint.number));
            if is_in_place || !self.held_among(&names).contains(&checkpoint.number) {
                break;
            }
            backoff.wait(&self.host).await;
        }
        None
    }

    /// The checkpoints that are held, given the `names` in their `FILE.sheaf`.
    fn held_among(&self, names: &[String]) -> BTreeSet<Checkpoint> {
        let notes = names.iter().filter_map(|name| parse_note(name));
        notes.filter(|(_, until)| self.is_in_force(*until)).map(|(number, _)| number).collect()
    }

    /// A clock that is far ahead must not give a hold that never lapses.
    fn is_in_force(&self, until: u64) -> bool {
        let ahead = until.checked_sub(self.host.date());
        ahead.is_some_and(|ahead| ahead <= timeouts::FOLDER_SAVE_SILENCE.as_secs())
    }

    /// Removes all among the `names` in `home` that belongs to holds, unless it is of one that is still `held`.
    async fn free_unheld(
        &self,
        home: &str,
        names: &[String],
        held: &BTreeSet<Checkpoint>,
    ) -> Result<(), SheafError> {
        for name in names {
            let path = format!("{home}/{name}");
            if parse_note(name)
                .is_some_and(|(it, until)| !held.contains(&it) || !self.is_in_force(until))
            {
                self.files.remove(&path).await.ok();
            } else if parse_kept(name).is_some_and(|number| !held.contains(&number)) {
                // Otherwise a power cut could bring the checkpoint back with half of its files deleted.
                self.sync_unless_removed(home).await?;
                self.remove_tree(&path).await?;
            }
        }
        Ok(())
    }
}

impl Checkpoints {
    /// Frees all that holds have kept, for a save that lacks room.
    pub(super) async fn free_held(&self) -> Result<(), SheafError> {
        let mut names = self.folder.list(&self.dir).await?;
        names.retain(|name| parse_kept(name).is_some());
        for number in names.iter().filter_map(|name| parse_kept(name)) {
            let file = &self.file;
            tracing::warn!(
                "freeing checkpoint {number} of {file} for lack of room, although a command may be reading it"
            );
        }
        self.folder.free_unheld(&self.dir, &names, &BTreeSet::new()).await
    }
}

impl Change {
    /// Learns what is held from the `names` in `FILE.sheaf`, and has what is not freed in the background.
    pub(super) fn note_holds(&self, names: &[String]) {
        let names = Vec::from_iter(names.iter().filter(|name| is_of_hold(name)).cloned());
        if names.is_empty() {
            return;
        }
        let (folder, home) = (self.folder.clone(), self.checkpoints.dir.clone());
        let held = folder.held_among(&names);
        self.held.lock().clone_from(&held);
        self.folder.in_background(async move { folder.free_unheld(&home, &names, &held).await });
    }

    /// Moves checkpoint `number`, which this change has just removed, to where its holders will look.
    pub(super) async fn keep_if_held(&self, number: Checkpoint) {
        if self.held.lock().contains(&number) {
            let (from, home) = (self.removed_as(&self.fate.label(number)), &self.checkpoints.dir);
            if let Err(why) =
                self.folder.rename_once(&from, &format!("{home}/{KEPT}{number}")).await
            {
                tracing::info!("checkpoint {number} cannot be kept for its readers: {why}");
            }
        }
    }
}
