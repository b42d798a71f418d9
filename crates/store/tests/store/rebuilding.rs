//! Where a rebuild gets its bytes, and what it does about servers that restart under it.

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::encoded::Compression;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, LostParts, Segment};
use sheaf_core::{ByteRange, ServerId, SheafError, Status};
use sheaf_net::{Budget, Buffer};
use sheaf_store::{Encoder, Originals, Reader, Rebuild, Rebuilt, SegmentReader, SegmentWriter};

use crate::rig::{Rig, STRIPE, content};

const LENGTH: usize = 8 * STRIPE;
const SERVERS: u16 = 12;

/// The bytes of a file that has one group.
struct File(Bytes);

#[async_trait]
impl Originals for File {
    async fn take(&self, extents: &Extents) -> Option<Bytes> {
        Some(self.0.slice(extents.hull().indices()))
    }
}

/// Stores the file's group with two parity stripes, loses the stripe at `index`, and rebuilds it.
async fn rebuild(
    rig: &Rig,
    reader: &Reader,
    index: usize,
    originals: &File,
) -> Result<Rebuilt<std::sync::Arc<Segment>>, SheafError> {
    let data = rig.put(0).await;
    let stripe = data.groups()[0].stripes[index];
    let extents = Extents::from_iter([ByteRange::at(0, LENGTH as u64)]);
    let segment = rig.writer(0).finish(&[Entry { extents, data }], &[]).await?;
    let lost = LostParts::from([(stripe.server, stripe.object)]);
    let (writer, memory) = (|pass| rig.writer(1 + pass), Budget::new(1 << 20));
    let rebuild = Rebuild { originals: Some(originals), ..Rebuild::new(reader, &writer, &memory) };
    let rebuilt = rebuild.segment(&segment, &lost).await?;

    let copy = rig.reader().entries(&rebuilt.stored).await?.remove(0).data;
    let new = copy.groups()[0].stripes[index];
    assert!(new.object != stripe.object && new.checksum == stripe.checksum);
    assert!(
        rebuilt.sealed.iter().any(|part| (part.server, part.object) == (new.server, new.object))
    );
    rig.check(&copy, LENGTH).await;
    Ok(rebuilt)
}

#[tokio::test(start_paused = true)]
async fn data_and_parity_are_made_from_the_originals_without_reading_a_stripe() {
    for index in 0..10 {
        let rig = Rig::new(SERVERS, 2);
        let reader = rig.reader();
        rebuild(&rig, &reader, index, &File(content(LENGTH))).await.unwrap();
        assert!(reader.traffic() < STRIPE as u64, "stripe {index}: {}", reader.traffic());
    }
}

#[tokio::test(start_paused = true)]
async fn originals_that_have_changed_are_not_used() {
    let changed = File(content(LENGTH + 1).slice(1..));
    for index in [0, 8, 9] {
        let rig = Rig::new(SERVERS, 2);
        rebuild(&rig, &rig.reader(), index, &changed).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_restart_takes_before_its_seal_is_written_again() {
    let rig = Rig::new(SERVERS, 2);
    (0..SERVERS).for_each(|id| rig.disk(ServerId(id)).restart_before_seals(1));
    let rebuilt = rebuild(&rig, &rig.reader(), 0, &File(content(LENGTH))).await.unwrap();
    let mut new = rebuilt.stored.parts.iter().filter(|part| part.object.serial > 0);
    assert!(new.all(|part| rebuilt.sealed.contains(part)));
}

#[tokio::test(start_paused = true)]
async fn servers_that_restart_before_every_seal_hold_no_rebuild_for_ever() {
    let rig = Rig::new(SERVERS, 2);
    (0..SERVERS).for_each(|id| rig.disk(ServerId(id)).restart_before_seals(u32::MAX));
    let result = rebuild(&rig, &rig.reader(), 0, &File(content(LENGTH))).await;
    assert_eq!(result.err().map(|error| error.status), Some(Status::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_compressed_entry_is_made_from_the_originals_without_reading_a_stripe() {
    let rig = Rig::new(SERVERS, 1);
    let file = File([content(LENGTH / 2), vec![0; LENGTH / 2].into()].concat().into());
    let mut window = Buffer::new(LENGTH).unwrap();
    window.copy_from_slice(&file.0);
    let extents = Extents::from_iter([ByteRange::at(0, LENGTH as u64)]);
    let encoder = Encoder::new(&rig.host).with(Compression::On);
    let data = encoder.put_window(&rig.writer(0), &extents, window).await.unwrap();
    assert!(matches!(data, Blob::Encoded(_)));
    let lost = data.stripes().take(2).map(|stripe| (stripe.server, stripe.object)).collect();
    let segment = rig.writer(1).finish(&[Entry { extents, data }], &[]).await.unwrap();
    let of_index = rig.reader();
    of_index.entries(&segment).await.unwrap();

    let reader = rig.reader();
    let writer = |pass| rig.writer(2 + pass);
    let memory = Budget::new(1 << 20);
    let rebuild = Rebuild { originals: Some(&file), ..Rebuild::new(&reader, &writer, &memory) };
    let rebuilt = rebuild.segment(&segment, &lost).await.unwrap();
    assert_eq!(reader.traffic(), of_index.traffic());
    let entry = reader.entries(&rebuilt.stored).await.unwrap().remove(0);
    let read = reader.read_entry(&entry, entry.extents.hull(), None).await.unwrap();
    assert_eq!(read.concat(), file.0);
}
