//! Sorted, disjoint ranges: the form in which piece lists are held, sent and stored.
//!
//! A list is some *repeats* of shared [patterns](Pattern), and then ranges that are spelt out, in about two to
//! five bytes each. Each repeat is a *part*, and so are those ranges together. A byte's *position* is where it
//! would be if all ranges were laid back to back. Nothing but reading the ranges takes time for each of a
//! repeat's.
//!
//! Ranges are never empty, and never end past [`MAX_FILE_SIZE`](crate::MAX_FILE_SIZE). Both hold for decoded
//! lists too. Neighbours may touch.

mod list;
mod packed;
mod pattern;
mod ranges;
#[cfg(test)]
mod repeat_tests;

use self::list::List;
pub use self::packed::{Packed, PackedRepeat, Packer};
pub use self::pattern::Pattern;
use self::pattern::{Laid, Laps, Point};
pub use self::ranges::Finder;
use self::ranges::Ranges;
use crate::ByteRange;
use crate::codec::Malformed;

/// The most ranges that a new pattern gets. A slice of a list keeps all of each pattern that it meets.
pub const PATTERN_RANGES: usize = 2048;

/// A list of ranges in file order, which can be read from any offset. Two are equal if their ranges are.
#[derive(Debug, Clone, Default)]
pub struct Extents {
    repeats: Vec<Repeat>,
    /// The ranges after those.
    rest: List,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Repeat {
    pattern: Pattern,
    laps: Laps,
    /// The totals of the list up to its last byte.
    through: Totals,
}

/// What the first parts of a list come to.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Totals {
    end: u64,
    bytes: u64,
    count: u64,
}

impl Extents {
    /// Appends a range, which must have bytes and start at or after the last one's end.
    #[inline]
    pub fn push(&mut self, range: ByteRange) {
        assert!(self.end() <= range.start && !range.is_empty(), "{range} is out of order");
        self.rest.push(range);
    }

    /// Appends `count` copies of `lap`, a `period` apart, the first of which counts from `origin`. In `lap` an
    /// offset stands for `unit` bytes. It must be [shared](Self::share), and the copies must follow each other.
    pub fn push_laps(&mut self, lap: &Self, origin: u64, unit: u64, period: u64, count: u64) {
        assert!(lap.rest.last.count == 0, "only shared ranges are repeated");
        self.share();
        let scaled = |laps: Laps, origin: u64| Laps {
            origin: origin + laps.origin * unit,
            unit: laps.unit * unit,
            period: laps.period * unit,
            skip: laps.skip * unit,
            bytes: laps.bytes * unit,
        };
        if let [Repeat { pattern, laps, .. }] = &lap.repeats[..]
            && *laps == Laid::plain(pattern.list()).laps
            && count > 1
        {
            let laps = Laps { period, bytes: laps.bytes * unit * count, ..scaled(*laps, origin) };
            return self.push_repeat(pattern.clone(), laps);
        }
        for origin in (0..count).map(|index| origin + index * period) {
            for Repeat { pattern, laps, .. } in &lap.repeats {
                self.push_repeat(pattern.clone(), scaled(*laps, origin));
            }
        }
    }

    /// Appends all of `other`, which must start at or after the last range's end.
    pub fn append(&mut self, other: &Self) {
        self.push_slice(other, ByteRange::at(0, other.bytes()));
    }

    fn push_repeat(&mut self, pattern: Pattern, laps: Laps) {
        self.share();
        let laid = Laid { list: pattern.list(), laps };
        let (first, last) = (laid.at_position(0), laid.last_byte());
        let Totals { end, bytes, count } = self.repeated();
        assert!(end <= laid.offset(first), "a repeat is out of order");
        let through = Totals {
            end: laid.offset(last) + 1,
            bytes: bytes + laps.bytes,
            count: count + laid.number(last) + 1 - laid.number(first),
        };
        self.repeats.push(Repeat { pattern, laps, through });
    }

