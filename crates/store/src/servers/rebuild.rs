//! Rebuilding the lost stripes of a segment on other servers, so that it has all its parity again.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use sheaf_core::image::{Blob, Group, LostParts, Root, Segment, Stripe};
use sheaf_core::{ByteRange, SheafError};
use sheaf_net::{Budget, Buffer};

use super::parity::ChecksummedStripe;
use super::reader::{Reader, RebuildMemory, data_ranges};
use super::writer::Writer;
use crate::backend::used_by;
use crate::{SegmentReader, SegmentWriter};

/// A segment with the same bytes as `segment`, that uses none of the `lost` parts.
/// It tells `progress` the length of each group that it has rebuilt.
pub async fn rebuild_segment(
    segment: &Segment,
    lost: &LostParts,
    reader: &Reader,
    writer: &Writer,
    memory: &Budget,
    progress: impl Fn(u64) + Sync,
) -> Result<Arc<Segment>, SheafError> {
    /// Entries at a time, if the memory allows.
    const AT_ONCE: usize = 8;
    if is_parity_quicker(segment, lost, writer) {
        let attempt = writer.object().attempt;
        reader.shun(lost.iter().copied().filter(|(_, object)| object.attempt == attempt));
    }
    let mut entries = reader.entries(segment).await?;
    let blobs = entries.iter_mut().map(|entry| &mut entry.data);
    let damaged = blobs.filter(|blob| blob.stripes().any(|stripe| is_lost(stripe, lost)));
    let to_rebuild = stream::iter(damaged.map(Ok).collect::<Vec<_>>());
    to_rebuild
        .try_for_each_concurrent(AT_ONCE, |blob| {
            rebuild_blob(blob, lost, reader, writer, memory, &progress)
        })
        .await?;
    writer.finish(&entries, &segment.parts).await
}

/// The manifest at `root`, stored so that it uses none of the `lost` parts. It takes one group's memory.
pub async fn rebuild_root(
    root: &Root,
    lost: &LostParts,
    reader: &Reader,
    writer: &Writer,
) -> Result<Root, SheafError> {
    let mut root = root.clone();
    let memory = Budget::new(usize::MAX);
    rebuild_blob(&mut root.blob, lost, reader, writer, &memory, &drop).await?;
    if let Some(list) = &mut root.list {
        rebuild_blob(list, lost, reader, writer, &memory, &drop).await?;
    }
    let parts = [&root.parts[..], &writer.close().await?].concat();
    root.parts = used_by(root.blobs(), parts);
    Ok(root)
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

async fn rebuild_blob(
    blob: &mut Blob,
    lost: &LostParts,
    reader: &Reader,
    writer: &Writer,
    memory: &Budget,
    progress: &(impl Fn(u64) + Sync),
) -> Result<(), SheafError> {
    let mut groups = Vec::new();
    for group in blob.groups() {
        let stripe = Buffer::footprint(group.stripe_length as usize);
        // A rebuild reads at most the whole group, and has two stripes of its own.
        let room = stripe * (group.stripes.len() + 2);
        let permit = memory.reserve(room).await;
        let rebuilt = replace_lost_stripes(group, lost, reader, writer).await?;
        drop(permit);
        match rebuilt {
            Some(group) => groups.push(group),
            None => {
                let _permit = memory.reserve(room + group.length as usize).await;
                groups.extend(regroup(group, reader, writer).await?);
            }
        }
        progress(group.length.into());
    }
    *blob.stored_mut() = Blob::Groups(groups);
    Ok(())
}

/// Writes the lost stripes to other servers, unless too few are left for that.
async fn replace_lost_stripes(
    group: &Group,
    lost: &LostParts,
    reader: &Reader,
    writer: &Writer,
) -> Result<Option<Group>, SheafError> {
    let (gone, intact): (Vec<_>, Vec<_>) =
        (0..group.stripes.len()).partition(|index| is_lost(&group.stripes[*index], lost));
    let beside: Vec<_> = intact.iter().map(|index| group.stripes[*index].server).collect();
    if writer.choose(gone.len(), &beside).len() < gone.len() {
        return Ok(None);
    }
    let wanted = gone.iter().map(|&index| (index, ByteRange::at(0, group.stored_length(index))));
    let wanted: Vec<_> = wanted.collect();
    let read = || reader.read_group(group, &wanted, None, RebuildMemory::Reserved);
    let stripes = reader.despite_restarts(read).await?;
    let stripes: Vec<_> = stripes.into_iter().map(ChecksummedStripe::new).collect();
    let Some(placed) = writer.place(&stripes, beside).await? else { return Ok(None) };
    let mut group = group.clone();
    gone.into_iter().zip(placed).for_each(|(index, stripe)| group.stripes[index] = stripe);
    Ok(Some(group))
}

/// Writes the data of `group` again, as groups that are narrow enough for the servers that are left.
async fn regroup(
    group: &Group,
    reader: &Reader,
    writer: &Writer,
) -> Result<Vec<Group>, SheafError> {
    let all = data_ranges(group, ByteRange::at(0, group.length.into()));
    let read = || reader.read_group(group, &all, None, RebuildMemory::Reserved);
    let data = reader.despite_restarts(read).await?.concat();
    writer.put_groups(data.into()).await
}
