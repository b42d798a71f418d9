//! Copying a checkpoint: a draft into the image of a flat file when it is closed, or a checkpoint in
//! `SHEAF_FROM` into a draft that starts from it. At a close, [other ranks](crate::copiers) may take shares.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_core::folder::Format;
use sheaf_core::image::{Entry, Manifest, Root, Segment};
use sheaf_core::{ByteRange, ObjectId, SheafError};
use sheaf_fs::CROWD;
use sheaf_net::{Budget, Buffer};
use sheaf_store::{INDEX_STRIPES, Image, SegmentWriter, WriteOptions};

use crate::Context;
use crate::attempt::Attempt;
use crate::copiers::{CopiedShare, CopyOrder, CopyShare};

const WINDOWS_PER_SEGMENT: usize = 64;
/// One segment is copied while the one before it is synced.
const SEGMENTS_AT_ONCE: usize = 2;
/// Of each segment. A window takes a stripe of memory, and up to as much again while it is read.
const WINDOWS_AT_ONCE: usize = 4;
/// The same for all the copiers of a node together.
const WINDOWS_OF_A_NODE: usize = 16;
const LEAST_INDEX_STRIPES: u64 = 2;

/// One copy that is in progress.
struct Flattening<'a> {
    context: &'a Context,
    /// Without one, no step is tried again.
    attempt: Option<&'a Attempt<'a>>,
    image: &'a Image,
    /// The directory of that.
    source: &'a str,
    options: WriteOptions,
    windows_at_once: usize,
    is_in_crowd: bool,
    /// The name of its first object. The serials of the others follow in steps of `stride`.
    first: ObjectId,
    stride: u32,
    tries: AtomicU32,
}

impl Attempt<'_> {
    /// Copies the first `size` bytes of `source` to where the attempt writes, as one layer. Holes
    /// stay holes.
    pub async fn flatten(
        &mut self,
        root: &Root,
        source: Manifest,
        size: u64,
        format: Format,
    ) -> Result<Manifest, SheafError> {
        let mut shares = self.share_copy(root, &source, size).await;
        if shares.is_empty() {
            shares.push(CopiedShare::not_begun(ByteRange::new(0, size)));
        }
        let image = Image::new(self.context.reader(root), source);
        let mut segments = Vec::new();
        for CopiedShare { range, copied, mut failed_tries } in shares {
            if let Some(copied) = copied {
                segments.extend(copied);
                continue;
            }
            let first = self.new_object();
            let copy = Flattening {
                context: self.context,
                attempt: Some(self),
                image: &image,
                source: &root.dir,
                options: WriteOptions { dir: self.target.clone(), format, ..Default::default() },
                windows_at_once: WINDOWS_AT_ONCE,
                is_in_crowd: false,
                first,
                stride: 1,
                tries: AtomicU32::new(0),
            };
            let copied = copy.copy(range).await?;
            failed_tries += copy.tries.into_inner() - copied.len() as u32;
            segments.extend(copied);
            if format == Format::Flat {
                // A write of a try that has failed may yet land in the image, like one of a revoked grant.
                self.report.revoked += failed_tries;
            }
        }
        Ok(Manifest::of([Vec::from_iter(segments.into_iter().map(Band::whole))]))
    }
}

impl Context {
    /// Tries once to copy a `share` of an `order`. After an error, whoever gave the order copies it.
    pub async fn copy_share(&self, order: &CopyOrder, share: CopyShare) -> CopiedShare {
        let range = order.range_of(share);
        let reader = self.reader(&order.source);
        let Ok(manifest) = reader.manifest(&order.source).await else {
            return CopiedShare::not_begun(range);
        };
        let index_stripes = (INDEX_STRIPES / u64::from(share.on_node)).max(LEAST_INDEX_STRIPES);
        let dir = order.target.clone();
        let copy = Flattening {
            context: self,
            attempt: None,
            image: &Image::with_index_memory(reader, manifest.without_parts(), index_stripes),
            source: &order.source.dir,
            options: WriteOptions { dir, format: Format::Flat, ..Default::default() },
            windows_at_once: WINDOWS_OF_A_NODE.div_ceil(SEGMENTS_AT_ONCE * share.on_node as usize),
            is_in_crowd: share.on_node as usize >= CROWD,
            first: ObjectId { serial: share.index, ..order.first },
            stride: share.count,
            tries: AtomicU32::new(0),
        };
        match copy.copy(range).await {
            Ok(copied) => CopiedShare { range, copied: Some(copied), failed_tries: 0 },
            Err(why) => {
                tracing::info!("the first rank copies a share that this one could not: {why}");
                CopiedShare { range, copied: None, failed_tries: copy.tries.into_inner() }
            }
        }
    }
}

