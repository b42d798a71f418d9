//! Finding which checkpoints are pinned, and pinning them.
//!
//! A pin is in the checkpoint's description. So a copy carries it, and an earlier version, which cannot read
//! that description, never lets it expire. Only the holder of the file's turn replaces a description, and
//! only a holder lets checkpoints expire, so no pin comes between an expiry's look and its removal.
//!
//! A file may have thousands that are pinned. Each description therefore lists those that its save found,
//! and the next save takes its word. Unpinning leaves a note beside the checkpoints, which overrules that
//! list. If the list is wrong all the same, a checkpoint is only kept for longer.

use std::collections::BTreeSet;
use std::future::ready;
use std::io::ErrorKind;

use futures::future::try_join;
use sheaf_core::digest::Digest;
use sheaf_core::expiry::Pin;
use sheaf_core::folder::{
    DESCRIPTION, Description, Found, Place, parse_outer_rot_note, parse_unpinned_note,
    unpinned_note,
};
use sheaf_core::records::{Identity, Numbers, changed_during_removal};
use sheaf_core::{Checkpoint, FileName, SheafError, Status};
use sheaf_format::folder::to_file;

use super::afresh::unless_absent;
use super::change::Change;
use super::checkpoints::twice_if_denied;
use super::undertaking::Effect;
use super::{Checkpoints, Folder, Save};

/// A save looks at each of so few pinned checkpoints for itself, and so unpinning needs no note.
pub(super) const FEW_PINNED: usize = 8;

impl Folder {
    /// Gives a `pin`, or none, to the very checkpoint of `file` that a command has `seen`. One that was
    /// copied here counts as committed here from then on. This may be repeated.
    pub async fn set_pin(
        &self,
        file: &FileName,
        seen: Identity,
        pin: Option<Pin>,
    ) -> Result<(), SheafError> {
        self.change_with_reserve(file, async |change: Change| change.set_pin(seen, pin).await).await
    }
}

impl Checkpoints {
    /// The place of the directory `dir` in this `FILE.sheaf`, unless it has gone.
    pub(super) async fn place_of(&self, dir: &str) -> Result<Option<Place>, SheafError> {
        let folder = &self.folder;
        let (home, own) = try_join(folder.stamp(&self.dir), folder.stamp(dir)).await?;
        let Some((home, own)) = home.zip(own) else { return Ok(None) };
        let mut place = Place { home: home.into(), dir: own.into(), handle: None };
        if own.born == 0 {
            let handle = unless_absent(folder.files.dir_handle(dir).await);
            let Some(handle) = handle.map_err(folder.files.error("look at", dir))? else {
                return Ok(None);
            };
            place.handle = handle.map(|bytes| u64::from_le_bytes(Digest::of_bytes(&bytes).short()));
        }
        Ok(Some(place))
    }

    /// Whether the checkpoint that has this `description` says that it was committed where it lies.
    pub(super) async fn is_at_home(&self, description: &Description) -> Result<bool, SheafError> {
        let here = self.place_of(&self.dir_of(description.checkpoint.number)).await?;
        Ok(description.place.zip(here).is_some_and(|(was, here)| was.may_be(here)))
    }

    /// Gives the checkpoint that was `found` the pin that it counts as having.
    pub(super) async fn with_pin(&self, mut found: Found) -> Result<Found, SheafError> {
        if let Ok(description) = &mut found.description {
            let standing = twice_if_denied(|| self.standing_of(description)).await?;
            description.checkpoint.pin = standing.pin();
        }
        Ok(found)
    }

    /// Removes the notes of unpinning and of rot among the `names` in `FILE.sheaf` whose checkpoints are not among
    /// the `numbers` any more.
    pub(super) async fn forget_notes(&self, names: &[String], numbers: &[Checkpoint]) {
        for name in names {
            let noted = parse_unpinned_note(name).or(parse_outer_rot_note(name));
            if noted.is_some_and(|number| numbers.binary_search(&number).is_err()) {
                self.folder.files.remove(&format!("{}/{name}", self.dir)).await.ok();
            }
        }
    }
}

/// The checkpoints that have been unpinned, given the `names` in `FILE.sheaf`.
pub(super) fn unpinned_in(names: &[String]) -> BTreeSet<Checkpoint> {
    names.iter().filter_map(|name| parse_unpinned_note(name)).collect()
}

/// Those of the file's `numbers` that are not known to be `pinned`.
pub(super) fn without_pinned(mut numbers: Vec<Checkpoint>, pinned: &Numbers) -> Vec<Checkpoint> {
    numbers.retain(|number| !pinned.contains(*number));
    numbers
}

