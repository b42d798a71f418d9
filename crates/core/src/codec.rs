//! The one encoding of everything that Sheaf sends or stores, and the one checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Bytes that are not an encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// Encodes `value`.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence in Sheaf's types knows its length")
}

/// Decodes exactly one `T`, allocating no more than a constant multiple of `bytes.len()`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed(std::any::type_name::<T>())),
    }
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
        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let $value = Self::deserialize(deserializer)?;
                let malformed = $crate::codec::Malformed(stringify!($name));
                if $rule { Ok($value) } else { Err(serde::de::Error::custom(malformed)) }
            }
        }
    };
}

pub(crate) use checked;

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Scrambles `value`, for choices that should look random and yet repeat.
pub fn scramble(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
