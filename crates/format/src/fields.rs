//! What the conversions share: lists, required fields, and narrow numbers.
//!
//! A list of messages is a `bytes` field that holds each message after its length. A `repeated`
//! field would have every item built before any is checked, at up to hundreds of bytes of memory
//! for two of input, and would hold a large manifest in memory twice.

use std::time::Duration;

use prost::Message;
use prost::bytes::Buf;
use sheaf_core::codec::{Checked, Malformed};

/// For a list that only the length of the input limits.
pub const UNLIMITED: usize = usize::MAX;

/// Encodes a list, one item at a time.
pub fn encode_list<S: Message>(items: impl IntoIterator<Item = S>) -> Vec<u8> {
    let mut list = Vec::new();
    for item in items {
        item.encode_length_delimited(&mut list).expect("a vector grows as needed");
    }
    list
}

/// Decodes a list of at most `limit` items, and converts each before it reads the next.
pub fn decode_list<S: Message + Default, T>(
    list: &[u8],
    limit: usize,
    convert: impl FnMut(S) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    decode_list_from(list, limit, convert)
}

/// As [`decode_list`]. If `list` is a `Bytes`, the items' `Bytes` fields share its memory.
pub fn decode_list_from<S: Message + Default, T>(
    mut list: impl Buf,
    limit: usize,
    mut convert: impl FnMut(S) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    let mut items = Vec::new();
    while list.has_remaining() {
        let item = S::decode_length_delimited(&mut list).ok().filter(|_| items.len() < limit);
        if items.len() == items.capacity() {
            // The old list and the new are both in memory for a moment, so doubling takes too much.
            items.reserve_exact((items.len() / 2).max(4));
        }
        items.push(convert(item.ok_or(Malformed("list"))?)?);
    }
    items.shrink_to_fit();
    Ok(items)
}

/// Converts a field that must be present.
pub fn required<S, T: TryFrom<S>>(field: Option<S>, name: &'static str) -> Result<T, Malformed> {
    field.and_then(|field| field.try_into().ok()).ok_or(Malformed(name))
}

/// Converts a field that may be absent.
pub fn optional<S, T: TryFrom<S>>(
    field: Option<S>,
    name: &'static str,
) -> Result<Option<T>, Malformed> {
    field.map(|field| required(Some(field), name)).transpose()
}

/// Lets `value` through if it keeps the rule of its type.
pub fn checked<T: Checked>(value: T) -> Result<T, Malformed> {
    value.keeps_rule().then_some(value).ok_or(Malformed(T::NAME))
}

/// A duration as it is stored. More than 584 years become that many.
pub fn nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}
