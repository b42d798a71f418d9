//! An aggregator's walk through a cell: piece lists go in, a little at a time, and windows come out.
//!
//! A *source* is a node, or an old layer that is being folded. Each has listed its pieces up to
//! some offset, and below the lowest of those offsets everything is known. Memory is bounded by
//! the number of pieces asked for and the number in a window, whatever the cell holds.

use std::collections::{BTreeMap, VecDeque};

use crate::extents::Extents;
use crate::message::job::{Listing, Share};
use crate::table::Overlaps;
use crate::{ByteRange, Failure, Rank, Status};

/// The bounds of a walk.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Bytes in a window.
    pub bytes: u64,
    /// Pieces in a window.
    pub pieces: usize,
    /// Pieces to ask for at a time, from all sources together.
    pub lookahead: usize,
}

#[derive(Debug, Clone, Copy)]
struct Span {
    range: ByteRange,
    /// An index into [`Walk::holders`], or `None` if the bytes are inherited.
    holder: Option<u32>,
}

#[derive(Debug)]
struct Source {
    listed_until: u64,
    /// Sorted by start.
    pending: VecDeque<Span>,
}

/// What to do next.
#[derive(Debug)]
pub enum Next {
    /// Ask these sources for about `limit` pieces in these ranges.
    List {
        /// Each source's number and range.
        sources: Vec<(usize, ByteRange)>,
        /// For each.
        limit: usize,
    },
    /// Move this window.
    Window(Window),
    /// Nothing: the cell is finished.
    Done,
}

/// The state of a walk.
#[derive(Debug)]
pub struct Walk {
    /// What is left of the cell.
    rest: ByteRange,
    limits: Limits,
    overlaps: Overlaps,
    sources: Vec<Source>,
    holders: Vec<(usize, Rank)>,
    holder_numbers: BTreeMap<(usize, Rank), u32>,
    /// Every span that starts below `horizon`, sorted by start.
    ready: VecDeque<Span>,
    horizon: u64,
}

impl Walk {
    /// A walk through `cell`, whose pieces are held by `sources` sources.
    pub fn new(cell: ByteRange, sources: usize, overlaps: Overlaps, limits: Limits) -> Self {
        let source = |_| Source { listed_until: cell.start, pending: VecDeque::new() };
        Self {
            rest: cell,
            limits,
            overlaps,
            sources: (0..sources).map(source).collect(),
            holders: Vec::new(),
            holder_numbers: BTreeMap::new(),
            ready: VecDeque::new(),
            horizon: cell.start,
        }
    }

    /// Takes a node's answer to [`Next::List`].
    pub fn listed(&mut self, source: usize, listing: &Listing) {
        let lists: Vec<_> = listing
            .ranks
            .iter()
            .map(|(rank, list)| (Some(self.holder(source, *rank)), list))
            .collect();
        self.extend(source, listing.until, &lists);
    }

    /// Takes an old layer's answer to [`Next::List`].
    pub fn inherited(&mut self, source: usize, until: u64, extents: &Extents) {
        self.extend(source, until, &[(None, extents)]);
    }

    fn holder(&mut self, source: usize, rank: Rank) -> u32 {
        *self.holder_numbers.entry((source, rank)).or_insert_with(|| {
            self.holders.push((source, rank));
            self.holders.len() as u32 - 1
        })
    }

    fn extend(&mut self, source: usize, until: u64, lists: &[(Option<u32>, &Extents)]) {
        let source = &mut self.sources[source];
        let listed = ByteRange::new(source.listed_until, until.min(self.rest.end));
        let known = source.pending.len();
        for &(holder, extents) in lists {
            source.pending.extend(extents.within(listed).map(|range| Span { range, holder }));
        }
        source.pending.make_contiguous()[known..].sort_by_key(|span| span.range.start);
        source.listed_until = source.listed_until.max(listed.end);
    }

    /// The next step. Fails if two ranks write the same byte.
    pub fn step(&mut self) -> Result<Next, Failure> {
        self.raise_horizon();
        if self.ready.is_empty() && self.horizon == self.rest.end {
            return Ok(Next::Done);
        }
        if let Some(end) = self.window_end() {
            return self.take_window(end).map(Next::Window);
        }
        let limit = self.limits.lookahead.div_ceil(self.sources.len());
        let low =
            self.sources.iter().enumerate().filter(|(_, source)| source.pending.len() <= limit / 2);
        let unlisted =
            low.map(|(index, source)| (index, ByteRange::new(source.listed_until, self.rest.end)));
        Ok(Next::List { sources: unlisted.filter(|(_, range)| !range.is_empty()).collect(), limit })
    }

