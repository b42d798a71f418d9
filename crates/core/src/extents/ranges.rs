//! Reading a list's ranges in order.

use super::Extents;
use super::list::take_pair;
use super::pattern::Point;
use crate::ByteRange;

/// Some ranges of an [`Extents`], each with its position.
#[derive(Clone)]
pub struct Ranges<'a> {
    extents: &'a Extents,
    /// The number of the part that is being read, and of its lap.
    part: usize,
    lap: u64,
    /// That part's list, and how much of it this lap has read.
    encoded: &'a [u8],
    read: usize,
    unit: u64,
    /// The offset from which the next range's gap counts.
    end: u64,
    /// How many bytes of the next range are left out.
    cut: u64,
    position: u64,
    /// The position at which the lap ends, or the part.
    stop: u64,
    /// The offset at which all ends.
    until: u64,
}

impl<'a> Ranges<'a> {
    /// Those from a point of a part on, up to the offset `until`. Without a `start` there are none.
    pub fn new(extents: &'a Extents, start: Option<(usize, Point)>, until: u64) -> Self {
        let (part, position) = (extents.repeats.len(), extents.bytes());
        let mut ranges = Self {
            extents,
            part,
            lap: 0,
            encoded: &[],
            read: 0,
            unit: 1,
            end: 0,
            cut: 0,
            position,
            stop: position,
            until,
        };
        if let Some((part, point)) = start {
            ranges.go_to(part, point);
        }
        ranges
    }

    fn go_to(&mut self, part: usize, point: Point) {
        let (laid, before) = self.extents.part(part);
        (self.part, self.lap, self.unit, self.cut) = (part, point.lap, laid.laps.unit, point.cut);
        (self.encoded, self.read) = (&laid.list.encoded, point.mark.read);
        self.end = laid.laps.origin + point.lap * laid.laps.period + point.mark.end * self.unit;
        self.position = before.bytes + laid.position(point);
        let to_next_lap = (point.lap + 1) * laid.bytes_in_lap() - laid.laps.skip;
        self.stop = before.bytes + to_next_lap.min(laid.laps.bytes);
    }

    /// Goes on to the next lap, or else the next part.
    #[inline(never)]
    fn turn(&mut self) -> Option<()> {
        let (laid, before) = self.extents.part(self.part);
        let part_end = before.bytes + laid.laps.bytes;
        if self.position < part_end {
            self.lap += 1;
            (self.read, self.end) = (0, laid.laps.origin + self.lap * laid.laps.period);
            self.stop = part_end.min(self.position + laid.bytes_in_lap());
        } else if self.position < self.extents.bytes() {
            self.go_to(self.part + 1, self.extents.part(self.part + 1).0.at_position(0));
        } else {
            return None;
        }
        Some(())
    }
}

impl Iterator for Ranges<'_> {
    type Item = (ByteRange, u64);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.position == self.stop {
            self.turn()?;
        }
        let (gap, length) = take_pair(self.encoded, &mut self.read)?;
        let whole = self.end + gap * self.unit;
        self.end = whole + length * self.unit;
        let start = whole + std::mem::take(&mut self.cut);
        let position = self.position;
        let length = (self.end - start).min(self.stop - position);
        self.position += length;
        let range = ByteRange::new(start, self.until.min(start + length));
        (start < self.until).then_some((range, position))
    }

    /// Within a lap, this keeps its state in registers.
    #[inline]
    fn fold<T, F: FnMut(T, Self::Item) -> T>(mut self, mut total: T, mut each: F) -> T {
        while let Some(first) = self.next() {
            total = each(total, first);
            let Self { encoded, mut read, unit, mut end, mut position, stop, until, .. } = self;
            loop {
                let mut ahead = read;
                let Some((gap, length)) = take_pair(encoded, &mut ahead) else { break };
                let range = ByteRange::new(end + gap * unit, end + (gap + length) * unit);
                if range.end > until || position + length * unit > stop {
                    break;
                }
                total = each(total, (range, position));
                (read, end, position) = (ahead, range.end, position + length * unit);
            }
            (self.read, self.end, self.position) = (read, end, position);
        }
        total
    }
}

/// Finds the positions of one range after another, soonest if each lies shortly after the one before.
pub struct Finder<'a> {
    /// The first range that ends after the last offset that was asked for, and those after it.
    next: Option<(ByteRange, u64)>,
    later: Ranges<'a>,
    reached: u64,
}

impl<'a> Finder<'a> {
    /// Seeking takes about as long as reading this many ranges.
    const NEAR: u64 = 32;

    /// A finder in `extents`.
    pub fn new(extents: &'a Extents) -> Self {
        Self { next: None, later: Ranges::new(extents, None, 0), reached: u64::MAX }
    }

    /// As [`Extents::packed`].
    #[inline]
    pub fn packed(&mut self, within: ByteRange) -> ByteRange {
        let start = self.position_of(within.start);
        ByteRange::new(start, self.position_of(within.end).max(start))
    }

    fn position_of(&mut self, offset: u64) -> u64 {
        let extents = self.later.extents;
        let mut steps =
            if std::mem::replace(&mut self.reached, offset) > offset { Self::NEAR } else { 0 };
        while steps < Self::NEAR && self.next.is_some_and(|(next, _)| next.end <= offset) {
            (self.next, steps) = (self.later.next(), steps + 1);
        }
        if steps == Self::NEAR {
            self.later = Ranges::new(extents, extents.at_offset(offset), u64::MAX);
            self.next = self.later.next();
        }
        self.next.map_or(extents.bytes(), |(next, at)| at + offset.saturating_sub(next.start))
    }
}
