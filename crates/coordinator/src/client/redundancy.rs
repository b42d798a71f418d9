//! Finding the files that lack some of their redundancy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use sheaf_catalog::Snapshot;
use sheaf_core::catalog_log::{Head, Policy};
use sheaf_core::image::{Manifest, Part, Root};
use sheaf_core::message::server::Health;
use sheaf_core::reclaim::manifest_batches;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::roster::Roster;
use sheaf_core::{FileName, ServerId, SheafError};

use super::StoreClient;
use crate::crowding::Crowding;

/// Parts that are gathered before the servers are asked to confirm them.
const PARTS_AT_ONCE: usize = 1 << 16;

/// The parts of a file's checkpoints.
#[derive(Default)]
struct FileParts {
    parts: BTreeSet<Part>,
    /// The size of what has a manifest or an index that cannot be read, so that too little is known.
    unknown_bytes: u64,
}

impl FileParts {
    fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum::<u64>() + self.unknown_bytes
    }
}

/// A file that lacks redundancy.
pub(crate) struct DegradedFile {
    pub bytes: u64,
    /// The servers that do not confirm their parts.
    pub servers: BTreeSet<ServerId>,
}

impl StoreClient {
    /// How each server is, of those that answer.
    pub async fn server_health(&self) -> BTreeMap<ServerId, Health> {
        self.context.servers.health().await
    }

    /// How many stored bytes of kept checkpoints no server in service confirms just now.
    pub async fn degraded_bytes(&self) -> Result<u64, SheafError> {
        let mut snapshot = self.context.snapshot().await?;
        let degraded = self.degraded_since(&mut snapshot).await?;
        let Head { policy, copied, position, .. } = &snapshot.head;
        let is_tiny = policy.as_ref().is_some_and(Policy::reads_with_fewer_than_it_commits);
        // Until the catalog knows that its last change is durable, such as the repair that has just
        // ended, one loss in a tiny cluster leaves readers unable to tell that it was.
        if degraded.is_empty() && is_tiny && !snapshot.files.is_empty() && *copied < position.index
        {
            self.context.ledger.maintain_log().await?;
        }
        Ok(degraded.values().map(|file| file.bytes).sum())
    }

    /// A number that rises with each manifest that [`Self::degraded_bytes`] has been able to read.
    pub fn counting_steps(&self) -> u64 {
        self.counting_steps.load(Relaxed)
    }

    fn note_step(&self) {
        self.counting_steps.fetch_add(1, Relaxed);
    }

    /// Every file that lacks redundancy just now.
    pub(super) async fn all_degraded_files(
        &self,
    ) -> Result<BTreeMap<FileName, DegradedFile>, SheafError> {
        self.degraded_since(&mut self.context.snapshot().await?).await
    }

    /// Every file that lacks redundancy in `snapshot`, which may be brought up to date meanwhile.
    async fn degraded_since(
        &self,
        snapshot: &mut Snapshot,
    ) -> Result<BTreeMap<FileName, DegradedFile>, SheafError> {
        // A checkpoint may expire and be reclaimed while the servers are asked, which looks like a
        // loss. So a degraded file that has changed meanwhile is checked again.
        const TRIES: usize = 3;
        let judge = async |snapshot: &Snapshot, names: BTreeSet<FileName>| {
            let rosters = self.context.rosters_for_judging(snapshot.head.policy.as_ref());
            self.degraded_in(&rosters, snapshot, &names).await
        };
        let mut degraded = judge(snapshot, snapshot.files.keys().cloned().collect()).await;
        for _ in 1..TRIES {
            if degraded.is_empty() {
                break;
            }
            let update = self.context.ledger.update(snapshot).await?;
            let is_stale = |name: &&FileName| update.is_whole || update.files.contains_key(*name);
            let stale: BTreeSet<_> = degraded.keys().filter(is_stale).cloned().collect();
            stale.iter().for_each(|name| _ = degraded.remove(name));
            degraded.extend(judge(snapshot, stale).await);
        }
        Ok(degraded)
    }

    /// Those of the files `names` that lack redundancy by the catalog's list, which repair goes by.
    pub(crate) async fn degraded_files(
        &self,
        snapshot: &Snapshot,
        names: &BTreeSet<FileName>,
    ) -> BTreeMap<FileName, DegradedFile> {
        let roster = snapshot.head.policy.as_ref().map(|policy| policy.roster.shared_domains());
        self.degraded_in(roster.as_slice(), snapshot, names).await
    }

    /// Those of the files `names` that lack redundancy by this host's list, unless that is the catalog's.
    pub(crate) async fn crowded_by_own_list(
        &self,
        snapshot: &Snapshot,
        names: &BTreeSet<FileName>,
    ) -> BTreeMap<FileName, DegradedFile> {
        let rosters = self.context.rosters_for_judging(snapshot.head.policy.as_ref());
        let Some(own) = rosters.get(1).filter(|own| !own.0.is_empty()) else {
            return BTreeMap::new();
        };
        let files = names.iter().filter_map(|name| snapshot.files.get_key_value(name));
        self.crowded_files(own, files.collect()).await
    }

