//! Checking every stored byte of checkpoints, under a hold that keeps them from being reclaimed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use sheaf_core::digest::Digest;
use sheaf_core::image::{Blob, Index, LostParts, Manifest, Part, Segment};
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::retry::may_pass;
use sheaf_core::roster::Roster;
use sheaf_core::{ByteRange, Checkpoint, FileName, ServerId, SheafError};
use sheaf_store::{Reader, SegmentReader};

use super::StoreClient;
use crate::backend::Progress;
use crate::retry::Retries;

/// Segments that are verified at a time.
const AT_ONCE: usize = 16;

/// What one of several processes verifies. Their reports of a checkpoint add up, if all have the same version.
#[derive(Debug, Clone, Copy, Default)]
pub struct Share {
    /// Which process this is.
    pub rank: u32,
    /// How many others there are.
    pub others: u32,
}

impl Share {
    /// Whether it has all that is no segment.
    pub(crate) fn is_first(self) -> bool {
        self.rank == 0
    }

    /// Its segments of a `manifest`. They are dealt out by size, the largest first.
    pub(crate) fn of(self, manifest: &Manifest) -> Vec<Arc<Segment>> {
        let mut segments = Vec::from_iter(manifest.segments().into_values());
        if self.others > 0 {
            segments.sort_by_key(|segment| std::cmp::Reverse(segment.bytes));
        }
        segments.into_iter().skip(self.rank as usize).step_by(self.others as usize + 1).collect()
    }
}

/// What verifying one checkpoint found.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize)]
pub struct VerifyReport {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// Bytes that it takes on the servers, parity included.
    pub stored_bytes: u64,
    /// The bytes in objects that are missing, damaged or out of reach, or that share a failure domain
    /// with others of their group.
    pub damaged_bytes: u64,
    /// The servers that those objects are on.
    pub damaged_servers: BTreeSet<ServerId>,
    /// Why some of it cannot be read even from parity, if that is so.
    pub unreadable: Option<SheafError>,
    /// What is wrong with the ordinary file of a flat one, if this is the newest and all are whole.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flat_file: Option<SheafError>,
    /// Tells what was verified from another checkpoint of that number, and from a repair.
    #[serde(skip)]
    pub version: [u8; 8],
}

impl VerifyReport {
    /// A report of a `checkpoint` of which nothing has been read yet.
    pub(crate) fn of(checkpoint: &KeptCheckpoint) -> Self {
        let version = Digest::of_items([(checkpoint.attempt, &checkpoint.root.blob)]).short();
        Self { checkpoint: checkpoint.number, version, ..Self::default() }
    }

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

impl StoreClient {
    /// As this one, but it verifies only a `share` of each checkpoint.
    #[must_use]
    pub fn verifying(&self, share: Share) -> Self {
        Self { share, ..self.clone() }
    }

    /// Has every stripe of every kept checkpoint of `file` read against its checksums.
    /// `progress` is given the bytes done and the bytes in all, of the current checkpoint.
    pub async fn verify(
        &self,
        file: &FileName,
        mut progress: impl FnMut(u64, u64) + Send,
    ) -> Result<Vec<VerifyReport>, SheafError> {
        let reports = self.context.backend.verify(self, file, &mut progress).await;
        self.context.unless_unimported(file, reports).await
    }

    /// Fails unless all of checkpoint `number` can be read from the servers, if that is kept.
    pub(crate) async fn require_readable(
        &self,
        file: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        let reports = self.verify_on_servers(file, Some(number), &mut |_, _| {}).await?;
        let Some(error) = reports.into_iter().find_map(|report| report.unreadable) else {
            return Ok(());
        };
        let SheafError { status, message } = self.context.servers.explain(error);
        Err(status.because(format!(
            "checkpoint {number} of {file} cannot be read, so nothing was removed: {message}"
        )))
    }

