//! Finding a checkpoint that was copied a level too high or too low, as `cp -r` does depending on whether
//! its target exists. A restart that passed it over would begin from nothing, or from an older one.
//!
//! | the copy | as after |
//! | --- | --- |
//! | `DIR/70/` | `cp -r RUN/FILE.sheaf DIR/`, where `DIR` is missing |
//! | its files in `DIR/` | `cp -r RUN/FILE.sheaf/70 DIR/`, likewise |
//! | its files in `DIR/FILE.sheaf/` | `cp -r RUN/FILE.sheaf/70 DIR/FILE.sheaf/`, where that is missing |
//! | `DIR/FILE.sheaf/FILE.sheaf/70/` | `cp -r RUN/FILE.sheaf DIR/FILE.sheaf`, where that exists |

use sheaf_core::folder::{CHECKPOINTS_SUFFIX, DESCRIPTION, Description, WORK, parse_object};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{Checkpoint, FileName, SheafError, Status};
use sheaf_format::folder::from_file;
use sheaf_fs::{parent_dir, path_in, within_from};

use super::checkpoints::{is_damage, numbers_in};
use super::objects::for_all;
use super::{Checkpoints, Folder};

/// Only so many of the numbered names in a directory are looked into, the highest. A model may make millions.
const MOST_NUMBERS: usize = 256;

/// What is closed, or is not of the kind that was looked for, shows nothing.
fn if_visible<T: Default>(result: Result<T, SheafError>) -> Result<T, SheafError> {
    match result {
        Err(why) if is_damage(&why) || why.status == Status::Denied => Ok(T::default()),
        result => result,
    }
}

/// Whether these are the `names` in a checkpoint's directory. A user may have a `description` of his own.
fn are_of_a_checkpoint(names: &[String]) -> bool {
    let is_stored = |name: &String| parse_object(name).is_some() || name.starts_with("group-");
    names.iter().any(|name| name == DESCRIPTION) && names.iter().any(is_stored)
}

impl Folder {
    /// Fails if a restart of `file` gets `found` as the newest only because another is misplaced.
    pub async fn refuse_stale(
        &self,
        file: &FileName,
        found: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let own = self.checkpoints(file)?;
        if within_from(&found.root.dir).is_none() {
            return own.refuse_misplaced_above(found.number).await;
        }
        // Any checkpoint in the store would go before those in `SHEAF_FROM`.
        self.refuse_unimported_here(file, found).await?;
        own.refuse_misplaced_above(Checkpoint(0)).await?;
        let elsewhere = self.checkpoints_to_start_from(file).await?;
        elsewhere.refuse_misplaced_above(found.number).await
    }

    /// Of `dir` and its directories with numbers above `newest`, those that have a checkpoint's files.
    async fn copies_in(&self, dir: &str, newest: Checkpoint) -> Result<Vec<String>, SheafError> {
        let names = if_visible(self.list(dir).await)?;
        let if_copy = async |number: Checkpoint| {
            let inner = path_in(dir, &number.to_string());
            // The members of an ensemble have such names too, and may have many files.
            let is_copy = if_visible(self.exists(&path_in(&inner, DESCRIPTION)).await)?
                && are_of_a_checkpoint(&if_visible(self.list(&inner).await)?);
            Ok(is_copy.then_some(inner))
        };
        let later = numbers_in(&names)
            .into_iter()
            .rev()
            .take(MOST_NUMBERS)
            .filter(|number| *number > newest);
        let mut copies = Vec::from_iter(for_all(later, if_copy).await?.into_iter().flatten());
        copies.extend(are_of_a_checkpoint(&names).then(|| dir.to_owned()));
        Ok(copies)
    }

