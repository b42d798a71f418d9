//! Taking the name of a flat file, although a person may put a file of their own there at any moment.
//!
//! No call renames only over a given file, so a look beforehand cannot be enough. Where it can, Sheaf
//! therefore destroys nothing by the rename itself, and looks afterwards at what it has *displaced*:
//!
//! | to | it | so that a file which comes in between |
//! | --- | --- | --- |
//! | take a name that is free | links the image | stays where it is |
//! | replace a file | exchanges that with a new link to the image | is in the turn, in the link's place |
//! | remove a file | renames that into the turn | is in the turn |
//!
//! Such a name in the turn says which files are expected there. So whoever ends the turn can tell any
//! other, and moves it back into sight. A name is used for one exchange only, since a second would
//! bring the older file back.
//!
//! Only local file systems can exchange two names. On the others a file is replaced by a plain rename.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::folder::Stamp;
use sheaf_core::{FileName, SheafError};
use sheaf_fs::{is_full, parent_dir};

use super::Folder;
use super::afresh::unless_absent;
use super::change::Change;

/// What such a name starts with while a call may still put a file there, and once none can.
const OPEN: &str = "displacing-";
const CLOSED: &str = "displaced-";
/// So much of the flat file's name is kept for a displaced file. A name has at most 255 bytes.
const LONGEST_STEM: usize = 50;

/// Whether a `name` in a holder's directory may stand for a file of the user's.
pub fn is_displaced(name: &str) -> bool {
    name.starts_with(OPEN) || name.starts_with(CLOSED)
}

/// The part of such a `name` that lists the versions which are expected there.
fn expected_at(name: &str) -> &str {
    name.split('-').nth(1).unwrap_or_default()
}

fn is_expected_at(name: &str, stamp: Stamp) -> bool {
    expected_at(name).split('.').any(|version| version == stamp.version())
}

/// Whether no try at a link or an exchange can succeed, although a rename may.
fn needs_rename(error: &io::Error) -> bool {
    error.kind() == ErrorKind::Unsupported || is_full(error)
}

impl Folder {
    fn displaced_name(&self, state: &str, expected: &str) -> String {
        format!("{state}{expected}-{:016x}", self.host.random())
    }

    /// Deletes what has this `name` in a holder's directory `dir` if it was expected there. Anything
    /// else is moved next to the flat `file`.
    pub(super) async fn clear_displaced(
        &self,
        dir: &str,
        name: &str,
        file: &FileName,
    ) -> Result<(), SheafError> {
        // Otherwise a late call could put another file there between the look and the deletion.
        let closed = self.displaced_name(CLOSED, expected_at(name));
        let path = format!("{dir}/{closed}");
        self.rename_once(&format!("{dir}/{name}"), &path).await?;
        if !self.list(dir).await?.contains(&closed) {
            return Ok(());
        }
        let Some(stamp) = self.stamp(&path).await? else { return Ok(()) };
        if is_expected_at(name, stamp) {
            let removed = unless_absent(self.files.remove(&path).await);
            return removed.map(drop).map_err(self.cannot("remove", &path));
        }
        let name_begins = file.as_str().rfind('/').map_or(0, |slash| slash + 1);
        let (parent, own_name) = file.as_str().split_at(name_begins);
        let stem = String::from_iter(own_name.chars().take(LONGEST_STEM));
        self.bring_into_sight(&path, &format!("{parent}{stem}")).await
    }

    /// Moves a holder's directory `dir`, which an earlier version has left, to the top of the folder if
    /// it has a file of the user's. It is as closed as the directory from which that file was taken.
    pub(super) async fn rescue_displaced(&self, dir: &str) -> Result<(), SheafError> {
        for name in self.list(dir).await?.iter().filter(|name| is_displaced(name)) {
            let stamp = self.stamp(&format!("{dir}/{name}")).await?;
            if stamp.is_some_and(|stamp| !is_expected_at(name, stamp)) {
                return self.bring_into_sight(dir, "file").await;
            }
        }
        Ok(())
    }

