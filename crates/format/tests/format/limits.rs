//! Values that break their rules, and inputs that try to take much memory.

use std::sync::Arc;

use proptest::prelude::*;
use prost::Message;
use sheaf_core::band::{Band, Member};
use sheaf_core::encoded::{Codec, Encoded, MAX_BLOCK};
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, FileSpan, Group, Index, Manifest, Segment};
use sheaf_core::records::{File, MAX_RECORD, OpenAttempt, Purpose, Run};
use sheaf_core::{ByteRange, FileName, Status};
use sheaf_format::Stored;
use sheaf_format::server::Trailer;

use crate::samples;

fn assert_refused<T: Stored>(mut value: T, spoil: impl FnOnce(&mut T)) {
    assert!(T::decode(&value.encode()).is_ok());
    spoil(&mut value);
    assert!(T::decode(&value.encode()).is_err());
}

fn change_top_segment(manifest: &mut Manifest, change: fn(&mut Segment)) {
    manifest.layers[0][0] = manifest.layers[0][0].map_segments(|segment| {
        let mut segment = Segment::clone(segment);
        change(&mut segment);
        Arc::new(segment)
    });
}

fn change_band(band: &mut Band, change: fn(&mut Vec<ByteRange>, &mut Vec<Member>)) {
    let mut ranges = band.ranges().to_vec();
    let mut members = band.members().cloned().collect();
    change(&mut ranges, &mut members);
    *band = Band::new(ranges, members);
}

fn first_group(blob: &mut Blob) -> &mut Group {
    let Blob::Groups(groups) = blob else { panic!("{blob:?} is not on servers") };
    &mut groups[0]
}

#[test]
fn a_value_that_breaks_its_rule_does_not_decode() {
    assert_refused(samples::manifest(), |manifest| {
        manifest.layers[1] = manifest.layers[1][0].fragments().collect();
        manifest.layers[1].reverse();
    });
    assert_refused(samples::manifest(), |manifest| {
        change_band(&mut manifest.layers[1][0], |ranges, _| ranges.swap(0, 1));
    });
    assert_refused(samples::manifest(), |manifest| {
        change_band(&mut manifest.layers[0][0], |ranges, _| ranges[0].end += 1);
    });
    assert_refused(samples::gathered_manifest(), |manifest| {
        change_band(&mut manifest.layers[0][0], |_, members| members[1].owner = None);
    });
    assert_refused(samples::manifest(), |manifest| {
        change_top_segment(manifest, |segment| segment.hull.end = u64::MAX);
    });
    assert_refused(samples::manifest(), |manifest| {
        change_top_segment(manifest, |segment| segment.bytes = 1 << 20);
    });
    assert_refused(samples::manifest(), |manifest| {
        change_top_segment(manifest, |segment| {
            let Index::Stored(blob) = &mut segment.index else { panic!() };
            first_group(blob).stripes.pop();
        });
    });
    assert_refused(samples::index(), |entries| entries.clear());
    assert_refused(samples::index(), |entries| entries.reverse());
    assert_refused(samples::index(), |entries| first_group(&mut entries[0].data).length -= 1);
    assert_refused(samples::file(), |file| file.checkpoints.reverse());
    assert_refused(samples::file(), |file| {
        let stripes = &mut first_group(&mut file.checkpoints[0].root.blob).stripes;
        stripes[1] = stripes[0];
    });
}

#[test]
fn a_table_of_blocks_that_breaks_its_rule_does_not_decode() {
    let changes: [fn(&mut Encoded); 6] = [
        |encoded| encoded.blocks.clear(),
        |encoded| encoded.blocks[0].codec = Codec::Plain,
        |encoded| encoded.blocks[0].stored_length = 0,
        |encoded| encoded.blocks[0].stored_length += 11,
        |encoded| encoded.blocks[0].plain_length = MAX_BLOCK as u32 + 1,
        |encoded| encoded.stored = samples::folder_index().remove(1).data,
    ];
    for change in changes {
        assert_refused(samples::encoded_index(), |entries| {
            let Entry { extents, data: Blob::Encoded(encoded) } = &mut entries[0] else { panic!() };
            change(encoded);
            *extents = [ByteRange::at(0, encoded.plain_length().max(1))].into_iter().collect();
            entries.truncate(1);
        });
    }
}

#[test]
fn a_commit_is_refused_just_when_the_stored_record_would_be_too_long() {
    let name = FileName::new("f").unwrap();
    let fitting = MAX_RECORD
        / File { checkpoints: vec![samples::kept(1000)], ..File::default() }.encode().len();
    let mut file =
        File { checkpoints: (1..fitting as u64).map(samples::kept).collect(), ..File::default() };
    let error = loop {
        assert!(file.encode().len() <= MAX_RECORD);
        let newest = file.checkpoints.last().unwrap();
        let (base, next) = (Some(newest.attempt), samples::kept(newest.number.0 + 1));
        if let Err(error) = file.commit(&name, base, next, u32::MAX, File::stored_size) {
            break error;
        }
    };
    assert_eq!(error.status, Status::NoSpace);
    assert!(file.encode().len() > MAX_RECORD);
}

