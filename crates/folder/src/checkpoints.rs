//! Finding a file's checkpoints. Nothing here writes to the folder.

use std::num::NonZero;
use std::time::Duration;

use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, Condition, DESCRIPTION, Description, FROM_DIR, Format, Found,
    error_for_absent, file_path, flat_image, link_on_the_way, object_path, parse_checkpoint,
    parse_keep_note, parse_object, record_of, work_dir,
};
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{AttemptId, Checkpoint, FileName, ObjectId, SheafError, Status};
use sheaf_format::folder::from_file;
use sheaf_fs::{parent_dir, within_from};

use super::Folder;
use super::afresh::{may_be_stale, unless_absent};
use super::objects::for_all;
use super::stuck::Late;

/// The directory `FILE.sheaf`, which need not exist.
#[derive(Clone)]
pub struct Checkpoints {
    pub(super) folder: Folder,
    pub(super) file: FileName,
    pub(super) dir: String,
}

/// Which of a checkpoint's files a reader needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needs {
    /// It may read any byte, much later.
    AllFiles,
    /// It is one load, which must not fail for a file that has none of its bytes.
    WhatItReads,
}

/// What a search of the whole folder has found.
#[derive(Default)]
pub struct FileNames {
    /// The files that have a directory of checkpoints.
    pub names: Vec<FileName>,
    /// For each directory that is closed, and may hold more, why it could not be searched.
    pub closed: Vec<SheafError>,
    /// The directories that were searched.
    searched: Vec<String>,
}

/// The checkpoints among the `names` in `FILE.sheaf`, the oldest first.
pub(super) fn numbers_in(names: &[String]) -> Vec<Checkpoint> {
    let mut numbers = Vec::from_iter(names.iter().filter_map(|name| parse_checkpoint(name)));
    numbers.sort_unstable();
    numbers
}

/// The most checkpoints that a note among the `names` in `FILE.sheaf` asks to keep.
pub(super) fn keep_noted_in(names: &[String]) -> Option<NonZero<u32>> {
    names.iter().filter_map(|name| parse_keep_note(name)).max()
}

/// Whether `error`, met in a checkpoint's directory, is due to what that directory holds.
pub(super) fn is_damage(error: &SheafError) -> bool {
    matches!(error.status, Status::Corrupt | Status::Invalid)
}

/// Takes a `look`, and another if that is denied. A file system may deny one in passing, and what is
/// taken for closed is left out of a listing.
pub(super) async fn twice_if_denied<T, F: Future<Output = Result<T, SheafError>>>(
    look: impl Fn() -> F,
) -> Result<T, SheafError> {
    match look().await {
        Err(error) if error.status == Status::Denied => look().await,
        seen => seen,
    }
}

pub(super) fn objects_named_in(error: &SheafError) -> impl Iterator<Item = ObjectId> {
    error.message.split(['/', ' ', ':']).filter_map(parse_object)
}

impl Folder {
    /// The paths of the flat images in a checkpoint's directory `dir`, if it may be listed.
    pub(super) async fn images_in(&self, dir: &str) -> Result<Vec<String>, SheafError> {
        let names = match self.list(dir).await {
            Err(error) if is_damage(&error) || error.status == Status::Denied => Vec::new(),
            names => names?,
        };
        let objects = names.iter().filter_map(|name| parse_object(name));
        let images = objects.filter(|object| *object == flat_image(object.attempt));
        Ok(Vec::from_iter(images.map(|image| object_path(dir, image))))
    }

    /// The checkpoints of `file`.
    pub fn checkpoints(&self, file: &FileName) -> Result<Checkpoints, SheafError> {
        let dir = format!("{}{CHECKPOINTS_SUFFIX}", file_path(file)?);
        Ok(Checkpoints { folder: self.clone(), file: file.clone(), dir })
    }

    /// The checkpoints of `file` in the folder that `SHEAF_FROM` names. There are none without it.
    pub async fn checkpoints_to_start_from(
        &self,
        file: &FileName,
    ) -> Result<Checkpoints, SheafError> {
        self.check_layout(&format!("{FROM_DIR}/")).await?;
        let own = self.checkpoints(file)?;
        Ok(Checkpoints { dir: format!("{FROM_DIR}/{}", own.dir), ..own })
    }

