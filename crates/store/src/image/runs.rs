//! Reading a window that is stored as it is wanted, so that it need not be copied.
//!
//! That is the usual case in a restart: the window is a few *runs*, each of which is consecutive
//! bytes of one entry. Their stripes can be passed on as they arrive, or received into their places.

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::extents::Extents;
use sheaf_core::image::Blob;
use sheaf_core::{ByteRange, SheafError};
use sheaf_net::{Budget, Buffer, Permit};

use super::{EntryRange, Image, Slice, Slices, slices_meeting};

/// A window of more runs than this is copied instead, since all its runs would be fetched at once.
const MAX_RUNS: usize = 8;
/// It may also have so many [long](Image::is_long) runs. A strand that saves through the page cache stores
/// half a stripe in each entry. To copy those, a reader with little memory would fetch a few at a time.
const MAX_LONG_RUNS: usize = 16;

struct Run {
    part: EntryRange,
    /// Which of the entry's data it is.
    span: ByteRange,
    /// Where in the window it starts.
    position: u64,
}

impl Image {
    /// Fills `window` as [`Self::read`] would. Bytes that are stored as they are wanted are received straight
    /// into it. The result may be another buffer.
    pub async fn read_window(
        &self,
        wanted: &Extents,
        mut window: Buffer,
        memory: &Budget,
    ) -> Result<Buffer, SheafError> {
        let start = window.as_ptr().addr();
        if let Some((chunks, _permit)) = self.read_runs(wanted, Some(&mut window), memory).await? {
            let strays = not_in_place(chunks, start);
            if window.rejoin() {
                for (position, chunk) in strays {
                    window[position..][..chunk.len()].copy_from_slice(&chunk);
                }
                return Ok(window);
            }
        }
        if window.len() as u64 == wanted.bytes() {
            self.read(wanted, &mut window, memory).await?;
            return Ok(window);
        }
        // A stripe was rebuilt, and its server's late answer is still landing in the window.
        let mut other = window.replaced()?;
        self.read(wanted, &mut other, memory).await?;
        Ok(other)
    }

    /// The `wanted` bytes in order, and the room that they take, unless they are not a few runs.
    ///
    /// They are received into their places in `window` if that is possible. Those are split off it, and
    /// an answer that is late keeps its place.
    pub async fn read_runs(
        &self,
        wanted: &Extents,
        mut window: Option<&mut Buffer>,
        memory: &Budget,
    ) -> Result<Option<(Vec<Bytes>, Permit)>, SheafError> {
        let Some(runs) = self.runs(wanted).await? else { return Ok(None) };
        let room = |run: &Run| self.reader.footprint(&run.part.entry.data, run.span);
        let permit = memory.reserve(runs.iter().map(room).sum()).await;
        let mut place_of = |run: &Run| window.as_mut()?.split_to(run.span.len() as usize);
        let reads =
            runs.iter().map(|run| self.reader.read_entry(&run.part.entry, run.span, place_of(run)));
        Ok(Some((try_join_all(reads).await?.concat(), permit)))
    }

    /// The data of the entry that has the byte at `offset`, from that byte on. Gives nothing unless
    /// exactly one entry has it.
    pub async fn rest_of_entry(&self, offset: u64) -> Result<Option<ByteRange>, SheafError> {
        let runs = self.runs(&Extents::from_iter([ByteRange::at(offset, 1)])).await?;
        let rest = |run: Run| ByteRange::new(run.span.start, run.part.entry.extents.bytes());
        Ok(runs.and_then(|mut runs| runs.pop()).map(rest))
    }

    /// The runs of `wanted` in order, if they cover it, and no layer hides any byte of another.
    async fn runs(&self, wanted: &Extents) -> Result<Option<Vec<Run>>, SheafError> {
        let layers = self.manifest.layers.iter();
        let mut slices: Slices<'_> = Box::new(layers.flat_map(|it| slices_meeting(it, wanted)));
        let mut runs = Vec::new();
        loop {
            // After a long run, more are likely, and their indexes would otherwise take a round trip each.
            let at_once = if runs.iter().any(|run| self.is_long(run)) { MAX_RUNS } else { 1 };
            let batch = slices.by_ref().take(at_once);
            let batch = Vec::from_iter(batch.map(|slice| self.runs_in(slice, wanted)));
            if batch.is_empty() {
                break;
            }
            for found in try_join_all(batch).await? {
                let Some(found) = found else { return Ok(None) };
                runs.extend(found);
            }
            if !self.are_few(&runs) {
                return Ok(None);
            }
        }
        runs.sort_by_key(|run| run.position);
        let next = |end, run: &Run| (run.position == end).then(|| end + run.span.len());
        Ok((runs.iter().try_fold(0, next) == Some(wanted.bytes())).then_some(runs))
    }

    /// What `slice` has of `wanted`, if that is a few runs.
    async fn runs_in(
        &self,
        slice: Slice<'_>,
        wanted: &Extents,
    ) -> Result<Option<Vec<Run>>, SheafError> {
        let mut runs = Vec::new();
        for part in self.stretch(slice).await?.entries_within(slice.range) {
            if !part.add_to(&mut runs, wanted) || !self.are_few(&runs) {
                return Ok(None);
            }
        }
        Ok(Some(runs))
    }

    fn are_few(&self, runs: &[Run]) -> bool {
        let long = runs.iter().filter(|run| self.is_long(run)).count();
        runs.len() <= MAX_RUNS + long.min(MAX_LONG_RUNS)
    }

    /// Whether `run` is at least half a stripe of a folder's file, and so is one read that is worth its call.
    fn is_long(&self, run: &Run) -> bool {
        let is_in_file = matches!(run.part.entry.data.stored(), Blob::File(_));
        is_in_file && run.span.len() >= self.reader.stripe() / 2
    }
}

/// Those of `chunks`, which follow each other from the address `start` on, that lie elsewhere. Each comes
/// with its position.
fn not_in_place(chunks: Vec<Bytes>, start: usize) -> Vec<(usize, Bytes)> {
    let mut strays = Vec::new();
    let mut position = 0;
    for chunk in chunks {
        let next = position + chunk.len();
        if chunk.as_ptr().addr() != start + position {
            strays.push((position, chunk));
        }
        position = next;
    }
    strays
}

impl EntryRange {
    /// Adds its run, if it has any of `wanted`. Fails if what it has is not one run.
    fn add_to(self, runs: &mut Vec<Run>, wanted: &Extents) -> bool {
        let mut copies = self.copies(wanted, wanted);
        let Some((first, start, position)) = copies.next() else { return true };
        let length = copies.try_fold(first, |done, (length, from, to)| {
            (from == start + done && to == position + done).then_some(done + length)
        });
        drop(copies);
        let Some(length) = length else { return false };
        runs.push(Run { part: self, span: ByteRange::at(start, length), position });
        true
    }
}
