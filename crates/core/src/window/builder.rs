//! Laying sorted fragments back to back, until a window is full.
//!
//! Fragments that touch or overlap join in one extent, so no byte is in the window twice.
//! A fragment that does not fit is cut, and the rest of it begins the next window.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::{Fragment, Holder, Limits, Window};
use crate::ByteRange;
use crate::extents::Extents;

/// A window that is not full yet.
#[derive(Debug, Default)]
pub struct Builder {
    extents: Extents,
    /// The last extent, which may still grow.
    open: ByteRange,
    gaps: Extents,
    declared_until: u64,
    /// By the holder's number.
    places: Vec<Extents>,
    pieces: usize,
}

impl Builder {
    /// Takes all of `fragments` that fits, and says whether the window is full. They must be
    /// sorted, and lie past all that it was given before.
    pub fn fill(&mut self, fragments: &mut VecDeque<Fragment>, limits: &Limits) -> bool {
        let mut overhanging = Vec::new();
        while let Some(&Fragment { range, holder }) = fragments.front() {
            if range.start > self.open.end {
                self.close_extent();
                self.open = ByteRange::at(range.start, 0);
            }
            // Nothing that was taken reaches past this, since only a new extent moves it.
            let edge = self.open.start + (limits.bytes - self.extents.bytes());
            if range.start >= edge || self.extents.count() >= limits.extents {
                break;
            }
            fragments.pop_front();
            self.add(ByteRange::new(range.start, range.end.min(edge)), holder);
            if range.end > edge {
                overhanging.push(Fragment { range: ByteRange::new(edge, range.end), holder });
            }
        }
        overhanging.into_iter().for_each(|fragment| fragments.push_front(fragment));
        !fragments.is_empty() || self.pieces >= limits.pieces
    }

    #[inline]
    fn add(&mut self, range: ByteRange, holder: Option<u32>) {
        self.open.end = self.open.end.max(range.end);
        let Some(holder) = holder.map(|holder| holder as usize) else { return };
        self.note_gap_until(range.start);
        self.declared_until = self.declared_until.max(range.end);
        if holder >= self.places.len() {
            self.places.resize_with(holder + 1, Extents::default);
        }
        let position = self.extents.bytes() + (range.start - self.open.start);
        self.places[holder].push(ByteRange::at(position, range.len()));
        self.pieces += 1;
    }

    #[inline]
    fn note_gap_until(&mut self, end: u64) {
        let gap = ByteRange::new(self.declared_until.max(self.open.start), end);
        if !gap.is_empty() {
            self.gaps.push(gap);
        }
    }

    fn close_extent(&mut self) {
        if !self.open.is_empty() {
            self.note_gap_until(self.open.end);
            self.extents.push(self.open);
        }
    }

    /// The window, unless it is empty.
    pub fn finish(mut self, numbers: &BTreeMap<Holder, u32>) -> Option<Window> {
        self.close_extent();
        let holdings = numbers.iter().filter_map(|(holder, number)| {
            let places = std::mem::take(self.places.get_mut(*number as usize)?);
            (places.count() > 0).then(|| (*holder, Arc::new(places)))
        });
        let holdings = holdings.collect();
        let Self { extents, gaps, .. } = self;
        (extents.count() > 0).then_some(Window { extents, gaps, holdings })
    }
}
