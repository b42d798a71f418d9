//! Reading what a save has written and synced, from beneath the page cache.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::folder::{DESCRIPTION, Description};
use sheaf_core::image::{Root, Segment};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_format::folder::{from_file, to_file};

use super::read_through::{ReadingCores, SEGMENTS_AT_ONCE, read_entry};
use super::stuck::Late;
use super::{Folder, Save};

impl Folder {
    /// Fails unless the `segments` are whole in `dir`. `progress` is told the bytes of each.
    pub async fn read_back_segments(
        &self,
        dir: &str,
        segments: &[Arc<Segment>],
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<(), SheafError> {
        let cores = self.cores_for_root(segments);
        let shares = segments.chunks(segments.len().div_ceil(SEGMENTS_AT_ONCE).max(1));
        let reads = shares.map(|share| self.read_back_in_turn(&cores, dir, share, progress));
        try_join_all(Vec::from_iter(reads)).await.map(drop)
    }

    /// As [`Self::read_back_segments`], with one index in memory at a time.
    pub(super) async fn read_back_in_turn(
        &self,
        cores: &ReadingCores,
        dir: &str,
        segments: &[Arc<Segment>],
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<(), SheafError> {
        let reader = self.uncached_reader(dir);
        for segment in segments {
            cores.read_through(&reader, segment).await?;
            progress(segment.bytes);
        }
        Ok(())
    }

    /// Fails unless the manifest at `root` and its list of arrays are whole in `dir`. If that takes long,
    /// `progress` is told the bytes that have come.
    pub async fn read_back_root(
        &self,
        dir: &str,
        root: &Root,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<(), SheafError> {
        let reader = self.uncached_reader(dir);
        let mut read = pin!(async {
            reader.manifest(root).await?;
            reader.list(root).await.map(drop)
        });
        loop {
            let before = reader.traffic();
            if let Some(result) = self.host.timeout(timeouts::FOLDER_LATE_CALL, &mut read).await {
                return result;
            }
            if reader.traffic() > before {
                progress(reader.traffic() - before);
            }
        }
    }

    /// Fails unless all of the `kept` checkpoint can be read, and is whole. That may be slow, but not
    /// silent for as long as `patience`.
    pub(super) async fn read_back_kept(
        &self,
        kept: &KeptCheckpoint,
        patience: Duration,
    ) -> Result<(), SheafError> {
        let (folder, root) = (self.clone(), kept.root.clone());
        let read = async move { folder.read_back_committed(&root).await };
        let files = format!("{}/*", kept.root.dir);
        let read = self.unless_stuck(files, patience, read).await;
        let why = format!("the files of checkpoint {} do not answer", kept.number);
        read.map_err(|Late| Status::Unavailable.because(why))?
    }

    async fn read_back_committed(&self, root: &Root) -> Result<(), SheafError> {
        let path = format!("{}/{DESCRIPTION}", root.dir);
        self.files.drop_cached(&path).await.map_err(self.files.error("read", &path))?;
        let stored = self.read_stored(&path).await?.unwrap_or_default();
        from_file::<Description>(&stored).map_err(|why| why.at(self.files.show(&path)))?;
        let reader = &*self.uncached_reader(&root.dir);
        let segments = reader.manifest(root).await?.segments();
        reader.list(root).await?;
        let read = |segment: Arc<Segment>| async move {
            for entry in reader.entries(&segment).await? {
                read_entry(reader, &entry, || self.stuck.note_answer()).await?;
            }
            Ok(())
        };
        let reads = Vec::from_iter(segments.into_values().map(read));
        stream::iter(reads).buffer_unordered(SEGMENTS_AT_ONCE).try_collect().await
    }
}

impl Save {
    /// Fails if the stored `description` differs from what was written, or the disk fails to read it.
    /// Says whether it could be read in time.
    pub async fn read_back_description(
        &self,
        description: &Description,
    ) -> Result<bool, SheafError> {
        let folder = &self.change.folder;
        let path = format!("{}/{DESCRIPTION}", self.dir());
        let read = async {
            folder.files.drop_cached(&path).await?;
            folder.files.read_whole(&path).await
        };
        let stored = match folder.host.timeout(timeouts::FOLDER_FIRST_LATE_CALL, read).await {
            Some(Ok(stored)) => stored,
            Some(Err(error)) if sheaf_fs::may_be_bad_medium(&error) => {
                return Err(folder.files.error("read", &path)(error));
            }
            // If the save has been put aside, its rename finds that out.
            Some(Err(_)) | None => return Ok(false),
        };
        if stored != to_file(description) {
            return Err(Status::Corrupt.because(format!("{} is damaged", folder.files.show(&path))));
        }
        Ok(true)
    }

    /// Keeps the older checkpoints at the commit, because this one could not be read back.
    pub fn put_off_expiry(&self) {
        let file = &self.change.checkpoints.file;
        tracing::warn!(
            "the save of {file} could not be read back in time, so the older checkpoint stays"
        );
        self.progress.lock().is_unread = true;
    }
}