    /// Makes patterns of the ranges that are spelt out, so that slices and clones need not copy them.
    pub fn share(&mut self) {
        if self.rest.last.count == 0 {
            return;
        }
        let rest = Self { rest: std::mem::take(&mut self.rest), repeats: Vec::new() };
        let mut push = |list: List| {
            let laps = Laid::plain(&list).laps;
            self.push_repeat(Pattern::new(list), laps);
        };
        if rest.count() <= PATTERN_RANGES {
            return push(rest.rest);
        }
        let mut ranges = rest.iter();
        for _ in 0..rest.count().div_ceil(PATTERN_RANGES) {
            push(Self::from_iter(ranges.by_ref().take(PATTERN_RANGES)).rest);
        }
    }

    #[inline]
    fn repeated(&self) -> Totals {
        self.repeats.last().map(|last| last.through).unwrap_or_default()
    }

    /// The part with this `number`, and the totals of those before it.
    #[inline]
    fn part(&self, number: usize) -> (Laid<'_>, Totals) {
        let before = number.checked_sub(1).map(|last| self.repeats[last].through);
        let laid = match self.repeats.get(number) {
            Some(repeat) => Laid { list: repeat.pattern.list(), laps: repeat.laps },
            None => Laid::plain(&self.rest),
        };
        (laid, before.unwrap_or_default())
    }

    /// The first part that does not end at a place which `is_passed`.
    fn part_after(&self, is_passed: impl Fn(Totals) -> bool) -> usize {
        self.repeats.partition_point(|repeat| is_passed(repeat.through))
    }

    /// The first byte from `offset` on.
    fn at_offset(&self, offset: u64) -> Option<(usize, Point)> {
        (offset < self.end()).then(|| {
            let part = self.part_after(|totals| totals.end <= offset);
            let (laid, _) = self.part(part);
            let point = laid.at_offset(offset.max(laid.laps.origin));
            let may_be_skipped = laid.laps.skip > 0 && laid.position(point) == 0;
            (part, if may_be_skipped { laid.at_position(0) } else { point })
        })
    }

    fn at_position(&self, position: u64) -> Option<(usize, Point)> {
        (position < self.bytes()).then(|| {
            let part = self.part_after(|totals| totals.bytes <= position);
            let (laid, before) = self.part(part);
            (part, laid.at_position(position - before.bytes))
        })
    }

    #[inline]
    fn end(&self) -> u64 {
        self.rest.last.end.max(self.repeated().end)
    }

    /// How many ranges there are.
    #[inline]
    pub fn count(&self) -> usize {
        (self.repeated().count + self.rest.last.count) as usize
    }

