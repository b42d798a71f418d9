//! Rebuilding the lost stripes of a segment on other servers, so that it has all its parity again.
//!
//! A rebuild works in *passes*. Each writes one new object and has it sealed, and the next writes again
//! what a restart has taken in between. So each pass has less to lose, and servers that restart one after
//! another cost no further round of the whole save.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use sheaf_core::encoded::Encoded;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, Group, Index, LostParts, Part, Root, Segment, Stripe};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::{Budget, Buffer, Permit};

use super::Servers;
use super::parity::{ChecksummedStripe, Shape};
use super::reader::{Reader, RebuildMemory};
use super::remote::EarlySeal;
use super::writer::Writer;
use crate::backend::used_by;
use crate::encode::encode_again;
use crate::{SegmentReader, SegmentWriter};

/// Entries at a time, if the memory allows.
const AT_ONCE: usize = 16;
/// A rebuild fails after so many passes in a row that lose all that they write. Each is half the last.
const MOST_FRUITLESS_PASSES: u32 = 16;

/// Where the bytes of a segment came from, while they are still there.
#[async_trait]
pub trait Originals: Sync {
    /// The bytes of the file at `extents`, back to back, unless they cannot be had.
    async fn take(&self, extents: &Extents) -> Option<Bytes>;
}

/// What a rebuild works with.
pub struct Rebuild<'a> {
    /// Reads what is left.
    pub reader: &'a Reader,
    /// Gives the writer of a new object, with this serial number.
    pub writer: &'a (dyn Fn(u32) -> Writer + Sync),
    /// For the stripes on their way.
    pub memory: &'a Budget,
    /// Spares it the reading of a whole group for each stripe.
    pub originals: Option<&'a dyn Originals>,
    /// Is told the length of each group that has been rebuilt.
    pub progress: &'a (dyn Fn(u64) + Sync),
}

/// A segment or a manifest, with the same bytes as before.
pub struct Rebuilt<T> {
    /// Where it is now.
    pub stored: T,
    /// The parts that have been sealed. The caller must see to any other that is new.
    pub sealed: Vec<Part>,
    /// The bytes that were sent.
    pub traffic: u64,
}

/// Stored bytes, and where in the file they belong if they are an entry's.
struct Stored<'s> {
    blob: &'s mut Blob,
    extents: Option<&'s Extents>,
}

impl<'s> Stored<'s> {
    fn of_entry(Entry { extents, data }: &'s mut Entry) -> Self {
        Self { blob: data, extents: Some(extents) }
    }

    fn of_metadata(blob: &'s mut Blob) -> Self {
        Self { blob, extents: None }
    }

    fn lost_stripes(&self, lost: &LostParts) -> usize {
        self.blob.stripes().filter(|stripe| is_lost(stripe, lost)).count()
    }
}

impl<'a> Rebuild<'a> {
    /// A rebuild from what the servers have, that reports no progress.
    pub fn new(
        reader: &'a Reader,
        writer: &'a (dyn Fn(u32) -> Writer + Sync),
        memory: &'a Budget,
    ) -> Self {
        Self { reader, writer, memory, originals: None, progress: &drop }
    }

    /// A copy of `segment` that uses none of the `lost` parts.
    pub async fn segment(
        &self,
        segment: &Segment,
        lost: &LostParts,
    ) -> Result<Rebuilt<Arc<Segment>>, SheafError> {
        let mut passes = Passes::new(self, lost.clone(), segment.parts.clone());
        let writer = passes.next_writer();
        if is_parity_quicker(segment, lost, &writer) {
            let attempt = writer.object().attempt;
            self.reader.shun(lost.iter().copied().filter(|(_, object)| object.attempt == attempt));
        }
        let mut entries = self.reader.entries(segment).await?;
        passes.mend(entries.iter_mut().map(Stored::of_entry).collect()).await?;

        let mut copy = Arc::unwrap_or_clone(writer.finish(&entries, &passes.parts).await?);
        if let Index::Stored(index) = &mut copy.index {
            passes.seal_written(&writer).await?;
            passes.mend(vec![Stored::of_metadata(index)]).await?;
            let blobs = entries.iter().map(|entry| &entry.data).chain([&*index]);
            copy.parts = used_by(blobs, passes.parts.clone());
        }
        Ok(passes.finish(Arc::new(copy)))
    }

