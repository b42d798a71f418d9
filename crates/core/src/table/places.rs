//! The side of a table that leads from packed positions to a rank's memory.

use std::sync::Arc;

use super::Placed;
use crate::ByteRange;
use crate::extents::Extents;

/// Where some cells are in memory, in file order. They come in *runs*, each of which is contiguous there.
///
/// An *echo* is a second place for cells that a run has.
#[derive(Debug, Default)]
pub struct Order {
    /// For each run, how many cells come before it, and its place. If there are echoes, a third word says how
    /// many of the cells before it are echoed just before that place. The other echoes follow all runs: each
    /// one's first cell, its place and its length.
    words: Vec<u64>,
    /// The words in a run.
    width: usize,
    runs: usize,
    cells: u64,
}

impl Order {
    pub fn new(mut words: Vec<u64>, cells: u64) -> Self {
        words.shrink_to_fit();
        Self { width: 2, runs: words.len() / 2, words, cells }
    }

    pub fn with_echoes(records: Vec<[u64; 3]>, runs: usize, cells: u64) -> Self {
        Self { words: records.into_flattened(), width: 3, runs, cells }
    }

    /// How many runs and echoes it has at most.
    pub fn span_count(&self) -> u64 {
        (if self.width == 3 { 2 * self.words.len() / 3 } else { self.runs }) as u64
    }

    /// The cells of a run, and the place of the first.
    #[inline(always)]
    fn run(&self, index: usize) -> (ByteRange, u64) {
        let at = index * self.width;
        let end = if index + 1 < self.runs { self.words[at + self.width] } else { self.cells };
        (ByteRange::new(self.words[at], end), self.words[at + 1])
    }

    /// The index of the run that has `cell`. That is soonest found if it is the run `near`, or shortly after it.
    fn run_of(&self, cell: u64, near: usize) -> usize {
        let is_passed = |index: usize| index < self.runs && self.words[index * self.width] <= cell;
        let (mut found, mut step) = (if is_passed(near) { near } else { 0 }, 1);
        while is_passed(found + step) {
            (found, step) = (found + step, 2 * step);
        }
        while step > 1 {
            step /= 2;
            found += if is_passed(found + step) { step } else { 0 };
        }
        found
    }

    /// The cells of each echo, and its place.
    fn echoes(&self) -> impl Iterator<Item = (ByteRange, u64)> + '_ {
        let records = if self.width == 3 { self.words.as_chunks::<3>().0 } else { &[] };
        let echo = |(index, &[cell, place, length]): (usize, &[u64; 3])| {
            let back = if index < self.runs { length } else { 0 };
            (length > 0).then(|| (ByteRange::at(cell - back, length), place - back))
        };
        records.iter().enumerate().filter_map(echo)
    }
}

/// Laps of cells, at even steps along some axes.
#[derive(Debug)]
struct Grid {
    /// Its packed positions.
    packed: ByteRange,
    /// Where the cells of a lap are. Without it, a lap is one cell.
    order: Option<Arc<Order>>,
    /// The position from which the places of the first lap count.
    position: u64,
    /// The bytes in a cell.
    unit: u64,
    /// For each axis, the fastest first: how many laps it has, and the bytes from one to the next.
    steps: Vec<(u64, u64)>,
}

impl Grid {
    fn bytes_in_lap(&self) -> u64 {
        self.order.as_ref().map_or(1, |order| order.cells) * self.unit
    }

    fn position_of_lap(&self, mut lap: u64) -> u64 {
        let mut position = self.position;
        for (count, step) in &self.steps {
            position += lap % count * step;
            lap /= count;
        }
        position
    }
}

/// Where all of a rank's bytes are, in packed order.
#[derive(Debug, Default)]
pub struct Places(Vec<Grid>);

impl Places {
    /// Appends laps of cells of `unit` bytes, from `position` on, along these `steps`.
    pub fn push(
        &mut self,
        order: Option<Arc<Order>>,
        position: u64,
        unit: u64,
        steps: Vec<(u64, u64)>,
    ) {
        let mut grid = Grid { packed: ByteRange::default(), order, position, unit, steps };
        let laps: u64 = grid.steps.iter().map(|(count, _)| count).product();
        grid.packed = ByteRange::at(self.bytes(), laps * grid.bytes_in_lap());
        if !grid.packed.is_empty() {
            self.0.push(grid);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.0.last().map_or(0, |last| last.packed.end)
    }

    /// The memory that has the `packed` bytes, in their order.
    pub fn spans(&self, packed: ByteRange) -> Spans<'_> {
        let mut spans = Spans { grids: &self.0, ..Spans::default() };
        spans.select(ByteRange::new(packed.start, packed.end.min(self.bytes())));
        spans
    }

