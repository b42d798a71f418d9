//! The objects in the directory of a checkpoint: listing them, and linking them from another's.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use sheaf_core::folder::{flat_image, group_of, object_path, parse_object};
use sheaf_core::{ByteRange, ObjectId, SheafError, Status};
use sheaf_fs::{FileKind, OpenFile, OpenMode, parent_dir};
use sheaf_net::Buffer;
use sheaf_store::GivenUp;

use super::Folder;
use super::afresh::{may_be_stale, unless_absent};
use super::ownership::read_range;

/// Calls to the file system that one process has in flight. Each waits for a round trip.
pub const AT_ONCE: usize = 32;

/// `dir`, and those of its subdirectories that hold some of `objects`.
pub fn dirs_of(dir: &str, objects: &BTreeSet<ObjectId>) -> Vec<String> {
    let groups: BTreeSet<_> = objects.iter().copied().filter_map(group_of).collect();
    let subdirectories = groups.into_iter().map(|group| format!("{dir}/{group}"));
    [dir.to_owned()].into_iter().chain(subdirectories).collect()
}

/// Does `work` on all the `items`, several at a time, and gives the results in order.
pub async fn for_all<I, T, F: Future<Output = Result<T, SheafError>>>(
    items: impl IntoIterator<Item = I>,
    work: impl FnMut(I) -> F,
) -> Result<Vec<T>, SheafError> {
    let all = Vec::from_iter(items.into_iter().map(work));
    futures::stream::iter(all).buffered(AT_ONCE).try_collect().await
}

/// The `objects` in an order in which neighbours are in different directories, if there are several.
fn spread(objects: impl Iterator<Item = ObjectId>) -> Vec<ObjectId> {
    let mut counts = BTreeMap::<_, usize>::new();
    let with_place = |object| {
        let count = counts.entry(group_of(object)).or_default();
        *count += 1;
        (*count, object)
    };
    let placed: BTreeSet<_> = objects.map(with_place).collect();
    placed.into_iter().map(|(_, object)| object).collect()
}

impl Folder {
    /// The objects that `dir` has, in itself and in the subdirectories of those that are `wanted`.
    pub async fn objects_in(
        &self,
        dir: &str,
        wanted: &BTreeSet<ObjectId>,
    ) -> Result<BTreeSet<ObjectId>, SheafError> {
        let list = async |dir: String| self.list(&dir).await;
        let names = for_all(dirs_of(dir, wanted), list).await?;
        Ok(names.iter().flatten().filter_map(|name| parse_object(name)).collect())
    }

    /// All the objects that `dir` has, in itself and in its subdirectories.
    pub(super) async fn all_objects_in(&self, dir: &str) -> Result<Vec<ObjectId>, SheafError> {
        let mut names = self.list(dir).await?;
        for group in self.files.list_dirs(dir).await.map_err(self.cannot("list", dir))? {
            names.extend(self.list(&format!("{dir}/{group}")).await?);
        }
        Ok(names.iter().filter_map(|name| parse_object(name)).collect())
    }

    /// Fails unless `dir` has all the `objects`.
    pub(super) async fn check_objects(
        &self,
        dir: &str,
        objects: &BTreeSet<ObjectId>,
    ) -> Result<(), SheafError> {
        let listed = self.objects_in(dir, objects).await?;
        for &object in objects.difference(&listed) {
            let path = object_path(dir, object);
            if !self.exists(&path).await? {
                return Err(
                    Status::Corrupt.because(format!("{} is missing", self.files.show(&path)))
                );
            }
        }
        Ok(())
    }

    /// Fails unless each of the `objects` in `dir` is a regular file of at least its length. This
    /// costs a call for each, where [`Self::check_objects`] needs only listings.
    pub(super) async fn check_lengths(
        &self,
        dir: &str,
        objects: impl IntoIterator<Item = (&ObjectId, &u64)>,
    ) -> Result<(), SheafError> {
        let paths = objects.into_iter().map(|(&object, &least)| (object_path(dir, object), least));
        let paths = Vec::from_iter(paths);
        let check = async |(path, least): (String, u64)| self.check_length(&path, least).await;
        for_all(paths, check).await.map(drop)
    }

    async fn check_length(&self, path: &str, least: u64) -> Result<(), SheafError> {
        let kind = self.files.kind(path).await;
        self.stuck.note_answer();
        if matches!(kind, Ok(FileKind::File(length)) if length >= least) {
            return Ok(());
        }
        // This client may remember the name or the length from earlier. An open asks the server.
        self.refresh(parent_dir(path)).await?;
        let read_last_byte = async {
            let file = self.files.open(path, OpenMode::Read).await?;
            let Some(last) = least.checked_sub(1) else { return Ok(()) };
            let place = [ByteRange::at(last, 1)].into_iter().collect();
            file.read(place, Buffer::new(1).map_err(|_| ErrorKind::OutOfMemory)?).await.map(drop)
        };
        let shown = self.files.show(path);
        read_last_byte.await.map_err(|error: std::io::Error| match error.kind() {
            ErrorKind::UnexpectedEof => {
                Status::Corrupt.because(format!("{shown} is shorter than its {least} bytes"))
            }
            ErrorKind::NotFound => Status::Corrupt.because(format!("{shown} is missing")),
            _ => sheaf_core::file_errors::file_error("read", &shown, &error),
        })
    }

