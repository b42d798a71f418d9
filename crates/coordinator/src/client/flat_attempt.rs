//! A flat checkpoint whose image the application's ranks have written themselves, as an ordinary
//! file.
//!
//! The attempt holds the base, and keeps a lease. At the close the finished file is linked to the
//! name of the attempt's image, ranks store its checksums, and the attempt ends like any flat save.

use std::sync::Arc;

use sheaf_core::codec::encode;
use sheaf_core::durable::FIRST_RANK_EPOCH;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{FilePolicy, Format, flat_image, object_path};
use sheaf_core::image::{Entry, Manifest, Part, Root, Segment, Slice};
use sheaf_core::records::{KeptCheckpoint, Purpose, next_number};
use sheaf_core::{AttemptId, ByteRange, Epoch, FileName, ObjectId, SheafError, Status};
use sheaf_net::{Budget, JoinHandle};
use sheaf_store::{Folder, Image};

use super::StoreClient;
use crate::attempt::Attempt;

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

/// A checkpoint that one process reads by itself, against its checksums.
pub struct CheckedImage(Image);

impl StoreClient {
    /// Whether `file` is a flat one, or would be made as one; and if so its newest checkpoint.
    pub async fn flat_newest(
        &self,
        file: &FileName,
    ) -> Result<Option<Option<KeptCheckpoint>>, SheafError> {
        let Some(options) = self.context.cluster.folder else { return Ok(None) };
        let mut record = self.context.retry_catalog(|| self.context.ledger.file(file)).await?;
        let is_flat = options.policy_for(file, record.policy).format == Format::Flat;
        Ok(is_flat.then(|| record.checkpoints.pop()))
    }

    /// Begins the next checkpoint of the flat `file`.
    pub async fn begin_flat(&self, file: &FileName) -> Result<FlatAttempt, SheafError> {
        let (attempt, mut holds) = self.begin_attempt(file, Purpose::Draft).await?;
        let (id, client) = (attempt.id, self.clone());
        if attempt.flat_folder().is_none() {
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

    /// Opens the checkpoint at `root`, which an attempt must be holding.
    pub async fn checked_image(&self, root: &Root) -> Result<CheckedImage, SheafError> {
        let reader = self.context.reader();
        let manifest = reader.manifest(root).await?.without_parts();
        Ok(CheckedImage(Image::new(reader, manifest)))
    }

    fn flat_store(&self) -> &Folder {
        self.context.folder.as_ref().expect("a flat file is in a folder")
    }

    /// The entry, with its checksums, for `bytes` that the image of `attempt` has at `offset`.
    pub fn flat_entry(&self, attempt: AttemptId, offset: u64, bytes: &[u8]) -> Entry {
        let extents = [ByteRange::at(offset, bytes.len() as u64)].into_iter().collect();
        Entry { extents, data: self.flat_store().blob(flat_image(attempt), None, bytes) }
    }

    /// Stores the index of `entries`. No two calls for an attempt have the same `rank` and
    /// `serial`.
    pub async fn flat_segment(
        &self,
        attempt: AttemptId,
        (rank, serial): (u32, u32),
        entries: &[Entry],
    ) -> Result<Arc<Segment>, SheafError> {
        let object = ObjectId { attempt, epoch: Epoch(FIRST_RANK_EPOCH.0 + rank), serial };
        let bytes = entries.iter().map(|entry| entry.extents.bytes()).sum();
        let image = Part::in_folder(flat_image(attempt), bytes);
        self.flat_store().writer(object, Format::Segments).finish(entries, &[image]).await
    }
}

impl FlatAttempt {
    /// The attempt.
    pub fn id(&self) -> AttemptId {
        self.id
    }

    /// The checkpoint that was the newest when it began.
    pub fn base(&self) -> Option<&KeptCheckpoint> {
        self.base.as_ref()
    }

    /// What [`StoreClient::checked_image`] needs of the base, for other processes.
    pub fn encoded_base(&self) -> Vec<u8> {
        self.base.as_ref().map_or(Vec::new(), |base| encode(&base.root))
    }

    /// The path within the folder at which the image of `attempt` is.
    pub fn image_path(attempt: AttemptId) -> String {
        object_path(flat_image(attempt))
    }

    /// Commits the image, unless the base is no longer the newest. It has `size` bytes, which the
    /// `segments` describe in order. Nobody may write to the image again.
    pub async fn commit(
        &self,
        size: u64,
        declared: u64,
        segments: Vec<Arc<Segment>>,
    ) -> Result<(), SheafError> {
        let (file, base, arrays) = (&self.file, self.base.as_ref(), Default::default());
        let number = next_number(base, file)?;
        let mut attempt =
            Attempt { file_policy: self.file_policy, ..self.client.resume_attempt(self.id) };
        let report = &mut attempt.report;
        (report.checkpoint, report.file_size, report.bytes) = (number, size, declared);
        let slices: Vec<_> = segments.into_iter().map(Slice::whole).collect();
        let manifest = Manifest { layers: Vec::from_iter((!slices.is_empty()).then_some(slices)) };
        attempt.create_image(file, size, base, &arrays).await?;
        let root = attempt.make_durable(manifest, &[]).await?;
        attempt.commit_checkpoint(file, base, root, arrays).await.map(drop)
    }

    /// Ends the attempt, and frees what it or its file no longer needs.
    pub async fn end(self) {
        self.client.end_attempt(self.id, Ok(())).await.ok();
        self.client.context.reclaim_folder([self.file]).await.ok();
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
