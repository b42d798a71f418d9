//! Making sure of the bytes that a save inherits by a link.
//!
//! Success promises those too, and lets an older checkpoint expire. But their files may have rotted
//! since they were written, and a checkpoint that has just been copied in is not synced. So each
//! is read against its checksums, and then synced.
//!
//! If they are many or large, the job's nodes share that work.
//!
//! A sync that has failed cannot be tried again, and one that is stuck may never end. Such a file is
//! copied to a new one, and so is one that a node may have synced without saying how that went.
//! Only the save's coordinator does that, since a copy takes the place of a name.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures::{StreamExt, stream};
use sheaf_core::folder::object_path;
use sheaf_core::image::{Part, Segment};
use sheaf_core::{ByteRange, ObjectId, SheafError, Status, timeouts};
use sheaf_fs::{FileKind, OpenMode};
use sheaf_net::Buffer;
use sheaf_store::SegmentReader;

use super::read_through::{ReadingCores, SEGMENTS_AT_ONCE};
use super::{Folder, Save};

type Reader<'a> = (&'a ReadingCores, &'a Arc<dyn SegmentReader>);

/// What earlier tries have found.
#[derive(Default)]
pub(super) struct Inherited {
    /// The segments that are whole and durable.
    checked: BTreeSet<ObjectId>,
    /// The segments whose sync has failed or been late. Another may succeed, although their bytes are lost.
    unsynced: BTreeSet<ObjectId>,
}

impl Folder {
    /// One node's share of [`Save::gather`] and [`Save::check_inherited`], for a save in `dir` that inherits
    /// from `source`. Gives the `segments` that it leaves to the coordinator, to be copied.
    pub(crate) async fn take_over(
        &self,
        source: &str,
        dir: &str,
        segments: &[Arc<Segment>],
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<Arc<Segment>>, SheafError> {
        let parts = segments.iter().flat_map(|segment| &segment.parts);
        let objects = BTreeSet::from_iter(parts.map(|part| part.object));
        self.link_objects(source, dir, objects.into_iter()).await?;
        let reader = self.uncached_reader(dir);
        let cores = self.cores_for_task(segments);
        let mut unsynced = Vec::new();
        // One at a time, since a task has memory for one index.
        for segment in segments {
            match self.read_and_sync(dir, (&cores, &reader), segment).await {
                Ok(true) => progress(segment.bytes),
                Err(error) if unsynced.is_empty() => return Err(error),
                // After an error the task would be done again, and a sync that has failed would then succeed.
                Ok(false) | Err(_) => unsynced.push(segment.clone()),
            }
        }
        Ok(unsynced)
    }

    /// Fails unless `segment` is whole in the directory `dir`, which `reader` reads.
    async fn read_inherited(
        &self,
        dir: &str,
        (cores, reader): Reader<'_>,
        segment: &Segment,
    ) -> Result<(), SheafError> {
        let Err(error) = cores.read_through(reader, segment).await else { return Ok(()) };
        // If only this save's link has gone, no checkpoint is damaged, and it can be made again.
        let objects = segment.parts.iter().map(|part| part.object).collect();
        let linked = self.check_objects(dir, &objects).await;
        linked.map_err(|gone| Status::Unavailable.because(gone.message))?;
        Err(error)
    }

    /// As [`Self::read_inherited`], and says whether the segment could then be synced.
    async fn read_and_sync(
        &self,
        dir: &str,
        reader: Reader<'_>,
        segment: &Segment,
    ) -> Result<bool, SheafError> {
        // This comes first, since it takes a read to make another client send what it has cached.
        self.read_inherited(dir, reader, segment).await?;
        for part in &segment.parts {
            let path = object_path(dir, part.object);
            let opened = self.files.open(&path, OpenMode::Read).await;
            let file = opened.map_err(self.cannot("sync", &path))?;
            let patience = timeouts::folder_copy(part.bytes);
            if !matches!(self.host.timeout(patience, file.sync_or_abandon()).await, Some(Ok(()))) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Save {
    /// Notes that nodes have [taken over](Folder::take_over) these `segments`, except the `unsynced`.
    pub fn note_taken_over(&self, segments: &[Arc<Segment>], unsynced: &[Arc<Segment>]) {
        let Inherited { checked, unsynced: known } = &mut *self.inherited.lock();
        known.extend(unsynced.iter().map(|segment| segment.id));
        checked.extend(segments.iter().map(|segment| segment.id).filter(|id| !known.contains(id)));
    }

    /// Whether all of `object` has been read, as a segment that it inherits.
    pub(super) fn has_checked(&self, object: ObjectId) -> bool {
        self.inherited.lock().checked.contains(&object)
    }

    /// Fails unless the `segments`, which it has [gathered](Self::gather), are whole and durable.
    pub async fn check_inherited(&self, segments: &[Arc<Segment>]) -> Result<(), SheafError> {
        let mut unchecked = segments.to_vec();
        unchecked.retain(|segment| !self.has_checked(segment.id));
        let cores = self.change.folder.cores_for_root(&unchecked);
        let checks = Vec::from_iter(unchecked.iter().map(|it| self.check_segment(&cores, it)));
        // All run to their end, or one error would hide the failure of another's sync.
        let results: Vec<_> =
            stream::iter(checks).buffer_unordered(SEGMENTS_AT_ONCE).collect().await;
        results.into_iter().collect()
    }

    async fn check_segment(
        &self,
        cores: &ReadingCores,
        segment: &Segment,
    ) -> Result<(), SheafError> {
        let folder = &self.change.folder;
        let dir = self.dir();
        // A reader keeps its files open, so the copy needs a new one.
        let reader = || folder.uncached_reader(&dir);
        let was_unsynced = self.inherited.lock().unsynced.contains(&segment.id);
        if was_unsynced || !folder.read_and_sync(&dir, (cores, &reader()), segment).await? {
            self.inherited.lock().unsynced.insert(segment.id);
            for part in &segment.parts {
                self.replace_by_copy(part).await?;
            }
            folder.read_inherited(&dir, (cores, &reader()), segment).await?;
        }
        self.inherited.lock().checked.insert(segment.id);
        Ok(())
    }

    /// Puts a synced copy in the place of the link to `part`.
    async fn replace_by_copy(&self, part: &Part) -> Result<(), SheafError> {
        let folder = &self.change.folder;
        let path = object_path(&self.dir(), part.object);
        let copy = async |_| {
            let private =
                format!("{}/{:016x}", self.change.dir_before_turn(), folder.host.random());
            let copied = self.copy(&path, &private).await;
            (private, copied)
        };
        let patience = timeouts::folder_copy(part.bytes);
        let (private, copied) = folder.first_to_end_within(patience, &copy).await;
        let replaced = match copied {
            Ok(()) => folder.files.rename(&private, &path).await,
            failed => failed,
        };
        if replaced.is_err() {
            folder.files.remove(&private).await.ok();
        }
        replaced.map_err(folder.cannot("copy", &path))
    }

    async fn copy(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = &self.change.folder;
        let FileKind::File(length) = folder.files.kind(from).await? else {
            return Err(ErrorKind::InvalidData.into());
        };
        let source = folder.files.open(from, OpenMode::Read).await?;
        let copy = folder.files.open(to, OpenMode::Create).await?;
        for start in (0..length).step_by(folder.stripe as usize) {
            let range = ByteRange::new(start, length.min(start + folder.stripe));
            let buffer = Buffer::new(range.len() as usize)?;
            let bytes = source.read([range].into_iter().collect(), buffer).await?;
            copy.write_or_abandon(start, bytes.freeze()).await?;
        }
        copy.sync_or_abandon().await
    }
}
