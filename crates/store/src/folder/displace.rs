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

use sheaf_core::folder::Stamp;
use sheaf_core::{FileName, SheafError};
use sheaf_net::{is_full, parent_dir};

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

/// Whether no try at a link or an exchange can succeed, although a rename may.
fn needs_rename(error: &io::Error) -> bool {
    error.kind() == ErrorKind::Unsupported || is_full(error)
}

impl Folder {
    fn displaced_name(&self, state: &str, expected: &str) -> String {
        format!("{state}{expected}-{:016x}", self.host.random())
    }

    /// Deletes what has this `name` in a holder's directory `dir` if it was expected there. Anything
    /// else is moved next to the flat `file`. `is_own` says that this process is the holder.
    pub(super) async fn clear_displaced(
        &self,
        dir: &str,
        name: &str,
        file: Option<&FileName>,
        is_own: bool,
    ) -> Result<(), SheafError> {
        let expected = expected_at(name);
        // Otherwise a late call could put another file there between the look and the deletion.
        let closed = self.displaced_name(CLOSED, expected);
        let path = format!("{dir}/{closed}");
        self.rename_once(&format!("{dir}/{name}"), &path).await?;
        if !self.list(dir).await?.contains(&closed) {
            return Ok(());
        }
        let Some(stamp) = self.stamp(&path).await? else { return Ok(()) };
        if expected.split('.').any(|version| version == stamp.version()) {
            let removed = unless_absent(self.files.remove(&path).await);
            return removed.map(drop).map_err(self.cannot("remove", &path));
        }
        let place = self.place_for_displaced(dir, file, is_own).await?;
        self.rename_once(&path, &place).await?;
        tracing::warn!(
            "another program put a file in a flat file's place just as Sheaf took that name. It is \
             now {}",
            self.files.show(&place)
        );
        self.sync_dir(parent_dir(&place)).await
    }

    async fn place_for_displaced(
        &self,
        dir: &str,
        file: Option<&FileName>,
        is_own: bool,
    ) -> Result<String, SheafError> {
        let is_known = file.is_some();
        let file = file.map_or("file", FileName::as_str);
        let (parent, name) = file.rsplit_once('/').unwrap_or(("", file));
        let stem = String::from_iter(name.chars().take(LONGEST_STEM));
        let name = format!("{stem}.displaced-{:016x}", self.host.random());
        // A stranger's turn must not get his file into a directory that he cannot write.
        let may_write = match (self.stamp(dir).await?, self.stamp(parent).await?) {
            (Some(holder), Some(home)) => {
                self.stamp("").await?.is_some_and(|top| holder.owner_rules(home, top))
            }
            _ => false,
        };
        if is_known && parent.is_empty() {
            return Ok(name);
        }
        if is_known && (is_own || may_write) {
            return Ok(format!("{parent}/{name}"));
        }
        // Its own directory may have kept it private, and the turn is as closed as that.
        self.files.ensure_dir(&name).await.map_err(self.cannot("make", &name))?;
        self.files.close_like(&name, dir).await.map_err(self.cannot("close", &name))?;
        self.sync_dir("").await?;
        Ok(format!("{name}/{name}"))
    }
}

impl Change {
    /// Gives the flat file's name to the staged image. It gives false, and changes nothing, if the file
    /// there is not Sheaf's own. Otherwise the image is no longer staged, whoever has seen to that.
    pub(super) async fn put_image_in_place(&self) -> Result<bool, SheafError> {
        let (folder, staged) = (&self.folder, self.staged_image());
        let mut may_displace = true;
        let mut is_last_try = false;
        loop {
            let Some(image) = folder.stamp(&staged).await? else { return Ok(true) };
            let cannot_replace = folder.cannot("replace", self.target());
            let may_exchange =
                may_displace && folder.files.may_exchange().await.map_err(cannot_replace)?;
            // Nothing may come between this look and a plain rename.
            let Some(found) = self.own_target().await? else { return Ok(false) };
            let taken = match found {
                None if may_displace => folder.files.link(&staged, self.target()).await,
                Some(old) if may_exchange => self.exchange_with(old, image).await?,
                _ => {
                    may_displace = false;
                    folder.files.rename(&staged, self.target()).await
                }
            };
            match taken {
                Ok(()) if may_displace => break,
                Ok(()) => return Ok(true),
                Err(error) if may_displace && needs_rename(&error) => may_displace = false,
                Err(error) if is_last_try && folder.exists(&staged).await? => {
                    return Err(folder.write_error("rename to", self.target(), &error));
                }
                // The try may have been refused from the cache, or its reply may have been lost.
                Err(_) => is_last_try = true,
            }
        }
        let removed = unless_absent(folder.files.remove(&staged).await);
        removed.map(|_| true).map_err(folder.cannot("remove", &staged))
    }

    /// Gives the result of exchanging the flat file, which was `old`, with a link to the staged `image`.
    async fn exchange_with(&self, old: Stamp, image: Stamp) -> Result<io::Result<()>, SheafError> {
        let (folder, dir) = (&self.folder, self.dir_in_turn());
        let name = folder.displaced_name(OPEN, &format!("{}.{}", old.version(), image.version()));
        let path = format!("{dir}/{name}");
        if let Err(error) = folder.files.link(&self.staged_image(), &path).await {
            return Ok(Err(error));
        }
        let exchanged = folder.files.exchange(&path, self.target()).await;
        folder.clear_displaced(&dir, &name, Some(&self.checkpoints.file), true).await?;
        Ok(exchanged)
    }

    /// Takes the flat file away, if it is Sheaf's own and this change still has the turn.
    pub(super) async fn take_image_away(&self) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, self.dir_in_turn());
        let mut is_last_try = false;
        while let Some(Some(old)) = self.own_target().await? {
            let name = folder.displaced_name(OPEN, &old.version());
            let renamed = folder.files.rename(self.target(), &format!("{dir}/{name}")).await;
            folder.clear_displaced(&dir, &name, Some(&self.checkpoints.file), true).await?;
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
