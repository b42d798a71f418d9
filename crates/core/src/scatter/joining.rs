//! Reading short entries of a file together.
//!
//! Each entry costs a round trip to a keeper, a read and a request to each of its ranks. A strand that saves
//! through the page cache stores only half a stripe in one.

use crate::Cluster;
use crate::image::{Blob, Entry};
use crate::window::Limits;

/// Joined entries have at most this part of a group, so that many are on their way.
const JOINED_IN_GROUP: u64 = 2;

/// The `entries` of one segment, with those joined that lie back to back in its file.
pub fn joined(cluster: &Cluster, mut entries: Vec<Entry>) -> Vec<Entry> {
    let limits = Limits::of(cluster);
    entries.dedup_by(|next, last| {
        let fits = last.extents.bytes() + next.extents.bytes() <= limits.bytes / JOINED_IN_GROUP
            && last.extents.count() + next.extents.count() <= limits.extents;
        fits && try_append(last, next)
    });
    entries
}

/// Adds `next` to `entry` if one read and one list of checksums can serve both, and says whether it has.
fn try_append(entry: &mut Entry, next: &Entry) -> bool {
    let (Blob::File(span), Blob::File(more)) = (&mut entry.data, &next.data) else { return false };
    let follows = span.object == more.object
        && span.offset.is_some_and(|start| more.offset == Some(start + span.length))
        && span.block == more.block
        && span.length.is_multiple_of(span.block.into())
        && entry.extents.hull().end <= next.extents.hull().start;
    if follows {
        span.length += more.length;
        span.checksums.extend(&more.checksums);
        entry.extents.append(&next.extents);
    }
    follows
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ByteRange;
    use crate::image::FileSpan;
    use crate::testing::{cluster, object};

    const BLOCK: u64 = 1 << 20;

    /// An entry with the `blocks` of a segment's file, each of which lies at twice that offset in the checkpoint.
    fn entry(blocks: std::ops::Range<u64>) -> Entry {
        let span = FileSpan {
            object: object(1, 1),
            offset: Some(blocks.start * BLOCK),
            length: (blocks.end - blocks.start) * BLOCK,
            block: BLOCK as u32,
            checksums: blocks.clone().map(|number| number as u32).collect(),
        };
        let extents = blocks.map(|number| ByteRange::at(2 * number * BLOCK, BLOCK)).collect();
        Entry { extents, data: Blob::File(span) }
    }

    fn changed(mut entry: Entry, change: fn(&mut FileSpan)) -> Entry {
        if let Blob::File(span) = &mut entry.data {
            change(span);
        }
        entry
    }

    #[test]
    fn neighbours_are_joined_up_to_half_a_group() {
        let entries = [0..1, 1..3, 3..4, 4..5, 5..6, 7..8].map(entry);
        assert_eq!(joined(&cluster(10, 0), entries.into()), [0..4, 4..6, 7..8].map(entry));
    }

    #[test]
    fn entries_stay_apart_unless_their_blocks_and_their_extents_follow_each_other() {
        let in_flat_image = |entry| changed(entry, |span| span.offset = None);
        let pairs = [
            [entry(0..1), changed(entry(1..2), |span| span.object = object(1, 2))],
            [entry(0..1), changed(entry(1..2), |span| span.block /= 2)],
            [entry(0..1), entry(1..2)].map(|it| changed(it, |span| span.block *= 2)),
            [entry(0..1), entry(1..2)].map(in_flat_image),
            [entry(1..2), changed(entry(0..1), |span| span.offset = Some(2 * BLOCK))],
        ];
        for pair in pairs {
            assert_eq!(joined(&cluster(10, 0), pair.to_vec()), pair);
        }
    }
}
