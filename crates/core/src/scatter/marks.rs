//! Ranges of the file in any order, each with a small value, in a few bytes apiece.

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::Malformed;
use crate::{ByteRange, MAX_FILE_SIZE};

/// Two numbers of 64 bits and a value, as varints.
const LONGEST_MARK: usize = 40;

/// A list of ranges, each *marked* with a `T`, whose encoding has 20 bytes at most. No range is empty, or
/// ends past [`MAX_FILE_SIZE`]. That holds for decoded lists too.
#[derive(Debug, Clone)]
pub struct Marks<T> {
    /// For each range its signed distance from the end of the one before, its length, and its value.
    encoded: Vec<u8>,
    end: u64,
    count: usize,
    bytes: u64,
    value: PhantomData<T>,
}

impl<T> Default for Marks<T> {
    fn default() -> Self {
        Self { encoded: Vec::new(), end: 0, count: 0, bytes: 0, value: PhantomData }
    }
}

impl<T> Marks<T> {
    /// How many ranges there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The sum of their lengths.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    #[inline]
    fn advance(&mut self, range: ByteRange) {
        self.end = range.end;
        self.count += 1;
        self.bytes = self.bytes.saturating_add(range.len());
    }
}

impl<T: Serialize + DeserializeOwned> Marks<T> {
    /// Appends a range, which must have bytes.
    #[inline]
    pub fn push(&mut self, range: ByteRange, value: T) {
        let mark = (range.start.wrapping_sub(self.end) as i64, range.len(), value);
        let mut room = [0; LONGEST_MARK];
        let encoded = postcard::to_slice(&mark, &mut room).expect("a mark's value is small");
        self.encoded.extend_from_slice(encoded);
        self.advance(range);
    }

    /// Every range with its value.
    pub fn iter(&self) -> impl Iterator<Item = (ByteRange, T)> + '_ {
        let (mut rest, mut end) = (&self.encoded[..], 0);
        std::iter::from_fn(move || take(&mut rest, end).inspect(|(range, _)| end = range.end))
    }

    fn decode(encoded: Vec<u8>) -> Result<Self, Malformed> {
        let mut marks = Self::default();
        let mut rest = &encoded[..];
        while !rest.is_empty() {
            let (range, _) = take::<T>(&mut rest, marks.end).ok_or(Malformed("list of marks"))?;
            marks.advance(range);
        }
        Ok(Self { encoded, ..marks })
    }
}

/// Takes the first mark from `encoded`. The one before it had this `end`.
#[inline]
fn take<T: DeserializeOwned>(encoded: &mut &[u8], end: u64) -> Option<(ByteRange, T)> {
    let ((distance, length, value), rest) =
        postcard::take_from_bytes::<(i64, u64, T)>(encoded).ok()?;
    *encoded = rest;
    let range = ByteRange::at(end.checked_add_signed(distance)?, length);
    (!range.is_empty() && range.end <= MAX_FILE_SIZE).then_some((range, value))
}

impl<T: Serialize + DeserializeOwned> FromIterator<(ByteRange, T)> for Marks<T> {
    fn from_iter<I: IntoIterator<Item = (ByteRange, T)>>(all: I) -> Self {
        let mut marks = Self::default();
        all.into_iter().for_each(|(range, value)| marks.push(range, value));
        marks
    }
}

impl<T> Serialize for Marks<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encoded)
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Marks<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = bytes::Bytes::deserialize(deserializer)?;
        Self::decode(encoded.into()).map_err(serde::de::Error::custom)
    }
}