    /// The files that have a directory of checkpoints, at any depth.
    pub async fn file_names(&self) -> Result<FileNames, SheafError> {
        let mut found = FileNames::default();
        let mut unvisited = vec![String::new()];
        while let Some(dir) = unvisited.pop() {
            let names = match twice_if_denied(|| self.subdirectories(&dir)).await {
                // The folder is its user's, and may hold directories that are closed.
                Err(why) if why.status == Status::Denied && !dir.is_empty() => {
                    found.closed.extend(Some(why).filter(|_| dir != "lost+found"));
                    continue;
                }
                names => names?,
            };
            for name in names {
                let path = if dir.is_empty() { name } else { format!("{dir}/{name}") };
                match path.strip_suffix(CHECKPOINTS_SUFFIX) {
                    Some(file) => found.names.extend(FileName::new(file)),
                    // No file's name is so long, and further down the system refuses the path.
                    None if path.len() > FileName::MAX_LENGTH => {}
                    None => unvisited.push(path),
                }
            }
            found.searched.push(dir);
        }
        found.names.retain(|name| file_path(name).is_ok());
        Ok(found)
    }

    /// The files that are not among those `found` because `FILE.sheaf` is a symbolic link, each with
    /// the error that its use would give. A directory that cannot be listed again adds none.
    pub async fn linked_files(&self, found: &FileNames) -> Vec<(FileName, SheafError)> {
        let linked = |path: String| {
            let file = FileName::new(path.strip_suffix(CHECKPOINTS_SUFFIX)?).ok()?;
            file_path(&file).ok()?;
            Some((file, link_on_the_way(&path)?))
        };
        let mut files = Vec::new();
        for dir in &found.searched {
            let names = self.files.list_links(dir).await.unwrap_or_default();
            let path = |name: String| if dir.is_empty() { name } else { format!("{dir}/{name}") };
            files.extend(names.into_iter().map(path).filter_map(linked));
        }
        files
    }

    /// Whether `top` is a directory that may hold files which [`Self::file_names`] cannot find.
    /// That does not look in `SHEAF_FROM`.
    pub async fn may_hide_files(&self, top: &str) -> bool {
        let mut unvisited = vec![format!("{FROM_DIR}/{top}"), top.to_owned()];
        while let Some(dir) = unvisited.pop() {
            match self.subdirectories(&dir).await {
                Err(error) if error.status == Status::Denied => return true,
                // A directory above `top` may have kept the listing from coming this far.
                Ok(names) if dir.ends_with(CHECKPOINTS_SUFFIX) => {
                    let has_checkpoint = names.iter().any(|it| parse_checkpoint(it).is_some());
                    if has_checkpoint {
                        return true;
                    }
                }
                Ok(names) => {
                    unvisited.extend(names.iter().map(|name| format!("{dir}/{name}")));
                }
                Err(_) => {}
            }
        }
        false
    }

    async fn subdirectories(&self, dir: &str) -> Result<Vec<String>, SheafError> {
        self.refresh(dir).await?;
        let names = unless_absent(self.files.list_dirs(dir).await);
        Ok(names.map_err(self.files.error("list", dir))?.unwrap_or_default())
    }
}

impl Checkpoints {
    pub(super) fn dir_of(&self, number: Checkpoint) -> String {
        format!("{}/{number}", self.dir)
    }

    /// Whether it lies in `SHEAF_FROM`.
    pub fn is_elsewhere(&self) -> bool {
        within_from(&self.dir).is_some()
    }

    /// The numbers that have a directory, the oldest first.
    pub(super) async fn numbers(&self) -> Result<Vec<Checkpoint>, SheafError> {
        Ok(numbers_in(&self.folder.list(&self.dir).await?))
    }

    /// The directory of this `number`, if there is one.
    pub async fn get(&self, number: Checkpoint) -> Result<Option<Found>, SheafError> {
        let mut description = self.description(number).await?;
        if description.is_err() {
            if !self.folder.exists(&self.dir_of(number)).await? {
                return Ok(None);
            }
            // The number may have been removed and used again between those two looks.
            description = self.description(number).await?;
        }
        Ok(Some(Found::new(number, description)))
    }