    async fn checkpoint_at(&self, dir: &str) -> Result<Option<KeptCheckpoint>, SheafError> {
        let path = path_in(dir, DESCRIPTION);
        let Some(bytes) = if_visible(self.read(&path).await)? else { return Ok(None) };
        match from_file::<Description>(&bytes) {
            Ok(description) => Ok(Some(description.checkpoint)),
            Err(why) if why.status() == Status::Corrupt => Ok(None),
            // A later version has saved it, and it may be the newest.
            Err(why) => Err(why.at(self.files.show(&path))),
        }
    }
}

impl Checkpoints {
    /// Fails if the file has no checkpoint, but something in or beside `FILE.sheaf` looks like one.
    pub(super) async fn refuse_misplaced(&self) -> Result<(), SheafError> {
        let Self { folder, dir, .. } = self;
        let names = folder.list(dir).await?;
        if !numbers_in(&names).is_empty() {
            return Ok(());
        }
        let is_stored = |names: &[String]| {
            names.iter().any(|name| name == DESCRIPTION) || !numbers_in(names).is_empty()
        };
        if is_stored(&names) {
            return Err(self.misplaced(dir));
        }
        for name in names.iter().filter(|name| *name != WORK) {
            let inner = path_in(dir, name);
            if is_stored(&if_visible(folder.list(&inner).await)?) {
                return Err(self.misplaced(&inner));
            }
        }
        let strays = self.strays_above(Checkpoint(0)).await?;
        strays.first().map_or(Ok(()), |copy| Err(self.misplaced(copy)))
    }

    /// Fails if a misplaced checkpoint is later than the `newest`. One under a name such
    /// as `70.bad` does not count, since that is how people go back.
    async fn refuse_misplaced_above(&self, newest: Checkpoint) -> Result<(), SheafError> {
        let Self { folder, dir, .. } = self;
        let names = folder.list(dir).await?;
        let mut within = Vec::from_iter(are_of_a_checkpoint(&names).then(|| dir.clone()));
        for name in names.iter().filter(|name| name.ends_with(CHECKPOINTS_SUFFIX)) {
            within.extend(folder.copies_in(&path_in(dir, name), newest).await?);
        }
        for copy in within {
            if folder.checkpoint_at(&copy).await?.is_some_and(|found| found.number > newest) {
                return Err(self.misplaced(&copy));
            }
        }
        // A description does not name its file, and its size shows nothing, since files grow.
        let strays = self.strays_above(newest).await?;
        strays.first().map_or(Ok(()), |copy| Err(self.misplaced(copy)))
    }

    /// The checkpoints beside `FILE.sheaf` that are later than `newest`, and no backup of a file there.
    async fn strays_above(&self, newest: Checkpoint) -> Result<Vec<String>, SheafError> {
        let mut strays = Vec::new();
        for copy in self.folder.copies_in(parent_dir(&self.dir), newest).await? {
            let Some(found) = self.folder.checkpoint_at(&copy).await? else { continue };
            if found.number > newest && !self.is_of_a_neighbour(&found).await? {
                strays.push(copy);
            }
        }
        Ok(strays)
    }

    /// Whether a file in the same directory has the checkpoint of which `copy` is one.
    async fn is_of_a_neighbour(&self, copy: &KeptCheckpoint) -> Result<bool, SheafError> {
        let parent = parent_dir(&self.dir);
        let names = if_visible(self.folder.list(parent).await)?;
        for name in names.iter().filter(|name| name.ends_with(CHECKPOINTS_SUFFIX)) {
            // Only its errors would have the wrong file's name.
            let neighbour = Self { dir: path_in(parent, name), ..self.clone() };
            let kept = if_visible(neighbour.get(copy.number).await)?;
            if kept.is_some_and(|kept| kept.may_be((copy.number, Some(copy.attempt)))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn misplaced(&self, place: &str) -> SheafError {
        let Self { folder, file, dir } = self;
        let place = folder.files.show(place);
        let home = folder.files.show(dir);
        Status::Invalid.because(format!(
            "{place} seems to hold a checkpoint of {file}, but the files of checkpoint N belong in \
             {home}/N/. Move them there, or out of the folder to start without them"
        ))
    }
}