    /// How many bytes they cover.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.repeated().bytes + self.rest.last.bytes
    }

    /// Whether any of its ranges is not spelt out.
    pub fn has_repeats(&self) -> bool {
        !self.repeats.is_empty()
    }

    /// How many ranges follow its repeats, and how many bytes those have.
    #[inline]
    pub fn spelt_out(&self) -> (usize, u64) {
        (self.rest.last.count as usize, self.rest.last.bytes)
    }

    /// The encoding of the ranges that follow its repeats. Indexes store it as it is, so golden files in
    /// `sheaf-format` pin it.
    pub fn encoded(&self) -> &[u8] {
        &self.rest.encoded
    }

    /// About the size of its encoding, with that of its patterns.
    pub fn encoded_len(&self) -> usize {
        /// What a repeat usually takes.
        const REPEAT: usize = 16;
        let patterns = Packer::default().meet(self).into_iter().map(|it| it.encoded().len());
        patterns.sum::<usize>() + REPEAT * self.repeats.len() + self.rest.encoded.len()
    }

    /// The memory that it takes, with its patterns, although others may share those.
    pub fn footprint(&self) -> usize {
        Packer::default().footprint(self)
    }

    /// From the start of the first range to the end of the last.
    pub fn hull(&self) -> ByteRange {
        ByteRange::new(self.offset_of(0).unwrap_or(0), self.end())
    }

    /// Every range.
    pub fn iter(&self) -> impl Iterator<Item = ByteRange> + Clone + '_ {
        self.within(ByteRange::new(0, u64::MAX))
    }

    /// The ranges that meet `within`, cut to it.
    pub fn within(&self, within: ByteRange) -> impl Iterator<Item = ByteRange> + Clone + '_ {
        self.packed_within(within).map(|(range, _)| range)
    }

    /// As [`Self::within`], each with its position.
    pub fn packed_within(
        &self,
        within: ByteRange,
    ) -> impl Iterator<Item = (ByteRange, u64)> + Clone + '_ {
        Ranges::new(self, self.at_offset(within.start), within.end)
    }

    /// Copies what it has `within` a range out of `file`, which begins at the offset `start`. The bytes are laid
    /// back to back at the start of `into`, and the rest of that is given back.
    pub fn gather<'a>(
        &self,
        within: ByteRange,
        file: &[u8],
        start: u64,
        into: &'a mut [u8],
    ) -> &'a mut [u8] {
        self.within(within).fold(into, |into, range| {
            let (place, rest) = into.split_at_mut(range.len() as usize);
            copy(&file[range.relative_to(start).indices()], place);
            rest
        })
    }

    /// The reverse of [`Self::gather`]: `from` has all its bytes `within` a range, and `file` is that range.
    pub fn spread(&self, within: ByteRange, from: &[u8], file: &mut [u8]) {
        self.within(within).fold(from, |from, range| {
            let (bytes, rest) = from.split_at(range.len() as usize);
            copy(bytes, &mut file[range.relative_to(within.start).indices()]);
            rest
        });
    }

    /// How many of its bytes lie before `offset`.
    pub fn position_of(&self, offset: u64) -> u64 {
        let Some((part, point)) = self.at_offset(offset) else { return self.bytes() };
        let (laid, before) = self.part(part);
        before.bytes + laid.position(point)
    }

    /// The offset of the byte at `position`, if it has one.
    pub fn offset_of(&self, position: u64) -> Option<u64> {
        self.at_position(position).map(|(part, point)| self.part(part).0.offset(point))
    }

    /// The positions of its bytes `within` a range.
    pub fn packed(&self, within: ByteRange) -> ByteRange {
        let start = self.position_of(within.start);
        ByteRange::new(start, self.position_of(within.end).max(start))
    }

    /// The reverse of laying all ranges back to back: the range from where the first byte of
    /// `packed` came from to where its last did. It must have bytes, and end within
    /// [`Self::bytes`].
    pub fn unpack(&self, packed: ByteRange) -> ByteRange {
        let offset = |position| self.offset_of(position).expect("the position is within the list");
        ByteRange::new(offset(packed.start), offset(packed.end - 1) + 1)
    }

    /// How many ranges come before the one that has the byte at `position`.
    pub fn number_at(&self, position: u64) -> usize {
        let Some((part, point)) = self.at_position(position) else { return self.count() };
        let (laid, before) = self.part(part);
        (before.count + laid.number(point) - laid.number(laid.at_position(0))) as usize
    }

    /// How many ranges end `within` a range of the file.
    pub fn count_within(&self, within: ByteRange) -> usize {
        let packed = self.packed(within);
        self.number_at(packed.end) - self.number_at(packed.start)
    }

    /// The position at which the first `count` ranges from `position` on end. That must be at least one.
    pub fn end_of_ranges(&self, position: u64, count: usize) -> u64 {
        let number = self.number_at(position).saturating_add(count) as u64;
        if number >= self.count() as u64 {
            return self.bytes();
        }
        let (laid, before) = self.part(self.part_after(|totals| totals.count <= number));
        let skipped = laid.number(laid.at_position(0));
        before.bytes + laid.position(laid.at_number(number - before.count + skipped))
    }

    /// The list of just the bytes at these `positions`. It shares this one's patterns.
    pub fn slice(&self, positions: ByteRange) -> Self {
        let mut slice = Self::default();
        slice.push_slice(self, positions);
        slice
    }

    /// As [`Self::slice`], of the bytes `within` a range of the file.
    pub fn cut_to(&self, within: ByteRange) -> Self {
        self.slice(self.packed(within))
    }

    fn push_slice(&mut self, other: &Self, positions: ByteRange) {
        let first = other.part_after(|totals| totals.bytes <= positions.start);
        for (part, repeat) in other.repeats.iter().enumerate().skip(first) {
            let (laid, before) = other.part(part);
            let own = ByteRange::at(before.bytes, laid.laps.bytes);
            let Some(wanted) = own.intersect(positions) else { return };
            let laps = laid.slice(ByteRange::at(wanted.start - own.start, wanted.len()));
            self.push_repeat(repeat.pattern.clone(), laps);
        }
        if let Some(rest) =
            ByteRange::new(other.repeated().bytes, other.bytes()).intersect(positions)
        {
            other.within(other.unpack(rest)).for_each(|range| self.push(range));
        }
    }

    /// A shorter list that is the same `within` a range, positions included, and has as many bytes.
    /// The ranges before that range become one, and so do those after it. It is empty if this list
    /// has nothing there.
    pub fn abridged(&self, within: ByteRange) -> Self {
        let (mut abridged, kept) = (Self::default(), self.packed(within));
        if kept.is_empty() {
            return abridged;
        }
        if kept.start > 0 {
            abridged.push(ByteRange::at(0, kept.start));
        }
        abridged.push_slice(self, kept);
        if kept.end < self.bytes() {
            abridged.push(ByteRange::at(within.end, self.bytes() - kept.end));
        }
        abridged.shrink_to_fit();
        abridged
    }

    /// Gives back the room that it has kept for growing.
    pub fn shrink_to_fit(&mut self) {
        self.repeats.shrink_to_fit();
        self.rest.shrink_to_fit();
    }

    /// Checks an encoding of ranges that came from outside.
    pub fn decode(encoded: Vec<u8>) -> Result<Self, Malformed> {
        Ok(Self { repeats: Vec::new(), rest: List::decode(encoded)? })
    }
}

