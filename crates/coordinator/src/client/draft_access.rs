//! What any rank of an open can do with its draft, with no attempt of its own and no aggregator.
//!
//! - A rank stores segments under the attempt of the open, in an epoch of its own. Nothing of an
//!   open attempt is reclaimed, and the servers refuse the rank's writes once the attempt is over.
//! - The rank has each object sealed when it has written it. A part whose server did not say that
//!   it is sealed gets a boot that no server has, so the close rebuilds it.
//! - Segments become part of the draft in a new revision: one manifest and one compare-and-swap.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sheaf_core::draft::{DraftRecord, JobDraft, Revision, Stage, Writers, given_up};
use sheaf_core::durable::FIRST_RANK_EPOCH;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, Manifest, Part, Root, Segment};
use sheaf_core::layers::layers_of;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::retry::may_pass;
use sheaf_core::roster::Roster;
use sheaf_core::{AttemptId, ByteRange, Call, Checkpoint, Epoch, FileName, SheafError, timeouts};
use sheaf_core::{ObjectId, Rank, RunId, Status};
use sheaf_folder::StoredDraft;
use sheaf_net::Backoff;
use sheaf_store::{Image, SegmentReader, SegmentWriter, WriteOptions};

use super::following::{FollowingClient, FollowingReader};
use super::{StoreClient, Vouching};
use crate::attempt::Attempt;

/// What the ranks of an open must be told of it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DraftTicket {
    /// The attempt of the open.
    pub owner: AttemptId,
    /// The parity that the catalog asks for.
    pub parity: u8,
    /// The servers that can fail together, as the catalog has them.
    pub shared_domains: Roster,
    /// The draft when it was opened.
    pub revision: Revision,
    /// The checkpoint in `SHEAF_FROM` of which that revision is a copy, if it is.
    pub begun_from: Option<(Checkpoint, AttemptId)>,
}

/// One rank's access to a draft. It follows the cluster file. Clones share that, and their
/// numbering of objects.
#[derive(Clone)]
pub struct DraftAccess {
    pub(super) client: Arc<FollowingClient>,
    owner: AttemptId,
    draft: RunId,
    parity: u8,
    shared_domains: Arc<Roster>,
    /// In a folder, the directory that has all the objects of the draft.
    dir: String,
    epoch: Epoch,
    serials: Arc<AtomicU32>,
    first_serial: u32,
    /// Narrower groups take more space, so full servers are worked around only once this is set.
    has_made_room: Arc<AtomicBool>,
    may_retry: bool,
}

/// A change to a draft. Its fields are applied in the order in which they are listed.
#[derive(Debug, Default)]
pub struct DraftChange {
    /// A generation of the open's overlay, with its least size and its segments. They are left out
    /// if the draft has that generation.
    pub overlay: Option<(u64, u64, Vec<Arc<Segment>>)>,
    /// New segments. Where they overlap, the later one counts.
    pub segments: Vec<Arc<Segment>>,
    /// The file becomes at least this long.
    pub least_size: u64,
    /// The file becomes just this long.
    pub size: Option<u64>,
    /// Whether the change is for a sync, which lets the job's read-only opens see the draft.
    pub syncs: bool,
}

impl DraftChange {
    /// Whether `revision` already has all that is left of this change.
    pub fn is_done_on(&self, revision: &Revision) -> bool {
        let is_long_enough = self.least_size <= revision.checkpoint.size && self.size.is_none();
        self.overlay.is_none() && self.segments.is_empty() && is_long_enough
    }
}

impl StoreClient {
    /// Whether a collective save to `draft` is in progress. This is only a hint.
    pub async fn is_draft_busy(&self, draft: RunId) -> bool {
        self.context.backend.is_draft_busy(&self.context, draft).await
    }

    /// The access of one `rank` of the open that has this `ticket`.
    pub fn access(self, ticket: &DraftTicket, rank: Rank) -> DraftAccess {
        let (owner, epoch) = (ticket.owner, Epoch(FIRST_RANK_EPOCH.0 + rank.0));
        let dir = ticket.revision.checkpoint.root.dir.clone();
        DraftAccess {
            client: Arc::new(FollowingClient::new(self)),
            owner,
            draft: ticket.revision.draft,
            dir,
            parity: ticket.parity,
            shared_domains: Arc::new(ticket.shared_domains.clone()),
            epoch,
            serials: Arc::default(),
            first_serial: 0,
            has_made_room: Arc::default(),
            may_retry: true,
        }
    }
}

