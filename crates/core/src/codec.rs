//! The one encoding of everything that Sheaf sends, and the one checksum. What is stored has
//! schemas of its own, in `sheaf-format`.
//!
//! Decoding is safe on any bytes: it does not panic, its memory is bounded by its input, and a
//! value that breaks the rule of its type does not come out.

use std::fmt;
use std::marker::PhantomData;

use crc_fast::{CrcAlgorithm, Digest};
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// Bytes that are not an encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// Encodes `value`.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence in Sheaf's types knows its length")
}

/// How many bytes [`encode`] gives.
pub fn encoded_length<T: Serialize>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every sequence in Sheaf's types knows its length")
}

/// Decodes exactly one `T`, allocating no more than a constant multiple of `bytes.len()`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed(std::any::type_name::<T>())),
    }
}

/// A type with a rule, which every decoder checks.
pub trait Checked {
    /// What error messages call it.
    const NAME: &'static str;

    /// Whether this value keeps the rule. Its fields are taken to keep theirs.
    fn keeps_rule(&self) -> bool;
}

/// Gives a type, which derives its encoding with `#[serde(remote = "Self")]`, a rule. A value that
/// breaks the rule does not decode, so code that is handed one from outside can rely on it.
macro_rules! checked {
    ($(#[$doc:meta])* $value:ident: $name:ty => $rule:expr) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, serializer)
            }
        }

        $(#[$doc])*
        impl $crate::codec::Checked for $name {
            const NAME: &'static str = stringify!($name);

            fn keeps_rule(&self) -> bool {
                let $value = self;
                $rule
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let value = Self::deserialize(deserializer)?;
                let malformed = $crate::codec::Malformed(stringify!($name));
                match $crate::codec::Checked::keeps_rule(&value) {
                    true => Ok(value),
                    false => Err(serde::de::Error::custom(malformed)),
                }
            }
        }
    };
}

pub(crate) use checked;

/// Decodes a list of at most `LIMIT` items, for `#[serde(deserialize_with)]`. It is for lists whose
/// items take many times more room in memory than on the wire.
pub fn at_most<'de, const LIMIT: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct Items<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Items<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "a list of at most {} items", self.0)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
            let items = std::iter::from_fn(|| list.next_element().transpose());
            let items: Vec<T> = items.take(self.0 + 1).collect::<Result<_, _>>()?;
            if items.len() > self.0 {
                Err(Error::invalid_length(items.len(), &self))
            } else {
                Ok(items)
            }
        }
    }

    deserializer.deserialize_seq(Items(LIMIT, PhantomData))
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The [`checksum`] of some bytes and then `more`, from the checksum of those bytes.
pub fn carry_on(checksum: u32, more: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, u64::from(!checksum));
    digest.update(more);
    digest.finalize() as u32
}

/// The [`checksum`] of some bytes as far as the end of each block, of which the last may be short.
pub struct RunningSums {
    block: usize,
    length: usize,
    sums: Vec<u32>,
}

impl RunningSums {
    /// Those of no bytes yet. A `block` has at least one byte.
    pub fn every(block: usize) -> Self {
        Self { block, length: 0, sums: Vec::new() }
    }

    /// Takes in the next `bytes`, wherever they begin and end.
    pub fn add(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (filled, before) = (self.length % self.block, self.sums.last().copied());
            let (next, rest) = bytes.split_at(bytes.len().min(self.block - filled));
            self.sums.truncate(self.length / self.block);
            self.sums.push(carry_on(before.unwrap_or(0), next));
            (self.length, bytes) = (self.length + next.len(), rest);
        }
    }

    /// How many bytes it has taken in, and the sums.
    pub fn finish(self) -> (usize, Vec<u32>) {
        (self.length, self.sums)
    }
}

/// Scrambles `value`, for choices that should look random and yet repeat.
pub fn scramble(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
