//! A flat checkpoint whose image the application's ranks have written themselves, as an ordinary
//! file.
//!
//! The attempt knows its base, and keeps a lease. At the close it begins a save whose image is a link
//! to the finished file. Ranks store the checksums in that save's directory, and it ends like any other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sheaf_core::band::Band;
use sheaf_core::codec::encode;
use sheaf_core::durable::FIRST_RANK_EPOCH;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{FilePolicy, Format, flat_image, object_path};
use sheaf_core::image::{Entry, Manifest, Part, Root, Segment};
use sheaf_core::records::{KeptCheckpoint, Purpose, next_number};
use sheaf_core::{AttemptId, ByteRange, Epoch, FileName, ObjectId, SheafError, Status};
use sheaf_net::{Budget, JoinHandle, within_from};
use sheaf_store::{Folder, Image};

use super::StoreClient;
use crate::attempt::Attempt;
use crate::backend::{SaveIntent, retrying};

/// Extents of an image that are listed at a time.
const BATCH: usize = 16;

/// One open of a flat file for writing. If it is dropped, it ends as after a crash.
pub struct FlatAttempt {
    client: StoreClient,
    id: AttemptId,
    file_policy: Option<FilePolicy>,
    file: FileName,
    base: Option<KeptCheckpoint>,
    _lease: JoinHandle<Result<(), SheafError>>,
}

/// What the ranks must know in order to store the checksums of a finished image.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FlatSave {
    /// The attempt that commits it.
    pub attempt: AttemptId,
    /// The size of the image.
    pub size: u64,
    dir: String,
}

/// A checkpoint that one process reads by itself, against its checksums.
pub struct CheckedImage(Image);

impl StoreClient {
    /// Whether `file` is a flat one, or would be made as one; and if so its newest checkpoint.
    pub async fn flat_newest(
        &self,
        file: &FileName,
    ) -> Result<Option<Option<KeptCheckpoint>>, SheafError> {
        let Some(options) = self.context.cluster.folder else { return Ok(None) };
        let mut record = self.file(file).await?;
        // A file's first save takes no policy from `SHEAF_FROM`.
        if record.newest()?.is_some_and(|newest| within_from(&newest.root.dir).is_some()) {
            record.policy = None;
        }
        let is_flat = options.policy_for(file, record.policy).format == Format::Flat;
        Ok(is_flat.then(|| record.checkpoints.pop()))
    }

    /// Fails if a close of the flat `file` could not replace what is at its path.
    pub async fn check_flat_target(&self, file: &FileName) -> Result<(), SheafError> {
        let options = self.context.cluster.folder.unwrap_or_default();
        let folder = self.flat_store();
        retrying(&self.context, || folder.check_flat_target(file, options)).await
    }

    /// Begins the next checkpoint of the flat `file`.
    pub async fn begin_flat(&self, file: &FileName) -> Result<FlatAttempt, SheafError> {
        let (attempt, mut holds) = self.begin_attempt(file, Purpose::Draft).await?;
        let (id, client) = (attempt.id, self.clone());
        if attempt.format() != Format::Flat {
            let changed = Status::Conflict.because(format!("{file} has just changed its format"));
            return self.end_attempt(id, Err(changed)).await;
        }
        let keep_lease =
            async move { client.resume_attempt(id).lease().during(std::future::pending()).await };
        Ok(FlatAttempt {
            client: self.clone(),
            id,
            file_policy: attempt.file_policy,
            file: file.clone(),
            base: holds.pop(),
            _lease: self.context.host.task(keep_lease),
        })
    }

    /// Opens the checkpoint at `root`.
    pub async fn checked_image(&self, root: &Root) -> Result<CheckedImage, SheafError> {
        let reader = self.context.reader(root);
        let manifest = reader.manifest(root).await?.without_parts();
        Ok(CheckedImage(Image::new(reader, manifest)))
    }

    fn flat_store(&self) -> Folder {
        Folder::of(&self.context.host, self.context.cluster.stripe)
            .expect("a flat file is in a folder")
    }