    fn raise_horizon(&mut self) {
        let horizon = self.sources.iter().map(|s| s.listed_until).min().unwrap_or(self.rest.end);
        if std::mem::replace(&mut self.horizon, horizon) == horizon {
            return;
        }
        let known = self.ready.len();
        for Source { pending, .. } in &mut self.sources {
            let below = pending.partition_point(|span| span.range.start < horizon);
            self.ready.extend(pending.drain(..below));
        }
        self.ready.make_contiguous()[known..].sort_by_key(|span| span.range.start);
    }

    /// Where the next window is full, if enough is known to tell.
    fn window_end(&self) -> Option<u64> {
        let first = self.ready.front()?.range.start;
        let (mut covered_until, mut room) = (first, self.limits.bytes);
        let mut end = self.rest.end;
        for (count, Span { range, .. }) in self.ready.iter().enumerate() {
            if range.start >= end || (count >= self.limits.pieces && range.start > first) {
                end = end.min(range.start);
                break;
            }
            let fresh = ByteRange::new(range.start.max(covered_until), range.end);
            if room > 0 && fresh.len() >= room {
                end = fresh.start + room;
            }
            room = room.saturating_sub(fresh.len());
            covered_until = covered_until.max(range.end);
        }
        (end <= self.horizon).then_some(end)
    }

    fn take_window(&mut self, end: u64) -> Result<Window, Failure> {
        let count = self.ready.partition_point(|span| span.range.start < end);
        let mut builder = Builder::new(self.holders.len());
        let (mut overhanging, mut furthest) = (Vec::new(), None::<(ByteRange, u32)>);
        for span in self.ready.drain(..count) {
            if let (Some(holder), Overlaps::Refuse) = (span.holder, self.overlaps)
                && let Some((other, other_holder)) = furthest.replace((span.range, holder))
                && span.range.start < other.end
            {
                let [rank, other_rank] = [holder, other_holder].map(|h| self.holders[h as usize].1);
                return Err(Status::Invalid.because(format!(
                    "rank {rank}'s piece at {} overlaps rank {other_rank}'s at {other}",
                    span.range
                )));
            }
            if span.range.end > end {
                overhanging.push(Span { range: ByteRange::new(end, span.range.end), ..span });
            }
            builder.add(ByteRange::new(span.range.start, span.range.end.min(end)), span.holder);
        }
        overhanging.into_iter().for_each(|span| self.ready.push_front(span));
        self.rest.start = end;
        Ok(builder.finish(&self.holders))
    }
}

/// Bytes that are contiguous in the file, and so in the window, and that one rank holds.
#[derive(Debug, Clone, Copy)]
struct Move {
    offset: u64,
    position: u32,
    length: u32,
}

/// Lays sorted spans out back to back.
struct Builder {
    extents: Extents,
    /// The last extent, which may still grow.
    open: ByteRange,
    gaps: Extents,
    declared_until: u64,
    moves: Vec<Vec<Move>>,
}

impl Builder {
    fn new(holders: usize) -> Self {
        let (extents, gaps, moves) =
            (Extents::default(), Extents::default(), vec![Vec::new(); holders]);
        Self { extents, open: ByteRange::default(), gaps, declared_until: 0, moves }
    }