    /// Gives [`Found::description`]. The outer error is trouble that is not this checkpoint's alone.
    async fn description(
        &self,
        number: Checkpoint,
    ) -> Result<Result<Description, SheafError>, SheafError> {
        let dir = self.dir_of(number);
        let path = format!("{dir}/{DESCRIPTION}");
        let shown = self.folder.files.show(&path);
        let corrupt = |why: String| Ok(Err(self.damaged(number, &Status::Corrupt.because(why))));
        let bytes = match self.folder.read_unless_unreadable(&path).await {
            Ok(Ok(Some(bytes))) => bytes,
            Ok(Ok(None)) => return corrupt(format!("{shown} is missing")),
            Ok(Err(why)) => return Ok(Err(self.unreadable(number, &why))),
            Err(why) if is_damage(&why) => return Ok(Err(self.damaged(number, &why))),
            Err(why) => return Err(why),
        };
        self.folder.stuck.note_answer();
        let decoded = match from_file::<Description>(&bytes).map_err(|why| why.at(&shown)) {
            Ok(decoded) => decoded,
            Err(why) if why.status == Status::Corrupt => return corrupt(why.message),
            Err(why) => return Ok(Err(self.unreadable(number, &why))),
        };
        match decoded.check_number(number) {
            Ok(mut description) => {
                description.checkpoint.root.dir = dir;
                Ok(Ok(description))
            }
            Err(why) => corrupt(format!("{shown}: {}", why.message)),
        }
    }

    /// The error for a checkpoint that an I/O error or a later format keeps from being read.
    fn unreadable(&self, number: Checkpoint, why: &SheafError) -> SheafError {
        let (file, cause) = (&self.file, &why.message);
        why.status.because(format!("checkpoint {number} of {file} may be whole, but {cause}"))
    }

    fn damaged(&self, number: Checkpoint, why: &SheafError) -> SheafError {
        if sheaf_core::folder::is_link_on_the_way(why) {
            return why.clone();
        }
        let (file, why) = (&self.file, &why.message);
        Status::Corrupt.because(format!("checkpoint {number} of {file} is damaged: {why}"))
    }

    /// The directory that has the highest number, if there is any.
    pub async fn newest(&self) -> Result<Option<Found>, SheafError> {
        self.newest_among(|| self.numbers_up_to_newest(), |number| self.get(number)).await
    }

    /// As [`Self::newest`], for the base of a save. One listing will do, since its commit looks again in its turn.
    pub async fn newest_as_base(&self) -> Result<Option<Found>, SheafError> {
        self.newest_by(|number| self.get(number)).await
    }

    /// As [`Self::get`], unless the description is silent for as long as `patience`.
    pub(super) async fn get_unless_stuck(
        &self,
        number: Checkpoint,
        patience: Duration,
    ) -> Result<Result<Option<Found>, SheafError>, Late> {
        let path = format!("{}/{DESCRIPTION}", self.dir_of(number));
        let own = self.clone();
        let look = async move {
            let found = own.get(number).await;
            // An answer that comes too late for this look still serves the next.
            if let Ok(Some(Found { description: Ok(description), .. })) = &found {
                own.remember(description);
            }
            found
        };
        self.folder.unless_stuck(path, patience, look).await
    }

    /// The highest in one listing. That is only for a change, whose turn keeps all others out.
    pub(super) async fn newest_by<F: Future<Output = Result<Option<Found>, SheafError>>>(
        &self,
        get: impl Fn(Checkpoint) -> F,
    ) -> Result<Option<Found>, SheafError> {
        self.newest_among(|| self.numbers(), get).await
    }

