//! Ranges that many lists share, and the arithmetic of repeating them.
//!
//! A pattern counts in *units*, so that arrays of all types can share one. Laid into a file it makes a *lap*
//! in each period. A repeat is some consecutive bytes of those laps.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::list::{List, Mark};
use crate::codec::Malformed;
use crate::digest::Digest;
use crate::{ByteRange, MAX_FILE_SIZE};

/// One or more ranges, which never change. A clone costs nothing.
#[derive(Debug, Clone)]
pub struct Pattern(Arc<(List, Digest)>);

impl Pattern {
    pub(super) fn new(mut list: List) -> Self {
        list.shrink_to_fit();
        let digest = Digest::of_bytes(&list.encoded);
        Self(Arc::new((list, digest)))
    }

    /// Checks an encoding that came from outside.
    pub fn decode(encoded: Vec<u8>) -> Result<Self, Malformed> {
        if encoded.is_empty() {
            return Err(Malformed("pattern"));
        }
        List::decode(encoded).map(Self::new)
    }

    /// The encoding. Indexes store it as it is, so golden files in `sheaf-format` pin it.
    pub fn encoded(&self) -> &[u8] {
        &self.list().encoded
    }

    pub(super) fn list(&self) -> &List {
        &self.0.0
    }

    pub(super) fn digest(&self) -> Digest {
        self.0.1
    }

    pub(super) fn footprint(&self) -> usize {
        size_of_val(&*self.0) + self.list().footprint()
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Pattern {}

impl Serialize for Pattern {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.list().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Pattern {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = bytes::Bytes::deserialize(deserializer)?;
        Self::decode(encoded.into()).map_err(serde::de::Error::custom)
    }
}

/// Which bytes of a file a list's ranges stand for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Laps {
    /// The offset from which the first lap counts.
    pub origin: u64,
    /// The bytes in each unit.
    pub unit: u64,
    /// The bytes from one lap's origin to the next one's.
    pub period: u64,
    /// The bytes of the first lap that are left out.
    pub skip: u64,
    /// The bytes that follow those.
    pub bytes: u64,
}

/// A byte of some laps.
#[derive(Debug, Clone, Copy)]
pub struct Point {
    pub lap: u64,
    /// The mark before its range.
    pub mark: Mark,
    /// Where that range starts, in units.
    start: u64,
    /// How many bytes of the range come before it.
    pub cut: u64,
}

/// A list, as it lies in a file. Positions count its bytes, from the first that is not skipped.
#[derive(Clone, Copy)]
pub struct Laid<'a> {
    pub list: &'a List,
    pub laps: Laps,
}

impl<'a> Laid<'a> {
    /// A list of bytes, once.
    pub fn plain(list: &'a List) -> Self {
        let Mark { end, bytes, .. } = list.last;
        Self { list, laps: Laps { origin: 0, unit: 1, period: end, skip: 0, bytes } }
    }

    pub fn bytes_in_lap(self) -> u64 {
        self.list.last.bytes * self.laps.unit
    }

    fn seek(self, lap: u64, is_passed: impl Fn(&Mark) -> bool) -> Point {
        let (mark, start) = self.list.seek(is_passed);
        Point { lap, mark, start, cut: 0 }
    }

    pub fn at_position(self, position: u64) -> Point {
        let (lap, rest) = divide(position + self.laps.skip, self.bytes_in_lap());
        let point = self.seek(lap, |mark| mark.bytes * self.laps.unit <= rest);
        Point { cut: rest - point.mark.bytes * self.laps.unit, ..point }
    }

    /// Its last byte. Most repeats end with a lap, and are spared the search.
    pub fn last_byte(self) -> Point {
        match divide(self.laps.skip + self.laps.bytes, self.bytes_in_lap()) {
            (laps, 0) => {
                let (mark, range) = self.list.last_range();
                let cut = range.len() * self.laps.unit - 1;
                Point { lap: laps - 1, mark, start: range.start, cut }
            }
            _ => self.at_position(self.laps.bytes - 1),
        }
    }

    /// The first byte from `offset` on, which must not lie before the origin.
    pub fn at_offset(self, offset: u64) -> Point {
        let Laps { origin, unit, period, .. } = self.laps;
        let (mut lap, mut rest) = divide(offset - origin, period);
        if rest >= self.list.last.end * unit {
            (lap, rest) = (lap + 1, 0);
        }
        let point = self.seek(lap, |mark| mark.end * unit <= rest);
        Point { cut: rest.saturating_sub(point.start * unit), ..point }
    }

    /// The first byte of the range that has this [number](Self::number).
    pub fn at_number(self, number: u64) -> Point {
        let (lap, rest) = divide(number, self.list.last.count);
        self.seek(lap, |mark| mark.count <= rest)
    }

    pub fn position(self, point: Point) -> u64 {
        let before = point.lap * self.bytes_in_lap() + point.mark.bytes * self.laps.unit;
        (before + point.cut).saturating_sub(self.laps.skip)
    }

    pub fn offset(self, point: Point) -> u64 {
        let Laps { origin, unit, period, .. } = self.laps;
        origin + point.lap * period + point.start * unit + point.cut
    }

    /// How many ranges come before that of `point`, with those that are skipped.
    pub fn number(self, point: Point) -> u64 {
        point.lap * self.list.last.count + point.mark.count
    }

    /// The laps that have just these `positions`.
    pub fn slice(self, positions: ByteRange) -> Laps {
        let (lap, skip) = divide(positions.start + self.laps.skip, self.bytes_in_lap());
        let origin = self.laps.origin + lap * self.laps.period;
        Laps { origin, skip, bytes: positions.len(), ..self.laps }
    }

    /// Whether laps that came from outside have bytes, follow each other, and can be worked with. They may
    /// still end past the largest file.
    pub fn is_sound(self) -> bool {
        let Laps { origin, unit, period, skip, bytes } = self.laps;
        let is_in_file = |value: &u64| *value <= MAX_FILE_SIZE;
        [origin, period].iter().all(is_in_file)
            && (1..=MAX_FILE_SIZE).contains(&bytes)
            && (1..=period).contains(&self.list.last.end.saturating_mul(unit))
            && skip < self.bytes_in_lap()
            && is_in_file(&((skip + bytes - 1) / self.bytes_in_lap()).saturating_mul(period))
    }
}

/// The quotient and the remainder. Most lists have one lap, and are spared the division.
#[inline]
fn divide(value: u64, by: u64) -> (u64, u64) {
    if value < by { (0, value) } else { (value / by, value % by) }
}