impl DraftAccess {
    /// Starts to use the servers that the cluster file has now.
    pub async fn update(&self) {
        self.client.not_older_than(Duration::ZERO).await;
    }

    /// The same access, for a call that has used up its time. Each step is tried once.
    pub fn without_retries(&self) -> Self {
        Self { may_retry: false, ..self.clone() }
    }

    /// The same access, for segments that are added only as a part of [`DraftChange::overlay`]. A folder
    /// can free those as soon as they are overwritten.
    pub fn for_overlay(&self) -> Self {
        Self { first_serial: StoredDraft::FIRST_SERIAL_ADDED_ONCE, ..self.clone() }
    }

    fn attempt<'a>(&self, client: &'a StoreClient) -> Attempt<'a> {
        let attempt = client.resume_attempt(self.owner);
        if !self.may_retry {
            attempt.retry.refuse(None);
        }
        attempt
    }

    /// A reader of the draft's segments.
    pub fn reader(&self) -> Arc<dyn SegmentReader> {
        Arc::new(FollowingReader::new(self.client.clone(), self.dir.clone()))
    }

    /// Whether some reads will have to be rebuilt from parity.
    pub fn is_degraded(&self) -> bool {
        !self.client.last().context.servers.down().is_empty()
    }

    /// A writer of a new object. It keeps the servers that the cluster file had at the last look.
    pub fn writer(&self) -> Arc<dyn SegmentWriter> {
        let serial = self.first_serial | self.serials.fetch_add(1, Relaxed);
        let object = ObjectId { attempt: self.owner, epoch: self.epoch, serial };
        let options = WriteOptions {
            dir: self.dir.clone(),
            parity: self.parity,
            shared_domains: Roster::clone(&self.shared_domains),
            may_narrow: self.has_made_room.load(Relaxed),
            ..Default::default()
        };
        self.client.last().context.storage.writer(object, options)
    }

    /// Does `step`, and again for as long as its error may pass.
    pub async fn retrying<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        mut step: impl FnMut() -> F,
    ) -> Result<T, SheafError> {
        let first = self.client.last();
        let policy = self.attempt(&first).retry.without_probes();
        let mut retries = policy.start("draft");
        let mut has_lacked_room = false;
        loop {
            let context = &self.client.recent().await.context;
            let refusals = context.servers.out_of_touch_refusals();
            let error = match step().await {
                Ok(done) => return Ok(done),
                Err(error) => context.servers.explain(error),
            };
            if context.backend.has_lost_draft(self.owner.run, self.draft).await {
                return Err(given_up(self.owner));
            }
            if error.status == Status::NoSpace {
                if std::mem::replace(&mut has_lacked_room, true) {
                    Box::pin(context.free_kept_versions(true)).await;
                }
                context.make_room(self.owner, &BTreeSet::new(), true).await.ok();
                self.has_made_room.store(true, Relaxed);
            }
            // Servers take no write while the catalog is away, and that must only delay a job.
            let is_out_of_touch = context.servers.out_of_touch_refusals() > refusals;
            if is_out_of_touch && self.may_retry && may_pass(&error) {
                let ask = || context.ledger.fences(self.owner);
                policy.watch(context.ledger.retry_unless_denied(ask)).await?;
            }
            retries.wait_or_fail(error).await?;
        }
    }

    /// Stores a window. A writer never again uses a server that has refused it, so after an error
    /// the window goes in an object of its own, whose parts are given too.
    pub async fn put(
        &self,
        writer: &dyn SegmentWriter,
        extents: Extents,
        bytes: Bytes,
    ) -> Result<(Entry, Vec<Part>), SheafError> {
        if let Ok(data) = writer.put_window(&extents, bytes.clone()).await {
            return Ok((Entry { extents, data }, Vec::new()));
        }
        let put_apart = async || {
            let writer = self.writer();
            Ok((writer.put_window(&extents, bytes.clone()).await?, writer.close().await?))
        };
        let (data, parts) = self.retrying(&put_apart).await?;
        Ok((Entry { extents, data }, parts))
    }

    /// Makes a durable segment of what [`Self::put`] has stored with `writer`.
    pub async fn finish(
        &self,
        writer: &dyn SegmentWriter,
        stored: Vec<(Entry, Vec<Part>)>,
    ) -> Result<Arc<Segment>, SheafError> {
        let mut segment = self.store_index(writer, stored).await?;
        self.seal(&mut Arc::make_mut(&mut segment).parts).await;
        Ok(segment)
    }

    /// As [`Self::finish`], but seals nothing.
    pub(super) async fn store_index(
        &self,
        writer: &dyn SegmentWriter,
        stored: Vec<(Entry, Vec<Part>)>,
    ) -> Result<Arc<Segment>, SheafError> {
        let (entries, parts): (Vec<_>, Vec<_>) = stored.into_iter().unzip();
        match writer.finish(&entries, &parts.concat()).await {
            Ok(segment) => Ok(segment),
            Err(_) => {
                // If the windows are in doubt, and not only the index, this fails too.
                let parts = [parts.concat(), writer.close().await?].concat();
                let apart = async || self.writer().finish(&entries, &parts).await;
                self.retrying(&apart).await
            }
        }
    }

    /// Seals those of the `parts` that are not `sealed` already.
    pub(super) async fn seal_rest(&self, parts: &mut [Part], sealed: &BTreeSet<Part>) {
        let places = Vec::from_iter(parts.iter_mut().filter(|part| !sealed.contains(part)));
        let mut rest = Vec::from_iter(places.iter().map(|part| **part));
        self.seal(&mut rest).await;
        places.into_iter().zip(rest).for_each(|(place, part)| *place = part);
    }

    async fn seal(&self, parts: &mut [Part]) {
        let context = &self.client.recent().await.context;
        context.backend.seal(context, parts).await;
    }

    /// The newest revision of the `draft`.
    pub async fn newest(&self, draft: RunId, syncs: bool) -> Result<Revision, SheafError> {
        let client = self.client.recent().await;
        client.context.backend.newest_revision(&self.attempt(&client), draft, syncs).await
    }

    /// Tells the draft's other members that the open has reached a `stage`.
    pub async fn note_stage(&self, stage: Stage) -> Result<(), SheafError> {
        let client = self.client.recent().await;
        client.context.backend.note_stage(&self.attempt(&client), self.draft, stage).await
    }

    /// Tells the store of an `error` in using this draft of `file`. It may show that checkpoints have rotted.
    pub async fn note_rot(&self, file: &FileName, error: &SheafError) {
        self.client.last().context.backend.note_rot(file, &self.dir, error).await;
    }

    /// For a process that can close a handle without the open's rank zero, which would not know of
    /// a failure. Gives nothing if the store needs no such thing.
    pub async fn vouch(&self) -> Result<Option<Vouching>, SheafError> {
        let context = &self.client.last().context;
        let id = RunId(context.host.random());
        let Some(voucher) = context.backend.voucher(&self.dir, id) else { return Ok(None) };
        self.retrying(|| voucher.enlist()).await?;
        Ok(Some(Vouching::start(&context.host, voucher)))
    }

    /// The draft's record, if the open can still commit it to `file`.
    ///
    /// # Errors
    /// [`Status::PeerLost`] or [`Status::Conflict`] if it never can.
    pub async fn current(&self, file: &FileName) -> Result<DraftRecord, SheafError> {
        let client = self.client.recent().await;
        client.context.backend.current_draft(&self.attempt(&client), file, self.draft).await
    }

    /// For a read-only open of `file`, takes in what has been synced or committed since.
    pub async fn follow(
        &self,
        file: &FileName,
        job: JobDraft,
        writers: Writers,
    ) -> Result<Revision, SheafError> {
        let client = self.client.recent().await;
        client.context.backend.follow_draft(&self.attempt(&client), file, job, writers).await
    }

    /// Applies as much of `change` as fits in one revision, on top of `known` or a newer revision.
    /// Takes what was applied out of `change`. Gives the new revision and its [`Self::excess`].
    pub async fn revise(
        &self,
        mut known: Revision,
        change: &mut DraftChange,
    ) -> Result<(Revision, u64), SheafError> {
        let context = &self.client.last().context;
        let mut backoff = Backoff::up_to(timeouts::draft_retry_pause(&context.cluster));
        let mut access = self.clone();
        loop {
            change.overlay.take_if(|(generation, ..)| *generation <= known.overlay);
            if change.is_done_on(&known) {
                return Ok((self.newest(known.draft, change.syncs).await?, 0));
            }
            let (new, count, excess) = match access.next_revision(&known, change).await {
                Ok(next) => next,
                Err(error) if may_pass(&error) && !access.may_retry => return Err(error),
                Err(error) => {
                    // Such an error has taken all the time that servers are waited for.
                    access.may_retry &= !may_pass(&error);
                    // The revision may have been replaced, and then reclaimed.
                    let newest = self.newest(known.draft, false).await?;
                    if newest.checkpoint == known.checkpoint {
                        return Err(error);
                    }
                    known = newest;
                    continue;
                }
            };
            let client = self.client.recent().await;
            known = context
                .backend
                .revise_draft(&self.attempt(&client), &known, &new, change.syncs)
                .await?;
            if known.checkpoint.root.parts == new.checkpoint.root.parts {
                (change.overlay, change.size, change.least_size) = (None, None, 0);
                change.segments.drain(..count);
                return Ok((known, excess));
            }
            backoff.wait(&context.host).await;
            known = self.newest(known.draft, false).await?;
        }
    }

    /// Stores the manifest that `change` makes of `old`. Gives the revision, how many of the
    /// change's segments it has, and its [`Self::excess`].
    async fn next_revision(
        &self,
        old: &Revision,
        change: &DraftChange,
    ) -> Result<(Revision, usize, u64), SheafError> {
        // A file that is emptied needs nothing of the old one, which may be damaged.
        let mut image = match change.size {
            Some(0) => Manifest::default(),
            _ => self.manifest(&old.checkpoint.root).await?,
        };
        let (overlay, least_size, small) =
            change.overlay.clone().unwrap_or((old.overlay, 0, Vec::new()));
        let (new, count) = layers_of(&[&small[..], &change.segments].concat(), small.len());
        let ends = new.bands().map(|band| band.hull().end);
        let sizes = ends.chain([least_size, change.least_size]);
        let size = change.size.unwrap_or(sizes.fold(old.checkpoint.size, u64::max));
        let hidden = self.hidden_by(&new, &image).await?;
        image = image.under(new, &hidden).cut_to(ByteRange::new(0, size));
        let number = Checkpoint(old.checkpoint.number.0 + 1);
        let attempt = AttemptId { call: Call(number.0), ..self.owner };
        let (root, arrays) = (self.store(&image).await?, Default::default());
        let checkpoint =
            KeptCheckpoint { number, attempt, size, root, arrays, ..old.checkpoint.clone() };
        let excess = image.excess(&self.client.last().context.cluster, size);
        Ok((Revision { checkpoint, overlay, ..old.clone() }, count - small.len(), excess))
    }

    /// Zero unless `revision` should be compacted before more is added. Compaction lowers it.
    pub async fn excess(&self, revision: &Revision) -> Result<u64, SheafError> {
        let image = self.manifest(&revision.checkpoint.root).await?;
        Ok(image.excess(&self.client.last().context.cluster, revision.checkpoint.size))
    }

    /// Reads a manifest, waiting a while for servers to return if that is what it takes.
    pub async fn manifest(&self, root: &Root) -> Result<Manifest, SheafError> {
        let client = self.client.recent().await;
        self.attempt(&client).manifest(root).await
    }

    /// The ranges of a stripe or more in which `new` has every byte. They are looked for only if
    /// `old` may have enough bytes there to be worth dropping.
    async fn hidden_by(
        &self,
        new: &Manifest,
        old: &Manifest,
    ) -> Result<Vec<ByteRange>, SheafError> {
        /// Extents that are read of each layer at a time.
        const BATCH: usize = 1024;
        let (stripe, mut hidden) =
            (self.client.last().context.cluster.stripe, Vec::<ByteRange>::new());
        let (image, mut rest) = (Image::new(self.reader(), new.clone()), ByteRange::ALL);
        let is_worth_it = old.bytes_under(new) >= stripe;
        while is_worth_it && !rest.is_empty() {
            let (until, held) = self.retrying(|| image.list_all(rest, BATCH)).await?;
            for range in held {
                match hidden.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    Some(short) if short.len() < stripe => *short = range,
                    _ => hidden.push(range),
                }
            }
            rest.start = until;
        }
        hidden.retain(|range| range.len() >= stripe);
        Ok(hidden)
    }

    async fn store(&self, manifest: &Manifest) -> Result<Root, SheafError> {
        let try_once = async || {
            let mut root = self.writer().root(manifest).await?;
            self.seal(&mut root.parts).await;
            Ok(root)
        };
        self.retrying(&try_once).await
    }
}
