//! Making sure of the bytes that a save inherits by a link.
//!
//! Success promises those too, and lets an older checkpoint expire. But their files may have rotted
//! since they were written, and a checkpoint that has just been copied in is not synced. So each
//! is read against its checksums, and then synced.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures::{StreamExt, stream};
use sheaf_core::folder::object_path;
use sheaf_core::image::{Entry, Segment};
use sheaf_core::{ByteRange, ObjectId, SheafError, Status};
use sheaf_fs::{FileKind, OpenMode};
use sheaf_net::Buffer;

use super::Save;
use crate::SegmentReader;

/// Each takes a stripe of memory, and its index.
const SEGMENTS_AT_ONCE: usize = 8;

/// What earlier tries have found.
#[derive(Default)]
pub(super) struct Inherited {
    /// The segments that are whole and durable.
    checked: BTreeSet<ObjectId>,
    /// The objects whose sync has failed. Another would succeed, although their bytes may be lost.
    unsynced: BTreeSet<ObjectId>,
}

impl Save {
    /// Fails unless the `segments`, which it has [gathered](Self::gather), are whole and durable.
    pub async fn check_inherited(&self, segments: &[Arc<Segment>]) -> Result<(), SheafError> {
        let reader = self.change.folder.uncached_reader(&self.dir());
        let checks = Vec::from_iter(segments.iter().map(|it| self.check_segment(&*reader, it)));
        // All run to their end, or one error would hide the failure of another's sync.
        let results: Vec<_> =
            stream::iter(checks).buffer_unordered(SEGMENTS_AT_ONCE).collect().await;
        results.into_iter().collect()
    }

    async fn check_segment(
        &self,
        reader: &dyn SegmentReader,
        segment: &Segment,
    ) -> Result<(), SheafError> {
        if self.inherited.lock().checked.contains(&segment.id) {
            return Ok(());
        }
        let objects = BTreeSet::from_iter(segment.parts.iter().map(|part| part.object));
        for &object in &objects {
            self.copy_if_unsynced(object).await?;
        }
        if let Err(error) = read_through(reader, segment).await {
            // If only this save's link has gone, no checkpoint is damaged, and it can be made again.
            let linked = self.change.folder.check_objects(&self.dir(), &objects).await;
            linked.map_err(|gone| Status::Unavailable.because(gone.message))?;
            return Err(error);
        }
        // This comes second, since it takes a read to make another client send what it has cached.
        for &object in &objects {
            self.sync_inherited(object).await?;
        }
        self.inherited.lock().checked.insert(segment.id);
        Ok(())
    }

    async fn sync_inherited(&self, object: ObjectId) -> Result<(), SheafError> {
        let folder = &self.change.folder;
        let path = object_path(&self.dir(), object);
        let opened = folder.files.open(&path, OpenMode::Read).await;
        let synced = opened.map_err(folder.cannot("sync", &path))?.sync().await;
        if synced.is_err() {
            self.inherited.lock().unsynced.insert(object);
        }
        synced.map_err(folder.cannot("sync", &path))
    }

    /// Puts a synced copy in the place of the link to `object`, if the sync of that has failed.
    async fn copy_if_unsynced(&self, object: ObjectId) -> Result<(), SheafError> {
        if !self.inherited.lock().unsynced.contains(&object) {
            return Ok(());
        }
        let folder = &self.change.folder;
        let path = object_path(&self.dir(), object);
        let private = format!("{}/{:016x}", self.change.dir_before_turn(), folder.host.random());
        let replace = async {
            self.copy(&path, &private).await?;
            folder.files.rename(&private, &path).await
        };
        let replaced = replace.await;
        if replaced.is_err() {
            folder.files.remove(&private).await.ok();
        }
        // It stays on the list: if the copy is purged, the next try links the old file again.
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
            copy.write([range].into_iter().collect(), bytes.freeze()).await?;
        }
        copy.sync().await
    }
}

pub(super) async fn read_through(
    reader: &dyn SegmentReader,
    segment: &Segment,
) -> Result<(), SheafError> {
    for entry in reader.entries(segment).await? {
        read_entry(reader, &entry).await?;
    }
    Ok(())
}

async fn read_entry(reader: &dyn SegmentReader, entry: &Entry) -> Result<(), SheafError> {
    let stripe = reader.stripe();
    for start in (0..entry.data.length()).step_by(stripe as usize) {
        reader.read_entry(entry, ByteRange::at(start, stripe), None).await?;
    }
    Ok(())
}
