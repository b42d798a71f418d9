//! Ranges of bytes: as an application declares them, and once they have been checked.

use std::fmt;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::codec::checked;

/// The size of the largest file.
pub const MAX_FILE_SIZE: u64 = 1 << 60;

/// Some bytes of a file, as an application declares them. Nothing about it has been checked.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub struct Piece {
    /// Where it starts in the file.
    pub offset: u64,
    /// How many bytes it has.
    pub length: u64,
}

impl fmt::Display for Piece {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}+{}", self.offset, self.length)
    }
}

/// The bytes from `start` up to, but without, `end`. Empty unless `start < end`.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(remote = "Self")]
pub struct ByteRange {
    /// The first byte.
    pub start: u64,
    /// The first byte after it.
    pub end: u64,
}

checked! {
    /// One that is decoded lies within the largest file, and does not end before it starts.
    range: ByteRange => range.start <= range.end && range.end <= MAX_FILE_SIZE
}

impl ByteRange {
    /// Every byte that a file can have.
    pub const ALL: Self = Self::new(0, MAX_FILE_SIZE);

    /// The bytes `start..end`.
    pub const fn new(start: u64, end: u64) -> Self {
        Self { start, end }
    }

    /// `length` bytes from `start`.
    pub const fn at(start: u64, length: u64) -> Self {
        Self::new(start, start.saturating_add(length))
    }

    /// How many bytes it has.
    pub const fn len(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    /// Whether it has none.
    pub const fn is_empty(self) -> bool {
        self.start >= self.end
    }

    /// The least range that has all of both.
    pub fn cover(self, other: Self) -> Self {
        Self::new(self.start.min(other.start), self.end.max(other.end))
    }

    /// Whether it has all of `other`.
    pub const fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// The bytes that are in both, if there are any.
    pub fn intersect(self, other: Self) -> Option<Self> {
        let common = Self::new(self.start.max(other.start), self.end.min(other.end));
        (!common.is_empty()).then_some(common)
    }

    /// What is left of it without the `holes`, which are sorted and disjoint.
    pub(crate) fn without(self, holes: &[Self]) -> impl Iterator<Item = Self> {
        let first = holes.partition_point(|hole| hole.end <= self.start);
        let holes = holes[first..].iter().take_while(move |hole| hole.start < self.end);
        let starts = [self.start].into_iter().chain(holes.clone().map(|hole| hole.end));
        let ends = holes.map(|hole| hole.start).chain([self.end]);
        starts.zip(ends).map(|(start, end)| Self::new(start, end)).filter(|left| !left.is_empty())
    }

    /// The same bytes, counted from `origin`, which must not be past the start.
    pub const fn relative_to(self, origin: u64) -> Self {
        Self::new(self.start - origin, self.end - origin)
    }

    /// For indexing a slice.
    pub const fn indices(self) -> std::ops::Range<usize> {
        self.start as usize..self.end as usize
    }
}

impl fmt::Display for ByteRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Piece { offset: self.start, length: self.len() }.fmt(formatter)
    }
}

/// `amount` times `part` over `whole`, rounded up, and without overflow on the way.
pub(crate) fn scale(amount: u64, part: u64, whole: u64) -> u64 {
    (u128::from(amount) * u128::from(part)).div_ceil(u128::from(whole.max(1))) as u64
}