    /// Those of the files `names` that lack redundancy by any of these lists of shared domains.
    async fn degraded_in(
        &self,
        rosters: &[Roster],
        snapshot: &Snapshot,
        names: &BTreeSet<FileName>,
    ) -> BTreeMap<FileName, DegradedFile> {
        let files = names.iter().filter_map(|name| snapshot.files.get_key_value(name));
        let weighed = files.map(|(name, file)| {
            (
                (name, file),
                file.checkpoints.iter().map(|checkpoint| checkpoint.root.blob.length()).sum(),
            )
        });
        let (mut degraded, mut unconfirmed, mut parts) = (BTreeMap::new(), Vec::new(), 0);
        for batch in manifest_batches(weighed) {
            let reads = batch.into_iter().map(|(name, file)| self.parts_of(name, file));
            for (name, found) in join_all(reads).await {
                parts += found.parts.len();
                unconfirmed.push((name, found));
            }
            if parts >= PARTS_AT_ONCE {
                degraded.append(&mut self.confirm(std::mem::take(&mut unconfirmed)).await);
                parts = 0;
            }
        }
        degraded.append(&mut self.confirm(unconfirmed).await);
        for roster in rosters.iter().filter(|roster| !roster.0.is_empty()) {
            // Only the files whose servers all answer, since each read of another could take seconds.
            let files = names.iter().filter_map(|name| snapshot.files.get_key_value(name));
            let rest = Vec::from_iter(files.filter(|(name, _)| !degraded.contains_key(*name)));
            degraded.append(&mut self.crowded_files(roster, rest).await);
        }
        degraded
    }

    /// Those of the `files` whose groups have several stripes in one failure domain, or may have.
    async fn crowded_files(
        &self,
        roster: &Roster,
        files: Vec<(&FileName, &File)>,
    ) -> BTreeMap<FileName, DegradedFile> {
        let weighed = files.into_iter().flat_map(|(name, file)| {
            file.checkpoints.iter().map(move |kept| ((name, kept), kept.root.blob.length()))
        });
        let mut found = BTreeMap::<&FileName, FileParts>::new();
        let (mut seen, mut seen_in) = (BTreeSet::new(), None);
        for batch in manifest_batches(weighed) {
            let reads = batch.iter().map(|(_, kept)| self.manifest_if_readable(&kept.root));
            let manifests = join_all(Vec::from_iter(reads)).await;
            let mut unseen = Vec::new();
            for (&(name, kept), manifest) in batch.iter().zip(&manifests) {
                if seen_in.replace(name) != Some(name) {
                    seen.clear();
                }
                if manifest.is_none() {
                    found.entry(name).or_default().unknown_bytes += kept.declared.max(1);
                }
                let mut segments = manifest.as_ref().map(Manifest::segments).unwrap_or_default();
                segments.retain(|id, _| seen.insert(*id));
                unseen.push(segments);
            }
            let all = Vec::from_iter(unseen.iter().flat_map(BTreeMap::values).map(Arc::as_ref));
            let Crowding { parts: mut crowded, unread } =
                self.context.crowded_parts(roster, &all).await;
            for ((name, KeptCheckpoint { root, .. }), segments) in batch.into_iter().zip(&unseen) {
                for segment in segments.values().filter(|segment| unread.contains(&segment.id)) {
                    found.entry(name).or_default().unknown_bytes += segment.bytes.max(1);
                }
                crowded.extend(root.blobs().flat_map(|blob| roster.crowded_parts(blob)));
                let parts = segments.values().flat_map(|segment| &segment.parts).chain(&root.parts);
                for part in parts.filter(|part| crowded.contains(&(part.server, part.object))) {
                    found.entry(name).or_default().parts.insert(*part);
                }
            }
        }
        let summarise = |(name, found): (&FileName, FileParts)| {
            let (bytes, servers) = (found.bytes(), found.parts.iter().map(|part| part.server));
            (bytes > 0).then(|| (name.clone(), DegradedFile { bytes, servers: servers.collect() }))
        };
        found.into_iter().filter_map(summarise).collect()
    }

    async fn manifest_if_readable(&self, root: &Root) -> Option<Manifest> {
        self.context.reader(root).manifest(root).await.ok().inspect(|_| self.note_step())
    }

    /// All the parts of a file, none of them confirmed yet.
    async fn parts_of(&self, name: &FileName, file: &File) -> (FileName, FileParts) {
        let mut found = FileParts::default();
        for KeptCheckpoint { root, declared, .. } in &file.checkpoints {
            found.parts.extend(&root.parts);
            match self.context.manifest_parts(root).await.inspect(|_| self.note_step()) {
                Some(parts) => found.parts.extend(parts),
                None => found.unknown_bytes += declared.max(&1),
            }
        }
        (name.clone(), found)
    }

    /// Asks the servers for the parts of all these files at once, and gives those that lack any.
    async fn confirm(&self, files: Vec<(FileName, FileParts)>) -> BTreeMap<FileName, DegradedFile> {
        let parts: Vec<_> = files.iter().flat_map(|(_, found)| found.parts.clone()).collect();
        let lacking = self.context.servers.confirm(parts.into_iter()).await;
        let summarise = |(name, mut found): (FileName, FileParts)| {
            found.parts.retain(|part| {
                self.context.is_retired(part.server)
                    || lacking.contains_key(&(part.server, part.object))
            });
            let (bytes, servers) = (found.bytes(), found.parts.iter().map(|part| part.server));
            (bytes > 0).then(|| (name, DegradedFile { bytes, servers: servers.collect() }))
        };
        files.into_iter().filter_map(summarise).collect()
    }
}