    #[inline]
    fn add(&mut self, range: ByteRange, holder: Option<u32>) {
        if range.start > self.open.end {
            self.close_extent();
            self.open = range;
        }
        self.open.end = self.open.end.max(range.end);
        if let Some(holder) = holder {
            self.note_gap_until(range.start);
            self.declared_until = self.declared_until.max(range.end);
            let position = (self.extents.bytes() + (range.start - self.open.start)) as u32;
            let length = range.len() as u32;
            self.moves[holder as usize].push(Move { offset: range.start, position, length });
        }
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

    fn finish(mut self, holders: &[(usize, Rank)]) -> Window {
        self.close_extent();
        let moves = holders.iter().copied().zip(self.moves).filter(|(_, moves)| !moves.is_empty());
        let mut moves: Vec<_> = moves.collect();
        moves.sort_unstable_by_key(|(holder, _)| *holder);
        Window { extents: self.extents, gaps: self.gaps, moves }
    }
}

/// At most a group's worth of a cell, and where each of its bytes comes from or goes to.
#[derive(Debug)]
pub struct Window {
    /// The bytes of the file that it has. In memory they lie back to back.
    pub extents: Extents,
    /// Those of them that no rank holds, and that must be inherited.
    pub gaps: Extents,
    /// By source and rank.
    moves: Vec<((usize, Rank), Vec<Move>)>,
}

/// One message's worth of a window: some of what one node holds, rank by rank.
#[derive(Debug, Default)]
pub struct Parcel {
    /// The node.
    pub source: usize,
    /// What to ask of it, or give to it.
    pub shares: Vec<Share>,
    /// How many bytes that is.
    pub bytes: usize,
    /// Where in the window they are, in the parcel's order: position and length.
    places: Vec<(u32, u32)>,
}

impl Window {
    /// The memory that its description takes.
    pub fn footprint(&self) -> usize {
        let moves = self.moves.iter().map(|(_, moves)| 48 + moves.capacity() * size_of::<Move>());
        moves.sum::<usize>() + 2 * (self.extents.encoded_len() + self.gaps.encoded_len())
    }

    /// Everything that the ranks hold, in parcels of at most `limit` bytes. `turn` says which node
    /// comes first, so that aggregators that walk in step do not all ask the same one.
    pub fn parcels(&self, limit: usize, turn: u64) -> impl Iterator<Item = Parcel> + Send + '_ {
        let nodes: Vec<_> = self.moves.chunk_by(|a, b| a.0.0 == b.0.0).collect();
        let first = (turn % nodes.len().max(1) as u64) as usize;
        (0..nodes.len())
            .flat_map(move |step| Parcels::of(nodes[(first + step) % nodes.len()], limit))
    }
}

struct Parcels<'a> {
    /// The ranks of one node that still have something to move.
    ranks: &'a [((usize, Rank), Vec<Move>)],
    /// How many of the first one's moves are done, and how many bytes of the next.
    done: (usize, u32),
    limit: usize,
}

impl<'a> Parcels<'a> {
    fn of(ranks: &'a [((usize, Rank), Vec<Move>)], limit: usize) -> Self {
        Self { ranks, done: (0, 0), limit }
    }
}

impl Iterator for Parcels<'_> {
    type Item = Parcel;

    fn next(&mut self) -> Option<Parcel> {
        let mut parcel = Parcel { source: self.ranks.first()?.0.0, ..Parcel::default() };
        while parcel.bytes < self.limit
            && let Some(((_, rank), moves)) = self.ranks.first()
        {
            let (mut index, mut skip) = self.done;
            let (start, before) = (moves[index].offset + u64::from(skip), parcel.bytes);
            let mut end = start;
            while parcel.bytes < self.limit
                && let Some(next) = moves.get(index)
            {
                let length = (next.length - skip).min((self.limit - parcel.bytes) as u32);
                parcel.places.push((next.position + skip, length));
                parcel.bytes += length as usize;
                end = next.offset + u64::from(skip + length);
                (index, skip) = if skip + length == next.length {
                    (index + 1, 0)
                } else {
                    (index, skip + length)
                };
            }
            let bytes = (parcel.bytes - before) as u32;
            parcel.shares.push(Share { rank: *rank, range: ByteRange::new(start, end), bytes });
            self.done = (index, skip);
            if index == moves.len() {
                (self.ranks, self.done) = (&self.ranks[1..], (0, 0));
            }
        }
        Some(parcel)
    }
}

impl Parcel {
    fn copies(&self) -> impl Iterator<Item = (std::ops::Range<usize>, std::ops::Range<usize>)> {
        self.places.iter().scan(0, |next, &(position, length)| {
            let (position, length) = (position as usize, length as usize);
            *next += length;
            Some((*next - length..*next, position..position + length))
        })
    }

    /// Copies the parcel's bytes to their places in the window.
    pub fn scatter(&self, parcel: &[u8], window: &mut [u8]) {
        self.copies().for_each(|(packed, placed)| window[placed].copy_from_slice(&parcel[packed]));
    }

    /// Copies the parcel's bytes from their places in the window.
    pub fn gather(&self, window: &[u8], parcel: &mut [u8]) {
        self.copies().for_each(|(packed, placed)| parcel[packed].copy_from_slice(&window[placed]));
    }
}