    /// Has a manifest sealed that has just been written to `root`, and moves what it has lost meanwhile.
    pub async fn sealed_root(&self, mut root: Root) -> Result<Rebuilt<Root>, SheafError> {
        let mut passes = Passes::new(self, LostParts::new(), Vec::new());
        let writer = passes.next_writer();
        passes.seal(writer.servers(), root.parts.clone()).await;
        let blobs = [&mut root.blob].into_iter().chain(root.list.as_deref_mut());
        passes.mend(blobs.map(Stored::of_metadata).collect()).await?;
        root.parts = used_by(root.blobs(), passes.parts.clone());
        Ok(passes.finish(root))
    }
}

/// What the passes of one rebuild have done so far.
struct Passes<'a> {
    rebuild: &'a Rebuild<'a>,
    writers: u32,
    lost: LostParts,
    /// Whether some of those are its own.
    has_lost_own: bool,
    /// Every part that a stripe may be in.
    parts: Vec<Part>,
    sealed: Vec<Part>,
    traffic: u64,
}

impl<'a> Passes<'a> {
    fn new(rebuild: &'a Rebuild<'a>, lost: LostParts, parts: Vec<Part>) -> Self {
        let sealed = Vec::new();
        Self { rebuild, writers: 0, lost, has_lost_own: false, parts, sealed, traffic: 0 }
    }

    fn next_writer(&mut self) -> Writer {
        self.writers += 1;
        (self.rebuild.writer)(self.writers - 1)
    }

    fn finish<T>(self, stored: T) -> Rebuilt<T> {
        Rebuilt { stored, sealed: self.sealed, traffic: self.traffic }
    }

    /// Makes passes until none of `all` has a stripe that is lost.
    async fn mend(&mut self, mut all: Vec<Stored<'_>>) -> Result<(), SheafError> {
        let mut most = usize::MAX;
        let mut fruitless = 0;
        while fruitless < MOST_FRUITLESS_PASSES {
            all.retain(|stored| stored.lost_stripes(&self.lost) > 0);
            if all.is_empty() {
                return Ok(());
            }
            let count = most.min(all.len());
            let batch = &mut all[..count];
            let lost_before = self.lost_stripes(batch);
            self.pass(batch).await?;
            let lost_after = self.lost_stripes(batch);
            fruitless = if lost_after < lost_before { 0 } else { fruitless + 1 };
            // A pass that lasts as long as a lap of restarts would lose everything, time after time.
            most = if 2 * lost_after > lost_before { count.div_ceil(2) } else { 2 * count };
        }
        Err(Status::Unavailable.because("the servers keep losing what they have not yet synced"))
    }

    fn lost_stripes(&self, batch: &[Stored]) -> usize {
        batch.iter().map(|stored| stored.lost_stripes(&self.lost)).sum()
    }

