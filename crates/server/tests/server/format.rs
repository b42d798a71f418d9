//! The decoders, on good bytes and bad.

use proptest::collection::vec;
use proptest::prelude::*;
use sheaf_core::codec::checksum;
use sheaf_core::records::Rendezvous;
use sheaf_core::{AttemptId, Call, Epoch, ObjectId, RunId};
use sheaf_server::format::{Checksums, Geometry, Kind, Stamp, Trailer, Unreadable, record};

/// A record with a true checksum, so that decoding gets past that.
fn framed(value: &[u8], version: u32) -> Vec<u8> {
    let covered = [value, &(value.len() as u32).to_le_bytes(), &version.to_le_bytes()].concat();
    [&covered[..], &checksum(&covered).to_le_bytes()].concat()
}

#[test]
fn another_format_is_told_from_damage() {
    let stamp = framed(b"from the future", 3).repeat(2);
    assert_eq!(Stamp::from_file(&stamp), Err(Unreadable::Incompatible(3)));
    assert_eq!(Stamp::from_file(&stamp[1..stamp.len() - 1]), Err(Unreadable::Damaged));
}

proptest! {
    #[test]
    fn names_go_there_and_back(run: u64, call: u64, epoch: u32, serial: u32) {
        let attempt = AttemptId { run: RunId(run), call: Call(call) };
        let object = ObjectId { attempt, epoch: Epoch(epoch), serial };
        for kind in Kind::ALL {
            prop_assert_eq!(Kind::parse(&kind.name(object)), Some((object, kind)));
            prop_assert_eq!(Kind::parse(&format!("{}.copy", kind.name(object))), None);
        }
    }

    #[test]
    fn the_last_running_checksum_is_the_stripes(stripe in vec(any::<u8>(), 0..=4096)) {
        let checksums = Checksums::of(&stripe, Geometry::new(4096, 1).unwrap());
        prop_assert_eq!(checksums.whole(), checksum(&stripe));
    }

    #[test]
    fn a_record_knows_its_length(address in "[a-z]{0,300}", alignment in 1..100u64) {
        let value = Rendezvous { run: RunId(1), address };
        let encoded = record::encode(&value, alignment);
        prop_assert_eq!(record::length(&encoded, alignment), Ok(encoded.len() as u64));
        prop_assert_eq!(record::decode(&encoded), Ok(value));
    }

    #[test]
    fn no_bytes_make_a_decoder_panic(bytes in vec(any::<u8>(), 0..100)) {
        for file in [framed(&bytes, record::FORMAT_VERSION), bytes] {
            Trailer::from_record(&file, Geometry::new(64, 1).unwrap()).ok();
            Stamp::from_file(&file.repeat(2)).ok();
            Kind::parse(&String::from_utf8_lossy(&file));
        }
    }
}
