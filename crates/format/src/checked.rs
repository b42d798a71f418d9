//! How a record lies in the catalog, and in the servers' copies of it.
//!
//! ```text
//! │ b'S' │ b'Y' │ 1 │ checksum of the key and the value │ the value, with its own header │
//! ```
//!
//! etcd's database has no checksums, so each record carries one. It is little-endian, of 32 bits.
//! It covers the key too, since a damaged key would give one file another's checkpoints.
//!
//! Earlier builds stored the bare value. That is still read, until the catalog's upgrade gives it a
//! checksum. No one flipped bit turns the kind `Y` into the kind of such a value.

use sheaf_core::codec::{Malformed, checksum};

use crate::{FormatError, MAGIC};

const NAME: &str = "catalog's record";
const KIND: u8 = b'Y';
const VERSION: u8 = 1;
/// The kinds that were once stored without a checksum.
const BARE_KINDS: &[u8] = b"FORJDHL";

fn checksum_of(key: &str, value: &[u8]) -> [u8; 4] {
    let both = [checksum(key.as_bytes()), checksum(value)];
    checksum(both.map(u32::to_le_bytes).as_flattened()).to_le_bytes()
}

/// What to store for an encoded `value` under `key`.
pub fn wrap(key: &str, value: &[u8]) -> Vec<u8> {
    [&[MAGIC, KIND, VERSION], &checksum_of(key, value)[..], value].concat()
}

/// The encoded value in what was `stored` under `key`.
///
/// # Errors
/// If it does not match its checksum, or has a version that is not known.
pub fn unwrap<'a>(key: &str, stored: &'a [u8]) -> Result<&'a [u8], FormatError> {
    let damaged = |why| Err(FormatError::Damaged(NAME, Malformed(why)));
    match *stored {
        [MAGIC, KIND, VERSION, ref rest @ ..] => match rest.split_first_chunk() {
            Some((sum, value)) if *sum == checksum_of(key, value) => Ok(value),
            _ => damaged("checksum"),
        },
        [MAGIC, KIND, found, ..] if found > VERSION => {
            Err(FormatError::TooNew { name: NAME, found, known: VERSION })
        }
        _ if is_bare(stored) => Ok(stored),
        _ => damaged("header"),
    }
}

/// The bytes that tell what was `stored` from any other value: its checksum, if it has one.
pub fn label(stored: &[u8]) -> &[u8] {
    if is_bare(stored) { stored } else { stored.get(3..7).unwrap_or(stored) }
}

/// Whether an earlier build has `stored` this, without a checksum.
pub fn is_bare(stored: &[u8]) -> bool {
    matches!(stored, [MAGIC, kind, ..] if BARE_KINDS.contains(kind))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUE: &[u8] = b"SF\x01value";

    #[test]
    fn every_flipped_bit_is_noticed_and_so_is_another_key() {
        let stored = wrap("files/f", VALUE);
        assert_eq!(unwrap("files/f", &stored), Ok(VALUE));
        assert!(unwrap("files/g", &stored).is_err());
        for bit in 0..8 * stored.len() {
            let mut damaged = stored.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(unwrap("files/f", &damaged).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_value_that_an_earlier_build_stored_is_read() {
        assert_eq!(unwrap("files/f", VALUE), Ok(VALUE));
    }
}
