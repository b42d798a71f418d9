//! Writing stripes into open objects.
//!
//! A stripe is always written whole, from its start, so that its checksums are made in one pass.
//! The link makes that pass as the bytes arrive, and it also shows whether it was damaged on the way.
//! A write that supplies less than that pays for reading the rest. The fence is checked once more
//! just before each stripe is written, however long the write has queued or an earlier call has hung.
//!
//! The process may be paused between that check and the disk. So the fence is also checked after
//! the write, and an object that was fenced meanwhile is removed before the writer gets its answer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::codec::{RunningSums, checksum};
use sheaf_core::message::server::{ServerError, Stored, Write};
use sheaf_core::{ByteRange, ObjectId};
use sheaf_net::{Buffer, Incoming, Permit, Step};

use crate::disk_queue::User;
use crate::format::{Checksums, Geometry, Kind, Trailer};
use crate::model::Charge;
use crate::objects::{Object, Objects, Open, SharedObject, State, StripeLock};
use crate::server::Server;

/// The part of a write that falls within one stripe.
struct Cut {
    slot: u32,
    start: u64,
    bytes: Bytes,
    /// Those of a stripe that has just these bytes.
    checksums: Checksums,
}

/// A [`Cut`] that has its stripe's lock, and knows what the stripe held.
struct Patch {
    slot: u32,
    range: ByteRange,
    bytes: Bytes,
    checksums: Checksums,
    old: Option<Checksums>,
    /// The stripe as it is to be, while the fence lease is renewed. Reading it may take longer than any lease.
    merged: Mutex<Option<Buffer>>,
    _lock: StripeLock,
}

impl Patch {
    fn old_length(&self) -> u64 {
        self.old.as_ref().map_or(0, Checksums::length)
    }

    /// Whether the stripe will have bytes that this does not supply.
    fn is_partial(&self) -> bool {
        self.range.start > 0 || self.range.end < self.old_length()
    }
}

/// A write that has all that it needs but the disk.
struct Ready {
    patches: Vec<Patch>,
    /// How many of them have been written.
    applied: AtomicUsize,
    stored: Mutex<Stored>,
    _scratch: Option<Permit>,
    object: SharedObject,
}

impl Server {
    pub(crate) async fn write(
        self: Arc<Self>,
        Incoming { request: write, bulk, unchecked, link }: Incoming<Write>,
    ) -> Result<Stored, ServerError> {
        let _place = self.enter()?;
        let (sent, found) = unchecked.map(|sums| (sums.sent, sums.found)).unzip();
        let cuts = split(self.geometry, write.offset, bulk.clone(), found)
            .ok_or_else(|| ServerError::Failed("the write is too long, or too far out".into()))?;
        if sent.is_some_and(|sent| sent != checksum_of(&bulk, &cuts)) {
            let why = "a write's bulk data was damaged on the way";
            tracing::warn!("{why}, so its link is closed");
            // The writer must take this for a fault of the network, and not of this server.
            link.close();
            return Err(ServerError::Failed(why.into()));
        }
        let outcome = self.write_unless_fenced(write, cuts).await;
        if outcome == Err(ServerError::Fenced) {
            self.counters.lock().fenced_writes += 1;
        }
        outcome
    }

    async fn write_unless_fenced(
        self: &Arc<Self>,
        write: Write,
        cuts: Vec<Cut>,
    ) -> Result<Stored, ServerError> {
        let bytes = cuts.iter().map(|cut| cut.bytes.len() as u64).sum();
        self.fences.admit(write.object).await?;
        // A write of nothing only asks whether this server is in touch with the catalog, and must leave no file.
        if cuts.is_empty() {
            return Ok(Stored { boot: self.boot, ..Stored::default() });
        }
        self.require_working_disk()?;
        self.seal_early().await;
        let ready = Arc::new(self.prepare(&write, cuts).await?);
        self.host.step(Step::ServerWriting).await;
        loop {
            // While the write queued, its epoch may have been fenced, or the fence lease lapsed.
            let mut admitted =
                self.disk_queue.admit(User::Writer(write.object.attempt), bytes).await;
            let shared = ready.clone();
            let has_used_disk = self.on_disk(move |server| {
                let room = server.reserve.admit(&*server.disk, server.geometry.stripe);
                let Some(verdict) = server.fences.verdict(shared.object.id) else {
                    return Ok(false);
                };
                let outcome = verdict.and(room).and_then(|_room| server.apply(&shared));
                admitted.note_outcome(outcome.is_ok());
                outcome.map(|()| true)
            });
            let has_used_disk = match has_used_disk.await {
                Err(ServerError::NoSpace) if self.free_leftovers().await => false,
                outcome => outcome?,
            };
            let verdict = self.fences.admit(write.object).await;
            if has_used_disk && verdict == Err(ServerError::Fenced) {
                self.on_disk(move |server| server.discard_fenced(&ready.object)).await;
                return Err(ServerError::Fenced);
            }
            if verdict.is_err()
                || has_used_disk && ready.applied.load(Relaxed) == ready.patches.len()
            {
                return verdict.map(|()| *ready.stored.lock());
            }
        }
    }

    /// Drops an open object that has taken a write too late. This blocks.
    fn discard_fenced(&self, object: &Object) {
        *object.state.lock() = State::Dropped(ServerError::Fenced);
        // If this fails, the file goes when the attempt's objects are reclaimed.
        self.remove_files(object.id).ok();
    }

