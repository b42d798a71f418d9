//! Sorted, disjoint ranges in about two to five bytes each: the form in which piece lists are sent
//! and stored.
//!
//! Each range is two varints: its gap from the previous range's end, and its length. Ranges are
//! never empty, and never end past [`MAX_FILE_SIZE`]. Both hold for decoded lists too.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::Malformed;
use crate::{ByteRange, MAX_FILE_SIZE};

/// Ranges between two bookmarks.
const STRIDE: usize = 128;

/// A list of ranges in file order, which can be read from any offset.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Extents {
    encoded: Vec<u8>,
    /// Where to resume for every [`STRIDE`]th range. Derived, so not part of the encoding.
    bookmarks: Vec<Bookmark>,
    last: Bookmark,
    count: usize,
}

/// The state of a reader between two ranges.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Bookmark {
    position: usize,
    end: u64,
    bytes: u64,
}

impl Extents {
    /// Appends a range, which must have bytes and start at or after the last one's end.
    #[inline]
    pub fn push(&mut self, range: ByteRange) {
        assert!(self.last.end <= range.start && !range.is_empty(), "{range} is out of order");
        put_varint(&mut self.encoded, range.start - self.last.end);
        put_varint(&mut self.encoded, range.len());
        let bytes = self.last.bytes + range.len();
        self.advance(Bookmark { position: self.encoded.len(), end: range.end, bytes });
    }

    #[inline]
    fn advance(&mut self, next: Bookmark) {
        self.last = next;
        self.count += 1;
        if self.count.is_multiple_of(STRIDE) {
            self.bookmarks.push(next);
        }
    }

    /// How many ranges there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// How many bytes they cover.
    pub fn bytes(&self) -> u64 {
        self.last.bytes
    }

    /// The encoding. Indexes store it as it is, so golden files in `sheaf-format` pin it.
    pub fn encoded(&self) -> &[u8] {
        &self.encoded
    }

    /// The size of the encoding.
    pub fn encoded_len(&self) -> usize {
        self.encoded.len()
    }

    /// The memory that it takes.
    pub fn footprint(&self) -> usize {
        let bookmarks = self.bookmarks.capacity() * size_of::<Bookmark>();
        size_of::<Self>() + self.encoded.capacity() + bookmarks
    }

    /// From the start of the first range to the end of the last.
    pub fn hull(&self) -> ByteRange {
        ByteRange::new(self.iter().next().map_or(0, |first| first.start), self.last.end)
    }

    /// Every range.
    pub fn iter(&self) -> impl Iterator<Item = ByteRange> + '_ {
        Reader { encoded: &self.encoded, at: Bookmark::default() }.map(|(range, _)| range)
    }

    /// The ranges that meet `within`, cut to it.
    pub fn within(&self, within: ByteRange) -> impl Iterator<Item = ByteRange> + '_ {
        self.packed_within(within).map(|(range, _)| range)
    }

    /// As [`Self::within`], each with its position if all ranges were laid back to back.
    pub fn packed_within(&self, within: ByteRange) -> impl Iterator<Item = (ByteRange, u64)> + '_ {
        self.resume(|mark| mark.end <= within.start)
            .take_while(move |(range, _)| range.start < within.end)
            .filter_map(move |(range, position)| {
                range.intersect(within).map(|cut| (cut, position + (cut.start - range.start)))
            })
    }

    /// The reverse of laying all ranges back to back: the range from where the first byte of
    /// `packed` came from to where its last did. It must have bytes, and end within
    /// [`Self::bytes`].
    pub fn unpack(&self, packed: ByteRange) -> ByteRange {
        let offset = |wanted| {
            let mut ranges = self.resume(|mark| mark.bytes <= wanted);
            let found = ranges.find(|(range, position)| wanted < position + range.len());
            let (range, position) = found.expect("the position is within the list");
            range.start + (wanted - position)
        };
        ByteRange::new(offset(packed.start), offset(packed.end - 1) + 1)
    }

    /// A shorter list that is the same `within` a range, positions included, and has as many bytes.
    /// The ranges before that range become one, and so do those after it. It is empty if this list
    /// has nothing there.
    pub fn abridged(&self, within: ByteRange) -> Self {
        let mut abridged = Self::default();
        for (range, position) in self.packed_within(within) {
            if abridged.count == 0 && position > 0 {
                abridged.push(ByteRange::at(0, position));
            }
            abridged.push(range);
        }
        let rest = self.bytes() - abridged.bytes();
        match (abridged.count, rest) {
            (0, _) => return Self::default(),
            (_, 0) => {}
            _ => abridged.push(ByteRange::at(within.end, rest)),
        }
        abridged.encoded.shrink_to_fit();
        abridged
    }

    /// Reads on from the last bookmark that `is_passed`.
    fn resume(&self, is_passed: impl Fn(&Bookmark) -> bool) -> Reader<'_> {
        let last = self.bookmarks.partition_point(is_passed).checked_sub(1);
        let at = last.map(|index| self.bookmarks[index]).unwrap_or_default();
        Reader { encoded: &self.encoded, at }
    }

    /// Checks an encoding that came from outside.
    pub fn decode(encoded: Vec<u8>) -> Result<Self, Malformed> {
        let mut extents = Self::default();
        let mut reader = Reader { encoded: &encoded, at: Bookmark::default() };
        while reader.at.position < encoded.len() {
            reader.next().ok_or(Malformed("list of extents"))?;
            extents.advance(reader.at);
        }
        Ok(Self { encoded, ..extents })
    }
}

struct Reader<'a> {
    encoded: &'a [u8],
    at: Bookmark,
}

impl Iterator for Reader<'_> {
    type Item = (ByteRange, u64);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let Bookmark { mut position, end, bytes } = self.at;
        let start = end.saturating_add(take_varint(self.encoded, &mut position)?);
        let range = ByteRange::at(start, take_varint(self.encoded, &mut position)?);
        if range.is_empty() || range.end > MAX_FILE_SIZE {
            return None;
        }
        self.at = Bookmark { position, end: range.end, bytes: bytes + range.len() };
        Some((range, bytes))
    }
}

#[inline]
fn put_varint(encoded: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        encoded.push(value as u8 | 0x80);
        value >>= 7;
    }
    encoded.push(value as u8);
}

#[inline]
fn take_varint(encoded: &[u8], position: &mut usize) -> Option<u64> {
    let mut value = 0;
    for shift in (0..63).step_by(7) {
        let byte = *encoded.get(*position)?;
        *position += 1;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

impl FromIterator<ByteRange> for Extents {
    fn from_iter<I: IntoIterator<Item = ByteRange>>(ranges: I) -> Self {
        let mut extents = Self::default();
        ranges.into_iter().for_each(|range| extents.push(range));
        extents
    }
}

impl Serialize for Extents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encoded)
    }
}

impl<'de> Deserialize<'de> for Extents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = bytes::Bytes::deserialize(deserializer)?;
        Self::decode(encoded.into()).map_err(serde::de::Error::custom)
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