    /// Gives each of the `objects` in the directory `from` a second name in `to`. The file system
    /// then counts who needs an object, and frees it with its last name.
    pub async fn link_objects(
        &self,
        from: &str,
        to: &str,
        objects: impl Iterator<Item = ObjectId>,
    ) -> Result<(), SheafError> {
        let link = async |object| self.link_object(from, to, object).await;
        for_all(spread(objects), link).await.map(drop)
    }

    /// As [`Self::link_objects`], but an empty file takes the place of each that `from` has lost.
    pub async fn link_what_is_left(
        &self,
        from: &str,
        to: &str,
        objects: impl Iterator<Item = ObjectId>,
    ) -> Result<(), SheafError> {
        let link = async |object| {
            match self.link_object(from, to, object).await {
                Err(error) if error.status == Status::Corrupt => {}
                linked => return linked,
            }
            self.make_way_for(to, object).await?;
            let path = object_path(to, object);
            match self.files.write_new(&path, Vec::new()).await {
                // An earlier try has made it.
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                written => written.map_err(self.cannot("write", &path)),
            }
        };
        for_all(spread(objects), link).await.map(drop)
    }

    async fn link_object(&self, from: &str, to: &str, object: ObjectId) -> Result<(), SheafError> {
        let (source, target) = (object_path(from, object), object_path(to, object));
        let mut linked = self.files.link(&source, &target).await;
        if linked.as_ref().is_err_and(may_be_stale) {
            if !self.exists(&source).await? {
                let source = self.files.show(&source);
                return Err(Status::Corrupt.because(format!("{source} is missing")));
            }
            self.make_way_for(to, object).await?;
            linked = self.files.link(&source, &target).await;
        }
        match linked {
            // No other file ever has this name, so an earlier try has made it.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            // Linux lets only its owner link a read-only file, which a flat image is.
            Err(error)
                if error.kind() == ErrorKind::Unsupported
                    && object == flat_image(object.attempt) =>
            {
                Box::pin(self.copy_object(&source, &target)).await
            }
            linked => linked.map_err(self.cannot("link", &source)),
        }
    }

    /// Copies the file `source` with its holes. Whoever reads the copy checks its checksums.
    async fn copy_object(&self, source: &str, target: &str) -> Result<(), SheafError> {
        if self.exists(target).await? {
            return Ok(());
        }
        tracing::info!("copying {}, which only its owner can link", self.files.show(source));
        let failed = || self.files.error("copy", source);
        let size = self.files.stamp(source).await.map_err(failed())?.length;
        let from = self.files.open(source, OpenMode::Read).await.map_err(failed())?;
        let fill = |to: Arc<dyn OpenFile>| async move {
            let mut start = from.skip_holes(0).await.map_err(failed())?;
            while start < size {
                let range = ByteRange::new(start, size.min(start + self.stripe));
                let bytes = read_range(&*from, range).await.map_err(failed())?;
                let written = to.write([range].into_iter().collect(), bytes.freeze()).await;
                written.map_err(self.cannot("write", target))?;
                start = from.skip_holes(range.end).await.map_err(failed())?;
            }
            Ok(())
        };
        // An object that has its name is taken for whole.
        let private = format!("{target}-copy-{:016x}", self.host.random());
        self.fill_like(&private, source, size, fill).await?;
        self.rename_once(&private, target).await
    }

    /// Does what may be needed before `object` can be created in `dir`. It never makes `dir` itself,
    /// so that nothing can be written for an attempt once it has been aborted.
    pub(super) async fn make_way_for(&self, dir: &str, object: ObjectId) -> Result<(), SheafError> {
        let path = object_path(dir, object);
        let parent = parent_dir(&path);
        self.refresh(parent).await?;
        if parent == dir {
            return Ok(());
        }
        self.files.ensure_dir(parent).await.map_err(self.cannot("make", parent))
    }

    /// Removes from `dir` the objects that have been `given_up`.
    pub(crate) async fn remove_given_up(
        &self,
        dir: &str,
        given_up: &GivenUp,
    ) -> Result<(), SheafError> {
        let first_of = |&epoch| ObjectId { attempt: given_up.attempt, epoch, serial: 0 };
        let firsts = given_up.epochs.iter().map(first_of).collect();
        let mut objects = self.objects_in(dir, &firsts).await?;
        objects.retain(|object| given_up.contains(*object));
        self.remove_objects(dir, objects.into_iter()).await
    }

    /// Removes these `objects` from `dir`, as far as it has them.
    pub async fn remove_objects(
        &self,
        dir: &str,
        objects: impl Iterator<Item = ObjectId>,
    ) -> Result<(), SheafError> {
        let remove = async |object| {
            let path = object_path(dir, object);
            unless_absent(self.files.remove(&path).await).map_err(self.cannot("remove", &path))
        };
        for_all(spread(objects), remove).await.map(drop)
    }
}