    pub(super) async fn newest_among<L, F>(
        &self,
        list: impl Fn() -> L,
        get: impl Fn(Checkpoint) -> F,
    ) -> Result<Option<Found>, SheafError>
    where
        L: Future<Output = Result<Vec<Checkpoint>, SheafError>>,
        F: Future<Output = Result<Option<Found>, SheafError>>,
    {
        // One that has gone since the listing has expired under a newer one, or has been removed.
        // Each further round therefore needs another process to have got on.
        let mut gone = None;
        loop {
            let numbers = list().await?;
            self.remember_only(&numbers);
            let Some(&number) = numbers.last() else { return Ok(None) };
            if let Some(found) = get(number).await? {
                if let Ok(description) = &found.description {
                    self.remember(description);
                }
                return Ok(Some(found));
            }
            if gone.replace(number) == Some(number) {
                let dir = self.folder.files.show(&self.dir_of(number));
                return Err(
                    Status::Unavailable.because(format!("{dir} is listed, but is not there"))
                );
            }
        }
    }

    /// As [`Self::get`], but a directory that this user may not read is reported as a damaged one is,
    /// so that it does not hide the others. No commit may be judged by this: it is not damaged.
    async fn get_even_if_closed(&self, number: Checkpoint) -> Result<Option<Found>, SheafError> {
        match twice_if_denied(|| self.get(number)).await {
            Err(why) if why.status == Status::Denied => Ok(Some(Found::new(number, Err(why)))),
            found => found,
        }
    }

    /// As [`Self::newest`], in the manner of [`Self::get_even_if_closed`].
    async fn newest_even_if_closed(&self) -> Result<Option<Found>, SheafError> {
        let denied = match self.newest().await {
            Err(why) if why.status == Status::Denied => why,
            newest => return newest,
        };
        let Some(&number) = self.numbers().await?.last() else { return Ok(None) };
        self.get_even_if_closed(number).await?.map(Some).ok_or(denied)
    }

