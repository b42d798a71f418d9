//! Whether `DIR/FILE` is Sheaf's own, and so may be replaced or removed.
//!
//! That FILE has a flat checkpoint shows nothing, since one may have been copied in beside a file of
//! the user's. It takes one of these:
//!
//! | `DIR/FILE` | as after |
//! | --- | --- |
//! | is a link to a kept image | any save, and a crash between a commit and the replacement |
//! | is what the newest image's [`Mark`] says that it replaces | such a crash, if the older image has gone |
//! | is unchanged, and marked as a kept image | the loss of that image |
//! | is unchanged, and marked as a successor of the newest | the removal of the newest directories by hand |
//! | has every byte of a kept image | `cp -r` or `rsync` of the folder |
//!
//! A job that only reads acts on the first two alone, and only to bring the file forward.

use std::io::{self, ErrorKind};

use futures::future::try_join;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{Description, Format, Found, Mark, Stamp, flat_image, object_path};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, Checkpoint, FileName, SheafError, Status};
use sheaf_net::{Buffer, FileKind, OpenFile, OpenMode, parent_dir};

use super::afresh::unless_absent;
use super::change::Change;
use super::{Folder, Save};

/// How much of each of two files is in memory while they are compared.
const COMPARED_STRIPES: u64 = 4;
/// An image is summed by one process, while its save waits. That is given up after so many reads.
const MOST_SUMMED_READS: usize = 256;

/// What is missing, closed or no regular file is evidence of nothing. Any other error may pass.
fn unless_unreadable<T: Default>(result: Result<T, SheafError>) -> Result<T, SheafError> {
    match result {
        Err(error) if matches!(error.status, Status::Corrupt | Status::Denied) => Ok(T::default()),
        result => result,
    }
}

async fn read_range(file: &dyn OpenFile, range: ByteRange) -> io::Result<Buffer> {
    let buffer = Buffer::new(range.len() as usize).map_err(|_| ErrorKind::OutOfMemory)?;
    file.read(Extents::from_iter([range]), buffer).await
}

impl Folder {
    /// Warns if the flat `file` is not its `newest` checkpoint because of another program. Checksums
    /// catch a change to bytes that are inherited, but not a replacement or a change of length.
    pub async fn warn_if_changed(
        &self,
        file: &FileName,
        newest: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let change = self.no_change(file)?;
        let Some(stamp) = change.target_stamp().await? else { return Ok(()) };
        let image = object_path(&newest.root.dir, flat_image(newest.attempt));
        let is_unchanged = if change.is_linked_to(&image).await? {
            let kind =
                self.files.kind(&image).await.map_err(self.files.error("look at", &image))?;
            kind == FileKind::File(newest.size)
        } else {
            change.warn_if_successor(stamp, newest).await?;
            change.is_known_image(stamp).await?
        };
        if is_unchanged {
            return Ok(());
        }
        // Otherwise a later commit explains it.
        let found = change.checkpoints.newest().await?;
        if found.is_some_and(|found| found.may_be((newest.number, Some(newest.attempt)))) {
            tracing::warn!(
                "another program has changed, replaced or copied {}, and sheaf:{file} still gives \
                 checkpoint {}. Use `sheaf import` to take the other file",
                self.files.show(change.target()),
                newest.number
            );
        }
        Ok(())
    }

    async fn stamp(&self, path: &str) -> Result<Option<Stamp>, SheafError> {
        self.refresh(parent_dir(path)).await?;
        unless_absent(self.files.stamp(path).await).map_err(self.files.error("look at", path))
    }

    /// The checksum of the file at `path`, which has this `length`, unless it has too many bytes.
    async fn sum(&self, path: &str, length: u64) -> io::Result<Option<u64>> {
        let file = self.files.open(path, OpenMode::Read).await?;
        let step = COMPARED_STRIPES * self.stripe;
        let mut sum = 0;
        let mut summed = 0;
        for _ in 0..MOST_SUMMED_READS {
            let data = file.skip_holes(summed).await?;
            if data >= length {
                return Ok(Some(sum));
            }
            // The sum must not depend on where the holes are.
            let start = data - data % step;
            summed = length.min(start + step);
            let bytes = read_range(&*file, ByteRange::new(start, summed)).await?;
            sum = Mark::add_to_sum(sum, start, &bytes[..]);
        }
        Ok(None)
    }