impl Flattening<'_> {
    async fn copy(&self, range: ByteRange) -> Result<Vec<Arc<Segment>>, SheafError> {
        let segments = stream::try_unfold(range, |rest| self.next_segment(rest));
        let copies = segments.map_ok(|windows| self.copy_segment(windows));
        // The compiler cannot otherwise tell that the stream may move between threads.
        copies.try_buffered(SEGMENTS_AT_ONCE).boxed().try_collect().await
    }

    /// No rank has these bytes any more, so a temporary error must not fail the close.
    async fn retrying<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        match self.attempt {
            Some(attempt) => attempt.retrying(step).await,
            None => step().await,
        }
    }

    /// The windows of the first segment in `rest`, unless that is a hole, and what is left of `rest`.
    async fn next_segment(
        &self,
        mut rest: ByteRange,
    ) -> Result<Option<(Vec<Extents>, ByteRange)>, SheafError> {
        let stripe = self.context.cluster.stripe;
        let mut windows = Vec::new();
        let mut index_bytes = 0;
        while windows.len() < WINDOWS_PER_SEGMENT && index_bytes < stripe as usize / 8 {
            let next = || self.image.next_window(rest, stripe);
            let Some((window, left)) = self.retrying(next).await? else { break };
            rest = left;
            index_bytes += window.encoded_len();
            windows.push(window);
        }
        Ok((!windows.is_empty()).then_some((windows, rest)))
    }

    async fn copy_segment(&self, windows: Vec<Extents>) -> Result<Arc<Segment>, SheafError> {
        self.retrying(|| self.try_copy_segment(&windows)).await
    }

    async fn try_copy_segment(&self, windows: &[Extents]) -> Result<Arc<Segment>, SheafError> {
        let serial = self.first.serial + self.tries.fetch_add(1, Relaxed) * self.stride;
        let object = ObjectId { serial, ..self.first };
        let writer = self.context.storage.writer(object, self.options.clone());
        if self.is_in_crowd {
            writer.expect_crowd();
        }
        if self.options.format == Format::Flat
            && let Some(folder) = self.context.folder()
            && folder.may_share_blocks(&self.options.dir).await
        {
            for (image, range) in self.unchanged_runs(windows).await? {
                writer.share_blocks(self.source, image, range).await;
            }
        }
        let copies = Vec::from_iter(windows.iter().map(|it| self.copy_window(&*writer, it)));
        let copies = stream::iter(copies).buffered(self.windows_at_once);
        let entries: Vec<_> = copies.try_collect().await?;
        writer.finish(&entries, &[]).await
    }

    /// The runs of `windows` that are as an earlier flat image has them, each with that image. They have no
    /// gaps, since no checksum says what is there.
    async fn unchanged_runs(
        &self,
        windows: &[Extents],
    ) -> Result<Vec<(ObjectId, ByteRange)>, SheafError> {
        let mut runs = Vec::<(ObjectId, ByteRange)>::new();
        for window in windows.iter().filter(|it| it.bytes() == it.hull().len()) {
            let Some(image) = self.image.sole_flat_image(window).await? else { continue };
            let range = window.hull();
            match runs.last_mut() {
                Some((last, run)) if *last == image && run.end == range.start => {
                    run.end = range.end
                }
                _ => runs.push((image, range)),
            }
        }
        Ok(runs)
    }

    async fn copy_window(
        &self,
        writer: &dyn SegmentWriter,
        extents: &Extents,
    ) -> Result<Entry, SheafError> {
        let mut window = Buffer::new(extents.bytes() as usize)?;
        self.image.read(extents, &mut window, &Budget::new(writer.stripe() as usize)).await?;
        let data = writer.put_window(extents, window.freeze()).await?;
        Ok(Entry { extents: extents.clone(), data })
    }
}