    /// The `count` newest directories, the oldest first, in the manner of [`Self::get_even_if_closed`].
    pub(super) async fn latest(&self, count: usize) -> Result<Vec<Found>, SheafError> {
        let numbers = self.numbers().await?;
        let latest = numbers[numbers.len().saturating_sub(count)..].to_vec();
        let found = for_all(latest, async |number| self.get_even_if_closed(number).await).await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// The record of the file, with every checkpoint that it has.
    pub async fn record(&self) -> Result<File, SheafError> {
        let Some(mut newest) = self.newest_even_if_closed().await? else {
            return Ok(File::default());
        };
        if let Err(flaw) = &mut newest.description {
            *flaw = self.with_advice(newest.number, flaw.clone()).await;
        }
        let numbers = twice_if_denied(|| self.numbers()).await?;
        let older = numbers.into_iter().filter(|number| *number < newest.number);
        let older = for_all(older, async |number| self.get_even_if_closed(number).await).await?;
        let directories = Vec::from_iter(older.into_iter().flatten().chain([newest]));
        Ok(record_of(for_all(directories, |found| self.with_pin(found)).await?))
    }

    /// Whether the file is flat. If no description says, an image in one of its directories does.
    pub(super) async fn is_flat(&self) -> Result<bool, SheafError> {
        if let Some(policy) = self.record().await?.policy {
            return Ok(policy.format == Format::Flat);
        }
        Ok(!self.images().await?.is_empty())
    }

    /// The paths of the flat images in its directories, the oldest first, as far as it may list those.
    pub(super) async fn images(&self) -> Result<Vec<String>, SheafError> {
        let images_in = async |number| self.folder.images_in(&self.dir_of(number)).await;
        Ok(for_all(self.numbers().await?, images_in).await?.concat())
    }

    /// The checkpoint that has this `number`, or else the newest. It has all its files.
    pub async fn open(&self, number: Option<Checkpoint>) -> Result<KeptCheckpoint, SheafError> {
        self.open_for(number, Needs::AllFiles).await
    }

    /// As [`Self::open`], for a reader that has these `needs`.
    pub async fn open_for(
        &self,
        number: Option<Checkpoint>,
        needs: Needs,
    ) -> Result<KeptCheckpoint, SheafError> {
        loop {
            let found = self.find(number).await?;
            let whole = async {
                let Description { checkpoint, objects, .. } = found.description.clone()?;
                if needs == Needs::AllFiles {
                    // A read finds out for itself whether a file has been cut short.
                    let objects = objects.into_keys().collect();
                    self.folder.check_objects(&checkpoint.root.dir, &objects).await?;
                }
                Ok(checkpoint)
            };
            match whole.await {
                Ok(checkpoint) => {
                    return self
                        .make_durable_for(Some(checkpoint.number))
                        .await
                        .map(|()| checkpoint);
                }
                Err(error) => match self.explain(found.identity(), &error).await? {
                    // It has only just expired, so there is a newer one.
                    error if error.status == Status::Expired && number.is_none() => {}
                    error => return Err(error),
                },
            }
        }
    }

    /// The directory that has this `number`, or else the newest. It fails if there is none.
    pub async fn find(&self, number: Option<Checkpoint>) -> Result<Found, SheafError> {
        let file = &self.file;
        let Some(number) = number else {
            let none = || Status::NotCommitted.because(format!("{file} has no checkpoint"));
            return self.newest().await?.ok_or_else(none);
        };
        // In the other order, a checkpoint that is committed in between would seem to have expired.
        let newest = self.newest_even_if_closed().await?;
        let found = match &newest {
            Some(newest) if newest.number == number => Some(newest.clone()),
            _ => self.get(number).await?,
        };
        found.ok_or_else(|| error_for_absent(file, number, newest.as_ref()))
    }

    /// Fails unless the directory of `checkpoint` is still there, with all its files at full length.
    pub async fn check_files(&self, checkpoint: &KeptCheckpoint) -> Result<(), SheafError> {
        // The description may have rotted beneath the page cache. If it cannot be opened, the read says why.
        let description = format!("{}/{DESCRIPTION}", self.dir_of(checkpoint.number));
        self.folder.files.drop_cached(&description).await.ok();
        let found =
            self.get(checkpoint.number).await?.map(|found| found.description).transpose()?;
        let Some(found) = found.filter(|it| it.checkpoint.attempt == checkpoint.attempt) else {
            return Err(self.removed(checkpoint.number));
        };
        match self.folder.check_lengths(&checkpoint.root.dir, &found.objects).await {
            Ok(()) => Ok(()),
            Err(error) => {
                Err(self.explain((checkpoint.number, Some(checkpoint.attempt)), &error).await?)
            }
        }
    }

    /// The objects in the directory of this `number`, if that is there.
    pub async fn objects(&self, number: Checkpoint) -> Result<Option<Vec<ObjectId>>, SheafError> {
        let dir = self.dir_of(number);
        if !self.folder.exists(&dir).await? {
            return Ok(None);
        }
        self.folder.all_objects_in(&dir).await.map(Some)
    }

    fn removed(&self, number: Checkpoint) -> SheafError {
        let file = &self.file;
        Status::Expired
            .because(format!("checkpoint {number} of {file} was removed while it was read"))
    }

    /// Syncs the directory that commits rename out of. If a rename is not one transaction, a power cut
    /// could otherwise leave a checkpoint with both names, and `fsck` may keep the old one.
    pub(super) async fn sync_old_names(&self) -> Result<(), SheafError> {
        if within_from(&self.dir).is_some() {
            return Ok(());
        }
        let Self { folder, file, .. } = self;
        let work = work_dir(file);
        let synced = match folder.files.sync_dir(&work).await {
            Err(error) if may_be_stale(&error) => {
                folder.refresh(parent_dir(&work)).await?;
                unless_absent(folder.files.sync_dir(&work).await).map(drop)
            }
            synced => synced,
        };
        match synced.map_err(folder.cannot("sync", &work)) {
            // No checkpoint may depend on `.work`, which can be closed or have anything in its place.
            Err(error) if is_damage(&error) || error.status == Status::Denied => Ok(()),
            synced => synced,
        }
    }

    /// What is left of checkpoint `number`, as far as can be seen without reading its data.
    pub(super) async fn condition(&self, number: Checkpoint) -> Result<Condition, SheafError> {
        let Some(Found { description: Ok(description), .. }) = self.get(number).await? else {
            return Ok(Condition::Unknown);
        };
        self.condition_of(&description).await
    }

    /// As [`Self::condition`], for the checkpoint that has this `description`.
    pub(super) async fn condition_of(
        &self,
        description: &Description,
    ) -> Result<Condition, SheafError> {
        let dir = self.dir_of(description.checkpoint.number);
        match self.folder.check_lengths(&dir, &description.objects).await {
            Ok(()) => Ok(Condition::Whole(description.checkpoint.first_number())),
            Err(error) if is_damage(&error) => Ok(Condition::Incomplete),
            Err(error) => Err(error),
        }
    }

    /// What to tell someone who has met `error` in reading the checkpoint of this `identity`. Nothing
    /// holds a checkpoint for its readers, so what looks like damage may be its removal.
    ///
    /// # Errors
    /// If the two cannot be told apart now.
    pub async fn explain(
        &self,
        identity: (Checkpoint, Option<AttemptId>),
        error: &SheafError,
    ) -> Result<SheafError, SheafError> {
        let (number, saved_by) = identity;
        let is_another = |found: &Found| found.identity().1.is_some_and(|it| Some(it) != saved_by);
        let Some(found) = self.get(number).await?.filter(|found| !is_another(found)) else {
            return Ok(self.removed(number));
        };
        let error = match error.status {
            // The error of a description has named its checkpoint already.
            _ if found.description.err().as_ref() == Some(error) => error.clone(),
            Status::Corrupt if saved_by.is_some() => self.damaged(number, error),
            Status::Corrupt => error.clone(),
            _ => return Ok(error.clone()),
        };
        Ok(self.with_advice(number, error).await)
    }

    /// What to report in the place of an `error` in reading `checkpoint`, if that names an object which is
    /// [unreadable](super::bad_medium).
    pub async fn find_unreadable(
        &self,
        checkpoint: &KeptCheckpoint,
        error: &SheafError,
    ) -> Option<SheafError> {
        let object =
            objects_named_in(error).next().filter(|_| error.status == Status::Unavailable)?;
        // If the description cannot be read either, the whole file system may be out of order.
        self.get(checkpoint.number).await.ok()??.description.ok()?;
        let why = self.folder.find_bad_medium(&object_path(&checkpoint.root.dir, object)).await?;
        let number = checkpoint.number;
        Some(self.with_advice(number, self.unreadable(number, &why)).await)
    }

    /// Adds to the `flaw` of checkpoint `number` how to go on without it.
    async fn with_advice(&self, number: Checkpoint, flaw: SheafError) -> SheafError {
        // Nobody is advised to remove a checkpoint that is only closed, or behind a link.
        if flaw.status == Status::Denied || sheaf_core::folder::is_link_on_the_way(&flaw) {
            return flaw;
        }
        let file = &self.file;
        let Ok(other) = self.newest_other_than(number, &flaw).await else { return flaw };
        let advice = match other {
            Some(other) if flaw.status == Status::Corrupt => format!(
                "The newest that is whole is checkpoint {other}: `sheaf verify {file}` checks its \
                 bytes, and `sheaf rm {file} --after {other}` goes back to it"
            ),
            Some(other) if other < number => format!(
                "To give it up for good, `sheaf rm {file} --after {other}` goes back to checkpoint {other}"
            ),
            Some(other) => format!("Checkpoint {other} is newer"),
            None => format!(
                "No other checkpoint of {file} is known to be whole: see `sheaf verify {file}`"
            ),
        };
        flaw.status.because(format!("{}. {advice}", flaw.message))
    }

    /// The newest checkpoint but the `flawed` one that has all its files, and shares none that the `flaw` is about.
    async fn newest_other_than(
        &self,
        flawed: Checkpoint,
        flaw: &SheafError,
    ) -> Result<Option<Checkpoint>, SheafError> {
        for number in self.numbers().await?.into_iter().rev().filter(|number| *number != flawed) {
            let Some(found) = self.get_even_if_closed(number).await? else { continue };
            let other = match found.description {
                Ok(other) => other,
                // It may be whole, and going back past damage would remove it too.
                Err(why) if flaw.status == Status::Corrupt && why.status != Status::Corrupt => {
                    break;
                }
                Err(_) => continue,
            };
            let shares_it = objects_named_in(flaw).any(|it| other.objects.contains_key(&it));
            if !shares_it && matches!(self.condition_of(&other).await?, Condition::Whole(_)) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }
}