    async fn have_same_bytes(&self, one: &str, other: &str) -> io::Result<bool> {
        let FileKind::File(length) = self.files.kind(one).await? else { return Ok(false) };
        if self.files.kind(other).await? != FileKind::File(length) {
            return Ok(false);
        }
        tracing::info!("comparing {} with {}", self.files.show(one), self.files.show(other));
        let one = self.files.open(one, OpenMode::Read).await?;
        let other = self.files.open(other, OpenMode::Read).await?;
        let mut compared = 0;
        loop {
            // A sparse file may have far more bytes than could ever be read.
            let (ours, theirs) =
                try_join(one.skip_holes(compared), other.skip_holes(compared)).await?;
            let start = ours.min(theirs);
            if start >= length {
                return Ok(true);
            }
            compared = length.min(start + COMPARED_STRIPES * self.stripe);
            let range = ByteRange::new(start, compared);
            let read = try_join(read_range(&*one, range), read_range(&*other, range));
            let (ours, theirs) = read.await?;
            if ours[..] != theirs[..] {
                return Ok(false);
            }
        }
    }
}

impl Save {
    /// Marks the image, which must be finished, if the format has one. `FILE.sheaf` must exist.
    pub(super) async fn mark_image(&self, description: &Description) -> Result<(), SheafError> {
        if description.policy.format != Format::Flat {
            return Ok(());
        }
        let Change { folder, checkpoints, ticket, .. } = &self.change;
        let image = self.image();
        let (stamp, home) = try_join(folder.stamp(&image), folder.stamp(&checkpoints.dir)).await?;
        let Some((stamp, home)) = stamp.zip(home) else {
            return Err(folder.write_error("mark", &image, &ErrorKind::NotFound.into()));
        };
        let kept = checkpoints.latest(Mark::MOST_NAMED);
        let (kept, replaces) = try_join(kept, self.change.target_stamp()).await?;
        let mut line = Vec::from_iter(kept.iter().map(Found::identity));
        line.push((description.checkpoint.number, Some(ticket.attempt)));
        let mut mark = Mark::new(stamp, home, replaces, &line);
        // A write of a replaced writer may yet land. It changes no byte, but its time looks like an edit.
        if description.checkpoint.report.revoked > 0 {
            // Without a sum such a file is only refused, which is no reason to fail the save.
            if let Ok(Some(sum)) = folder.sum(&image, stamp.length).await {
                mark.record_sum(stamp, sum);
            }
        }
        folder.files.set_mark(&image, mark.0).await.map_err(folder.cannot("mark", &image))
    }

    /// Whether the name of the flat file is free, or stands for one of its images.
    pub(super) async fn may_replace_target(&self) -> Result<bool, SheafError> {
        let change = &self.change;
        let Some((number, saved_by)) = self.base else {
            return Ok(!change.folder.exists(change.target()).await?);
        };
        // This is the usual case, and needs no listing.
        if let Some(saved_by) = saved_by {
            let image = object_path(&change.checkpoints.dir_of(number), flat_image(saved_by));
            if change.is_linked_to(&image).await == Ok(true) {
                return Ok(true);
            }
        }
        change.owns_target().await
    }
}

impl Change {
    pub(super) fn foreign_target(&self) -> SheafError {
        let target = self.target();
        let shown = self.folder.files.show(target);
        Status::Conflict.because(format!(
            "{shown} exists and is no checkpoint's, so replacing it would destroy it. To carry on \
             from it, run `sheaf import {shown} {target}`. Move it away to go on without it"
        ))
    }