/// As `copy_from_slice`, whose call takes longer than moving a single cell.
#[inline(always)]
fn copy(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn as_cell<const N: usize>(from: &[u8], to: &mut [u8]) -> Option<()> {
        *<&mut [u8; N]>::try_from(to).ok()? = from.try_into().ok()?;
        Some(())
    }
    if as_cell::<8>(from, to).or_else(|| as_cell::<4>(from, to)).is_none() {
        to.copy_from_slice(from);
    }
}

impl PartialEq for Extents {
    fn eq(&self, other: &Self) -> bool {
        let is_made_alike = self.repeats == other.repeats && self.rest == other.rest;
        is_made_alike || (self.count() == other.count() && self.iter().eq(other.iter()))
    }
}

impl Eq for Extents {}

impl FromIterator<ByteRange> for Extents {
    fn from_iter<I: IntoIterator<Item = ByteRange>>(ranges: I) -> Self {
        let mut extents = Self::default();
        ranges.into_iter().for_each(|range| extents.push(range));
        extents
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::{decode, encode};

    proptest! {
        #[test]
        fn seeking_agrees_with_a_plain_list(
            steps in prop::collection::vec((0..300u64, 1..300u64), 0..600),
            start in 0..100_000u64,
            length in 0..50_000u64,
        ) {
            let (mut end, mut bytes, mut plain) = (0, 0, Vec::new());
            for (gap, length) in steps {
                plain.push((ByteRange::at(end + gap, length), bytes));
                (end, bytes) = (end + gap + length, bytes + length);
            }
            let built: Extents = plain.iter().map(|(range, _)| *range).collect();
            let extents: Extents = decode(&encode(&built)).unwrap();
            prop_assert_eq!(&extents, &built);

            let within = ByteRange::at(start, length);
            let expected: Vec<_> = plain
                .iter()
                .filter_map(|(range, at)| range.intersect(within).map(|cut| (cut, at + cut.start - range.start)))
                .collect();
            prop_assert_eq!(&extents.packed_within(within).collect::<Vec<_>>(), &expected);

            let abridged = extents.abridged(within);
            prop_assert!(abridged.count() <= expected.len() + 2);
            prop_assert!(expected.is_empty() || abridged.bytes() == extents.bytes());
            prop_assert_eq!(abridged.packed_within(within).collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn empty_truncated_and_oversized_ranges_are_malformed() {
        let too_far = [[0xff; 8].as_slice(), &[0x7f, 1]].concat();
        for encoded in [vec![5, 0], vec![5], vec![5, 0x80], too_far] {
            assert!(Extents::decode(encoded).is_err());
        }
    }
}
