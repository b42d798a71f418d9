//! Checking every stored byte of checkpoints, under a hold that keeps them from being reclaimed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use sheaf_core::image::{Blob, Index, LostParts, Manifest, Part, Segment};
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::{ByteRange, Checkpoint, FileName, ServerId, SheafError};
use sheaf_store::{Reader, SegmentReader};

use super::StoreClient;
use crate::hold::reclaimed_under_reader;

/// Segments that are verified at a time.
const AT_ONCE: usize = 16;

/// What verifying one checkpoint found.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize)]
pub struct VerifyReport {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// Bytes that it takes on the servers, parity included.
    pub stored_bytes: u64,
    /// The bytes in objects that are missing, damaged or out of reach.
    pub damaged_bytes: u64,
    /// The servers that those objects are on.
    pub damaged_servers: BTreeSet<ServerId>,
    /// Why some of it cannot be read even from parity, if that is so.
    pub unreadable: Option<SheafError>,
}

impl VerifyReport {
    /// Whether everything, redundancy too, matched its checksums.
    pub fn is_intact(&self) -> bool {
        self.damaged_servers.is_empty() && self.unreadable.is_none()
    }

    fn add(&mut self, parts: &[Part], bad: &LostParts) {
        for part in parts {
            self.stored_bytes += part.bytes;
            if bad.contains(&(part.server, part.object)) {
                self.damaged_bytes += part.bytes;
                self.damaged_servers.insert(part.server);
            }
        }
    }
}

/// Verifies a checkpoint that has no redundancy, by reading it.
async fn read_through(
    reader: &dyn SegmentReader,
    checkpoint: &KeptCheckpoint,
    progress: &mut impl FnMut(u64, u64),
) -> VerifyReport {
    let mut report = VerifyReport { checkpoint: checkpoint.number, ..VerifyReport::default() };
    let manifest = reader.manifest(&checkpoint.root).await;
    let segments = manifest.as_ref().map(Manifest::segments).unwrap_or_default();
    report.unreadable = manifest.err();
    let read = async |segment: &Arc<Segment>| {
        for entry in reader.entries(segment).await? {
            reader.read_entry(&entry, ByteRange::at(0, entry.data.length()), None).await?;
        }
        Ok(())
    };
    let reads = segments.values().map(|segment| read(segment).map(|read| (segment.bytes, read)));
    let mut reads = futures::stream::iter(reads.collect::<Vec<_>>()).buffer_unordered(AT_ONCE);
    let total = segments.values().map(|segment| segment.bytes).sum();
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

impl StoreClient {
    /// Has every stripe of every kept checkpoint of `file` read against its checksums.
    /// `progress` is given the bytes done and the bytes in all, of the current checkpoint.
    pub async fn verify(
        &self,
        file: &FileName,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Vec<VerifyReport>, SheafError> {
        let (attempt, holds) = self.begin_attempt(file, Purpose::Repair).await?;
        let verify_all = async {
            let mut reports = Vec::new();
            for checkpoint in holds {
                let report = match &self.context.folder {
                    Some(folder) => {
                        read_through(&*folder.reader(), &checkpoint, &mut progress).await
                    }
                    None => self.verify_checkpoint(&checkpoint, &mut progress).await,
                };
                if !report.is_intact() && self.context.ledger.read_only_reason().is_some() {
                    let now = self.context.ledger.refresh_hold(attempt.id, file, &checkpoint).await;
                    now.ok_or_else(|| reclaimed_under_reader(file, &checkpoint))?;
                }
                reports.push(report);
            }
            Ok(reports)
        };
        self.end_attempt(attempt.id, attempt.lease().throughout(verify_all).await).await
    }

    async fn verify_checkpoint(
        &self,
        checkpoint: &KeptCheckpoint,
        progress: &mut impl FnMut(u64, u64),
    ) -> VerifyReport {
        let (reader, root) = (self.context.server_reader(), &checkpoint.root);
        let mut report = VerifyReport { checkpoint: checkpoint.number, ..VerifyReport::default() };
        let (bad, _) = self.check(&reader, &root.parts, &[&root.blob]).await;
        report.add(&root.parts, &bad);
        let manifest = reader.manifest(root).await.unwrap_or_else(|error| {
            report.unreadable = Some(error);
            Manifest::default()
        });
        let total =
            report.stored_bytes + manifest.parts().iter().map(|part| part.bytes).sum::<u64>();
        let segments = manifest.segments();
        let checks = segments
            .values()
            .map(|segment| async { (&segment.parts, self.check_segment(&reader, segment).await) });
        let mut checks =
            futures::stream::iter(checks.collect::<Vec<_>>()).buffer_unordered(AT_ONCE);
        while let Some((parts, (bad, unreadable))) = checks.next().await {
            report.add(parts, &bad);
            report.unreadable = report.unreadable.or(unreadable);
            progress(report.stored_bytes, total);
        }
        report
    }

    async fn check_segment(
        &self,
        reader: &Reader,
        segment: &Segment,
    ) -> (LostParts, Option<SheafError>) {
        let entries = reader.entries(segment).await;
        let mut blobs: Vec<_> = entries.iter().flatten().map(|entry| &entry.data).collect();
        if let Index::Stored(index) = &segment.index {
            blobs.push(index);
        }
        let (bad, unreadable) = self.check(reader, &segment.parts, &blobs).await;
        (bad, entries.err().or(unreadable))
    }

    /// The servers check the bytes against their own checksums, and those are then compared with
    /// the index's. A blob with more bad parts than parity is read, to see whether it still can be.
    async fn check(
        &self,
        reader: &Reader,
        parts: &[Part],
        blobs: &[&Blob],
    ) -> (LostParts, Option<SheafError>) {
        let mut bad: LostParts =
            self.context.servers.scrub(parts.iter().copied()).await.into_keys().collect();
        let mut unreadable = None;
        for blob in blobs {
            bad.extend(reader.mismatches(blob).await);
            let count = blob
                .stripes()
                .filter(|stripe| bad.contains(&(stripe.server, stripe.object)))
                .count();
            if count > 1 && unreadable.is_none() {
                unreadable = reader.read(blob, ByteRange::ALL).await.err();
            }
        }
        (bad, unreadable)
    }
}