    /// Whether whatever has the name of this flat file may be replaced or removed.
    pub(super) async fn owns_target(&self) -> Result<bool, SheafError> {
        // Each further round needs another process to have replaced the file between two looks.
        while let Some(stamp) = self.target_stamp().await? {
            let is_still_there = async || {
                let now = self.target_stamp().await?;
                Ok::<_, SheafError>(now.is_some_and(|now| now.is_same_file(stamp)))
            };
            if self.is_known_image(stamp).await? {
                return Ok(true);
            }
            // A race with a rival's commit must not cost a reading of the whole file.
            if is_still_there().await? && self.is_copy_of_image(stamp).await? {
                return Ok(true);
            }
            if is_still_there().await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) async fn target_stamp(&self) -> Result<Option<Stamp>, SheafError> {
        self.folder.stamp(self.target()).await
    }

    async fn mark_on(&self, path: &str) -> Result<Mark, SheafError> {
        let files = &self.folder.files;
        let mark = unless_absent(files.mark(path).await).map(|it| Mark(it.unwrap_or_default()));
        unless_unreadable(mark.map_err(files.error("look at", path)))
    }

    /// The mark of the flat file, which has this `stamp`, allowing for a write that has landed late.
    async fn target_mark(&self, stamp: Stamp) -> Result<Mark, SheafError> {
        let target = self.target();
        let mut mark = self.mark_on(target).await?;
        if mark.needs_sum(stamp) {
            let sum = unless_absent(self.folder.sum(target, stamp.length).await);
            let sum = unless_unreadable(sum.map_err(self.folder.files.error("read", target)))?;
            if let Some(sum) = sum.flatten() {
                mark.compare_sum(stamp, sum);
            }
        }
        Ok(mark)
    }

    pub(super) async fn is_linked_to(&self, image: &str) -> Result<bool, SheafError> {
        let files = &self.folder.files;
        let is_same = files.is_same_file(self.target(), image).await;
        unless_unreadable(is_same.map_err(files.error("look at", image)))
    }

    /// Whether the flat file is the image that this change has committed under `number`.
    pub(super) async fn has_published(&self, number: Checkpoint) -> Result<bool, SheafError> {
        let Some(stamp) = self.target_stamp().await? else { return Ok(false) };
        let attempt = self.ticket.attempt;
        let image = object_path(&self.checkpoints.dir_of(number), flat_image(attempt));
        if self.is_linked_to(&image).await? {
            return Ok(true);
        }
        Ok(self.mark_on(self.target()).await?.is_image_of(stamp, attempt))
    }

    /// Whether a link or a mark shows that the flat file, which has this `stamp`, is an image.
    async fn is_known_image(&self, stamp: Stamp) -> Result<bool, SheafError> {
        if self.leads_up_to(&self.checkpoints.images().await?, stamp).await? {
            return Ok(true);
        }
        let mark = self.target_mark(stamp).await?;
        let kept = self.checkpoints.record().await?.checkpoints;
        if kept.iter().any(|checkpoint| mark.is_image_of(stamp, checkpoint.attempt)) {
            return Ok(true);
        }
        self.is_successor(stamp).await
    }

    /// Whether the flat file is one of the `images`, or is what the last of them was saved to replace.
    pub(super) async fn leads_up_to(
        &self,
        images: &[String],
        stamp: Stamp,
    ) -> Result<bool, SheafError> {
        for image in images.iter().rev() {
            if self.is_linked_to(image).await? {
                return Ok(true);
            }
        }
        let Some(last) = images.last() else { return Ok(false) };
        Ok(self.mark_on(last).await?.replaces(stamp))
    }

    /// Whether the flat file is the image of a checkpoint that came after all that are left.
    async fn is_successor(&self, stamp: Stamp) -> Result<bool, SheafError> {
        let mark = self.target_mark(stamp).await?;
        let Some(home) = self.folder.stamp(&self.checkpoints.dir).await? else { return Ok(false) };
        // This comes last, or the image of a rival's commit could pass for one without a directory.
        let newest = self.checkpoints.latest(1).await?.pop();
        Ok(newest.is_some_and(|newest| mark.is_successor(stamp, home, newest.identity())))
    }

    /// Such a file may be the last copy of a checkpoint, and only its user knows whether that matters.
    pub(super) async fn warn_if_successor(
        &self,
        stamp: Stamp,
        newest: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        if self.is_successor(stamp).await? {
            let file = self.target();
            let shown = self.folder.files.show(file);
            let number = newest.number;
            tracing::warn!(
                "{shown} is newer than checkpoint {number}, and its own directory has gone. The next \
                 save will replace it. To go back now, run `sheaf rm {file} --after {number}`. To \
                 keep it, run `sheaf import {shown} {file}`"
            );
        }
        Ok(())
    }

    async fn is_copy_of_image(&self, stamp: Stamp) -> Result<bool, SheafError> {
        // A save asks again in its turn, for which others wait only seconds.
        if self.compared.get() == Some(&stamp) {
            return Ok(true);
        }
        let folder = &self.folder;
        for image in self.checkpoints.images().await?.iter().rev() {
            let is_same = folder.have_same_bytes(self.target(), image).await;
            if unless_unreadable(is_same.map_err(folder.files.error("compare", image)))? {
                self.compared.get_or_init(|| stamp);
                return Ok(true);
            }
        }
        Ok(false)
    }
}
