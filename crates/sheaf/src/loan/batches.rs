//! Pairing a rank's pieces with their places in the library's buffers, a batch at a time.

use sheaf_core::ByteRange;
use sheaf_core::extents::Finder;
use sheaf_core::message::job::Stale;
use sheaf_core::message::share::NotMoved;
use sheaf_core::table::{Spans, Table};

use crate::memory::Span;

/// The most spans in a batch. A device needs many, so that starting a batch costs it little for each.
const MOST_SPANS: usize = 4096;

/// A slice, mutable or not.
pub trait Place: Default + AsRef<[u8]> {
    /// Takes its first `length` bytes away.
    fn split_to(&mut self, length: usize) -> Self;
}

impl Place for &[u8] {
    #[inline]
    fn split_to(&mut self, length: usize) -> Self {
        let (first, rest) = self.split_at(length);
        *self = rest;
        first
    }
}

impl Place for &mut [u8] {
    #[inline]
    fn split_to(&mut self, length: usize) -> Self {
        let (first, rest) = std::mem::take(self).split_at_mut(length);
        *self = rest;
        first
    }
}

/// Gives `copy` all that `table` has in `ranges`, each byte with the next of `places`. Fails unless the two
/// have as many bytes.
pub fn in_batches<P: Place>(
    table: &Table,
    ranges: impl IntoIterator<Item = ByteRange>,
    places: impl IntoIterator<Item = P>,
    mut copy: impl FnMut(&mut [Span<P>]) -> Result<(), String>,
) -> Result<(), NotMoved> {
    let mut places = places.into_iter().filter(|place| !place.as_ref().is_empty());
    let mut place = P::default();
    let mut batch = Vec::new();
    let (mut finder, mut spans) = (Finder::new(table.extents()), table.spans(ByteRange::default()));
    for range in ranges {
        spans.select(finder.packed(range));
        // A piece may span several places, and a place several pieces.
        while spans.bytes() > 0 {
            if place.as_ref().is_empty() {
                place = places.next().ok_or(Stale)?;
            }
            place = fill(&mut batch, &mut spans, place);
            if batch.len() == MOST_SPANS {
                copy(&mut batch).map_err(NotMoved::Failed)?;
                batch.clear();
            }
        }
    }
    if !place.as_ref().is_empty() || places.next().is_some() {
        return Err(Stale.into());
    }
    if batch.is_empty() { Ok(()) } else { copy(&mut batch).map_err(NotMoved::Failed) }
}

/// Pairs the next `spans` with `place`, until either ends or the `batch` is full. Gives what is left of the place.
#[inline(never)]
fn fill<P: Place>(batch: &mut Vec<Span<P>>, spans: &mut Spans<'_>, mut place: P) -> P {
    // As a local, the vector's length stays in a register.
    let mut filled = std::mem::take(batch);
    spans.visit(place.as_ref().len() as u64, |position, length| {
        filled.push(Span { position, bytes: place.split_to(length as usize) });
        filled.len() < MOST_SPANS
    });
    *batch = filled;
    place
}