    /// The entry, with its checksums, for `bytes` that the image of `attempt` has at `offset`.
    pub fn flat_entry(&self, attempt: AttemptId, offset: u64, bytes: &[u8]) -> Entry {
        let extents = [ByteRange::at(offset, bytes.len() as u64)].into_iter().collect();
        Entry { extents, data: self.flat_store().blob(flat_image(attempt), None, bytes) }
    }

    /// Stores the index of `entries`. No two calls for a `save` have the same `rank` and `serial`.
    pub async fn flat_segment(
        &self,
        save: &FlatSave,
        (rank, serial): (u32, u32),
        entries: &[Entry],
    ) -> Result<Arc<Segment>, SheafError> {
        let attempt = save.attempt;
        let object = ObjectId { attempt, epoch: Epoch(FIRST_RANK_EPOCH.0 + rank), serial };
        let bytes = entries.iter().map(|entry| entry.extents.bytes()).sum();
        let image = Part::in_folder(flat_image(attempt), bytes);
        self.flat_store()
            .writer(&save.dir, object, Format::Segments)
            .finish(entries, &[image])
            .await
    }
}

impl FlatAttempt {
    fn attempt(&self) -> Attempt<'_> {
        Attempt { file_policy: self.file_policy, ..self.client.resume_attempt(self.id) }
    }

    /// The checkpoint that was the newest when it began.
    pub fn base(&self) -> Option<&KeptCheckpoint> {
        self.base.as_ref()
    }

    /// What [`StoreClient::checked_image`] needs of the base, for other processes.
    pub fn encoded_base(&self) -> Vec<u8> {
        self.base.as_ref().map_or(Vec::new(), |base| encode(&base.root))
    }

    /// The path within the folder of the image of `checkpoint`.
    pub fn image_path(checkpoint: &KeptCheckpoint) -> String {
        object_path(&checkpoint.root.dir, flat_image(checkpoint.attempt))
    }

    /// Begins the save of the file at `path` within the folder, which is synced and has `size`
    /// bytes. Nobody may write to that file again.
    pub async fn begin_save(&self, path: &str, size: u64) -> Result<FlatSave, SheafError> {
        let mut attempt = self.attempt();
        let arrays = &Default::default();
        let intent =
            SaveIntent { file: &self.file, size, arrays, inherits: false, image: Some(path) };
        self.client.context.backend.begin_save(&mut attempt, intent).await?;
        Ok(FlatSave { attempt: self.id, size, dir: attempt.target })
    }

    /// Commits the `save`, unless the base is no longer the newest. The `segments` describe its image
    /// in order.
    pub async fn commit(
        &self,
        save: FlatSave,
        declared: u64,
        segments: Vec<Arc<Segment>>,
    ) -> Result<(), SheafError> {
        let base = self.base.as_ref();
        let mut attempt = self.attempt();
        attempt.target = save.dir;
        attempt.report.checkpoint = next_number(base, &self.file)?;
        attempt.report.file_size = save.size;
        attempt.report.bytes = declared;
        let manifest = Manifest::of([segments.into_iter().map(Band::whole).collect()]);
        let root = attempt.make_durable(manifest, &[]).await?;
        attempt.commit_checkpoint(&self.file, base, root, Default::default()).await.map(drop)
    }

    /// Ends the attempt, and frees what it or its file no longer needs.
    pub async fn end(self) {
        self.client.end_attempt(self.id, Ok(())).await.ok();
    }
}

impl CheckedImage {
    /// Fills `into` with the bytes from `offset` on. What the checkpoint does not have is zero.
    pub async fn read(&self, offset: u64, into: &mut [u8]) -> Result<(), SheafError> {
        let wanted: Extents = [ByteRange::at(offset, into.len() as u64)].into_iter().collect();
        self.0.read(&wanted, into, &Budget::new(1 << 20)).await
    }

    /// The first bytes of `range` that are not a hole.
    pub async fn next_data(&self, mut range: ByteRange) -> Result<Option<ByteRange>, SheafError> {
        while !range.is_empty() {
            let (until, held) = self.0.list_all(range, BATCH).await?;
            if let Some(first) = held.first() {
                return Ok(Some(*first));
            }
            range.start = until;
        }
        Ok(None)
    }
}