    async fn pass(&mut self, batch: &mut [Stored<'_>]) -> Result<(), SheafError> {
        let writer = self.next_writer();
        let pass = Pass { rebuild: self.rebuild, lost: &self.lost, writer: &writer };
        let blobs = stream::iter(Vec::from_iter(batch.iter_mut().map(Ok)));
        match blobs.try_for_each_concurrent(AT_ONCE, |stored| pass.rebuild_blob(stored)).await {
            // What this rebuild began with may still be whole, and another try starts from that.
            Err(error) if error.status == Status::Corrupt && self.has_lost_own => {
                Err(Status::Unavailable.because(error.message))
            }
            Err(error) => Err(error),
            Ok(()) => self.seal_written(&writer).await,
        }
    }

    async fn seal_written(&mut self, writer: &Writer) -> Result<(), SheafError> {
        self.traffic += writer.traffic();
        self.seal(writer.servers(), writer.close().await?).await;
        Ok(())
    }

    /// Has the `parts` of one object sealed, and counts as lost those whose servers have restarted.
    async fn seal(&mut self, servers: &Servers, parts: Vec<Part>) {
        for (part, outcome) in servers.seal_early(&parts).await {
            match outcome {
                EarlySeal::Sealed => self.sealed.push(part),
                EarlySeal::Forgotten => {
                    self.lost.insert((part.server, part.object));
                    self.has_lost_own = true;
                }
                EarlySeal::Unknown => {}
            }
        }
        self.parts.extend(parts);
    }
}

/// A server that has restarted can still give the stripes that it had not sealed. That takes one read
/// where parity takes a whole group's, but all of them from the few disks that have `lost` parts.
fn is_parity_quicker(segment: &Segment, lost: &LostParts, writer: &Writer) -> bool {
    let all_servers = BTreeSet::from_iter(segment.parts.iter().map(|part| part.server));
    let lost_servers = BTreeSet::from_iter(lost.iter().map(|(server, _)| server));
    lost_servers.len() * writer.full_width() < all_servers.len()
}

fn is_lost(stripe: &Stripe, lost: &LostParts) -> bool {
    lost.contains(&(stripe.server, stripe.object))
}

/// The writing of one pass.
struct Pass<'a> {
    rebuild: &'a Rebuild<'a>,
    lost: &'a LostParts,
    writer: &'a Writer,
}

/// One group of a blob.
#[derive(Clone, Copy)]
struct GroupIn<'g> {
    group: &'g Group,
    /// See [`Stored`].
    extents: Option<&'g Extents>,
    /// The blob, if it is compressed.
    encoded: Option<&'g Encoded>,
    /// Where its data begin in the blob.
    start: u64,
}

impl GroupIn<'_> {
    /// The memory that so many of its stripes take.
    fn room(self, stripes: usize) -> usize {
        stripes * Buffer::footprint(self.group.stripe_length as usize)
    }

    /// A rebuild reads at most the whole group, and has two stripes of its own.
    fn room_to_read(self) -> usize {
        self.room(self.group.stripes.len() + 2)
    }
}