    /// Where each byte of `extents`, which is the table's other side, is `within` a range.
    pub fn beside<'a>(
        &'a self,
        extents: &'a Extents,
        within: ByteRange,
    ) -> impl Iterator<Item = Placed> + 'a {
        let (mut ranges, mut spans) = (extents.within(within), self.spans(extents.packed(within)));
        let (mut range, mut span) = <(ByteRange, ByteRange)>::default();
        std::iter::from_fn(move || {
            if range.is_empty() {
                range = ranges.next()?;
            }
            if span.is_empty() {
                span = spans.next()?;
            }
            let length = range.len().min(span.len());
            let placed = Placed { range: ByteRange::at(range.start, length), position: span.start };
            (range.start, span.start) = (range.start + length, span.start + length);
            Some(placed)
        })
    }

    /// The packed bytes of each echo, and its position in memory.
    pub fn echoes(&self) -> impl Iterator<Item = (ByteRange, u64)> + '_ {
        let echoing = self.0.iter().filter_map(|grid| Some((grid, grid.order.as_ref()?)));
        echoing.filter(|(_, order)| order.width == 3).flat_map(|(grid, order)| {
            (0..grid.packed.len() / grid.bytes_in_lap()).flat_map(move |lap| {
                let start = grid.packed.start + lap * grid.bytes_in_lap();
                let position = grid.position_of_lap(lap);
                order.echoes().map(move |(cells, place)| {
                    let packed =
                        ByteRange::at(start + cells.start * grid.unit, cells.len() * grid.unit);
                    (packed, position + place * grid.unit)
                })
            })
        })
    }

    /// The memory that its orders take, as if none were shared.
    #[cfg(test)]
    pub fn listed_footprint(&self) -> usize {
        self.0.iter().flat_map(|grid| &grid.order).map(|order| 8 * order.words.capacity()).sum()
    }
}

/// The ranges of memory that have some packed bytes.
#[derive(Default)]
pub struct Spans<'a> {
    grids: &'a [Grid],
    /// What is left to give.
    packed: ByteRange,
    order: Option<&'a Order>,
    unit: u64,
    /// The lap that was read last: its packed positions, its position in memory, and the run that was reached.
    lap: ByteRange,
    position: u64,
    run: usize,
    /// How many more laps follow it along the fastest axis, and the step from each to the next.
    laps_left: u64,
    step: u64,
}

impl Spans<'_> {
    /// Goes on with these `packed` bytes, all of which the table has.
    #[inline]
    pub fn select(&mut self, packed: ByteRange) {
        let has_moved = std::mem::replace(&mut self.packed, packed).start != packed.start;
        if let Some(order) = self.order
            && has_moved
            && (self.lap.start..self.lap.end).contains(&packed.start)
        {
            self.run = order.run_of((packed.start - self.lap.start) / self.unit, self.run);
        }
    }

    /// How many bytes are left.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.packed.len()
    }

    /// Makes sure that the lap has the next byte.
    #[inline(always)]
    fn turn(&mut self) {
        if self.packed.start == self.lap.end && self.laps_left > 0 {
            self.lap = ByteRange::new(self.lap.end, 2 * self.lap.end - self.lap.start);
            (self.position, self.run) = (self.position + self.step, 0);
            self.laps_left -= 1;
        } else if !(self.lap.start..self.lap.end).contains(&self.packed.start) {
            self.seek();
        }
    }

    #[inline(never)]
    fn seek(&mut self) {
        let start = self.packed.start;
        let grid = &self.grids[self.grids.partition_point(|grid| grid.packed.end <= start)];
        let lap = (start - grid.packed.start) / grid.bytes_in_lap();
        (self.order, self.unit) = (grid.order.as_deref(), grid.unit);
        self.lap =
            ByteRange::at(grid.packed.start + lap * grid.bytes_in_lap(), grid.bytes_in_lap());
        self.position = grid.position_of_lap(lap);
        self.run =
            self.order.map_or(0, |order| order.run_of((start - self.lap.start) / self.unit, 0));
        let (count, step) = grid.steps.first().copied().unwrap_or((1, 0));
        (self.laps_left, self.step) = (count - 1 - lap % count, step);
    }

    /// Gives `each` the position and the length of the spans of the next so many `bytes`, for as long as it
    /// answers yes. This is all that a repeated call does for each piece.
    #[inline(always)]
    pub fn visit(&mut self, bytes: u64, mut each: impl FnMut(u64, u64) -> bool) {
        let stop = self.packed.end.min(self.packed.start.saturating_add(bytes));
        let mut goes_on = true;
        while goes_on && self.packed.start < stop {
            self.turn();
            let (mut done, end) =
                (self.packed.start - self.lap.start, stop.min(self.lap.end) - self.lap.start);
            let Self { position, unit, mut run, .. } = *self;
            while goes_on && done < end {
                let (cells, place) = self.order.map_or((ByteRange::new(0, 1), 0), |it| it.run(run));
                let length = end.min(cells.end * unit) - done;
                goes_on = each(position + place * unit + (done - cells.start * unit), length);
                done += length;
                run += usize::from(done == cells.end * unit);
            }
            (self.packed.start, self.run) = (self.lap.start + done, run);
        }
    }
}

impl Iterator for Spans<'_> {
    type Item = ByteRange;

    #[inline]
    fn next(&mut self) -> Option<ByteRange> {
        let mut span = None;
        self.visit(u64::MAX, |position, length| {
            span.replace(ByteRange::at(position, length)).is_some()
        });
        span
    }
}
