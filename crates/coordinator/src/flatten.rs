//! Copying a checkpoint through this process: a draft into the image of a flat file when it is closed,
//! or a checkpoint in `SHEAF_FROM` into a draft that starts from it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_core::folder::Format;
use sheaf_core::image::{Entry, Manifest, Root};
use sheaf_core::{ByteRange, ObjectId, SheafError};
use sheaf_net::{Budget, Buffer};
use sheaf_store::{Image, SegmentWriter, WriteOptions};

use crate::attempt::Attempt;

const WINDOWS_PER_SEGMENT: usize = 64;
/// One segment is copied while the one before it is synced.
const SEGMENTS_AT_ONCE: usize = 2;
/// Of each segment. A window takes a stripe of memory, and up to as much again while it is read.
const WINDOWS_AT_ONCE: usize = 4;

/// One copy that is in progress.
struct Flattening<'a> {
    attempt: &'a Attempt<'a>,
    image: Image,
    options: WriteOptions,
    /// The name of its objects, but for their serials.
    first: ObjectId,
    serials: AtomicU32,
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
        let first = self.new_object();
        let copy = Flattening {
            attempt: self,
            image: Image::new(self.context.reader(root), source),
            options: WriteOptions { dir: self.target.clone(), format, ..Default::default() },
            first,
            serials: AtomicU32::new(0),
        };
        let segments = stream::try_unfold(ByteRange::new(0, size), |rest| copy.next_segment(rest));
        let copies = segments.map_ok(|windows| copy.copy_segment(windows));
        // The compiler cannot otherwise tell that the stream may move between threads.
        let bands: Vec<Band> = copies.try_buffered(SEGMENTS_AT_ONCE).boxed().try_collect().await?;
        if format == Format::Flat {
            // A write of a try that has failed may yet land in the image, like one of a revoked grant.
            let failed_tries = copy.serials.load(Relaxed) - bands.len() as u32;
            self.report.revoked += failed_tries;
        }
        Ok(Manifest::of([bands]))
    }
}

impl Flattening<'_> {
    /// The windows of the first segment in `rest`, unless that is a hole, and what is left of `rest`.
    async fn next_segment(
        &self,
        mut rest: ByteRange,
    ) -> Result<Option<(Vec<Extents>, ByteRange)>, SheafError> {
        let stripe = self.attempt.context.cluster.stripe;
        let mut windows = Vec::new();
        let mut index_bytes = 0;
        while windows.len() < WINDOWS_PER_SEGMENT && index_bytes < stripe as usize / 8 {
            let next = || self.image.next_window(rest, stripe);
            let Some((window, left)) = self.attempt.retrying(next).await? else { break };
            rest = left;
            index_bytes += window.encoded_len();
            windows.push(window);
        }
        Ok((!windows.is_empty()).then_some((windows, rest)))
    }

    async fn copy_segment(&self, windows: Vec<Extents>) -> Result<Band, SheafError> {
        // No rank has these bytes any more, so a temporary error must not fail the close.
        self.attempt.retrying(|| self.try_copy_segment(&windows)).await
    }

    async fn try_copy_segment(&self, windows: &[Extents]) -> Result<Band, SheafError> {
        let object = ObjectId { serial: self.serials.fetch_add(1, Relaxed), ..self.first };
        let writer = self.attempt.context.storage.writer(object, self.options.clone());
        let copies = Vec::from_iter(windows.iter().map(|it| self.copy_window(&*writer, it)));
        let entries: Vec<_> = stream::iter(copies).buffered(WINDOWS_AT_ONCE).try_collect().await?;
        Ok(Band::whole(writer.finish(&entries, &[]).await?))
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