impl Pass<'_> {
    async fn rebuild_blob(&self, stored: &mut Stored<'_>) -> Result<(), SheafError> {
        let mut groups = Vec::new();
        let mut start = 0;
        let encoded =
            if let Blob::Encoded(encoded) = &*stored.blob { Some(&**encoded) } else { None };
        for group in stored.blob.groups() {
            let old = GroupIn { group, extents: stored.extents, encoded, start };
            match self.replace_lost_stripes(old).await? {
                Some(group) => groups.push(group),
                None => groups.extend(self.regroup(old).await?),
            }
            start += u64::from(group.length);
            (self.rebuild.progress)(group.length.into());
        }
        *stored.blob.stored_mut() = Blob::Groups(groups);
        Ok(())
    }

    /// Writes the lost stripes to other servers, unless too few are left for that.
    async fn replace_lost_stripes(&self, old: GroupIn<'_>) -> Result<Option<Group>, SheafError> {
        let mut group = old.group.clone();
        let (gone, intact): (Vec<_>, Vec<_>) =
            (0..group.stripes.len()).partition(|index| is_lost(&group.stripes[*index], self.lost));
        let beside: Vec<_> = intact.iter().map(|index| group.stripes[*index].server).collect();
        let has_room = || self.writer.choose(gone.len(), &beside).len() == gone.len();
        if !has_room() {
            // One that has restarted may only seem to be down, and regrouping writes the whole group.
            self.writer.servers().reconnect().await;
        }
        if !has_room() {
            return Ok(None);
        }
        let (stripes, _room) = self.stripes(old, &gone, 0).await?;
        let Some(placed) = self.writer.place(&stripes, beside).await? else { return Ok(None) };
        gone.into_iter().zip(placed).for_each(|(index, stripe)| group.stripes[index] = stripe);
        Ok(Some(group))
    }

    /// Writes the data again, as groups that are narrow enough for the servers that are left.
    async fn regroup(&self, old: GroupIn<'_>) -> Result<Vec<Group>, SheafError> {
        let all = Vec::from_iter(0..old.group.width());
        let (stripes, _room) = self.stripes(old, &all, old.room(all.len() + 2)).await?;
        let data = Vec::from_iter(stripes.into_iter().map(|stripe| stripe.bytes)).concat();
        self.writer.put_groups(data.into()).await
    }

    /// The stripes at the sorted `indexes`, and room for them and for so many bytes `more`.
    async fn stripes(
        &self,
        old: GroupIn<'_>,
        indexes: &[usize],
        more: usize,
    ) -> Result<(Vec<ChecksummedStripe>, Permit), SheafError> {
        if let Some(taken) = self.take_originals(old, indexes, more).await {
            return Ok(taken);
        }
        let Rebuild { reader, memory, .. } = self.rebuild;
        let room = memory.reserve(old.room_to_read() + more).await;
        let whole = |&index: &usize| (index, ByteRange::at(0, old.group.stored_length(index)));
        let wanted = Vec::from_iter(indexes.iter().map(whole));
        let read = || reader.read_group(old.group, &wanted, None, RebuildMemory::Reserved);
        let stripes = reader.despite_restarts(read).await?;
        Ok((stripes.into_iter().map(ChecksummedStripe::new).collect(), room))
    }

    /// As [`Self::stripes`], unless there are no originals, or they are not what was stored.
    async fn take_originals(
        &self,
        old: GroupIn<'_>,
        indexes: &[usize],
        more: usize,
    ) -> Option<(Vec<ChecksummedStripe>, Permit)> {
        let (originals, extents, group) = (self.rebuild.originals?, old.extents?, old.group);
        let take = async |start: u64, length: u64| {
            let packed = ByteRange::at(old.start + start, length);
            let Some(encoded) = old.encoded else {
                return originals.take(&extents.within(extents.unpack(packed)).collect()).await;
            };
            let plain = originals.take(extents).await?;
            let stored = encode_again(encoded, &plain, self.writer.stripe())?;
            stored.get(packed.indices()).map(|wanted| stored.slice_ref(wanted))
        };
        let needs_whole_group = *indexes.last()? >= group.width() || old.encoded.is_some();
        let held = if needs_whole_group { group.stripes.len() } else { indexes.len() };
        let to_encode = old.encoded.map_or(0, |_| 2 * Buffer::footprint(extents.bytes() as usize));
        let room = self.rebuild.memory.reserve(old.room(held) + to_encode + more).await;
        let length = group.stripe_length as usize;
        let mut stripes = Vec::new();
        if needs_whole_group {
            let data = take(0, group.length.into()).await?;
            let shape = Shape { width: group.width(), parity: group.parity(), length };
            let data = data.chunks(length).map(|stripe| data.slice_ref(stripe)).collect();
            let all = shape.complete(data).ok()?;
            stripes.extend(indexes.iter().map(|index| all[*index].clone()));
        } else {
            for &index in indexes {
                let bytes = take((index * length) as u64, group.stored_length(index)).await?;
                stripes.push(ChecksummedStripe::new(bytes));
            }
        }
        // The rest of the group was made from the first copy. A program may have changed its buffer since.
        let is_same = |(index, stripe): (&usize, &ChecksummedStripe)| {
            stripe.checksum == group.stripes[*index].checksum
        };
        indexes.iter().zip(&stripes).all(is_same).then_some((stripes, room))
    }
}
