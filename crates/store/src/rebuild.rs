//! Giving a segment its full redundancy back.

use std::sync::Arc;

use futures::{TryStreamExt, stream};
use sheaf_core::image::{Blob, Group, LostParts, Segment, Stripe};
use sheaf_core::{ByteRange, SheafError};
use sheaf_net::{Budget, Buffer};

use crate::group::GroupRead;
use crate::parity::Summed;
use crate::{Reader, SegmentReader, SegmentWriter, Writer};

/// A segment with the same bytes as `segment`, that uses none of the `lost` parts.
pub async fn rebuild_segment(
    segment: &Segment,
    lost: &LostParts,
    reader: &Reader,
    writer: &Writer,
    memory: &Budget,
) -> Result<Arc<Segment>, SheafError> {
    /// Entries at a time, if the memory allows.
    const AT_ONCE: usize = 8;
    let mut entries = reader.entries(segment).await?;
    let blobs = entries.iter_mut().map(|entry| &mut entry.data);
    let harmed = blobs.filter(|blob| blob.stripes().any(|stripe| is_lost(stripe, lost)));
    let mends = stream::iter(harmed.map(Ok).collect::<Vec<_>>());
    mends
        .try_for_each_concurrent(AT_ONCE, |blob| mend_blob(blob, lost, reader, writer, memory))
        .await?;
    writer.finish(&entries, &segment.parts).await
}

fn is_lost(stripe: &Stripe, lost: &LostParts) -> bool {
    lost.contains(&(stripe.server, stripe.object))
}

async fn mend_blob(
    blob: &mut Blob,
    lost: &LostParts,
    reader: &Reader,
    writer: &Writer,
    memory: &Budget,
) -> Result<(), SheafError> {
    let mut groups = Vec::new();
    for group in blob.groups() {
        let stripe = Buffer::footprint(group.stripe_length as usize);
        // A rebuild reads at most the whole group, and has two stripes of its own.
        let room = stripe * (group.stripes.len() + 2);
        let permit = memory.reserve(room).await;
        let mended = replace_lost_stripes(group, lost, reader, writer).await?;
        drop(permit);
        match mended {
            Some(group) => groups.push(group),
            None => {
                let _permit = memory.reserve(room + group.length as usize).await;
                groups.extend(regroup(group, reader, writer).await?);
            }
        }
    }
    *blob = Blob::Groups(groups);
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
    let stripes = GroupRead::new(reader, group).stripes(wanted.collect()).await?;
    let stripes: Vec<_> = stripes.into_iter().map(Summed::new).collect();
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
    let all = ByteRange::at(0, group.length.into());
    let data = GroupRead::new(reader, group).data(all).await?.concat();
    writer.put_groups(data.into()).await
}
