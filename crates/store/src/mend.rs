//! Giving a segment its full redundancy back.

use std::sync::Arc;

use sheaf_core::image::{Blob, Group, Lost, Segment};
use sheaf_core::{ByteRange, Failure};
use sheaf_net::Budget;

use crate::group::GroupRead;
use crate::parity::Summed;
use crate::{Reader, Writer};

/// A segment with the same bytes as `segment`, that uses none of the `lost` parts.
pub async fn mend(
    segment: &Segment,
    lost: &Lost,
    reader: &Reader,
    writer: &Writer,
    memory: &Budget,
) -> Result<Arc<Segment>, Failure> {
    /// Entries at a time.
    const AT_ONCE: usize = 4;
    let mut entries = reader.entries(segment).await?;
    for batch in entries.chunks_mut(AT_ONCE) {
        let blobs =
            batch.iter_mut().map(|entry| mend_blob(&mut entry.data, lost, reader, writer, memory));
        futures::future::try_join_all(blobs).await?;
    }
    writer.finish(&entries, &segment.parts).await
}

async fn mend_blob(
    blob: &mut Blob,
    lost: &Lost,
    reader: &Reader,
    writer: &Writer,
    memory: &Budget,
) -> Result<(), Failure> {
    // Regrouping holds the data twice.
    let _permit = memory.reserve(2 * blob.length() as usize).await;
    for group in std::mem::take(&mut blob.groups) {
        blob.groups.extend(mend_group(group, lost, reader, writer).await?);
    }
    Ok(())
}

/// Writes the lost stripes to other servers or, if too few are left for that, makes narrower groups.
async fn mend_group(
    mut group: Group,
    lost: &Lost,
    reader: &Reader,
    writer: &Writer,
) -> Result<Vec<Group>, Failure> {
    let is_lost = |index: &usize| {
        lost.contains(&(group.stripes[*index].server, group.stripes[*index].object))
    };
    let (gone, intact): (Vec<_>, Vec<_>) = (0..group.stripes.len()).partition(is_lost);
    let read = GroupRead::new(reader, &group);
    let wanted = gone.iter().map(|&index| (index, ByteRange::at(0, group.stored_length(index))));
    let stripes = read.stripes(wanted.collect()).await?;
    let stripes: Vec<_> = stripes.into_iter().map(Summed::new).collect();
    let beside = intact.iter().map(|index| group.stripes[*index].server).collect();
    let Some(placed) = writer.place(&stripes, beside).await? else {
        let data = read.data(ByteRange::at(0, group.length.into())).await?.concat();
        drop(read);
        return Ok(writer.put(data.into()).await?.groups);
    };
    drop(read);
    gone.into_iter().zip(placed).for_each(|(index, stripe)| group.stripes[index] = stripe);
    Ok(vec![group])
}
