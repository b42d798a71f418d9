//! What an attempt does differently when it saves to a folder.
//!
//! Every writer has synced its own files by the time that its task is done. There is no parity, so
//! nothing is rebuilt. What is left is to store the manifest, and to make the names durable.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{Format, flat_path};
use sheaf_core::image::{Entry, Manifest, Slice};
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, ByteRange, FileName, ObjectId, Outcome, SheafError, Status};
use sheaf_net::{Backoff, Budget, Buffer, InjectedBug, Step};
use sheaf_store::{Folder, Image, SegmentWriter};

use crate::Context;
use crate::attempt::Attempt;

/// Windows in each segment of a draft that is copied to a flat file.
const WINDOWS_A_SEGMENT: usize = 64;

impl Attempt<'_> {
    /// The format in which it writes.
    pub fn format(&self) -> Format {
        self.file_policy.map(|policy| policy.format).unwrap_or_default()
    }

    /// The folder, if the attempt is for a flat file in one.
    pub fn flat_folder(&self) -> Option<&Folder> {
        self.context.folder.as_ref().filter(|_| self.format() == Format::Flat)
    }

    /// Gets the folder ready for an attempt that has just been opened, and `holds` these checkpoints.
    pub async fn prepare(
        &self,
        folder: &Folder,
        file: &FileName,
        purpose: Purpose,
        holds: &[KeptCheckpoint],
    ) -> Result<(), SheafError> {
        let is_writing = matches!(purpose, Purpose::Save(_) | Purpose::Draft);
        if is_writing && self.format() == Format::Flat {
            flat_path(file)?;
        }
        if self.context.ledger.read_only_reason().is_some() {
            return Ok(());
        }
        // The job that committed the newest may have died before it could publish it.
        if let (Format::Flat, Some(newest)) = (self.format(), holds.last()) {
            match is_writing {
                true if self.context.host.has_bug(InjectedBug::LateRename) => {}
                true => self.retrying(|| folder.publish(newest.attempt, file)).await?,
                false => _ = folder.publish(newest.attempt, file).await,
            }
        }
        if is_writing { self.retrying(|| folder.begin(self.id)).await } else { Ok(()) }
    }

    /// If the attempt is for a flat file, creates its image and describes the `arrays` in it.
    pub async fn create_image(
        &self,
        file: &FileName,
        size: u64,
        base: Option<&KeptCheckpoint>,
        arrays: &Contents,
    ) -> Result<(), SheafError> {
        let Some(folder) = self.flat_folder() else { return Ok(()) };
        let old = base.map(|base| base.arrays.clone()).unwrap_or_default();
        let image = self.retrying(|| folder.create_image(self.id, file, size)).await?;
        let descriptions = self.retrying(|| folder.describe(self.id, &old, arrays)).await?;
        for unstaged in descriptions.iter().chain([&image]) {
            self.retrying(|| folder.stage(unstaged)).await?;
        }
        Ok(())
    }

    /// Does `step`, and again for as long as its failure may pass.
    async fn retrying<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let mut tries = self.retry.start(1);
        loop {
            match step().await {
                Ok(done) => return Ok(done),
                Err(failure) => {
                    self.make_room_after(&failure).await;
                    tries.wait_or_fail(failure).await?
                }
            }
        }
    }

    /// Frees what is garbage, if `failure` says that the folder is full.
    pub async fn make_room_after(&self, failure: &SheafError) {
        if failure.status == Status::NoSpace {
            self.context.make_room(self.id, &BTreeSet::new(), false).await.ok();
        }
    }

    /// Copies the first `size` bytes of `source` into the attempt's flat image, through this process.
    pub async fn flatten(
        &mut self,
        folder: &Folder,
        source: Manifest,
        size: u64,
    ) -> Result<Manifest, SheafError> {
        let image = Image::new(folder.reader(), source);
        let (mut rest, mut slices) = (ByteRange::new(0, size), Vec::new());
        while !rest.is_empty() {
            let (first, serials) = (self.new_object(), AtomicU32::new(0));
            // No rank has these bytes any more, so a failure that passes must not fail the close.
            let try_once = async || {
                let serial = serials.fetch_add(1, Relaxed);
                let writer = folder.writer(ObjectId { serial, ..first }, Format::Flat);
                copy_segment(&image, &*writer, rest).await
            };
            let (slice, left) = self.retrying(&try_once).await?;
            slices.extend(slice);
            rest = left;
        }
        Ok(Manifest { layers: Vec::from_iter((!slices.is_empty()).then_some(slices)) })
    }
}

/// Copies one segment's worth from the start of `rest`. Gives that, and what is left of `rest`.
async fn copy_segment(
    image: &Image,
    writer: &dyn SegmentWriter,
    mut rest: ByteRange,
) -> Result<(Option<Slice>, ByteRange), SheafError> {
    let (window_bytes, mut entries, mut index_bytes) = (writer.stripe(), Vec::new(), 0);
    let memory = Budget::new(window_bytes as usize);
    while entries.len() < WINDOWS_A_SEGMENT
        && index_bytes < window_bytes as usize / 8
        && let Some(extents) = next_window(image, &mut rest, window_bytes).await?
    {
        let mut window = Buffer::new(extents.bytes() as usize);
        image.read(&extents, &mut window, &memory).await?;
        let data = writer.put_window(&extents, window.freeze()).await?;
        index_bytes += extents.encoded_len();
        entries.push(Entry { extents, data });
    }
    match entries.is_empty() {
        true => Ok((None, rest)),
        false => Ok((Some(Slice::whole(writer.finish(&entries, &[]).await?)), rest)),
    }
}

/// Takes up to `limit` bytes that `image` holds from the start of `rest`.
async fn next_window(
    image: &Image,
    rest: &mut ByteRange,
    limit: u64,
) -> Result<Option<Extents>, SheafError> {
    /// Extents that are read of each layer at a time.
    const BATCH: usize = 4096;
    let mut window = Extents::default();
    while window.count() == 0 && !rest.is_empty() {
        let (until, held) = image.list_all(*rest, BATCH).await?;
        rest.start = until;
        for range in held {
            let taken = ByteRange::at(range.start, range.len().min(limit - window.bytes()));
            window.push(taken);
            if window.bytes() == limit {
                rest.start = taken.end;
                break;
            }
        }
    }
    Ok((window.count() > 0).then_some(window))
}

impl Context {
    /// Waits until the flat checkpoint that `id` has committed has the name of `file`. No rank may
    /// see success before that, and none can be told of failure any more.
    pub(crate) async fn publish(&self, folder: &Folder, id: AttemptId, file: &FileName) {
        self.host.step(Step::Publishing).await;
        let mut backoff = Backoff::up_to(Duration::from_secs(10));
        while let Err(why) = folder.publish(id, file).await {
            tracing::warn!("a checkpoint is committed, and waits to be given its name: {why}");
            backoff.wait(&self.host).await;
        }
    }

    /// As [`Self::publish`], for a rank that has learnt the `outcome` of `id` from the catalog.
    pub(crate) async fn publish_if_saved(&self, id: AttemptId, outcome: Option<Outcome>) {
        let has_saved = outcome.is_some_and(|it| it.is_ok_and(|it| it.saved_by == Some(id)));
        let Some(folder) = self.folder.as_ref().filter(|_| has_saved) else { return };
        // If it is no longer the newest of its file, a later save has published it.
        let found = self.ledger.retry_forever(|| self.ledger.file_with_newest(id)).await;
        if let Some((name, _)) = found.filter(|(_, file)| file.format() == Format::Flat) {
            self.publish(folder, id, &name).await;
        }
    }
}
