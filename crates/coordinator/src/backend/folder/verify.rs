//! Verifying checkpoints that have no redundancy, by reading them.

use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use sheaf_core::folder::Format;
use sheaf_core::image::Segment;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{ByteRange, FileName, SheafError, Status};
use sheaf_folder::{Checkpoints, warn_of_unnoted_rot};
use sheaf_fs::within_from;
use sheaf_store::SegmentReader;

use super::{InFolder, retrying};
use crate::backend::Progress;
use crate::{Context, Share, VerifyReport};

/// Segments that are read at a time.
const AT_ONCE: usize = 16;

async fn read_segment(
    context: Context,
    reader: Arc<dyn SegmentReader>,
    segment: Arc<Segment>,
) -> Result<(), SheafError> {
    for entry in retrying(&context, || reader.entries(&segment)).await? {
        let all = ByteRange::at(0, entry.data.length());
        retrying(&context, || reader.read_entry(&entry, all, None)).await?;
    }
    Ok(())
}

impl InFolder {
    pub(super) async fn verify_all(
        &self,
        context: &Context,
        share: Share,
        file: &FileName,
        progress: Progress<'_>,
    ) -> Result<Vec<VerifyReport>, SheafError> {
        // Another round needs all the checkpoints to have expired while they were read.
        loop {
            let (checkpoints, record) = self.find_file(context, file).await?;
            if record == File::default() {
                return Err(Status::NotCommitted.because(format!("{file} has no checkpoint")));
            }
            let reports =
                self.verify_record(context, share, file, &checkpoints, record, progress).await;
            if !reports.is_empty() {
                return Ok(reports);
            }
        }
    }

    /// Leaves out the checkpoints that go meanwhile, unless a hold has kept them.
    async fn verify_record(
        &self,
        context: &Context,
        share: Share,
        file: &FileName,
        checkpoints: &Checkpoints,
        record: File,
        progress: Progress<'_>,
    ) -> Vec<VerifyReport> {
        let mut reports = Vec::new();
        let is_flat = record.policy.is_some_and(|policy| policy.format == Format::Flat);
        for (checkpoint, damage) in record.damaged {
            reports.push(VerifyReport {
                checkpoint,
                unreadable: Some(damage),
                ..Default::default()
            });
        }
        for kept in &record.checkpoints {
            let mut report = self.read_through(context, share, kept, progress).await;
            let is_read = report.unreadable.is_none();
            if is_flat && share.is_first() && report.unreadable.is_none() {
                let checked =
                    retrying(context, || self.folder.check_holes(checkpoints, kept)).await;
                report.unreadable = checked.err();
            }
            // The manifest need not name every file, and this also tells damage from a removal.
            let has_all_files = retrying(context, || checkpoints.check_files(kept)).await;
            match has_all_files {
                Err(error) if error.status == Status::Expired => {
                    let is_held = is_read && self.folder.find_held(kept).await.is_some();
                    reports.extend(is_held.then_some(VerifyReport { unreadable: None, ..report }));
                    continue;
                }
                checked => report.unreadable = report.unreadable.or(checked.err()),
            }
            let flaw = match &report.unreadable {
                Some(damage) if damage.status == Status::Corrupt => Some(damage.clone()),
                Some(error) => checkpoints.find_unreadable(kept, error).await,
                None => None,
            };
            if let Some(damage) = &flaw
                && within_from(&kept.root.dir).is_none()
                && let Err(why) = checkpoints.note_rot_as_onlooker(kept.number, damage).await
            {
                warn_of_unnoted_rot(file, &why);
            }
            reports.push(report);
        }
        reports.sort_by_key(|report| report.checkpoint);
        let is_own = record.checkpoints.iter().all(|kept| within_from(&kept.root.dir).is_none());
        if is_flat
            && share.is_first()
            && is_own
            && reports.iter().all(VerifyReport::is_intact)
            && let Some(newest) = reports.last_mut()
        {
            let look = || self.folder.flaw_of_flat_file(file, &record.checkpoints);
            newest.flat_file = retrying(context, look).await.unwrap_or_else(Some);
        }
        reports
    }

    async fn read_through(
        &self,
        context: &Context,
        share: Share,
        checkpoint: &KeptCheckpoint,
        progress: Progress<'_>,
    ) -> VerifyReport {
        let mut report = VerifyReport::of(checkpoint);
        let reader = self.folder.uncached_reader(&checkpoint.root.dir);
        let manifest = retrying(context, || reader.manifest(&checkpoint.root)).await;
        let segments = manifest.as_ref().map(|it| share.of(it)).unwrap_or_default();
        report.unreadable = manifest.err();
        if report.unreadable.is_none() {
            report.unreadable = retrying(context, || reader.arrays(checkpoint)).await.err();
        }
        // A task for each, or one thread would compute all the checksums.
        let read_with = |reader, segment: &Arc<Segment>| {
            context.host.task(read_segment(context.clone(), reader, segment.clone()))
        };
        let read = async |segment: &Arc<Segment>| {
            let Err(error) = read_with(reader.clone(), segment).await else { return Ok(()) };
            // It may have expired under a hold.
            let Some(moved) = self.folder.find_held(checkpoint).await else { return Err(error) };
            read_with(self.folder.uncached_reader(&moved.root.dir), segment).await
        };
        let reads = segments.iter().map(|segment| read(segment).map(|read| (segment.bytes, read)));
        let mut reads = futures::stream::iter(reads.collect::<Vec<_>>()).buffer_unordered(AT_ONCE);
        let total = segments.iter().map(|segment| segment.bytes).sum();
        while let Some((bytes, read)) = reads.next().await {
            report.stored_bytes += bytes;
            if let Err(error) = read {
                report.damaged_bytes += bytes;
                report.unreadable.get_or_insert(error);
            }
            progress(report.stored_bytes, total);
        }
        report
    }
}