    async fn bring_into_sight(&self, path: &str, stem: &str) -> Result<(), SheafError> {
        let place = format!("{stem}.displaced-{:016x}", self.host.random());
        self.rename_once(path, &place).await?;
        tracing::warn!(
            "another program put a file in a flat file's place just as Sheaf took that name. It is \
             now {}",
            self.files.show(&place)
        );
        self.sync_dir(parent_dir(&place)).await
    }
}

impl Change {
    /// Gives the flat file's name to the image that is `staged` in the turn. It gives false, and changes
    /// nothing, if the file there is not Sheaf's own. Otherwise it is no longer staged, whoever has seen to that.
    pub(super) async fn put_image_in_place(&self, staged: &str) -> Result<bool, SheafError> {
        let folder = &self.folder;
        // If this fails, the worst is that the old file is kept as if it were a person's.
        folder.files.settle_identity(self.target()).await.ok();
        let mut may_displace = true;
        let mut is_last_try = false;
        loop {
            let Some(image) = folder.stamp(staged).await? else { return Ok(true) };
            let cannot_replace = folder.cannot("replace", self.target());
            let may_exchange =
                may_displace && folder.files.may_exchange().await.map_err(cannot_replace)?;
            // Nothing may come between this look and a plain rename.
            let Some(found) = self.own_target().await? else { return Ok(false) };
            let taken = match found {
                None if may_displace => folder.files.link(staged, self.target()).await,
                Some(old) if may_exchange => self.exchange_with(old, staged, image).await?,
                _ => {
                    may_displace = false;
                    folder.files.rename(staged, self.target()).await
                }
            };
            self.has_placed_image.fetch_or(taken.is_ok(), Relaxed);
            match taken {
                Ok(()) if may_displace => break,
                Ok(()) => return Ok(true),
                Err(error) if may_displace && needs_rename(&error) => may_displace = false,
                Err(error) if is_last_try && folder.exists(staged).await? => {
                    return Err(folder.write_error("rename to", self.target(), &error));
                }
                // The try may have been refused from the cache, or its reply may have been lost.
                Err(_) => is_last_try = true,
            }
        }
        let removed = unless_absent(folder.files.remove(staged).await);
        removed.map(|_| true).map_err(folder.cannot("remove", staged))
    }

    /// Gives the result of exchanging the flat file, which was `old`, with a link to the `staged` `image`.
    async fn exchange_with(
        &self,
        old: Stamp,
        staged: &str,
        image: Stamp,
    ) -> Result<io::Result<()>, SheafError> {
        let (folder, dir) = (&self.folder, self.dir_in_turn());
        let name = folder.displaced_name(OPEN, &format!("{}.{}", old.version(), image.version()));
        let path = format!("{dir}/{name}");
        if let Err(error) = folder.files.link(staged, &path).await {
            return Ok(Err(error));
        }
        let exchanged = folder.files.exchange(&path, self.target()).await;
        folder.clear_displaced(&dir, &name, &self.checkpoints.file).await?;
        Ok(exchanged)
    }

    /// Takes the flat file away, if it is Sheaf's own and this change still has the turn.
    pub(super) async fn take_image_away(&self) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, self.dir_in_turn());
        // If this fails, the worst is that the old file is kept as if it were a person's.
        folder.files.settle_identity(self.target()).await.ok();
        let mut is_last_try = false;
        while let Some(Some(old)) = self.own_target().await? {
            let name = folder.displaced_name(OPEN, &old.version());
            let renamed = folder.files.rename(self.target(), &format!("{dir}/{name}")).await;
            folder.clear_displaced(&dir, &name, &self.checkpoints.file).await?;
            match renamed {
                Ok(()) => break,
                Err(error) if is_last_try && folder.exists(self.target()).await? => {
                    return Err(folder.write_error("remove", self.target(), &error));
                }
                Err(_) => is_last_try = true,
            }
        }
        Ok(())
    }
}
