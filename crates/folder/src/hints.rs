//! Finding the directories of [work](super::work), without searching the folder.
//!
//! A file's work lies beside its checkpoints, and the folder may have millions of directories. So each
//! change leaves a *hint* in `.sheaf/changing`. Nothing but room rests on a hint. Without it, what a dead
//! job has left is freed by the next job that uses the file, or that finds the folder full.
//!
//! Any user's job may have to follow a hint, but none may learn a name from it. So a hint is named by the
//! digest of its file's name, and holds a *clue* to each directory on the way: 16 bits of a digest, too
//! few to confirm a guess. Only one who can list those directories can follow it.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use sheaf_core::digest::Digest;
use sheaf_core::folder::{CHANGING_DIR, CHECKPOINTS_SUFFIX, file_path, hint_path, work_dir};
use sheaf_core::{FileName, SheafError, Status};
use sheaf_fs::{parent_dir, path_in};

use super::checkpoints::is_damage;
use super::objects::for_all;
use super::{Checkpoints, Folder};

fn clue_to(dir_name: &str) -> String {
    let [first, second, ..] = Digest::of_bytes(dir_name.as_bytes()).short();
    format!("{first:02x}{second:02x}")
}

/// What a hint leads to.
pub(super) enum Hinted {
    File(FileName),
    /// Its file has gone, or it is damaged.
    Nothing,
    /// This user cannot follow it.
    Closed,
    /// It has just been removed, or does not answer.
    Unread,
}

impl Hinted {
    pub fn file(&self) -> Option<&FileName> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}

/// What a directory holds: its subdirectories by their clues, and its files by the paths of their hints.
#[derive(Default)]
struct Listing {
    is_closed: bool,
    dirs: BTreeMap<String, Vec<String>>,
    files: BTreeMap<String, FileName>,
}

/// Follows hints that were listed before it began, and lists no directory twice.
pub(super) struct Search<'a> {
    folder: &'a Folder,
    listings: BTreeMap<String, Listing>,
}

impl<'a> Search<'a> {
    pub fn new(folder: &'a Folder) -> Self {
        Self { folder, listings: BTreeMap::new() }
    }

    /// What each of the hints with these `names` leads to.
    pub async fn follow(&mut self, names: &[String]) -> Result<Vec<Hinted>, SheafError> {
        let folder = self.folder;
        let paths = Vec::from_iter(names.iter().map(|name| format!("{CHANGING_DIR}/{name}")));
        let texts = for_all(paths.clone(), async |path| Ok(folder.read_hint(path).await)).await?;
        let mut hinted = Vec::new();
        for (path, text) in paths.iter().zip(texts) {
            hinted.push(match text {
                Err(error) if error.status == Status::Denied => Hinted::Closed,
                Err(error) if is_damage(&error) => Hinted::Nothing,
                Err(error) => return Err(error),
                Ok(None) => Hinted::Unread,
                Ok(Some(text)) => self.follow_one(path, &String::from_utf8_lossy(&text)).await?,
            });
        }
        Ok(hinted)
    }

    async fn follow_one(&mut self, path: &str, text: &str) -> Result<Hinted, SheafError> {
        // An earlier version has written the name itself.
        if let Some(file) = stored_file(text).filter(|file| hint_path(file) == path) {
            return Ok(Hinted::File(file));
        }
        let mut is_closed = false;
        let mut dirs = vec![String::new()];
        for clue in text.split('/') {
            for dir in std::mem::take(&mut dirs) {
                let listing = self.listing(dir).await?;
                if let Some(file) = listing.files.get(path) {
                    return Ok(Hinted::File(file.clone()));
                }
                is_closed |= listing.is_closed;
                dirs.extend(listing.dirs.get(clue).into_iter().flatten().cloned());
            }
        }
        Ok(if is_closed { Hinted::Closed } else { Hinted::Nothing })
    }

    async fn listing(&mut self, dir: String) -> Result<&Listing, SheafError> {
        if self.listings.contains_key(&dir) {
            return Ok(&self.listings[&dir]);
        }
        let mut listing = Listing::default();
        let names = match self.folder.list(&dir).await {
            Err(why) if is_damage(&why) || why.status == Status::Denied => {
                listing.is_closed = why.status == Status::Denied;
                Vec::new()
            }
            names => names?,
        };
        for name in names {
            let path = path_in(&dir, &name);
            match path.strip_suffix(CHECKPOINTS_SUFFIX) {
                Some(file) => {
                    listing.files.extend(stored_file(file).map(|it| (hint_path(&it), it)))
                }
                None => listing.dirs.entry(clue_to(&name)).or_default().push(path),
            }
        }
        Ok(self.listings.entry(dir).or_insert(listing))
    }
}

/// The file that has this `name`, if one in a folder can.
pub(super) fn stored_file(name: &str) -> Option<FileName> {
    FileName::new(name).ok().filter(|file| file_path(file).is_ok())
}

impl Checkpoints {
    /// Leaves the hint, if it can. The directory of work must exist by now, or a sweep that has just
    /// found none could take the hint away for good.
    pub(super) async fn leave_hint(&self) {
        let Self { folder, file, .. } = self;
        let path = hint_path(file);
        if folder.exists(&path).await == Ok(true) {
            return;
        }
        let dirs = parent_dir(file.as_str()).split_terminator('/');
        // People tidy empty files away.
        let text = String::from_iter(dirs.map(|dir| clue_to(dir) + "/")) + "\n";
        let write =
            || folder.write_for_name(&path, folder.files.write_new(&path, text.clone().into()));
        let written = folder.write_first(CHANGING_DIR, write).await;
        if written.is_err_and(|error| error.kind() != ErrorKind::AlreadyExists) {
            // An empty one would keep the next change from trying.
            folder.files.remove(&path).await.ok();
        }
    }

    /// Takes the hint away, unless the file has a directory of work. Says whether it has done that.
    pub(super) async fn drop_needless_hint(&self) -> Result<bool, SheafError> {
        let Self { folder, file, .. } = self;
        let work = work_dir(file);
        if folder.exists(&work).await? || folder.files.remove(&hint_path(file)).await.is_err() {
            return Ok(false);
        }
        // A change may have begun meanwhile, and have found the hint still there.
        if folder.exists(&work).await? {
            self.leave_hint().await;
        }
        Ok(true)
    }
}
