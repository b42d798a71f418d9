//! Copying a checkpoint through this process: a draft into the image of a flat file when it is closed,
//! or a checkpoint in `SHEAF_FROM` into a draft that starts from it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_core::folder::Format;
use sheaf_core::image::{Entry, Manifest, Root};
use sheaf_core::{ByteRange, ObjectId, SheafError};
use sheaf_net::{Budget, Buffer};
use sheaf_store::{Image, SegmentWriter, WriteOptions};

use crate::attempt::Attempt;

const WINDOWS_PER_SEGMENT: usize = 64;

impl Attempt<'_> {
    /// Copies the first `size` bytes of `source` to where the attempt writes, as one layer.
    pub async fn flatten(
        &mut self,
        root: &Root,
        source: Manifest,
        size: u64,
        format: Format,
    ) -> Result<Manifest, SheafError> {
        let image = Image::new(self.context.reader(root), source);
        let mut rest = ByteRange::new(0, size);
        let mut bands = Vec::new();
        let options = WriteOptions { dir: self.target.clone(), format, ..Default::default() };
        while !rest.is_empty() {
            let (first, serials) = (self.new_object(), AtomicU32::new(0));
            // No rank has these bytes any more, so a temporary error must not fail the close.
            let try_once = async || {
                let serial = serials.fetch_add(1, Relaxed);
                let writer =
                    self.context.storage.writer(ObjectId { serial, ..first }, options.clone());
                copy_segment(&image, &*writer, rest).await
            };
            let (band, left) = self.retrying(&try_once).await?;
            bands.extend(band);
            rest = left;
        }
        Ok(Manifest::of([bands]))
    }
}

/// Copies one segment's worth from the start of `rest`. Gives that, and what is left of `rest`.
async fn copy_segment(
    image: &Image,
    writer: &dyn SegmentWriter,
    mut rest: ByteRange,
) -> Result<(Option<Band>, ByteRange), SheafError> {
    let (window_bytes, mut entries, mut index_bytes) = (writer.stripe(), Vec::new(), 0);
    let memory = Budget::new(window_bytes as usize);
    while entries.len() < WINDOWS_PER_SEGMENT
        && index_bytes < window_bytes as usize / 8
        && let Some(extents) = next_window(image, &mut rest, window_bytes).await?
    {
        let mut window = Buffer::new(extents.bytes() as usize)?;
        image.read(&extents, &mut window, &memory).await?;
        let data = writer.put_window(&extents, window.freeze()).await?;
        index_bytes += extents.encoded_len();
        entries.push(Entry { extents, data });
    }
    match entries.is_empty() {
        true => Ok((None, rest)),
        false => Ok((Some(Band::whole(writer.finish(&entries, &[]).await?)), rest)),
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
