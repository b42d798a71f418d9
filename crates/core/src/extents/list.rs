//! Ranges that are spelt out, each as two varints: its gap from the previous range's end, and its length.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::Malformed;
use crate::{ByteRange, MAX_FILE_SIZE};

/// Ranges between two bookmarks.
const STRIDE: u64 = 64;

/// Sorted, disjoint ranges, none of which is empty.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct List {
    pub encoded: Vec<u8>,
    /// Where to resume for every [`STRIDE`]th range. Derived, so not part of the encoding.
    bookmarks: Vec<Mark>,
    pub last: Mark,
}

/// The state of a reader between two ranges.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Mark {
    /// How much of the encoding it has read.
    pub read: usize,
    /// Where the last range has ended.
    pub end: u64,
    pub bytes: u64,
    pub count: u64,
}

impl List {
    #[inline]
    pub fn push(&mut self, range: ByteRange) {
        put_varint(&mut self.encoded, range.start - self.last.end);
        put_varint(&mut self.encoded, range.len());
        let Mark { bytes, count, .. } = self.last;
        let read = self.encoded.len();
        self.last = Mark { read, end: range.end, bytes: bytes + range.len(), count: count + 1 };
        if self.last.count.is_multiple_of(STRIDE) {
            self.bookmarks.push(self.last);
        }
    }

    /// Where its first range starts, if it has one.
    pub fn start(&self) -> Option<u64> {
        take_varint(&self.encoded, &mut 0)
    }

    /// Its last range, which it must have, and the mark before that.
    pub fn last_range(&self) -> (Mark, ByteRange) {
        // Only the last byte of a varint has no high bit, so the two can be found from the end.
        let ends = self.encoded.iter().enumerate().rev().filter(|(_, byte)| **byte < 0x80);
        let read = ends.map(|(at, _)| at + 1).nth(2).unwrap_or(0);
        let (gap, length) = take_pair(&self.encoded, &mut { read }).expect("it has a range");
        let Mark { end, bytes, count, .. } = self.last;
        let mark = Mark { read, end: end - length - gap, bytes: bytes - length, count: count - 1 };
        (mark, ByteRange::new(end - length, end))
    }

    /// The last mark that `is_passed`, which the first is taken to be, and the start of the range after it.
    /// The end of the list must not be passed.
    #[inline]
    pub fn seek(&self, is_passed: impl Fn(&Mark) -> bool) -> (Mark, u64) {
        let last = self.bookmarks.partition_point(&is_passed).checked_sub(1);
        let mut mark = last.map(|index| self.bookmarks[index]).unwrap_or_default();
        loop {
            match after(&self.encoded, mark).expect("the end of the list is not passed") {
                (_, next) if is_passed(&next) => mark = next,
                (range, _) => return (mark, range.start),
            }
        }
    }

    /// The memory that it takes beyond its own size.
    pub fn footprint(&self) -> usize {
        self.encoded.capacity() + self.bookmarks.capacity() * size_of::<Mark>()
    }

    pub fn shrink_to_fit(&mut self) {
        self.encoded.shrink_to_fit();
        self.bookmarks.shrink_to_fit();
    }

    /// Checks an encoding that came from outside.
    pub fn decode(encoded: Vec<u8>) -> Result<Self, Malformed> {
        let (mut last, mut bookmarks) = (Mark::default(), Vec::new());
        while last.read < encoded.len() {
            last = match after(&encoded, last) {
                Some((range, next)) if !range.is_empty() && range.end <= MAX_FILE_SIZE => next,
                _ => return Err(Malformed("list of extents")),
            };
            if last.count.is_multiple_of(STRIDE) {
                bookmarks.push(last);
            }
        }
        Ok(Self { encoded, bookmarks, last })
    }
}

/// The range that follows `mark`, and the mark after that.
#[inline(always)]
fn after(encoded: &[u8], mark: Mark) -> Option<(ByteRange, Mark)> {
    let mut read = mark.read;
    let (gap, length) = take_pair(encoded, &mut read)?;
    // Neither sum overflows, since a varint has 63 bits, and no mark lies past the largest file.
    let range = ByteRange::at(mark.end + gap, length);
    Some((range, Mark { read, end: range.end, bytes: mark.bytes + length, count: mark.count + 1 }))
}

#[inline]
fn put_varint(encoded: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        encoded.push(value as u8 | 0x80);
        value >>= 7;
    }
    encoded.push(value as u8);
}

/// The gap and the length of the next range.
#[inline(always)]
pub fn take_pair(encoded: &[u8], read: &mut usize) -> Option<(u64, u64)> {
    Some((take_varint(encoded, read)?, take_varint(encoded, read)?))
}

#[inline(always)]
fn take_varint(encoded: &[u8], read: &mut usize) -> Option<u64> {
    let (mut value, mut shift) = (0, 0);
    while shift < 63 {
        let byte = *encoded.get(*read)?;
        *read += 1;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
        shift += 7;
    }
    None
}

impl Serialize for List {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encoded)
    }
}

impl<'de> Deserialize<'de> for List {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = bytes::Bytes::deserialize(deserializer)?;
        Self::decode(encoded.into()).map_err(serde::de::Error::custom)
    }
}