/// The most memory that decoding takes for each byte of input. An empty layer takes 24 bytes for
/// one, and a list that grows is in memory two and a half times for a moment.
const MAX_EXPANSION: u64 = 80;

/// Decodes a message that is one field of many short items.
fn flood<T: Stored>(tag: u8, item: &[u8]) {
    let mut bytes = vec![b'S', T::KIND, T::VERSION, tag << 3 | 2];
    let list = [&[item.len() as u8], item].concat().repeat(20_000);
    prost::encode_length_delimiter(list.len(), &mut bytes).unwrap();
    bytes.extend(list);
    let peak = allocation_counter::measure(|| drop(T::decode(&bytes))).bytes_max;
    assert!(peak <= MAX_EXPANSION * bytes.len() as u64, "{} {tag} {item:?}: {peak}", T::NAME);
}

#[test]
fn memory_is_bounded_by_the_input() {
    let shortest_checkpoint = [2 << 3 | 2, 9, 1 << 3 | 1, 0, 0, 0, 0, 0, 0, 0, 0, 7 << 3 | 2, 0];
    let items = [&[][..], &[2 << 3 | 2, 0, 7 << 3 | 2, 0], &shortest_checkpoint];
    for (tag, item) in (1..8).flat_map(|tag| items.map(|item| (tag, item))) {
        flood::<Manifest>(tag, item);
        flood::<Vec<Entry>>(tag, item);
        flood::<File>(tag, item);
        flood::<OpenAttempt>(tag, item);
        flood::<Trailer>(tag, item);
    }
}

#[test]
fn an_index_of_the_shortest_repeats_takes_bounded_memory_and_has_bounded_ranges() {
    let entry_of = |extents: Extents| {
        let length = extents.bytes();
        let (object, checksums) = (samples::object(1), vec![0]);
        let span = FileSpan { object, offset: Some(0), length, block: 1 << 20, checksums };
        vec![Entry { extents, data: Blob::File(span) }].encode()
    };
    let mut extents = Extents::default();
    for start in 0..20_000 {
        extents.push(ByteRange::at(start, 1));
        extents.share();
    }
    let bytes = entry_of(extents);
    let peak =
        allocation_counter::measure(|| drop(Vec::<Entry>::decode(&bytes).unwrap())).bytes_max;
    assert!(peak <= MAX_EXPANSION * bytes.len() as u64, "{peak}");

    let mut lap = Extents::from_iter([ByteRange::at(0, 1)]);
    lap.share();
    for (count, is_sound) in [(1 << 18, true), ((1 << 18) + 1, false)] {
        let mut extents = Extents::default();
        extents.push_laps(&lap, 0, 1, 2, count);
        assert_eq!(Vec::<Entry>::decode(&entry_of(extents)).is_ok(), is_sound);
    }
}

/// Whatever a changed byte makes of a value, that is stored and read back unchanged.
fn change_a_byte<T: Stored + PartialEq>(value: T, at: usize, byte: u8) {
    let mut bytes = value.encode();
    let at = at % bytes.len();
    bytes[at] = byte;
    if let Ok(changed) = T::decode(&bytes) {
        assert!(T::decode(&changed.encode()) == Ok(changed));
    }
}

proptest! {
    #[test]
    fn no_changed_byte_makes_a_decoder_panic(at: usize, byte: u8) {
        change_a_byte(samples::manifest(), at, byte);
        change_a_byte(samples::index(), at, byte);
        change_a_byte(samples::encoded_index(), at, byte);
        change_a_byte(samples::index_with_repeats(), at, byte);
        change_a_byte(samples::described_arrays(), at, byte);
        change_a_byte(samples::file(), at, byte);
        change_a_byte(samples::described_file(), at, byte);
        change_a_byte(samples::trailer(), at, byte);
        change_a_byte(samples::open_attempt(Purpose::Repair), at, byte);
        change_a_byte::<Run>(samples::run(Some(Ok(samples::report())), None), at, byte);
    }

    /// An index stores the bytes that `Extents` has in memory, so those must stay as documented.
    #[test]
    fn extents_are_pairs_of_varints(steps in prop::collection::vec((0..1u64 << 40, 1..1u64 << 20), 1..50)) {
        #[derive(Message)]
        struct Varints(#[prost(uint64, repeated, tag = 1)] Vec<u64>);
        #[derive(Message)]
        struct Raw(#[prost(bytes = "vec", tag = 1)] Vec<u8>);

        let mut extents = Extents::default();
        for (gap, length) in &steps {
            extents.push(ByteRange::at(extents.hull().end + gap, *length));
        }
        let varints = Varints(steps.into_iter().flat_map(<[u64; 2]>::from).collect());
        prop_assert_eq!(Raw(extents.encoded().into()).encode_to_vec(), varints.encode_to_vec());
    }
}
