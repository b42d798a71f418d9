//! Copying a flat [image](super::image) in a folder that cannot hold it twice.
//!
//! It is copied part by part from its end, and is cut short once a part is durable in the copy. From the
//! first cut on, neither file is whole. So after an error the move goes on into the same copy. A write
//! that has failed may still land there, so that copy then takes the image's place, and is copied in turn.

use std::io::ErrorKind;

use sheaf_core::image::Manifest;
use sheaf_core::{ByteRange, SheafError, timeouts};
use sheaf_fs::{OpenFile, OpenMode};
use sheaf_store::Image;

use super::Save;
use super::image::Sealing;
use super::writer::BLOCKS_PER_STRIPE;

/// An image is moved in about so many parts, and needs room for one.
const PARTS: usize = 64;
/// A part takes at least the room of so many stripes.
const LEAST_STRIPES: u64 = 4;
/// A gap of less than this takes room as if it were data.
const FILE_SYSTEM_BLOCK: u64 = 4096;

/// How far an image has been moved.
#[derive(Clone)]
pub(super) struct Move {
    copy: String,
    size: u64,
    /// The copy has all the bytes from here on.
    reached: u64,
}

/// Where a part begins.
#[derive(Clone, Copy)]
struct Boundary {
    start: u64,
    /// The last checksum of the part before may cover bytes up to here.
    needed: u64,
}

/// Divides an image by the room that it takes. Holes take none, and short rows far more than their bytes.
async fn boundaries(source: &Image, size: u64, stripe: u64) -> Result<Vec<Boundary>, SheafError> {
    let mut all = vec![Boundary { start: 0, needed: 0 }];
    let mut room = 0;
    let mut last_end = 0;
    // The declared bytes that the last boundary's checksum may yet cover.
    let mut covered = 0;
    let mut rest = ByteRange::new(0, size);
    while let Some((window, after)) = source.next_window(rest, stripe).await? {
        for extent in window.iter() {
            if room >= LEAST_STRIPES * stripe && covered == 0 {
                all.push(Boundary { start: extent.start, needed: size });
                room = 0;
                covered = stripe / BLOCKS_PER_STRIPE;
            }
            if let Some(last) = all.last_mut().filter(|_| covered > 0) {
                last.needed = extent.end;
                covered = covered.saturating_sub(extent.len());
            }
            room += extent.len() + (extent.start - last_end).min(FILE_SYSTEM_BLOCK);
            last_end = extent.end;
        }
        rest = after;
    }
    let step = (all.len() / PARTS).max(1);
    Ok(all.into_iter().step_by(step).collect())
}

impl Save {
    /// Moves the image to a new file, and gives the path of that. `full` is why it could not be copied.
    pub(super) async fn move_image(
        &self,
        source: &Image,
        size: u64,
        full: SheafError,
    ) -> Result<String, SheafError> {
        let (folder, image) = (&self.change.folder, self.image());
        // On Lustre this would wait for as long as the replaced writer hangs.
        let open = folder.files.open(&image, OpenMode::Write);
        let opened = folder.host.timeout(timeouts::FOLDER_TURN, open).await.ok_or(full)?;
        let old = opened.map_err(folder.cannot("cut", &image))?;
        let copy = self.new_copy();
        let fill = async {
            let created = folder.files.create_like(&copy, self.change.target()).await;
            let new = created.map_err(folder.cannot("create", &copy))?;
            self.move_rest(source, &*old, &*new, Move { copy: copy.clone(), size, reached: size })
                .await
        };
        let Err(error) = fill.await else { return Ok(copy) };
        if !matches!(self.progress.lock().sealing, Sealing::Moving(_)) {
            // The image is still whole, and the next try needs the room.
            folder.files.remove(&copy).await.ok();
        }
        Err(error)
    }

    /// Completes a move that has met an error, and makes its copy the image, which is still to be sealed.
    pub(super) async fn resume_move(
        &self,
        manifest: &Manifest,
        moving: Move,
    ) -> Result<(), SheafError> {
        let (folder, image) = (&self.change.folder, self.image());
        let Move { ref copy, size, reached } = moving;
        if reached > 0 {
            let source = Image::new(folder.reader(&self.dir()), manifest.clone());
            let old = folder.files.open(&image, OpenMode::Write).await;
            let old = old.map_err(folder.cannot("cut", &image))?;
            let new = folder.files.open(copy, OpenMode::Write).await;
            let new = new.map_err(folder.cannot("write", copy))?;
            self.move_rest(&source, &*old, &*new, moving.clone()).await?;
        }
        folder.rename_once(copy, &image).await?;
        let missing = || folder.write_error("finish", &image, &ErrorKind::NotFound.into());
        let made = folder.stamp(&image).await?.ok_or_else(missing)?;
        self.progress.lock().sealing = Sealing::Made { made, size, is_exposed: true };
        Ok(())
    }

    async fn move_rest(
        &self,
        source: &Image,
        old: &dyn OpenFile,
        new: &dyn OpenFile,
        mut moving: Move,
    ) -> Result<(), SheafError> {
        let (folder, image) = (&self.change.folder, self.image());
        new.set_length(moving.size).await.map_err(folder.cannot("write", &moving.copy))?;
        let mut parts = boundaries(source, moving.size, folder.stripe).await?;
        parts.retain(|part| part.start < moving.reached || part.start == 0);
        for Boundary { start, needed } in parts.into_iter().rev() {
            folder.copy_range(&image, source, new, ByteRange::new(start, moving.reached)).await?;
            new.sync().await.map_err(folder.cannot("sync", &moving.copy))?;
            moving.reached = start;
            // This comes first, since a cut that fails may yet land.
            self.progress.lock().sealing = Sealing::Moving(moving.clone());
            old.set_length(needed).await.map_err(folder.cannot("cut", &image))?;
        }
        Ok(())
    }
}