impl Save {
    /// Where its checkpoint will lie. The commit renames its directory, which stays the same one.
    pub async fn place(&self) -> Result<Place, SheafError> {
        let Change { folder, checkpoints, .. } = &self.change;
        let gone = || folder.write_error("look at", &self.dir(), &ErrorKind::NotFound.into());
        checkpoints.place_of(&self.dir()).await?.ok_or_else(gone)
    }
}

impl Change {
    async fn set_pin(&self, seen: Identity, pin: Option<Pin>) -> Result<(), SheafError> {
        let Self { folder, checkpoints, .. } = self;
        let (number, file) = (seen.0, &checkpoints.file);
        let dir = checkpoints.dir_of(number);
        // A save that has the turn is only put aside, so this fails none.
        self.take_turn(|| ready(Ok(()))).await?;
        let found = checkpoints.find(Some(number)).await?;
        if !found.may_be(seen) {
            return Err(changed_during_removal(file));
        }
        let old = found.description?;
        let mut new = Description { place: checkpoints.place_of(&dir).await?, ..old.clone() };
        new.checkpoint.pin = pin;
        if new.place != old.place {
            // That list is about the folder that it was copied from.
            new.pinned_before = Numbers::default();
        }
        self.undertake(Effect::Pin(seen, pin)).await?;
        if pin.is_none() && checkpoints.numbers().await?.len() > FEW_PINNED {
            // If this came second, a crash could leave a checkpoint that looks unpinned and never expires.
            self.leave_note(&unpinned_note(number)).await?;
        }
        if new != old {
            self.replace_description(&new).await?;
        }
        // Even if nothing has changed now: an earlier try may have died before this.
        folder.sync_dir(&dir).await?;
        match checkpoints.get(number).await?.map(|found| found.description) {
            Some(Ok(found)) if found == new => {}
            // The rename and the sync have succeeded, and nothing shows that they were undone.
            Some(Err(why)) if why.status == Status::Unavailable => {}
            _ => return Err(folder.undone(&dir)),
        }
        self.check_turn().await
    }

    /// Gives a committed checkpoint this `description`, at one stroke, if this change still has the turn.
    async fn replace_description(&self, description: &Description) -> Result<(), SheafError> {
        let folder = &self.folder;
        let path = format!("{}/{DESCRIPTION}", description.checkpoint.root.dir);
        let staged = format!("{}/{DESCRIPTION}", self.dir_in_turn());
        let bytes = to_file(description);
        let stage = async {
            folder.files.write_like(&staged, &path, bytes.clone()).await?;
            // Whoever could read the checkpoint still can, whatever this user's `umask` is.
            folder.files.take_rights(&staged, &path).await?;
            // It replaces the only copy, so a write that the disk has spoilt would cost the checkpoint.
            folder.files.drop_cached(&staged).await?;
            folder.files.read_whole(&staged).await
        };
        if stage.await.map_err(folder.cannot("write", &staged))? != bytes {
            let shown = folder.files.show(&staged);
            let why = format!("the file system does not give back what was written to {shown}");
            return Err(Status::Unavailable.because(why));
        }
        folder.files.rename(&staged, &path).await.map_err(folder.cannot("replace", &path))
    }

    /// Removes the very checkpoint that a command has `seen`, unless it has gone.
    pub(super) async fn remove_one(&self, seen: Identity) -> Result<(), SheafError> {
        let Self { folder, checkpoints, .. } = self;
        let number = seen.0;
        self.take_turn(|| ready(Ok(()))).await?;
        let now = checkpoints.record().await?;
        let is_due = now.is_removal_of_one_due(&checkpoints.file, seen)?;
        // A power cut must not take the newest back, and leave this one removed.
        folder.sync_unless_removed(&checkpoints.dir).await?;
        if !is_due {
            return Ok(());
        }
        checkpoints.sync_old_names().await?;
        if let Some(policy) = now.policy {
            let newest = checkpoints.newest().await?.as_ref().and_then(Found::policy);
            // One that was copied in may be all that remembers how many the file keeps.
            if newest.is_none_or(|newest| newest.keep < policy.keep) {
                self.note_keep(policy.keep).await?;
            }
        }
        self.remove_durably(number).await?;
        folder.files.remove(&format!("{}/{}", checkpoints.dir, unpinned_note(number))).await.ok();
        Ok(())
    }
}