    /// As [`Self::verify`], on servers, and of `only` one checkpoint if that is given.
    pub(crate) async fn verify_on_servers(
        &self,
        file: &FileName,
        only: Option<Checkpoint>,
        progress: Progress<'_>,
    ) -> Result<Vec<VerifyReport>, SheafError> {
        let (attempt, mut holds) = self.begin_attempt(file, Purpose::Repair).await?;
        holds.retain(|held| only.is_none_or(|number| held.number == number));
        let verify_all = async {
            let mut reports = Vec::new();
            let rosters = self.context.rosters_for_judging(Some(&attempt.policy));
            let mut retries = attempt.retry.start("verify");
            retries.need_all_servers();
            for checkpoint in holds {
                reports.push(
                    self.verify_checkpoint(&rosters, &checkpoint, &mut retries, progress).await?,
                );
            }
            Ok(reports)
        };
        let verify_in_time = attempt.retry.while_servers_last(verify_all);
        self.end_attempt(attempt.id, attempt.lease().throughout(verify_in_time).await).await
    }

    async fn verify_checkpoint(
        &self,
        rosters: &[Roster],
        checkpoint: &KeptCheckpoint,
        retries: &mut Retries<'_>,
        progress: Progress<'_>,
    ) -> Result<VerifyReport, SheafError> {
        // Each read may take seconds to fail for lack of servers, and there may be millions.
        let mut note = |error: Option<&SheafError>| match error.filter(|it| may_pass(it)) {
            Some(error) => retries.note_or_fail(error.clone()),
            None => Ok(()),
        };
        let (reader, root) = (self.context.server_reader(), &checkpoint.root);
        let mut report = VerifyReport::of(checkpoint);
        if self.share.is_first() {
            let (bad, _) =
                self.check(rosters, &reader, &root.parts, &Vec::from_iter(root.blobs())).await;
            report.add(&root.parts, &bad);
        }
        let manifest = reader.manifest(root).await.unwrap_or_else(|error| {
            report.unreadable = Some(error);
            Manifest::default()
        });
        if report.unreadable.is_none() {
            report.unreadable = reader.arrays(checkpoint).await.err();
        }
        note(report.unreadable.as_ref())?;
        let segments = self.share.of(&manifest);
        let parts = segments.iter().flat_map(|segment| &segment.parts);
        let total = report.stored_bytes + parts.map(|part| part.bytes).sum::<u64>();
        let checks = segments.iter().map(|segment| async {
            (&segment.parts, self.check_segment(rosters, &reader, segment).await)
        });
        let mut checks =
            futures::stream::iter(checks.collect::<Vec<_>>()).buffer_unordered(AT_ONCE);
        while let Some((parts, (bad, unreadable))) = checks.next().await {
            note(unreadable.as_ref())?;
            report.add(parts, &bad);
            report.unreadable = report.unreadable.or(unreadable);
            progress(report.stored_bytes, total);
        }
        Ok(report)
    }

    async fn check_segment(
        &self,
        rosters: &[Roster],
        reader: &Reader,
        segment: &Segment,
    ) -> (LostParts, Option<SheafError>) {
        let entries = reader.entries(segment).await;
        let mut blobs: Vec<_> = entries.iter().flatten().map(|entry| &entry.data).collect();
        if let Index::Stored(index) = &segment.index {
            blobs.push(index);
        }
        let (bad, mut unreadable) = self.check(rosters, reader, &segment.parts, &blobs).await;
        // Servers know only the stored bytes, and so cannot tell whether those give what was saved.
        for entry in entries.iter().flatten() {
            if matches!(entry.data, Blob::Encoded(_)) && unreadable.is_none() {
                unreadable = reader.read_entry(entry, ByteRange::ALL, None).await.err();
            }
        }
        (bad, entries.err().or(unreadable))
    }

    /// The servers check the bytes against their own checksums, and those are then compared with
    /// the index's. A blob with more bad parts than parity is read, to see whether it still can be.
    async fn check(
        &self,
        rosters: &[Roster],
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
        for roster in rosters {
            bad.extend(blobs.iter().flat_map(|blob| roster.crowded_parts(blob)));
        }
        (bad, unreadable)
    }
}
