//! Lists as they are sent and stored: each pattern once, and then by its number.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::list::List;
use super::pattern::{Laid, Laps};
use super::{Extents, Pattern, Repeat};
use crate::codec::{Malformed, at_most};
use crate::digest::Digest;
use crate::{ByteRange, MAX_FILE_SIZE};

/// A repeat: its pattern's number, its origin, its unit, its period, the bytes that it skips, and those that
/// it has. Indexes store these as they are, so golden files in `sheaf-format` pin them.
pub type PackedRepeat = [u64; 6];

/// A repeat takes about as much of a message as this many ranges.
const RANGES_A_REPEAT: u64 = 4;
/// The most repeats or patterns in a list that is sent. No entry, window or batch has more.
const MAX_SENT: usize = 1 << 18;

/// One of a series of lists that share their patterns.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Packed {
    /// Those that no earlier list has had. They take the next numbers.
    #[serde(deserialize_with = "at_most::<MAX_SENT, _, _>")]
    patterns: Vec<Pattern>,
    #[serde(deserialize_with = "at_most::<MAX_SENT, _, _>")]
    repeats: Vec<PackedRepeat>,
    rest: List,
}

impl Packed {
    /// The list. `known` has the patterns of the earlier ones, and gets its new ones.
    pub fn unpack(self, known: &mut Vec<Pattern>) -> Result<Extents, Malformed> {
        known.extend(self.patterns);
        let pattern = |number| known.get(number as usize).cloned().ok_or(Malformed("repeat"));
        Extents::of_parts(&self.repeats, pattern, self.rest)
    }

    /// About the memory that the list takes, with its new patterns.
    pub fn footprint(&self) -> usize {
        let patterns: usize = self.patterns.iter().map(Pattern::footprint).sum();
        let repeats = self.repeats.len() * size_of::<Repeat>();
        size_of::<Extents>() + patterns + repeats + self.rest.footprint()
    }
}

/// Numbers the patterns of a series of lists, in the order in which they first appear.
#[derive(Debug, Default)]
pub struct Packer(BTreeMap<Digest, u64>);

impl Packer {
    /// The patterns of `extents` that it has not met before. It now has.
    pub fn meet<'a>(&mut self, extents: &'a Extents) -> Vec<&'a Pattern> {
        let patterns = extents.repeats.iter().map(|repeat| &repeat.pattern);
        patterns.filter(|pattern| self.is_new(pattern)).collect()
    }

    fn is_new(&mut self, pattern: &Pattern) -> bool {
        let next = self.0.len() as u64;
        *self.0.entry(pattern.digest()).or_insert(next) == next
    }

    /// The repeats of `extents`, whose patterns it has [met](Self::meet).
    pub fn repeats(&self, extents: &Extents) -> Vec<PackedRepeat> {
        let pack = |repeat: &Repeat| {
            let Laps { origin, unit, period, skip, bytes } = repeat.laps;
            [self.0[&repeat.pattern.digest()], origin, unit, period, skip, bytes]
        };
        extents.repeats.iter().map(pack).collect()
    }

    /// The memory that `extents` takes, without the patterns that it has met. It now has met them all.
    pub fn footprint(&mut self, extents: &Extents) -> usize {
        let patterns: usize = self.meet(extents).into_iter().map(Pattern::footprint).sum();
        let repeats = extents.repeats.capacity() * size_of::<Repeat>();
        size_of::<Extents>() + patterns + repeats + extents.rest.footprint()
    }

    fn pack(&mut self, extents: Extents) -> Packed {
        let patterns = self.meet(&extents).into_iter().cloned().collect();
        Packed { patterns, repeats: self.repeats(&extents), rest: extents.rest }
    }
}

impl From<Extents> for Packed {
    fn from(extents: Extents) -> Self {
        Packer::default().pack(extents)
    }
}

impl Extents {
    /// All of it, as a series of lists that each take about as much of a message as `count` ranges at most.
    pub fn batches(&self, count: usize) -> impl Iterator<Item = Packed> + '_ {
        let (mut packer, mut counted) = (Packer::default(), Packer::default());
        let (mut repeats, mut start) = (self.repeats.iter(), 0);
        std::iter::from_fn(move || {
            let (mut end, mut cost) = (start, 0);
            while cost < count as u64
                && let Some(Repeat { pattern, laps, .. }) = repeats.next()
            {
                let spelt = if counted.is_new(pattern) { pattern.list().last.count } else { 0 };
                (end, cost) = (end + laps.bytes, cost + spelt + RANGES_A_REPEAT);
            }
            if end == start {
                end = self.end_of_ranges(start, count);
            }
            let packed = ByteRange::new(std::mem::replace(&mut start, end), end);
            (!packed.is_empty()).then(|| packer.pack(self.slice(packed)))
        })
    }

    /// Checks `repeats` that came from outside, and the [encoding](Self::encoded) of the ranges after them.
    pub fn decode_with(
        repeats: &[PackedRepeat],
        pattern: impl FnMut(u64) -> Result<Pattern, Malformed>,
        encoded: Vec<u8>,
    ) -> Result<Self, Malformed> {
        Self::of_parts(repeats, pattern, List::decode(encoded)?)
    }

    fn of_parts(
        repeats: &[PackedRepeat],
        mut pattern: impl FnMut(u64) -> Result<Pattern, Malformed>,
        rest: List,
    ) -> Result<Self, Malformed> {
        let mut extents = Self { repeats: Vec::with_capacity(repeats.len()), ..Self::default() };
        for &[number, origin, unit, period, skip, bytes] in repeats {
            let (pattern, laps) = (pattern(number)?, Laps { origin, unit, period, skip, bytes });
            let laid = Laid { list: pattern.list(), laps };
            if !laid.is_sound() || laid.offset(laid.at_position(0)) < extents.end() {
                return Err(Malformed("repeat"));
            }
            extents.push_repeat(pattern, laps);
            if extents.end() > MAX_FILE_SIZE {
                return Err(Malformed("repeat"));
            }
        }
        match rest.start() {
            Some(start) if start < extents.end() => Err(Malformed("list of extents")),
            _ => Ok(Self { rest, ..extents }),
        }
    }
}

impl Serialize for Extents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut packer = Packer::default();
        (packer.meet(self), packer.repeats(self), &self.rest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Extents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Packed::deserialize(deserializer)?.unpack(&mut Vec::new()).map_err(serde::de::Error::custom)
    }
}
