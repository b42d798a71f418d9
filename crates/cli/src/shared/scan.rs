//! Reading this rank's share of one checkpoint, or of two side by side, with several threads.
//!
//! The regions are laid end to end, and each rank gets one stretch of that. Holes are not read.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;

use super::progress::Progress;
use super::{Crew, Source};

/// A region is cut only at multiples of this. No file system has smaller holes, and no cell is larger.
pub const BLOCK: u64 = 4096;
/// What a thread reads at a time.
const BATCH: u64 = 8 << 20;

/// Bytes that belong together, such as an array's, in each of `N` checkpoints.
pub struct Region<const N: usize> {
    pub length: u64,
    /// Where it starts in each. Regions must be in the same order in all.
    pub offsets: [u64; N],
}

/// Some of a region. It starts at a multiple of [`BLOCK`], and ends at one or with its region.
#[derive(Clone, Copy)]
pub struct Part {
    pub region: usize,
    /// Within the region.
    pub range: ByteRange,
}

/// Gives `visit` the parts of this rank's share of the `regions`, in any order, with their bytes in each source.
/// All the rest is zero in all of them. Returns how many of the share's bytes the sources hold.
pub fn scan<const N: usize>(
    crew: &mut Crew,
    doing: &str,
    sources: [&Source; N],
    regions: &[Region<N>],
    visit: impl Fn(Part, [&mut [u8]; N]) -> Result<()> + Sync,
) -> Result<u64> {
    let (unlisted, threads) = (share_of(crew, regions), crew.threads());
    crew.work(doing, |progress| {
        let total = unlisted.iter().map(|part| part.range.len()).sum();
        progress.total.store(total, Relaxed);
        let walk = Mutex::new(Walk {
            sources,
            regions,
            progress,
            unlisted,
            listed: VecDeque::new(),
            held: 0,
        });
        let failure = Mutex::new(None);
        let read_batches = || -> Result<()> {
            let mut buffers: [Vec<u8>; N] = std::array::from_fn(|_| Vec::new());
            loop {
                progress.check()?;
                let parts = walk.lock().next_batch()?;
                if parts.is_empty() {
                    return Ok(());
                }
                for (at, buffer) in buffers.iter_mut().enumerate() {
                    let place = |it: &Part| {
                        ByteRange::at(
                            regions[it.region].offsets[at] + it.range.start,
                            it.range.len(),
                        )
                    };
                    let wanted = Extents::from_iter(parts.iter().map(place));
                    if buffer.len() < wanted.bytes() as usize {
                        *buffer = vec![0; wanted.bytes() as usize];
                    }
                    sources[at].read(&wanted, &mut buffer[..wanted.bytes() as usize])?;
                }
                let mut start = 0;
                for part in parts {
                    let place = ByteRange::at(start, part.range.len());
                    visit(part, buffers.each_mut().map(|buffer| &mut buffer[place.indices()]))?;
                    start = place.end;
                }
                progress.add(start);
            }
        };
        let work = || {
            if let Err(error) = read_batches() {
                failure.lock().get_or_insert(error);
                progress.give_up();
            }
        };
        thread::scope(|scope| {
            for _ in 1..threads.min(total.div_ceil(BATCH) as usize) {
                // Fewer threads only take longer.
                thread::Builder::new().spawn_scoped(scope, work).ok();
            }
            work();
        });
        failure.into_inner().map_or_else(|| Ok(walk.into_inner().held), Err)
    })
}

fn share_of<const N: usize>(crew: &Crew, regions: &[Region<N>]) -> VecDeque<Part> {
    let padded = |region: &Region<N>| region.length.next_multiple_of(BLOCK);
    let (share, mut next) = (crew.share(regions.iter().map(padded).sum()), 0);
    let part_of = |(index, region): (usize, &Region<N>)| {
        let start = next;
        next = start + padded(region);
        let range = ByteRange::at(start, region.length).intersect(share)?.relative_to(start);
        Some(Part { region: index, range })
    };
    regions.iter().enumerate().filter_map(part_of).collect()
}

/// How far the threads have come, together.
struct Walk<'a, const N: usize> {
    sources: [&'a Source<'a>; N],
    regions: &'a [Region<N>],
    progress: &'a Progress,
    unlisted: VecDeque<Part>,
    /// These have data, and have yet to be read.
    listed: VecDeque<Part>,
    held: u64,
}

impl<const N: usize> Walk<'_, N> {
    fn next_batch(&mut self) -> Result<Vec<Part>> {
        let (mut parts, mut room) = (Vec::new(), BATCH);
        while room > 0 {
            let Some(part) = self.listed.pop_front() else {
                let Some(stretch) = self.unlisted.pop_front() else { break };
                self.list(stretch)?;
                continue;
            };
            let end = part.range.end.min(part.range.start + room);
            if end < part.range.end {
                self.listed.push_front(Part { range: ByteRange::new(end, part.range.end), ..part });
            }
            parts.push(Part { range: ByteRange::new(part.range.start, end), ..part });
            room -= (end - part.range.start).next_multiple_of(BLOCK);
        }
        Ok(parts)
    }

    /// Finds the blocks with data at the start of a `stretch`, and puts the rest of that back.
    fn list(&mut self, stretch: Part) -> Result<()> {
        let Part { region, range: ByteRange { start, mut end } } = stretch;
        let mut found = Vec::new();
        for (source, offset) in self.sources.iter().zip(self.regions[region].offsets) {
            // A list ends wherever it is full, so it is continued to the end of a block.
            let mut from = start;
            while from < end {
                let (until, ranges) = source.list(ByteRange::new(offset + from, offset + end))?;
                found.extend(ranges.into_iter().map(|range| range.relative_to(offset)));
                from = until - offset;
                end = end.min(from.max(start + 1).next_multiple_of(BLOCK));
            }
        }
        found.sort_unstable();
        let mut skipped = end - start;
        for range in found.into_iter().filter_map(|it| it.intersect(ByteRange::new(start, end))) {
            self.held += range.len();
            let listed_to = self.listed.back().map_or(start, |last| last.range.end);
            let first = (range.start / BLOCK * BLOCK).max(listed_to);
            let blocks =
                ByteRange::new(first, range.end.next_multiple_of(BLOCK).min(end).max(first));
            skipped -= blocks.len();
            match self.listed.back_mut() {
                Some(last) if last.range.end == first => last.range.end = blocks.end,
                _ => self.listed.push_back(Part { region, range: blocks }),
            }
        }
        self.progress.add(skipped);
        if end < stretch.range.end {
            self.unlisted
                .push_front(Part { region, range: ByteRange::new(end, stretch.range.end) });
        }
        Ok(())
    }
}