    /// Takes the locks, and waits for as long as the [cost model](crate::model) says.
    async fn prepare(
        self: &Arc<Self>,
        write: &Write,
        cuts: Vec<Cut>,
    ) -> Result<Ready, ServerError> {
        let open = |objects: &mut Objects, id| objects.get_or_open(id, self.boot);
        let object = self.look_up(write.object, open).await?.shared().await;
        let (mut patches, mut charge) = (Vec::new(), Charge::default());
        for Cut { slot, start, bytes, checksums } in cuts {
            let mut lock = object.lock(slot).await?;
            if lock.replace(write.client).is_some_and(|holder| holder != write.client) {
                self.counters.lock().lock_revocations += 1;
                charge.revocations += 1;
            }
            let old = object.if_open(|open| open.trailer.stripes.get(&slot).cloned())?;
            let range = ByteRange::at(start, bytes.len() as u64);
            let patch =
                Patch { slot, range, bytes, checksums, old, merged: Mutex::default(), _lock: lock };
            charge.bytes += if patch.is_partial() { 2 * self.geometry.stripe } else { range.len() };
            patches.push(patch);
        }
        self.costs.pay(charge).await;
        let mut scratch = None;
        if patches.iter().any(Patch::is_partial) {
            scratch = Some(self.scratch.reserve(2 * self.geometry.stripe as usize).await);
        }
        let (applied, stored) = Default::default();
        Ok(Ready { patches, applied, stored, _scratch: scratch, object })
    }

    /// Writes the patches that are left, for as long as the writer is known not to be fenced.
    fn apply(
        &self,
        Ready { patches, applied, stored, object, .. }: &Ready,
    ) -> Result<(), ServerError> {
        // The object may have been opened just after a failure dropped all the others.
        self.require_working_disk()?;
        object.if_open(|_| ())?;
        let name = Kind::Open.name(object.id);
        let create =
            || self.disk.create(&name).map_err(|error| self.handle_disk_error(object, &error));
        object.created.get_or_init(create).clone()?;
        for patch in &patches[applied.load(Relaxed)..] {
            let written = self.patch(object.id, &name, patch);
            let written = written.map_err(|error| self.handle_disk_error(object, &error))?;
            let Some(checksums) = written else { break };
            applied.fetch_add(1, Relaxed);
            *stored.lock() = object.if_open(|open| self.count(open, patch, checksums))?;
            self.store_receipts(object.id.attempt);
            let mut counters = self.counters.lock();
            counters.bytes_written += patch.range.len();
            counters.partial_stripe_writes += u64::from(patch.is_partial());
        }
        Ok(())
    }

    /// Counts a `patch` that has been written.
    fn count(&self, open: &mut Open, patch: &Patch, checksums: Checksums) -> Stored {
        let Open { trailer, follows, .. } = open;
        let after = (trailer.taken > 0).then_some((trailer.boot, trailer.taken));
        (trailer.boot, trailer.taken) = (self.boot, trailer.taken + patch.range.len());
        trailer.stripes.insert(patch.slot, checksums.clone());
        let added = Trailer { stripes: [(patch.slot, checksums)].into(), ..*trailer };
        self.note_written(after, added, patch.old.is_none() && patch.range.start == 0);
        Stored { boot: self.boot, taken: trailer.taken, follows: *follows }
    }

    /// Gives nothing, and writes nothing, if the writer of `id` may have been fenced by now.
    fn patch(&self, id: ObjectId, name: &str, patch: &Patch) -> io::Result<Option<Checksums>> {
        let merge = || patch.merged.lock().take().map_or_else(|| self.merge(name, patch), Ok);
        let merged = patch.is_partial().then(merge).transpose()?;
        let stripe = merged.as_deref().unwrap_or(&patch.bytes);
        let checksums = match merged {
            Some(_) => Checksums::of(stripe, self.geometry),
            None => patch.checksums.clone(),
        };
        // The disk may have hung as the file was made, as the stripe was read, or in the previous patch.
        if self.fences.verdict(id) != Some(Ok(())) {
            *patch.merged.lock() = merged;
            return Ok(None);
        }
        self.disk.write(name, self.geometry.offset(patch.slot), stripe)?;
        Ok(Some(checksums))
    }

    /// The stripe as the patch leaves it. Bytes that nobody has written are zero.
    fn merge(&self, name: &str, patch: &Patch) -> io::Result<Buffer> {
        let old = match &patch.old {
            Some(old) => {
                self.read_blocks(name, patch.slot, old, ByteRange::new(0, old.length()))?
            }
            None => Bytes::new(),
        };
        let mut stripe = Buffer::new(patch.range.end.max(patch.old_length()) as usize)?;
        stripe[..old.len()].copy_from_slice(&old);
        stripe[old.len()..].fill(0);
        stripe[patch.range.indices()].copy_from_slice(&patch.bytes);
        Ok(stripe)
    }
}

/// The CRC-32C of `bulk`, which has been split into `cuts`.
fn checksum_of(bulk: &[u8], cuts: &[Cut]) -> u32 {
    match cuts {
        [only] => only.checksums.whole(),
        _ => checksum(bulk),
    }
}

/// Cuts a write where it crosses into the next stripe. If it does not, the `sums` of its link serve.
fn split(
    geometry: Geometry,
    mut offset: u64,
    mut bulk: Bytes,
    mut sums: Option<RunningSums>,
) -> Option<Vec<Cut>> {
    if bulk.len() as u64 > geometry.stripe {
        return None;
    }
    let mut cuts = Vec::new();
    while !bulk.is_empty() {
        let (slot, start) = geometry.locate(offset)?;
        let length = (geometry.stripe - start).min(bulk.len() as u64);
        let bytes = bulk.split_to(length as usize);
        let checksums = match sums.take() {
            Some(sums) if bulk.is_empty() => Checksums::summed(sums),
            _ => Checksums::of(&bytes, geometry),
        };
        cuts.push(Cut { slot, start, checksums, bytes });
        offset += length;
    }
    Some(cuts)
}
