//! An image's [fills](sheaf_core::fills), as a layer under all the others.

use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_core::fills::{self, Fill};

use super::{Image, Output};

impl Image {
    pub(super) fn fills_meeting(&self, range: ByteRange) -> &[Fill] {
        fills::meeting(&self.manifest.fills, range)
    }

    /// As [`Self::list`], for the fills.
    pub(super) fn list_fills(&self, range: ByteRange, limit: usize) -> (u64, Extents) {
        let fills = self.fills_meeting(range);
        let (listed, rest) = fills.split_at(fills.len().min(limit.max(1)));
        let until = rest.first().map_or(range.end, |next| next.range.start);
        (until, listed.iter().filter_map(|fill| fill.range.intersect(range)).collect())
    }

    /// Paints the `wanted` bytes that have a fill into `target`, which has those of `layout` back to back.
    pub(super) fn paint_fills(&self, target: &mut Output<'_>, wanted: &Extents, layout: &Extents) {
        for fill in self.fills_meeting(wanted.hull()) {
            let mut places = layout.packed_within(fill.range).peekable();
            for range in wanted.within(fill.range) {
                while places.next_if(|(place, _)| place.end <= range.start).is_some() {}
                let Some(&(place, position)) = places.peek() else { break };
                let to = ByteRange::at(position + (range.start - place.start), range.len());
                fill.paint(range.start, target.claim(to));
            }
        }
    }
}
